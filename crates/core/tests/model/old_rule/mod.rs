//! The rule for elections after a restart as it was at 80c4248, to show that the model finds its bugs.
//!
//! The three submodules are that commit's state machines, changed only in their imports. This module
//! drives them as its `voter/votes.rs` and `boot` did. Witnesses are left out: they saved their evidence
//! once a second, so a crash could always erase it.

#![allow(dead_code)]

mod attendance;
mod election;
mod startup;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::time::Duration;

use shardwright_code::Shape;
use shardwright_core::ids::ServerId;
use shardwright_core::membership::{RaftId, server_of};

use self::attendance::{Attendance, Stage};
pub use self::election::Runs;
use self::election::{Tally, Verdict, Vote};
use self::startup::{Action, Event, Ping, Startup};
use crate::disk::Payload;
use crate::progress::Ailment;
use crate::scenario::{Bounds, Scenario};
use crate::scenarios::{THREE, restart_of_all};
use crate::search::Step::{Crash, Replicate, Write};
use crate::server::{DEADLINE, Io, Leader, Raft, Role, Server};
use crate::world::World;

/// The flaws that the old files name. None is planted.
enum Flaw {
    TrustRestartedVoters,
    SkipStartupCheck,
    VoteAsFormerSelf,
    DeposeFoundDisk,
}

impl Flaw {
    fn is_planted(&self) -> bool {
        false
    }
}

#[derive(Clone, Debug)]
pub struct OldRule {
    /// There is one until the server has passed its start-up check.
    startup: Option<Startup>,
    attendance: Attendance,
    has_caught_up: bool,
    runs: Runs,
    /// The present round of votes or pre-votes, and its age.
    round: Option<(Tally, Duration)>,
    has_obstacle: bool,
    /// A deadline has passed in this run. The search allows one, so no sound peer becomes overdue.
    pub has_waited: bool,
}

impl PartialEq for OldRule {
    fn eq(&self, other: &OldRule) -> bool {
        format!("{self:?}") == format!("{other:?}")
    }
}

impl Eq for OldRule {}

impl Hash for OldRule {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        format!("{self:?}").hash(hasher)
    }
}

impl OldRule {
    pub fn new(servers: usize, me: usize, is_running: bool) -> Box<OldRule> {
        let (shape, me) = (Shape::new(servers).unwrap(), ServerId(me as u16));
        let (mut startup, _) = Startup::new(shape, me, DEADLINE, 0, false);
        startup.step(Duration::ZERO, Event::Loaded);
        Box::new(OldRule {
            startup: (!is_running).then_some(startup),
            attendance: Attendance::new(shape, me, DEADLINE),
            has_caught_up: is_running,
            runs: (0..servers).map(|id| (ServerId(id as u16), id as u64 * 1000)).collect(),
            round: None,
            has_obstacle: false,
            has_waited: false,
        })
    }

    pub fn is_checked(&self) -> bool {
        self.startup.is_none()
    }

    pub fn begin_round(&mut self) {
        self.round = Some((Tally::default(), Duration::ZERO));
    }
}

/// Has a server take the pings of the peers that it hears, after `elapsed`.
pub fn listen(
    world: &mut World,
    me: usize,
    elapsed: Duration,
    heard: &BTreeSet<usize>,
    io: &mut Io,
) {
    let (mut pings, mut runs) = (BTreeMap::new(), Runs::new());
    for &id in heard.iter().chain([&me]) {
        let server = &world.machine(id).server;
        let stage = if server.is_recovered() { Stage::Voting } else { Stage::Checking };
        let ping = Ping { stage, term: server.disk.term, is_answer: true };
        pings.extend((id != me).then_some((ServerId(id as u16), ping)));
        runs.insert(ServerId(id as u16), server.run.0);
    }
    world.act(me, io, |server, io| {
        let has_leader = server.leader().is_some();
        let has_committed = server.disk.end_at(server.disk.commit).term == server.disk.term;
        let old = server.old.as_mut().unwrap();
        old.runs.extend(runs);
        old.has_waited |= elapsed >= DEADLINE;
        if let Some(startup) = &mut old.startup {
            if let Action::Serve { term } = startup.step(elapsed, Event::Heard(pings)) {
                old.attendance = old.startup.take().unwrap().into_attendance();
                server.enter_term(term);
            }
            return;
        }
        old.attendance.tick(elapsed, |peer| pings.get(&peer).map(|ping| ping.stage));
        old.round.iter_mut().for_each(|(_, age)| *age += elapsed);
        if has_leader {
            old.attendance.leader_is_known();
            old.has_obstacle = false;
            old.has_caught_up |= has_committed;
        }
        server.release_votes(io);
    });
}

