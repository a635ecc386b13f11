//! The check of progress: from a given state, F+1 sound servers must commit a write within 20 s.
//!
//! For each choice of the F others, and each thing that may ail them, this plays one timed run. Unlike
//! the search it has the rules that exist only for progress: pings, pre-votes, election timeouts, and
//! a leader that steps down when it hears no majority.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;
use shardwright_core::recovery::{Stage, restart};

use crate::disk::Payload;
use crate::search::State;
use crate::server::{Envelope, Io, Message, Raft, Role, Server};
use crate::world::{Violation, World};

/// The interval at which the real driver ticks `Recovery`, and sends pings and heartbeats.
const TICK: Duration = Duration::from_millis(100);
const LIMIT_TICKS: usize = 200;
/// A message takes 25 ms, with the sync that it may need. So an election outlasts a tick.
const HOPS_PER_TICK: usize = 4;
const ELECTION_TIMEOUT_TICKS: usize = 4;
/// Servers take turns to stand, and each turn is long enough for an election.
const TURN_TICKS: usize = 2;

/// What is wrong with the faulty servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Down,
    /// They answer and vote, but are too sick to hand over a tail or to stand for election.
    Feeble,
    /// Their disks hang, so they send only what needs no write.
    Stuck,
    /// They restart every this many ticks.
    CrashLoop(usize),
    /// They are heard by all, but hear only each other.
    Deaf,
    /// They are heard by all, but of the sound servers they hear only one. They also restart every this
    /// many ticks.
    HalfDeaf(usize),
}

impl Ailment {
    pub const ALL: &[Ailment] = &[
        Ailment::Down,
        Ailment::Feeble,
        Ailment::Stuck,
        Ailment::CrashLoop(3),
        Ailment::CrashLoop(45),
        Ailment::Deaf,
        Ailment::HalfDeaf(3),
        Ailment::HalfDeaf(45),
    ];
}

/// A run in which no write committed in time, or which broke some other promise.
#[derive(Debug)]
#[expect(dead_code, reason = "the fields are there to be printed")]
pub struct Stall {
    faulty: BTreeSet<usize>,
    ailment: Ailment,
    violation: Option<Violation>,
    /// The stage and the term of each server at the end.
    servers: Vec<(Stage, u64)>,
}

pub fn find_stall(state: &State, ailments: &[Ailment]) -> Option<Stall> {
    let world = &state.world;
    if ailments.is_empty() || world.violation.is_some() {
        return None;
    }
    let damaged = world.damaged();
    let minorities = world.servers().combinations(world.tolerance()).map(BTreeSet::from_iter);
    let minorities = minorities.filter(|faulty| faulty.is_superset(&damaged));
    minorities.cartesian_product(ailments).find_map(|(faulty, &ailment)| {
        let mut run = TimedRun::new(state, faulty, ailment);
        if run.commits_a_write() {
            return None;
        }
        let term = |server| run.world.machine(server).server.disk.term;
        let servers = world.servers().map(|server| (run.stage(server), term(server))).collect();
        Some(Stall { faulty: run.faulty, ailment, violation: run.world.violation, servers })
    })
}

struct TimedRun {
    world: World,
    io: Io,
    faulty: BTreeSet<usize>,
    ailment: Ailment,
    /// An index that no log had reached at the start.
    goal: usize,
    now: usize,
    /// For each server, the tick at which it last had a Raft message from each other one.
    heard_at: Vec<Vec<usize>>,
    /// For each server, the tick at which it last voted or heard a leader.
    calm_at: Vec<usize>,
}

impl TimedRun {
    fn new(state: &State, faulty: BTreeSet<usize>, ailment: Ailment) -> TimedRun {
        let mut world = state.world.clone();
        for &server in &faulty {
            world.machine_mut(server).server.is_stuck = ailment == Ailment::Stuck;
        }
        let servers = world.servers().len();
        let lengths = world.servers().map(|server| world.machine(server).server.disk.log.len());
        TimedRun {
            goal: lengths.max().unwrap() + 1,
            world,
            io: Io { sent: state.late.clone(), fresh_round: 100, has_served_read: false },
            faulty,
            ailment,
            now: 0,
            heard_at: vec![vec![0; servers]; servers],
            calm_at: vec![0; servers],
        }
    }

    /// Whether a sound server comes to know that a new entry is committed.
    fn commits_a_write(&mut self) -> bool {
        while self.now < LIMIT_TICKS && self.world.violation.is_none() {
            let stages: Vec<_> = self.world.servers().map(|server| self.stage(server)).collect();
            self.world.servers().for_each(|server| self.tick(server, &stages));
            (0..HOPS_PER_TICK).for_each(|_| self.deliver_all());
            let mut sound = self.world.servers().filter(|server| !self.faulty.contains(server));
            if sound.any(|server| self.world.machine(server).server.disk.commit >= self.goal) {
                return self.world.violation.is_none();
            }
            self.now += 1;
        }
        false
    }

