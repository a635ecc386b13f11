//! Keeping `shares/` from being pruned by another history than the one that filled it.
//!
//! It may be a disk of its own, or be left in place while all else is restored from a backup. So it has
//! a note like a [drive's](super::history), and while that is in doubt the server prunes none of its disks.
//!
//! Clients wait for this disk, so unlike a drive's the note follows the writes, and does not precede them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use shardwright_consensus::order::Order;
use shardwright_core::model::ids::{Owner, Serial};
use shardwright_core::model::lineage::{Lineage, Relation};
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::stop::Stop;
use shardwright_store::{Usage, note};

use super::Holder;
use super::history::{Doubt, clears, is_blind, own, recall, resolve};

const INTERVAL: Duration = Duration::from_millis(250);
/// The note is written at most this often.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

fn path(Owner { cluster, server }: Owner) -> String {
    format!("shares/{cluster:016x}-{server}-shares.history")
}

/// What a running server knows of the history of its `shares/`.
#[derive(Default)]
pub(crate) struct FlashHistory {
    /// Whether the note has been read, or found to be missing.
    is_read: AtomicBool,
    doubt: Doubt,
    /// Whether the cluster's history has been found to lack the note.
    is_lacked: AtomicBool,
    /// Whether the planner has passed over shares that it has yet to be shown again.
    has_passed_over: AtomicBool,
    /// The serial of the newest pack for which the note has been saved, or has failed to be.
    tried: AtomicU64,
}

impl FlashHistory {
    /// Reads the note, given the usage of the store that has just been opened. It blocks on the disk.
    pub(crate) fn recall(context: &Context, usage: Usage) -> FlashHistory {
        let history = FlashHistory::default();
        history.read(context, is_blind(usage));
        history
    }

    fn read(&self, context: &Context, is_blind: bool) {
        let (disk, owner) = (&*context.disk, context.identity.owner());
        let Ok(noted) = recall(disk, owner, &path(owner), is_blind) else { return };
        self.doubt.begin(noted);
        self.is_read.store(true, Ordering::Release);
    }

    pub(super) fn is_settled(&self) -> bool {
        self.is_read.load(Ordering::Acquire) && self.doubt.is_settled()
    }

    /// Whether a share may be pruned now. If not, it is reviewed again when it may.
    pub(super) fn lets_prune(&self) -> bool {
        let may_prune = self.is_settled();
        self.has_passed_over.fetch_or(!may_prune, Ordering::Relaxed);
        may_prune
    }

    pub(super) fn is_lacked(&self) -> bool {
        self.is_lacked.load(Ordering::Relaxed) && !self.doubt.is_settled()
    }

    /// Whether no pruning is held up, and the note is not due for the packs up to this one.
    pub(super) fn is_idle(&self, last: Serial) -> bool {
        self.is_settled()
            && !self.has_passed_over.load(Ordering::Relaxed)
            && self.tried.load(Ordering::Relaxed) == last.0
    }
}

/// Ends the doubt unless the note conflicts with a full voter's own history, or with a peer's later one.
///
/// That has only its last epoch, so it may prove nothing. But this disk's dead shares may be all that
/// keeps the voter from catching up, and until then it cannot ask.
pub(super) fn consider_ahead(holder: &Holder, order: &Order, later: &Lineage) {
    let history = &holder.shares.history;
    if let Some(noted) = history.doubt.noted()
        && !history.is_lacked()
        && !matches!(own(order).compare(&noted), Relation::Diverged(_))
        && later.has(noted.last_index(), noted.current().id()) != Some(false)
    {
        history.doubt.settle();
    }
}

pub(super) async fn run(holder: Arc<Holder>, order: Order) -> Result<(), Stop> {
    let history = &holder.shares.history;
    while !history.is_read.load(Ordering::Acquire) {
        holder.env().sleep(INTERVAL).await;
        let (history, is_blind) =
            (history.clone(), holder.shares.flash.usage().unreadable_files > 0);
        on_disk(&holder.context, move |context| history.read(context, is_blind)).await;
    }
    judge(&holder, &order).await;
    // The planner prunes under this lock, so it has by now recorded all that it has passed over.
    drop(holder.planner.lock());
    if history.has_passed_over.load(Ordering::Relaxed) {
        for store in holder.shares.all() {
            holder.walk(store.shares(), |packs| holder.review(packs)).await;
        }
        history.has_passed_over.store(false, Ordering::Relaxed);
    }
    keep_note(&holder).await
}

/// Returns when the doubt has ended.
async fn judge(holder: &Holder, order: &Order) {
    let history = &holder.shares.history;
    if resolve(holder, order, &history.doubt).await {
        return;
    }
    history.is_lacked.store(true, Ordering::Relaxed);
    tracing::error!(
        event = "shares_of_other_history",
        "shares/ has been used in a history that the cluster lacks, so nothing is freed"
    );
    // An operator may yet give that history up.
    let is_cleared = |noted| clears(&own(order), &noted, holder.context.peers.generation());
    while !history.doubt.noted().is_none_or(is_cleared) {
        holder.env().tick(INTERVAL).await;
    }
    history.doubt.settle();
}

/// Saves the note whenever packs have been committed since the last time.
async fn keep_note(holder: &Holder) -> Result<(), Stop> {
    let (env, mut saved) = (holder.env(), Serial(0));
    loop {
        // Until the server has caught up, its state may be older than the note.
        let is_current = holder.caught_up.load(Ordering::Relaxed);
        let set_view = holder.planner.lock().set_view().clone();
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
