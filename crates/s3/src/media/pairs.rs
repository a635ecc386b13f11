//! Generated pairs of encoders, against the voters' real rules and the gateway's real merges.
//!
//! One encoder runs from the first segment to the last. The other starts late, stops, crashes and
//! restarts. Each lags by its own amount, and outages hold both back and then let them go in any order.
//! In a *relay* both stop and restart, in turns, and a backlog takes time to send.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shardwright_api::{Condition, Content, IgnoredEnd, Position};
use shardwright_core::model::contest::{Bid, Contest, Ruling};

use super::gaps::filled;
use super::merge::merged;
use super::summary::{content_of, window_of};
use super::{MEASURING_LEVEL, hls};

const SEGMENTS: u64 = 40;
const SEGMENT_MS: u64 = 2000;
const STEADY: u64 = 1;
const FITFUL: u64 = 2;

/// A segment, and the playlist that follows it.
#[derive(Debug)]
struct Step {
    at_ms: u64,
    input: u64,
    /// The first segment since its encoder was started.
    began: u64,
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
            steps.push(Step { at_ms, input, began: first, listed, has_ended, is_stub });
            if stops {
                first = end + rng.random_range(0..6);
            }
            end = end.max(first) + 1;
        }
    }
    steps.sort_by_key(|step| step.at_ms);
    steps
}

