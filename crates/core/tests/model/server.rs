//! One server: a small Raft, wired to the real [`Recovery`] and [`Tally`] as `node`'s driver wires
//! the Raft library to them.
//!
//! Every change to the disk is durable before the messages that follow from it are sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::{self, Membership, RaftId, raft_id, server_of};
use shardwright_core::model::numbering::Span;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::attendance::Silence;
use shardwright_core::recovery::canvass::Bid;
use shardwright_core::recovery::election::Tally;
use shardwright_core::recovery::restart::{self, Action, RaftState, Recovery};
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::recovery::tail::Tail;
use shardwright_core::recovery::{Run, Stage};
use shardwright_core::voting::messages::admit;
use shardwright_erasure::Shape;

use crate::disk::{Disk, Entry, Payload, index_of};

/// How long an inquiry waits for a voter that cannot be heard. It is the server's default.
pub const DEADLINE: Duration = shardwright_core::recovery::timers::SILENCE_LIMIT;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub from: usize,
    pub to: usize,
    pub message: Message,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Message {
    Raft { from: RaftId, to: RaftId, term: u64, body: Raft },
    Recovery(restart::Message),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Raft {
    RequestPreVote(LogEnd),
    PreVote,
    RequestVote(LogEnd),
    Vote(Run),
    Append {
        after: LogEnd,
        entries: Vec<Entry>,
        commit: usize,
    },
    Appended(usize),
    /// The same from a follower whose disk hangs, so that it has the entries only in memory.
    Received(usize),
    /// The sender lacks the entry at this index, or is in a later term than the message that it
    /// got.
    Refused(usize),
    Heartbeat {
        commit: LogEnd,
        round: u32,
        marks: Vec<Payload>,
    },
    Echo(u32),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// A follower, with the leader that it has heard within an election timeout, if any.
    Follower(Option<usize>),
    PreCandidate(BTreeSet<RaftId>),
    Candidate(Tally),
    Leader(Leader),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Leader {
    /// How much each follower has acknowledged. This outlives a roll-back of that follower's disk.
    pub matched: BTreeMap<RaftId, usize>,
    pub received: BTreeMap<RaftId, usize>,
    pub round: Option<Round>,
    pub quorum: Quorum,
    /// The entries for which it has begun rounds. The real marks are hashes of these.
    pub marks: Vec<Payload>,
}

/// A leader's check that it still leads.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Round {
    number: u32,
    purpose: Purpose,
    echoes: BTreeSet<RaftId>,
}

/// What waits for a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Read,
    Restart(ServerId, Run),
    Append(Payload),
}

/// What a server is given besides its input, and what it puts out.
#[derive(Clone, Debug, Default)]
pub struct Io {
    pub sent: Vec<Envelope>,
    /// A number that no heartbeat or echo in the network carries.
    pub fresh_round: u32,
    pub has_served_read: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Server {
    pub servers: usize,
    pub run: Run,
    pub disk: Disk,
    pub role: Role,
    pub recovery: Recovery,
    /// It has seen a message for a later incarnation of itself.
    pub has_seen_successor: bool,
    /// Its disk hangs, so as a leader it cannot count itself towards a commit.
    pub is_stuck: bool,
    /// It has read its Raft log, and is still opening its shares.
    pub is_loading: bool,
    /// It has been resumed from a snapshot, and has heard nobody since.
    pub is_unaware: bool,
    /// It wins and leads with any majority. That allows more than a quorum would.
    pub is_lax: bool,
    /// It sends only the rest of a tail wherever it can.
    pub shortens_tails: bool,
    /// The last term in which it knows that it may have been left out.
    pub left_out_in: u64,
    /// The marks of the latest round that it has heard, and their term.
    heard: (u64, Vec<Payload>),
}

impl Server {
    /// A server that has just loaded this disk.
    pub fn start(servers: usize, run: Run, disk: Disk) -> Server {
        let recovery = Recovery::new(
            Span::first(Shape::new(servers).unwrap()),
            server_of(disk.id),
            run,
            DEADLINE,
        );
        let role = Role::Follower(None);
        Server {
            servers,
            run,
            disk,
            role,
            recovery,
            has_seen_successor: false,
            is_stuck: false,
            is_loading: false,
            is_unaware: false,
            is_lax: false,
            shortens_tails: false,
            left_out_in: 0,
            heard: Default::default(),
        }
    }

