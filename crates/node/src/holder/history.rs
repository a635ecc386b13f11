//! Keeping shares from being pruned by another history than the one that they were used in.
//!
//! If most voters start on old data directories, nothing in those shows it. They go on from an
//! earlier state, to which every newer share is an orphan, although the right directories may yet be
//! mounted. But a drive, or a `shares/` that was left in place, is stamped with how far the history
//! had got. Nothing in a store is pruned until a committed state is known to continue its stamp, or
//! an operator has given that up.
//!
//! While `shares/` is in doubt the server prunes none of its stores. Nor does it while a peer's is
//! known to be of another history, since that peer may have heard of the last commits sooner.
//!
//! A server with such a store knows that the history is old, so it also serves no clients. It goes by
//! its own stores alone in that, so that one stray disk cannot stop a cluster.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use shardwright_api::{Error, Mark};
use shardwright_consensus::order::Order;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::point::{Fate, HistoryPoint};
use shardwright_core::state::query::HistoryFrom;
use shardwright_store::{ShareStore, StoreError};

use super::Holder;
use super::stores::Store;

/// A store's mark is written at most this often.
const MARK_INTERVAL: Duration = Duration::from_millis(100);
/// It is synced at most this often, since clients' shares wait behind that.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_POLL: Duration = Duration::from_millis(250);
const DOUBT_POLL: Duration = Duration::from_millis(20);
const LACKED: &str = "it has been used in a history that the cluster lacks, so nothing on it is \
    freed, and its server may refuse clients; the data directories are probably old ones, so stop \
    all servers and put the right ones back, or else run `shardwright cluster reopen` for its set";
const REFUSAL: &str = "this server has shares of a history that the cluster lacks, so its answers \
    would probably be out of date; `shardwright status` says what to do";

/// What holds up the pruning of all of a server's stores.
#[derive(Default)]
pub(super) struct Hold {
    /// The cluster's history has been found to lack the stamp of `shares/`.
    is_lacked: AtomicBool,
    /// A peer says the same of its own.
    is_lacked_elsewhere: AtomicBool,
    /// The planner has passed over shares that it has yet to be shown again.
    has_passed_over: AtomicBool,
    /// The mark of `shares/` has been dealt with up to this Raft index, and no walk is under way.
    idle_at: AtomicU64,
    /// The stores that were open at the start have been judged, so requests no longer wait for that.
    lets_serve: AtomicBool,
    /// How many stores, drives included, have a stamp that the history lacks.
    lacked_stores: AtomicU64,
}

impl Hold {
    pub(super) fn is_lifted(&self, flash: &ShareStore) -> bool {
        !self.is_lacked_elsewhere.load(Ordering::Relaxed) && flash.history_in_doubt().is_none()
    }

    /// Whether a share may be pruned now. If not, all are reviewed again when they may.
    pub(super) fn lets_prune(&self, flash: &ShareStore) -> bool {
        let may_prune = self.is_lifted(flash);
        self.has_passed_over.fetch_or(!may_prune, Ordering::Relaxed);
        may_prune
    }

    /// Has all shares reviewed again, as soon as they may be pruned.
    pub(super) fn pass_over(&self) {
        self.has_passed_over.store(true, Ordering::Relaxed);
    }

    pub(super) fn is_lacked(&self) -> bool {
        self.is_lacked.load(Ordering::Relaxed)
    }

    /// Whether no pruning is held up, and the mark is not due for the entries up to this one.
    pub(super) fn is_idle(&self, flash: &ShareStore, index: u64) -> bool {
        self.is_lifted(flash)
            && !self.has_passed_over.load(Ordering::Relaxed)
            && self.idle_at.load(Ordering::Relaxed) >= index
    }
}

impl Holder {
    /// Waits until this server's stores are known to fit the cluster's history. It fails if one does not.
    pub(crate) async fn check_history(&self, order: &Order) -> Result<(), Error> {
        let hold = &self.shares.hold;
        let is_unjudged = |store: &Store| {
            let fate = store.shares().history_in_doubt().map(|it| own_verdict(self, order, it));
            matches!(fate, Some(Fate::Lacked | Fate::Unknown)) && !store.is_old_copy()
        };
        while hold.lacked_stores.load(Ordering::Relaxed) == 0 {
            if hold.lets_serve.load(Ordering::Relaxed) {
                return Ok(());
            } else if self.shares.all().into_iter().any(|store| is_unjudged(&store)) {
                self.env().sleep(DOUBT_POLL).await;
            } else {
                hold.lets_serve.store(true, Ordering::Relaxed);
            }
        }
        Err(Error::Unavailable(REFUSAL.into()))
    }
}

