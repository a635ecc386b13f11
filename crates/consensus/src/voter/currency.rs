//! Knowing that the Raft log is current: that it has all that its voter has ever promised.
//!
//! Nothing on a disk shows that it is a snapshot. So a voter keeps the log's progress in the machine's
//! memory too, and a later run that finds the two alike knows that the disk has not gone back. Any other
//! run [needs a spare answer](shardwright_core::recovery::restart) until it has caught up.
//!
//! A run that finds the log behind the bookmark knows that the disk *has* gone back. It keeps that proof
//! for later runs, as a [warning](WARNING) which stays ahead of the log until that has caught up.
//!
//! **Invariant: a bookmark that is no warning is only ever that of a current log, and is set before the
//! voter tells anybody of the commit that it counts.**

use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_core::model::ids::{Incarnation, Owner};
use shardwright_env::Disk;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::surroundings::{Bookmark, LogMark};
use shardwright_store::RaftLog;

const WARNING: u64 = LogMark::WARNING;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Current,
    Unknown,
    /// The log must stay behind this progress.
    Outdated(u64),
    /// A later incarnation has run here. Its mark fits no state of this log, and is needed if its own disk returns.
    Superseded,
}

pub(super) struct Currency {
    bookmark: Arc<dyn Bookmark>,
    /// How far the log has got, and what is known of it.
    state: Mutex<(LogMark, Standing)>,
}

impl Currency {
    /// Compares a log that is about to be used with the bookmark.
    pub(super) fn new(bookmark: Arc<dyn Bookmark>, log: &RaftLog) -> Currency {
        let (found, mark) = (mark_of(log), bookmark.get());
        let own = mark.filter(|mark| mark.incarnation == found.incarnation);
        let has_successor = mark.is_some_and(|mark| mark.incarnation > found.incarnation);
        let standing = match own.map(|mark| mark.progress) {
            Some(marked) if found.progress < marked & !WARNING => {
                Standing::Outdated(marked & !WARNING)
            }
            // The last run may have ended between a commit and its mark. A log that is further ahead
            // than that is another copy of the disk, which counts its own commits.
            Some(marked) if matches!(found.progress.checked_sub(marked), Some(0 | 1)) => {
                Standing::Current
            }
            // An heir's empty log is not an old one.
            _ if has_successor && found.progress > 0 => Standing::Superseded,
            _ => Standing::Unknown,
        };
        if standing == Standing::Unknown && !has_successor {
            bookmark.set(None);
        }
        let currency = Currency { bookmark, state: Mutex::new((found, standing)) };
        currency.advance(log);
        currency
    }

    pub(super) fn is_known(&self) -> bool {
        self.state.lock().1 == Standing::Current
    }

    pub(super) fn is_outdated(&self) -> bool {
        matches!(self.state.lock().1, Standing::Outdated(_) | Standing::Superseded)
    }

    /// Notes a commit of the log.
    pub(super) fn advance(&self, log: &RaftLog) {
        let (mark, standing) = &mut *self.state.lock();
        *mark = mark_of(log);
        match *standing {
            Standing::Current => self.bookmark.set(Some(*mark)),
            Standing::Unknown | Standing::Superseded => {}
            // An outdated log grows too, by entering terms, and may do so once more before its next mark.
            Standing::Outdated(marked) => {
                let progress = marked.max(mark.progress + 2) | WARNING;
                self.bookmark.set(Some(LogMark { progress, ..*mark }));
            }
        }
    }

    /// Notes that the log has caught up, or that an operator takes it as it is.
    pub(super) fn vouch(&self) {
        let (mark, standing) = &mut *self.state.lock();
        if std::mem::replace(standing, Standing::Current) != Standing::Current {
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

/// Has the bookmark vouch for no log. It still shows that one with less progress is outdated.
pub fn stop_vouching(bookmark: &dyn Bookmark) {
    bookmark.set(bookmark.get().map(LogMark::as_warning));
}

/// Makes way for the empty log of an heir whose voters still lead, so that it has yet to promise anything.
pub(super) fn expect_new_log(bookmark: &dyn Bookmark, incarnation: Incarnation) {
    let progress = match bookmark.get() {
        Some(mark) if mark.incarnation > incarnation => return,
        // It has voted in a history that was given up, or the question is late. So nothing is known.
        Some(mark) if mark.incarnation == incarnation && mark.progress > 0 => WARNING,
        _ => 0,
    };
    bookmark.set(Some(LogMark { incarnation, progress }));
}
