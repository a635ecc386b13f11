//! The time of day, as a majority of servers tells it. No single clock is trusted.

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// What a server knows of the present.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Present {
    /// It has the word of a majority of its set's clocks.
    Known(Time),
    /// It has heard too few of them, since it started or since it may have been suspended.
    Unknown {
        /// Its own clock, which may be wrong by any amount.
        own_ms: u64,
    },
}

impl Present {
    /// The time, or else the error of a request that needs it.
    pub fn known(self) -> Result<Time> {
        match self {
            Present::Known(time) => Ok(time),
            Present::Unknown { .. } => Err(Error::Unavailable(
                "this server has heard too few clocks of its set, which leaves the time in doubt"
                    .into(),
            )),
        }
    }

    /// For what costs only work if it is wrong, such as which server to ask first.
    pub fn guess_ms(self) -> u64 {
        match self {
            Present::Known(time) => time.latest_ms,
            Present::Unknown { own_ms } => own_ms,
        }
    }

    /// What is wrong with a client's clock, if anything. One server's clock can bear it out, but only a
    /// majority can find it wrong.
    pub fn finds_fault<T>(self, find: impl Fn(Time) -> Option<T>) -> Result<Option<T>> {
        match self {
            Present::Unknown { own_ms } if find(Time::exactly(own_ms)).is_none() => Ok(None),
            _ => self.known().map(find),
        }
    }
}

impl From<Time> for Present {
    fn from(time: Time) -> Present {
        Present::Known(time)
    }
}

/// Bounds on the present, in milliseconds since 1970. They are nearly always equal. They differ if
/// clocks disagree, and too few can be heard to say which are right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Time {
    /// A majority says that it is at least this late. Only by this has anything surely ended.
    pub earliest_ms: u64,
    /// A majority says that it is no later than this. Whatever begins, begins at this.
    pub latest_ms: u64,
}

impl Time {
    /// Clocks that count as right may differ by this much.
    pub const TOLERANCE_MS: u64 = 2000;

    /// A time that is not in doubt.
    pub fn exactly(ms: u64) -> Time {
        Time { earliest_ms: ms, latest_ms: ms }
    }

    /// How far the bounds are apart, if that is more than right clocks differ by. A leader that has not
    /// heard a majority's clocks gives no lower bound, which is no sign of a wrong one.
    pub fn spread_ms(self) -> Option<u64> {
        let spread_ms = self.latest_ms.saturating_sub(self.earliest_ms);
        (self.earliest_ms > 0 && spread_ms > Time::TOLERANCE_MS).then_some(spread_ms)
    }

    /// What to show for a date that was stored as the latest that it could be, and by which nobody compares
    /// two values. If it may lie in the future, the present stands for it.
    pub fn at_most(self, date_ms: u64) -> u64 {
        let is_ahead = date_ms > self.earliest_ms.saturating_add(Time::TOLERANCE_MS);
        if is_ahead { self.earliest_ms } else { date_ms }
    }

    /// Whether the bounds are over a minute apart.
    pub fn is_in_doubt(self) -> bool {
        self.latest_ms.saturating_sub(self.earliest_ms) > 60_000
    }
}
