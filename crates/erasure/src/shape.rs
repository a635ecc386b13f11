//! The size of a set, and the cover rule that says when a pack is safe.
//!
//! The code promises that any K−L shares of level L rebuild a pack. If N−L servers hold level L,
//! then F failures leave N−L−F = K−L of them, which is just enough. Nothing here depends on how
//! the code keeps its promise.

use serde::{Deserialize, Serialize};

/// How much of a pack a share holds: layers 0 through this one, from 0 to F.
pub type Level = u8;

/// A row of the code, from 0 to N−1, which identifies one share of a pack. Layer 0 of the first K
/// rows is the pack itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CodeRow(pub usize);

/// The size of a set: N = 2F+1 servers, of which any F may fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Shape {
    servers: u8,
}

/// A stored or received [`Shape`], which must pass [`Shape::new`] like any other.
#[derive(Deserialize)]
struct Unchecked {
    servers: u8,
}

impl TryFrom<Unchecked> for Shape {
    type Error = BadShape;

    fn try_from(shape: Unchecked) -> Result<Shape, BadShape> {
        Shape::new(shape.servers.into())
    }
}

/// A set size that the code cannot serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a set needs an odd number of servers from 1 to {max}, not {0}", max = Shape::MAX_SERVERS)]
pub struct BadShape(pub usize);

impl Shape {
    /// The largest set that the code has rows for: N servers and F stand-ins each need an element
    /// of GF(2^8), and 171 + 85 = 256.
    pub const MAX_SERVERS: usize = 171;

    /// A set of `servers` servers.
    pub fn new(servers: usize) -> Result<Shape, BadShape> {
        match u8::try_from(servers) {
            Ok(n) if n % 2 == 1 && servers <= Self::MAX_SERVERS => Ok(Shape { servers: n }),
            _ => Err(BadShape(servers)),
        }
    }

    /// N, the number of servers in the set.
    pub fn servers(self) -> usize {
        self.servers.into()
    }

    /// The N rows of the code, in order.
    pub fn rows(self) -> impl Iterator<Item = CodeRow> {
        (0..self.servers()).map(CodeRow)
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
    ///
    /// `held` has one entry for each server heard from, in any order.
    pub fn cover(self, held: &[Option<Level>]) -> Option<Level> {
        self.lowest_level_with(self.servers(), held)
    }

    /// The lowest L such that at least K−L of these shares are of level L or more. Without one,
    /// they do not rebuild the pack.
    pub fn rebuild_level(self, held: &[Option<Level>]) -> Option<Level> {
        self.lowest_level_with(self.threshold(), held)
    }

    /// The lowest level L that at least `needed` − L of these shares reach.
    fn lowest_level_with(self, needed: usize, held: &[Option<Level>]) -> Option<Level> {
        let mut holders = 0;
        let mut at_level = [0u16; 1 << Level::BITS];
        for &level in held.iter().flatten() {
            holders += 1;
            at_level[usize::from(level)] += 1;
        }
        (0..=self.faults()).find(|&level| {
            let is_enough = holders + usize::from(level) >= needed;
            holders -= usize::from(at_level[usize::from(level)]);
            is_enough
        })
    }
}
