//! Keeping a drive's shares from being pruned by another history than the one that wrote them.
//!
//! If the voters all start on old data directories, nothing in those shows it. They go on from an
//! earlier state, to which every newer volume is an orphan, although the right directories may yet be
//! mounted. So a drive has a note of how far the history had got when it was written to. Nothing on it
//! is pruned until a current state is known to continue that.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{Generation, Owner};
use shardwright_core::model::lineage::{Lineage, Relation};
use shardwright_core::model::set::SetView;
use shardwright_core::recovery::disaster::predates;
use shardwright_env::{Disk, Moment};
use shardwright_store::{StoreError, note};

use super::Holder;
use super::drive::Drive;

pub(super) const NOTE: &str = "history";
/// The note is written at most this often, unless the leader changes.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
pub(super) const POLL: Duration = Duration::from_millis(20);
const UNKNOWN: &str = "it has been used in a history that the cluster lacks, so nothing on it is \
    freed; the data directories are probably old ones, so stop all servers and put the right ones \
    back, or else remove the drive's file `history` and restart this server";

/// What a note says, for as long as the cluster's history is not known to continue that.
pub(super) struct Doubt(Mutex<Option<Lineage>>);

impl Doubt {
    /// Reads a note. A disk whose note is missing or damaged is in no doubt. It blocks on the disk.
    pub(super) fn recall(disk: &dyn Disk, owner: Owner, name: &str) -> Doubt {
        Doubt(Mutex::new(note::load(disk, owner, name).unwrap_or_default()))
    }

    pub(super) fn noted(&self) -> Option<Lineage> {
        self.0.lock().clone()
    }

    /// Returns whether there was a doubt.
    pub(super) fn settle(&self) -> bool {
        self.0.lock().take().is_some()
    }

    pub(super) fn is_settled(&self) -> bool {
        self.0.lock().is_none()
    }
}

/// Like [`Order::current`], with as much of that state's history as this server knows.
pub(super) async fn current(order: &Order) -> (SetView, Lineage) {
    let Some(voter) = order.voter() else {
        let set_view = order.current().await;
        return (set_view.clone(), set_view.lineage());
    };
    let state = voter.current().await;
    (state.meta.voters_set_view(), state.meta.lineage.clone())
}

/// Waits until the server has caught up, and then lets the drive be pruned or says why not. Returns
/// whether a doubt has ended.
pub(super) async fn judge(holder: &Holder, drive: &Drive) -> bool {
    let noted = drive.doubt.noted();
    // Otherwise this run has written the note, after the state that it would be compared with.
    let is_new = !holder.mounts.trusted.lock().contains(&drive.id);
    if let Some(noted) = noted.filter(|_| is_new) {
        while holder.first_current.get().is_none() {
            holder.env().sleep(POLL).await;
        }
        let generation = holder.context.peers.generation();
        if holder.first_current.get().is_some_and(|current| lacks(current, &noted, generation)) {
            tracing::error!(event = "drive_of_other_history", path = drive.path, "{UNKNOWN}");
            *drive.obstacle.lock() = Some(UNKNOWN.into());
            return false;
        }
    }
    holder.mounts.trusted.lock().insert(drive.id);
    drive.doubt.settle()
}

/// Whether a history that is current lacks entries of one that was noted earlier. Those that an operator
/// has given up, by a recovery or by choosing a side of a fork, do not count.
pub(super) fn lacks(current: &Lineage, noted: &Lineage, generation: Generation) -> bool {
    let is_continued = noted.last_index() <= current.last_index()
        && !matches!(current.compare(noted), Relation::Diverged(_));
    !is_continued && !is_given_up(current, noted, generation)
}

pub(super) fn is_given_up(current: &Lineage, noted: &Lineage, generation: Generation) -> bool {
    predates(noted.last_index(), generation) || current.kept_over(noted).is_some()
}

/// Keeps a drive's note up to date, as part of its writer.
#[derive(Default)]
pub(super) struct Noter(Option<(Lineage, Moment)>);

impl Noter {
    /// Returns what must be done on the drive's thread before the next shares are written.
    pub(super) fn prepare(
        &mut self,
        holder: &Holder,
        drive: &Arc<Drive>,
    ) -> impl FnOnce() -> Result<(), StoreError> + Send + use<> {
        let (env, owner, drive) = (holder.env(), holder.context.identity.owner(), drive.clone());
        let latest = holder.planner.lock().set_view().lineage();
        let is_fresh = self.0.as_ref().is_some_and(|(saved, at)| {
            saved.current() == latest.current() && env.since(*at) < SAVE_INTERVAL
        });
        // Until the server has caught up, its state may be older than the note.
        let is_due = !is_fresh && drive.doubt.is_settled() && holder.first_current.get().is_some();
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
            |generation, current: &Lineage| lacks(current, &noted, Generation(generation));
        assert!(!lacks_in(0, &real) && !lacks_in(0, &grown(&real, 3, 3, 5)));

        let overtaken = grown(&grown(&copied, 2, 4, 9), 3, 5, 5);
        for old in [&copied, &grown(&copied, 2, 4, 1), &overtaken] {
            assert!(lacks_in(0, old));
            assert!(!lacks_in(1, old) && !lacks_in(0, &grown(old, old.next_era(), 6, 1)));
        }
    }
}
