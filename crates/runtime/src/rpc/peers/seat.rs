//! Which set votes, as far as this server knows, and whether it votes itself.
//!
//! Whoever hears a newer [`Seat`] believes it, and whoever hears an older one answers with its own. So
//! does a server that is taken for a voter and is none. Its former peers would otherwise take its
//! silence for a failure, and might go on without the hand-over that it has acknowledged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::numbering::Span;
use shardwright_core::model::seat::Seat;
use shardwright_env::Lane;

use super::Peers;
use crate::rpc::message::{Body, Notice, Reply, Request, Signpost};
use crate::watch::Watch;

pub(super) struct Seating {
    signpost: Watch<Arc<Signpost>>,
    /// The set whose addresses the configuration gives as the voters'.
    pub(super) configured: SetId,
    /// Whether this server has ever been given a Raft log. Every change is made under this lock.
    has_log: Mutex<bool>,
    is_voter: AtomicBool,
    /// The role has moved, and this server's set does not have it.
    is_bystander: AtomicBool,
    is_heir: AtomicBool,
}

impl Seating {
    pub(super) fn new(own: SetId, configured: Signpost) -> Seating {
        let (seat, has_log) = (configured.seat, own == SetId::FIRST);
        let seating = Seating {
            configured: seat.set,
            signpost: Watch::new(Arc::new(configured)),
            has_log: Mutex::new(has_log),
            is_voter: false.into(),
            is_bystander: false.into(),
            is_heir: false.into(),
        };
        seating.derive(own, seat, has_log);
        seating
    }

    fn derive(&self, own: SetId, seat: Seat, has_log: bool) {
        self.is_voter.store(has_log && seat.lets_vote(own), Ordering::SeqCst);
        self.is_bystander.store(seat.set != SetId::FIRST && !seat.lets_vote(own), Ordering::SeqCst);
    }

    pub(super) fn is_voter(&self) -> bool {
        self.is_voter.load(Ordering::SeqCst)
    }
}

impl Peers {
    /// Whether this server runs Raft.
    pub fn is_voter(&self) -> bool {
        self.seating.is_voter()
    }

    /// Whether it does, or is preparing to.
    pub(super) fn is_voter_or_heir(&self) -> bool {
        self.is_voter() || self.seating.is_heir.load(Ordering::SeqCst)
    }

    /// The newest seat that this server has heard of.
    pub fn seat(&self) -> Seat {
        self.seating.signpost.peek(|signpost| signpost.seat)
    }

    /// The same, with the way there.
    pub fn signpost(&self) -> Arc<Signpost> {
        self.seating.signpost.get()
    }

    /// The voters that this server turns to, or is one of. An heir stays with the former ones, since
    /// it must not see a later state than the one in which it will begin to vote.
    pub fn voters(&self) -> Span {
        let (seat, own) = (self.seat(), self.identity.set());
        self.span(match seat.former {
            _ if self.is_voter() => own,
            Some(former) if seat.set == own => former,
            _ => seat.in_charge(),
        })
    }

    /// Waits until the seat passes a test.
    pub async fn await_seat(&self, passes: impl Fn(Seat) -> bool) {
        self.seating.signpost.wait(|signpost| passes(signpost.seat).then_some(())).await;
    }

    /// Says whether this server is following the log in order to vote.
    pub fn set_is_heir(&self, is_heir: bool) {
        self.seating.is_heir.store(is_heir, Ordering::SeqCst);
    }

    /// Says whether this server's directory has been given a Raft log.
    pub fn set_has_log(&self, has_log: bool) {
        let mut known = self.seating.has_log.lock();
        *known = has_log;
        self.seating.derive(self.identity.set(), self.seat(), has_log);
        self.fit_continuity();
    }

    /// Takes note of a signpost, unless a newer one is known.
    pub fn follow_signpost(&self, signpost: Signpost) {
        let has_log = self.seating.has_log.lock();
        let rank = |it: &Signpost| (it.seat, it.addresses.len());
        if rank(&signpost) <= rank(&self.signpost()) {
            return;
        }
        self.learn_sizes(&signpost.numbering);
        let moves = self.moves.lock();
        for (&server, address) in &signpost.addresses {
            if !self.is_configured(server) && !moves.contains_key(&server) {
                self.network.locate(server, address);
            }
        }
        drop(moves);
        self.seating.derive(self.identity.set(), signpost.seat, *has_log);
        self.fit_continuity();
        self.seating.signpost.set(Arc::new(signpost));
    }

    /// Tells a server which set votes.
    pub fn show_signpost(&self, to: ServerId) {
        let signpost = Signpost::clone(&self.signpost());
        self.send(to, Lane::Order, Body::Signpost(signpost.checksum(), Box::new(signpost)));
    }

    pub(super) fn shown_signpost(&self, from: ServerId, checksum: u32, signpost: Signpost) {
        if signpost.seat < self.seat() {
            self.show_signpost(from);
        } else if signpost.checksum() == checksum {
            self.follow_signpost(signpost);
        }
    }

    /// Answers a frame that is meant for a voter, if the role lies elsewhere. Returns whether it did.
    pub(super) fn redirects(&self, from: ServerId, lane: Lane, body: &Body) -> bool {
        match *body {
            _ if !self.seating.is_bystander.load(Ordering::SeqCst) => return false,
            Body::Notice(Notice::Raft(_) | Notice::Recovery(..) | Notice::ProposeOnce(_)) => {}
            Body::Request(id, Request::Relay(_) | Request::Rejoin(..) | Request::ReadIndex) => {
                self.send(from, lane, Body::Reply(id, Reply::Refused));
            }
            _ => return false,
        }
        self.show_signpost(from);
        true
    }
}
