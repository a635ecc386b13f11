//! At level 12, no sender's clock and no server's harms another's writes.

use shardwright_api::{Command, FIRST_KEY_SERIAL, Refusal, Sent, Time, WriteId};
use shardwright_core::maintenance::senders::merge_surplus;
use shardwright_core::model::record::Record;
use shardwright_core::model::stored::Format;

use crate::story::{Story, delete};

const NOW_MS: u64 = 1 << 40;

fn story() -> Story {
    let mut story = Story::new();
    story.apply(Record::Found(Format::V12));
    story
}

fn write_of(sender: u64, ms: u64) -> Command {
    let digest = (u128::from(sender) << 64 | u128::from(ms)).to_be_bytes();
    let sent = Sent { ms, sender, count: 1 };
    delete("k").once(Some(WriteId { token: FIRST_KEY_SERIAL, sent, digest, series: None }))
}

/// Has the cluster take a write every ten seconds for so long, and returns the time after that.
fn serve(story: &mut Story, seconds: u64) -> Time {
    story.serve_until(story.state.meta.passed_ms + seconds * 1000 + 1);
    Time::exactly(story.state.meta.passed_ms)
}

#[test]
fn however_many_senders_are_ahead_only_their_own_copies_are_refused() {
    let mut story = story();
    for sender in 0..40 {
        story.write_dated(Time::exactly(NOW_MS), write_of(sender, u64::MAX)).unwrap();
    }
    let now = serve(&mut story, 900);
    for sender in 0..40 {
        assert_eq!(story.write_dated(now, write_of(sender, u64::MAX)), Err(Refusal::TooLate));
    }
    story.write_dated(now, write_of(40, NOW_MS - 3_600_000)).unwrap();
}

#[test]
fn a_silent_sender_loses_its_row_after_a_week_unless_its_date_lies_ahead() {
    let mut story = story();
    for write in [write_of(1, NOW_MS), write_of(2, u64::MAX)] {
        story.write_dated(Time::exactly(NOW_MS), write).unwrap();
    }
    let now = serve(&mut story, 8 * 86_400 + 900);
    story.write_dated(now, write_of(2, 7)).unwrap_err();
    story.write_dated(now, write_of(3, now.latest_ms)).unwrap();
    let now = serve(&mut story, 900);
    let rows = story.state.all_rows().unwrap();
    assert_eq!(rows.iter().filter(|(key, _)| key.starts_with(b"Ws")).count(), 2);
    assert_eq!(story.write_dated(now, write_of(1, NOW_MS)), Err(Refusal::TooLate));
    story.write_dated(now, write_of(4, now.latest_ms - 86_400_000)).unwrap();
}

#[test]
fn senders_that_are_merged_for_lack_of_room_let_no_copy_through_and_the_oldest_go_first() {
    let mut story = story();
    let past = (0..60).map(|sender| write_of(sender, NOW_MS - sender));
    let writes = Vec::from_iter(past.chain((60..80).map(|sender| write_of(sender, u64::MAX))));
    for write in &writes {
        story.write_dated(Time::exactly(NOW_MS), write.clone()).unwrap();
    }
    let now = serve(&mut story, 900);
    for left in [40, 20, 20] {
        for record in merge_surplus(&story.state, 20).unwrap() {
            story.apply(record.clone());
            story.apply(record);
        }
        let rows = story.state.all_rows().unwrap();
        let count = |table| rows.iter().filter(|(key, _)| key.starts_with(table)).count();
        assert_eq!([count(b"Ws"), count(b"Wd")], [left + 20; 2], "those that are ahead stay");
    }
    for copy in writes {
        assert_eq!(story.write_dated(now, copy), Err(Refusal::TooLate));
    }
    story.write_dated(now, write_of(80, NOW_MS - 20)).unwrap();
}

#[test]
fn an_older_playlist_is_refused_when_the_id_of_the_final_one_is_long_forgotten() {
    // Each version has another sender, as after a balancer's reload or a front's restart.
    let version = |sender: u8, ms| {
        let sent = Sent { ms, sender: sender.into(), count: 1 };
        let (digest, series) = ([sender; 16], Some([7; 16]));
        delete("a.m3u8").once(Some(WriteId { token: FIRST_KEY_SERIAL, sent, digest, series }))
    };
    let mut story = story();
    story.write_dated(Time::exactly(NOW_MS), version(3, NOW_MS)).unwrap();
    let now = serve(&mut story, 900);
    assert_eq!(story.write_dated(now, version(1, NOW_MS - 1)), Err(Refusal::Overtaken));
    let now = serve(&mut story, 8 * 86_400);
    story.write_dated(now, write_of(9, now.latest_ms)).unwrap();
    let now = serve(&mut story, 900);
    assert_eq!(story.write_dated(now, version(2, NOW_MS)), Err(Refusal::TooLate));
    story.write_dated(now, version(4, now.latest_ms + 86_400_000)).unwrap();
    let now = serve(&mut story, 900);
    story.write_dated(now, version(5, now.latest_ms)).unwrap();
}

#[test]
fn a_leap_of_the_time_does_not_age_an_id() {
    let mut story = story();
    let in_doubt = Time { earliest_ms: NOW_MS - 3_600_000, latest_ms: NOW_MS };
    let first = story.write_dated(in_doubt, write_of(1, NOW_MS)).unwrap();
    for ms in [NOW_MS, NOW_MS + 86_400_000, NOW_MS] {
        assert_eq!(story.write_dated(Time::exactly(ms), write_of(1, NOW_MS)), Ok(first));
    }
    let now = serve(&mut story, 900);
    assert_eq!(story.write_dated(now, write_of(1, NOW_MS)), Err(Refusal::TooLate));
}
