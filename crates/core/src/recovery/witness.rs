//! Noticing a disk that has gone back in time.
//!
//! A server cannot tell an old copy of its disk from the real one, but its peers can. Every message
//! is stamped with how far the sender's Raft log has durably got, so whoever relies on a vote or an
//! acknowledgement has also witnessed the write behind it. A new run of a server that began from
//! less than was witnessed is not listened to, and is told so.
//!
//! Witnesses save what they know only once a second, so they can miss a short rollback. Safety does
//! not rest on them, but on [`startup`](super::startup) and [`election`](super::election). They make
//! sure that an old disk is replaced, and they stop it in many cases beyond the fault bound.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::flaws::Flaw;
use crate::ids::{Incarnation, ServerId};

/// How many of each server's incarnations are remembered.
const INCARNATIONS_KEPT: usize = 4;

/// Who is speaking, and how far its disk has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The life of its disk.
    pub incarnation: Incarnation,
    /// A random name for this run of the process.
    pub run: u64,
    /// The durable writes to its Raft log when this run began. Comparing this, and not
    /// `progress`, means that an old disk cannot hide by catching up.
    pub origin: u64,
    /// The durable writes to its Raft log now.
    pub progress: u64,
}

/// The furthest that each server has been seen to get, in each of its latest incarnations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    seen: BTreeMap<ServerId, BTreeMap<Incarnation, Stamp>>,
}

impl Witness {
    /// Takes note of a stamp, unless it contradicts what was seen before. Then it is either a late
    /// message from a run that has ended, or from a disk that has gone back.
    ///
    /// A former incarnation is admitted, since its vote may still be needed. Raft's membership says
    /// whether that vote counts.
    pub fn admit(&mut self, server: ServerId, stamp: Stamp) -> bool {
        let lives = self.seen.entry(server).or_default();
        let seen = lives.entry(stamp.incarnation).or_insert(stamp);
        if stamp.run == seen.run {
            seen.progress = seen.progress.max(stamp.progress);
        } else if stamp.origin >= seen.progress {
            *seen = stamp;
        } else {
            return Flaw::VoteAsFormerSelf.is_planted();
        }
        if lives.len() > INCARNATIONS_KEPT {
            lives.pop_first();
        }
        true
    }

    /// Adds what an earlier run had witnessed. A run that contradicts it is refused from now on.
    pub fn recall(&mut self, earlier: Witness) {
        for (server, lives) in earlier.seen {
            for (incarnation, before) in lives {
                let now = self.seen.entry(server).or_default().entry(incarnation).or_insert(before);
                if now.run != before.run && now.origin < before.progress {
                    *now = before;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_is_admitted_and_an_old_disk_is_not() {
        let mut witness = Witness::default();
        let mut admit = |life, run, origin, progress| {
            witness
                .admit(ServerId(1), Stamp { incarnation: Incarnation(life), run, origin, progress })
        };
        assert!(admit(1, 10, 0, 7));
        assert!(admit(1, 10, 0, 5), "messages may be reordered");
        assert!(!admit(1, 11, 6, 6), "the seventh write is gone");
        assert!(!admit(1, 11, 6, 99), "and later writes do not bring it back");
        assert!(admit(1, 12, 7, 7));
        assert!(admit(2, 13, 0, 0), "a new incarnation starts afresh");
        assert!(admit(1, 14, 7, 7), "the disk of the former one may be found again");
        assert!(!admit(1, 15, 6, 6), "but not an old copy of that disk");
    }

    #[test]
    fn what_is_recalled_late_still_refuses_an_old_disk() {
        let stamp =
            |run, origin| Stamp { incarnation: Incarnation::FIRST, run, origin, progress: origin };
        let (mut earlier, mut now) = (Witness::default(), Witness::default());
        for (server, origin) in [(ServerId(1), 6), (ServerId(2), 7)] {
            assert!(earlier.admit(server, stamp(10, 7)));
            assert!(now.admit(server, stamp(11, origin)));
        }
        now.recall(earlier);
        assert!(!now.admit(ServerId(1), stamp(11, 6)));
        assert!(now.admit(ServerId(2), stamp(11, 7)));
    }
}
