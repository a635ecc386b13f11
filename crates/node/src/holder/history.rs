//! Keeping a drive's shares from being pruned by another history than the one that wrote them.
//!
//! If the voters all start on old data directories, nothing in those shows it. They go on from an
//! earlier state, to which every newer volume is an orphan, although the right directories may yet be
//! mounted. So a drive has a note of how far the history has got. Nothing on it is pruned until a
//! committed state is known to continue that.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::Mark;
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{Generation, Owner};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::recovery::disaster::predates;
use shardwright_core::state::query::HistoryFrom;
use shardwright_env::{Disk, Moment};
use shardwright_store::{StoreError, Usage, note};

use super::Holder;
use super::drive::Drive;

pub(super) const NOTE: &str = "history";
/// The note is written at most this often, unless the leader changes.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// It is written this often on a drive that takes no shares, for as long as the history grows.
const QUIET_INTERVAL: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(20);
const UNKNOWN: &str = "it has been used in a history that the cluster lacks, so nothing on it is \
    freed; the data directories are probably old ones, so stop all servers and put the right ones \
    back, or else remove the drive's file `history` and restart this server";

/// What a note says, for as long as the cluster's history is not known to continue that.
#[derive(Default)]
pub(super) struct Doubt(Mutex<Option<Lineage>>);

/// Whether a store that has just been opened has files of shares, and can read none of them.
pub(super) fn is_blind(usage: Usage) -> bool {
    usage.unreadable_files > 0 && usage.held_bytes == 0
}

/// Reads a note. It blocks on the disk.
///
/// One that is damaged, or alone in being unreadable, counts as missing, or a bad sector would stop all
/// pruning. But a fault that hides the shares too may have struck every server, and may pass.
pub(super) fn recall(
    disk: &dyn Disk,
    owner: Owner,
    name: &str,
    is_blind: bool,
) -> Result<Option<Lineage>, StoreError> {
    match note::load(disk, owner, name) {
        Err(error @ StoreError::Failed(_)) if is_blind => Err(error),
        noted => Ok(noted.unwrap_or_default()),
    }
}

impl Doubt {
    /// A disk that has no note is in no doubt.
    pub(super) fn begin(&self, noted: Option<Lineage>) {
        *self.0.lock() = noted;
    }

    pub(super) fn noted(&self) -> Option<Lineage> {
        self.0.lock().clone()
    }

    pub(super) fn settle(&self) {
        *self.0.lock() = None;
    }

    pub(super) fn is_settled(&self) -> bool {
        self.0.lock().is_none()
    }
}

/// Whether a committed history, of which this may be only the end, is known to allow pruning: it
/// continues the note, or an operator has given that up, by a recovery or by choosing a side of a fork.
pub(super) fn clears(history: &Lineage, noted: &Lineage, generation: Generation) -> bool {
    history.has(noted.last_index(), noted.current().id()) == Some(true)
        || predates(noted.last_index(), generation)
        || history.next_era() > noted.next_era()
}

/// As much of its committed history as this server knows. Only a voter knows more than the last epoch.
pub(super) fn own(order: &Order) -> Lineage {
    order.voter().map_or_else(|| order.set_view().lineage(), |it| it.state().meta.lineage.clone())
}

/// Waits until a doubt has ended, or the cluster's history is found to lack the note, and returns
/// whether it has ended. It asks the voters only if the server cannot tell.
pub(super) async fn resolve(holder: &Holder, order: &Order, doubt: &Doubt) -> bool {
    while let Some(noted) = doubt.noted() {
        let is_cleared_by = |it: &Lineage| clears(it, &noted, holder.context.peers.generation());
        if is_cleared_by(&own(order)) || holder.ahead.lock().as_ref().is_some_and(is_cleared_by) {
            break;
        }
        // No recovery has lost this position. Whether one has lost the note shows in its index.
        let (position, index, epoch) = (u64::MAX, noted.last_index(), noted.current().id());
        let question = HistoryFrom(Some(Mark { position, index, epoch, reader: None }));
        if holder.caught_up.load(Ordering::Relaxed)
            && let Ok(history) = order.ask(question).await
        {
            if history.continues == Some(false) && !is_cleared_by(&own(order)) {
                return false;
            }
            break;
        }
        holder.env().sleep(POLL).await;
    }
    doubt.settle();
    true
}

