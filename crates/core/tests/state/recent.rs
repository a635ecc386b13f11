//! How long idempotency keys and completions are remembered.

use shardwright_api::{Command, FIRST_KEY_SERIAL, Position, Refusal, Sent, Time, WriteId};
use shardwright_core::model::index::Index;
use shardwright_core::model::record::Record;
use shardwright_core::model::repeats::recent_keys;
use shardwright_core::model::retained::Caps;
use shardwright_core::model::stored::{self, Format};
use shardwright_core::state::machine::Machine;

use crate::story::{Story, append, put};
use crate::uploads::complete;

const NOW_MS: u64 = 1 << 40;
const MINUTE_MS: u64 = 60_000;
const NO_KEYS: Record = Record::Trim(Caps { history_bytes: u64::MAX, idempotency_keys: 0 });

fn begun(level: Format) -> Story {
    let mut story = Story::at(level);
    story.write_dated(Time::exactly(NOW_MS), put("k")).unwrap();
    story
}

/// Serves until so long after the start, trims, and then applies a write.
fn after(story: &mut Story, ms: u64, command: Command) -> Result<Position, Refusal> {
    let time = story.serve_until(NOW_MS + ms);
    story.write_dated(time, put("k")).unwrap();
    story.apply(NO_KEYS);
    story.write_dated(time, command)
}

/// Sets a row to what millions of writes would have left.
fn set_row(story: &mut Story, key: &[u8], row: &impl serde::Serialize) {
    story.machine.checkpoint();
    story.index.write(vec![(key.into(), Some(stored::unmarked(row)))]);
    story.machine = Machine::open(story.index.clone(), story.set_view().span.shape).unwrap();
}

#[test]
fn a_key_is_remembered_for_ten_minutes_whatever_the_cap_and_then_forgotten() {
    let story = &mut begun(Format::V13);
    after(story, 0, append(1, Some("first"))).unwrap();
    let position = after(story, 29_999, append(1, Some("a")));
    assert_eq!(after(story, 29_999 + 10 * MINUTE_MS, append(1, Some("a"))), position);
    assert_eq!(recent_keys(&story.state).unwrap(), 2);
    after(story, 11 * MINUTE_MS, put("k")).unwrap();
    assert_eq!((recent_keys(&story.state).unwrap(), story.rows_in(b"ij")), (0, 0));
}

#[test]
fn a_key_does_not_age_by_a_fast_clock_nor_when_a_slow_one_is_put_right() {
    let story = &mut begun(Format::V13);
    let in_doubt = Time { earliest_ms: NOW_MS, latest_ms: NOW_MS + 1000 * MINUTE_MS };
    let position = story.write_dated(in_doubt, append(1, Some("a"))).unwrap();
    for time in [in_doubt, Time::exactly(in_doubt.latest_ms), Time::exactly(NOW_MS)] {
        story.write_dated(time, put("k")).unwrap();
        story.apply(NO_KEYS);
        assert_eq!(story.write_dated(time, append(1, Some("a"))), Ok(position));
    }
}

#[test]
fn the_keys_of_level_12_are_remembered_for_ten_minutes_from_the_raise() {
    let story = &mut begun(Format::V12);
    let position = after(story, 0, append(1, Some("a")));
    story.apply(Record::Found(Format::V13));
    assert_eq!(after(story, 10 * MINUTE_MS, append(1, Some("a"))), position);
    assert_ne!(after(story, 11 * MINUTE_MS, append(1, Some("a"))), position);
}

#[test]
fn a_new_key_is_refused_while_too_many_are_recent_and_may_be_sent_again() {
    let story = &mut begun(Format::V13);
    set_row(story, b"Wi", &vec![(NOW_MS, 31_999_999u64)]);
    let last = after(story, 0, append(1, Some("last"))).unwrap();
    let sent = Sent { ms: NOW_MS, sender: 1, count: 1 };
    let id = WriteId { token: FIRST_KEY_SERIAL, sent, digest: [1; 16], series: None };
    let next = append(1, Some("next")).once(Some(id));
    assert_eq!(after(story, 10 * MINUTE_MS, next.clone()), Err(Refusal::TooManyToRemember));
    assert_eq!(after(story, 10 * MINUTE_MS, append(1, Some("last"))), Ok(last));
    after(story, 10 * MINUTE_MS, append(1, None)).unwrap();
    after(story, 11 * MINUTE_MS, next).unwrap();
}

#[test]
fn a_completion_is_forgotten_only_once_it_is_both_old_and_behind_a_million_more() {
    let story = &mut begun(Format::V12);
    let [first, second, third, fourth] = [(); 4].map(|()| complete(story.upload([1]), &[1]));
    let position = after(story, 0, first.clone()).unwrap();
    set_row(story, b"J", &1_000_000u64);
    story.apply(Record::Found(Format::V13));
    let later = after(story, 0, second.clone()).unwrap();
    after(story, 10 * MINUTE_MS, third).unwrap();
    assert_eq!(after(story, 10 * MINUTE_MS, first.clone()), Ok(position));
    after(story, 11 * MINUTE_MS, fourth).unwrap();
    assert_eq!(after(story, 11 * MINUTE_MS, first), Err(Refusal::NoSuchUpload));
    assert_eq!(after(story, 11 * MINUTE_MS, second), Ok(later));
    assert_eq!([story.rows_in(b"i"), story.rows_in(b"J")], [3; 2]);
}

#[test]
fn a_completion_is_refused_while_too_many_are_recent_and_keeps_its_upload() {
    let story = &mut begun(Format::V13);
    let completion = complete(story.upload([1]), &[1]);
    set_row(story, b"Wj", &(vec![(NOW_MS, 32_000_000u64)], 0..32_000_000u64, 0u64));
    assert_eq!(after(story, 0, completion.clone()), Err(Refusal::TooManyToRemember));
    after(story, 11 * MINUTE_MS, completion).unwrap();
}
