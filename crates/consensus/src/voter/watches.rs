//! Which servers want to hear of a put to which keys, for their waiting reads.
//!
//! A server registers its keys with one voter: its relay, or itself if it votes. It then learns of
//! puts by a long poll. So a put is announced only to the servers that wait for it.
//!
//! A registration is soft state. It lasts as long as its server keeps polling, and a voter may drop
//! it at any time. But it never survives a put that went unannounced: requests are numbered, and
//! any that is out of sequence or for an unknown registration is refused. The server then registers
//! afresh, and reads all its keys again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::Op;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Moment;
use shardwright_runtime::rpc::message::{
    KeyHash, MAX_WATCHED_KEYS, Notice, POLL_HOLD, Reply, WatchAction, WatchReply, WatchRequest,
};
use shardwright_runtime::rpc::peers::Responder;
use tokio::sync::Notify;

use super::shared::Shared;

/// After a follower has asked for it, the leader tells it of each commit at once for this long.
pub(super) const COMMIT_LEASE: Duration = Duration::from_secs(2);
/// A registration is dropped if its server has not been heard from for this long.
const REGISTRATION_LEASE: Duration = Duration::from_secs(5);
/// How often polls and registrations are checked for having expired.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Watches {
    shared: Arc<Shared>,
    table: Mutex<Table>,
    changed: Notify,
}

#[derive(Default)]
struct Table {
    /// One lookup here finds all the servers that watch a key.
    watchers: BTreeSet<(KeyHash, ServerId)>,
    registrations: BTreeMap<ServerId, Registration>,
}

struct Registration {
    id: u64,
    key_count: usize,
    next_update: u64,
    next_poll: u64,
    /// The watched keys that have been put, and that the server has not been told of yet.
    written: BTreeSet<KeyHash>,
    poll: Option<Responder>,
    /// When the registration began, or its latest poll arrived.
    polled_at: Moment,
}

impl Watches {
    pub(super) fn new(shared: &Arc<Shared>) -> Arc<Watches> {
        Arc::new(Watches {
            shared: shared.clone(),
            table: Mutex::default(),
            changed: Notify::new(),
        })
    }

    /// Adds the keys that these writes have put to `puts`, unless nobody watches any key. A watch
    /// that begins later loses nothing, since its reader's next read sees all that is committed.
    pub(super) fn collect(&self, writes: &[Op], puts: &mut Vec<KeyHash>) {
        if !writes.is_empty() && !self.table.lock().watchers.is_empty() {
            puts.extend(writes.iter().filter_map(|write| match write {
                Op::Put { key, .. } | Op::DeleteVersion { key, was_latest: true, .. } => {
                    Some(KeyHash::of(key))
                }
                _ => None,
            }));
        }
    }

    /// Tells the servers that watch these keys. The state with the puts must have been published.
    pub(super) fn announce(&self, puts: Vec<KeyHash>) {
        let Table { watchers, registrations } = &mut *self.table.lock();
        for key in puts {
            for (_, server) in watchers.range((key, ServerId(0))..=(key, ServerId(u16::MAX))) {
                let registration = registrations.get_mut(server).expect("a watcher is registered");
                registration.written.insert(key);
                self.changed.notify_one();
            }
        }
    }

    /// Drops every registration, because a snapshot has brought puts whose keys this voter does not
    /// know.
    pub(super) fn drop_all(&self) {
        if Flaw::WatchThroughSnapshot.is_planted() {
            return;
        }
        let registrations = std::mem::take(&mut *self.table.lock()).registrations;
        let polls = registrations.into_values().filter_map(|registration| registration.poll);
        polls.for_each(|poll| poll.reply(Reply::Refused));
    }
}

impl Table {
    fn remove(&mut self, server: ServerId) {
        if self.registrations.remove(&server).is_some_and(|removed| removed.key_count > 0) {
            self.watchers.retain(|&(_, watcher)| watcher != server);
        }
    }

