//! Pack to shares to pack; levels and the cover rule.

use serde::{Deserialize, Serialize};

/// How much of a pack a share holds: layers 0 through this one, from 0 to F.
pub type Level = u8;

/// The size of a set: N = 2F+1 servers, of which any F may fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    servers: u8,
}

/// A set size that the code cannot serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a set needs an odd number of servers from 1 to {max}, not {0}", max = Shape::MAX_SERVERS)]
pub struct BadShape(pub usize);

impl Shape {
    /// The largest set that the code has rows for.
    pub const MAX_SERVERS: usize = 25;

    /// A set of `servers` servers.
    pub fn new(servers: usize) -> Result<Shape, BadShape> {
        match u8::try_from(servers) {
            Ok(n) if n % 2 == 1 && servers <= Self::MAX_SERVERS => Ok(Shape { servers: n }),
            _ => Err(BadShape(servers)),
        }
    }

    /// N.
    pub fn servers(self) -> usize {
        self.servers.into()
    }

    /// F: the failures tolerated, and the highest level.
    pub fn faults(self) -> Level {
        self.servers / 2
    }

    /// K = F+1: the fragments that rebuild a pack.
    pub fn threshold(self) -> usize {
        usize::from(self.faults()) + 1
    }

    /// The lowest L such that at least N−L of these servers hold level L or more.
    pub fn cover(self, held: &[Option<Level>]) -> Option<Level> {
        (0..=self.faults()).find(|&level| {
            let holders = held.iter().filter(|&&held| held >= Some(level)).count();
            holders + usize::from(level) >= self.servers()
        })
    }
}
