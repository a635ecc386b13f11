//! Which uploads are arriving for which keys, as their gateways have told this voter.
//!
//! A key's uploads are announced to F+1 voters, so one of those is sound. An entry lapses unless its
//! gateway renews it, so a voter that restarts or loses a message is right again a second later.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::checksum;
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Env, Lane, Moment};
use shardwright_runtime::rpc::message::{Flow, Reply, STREAM_HOLD, StreamId, StreamKey};
use shardwright_runtime::rpc::peers::{Peers, Responder};
use tokio::sync::Notify;

/// How often a gateway announces an upload.
pub(super) const RENEWAL: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_millis(2500);
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
const MAX_KEYS: usize = 65_536;
const MAX_UPLOADS_OF_KEY: usize = 8;

/// The voters that are told of a key's uploads, in the order in which to ask them.
pub(super) fn keepers(peers: &Peers, key: &StreamKey) -> Vec<ServerId> {
    let mut voters = Vec::from_iter(peers.voters().servers());
    let count = voters.len();
    voters.rotate_left(checksum(key.key.key.as_bytes()) as usize % count);
    voters.truncate(count / 2 + 1);
    voters
}

/// The lane to a voter on which a small message waits least.
pub(super) fn lane(peers: &Peers) -> Lane {
    if peers.is_voter() { Lane::Order } else { Lane::Read }
}

pub(crate) struct Directory {
    env: Env,
    keys: Mutex<BTreeMap<StreamKey, Entry>>,
    used: Notify,
}

#[derive(Default)]
struct Entry {
    /// In the order in which they were first announced.
    uploads: Vec<Listed>,
    /// The servers that know the present list, and wait for it to change.
    polls: BTreeMap<ServerId, (Moment, Responder)>,
}

struct Listed {
    id: StreamId,
    flow: Flow,
    renewed_at: Moment,
}

impl Entry {
    /// The uploads, with the likeliest to commit first: the oldest that has not stalled.
    fn list(&self) -> Vec<StreamId> {
        let with = |flow| self.uploads.iter().filter(move |it| it.flow == flow).map(|it| it.id);
        with(Flow::Arriving).chain(with(Flow::Stalled)).collect()
    }

    /// Changes the uploads, and answers the polls that have news or have waited long enough.
    fn update(&mut self, now: Moment, change: impl FnOnce(&mut Vec<Listed>)) {
        let before = self.list();
        change(&mut self.uploads);
        self.uploads.retain(|it| it.flow != Flow::Over && now < it.renewed_at + LEASE);
        let list = self.list();
        let due =
            self.polls.extract_if(.., |_, (at, _)| list != before || now >= *at + STREAM_HOLD);
        due.for_each(|(_, (_, poll))| poll.reply(Reply::FindStreams(list.clone())));
    }
}

impl Directory {
    pub(super) fn start(env: &Env) -> Arc<Directory> {
        let directory =
            Arc::new(Directory { env: env.clone(), keys: Mutex::default(), used: Notify::new() });
        env.spawn(directory.clone().sweep());
        directory
    }

    /// Gives `work` a key's entry, or `None` if there is no room for it.
    fn with_entry(&self, key: StreamKey, work: impl FnOnce(Option<&mut Entry>)) {
        let mut keys = self.keys.lock();
        let fits = keys.len() < MAX_KEYS || keys.contains_key(&key);
        work(fits.then(|| keys.entry(key).or_default()));
        self.used.notify_one();
    }

    pub(crate) fn note(&self, key: StreamKey, id: StreamId, flow: Flow) {
        let now = self.env.now();
        let listed = Listed { id, flow, renewed_at: now };
        let enter = |uploads: &mut Vec<Listed>| match uploads.iter().position(|it| it.id == id) {
            Some(at) => uploads[at] = listed,
            None if uploads.len() < MAX_UPLOADS_OF_KEY => uploads.push(listed),
            None => {}
        };
        self.with_entry(key, |entry| _ = entry.map(|entry| entry.update(now, enter)));
    }

    /// Answers with a key's uploads, once they are not those that the asker has `known`.
    pub(crate) fn find(&self, key: StreamKey, known: Option<Vec<StreamId>>, responder: Responder) {
        let now = self.env.now();
        self.with_entry(key, |entry| {
            let Some(entry) = entry else { return responder.reply(Reply::Busy) };
            let list = entry.list();
            let due = match known.as_ref() == Some(&list) {
                true => entry.polls.insert(responder.asker, (now, responder)).map(|(_, it)| it),
                false => Some(responder),
            };
            due.into_iter().for_each(|poll| poll.reply(Reply::FindStreams(list.clone())));
        });
    }

    /// Drops what has lapsed. It does nothing while the directory is empty.
    async fn sweep(self: Arc<Self>) {
        loop {
            while self.keys.lock().is_empty() {
                self.used.notified().await;
            }
            self.env.sleep(SWEEP_INTERVAL).await;
            let now = self.env.now();
            self.keys.lock().retain(|_, entry| {
                entry.update(now, |_| ());
                !entry.uploads.is_empty() || !entry.polls.is_empty()
            });
        }
    }
}
