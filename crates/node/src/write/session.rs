//! The gateway's side of its sessions: numbering batches, and releasing those that it is done with.
//!
//! A gateway always has a *resident* session, in its own set. It has a *guest* session in another
//! set only while it is writing there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_consensus::order::Order;
use shardwright_core::flaws;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{BatchId, Place, SessionId, SetId};
use shardwright_core::model::record::{Record, Write};
use shardwright_core::model::session::{Digest, Release};
use shardwright_core::model::stored::Format;
use shardwright_core::policy::room::Purpose;
use shardwright_runtime::context::Context;
use shardwright_runtime::watch::Watch;

/// How often to check that the session is still open, and whether a release must be sent.
const INTERVAL: Duration = Duration::from_millis(250);
/// A guest session is closed after this many intervals without a batch.
const GUEST_IDLE: u32 = 8;
/// In a set that is leaving, a resident session with an open batch changes once in this many intervals.
const SIGN_OF_LIFE: u32 = 8;

/// A guest session that is being opened: `None` until that is decided, and `Some(None)` if it
/// failed.
type Opening = Arc<Watch<Option<Option<Arc<Session>>>>>;

pub(super) struct Sessions {
    context: Arc<Context>,
    order: Order,
    resident: Watch<Option<Arc<Session>>>,
    guests: Mutex<BTreeMap<SetId, Opening>>,
}

struct Session {
    set: SetId,
    id: SessionId,
    batches: Mutex<Batches>,
}

#[derive(Default)]
struct Batches {
    next: u64,
    open: BTreeSet<u64>,
    /// The session is closed, or about to be, and gives out no more tickets.
    is_over: bool,
}

/// The right to one batch id. Dropping it releases the id: its outcome may then be forgotten, and
/// if it has not been applied by the time the release is, it never will be.
pub(super) struct Ticket {
    pub(super) set: SetId,
    pub(super) id: BatchId,
    /// When it was given out. A resumed machine may repeat its random numbers, but not this.
    moment: u64,
    session: Arc<Session>,
}

impl Sessions {
    pub(super) fn start(context: &Arc<Context>, order: &Order) -> Arc<Sessions> {
        let order = order.clone();
        let resident = Watch::new(None);
        let guests = Mutex::default();
        let sessions = Arc::new(Sessions { context: context.clone(), order, resident, guests });
        context.env.spawn(sessions.clone().keep_resident_session());
        sessions
    }

    pub(super) async fn ready(&self) {
        self.resident.wait(Clone::clone).await;
    }

    /// A ticket for a batch in a set, or `None` if no session can be opened there just now. From
    /// level 13 on, its packs are interleaved by this `unit`, unless that is 0.
    pub(super) async fn ticket(self: &Arc<Self>, set: SetId, unit: u64) -> Option<Ticket> {
        let resident = self
            .resident
            .wait(|resident| resident.clone().filter(|resident| !resident.batches.lock().is_over))
            .await;
        if set == resident.set {
            return resident.ticket(&self.context, unit);
        }
        let opening = self
            .guests
            .lock()
            .entry(set)
            .or_insert_with(|| {
                let opening = Arc::new(Watch::new(None));
                self.context.env.spawn(self.clone().run_guest_session(set, opening.clone()));
                opening
            })
            .clone();
        opening.wait(Clone::clone).await?.ticket(&self.context, unit)
    }

    /// Ends a guest session that its set has closed, so that later batches use a new one.
    pub(super) fn guest_is_fenced(&self, set: SetId, id: SessionId) {
        let guest = self.guests.lock().get(&set).and_then(|opening| opening.get().flatten());
        if let Some(guest) = guest.filter(|guest| guest.id == id) {
            guest.batches.lock().is_over = true;
        }
    }

    async fn keep_resident_session(self: Arc<Self>) {
        loop {
            match self.open(self.context.identity.set()).await {
                Some(resident) => {
                    self.resident.set(Some(resident.clone()));
                    self.release_until_closed(&resident).await;
                    resident.batches.lock().is_over = true;
                    self.resident.set(None);
                }
                None => self.context.env.sleep(INTERVAL).await,
            }
        }
    }

    async fn open(&self, set: SetId) -> Option<Arc<Session>> {
        let server = self.context.identity.me;
        let nonce = self.context.env.random();
        let seen = self.order.current().await.applied;
        match self.order.propose(Record::OpenSession { set, server, nonce, seen }).await {
            Effect::Opened(id) => {
                // A session's id is a Raft index, which a diverged history may give out too. With a
                // random first number, the packs of the two are still never taken for each other.
                let batches = Batches { next: nonce >> 32, ..Batches::default() };
                Some(Arc::new(Session { set, id, batches: Mutex::new(batches) }))
            }
            _ => None,
        }
    }

