//! Cutting a server off from all but pings, once its history or its state is known to differ from the others'.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::recovery::choice::Choice;
use shardwright_core::voting::comparison::Comparison;
use shardwright_env::Lane;

use super::Peers;
use crate::rpc::message::{Body, Notice, Reply};

/// After a voter has said that it has halted, this server's status repeats that for this long.
const HALT_REPORT_TIME: Duration = Duration::from_secs(5);

/// The evidence that two committed histories conflict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Divergence {
    /// This server's history, and the other.
    pub(crate) histories: [Lineage; 2],
    /// The server that sent the other history.
    pub peer: ServerId,
    /// They differ at or before this Raft index.
    pub index: u64,
}

/// The evidence that this voter's state is not the majority's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Dissent {
    pub(crate) comparison: Comparison,
    /// The servers of all sets, which must be told.
    pub(crate) servers: Vec<ServerId>,
}

impl Peers {
    pub(crate) fn halt_in_dissent(&self, dissent: Dissent) {
        self.dissent.set(Some(Arc::new(dissent)));
    }

    pub(crate) fn dissent(&self) -> Option<Arc<Dissent>> {
        self.dissent.get()
    }

    pub(crate) async fn dissented(&self) -> Arc<Dissent> {
        self.dissent.wait(Clone::clone).await
    }

    pub(crate) fn show_dissent(&self, dissent: &Dissent) {
        for &server in dissent.servers.iter().filter(|&&server| server != self.identity.me) {
            self.send(server, Lane::Order, Body::Dissents);
        }
    }

    pub(super) fn heard_of_dissent(&self, from: ServerId) {
        if self.voters().contains(from) {
            self.dissenters.lock().insert(from, self.env.now());
        }
    }

    /// The voters that have lately said that they were outvoted.
    pub(crate) fn dissenters(&self) -> Vec<ServerId> {
        let mut dissenters = self.dissenters.lock();
        dissenters.retain(|_, &mut at| self.env.since(at) < HALT_REPORT_TIME);
        dissenters.keys().copied().collect()
    }

    /// Halts this server, unless it has halted already.
    pub(crate) fn halt(&self, divergence: Divergence) {
        if !self.is_halted() {
            self.divergence.set(Some(Arc::new(divergence)));
        }
    }

    /// Whether this server has halted.
    pub fn is_halted(&self) -> bool {
        self.divergence.peek(Option::is_some) || self.dissent.peek(Option::is_some)
    }

    /// The reason why this server has halted, if it has.
    pub fn divergence(&self) -> Option<Arc<Divergence>> {
        self.divergence.get()
    }

    pub(crate) async fn halted(&self) -> Arc<Divergence> {
        self.divergence.wait(Clone::clone).await
    }

    /// Says in every ping from now on that this voter is chosen, and pings at once if that is news.
    pub fn announce_choice(&self, choice: Choice) {
        if self.choice.lock().replace(choice) != Some(choice) {
            self.identity.peers().for_each(|peer| self.ping(peer));
        }
    }

    /// What a voter has last announced.
    pub fn choice_of(&self, voter: ServerId) -> Option<Choice> {
        self.with_report(voter, |report, _| report.choice.as_deref().copied())?
    }

    /// A voter that has lately said that it has halted.
    pub(crate) fn halted_peer(&self) -> Option<ServerId> {
        let (peer, at) = (*self.halted_peer.lock())?;
        (self.env.since(at) < HALT_REPORT_TIME).then_some(peer)
    }

    /// Sends both histories to the other voters. A voter that has committed the disputed part of
    /// either one finds that it conflicts with the other, and halts too.
    pub(crate) fn show_divergence(&self, divergence: &Divergence) {
        for peer in self.identity.peers() {
            self.send(peer, Lane::Order, Body::Halted(divergence.histories.to_vec()));
        }
    }

    pub(super) fn heard_of_halt(&self, from: ServerId, histories: Vec<Lineage>) {
        if !self.voters().contains(from) {
            return;
        }
        *self.halted_peer.lock() = Some((from, self.env.now()));
        for history in histories {
            self.deliver(from, Body::Notice(Notice::History { history, is_own: false }));
        }
    }

    /// Refuses a request that has reached a halted server, and says why.
    pub(super) fn refuse_as_halted(&self, asker: ServerId, lane: Lane, id: u64) {
        self.send(asker, lane, self.dissent().map_or(Body::Halted(Vec::new()), |_| Body::Dissents));
        self.send(asker, lane, Body::Reply(id, Reply::Refused));
    }
}

impl Body {
    /// Whether a halted server may send or receive this. None of these changes what is stored.
    pub(super) fn is_harmless(&self) -> bool {
        matches!(
            self,
            Body::Ping { .. }
                | Body::Halted(_)
                | Body::Dissents
                | Body::Recovered(_)
                | Body::Reply(_, Reply::Refused)
        )
    }
}
