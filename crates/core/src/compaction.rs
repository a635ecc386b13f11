//! Which sparse packs to rewrite.
//!
//! A pack is freed only when its last value dies, so overwrites and deletes leave dead bytes behind.
//! Copying a live value costs as much as writing it did, so as many dead bytes are tolerated as the
//! promise on disk leaves room for, and the emptiest packs go first.

use shardwright_code::{Level, Shape};

use crate::ids::PackId;
use crate::rows::Pack;

/// What shares and dead bytes may take together, in thousandths of the live bytes. The rest of the
/// 2.5x is for the index, the Raft log and the store's own waste.
const DISK_PER_MILLE: u64 = 2360;
/// More dead bytes than this would save little copying.
const MOST_DEAD_PER_MILLE: u64 = 150;
/// Fewer than this would copy 50 bytes to free one.
const LEAST_DEAD_PER_MILLE: u64 = 20;
/// The rounds of all servers together take at most this part of the room that a disk has for copies.
/// The rest is for the rounds that follow before that room is given back, and for the store's own copying.
const ROOM_DIVISOR: u64 = 4;

/// A live pack with dead bytes in it.
#[derive(Clone, Copy, Debug)]
pub struct Sparse {
    /// The pack.
    pub id: PackId,
    /// Its row in the pack table.
    pub pack: Pack,
    /// The level that each server keeps of it.
    pub floor: Level,
}

impl Sparse {
    /// Whether its live values would take less room if written now, with `absent` servers away.
    ///
    /// A share is 1/(K−L) of its pack, and a new pack's level is at least `absent`. With 12 of 25
    /// away, rewriting a pack that is half dead would make its shares six times larger.
    pub fn is_worth_moving(&self, shape: Shape, absent: Level) -> bool {
        u64::from(self.pack.live_bytes) * needed(shape, self.floor)
            < u64::from(self.pack.value_bytes) * needed(shape, absent)
    }
}

/// Whether a pack with this floor would take over twice the room if written now, with `absent` servers away.
pub fn would_swell(shape: Shape, floor: Level, absent: Level) -> bool {
    needed(shape, floor) > 2 * needed(shape, absent)
}

/// How many shares of a level rebuild a pack. Each is that part of it.
fn needed(shape: Shape, level: Level) -> u64 {
    shape.threshold().saturating_sub(level.into()) as u64
}

/// Whether shares alone take 2.5 times their pack or more, while `absent` servers are away.
pub fn breaks_promise(shape: Shape, absent: Level) -> bool {
    let holders = shape.servers().saturating_sub(absent.into());
    2 * holders >= 5 * holders.saturating_sub(shape.faults().into())
}

/// The dead bytes to tolerate, in thousandths of the live ones, while `absent` servers are away.
/// When space `is_tight`, any copying is better than refusing writes.
pub fn allowance_per_mille(shape: Shape, absent: Level, is_tight: bool) -> u64 {
    let holders = (shape.servers() as u64).saturating_sub(absent.into());
    let needed = holders.saturating_sub(shape.faults().into());
    if is_tight {
        return LEAST_DEAD_PER_MILLE;
    }
    if breaks_promise(shape, absent) {
        // The shares alone break the promise, and this is when copying costs most.
        return MOST_DEAD_PER_MILLE;
    }
    let room = (DISK_PER_MILLE * needed / holders).saturating_sub(1000);
    room.clamp(LEAST_DEAD_PER_MILLE, MOST_DEAD_PER_MILLE)
}

/// The live bytes that one server may take on in a round, given the room for copies on each server
/// that is up. It is never 0.
///
/// A round sorts its values into new packs, so an old pack may die only with the last of those. If the
/// disks filled before that, nothing would be freed, and there would be no room to go on. A minority
/// of full disks only counts as away, and does not hold the others back.
pub fn affordable_bytes(shape: Shape, mut room_bytes: Vec<u64>) -> u64 {
    room_bytes.sort_unstable_by(|a, b| b.cmp(a));
    let Some(room) = room_bytes.get(shape.threshold() - 1) else { return 1 };
    let workers = room_bytes.len() as u64;
    let needed = workers - u64::from(shape.faults());
    (room / ROOM_DIVISOR / workers * needed).max(1)
}

