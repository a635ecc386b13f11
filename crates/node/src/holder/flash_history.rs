//! Keeping `shares/` from being pruned by another history than the one that filled it.
//!
//! It may be a disk of its own, or be left in place while all else is restored from a backup. So it has
//! a note like a [drive's](super::history), and while that is in doubt the server prunes none of its disks.
//!
//! Two things differ. Clients wait for this disk, so the note follows the writes, and does not precede
//! them. And a full voter may have to prune before it can catch up, so any state that continues the note
//! ends the doubt, even one that is not current.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{Owner, Serial};
use shardwright_core::model::lineage::Lineage;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;
use shardwright_store::note;

use super::Holder;
use super::history::{Doubt, POLL, is_given_up, lacks};

/// The note in the data directory that holds a history which that directory was found to lack. Outside
/// the first set a server could not find that out again, once its own history has gone further.
const LACKED: &str = "lacked";
const INTERVAL: Duration = Duration::from_millis(250);
/// The note is written at most this often.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

fn path(Owner { cluster, server }: Owner) -> String {
    format!("shares/{cluster:016x}-{server}-shares.history")
}

/// What a running server knows of the history of its `shares/`.
pub(crate) struct FlashHistory {
    pub(super) doubt: Doubt,
    /// Whether a current state has been found to lack the note.
    is_lacked: AtomicBool,
    /// Whether the planner has passed over shares that it has yet to be shown again.
    has_passed_over: AtomicBool,
    /// The serial of the newest pack for which the note has been saved, or has failed to be.
    tried: AtomicU64,
}

impl FlashHistory {
    /// Reads the notes. It blocks on the disk.
    pub(crate) fn recall(context: &Context) -> FlashHistory {
        let owner = context.identity.owner();
        let doubt = Doubt::recall(&*context.disk, owner, &path(owner));
        let lacked = Doubt::recall(&*context.disk, owner, LACKED).noted();
        // A voter can tell by itself, and may since have been given the other history's log.
        let is_lacked = !context.identity.is_voter() && lacked.is_some() && lacked == doubt.noted();
        FlashHistory {
            doubt,
            is_lacked: is_lacked.into(),
            has_passed_over: false.into(),
            tried: 0.into(),
        }
    }

    /// Whether a share may be pruned now. If not, it is reviewed again when it may.
    pub(super) fn lets_prune(&self) -> bool {
        let may_prune = self.doubt.is_settled();
        self.has_passed_over.fetch_or(!may_prune, Ordering::Relaxed);
        may_prune
    }

    pub(super) fn is_lacked(&self) -> bool {
        self.is_lacked.load(Ordering::Relaxed) && !self.doubt.is_settled()
    }

    /// Whether no pruning is held up, and the note is not due for the packs up to this one.
    pub(super) fn is_idle(&self, last: Serial) -> bool {
        self.doubt.is_settled()
            && !self.has_passed_over.load(Ordering::Relaxed)
            && self.tried.load(Ordering::Relaxed) == last.0
    }
}

/// Ends the doubt if a committed state continues the note, or has been kept in its place.
pub(super) fn consider(holder: &Holder, state: &Lineage) {
    let (history, generation) = (&holder.shares.history, holder.context.peers.generation());
    let Some(noted) = history.doubt.noted() else { return };
    if is_given_up(state, &noted, generation)
        || !history.is_lacked() && !lacks(state, &noted, generation)
    {
        // The planner prunes under this lock, so it has by now recorded all that it has passed over.
        let _planner = holder.planner.lock();
        history.doubt.settle();
    }
}

pub(super) async fn run(holder: Arc<Holder>, order: Order) -> Result<(), Stop> {
    judge(&holder, &order).await?;
    let history = &holder.shares.history;
    if history.has_passed_over.load(Ordering::Relaxed) {
        for store in holder.shares.all() {
            holder.walk(store.shares(), |packs| holder.review(packs)).await;
        }
        history.has_passed_over.store(false, Ordering::Relaxed);
    }
    keep_note(&holder).await
}

/// Returns when the doubt has ended.
async fn judge(holder: &Holder, order: &Order) -> Result<(), Stop> {
    let (history, mut is_saved) = (&holder.shares.history, false);
    loop {
        match (holder.first_current.get(), order.voter()) {
            (Some(current), _) if !history.is_lacked() => {
                consider(holder, current);
                if !history.doubt.is_settled() {
                    history.is_lacked.store(true, Ordering::Relaxed);
                }
            }
            (_, Some(voter)) => consider(holder, &voter.state().meta.lineage),
            (_, None) => consider(holder, &order.set_view().lineage()),
        }
        let Some(noted) = history.doubt.noted() else { return Ok(()) };
        if history.is_lacked() && !is_saved {
            is_saved = notes::save_note(&holder.context, LACKED, noted).await?;
            if is_saved {
                tracing::error!(
                    event = "shares_of_other_history",
                    "shares/ has been used in a history that the cluster lacks, so nothing is freed"
                );
            }
        }
        holder.env().sleep(if history.is_lacked() { INTERVAL } else { POLL }).await;
    }
}

/// Saves the note whenever packs have been committed since the last time.
async fn keep_note(holder: &Holder) -> Result<(), Stop> {
    let (env, mut saved) = (holder.env(), Serial(0));
    loop {
        let set_view = holder.planner.lock().set_view().clone();
        // Until the server has caught up, its state may be older than the note.
        let is_current = holder.first_current.get().is_some();
        if set_view.set.last_serial == saved || !is_current || !holder.label.is_there() {
            env.tick(INTERVAL).await;
            continue;
        }
        let latest = set_view.lineage();
        let save = move |context: &Context| {
            let owner = context.identity.owner();
            note::save(&*context.disk, owner, &path(owner), &latest)
        };
        match on_disk(&holder.context, save).await {
            Ok(()) => saved = set_view.set.last_serial,
            Err(error) if error.is_failed_sync() => return Err(error.into()),
            // The disk may be full, or have just been unmounted.
            Err(_) => {}
        }
        holder.shares.history.tried.store(set_view.set.last_serial.0, Ordering::Relaxed);
        env.sleep(SAVE_INTERVAL).await;
    }
}
