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

mod step;
mod unfinished;

use std::collections::BTreeSet;

use itertools::Itertools;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::startup;

pub use self::step::{Fate, Step};
use self::unfinished::{Unfinished, is_inquiry};
use crate::disk::Disk;
use crate::scenario::Bounds;
use crate::server::{Envelope, Io, Message, Raft, Role, Server};
use crate::world::World;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub world: World,
    pub late: Vec<Envelope>,
    /// The open inquiries, as pairs of inquirer and asker.
    inquiries: BTreeSet<(usize, usize)>,
    /// The copy of a disk that the next roll-back will put back.
    copy: Option<Disk>,
    /// The same, with the server's memory.
    snapshots: Vec<Server>,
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

impl State {
    pub fn new(bounds: &Bounds) -> State {
        let mut world = World::new(bounds.servers);
        world.set_lax(!bounds.is_unnoticed);
        for server in world.servers() {
            world.machine_mut(server).server.shortens_tails = bounds.shortens_tails;
        }
        State {
            world,
            late: Vec::new(),
            inquiries: BTreeSet::new(),
            copy: None,
            snapshots: Vec::new(),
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
            steps.extend((bid.quorum != Quorum::Wide).then_some(Step::EndOverdueCanvass(me)));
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
            match self.snapshots.last() {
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
