//! Keys that are issued and revoked, what administrators do with them, and its audit trail.

use std::sync::Arc;

use shardwright_api::{
    Author, BucketSetting, Change, Command, CorsRule, Credential, Grant, LifecycleRule, Lifetime,
    MAX_KEYS, Policy, Position, Refusal, Right, Secret,
};
use shardwright_core::model::ids::SetId;
use shardwright_core::model::record::{Action, Record};

use crate::sets::{act, change};
use crate::story::Story;

pub fn issue(id: &str, grant: Grant) -> Change {
    let id = id.into();
    let label = "l".into();
    let secret = Secret("hush".into());
    Change::Issue(Arc::new(Credential {
        id,
        label,
        created_ms: 1,
        issuer: Some("f".into()),
        grant,
        class: None,
        secret,
    }))
}

fn holder(id: &str) -> Author {
    Author::Key { id: id.into(), created_ms: 1 }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

pub fn revoke(id: &str) -> Change {
    Change::Revoke { id: id.into(), founder: "founder".into() }
}

#[test]
fn of_two_admins_who_revoke_each_other_one_stays() {
    let mut story = Story::new();
    let admin = Grant::everywhere(Right::Admin);
    let of_bucket = Grant { buckets: Some(["b".into()].into()), ..admin.clone() };
    for (step, outcome) in [
        (issue("writer", Grant::everywhere(Right::Write)), Ok(())),
        (issue("of a bucket", of_bucket), Ok(())),
        (revoke("founder"), Err(Refusal::LastAdmin)),
        (issue("a", admin.clone()), Ok(())),
        (issue("b", admin.clone()), Ok(())),
        (issue("writer", admin), Err(Refusal::CredentialExists)),
        (revoke("founder"), Ok(())),
        (revoke("founder"), Err(Refusal::NoSuchCredential)),
        (revoke("a"), Ok(())),
        (revoke("b"), Err(Refusal::LastAdmin)),
        (revoke("writer"), Ok(())),
    ] {
        assert_eq!(change(&mut story, step.clone()), outcome, "{step:?}");
    }
    story.apply(Record::AddSet(SetId(1)));
    let keyring = &story.state.meta.set_view(SetId(1)).unwrap().catalog.keyring;
    assert!(keyring.credentials.keys().eq(["b", "of a bucket"]));
    assert_eq!((keyring.revision, keyring.retired.len()), (7, 1));
    assert!(!format!("{:?}", story.state.meta).contains("hush"));
}

fn create(bucket: &str, is_public: bool) -> Box<Command> {
    Box::new(Command::CreateBucket { bucket: bucket.into(), is_public })
}

#[test]
fn nothing_that_is_ordered_after_its_authors_revocation_takes_effect() {
    let admin = || Grant::everywhere(Right::Admin);
    for author in [Author::FoundingKey("founder".into()), holder("a")] {
        let mut story = Story::new();
        story.apply(Record::AddSet(SetId(1)));
        change(&mut story, issue("a", admin())).unwrap();
        let by = |change| Action::Change(author.clone(), change);
        let administer = |command| Action::Administer(author.clone(), command);
        assert_eq!(act(&mut story, by(issue("b", admin()))), Ok(()));
        change(&mut story, revoke(author.id())).unwrap();

        let before = story.state.meta.clone();
        story.machine.take_audit_events();
        for action in [
            by(issue("successor", admin())),
            by(revoke("b")),
            by(Change::Drain { set: 1 }),
            by(Change::Configure { bucket: "b".into(), setting: BucketSetting::Public(true) }),
            administer(create("new", true)),
            administer(Box::new(Command::DeleteBucket { bucket: "b".into() })),
            administer(Box::new(Command::Trim { before: Position(2) })),
        ] {
            assert_eq!(act(&mut story, action.clone()), Err(Refusal::Revoked), "{action:?}");
        }
        assert_eq!(story.state.meta.catalog, before.catalog);
        assert_eq!(story.state.meta.position, before.position);
        assert_eq!(story.machine.take_audit_events(), []);
    }
}

#[test]
fn importing_a_revoked_id_again_does_not_revive_the_old_keys_requests() {
    let mut story = Story::new();
    change(&mut story, issue("a", Grant::everywhere(Right::Admin))).unwrap();
    change(&mut story, revoke("a")).unwrap();
    let Change::Issue(mut reader) = issue("a", Grant::everywhere(Right::Read)) else { panic!() };
    Arc::make_mut(&mut reader).created_ms = 2;
    change(&mut story, Change::Issue(reader)).unwrap();
    let held_open = Action::Change(holder("a"), issue("b", Grant::everywhere(Right::Admin)));
    assert_eq!(act(&mut story, held_open), Err(Refusal::Revoked));
}

#[test]
fn a_bucket_gets_its_acl_when_it_is_created_and_not_when_it_is_created_again() {
    let mut story = Story::new();
    for (bucket, is_public, outcome) in [
        ("b", true, Err(Refusal::BucketHasOtherAcl)),
        ("b", false, Err(Refusal::BucketExists)),
        ("open", true, Ok(2)),
        ("open", true, Err(Refusal::BucketExists)),
        ("open", false, Err(Refusal::BucketHasOtherAcl)),
    ] {
        assert_eq!(story.write([*create(bucket, is_public)]), [outcome.map(Position)]);
    }
    let configs = &story.state.meta.catalog.configs;
    assert!(configs["open"].acl.is_public() && !configs.contains_key("b"));
}

#[test]
fn the_audit_trail_has_one_short_line_for_each_change_and_no_secret() {
    let mut story = Story::new();
    let origins = vec!["a\nforged".into(), "é".repeat(9000)];
    let cors = BucketSetting::Cors(vec![CorsRule { origins, ..CorsRule::default() }]);
    change(&mut story, issue("k", Grant::everywhere(Right::Read))).unwrap();
    change(&mut story, revoke("unknown")).unwrap_err();
    change(&mut story, Change::Configure { bucket: "b".into(), setting: cors }).unwrap();

    let [issued, configured] = &story.machine.take_audit_events()[..] else { panic!("not two") };
    assert_eq!(issued.description, "issue the key k with the right Read over all buckets");
    assert_eq!((configured.index, configured.author.id()), (story.state.meta.applied, "operator"));
    let start = r#"set the CORS rules of b to allow these origins (2): ["a\nforged", "é"#;
    assert!(configured.description.starts_with(start) && configured.description.len() < 1000);
}

#[test]
fn a_request_that_changes_nothing_is_not_audited_and_leaves_the_catalog_alone() {
    let mut story = Story::new();
    story.apply(Record::AddSet(SetId(1)));
    let by = |change| Action::Change(Author::FoundingKey("f".into()), change);
    for action in [
        by(Change::Configure { bucket: "b".into(), setting: BucketSetting::Public(true) }),
        by(Change::Configure { bucket: "b".into(), setting: BucketSetting::Public(false) }),
        by(issue("imported", Grant::everywhere(Right::Read))),
        by(revoke("imported")),
        by(Change::Drain { set: 1 }),
        by(Change::Keep { set: 1 }),
        Action::Administer(
            Author::FoundingKey("f".into()),
            Box::new(Command::Trim { before: Position(2) }),
        ),
    ] {
        act(&mut story, action.clone()).unwrap();
        assert_eq!(story.machine.take_audit_events().len(), 1, "{action:?}");
        let catalog = story.state.meta.catalog.clone();
        let _succeeds_or_is_refused = act(&mut story, action.clone());
        assert_eq!(story.machine.take_audit_events(), [], "{action:?}");
        assert_eq!(story.state.meta.catalog, catalog, "{action:?}");
    }
}

#[test]
fn a_lifecycle_rules_line_gives_its_lifetimes() {
    let rule = |prefix: &str, objects, uploads| {
        let prefix = prefix.into();
        let objects = Some(objects);
        LifecycleRule { prefix, is_enabled: true, objects, uploads, ..LifecycleRule::default() }
    };
    let rules = vec![
        rule("live/", Lifetime::Seconds(600), None),
        rule("", Lifetime::Until(5000), Some(Lifetime::Days(7))),
    ];
    let mut story = Story::new();
    story.configure("b", BucketSetting::Lifecycle(rules)).unwrap();
    assert_eq!(
        story.machine.take_audit_events()[0].description,
        "set the lifecycle rules of b to apply to these prefixes (2): \
         [\"\" objects expire at Unix time 5 and unfinished uploads expire after 7 d, \
         \"live/\" objects expire after 600 s]"
    );
}

#[test]
fn a_key_for_some_buckets_leaves_most_of_the_configuration_to_others() {
    let mut story = Story::new();
    let names = Vec::from_iter((0..32).map(|number| format!("tenant{number}")));
    story.write(names.iter().map(|name| *create(name, false)));
    let buckets = Some(names.iter().cloned().collect());
    change(&mut story, issue("a", Grant { right: Right::Admin, buckets, prefix: None })).unwrap();
    let policy = |bucket: &str, kib: usize| {
        let policy = Policy { document: " ".repeat(kib << 10), ..Policy::default() };
        Change::Configure { bucket: bucket.into(), setting: BucketSetting::Policy(Some(policy)) }
    };
    for (number, name) in names.iter().enumerate() {
        let outcome = act(&mut story, Action::Change(holder("a"), policy(name, 63)));
        assert_eq!(outcome, if number < 2 { Ok(()) } else { Err(Refusal::TooMuchConfigForKey) });
    }
    assert_eq!(change(&mut story, policy("b", 63)), Ok(()));

    // The cluster's administrator may exceed that share, and the key can still reduce it.
    assert_eq!(change(&mut story, policy(&names[2], 63)), Ok(()));
    assert_eq!(act(&mut story, Action::Change(holder("a"), policy(&names[2], 60))), Ok(()));
}

#[test]
fn credentials_are_encoded_as_they_always_were() {
    let grant =
        Grant { right: Right::Write, buckets: Some(["b".into()].into()), prefix: Some("p".into()) };
    assert_eq!(
        encode(&issue("i", grant)),
        b"\x02\x01i\x01l\x01\x01\x01f\x02\x01\x01\x01b\x01\x01p\x00\x04hush"
    );
    assert_eq!(encode(&revoke("i")), b"\x03\x01i\x07founder");
    let by_holder = Action::Change(holder("a"), Change::Keep { set: 7 });
    assert_eq!(encode(&by_holder), b"\x02\x01\x01a\x01\x01\x07");
    let by_founder = Action::Administer(Author::FoundingKey("f".into()), create("b", true));
    assert_eq!(encode(&by_founder), b"\x03\x00\x01f\x00\x01b\x01");
}

#[test]
fn the_keyring_is_bounded() {
    let mut story = Story::new();
    let mut add =
        |id: usize| change(&mut story, issue(&id.to_string(), Grant::everywhere(Right::Read)));
    (0..MAX_KEYS).try_for_each(&mut add).unwrap();
    assert_eq!(add(MAX_KEYS), Err(Refusal::TooManyCredentials));
}
