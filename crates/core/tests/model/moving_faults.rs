//! Safety while the second of two faults moves from server to server.
//!
//! The search keeps the faulty servers the same for as long as a disk is old. The promise is wider:
//! it only limits how many are faulty at each moment. Whether that is safe depends on the pings and
//! the timers, so this plays [timed runs](crate::timed) instead, over a grid of schedules and over
//! random ones.
//!
//! Of five servers, 0, 1 and 2 have committed a write, and 1 has come back without it and cannot
//! reach the other two. Servers 3 and 4 are sound, but so far behind that they do not catch up
//! during the run. The write is lost if each of them in turn can be made to tell server 1 that
//! there is nothing to learn.

use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shardwright_core::recovery::restart::Message::Recover;
use stateright::Model;

use crate::scenario::Scenario;
use crate::scenarios::{FIVE, forget_a_write};
use crate::search::Step;
use crate::server::{Envelope, Message, Raft};
use crate::timed::{Adversary, TimedRun};

const OLD: usize = 1;
const HOLDERS: [usize; 2] = [0, 2];
const LAGGARDS: [usize; 2] = [3, 4];
/// The faults target each of the two lagging servers for a minute, and then those have a minute to
/// win an election.
const EPISODE_TICKS: usize = 600;
/// This is long enough for the sound servers to elect a leader.
const ELECTION_TICKS: usize = 30;

/// The second fault stays at a laggard for some ticks, then at a holder for some, and so on.
#[derive(Clone, Copy, Debug)]
struct Schedule {
    laggard_ticks: usize,
    holder_ticks: usize,
    restarts: Restarts,
}

/// Which server restarts when the fault leaves it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Restarts {
    Neither,
    Holder,
    Laggard,
}

struct Faults {
    /// A faulty holder reaches nobody. A faulty laggard reaches all but the holders.
    second: usize,
    /// The only peer that gets the old disk's requests for help.
    asked: Option<usize>,
}

impl Adversary for Faults {
    fn has_link(&self, from: usize, to: usize) -> bool {
        let is_cut = |one: usize, other: usize| {
            HOLDERS.contains(&one) && (one == self.second || other == self.second || other == OLD)
        };
        !is_cut(from, to) && !is_cut(to, from)
    }

    fn passes(&self, &Envelope { from, to, ref message }: &Envelope) -> bool {
        match message {
            Message::Recovery(Recover(..)) if from == OLD => to == OLD || Some(to) == self.asked,
            Message::Raft { body: Raft::Append { .. }, .. } => !LAGGARDS.contains(&to),
            _ => true,
        }
    }

    fn lets_stand(&self, _: usize) -> bool {
        true
    }
}

fn start() -> TimedRun {
    let commit = Step::Replicate { leader: 0, follower: 2, last: 2 };
    let tell = Step::Heartbeat { leader: 0, follower: 2 };
    let start = Scenario::new(FIVE).after(forget_a_write(OLD)).after([commit, tell]);
    TimedRun::new(start.init_states().remove(0).world, Vec::new())
}

impl Schedule {
    fn loses_the_write(self) -> bool {
        let mut run = start();
        for asked in [Some(3), Some(4), None] {
            let laggard = asked.unwrap_or(3);
            let end = run.now + EPISODE_TICKS;
            while run.now < end {
                (0..self.laggard_ticks).for_each(|_| run.tick(&Faults { second: laggard, asked }));
                if self.restarts == Restarts::Laggard {
                    run.world.restart(laggard);
                }
                let leads = |&holder: &usize| run.world.machine(holder).server.leads();
                let holder = HOLDERS.into_iter().find(leads).unwrap_or(HOLDERS[run.now % 2]);
                (0..self.holder_ticks).for_each(|_| run.tick(&Faults { second: holder, asked }));
                if self.restarts == Restarts::Holder {
                    run.world.restart(holder);
                }
            }
            // If the laggard comes back to a leader, it drops its inquiry without having learned
            // anything.
            (0..ELECTION_TICKS).for_each(|_| run.tick(&Faults { second: laggard, asked }));
        }
        run.world.violation.is_some()
    }
}

#[test]
fn no_write_is_lost_while_the_second_fault_moves() {
    let restarts = [Restarts::Neither, Restarts::Holder, Restarts::Laggard];
    let grid =
        iproduct!([1, 2, 3, 5, 8, 13, 21, 34, 55, 110], [0, 1, 2, 3, 4, 5, 6, 8, 13, 55], restarts);
    let schedules = grid.map(|(laggard_ticks, holder_ticks, restarts)| Schedule {
        laggard_ticks,
        holder_ticks,
        restarts,
    });
    let losses: Vec<_> = schedules.filter(|schedule| schedule.loses_the_write()).collect();
    assert!(losses.is_empty(), "{losses:?}");
}

/// Moves the second fault at random, and restarts any servers at each move.
fn loses_the_write_at_random(seed: u64) -> bool {
    let mut run = start();
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..8 {
        let odds = *[0.0, 0.3, 0.7].choose(&mut random).unwrap();
        for server in run.world.servers().filter(|_| random.random_bool(odds)) {
            run.world.restart(server);
        }
        let second = *[0, 2, 3, 3, 4, 4].choose(&mut random).unwrap();
        let asked = *[None, Some(3), Some(4), Some(second)].choose(&mut random).unwrap();
        let ticks = *[2, 4, 12, 30, 52, 55, 65, 110].choose(&mut random).unwrap();
        (0..ticks).for_each(|_| run.tick(&Faults { second, asked }));
    }
    run.world.violation.is_some()
}

#[test]
fn no_write_is_lost_while_the_second_fault_moves_at_random() {
    let seeds = std::env::var("MODEL_SEEDS").map_or(2000, |seeds| seeds.parse().unwrap());
    assert_eq!((0..seeds).find(|&seed| loses_the_write_at_random(seed)), None);
}
