//! Two encoders, A and B, that write the same keys under a redundant prefix at levels 11 and 12.

use std::ops::Range;

use shardwright_api::{
    BucketSetting, Command, Condition, Content, Edge, Etag, Grantee, Key, Mode, Name, Position,
    Refusal, Time, Window,
};
use shardwright_core::model::migration::contest::Ruling::{self, Loses, NeedsMerging, Wins};
use shardwright_core::model::migration::contest::{Bid, Contest, IgnoredEnd};
use shardwright_core::model::stored::Format;

use crate::repeats::once;
use crate::story::{Story, delete, put, put_if};

const NOW_MS: u64 = 1 << 40;
const A: u64 = 1;
const B: u64 = 2;
const LEVELS: [Format; 2] = [Format::V11, Format::V12];

pub(crate) fn redundant(level: Format) -> Story {
    let mut story = Story::at(level);
    let setting = BucketSetting::Mode { prefix: "live/".into(), mode: Mode::Redundant(true) };
    story.configure("b", setting).unwrap();
    story
}

pub(crate) fn from(input: u64, content: Content, command: Command) -> Command {
    command.by(Some(Grantee::Encoder(input, content.into())))
}

fn live(segments: Range<u64>) -> Window {
    let edge = Edge { segment: segments.end, within: 0 };
    Window { first: segments.start, edge, target_ms: 2000, ..Window::default() }
}

fn ended(segments: Range<u64>) -> Window {
    Window { has_ended: true, ..live(segments) }
}

impl Story {
    fn ruling(&mut self, at_s: u64, command: Command) -> Ruling {
        match self.write_dated(Time::exactly(NOW_MS + at_s * 1000), command) {
            Ok(_) => Wins,
            Err(Refusal::Duplicate { .. }) => Loses,
            Err(Refusal::GoesBack { .. }) => NeedsMerging,
            Err(refusal) => panic!("{refusal}"),
        }
    }
}

/// Each step has its second, its input, its playlist and what must become of that.
fn publish(steps: &[(u64, u64, Window, Ruling)]) {
    LEVELS.into_iter().for_each(|level| publish_at(level, steps));
}

fn publish_at(level: Format, steps: &[(u64, u64, Window, Ruling)]) {
    let mut story = redundant(level);
    for step @ &(at_s, input, window, ruling) in steps {
        let command = from(input, Content::Playlist(window), put("live/a.m3u8"));
        assert_eq!(story.ruling(at_s, command), ruling, "{step:?} at {level:?}");
    }
}

#[test]
fn the_first_segment_wins_and_its_duplicates_take_no_position_and_no_space() {
    for mut story in LEVELS.map(redundant) {
        let segment = |input, tag| {
            from(
                input,
                Content::Unknown,
                once(put_if("live/1", tag, Condition::Always), input, tag.into()),
            )
        };
        let results = story.write([segment(A, 1), segment(B, 2), segment(A, 3), segment(B, 2)]);
        let position = results[0].unwrap();
        let etag = Etag::of([1; 16]);
        let mut refusals = [Err(Refusal::Duplicate { position, etag }); 3];
        if story.state.meta.format >= Format::V12 {
            refusals[1] = Err(Refusal::NameReused { position, etag });
        }
        assert_eq!(results[1..], refusals);
        assert_eq!(story.write([segment(A, 1)]), [Ok(position)], "a copy is no duplicate");
        // From level 12, B's copy is a spare until it has been measured.
        let values = if story.state.meta.format >= Format::V12 { 2 } else { 1 };
        assert_eq!((story.state.meta.position, story.extents().len()), (position, values));
    }
}

#[test]
fn keys_and_other_prefixes_hold_no_contest() {
    for mut story in LEVELS.map(redundant) {
        let by = |input, command| from(input, Content::Unknown, command);
        let elsewhere = [by(A, put("k")), by(B, put("k")), by(A, delete("k"))];
        let signed = [by(A, put("live/1")), put("live/1"), delete("live/1")];
        assert!(story.write([elsewhere, signed].concat()).iter().all(Result::is_ok));
    }
}

