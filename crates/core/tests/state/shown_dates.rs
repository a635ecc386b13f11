//! The dates in answers, for writes that were made while the time was in doubt.

use shardwright_api::{
    Command, Condition, Date, ExpectedFields, Grantee, Info, LogRequest, Name, Position, Present,
    Refusal, Time, Versioning,
};
use shardwright_core::model::doubts::Doubts;
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;
use shardwright_core::model::stored::Format;
use shardwright_core::state::query::Query;

use crate::locks::{expiring, search};
use crate::story::{Story, append, delete, key, put};

const NOW_MS: u64 = 1 << 40;
const HOUR_MS: u64 = 3_600_000;
const IN_DOUBT: Time = Time { earliest_ms: NOW_MS, latest_ms: NOW_MS + HOUR_MS };

fn shown(story: &Story, now_ms: u64) -> Info {
    Name::Key(key("k")).answer_at(&story.state, Time::exactly(now_ms).into()).unwrap().unwrap().info
}

fn line(story: &Story, from: Position, appends_only: bool) -> Date {
    let lines =
        LogRequest { from, limit: 1, appends_only }.answer_at(&story.state, IN_DOUBT.into());
    lines.unwrap().unwrap().remove(0).stamp.unwrap().time
}

fn agree(story: &mut Story, now_ms: u64) {
    let doubts = Doubts::read(story.state.view()).unwrap();
    let ceiling = doubts.next_ceiling(&story.state.meta, Time::exactly(now_ms));
    story.apply(Record::Ceiling(ceiling.unwrap()));
}

#[test]
fn a_write_in_doubt_shows_the_time_that_had_passed_and_its_successor_the_true_one() {
    let story = &mut Story::at(Format::V13);
    let position = story.write_dated(IN_DOUBT, put("k")).unwrap();
    for date in [shown(story, NOW_MS).modified, line(story, position, false)] {
        assert!(date.earliest_ms() == NOW_MS && date.latest_ms() >= IN_DOUBT.latest_ms);
    }
    agree(story, NOW_MS + 5000);
    assert_eq!(shown(story, NOW_MS + 2 * HOUR_MS).modified, Date::between(NOW_MS, NOW_MS + 5000));

    let expected = ExpectedFields { modified_s: Some(NOW_MS / 1000), ..ExpectedFields::default() };
    let condition = Condition::MatchesFields(Box::new(expected));
    let later = Time::exactly(NOW_MS + 9000);
    let deleted = story.write_dated(later, Command::Delete { key: key("k"), condition });
    assert_eq!(deleted, Err(Refusal::ConditionFailed));
    story.write_dated(later, put("k")).unwrap();
    let info = shown(story, later.latest_ms);
    assert!(info.modified == later.latest_ms.into() && info.owns_its_second(), "{info:?}");
}

#[test]
fn a_marker_and_the_version_after_it_show_no_later_time_either() {
    let story = &mut Story::with_versioning(Versioning::Enabled);
    for command in [put("k"), delete("k"), put("k")] {
        story.write_dated(IN_DOUBT, command).unwrap();
    }
    let keys = shardwright_api::ListRequest { bucket: "b".into(), limit: 9, ..Default::default() };
    let request = shardwright_api::VersionsRequest { keys, after_version: None };
    let versions = request.answer_at(&story.state, IN_DOUBT.into()).unwrap().unwrap().versions;
    assert_eq!(versions.len(), 3);
    assert!(versions.iter().all(|(_, info)| info.modified.earliest_ms() <= NOW_MS));
}

/// An expiry does not move the time that the log knows to have passed.
#[test]
fn what_expiry_has_written_has_one_date_whatever_its_reader_knows_of_the_time() {
    let (story, expired_ms) = (&mut expiring(0), NOW_MS + HOUR_MS);
    story.apply(Record::Found(Format::V13));
    let position = story.write_dated(Time::exactly(NOW_MS), put("k")).unwrap();
    search(story, expired_ms).into_iter().for_each(|record| story.apply(record));
    let dates_at = |now: Present| {
        let keys =
            shardwright_api::ListRequest { bucket: "b".into(), limit: 9, ..Default::default() };
        let versions = shardwright_api::VersionsRequest { keys, after_version: None };
        let marker = versions.answer_at(&story.state, now).unwrap().unwrap().versions.remove(0).1;
        let lines = LogRequest { from: position + 1, limit: 1, appends_only: false };
        let line = lines.answer_at(&story.state, now).unwrap().unwrap().remove(0);
        [marker.modified, line.stamp.unwrap().time]
    };
    let beside_a_slow_clock = Time { earliest_ms: NOW_MS - HOUR_MS, latest_ms: expired_ms };
    for now in [
        Time::exactly(expired_ms).into(),
        beside_a_slow_clock.into(),
        Present::Unknown { own_ms: 0 },
    ] {
        assert_eq!(dates_at(now), [expired_ms.into(); 2], "{now:?}");
    }
}

#[test]
fn a_date_that_level_12_stored_ahead_is_never_shown_again_and_matches_no_later_value() {
    let story = &mut Story::at(Format::V12);
    story.write_dated(IN_DOUBT, put("k")).unwrap();
    let appended = story
        .write_dated(IN_DOUBT, append(1, None).by(Some(Grantee::Unlimited("key".into()))))
        .unwrap();
    assert_eq!(line(story, appended, true), line(story, appended, false));
    assert!(line(story, appended, true).earliest_ms() <= NOW_MS);
    let check = |story: &Story, written_ms: u64| {
        for now_ms in [written_ms, NOW_MS + 2 * HOUR_MS] {
            let date = shown(story, now_ms).modified;
            assert!(date.earliest_ms() <= written_ms && date.later_ms() >= IN_DOUBT.latest_ms);
        }
    };
    check(story, NOW_MS);
    agree(story, NOW_MS + 5000);
    story.write_dated(Time::exactly(NOW_MS + 9000), put("k")).unwrap();
    check(story, NOW_MS + 9000);
    assert_eq!(shown(story, NOW_MS + 9000).modified.earliest_ms(), NOW_MS + 9000);

    agree(story, NOW_MS + 10_000);
    story.apply(Record::Found(Format::V13));
    story.apply(Record::Trim(Caps { history_bytes: 0, idempotency_keys: 1 }));
    check(story, NOW_MS + 9000);
    for command in [delete("k"), put("k"), put("k")] {
        story.write_dated(Time::exactly(NOW_MS + 20_000), command).unwrap();
    }
    check(story, NOW_MS + 20_000);
    let date = shown(story, NOW_MS + 20_000).modified;
    assert_eq!([date.earliest_ms(), date.latest_ms()], [NOW_MS + 20_000; 2]);
}

#[test]
fn a_right_date_of_level_12_stays_as_it_is_after_a_doubt() {
    let story = &mut Story::at(Format::V12);
    story.write_dated(Time::exactly(NOW_MS), put("k")).unwrap();
    story.write_dated(IN_DOUBT, put("j")).unwrap();
    let alone = Time { earliest_ms: 0, latest_ms: NOW_MS };
    let read = Name::Key(key("k")).answer_at(&story.state, alone.into()).unwrap().unwrap();
    assert_eq!(read.info.modified, NOW_MS.into());
    agree(story, NOW_MS + 5000);
    story.apply(Record::Trim(Caps { history_bytes: 0, idempotency_keys: 1 }));
    assert_eq!(shown(story, NOW_MS + 5000).modified, NOW_MS.into());
}