/// The emptiest of one server's sparse packs.
pub struct Emptiest {
    /// Emptiest first.
    pub packs: Vec<Sparse>,
    /// In these, and in all its fuller ones.
    pub dead_bytes: u64,
}

impl Emptiest {
    /// Leaves out the packs that fail a test, and their dead bytes.
    pub fn retain(&mut self, keeps: impl Fn(&Sparse) -> bool) {
        let dropped = self.packs.extract_if(.., |sparse| !keeps(sparse));
        self.dead_bytes -= dropped.map(|sparse| sparse.pack.dead_bytes()).sum::<u64>();
    }

    /// The packs to rewrite.
    ///
    /// Nothing is chosen until the dead bytes pass the allowance and `slack_bytes`. Then enough is
    /// chosen to bring them well under it, so that the survivors fill large packs.
    pub fn victims(&self, allowed_bytes: u64, slack_bytes: u64) -> Vec<(PackId, Pack)> {
        let mut dead_bytes = self.dead_bytes;
        if dead_bytes <= allowed_bytes.saturating_add(slack_bytes) {
            return Vec::new();
        }
        let needed = |sparse: &&Sparse| {
            let over = dead_bytes > allowed_bytes * 3 / 4;
            dead_bytes -= sparse.pack.dead_bytes();
            over
        };
        self.packs.iter().take_while(needed).map(|sparse| (sparse.id, sparse.pack)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percent_live(live_bytes: u32) -> Sparse {
        let pack = Pack::example(0, 100, live_bytes);
        Sparse { id: PackId::from_bytes([0; 20]), pack, floor: 0 }
    }

    #[test]
    fn the_allowance_shrinks_while_it_can_still_keep_the_promise_and_when_a_disk_is_full() {
        let shape = Shape::new(25).unwrap();
        let allowances =
            [0, 1, 2, 3, 4, 5, 12, 24].map(|absent| allowance_per_mille(shape, absent, false));
        assert_eq!(allowances, [150, 150, 128, 72, 20, 150, 150, 150]);
        assert_eq!(allowance_per_mille(shape, 0, true), 20);
    }

    #[test]
    fn no_pack_is_rewritten_into_larger_shares() {
        let fullest_moved = |floor, absent| {
            let is_moved = |&live: &u32| {
                Sparse { floor, ..percent_live(live) }
                    .is_worth_moving(Shape::new(25).unwrap(), absent)
            };
            (1..100).rfind(is_moved)
        };
        let found = [(0, 0), (4, 4), (0, 4), (0, 12), (0, 13)]
            .map(|(floor, absent)| fullest_moved(floor, absent));
        assert_eq!(found, [Some(99), Some(99), Some(69), Some(7), None]);
    }

    #[test]
    fn the_rounds_of_all_servers_take_a_quarter_of_the_room_that_a_majority_has() {
        let affordable = |rooms: &[u64]| affordable_bytes(Shape::new(5).unwrap(), rooms.into());
        assert_eq!(affordable(&[2000; 5]), 300);
        assert_eq!(affordable(&[0, 9000, 2000, 0, 9000]), 300);
        assert_eq!(affordable(&[1200; 3]), 100, "with two away, a share is as large as its pack");
        assert_eq!([affordable(&[0; 5]), affordable(&[2000; 2])], [1, 1]);
    }

    #[test]
    fn the_emptiest_go_first_and_only_as_many_as_are_needed() {
        let chosen = |allowed_bytes| {
            let packs = [10, 40, 70, 90].map(percent_live).into();
            let victims = Emptiest { packs, dead_bytes: 190 }.victims(allowed_bytes, 5);
            victims.iter().map(|(_, pack)| pack.live_bytes).collect::<Vec<_>>()
        };
        assert_eq!(chosen(185), [0; 0]);
        assert_eq!(chosen(180), [10]);
        assert_eq!(chosen(100), [10, 40]);
        assert_eq!(chosen(0), [10, 40, 70, 90]);
    }
}
