//! Holding granted votes back from Raft until the core's [`Tally`] says that they elect this
//! server.

use raft::eraftpb::{Message, MessageType};
use shardwright_core::model::membership::{RaftId, server_of};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::canvass::Bid;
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

    /// The checks that have been sent, and have not come back.
    pub(super) fn unanswered(&mut self, raft: &RaftNode) -> Vec<(RaftId, VoteCheck)> {
        self.tally(raft).map_or_else(Vec::new, |tally| tally.unanswered(raft.log_end()))
    }

    /// Takes a check that has come back.
    pub(super) fn confirm(&mut self, raft: &mut RaftNode, check: VoteCheck) {
        self.tally(raft).into_iter().for_each(|tally| tally.confirm(check));
        self.win_if_elected(raft);
    }

    /// Takes a voter's agreement to a bid.
    pub(super) fn witness(&mut self, raft: &RaftNode, voter: RaftId, bid: Bid) {
        self.tally(raft).into_iter().for_each(|tally| tally.witness(voter, bid, raft.log_end()));
    }

    /// Gives Raft the votes, if they elect this server.
    pub(super) fn win_if_elected(&mut self, raft: &mut RaftNode) {
        if let Some(tally) = self.tally(raft).filter(|tally| tally.is_won(&raft.membership())) {
            raft.take_office(tally.granted(), tally.quorum());
        }
    }

    /// Makes this leader a candidate for the next term, with another quorum.
    pub(super) fn renew(&mut self, raft: &mut RaftNode, quorum: Quorum) {
        raft.stand_again();
        self.tally = Some(Tally::new(raft.id(), self.run, raft.term(), quorum));
    }

    /// Whether to drop an outgoing message. A voter that is to be left out is not asked for its vote,
    /// which could cost it the last of its disk space.
    pub(super) fn is_needless(&self, message: &Message) -> bool {
        let is_left_out =
            |it: &Tally| it.term() == message.term && it.quorum().leaves_out(server_of(message.to));
        message.msg_type == MessageType::MsgRequestVote
            && self.tally.as_ref().is_some_and(is_left_out)
    }

    fn tally(&mut self, raft: &RaftNode) -> Option<&mut Tally> {
        let is_candidate = raft.is_candidate();
        self.tally.take_if(|tally| !is_candidate || tally.term() != raft.term());
        let new = || Tally::new(raft.id(), self.run, raft.term(), Quorum::Wide);
        is_candidate.then(|| self.tally.get_or_insert_with(new))
    }
}
