//! How the leader confirms that it still leads, before it gives out a read index or tells a restarted
//! voter what it may have forgotten.
//!
//! The leader numbers its rounds of confirmation, and every append and heartbeat carries the number
//! of the latest. A follower echoes the highest number that it has received while it was in that
//! leader's term. Once a majority has echoed a round, no later leader can have been elected before
//! that round began. So the commit index at its start covers every write acknowledged before then.
//!
//! A round that begins together with an append therefore needs no messages of its own. Any other
//! sends heartbeats to the followers that were quickest last time: enough for a majority, and a few
//! spares. If that fails to confirm it within two ticks, all the others are asked too.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use raft::eraftpb::{Message, MessageType};
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::membership::RaftId;
use shardwright_core::recovery::Run;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{Commit, Reply};
use shardwright_runtime::rpc::peers::Responder;

use crate::voter::library::RaftNode;

/// Rounds that may be unconfirmed before the next waits for one of them.
const ROUNDS_IN_FLIGHT: usize = 2;
/// The tick of a round's life at which everyone is asked: after 20 to 40 ms.
const PATIENCE_TICKS: u32 = 2;
/// Read requests beyond this many are refused. Each server has one outstanding, plus its retries.
const MAX_READS: usize = 4096;

pub(super) struct Confirmation {
    /// The number of the latest round. It is never reused, so a late echo confirms nothing newer.
    round: u64,
    /// The reads that arrived after the latest round began.
    waiting: Vec<Responder>,
    /// The restarted voters that asked after it began, and those whose round has been confirmed.
    restarted: BTreeMap<ServerId, Run>,
    welcome: BTreeMap<ServerId, Run>,
    unconfirmed: VecDeque<Round>,
    echoes: BTreeMap<RaftId, Echo>,
    echo_count: u64,
    /// As a follower: the latest term that a leader has been heard in, and its highest round.
    heard: (u64, u64),
    voters: usize,
    /// How many followers are asked beyond a bare majority.
    spares: usize,
}

struct Round {
    number: u64,
    /// The commit index when it began.
    commit: Commit,
    reads: Vec<Responder>,
    restarted: BTreeMap<ServerId, Run>,
    ticks: u32,
}

/// A follower's highest echo. The better of two sorts first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Echo {
    round: Reverse<u64>,
    /// Its place in the order in which all echoes have arrived.
    arrival: u64,
}

impl Confirmation {
    pub(super) fn new(context: &Context) -> Confirmation {
        Confirmation {
            round: 0,
            waiting: Vec::new(),
            restarted: BTreeMap::new(),
            welcome: BTreeMap::new(),
            unconfirmed: VecDeque::new(),
            echoes: BTreeMap::new(),
            echo_count: 0,
            heard: (0, 0),
            voters: context.identity.shape.servers(),
            spares: context.settings.read_spares as usize,
        }
    }

    pub(super) fn read(&mut self, responder: Responder) {
        if self.waiting.len() < MAX_READS {
            self.waiting.push(responder);
        } else {
            responder.reply(Reply::Refused);
        }
    }

    pub(super) fn confirm_for(&mut self, voter: ServerId, run: Run) {
        self.restarted.insert(voter, run);
    }

    /// Takes the restarted voters since whose requests a round has begun and been confirmed.
    pub(super) fn take_welcome(&mut self) -> BTreeMap<ServerId, Run> {
        std::mem::take(&mut self.welcome)
    }

    /// Refuses every read, since the term in which this server led is over.
    pub(super) fn refuse_all(&mut self) {
        let unconfirmed = self.unconfirmed.drain(..).flat_map(|round| round.reads);
        unconfirmed.chain(self.waiting.drain(..)).for_each(|read| read.reply(Reply::Refused));
        self.restarted.clear();
        self.echoes.clear();
    }

