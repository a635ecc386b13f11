//! Running a world forward in time, with a given adversary.
//!
//! Unlike the search, a timed run has the rules that depend on time: pings, pre-votes, election
//! timeouts, and a leader that changes its quorum, or steps down when it hears no majority. It is
//! deterministic.

use std::time::Duration;

use itertools::Itertools;
use shardwright_core::recovery::Stage;
use shardwright_core::voting::raft::{Replica, Replication};
use shardwright_core::voting::renewal::{Renewal, Sight};

use crate::disk::{Payload, index_of};
use crate::raft::PlainRaft;
use crate::server::{DEADLINE, Envelope, Io, Message, Raft, Role, Server};
use crate::world::World;

/// The interval at which the real driver ticks `Recovery`, and sends pings and heartbeats.
const TICK: Duration = Duration::from_millis(100);
/// A message takes 25 ms, with the sync that it may need. So an election outlasts a tick.
const HOPS_PER_TICK: usize = 4;
const ELECTION_TIMEOUT_TICKS: usize = 4;
/// Servers take turns to stand, and each turn is long enough for an election.
const TURN_TICKS: usize = 2;

/// What the faults are during one tick.
pub trait Adversary {
    fn has_link(&self, from: usize, to: usize) -> bool;

    /// Whether a message gets through, given that its link works.
    fn passes(&self, envelope: &Envelope) -> bool;

    fn lets_stand(&self, server: usize) -> bool;

    /// Whether it is always this server's turn to stand.
    fn favours(&self, _server: usize) -> bool {
        false
    }

    /// Whether an inquiry takes this server for unheard although it pings, as one among new voters may.
    fn has_had_its_time(&self, _server: usize) -> bool {
        false
    }
}

pub struct TimedRun {
    pub world: World,
    io: Io,
    /// An index that no log had reached at the start. Leaders take writes until theirs do.
    pub goal: usize,
    /// The number of ticks so far.
    pub now: usize,
    /// For each server, the tick at which it last had a Raft message from each other one.
    heard_at: Vec<Vec<usize>>,
    /// The same for pings.
    pinged_at: Vec<Vec<usize>>,
    /// For each server, the tick at which it last voted or heard a leader.
    calm_at: Vec<usize>,
    renewals: Vec<Renewal>,
}

impl TimedRun {
    pub fn new(mut world: World, in_flight: Vec<Envelope>) -> TimedRun {
        world.set_lax(false);
        let servers = world.servers().len();
        let lengths = world.servers().map(|server| world.machine(server).server.disk.log.len());
        TimedRun {
            goal: lengths.max().unwrap() + 1,
            world,
            io: Io { sent: in_flight, fresh_round: 100, has_served_read: false },
            now: 0,
            heard_at: vec![vec![0; servers]; servers],
            pinged_at: vec![vec![0; servers]; servers],
            calm_at: vec![0; servers],
            renewals: vec![Renewal::default(); servers],
        }
    }

    pub fn stage(&self, server: usize) -> Stage {
        self.world.running(server).map_or(Stage::Diskless, Server::stage)
    }

    pub fn tick(&mut self, adversary: &impl Adversary) {
        let stages: Vec<_> = self.world.servers().map(|server| self.stage(server)).collect();
        for me in self.world.servers() {
            // A ping counts only if it shows that its sender hears this server too.
            let is_heard =
                |peer| peer == me || adversary.has_link(peer, me) && adversary.has_link(me, peer);
            for peer in self.world.servers().filter(|&peer| is_heard(peer)) {
                self.pinged_at[me][peer] = self.now;
            }
            self.world
                .retire_if_due(me, TICK, |peer| is_heard(peer) && stages[peer] == Stage::Running);
            if self.world.running(me).is_some() {
                self.tick_raft(me, adversary);
                let is_absent =
                    |peer: usize| TICK * (self.now - self.pinged_at[me][peer]) as u32 >= DEADLINE;
                let stage_of = |peer| is_heard(peer).then(|| stages[peer]);
                let stage_for_inquiry =
                    |peer| stage_of(peer).filter(|_| !adversary.has_had_its_time(peer));
                self.world.act(me, &mut self.io, |server, io| {
                    server.tick(TICK, stage_for_inquiry, io);
                    server.tick_canvass(TICK, is_absent, io);
                    server.repeat_checks(io);
                    renew(server, &mut self.renewals[me], stage_of, io);
                });
            } else {
                let leads = |peer| self.world.running(peer).is_some_and(Server::leads);
                let sponsor = self.world.servers().find(|&peer| is_heard(peer) && leads(peer));
                self.world.boot(me, sponsor, TICK);
            }
        }
        (0..HOPS_PER_TICK).for_each(|_| self.deliver_all(adversary));
        self.now += 1;
    }