#[test]
fn only_a_stub_is_replaced() {
    for mut story in LEVELS.map(redundant) {
        for (input, frames, ruling) in
            [(A, 18, Wins), (B, 50, Wins), (A, 18, Loses), (A, 51, Loses)]
        {
            assert_eq!(
                story.ruling(0, from(input, Content::Frames(frames), put("live/1"))),
                ruling
            );
        }
    }
}

#[test]
fn an_uncounted_segment_is_replaced_only_if_its_own_input_alone_disowns_it() {
    let key = Key { bucket: "b".into(), key: "live/1".into() };
    let segment = |input| from(input, Content::Unknown, put("live/1"));
    for (disowners, ruling) in
        [(&[A][..], Wins), (&[A, 3, A], Wins), (&[B], Loses), (&[B, A], Loses)]
    {
        let mut story = redundant(Format::V11);
        let position = story.write([segment(A), segment(B)])[0].unwrap();
        for &input in disowners {
            let disown = Command::Disown { key: key.clone() }.by(Some(Grantee::Token(input)));
            assert_eq!(story.write([disown]), [Ok(position)], "it takes no position");
        }
        assert_eq!(story.ruling(0, segment(A)), Loses);
        assert_eq!(story.ruling(0, from(B, Content::Frames(0), put("live/1"))), Loses);
        assert_eq!(story.ruling(0, segment(B)), ruling);
        assert_eq!(story.ruling(0, segment(A)), Loses);
    }
}

/// The same cases, now that an input disowns its copy by measuring it as short.
#[test]
pub(crate) fn from_level_12_an_uncounted_segment_is_replaced_only_if_it_alone_is_measured_as_short()
{
    let key = Key { bucket: "b".into(), key: "live/1".into() };
    let segment = |input, content| from(input, content, put("live/1"));
    for (disowners, winner) in [(&[A][..], B), (&[A, 3, A], B), (&[B], A), (&[B, A], A)] {
        let mut story = redundant(Format::V12);
        let own = |input| put_if("live/1", input as u8, Condition::Always);
        let copy = |input| from(input, Content::Unknown, own(input));
        let held = |story: &Story| story.state.value(&Name::Key(key.clone())).unwrap().unwrap();
        let measure = |input| {
            let is_short = disowners.contains(&input);
            let duration_ms = if is_short { 400 } else { 2000 };
            Command::Measure { key: key.clone(), duration_ms, is_short, ends_stream: false }
                .by(Some(Grantee::Token(input)))
        };
        let position = story.write([copy(A), copy(B)])[0].unwrap();
        story.write(disowners.iter().copied().map(measure));
        assert_eq!(story.state.meta.position, position, "it takes no position");

        story.write([A, B].map(measure));
        if let Some((input, spare)) = held(&story).contest.unwrap().longer_spare() {
            story.write([from(input, Content::Spare(spare), own(input))])[0].unwrap();
        }
        let late = story.write([copy(A), segment(B, Content::Frames(0)), copy(B), copy(A)]);
        assert!(late.iter().all(Result::is_err), "{late:?}");
        assert_eq!(held(&story).info.attributes.etag, Etag::of([winner as u8; 16]));
    }
}

#[test]
fn a_condition_is_checked_first_and_lets_only_the_winner_amend() {
    for mut story in LEVELS.map(redundant) {
        let write =
            |input, condition| from(input, Content::Unknown, put_if("live/1", 1, condition));
        assert_eq!(story.ruling(0, write(A, Condition::Absent)), Wins);
        assert_eq!(story.write([write(B, Condition::Absent)]), [Err(Refusal::ConditionFailed)]);
        let matches = Condition::Matches(vec![Etag::of([1; 16])]);
        assert_eq!(story.ruling(0, write(B, matches.clone())), Loses);
        assert_eq!(story.ruling(0, write(A, matches)), Wins);
    }
}

