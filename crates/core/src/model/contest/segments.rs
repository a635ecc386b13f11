//! A segment is replaced only by one that is known to be longer.
//!
//! Frames show that at once. Where they cannot be counted, each input's next playlist *measures* its own
//! copy. Until both are measured, the copy that has lost is stored as a *spare*.

use shardwright_api::{Content, Standing, TokenSerial, UploadId};

use super::{Contest, Input, Report, Ruling};

/// Segments that are meant to be equally long may differ by this much, which is about a frame.
const ROUNDING_MS: u32 = 50;
/// No encoder that is locked to another lags by this much, so an older segment is left to caches.
const SETTLING_MS: u64 = 60_000;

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
        self.copies().filter_map(|(_, _, spare)| spare)
    }

    /// Whether a put that has just lost may yet prove to be longer than the value.
    pub fn needs_spare(&self, input: TokenSerial, content: Content) -> bool {
        self.is_uncounted()
            && matches!(content, Content::Unknown | Content::Frames(1..))
            && self.winner.is_some_and(|winner| winner != input)
            && self.copies().any(|(token, ms, _)| token == input && ms.is_none())
    }

    /// Notes where an input's copy is kept. Returns the spare whose place that takes.
    pub fn keep_spare(&mut self, input: TokenSerial, upload: UploadId) -> Option<UploadId> {
        match &mut self.inputs.iter_mut().find(|it| it.token == input)?.report {
            Report::Segment { spare, .. } => spare.replace(upload),
            _ => None,
        }
    }

    /// Notes how long an input's copy is. Returns the spares that are then known to be needless.
    pub fn measure(&mut self, input: TokenSerial, duration_ms: u32) -> Vec<UploadId> {
        for it in self.inputs.iter_mut().filter(|it| it.token == input) {
            if let Report::Segment { ms, .. } = &mut it.report {
                ms.get_or_insert(duration_ms);
            }
        }
        let Some(bar_ms) = self.bar_ms() else { return Vec::new() };
        let needless = self.inputs.iter_mut().filter_map(|it| match &mut it.report {
            Report::Segment { ms: Some(ms), spare } if *ms <= bar_ms => spare.take(),
            _ => None,
        });
        needless.collect()
    }

    /// The spare that is known to be longer than the value, and its input.
    pub fn longer_spare(&self) -> Option<(TokenSerial, UploadId)> {
        let bar_ms = self.bar_ms()?;
        let longer = self.copies().filter(|&(_, ms, spare)| ms > Some(bar_ms) && spare.is_some());
        let (token, _, spare) = longer.max_by_key(|&(_, ms, _)| ms)?;
        Some((token, spare?))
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
            Some(it @ Report::Segment { ms: Some(_), spare })
                if !wins && (spare.is_some() || self.winner == Some(input)) =>
            {
                it
            }
            Some(Report::Segment { spare, .. }) if !wins => Report::Segment { ms: None, spare },
            _ => Report::Segment { ms: None, spare: None },
        };
        self.enter(input, report);
        if wins {
            (self.winner, self.content) = (Some(input), content);
        }
        Ruling::wins_if(wins)
    }

    /// What a spare must outlast to replace the value.
    fn bar_ms(&self) -> Option<u32> {
        let (_, ms, _) = self.copies().find(|&(token, ..)| Some(token) == self.winner)?;
        Some(ms?.saturating_add(ROUNDING_MS))
    }

    fn copies(&self) -> impl Iterator<Item = (TokenSerial, Option<u32>, Option<UploadId>)> {
        self.inputs.iter().filter_map(|&Input { token, report }| match report {
            Report::Segment { ms, spare } => Some((token, ms, spare)),
            _ => None,
        })
    }
}
