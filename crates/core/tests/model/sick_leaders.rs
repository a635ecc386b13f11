//! A faulty voter wins elections and vanishes before it commits, while a second one holds up the
//! inquiries.
//!
//! That takes five servers, and a particular timing. So these are timed runs, of every schedule on a
//! grid. Servers 0 and 1 are the faulty ones, and server 0 has led until now.

use itertools::iproduct;
use shardwright_core::recovery::restart::Message::{Answer, FromInquiry, FromLeader};

use crate::server::{Envelope, Message, Raft, Role};
use crate::timed::{Adversary, TimedRun};
use crate::world::World;

const SERVERS: usize = 5;
const WINNER: usize = 0;
const SPOILER: usize = 1;
const SOUND: [usize; 3] = [2, 3, 4];
const LIMIT_TICKS: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Spoiler {
    /// It never gets as far as recovering, and restarts every this many ticks.
    NeverRecovers(usize),
    /// It pings, and neither votes nor answers an inquiry. The last sound server has restarted.
    NeverAnswers,
}

#[derive(Clone, Copy, Debug)]
struct Schedule {
    spoiler: Spoiler,
    /// The winner is cut off until this tick.
    back_at: usize,
    /// After each win it is cut off for this many ticks.
    away: usize,
    /// It wins this many times, if it can, and then stays away. The turns to stand rotate, so this
    /// stands for up to 12 faulty voters in a row.
    wins: usize,
}

impl Adversary for Schedule {
    fn has_link(&self, from: usize, to: usize) -> bool {
        self.back_at == 0 && self.wins > 0 || ![from, to].contains(&WINNER)
    }

    fn passes(&self, &Envelope { from, to, ref message }: &Envelope) -> bool {
        match (message, self.spoiler) {
            (Message::Raft { body: Raft::Append { .. }, .. }, _) if from == WINNER => false,
            (Message::Recovery(FromLeader(..)), _) if from == WINNER => false,
            // It is of no use to any other candidate.
            (Message::Raft { body: Raft::PreVote | Raft::Vote(_), .. }, _) if from == WINNER => {
                false
            }
            (Message::Recovery(FromLeader(..) | FromInquiry(..)), Spoiler::NeverRecovers(_)) => {
                to != SPOILER
            }
            (Message::Recovery(Answer(..)) | Message::Raft { .. }, Spoiler::NeverAnswers) => {
                from != SPOILER
            }
            _ => true,
        }
    }

    fn lets_stand(&self, server: usize) -> bool {
        server != SPOILER
    }

    fn favours(&self, server: usize) -> bool {
        server == WINNER
    }
}

impl Schedule {
    /// The ticks until a sound server knows of a new commit, or twice the limit.
    fn outage(mut self) -> usize {
        let mut run = TimedRun::new(World::new(SERVERS), Vec::new());
        run.world.machine_mut(WINNER).server.role = Role::Follower(None);
        run.world.restart(if self.spoiler == Spoiler::NeverAnswers { SOUND[2] } else { SPOILER });
        let mut led_for = 0;
        while run.now < 2 * LIMIT_TICKS
            && SOUND.iter().all(|&id| run.world.machine(id).server.disk.commit < run.goal)
        {
            if let Spoiler::NeverRecovers(period) = self.spoiler
                && (run.now + 1).is_multiple_of(period)
            {
                run.world.restart(SPOILER);
            }
            run.tick(&self);
            assert_eq!(run.world.violation, None, "{self:?}");
            led_for = if run.world.machine(WINNER).server.leads() { led_for + 1 } else { 0 };
            self.back_at = self.back_at.saturating_sub(1);
            if led_for == 2 {
                run.world.machine_mut(WINNER).server.role = Role::Follower(None);
                (self.back_at, self.wins) = (self.away, self.wins.saturating_sub(1));
            }
        }
        run.now
    }
}

fn assert_all_within(limit_ticks: usize, schedules: impl Iterator<Item = Schedule>) {
    let outages = Vec::from_iter(schedules.map(|schedule| (schedule.outage(), schedule)));
    let late = outages.iter().filter(|(ticks, _)| *ticks > limit_ticks).count();
    let (ticks, worst) = outages.iter().max_by_key(|(ticks, _)| *ticks).unwrap();
    println!("the longest of {} outages is {ticks} ticks", outages.len());
    assert_eq!(late, 0, "of {} schedules. It takes {ticks} ticks with {worst:?}", outages.len());
}

#[test]
fn a_voter_that_wins_and_vanishes_beside_one_in_a_crash_loop_blocks_no_election() {
    let grid = iproduct!((5..=150).step_by(5), 1..=3, [1, 2, 3, 6, 12]);
    let schedule = |(period, away, wins)| Schedule {
        spoiler: Spoiler::NeverRecovers(period),
        back_at: 0,
        away,
        wins,
    };
    assert_all_within(LIMIT_TICKS, grid.map(schedule));
}

#[test]
fn a_voter_that_never_recovers_does_not_delay_the_next_failover() {
    let spoiler = Spoiler::NeverRecovers(usize::MAX);
    assert_all_within(30, (1..=2).map(|wins| Schedule { spoiler, back_at: 0, away: 1, wins }));
}

#[test]
fn a_voter_that_wins_just_before_a_deadline_and_vanishes_does_not_double_the_wait() {
    let grid = iproduct!(0..=105, [2, 20, 45], [1, 3]);
    let schedule =
        |(back_at, away, wins)| Schedule { spoiler: Spoiler::NeverAnswers, back_at, away, wins };
    assert_all_within(LIMIT_TICKS, grid.map(schedule));
}
