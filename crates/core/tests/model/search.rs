//! The states that the checker visits, and the steps between them.
//!
//! A step is one thing that a server or the adversary does, together with the messages that follow
//! from it. Each of those is delivered at once, or is lost, or is *late*: it stays in the network
//! until some later step delivers it. Every combination is tried. So a server that is paused, down
//! or cut off needs no step of its own, and nor does a one-way link: they are all runs in which
//! certain messages are lost or late, and certain servers take no steps.
//!
//! These reductions keep the search finite and small.
//!
//! - Only so many messages are late, and only so many inquiries are open, at any one time.
//! - A server stands for election at any moment, without a pre-vote, and a follower's leader times
//!   out at the end of every step. Pings always say what lets an inquiry go ahead. All of this
//!   allows more than the real server does, so safety is shown not to depend on those rules.
//! - A server that has no open inquiry forgets its finished ones and its peers' offers, as it would
//!   on hearing a leader. To repeat old findings is the same as for the first copy to be late. Some
//!   scenarios do without this, by `keeps_findings`.
//! - A server's messages to itself arrive at once.
//! - An inquiry is dropped once its asker has recovered or has restarted again.
//! - A canvass reaches nobody and ends at once, and any majority is a quorum, unless a
//!   resumption may go unnoticed.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::attendance::Silence;
use shardwright_core::recovery::restart::{self, Cause, RaftState};
use shardwright_core::recovery::timers::NOTICE;
use shardwright_core::recovery::{Run, Stage, startup};

use crate::disk::{Disk, Payload};
use crate::resuming;
use crate::scenario::Bounds;
use crate::server::{DEADLINE, Envelope, Io, Message, Purpose, Raft, Role, Server};
use crate::world::{Violation, World};

/// This lets a server ask to rejoin twice between two looks at its directory.
const REJOIN_REQUEST_TIME: Duration = Duration::from_millis(250);
/// A voter that is asked once a second has answered after this many times.
const ASKS_PER_ANSWER: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Stand(usize),
    RequestVote {
        candidate: usize,
        voter: usize,
    },
    Write(usize),
    /// The same, with the round of confirmation that comes before it.
    ConfirmedWrite(usize),
    /// A leader sends a follower its log, as far as index `last`.
    Replicate {
        leader: usize,
        follower: usize,
        last: usize,
    },
    Heartbeat {
        leader: usize,
        follower: usize,
    },
    /// A leader that lacks a committed entry begins a read. Any other leader's read cannot be
    /// stale.
    BeginStaleRead(usize),
    /// A restarted voter's request for help reaches one voter.
    Recover {
        asker: usize,
        helper: usize,
    },
    /// The same, just after that voter has stepped down as the leader.
    RecoverAtFormerLeader {
        asker: usize,
        helper: usize,
    },
    /// A server repeats its inquiries to one peer.
    Inquire {
        inquirer: usize,
        peer: usize,
    },
    /// A server's deadline passes. If it is sound, it first exchanges messages with all who are.
    Deadline {
        server: usize,
        faulty: BTreeSet<usize>,
    },
    /// A server repeats its canvass to one peer.
    Canvass {
        canvasser: usize,
        peer: usize,
    },
    /// A server's canvass runs out of time. If it is sound and the quorum is named, it first reaches
    /// all who are.
    EndCanvass(usize),
    /// A server reaches the rest of a named quorum, and its notice to the others passes unanswered.
    /// They then know that they may have been left out, as [`left_out`](crate::left_out) shows.
    GiveNotice(usize),
    /// The late message with this number arrives.
    Arrive(usize),
    Crash(usize),
    /// A copy is made of a server's disk.
    Copy(usize),
    /// A server restarts on that copy.
    RollBack(usize),
    /// A snapshot is taken of a server's disk and memory.
    Snapshot(usize),
    /// A server goes back to that snapshot, and runs on from there.
    Resume(usize),
    /// A resumed server hears a peer. Until then no other message passes, as [`resuming`] shows.
    Notice(usize),
    /// A server's files go out of sight, which restarts it.
    Hide(usize),
    Reveal(usize),
    Boot {
        server: usize,
        sponsor: Option<usize>,
    },
    Retire(usize),
}

