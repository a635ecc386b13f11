//! Carrying out one step, and deciding the fates of its messages.

use std::collections::BTreeSet;
use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::attendance::Silence;
use shardwright_core::recovery::restart::{self, Cause, RaftState};
use shardwright_core::recovery::timers::NOTICE;
use shardwright_core::recovery::{Run, Stage};

use super::{Fate, State, Step};
use crate::disk::Payload;
use crate::resuming;
use crate::scenario::Bounds;
use crate::server::{DEADLINE, Envelope, Io, Message, Purpose, Raft, Role, Server};
use crate::world::Violation;

/// This lets a server ask to rejoin twice between two looks at its directory.
const REJOIN_REQUEST_TIME: Duration = Duration::from_millis(250);
/// A voter that is asked once a second has answered after this many times.
const ASKS_PER_ANSWER: usize = 2;

/// A step whose messages are still on their way.
#[derive(Clone)]
pub struct Unfinished<'a> {
    pub bounds: &'a Bounds,
    pub state: State,
    pub io: Io,
    pub fates: Vec<Fate>,
}

impl Unfinished<'_> {
    pub fn carry_out(&mut self, step: &Step) {
        let state = &mut self.state;
        let io = &mut self.io;
        let world = &mut state.world;
        match *step {
            Step::Stand(me) => world.act(me, io, |server, _| server.stand(Quorum::Wide)),
            Step::RequestVote { candidate, voter } => {
                world.act(candidate, io, |server, io| server.request_vote(voter, io))
            }
            Step::Write(me) => {
                state.writes = state.writes.saturating_sub(1);
                world.act(me, io, |server, _| server.propose(Payload::Write));
            }
            Step::ConfirmedWrite(me) => {
                state.writes = state.writes.saturating_sub(1);
                let is_old = world.machine(me).damage.is_old;
                let payload = if is_old { Payload::OtherWrite } else { Payload::Write };
                world.act(me, io, |server, io| server.propose_once_confirmed(payload, io));
            }
            Step::Replicate { leader, follower, last } => {
                world.machine(leader).server.replicate(follower, last, io)
            }
            Step::Heartbeat { leader, follower } => {
                world.machine(leader).server.heartbeat(follower, io)
            }
            Step::BeginStaleRead(me) => {
                world.act(me, io, |server, io| server.confirm_lead(Purpose::Read, io))
            }
            Step::Recover { asker, helper } => self.ask_for_help(asker, helper),
            Step::RecoverAtFormerLeader { asker, helper } => {
                world.act(helper, io, |server, _| server.role = Role::Follower(None));
                self.ask_for_help(asker, helper);
            }
            Step::Inquire { inquirer, peer } => {
                self.tick(inquirer, Duration::ZERO, |to| to == peer)
            }
            Step::Deadline { server, ref faulty } => self.pass_deadline(server, faulty),
            Step::Canvass { canvasser, peer } => {
                self.tick_canvass(canvasser, Duration::ZERO, |to| to == peer)
            }
            Step::EndCanvass(me) => self.end_canvass(me, false),
            Step::EndOverdueCanvass(me) => self.end_canvass(me, true),
            Step::GiveNotice(me) => self.give_notice(me),
            Step::Arrive(number) => {
                let envelope = state.late.remove(number);
                self.deliver(envelope);
            }
            Step::Crash(me) => {
                state.crashes = state.crashes.saturating_sub(1);
                self.restart(me);
            }
            Step::Copy(me) => state.copy = Some(world.machine(me).server.disk.clone()),
            Step::RollBack(me) => {
                state.roll_backs = state.roll_backs.saturating_sub(1);
                let machine = world.machine_mut(me);
                machine.server.disk = state.copy.take().expect("a copy has been made");
                machine.damage.is_old = true;
                self.restart(me);
            }
            Step::Snapshot(me) => state.snapshots.push(world.machine(me).server.clone()),
            Step::Resume(me) => {
                state.roll_backs = state.roll_backs.saturating_sub(1);
                state.inquiries.retain(|&(inquirer, asker)| inquirer != me && asker != me);
                let machine = world.machine_mut(me);
                let later_run = machine.server.run;
                machine.server = state.snapshots.pop().expect("a snapshot has been taken");
                machine.damage.is_old = true;
                machine.has_been_resumed = self.bounds.is_unnoticed;
                if !self.bounds.is_unnoticed && resuming::is_noticed(machine.server.servers) {
                    // The run is of no use until it notices, and no later one may repeat it.
                    (machine.server.run, machine.server.is_unaware) = (later_run, true);
                } else if later_run != machine.server.run {
                    world.undo_runs(me, later_run);
                }
            }
            Step::Notice(me) => {
                let server = &mut world.machine_mut(me).server;
                server.doubt(Run(server.run.0 + 1));
            }
            Step::Hide(me) => {
                state.hidings = state.hidings.saturating_sub(1);
                world.machine_mut(me).damage.is_hidden = true;
                self.restart(me);
            }
            Step::Reveal(me) => world.machine_mut(me).damage.is_hidden = false,
            Step::Boot { server, sponsor } => world.boot(server, sponsor, REJOIN_REQUEST_TIME),
            Step::Retire(me) => {
                world.retire_if_due(me, Duration::MAX, |_| true);
                if world.running(me).is_none() {
                    state.retirements = state.retirements.saturating_sub(1);
                    state.inquiries.retain(|&(inquirer, _)| inquirer != me);
                }
            }
        }
    }

    fn restart(&mut self, me: usize) {
        self.state.world.restart(me);
        self.state.inquiries.retain(|&(inquirer, asker)| inquirer != me && asker != me);
    }

    fn ask_for_help(&mut self, asker: usize, helper: usize) {
        let world = &mut self.state.world;
        let request = restart::Message::Recover(world.machine(asker).server.run, Cause::Restart);
        let message = Message::Recovery(request);
        world.deliver(Envelope { from: asker, to: helper, message }, &mut self.io);
        // The helper answers at once if it has already held that inquiry.
        if self.io.sent.is_empty() && !world.machine(helper).server.leads() {
            self.state.inquiries.insert((helper, asker));
            self.tick(helper, Duration::ZERO, |_| false);
        }
    }

    /// Ticks a server. Its findings are sent, and its other messages only to those that it
    /// `reaches`.
    fn tick(&mut self, me: usize, elapsed: Duration, reaches: impl Fn(usize) -> bool) {
        let stage_of = |_| Some(Stage::Restarted);
        self.state.world.act(me, &mut self.io, |server, io| server.tick(elapsed, stage_of, io));
        if self.state.world.machine(me).server.leader().is_some() {
            self.state.inquiries.retain(|&(inquirer, _)| inquirer != me);
        }
        self.io.sent.retain(|envelope| match envelope.message {
            Message::Recovery(restart::Message::Recover(..)) => false,
            Message::Recovery(restart::Message::FromInquiry(..)) => true,
            _ => envelope.to == me || reaches(envelope.to),
        });
    }

    /// Ticks a server until its deadline passes. It uses fewer ticks than a real server, but enough
    /// to ask each peer twice and to fetch from each. The first is long enough for an earlier fetch
    /// to be repeated.
    fn pass_deadline(&mut self, me: usize, faulty: &BTreeSet<usize>) {
        let is_valid = |server: usize| !faulty.contains(&server);
        let mut findings = Vec::new();
        if is_valid(me) {
            let short_ticks = self.state.world.servers().map(|_| Duration::from_millis(100));
            for elapsed in [Duration::from_secs(1)].into_iter().chain(short_ticks) {
                self.tick(me, elapsed, is_valid);
                while self.has_message() {
                    let envelope = self.next_message();
                    match envelope.message {
                        Message::Recovery(restart::Message::FromInquiry(..)) => {
                            findings.push(envelope)
                        }
                        _ if is_valid(envelope.to) => self.deliver(envelope),
                        _ => {}
                    }
                }
            }
        }
        self.io.sent = findings;
        self.tick(me, 2 * DEADLINE, |_| false);
    }

    /// Ticks a server's canvass, whose questions go only to those that it `reaches`.
    fn tick_canvass(&mut self, me: usize, elapsed: Duration, reaches: impl Fn(usize) -> bool) {
        let io = &mut self.io;
        self.state.world.act(me, io, |server, io| server.tick_canvass(elapsed, |_| false, io));
        io.sent.retain(|envelope| !is_canvass(envelope) || reaches(envelope.to));
    }

    /// Has a sound server ask the other sound ones and fetch from each, and then lets its time pass.
    fn end_canvass(&mut self, me: usize, is_overdue: bool) {
        let faulty = self.state.faulty(self.bounds);
        let bid = self.state.world.machine(me).server.recovery.canvassing();
        let waits = self.bounds.is_prompt || bid.is_some_and(|bid| bid.quorum != Quorum::Wide);
        let is_member = |server| bid.is_some_and(|bid| bid.quorum.names(ServerId(server as u16)));
        let ignores = |server| is_overdue && server != me && is_member(server);
        self.canvass(me, |server| waits && !faulty.contains(&server) && !ignores(server), DEADLINE);
    }

    fn give_notice(&mut self, me: usize) {
        let world = &mut self.state.world;
        let Some(bid) = world.machine(me).server.recovery.canvassing() else { return };
        self.canvass(me, |server| bid.quorum.names(ServerId(server as u16)), NOTICE);
        for server in self.state.world.servers() {
            self.state.world.machine_mut(server).server.warn(bid.term, bid.quorum);
        }
    }

    /// Has a server exchange messages with those that it `reaches`, and then lets some time pass.
    fn canvass(&mut self, me: usize, reaches: impl Fn(usize) -> bool + Copy, elapsed: Duration) {
        let mut verdicts = Vec::new();
        if reaches(me) {
            self.tick_canvass(me, Duration::ZERO, reaches);
            for round in self.state.world.servers() {
                while self.has_message() {
                    let envelope = self.next_message();
                    match envelope.message {
                        Message::Recovery(restart::Message::VoteStands(_)) => {
                            verdicts.push(envelope)
                        }
                        _ if reaches(envelope.to) => self.deliver(envelope),
                        _ => {}
                    }
                }
                if round + 1 < self.bounds.servers {
                    self.tick(me, Duration::from_secs(1), reaches);
                }
            }
        }
        self.io.sent = verdicts;
        self.tick_canvass(me, elapsed, |_| false);
    }

    /// Delivers the messages that servers have sent to themselves, up to the first that is for
    /// another.
    pub fn has_message(&mut self) -> bool {
        while self.io.sent.first().is_some_and(|envelope| envelope.from == envelope.to) {
            let envelope = self.next_message();
            self.deliver(envelope);
        }
        !self.io.sent.is_empty()
    }

    /// If the receiver puts off its answer to an inquiry, that time passes and it is asked again.
    fn deliver(&mut self, envelope: Envelope) {
        let world = &mut self.state.world;
        let io = &mut self.io;
        if let Message::Recovery(restart::Message::CheckVote(check)) = envelope.message {
            let voter = envelope.to;
            let Bounds { is_unnoticed, is_prompt, .. } = *self.bounds;
            let matters = is_prompt || check.quorum != Quorum::Wide || envelope.from == voter;
            world.deliver(envelope, io);
            let elapsed = if is_unnoticed && matters { Duration::ZERO } else { DEADLINE };
            return self.tick_canvass(voter, elapsed, |_| false);
        }
        if !is_inquiry(&envelope) {
            return world.deliver(envelope, io);
        }
        let earlier = io.sent.len();
        let is_answer = |sent: &Envelope| {
            matches!(sent.message, Message::Recovery(restart::Message::Answer(..)))
        };
        for _ in 0..ASKS_PER_ANSWER {
            world.deliver(envelope.clone(), io);
            if io.sent[earlier..].iter().any(is_answer) {
                return;
            }
            // This tick hears no peers, so the deadlines of the receiver's own inquiries do not
            // advance.
            world.act(envelope.to, io, |server, io| {
                server.tick(Duration::from_secs(1), |_| None, io)
            });
            io.sent.truncate(earlier);
        }
    }

    fn next_message(&mut self) -> Envelope {
        let envelope = self.io.sent.remove(0);
        if let Message::Recovery(restart::Message::FromInquiry(..)) = envelope.message {
            self.state.inquiries.remove(&(envelope.from, envelope.to));
        }
        envelope
    }

    pub fn decide(mut self, fate: Fate) -> Self {
        let envelope = self.next_message();
        match fate {
            Fate::Delivered => self.deliver(envelope),
            Fate::Deferred => self.state.world.deliver(envelope, &mut self.io),
            Fate::Lost => {}
            Fate::Late => self.state.late.push(envelope),
        }
        self.fates.push(fate);
        self
    }

    pub fn finish(self, before: &State) -> State {
        let (mut state, bounds) = (self.state, self.bounds);
        if self.io.has_served_read {
            state.world.violation = Some(Violation::StaleRead);
        }
        let is_waiting =
            |asker| state.world.running(asker).is_some_and(|asker| !asker.recovery.is_recovered());
        state.inquiries.retain(|&(_, asker)| is_waiting(asker));
        state.late.retain(|late| !is_obsolete(late, &state.world.machine(late.to).server));
        for me in state.world.servers() {
            if !state.world.has_touched(&before.world, me)
                && before.is_inquiring(me) == state.is_inquiring(me)
            {
                continue;
            }
            let forgets = !bounds.keeps_findings && !state.is_inquiring(me);
            let server = &mut state.world.machine_mut(me).server;
            if let Role::Follower(leader) = &mut server.role {
                *leader = None;
            }
            // Nobody heeds a respite here, so its age need not tell states apart.
            if server.recovery.canvassing().is_none() {
                server.tick_canvass(DEADLINE, |_| false, &mut Io::default());
            }
            if forgets {
                let with_leader = RaftState { leader: Some(ServerId(0)), ..server.state() };
                server.recovery.tick(with_leader, DEADLINE, |_| None, |_| Silence::Suspect);
            }
        }
        state
    }
}

/// Whether a message is a reply to something that its receiver has given up for good.
fn is_obsolete(envelope: &Envelope, receiver: &Server) -> bool {
    use restart::Message::{FromInquiry, FromLeader, VoteStands};
    let stands_in = |term| matches!(&receiver.role, Role::Candidate(tally) if tally.term() == term);
    let leads_in = |term| receiver.leads() && receiver.disk.term == term;
    match envelope.message {
        Message::Raft { term, body: Raft::Vote(_), .. } => !stands_in(term),
        Message::Raft { term, body: Raft::Appended(_), .. } => !leads_in(term),
        Message::Raft { term, body: Raft::Echo(round), .. } => !leads_in(term) || round == 0,
        Message::Recovery(VoteStands(check)) => !stands_in(check.term),
        Message::Recovery(FromLeader(run, _) | FromInquiry(run, _)) => run != receiver.run,
        _ => false,
    }
}

fn is_canvass(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Recovery(restart::Message::Canvass(_)))
}

pub fn is_inquiry(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Recovery(restart::Message::Inquire { .. }))
}
