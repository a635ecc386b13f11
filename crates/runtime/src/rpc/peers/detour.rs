//! Reaching the leader through one of its followers, when the direct link is broken.
//!
//! A leader stays in office for as long as it reaches a majority, which may consist of faulty
//! servers and a single healthy one. The other healthy servers could then neither serve nor elect a
//! better leader. But they all reach that one follower, so it forwards the messages between them
//! and the leader. Only the ordering lane is routed like this, since shares and reads need no
//! particular server.

use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::ServerId;
use shardwright_env::Lane;

use super::Peers;
use crate::rpc::message::{Body, Report};

impl Peers {
    /// The peers that do not seem to be alive.
    pub fn unheard(&self) -> Vec<ServerId> {
        self.identity.peers().filter(|&peer| self.stage_of(peer).is_none()).collect()
    }

    /// Whether a peer is alive, although its link to this server is broken.
    pub fn is_heard_only_by_others(&self, server: ServerId) -> bool {
        let hears = |report: &Report| !report.unheard.contains(&server);
        self.stage_of(server).is_none() && self.of_serving_peers(hears).contains(&true)
    }

    /// The follower through which to send to a voter, if that cannot be reached directly and one of
    /// the two leads. It is the one that has been heard for longest, so that the route rarely
    /// changes.
    pub(super) fn detour(&self, to: ServerId) -> Option<ServerId> {
        if !self.is_voter() || self.identity.is_foreign(to) || self.stage_of(to).is_some() {
            return None;
        }
        let may_lead = self.reaches_majority();
        let joins = |report: &Report| {
            let is_leader = |leader| leader == to || leader == self.identity.me && may_lead;
            report.leader.is_some_and(is_leader) && !report.unheard.contains(&to)
        };
        let heard_for =
            |peer| -> Option<(Duration, ServerId)> { Some((self.heard_for(peer, joins)?, peer)) };
        self.identity.peers().filter_map(heard_for).max().map(|(_, peer)| peer)
    }

    /// Whether to accept a frame that has been forwarded.
    ///
    /// A leader that does not reach a majority directly must make way for one that does. It sends
    /// nothing by detours, so answers that have come by them must not keep it in office either.
    pub(super) fn accepts_detour(&self, from: ServerId) -> bool {
        let leads = self.report.lock().leader == Some(self.identity.me);
        from != self.identity.me
            && !self.identity.is_foreign(from)
            && (!leads || self.reaches_majority())
    }

    fn reaches_majority(&self) -> bool {
        self.unheard().len() <= self.identity.shape.faults().into()
    }

    /// Passes a frame on to the voter that it is meant for.
    pub(super) fn pass_on(&self, from: ServerId, to: ServerId, frame: Bytes) {
        if to != self.identity.me && !self.identity.is_foreign(to) {
            self.send(to, Lane::Order, Body::PassedOn { from, frame });
        }
    }
}

impl Body {
    /// A ping must show whether the direct link works, and a frame takes one detour at most.
    pub(super) fn may_be_passed_on(&self) -> bool {
        matches!(self, Body::Notice(_) | Body::Request(..) | Body::Reply(..))
    }
}
