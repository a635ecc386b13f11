//! The dates of objects.

use shardwright_api::{Command, Name, Time};
use shardwright_core::model::rows::{self, Value};
use shardwright_core::model::stored::Format;

use crate::story::{Story, delete, key, put};

const NOW_MS: u64 = 1 << 40;
const HOUR_MS: u64 = 3_600_000;

/// Puts a key at a time, and returns the date that it gets.
fn dated(story: &mut Story, time: Time, name: &str) -> u64 {
    write(story, time, put(name));
    let row = story.state.view().get(&rows::object(&key(name))).unwrap().unwrap();
    rows::decode::<Value>(&row).unwrap().info.modified.later_ms()
}

fn write(story: &mut Story, time: Time, command: Command) {
    story.write_dated(time, command).unwrap();
}

#[test]
fn a_date_that_lies_ahead_moves_only_its_own_key_and_outlives_a_delete() {
    let (mut story, now) = (Story::at(crate::LEVEL.min(Format::V12)), Time::exactly(NOW_MS));
    let step_ms = if crate::LEVEL < Format::V12 { 1000 } else { 0 };
    let ahead_ms = NOW_MS + HOUR_MS;
    assert_eq!(dated(&mut story, Time { latest_ms: ahead_ms, ..now }, "k"), ahead_ms);
    assert_eq!(dated(&mut story, now, "k"), ahead_ms + step_ms);
    write(&mut story, now, delete("k"));
    assert_eq!(dated(&mut story, now, "j"), NOW_MS);
    assert_eq!(dated(&mut story, now, "k"), ahead_ms + 2 * step_ms);

    write(&mut story, now, delete("k"));
    write(&mut story, now, delete("j"));
    assert_eq!(story.rows_in(b"dg"), 4);
    write(&mut story, Time::exactly(ahead_ms + HOUR_MS), delete("i"));
    assert_eq!((story.rows_in(b"dg"), story.state.meta.tombstones), (0, 0));
}

#[test]
fn deleting_a_long_key_whose_date_lies_ahead_frees_room_in_the_index() {
    let (mut story, now, long) = (Story::new(), Time::exactly(NOW_MS), "k".repeat(300));
    let bytes = |story: &Story| {
        let rows = story.state.all_rows().unwrap().into_iter();
        let of_keys = rows.filter(|(key, _)| b"dgo".contains(&key[0]));
        of_keys.map(|(key, row)| key.len() + row.len()).sum::<usize>()
    };
    dated(&mut story, Time { latest_ms: NOW_MS + HOUR_MS, ..now }, &long);
    let before = bytes(&story);
    write(&mut story, now, delete(&long));
    assert!((1..before / 4).contains(&bytes(&story)));
}

#[test]
fn no_date_goes_back_with_a_new_leader_but_dates_follow_clocks_that_were_all_fast() {
    let mut story = Story::new();
    write(&mut story, Time::exactly(NOW_MS), put("k"));
    write(&mut story, Time::exactly(NOW_MS), delete("k"));
    assert_eq!(dated(&mut story, Time::exactly(NOW_MS - 1500), "k"), NOW_MS);
    assert_eq!(dated(&mut story, Time::exactly(NOW_MS - HOUR_MS), "j"), NOW_MS - HOUR_MS);
}

#[test]
fn a_batch_of_an_earlier_build_is_dated_by_its_gateway_alone() {
    let mut story = Story::new();
    story.write_at(NOW_MS, [put("k"), put("j"), delete("j")]);
    story.write_at(5, [put("k")]);
    let row = story.state.view().get(&rows::object(&key("k"))).unwrap().unwrap();
    let date = rows::decode::<Value>(&row).unwrap().info.modified;
    assert_eq!([date.earliest_ms(), date.latest_ms(), date.later_ms()], [5; 3]);
    let meta = &story.state.meta;
    assert_eq!(
        [meta.passed_ms, meta.tombstones, meta.tombstones_from_ms, meta.forgotten_ms],
        [0; 4]
    );
    assert_eq!((&meta.write_ids, &*meta.losses), (&(0..0), &Default::default()));
}

#[test]
fn a_slow_leader_that_has_heard_too_few_clocks_sets_no_date_back() {
    let mut story = Story::new();
    write(&mut story, Time::exactly(NOW_MS), put("k"));
    write(&mut story, Time::exactly(NOW_MS), delete("k"));
    let alone = Time { earliest_ms: 0, latest_ms: NOW_MS - HOUR_MS };
    assert_eq!(dated(&mut story, alone, "k"), NOW_MS);
}

#[test]
fn an_object_knows_whether_its_key_had_another_value_in_its_second() {
    let mut story = Story::new();
    let mut at = |ms, command| {
        write(&mut story, Time::exactly(NOW_MS / 1000 * 1000 + ms), command);
        story.state.value(&Name::Key(key("k"))).unwrap().map(|value| value.info.shares_second).ok()
    };
    assert_eq!(at(0, put("k")), Some(false));
    assert_eq!(at(999, put("k")), Some(true));
    assert_eq!(at(1000, put("k")), Some(false));
    assert_eq!([at(1100, delete("k")), at(1200, put("j"))], [None; 2]);
    assert_eq!(at(1999, put("k")), Some(true));
    assert_eq!(at(1999, delete("k")), None);
    assert_eq!(at(2000, put("k")), Some(false));
    assert_eq!([at(2001, delete("k")), at(4000, put("j"))], [None; 2]);
    assert_eq!(story.rows_in(b"dg"), 0);
}

#[test]
fn overwrites_add_nothing_to_a_date_that_lies_ahead() {
    let (mut story, now) = (Story::at(Format::V12), Time::exactly(NOW_MS));
    let ahead_ms = dated(&mut story, Time { latest_ms: NOW_MS + HOUR_MS, ..now }, "k");
    assert_eq!([(); 3].map(|()| dated(&mut story, now, "k")), [ahead_ms; 3]);
}
