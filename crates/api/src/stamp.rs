//! When a line of the log was written, and by whom. This is a stored format: add variants at the end.

use serde::{Deserialize, Serialize};

use crate::{Command, Grantee, Time, TokenSerial};

/// Who made a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writer<Id = String> {
    /// Its request names nobody.
    Unknown,
    /// The access key with this id.
    Key(Id),
    /// A token.
    Token(TokenSerial),
    /// A lifecycle rule.
    Expiry,
}

/// The latest time at which a line can have been written, and how much earlier it may have been.
///
/// It is stored as one number: the milliseconds since 1970, and in the highest byte the power of two that
/// bounds the doubt. That is 0 if the clocks agreed, and before format 12.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineTime(u64);

impl LineTime {
    const TIME_BITS: u32 = 56;
    const MAX_MS: u64 = (1 << LineTime::TIME_BITS) - 1;

    /// This date, with the doubt of the time that it was taken from.
    pub fn new(ms: u64, ordered: Option<Time>) -> LineTime {
        let Some(spread_ms) = ordered.and_then(Time::spread_ms) else { return LineTime(ms) };
        LineTime(u64::from(spread_ms.ilog2() + 1) << LineTime::TIME_BITS | ms.min(LineTime::MAX_MS))
    }

    /// The date, in milliseconds since 1970.
    pub fn latest_ms(self) -> u64 {
        self.0 & LineTime::MAX_MS
    }

    /// A time that had surely passed, if the clocks disagreed.
    pub fn earliest_ms(self) -> Option<u64> {
        let power = (self.0 >> LineTime::TIME_BITS) as u32;
        (power > 0).then(|| self.latest_ms().saturating_sub(2u64.saturating_pow(power)))
    }
}

impl From<u64> for LineTime {
    fn from(ms: u64) -> LineTime {
        LineTime(ms)
    }
}

/// The circumstances of a write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// When it was ordered, by a majority of the voters' clocks.
    pub time: LineTime,
    /// Who made it.
    pub writer: Writer,
}

impl Writer<&str> {
    /// The stamp of its write at this time.
    pub fn at(self, time: impl Into<LineTime>) -> Stamp {
        let writer = match self {
            Writer::Unknown => Writer::Unknown,
            Writer::Key(id) => Writer::Key(id.into()),
            Writer::Token(serial) => Writer::Token(serial),
            Writer::Expiry => Writer::Expiry,
        };
        Stamp { time: time.into(), writer }
    }
}

impl Command {
    /// Who has sent it.
    pub fn writer(&self) -> Writer<&str> {
        let Command::Limited { by, .. } = self else { return Writer::Unknown };
        match by {
            Grantee::Key(author) => Writer::Key(author.id()),
            Grantee::Unlimited(id) => Writer::Key(id),
            Grantee::Restore(id, _) | Grantee::RestoreOld(id, _) => Writer::Key(id),
            Grantee::RestoreOver(over) => Writer::Key(&over.0),
            Grantee::Token(serial) | Grantee::Encoder(serial, _) => Writer::Token(*serial),
        }
    }
}
