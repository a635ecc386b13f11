//! Telling the segments that a store has written itself from those that somebody has put there.
//!
//! An operator who copies files from one drive to another is about to remove one of the two copies,
//! and the server cannot know which. So it must not remove either because of the other. The tag at
//! the end of a segment's name therefore says for which disk the segment was written:
//!
//! ```text
//! 12 bits   zero. Earlier releases drew the whole tag at random.
//!  1 bit    set if its layers were taken from segments that had been copied to this disk
//! 19 bits   the disk: 0 for the data directory, and otherwise taken from the drive's label
//! 32 bits   random, drawn at each start
//! ```
//!
//! Reclaiming gives its new segments the origin of the old ones, so the distinction lasts.

const RANDOM_BITS: u32 = 32;
const DISK_MASK: u64 = (1 << 19) - 1;
const INHERITED: u64 = 1 << 51;
const UNKNOWN: u64 = 1 << 63;
const ZERO_SHIFT: u32 = 52;

/// How layers came to be on a disk. Later variants are the more doubtful.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Default)]
pub enum Origin {
    /// The server wrote them there.
    #[default]
    Own,
    /// An earlier release wrote them, for this disk or for another.
    Unknown,
    /// They were written for another disk, so somebody has copied or moved them.
    Copied,
}

/// The tags of one store, from one start to the next.
#[derive(Clone, Copy)]
pub struct Tags {
    own: u64,
}

impl Tags {
    pub fn new(drive_id: Option<u64>, random: u64) -> Tags {
        let disk = drive_id.map_or(0, |id| id % DISK_MASK + 1);
        Tags { own: disk << RANDOM_BITS | u64::from(random as u32) }
    }

    /// The tag of a new segment.
    pub fn of(self, origin: Origin) -> u64 {
        match origin {
            Origin::Own => self.own,
            Origin::Unknown => self.own | UNKNOWN,
            Origin::Copied => self.own | INHERITED,
        }
    }

    pub fn origin(self, tag: u64) -> Origin {
        match (tag >> RANDOM_BITS == self.own >> RANDOM_BITS, tag >> ZERO_SHIFT) {
            (true, _) => Origin::Own,
            (false, 0) => Origin::Copied,
            (false, _) => Origin::Unknown,
        }
    }

    /// Whether the file itself is known to have been written for this disk, whatever its layers' origin.
    pub fn is_made_here(self, tag: u64) -> bool {
        self.origin(tag & !INHERITED & !UNKNOWN) == Origin::Own
    }

    /// Whether the file itself was written for another disk, and not only the layers in it.
    pub fn is_from_elsewhere(self, tag: u64) -> bool {
        tag >> ZERO_SHIFT == 0 && self.origin(tag & !INHERITED) != Origin::Own
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_is_own_only_on_the_disk_that_it_was_made_for() {
        let (here, later) = (Tags::new(Some(5), u64::MAX), Tags::new(Some(5), 1));
        assert_eq!(here.of(Origin::Own), 0x0000_0006_ffff_ffff);
        for origin in [Origin::Own, Origin::Unknown, Origin::Copied] {
            assert_eq!(later.origin(here.of(origin)), origin);
            assert!(!later.is_from_elsewhere(here.of(origin)));
        }
        for elsewhere in [Tags::new(None, 1), Tags::new(Some(6), 1)] {
            assert_eq!(elsewhere.origin(here.of(Origin::Own)), Origin::Copied);
            assert!(elsewhere.is_from_elsewhere(here.of(Origin::Own)));
        }
    }
}
