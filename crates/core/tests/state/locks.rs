//! Object Lock, and the expiry of old versions.

use shardwright_api::RetentionMode::{Compliance, Governance};
use shardwright_api::{
    BucketSetting, Command, DefaultRetention, LifecycleRule, Lifetime, NoncurrentRule, Period,
    Refusal, Retention, RetentionMode, Time, VersionChange, VersionId, Versioning,
};
use shardwright_core::maintenance::expiry::Search;
use shardwright_core::model::record::Record;
use shardwright_core::model::schedule::ExpiryRule;
use shardwright_core::model::stored::Format;

use crate::story::{Story, delete, key, put};
use crate::versions::delete_version;

const DAY_MS: u64 = 86_400_000;
const LOCKED: Result<(), Refusal> = Err(Refusal::Locked);

fn at(story: &mut Story, ms: u64, command: Command) -> Result<(), Refusal> {
    story.write_dated(Time::exactly(ms), command).map(drop)
}

fn put_at(story: &mut Story, ms: u64) -> VersionId {
    VersionId::Value(story.write_dated(Time::exactly(ms), put("k")).unwrap())
}

fn retain(id: VersionId, until: Option<(RetentionMode, u64)>, may_bypass: bool) -> Command {
    let retention = until.map(|(mode, until_ms)| Retention { mode, until_ms });
    let change = VersionChange::Retain { retention, may_bypass };
    Command::Version { key: key("k"), id: Some(id), change }
}

fn hold(id: VersionId, is_on: bool) -> Command {
    Command::Version { key: key("k"), id: Some(id), change: VersionChange::Hold(is_on) }
}

#[test]
fn compliance_can_only_be_extended_and_ends_when_its_time_has_surely_passed() {
    let default = DefaultRetention { mode: Compliance, period: Period::Days(1) };
    let story = &mut Story::with_versioning(Versioning::Locked(Some(default)));
    let (id, end_ms) = (put_at(story, 5), DAY_MS + 5);
    story.set_versioning(Versioning::Locked(None));
    for state in [Versioning::Off, Versioning::Suspended] {
        let refusal = story.configure("b", BucketSetting::Versioning(state)).unwrap_err();
        assert_eq!(refusal, Refusal::VersioningStays);
    }
    for weaker in [None, Some((Compliance, end_ms - 1)), Some((Governance, end_ms + 1))] {
        assert_eq!(at(story, 6, retain(id, weaker, true)), LOCKED);
    }
    at(story, 7, retain(id, Some((Compliance, end_ms + 1)), false)).unwrap();
    at(story, 8, delete("k")).unwrap();
    let in_doubt = Time { earliest_ms: end_ms, latest_ms: 9 * DAY_MS };
    assert_eq!(story.write_dated(in_doubt, delete_version("k", id, true)).map(drop), LOCKED);
    at(story, end_ms + 1, delete_version("k", id, false)).unwrap();
}

#[test]
fn governance_yields_to_a_bypass_and_a_legal_hold_does_not() {
    let story = &mut Story::with_versioning(Versioning::Enabled);
    let id = put_at(story, 1);
    assert_eq!(at(story, 1, hold(id, true)), Err(Refusal::NoObjectLock));
    story.set_versioning(Versioning::Locked(None));
    story.set_versioning(Versioning::Enabled);
    at(story, 1, retain(id, Some((Governance, 99)), false)).unwrap();
    assert_eq!(at(story, 1, retain(id, Some((Governance, 50)), false)), LOCKED);
    at(story, 1, retain(id, Some((Governance, 50)), true)).unwrap();
    assert_eq!(at(story, 1, delete_version("k", id, false)), LOCKED);
    at(story, 1, hold(id, true)).unwrap();
    assert_eq!(at(story, 1, delete_version("k", id, true)), LOCKED);
    at(story, 1, hold(id, false)).unwrap();
    at(story, 1, delete_version("k", id, true)).unwrap();
}

