//! When this server last had evidence that it can reach a majority of the voters.
//!
//! A voter has such evidence whenever it has heard from F others. Any server can also ask a voter
//! for that voter's evidence. That serves subscribers, and a voter that reaches the leader only
//! through a follower.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_env::{Lane, Moment};

use super::Peers;
use crate::identity::Identity;
use crate::rpc::message::{Body, Reply, Request};

/// Times in microseconds. They are atomics because nearly every reply updates one.
pub(super) struct MajorityContact {
    /// For each place in this set, when its server last showed that it hears this one.
    heard_at_us: Vec<AtomicU64>,
    /// The latest moment at which, by its own account, another voter had heard from a majority.
    vouched_at_us: AtomicU64,
}

impl MajorityContact {
    pub(super) fn new(identity: Identity) -> MajorityContact {
        let heard_at_us = (0..identity.shape.servers()).map(|_| AtomicU64::new(0)).collect();
        MajorityContact { heard_at_us, vouched_at_us: AtomicU64::new(0) }
    }
}

impl Peers {
    /// When this server, or a voter that it has asked, last heard from a majority of the voters.
    pub fn majority_seen_at(&self) -> Moment {
        let vouched_at = Duration::from_micros(self.majority.vouched_at_us.load(Ordering::Relaxed));
        self.majority_heard_at().map_or(vouched_at, |heard_at| heard_at.max(vouched_at))
    }

    /// Asks a voter when it last heard from a majority. Its answer will show in
    /// [`Peers::majority_seen_at`].
    pub fn ask_about_majority(self: &Arc<Self>, voter: ServerId) {
        drop(self.call(voter, Lane::Order, Request::MajorityAge));
    }

    /// The answer to [`Request::MajorityAge`]. A voter reports only what it has heard itself. If it
    /// passed on what others told it, a minority could keep confirming each other for ever.
    pub fn majority_age(&self) -> Reply {
        self.majority_heard_at().map_or(Reply::Refused, |at| Reply::MajorityAge(self.env.since(at)))
    }

    fn majority_heard_at(&self) -> Option<Moment> {
        if !self.is_voter() {
            return None;
        }
        let heard_at = |peer: ServerId| {
            let at_us = &self.majority.heard_at_us[self.identity.place_of(peer)];
            Duration::from_micros(at_us.load(Ordering::Relaxed))
        };
        let mut moments: Vec<_> = self.identity.peers().map(heard_at).collect();
        moments.push(self.env.now());
        let middle = moments.len() / 2;
        Some(*moments.select_nth_unstable(middle).1)
    }

    /// Takes note of a message that has come straight from a server of this set.
    pub(super) fn note_direct_contact(&self, from: ServerId, body: &Body) {
        let hears_us = match body {
            Body::Ping { clock, .. } => clock.echo_us.is_some(),
            Body::Reply(..) => true,
            _ => false,
        };
        if hears_us {
            let at_us = &self.majority.heard_at_us[self.identity.place_of(from)];
            at_us.store(self.env.now().as_micros() as u64, Ordering::Relaxed);
        }
    }

    pub(super) fn note_majority_age(&self, age: Duration) {
        let at_us = self.env.now().saturating_sub(age).as_micros() as u64;
        self.majority.vouched_at_us.fetch_max(at_us, Ordering::Relaxed);
    }
}