/// Some run of one encoder or the other has each segment. A run may begin with a number that the one before it has used.
/// One or both are `fitful`.
fn generate_relay(
    rng: &mut SmallRng,
    window: u64,
    outage: &Range<u64>,
    fitful: usize,
) -> Vec<Step> {
    let (mut runs, mut firsts, mut stop) = ([Vec::new(), Vec::new()], [0, 0], 4);
    loop {
        let which = rng.random_range(0..fitful);
        stop = (stop.max(firsts[which]) + rng.random_range(1..4)).max(firsts[1 - which] + 4);
        if stop + 16 > SEGMENTS {
            break;
        }
        runs[which].push((firsts[which]..stop, rng.random()));
        firsts[which] = stop - 1 + [0, 1, 1, rng.random_range(2..15)][rng.random_range(0..4)];
    }
    let mut steps = Vec::new();
    for (input, (runs, first)) in (1..).zip(runs.into_iter().zip(firsts)) {
        let (lag_ms, upload_ms) = (rng.random_range(0..1500), rng.random_range(5..1500));
        let mut at_ms = 0;
        for (run, ends) in runs.into_iter().chain([(first..SEGMENTS, true)]) {
            for end in run.start + 1..=run.end {
                at_ms = at_ms.max(end * SEGMENT_MS + lag_ms) + upload_ms;
                if outage.contains(&at_ms) {
                    at_ms = outage.end + upload_ms;
                }
                let listed = run.start.max(end.saturating_sub(window))..end;
                let has_ended = ends && end == run.end;
                steps.push(Step {
                    at_ms,
                    input,
                    began: run.start,
                    listed,
                    has_ended,
                    is_stub: false,
                });
            }
        }
    }
    steps.sort_by_key(|step| step.at_ms);
    steps
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Form {
    Dash,
    Hls,
    HlsEvent,
}

/// As ffmpeg does, a manifest that has ended states the length of its own part alone.
fn text_of(Step { began, listed, has_ended, .. }: &Step, form: Form) -> Vec<u8> {
    let (first, count) = (listed.start, listed.end - listed.start);
    if form == Form::Dash {
        let kind = match has_ended {
            true => format!("'static' mediaPresentationDuration='PT{}S'", 2 * (listed.end - began)),
            false => "'dynamic'".into(),
        };
        let (ticks, repeats) = (2 * first, count - 1);
        let timeline =
            format!("<SegmentTimeline><S t='{ticks}' d='2' r='{repeats}'/></SegmentTimeline>");
        let template =
            format!("<SegmentTemplate startNumber=\"{first}\">{timeline}</SegmentTemplate>");
        return format!("<MPD type={kind}><Period>{template}</Period></MPD>").into();
    }
    let segments = String::from_iter(listed.clone().map(|it| format!("#EXTINF:2,\n{it}.ts\n")));
    let kind = if form == Form::HlsEvent { "#EXT-X-PLAYLIST-TYPE:EVENT\n" } else { "" };
    let end = if *has_ended { "#EXT-X-ENDLIST\n" } else { "" };
    let head = format!("#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n");
    format!("{head}{kind}{segments}{end}").into()
}

/// A playlist's key.
#[derive(Default)]
struct Stored {
    contest: Option<Contest>,
    text: Vec<u8>,
    last_end: Vec<u8>,
}

impl Stored {
    fn put(&mut self, step: &Step, form: Form) {
        let (own, &Step { input, at_ms, .. }) = (text_of(step, form), step);
        if step.has_ended {
            self.last_end = own.clone();
        }
        let content = |text: &[u8]| content_of(text, MEASURING_LEVEL);
        let Some(contest) = &mut self.contest else {
            self.contest = Some(Contest::opened_by(input, content(&own), "a.mpd", at_ms));
            self.text = own;
            return;
        };
        let mut decide = |text: &[u8], condition| {
            contest.decide(Bid { input, content: Some(content(text)) }, "a.mpd", &condition, at_ms)
        };
        let winner = match decide(&own, Condition::Always) {
            Ruling::Wins => Some(own),
            Ruling::Loses => filled(&self.text, &own).inspect(|text| {
                assert_eq!(decide(text, Condition::Unchanged(Position(1))), Ruling::Wins)
            }),
            Ruling::NeedsMerging => merged(&own, &self.text, at_ms)
                .filter(|text| decide(text, Condition::Unchanged(Position(1))) == Ruling::Wins),
        };
        if let Some(text) = winner {
            self.text = text;
        }
    }

    /// Offers an ignored end again, as its gateway would have by this time.
    fn offer_end(&mut self, by_ms: u64, outage: &Range<u64>) {
        let Some(contest) = &mut self.contest else { return };
        let Some(IgnoredEnd { input, at_ms, patience_ms }) = contest.ignored_end() else { return };
        let is_interrupted = at_ms < outage.end && at_ms + patience_ms > outage.start;
        let due_ms = patience_ms + if is_interrupted { outage.end } else { at_ms };
        let Some(text) = merged(&self.last_end, &self.text, at_ms) else { return };
        let bid = Bid { input, content: Some(content_of(&text, MEASURING_LEVEL)) };
        let condition = Condition::Unchanged(Position(1));
        if due_ms <= by_ms && contest.decide(bid, "a.mpd", &condition, due_ms) == Ruling::Wins {
            self.text = text;
        }
    }

    fn owes_end(&self) -> bool {
        self.contest.as_ref().is_some_and(|it| it.ignored_end().is_some())
    }
}

/// The segments that a viewer finds, which must have their right numbers, and whether the stream is over.
fn view(text: &[u8], is_dash: bool) -> (Range<u64>, bool) {
    let (window, unit) = (window_of(text).unwrap(), if is_dash { SEGMENT_MS } else { 1 });
    let (listed, text) =
        (window.first / unit..window.edge.segment / unit, str::from_utf8(text).unwrap());
    let names = text.lines().filter_map(|line| line.strip_suffix(".ts"));
    let named = names
        .zip(listed.start..)
        .map(|(it, at)| if it == "gap" { at } else { it.parse().unwrap() });
    let start = format!("startNumber=\"{}\"", listed.start);
    assert!(text.contains(&start) || named.eq(listed.clone()), "{text}");
    (listed, window.has_ended)
}

#[test]
fn a_playlist_has_all_that_the_steady_encoder_lists_and_ends_with_it() {
    for seed in 0..4000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (is_dash, window) = (rng.random(), if rng.random() { SEGMENTS } else { 6 });
        let mut stored = Stored::default();
        let (mut before, mut steady, mut furthest) = (0..0, (0, false), 0);
        for step in generate(rng, window) {
            let input = &step.input;
            stored.put(&step, if is_dash { Form::Dash } else { Form::Hls });
            if *input == STEADY {
                steady = (step.listed.end, step.has_ended);
            }
            furthest = furthest.max(step.listed.end);
            let (now, has_ended) = view(&stored.text, is_dash);
            let case = format!("seed {seed}: {step:?} turned {before:?} into {now:?}");
            assert!(now.start >= before.start && now.end >= before.end, "it went back, {case}");
            assert!(now.start <= furthest.saturating_sub(window), "it lost segments, {case}");
            assert!(now.end >= steady.0 || steady.1, "it is behind, {case}");
            assert!(!has_ended || steady.1, "it ended early, {case}");
            let is_owed = *input == STEADY && step.has_ended && !has_ended;
            assert!(!is_owed || stored.owes_end(), "the end is lost, {case}");
            before = now;
        }
    }
}