    /// Leaves Raft as a restart would, because it may have gone back in time.
    pub fn doubt(&mut self, run: Run) {
        (self.run, self.is_unaware) = (run, false);
        self.recovery.doubt(run);
        self.role = Role::Follower(None);
    }

    pub fn stage(&self) -> Stage {
        if self.is_loading { Stage::Loading } else { self.recovery.stage(self.state()) }
    }

    pub fn me(&self) -> usize {
        index_of(self.disk.id)
    }

    pub fn leader(&self) -> Option<usize> {
        match self.role {
            Role::Follower(leader) => leader,
            Role::Leader(_) => Some(self.me()),
            Role::PreCandidate(_) | Role::Candidate(_) => None,
        }
    }

    pub fn leads(&self) -> bool {
        matches!(self.role, Role::Leader(_))
    }

    pub fn is_confirming(&self) -> bool {
        matches!(self.role, Role::Leader(Leader { round: Some(_), .. }))
    }

    pub fn state(&self) -> RaftState {
        RaftState {
            id: self.disk.id,
            term: self.disk.term,
            vote: self.disk.vote.map(server_of),
            end: self.disk.end(),
            committed: self.disk.end_at(self.disk.commit),
            leader: self.leader().map(|leader| ServerId(leader as u16)),
        }
    }

    pub fn membership(&self) -> Membership {
        self.disk.incarnations(self.servers).membership
    }

    fn is_voter(&self) -> bool {
        let Membership { voters, outgoing, .. } = self.membership();
        voters.contains(&self.disk.id) || outgoing.contains(&self.disk.id)
    }

    pub fn is_superseded(&self) -> bool {
        self.has_seen_successor
            || self.disk.incarnations(self.servers).newest[self.me()] > self.disk.id
    }

    pub fn is_current(&self) -> bool {
        !self.is_loading
            && !self.is_superseded()
            && self.membership().is_settled_voter(self.disk.id)
    }

    pub fn may_stand(&self) -> bool {
        self.recovery.may_stand(self.state()) && self.is_voter()
    }

    /// The Raft ids under which this server knows a peer. There are two while that peer rejoins.
    fn ids_of(&self, peer: usize) -> BTreeSet<RaftId> {
        let Membership { voters, outgoing, learners } = self.membership();
        let ids = voters.into_iter().chain(outgoing).chain(learners);
        ids.filter(|&id| index_of(id) == peer && id != self.disk.id).collect()
    }

    fn send(&self, to: RaftId, term: u64, body: Raft, io: &mut Io) {
        let message = Message::Raft { from: self.disk.id, to, term, body };
        io.sent.push(Envelope { from: self.me(), to: index_of(to), message });
    }

    fn send_recovery(&self, to: ServerId, message: restart::Message, io: &mut Io) {
        let message = Message::Recovery(message);
        io.sent.push(Envelope { from: self.me(), to: to.0.into(), message });
    }

    fn enter_term(&mut self, term: u64) {
        if term > self.disk.term {
            self.disk.term = term;
            self.disk.vote = None;
        }
        self.role = Role::Follower(None);
    }

    // What a server does of its own accord.

    pub fn tick(
        &mut self,
        elapsed: Duration,
        stage_of: impl Fn(usize) -> Option<Stage>,
        io: &mut Io,
    ) {
        if self.is_loading {
            return;
        }
        let stage_of = |id: ServerId| stage_of(id.0.into());
        let actions = self.recovery.tick(self.state(), elapsed, stage_of, |_| Silence::Suspect);
        self.carry_out(actions, io);
    }