    fn tick_raft(&mut self, me: usize, adversary: &impl Adversary) {
        let is_recent = |tick: usize| self.now - tick < ELECTION_TIMEOUT_TICKS;
        let peers = self.world.servers().filter(|&peer| peer != me);
        let followers = peers.filter(|&peer| is_recent(self.heard_at[me][peer]));
        let has_majority = followers.count() >= self.world.tolerance();
        let is_calm = is_recent(self.calm_at[me]);
        let has_turn = self.now % (self.world.servers().len() * TURN_TICKS) == me * TURN_TICKS;
        let is_standing = matches!(self.world.machine(me).server.role, Role::Candidate(_));
        let wants_to_stand =
            (has_turn || adversary.favours(me) && !is_standing) && adversary.lets_stand(me);
        self.world.act(me, &mut self.io, |server, io| match server.role {
            Role::Leader(_) if has_majority => lead(server, self.goal, io),
            Role::Leader(_) => server.role = Role::Follower(None),
            _ if is_calm || server.recovery.awaits_election(server.state()) => {}
            _ if wants_to_stand && server.may_stand() => server.ask_for_pre_votes(io),
            Role::Follower(_) => server.role = Role::Follower(None),
            _ => {}
        });
    }

    fn deliver_all(&mut self, adversary: &impl Adversary) {
        for envelope in std::mem::take(&mut self.io.sent) {
            let Envelope { from, to, .. } = envelope;
            if from != to && !adversary.has_link(from, to) || !adversary.passes(&envelope) {
                continue;
            }
            let is_raft = matches!(envelope.message, Message::Raft { .. });
            let is_bid =
                matches!(envelope.message, Message::Raft { body: Raft::RequestPreVote(_), .. });
            if let Message::Raft { body: Raft::Vote(_), .. } = envelope.message {
                self.calm_at[from] = self.now;
            }
            let led = self.world.machine(to).server.leads();
            self.world.deliver(envelope, &mut self.io);
            if !led && self.world.machine(to).server.leads() {
                // As in the library, a new leader has a whole timeout in which to hear a majority.
                self.heard_at[to].fill(self.now);
                self.world.act(to, &mut self.io, |server, io| lead(server, self.goal, io));
            }
            if is_raft {
                self.heard_at[to][from] = self.now;
                if self.world.machine(to).server.leader() == Some(from) && !is_bid {
                    self.calm_at[to] = self.now;
                }
            }
        }
    }
}

/// Has a leader stand again, if it needs another quorum.
fn renew(
    server: &mut Server,
    renewal: &mut Renewal,
    stage_of: impl Fn(usize) -> Option<Stage>,
    io: &mut Io,
) {
    let Role::Leader(leader) = &server.role else { return };
    let (disk, membership) = (&server.disk, server.membership());
    let replica = |&id| {
        let own = (id == disk.id && !server.is_stuck).then_some(disk.log.len());
        let matched = own.or(leader.matched.get(&id).copied()).unwrap_or(0) as u64;
        Replica {
            id,
            matched,
            received: matched,
            next: 0,
            replication: Replication::Streaming,
            is_paused: false,
        }
    };
    let raft = PlainRaft {
        id: disk.id,
        term: disk.term,
        is_leader: true,
        log: disk.log.iter().map(|entry| entry.term).collect(),
        committed: disk.commit as u64,
        unapplied: 0,
        quorum: leader.quorum,
        replicas: membership
            .voters
            .iter()
            .chain(&membership.outgoing)
            .unique()
            .map(replica)
            .collect(),
        membership,
    };
    let sight_of = |id| match stage_of(index_of(id)) {
        Some(Stage::Electing | Stage::Running) => Sight::Present,
        _ => Sight::Missing,
    };
    if let Some(quorum) = renewal.tick(&raft, TICK, Duration::ZERO, sight_of) {
        server.campaign(quorum, io);
    }
}

/// Has a leader take writes until its log reaches `goal`, and send its followers all that they
/// lack.
fn lead(server: &mut Server, goal: usize, io: &mut Io) {
    while server.disk.log.len() < goal {
        server.propose(Payload::Write);
    }
    for peer in 0..server.servers {
        server.replicate(peer, server.disk.log.len(), io);
        server.heartbeat(peer, io);
    }
}