impl Server {
    pub fn answer_candidate(
        &mut self,
        to: RaftId,
        term: u64,
        is_pre_vote: bool,
        is_granted: bool,
        io: &mut Io,
    ) {
        let old = self.old.as_mut().unwrap();
        if is_pre_vote
            && is_granted
            && old.has_obstacle
            && matches!(self.role, Role::PreCandidate(_))
        {
            old.begin_round();
        }
        let runs = old.has_caught_up.then(|| old.runs.clone());
        self.send(to, term, Raft::OldVote { is_pre_vote, is_granted, runs }, io);
    }

    pub fn count_old_vote(&mut self, from: RaftId, term: u64, body: Raft, io: &mut Io) {
        let Raft::OldVote { is_pre_vote, is_granted, runs } = body else { return };
        let old = self.old.as_mut().unwrap();
        if is_pre_vote && !is_granted {
            old.attendance.refused_by(server_of(from));
        }
        let is_of_this_round = match self.role {
            Role::PreCandidate(_) => is_pre_vote && (!is_granted || term == self.disk.term + 1),
            Role::Candidate(_) => !is_pre_vote && term == self.disk.term,
            _ => false,
        };
        if let Some((tally, _)) = old.round.as_mut().filter(|_| is_of_this_round) {
            tally.record(from, if is_granted { granted(runs) } else { Vote::Refused });
            self.release_votes(io);
        }
    }

    fn release_votes(&mut self, io: &mut Io) {
        let voters = self.membership();
        let old = self.old.as_mut().unwrap();
        let is_standing = matches!(self.role, Role::PreCandidate(_) | Role::Candidate(_));
        old.round.take_if(|_| !is_standing);
        let Some((tally, age)) = &mut old.round else { return };
        tally.record(self.disk.id, granted(old.has_caught_up.then(|| old.runs.clone())));
        match (tally.verdict(&voters, &old.attendance, *age), &self.role) {
            (Verdict::Won, Role::PreCandidate(_)) => {
                self.stand();
                (0..self.servers).for_each(|peer| self.request_vote(peer, io));
            }
            (Verdict::Won, _) => {
                old.round = None;
                self.role = Role::Leader(Leader::default());
                self.propose(Payload::Write);
            }
            (Verdict::NoMajority, _) => {}
            _ => old.has_obstacle = true,
        }
    }
}

fn granted(runs: Option<Runs>) -> Vote {
    runs.map_or(Vote::GrantedAfterRestart, Vote::Granted)
}

const OLD: Bounds = Bounds { has_old_rule: true, ..THREE };

#[test]
fn one_faulty_server_forks_the_history() {
    let story = restart_of_all(1, Bounds { candidates: &[1], ..OLD }).check().unwrap_err();
    println!("{story}");
    assert!(story.ends_with("CommittedEntryLost"));
}

#[test]
fn the_search_finds_that_by_itself() {
    let bounds = Bounds { writes: 1, roll_backs: 1, ..OLD };
    println!("{}", Scenario::new(bounds).check().unwrap_err());
}

#[test]
fn a_sick_minority_keeps_a_sound_majority_leaderless() {
    let scenario = Scenario::new(Bounds { term: 1, writes: 1, crashes: 3, ..OLD });
    let story = scenario.despite(&[Ailment::Feeble]).check().unwrap_err();
    println!("{story}");
    assert!(story.contains("violation: None"));
}

/// The failures above are the rule's, and not those of the way in which it is driven.
#[test]
fn it_passes_with_current_disks_and_a_minority_that_is_simply_down() {
    let bounds = Bounds { term: 1, ..OLD };
    Scenario::new(bounds)
        .after([Write(0), Crash(0), Crash(1)])
        .despite(&[Ailment::Down])
        .check()
        .unwrap();
    Scenario::new(Bounds { candidates: &[1], ..OLD })
        .after([
            Write(0),
            Replicate { leader: 0, follower: 1, last: 2 },
            Crash(0),
            Crash(1),
            Crash(2),
        ])
        .check()
        .unwrap();
}