    /// Each batch's record releases the earlier batches. This releases the last ones, when no new
    /// batch follows. It returns when the session has been closed.
    async fn release_until_closed(&self, resident: &Session) {
        let mut before = Release::default();
        for interval in (0..SIGN_OF_LIFE).cycle() {
            self.context.env.tick(INTERVAL).await;
            let set_view = self.order.set_view();
            if interval == 0 && set_view.catalog.is_leaving(resident.set) {
                // Use up a batch number, as a guest does, so that the drain waits for the open ones.
                let mut batches = resident.batches.lock();
                batches.next += u64::from(!batches.open.is_empty());
            }
            let release = resident.release();
            if set_view.is_closed(resident.id) || resident.batches.lock().is_over {
                return;
            }
            let replicated = set_view.set.sessions.get(&resident.id);
            if replicated.is_some_and(|open| !open.released().includes(&before)) {
                self.order.propose_once(Record::Release(
                    resident.set,
                    resident.id,
                    release.clone(),
                ));
            }
            before = release;
        }
    }

    /// Opens a guest session, and closes it when it is idle. Closing releases its last batches too.
    async fn run_guest_session(self: Arc<Self>, set: SetId, opening: Opening) {
        let guest = self.open(set).await;
        opening.set(Some(guest.clone()));
        if let Some(guest) = &guest {
            tracing::debug!(%set, "writing to another set, as a guest");
            self.wait_until_idle(guest).await;
        }
        self.guests.lock().remove(&set);
        if let Some(guest) = guest {
            self.order.propose(Record::CloseSession(set, guest.id)).await;
        }
    }

    /// Returns when a guest session is idle or closed.
    async fn wait_until_idle(&self, guest: &Arc<Session>) {
        let resident = self.resident.wait(Clone::clone).await;
        let mut next = 0;
        let mut quiet = 0;
        for interval in 1u32.. {
            self.context.env.sleep(INTERVAL).await;
            let is_evicted = resident.batches.lock().is_over;
            let mut batches = guest.batches.lock();
            quiet = if std::mem::replace(&mut next, batches.next) == next { quiet + 1 } else { 0 };
            batches.is_over |= is_evicted || quiet >= GUEST_IDLE && batches.open.is_empty();
            if batches.is_over {
                return;
            }
            if interval % GUEST_IDLE == 0 && !batches.open.is_empty() {
                // The open batches may all be long uploads, which propose nothing until they end. Use up
                // a batch number, so that the other set sees the session change and does not fence it.
                batches.next += 1;
                next = batches.next;
                drop(batches);
                self.order.propose_once(Record::Release(guest.set, guest.id, guest.release()));
            }
        }
    }
}

impl Session {
    fn ticket(self: Arc<Self>, context: &Context, unit: u64) -> Option<Ticket> {
        let Context { env, identity, peers, .. } = context;
        let moment = env.now().as_nanos() as u64 ^ env.wall_ms();
        let absent = (peers.level() >= Format::V13).then(|| self.absent(context));
        let mut batches = self.batches.lock();
        // That takes 10^11 batches, after which the numbers of a new session are a byte shorter.
        batches.is_over |= batches.next >= 2 * BatchId::ARRANGED;
        let mark = if absent.is_some() { BatchId::ARRANGED } else { 0 };
        let sequence = (!batches.is_over).then_some(batches.next | mark)?;
        let mut id = BatchId { session: self.id, sequence };
        id.sequence += gap(moment, id.max_gap(), identity.shape.servers() as u64);
        let id = absent.map_or(id, |absent| id.arranged(identity.shape, &absent, unit));
        batches.next = id.sequence + 1;
        batches.open.insert(id.sequence);
        Some(Ticket { set: self.set, id, moment, session: self.clone() })
    }

    /// The servers that a pack would not be sent to. A guest knows of none.
    fn absent(&self, Context { identity, peers, .. }: &Context) -> Vec<Place> {
        if self.set != identity.set() {
            return Vec::new();
        }
        peers.set_health().dispersal(Purpose::Write, 0, true).left_out().collect()
    }

    fn release(&self) -> Release {
        let batches = self.batches.lock();
        Release { below: batches.next, except: batches.open.iter().copied().collect() }
    }
}

/// How many numbers to skip before a batch's own.
///
/// A machine that is resumed from a snapshot cannot tell at once, and its later self has used the
/// numbers that come next. The voters and the holders of those packs would refuse its batches. But a
/// holder that has missed such a pack cannot know better, and would keep a wrong share until it is
/// audited. A gap is a multiple of the set's size, so that the rows of the code still rotate.
fn gap(moment: u64, max_gap: u64, servers: u64) -> u64 {
    if flaws::closes_gaps() { 0 } else { moment % (max_gap / servers) * servers }
}

impl Ticket {
    pub(super) fn digest(&self, writes: &[Write]) -> Digest {
        Digest::of(self.moment, &writes)
    }

    pub(super) fn release(&self) -> Release {
        self.session.release()
    }

    /// A test of whether the batch may still commit: its ticket is held, and its session goes on.
    pub(super) fn may_commit(&self) -> impl Fn() -> bool + use<> {
        let (session, sequence) = (self.session.clone(), self.id.sequence);
        move || {
            let batches = session.batches.lock();
            !batches.is_over && batches.open.contains(&sequence)
        }
    }

    /// Marks the session as closed after this batch was fenced, so that later batches use a new
    /// one.
    pub(super) fn fenced(&self) {
        self.session.batches.lock().is_over = true;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let was_open = self.session.batches.lock().open.remove(&self.id.sequence);
        assert!(was_open, "a batch id has one ticket, and is open until that is dropped");
    }
}
