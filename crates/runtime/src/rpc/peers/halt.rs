//! Cutting a server off from all but pings, once its history or its state is known to differ from the others'.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::recovery::Stage;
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

/// The peers that were outvoted, and have not been replaced.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dispute {
    pub(crate) voters: BTreeSet<ServerId>,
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
        self.tell(&dissent.servers, || Body::Dissents(dissent.servers.clone()));
    }

    pub(crate) fn show_dispute(&self, dispute: &Dispute) {
        self.tell(&dispute.servers, || Body::Disputed(Vec::from_iter(dispute.voters.clone())));
    }

    /// Tells these servers, and this one, that the voters' states differ and no majority decides.
    pub fn show_undecided(&self, servers: &[ServerId]) {
        self.heard_of_dispute(self.identity.me, Vec::new());
        self.tell(servers, || Body::Disputed(Vec::new()));
    }

    /// Whether this voter knows of a tie, or that has lately been said. Nothing may be ordered then.
    pub fn is_undecided(&self) -> bool {
        self.tie.peek(Option::is_some)
            || self.undecided_at.lock().is_some_and(|at| self.env.since(at) < HALT_REPORT_TIME)
    }

    /// Tells these servers, and this one, that the voters' states were equal at this index.
    pub fn show_agreement(&self, servers: &[ServerId], index: u64) {
        self.heard_of_agreement(self.identity.me, index, true);
        self.tell(servers, || Body::Agreed { index, is_passed_on: false });
    }

    /// Passes it on to one peer, whose own link to the leader may be broken.
    pub(super) fn heard_of_agreement(&self, from: ServerId, index: u64, is_passed_on: bool) {
        if !is_passed_on && !self.voters().contains(from) {
            return;
        }
        *self.agreed_index.lock() = index;
        let peers = Vec::from_iter(self.identity.peers().filter(|&it| it != from && !is_passed_on));
        if let Some(nth) = (self.env.random() as usize).checked_rem(peers.len()) {
            self.send(peers[nth], Lane::Order, Body::Agreed { index, is_passed_on: true });
        }
    }

    /// The last such index that this server has heard of.
    pub fn agreed_index(&self) -> u64 {
        *self.agreed_index.lock()
    }

    fn tell(&self, servers: &[ServerId], body: impl Fn() -> Body) {
        for &server in servers.iter().filter(|&&server| server != self.identity.me) {
            self.send(server, Lane::Order, body());
        }
    }

    pub(super) fn heard_of_dissent(&self, from: ServerId, servers: Vec<ServerId>) {
        self.heard_of_dispute(from, vec![from]);
        if self.voters().contains(from) && self.voters().contains(self.identity.me) {
            self.dispute.update(|(dispute, heard_at)| {
                dispute.voters.insert(from);
                (dispute.servers, *heard_at) = (servers, Some(self.env.now()));
            });
        }
    }

    pub(super) fn heard_of_dispute(&self, from: ServerId, voters: Vec<ServerId>) {
        if self.voters().contains(from) {
            if voters.is_empty() {
                *self.undecided_at.lock() = Some(self.env.now());
            }
            self.dissenters.lock().extend(voters.into_iter().map(|it| (it, self.env.now())));
        }
    }

    /// Forgets the outvoted peers that run again and no longer dissent, and returns the rest.
    pub(crate) fn review_dispute(&self) -> Dispute {
        let running = |&peer: &ServerId| self.stage_of(peer) == Some(Stage::Running);
        let running = Vec::from_iter(self.identity.peers().filter(running));
        self.dispute.update(|(dispute, heard_at)| {
            if heard_at.is_none_or(|at| self.env.since(at) >= HALT_REPORT_TIME) {
                dispute.voters.retain(|voter| !running.contains(voter));
            }
        });
        self.dispute.get().0
    }

    /// The voters that were outvoted, as this server remembers or has lately been told.
    pub(crate) fn dissenters(&self) -> BTreeSet<ServerId> {
        let mut all = self.dispute.peek(|(dispute, _)| dispute.voters.clone());
        let mut dissenters = self.dissenters.lock();
        dissenters.retain(|_, &mut at| self.env.since(at) < HALT_REPORT_TIME);
        all.extend(dissenters.keys());
        all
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
        let dissents = self.dissent().map(|it| Body::Dissents(it.servers.clone()));
        self.send(asker, lane, dissents.unwrap_or(Body::Halted(Vec::new())));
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
                | Body::Dissents(_)
                | Body::Recovered(_)
                | Body::Reply(_, Reply::Refused)
        )
    }
}