    /// Lets time pass for its canvass, and repeats that.
    pub fn tick_canvass(
        &mut self,
        elapsed: Duration,
        is_absent: impl Fn(usize) -> bool,
        io: &mut Io,
    ) {
        let silence = if self.is_wary() { Silence::Suspect } else { Silence::Harmless };
        let silence_of =
            |id: ServerId| if is_absent(id.0.into()) { Silence::Absent } else { silence };
        let mut actions = self.recovery.tick_canvass(self.state(), elapsed, silence_of);
        actions.extend(self.recovery.repeat_canvass());
        self.carry_out(actions, io);
    }

    pub fn repeat_checks(&self, io: &mut Io) {
        let Role::Candidate(tally) = &self.role else { return };
        for (voter, check) in tally.unanswered(self.disk.end()) {
            self.send_recovery(server_of(voter), restart::Message::CheckVote(check), io);
        }
    }

    /// Tells it of a quorum that a term may get.
    pub fn warn(&mut self, term: u64, quorum: Quorum) {
        if quorum.leaves_out(server_of(self.disk.id)) {
            self.left_out_in = self.left_out_in.max(term);
        }
    }

    pub fn is_wary(&self) -> bool {
        self.left_out_in >= self.state().committed.term.max(1) && !Flaw::IgnoreWarning.is_planted()
    }

    pub fn ask_for_pre_votes(&mut self, io: &mut Io) {
        self.role = Role::PreCandidate(BTreeSet::from([self.disk.id]));
        for id in (0..self.servers).flat_map(|peer| self.ids_of(peer)) {
            self.send(id, self.disk.term + 1, Raft::RequestPreVote(self.disk.end()), io);
        }
    }

    pub fn stand(&mut self, quorum: Quorum) {
        self.disk.term += 1;
        self.disk.vote = Some(self.disk.id);
        self.role = Role::Candidate(Tally::new(self.disk.id, self.run, self.disk.term, quorum));
    }

    pub fn campaign(&mut self, quorum: Quorum, io: &mut Io) {
        self.stand(quorum);
        (0..self.servers).for_each(|peer| self.request_vote(peer, io));
    }

    pub fn request_vote(&self, peer: usize, io: &mut Io) {
        for id in self.ids_of(peer) {
            self.send(id, self.disk.term, Raft::RequestVote(self.disk.end()), io);
        }
    }

    pub fn propose(&mut self, payload: Payload) {
        self.disk.log.push(Entry { term: self.disk.term, payload });
    }

    /// Appends an entry once a round has confirmed the lead, as the real leader always does. That
    /// matters only if it may be resumed, so other searches save themselves the states.
    pub fn propose_once_confirmed(&mut self, payload: Payload, io: &mut Io) {
        match Flaw::AppendUnconfirmed.is_planted() {
            true => self.propose(payload),
            false => self.confirm_lead(Purpose::Append(payload), io),
        }
    }

    /// Sends a peer the entries that it has not acknowledged, as far as `last`.
    pub fn replicate(&self, peer: usize, last: usize, io: &mut Io) {
        let Role::Leader(leader) = &self.role else { return };
        for id in self.ids_of(peer) {
            let matched = leader.matched.get(&id).copied().unwrap_or(0);
            if matched < last {
                let after = self.disk.end_at(matched);
                let entries = self.disk.log[matched..last].to_vec();
                let append = Raft::Append { after, entries, commit: self.disk.commit };
                self.send(id, self.disk.term, append, io);
            }
        }
    }

    pub fn heartbeat(&self, peer: usize, io: &mut Io) {
        let Role::Leader(leader) = &self.role else { return };
        for id in self.ids_of(peer) {
            let matched = leader.matched.get(&id).copied().unwrap_or(0);
            let commit = self.disk.end_at(matched.min(self.disk.commit));
            let round = leader.round.as_ref().map_or(0, |round| round.number);
            self.send(
                id,
                self.disk.term,
                Raft::Heartbeat { commit, round, marks: leader.marks.clone() },
                io,
            );
        }
    }

