//! Holding granted votes back from Raft until the core's [`Tally`] says that they elect this
//! server.

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::membership::RaftId;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::election::{Tally, VoteCheck};
use shardwright_core::voting::raft::RaftView;

use crate::voter::library::RaftNode;

pub(super) struct Votes {
    run: Run,
    /// The count of votes, while this server is a candidate.
    tally: Option<Tally>,
}

impl Votes {
    pub(super) fn new(run: Run) -> Votes {
        Votes { run, tally: None }
    }

    /// Counts a vote that this run of a voter has granted.
    pub(super) fn grant(&mut self, raft: &RaftNode, grant: &Message, run: Run) {
        if let Some(tally) = self.tally(raft).filter(|tally| tally.term() == grant.term) {
            tally.grant(grant.from, run);
        }
    }

    /// The checks that must be sent, since the votes that have come make a majority.
    pub(super) fn checks(&mut self, raft: &RaftNode) -> Vec<(RaftId, VoteCheck)> {
        let Some(tally) = self.tally(raft) else { return Vec::new() };
        tally.check(&raft.membership(), raft.log_end())
    }

    /// Takes a check that has come back. Returns the votes for Raft, if they now elect this server.
    pub(super) fn confirm(&mut self, raft: &RaftNode, check: VoteCheck) -> Vec<Message> {
        self.tally(raft).into_iter().for_each(|tally| tally.confirm(check));
        self.winning(raft)
    }

    /// The votes for Raft, if they elect this server.
    pub(super) fn winning(&mut self, raft: &RaftNode) -> Vec<Message> {
        let Some(tally) = self.tally(raft).filter(|tally| tally.is_won(&raft.membership())) else {
            return Vec::new();
        };
        let msg_type = MessageType::MsgRequestVoteResponse;
        let to = raft.id();
        let term = raft.term();
        let vote = |from| Message { msg_type, from, to, term, ..Message::default() };
        tally.granted().map(vote).collect()
    }

    fn tally(&mut self, raft: &RaftNode) -> Option<&mut Tally> {
        let is_candidate = raft.is_candidate();
        self.tally.take_if(|tally| !is_candidate || tally.term() != raft.term());
        is_candidate
            .then(|| self.tally.get_or_insert_with(|| Tally::new(raft.id(), self.run, raft.term())))
    }
}
