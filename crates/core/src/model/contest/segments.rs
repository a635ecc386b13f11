//! A segment is replaced only by one that is known to be longer.
//!
//! Frames show that at once. Where they cannot be counted, each input's next playlist *measures* its own
//! copy. Until both are measured, the copy that has lost is stored as a *spare*.
//! One measure is enough if it shows that the winner's encoder stopped in the segment, and a copy has more bytes.

use serde::{Deserialize, Serialize};
use shardwright_api::{Content, Standing, TokenSerial, UploadId};

use super::{Contest, Input, Report, Ruling};

/// Segments that are meant to be equally long may differ by this much, which is about a frame.
const ROUNDING_MS: u32 = 50;
/// No encoder that is locked to another lags by this much, so an older segment is left to caches.
const SETTLING_MS: u64 = 60_000;

/// An input's copy of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sent {
    /// How long it is by its playlist.
    ms: Option<u32>,
    /// Whether that calls it short, and ends the stream with it.
    is_stub: bool,
    /// Whether it has more bytes than the value to which it lost.
    is_larger: bool,
    /// Where it is kept, if it has lost.
    spare: Option<UploadId>,
}

impl Sent {
    fn outlasts(self, winner: Sent) -> bool {
        match (self.ms, winner.ms) {
            (Some(ms), Some(winner_ms)) => ms > winner_ms.saturating_add(ROUNDING_MS),
            _ => winner.is_stub && self.is_larger,
        }
    }
}

impl Contest {
    /// Whether only playlists can tell how long the value is.
    pub fn is_uncounted(&self) -> bool {
        self.content == Content::Unknown && self.copies().next().is_some()
    }

    /// Whether the value may yet be replaced as a stub, as far as its own row shows.
    pub fn standing(&self, age_ms: u64) -> Standing {
        let is_segment = self.is_uncounted() || matches!(self.content, Content::Frames(_));
        let is_open = self.inputs.len() < 2 || self.spares().next().is_some();
        match is_segment && is_open && age_ms <= SETTLING_MS {
            true if self.is_disowned() => Standing::Stub,
            true => Standing::Unconfirmed,
            false if age_ms <= SETTLING_MS && !is_segment && self.is_stub_at_11() => Standing::Stub,
            false => Standing::Settled,
        }
    }

    /// The uploads that hold its spares.
    pub fn spares(&self) -> impl Iterator<Item = UploadId> {
        self.copies().filter_map(|(_, it)| it.spare)
    }

    /// Whether a put that has just lost may yet prove to be longer than the value.
    pub fn needs_spare(&self, input: TokenSerial, content: Content) -> bool {
        self.is_uncounted()
            && matches!(content, Content::Unknown | Content::Frames(1..))
            && self.winner.is_some_and(|winner| winner != input)
            && self.copies().any(|(token, it)| token == input && it.ms.is_none())
    }

    /// Notes where an input's copy is kept. Returns the spare whose place that takes.
    pub fn keep_spare(&mut self, input: TokenSerial, upload: UploadId) -> Option<UploadId> {
        self.copy_of(input)?.spare.replace(upload)
    }

    /// Notes that a put which has just lost has more bytes than the value, and decides it again.
    pub fn outweigh(&mut self, input: TokenSerial, content: Content) -> Ruling {
        let winner = self.winning_copy().filter(|_| self.needs_spare(input, content));
        let (Some(winner), Some(own)) = (winner, self.copy_of(input)) else { return Ruling::Loses };
        own.is_larger = true;
        if own.outlasts(winner) { self.put_segment(input, content, true) } else { Ruling::Loses }
    }

    /// Notes how long an input's copy is. Returns the spares that are then known to be needless.
    pub fn measure(&mut self, input: TokenSerial, ms: u32, is_stub: bool) -> Vec<UploadId> {
        if let Some(own) = self.copy_of(input).filter(|it| it.ms.is_none()) {
            (own.ms, own.is_stub) = (Some(ms), is_stub);
        }
        let Some(winner) = self.winning_copy() else { return Vec::new() };
        let is_needless = |&(token, it): &(TokenSerial, Sent)| {
            Some(token) == self.winner || it.ms.and(winner.ms).is_some() && !it.outlasts(winner)
        };
        let needless = Vec::from_iter(self.copies().filter(is_needless));
        needless.into_iter().filter_map(|(token, _)| self.copy_of(token)?.spare.take()).collect()
    }

    /// The spare that is known to be longer than the value, and its input.
    pub fn longer_spare(&self) -> Option<(TokenSerial, UploadId)> {
        let winner = self.winning_copy()?;
        let longer = self.copies().filter(|(_, it)| it.outlasts(winner) && it.spare.is_some());
        let (token, longest) = longer.max_by_key(|(_, it)| it.ms)?;
        Some((token, longest.spare?))
    }

    pub(super) fn put_segment(
        &mut self,
        input: TokenSerial,
        content: Content,
        amends: bool,
    ) -> Ruling {
        if let Content::Spare(upload) = content {
            let longer = self.longer_spare().filter(|&(_, spare)| spare == upload);
            self.winner = longer.map(|(token, _)| token).or(self.winner);
            return Ruling::wins_if(longer.is_some());
        }
        let wins = amends || self.content.is_stub_of(content);
        // A report is of the copy that is stored, whatever its input sends later.
        let report = match self.withdraw(input) {
            Some(Report::Segment(it))
                if !wins
                    && it.ms.is_some()
                    && (it.spare.is_some() || self.winner == Some(input)) =>
            {
                it
            }
            Some(Report::Segment(Sent { spare, .. })) if !wins => Sent { spare, ..Sent::default() },
            _ => Sent::default(),
        };
        self.enter(input, Report::Segment(report));
        if wins {
            (self.winner, self.content) = (Some(input), content);
        }
        Ruling::wins_if(wins)
    }

    fn winning_copy(&self) -> Option<Sent> {
        self.copies().find(|&(token, _)| Some(token) == self.winner).map(|(_, it)| it)
    }

    fn copy_of(&mut self, input: TokenSerial) -> Option<&mut Sent> {
        match &mut self.inputs.iter_mut().find(|it| it.token == input)?.report {
            Report::Segment(sent) => Some(sent),
            _ => None,
        }
    }

    fn copies(&self) -> impl Iterator<Item = (TokenSerial, Sent)> {
        self.inputs.iter().filter_map(|&Input { token, report }| match report {
            Report::Segment(sent) => Some((token, sent)),
            _ => None,
        })
    }
}
