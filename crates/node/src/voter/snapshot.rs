//! Catching up a server that the log no longer reaches.
//!
//! Raft only makes the offer. The follower then pulls the rows of one of the leader's states, a
//! page at a time, into a staged index, so neither side holds a snapshot in memory and writes go
//! on. Meanwhile the leader keeps the log from that state on, or the follower might never finish.
//! A page that makes no sense ends the transfer, and the next offer begins another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raft::eraftpb::Message;
use shardwright_core::ids::ServerId;
use shardwright_core::index::{Row, Staged};
use shardwright_core::membership::server_of;
use shardwright_core::query::State;
use shardwright_core::recovery::lineage::Lineage;
use shardwright_core::snapshot::Incoming;
use shardwright_host::{Lane, Moment};
use shardwright_store::Base;

use super::driver::Event;
use super::{Voter, wire};
use crate::message::{Reply, Request};
use crate::peers::Responder;

const PAGE_WAIT: Duration = Duration::from_secs(1);
const PAGE_ATTEMPTS: u32 = 4;
/// How long after its last page a transfer is remembered: time to install it and ask for the log.
const LINGER: Duration = Duration::from_secs(15);

/// The snapshots that this server is sending: at most one to each peer.
#[derive(Default)]
pub(super) struct Transfers(Mutex<BTreeMap<ServerId, Transfer>>);

struct Transfer {
    id: u64,
    state: State,
    used: Moment,
}

impl Transfers {
    /// The index of the oldest state that is being sent.
    pub(super) fn oldest(&self, now: Moment) -> Option<u64> {
        let mut transfers = self.0.lock();
        transfers.retain(|_, transfer| now < transfer.used + LINGER);
        transfers.values().map(|transfer| transfer.state.head.applied).min()
    }
}

/// A snapshot that has arrived, and the message with which to show it to Raft.
pub(super) struct Fetched {
    pub(super) message: Message,
    pub(super) history: Lineage,
    pub(super) staged: Box<dyn Staged>,
}

impl Voter {
    pub(crate) fn serve_snapshot(&self, id: u64, from: Bytes, responder: Responder) {
        let (context, mut transfers) = (self.context.clone(), self.transfers.0.lock());
        let now = context.host.now();
        if from.is_empty() && transfers.get(&responder.asker).is_none_or(|known| known.id != id) {
            transfers.insert(responder.asker, Transfer { id, state: self.state(), used: now });
        }
        let Some(transfer) = transfers.get_mut(&responder.asker).filter(|known| known.id == id)
        else {
            return responder.reply(Reply::Refused);
        };
        transfer.used = now;
        let state = transfer.state.clone();
        self.context.host.spawn_blocking(Box::new(move || {
            match state.snapshot_rows(&from, context.settings.snapshot_page_bytes as usize) {
                Ok(rows) => responder.reply(Reply::Snapshot { applied: state.head.applied, rows }),
                Err(error) => context.stop(error.into()),
            }
        }));
    }
}

/// Takes up a leader's offer, and tells the driver how that went.
pub(super) fn fetch(voter: &Arc<Voter>, offer: Message) {
    let voter = voter.clone();
    voter.context.host.clone().spawn(async move {
        let fetched = pull(&voter, offer).await;
        voter.tell(Event::Fetched(fetched.map(Box::new))).await;
    });
}

async fn pull(voter: &Voter, mut offer: Message) -> Option<Fetched> {
    let (host, index) = (&voter.context.host, voter.index.clone());
    let sender = server_of(offer.from);
    let transfer = host.random();
    let mut incoming = Incoming::new(voter.context.seat.shape);
    let mut staged = host.blocking(move || index.stage()).await.inspect_err(warn).ok()?;
    let head = loop {
        let (applied, page) = ask(voter, sender, transfer, &incoming.next_key()).await?;
        let stored = host.blocking(move || {
            let refuse = |why: &_| tracing::warn!(%sender, "a snapshot was refused: {why}");
            let head = incoming.check(applied, &page).inspect_err(refuse).ok()?;
            staged.extend(page).inspect_err(warn).ok()?;
            Some((incoming, staged, head))
        });
        let head;
        (incoming, staged, head) = stored.await?;
        if let Some(head) = head {
            break head;
        }
    };
    // The sender may have been deposed since its offer, and have applied a later leader's entries.
    (head.term <= offer.term).then(|| {
        let base = Base { index: head.applied, term: head.term };
        offer.set_snapshot(wire::snapshot(base, &head.membership));
        Fetched { message: offer, history: head.lineage, staged }
    })
}

async fn ask(
    voter: &Voter,
    leader: ServerId,
    transfer: u64,
    from: &Bytes,
) -> Option<(u64, Vec<Row>)> {
    for attempt in 1..=PAGE_ATTEMPTS {
        let request = Request::Snapshot { transfer, from: from.clone() };
        let reply = voter.context.peers.call(leader, Lane::Background, request);
        match voter.context.host.timeout(PAGE_WAIT * attempt, reply).await {
            Some(Reply::Snapshot { applied, rows }) => return Some((applied, rows)),
            None if voter.leader() == Some(leader) => {}
            _ => break,
        }
    }
    None
}

fn warn(error: &impl std::fmt::Display) {
    tracing::warn!("a snapshot could not be stored: {error}");
}
