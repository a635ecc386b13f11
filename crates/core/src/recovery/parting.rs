//! Finding the position at which two stopped voters' histories parted.
//!
//! A lineage knows only Raft indexes, and the entries that would give their positions may be gone. So each
//! report has digests of some lines of the log: all of the last ones, and ever fewer of the earlier. They
//! lie at round positions, so any two reports have some in common.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardwright_api::{Line, Position};

use crate::model::index::Result;
use crate::model::stored;

/// The answer is early by at most 2 in this many of the lines since the fork.
const SAMPLES_PER_STRIDE: usize = 64;

/// The digests of some lines, which cover their times and writers too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Samples(BTreeMap<u64, u64>);

impl Samples {
    /// Those of a log with this end. `read` gives its first line from a position on, unless that is gone.
    pub fn of(
        Position(end): Position,
        read: impl Fn(Position) -> Result<Option<Line>>,
    ) -> Result<Samples> {
        let mut digests = BTreeMap::new();
        let at_stride = |bits| {
            let multiples = (1..=end >> bits).rev().take(SAMPLES_PER_STRIDE);
            multiples.map(move |multiple| Position(multiple << bits))
        };
        for from in (0..u64::BITS).flat_map(at_stride) {
            // Without its time, a line may be alike in both histories.
            if let Some(line) = read(from)?
                && line.stamp.is_some()
            {
                let hash = blake3::hash(&stored::unmarked(&line));
                let digest = *hash.as_bytes().first_chunk().expect("it has 32 bytes");
                digests.insert(line.position.0, u64::from_le_bytes(digest));
            }
        }
        Ok(Samples(digests))
    }

    /// The first position at which the two are known to have different lines.
    pub fn first_difference(&self, other: &Samples) -> Option<Position> {
        self.compare(other).find(|(_, is_alike)| !is_alike).map(|(at, _)| at)
    }

    /// The position up to which the two are known to have the same lines.
    pub fn shared_through(&self, other: &Samples) -> Position {
        let shared = self.compare(other).take_while(|&(_, is_alike)| is_alike);
        shared.last().map_or(Position(0), |(at, _)| at)
    }

    fn compare(&self, other: &Samples) -> impl Iterator<Item = (Position, bool)> {
        self.0.iter().filter_map(|(at, own)| Some((Position(*at), other.0.get(at)? == own)))
    }
}
