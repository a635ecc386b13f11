//! Writes that a load balancer has sent twice.

use shardwright_api::{Command, Condition, Refusal, Sent, Time, WriteId};
use shardwright_core::model::record::Record;

use crate::story::{Story, append, delete, put, put_if};
use crate::tokens::issue;

const NOW_MS: u64 = 1 << 40;

pub fn once(command: Command, token: u64, ms: u64) -> Command {
    once_as(command, token, Sent { ms, ..Sent::default() })
}

fn once_as(command: Command, token: u64, sent: Sent) -> Command {
    let names = token << 32 | sent.sender << 16 | sent.count;
    let digest = (u128::from(names) << 64 | u128::from(sent.ms)).to_be_bytes();
    let series = Some([(token + (sent.sender << 2)) as u8; 16]);
    command.once(Some(WriteId { token, sent, digest, series }))
}

#[test]
fn a_copy_gets_the_first_ones_answer_and_stores_nothing() {
    let (mut story, now) = (Story::new(), Time::exactly(NOW_MS));
    let token = issue(&mut story, 0, None);
    let refused = once(put_if("k", 0, Condition::Present), token, 1);
    assert_eq!(story.write_dated(now, refused.clone()), Err(Refusal::NoSuchKey));
    let first = story.write_dated(now, once(put("k"), token, 2));
    assert_eq!(story.write_dated(now, refused), Err(Refusal::NoSuchKey));
    let last = story.write_dated(now, delete("k")).unwrap();
    assert_eq!(story.write_dated(now, once(put("k"), token, 2)), first);
    assert_eq!((story.state.meta.position, story.live_packs().len()), (last, 0));
}

#[test]
fn a_copy_that_is_older_than_the_ids_kept_is_refused_and_no_other_token_suffers() {
    let (mut story, now) = (Story::new(), Time::exactly(NOW_MS));
    let [token, hostile] = [(); 2].map(|()| issue(&mut story, 0, None));
    story.write_dated(now, once(put("k"), token, 7)).unwrap();
    story.write_dated(now, once(put("j"), hostile, u64::MAX)).unwrap();
    let appended = story.write_dated(now, append(1, Some("x")));

    let later = story.serve_until(NOW_MS + 3_600_000);
    story.write_dated(later, delete("k")).unwrap();
    assert_eq!(story.rows_in(b"lqr"), 0);
    assert_eq!(story.write_dated(later, once(put("k"), token, 7)), Err(Refusal::TooLate));
    assert!(story.write_dated(later, once(put("k"), token, 8)).is_ok());
    assert_eq!(story.write_dated(later, append(1, Some("x"))), appended);
}

#[test]
fn ids_that_are_forgotten_for_lack_of_room_let_no_copy_through() {
    let (mut story, now) = (Story::new(), Time::exactly(NOW_MS));
    let token = issue(&mut story, 0, None);
    let write = |story: &mut Story, ms| story.write_dated(now, once(put("k"), token, ms));
    let firsts = Vec::from_iter((0..40).map(|ms| write(&mut story, ms)));
    for _ in 0..2 {
        story.apply(Record::ForgetIds(32));
    }
    for (ms, first) in (0..).zip(firsts) {
        assert_eq!(write(&mut story, ms), if ms < 32 { Err(Refusal::TooLate) } else { first });
    }
    story.apply(Record::ForgetIds(u64::MAX));
    assert_eq!(story.rows_in(b"lqr"), 0);
    assert!(write(&mut story, 40).is_ok());
}

#[test]
fn a_balancer_whose_clock_is_behind_or_set_back_has_only_its_copies_refused() {
    let (mut story, mut now_ms) = (Story::new(), NOW_MS);
    let token = issue(&mut story, 0, None);
    story.write_dated(Time::exactly(now_ms), put("j")).unwrap();
    let mut write_an_hour_later = |ms, sender, count| {
        now_ms += 3_600_000;
        story.serve_until(now_ms);
        story.write_dated(Time::exactly(now_ms), put("j")).unwrap();
        let command = once_as(put("k"), token, Sent { ms, sender, count });
        story.write_dated(Time::exactly(now_ms), command).map(drop)
    };
    // A fast clock, a slow one, one that is set back, and then more balancers than are told apart.
    let first = [(9000, 1, 1), (20, 2, 1), (10, 2, 2)];
    let writes = Vec::from_iter(first.into_iter().chain((3..40).map(|n| (100 + n, n, 1))));
    for (number, &(ms, sender, count)) in writes.iter().enumerate() {
        assert_eq!(write_an_hour_later(ms, sender, count), Ok(()), "write {number}");
        for &(ms, sender, count) in &writes[..=number] {
            assert_eq!(write_an_hour_later(ms, sender, count), Err(Refusal::TooLate));
        }
    }
}

#[test]
fn ids_last_two_minutes_however_many_follow_and_then_fall_back_to_a_million() {
    let mut story = Story::new();
    let token = issue(&mut story, 0, None);
    let first = story.write_dated(Time::exactly(NOW_MS), once(put("k"), token, 1));
    let mut sent_ms = 2..;
    let mut write_many = |story: &mut Story, count, after_ms| {
        let deletes = sent_ms.by_ref().take(count).map(|ms| once(delete("j"), token, ms));
        story.serve_until(NOW_MS + after_ms);
        let mut batch = story.batch(1, deletes);
        batch.ordered = Some(Time::exactly(NOW_MS + after_ms));
        batch.release.below = batch.id.sequence;
        story.outcome(&batch).unwrap();
        story.write_dated(Time::exactly(NOW_MS + after_ms), once(put("k"), token, 1))
    };
    for _ in 0..11 {
        assert_eq!(write_many(&mut story, 92_000, 0), first);
    }
    assert_eq!(write_many(&mut story, 1, 120_000), first);
    for _ in 0..8 {
        assert_eq!(write_many(&mut story, 1, 130_000), Err(Refusal::TooLate));
    }
    let remembered = story.state.meta.write_ids.clone().count();
    assert!((999_980..1_001_000).contains(&remembered), "{remembered}");
}
