//! Generated pairs of encoders, against the voters' real rules and the gateway's real merges.
//!
//! One encoder runs from the first segment to the last. The other starts late, stops, crashes and
//! restarts. Each lags by its own amount, and outages hold both back and then let them go in any order.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shardwright_api::{Condition, Content, Position};
use shardwright_core::model::contest::{Bid, Contest, Ruling};

use super::MEASURING_LEVEL;
use super::merge::merged;
use super::summary::{content_of, window_of};

const SEGMENTS: u64 = 40;
const SEGMENT_MS: u64 = 2000;
const STEADY: u64 = 1;
const FITFUL: u64 = 2;

/// A segment, and the playlist that follows it.
#[derive(Debug)]
struct Step {
    at_ms: u64,
    input: u64,
    listed: Range<u64>,
    has_ended: bool,
    is_stub: bool,
}

/// The steady encoder lists up to `window` segments.
fn generate(rng: &mut SmallRng, window: u64) -> Vec<Step> {
    let outages = [10_000, 45_000].map(|earliest| {
        let start = earliest + rng.random_range(0..25_000);
        start..start + rng.random_range(0..14_000)
    });
    let outages = &outages[rng.random_range(0..2)..][..rng.random_range(0..2)];
    let mut steps = Vec::new();
    for input in [STEADY, FITFUL] {
        let (lag_ms, retry_ms) = (rng.random_range(0..5000), rng.random_range(0..1500));
        let window = if input == FITFUL && rng.random_bool(0.3) { 3 } else { window };
        let mut first = if input == STEADY { 0 } else { rng.random_range(3..8) };
        let (mut end, mut at_ms) = (first + 1, 0);
        while end <= SEGMENTS {
            let due_ms = end * SEGMENT_MS + lag_ms + rng.random_range(0..300);
            let holds = |it: &&Range<u64>| (it.start..it.end + retry_ms).contains(&due_ms);
            at_ms =
                outages.iter().find(holds).map_or(due_ms, |it| it.end + retry_ms).max(at_ms + 5);
            let stops = input == FITFUL && end > first + 1 && rng.random_bool(0.15);
            let is_stub = stops && end < SEGMENTS && rng.random();
            let (listed, has_ended) =
                (first.max(end.saturating_sub(window))..end, is_stub || end == SEGMENTS);
            steps.push(Step { at_ms, input, listed, has_ended, is_stub });
            if stops {
                first = end + rng.random_range(0..6);
            }
            end = end.max(first) + 1;
        }
    }
    steps.sort_by_key(|step| step.at_ms);
    steps
}

fn text_of(Step { listed, has_ended, .. }: &Step, is_dash: bool) -> Vec<u8> {
    let first = listed.start;
    if is_dash {
        let (kind, repeats) =
            (if *has_ended { "static" } else { "dynamic" }, listed.end - first - 1);
        let timeline = format!(
            "<SegmentTimeline><S t='{}' d='2' r='{repeats}'/></SegmentTimeline>",
            2 * first
        );
        let template =
            format!("<SegmentTemplate startNumber=\"{first}\">{timeline}</SegmentTemplate>");
        return format!("<MPD type='{kind}'><Period>{template}</Period></MPD>").into();
    }
    let segments = String::from_iter(listed.clone().map(|it| format!("#EXTINF:2,\n{it}.ts\n")));
    let end = if *has_ended { "#EXT-X-ENDLIST\n" } else { "" };
    format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n{segments}{end}")
        .into()
}

/// The segments that a viewer finds, which must have their right numbers, and whether the stream is over.
fn view(text: &[u8], is_dash: bool) -> (Range<u64>, bool) {
    let (window, unit) = (window_of(text).unwrap(), if is_dash { SEGMENT_MS } else { 1 });
    let (listed, text) =
        (window.first / unit..window.edge.segment / unit, str::from_utf8(text).unwrap());
    let named = text.lines().filter_map(|line| line.strip_suffix(".ts")?.parse::<u64>().ok());
    let start = format!("startNumber=\"{}\"", listed.start);
    assert!(text.contains(&start) || named.eq(listed.clone()), "{text}");
    (listed, window.has_ended)
}