    fn stage(&self, server: usize) -> Stage {
        let stage = |server: &Server| server.recovery.stage(server.state());
        self.world.running(server).map_or(Stage::Diskless, stage)
    }

    fn ailment_of(&self, server: usize) -> Option<Ailment> {
        self.faulty.contains(&server).then_some(self.ailment)
    }

    fn has_link(&self, from: usize, to: usize) -> bool {
        match (self.ailment_of(from), self.ailment_of(to)) {
            (Some(Ailment::Down), _) | (_, Some(Ailment::Down)) => false,
            (None, Some(Ailment::Deaf)) => false,
            (None, Some(Ailment::HalfDeaf(_))) => {
                (0..from).all(|other| self.faulty.contains(&other))
            }
            _ => true,
        }
    }

    fn can_send(&self, envelope: &Envelope) -> bool {
        use restart::Message::{Answer, Tail};
        match (self.ailment_of(envelope.from), &envelope.message) {
            (Some(Ailment::Feeble), Message::Recovery(Tail(_))) => false,
            (Some(Ailment::Stuck), Message::Recovery(Answer(..))) => false,
            (Some(Ailment::Stuck), Message::Raft { body, .. }) => {
                matches!(
                    body,
                    Raft::Append { .. } | Raft::Heartbeat { .. } | Raft::Echo(_) | Raft::Refused(_)
                )
            }
            _ => true,
        }
    }

    fn tick(&mut self, me: usize, stages: &[Stage]) {
        match self.ailment_of(me) {
            Some(Ailment::Down) => return,
            Some(Ailment::CrashLoop(period) | Ailment::HalfDeaf(period))
                if self.now % period == period - 1 =>
            {
                self.world.restart(me)
            }
            _ => {}
        }
        // A ping counts only if it shows that its sender hears this server too.
        let is_heard = |peer| self.has_link(peer, me) && self.has_link(me, peer);
        let heard: Vec<_> = self.world.servers().map(is_heard).collect();
        self.world.retire_if_due(me, TICK, |peer| heard[peer]);
        if self.world.running(me).is_none() {
            let leads =
                |&peer: &usize| heard[peer] && self.world.running(peer).is_some_and(Server::leads);
            let sponsor = self.world.servers().find(leads);
            return self.world.boot(me, sponsor);
        }
        let servers = self.world.servers();
        let is_recent = |tick: usize| self.now - tick < ELECTION_TIMEOUT_TICKS;
        let followers =
            servers.clone().filter(|&peer| peer != me && is_recent(self.heard_at[me][peer]));
        let has_majority = followers.count() >= self.world.tolerance();
        let is_calm = is_recent(self.calm_at[me]);
        let is_able = !matches!(self.ailment_of(me), Some(Ailment::Feeble | Ailment::Stuck));
        let has_turn = self.now % (servers.len() * TURN_TICKS) == me * TURN_TICKS;
        self.world.act(me, &mut self.io, |server, io| {
            match server.role {
                Role::Leader(_) if has_majority => lead(server, self.goal, io),
                Role::Leader(_) => server.role = Role::Follower(None),
                _ if is_calm => {}
                _ if is_able && has_turn && server.may_stand() => server.ask_for_pre_votes(io),
                Role::Follower(_) => server.role = Role::Follower(None),
                _ => {}
            }
            server.tick(TICK, |peer| heard[peer].then_some(stages[peer]), io);
        });
    }

    fn deliver_all(&mut self) {
        for envelope in std::mem::take(&mut self.io.sent) {
            let Envelope { from, to, .. } = envelope;
            if !self.has_link(from, to) || !self.can_send(&envelope) {
                continue;
            }
            let is_raft = matches!(envelope.message, Message::Raft { .. });
            if let Message::Raft { body: Raft::Vote(_), .. } = envelope.message {
                self.calm_at[from] = self.now;
            }
            let led = self.world.machine(to).server.leads();
            self.world.deliver(envelope, &mut self.io);
            if !led && self.world.machine(to).server.leads() {
                self.world.act(to, &mut self.io, |server, io| lead(server, self.goal, io));
            }
            if is_raft {
                self.heard_at[to][from] = self.now;
                if self.world.machine(to).server.leader() == Some(from) {
                    self.calm_at[to] = self.now;
                }
            }
        }
    }
}

/// Has a leader take writes until its log reaches `goal`, and send its followers all that they lack.
fn lead(server: &mut Server, goal: usize, io: &mut Io) {
    while server.disk.log.len() < goal {
        server.propose(Payload::Write);
    }
    for peer in 0..server.servers {
        server.replicate(peer, server.disk.log.len(), io);
        server.heartbeat(peer, io);
    }
}
