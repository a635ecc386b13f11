//! The check of progress: from a given state, F+1 sound servers must commit a write within 20 s.
//!
//! It plays one [timed run](crate::timed) for each choice of the F others and each thing that may
//! ail them.

use std::collections::BTreeSet;

use itertools::Itertools;
use shardwright_core::recovery::Stage;
use shardwright_core::recovery::restart::Message::{Agrees, Answer, Tail};

use crate::search::State;
use crate::server::{Envelope, Message, Raft};
use crate::timed::{Adversary, TimedRun};
use crate::world::Violation;

const LIMIT_TICKS: usize = 200;

/// What is wrong with the faulty servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    /// Nothing is wrong from now on. Then every server must catch up, and every damaged disk must
    /// be repaired.
    Nothing,
    Down,
    /// They answer and vote, but are too sick to hand over a tail or to stand for election.
    Feeble,
    /// They ping, vote and stand, but never agree to a candidate.
    Aloof,
    /// Their disks hang, so they send only what needs no write.
    Stuck,
    /// They restart, hand over their logs, and never finish loading.
    Loading,
    /// They restart every this many ticks.
    CrashLoop(usize),
    /// They are heard by all, but hear only each other.
    Deaf,
    /// They are heard by all, but of the sound servers they hear only one. They also restart every
    /// this many ticks.
    HalfDeaf(usize),
    /// They reach only one sound server, and only for the first second of every this many ticks.
    Flapping(usize),
}

impl Ailment {
    pub const ALL: &[Ailment] = &[
        Ailment::Down,
        Ailment::Feeble,
        Ailment::Aloof,
        Ailment::Stuck,
        Ailment::Loading,
        Ailment::CrashLoop(3),
        Ailment::CrashLoop(45),
        Ailment::Deaf,
        Ailment::HalfDeaf(3),
        Ailment::HalfDeaf(45),
        Ailment::Flapping(35),
        Ailment::Nothing,
    ];
}

/// A run in which no write committed in time, or which broke some other promise.
#[derive(Debug)]
#[expect(dead_code, reason = "the fields are there to be printed")]
pub struct Stall {
    minority: SickMinority,
    violation: Option<Violation>,
    /// The stage and the term of each server at the end.
    servers: Vec<(Stage, u64)>,
}

#[derive(Debug)]
struct SickMinority {
    faulty: BTreeSet<usize>,
    ailment: Ailment,
    now: usize,
}

pub fn find_stall(state: &State, ailments: &[Ailment]) -> Option<Stall> {
    let world = &state.world;
    if ailments.is_empty() || world.violation.is_some() {
        return None;
    }
    let damaged = world.damaged();
    let minorities = world.servers().combinations(world.tolerance()).map(BTreeSet::from_iter);
    let minorities = minorities.filter(|faulty| faulty.is_superset(&damaged));
    let mut cases = minorities.cartesian_product(ailments);
    cases.find_map(|(faulty, &ailment)| SickMinority { faulty, ailment, now: 0 }.stall(state))
}

impl SickMinority {
    /// Runs until a write commits despite this faulty minority, or until the time is up.
    fn stall(mut self, state: &State) -> Option<Stall> {
        let mut run = TimedRun::new(state.world.clone(), state.late.clone());
        for &server in &self.faulty {
            if self.ailment == Ailment::Loading {
                run.world.restart(server);
                run.world.machine_mut(server).server.is_loading = true;
            }
            run.world.machine_mut(server).server.is_stuck = self.ailment == Ailment::Stuck;
        }
        while run.now < LIMIT_TICKS && run.world.violation.is_none() {
            if self.is_overcome(&run) {
                return None;
            }
            if let Ailment::CrashLoop(period) | Ailment::HalfDeaf(period) = self.ailment
                && (run.now + 1).is_multiple_of(period)
            {
                self.faulty.iter().for_each(|&server| run.world.restart(server));
            }
            self.now = run.now;
            run.tick(&self);
        }
        let term = |server| run.world.machine(server).server.disk.term;
        let servers = run.world.servers().map(|server| (run.stage(server), term(server))).collect();
        Some(Stall { minority: self, violation: run.world.violation, servers })
    }

    /// Whether a sound server knows that a new entry is committed.
    fn is_overcome(&self, TimedRun { world, goal, .. }: &TimedRun) -> bool {
        let knows = |server| world.machine(server).server.disk.commit >= *goal;
        match self.ailment {
            Ailment::Nothing => world.servers().all(knows) && world.damaged().is_empty(),
            _ => world.servers().any(|server| !self.faulty.contains(&server) && knows(server)),
        }
    }

    fn ailment_of(&self, server: usize) -> Option<Ailment> {
        self.faulty.contains(&server).then_some(self.ailment)
    }
}

impl Adversary for SickMinority {
    fn has_link(&self, from: usize, to: usize) -> bool {
        let is_first_sound = |server| (0..server).all(|other| self.faulty.contains(&other));
        match (self.ailment_of(from), self.ailment_of(to)) {
            (Some(Ailment::Down), _) | (_, Some(Ailment::Down)) => false,
            (None, Some(Ailment::Deaf)) => false,
            (None, Some(Ailment::HalfDeaf(_))) => is_first_sound(from),
            (None, Some(Ailment::Flapping(period))) => {
                is_first_sound(from) && self.now % period < 10
            }
            (Some(Ailment::Flapping(period)), None) => is_first_sound(to) && self.now % period < 10,
            _ => true,
        }
    }

    fn passes(&self, envelope: &Envelope) -> bool {
        match (self.ailment_of(envelope.from), &envelope.message) {
            (Some(Ailment::Feeble), Message::Recovery(Tail(_))) => false,
            (Some(Ailment::Aloof), Message::Recovery(Agrees(..))) => false,
            (Some(Ailment::Stuck), Message::Recovery(Answer(..))) => false,
            (Some(Ailment::Stuck), Message::Raft { body, .. }) => {
                matches!(
                    body,
                    Raft::Append { .. }
                        | Raft::Heartbeat { .. }
                        | Raft::Echo(_)
                        | Raft::Refused(_)
                        | Raft::Received(_)
                )
            }
            _ => true,
        }
    }

    fn lets_stand(&self, server: usize) -> bool {
        !matches!(self.ailment_of(server), Some(Ailment::Feeble | Ailment::Stuck))
    }
}