    /// Begins a round of confirmation, unless one is under way. A read also needs a commit in this
    /// term.
    pub fn confirm_lead(&mut self, purpose: Purpose, io: &mut Io) {
        let has_committed = self.disk.end_at(self.disk.commit).term == self.disk.term;
        if let Role::Leader(Leader { round: round @ None, marks, .. }) = &mut self.role
            && (has_committed || purpose != Purpose::Read)
        {
            if let Purpose::Append(payload) = purpose {
                marks.push(payload);
            }
            let echoes = BTreeSet::from([self.disk.id]);
            *round = Some(Round { number: io.fresh_round, purpose, echoes });
            io.fresh_round += 1;
        }
    }

    // What a server does with a message.

    pub fn receive(&mut self, sender: usize, message: Message, io: &mut Io) {
        match message {
            Message::Recovery(asked) if self.is_loading => {
                for reply in restart::hand_over(&self.disk.tail(), &asked) {
                    self.send_recovery(ServerId(sender as u16), reply, io);
                }
            }
            Message::Recovery(restart::Message::VoteStands(check)) => {
                if let Role::Candidate(tally) = &mut self.role {
                    tally.confirm(check);
                }
                self.check_votes(io);
            }
            Message::Recovery(restart::Message::Fetch(held))
                if self.shortens_tails
                    && let Some(rest) = self.fullest_tail().rest(held)
                    && rest.end() > held =>
            {
                self.send_recovery(ServerId(sender as u16), restart::Message::Rest(rest), io);
            }
            Message::Recovery(restart::Message::Rest(rest)) => {
                let own = self.fullest_tail();
                if let Some(tail) = rest.joined_to(&own) {
                    self.receive(sender, Message::Recovery(restart::Message::Tail(tail)), io);
                } else if rest.end() > own.end() {
                    let fetch = restart::Message::Fetch(own.end());
                    self.send_recovery(ServerId(sender as u16), fetch, io);
                }
            }
            Message::Recovery(message) => {
                if let Role::Candidate(tally) = &mut self.role
                    && let restart::Message::Agrees(bid, Some(witness)) = message
                {
                    tally.witness(witness, bid, self.disk.end());
                }
                let actions = self.recovery.receive(self.state(), ServerId(sender as u16), message);
                self.carry_out(actions, io);
                self.check_votes(io);
            }
            Message::Raft { from, to, term, body } => {
                let asks_for_vote = matches!(body, Raft::RequestPreVote(_) | Raft::RequestVote(_));
                let admission =
                    admit(&self.recovery, self.disk.id, to, asks_for_vote, || self.is_voter());
                self.has_seen_successor |= admission.shows_successor;
                if admission.is_admitted {
                    self.receive_raft(from, term, body, io);
                }
            }
        }
    }

    fn fullest_tail(&self) -> Tail {
        self.recovery.tail(self.state()).cloned().unwrap_or_else(|| self.disk.tail())
    }

    fn carry_out(&mut self, actions: Vec<Action>, io: &mut Io) {
        for action in actions {
            match action {
                Action::Send(to, message) | Action::SendWhenDurable(to, message) => {
                    self.send_recovery(to, message, io)
                }
                Action::SendOwnTail(to) => {
                    self.send_recovery(to, restart::Message::Tail(self.disk.tail()), io)
                }
                Action::EnterTerm(term, vote) => {
                    self.enter_term(term);
                    let blocking_vote = vote.map(|leader| raft_id(leader, Incarnation(u32::MAX)));
                    self.disk.vote = blocking_vote.or(self.disk.vote);
                }
                Action::ConfirmLead(asker, run) => {
                    self.confirm_lead(Purpose::Restart(asker, run), io)
                }
                Action::Warn(term, quorum) => self.warn(term, quorum),
            }
        }
        if let Some(tail) = self.recovery.tail(self.state())
            && self.leader().is_none()
            && self.disk.append_tail(tail)
        {
            self.enter_term(self.disk.end().term);
        }
    }

