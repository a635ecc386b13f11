//! The rules of contests below level 12. Logs of that level are replayed by them, so they never change.

use serde::{Deserialize, Serialize};
use shardwright_api::{Condition, Content, TokenSerial, Window};

use super::{
    Bid, Contest, DEFAULT_TARGET_MS, GRACE_MS, IgnoredEnd, Input, MISSED_SEGMENTS, Report, Ruling,
    is_playlist,
};

/// An input's last put, if that was a playlist which had not ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Heard {
    at_ms: u64,
    /// The segment at the edge of the stream then, which may be ahead of this input's.
    segment: u64,
}

impl Input {
    fn heard(&self) -> Option<Heard> {
        if let Report::Heard(heard) = self.report { Some(heard) } else { None }
    }
}

impl Contest {
    /// Like [`Contest::opened_by`].
    pub(super) fn opened_at_11(
        input: TokenSerial,
        content: Content,
        key: &str,
        now_ms: u64,
    ) -> Contest {
        let mut contest = Contest { winner: Some(input), content, ..Contest::default() };
        contest.enter_at_11(input, content, key, now_ms);
        contest
    }

    /// Whether the key holds a stub, which this put should replace.
    fn yields_to(&self, input: TokenSerial, content: Content) -> bool {
        let is_uncounted = [self.content, content].contains(&Content::Unknown);
        let may_be_whole = !self.disowned_by.contains(&input) && !content.is_stub_of(self.content);
        self.content.is_stub_of(content) || is_uncounted && self.is_disowned() && may_be_whole
    }

    /// Like [`Contest::decide`].
    pub(super) fn decide_at_11(
        &mut self,
        bid: Bid,
        key: &str,
        condition: &Condition,
        now_ms: u64,
    ) -> Ruling {
        self.inputs.retain(|it| it.token != bid.input);
        let Some(content) = bid.content else {
            return Ruling::wins_if(self.inputs.is_empty());
        };
        // An input that names its own value means to replace it. Some send a segment in many such puts.
        let amends = matches!(condition, Condition::Matches(_)) && self.winner == Some(bid.input);
        // A playlist that a key or a restore has put, or that is older than the mode, has no summary. The
        // gateway must compare the two itself, and say which version it has seen.
        let is_blind = matches!((self.content, content), (Content::Unknown, Content::Playlist(_)))
            && !matches!(condition, Condition::Unchanged(_) | Condition::UnchangedWithTags(_));
        let ruling = match is_playlist(key) {
            true => match self.judge_playlist(bid.input, window_of(content), now_ms) {
                Ruling::Wins if is_blind => Ruling::NeedsMerging,
                ruling => ruling,
            },
            false => Ruling::wins_if(amends || self.yields_to(bid.input, content)),
        };
        if ruling == Ruling::Wins {
            (self.winner, self.content) = (Some(bid.input), content);
        }
        self.enter_at_11(bid.input, content, key, now_ms);
        let patience_ms = silence_ms(window_of(self.content)) + GRACE_MS;
        self.note_end(IgnoredEnd { input: bid.input, at_ms: now_ms, patience_ms }, content);
        ruling
    }

    fn enter_at_11(&mut self, token: TokenSerial, content: Content, key: &str, at_ms: u64) {
        let is_live = is_playlist(key) && !window_of(content).has_ended;
        let segment = window_of(self.content).edge.max(window_of(content).edge).segment;
        self.enter(
            token,
            if is_live { Report::Heard(Heard { at_ms, segment }) } else { Report::Nothing },
        );
    }

    /// `self.inputs` has only the rivals of `input`.
    fn judge_playlist(&self, input: TokenSerial, new: Window, now_ms: u64) -> Ruling {
        let held = window_of(self.content);
        let is_live = |rival: &Input, grace_ms: u64| {
            rival.heard().is_some_and(|heard| {
                now_ms.saturating_sub(heard.at_ms) <= silence_ms(held) + grace_ms
                    && held.edge.segment.saturating_sub(heard.segment) < MISSED_SEGMENTS
            })
        };
        let is_defended =
            self.inputs.iter().any(|it| Some(it.token) == self.winner && is_live(it, 0));
        let is_last = !self.inputs.iter().any(|rival| is_live(rival, GRACE_MS));
        let is_wanted = if new.has_ended {
            let is_own = self.winner == Some(input);
            let is_news =
                !held.has_ended || new.edge > held.edge || is_own && new.edge == held.edge;
            is_news && is_last
        } else if new.edge > held.edge {
            // An encoder that has just started lists few segments. For a lead of a moment it must not
            // take the others away from viewers.
            let is_shorter = length(new) < length(held);
            let is_hasty = is_defended && is_shorter && new.edge.segment - held.edge.segment <= 1;
            // One that is stopped may list its stub, and yet write no end.
            let is_as_far =
                |it: &Input| it.heard().is_some_and(|it| it.segment >= new.edge.segment);
            !is_hasty && (!new.ends_short || is_last || self.inputs.iter().any(is_as_far))
        } else {
            new.edge == held.edge && !held.has_ended && !is_defended
        };
        let goes_back = new.first < held.first || new.edge < held.edge;
        match is_wanted && goes_back {
            true => Ruling::NeedsMerging,
            false => Ruling::wins_if(is_wanted),
        }
    }
}

/// What lists no segments is behind every playlist that does.
fn window_of(content: Content) -> Window {
    if let Content::Playlist(window) = content { window } else { Window::default() }
}

/// The longest that a running encoder is expected to leave between two versions of this playlist.
fn silence_ms(window: Window) -> u64 {
    let target_ms = if window.target_ms == 0 { DEFAULT_TARGET_MS } else { window.target_ms.into() };
    target_ms * 3 / 2
}

fn length(window: Window) -> u64 {
    window.edge.segment.saturating_sub(window.first)
}
