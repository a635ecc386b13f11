//! Knowing that the Raft log is current: that it has all that its voter has ever promised.
//!
//! Nothing on a disk shows that it is a snapshot. So a voter keeps the log's progress in the machine's
//! memory too, and a later run that finds the two alike knows that the disk has not gone back. Any other
//! run [needs a spare answer](shardwright_core::recovery::restart) until it has caught up.
//!
//! **Invariant: the bookmark is only ever that of a current log, and is set before the voter tells
//! anybody of the commit that it counts.**

use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_core::model::ids::Owner;
use shardwright_env::Disk;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::surroundings::{Bookmark, LogMark};
use shardwright_store::RaftLog;

pub(super) struct Currency {
    bookmark: Arc<dyn Bookmark>,
    /// How far the log has got, and whether it is known to be current.
    state: Mutex<(LogMark, bool)>,
}

impl Currency {
    /// Compares a log that is about to be used with the bookmark.
    pub(super) fn new(bookmark: Arc<dyn Bookmark>, log: &RaftLog) -> Currency {
        let found = mark_of(log);
        // The last run may have ended between a commit and its mark. A log that is further ahead than
        // that is another copy of the disk, which counts its own commits.
        let is_current = bookmark.get().is_some_and(|mark| {
            mark.incarnation == found.incarnation
                && matches!(found.progress.checked_sub(mark.progress), Some(0 | 1))
        });
        // An old log would otherwise grow to fit the mark, unless that is a later incarnation's.
        if bookmark.get().is_none_or(|mark| mark.incarnation <= found.incarnation) {
            bookmark.set(is_current.then_some(found));
        }
        Currency { bookmark, state: Mutex::new((found, is_current)) }
    }

    pub(super) fn is_known(&self) -> bool {
        self.state.lock().1
    }

    /// Notes a commit of the log.
    pub(super) fn advance(&self, log: &RaftLog) {
        let (mark, is_current) = &mut *self.state.lock();
        *mark = mark_of(log);
        if *is_current {
            self.bookmark.set(Some(*mark));
        }
    }

    /// Notes that the log has caught up, or that an operator takes it as it is.
    pub(super) fn vouch(&self) {
        let (mark, is_current) = &mut *self.state.lock();
        if !std::mem::replace(is_current, true) {
            self.bookmark.set(Some(*mark));
        }
    }
}

fn mark_of(log: &RaftLog) -> LogMark {
    LogMark { incarnation: log.incarnation(), progress: log.progress() }
}

/// Marks as current the log that an operator has just given a stopped voter. It blocks on the disk.
pub fn vouch_for_log(
    owner: Owner,
    disk: &Arc<dyn Disk>,
    bookmark: &dyn Bookmark,
) -> Result<(), Stop> {
    let (log, _) = RaftLog::open(disk.clone(), owner)?;
    bookmark.set(Some(mark_of(&log)));
    Ok(())
}
