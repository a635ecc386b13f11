//! New writes beside those that a recovery has yet to decide.

use shardwright_api::{
    Author, BucketSetting, Command, Condition, Grant, Grantee, Name, Refusal, Right, VersionChange,
    VersionId, Versioning,
};
use shardwright_core::model::record::Record;
use shardwright_core::model::stored::Format;
use shardwright_core::recovery::disaster::Access;

use crate::keyring::issue;
use crate::sets::change;
use crate::story::{Story, delete, key, put};

fn with(setting: BucketSetting) -> Story {
    let mut story = Story::new();
    story.apply(Record::Found(Format::V12));
    story.configure("b", setting).unwrap();
    story
}

#[test]
fn an_undecided_write_is_safe_from_a_key_that_may_only_add_and_counts_towards_the_quota() {
    let mut story = with(BucketSetting::QuotaOfObjects(Some(2)));
    change(&mut story, issue("adder", Grant::everywhere(Right::Put))).unwrap();
    story.write_in_tail(put("k"));
    story.recover_with(Access::of_founder("adder"));
    let adder = Grantee::Key(Author::Key { id: "adder".into(), created_ms: 1 });
    assert_eq!(story.write([put("k").by(Some(adder))]), [Err(Refusal::InDoubt)]);
    let results = story.write([put("second"), put("third")]);
    assert!(matches!(results[..], [Ok(_), Err(Refusal::QuotaExceeded)]), "{results:?}");
    story.settle(&[]);
    assert_eq!(story.objects(), 2);
}

#[test]
fn an_undecided_version_can_be_followed_by_another_and_be_deleted() {
    for next in [Some(put("k")), Some(delete("k")), None] {
        let mut story = with(BucketSetting::Versioning(Versioning::Enabled));
        let id = Some(VersionId::Value(story.write_in_tail(put("k"))));
        story.recover();
        let version = |story: &Story| story.state.value(&Name::of(key("k"), id)).unwrap();
        if let Some(command) = next {
            story.write([command])[0].unwrap();
            assert!(version(&story).is_ok(), "the version is dropped");
        }
        let change = VersionChange::Delete { condition: Condition::Always, may_bypass: false };
        story.write([Command::Version { key: key("k"), id, change }])[0].unwrap();
        assert_eq!(version(&story).err(), Some(Refusal::NoSuchVersion));
        assert_eq!(story.state.meta.losses.replays, 0);
    }
}

#[test]
fn an_undecided_null_version_can_be_replaced_and_be_deleted() {
    let change = VersionChange::Delete { condition: Condition::Always, may_bypass: false };
    let removal = Command::Version { key: key("k"), id: Some(VersionId::Null), change };
    for (next, has_older) in
        [(put("k"), true), (delete("k"), true), (removal.clone(), true), (removal, false)]
    {
        let mut story = with(BucketSetting::Versioning(Versioning::Suspended));
        if has_older {
            story.write([put("k")])[0].unwrap();
        }
        story.write_in_tail(put("k"));
        story.recover();
        let is_put = matches!(next, Command::Put { .. });
        let result = story.write([next])[0];
        assert_eq!(result.err(), (!has_older).then_some(Refusal::NoSuchVersion));
        assert_eq!(story.state.meta.losses.replays, 0);
        let current = story.state.value(&Name::Key(key("k"))).unwrap().map(|it| it.info.position);
        assert_eq!(current, if is_put { result } else { Err(Refusal::NoSuchKey) });
    }
}
