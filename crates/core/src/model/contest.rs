//! Choosing between redundant encoders. Each token is one *input*, and each key has its own contest,
//! which is kept in its row. So a decision needs only that row, and is made at the write's position.
//!
//! - **A segment** belongs to the first input that commits it. An encoder that is stopped flushes a
//!   stub of its last segment, which ends sooner and so always comes first. Only a stub is replaced.
//!   Where frames cannot be counted, a stub is what its own input's playlist *disowns*, by calling it short.
//! - **A playlist** belongs to whichever input is furthest ahead, so none waits for a dead one's time
//!   to run out. Neither its start nor its edge ever goes back, and it ends only with the last input.
//!   An end that is ignored is noted, in case the other input proves to have died already.
//! - **A delete** withdraws its input from the contest. The key goes when the last one has withdrawn.
//!
//! The time only says which inputs have fallen silent. No clock can make a playlist go back.

use serde::{Deserialize, Serialize};
use shardwright_api::{Condition, Content, IgnoredEnd, Standing, TokenSerial, Window, is_playlist};

use crate::flaws::Flaw;

/// A key remembers this many inputs, and forgets the one that has been silent for longest.
const MOST_INPUTS: usize = 8;
/// What is assumed of a playlist that states no target duration.
const DEFAULT_TARGET_MS: u64 = 10_000;
/// Players never come back from an end, so before one an input gets this much longer to be heard.
const GRACE_MS: u64 = 2000;
/// An input has also gone once the others have published this many segments since its last write.
const MISSED_SEGMENTS: u64 = 3;
/// No encoder that is locked to another lags by this much, so an older segment is left to caches.
const SETTLING_MS: u64 = 60_000;

/// One input's write.
#[derive(Clone, Copy, Debug)]
pub struct Bid {
    /// Its token.
    pub input: TokenSerial,
    /// What it puts. It is `None` for a delete.
    pub content: Option<Content>,
}

/// What a key remembers of the inputs that have written it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contest {
    /// Whose value the key holds. It is `None` if that was not an input's.
    winner: Option<TokenSerial>,
    content: Content,
    /// Those that have put the key and not deleted it, in the order of their last puts.
    inputs: Vec<Input>,
    /// Those of them whose playlists call this segment short.
    disowned_by: Vec<TokenSerial>,
    /// The latest end that has lost, until some input is known to have outlived it.
    ignored_end: Option<IgnoredEnd>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Input {
    token: TokenSerial,
    /// When it last put the key. It is `None` unless that was a playlist which had not ended.
    heard: Option<Heard>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Heard {
    at_ms: u64,
    /// The segment at the edge of the stream then, which may be ahead of this input's.
    segment: u64,
}

/// What becomes of a [`Bid`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// It takes effect.
    Wins,
    /// The key keeps its value.
    Loses,
    /// It is a playlist that would win, but that could take the key's start or edge back. Its gateway
    /// can make one that does not.
    NeedsMerging,
}

impl Contest {
    /// The contest of a key that had no value before this put.
    pub fn opened_by(input: TokenSerial, content: Content, key: &str, now_ms: u64) -> Contest {
        let mut contest = Contest { winner: Some(input), content, ..Contest::default() };
        contest.enter(input, content, key, now_ms);
        contest
    }

    /// What the key's value is.
    pub fn content(&self) -> Content {
        self.content
    }

    /// An end that should be offered again if no input is heard.
    pub fn ignored_end(&self) -> Option<IgnoredEnd> {
        self.ignored_end
    }

    /// Whether the value may yet be replaced as a stub, as far as its own row shows.
    pub fn standing(&self, age_ms: u64) -> Standing {
        match self.content {
            _ if age_ms > SETTLING_MS => Standing::Settled,
            _ if self.is_disowned() && self.disowned_by.len() == 1 => Standing::Stub,
            Content::Frames(_) if self.inputs.len() < 2 => Standing::Unconfirmed,
            _ => Standing::Settled,
        }
    }

