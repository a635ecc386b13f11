//! How levels 11 and 12 choose between redundant encoders. **These rules must never change:** logs are
//! replayed by them, and until level 13 a server of the previous release may propose their records. Its
//! gateways are the ones meant here. This release proposes none, and refuses a token's write under such a prefix.
//!
//! Each token is one *input*, and each key has its own contest,
//! which is kept in its row. So a decision needs only that row, and is made at the write's position.
//!
//! - **A [segment](segments)** belongs to the first input that commits it. An encoder that is stopped
//!   flushes a stub of its last segment, which ends sooner and so comes first. Only a stub is replaced.
//! - **A [playlist](playlists)** never goes back, loses no segment early, and ends with the last input.
//! - **A delete** withdraws its input from the contest. The key goes when the last one has withdrawn.

mod level_11;
mod playlists;
mod segments;

use serde::{Deserialize, Serialize};
use shardwright_api::{Condition, Content, Etag, TokenSerial};

use self::level_11::Heard;
use self::playlists::Listed;
use self::segments::Sent;
use crate::model::index::Result;
use crate::model::stored::Format;

/// A key remembers this many inputs, and forgets the one that has been silent for longest.
const MOST_INPUTS: usize = 8;
/// What is assumed of a playlist that states no target duration.
const DEFAULT_TARGET_MS: u64 = 10_000;
/// Players never come back from an end, so before one an input gets this much longer to be heard.
const GRACE_MS: u64 = 2000;
/// An input has also gone once the others have published this many segments since its last write.
const MISSED_SEGMENTS: u64 = 3;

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

/// An input's end of a playlist, which was ignored because another input seemed to be publishing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IgnoredEnd {
    /// Whose it was.
    pub input: TokenSerial,
    /// When it was ordered, or the latest playlist of a rival that was still behind it.
    pub at_ms: u64,
    /// It would win once the others have been silent for longer than this.
    pub patience_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Input {
    token: TokenSerial,
    report: Report,
}

/// What is known of an input's last put. The first two variants are level 11's `Option<Heard>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Report {
    Nothing,
    Heard(Heard),
    /// This is only read.
    Bare(Listed<()>),
    Segment(Sent),
    Playlist(Listed),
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
    pub fn opened_by(
        level: Format,
        input: TokenSerial,
        content: Content,
        key: &str,
        now_ms: u64,
    ) -> Contest {
        if level < Format::V12 {
            return Contest::opened_at_11(input, content, key, now_ms);
        }
        let mut contest = Contest { winner: Some(input), content, ..Contest::default() };
        let report = match is_playlist(key) {
            true => Report::Playlist(Listed::new(input, content, None, now_ms)),
            false => Report::Segment(Sent::default()),
        };
        contest.enter(input, report);
        contest
    }

    /// An end that should be offered again if no input is heard.
    pub fn ignored_end(&self) -> Option<IgnoredEnd> {
        self.ignored_end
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

    /// Whether a put with other bytes than the value's has used its name again. `token_ms` looks up when
    /// the put's token was made.
    pub fn is_name_reused(
        &self,
        level: Format,
        (input, content, etag): (TokenSerial, Content, Etag),
        (stored_ms, now_ms): (u64, u64),
        token_ms: impl FnOnce() -> Result<Option<u64>>,
    ) -> Result<bool> {
        let age_at = |ms: u64| ms.saturating_sub(stored_ms);
        let predates = |ms| self.predates(content, age_at(ms));
        // The second test spares a live stream's puts the lookup.
        let is_of_later_show =
            level >= Format::V12 && predates(now_ms) && token_ms()?.is_some_and(predates);
        Ok(is_of_later_show || self.is_reuse(input, content, etag, age_at(now_ms)))
    }

    /// Decides a write to a key that has a value, and remembers it. Its condition holds.
    pub fn decide(
        &mut self,
        level: Format,
        bid: Bid,
        key: &str,
        condition: &Condition,
        now_ms: u64,
    ) -> Ruling {
        if level < Format::V12 {
            return self.decide_at_11(bid, key, condition, now_ms);
        }
        let Some(content) = bid.content else {
            self.withdraw(bid.input);
            return Ruling::wins_if(self.inputs.is_empty());
        };
        if is_playlist(key) {
            return self.put_playlist(
                bid.input,
                content,
                matches!(condition, Condition::Unchanged(_)),
                now_ms,
            );
        }
        // An input that names its own value means to replace it. Some send a segment in many such puts.
        let amends = matches!(condition, Condition::Matches(_)) && self.winner == Some(bid.input);
        self.put_segment(bid.input, content, amends)
    }

    /// Takes account of a put, which is the end `put` if its content has ended.
    fn note_end(&mut self, put: IgnoredEnd, content: Content) {
        let has_ended = |content: Content| content.window().is_some_and(|it| it.has_ended);
        self.ignored_end = if has_ended(self.content) {
            None
        } else if has_ended(content) {
            Some(self.ignored_end.filter(|end| end.input == put.input).unwrap_or(put))
        } else {
            // A dead encoder's last playlist may still have been on its way.
            let is_soon = |end: &IgnoredEnd| put.at_ms.saturating_sub(end.at_ms) < GRACE_MS;
            self.ignored_end.filter(|end| end.input != put.input && is_soon(end))
        };
    }

    fn withdraw(&mut self, token: TokenSerial) -> Option<Report> {
        let at = self.inputs.iter().position(|it| it.token == token)?;
        Some(self.inputs.remove(at).report)
    }

    fn enter(&mut self, token: TokenSerial, report: Report) {
        self.withdraw(token);
        self.inputs.push(Input { token, report });
        self.inputs.drain(..self.inputs.len().saturating_sub(MOST_INPUTS));
    }
}

fn is_playlist(key: &str) -> bool {
    [".m3u8", ".mpd"].iter().any(|end| key.ends_with(end))
}

impl Ruling {
    fn wins_if(wins: bool) -> Ruling {
        if wins { Ruling::Wins } else { Ruling::Loses }
    }
}