#[test]
fn a_key_goes_when_all_who_put_it_have_deleted_it() {
    for mut story in LEVELS.map(redundant) {
        let (put, delete) = (put("live/1"), delete("live/1"));
        for (input, command, ruling) in [
            (A, &put, Wins),
            (B, &delete, Loses),
            (B, &put, Loses),
            (A, &delete, Loses),
            (A, &delete, Loses),
            (B, &delete, Wins),
        ] {
            assert_eq!(story.ruling(0, command.clone().by(Some(Grantee::Token(input)))), ruling);
        }
        assert_eq!(story.live_packs(), []);
    }
}

#[test]
fn the_playlist_that_is_furthest_ahead_wins_at_once() {
    let steps = [
        (0, A, live(2..7), Wins),
        (0, B, live(1..6), Loses),
        (1, B, live(2..7), Loses),
        (1, A, live(2..7), Wins),
        (2, B, live(3..8), Wins),
        (2, B, live(2..7), Loses),
        (99, A, live(2..7), Loses),
        (99, A, Window::default(), Loses),
        (99, A, live(0..9), NeedsMerging),
        (99, A, live(3..9), Wins),
    ];
    publish_at(Format::V11, &steps);
    // Level 12 lets go of a segment only once both windows have been seen to slide.
    publish(&[&[(0, A, live(1..6), Wins)], &steps[..]].concat());
}

#[test]
fn a_restarted_encoder_shortens_the_window_only_if_the_other_is_late() {
    let restarted = [(0, A, live(0..7), Wins), (1, B, live(7..8), Loses), (1, A, live(1..8), Wins)];
    // From level 12 it is joined to the stored one instead.
    for (level, ruling) in LEVELS.into_iter().zip([Wins, NeedsMerging]) {
        let then = |steps: &[_]| publish_at(level, &[&restarted[..], steps].concat());
        then(&[(3, B, live(7..9), Loses), (3, B, live(7..10), ruling)]);
        then(&[(5, B, live(7..9), ruling)]);
    }
}

#[test]
fn a_stream_ends_with_its_last_encoder() {
    let both = [(0, A, live(0..5), Wins), (0, B, live(0..4), Loses), (1, A, ended(0..6), Loses)];
    let then = |steps: &[_]| publish(&[&both[..], steps].concat());
    then(&[(4, B, live(0..6), Wins), (5, B, ended(0..7), Wins), (5, B, live(0..7), Loses)]);
    let over = [(1, B, ended(0..4), NeedsMerging), (1, B, ended(0..5), Wins)];
    for (level, ruling) in LEVELS.into_iter().zip([Wins, NeedsMerging]) {
        publish_at(level, &[&both[..], &over, &[(9, A, live(8..9), ruling)]].concat());
    }
    // B has died. From level 12 the clock alone does not show that.
    for (level, ruling) in LEVELS.into_iter().zip([Wins, Loses]) {
        publish_at(level, &[&both[..], &[(6, A, ended(0..6), ruling)]].concat());
    }
    then(&[(1, A, live(0..8), Wins), (1, A, ended(0..8), Wins)]);
}

#[test]
fn a_playlist_that_ends_short_wins_once_no_other_encoder_can_better_its_segment() {
    let short = |segments| Window { ends_short: true, ..live(segments) };
    let both = [(0, A, live(0..5), Wins), (0, B, live(0..5), Loses), (1, A, short(0..6), Loses)];
    for next in [(2, B, live(0..6), Wins), (1, B, short(0..6), Wins), (3, A, live(0..7), Wins)] {
        publish(&[&both[..], &[next]].concat());
    }
    publish_at(Format::V11, &[&both[..], &[(6, A, short(0..6), Wins)]].concat());
    // At level 12, B's silence counts only while A is heard.
    let repeats =
        [(3, Loses), (5, Loses), (6, Wins)].map(|(at_s, ruling)| (at_s, A, short(0..6), ruling));
    publish(&[both, repeats].concat());
}

