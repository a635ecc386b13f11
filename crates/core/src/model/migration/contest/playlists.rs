//! A playlist belongs to whichever input is furthest ahead, so none waits for a dead one's time to run out.
//!
//! What cannot be undone waits until every rival has *gone*: an end, a stub, and the loss of segments
//! that have not had their time. The clock cannot show that, since it also runs while the cluster takes no
//! writes. So a rival's silence counts only between other inputs' puts, and by one segment at most for each.
//! The first time in which all inputs were silent may have been an outage, and does not count.
//! For a while after a delay, puts may be a backlog, whose order and pace show nothing.
//! An end has no later puts. It is noted, and a gateway that has watched the silence offers it again.

use serde::{Deserialize, Serialize};
use shardwright_api::{Content, Edge, TokenSerial, Window};

use super::{Contest, DEFAULT_TARGET_MS, GRACE_MS, IgnoredEnd, MISSED_SEGMENTS, Report, Ruling};

/// No playlist makes anything wait as if its segments were longer than this.
const LONGEST_TARGET_MS: u64 = 600_000;
/// A backlog is taken to be sent within so many times the delay that caused it.
const BACKLOG_FACTOR: u64 = 10;

/// An input's latest playlist.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listed<P = Past> {
    window: Window,
    /// Whether its input dropped an old segment when it last added one.
    slides: bool,
    /// Whether its input has started, or restarted, after the stream did.
    is_late: bool,
    at_ms: u64,
    /// For how long the cluster has since been seen to take other inputs' puts.
    silent_ms: u64,
    /// Whether all inputs have since been silent together. This one may then still be catching up.
    is_excused: bool,
    /// Where the stream ended then, which may be ahead of this input.
    stream_end: u64,
    past: P,
}

/// What is kept from an input's earlier playlists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Past {
    /// Until this time it may be sending a backlog.
    backlog_until_ms: u64,
    foretold: Option<Foretold>,
    /// Whether its window has ever slid.
    has_slid: bool,
    /// Whether it has ever listed more than one segment.
    has_grown: bool,
}

impl From<Listed<()>> for Listed {
    fn from(bare: Listed<()>) -> Listed {
        let Listed { window, slides, is_late, at_ms, silent_ms, is_excused, stream_end, .. } = bare;
        let past = Past::default();
        Listed { window, slides, is_late, at_ms, silent_ms, is_excused, stream_end, past }
    }
}

impl Listed {
    /// Notes the time between two puts of other inputs.
    fn age(&mut self, ms: u64, target_ms: u64) {
        if ms > target_ms * 5 / 4 && !self.is_excused {
            self.is_excused = true;
        } else {
            self.silent_ms += ms.min(target_ms);
        }
    }

