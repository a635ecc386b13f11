//! Bits that flip in the servers' memory. No flip may reach a disk or a client, so they strike every
//! server, throughout a run, and count against no budget of faults.

use shardwright_core::bit_flips::{Chooser, Site};

use crate::rng::SimRng;
use crate::trace::count;

/// The chance of a flip is one in this many, and falls with each that the site has had. So a value of
/// many packs, or a pack of many layers, is stored in the end.
const FIRST_ODDS: usize = 8;
/// A flip in a cache holds nothing up, and few cached values are read again.
const CACHE_ODDS: usize = 2;

pub fn flips(seed: u64) -> Chooser {
    let mut rng = SimRng::new(!seed);
    let mut earlier = Vec::new();
    Box::new(move |site, bits| {
        let odds = match site {
            Site::Cache => CACHE_ODDS,
            _ => FIRST_ODDS << earlier.iter().filter(|&&it| it == site).count(),
        };
        if bits == 0 || rng.below(odds) > 0 {
            return None;
        }
        earlier.push(site);
        count(match site {
            Site::Upload => "fault: bit flipped in an upload",
            Site::Join => "fault: bit flipped in a joined pack",
            Site::Forward => "fault: bit flipped in a forwarded pack",
            Site::Repair => "fault: bit flipped in a repair",
            Site::Coder => "fault: bit flipped in a coder",
            Site::Mover => "fault: bit flipped in a move, unnoticed by its server",
            Site::Verifier => "fault: bit flipped in a move's verifier",
            Site::Cache => "fault: bit flipped in a cache",
        });
        Some(rng.below(bits))
    })
}
