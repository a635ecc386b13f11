//! Catching up a server that the log no longer reaches.
//!
//! Raft only makes the offer. The follower then pulls the rows of one of the leader's states, a
//! page at a time, into a staged index, so neither side holds a snapshot in memory and writes go
//! on. Meanwhile the leader keeps the log from that state on, or the follower might never finish.
//! A page that makes no sense ends the transfer, and the next offer begins another.
//!
//! The follower keeps its old index until the new one is whole. If there is no room for both, it
//! drops what it has pulled, says that it is waiting, and begins again with a newer state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use raft::eraftpb::Message;
use shardwright_api::RoomFor;
use shardwright_core::ids::ServerId;
use shardwright_core::index::{IndexError, Row, Staged};
use shardwright_core::membership::server_of;
use shardwright_core::query::State;
use shardwright_core::recovery::lineage::Lineage;
use shardwright_core::recovery::startup::should_retire;
use shardwright_core::snapshot::Incoming;
use shardwright_host::{Lane, Moment};
use shardwright_store::Base;

use super::driver::Event;
use super::{Voter, wire};
use crate::context::Stop;
use crate::message::{Reply, Request};
use crate::peers::Responder;

const PAGE_WAIT: Duration = Duration::from_secs(1);
const PAGE_ATTEMPTS: u32 = 4;
/// How long a server that has no room for a snapshot waits before it tries again.
const ROOM_WAIT: Duration = Duration::from_secs(2);
/// How long it waits before it gives up its own index for the snapshot's sake.
const ROOM_PATIENCE: Duration = Duration::from_secs(10);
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

struct Page {
    /// The Raft index of the state that it is from.
    applied: u64,
    /// About how much room the whole snapshot needs.
    needed_bytes: u64,
    rows: Vec<Row>,
}

/// Why a snapshot has not arrived.
enum Failure {
    NoRoom {
        needed_bytes: u64,
    },
    /// The leader will offer it again.
    Other,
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
        let (state, bytes) = (transfer.state.clone(), self.index.stored_bytes());
        self.context.host.spawn_blocking(Box::new(move || {
            match state.snapshot_rows(&from, context.settings.snapshot_page_bytes as usize) {
                Ok(rows) => {
                    responder.reply(Reply::Snapshot { applied: state.head.applied, bytes, rows })
                }
                Err(error) => context.stop(error.into()),
            }
        }));
    }
}

/// Takes up a leader's offer, and tells the driver how that went.
pub(super) fn fetch(voter: &Arc<Voter>, offer: Message) {
    let voter = voter.clone();
    voter.context.host.clone().spawn(async move {
        let (mut wait, began) = (None, voter.context.host.now());
        let fetched = loop {
            match pull(&voter, offer.clone()).await {
                Ok(fetched) => break Some(fetched),
                Err(Failure::Other) => break None,
                Err(Failure::NoRoom { needed_bytes }) => {
                    wait.get_or_insert_with(|| {
                        tracing::warn!(needed_bytes, "there is no room for a snapshot");
                        voter.context.room_waits.begin(RoomFor::Snapshot)
                    });
                    voter.context.host.sleep(ROOM_WAIT).await;
                    if voter.term() > offer.term || voter.state().head.applied >= offer.index {
                        break None;
                    }
                    if voter.context.host.since(began) >= ROOM_PATIENCE {
                        let cramped = voter.clone();
                        let made =
                            voter.context.host.blocking(move || make_room(&cramped, needed_bytes));
                        made.await.unwrap_or_else(|stop| voter.context.stop(stop));
                    }
                }
            }
        };
        drop(wait);
        voter.tell(Event::Fetched(fetched.map(Box::new))).await;
    });
}