    pub(super) fn new(
        input: TokenSerial,
        content: Content,
        before: Option<Listed>,
        at_ms: u64,
    ) -> Listed {
        let (window, scale) = (content.window().unwrap_or_default(), Scale::of(content));
        let mut past = before.map(|it| it.past).unwrap_or_default();
        let has_one = |window| scale.length(window) <= scale.segment + scale.slack;
        let slides = before.is_some_and(|Listed { window: old, slides, .. }| {
            // A restart raises the start too, but its window begins with one segment, and grows.
            let follows = match has_one(window) {
                true => {
                    has_one(old)
                        && !past.has_grown
                        && window.first.abs_diff(scale.end(old)) <= scale.slack
                }
                false => window.first.saturating_add(scale.slack) < scale.end(old),
            };
            let grows = scale.end(window) > scale.end(old).saturating_add(scale.slack);
            if window.first > old.first { follows && !old.has_ended } else { slides && !grows }
        });
        past.has_grown |= !has_one(window);
        let target_ms = target_ms(window);
        let is_event = matches!(content, Content::Event(_) | Content::Early { is_event: true, .. });
        if let Some(old) = before.filter(|it| at_ms.saturating_sub(it.at_ms) > 2 * target_ms)
            && let added = scale.end(window).saturating_sub(scale.end(old.window)) / scale.segment
            // A VOD encoder is not late: it lists its segments only when it stops.
            && !(is_event && window.has_ended && added >= MISSED_SEGMENTS)
        {
            let delay_ms = (at_ms - old.at_ms).saturating_sub(added.saturating_mul(target_ms));
            let backlog_ms =
                BACKLOG_FACTOR * delay_ms.min(LONGEST_TARGET_MS) + patience_ms(target_ms);
            past.backlog_until_ms = past.backlog_until_ms.max(at_ms.saturating_add(backlog_ms));
        }
        if let Content::Early { last_ms: duration_ms, .. } = content
            && (window.ends_short || window.has_ended || past.foretold.is_none())
        {
            let number = window.edge.segment.saturating_sub(1);
            past.foretold =
                Some(Foretold { input, number, duration_ms, is_short: window.ends_short });
        }
        past.has_slid = (past.has_slid || slides) && !is_event;
        Listed {
            window,
            slides: slides && !is_event,
            is_late: before.is_some_and(|it| it.is_late),
            at_ms,
            silent_ms: 0,
            is_excused: false,
            stream_end: scale.end(window),
            past,
        }
    }
}

/// How to measure windows, which count segments in HLS and milliseconds in DASH.
#[derive(Clone, Copy)]
struct Scale {
    is_time: bool,
    segment: u64,
    /// Two windows that have the same segments may differ by this.
    slack: u64,
}

impl Scale {
    fn of(content: Content) -> Scale {
        let manifest = if let Content::Manifest(window) = content { Some(window) } else { None };
        let segment = manifest.map_or(1, target_ms);
        Scale { is_time: manifest.is_some(), segment, slack: segment / 2 }
    }

    fn end(self, window: Window) -> u64 {
        if self.is_time { window.edge.within } else { window.edge.segment }
    }

    fn length(self, window: Window) -> u64 {
        self.end(window).saturating_sub(window.first)
    }
}

impl Contest {
    /// A put `is_merged` if a gateway has made it from the value that the key holds.
    pub(super) fn put_playlist(
        &mut self,
        input: TokenSerial,
        content: Content,
        is_merged: bool,
        now_ms: u64,
    ) -> Ruling {
        let held = self.content.window().unwrap_or_default();
        let target_ms = target_ms(held);
        let own = self.lists().find(|it| it.0 == input).map(|it| it.1);
        // A gateway has mended what the voters cannot see: a gap, or the length that a manifest states.
        if is_merged
            && own.is_some()
            && content.window().is_some_and(|it| Some(it) == self.content.window())
        {
            return Ruling::Wins;
        }
        if !is_merged || own.is_none() {
            let last_ms = self.lists().map(|(_, it)| it.at_ms).max().unwrap_or(now_ms);
            for it in &mut self.inputs {
                if let Some(mut listed) = it.report.listed() {
                    listed.age(now_ms.saturating_sub(last_ms), target_ms);
                    it.report = Report::Playlist(listed);
                } else if let Report::Heard(_) = it.report {
                    it.report = Report::Playlist(Listed::new(it.token, self.content, None, now_ms));
                }
            }
            let mut listed = Listed::new(input, content, own, now_ms);
            let scale = Scale::of(self.content);
            let ends = self.lists().map(|(_, it)| it.window).chain([held]).map(|it| scale.end(it));
            listed.stream_end = ends.fold(listed.stream_end, u64::max);
            let start = own.map_or(held.first, |it| it.window.first);
            listed.is_late |=
                !listed.slides && listed.window.first > start.saturating_add(scale.slack);
            self.enter(input, Report::Playlist(listed));
        }
        let ruling = self.judge(input, content, is_merged, now_ms);
        if ruling == Ruling::Wins {
            (self.winner, self.content) = (Some(input), content);
        }
        let end = IgnoredEnd { input, at_ms: now_ms, patience_ms: patience_ms(target_ms) };
        match self.ignored_end.filter(|it| it.input != input && self.trails(content, it.input)) {
            // This input has not outlived that end, which now waits for its next silence.
            Some(owed) => self.ignored_end = Some(IgnoredEnd { input: owed.input, ..end }),
            None => self.note_end(end, content),
        }
        ruling
    }

