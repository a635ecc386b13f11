//! Voters upgrade at different entries, and must still agree.
//!
//! `tests/fixtures/version-10/steps` has entries of every kind, each with the rows that the program of
//! format 10 had before it, and those that it changed. If this program makes the same of each, it does
//! not matter at which entry it takes over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::Deserialize;
use shardwright_api::{Command, LifecycleRule, Position};
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::index::{Index, Row};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_core::model::rows;
use shardwright_core::model::stored::Format;
use shardwright_core::model::validate::in_current_format;
use shardwright_core::state::machine::{Machine, Payload};
use shardwright_core::state::read::State;
use shardwright_erasure::Shape;

use crate::index::MemoryIndex;
use crate::lifecycle::{MINUTE_MS, rule};
use crate::story::{Story, put};

#[derive(Deserialize)]
struct Step {
    before: Vec<Row>,
    term: u64,
    entry: Vec<u8>,
    removed: Vec<Vec<u8>>,
    added: Vec<Row>,
}

fn steps() -> Vec<Step> {
    let mut bytes = &include_bytes!("../../../../tests/fixtures/version-10/steps")[..];
    let mut steps = Vec::new();
    while !bytes.is_empty() {
        let step;
        (step, bytes) = postcard::take_from_bytes(bytes).unwrap();
        steps.push(step);
    }
    steps
}

impl Step {
    /// The state that this program reaches, if it finds the rows from before and applies an entry.
    fn apply(&self, entry: &[u8]) -> State {
        let index = Arc::new(MemoryIndex::default());
        index.write(
            self.before.iter().map(|(key, row)| (key.to_vec(), Some(row.to_vec()))).collect(),
        );
        let mut machine = Machine::open(index, Shape::new(5).unwrap()).unwrap();
        let next = machine.publish().0.meta.applied + 1;
        machine.apply(next, self.term, Payload::decode(entry).unwrap()).unwrap();
        machine.publish().0
    }

    fn after(&self) -> Vec<Row> {
        let kept = self.before.iter().filter(|(key, _)| !self.removed.contains(&key.to_vec()));
        kept.chain(&self.added).cloned().collect()
    }
}

fn converted(all: &[Row]) -> BTreeMap<&[u8], Vec<u8>> {
    let convert = |key, row| in_current_format(key, row).unwrap_or_else(|| panic!("row {key:?}"));
    all.iter().map(|(key, row)| (&key[..], convert(key, row).into())).collect()
}

#[test]
fn an_old_entry_leaves_the_state_that_the_old_program_left() {
    for step in steps() {
        let (state, after, record) =
            (step.apply(&step.entry), step.after(), Record::decode(&step.entry));
        let mut expected = converted(&after);
        let meta = ClusterMeta::decode(&expected.remove(rows::META).unwrap()).unwrap();
        assert_eq!(*state.meta, meta, "{record:?}");
        let mut others = state.all_rows().unwrap();
        others.retain(|(key, _)| !key.starts_with(rows::META));
        assert_eq!(converted(&others), expected, "{record:?}");
    }
}

#[test]
fn the_steps_have_every_old_record_and_table_and_each_old_form_of_the_metadata() {
    let steps = steps();
    let records = BTreeSet::from_iter(steps.iter().map(|step| step.entry[1]));
    assert_eq!(records, (0..20).collect());
    let all = || steps.iter().flat_map(|step| step.before.iter().chain(&step.added));
    let tables = BTreeSet::from_iter(all().map(|(key, _)| char::from(key[0])));
    assert_eq!(String::from_iter(tables), "abcdefghijklmnopqrstuwxz");
    let metas = all().filter(|(key, _)| key == rows::META);
    assert_eq!(BTreeSet::from_iter(metas.map(|(_, row)| row[0])), [6, 7, 8].into());
}

#[test]
fn the_rules_of_a_format_begin_with_its_first_record() {
    let step = &steps()[0];
    assert_eq!(step.apply(&[]).meta.format, Format::V10);
    assert_eq!(step.apply(&Record::Lead(1).encode()).meta.format, Format::V11);
}