    fn receive_raft(&mut self, from: RaftId, term: u64, body: Raft, io: &mut Io) {
        if let Raft::RequestPreVote(end) | Raft::RequestVote(end) = body {
            if self.recovery.is_pledged(self.state(), server_of(from), end) {
                return;
            }
            if let Some(objection) = self.recovery.objection(self.state(), end) {
                return self.send_recovery(server_of(from), objection, io);
            }
            // A follower that hears its leader ignores candidates. So does a leader, but in the
            // search it may have timed out unseen.
            if self.leader().is_some() && matches!(body, Raft::RequestPreVote(_)) {
                return;
            }
        }
        if term < self.disk.term {
            if let Raft::Append { .. } | Raft::Heartbeat { .. } | Raft::RequestPreVote(_) = body {
                self.send(from, self.disk.term, Raft::Refused(0), io);
            }
            return;
        }
        if term > self.disk.term && !matches!(body, Raft::RequestPreVote(_) | Raft::PreVote) {
            self.enter_term(term);
        }
        match body {
            Raft::RequestPreVote(end) => {
                let is_free = term > self.disk.term || self.disk.vote.is_none();
                let is_granted = is_free && end >= self.disk.end();
                match is_granted {
                    true => self.send(from, term, Raft::PreVote, io),
                    false => self.send(from, self.disk.term, Raft::Refused(0), io),
                }
            }
            Raft::PreVote => self.count_pre_vote(from, term, io),
            Raft::RequestVote(end) => {
                if self.disk.vote.is_none_or(|vote| vote == from) && end >= self.disk.end() {
                    self.disk.vote = Some(from);
                    self.send(from, term, Raft::Vote(self.run), io);
                }
            }
            Raft::Vote(run) => {
                if let Role::Candidate(tally) = &mut self.role {
                    tally.grant(from, run);
                }
                self.check_votes(io);
            }
            Raft::Append { after, entries, commit } => {
                self.role = Role::Follower(Some(index_of(from)));
                let index = after.index as usize;
                let last = after.index as usize + entries.len();
                if !self.disk.contains(after) {
                    return self.send(from, term, Raft::Refused(index), io);
                }
                self.disk.merge(index, &entries);
                self.disk.commit = self.disk.commit.max(commit.min(last));
                let answer = if self.is_stuck { Raft::Received } else { Raft::Appended };
                self.send(from, term, answer(last), io);
            }
            Raft::Heartbeat { commit, round, marks } => {
                self.role = Role::Follower(Some(index_of(from)));
                let index = commit.index as usize;
                match self.disk.contains(commit) {
                    true => self.disk.commit = self.disk.commit.max(index),
                    false => self.send(from, term, Raft::Refused(index), io),
                }
                if self.heard.0 < term || marks.starts_with(&self.heard.1) {
                    self.heard = if marks.is_empty() { Default::default() } else { (term, marks) };
                    self.send(from, term, Raft::Echo(round), io);
                }
            }
            Raft::Appended(index) => self.count_acknowledgement(from, index),
            Raft::Received(index) => {
                if let Role::Leader(leader) = &mut self.role {
                    leader.received.insert(from, index);
                }
                self.count_acknowledgement(from, 0);
            }
            Raft::Refused(index) => {
                if let Role::Leader(Leader { matched, .. }) = &mut self.role
                    && matched.get(&from).is_some_and(|&known| (1..=known).contains(&index))
                {
                    matched.remove(&from);
                }
            }
            Raft::Echo(number) => self.count_echo(from, number, io),
        }
    }

    fn count_pre_vote(&mut self, from: RaftId, term: u64, io: &mut Io) {
        let voters = self.membership();
        if let Role::PreCandidate(granted) = &mut self.role
            && term == self.disk.term + 1
            && granted.insert(from)
            && voters.is_majority(|id| granted.contains(&id))
        {
            self.campaign(Quorum::Wide, io);
        }
    }