/// Waits until the drive may be pruned, or says why it may not. Returns whether a doubt has ended.
pub(super) async fn judge(holder: &Holder, drive: &Drive) -> bool {
    if drive.doubt.is_settled() {
        return false;
    }
    let order = loop {
        match holder.order.get() {
            Some(order) => break order,
            None => holder.env().sleep(POLL).await,
        }
    };
    let has_ended = resolve(holder, order, &drive.doubt).await;
    if !has_ended {
        tracing::error!(event = "drive_of_other_history", path = drive.path, "{UNKNOWN}");
        *drive.obstacle.lock() = Some(UNKNOWN.into());
    }
    has_ended
}

/// Until the server has caught up, its state may be older than the note. And a note of a history that
/// `shares/` shows to be an old one would put the drive in doubt once the right one is back.
fn may_note(holder: &Holder, drive: &Drive) -> bool {
    holder.caught_up.load(Ordering::Relaxed)
        && drive.doubt.is_settled()
        && holder.shares.history.is_settled()
}

/// Keeps a drive's note up to date, as part of its writer.
#[derive(Default)]
pub(super) struct Noter(Option<(Lineage, Moment)>);

impl Noter {
    /// Whether the note is due although no share has come. An old history would otherwise pass for the
    /// right one, and free volumes that it has compacted.
    pub(super) fn is_behind(&self, holder: &Holder, drive: &Drive) -> bool {
        let latest = holder.planner.lock().set_view().lineage();
        let is_stale = |(saved, at): &(Lineage, Moment)| {
            saved.current() != latest.current()
                || saved.last_index() < latest.last_index()
                    && holder.env().since(*at) >= QUIET_INTERVAL
        };
        self.0.as_ref().is_none_or(is_stale) && may_note(holder, drive) && !drive.is_empty()
    }

    /// Returns what must be done on the drive's thread before the next shares are written.
    pub(super) fn prepare(
        &mut self,
        holder: &Holder,
        drive: &Arc<Drive>,
    ) -> impl FnOnce() -> Result<(), StoreError> + Send + use<> {
        let (env, owner, drive) = (holder.env(), holder.context.identity.owner(), drive.clone());
        let may_note = may_note(holder, &drive);
        let latest = holder.planner.lock().set_view().lineage();
        let is_fresh = self.0.as_ref().is_some_and(|(saved, at)| {
            saved.current() == latest.current() && env.since(*at) < SAVE_INTERVAL
        });
        let is_due = !is_fresh && may_note;
        if is_due {
            self.0 = Some((latest.clone(), env.now()));
        }
        move || match is_due.then(|| note::save(drive.disk(), owner, NOTE, &latest)) {
            None | Some(Err(StoreError::Full)) => Ok(()),
            Some(saved) => saved,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grown(from: &Lineage, term: u64, nonce: u64, entries: usize) -> Lineage {
        let mut lineage = from.clone();
        (0..entries).for_each(|count| lineage.extend(term, (count == 0).then_some(nonce)));
        lineage
    }

    #[test]
    fn a_note_is_lacked_by_every_other_history_until_it_is_given_up() {
        let copied = grown(&Lineage::default(), 1, 1, 5);
        let real = grown(&copied, 2, 2, 5);
        let noted = Lineage::ending(real.last_index(), real.current());
        let lacks_in =
            |generation, current: &Lineage| !clears(current, &noted, Generation(generation));
        assert!(!lacks_in(0, &real) && !lacks_in(0, &grown(&real, 3, 3, 5)));

        let overtaken = grown(&grown(&copied, 2, 4, 9), 3, 5, 5);
        for old in [&copied, &grown(&copied, 2, 4, 1), &overtaken] {
            assert!(lacks_in(0, old));
            assert!(!lacks_in(1, old) && !lacks_in(0, &grown(old, old.next_era(), 6, 1)));
        }
    }
}
