//! Choosing which sparse packs to rewrite.
//!
//! A pack is freed only when its last value is deleted, so overwrites and deletes leave dead bytes
//! behind. Copying a live value costs as much as writing it did. So dead bytes are tolerated as
//! long as the disk used stays under the promised 2.5 times the live bytes, and the emptiest packs
//! go first.

use shardwright_erasure::{Level, Shape};

use crate::maintenance::candidates::{self, Rank};
use crate::maintenance::merging::ROUND_PACKS;
use crate::model::ids::PackId;
use crate::model::rows::Pack;

/// Shares, including their dead bytes, may take 2.24 times the live bytes. Of the rest of the 2.5x,
/// the index may take 0.18 with values of 64 KiB, and the Raft log's archive 0.06.
const DISK_PER_MILLE: u64 = 2240;
/// The highest allowance for dead bytes, 15% of the live ones. A higher one would save little
/// copying.
const MOST_DEAD_PER_MILLE: u64 = 150;
/// The lowest usual allowance, 2%. At that point compaction copies 50 bytes to free one.
const LEAST_DEAD_PER_MILLE: u64 = 20;
/// The allowance in a set that is so full that it refuses writes, or whose bound [`is_tight`], 0.5%.
pub const REFUSING_DEAD_PER_MILLE: u64 = 5;

/// A live pack with dead bytes in it.
#[derive(Clone, Copy, Debug)]
pub struct SparsePack {
    /// The pack.
    pub id: PackId,
    /// Its row in the pack table.
    pub pack: Pack,
    /// The level that each server keeps of it.
    pub floor: Level,
}

impl SparsePack {
    /// Whether its live values would take less room if written now, with `absent` servers down or
    /// full.
    ///
    /// A share is 1/(K−L) of its pack, and a new pack's level is at least `absent`. With 12 of 25
    /// away, rewriting a pack that is half dead would make its shares six times larger.
    pub fn is_worth_moving(&self, shape: Shape, absent: Level) -> bool {
        u64::from(self.pack.live_bytes) * needed(shape, self.floor)
            < u64::from(self.pack.value_bytes) * needed(shape, absent)
    }
}

/// Whether a pack with this floor would take over twice the room if written now, with `absent`
/// servers down or full.
pub fn would_swell(shape: Shape, floor: Level, absent: Level) -> bool {
    needed(shape, floor) > 2 * needed(shape, absent)
}

/// The highest level at which rewriting the live values of these packs would still free space.
pub fn highest_level_that_frees(shape: Shape, packs: &[SparsePack]) -> Level {
    let live_bytes: u64 = packs.iter().map(|sparse| u64::from(sparse.pack.live_bytes)).sum();
    // Count in 65,536ths of a byte, so that rounding cannot hide what a small pack frees.
    let share = |bytes: u64, level| share_bytes(shape, bytes << 16, level);
    let held: u64 = packs.iter().map(|it| share(it.pack.value_bytes.into(), it.floor)).sum();
    (0..=shape.faults()).rfind(|&level| share(live_bytes, level) < held).unwrap_or(0)
}

/// The approximate size of a share of this level, for a pack of `bytes`.
pub fn share_bytes(shape: Shape, bytes: u64, level: Level) -> u64 {
    bytes.div_ceil(needed(shape, level).max(1))
}

/// K−L: how many shares of a level rebuild a pack. Each share is 1/(K−L) of the pack.
fn needed(shape: Shape, level: Level) -> u64 {
    shape.threshold().saturating_sub(level.into()) as u64
}

/// Whether a new pack's shares take 2.5 times its size or more while `absent` servers are down or
/// full, even with no dead bytes. In a set of 25 that happens from five absences on.
pub fn breaks_promise(shape: Shape, absent: Level) -> bool {
    let holders = shape.servers().saturating_sub(absent.into());
    2 * holders >= 5 * holders.saturating_sub(shape.faults().into())
}

/// Whether those shares take under 2.5 times, but so nearly that every other byte counts. In a set of
/// 25 that is so with four absences.
pub fn is_tight(shape: Shape, absent: Level) -> bool {
    let holders = shape.servers().saturating_sub(absent.into());
    !breaks_promise(shape, absent)
        && 10 * holders >= 23 * holders.saturating_sub(shape.faults().into())
}

/// The dead bytes to tolerate, in thousandths of the live ones, while `absent` servers are down or
/// full. If space `is_scarce`, the allowance is low, so that space is freed before writes are refused.
pub fn allowance_per_mille(shape: Shape, absent: Level, is_scarce: bool) -> u64 {
    let holders = (shape.servers() as u64).saturating_sub(absent.into());
    let needed = holders.saturating_sub(shape.faults().into());
    if is_tight(shape, absent) {
        return REFUSING_DEAD_PER_MILLE;
    }
    if is_scarce {
        return LEAST_DEAD_PER_MILLE;
    }
    if breaks_promise(shape, absent) {
        // No allowance could keep the disk used under 2.5x now, and copying costs the most.
        return MOST_DEAD_PER_MILLE;
    }
    let room = (DISK_PER_MILLE * needed / holders).saturating_sub(1000);
    room.clamp(LEAST_DEAD_PER_MILLE, MOST_DEAD_PER_MILLE)
}

/// The emptiest of the sparse packs in one server's partitions.
pub struct Emptiest {
    /// The packs, emptiest first.
    pub packs: Vec<SparsePack>,
    /// The dead bytes in these packs, and in all the fuller ones of the same partitions.
    pub dead_bytes: u64,
}

impl Emptiest {
    /// Removes and returns the packs that pass a test, and stops counting their dead bytes.
    pub fn extract(&mut self, passes: impl Fn(&SparsePack) -> bool) -> Vec<SparsePack> {
        let extracted: Vec<_> = self.packs.extract_if(.., |sparse| passes(sparse)).collect();
        self.dead_bytes = self.dead_bytes.saturating_sub(dead_bytes(&extracted));
        extracted
    }

