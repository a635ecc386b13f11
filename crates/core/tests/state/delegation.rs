//! What the voters decide of temporary keys and buckets' admins, whatever a stale server has allowed.

use shardwright_api::{
    Author, Change, Command, Delegate, Grant, Grantee, MAX_BUCKET_TOKENS, Position, Refusal, Right,
    Secret, Terms, TokenRecord,
};
use shardwright_core::model::record::Action;
use shardwright_core::model::stored::Format;

use crate::index::SCANNED_ROWS;
use crate::keyring::{issue, revoke};
use crate::sets::{act, change};
use crate::story::{Story, delete, put};

fn holder(id: &str) -> Author {
    Author::Key { id: id.into(), created_ms: 1 }
}

fn grant(right: Right, bucket: &str) -> Grant {
    Grant { right, buckets: Some([bucket.into()].into()), prefix: None }
}

fn token_for(bucket: &str) -> Change {
    dated_token_for(bucket, 1, None)
}

fn dated_token_for(bucket: &str, created_ms: u64, expires_ms: Option<u64>) -> Change {
    let terms = Terms { grant: grant(Right::Write, bucket), class: None, expires_ms };
    let token = TokenRecord { label: String::new(), created_ms, issuer: "f".into(), terms };
    Change::IssueToken { token: token.into(), signing_key: Secret("key".into()) }
}

fn remake_bucket(story: &mut Story) -> Position {
    story.write([Command::DeleteBucket { bucket: "b".into() }])[0].unwrap();
    story.write([Command::CreateBucket { bucket: "b".into(), is_public: false }])[0].unwrap()
}

#[test]
fn a_temporary_keys_write_ends_with_its_bucket_and_its_parent_and_has_that_ones_limits() {
    let mut story = Story::at(Format::V13);
    change(&mut story, issue("putter", Grant::everywhere(Right::Put))).unwrap();
    let write = |story: &mut Story, key, created_at| {
        let delegate = Delegate { parent: holder("putter"), bucket_created_at: Some(created_at) };
        story.write([put(key).by(Some(Grantee::Temporary(delegate.into())))])[0].map(drop)
    };
    assert_eq!(write(&mut story, "k", Position(1)), Ok(()));
    assert!(write(&mut story, "k", Position(1)).is_err(), "its parent overwrites nothing");
    story.write([delete("k")])[0].unwrap();
    let again = remake_bucket(&mut story);
    assert_eq!(write(&mut story, "k", Position(1)), Err(Refusal::Revoked));
    assert_eq!(write(&mut story, "k", again), Ok(()));
    change(&mut story, revoke("putter")).unwrap();
    assert_eq!(write(&mut story, "l", again), Err(Refusal::Revoked));
}

#[test]
fn a_buckets_admin_has_a_limited_number_of_tokens_and_none_for_a_later_bucket() {
    let mut story = Story::at(Format::V13);
    let as_admin = |story: &mut Story, change| act(story, Action::Change(holder("admin"), change));
    change(&mut story, issue("admin", grant(Right::Admin, "b"))).unwrap();
    change(&mut story, token_for("other")).unwrap();
    assert_eq!(as_admin(&mut story, token_for("other")), Err(Refusal::Revoked));
    assert_eq!(as_admin(&mut story, Change::RevokeToken(1)), Err(Refusal::NoSuchCredential));
    for _ in 0..MAX_BUCKET_TOKENS {
        as_admin(&mut story, token_for("b")).unwrap();
    }
    assert_eq!(as_admin(&mut story, token_for("b")), Err(Refusal::TooManyCredentials));
    as_admin(&mut story, Change::RevokeToken(2)).unwrap();
    as_admin(&mut story, token_for("b")).unwrap();
    change(&mut story, token_for("b")).unwrap();
    let page = |after| story.state.tokens_for(&["b".into()], after).unwrap();
    assert!(page(0).iter().map(|it| it.0).eq(3..1003));
    assert_eq!(page(1002).len(), 1);

    let deletion = Command::DeleteBucket { bucket: "b".into() };
    act(&mut story, Action::Administer(holder("admin"), deletion.into())).unwrap();
    assert_eq!(as_admin(&mut story, token_for("b")), Err(Refusal::NoSuchBucket));
    story.write([Command::CreateBucket { bucket: "b".into(), is_public: false }])[0].unwrap();
    assert_eq!(as_admin(&mut story, token_for("b")), Err(Refusal::Revoked));
}

#[test]
fn only_tokens_in_force_count_against_a_buckets_limit_from_level_14() {
    for (level, outcome) in [(Format::V13, Err(Refusal::TooManyCredentials)), (Format::V14, Ok(()))]
    {
        let mut story = Story::at(level);
        let as_admin =
            |story: &mut Story, change| act(story, Action::Change(holder("admin"), change));
        change(&mut story, issue("admin", grant(Right::Admin, "b"))).unwrap();
        for _ in 0..100 {
            change(&mut story, dated_token_for("other", 1, Some(10))).unwrap();
        }
        for number in 0..MAX_BUCKET_TOKENS {
            let expires_ms = (number == MAX_BUCKET_TOKENS - 1).then_some(20);
            as_admin(&mut story, dated_token_for("b", 1, expires_ms)).unwrap();
        }
        let now_ms = story.serve_until(30_000).latest_ms;
        let mut another = || as_admin(&mut story, dated_token_for("b", now_ms, None));
        assert_eq!([another(), another()], [outcome, Err(Refusal::TooManyCredentials)]);
    }
}

#[test]
fn a_refused_token_costs_no_more_for_the_rule_on_expired_ones() {
    let [before, after] = [Format::V13, Format::V14].map(|level| {
        let mut story = Story::at(level);
        change(&mut story, issue("admin", grant(Right::Admin, "b"))).unwrap();
        let mut ask = || act(&mut story, Action::Change(holder("admin"), token_for("b")));
        while ask().is_ok() {}
        SCANNED_ROWS.set(0);
        assert_eq!(ask(), Err(Refusal::TooManyCredentials));
        SCANNED_ROWS.get()
    });
    assert!(0 < after && after <= before, "{after} rows are scanned, and were {before}");
}
