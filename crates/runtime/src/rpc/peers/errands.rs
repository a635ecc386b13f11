//! Telling a background call that is waiting for a link from one that will never be answered.
//!
//! On a slow or busy link, repair, merging and the reads of old values can queue for any length of time, so no timeout suits
//! them. A call that is known to be advancing is an [`Errand`]: its request or its reply is in a
//! link queue or in its connection's, or a helper is working on it. With each round of pings, a server
//! tells the askers which of their calls are under way, and they name those that they have given up.
//! So only silence counts against a call, and an abandoned one costs no more of a paced link.
//!
//! A call that waits for a disk is no errand, since the disk may hang.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_env::{Class, Lane, Rank};

use super::Peers;
use crate::rpc::message::Body;
use crate::watch::Watch;

/// This server's errands, by their askers and the ids of their calls.
#[derive(Default)]
pub(super) struct Errands(Mutex<BTreeMap<(ServerId, u64), Weak<Errand>>>);

/// A call is under way for as long as this exists.
pub(super) struct Errand {
    is_wanted: Watch<bool>,
}

/// No bytes, but they keep an errand in existence.
struct LastPiece {
    _errand: Arc<Errand>,
}

impl AsRef<[u8]> for LastPiece {
    fn as_ref(&self) -> &[u8] {
        &[]
    }
}

impl Errand {
    /// An empty piece of a frame, by which the call is under way until the network drops that frame.
    pub(super) fn into_last_piece(self: Arc<Self>) -> Bytes {
        Bytes::from_owner(LastPiece { _errand: self })
    }

    pub(super) fn is_wanted(&self) -> bool {
        self.is_wanted.get()
    }

    /// Completes when the asker is known to have given up.
    pub(super) async fn given_up(&self) {
        self.is_wanted.wait(|is_wanted| (!is_wanted).then_some(())).await;
    }
}

impl Errands {
    pub(super) fn begin(&self, asker: ServerId, id: u64) -> Arc<Errand> {
        let errand = Arc::new(Errand { is_wanted: Watch::new(true) });
        self.0.lock().insert((asker, id), Arc::downgrade(&errand));
        errand
    }

    pub(super) fn give_up(&self, asker: ServerId, ids: &[u64]) {
        for &id in ids {
            let errand = self.0.lock().get(&(asker, id)).and_then(Weak::upgrade);
            errand.inspect(|errand| errand.is_wanted.set(false));
        }
    }

    fn by_asker(&self) -> BTreeMap<ServerId, Vec<u64>> {
        let mut errands = self.0.lock();
        errands.retain(|_, errand| errand.strong_count() > 0);
        let mut by_asker = BTreeMap::<_, Vec<_>>::new();
        errands.keys().for_each(|&(asker, id)| by_asker.entry(asker).or_default().push(id));
        by_asker
    }
}

impl Peers {
    /// The errand that a frame belongs to while it waits for the link, if it is background work
    /// within this set, or an old value's read that gives way to others.
    pub(super) fn errand_of(
        &self,
        to: ServerId,
        lane: Lane,
        rank: Option<Rank>,
        body: &Body,
    ) -> Option<(ServerId, u64)> {
        let gives_way = rank.is_some_and(|it| it.class == Class::Old) && self.outbound.is_paced();
        match *body {
            _ if lane != Lane::Background && !gives_way || self.identity.is_foreign(to) => None,
            Body::Request(id, _) => Some((self.identity.me, id)),
            Body::Reply(id, _) => Some((to, id)),
            _ => None,
        }
    }

    /// Tells each asker which of its calls are under way here.
    pub(super) fn report_errands(&self) {
        for (asker, ids) in self.errands.by_asker() {
            match asker == self.identity.me {
                true => self.told_of_errands(asker, ids),
                false => _ = self.send(asker, Lane::Order, Body::UnderWay(ids)),
            }
        }
    }

    pub(super) fn told_of_errands(&self, from: ServerId, mut ids: Vec<u64>) {
        ids.retain(|&id| !self.calls.note_under_way(id, self.env.now()));
        if from == self.identity.me {
            self.errands.give_up(from, &ids);
        } else if !ids.is_empty() {
            self.send(from, Lane::Order, Body::GivenUp(ids));
        }
    }
}
