//! Objects' tags, and the lifecycle rules that go by them.

use shardwright_api::{
    BucketSetting, Command, LifecycleRule, Name, Position, Refusal, Tags, VersionChange,
};
use shardwright_core::maintenance::expiry_rounds::Rounds;
use shardwright_core::model::record::{Expiry, Record};

use crate::lifecycle::{MINUTE_MS, rule};
use crate::story::{Story, key, put};

/// A tag for each letter.
fn tags(keys: &str) -> Tags {
    keys.chars().map(|key| (key.into(), "v".into())).collect()
}

fn tag(name: &str, keys: &str) -> Command {
    Command::Version { key: key(name), id: None, change: VersionChange::Tag(tags(keys)) }
}

#[test]
fn tagging_takes_a_position_and_changes_nothing_else_of_the_object() {
    let mut story = Story::new();
    story.write([put("k")]);
    let value = |story: &Story| story.state.value(&Name::Key(key("k"))).unwrap().unwrap();
    let mut expected = value(&story);
    assert_eq!(
        story.write([tag("k", "ab"), tag("j", "a")]),
        [Ok(Position(3)), Err(Refusal::NoSuchKey)]
    );
    expected.info.attributes.tags = tags("ab");
    assert_eq!(value(&story), expected);
}

#[test]
fn only_an_object_that_has_all_of_a_rules_tags_at_the_expirys_position_expires() {
    let (mut story, mut rounds) = (Story::new(), Rounds::default());
    let rules = ["ab", "c"].map(|keys| LifecycleRule { tags: tags(keys), ..rule("") });
    story.configure("b", BucketSetting::Lifecycle(rules.into())).unwrap();
    let names = ["a", "ab", "abd", "c", "d"];
    story.write_at(0, names.into_iter().flat_map(|name| [put(name), tag(name, name)]));
    let mut scan = |story: &Story, now_ms| -> Expiry {
        assert!(rounds.is_due(&story.state.meta.catalog, now_ms));
        rounds.next(&story.state, 1024, Default::default()).unwrap().expiries.remove(0)
    };
    let found = scan(&story, MINUTE_MS);
    assert_eq!(Vec::from_iter(found.keys.iter().map(|it| &it.0)), ["ab", "abd", "c"]);
    story.write([tag("ab", "b"), tag("d", "c")]);
    story.apply(Record::Expire(found));
    assert_eq!(names.map(|name| story.holds(name)), [true, true, false, false, true]);

    let found = scan(&story, MINUTE_MS + MINUTE_MS / 10);
    story.apply(Record::Expire(found));
    assert_eq!(names.map(|name| story.holds(name)), [true, true, false, false, false]);
}