/// The lineage is made of these, so it is the same whichever program read them.
#[test]
fn a_leaders_nonce_is_found_in_either_format() {
    let old = postcard::to_extend(&u64::MAX, vec![6, 11]).unwrap();
    for entry in [old, Record::Lead(u64::MAX).encode()] {
        assert_eq!(Record::leader_nonce(&entry), Some(u64::MAX));
    }
}

fn with_a_reused_name() -> Machine {
    let create = Command::CreateBucket { bucket: "b".into(), is_public: false };
    let commands = [create.clone(), Command::DeleteBucket { bucket: "b".into() }, create];
    in_format_10(Record::Batch(Story::new().batch(1, commands)))
}

fn in_format_10(batch: Record) -> Machine {
    let open = Record::OpenSession { set: SetId::FIRST, server: ServerId(0), nonce: 7, seen: 0 };
    let mut machine =
        Machine::open(Arc::new(MemoryIndex::default()), Shape::new(5).unwrap()).unwrap();
    for (index, record) in [(1, open), (2, batch)] {
        machine.apply(index, 1, Payload::Earlier(Format::V10, record)).unwrap();
    }
    machine
}

#[test]
fn a_key_that_is_in_use_only_loses_a_name_that_format_10_left_free() {
    use shardwright_api::{Author, Change, Credential, Grant, Right, Secret};
    use shardwright_core::model::record::Action;

    let create = |bucket: &str| Command::CreateBucket { bucket: bucket.into(), is_public: false };
    let free = Command::DeleteBucket { bucket: "free".into() };
    let mut batch = Story::new().batch(1, [create("live"), create("free"), free.clone(), free]);
    let grant = Grant {
        buckets: Some(["live", "free"].map(String::from).into()),
        ..Grant::everywhere(Right::Read)
    };
    let key = Credential {
        id: "key".into(),
        label: String::new(),
        created_ms: 0,
        issuer: None,
        grant,
        class: None,
        secret: Secret("secret".into()),
    };
    batch.writes[2].action =
        Action::Change(Author::FoundingKey("f".into()), Change::Issue(key.into()));
    let mut machine = in_format_10(Record::Batch(batch));
    machine.apply(3, 1, Payload::Record(Record::Found(Format::V12))).unwrap();
    let keyring = machine.publish().0.meta.catalog.keyring.clone();
    assert!(keyring.suspended.keys.is_empty());
    assert_eq!(keyring.credentials["key"].grant.buckets, Some(["live".into()].into()));
}

#[test]
fn a_recovery_before_the_upgrade_tells_a_bucket_from_a_former_one() {
    let mut story = Story::new();
    story.machine = with_a_reused_name();
    story.recover();
    assert_eq!(story.state.meta.catalog.buckets["b"].created_at, Position(3));
}

#[test]
fn a_bucket_whose_name_was_reused_before_the_upgrade_gets_its_own_identity() {
    let mut machine = with_a_reused_name();
    machine.apply(3, 2, Payload::Record(Record::Lead(1))).unwrap();
    assert_eq!(machine.publish().0.meta.catalog.buckets["b"].created_at, Position(3));
}

#[test]
fn an_expiry_of_format_10_knows_no_suffix_in_a_rules_id() {
    let mut story = Story::at(Format::V11);
    let mut search = story.rule(rule("")).unwrap();
    story.rule(LifecycleRule { id: "live;suffix=.ts".into(), ..rule("") });
    story.write_at(0, [put("init.mp4")]);
    let found = search.step(story.state.view(), MINUTE_MS, 1000, 1).unwrap().unwrap();
    story.apply(Record::Expire(found));
    assert!(story.holds("init.mp4"));

    let mut earlier =
        Machine::open(Arc::new(MemoryIndex::default()), Shape::new(5).unwrap()).unwrap();
    for (entry, index) in story.log.iter().zip(1..) {
        let payload = Payload::Earlier(Format::V10, Record::decode(entry).unwrap());
        earlier.apply(index, 1, payload).unwrap();
    }
    assert_eq!(earlier.publish().0.meta.position, story.state.meta.position + 1);
}