    fn check_votes(&mut self, io: &mut Io) {
        let Role::Candidate(_) = self.role else { return };
        let voters = self.membership();
        let Role::Candidate(tally) = &mut self.role else { return };
        if self.is_lax {
            let (candidate, end) = (server_of(self.disk.id), self.disk.end());
            let bid = Bid { term: self.disk.term, candidate, end, quorum: Quorum::Wide };
            voters
                .voters
                .iter()
                .chain(&voters.outgoing)
                .for_each(|&id| tally.witness(id, bid, end));
        }
        let checks = tally.check(&voters, self.disk.end());
        if tally.is_won(&voters) {
            self.role = Role::Leader(Leader { quorum: tally.quorum(), ..Leader::default() });
            return self.propose(Payload::Write);
        }
        for (voter, check) in checks {
            self.send_recovery(server_of(voter), restart::Message::CheckVote(check), io);
        }
    }

    fn count_acknowledgement(&mut self, from: RaftId, index: usize) {
        let voters = self.membership();
        let Role::Leader(Leader { matched, received, quorum, .. }) = &mut self.role else { return };
        let known = matched.entry(from).or_default();
        *known = index.max(*known);
        let has = |id, index| match id == self.disk.id {
            true => !self.is_stuck,
            false => matched.get(&id).is_some_and(|&known| known >= index),
        };
        let knows =
            |id, index| id == self.disk.id || has(id, index) || received.get(&id) >= Some(&index);
        let is_committed = |&index: &usize| {
            self.disk.end_at(index).term == self.disk.term
                && voters.is_majority(|id| has(id, index))
                && (self.is_lax || quorum.is_met(&voters, |id| knows(id, index)))
        };
        let commit = (self.disk.commit + 1..=self.disk.log.len()).rfind(is_committed);
        self.disk.commit = commit.unwrap_or(self.disk.commit);
        self.change_membership();
    }

    /// Proposes the next change of membership, if the last one and an entry of this term are
    /// committed.
    fn change_membership(&mut self) {
        let Role::Leader(Leader { matched, .. }) = &self.role else { return };
        let is_change = |entry: &Entry| {
            !matches!(entry.payload, Payload::Write | Payload::OtherWrite | Payload::Rejoin(_))
        };
        if self.disk.log[self.disk.commit..].iter().any(is_change)
            || self.disk.end_at(self.disk.commit).term < self.disk.term
        {
            return;
        }
        let incarnations = self.disk.incarnations(self.servers);
        let caught_up = |id| matched.get(&id).is_some_and(|&known| known >= self.disk.commit);
        let payload = match incarnations.membership.next_step(&incarnations.newest, caught_up) {
            Some(membership::Step::AddLearner(id)) => Payload::AddLearner(id),
            Some(membership::Step::RemoveLearner(id)) => Payload::RemoveLearner(id),
            Some(membership::Step::Swap(pairs)) => Payload::Swap(pairs[0].0, pairs[0].1),
            Some(membership::Step::Finish) => Payload::Finish,
            None => return,
        };
        self.propose(payload);
    }

    fn count_echo(&mut self, from: RaftId, number: u32, io: &mut Io) {
        let Role::Leader(Leader { round: Some(_), .. }) = self.role else { return };
        let voters = self.membership();
        let Role::Leader(Leader { round: open, quorum, .. }) = &mut self.role else { return };
        let is_confirmed = |round: &mut Round| {
            round.echoes.extend((round.number == number).then_some(from));
            let has_echoed = |id| round.echoes.contains(&id);
            voters.is_majority(has_echoed) && (self.is_lax || quorum.is_met(&voters, has_echoed))
        };
        let Some(round) = open.take_if(is_confirmed) else { return };
        let (asker, run) = match round.purpose {
            Purpose::Read => return io.has_served_read = true,
            Purpose::Append(payload) => return self.propose(payload),
            Purpose::Restart(asker, run) => (asker, run),
        };
        if let Some(message) = self.recovery.lead_confirmed(self.state(), run) {
            self.send_recovery(asker, message, io);
        }
    }
}
