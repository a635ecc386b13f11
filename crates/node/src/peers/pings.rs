//! Who seems to be alive. It is only ever a guess, used to save time and bytes.

use std::time::Duration;

use shardwright_core::ids::ServerId;
use shardwright_core::witness::Stamp;
use shardwright_host::{Lane, Moment};

use super::Peers;
use crate::message::{Body, Purpose, Report};

/// A server that has not pinged for this long is taken to be down.
const SILENCE: Duration = Duration::from_millis(1000);

/// The last ping from one peer.
pub(super) struct Heard {
    /// `None` once its connection has broken.
    at: Option<Moment>,
    /// Its run, and whether it was serving: when that changes, it is pinged back at once.
    phase: (Option<u64>, bool),
    cleared_us: bool,
    report: Report,
}

impl Peers {
    /// Tells every peer how this server is doing.
    pub(crate) fn ping_all(&self, report: Report) {
        *self.report.lock() = report;
        self.seat.peers().for_each(|peer| self.ping(peer));
    }

    /// A server's last report, and whether it seems to be alive.
    pub(crate) fn report_of(&self, server: ServerId) -> (Report, bool) {
        self.look(server, |report, alive| (report.clone(), alive)).unwrap_or_default()
    }

    /// Whether a server is likely to answer a request.
    pub(crate) fn is_serving(&self, server: ServerId) -> bool {
        self.look(server, |report, alive| alive && report.serving) == Some(true)
    }

    /// Whether a server is likely to store a share.
    pub(crate) fn takes_shares(&self, server: ServerId, purpose: Purpose) -> bool {
        let takes = |report: &Report, alive| alive && report.serving && report.room.admits(purpose);
        self.look(server, takes) == Some(true)
    }

    /// How many peers have compared this run with what they remember, and found nothing wrong.
    pub(crate) fn clearances(&self) -> usize {
        self.heard.lock().values().filter(|heard| heard.cleared_us).count()
    }

    pub(super) fn pinged(
        &self,
        from: ServerId,
        stamp: Option<Stamp>,
        cleared: Option<u64>,
        report: Report,
    ) {
        let phase = (stamp.map(|stamp| stamp.run), report.serving);
        let cleared_us = stamp.is_some() && cleared.is_some() && cleared == self.run();
        let heard = Heard { at: Some(self.host.now()), phase, cleared_us, report };
        let before = self.heard.lock().insert(from, heard);
        if before.is_none_or(|before| before.phase != phase) {
            self.ping(from);
        }
    }

    pub(super) fn lost(&self, peer: ServerId) {
        if let Some(heard) = self.heard.lock().get_mut(&peer) {
            heard.at = None;
        }
    }

    fn ping(&self, peer: ServerId) {
        let seen = self.witness.get().and_then(|witness| witness.lock().seen(peer));
        let report = self.report.lock().clone();
        self.send(peer, Lane::Order, Body::Ping { cleared: seen.map(|stamp| stamp.run), report });
    }

    fn look<T>(&self, server: ServerId, at: impl FnOnce(&Report, bool) -> T) -> Option<T> {
        if server == self.seat.me {
            return Some(at(&self.report.lock(), true));
        }
        let all = self.heard.lock();
        let heard = all.get(&server)?;
        Some(at(&heard.report, heard.at.is_some_and(|at| self.host.since(at) < SILENCE)))
    }
}
