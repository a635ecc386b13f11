//! The number of a write in the one total order that clients see.

use std::fmt;
use std::num::ParseIntError;
use std::ops::{Add, AddAssign, Sub};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A write's number in the one total order: 1, 2, 3… Position 0 is before every write.
///
/// It is not a Raft index: one Raft entry holds any number of writes, or none.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Position(pub u64);

impl Position {
    /// The position of the first write.
    pub const FIRST: Position = Position(1);
    /// A position above that of any write.
    pub const MAX: Position = Position(u64::MAX);

    /// The position so many writes later, or [`Position::MAX`] if there is none. Use it for a
    /// position that a client or a peer has sent.
    pub fn saturating_add(self, writes: u64) -> Position {
        Position(self.0.saturating_add(writes))
    }

    /// The position so many writes earlier, or 0 if there is none.
    pub fn saturating_sub(self, writes: u64) -> Position {
        Position(self.0.saturating_sub(writes))
    }

    /// This position and all the later ones, in order.
    pub fn onwards(self) -> impl Iterator<Item = Position> + Clone {
        (self.0..).map(Position)
    }
}

impl Add<u64> for Position {
    type Output = Position;

    fn add(self, writes: u64) -> Position {
        Position(self.0 + writes)
    }
}

impl AddAssign<u64> for Position {
    fn add_assign(&mut self, writes: u64) {
        self.0 += writes;
    }
}

impl Sub<u64> for Position {
    type Output = Position;

    fn sub(self, writes: u64) -> Position {
        Position(self.0 - writes)
    }
}

/// The distance between two positions is a number of writes.
impl Sub for Position {
    type Output = u64;

    fn sub(self, earlier: Position) -> u64 {
        self.0 - earlier.0
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl FromStr for Position {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Position, ParseIntError> {
        text.parse().map(Position)
    }
}