/// What becomes of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Delivered,
    /// It is an inquiry, and its receiver puts off the answer and is not asked again in time.
    Deferred,
    Lost,
    Late,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub world: World,
    pub late: Vec<Envelope>,
    /// The open inquiries, as pairs of inquirer and asker.
    inquiries: BTreeSet<(usize, usize)>,
    /// The copy of a disk that the next roll-back will put back.
    copy: Option<Disk>,
    /// The same, with the server's memory.
    snapshot: Option<Box<Server>>,
    /// How many more of each event there may be.
    pub writes: u8,
    pub crashes: u8,
    pub roll_backs: u8,
    pub hidings: u8,
    pub retirements: u8,
}

/// One way for a step to end: the messages that it caused, their fates, and the resulting state.
#[derive(Clone, Debug, PartialEq)]
pub struct Outcome {
    pub step: Step,
    pub fates: Vec<Fate>,
    pub next: State,
}

/// A step whose messages are still on their way.
#[derive(Clone)]
struct Unfinished<'a> {
    bounds: &'a Bounds,
    state: State,
    io: Io,
    fates: Vec<Fate>,
}

impl State {
    pub fn new(bounds: &Bounds) -> State {
        let mut world = World::new(bounds.servers);
        world.set_lax(!bounds.is_unnoticed);
        State {
            world,
            late: Vec::new(),
            inquiries: BTreeSet::new(),
            copy: None,
            snapshot: None,
            writes: 0,
            crashes: 0,
            roll_backs: 0,
            hidings: 0,
            retirements: 0,
        }
    }

    /// Adds every way in which every possible step can end.
    pub fn outcomes(&self, bounds: &Bounds, outcomes: &mut Vec<Outcome>) {
        for step in self.steps(bounds) {
            let mut open = vec![self.begin(&step, bounds)];
            while let Some(mut unfinished) = open.pop() {
                if !unfinished.has_message() {
                    let fates = std::mem::take(&mut unfinished.fates);
                    let next = unfinished.finish(self);
                    if next.is_within(bounds) && next != *self {
                        outcomes.push(Outcome { step: step.clone(), fates, next });
                    }
                    continue;
                }
                if unfinished.state.late.len() < bounds.late {
                    open.push(unfinished.clone().decide(Fate::Late));
                }
                if bounds.defers && is_inquiry(&unfinished.io.sent[0]) {
                    open.push(unfinished.clone().decide(Fate::Deferred));
                }
                open.push(unfinished.clone().decide(Fate::Lost));
                open.push(unfinished.decide(Fate::Delivered));
            }
        }
    }

    /// Takes one step, and returns the messages too. Those beyond the given fates are delivered.
    pub fn take(
        &self,
        step: &Step,
        fates: &[Fate],
        bounds: &Bounds,
    ) -> (State, Vec<(Envelope, Fate)>) {
        let mut unfinished = self.begin(step, bounds);
        let mut messages = Vec::new();
        while unfinished.has_message() {
            let fate = fates.get(messages.len()).copied().unwrap_or(Fate::Delivered);
            messages.push((unfinished.io.sent[0].clone(), fate));
            unfinished = unfinished.decide(fate);
        }
        (unfinished.finish(self), messages)
    }

    fn is_within(&self, bounds: &Bounds) -> bool {
        self.world
            .servers()
            .all(|server| self.world.machine(server).server.disk.term <= bounds.term)
    }

    fn steps(&self, bounds: &Bounds) -> Vec<Step> {
        let mut steps: Vec<_> = (0..self.late.len()).map(Step::Arrive).collect();
        for me in self.world.servers() {
            match self.world.running(me) {
                Some(server) if server.is_unaware => {
                    steps.push(Step::Notice(me));
                    steps.extend(self.write_step(server, bounds));
                }
                Some(server) => {
                    self.raft_steps(server, bounds, &mut steps);
                    self.recovery_steps(server, bounds, &mut steps);
                }
                None => self.boot_steps(me, &mut steps),
            }
            self.fault_steps(me, bounds, &mut steps);
        }
        steps
    }