#[test]
fn an_ignored_end_is_noted_until_an_input_outlives_it_or_the_stream_ends() {
    for case @ (at_ms, input, window, is_noted) in [
        (1999, B, live(0..4), true),
        (2000, B, live(0..4), false),
        (1, A, live(0..1), false),
        (5000, A, ended(0..3), true),
        (5001, A, ended(0..3), false),
        (1, B, ended(0..3), false),
    ] {
        for level in LEVELS {
            let is_old = level < Format::V12;
            let mut contest =
                Contest::opened_by(level, B, Content::Playlist(live(0..3)), "a.m3u8", 0);
            for (at_ms, input, window) in [(0, A, ended(0..3)), (at_ms, input, window)] {
                let bid = Bid { input, content: Some(Content::Playlist(window)) };
                // That is how a gateway offers an end again.
                let is_offer = !is_old && at_ms > 5000;
                let condition =
                    if is_offer { Condition::Unchanged(Position(1)) } else { Condition::Always };
                contest.decide(level, bid, "a.m3u8", &condition, at_ms);
            }
            let end = IgnoredEnd { input: A, at_ms: 0, patience_ms: 5000 };
            assert_eq!(contest.ignored_end(), is_noted.then_some(end), "{case:?} at {level:?}");
        }
    }
}

#[test]
fn an_end_waits_for_a_while_after_an_outage_unless_all_inputs_agree_on_it() {
    let both = [(0, A, live(0..5), Wins), (0, B, live(0..5), Loses), (10, A, ended(0..6), Loses)];
    let then = |steps: &[_]| publish_at(Format::V12, &[&both[..], steps].concat());
    then(&[(10, B, ended(0..6), Wins), (11, B, ended(0..7), Wins)]);
    then(&[(10, B, ended(0..7), Loses)]);
    let steady = (6..60).map(|end| (2 * end - 2, B, live(0..end), Wins));
    then(&Vec::from_iter(steady.chain([(118, B, ended(0..60), Wins)])));
}

#[test]
fn a_spare_that_is_not_measured_outlives_the_promotion_of_another() {
    let (mut story, key) =
        (redundant(Format::V12), Key { bucket: "b".into(), key: "live/1".into() });
    let segment =
        |input, content| from(input, content, put_if("live/1", input as u8, Condition::Always));
    let measure = |input, duration_ms| {
        let command =
            Command::Measure { key: key.clone(), duration_ms, is_short: true, ends_stream: true };
        command.by(Some(Grantee::Token(input)))
    };
    story.write([A, B, 3].map(|input| segment(input, Content::Unknown)));
    story.write([measure(A, 400)]);
    for (input, duration_ms, left) in [(B, 1000, 1), (3, 2000, 0)] {
        let spare = story.write([measure(input, duration_ms)])[0].unwrap().0;
        assert_eq!(story.ruling(0, segment(input, Content::Spare(spare))), Wins);
        story.write([measure(input, duration_ms)]);
        assert_eq!(story.rows_in(b"u"), left, "uploads after the promotion of {input}");
    }
}

#[test]
fn the_first_contests_of_level_12_are_still_read() {
    let segment = [1, 1, 0, 1, 1, 3, 1, 100, 1, 1, 0, 0, 0];
    let contest: Contest = postcard::from_bytes(&segment).unwrap();
    assert!(
        contest.is_uncounted() && !contest.is_reuse(A, Content::Unknown, Etag::default(), NOW_MS)
    );

    let window = [0, 3, 0, 0, 0, 0];
    let playlist =
        [&[1, 1, 2][..], &window, &[1, 1, 2], &window, &[0, 0, 0, 0, 0, 3, 0, 0]].concat();
    let mut contest: Contest = postcard::from_bytes(&playlist).unwrap();
    for (input, ruling) in [(B, Loses), (A, Wins)] {
        let bid = Bid { input, content: Some(Content::Playlist(ended(0..4))) };
        assert_eq!(contest.decide(Format::V12, bid, "a.m3u8", &Condition::Always, 1), ruling);
    }
}

#[test]
fn two_quick_restarts_are_no_sliding_window() {
    let restarts = [(2, A, live(5..6), NeedsMerging), (4, A, live(6..7), NeedsMerging)];
    publish_at(Format::V12, &[&[(0, A, live(0..5), Wins)], &restarts[..]].concat());
}