    fn begin(&mut self, server: ServerId, id: u64, now: Moment) {
        self.remove(server);
        let registration = Registration {
            id,
            key_count: 0,
            next_update: 0,
            next_poll: 0,
            written: BTreeSet::new(),
            poll: None,
            polled_at: now,
        };
        self.registrations.insert(server, registration);
    }
}

impl Watches {
    pub(super) fn serve(&self, request: WatchRequest, responder: Responder) {
        let WatchRequest { registration: id, sequence, action } = request;
        let server = responder.asker;
        let now = self.shared.context.env.now();
        let mut table = self.table.lock();
        if table.registrations.get(&server).is_none_or(|known| known.id != id) {
            if sequence > 0 || matches!(action, WatchAction::Poll) {
                return responder.reply(Reply::Refused);
            }
            table.begin(server, id, now);
        }
        let Table { watchers, registrations } = &mut *table;
        let registration = registrations.get_mut(&server).expect("it was found or begun above");
        match action {
            WatchAction::Update { add, remove } if sequence == registration.next_update => {
                registration.next_update += 1;
                for key in remove {
                    registration.key_count -= usize::from(watchers.remove(&(key, server)));
                    registration.written.remove(&key);
                }
                if registration.key_count + add.len() > MAX_WATCHED_KEYS {
                    return responder.reply(Reply::Refused);
                }
                for key in add {
                    registration.key_count += usize::from(watchers.insert((key, server)));
                }
                responder.reply(self.watch_reply(Vec::new()));
            }
            WatchAction::Poll if sequence == registration.next_poll => {
                registration.next_poll += 1;
                registration.polled_at = now;
                registration.poll = Some(responder);
            }
            _ => return responder.reply(Reply::Refused),
        }
        if sequence == 0 || !registration.written.is_empty() {
            self.changed.notify_one();
        }
    }

    fn watch_reply(&self, written: Vec<KeyHash>) -> Reply {
        let catalog_changed_at = self.shared.peek_catalog(|catalog| catalog.changed_at);
        Reply::Watch(WatchReply { written, catalog_changed_at })
    }

    /// Answers the polls that are due, and drops the registrations that have lapsed. Returns
    /// whether any are left.
    fn answer_polls(&self) -> bool {
        let now = self.shared.context.env.now();
        let mut lapsed = Vec::new();
        let mut table = self.table.lock();
        for (&server, registration) in &mut table.registrations {
            let waited = now.saturating_sub(registration.polled_at);
            let is_due = waited >= POLL_HOLD || !registration.written.is_empty();
            if let Some(poll) = registration.poll.take_if(|_| is_due) {
                let written = std::mem::take(&mut registration.written);
                poll.reply(self.watch_reply(Vec::from_iter(written)));
            }
            if waited >= REGISTRATION_LEASE {
                lapsed.push(server);
            }
        }
        lapsed.into_iter().for_each(|server| table.remove(server));
        !table.registrations.is_empty()
    }

    /// A follower normally learns of a commit with the next entries, which may be 20 to 40 ms
    /// later. This asks each leader in turn to send a notice at once.
    async fn keep_asking_for_commits(&self) {
        loop {
            let (leader, deposed) = self.shared.await_leader().await;
            self.shared.context.peers.notify(leader, Notice::WantCommits);
            self.shared.context.env.timeout(COMMIT_LEASE / 2, deposed).await;
        }
    }

    /// Answers polls as they fall due. It does nothing while no server is registered.
    pub(super) async fn run(self: Arc<Self>) {
        let changed = &self.changed;
        loop {
            changed.notified().await;
            let answer = async {
                while self.answer_polls() {
                    self.shared.context.env.timeout(CHECK_INTERVAL, changed.notified()).await;
                }
            };
            tokio::select! {
                biased;
                () = answer => {}
                () = self.keep_asking_for_commits() => {}
            }
        }
    }
}