    fn peers(&self, me: usize) -> impl Iterator<Item = usize> {
        self.world.servers().filter(move |&peer| peer != me)
    }

    fn write_step(&self, server: &Server, bounds: &Bounds) -> Option<Step> {
        let write = if bounds.resumes { Step::ConfirmedWrite } else { Step::Write };
        (server.leads() && self.writes > 0).then(|| write(server.me()))
    }

    fn raft_steps(&self, server: &Server, bounds: &Bounds, steps: &mut Vec<Step>) {
        let me = server.me();
        let disk = &server.disk;
        if disk.term < bounds.term && bounds.candidates.contains(&me) && server.may_stand() {
            steps.push(Step::Stand(me));
        }
        if let Role::Candidate(_) = server.role {
            steps.extend(self.peers(me).map(|voter| Step::RequestVote { candidate: me, voter }));
        }
        if server.leads() {
            steps.extend(self.write_step(server, bounds));
            let latest = self.world.committed.last().map_or(0, |entry| entry.term);
            steps.extend((disk.term < latest).then_some(Step::BeginStaleRead(me)));
            for follower in self.peers(me) {
                if bounds.spreads_logs
                    || server.is_confirming()
                    || self.world.machine(follower).damage.is_old
                {
                    steps.push(Step::Heartbeat { leader: me, follower });
                }
                let first = if bounds.spreads_logs { 2 } else { disk.log.len() };
                let lasts = first..=disk.log.len();
                steps.extend(lasts.map(|last| Step::Replicate { leader: me, follower, last }));
            }
        }
    }

    fn recovery_steps(&self, server: &Server, bounds: &Bounds, steps: &mut Vec<Step>) {
        let me = server.me();
        if !server.recovery.is_recovered() {
            let has_room = self.inquiries.len() < bounds.inquiries;
            for helper in self.world.servers() {
                let Some(leads) = self.world.running(helper).map(Server::leads) else { continue };
                steps.extend((has_room || leads).then_some(Step::Recover { asker: me, helper }));
                let after_resigning = Step::RecoverAtFormerLeader { asker: me, helper };
                steps.extend((has_room && leads).then_some(after_resigning));
            }
        }
        if self.is_inquiring(me) || bounds.keeps_findings {
            steps.extend(self.peers(me).map(|peer| Step::Inquire { inquirer: me, peer }));
        }
        if self.is_inquiring(me) {
            // Only an old disk limits how many servers may be faulty, and then the rest must be
            // running.
            let faulty = if self.world.has_old_disk() {
                self.faulty(bounds)
            } else {
                self.world.servers().collect()
            };
            let is_down =
                |server| !faulty.contains(&server) && self.world.running(server).is_none();
            if !self.world.servers().any(is_down) {
                steps.push(Step::Deadline { server: me, faulty });
            }
        }
        if let Some(bid) = server.recovery.canvassing() {
            let is_for_witnesses = bid.quorum == Quorum::Wide && usize::from(bid.candidate.0) == me;
            // On five servers, the order of the answers would take too many states.
            let peers = self.peers(me).filter(|_| bounds.servers == 3 || is_for_witnesses);
            steps.extend(peers.map(|peer| Step::Canvass { canvasser: me, peer }));
            steps.push(Step::EndCanvass(me));
            let needs_only_notice = bid.quorum != Quorum::Wide && !server.is_wary();
            steps.extend((needs_only_notice && !bounds.is_prompt).then_some(Step::GiveNotice(me)));
        }
        if self.retirements > 0 && server.is_superseded() {
            steps.push(Step::Retire(me));
        }
    }

    fn faulty(&self, bounds: &Bounds) -> BTreeSet<usize> {
        let victims = bounds.victims.iter().filter(|_| bounds.is_unnoticed);
        self.world.damaged().into_iter().chain(victims.chain(bounds.unreliable).copied()).collect()
    }

