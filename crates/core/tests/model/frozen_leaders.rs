//! Each leader of a set of 25 falls silent as it wins, and other faulty voters do so with it.
//!
//! Any rule that makes an election wait for the silent is paid for at each of those elections. These are
//! timed runs, of every schedule on a grid.

use itertools::iproduct;
use shardwright_core::recovery::restart::Message::Answer;

use crate::server::{Envelope, Message, Raft};
use crate::timed::{Adversary, TimedRun};
use crate::world::World;

const SERVERS: usize = 25;
const FAULTS: usize = 12;
const LIMIT_TICKS: usize = 200;
/// The voter whose disk may hang.
const HUNG: usize = SERVERS - 1;

#[derive(Clone, Copy, Debug)]
struct Schedule {
    /// Whether all restart at first, beside one that pings and answers no inquiry.
    restarts: bool,
    /// So many voters fall silent along with each leader, and are back after so many ticks.
    companions: usize,
    away: usize,
}

struct Freezes {
    schedule: Schedule,
    leaders: Vec<usize>,
    /// The ticks until the companions are back.
    back_in: usize,
}

impl Freezes {
    /// They are spread out, so that no long row of turns to stand is lost.
    fn is_companion(&self, server: usize) -> bool {
        server % 2 == 1 && server / 2 < self.schedule.companions
    }

    fn is_hung(&self, server: usize) -> bool {
        self.schedule.restarts && server == HUNG
    }

    fn is_silent(&self, server: usize) -> bool {
        self.leaders.contains(&server) || self.back_in > 0 && self.is_companion(server)
    }

    fn has_fault_left(&self) -> bool {
        self.leaders.len() + self.schedule.companions + usize::from(self.schedule.restarts) < FAULTS
    }
}

impl Adversary for Freezes {
    fn has_link(&self, from: usize, to: usize) -> bool {
        !self.is_silent(from) && !self.is_silent(to)
    }

    fn passes(&self, Envelope { from, message, .. }: &Envelope) -> bool {
        match message {
            Message::Recovery(Answer(..)) | Message::Raft { .. } if self.is_hung(*from) => false,
            Message::Raft { body: Raft::Append { .. }, .. } => !self.has_fault_left(),
            _ => true,
        }
    }

    fn lets_stand(&self, server: usize) -> bool {
        !self.is_companion(server) && !self.is_hung(server)
    }
}

/// The ticks until a voter knows of a new commit, or three times the limit.
fn outage(schedule: Schedule) -> usize {
    let mut run = TimedRun::new(World::new(SERVERS), Vec::new());
    (0..SERVERS).filter(|_| schedule.restarts).for_each(|id| run.world.restart(id));
    let mut freezes = Freezes { schedule, leaders: Vec::new(), back_in: 0 };
    while run.now < 3 * LIMIT_TICKS && run.world.committed.len() < run.goal {
        let leads = |&id: &usize| !freezes.is_silent(id) && run.world.machine(id).server.leads();
        if let Some(leader) = (0..SERVERS).find(leads).filter(|_| freezes.has_fault_left()) {
            freezes.leaders.push(leader);
            freezes.back_in = schedule.away;
        }
        run.tick(&freezes);
        assert_eq!(run.world.violation, None, "{schedule:?}");
        freezes.back_in = freezes.back_in.saturating_sub(1);
    }
    println!("{schedule:?}: {} ticks, and {} leaders", run.now, freezes.leaders.len());
    run.now
}

fn assert_all_in_time(schedules: impl Iterator<Item = Schedule>) {
    let outages = schedules.map(|schedule| (outage(schedule), schedule));
    let late = Vec::from_iter(outages.filter(|&(ticks, _)| ticks > LIMIT_TICKS));
    assert!(late.is_empty(), "these take so many ticks: {late:#?}");
}

#[test]
fn twelve_leaders_that_freeze_in_turn_end_in_time() {
    assert_all_in_time([Schedule { restarts: false, companions: 0, away: 0 }].into_iter());
}

#[test]
fn leaders_that_freeze_along_with_voters_that_come_back_end_in_time() {
    let schedule = |(restarts, companions, away)| Schedule { restarts, companions, away };
    assert_all_in_time(iproduct!([false, true], [0, 3, 6, 9], [15, 45]).map(schedule));
}
