//! A segment is replaced only by one that is known to be longer.
//!
//! Frames show that at once. Where they cannot be counted, each input's next playlist *measures* its own
//! copy. Until both are measured, the copy that has lost is stored as a *spare*.
//!
//! An input that follows a whole copy with other bytes has used a name again. That is no duplicate.

use serde::{Deserialize, Serialize};
use shardwright_api::{Content, Etag, TokenSerial, UploadId};

use super::{Contest, Input, Report, Ruling};

/// Segments that are meant to be equally long may differ by this much, which is about a frame.
const ROUNDING_MS: u32 = 50;
/// No encoder that is locked to another lags by this much.
const SETTLING_MS: u64 = 60_000;

/// An input's copy of a segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sent {
    /// How long it is by its playlist.
    ms: Option<u32>,
    /// Whether that calls it short, or another copy has more frames.
    is_short: bool,
    /// See [`fingerprint`]. It is below 2 if it is not known.
    fingerprint: u32,
    /// Where it is kept, if it has lost.
    spare: Option<UploadId>,
}

impl Sent {
    fn outlasts(self, winner: Sent) -> bool {
        self.ms
            .zip(winner.ms)
            .is_some_and(|(ms, winner_ms)| ms > winner_ms.saturating_add(ROUNDING_MS))
    }
}

/// Two copies that differ in this have different bytes.
fn fingerprint(etag: Etag) -> u32 {
    (u128::from_be_bytes(etag.md5) as u32).max(2)
}

impl Contest {
    /// Whether only playlists can tell how long the value is.
    pub fn is_uncounted(&self) -> bool {
        self.content == Content::Unknown && self.copies().next().is_some()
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

    /// Whether an input's put cannot be of the segment that it has put under this name before.
    pub fn is_reuse(&self, input: TokenSerial, content: Content, etag: Etag, age_ms: u64) -> bool {
        !self.content.is_stub_of(content)
            && self.copies().any(|(token, it)| {
                // An encoder that is restarted within a segment sends two pieces of it.
                let is_piece =
                    age_ms <= SETTLING_MS && (it.is_short || content.is_stub_of(self.content));
                token == input
                    && it.fingerprint >= 2
                    && it.fingerprint != fingerprint(etag)
                    && !is_piece
            })
    }

    /// Whether a put cannot be a copy of this segment, whose age was `age_ms` when the put's token was made.
    /// A backlog may be of any age, but it is younger than its token.
    pub(super) fn predates(&self, content: Content, age_ms: u64) -> bool {
        let is_segment = matches!(self.content, Content::Frames(_))
            || self.copies().any(|(_, it)| it.ms.is_some());
        is_segment && age_ms > SETTLING_MS && !self.content.is_stub_of(content)
    }

    /// Notes the tag of the put that has just been decided.
    pub fn note_copy(&mut self, input: TokenSerial, etag: Option<Etag>) {
        if let Some((own, etag)) = self.copy_of(input).zip(etag) {
            own.fingerprint = fingerprint(etag);
        }
    }

    /// Notes how long an input's copy is. Returns the spares that are then known to be needless.
    pub fn measure(&mut self, input: TokenSerial, ms: u32, is_short: bool) -> Vec<UploadId> {
        if let Some(own) = self.copy_of(input).filter(|it| it.ms.is_none()) {
            (own.ms, own.is_short) = (Some(ms), is_short);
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
        let mut report = match self.withdraw(input) {
            Some(Report::Segment(it))
                if !wins
                    && it.ms.is_some()
                    && (it.spare.is_some() || self.winner == Some(input)) =>
            {
                it
            }
            Some(Report::Segment(it)) if !wins => Sent { ms: None, ..it },
            _ => Sent::default(),
        };
        report.is_short |= !wins && content.is_stub_of(self.content);
        for it in &mut self.inputs {
            if let Report::Segment(other) = &mut it.report {
                other.is_short |= self.content.is_stub_of(content);
            }
        }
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