    /// Notes that an input's playlist calls its own put of this segment short.
    pub fn disown(&mut self, input: TokenSerial) {
        self.disowned_by.retain(|&it| it != input);
        self.disowned_by.push(input);
        self.disowned_by.retain(|&token| self.inputs.iter().any(|it| it.token == token));
    }

    fn is_disowned(&self) -> bool {
        self.winner.is_some_and(|winner| self.disowned_by.contains(&winner))
    }

    /// Whether the key holds a stub, which this put should replace.
    fn yields_to(&self, input: TokenSerial, content: Content) -> bool {
        let is_uncounted = [self.content, content].contains(&Content::Unknown);
        let may_be_whole = !self.disowned_by.contains(&input) && !content.is_stub_of(self.content);
        self.content.is_stub_of(content) || is_uncounted && self.is_disowned() && may_be_whole
    }

    /// Decides a write to a key that has a value, and remembers it. Its condition holds.
    pub fn decide(&mut self, bid: Bid, key: &str, condition: &Condition, now_ms: u64) -> Ruling {
        self.inputs.retain(|it| it.token != bid.input);
        let Some(content) = bid.content else {
            return Ruling::wins_if(self.inputs.is_empty() || Flaw::ObeyOneEncoder.is_planted());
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
        self.enter(bid.input, content, key, now_ms);
        self.note_end(bid.input, window_of(content).has_ended, now_ms);
        ruling
    }

    fn note_end(&mut self, input: TokenSerial, has_ended: bool, at_ms: u64) {
        let held = window_of(self.content);
        self.ignored_end = if held.has_ended {
            None
        } else if has_ended {
            let first = IgnoredEnd { input, at_ms, patience_ms: silence_ms(held) + GRACE_MS };
            Some(self.ignored_end.filter(|end| end.input == input).unwrap_or(first))
        } else {
            // A dead encoder's last playlist may still have been on its way.
            let is_soon = |end: &IgnoredEnd| at_ms.saturating_sub(end.at_ms) < GRACE_MS;
            self.ignored_end.filter(|end| end.input != input && is_soon(end))
        };
    }

    fn enter(&mut self, token: TokenSerial, content: Content, key: &str, at_ms: u64) {
        let is_live = is_playlist(key) && !window_of(content).has_ended;
        let segment = window_of(self.content).edge.max(window_of(content).edge).segment;
        self.inputs.push(Input { token, heard: is_live.then_some(Heard { at_ms, segment }) });
        self.inputs.drain(..self.inputs.len().saturating_sub(MOST_INPUTS));
    }

    /// `self.inputs` has only the rivals of `input`.
    fn judge_playlist(&self, input: TokenSerial, new: Window, now_ms: u64) -> Ruling {
        let held = window_of(self.content);
        let is_live = |rival: &Input, grace_ms: u64| {
            rival.heard.is_some_and(|heard| {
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
            is_news && (is_last || Flaw::ObeyOneEncoder.is_planted())
        } else if new.edge > held.edge {
            // An encoder that has just started lists few segments. For a lead of a moment it must not
            // take the others away from viewers.
            let is_shorter = length(new) < length(held);
            let is_hasty = is_defended && is_shorter && new.edge.segment - held.edge.segment <= 1;
            // One that is stopped may list its stub, and yet write no end.
            let is_as_far = |it: &Input| it.heard.is_some_and(|it| it.segment >= new.edge.segment);
            !is_hasty && (!new.ends_short || is_last || self.inputs.iter().any(is_as_far))
        } else {
            new.edge == held.edge && !held.has_ended && !is_defended
                || Flaw::PublishLaggingPlaylist.is_planted()
        };
        let goes_back = new.first < held.first || new.edge < held.edge;
        match is_wanted && goes_back && !Flaw::PublishLaggingPlaylist.is_planted() {
            true => Ruling::NeedsMerging,
            false => Ruling::wins_if(is_wanted),
        }
    }
}

impl Ruling {
    fn wins_if(wins: bool) -> Ruling {
        if wins { Ruling::Wins } else { Ruling::Loses }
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
