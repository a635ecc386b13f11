//! Keeping a value's packs for the downloads that are under way, even if the value dies.
//!
//! Holders keep a dead pack for a second. So a download that lasts for more than a fraction of that
//! *leases* the packs that it has yet to send, from every server of their set. This server renews
//! the leases of all its downloads together, for as long as their clients read. A lease is only a
//! request: each holder has its own bounds (`holder/leases.rs`). While this server is paused or cut
//! off, those that it has asked [renew its leases for it](crate::lessees).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use shardwright_api::UNCOUNTED_PIECE_BYTES;
use shardwright_core::model::ids::{PackId, SetId};
use shardwright_core::model::rows::Extent;
use shardwright_env::{Lane, Moment};
use shardwright_runtime::rpc::message::{MAX_LEASED_PACKS, Reply, Request};

use super::Reader;

const INTERVAL: Duration = Duration::from_millis(200);
/// Holders grant three times this.
pub(crate) const RENEWAL: Duration = Duration::from_secs(2);
/// A download that has not moved for this long renews nothing. Its connection's buffers hide a slow
/// client's progress, so it also gets the time to read what they may hold, at a crawl.
const STALLED: Duration = Duration::from_secs(60);
const BUFFERED_BYTES: u64 = 16 << 20;
const CRAWL_BYTES_PER_S: u64 = 1 << 10;

/// Packs, with their lengths.
type PacksBySet = BTreeMap<SetId, BTreeMap<PackId, u32>>;

/// The leases of a server's downloads.
#[derive(Default)]
pub(super) struct Leases(Mutex<Vec<Weak<Mutex<Wanted>>>>);

/// One download's lease. Dropping it lets it lapse.
pub(super) struct Lease(Option<Arc<Mutex<Wanted>>>);

struct Wanted {
    /// The pack of each chunk that has not been sent, in order, and that pack's length.
    packs: VecDeque<(SetId, PackId, u32)>,
    began: Moment,
    moved: Moment,
    /// How long it may go without moving.
    patience: Duration,
    /// Whether all of `packs` have been asked for.
    is_sent: bool,
}

impl Leases {
    /// No download could move while this server stood still.
    fn excuse_pause(&self, pause: Duration) {
        for wanted in self.0.lock().iter().filter_map(Weak::upgrade) {
            wanted.lock().patience += pause;
        }
    }
}

impl Lease {
    pub(super) fn push(&self, extent: &Extent) {
        self.update(|wanted| {
            wanted.packs.push_back((extent.set, extent.pack, extent.pack_len));
            wanted.is_sent = false;
        });
    }

    /// Notes that the first chunk has been sent.
    pub(super) fn pop(&self) {
        self.update(|wanted| _ = wanted.packs.pop_front());
    }

    pub(super) fn clear(&self) {
        self.update(|wanted| wanted.packs.clear());
    }

    /// The sets of the chunks that have not been sent.
    pub(super) fn sets(&self) -> BTreeSet<SetId> {
        let mut sets = BTreeSet::new();
        self.update(|wanted| sets.extend(wanted.packs.iter().map(|&(set, ..)| set)));
        sets
    }

    pub(super) fn note_progress(&self, now: Moment, sent_bytes: u64) {
        let reading = Duration::from_secs(sent_bytes.min(BUFFERED_BYTES) / CRAWL_BYTES_PER_S);
        self.update(|wanted| (wanted.moved, wanted.patience) = (now, STALLED + reading));
    }

    fn update(&self, change: impl FnOnce(&mut Wanted)) {
        if let Some(wanted) = &self.0 {
            change(&mut wanted.lock());
        }
    }
}

impl Reader {
    /// The lease for a download of `bytes`. One that fits in the smallest copy is never fetched
    /// again, and needs none.
    pub(super) fn lease(&self, bytes: u64) -> Lease {
        if bytes <= self.read_ahead.copy_bytes().min(UNCOUNTED_PIECE_BYTES) as u64 {
            return Lease(None);
        }
        let (packs, now) = (VecDeque::new(), self.context.env.now());
        let wanted = Arc::new(Mutex::new(Wanted {
            packs,
            began: now,
            moved: now,
            patience: STALLED,
            is_sent: false,
        }));
        self.leases.0.lock().push(Arc::downgrade(&wanted));
        Lease(Some(wanted))
    }

    /// Asks for a lease without delay, for a download that will have bytes left to fetch once its answer
    /// has begun. This server may be paused at any time after that.
    pub(super) fn ask_at_once(&self, lease: &Lease) {
        self.ask_for_all(packs_of(lease.0.iter().cloned()));
    }

    /// The task that asks for new leases, and renews the others.
    pub(crate) async fn renew_leases(self: Arc<Self>) {
        let env = &self.context.env;
        let mut renewed = env.now();
        loop {
            let slept_at = env.now();
            env.tick(INTERVAL).await;
            if env.since(slept_at) > RENEWAL {
                self.leases.excuse_pause(env.since(slept_at));
            }
            let is_renewal = env.since(renewed) >= RENEWAL;
            if is_renewal {
                renewed = env.now();
            }
            self.ask_for_all(self.due_leases(is_renewal));
        }
    }

    fn ask_for_all(&self, packs: PacksBySet) {
        for (set, packs) in packs {
            self.ask_for_leases(set, packs.into_iter().collect());
        }
    }

    /// If there are too many, the downloads that have moved last come first.
    fn due_leases(&self, is_renewal: bool) -> PacksBySet {
        let env = &self.context.env;
        let mut all = self.leases.0.lock();
        all.retain(|wanted| wanted.strong_count() > 0);
        let mut downloads: Vec<_> = all.iter().filter_map(Weak::upgrade).collect();
        drop(all);
        downloads.retain(|wanted| {
            let wanted = wanted.lock();
            (is_renewal || !wanted.is_sent)
                && env.since(wanted.began) >= INTERVAL
                && env.since(wanted.moved) < wanted.patience
        });
        downloads.sort_by_cached_key(|wanted| env.since(wanted.lock().moved));
        packs_of(downloads)
    }

    /// Asks every server of a set, through one of them if it is another set.
    pub(crate) fn ask_for_leases(&self, set: SetId, packs: Vec<(PackId, u32)>) {
        let (context, identity) = (self.context.clone(), self.context.identity);
        let request = move || Request::Lease(packs.clone());
        if set == identity.set() {
            let ask = |server| drop(context.peers.call(server, Lane::Read, request()));
            return identity.servers().for_each(ask);
        }
        let mut asking = Box::pin(async move {
            let take = |reply| matches!(reply, Reply::Lease).then_some(());
            let contacts = context.peers.contacts(set, None, None);
            let asked = context.peers.ask_any(contacts, (Lane::Read, request), INTERVAL, take);
            context.env.timeout(RENEWAL, asked).await;
        });
        // The request must leave before the download's own, whenever the task gets to run.
        if (&mut asking).now_or_never().is_none() {
            self.context.env.spawn(asking);
        }
    }
}

/// As many of these downloads' packs as one request can name. They count as asked for.
fn packs_of(downloads: impl IntoIterator<Item = Arc<Mutex<Wanted>>>) -> PacksBySet {
    let (mut due, mut count) = (BTreeMap::<_, BTreeMap<_, _>>::new(), 0);
    for wanted in downloads {
        let mut wanted = wanted.lock();
        wanted.is_sent = true;
        for &(set, pack, len) in wanted.packs.iter().take(MAX_LEASED_PACKS - count) {
            count += usize::from(due.entry(set).or_default().insert(pack, len).is_none());
        }
    }
    due
}
