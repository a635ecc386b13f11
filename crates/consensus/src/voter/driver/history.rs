//! Keeping Raft's messages from passing between two voters whose committed histories differ. That
//! is the first of the three checks in the core's [`messages`](shardwright_core::voting::messages).
//!
//! Every message carries as much of its sender's [`Lineage`] as the receiver is thought to need,
//! which is nearly always one epoch. If that is too little, the receiver drops the message and
//! sends its own lineage back, so that the next message has enough.
//!
//! After a fork it also says whose entries this voter may take: see [`Choice`].

use std::collections::BTreeMap;
use std::sync::Arc;

use raft::eraftpb::{EntryType, Message, MessageType};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::{Lineage, Relation};
use shardwright_core::model::membership::server_of;
use shardwright_core::model::record::Record;
use shardwright_core::recovery::choice::Choice;
use shardwright_core::voting::raft::RaftView;
use shardwright_runtime::context::Context;
use shardwright_runtime::divergence;
use shardwright_runtime::rpc::message::Notice;

use crate::voter::library::RaftNode;

pub(super) struct History {
    context: Arc<Context>,
    /// The history up to the commit index, which may be ahead of what has been applied.
    ours: Lineage,
    /// How far each peer had committed when it was last heard.
    committed: BTreeMap<ServerId, u64>,
    /// This voter's own, or that of a kept voter whose history it continues.
    choice: Option<Choice>,
    /// A peer's history that continues ours into a later era.
    ahead: Option<Lineage>,
}

impl History {
    pub(super) fn new(context: Arc<Context>, applied: Lineage) -> History {
        let choice = context.startup_status.choice.get();
        History { context, ours: applied, committed: BTreeMap::new(), choice, ahead: None }
    }

    /// An operator's choice that our history does not show yet.
    pub(super) fn pending_choice(&self) -> Option<Choice> {
        self.choice.filter(|choice| choice.is_after(&self.ours))
    }

    /// Whether an operator has emptied this voter's log. It may only help others to a majority, since
    /// as leader it would begin an empty history, in whose favour all others would be given up.
    pub(super) fn is_abandoned(&self, raft: &RaftNode) -> bool {
        self.choice.is_some() && raft.last_index() == 0
    }

    /// The pending choice, unless it includes this peer.
    pub(super) fn choice_without(&self, peer: ServerId, theirs: &Lineage) -> Option<Choice> {
        let announced = || self.context.peers.choice_of(peer);
        self.pending_choice().filter(|choice| !choice.includes(announced(), theirs))
    }

    /// Announces this voter's choice. One that never halted takes over that of a kept voter, if its
    /// history continues that voter's.
    pub(super) fn share_choice(&mut self) {
        let Context { identity, peers, .. } = &*self.context;
        if self.pending_choice().is_none() && !peers.is_halted() {
            let mut choices = identity.peers().filter_map(|peer| peers.choice_of(peer));
            let is_ours = |it: &Choice| it.is_after(&self.ours) && it.is_continued_by(&self.ours);
            self.choice = choices.find(is_ours).or(self.choice);
        }
        self.choice.into_iter().for_each(|it| peers.announce_choice(it.announced(&self.ours)));
    }

    /// Extends our history by the entries that have been committed since the last call.
    pub(super) fn follow(&mut self, raft: &RaftNode) {
        if self.ours.last_index() >= raft.committed() {
            return;
        }
        for entry in raft.entries(self.ours.last_index(), raft.committed()) {
            let is_record = entry.entry_type == EntryType::EntryNormal;
            self.ours.extend(entry.term, Record::leader_nonce(&entry.data).filter(|_| is_record));
        }
    }

    /// Takes the history of a snapshot, which [`History::admits`] has found to continue ours.
    pub(super) fn jump_to(&mut self, snapshot: Lineage) {
        self.ours = snapshot;
    }

    /// Whether a peer's history is known to be consistent with ours. If the two have diverged, this
    /// server halts, unless the peer's has been given up.
    pub(super) fn admits(&mut self, peer: ServerId, theirs: &Lineage) -> bool {
        self.committed.insert(peer, theirs.last_index());
        let relation = self.compare(peer, theirs);
        if relation == Relation::Unknown {
            let history = self.ours.since(theirs.last_index());
            self.context.peers.notify(peer, Notice::History { history, is_own: true });
        }
        if relation == Relation::Consistent && theirs.next_era() > self.ours.next_era() {
            self.ahead = Some(theirs.clone());
        }
        relation == Relation::Consistent
    }

    /// Checks a history that came without a Raft message. A peer sends its own if it could not
    /// compare ours, and passes on other voters' as evidence once it has halted.
    pub(super) fn shown(&mut self, peer: ServerId, theirs: &Lineage, is_own: bool) {
        if is_own {
            self.committed.insert(peer, theirs.last_index());
        }
        self.compare(peer, theirs);
    }

    /// A voter whose history has been given up halts alone, when ours reaches it.
    fn compare(&mut self, peer: ServerId, theirs: &Lineage) -> Relation {
        let relation = divergence::relate(&self.ours, theirs);
        if !matches!(relation, Relation::Diverged(_)) {
            return relation;
        }
        self.share_choice();
        let ahead = self.ahead.as_ref().filter(|it| self.ours.compare(it) == Relation::Consistent);
        let is_given_up = self.ours.kept_over(theirs).is_some()
            || ahead.is_some_and(|ahead| ahead.next_era() > theirs.next_era())
            || self.choice_without(peer, theirs).is_some();
        if is_given_up {
            relation
        } else {
            divergence::compare(&self.context, &self.ours, peer, theirs)
        }
    }

    /// Halts this server, because a peer has another entry than ours with one term and index.
    pub(super) fn contradicted(&self, peer: ServerId, index: u64) {
        tracing::error!(
            "server {peer} has another entry than this server at Raft index {index}, so a leader \
             has gone back in time, and the two servers are on different sides of a fork"
        );
        divergence::compare(&self.context, &self.ours, peer, &self.ours.as_rival_of(&self.ours));
    }

    /// The part of our history to attach to a message about a restart.
    pub(super) fn summary_to(&self, peer: ServerId) -> Lineage {
        self.ours.since(self.committed.get(&peer).copied().unwrap_or(0))
    }

    /// The part of our history to attach to a Raft message. A request for a vote carries more,
    /// since it is rare, and an election should not wait for a second attempt.
    pub(super) fn summary_for(&self, message: &Message) -> Lineage {
        let committed = self.committed.get(&server_of(message.to)).copied().unwrap_or(u64::MAX);
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.ours.amply_since(committed)
            }
            _ => self.ours.since(committed),
        }
    }
}
