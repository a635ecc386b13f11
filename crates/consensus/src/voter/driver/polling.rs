//! Sending and answering the core's [polls](shardwright_core::voting::poll).

use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::Stage;
use shardwright_core::voting::poll::Standing;
use shardwright_core::voting::raft::RaftView;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Commit, Notice};
use tokio::sync::oneshot;

use super::Driver;

impl Driver {
    pub(super) fn begin_poll(&mut self, reader: oneshot::Sender<u64>) {
        let Context { env, identity, peers, .. } = &*self.shared.context;
        let Some((leader, own)) = self.standing() else {
            return;
        };
        let follows = |&peer: &_| peer != leader && peers.stage_of(peer) == Some(Stage::Running);
        let mut followers = Vec::from_iter(identity.peers().filter(follows));
        // Each voter begins with other peers.
        followers.sort_by_key(|&peer| peer < identity.me);
        if let Some((number, asked)) = self.polls.begin(env.now(), own, leader, followers, reader) {
            asked.into_iter().for_each(|peer| _ = peers.notify(peer, Notice::Poll(number)));
        }
    }

    pub(super) fn answer_poll(&mut self, from: ServerId, number: u64) {
        if let Some((_, standing)) = self.standing() {
            self.leading.add_waiter(from);
            self.shared.context.peers.notify(from, Notice::Polled(number, standing));
        }
    }

    pub(super) fn take_standing(&mut self, from: ServerId, number: u64, standing: Standing) {
        let Standing { term, index, leads, .. } = standing;
        if leads && term == self.raft.term() && self.raft.leader() == Some(from) {
            self.learn_commit(Commit { index, term });
        }
        self.polls.record(from, number, standing);
    }

    pub(super) fn finish_polls(&mut self) {
        let has_standing = self.recovery.takes_part();
        let is_wanted = |reader: &oneshot::Sender<u64>| has_standing && !reader.is_closed();
        for (reader, index) in self.polls.take_finished(&self.raft, is_wanted) {
            let _ = reader.send(index);
        }
    }

    /// This voter's leader, and its answer to a poll. It has none unless it hears that leader, which
    /// shows that their histories agree.
    fn standing(&self) -> Option<(ServerId, Standing)> {
        let leader = self.raft.recovery_state().leader.filter(|_| self.recovery.takes_part())?;
        Some((leader, Standing::of(&self.raft, &self.confirmation)?))
    }
}