/// Counts a store as lacked, until that ends or its drive is taken out of use.
struct Lack<'a>(&'a Hold);

impl Lack<'_> {
    fn begin(hold: &Hold) -> Lack<'_> {
        hold.lacked_stores.fetch_add(1, Ordering::Relaxed);
        Lack(hold)
    }
}

impl Drop for Lack<'_> {
    fn drop(&mut self) {
        self.0.lacked_stores.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Has a store stamp its next shares with all that this server has applied.
pub(super) fn stamp(holder: &Holder, shares: &ShareStore) {
    // The stamp of an old history would put a store in doubt once the right one is back.
    if let Some(order) = holder.order.get()
        && holder.shares.hold.is_lifted(&holder.shares.flash)
    {
        shares.follow_history(HistoryPoint::of(&order.set_view().lineage()));
    }
}

/// The task that judges a store's stamps, and keeps its mark. It ends only if the store fails.
pub(super) async fn run(holder: &Holder, store: &Store) -> StoreError {
    let env = holder.env();
    let order = loop {
        match holder.order.get() {
            Some(order) => break order,
            None => env.sleep(DOUBT_POLL).await,
        }
    };
    let mut marked = 0;
    let mut unsynced_since = None;
    loop {
        if let Some(point) = store.shares().history_in_doubt() {
            judge(holder, order, store, point).await;
            marked = 0;
        }
        if let Store::Flash(_) = store {
            review_hold(holder, marked).await;
        }
        let changed_at = order.set_view().changed_at;
        let is_due = changed_at > std::mem::replace(&mut marked, changed_at);
        let must_sync = unsynced_since.take_if(|at| env.since(*at) >= SYNC_INTERVAL).is_some();
        if (is_due || must_sync)
            && let Err(error) = mark(holder, store, must_sync).await
        {
            return error;
        }
        if is_due {
            unsynced_since.get_or_insert(env.now());
            env.sleep(MARK_INTERVAL).await;
        } else {
            tokio::select! {
                biased;
                () = order.wait(|set_view| set_view.changed_at > marked) => {}
                () = env.tick(IDLE_POLL) => {}
            }
        }
    }
}

async fn mark(holder: &Holder, store: &Store, must_sync: bool) -> Result<(), StoreError> {
    let is_flash = matches!(store, Store::Flash(_));
    if is_flash && !holder.label.is_there() {
        return Ok(());
    }
    stamp(holder, store.shares());
    let save = move |shares: &ShareStore| {
        shares.mark_history()?;
        if must_sync { shares.sync_history() } else { Ok(()) }
    };
    match store.run(holder.env(), save).await {
        Err(error @ StoreError::Failed(_)) if !is_flash || error.is_failed_sync() => Err(error),
        // The disk may be full, or have just been unmounted. The batches still have their stamps.
        _ => Ok(()),
    }
}

/// Heeds the peers' verdicts, and shows the planner what it has passed over once it may prune again.
async fn review_hold(holder: &Holder, marked: u64) {
    let hold = &holder.shares.hold;
    let verdicts = holder.context.peers.of_serving_peers(|peer| peer.status.keeps_other_history);
    hold.is_lacked_elsewhere.store(verdicts.contains(&true), Ordering::Relaxed);
    if hold.has_passed_over.load(Ordering::Relaxed) && hold.is_lifted(&holder.shares.flash) {
        // The planner has a table, or it would have passed over nothing.
        hold.idle_at.store(0, Ordering::Relaxed);
        hold.has_passed_over.store(false, Ordering::Relaxed);
        for store in holder.shares.all() {
            holder.walk(store.shares(), |packs| holder.review(packs)).await;
        }
    }
    hold.idle_at.store(marked, Ordering::Relaxed);
}

/// Returns when the doubt about a store's stamp has ended, and reports it if that needs an operator.
async fn judge(holder: &Holder, order: &Order, store: &Store, point: HistoryPoint) {
    let report = |is_lacked: bool| match store {
        Store::Flash(_) => holder.shares.hold.is_lacked.store(is_lacked, Ordering::Relaxed),
        Store::Drive(drive) => *drive.obstacle.lock() = is_lacked.then(|| LACKED.into()),
    };
    let fate = await_fate(holder, order, store, point).await;
    if fate == Fate::Lacked {
        // An old copy could not save an operator's word, which would be needed after every start.
        let lack = (!store.is_old_copy()).then(|| Lack::begin(&holder.shares.hold));
        match store {
            Store::Flash(_) => {
                tracing::error!(event = "shares_of_other_history", "shares/: {LACKED}")
            }
            Store::Drive(drive) => {
                tracing::error!(event = "drive_of_other_history", path = drive.path, "{LACKED}");
            }
        }
        let reopened_at =
            || order.set_view().losses.reopened_at.get(&holder.context.identity.set()).copied();
        let before = reopened_at();
        // A file that has come back may be older than this history's batches, which would hide it.
        _ = mark(holder, store, true).await;
        report(true);
        while own_verdict(holder, order, point) != Fate::GivenUp && reopened_at() == before {
            holder.env().tick(IDLE_POLL).await;
        }
        drop(lack);
        report(false);
    }
    let successor = HistoryPoint::of(&order.set_view().lineage());
    store.shares().end_doubt(point, (fate != Fate::Continued).then_some(successor));
    if let Store::Drive(_) = store {
        // Until there is a pack table, every share would seem to be an orphan.
        holder.await_table(1).await;
        holder.walk(store.shares(), |packs| holder.review(packs)).await;
    }
}

/// As much of its committed history as this server knows. Only a voter knows more than the last epoch.
fn own_history(order: &Order) -> Lineage {
    order.voter().map_or_else(|| order.set_view().lineage(), |it| it.state().meta.lineage.clone())
}

fn own_verdict(holder: &Holder, order: &Order, point: HistoryPoint) -> Fate {
    point.fate_in(&own_history(order), holder.context.peers.generation())
}

/// Finds what the cluster's history has made of a point. It asks the voters only if this server
/// cannot tell, so pruning seldom waits for a majority.
async fn await_fate(holder: &Holder, order: &Order, store: &Store, point: HistoryPoint) -> Fate {
    loop {
        if let fate @ (Fate::Continued | Fate::GivenUp) = own_verdict(holder, order, point) {
            return fate;
        }
        if let Some(fate) = verdict_ahead(holder, order, store, point) {
            return fate;
        }
        // No recovery has lost this position. Whether one has lost the point shows in its index.
        let HistoryPoint { index, epoch, .. } = point;
        let question = HistoryFrom(Some(Mark { position: u64::MAX, index, epoch, reader: None }));
        if holder.caught_up.load(Ordering::Relaxed)
            && let Ok(history) = order.ask(question).await
        {
            return match (history.continues, own_verdict(holder, order, point)) {
                (Some(false), Fate::GivenUp) => Fate::GivenUp,
                (Some(false), _) => Fate::Lacked,
                _ => Fate::Continued,
            };
        }
        holder.env().sleep(DOUBT_POLL).await;
    }
}

/// Ends a doubt by the peer's state with which a full voter [prunes ahead](super::prune_ahead).
///
/// That has only its last epoch, so it may prove nothing. But the dead shares on flash may be all that
/// keeps the voter from catching up, and until then it cannot ask. So there only a conflict counts.
fn verdict_ahead(
    holder: &Holder,
    order: &Order,
    store: &Store,
    point: HistoryPoint,
) -> Option<Fate> {
    let fate = point.fate_in(holder.ahead.lock().as_ref()?, holder.context.peers.generation());
    match (fate, store) {
        (Fate::Continued | Fate::GivenUp, _) => Some(fate),
        (Fate::Unknown, Store::Flash(_)) if own_history(order).last_index() < point.index => {
            Some(Fate::Continued)
        }
        _ => None,
    }
}