#[test]
fn a_playlist_has_all_that_the_steady_encoder_lists_and_ends_with_it() {
    for seed in 0..4000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (is_dash, window) = (rng.random(), if rng.random() { SEGMENTS } else { 6 });
        let (mut contest, mut held) = (None, Vec::new());
        let (mut before, mut steady, mut furthest) = (0..0, (0, false), 0);
        for step in generate(rng, window) {
            let (own, Step { input, at_ms, .. }) = (text_of(&step, is_dash), &step);
            let content = |text: &[u8]| content_of(text, MEASURING_LEVEL);
            let bid = |text: &[u8]| Bid { input: *input, content: Some(content(text)) };
            let Some(contest) = &mut contest else {
                contest = Some(Contest::opened_by(*input, content(&own), "a.mpd", *at_ms));
                held = own;
                continue;
            };
            match contest.decide(bid(&own), "a.mpd", &Condition::Always, *at_ms) {
                Ruling::Wins => held = own,
                Ruling::Loses => {}
                Ruling::NeedsMerging => {
                    let seen = Condition::Unchanged(Position(1));
                    let wins = |text: &Vec<u8>| {
                        contest.decide(bid(text), "a.mpd", &seen, *at_ms) == Ruling::Wins
                    };
                    held = merged(&own, &held, *at_ms).filter(wins).unwrap_or(held);
                }
            }
            if *input == STEADY {
                steady = (step.listed.end, step.has_ended);
            }
            furthest = furthest.max(step.listed.end);
            let (now, has_ended) = view(&held, is_dash);
            let case = format!("seed {seed}: {step:?} turned {before:?} into {now:?}");
            assert!(now.start >= before.start && now.end >= before.end, "it went back, {case}");
            assert!(now.start <= furthest.saturating_sub(window), "it lost segments, {case}");
            assert!(now.end >= steady.0 || steady.1, "it is behind, {case}");
            assert!(!has_ended || steady.1, "it ended early, {case}");
            let is_owed = *input == STEADY && step.has_ended && !has_ended;
            assert!(!is_owed || contest.ignored_end().is_some(), "the end is lost, {case}");
            before = now;
        }
    }
}

#[test]
fn an_uncounted_segment_never_gets_shorter_and_ends_up_whole() {
    for seed in 0..1000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let whole_ms = |number: u64| [2000, 1800, 400][number as usize % 3];
        let mut events = Vec::new();
        for Step { at_ms, input, listed, is_stub, .. } in generate(rng, SEGMENTS) {
            let ms: u32 = if is_stub {
                rng.random_range(0..whole_ms(listed.end) - 60)
            } else {
                whole_ms(listed.end)
            };
            events.push((at_ms, false, input, listed.end, ms));
            events.push((at_ms + rng.random_range(0..1900), true, input, listed.end, ms));
        }
        events.sort_unstable();
        let mut stored = BTreeMap::new();
        for (at_ms, is_playlist, input, number, ms) in events {
            let Some((contest, held_ms)) = stored.get_mut(&number) else {
                stored
                    .insert(number, (Contest::opened_by(input, Content::Unknown, "a", at_ms), ms));
                continue;
            };
            let put = |contest: &mut Contest, content| {
                contest.decide(
                    Bid { input, content: Some(content) },
                    "a",
                    &Condition::Always,
                    at_ms,
                )
            };
            if is_playlist {
                contest.measure(input, ms);
            } else {
                assert_eq!(put(contest, Content::Unknown), Ruling::Loses, "seed {seed}");
                assert!(contest.needs_spare(input, Content::Unknown), "seed {seed}");
                // Here a spare's id is its length.
                contest.keep_spare(input, ms.into());
            }
            if let Some((_, spare)) = contest.longer_spare() {
                assert_eq!(put(contest, Content::Spare(spare)), Ruling::Wins, "seed {seed}");
                assert!(spare > u64::from(*held_ms), "seed {seed}: {number} got shorter");
                *held_ms = spare as u32;
                assert_eq!(contest.measure(input, ms), [spare]);
            }
        }
        for (number, (contest, ms)) in stored {
            assert_eq!((ms, contest.spares().count()), (whole_ms(number), 0), "seed {seed}");
        }
    }
}
