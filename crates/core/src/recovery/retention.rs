//! Which old Raft entries a voter keeps for the others.
//!
//! A voter needs the entries that follow the checkpoint that it last reported. Every voter keeps
//! those in its archive, so a new leader has what the old one had. The rule also covers snapshots.
//! A voter that is copying one reports an older checkpoint or none, so nothing more is dropped; and
//! what was dropped before lay before every running voter's checkpoint, including that of the
//! copy's source.
//!
//! | the voter that needs the entries | they are kept while the archive is smaller than |
//! |---|---|
//! | is running | `room_bytes`, since copying a snapshot may take hours |
//! | has been down for less than the grace period | `room_bytes` and `keep_bytes` |
//! | has been down for longer, up to a limit | `room_bytes`, `keep_bytes` and `cheap_bytes` |

use std::time::Duration;

/// What another voter needs of the log.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// Its last checkpoint. It needs the entries that follow.
    pub checkpointed: u64,
    /// For how long it has been unable to catch up, or `None` if it is running.
    pub down_for: Option<Duration>,
}

/// The limits on a voter's archive. The module's table says when each applies.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The disk space that the archive may use.
    pub room_bytes: u64,
    /// The most to keep for voters that are down.
    pub keep_bytes: u64,
    /// The most to keep for those that have been down for longer than `grace`.
    pub cheap_bytes: u64,
    /// The grace period.
    pub grace: Duration,
    /// Nothing is kept for a voter that has been down for this long.
    pub keep: Duration,
}

impl Budget {
    /// Whether to keep the entries up to `last` for a voter, in an archive of this size. `base` is
    /// the last entry that has already been dropped.
    pub fn keeps(&self, need: Need, base: u64, last: u64, archive_bytes: u64) -> bool {
        let most_bytes = match need.down_for {
            None => u64::MAX,
            Some(down_for) if down_for >= self.keep => 0,
            // Keep them even if the voter needs a snapshot, since it may be restarting in the
            // middle of a copy.
            Some(down_for) if down_for < self.grace => self.keep_bytes,
            Some(_) if need.checkpointed < base => 0,
            Some(_) => self.keep_bytes.min(self.cheap_bytes),
        };
        last > need.checkpointed && archive_bytes < most_bytes.min(self.room_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: Budget = Budget {
        room_bytes: 1000,
        keep_bytes: 100,
        cheap_bytes: 10,
        grace: Duration::from_secs(60),
        keep: Duration::from_secs(3600),
    };

    /// The size of the archive at which entries 21 to 30 are given up.
    fn limit_bytes(checkpointed: u64, down_s: Option<u64>) -> u64 {
        let need = Need { checkpointed, down_for: down_s.map(Duration::from_secs) };
        (0..).find(|&bytes| !BUDGET.keeps(need, 20, 30, bytes)).unwrap()
    }

    #[test]
    fn the_longer_a_voter_is_away_the_less_is_kept_for_it() {
        let down_times = [None, Some(59), Some(60), Some(3599), Some(3600)];
        assert_eq!(down_times.map(|down_for| limit_bytes(20, down_for)), [1000, 100, 10, 10, 0]);
        assert_eq!(
            down_times.map(|down_for| limit_bytes(30, down_for)),
            [0; 5],
            "it has the entries"
        );
        assert_eq!(
            down_times.map(|down_for| limit_bytes(0, down_for)),
            [1000, 100, 0, 0, 0],
            "it needs a copy"
        );
    }
}