    /// The packs to rewrite.
    ///
    /// Nothing is chosen until the dead bytes exceed `allowed_bytes` by `slack_bytes`. Then enough
    /// packs are chosen to bring them down to three quarters of the allowance, so that each round
    /// has enough live values to fill large packs.
    pub fn victims(&self, allowed_bytes: u64, slack_bytes: u64) -> Vec<SparsePack> {
        let mut dead_bytes = self.dead_bytes;
        if dead_bytes <= allowed_bytes.saturating_add(slack_bytes) {
            return Vec::new();
        }
        let needed = |sparse: &&SparsePack| {
            let over = dead_bytes > allowed_bytes * 3 / 4;
            dead_bytes = dead_bytes.saturating_sub(sparse.pack.dead_bytes());
            over
        };
        self.packs.iter().take_while(needed).copied().collect()
    }
}

/// The dead bytes in some packs.
pub fn dead_bytes<'a>(packs: impl IntoIterator<Item = &'a SparsePack>) -> u64 {
    packs.into_iter().map(|sparse| sparse.pack.dead_bytes()).sum()
}

/// Where in the order of emptiness a server's next round begins.
///
/// A round looks at one page of [`ROUND_PACKS`] packs, which is usually the first. But while
/// servers are down or full, any number of the emptiest packs may not be worth moving, although
/// fuller ones with higher floors are. Then the rounds go through all the pages in turn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scan {
    /// The rank at which the next page starts.
    pub from: Rank,
    /// The dead bytes in the packs on earlier pages that were not worth moving.
    pub passed_bytes: u64,
}

impl Scan {
    /// Advances after a round that has skipped the packs in `passed` and rewritten those in
    /// `taken`. `page_end` is the page's last pack, if more may follow it.
    pub fn advance(
        &mut self,
        page_end: Option<SparsePack>,
        passed: &[SparsePack],
        taken: &[SparsePack],
    ) {
        let hides_others = page_end.is_some() && passed.len() >= ROUND_PACKS / 2;
        let goes_on = hides_others || self.is_under_way();
        let Some(last) = taken.last().or(page_end.as_ref()).filter(|_| goes_on) else {
            *self = Scan::default();
            return;
        };
        let (rank, serial) = candidates::emptiness(&last.pack);
        self.from = (rank, serial + 1);
        self.passed_bytes +=
            dead_bytes(passed.iter().filter(|it| candidates::emptiness(&it.pack) < self.from));
    }

    /// Whether the next page is not the first.
    pub fn is_under_way(&self) -> bool {
        *self != Scan::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::Serial;

    fn percent_live(live_bytes: u32) -> SparsePack {
        let pack = Pack::example(Serial(0), 100, live_bytes);
        SparsePack { id: PackId::from_bytes([0; 20]), pack, floor: 0 }
    }

    #[test]
    fn the_allowance_shrinks_while_it_can_still_keep_the_promise_and_when_a_disk_is_full() {
        let shape = Shape::new(25).unwrap();
        let allowances =
            [0, 1, 2, 3, 4, 5, 12, 24].map(|absent| allowance_per_mille(shape, absent, false));
        assert_eq!(allowances, [150, 120, 71, 20, 5, 150, 150, 150]);
        assert_eq!(allowance_per_mille(shape, 0, true), 20);
    }

    #[test]
    fn no_pack_is_rewritten_into_larger_shares() {
        let fullest_moved = |floor, absent| {
            let is_moved = |&live: &u32| {
                SparsePack { floor, ..percent_live(live) }
                    .is_worth_moving(Shape::new(25).unwrap(), absent)
            };
            (1..100).rfind(is_moved)
        };
        let found = [(0, 0), (4, 4), (0, 4), (0, 12), (0, 13)]
            .map(|(floor, absent)| fullest_moved(floor, absent));
        assert_eq!(found, [Some(99), Some(99), Some(69), Some(7), None]);
    }

    #[test]
    fn a_scan_leaves_the_first_page_only_if_that_is_mostly_not_worth_moving() {
        let (half_dead, fuller) = (percent_live(50), percent_live(70));
        let mut scan = Scan::default();
        scan.advance(Some(half_dead), &[half_dead; 9], &[]);
        scan.advance(None, &[half_dead; ROUND_PACKS - 1], &[]);
        assert!(!scan.is_under_way());

        scan.advance(Some(half_dead), &[half_dead; ROUND_PACKS], &[]);
        assert_eq!(
            scan,
            Scan { from: (1 << 15, Serial(1)), passed_bytes: 50 * ROUND_PACKS as u64 }
        );
        scan.advance(None, &[percent_live(90)], &[fuller]);
        assert!(scan.from > candidates::emptiness(&fuller.pack));
        assert_eq!(scan.passed_bytes, 50 * ROUND_PACKS as u64, "the next page has the fullest");
        scan.advance(None, &[percent_live(90)], &[]);
        assert!(!scan.is_under_way());
    }

    #[test]
    fn the_emptiest_go_first_and_only_as_many_as_are_needed() {
        let chosen = |allowed_bytes| {
            let packs = [10, 40, 70, 90].map(percent_live).into();
            let victims = Emptiest { packs, dead_bytes: 190 }.victims(allowed_bytes, 5);
            victims.iter().map(|sparse| sparse.pack.live_bytes).collect::<Vec<_>>()
        };
        assert_eq!(chosen(185), [0; 0]);
        assert_eq!(chosen(180), [10]);
        assert_eq!(chosen(100), [10, 40]);
        assert_eq!(chosen(0), [10, 40, 70, 90]);
    }
}