/// A bucket whose old versions and lone markers last for a second.
pub fn expiring(newer: u8) -> Story {
    let (mut story, lifetime) =
        (Story::with_versioning(Versioning::Locked(None)), Lifetime::Seconds(1));
    let (noncurrent, markers) = (Some(NoncurrentRule { lifetime, newer }), Some(lifetime));
    let objects = Some(Lifetime::Seconds(100));
    story.rule(LifecycleRule { is_enabled: true, objects, noncurrent, markers, ..<_>::default() });
    story
}

pub fn search(story: &Story, now_ms: u64) -> Vec<Record> {
    let step = |rule| Search::new(rule).step(story.state.view(), now_ms, 1000, now_ms).unwrap();
    ExpiryRule::all(&story.state.meta.catalog).filter_map(step).map(Record::Expire).collect()
}

pub fn left_at(story: &mut Story, now_ms: u64) -> Vec<VersionId> {
    search(story, now_ms).into_iter().for_each(|record| story.apply(record));
    story.version_ids()
}

#[test]
fn an_object_expires_into_a_marker_then_its_version_goes_and_then_the_marker() {
    let story = &mut expiring(0);
    let id = put_at(story, 0);
    let [marker @ VersionId::Marker(_), _] = left_at(story, 100_000)[..] else {
        panic!("no marker")
    };
    assert_eq!(left_at(story, 100_999), [marker, id]);
    assert_eq!(left_at(story, 101_000), [marker]);
    assert_eq!(left_at(story, 101_000), []);
    assert_eq!(story.rows_in(b"NOcop"), 0);
}

#[test]
fn expiry_spares_what_has_been_locked_or_made_current_since_the_search() {
    let story = &mut expiring(0);
    let [held, retained, _, promoted, latest] = [(); 5].map(|()| put_at(story, 0));
    let found = search(story, 1000);
    let until = Some((Governance, 2000));
    story.write([
        hold(held, true),
        retain(retained, until, false),
        delete_version("k", latest, false),
    ]);
    found.into_iter().for_each(|record| story.apply(record));
    assert_eq!(story.version_ids(), [promoted, retained, held]);
    assert_eq!(search(story, 1999), []);
    assert_eq!(left_at(story, 2000), [promoted, held]);
}

#[test]
fn the_newest_noncurrent_versions_are_counted_when_the_record_is_applied() {
    let story = &mut expiring(2);
    let [_, second, third, fourth, latest] = [(); 5].map(|()| put_at(story, 0));
    let found = search(story, 1000);
    story.write([delete_version("k", third, false)]);
    found.into_iter().for_each(|record| story.apply(record));
    assert_eq!(story.version_ids(), [latest, fourth, second]);
}

#[test]
fn an_old_version_that_becomes_current_again_expires_within_a_tenth_of_its_lifetime() {
    let story = &mut Story::with_versioning(Versioning::Enabled);
    story.rule(crate::lifecycle::rule(""));
    let catalog = story.state.meta.catalog.clone();
    let mut search = Search::filtered(ExpiryRule::all(&catalog).next().unwrap(), &catalog);
    let [_, newer] = [0, 59_000].map(|ms| put_at(story, ms));
    assert_eq!(search.step(story.state.view(), 60_000, 1000, 1).unwrap(), None);
    at(story, 60_001, delete_version("k", newer, false)).unwrap();
    assert!(search.is_due(66_000));
    assert_eq!(search.step(story.state.view(), 66_000, 1000, 1).unwrap().unwrap().keys.len(), 1);
}

#[test]
fn an_old_version_expires_although_the_null_version_over_it_is_replaced_again_and_again() {
    let story = &mut Story::with_versioning(Versioning::Enabled);
    story.apply(Record::Found(Format::V12));
    let noncurrent = Some(NoncurrentRule { lifetime: Lifetime::Seconds(10), newer: 0 });
    story.rule(LifecycleRule { is_enabled: true, noncurrent, ..<_>::default() });
    let old = put_at(story, 0);
    story.set_versioning(Versioning::Suspended);
    (1..=10).for_each(|second| _ = put_at(story, second * 1000));
    assert_eq!(left_at(story, 10_999), [VersionId::Null, old]);
    assert_eq!(left_at(story, 11_000), [VersionId::Null]);
}