/// A voter that has been left behind cannot apply the deletes that would shrink its index. If only that
/// index is in the way of a snapshot, the voter rejoins, and then removes it. Nothing is lost by that:
/// the other voters commit the rejoin record without this one, and so hold all that came before it.
///
/// Until it is seated again it counts as one of the F failures, by its own choice. So voters do this
/// one at a time, the lowest id first, and only while every other voter is running and seated.
fn make_room(voter: &Voter, needed_bytes: u64) -> Result<(), Stop> {
    let (context, seat) = (&voter.context, voter.context.seat);
    let seated_peers = context.peers.seated_peers();
    if context.disk.space()?.free_bytes < needed_bytes && should_retire(seat.shape, seated_peers) {
        voter.index.remove_replaced()?;
    }
    let is_stranded =
        |peer| context.peers.report_of(peer).0.status.waits_for_room == Some(RoomFor::Snapshot);
    let is_our_turn = seated_peers == seat.shape.servers() - 1
        && !seat.peers().any(|peer| peer < seat.me && is_stranded(peer));
    let free_bytes = context.disk.space()?.free_bytes;
    let would_fit = (free_bytes + 1..=free_bytes + voter.disk_bytes()).contains(&needed_bytes);
    if is_our_turn && would_fit && voter.state().head.applied > 0 {
        return Err(Stop::Restart("its outdated index leaves no room for a snapshot".into()));
    }
    Ok(())
}

async fn pull(voter: &Voter, mut offer: Message) -> Result<Fetched, Failure> {
    let (host, index) = (&voter.context.host, voter.index.clone());
    let sender = server_of(offer.from);
    let transfer = host.random();
    let mut incoming = Incoming::new(voter.context.seat.shape);
    let mut staged = host.blocking(move || index.stage()).await.map_err(warn)?;
    let head = loop {
        let from = incoming.next_key();
        let page = ask(voter, sender, transfer, &from).await.ok_or(Failure::Other)?;
        let disk = voter.context.disk.clone();
        let stored = host.blocking(move || {
            let Page { applied, needed_bytes, rows } = page;
            // Filling the disk to find out would load the leader, and leave this server's log no room.
            if from.is_empty() && disk.space().is_ok_and(|space| space.free_bytes < needed_bytes) {
                return Err(Failure::NoRoom { needed_bytes });
            }
            let refuse = |why: &_| tracing::warn!(%sender, "a snapshot was refused: {why}");
            let head =
                incoming.check(applied, &rows).inspect_err(refuse).or(Err(Failure::Other))?;
            let failed = |error| match error {
                IndexError::Full => Failure::NoRoom { needed_bytes },
                error => warn(error),
            };
            staged.extend(rows).map_err(failed)?;
            if head.is_some() {
                staged.finish().map_err(failed)?;
            }
            Ok((incoming, staged, head))
        });
        let head;
        (incoming, staged, head) = stored.await?;
        if let Some(head) = head {
            break head;
        }
    };
    // The sender may have been deposed since its offer, and have applied a later leader's entries.
    if head.term > offer.term {
        return Err(Failure::Other);
    }
    let base = Base { index: head.applied, term: head.term };
    offer.set_snapshot(wire::snapshot(base, &head.membership));
    Ok(Fetched { message: offer, history: head.lineage, staged })
}

async fn ask(voter: &Voter, leader: ServerId, transfer: u64, from: &Bytes) -> Option<Page> {
    for attempt in 1..=PAGE_ATTEMPTS {
        let request = Request::Snapshot { transfer, from: from.clone() };
        let reply = voter.context.peers.call(leader, Lane::Background, request);
        match voter.context.host.timeout(PAGE_WAIT * attempt, reply).await {
            Some(Reply::Snapshot { applied, bytes, rows }) => {
                return Some(Page { applied, needed_bytes: bytes, rows });
            }
            None if voter.leader() == Some(leader) => {}
            _ => break,
        }
    }
    None
}

fn warn(error: IndexError) -> Failure {
    tracing::warn!("a snapshot could not be stored: {error}");
    Failure::Other
}