#[test]
fn a_playlist_stays_whole_while_its_encoders_restart_in_turns() {
    for seed in 0..6000 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let form = [Form::Dash, Form::Hls, Form::HlsEvent][rng.random_range(0..3)];
        let window = if form == Form::HlsEvent || rng.random() { SEGMENTS } else { 6 };
        let (mut stored, mut before, mut furthest) = (Stored::default(), 0..0, 0);
        let outage_ms = rng.random_range(0..2) * rng.random_range(0..30_000);
        let fitful = if outage_ms == 0 || rng.random() { 2 } else { 1 };
        let start_ms = rng.random_range(10_000..40_000);
        let outage = start_ms..start_ms + outage_ms;
        let steps = generate_relay(rng, window, &outage, fitful);
        for step in &steps {
            stored.offer_end(step.at_ms, &outage);
            let is_over = window_of(&stored.text).is_some_and(|it| it.has_ended);
            assert!(!is_over || furthest == SEGMENTS, "seed {seed} was ended before {step:?}");
            stored.put(step, form);
            furthest = furthest.max(step.listed.end);
            let (now, has_ended) = view(&stored.text, form == Form::Dash);
            let case = format!("seed {seed}, {form:?}: {step:?} turned {before:?} into {now:?}");
            assert!(now.start >= before.start && now.end >= before.end, "it went back, {case}");
            assert!(now.start <= furthest.saturating_sub(window), "it lost segments, {case}");
            assert!(!has_ended || now.end == SEGMENTS, "it ended early, {case}");
            let segments = hls::segments(str::from_utf8(&stored.text).unwrap());
            let mut gaps = now.clone().zip(segments).filter(|(_, it)| it.0 == "gap.ts");
            let could_fill = gaps.any(|(number, _)| step.listed.contains(&number));
            assert!(!could_fill || step.listed.end - step.listed.start == 1, "a gap stays, {case}");
            before = now;
        }
        let (listed, is_over) = view(&stored.text, form == Form::Dash);
        let text = str::from_utf8(&stored.text).unwrap();
        assert!(is_over && listed.end == SEGMENTS, "seed {seed} has no end: {text}");
        // If both restart in one backlog, no later playlist may list some segments.
        assert!(outage_ms > 0 && fitful == 2 || !text.contains("GAP"), "seed {seed}: {text}");
        let has_slid = steps.iter().any(|it| it.listed == (SEGMENTS - 9..SEGMENTS - 3));
        assert!(!has_slid || before.start + 2 * window >= SEGMENTS, "seed {seed} kept {before:?}");
        let length = text.split_once("Duration=").map(|it| &it.1[1..5]);
        assert_eq!(length, (form == Form::Dash).then_some("PT80"), "seed {seed}: {text}");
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
                contest.measure(input, ms, ms < whole_ms(number));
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
                assert_eq!(contest.measure(input, ms, false), [spare]);
            }
        }
        for (number, (contest, ms)) in stored {
            assert_eq!((ms, contest.spares().count()), (whole_ms(number), 0), "seed {seed}");
        }
    }
}
