//! Fuzzing the peers' frames: they stay well formed, but have a wrong number in them.
//!
//! Servers trust their peers, so a run with such frames may break any promise, and ends when a check
//! notices. But no server may panic. An assertion is for the server's own mistakes, and one that a
//! peer could trip would let a single faulty server stop all the others.

use std::collections::BTreeMap;

use bytes::Bytes;
use shardwright_env::Lane;

use crate::rng::SimRng;
use crate::trace::count;

/// Boundary values of every integer width, since postcard encodes all widths alike.
const EDGES: [u64; 9] = [0, 1, 255, 65_535, 1 << 31, (1 << 32) - 1, 1 << 61, 1 << 63, u64::MAX];
/// A long frame is mostly payload, and its fields come first.
const FIELDS_BYTES: usize = 96;

pub struct Garbler {
    rng: SimRng,
    /// The chance that the first frame of a kind is garbled.
    rate: f64,
    /// How many frames there have been of each lane and length, which stand in for their kind.
    seen: BTreeMap<(u8, usize), u32>,
}

impl Garbler {
    pub fn new(mut rng: SimRng) -> Garbler {
        let rate = rng.pick(&[0.01, 0.05, 0.25, 1.0]);
        Garbler { rng, rate, seen: BTreeMap::new() }
    }

    /// Sometimes returns a garbled copy of a frame. Rare kinds are favoured, or nearly all copies
    /// would be of pings.
    pub fn copy(&mut self, lane: Lane, frame: &[u8]) -> Option<Bytes> {
        let seen = self.seen.entry((lane as u8, frame.len())).or_default();
        *seen += 1;
        if !self.rng.chance(self.rate / f64::from(*seen).sqrt()) {
            return None;
        }
        count("fault: frame garbled");
        let mut copy = frame.to_vec();
        for _ in 0..self.rng.pick(&[1, 1, 1, 2, 3]) {
            self.change_a_number(&mut copy);
        }
        Some(copy.into())
    }

    fn change_a_number(&mut self, frame: &mut Vec<u8>) {
        let reach = self.rng.pick(&[frame.len(), frame.len().min(FIELDS_BYTES)]);
        // A number ends with the first byte that is below 128.
        let starts = (0..reach).filter(|&at| at == 0 || frame[at - 1] < 128);
        let Some(start) = self.rng.try_pick(&Vec::from_iter(starts)) else { return };
        let Ok((old, rest)) = postcard::take_from_bytes::<u64>(&frame[start..]) else { return };
        let (end, step) = (frame.len() - rest.len(), self.rng.spread(1..=1000));
        let edge = self.rng.pick(&EDGES);
        let new = self.rng.pick(&[old.wrapping_add(step), old.saturating_sub(step), edge]);
        frame.splice(start..end, postcard::to_stdvec(&new).expect("a number serializes"));
    }
}

/// Whether a failure is a panic or a busy loop in a server, and not a check's complaint.
pub fn is_crash(failure: &str) -> bool {
    !failure.contains("crates/sim/src/") || failure.contains("spinning")
}