    fn boot_steps(&self, me: usize, steps: &mut Vec<Step>) {
        steps.push(Step::Boot { server: me, sponsor: None });
        let next = self.world.machine(me).boot.as_ref().map(|boot| boot.next);
        if let Some(startup::Action::AskToRejoin(_)) = next {
            steps.extend(self.peers(me).map(|peer| Step::Boot { server: me, sponsor: Some(peer) }));
        }
    }

    fn fault_steps(&self, me: usize, bounds: &Bounds, steps: &mut Vec<Step>) {
        let is_affordable = || {
            let others = self.faulty(bounds).into_iter().filter(|&server| server != me);
            others.count() < self.world.tolerance()
        };
        steps.extend((self.crashes > 0).then_some(Step::Crash(me)));
        let machine = self.world.machine(me);
        let may_roll_back = self.roll_backs > 0 && bounds.victims.contains(&me);
        if may_roll_back && bounds.resumes {
            match &self.snapshot {
                None if bounds.is_prompt && machine.server.leads() => {}
                None => steps.push(Step::Snapshot(me)),
                Some(snapshot) if snapshot.me() == me && snapshot.disk != machine.server.disk => {
                    steps.extend(is_affordable().then_some(Step::Resume(me)));
                }
                Some(_) => {}
            }
        } else if may_roll_back {
            match &self.copy {
                None => steps.push(Step::Copy(me)),
                Some(copy) if crate::disk::index_of(copy.id) == me => {
                    let is_older = *copy != machine.server.disk;
                    steps.extend((is_older && is_affordable()).then_some(Step::RollBack(me)));
                }
                Some(_) => {}
            }
        }
        if machine.damage.is_hidden {
            steps.push(Step::Reveal(me));
        } else if self.hidings > 0
            && bounds.victims.contains(&me)
            && (!self.world.has_old_disk() || is_affordable())
        {
            steps.push(Step::Hide(me));
        }
    }

    fn is_inquiring(&self, me: usize) -> bool {
        self.inquiries.iter().any(|&(inquirer, _)| inquirer == me)
    }

    fn begin<'a>(&self, step: &Step, bounds: &'a Bounds) -> Unfinished<'a> {
        let round_of = |late: &Envelope| match late.message {
            Message::Raft { body: Raft::Heartbeat { round, .. } | Raft::Echo(round), .. } => round,
            _ => 0,
        };
        let fresh_round =
            (1..).find(|&round| !self.late.iter().map(round_of).contains(&round)).unwrap();
        let io = Io { fresh_round, ..Io::default() };
        let mut unfinished = Unfinished { bounds, state: self.clone(), io, fates: Vec::new() };
        unfinished.carry_out(step);
        unfinished
    }
}

impl Unfinished<'_> {
    fn carry_out(&mut self, step: &Step) {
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
            Step::EndCanvass(me) => self.end_canvass(me),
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
            Step::Snapshot(me) => state.snapshot = Some(world.machine(me).server.clone().into()),
            Step::Resume(me) => {
                state.roll_backs = state.roll_backs.saturating_sub(1);
                state.inquiries.retain(|&(inquirer, asker)| inquirer != me && asker != me);
                let machine = world.machine_mut(me);
                let later_run = machine.server.run;
                machine.server = *state.snapshot.take().expect("a snapshot has been taken");
                machine.damage.is_old = true;
                machine.has_been_resumed = self.bounds.is_unnoticed;
                if !self.bounds.is_unnoticed && resuming::is_noticed(machine.server.servers) {
                    // The run is of no use until it notices, and no later one may repeat it.
                    (machine.server.run, machine.server.is_unaware) = (later_run, true);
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
    fn end_canvass(&mut self, me: usize) {
        let faulty = self.state.faulty(self.bounds);
        let bid = self.state.world.machine(me).server.recovery.canvassing();
        let waits = self.bounds.is_prompt || bid.is_some_and(|bid| bid.quorum != Quorum::Wide);
        self.canvass(me, |server| waits && !faulty.contains(&server), DEADLINE);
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
    fn has_message(&mut self) -> bool {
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

    fn decide(mut self, fate: Fate) -> Self {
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

    fn finish(self, before: &State) -> State {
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

fn is_inquiry(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Recovery(restart::Message::Inquire { .. }))
}
