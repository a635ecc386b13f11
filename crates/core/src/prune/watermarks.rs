//! Step 1 of [pruning](super): summarizing what one server holds as [`Watermarks`].
//!
//! A server can be short of millions of packs, but its announcement must stay small. So
//! neighbouring gaps are joined until at most 16 are left. A joined gap claims only the lowest
//! level in it, so a summary may understate what the server holds. That delays pruning, and is
//! always safe.

use shardwright_erasure::Level;

use crate::model::ids::Serial;
use crate::model::watermarks::{Gap, Watermarks};

/// The list of short packs is split at this many of its widest spaces, and also into this many
/// parts of equal count. So an announcement has at most twice this many gaps.
pub(super) const CUTS: usize = 8;

impl Watermarks {
    /// The watermarks of a server that holds the floor of every pack up to `through`, except for
    /// the packs in `short`. Those are in ascending order, each with the level that is held.
    pub fn summarize(through: Serial, short: &[(Serial, Option<Level>)]) -> Watermarks {
        let gap = |&(serial, level): &(Serial, _)| Gap { serials: serial..=serial, level };
        Watermarks::around(through, &short.iter().map(gap).collect::<Vec<_>>())
    }

    /// Joins the ascending gaps in `short` into at most 16.
    ///
    /// Splitting at the widest spaces lets new packs be pruned while an old backlog awaits repair.
    /// Splitting by count lets the repaired part of that backlog be pruned before the rest. One of the
    /// former cuts goes to the place that repair has reached, since a full server may stop there for good.
    pub(crate) fn around(through: Serial, short: &[Gap]) -> Watermarks {
        let is_before = |a: &Gap, b: &Gap| a.serials.end() < b.serials.start();
        assert!(short.is_sorted_by(is_before), "gaps are given in order");
        let space_before = |at: usize| short[at].serials.start().0 - short[at - 1].serials.end().0;
        let mut cuts: Vec<usize> = (1..short.len()).filter(|&at| space_before(at) > 1).collect();
        cuts.sort_by_key(|&at| std::cmp::Reverse(space_before(at)));
        let reached = (0..short.len()).min_by_key(|&at| short[at].level);
        if let Some(reached @ 1..) = reached {
            cuts.retain(|&at| at != reached);
            cuts.insert(0, reached);
        }
        cuts.truncate(CUTS);
        cuts.extend((0..=CUTS).map(|cut| short.len() * cut / CUTS));
        cuts.sort_unstable();
        cuts.dedup();
        let gaps = cuts.windows(2).map(|cut| &short[cut[0]..cut[1]]).map(|run| Gap {
            serials: *run[0].serials.start()..=*run[run.len() - 1].serials.end(),
            level: run.iter().map(|gap| gap.level).min().flatten(),
        });
        let watermarks = Watermarks { through, gaps: gaps.collect() };
        assert!(watermarks.gaps.len() <= 2 * CUTS, "watermarks have a bounded size");
        watermarks
    }
}
