//! Holding granted votes back from Raft until the core's [`Tally`] says that they elect this server.

use std::sync::Arc;

use raft::eraftpb::{Message, MessageType};
use raft::{Raft, StateRole};
use shardwright_core::membership::server_of;
use shardwright_core::recovery::attendance::Attendance;
use shardwright_core::recovery::election::{Runs, Tally, Verdict, Vote};
use shardwright_host::Moment;

use super::election::TICK;
use super::log::Log;
use super::wire;
use crate::context::Context;

pub(super) struct Votes {
    context: Arc<Context>,
    attendance: Attendance,
    /// There is one while this server is a candidate or a pre-candidate.
    round: Option<Round>,
    /// Why the last round that had a majority was not won.
    obstacle: Option<Verdict>,
}

struct Round {
    role: StateRole,
    term: u64,
    began: Moment,
    tally: Tally,
    grants: Vec<Message>,
}

impl Votes {
    pub(super) fn new(context: Arc<Context>, attendance: Attendance) -> Votes {
        Votes { context, attendance, round: None, obstacle: None }
    }

    /// Call this after each of Raft's ticks.
    pub(super) fn tick(&mut self, raft: &Raft<Log>) {
        let peers = &self.context.peers;
        self.attendance.tick(TICK, |peer| peers.stage_of(peer));
        if raft.leader_id != raft::INVALID_ID {
            self.attendance.leader_is_known();
            self.obstacle = None;
        }
        // A pre-candidate that has timed out asks everyone again, in the same term.
        if raft.state == StateRole::PreCandidate && raft.election_elapsed == 0 {
            self.round = None;
        }
    }

    /// Call this before a message is sent.
    pub(super) fn sending(&mut self, raft: &Raft<Log>, message: &Message) {
        match message.msg_type {
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => _ = self.round(raft),
            // Pre-candidates that wait for the same silent server would all stand at once when it is
            // given up, and split the vote. So one that is waiting yields to a later one.
            MessageType::MsgRequestPreVoteResponse
                if !message.reject
                    && self.obstacle.is_some()
                    && raft.state == StateRole::PreCandidate =>
            {
                self.round = None;
            }
            _ => {}
        }
    }

    /// What must go with a message, if it grants a vote.
    pub(super) fn runs_for(&self, message: &Message, has_caught_up: bool) -> Option<Runs> {
        let is_answer = matches!(
            message.msg_type,
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse
        );
        (is_answer && !message.reject && has_caught_up).then(|| self.context.peers.runs())
    }

    /// Counts a voter's answer. Returns it if Raft should have it now, as it should any refusal.
    pub(super) fn count(
        &mut self,
        raft: &Raft<Log>,
        answer: Message,
        runs: Option<Runs>,
    ) -> Option<Message> {
        let is_of_this_round = match (raft.state, answer.msg_type) {
            // A pre-vote is granted in the term that was asked for, and refused in the voter's own.
            (StateRole::PreCandidate, MessageType::MsgRequestPreVoteResponse) => {
                answer.reject || answer.term == raft.term + 1
            }
            (StateRole::Candidate, MessageType::MsgRequestVoteResponse) => answer.term == raft.term,
            _ => false,
        };
        if answer.reject && answer.msg_type == MessageType::MsgRequestPreVoteResponse {
            self.attendance.refused_by(server_of(answer.from));
        }
        let round = self.round(raft).filter(|_| is_of_this_round);
        if answer.reject {
            round.into_iter().for_each(|round| round.tally.record(answer.from, Vote::Refused));
            return Some(answer);
        }
        let round = round?;
        round.tally.record(answer.from, granted(runs));
        round.grants.retain(|earlier| earlier.from != answer.from);
        round.grants.push(answer);
        None
    }

    /// The granted votes, once they may elect this server.
    pub(super) fn release(&mut self, raft: &Raft<Log>, has_caught_up: bool) -> Vec<Message> {
        self.round(raft);
        let Some(round) = &mut self.round else { return Vec::new() };
        round.tally.record(raft.id, granted(has_caught_up.then(|| self.context.peers.runs())));
        let voters = wire::membership(raft.prs().conf().to_conf_state());
        let age = self.context.host.since(round.began);
        match round.tally.verdict(&voters, &self.attendance, age) {
            Verdict::Won => return std::mem::take(&mut round.grants),
            Verdict::NoMajority => {}
            verdict if self.obstacle.replace(verdict) == Some(verdict) => {}
            verdict => tracing::debug!(?verdict, "a majority of restarted voters is not enough"),
        }
        Vec::new()
    }

    /// The round that Raft is in, if it is in one.
    fn round(&mut self, raft: &Raft<Log>) -> Option<&mut Round> {
        self.round.take_if(|round| (round.role, round.term) != (raft.state, raft.term));
        let is_standing = matches!(raft.state, StateRole::PreCandidate | StateRole::Candidate);
        is_standing.then(|| {
            self.round.get_or_insert_with(|| Round {
                role: raft.state,
                term: raft.term,
                began: self.context.host.now(),
                tally: Tally::default(),
                grants: Vec::new(),
            })
        })
    }
}

fn granted(runs: Option<Runs>) -> Vote {
    runs.map_or(Vote::GrantedAfterRestart, Vote::Granted)
}
