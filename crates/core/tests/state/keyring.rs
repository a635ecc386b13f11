//! Keys that are issued and revoked, and the admin key that must stay.

use std::sync::Arc;

use shardwright_api::{Change, Credential, Grant, MOST_CREDENTIALS, Proof, Refusal, Right, Secret};
use shardwright_core::ids::SetId;
use shardwright_core::record::Record;

use crate::sets::change;
use crate::story::Story;

fn issue(id: &str, grant: Grant) -> Change {
    let (id, label, proof) = (id.into(), "l".into(), Proof::Key(Secret("hush".into())));
    Change::Issue(Arc::new(Credential { id, label, created_ms: 1, grant, proof }))
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

fn revoke(id: &str) -> Change {
    Change::Revoke { id: id.into(), founder: "founder".into() }
}

#[test]
fn of_two_admins_who_revoke_each_other_one_stays() {
    let (mut story, admin) = (Story::new(), Grant::everywhere(Right::Admin));
    let of_bucket = Grant { buckets: Some(["b".into()].into()), ..admin.clone() };
    for (step, outcome) in [
        (issue("writer", Grant::everywhere(Right::Write)), Ok(())),
        (issue("of a bucket", of_bucket), Ok(())),
        (revoke("founder"), Err(Refusal::LastAdmin)),
        (issue("a", admin.clone()), Ok(())),
        (issue("b", admin.clone()), Ok(())),
        (issue("writer", admin), Err(Refusal::ConditionFailed)),
        (revoke("founder"), Ok(())),
        (revoke("founder"), Err(Refusal::NoSuchCredential)),
        (revoke("a"), Ok(())),
        (revoke("b"), Err(Refusal::LastAdmin)),
        (revoke("writer"), Ok(())),
    ] {
        assert_eq!(change(&mut story, step.clone()), outcome, "{step:?}");
    }
    story.apply(Record::Enlist(SetId(1)));
    let keyring = &story.state.head.excerpt(SetId(1)).unwrap().catalog.keyring;
    assert!(keyring.credentials.keys().eq(["b", "of a bucket"]));
    assert_eq!((keyring.revision, keyring.retired.len()), (7, 1));
    assert!(!format!("{:?}", story.state.head).contains("hush"));
}

#[test]
fn credentials_are_encoded_as_they_always_were() {
    let grant =
        Grant { right: Right::Write, buckets: Some(["b".into()].into()), prefix: Some("p".into()) };
    assert_eq!(
        encode(&issue("i", grant)),
        b"\x02\x01i\x01l\x01\x02\x01\x01\x01b\x01\x01p\x00\x04hush"
    );
    assert_eq!(encode(&revoke("i")), b"\x03\x01i\x07founder");
    assert_eq!(encode(&Proof::Token([1; 32])), [1; 33]);
}

#[test]
fn the_keyring_is_bounded() {
    let mut story = Story::new();
    let mut add =
        |id: usize| change(&mut story, issue(&id.to_string(), Grant::everywhere(Right::Read)));
    (0..MOST_CREDENTIALS).try_for_each(&mut add).unwrap();
    assert_eq!(add(MOST_CREDENTIALS), Err(Refusal::TooManyCredentials));
}
