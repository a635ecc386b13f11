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

/// The dead bytes to tolerate, in thousandths of the live ones, while `absent` servers are away.
pub fn allowance_per_mille(shape: Shape, absent: Level) -> u64 {
    let holders = (shape.servers() as u64).saturating_sub(absent.into());
    let needed = holders.saturating_sub(shape.faults().into());
    if 2 * holders >= 5 * needed {
        // The shares alone break the promise, and this is when copying costs most.
        return MOST_DEAD_PER_MILLE;
    }
    let room = (DISK_PER_MILLE * needed / holders).saturating_sub(1000);
    room.clamp(LEAST_DEAD_PER_MILLE, MOST_DEAD_PER_MILLE)
}

/// The packs to rewrite, emptiest first, out of `candidates` whose set has `live_bytes` in all.
///
/// Nothing is chosen until the dead bytes pass the allowance and `slack_bytes`. Then enough is
/// chosen to bring them well under it, so that a round, which reads the whole index, is worthwhile.
pub fn victims(
    mut candidates: Vec<(PackId, Pack)>,
    live_bytes: u64,
    allowance_per_mille: u64,
    slack_bytes: u64,
) -> Vec<(PackId, Pack)> {
    let mut dead: u64 = candidates.iter().map(|(_, pack)| pack.dead_bytes()).sum();
    let allowed = live_bytes * allowance_per_mille / 1000;
    if dead <= allowed + slack_bytes {
        return Vec::new();
    }
    candidates.sort_by_key(|(_, pack)| (u64::from(pack.live_bytes) << 16) / u64::from(pack.len));
    let needed = |(_, pack): &(PackId, Pack)| {
        let over = dead > allowed * 3 / 4;
        dead -= pack.dead_bytes();
        over
    };
    candidates.into_iter().take_while(needed).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_allowance_shrinks_while_it_can_still_keep_the_promise() {
        let allowances = [0, 1, 2, 3, 4, 5, 12, 24]
            .map(|absent| allowance_per_mille(Shape::new(25).unwrap(), absent));
        assert_eq!(allowances, [150, 150, 128, 72, 20, 150, 150, 150]);
    }

    #[test]
    fn the_emptiest_go_first_and_only_as_many_as_are_needed() {
        let pack = |live_bytes| {
            (
                PackId::from_bytes([0; 20]),
                Pack { serial: 0, len: 100, checksum: 0, level: 0, live_bytes },
            )
        };
        let chosen = |live_bytes| {
            let victims = victims([90, 10, 70, 40].map(pack).into(), live_bytes, 100, 5);
            victims.iter().map(|(_, pack)| pack.live_bytes).collect::<Vec<_>>()
        };
        assert_eq!(chosen(1850), [0; 0]);
        assert_eq!(chosen(1800), [10]);
        assert_eq!(chosen(1000), [10, 40]);
        assert_eq!(chosen(0), [10, 40, 70, 90]);
    }
}