    /// The round that a message should carry.
    pub(super) fn round_for(&self, message: &Message) -> u64 {
        let (term, round) = self.heard;
        match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgHeartbeat => self.round,
            _ if is_answer(message) && message.term == term => round,
            _ => 0,
        }
    }

    /// Notes the round that a message carries. Call this before Raft is given the message.
    pub(super) fn receive(&mut self, raft: &RaftNode, message: &Message, round: u64) {
        let is_from_leader =
            matches!(message.msg_type, MessageType::MsgAppend | MessageType::MsgHeartbeat);
        // An answer from an earlier term may still be waiting for the disk. It must not echo a round
        // that arrived after this voter had left that term.
        if is_from_leader && message.term >= raft.term() {
            self.heard = self.heard.max((message.term, round));
        } else if is_answer(message)
            && message.term == raft.term()
            && (self.echoed(message.from) + 1..=self.round).contains(&round)
            && raft.replica(message.from).is_some()
        {
            self.echo_count += 1;
            let echo = Echo { round: Reverse(round), arrival: self.echo_count };
            self.echoes.insert(message.from, echo);
        }
    }

    pub(super) fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Begins a round for the waiting reads, if it can, and returns how many are then unconfirmed.
    /// `is_appending` says that entries are about to go to every follower.
    pub(super) fn begin(&mut self, raft: &mut RaftNode, is_appending: bool) -> Option<usize> {
        // Until a new leader has committed an entry, its commit index may lack acknowledged writes.
        // A restarted voter is not told that index, and may be needed to commit the entry.
        let has_reads = !self.waiting.is_empty() && raft.has_committed_in_term();
        if !has_reads && self.restarted.is_empty() || self.unconfirmed.len() >= ROUNDS_IN_FLIGHT {
            return None;
        }
        self.round += 1;
        self.unconfirmed.push_back(Round {
            number: self.round,
            commit: Commit { index: raft.committed(), term: raft.term() },
            reads: if has_reads { std::mem::take(&mut self.waiting) } else { Vec::new() },
            restarted: std::mem::take(&mut self.restarted),
            ticks: 0,
        });
        if !is_appending {
            let followers = self.quickest_first(raft);
            let count = followers.len().div_ceil(2) + self.spares;
            followers.into_iter().take(count).for_each(|id| raft.send_heartbeat(id));
        }
        Some(self.unconfirmed.iter().map(|round| round.reads.len()).sum())
    }

    /// Asks everyone who has yet to echo a round that is late. The followers that were asked may be
    /// paused or dead, and the answer to an append waits for a disk, which may be stuck.
    pub(super) fn tick(&mut self, raft: &mut RaftNode) {
        self.unconfirmed.iter_mut().for_each(|round| round.ticks = round.ticks.saturating_add(1));
        let late = self.unconfirmed.iter().rfind(|round| round.ticks == PATIENCE_TICKS);
        let Some(late) = late.filter(|_| raft.is_leader()) else { return };
        tracing::debug!("a round of reads is late, so every voter is asked");
        for id in self.quickest_first(raft) {
            if self.echoed(id) < late.number {
                raft.send_heartbeat(id);
            }
        }
    }

    /// Takes the reads of the oldest round, and their read index, if a majority has echoed it.
    pub(super) fn take_confirmed(&mut self, raft: &RaftNode) -> Option<(Commit, Vec<Responder>)> {
        let oldest = self.unconfirmed.front()?.number;
        let least = if Flaw::TrustOldEchoes.is_planted() { oldest - 1 } else { oldest };
        let echoed = self.echoes.iter().filter(|(_, echo)| echo.round.0 >= least);
        let ids = echoed.map(|(&id, _)| id).chain([raft.id()]);
        // Counting first is much cheaper, and no smaller number can be a majority of the voters.
        let is_confirmed = ids.clone().count() * 2 > self.voters && raft.is_quorum(ids);
        let round = self.unconfirmed.pop_front_if(|_| is_confirmed)?;
        self.welcome.extend(round.restarted);
        Some((round.commit, round.reads))
    }

    fn echoed(&self, follower: RaftId) -> u64 {
        self.echoes.get(&follower).map_or(0, |echo| echo.round.0)
    }

    /// The other voters. One that is paused or dead falls to the end after a single round.
    fn quickest_first(&self, raft: &RaftNode) -> Vec<RaftId> {
        let ids = raft.replicas().map(|replica| replica.id);
        let mut followers: Vec<_> =
            ids.filter(|&id| id != raft.id() && raft.has_vote(id)).collect();
        followers
            .sort_unstable_by_key(|id| (self.echoes.get(id).copied().unwrap_or_default(), *id));
        followers
    }
}

fn is_answer(message: &Message) -> bool {
    matches!(message.msg_type, MessageType::MsgAppendResponse | MessageType::MsgHeartbeatResponse)
}
