//! The catalog of a cluster with many customers.

use std::sync::Arc;

use shardwright_api::{
    Author, BucketSetting, Change, Command, CorsRule, Grant, LifecycleRule, Policy, Refusal, Right,
};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::index::Index;
use shardwright_core::model::record::{Action, Batch, Record, Write};
use shardwright_core::model::session::Release;
use shardwright_core::model::stored::{self, Format};
use shardwright_core::recovery::snapshot::is_valid_row;
use shardwright_core::state::machine::{Machine, Payload};

use crate::index::MemoryIndex;
use crate::keyring::{issue, revoke};
use crate::lifecycle::rule;
use crate::sets::{act, change};
use crate::story::Story;

fn by_founder(change: Change) -> Action {
    Action::Change(Author::FoundingKey("founder".into()), change)
}

fn policy(bucket: &str, bytes: usize) -> Change {
    let policy = Policy { document: " ".repeat(bytes), ..Policy::default() };
    Change::Configure { bucket: bucket.into(), setting: BucketSetting::Policy(Some(policy)) }
}

/// A bucket with a key, a policy, CORS and eight lifecycle rules.
fn customer(number: usize) -> [Action; 5] {
    let bucket = format!("customer-{number}");
    let configure = |setting| by_founder(Change::Configure { bucket: bucket.clone(), setting });
    let rule = |number| LifecycleRule { id: "i".repeat(30), ..rule(&format!("live/{number}/")) };
    let origins = vec![format!("https://player.{bucket}.example.com")];
    let grant = Grant { right: Right::Admin, buckets: Some([bucket.clone()].into()), prefix: None };
    [
        Action::Client(Command::CreateBucket { bucket: bucket.clone(), is_public: false }),
        by_founder(issue(&bucket, grant)),
        by_founder(policy(&bucket, 1000)),
        configure(BucketSetting::Cors(vec![CorsRule { origins, ..CorsRule::default() }])),
        configure(BucketSetting::Lifecycle((0..8).map(rule).collect())),
    ]
}

fn batch(story: &mut Story, actions: impl IntoIterator<Item = Action>) -> Record {
    let writes = actions.into_iter().map(|action| Write { action, slices: Vec::new() }).collect();
    Record::Batch(Batch { writes, ..story.batch(1, []) })
}

/// Brings a copy up to date, and returns how many bytes that took.
fn update(copy: &mut Catalog, catalog: &Catalog) -> usize {
    let (inventory, head) = (copy.inventory(), catalog.head());
    let pages = Vec::from_iter(catalog.pages_unlike(&inventory));
    assert!(pages.iter().all(|(id, page)| copy.set_page(*id, page.as_deref())));
    *copy = copy.with_head(head.clone());
    assert!(copy == catalog);
    stored::unmarked(&(inventory, head, pages)).len()
}

/// Takes a checkpoint, checks that it opens whole, and returns the bytes of the rows that changed.
fn checkpoint(story: &mut Story) -> usize {
    let before = story.index.view();
    story.machine.checkpoint();
    let mut reopened = Machine::open(story.index.clone(), story.set_view().span.shape).unwrap();
    assert!(reopened.publish().0.meta == story.state.meta);
    let after = story.index.view();
    let rows = after.scan(b"", b"~").map(Result::unwrap);
    let is_written = |(key, row): &(bytes::Bytes, bytes::Bytes)| {
        before.get(key).unwrap().is_none_or(|old| old.as_ptr() != row.as_ptr())
    };
    let written =
        rows.filter(is_written).inspect(|(key, row)| assert!(is_valid_row(key, Some(row))));
    written.map(|(_, row)| row.len()).sum()
}

#[test]
fn ten_thousand_customers_fit_and_a_change_stores_and_sends_under_a_hundredth_of_them() {
    let (mut story, mut copy) = (Story::new(), Catalog::default());
    story.write([Command::DeleteBucket { bucket: "b".into() }]);
    let all = batch(&mut story, (0..10_000).flat_map(customer));
    story.apply(all);
    story.apply(Record::Release(
        story.set,
        story.session,
        Release { below: 4, except: Vec::new() },
    ));
    let catalog = story.state.meta.catalog.clone();
    let configs = catalog.configs.values();
    let whole =
        configs.filter(|it| (it.lifecycle.len(), it.cors.len()) == (8, 1) && it.policy.is_some());
    assert_eq!(
        [catalog.buckets.len(), catalog.keyring.credentials.len(), whole.count()],
        [10_000; 3]
    );
    let all_bytes = update(&mut copy, &catalog).min(checkpoint(&mut story));

    let delete = Action::Client(Command::DeleteBucket { bucket: "customer-7".into() });
    for action in [delete, by_founder(revoke("customer-7"))].into_iter().chain(customer(10_000)) {
        act(&mut story, action.clone()).unwrap();
        let bytes = [update(&mut copy, &story.state.meta.catalog), checkpoint(&mut story)];
        println!("sent and stored {bytes:?} of {all_bytes} bytes");
        assert!(bytes.iter().all(|&bytes| bytes < all_bytes / 100), "{action:?}");
    }
}

#[test]
fn a_malformed_page_is_refused() {
    let mut story = Story::new();
    checkpoint(&mut story);
    let (key, row) = story.index.view().scan(b"z\0", b"~").next().unwrap().unwrap();
    assert!(!is_valid_row(&key, Some(&row[..row.len() - 1])));
    assert!(!is_valid_row(&key, Some(&[0])), "an empty page has no row");
    assert!(!is_valid_row(&[key[0], key[1], key[2] ^ 1], Some(&row)), "its key is another page's");
    assert!(!is_valid_row(&[key[0], 200, key[2]], Some(&row)), "there is no such map");
}

/// Voters that have not been upgraded yet refuse what is beyond those limits.
#[test]
fn entries_of_format_10_keep_its_limits_on_keys_and_configuration() {
    let mut story = Story::new();
    story.machine =
        Machine::open(Arc::new(MemoryIndex::default()), story.set_view().span.shape).unwrap();
    let key = |number: usize| issue(&number.to_string(), Grant::everywhere(Right::Read));
    let large = |number| policy(&format!("customer-{number}"), 60 << 10);
    let customers =
        (0..20).flat_map(|number| [customer(number)[0].clone(), by_founder(large(number))]);
    let old = batch(&mut story, (0..2001).map(key).map(by_founder).chain(customers));
    for (index, record) in [(1, Record::decode(&story.log[0]).unwrap()), (2, old)] {
        story.machine.apply(index, 1, Payload::Earlier(Format::V10, record)).unwrap();
    }
    let catalog = story.machine.publish().0.meta.catalog.clone();
    assert_eq!((catalog.keyring.credentials.len(), catalog.configs.len()), (2000, 17));
    assert_eq!([key(2000), large(19)].map(|it| change(&mut story, it)), [Ok(()); 2]);
    assert_eq!(change(&mut story, policy("customer-0", 64 << 10)), Err(Refusal::TooMuchConfig));
}