    /// Whether a playlist goes on, and has yet to get as far as this input's.
    fn trails(&self, content: Content, input: TokenSerial) -> bool {
        let Some(own) = content.window().filter(|it| !it.has_ended) else { return false };
        let scale = Scale::of(content);
        let end = scale.end(own).saturating_add(scale.slack);
        self.lists().any(|(token, it)| token == input && end < scale.end(it.window))
    }

    fn judge(&self, input: TokenSerial, content: Content, is_merged: bool, now_ms: u64) -> Ruling {
        let [held, new] = [self.content, content].map(|it| it.window().unwrap_or_default());
        // What a key, a restore or an earlier release has put has no summary to compare with.
        let kind = |it: Content| it.window().map(|_| Scale::of(it).is_time);
        let is_blind = kind(content).is_some() && kind(content) != kind(self.content);
        let (scale, target_ms) = (Scale::of(self.content), target_ms(held));
        let rivals = || self.lists().filter(|(token, it)| *token != input && !it.window.has_ended);
        let is_owed = |end: IgnoredEnd| {
            end.input == input && now_ms.saturating_sub(end.at_ms) >= end.patience_ms
        };
        let has_backlog = self.lists().any(|(_, it)| now_ms < it.past.backlog_until_ms);
        let has_gone = |it: Listed| {
            let missed = scale.end(held).saturating_sub(it.stream_end) / scale.segment;
            it.silent_ms > patience_ms(target_ms)
                || missed >= MISSED_SEGMENTS && !has_backlog && !it.is_excused
        };
        // An encoder that had gone may have restarted, and its playlists may still be held up.
        let ends_there = |(_, it): (TokenSerial, Listed)| {
            it.window.has_ended && scale.end(it.window).abs_diff(scale.end(new)) <= scale.slack
        };
        let may_be_early =
            new.has_ended && !held.has_ended && has_backlog && !self.lists().all(ends_there);
        // A gateway may offer an end that it has kept from an earlier stream of this name.
        let reaches_it = |it: Window| scale.end(it).saturating_add(scale.slack) >= scale.end(new);
        let has_come_so_far =
            self.lists().any(|(token, it)| token == input && reaches_it(it.window));
        let is_offer =
            is_merged && new.has_ended && (has_come_so_far || reaches_it(held) || is_blind);
        let is_alone = rivals().all(|(_, it)| has_gone(it)) && !may_be_early
            || is_offer && self.ignored_end.is_some_and(is_owed);

        let is_wanted = if new.has_ended {
            let is_own = self.winner == Some(input);
            let extends = new.edge > held.edge && has_come_so_far;
            is_alone && (!held.has_ended || extends || is_own && new.edge == held.edge)
        } else if new.edge > held.edge {
            // An encoder that is stopped may list its stub, and yet write no end.
            !new.ends_short || is_alone || rivals().any(|(_, it)| it.window.edge >= new.edge)
        } else {
            // This loses no segment, so the clock may decide it.
            let defends = |(token, it): (TokenSerial, Listed)| {
                Some(token) == self.winner && now_ms.saturating_sub(it.at_ms) <= target_ms * 3 / 2
            };
            let may_resume =
                !held.has_ended || held.edge == Edge::default() && content.window().is_some();
            new.edge == held.edge && may_resume && !rivals().any(defends)
        };

        let is_shorter = scale.length(new).saturating_add(scale.slack) < scale.length(held);
        let may_drop = |(token, it): (TokenSerial, Listed)| {
            // A window that has yet to slide may grow to any length.
            let is_longer = |rival: Listed| {
                scale.length(rival.window) > scale.length(it.window).saturating_add(scale.slack)
                    || !rival.slides && rival.window.first.saturating_add(scale.slack) < new.first
            };
            let counts = |rival: Listed| !has_gone(rival) || rival.window.edge >= new.edge;
            let has_the_say =
                !self.lists().any(|(other, it)| other != token && counts(it) && is_longer(it));
            let has_dropped = it.window.first.saturating_add(scale.slack) >= new.first;
            it.slides && has_the_say && (has_dropped || !is_shorter)
        };
        let cuts =
            new.first > held.first.saturating_add(scale.slack) && !self.lists().any(may_drop);
        // After so long a gap, all that a sliding window lists has had its time.
        let may_keep = |it: Listed| {
            !it.past.has_slid && it.window.first < new.first && scale.end(it.window) > held.first
        };
        let is_stale = !self.lists().any(|(_, it)| may_keep(it))
            && self.lists().any(|(_, it)| it.past.has_slid)
            && new.first.saturating_sub(scale.end(held)) > scale.length(held).saturating_mul(2);
        let goes_back = new.first.saturating_add(scale.slack) < held.first || new.edge < held.edge;
        // A rival that is about to list the same segment spares the gateway a merge.
        let is_close =
            scale.end(new).saturating_sub(scale.end(held)) <= scale.segment + scale.slack;
        let is_prompt = |it: Listed| {
            it.window.first < new.first && now_ms.saturating_sub(it.at_ms) <= target_ms * 3 / 2
        };
        let is_young = self.lists().any(|(token, it)| token == input && !it.slides);
        let is_hasty = cuts
            && is_young
            && is_shorter
            && is_close
            && !is_alone
            && rivals().any(|it| is_prompt(it.1));
        // A manifest may state the length of its own encoder's part alone.
        let understates = scale.is_time
            && new.has_ended
            && !is_merged
            && self.lists().any(|(token, it)| token == input && it.is_late);
        let could_go_on = |it: Listed| {
            (held.first..=scale.end(held)).contains(&it.window.first)
                || cuts && it.window.first < held.first
        };
        let is_needed = is_alone || !rivals().any(|it| could_go_on(it.1));
        let skips = cuts && new.first > scale.end(held).saturating_add(scale.slack);
        if !is_wanted || (is_hasty || skips && !is_needed) && !is_blind {
            Ruling::Loses
        } else if !(cuts && !is_stale || goes_back || is_blind || understates) {
            Ruling::Wins
        } else if !is_merged {
            Ruling::NeedsMerging
        } else {
            // The two could not be joined.
            Ruling::wins_if(is_blind || is_needed && new.edge >= held.edge)
        }
    }

    fn lists(&self) -> impl Iterator<Item = (TokenSerial, Listed)> {
        self.inputs.iter().filter_map(|it| Some((it.token, it.report.listed()?)))
    }
}

/// What an input's playlist has said of a segment that it had yet to put.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Foretold {
    /// Whose copy it is.
    input: TokenSerial,
    /// HLS's number for it.
    number: u64,
    /// How long it is.
    duration_ms: u32,
    /// Whether that is less than usual.
    is_short: bool,
}

impl Report {
    fn listed(self) -> Option<Listed> {
        match self {
            Report::Bare(listed) => Some(listed.into()),
            Report::Playlist(listed) => Some(listed),
            _ => None,
        }
    }
}

/// An input that has been silent for longer than this has gone.
fn patience_ms(target_ms: u64) -> u64 {
    target_ms * 3 / 2 + GRACE_MS
}

fn target_ms(window: Window) -> u64 {
    match window.target_ms {
        0 => DEFAULT_TARGET_MS,
        stated_ms => LONGEST_TARGET_MS.min(stated_ms.into()),
    }
}
