//! Step 1

use shardwright_erasure::Level;

use crate::model::ids::Serial;
use crate::model::watermarks::{Gap, Watermarks};

/// Marks are cut at this many of the widest spaces between short packs, and as often by count.
pub(super) const CUTS: usize = 8;

impl Watermarks {
    /// Sums up the packs of which a server holds less than the floor, given one by one and in order.
    pub fn summarize(through: Serial, short: &[(Serial, Option<Level>)]) -> Watermarks {
        let gap = |&(serial, level): &(Serial, _)| Gap { serials: serial..=serial, level };
        Watermarks::around(through, &short.iter().map(gap).collect::<Vec<_>>())
    }

    /// Joins gaps, given in order, into a few that claim no more than is true. Cutting at wide
    /// spaces lets new packs be pruned while an old backlog waits; cutting by count lets the backlog
    /// be pruned as it is worked through.
    pub(crate) fn around(through: Serial, short: &[Gap]) -> Watermarks {
        let is_before = |a: &Gap, b: &Gap| a.serials.end() < b.serials.start();
        assert!(short.is_sorted_by(is_before), "gaps are given in order");
        let space_before = |at: usize| short[at].serials.start() - short[at - 1].serials.end();
        let mut cuts: Vec<usize> = (1..short.len()).filter(|&at| space_before(at) > 1).collect();
        cuts.sort_by_key(|&at| std::cmp::Reverse(space_before(at)));
        cuts.truncate(CUTS);
        cuts.extend((0..=CUTS).map(|cut| short.len() * cut / CUTS));
        cuts.sort_unstable();
        cuts.dedup();
        let gaps = cuts.windows(2).map(|cut| &short[cut[0]..cut[1]]).map(|run| Gap {
            serials: *run[0].serials.start()..=*run[run.len() - 1].serials.end(),
            level: run.iter().map(|gap| gap.level).min().flatten(),
        });
        let watermarks = Watermarks { through, gaps: gaps.collect() };
        assert!(watermarks.gaps.len() <= 2 * CUTS, "marks stay small however many packs are short");
        watermarks
    }
}
