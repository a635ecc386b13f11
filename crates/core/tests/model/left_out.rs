//! A bare majority leaves the other voters out, and one of its members goes back to before that.
//!
//! These runs are of the real [`Attendance`] alone. Each link's delay changes at random, from nothing
//! to seconds. They show that the others never again take a member's silence for harmless. The
//! [search](crate::search) shows that this is enough.

use std::time::Duration;

use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::numbering::Span;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::attendance::{Attendance, Silence, Warning};
use shardwright_core::recovery::timers::{LEASE, NOTICE, SILENCE_LIMIT};
use shardwright_erasure::Shape;

use crate::raft::{PlainRaft, id};

const STEP: Duration = Duration::from_millis(50);
const STEPS_PER_PING: u32 = 5;
const SECOND: Duration = Duration::from_secs(1);
const NEVER: Duration = Duration::from_secs(1000);
/// The term of the named quorum. Everybody's last commit is of the term before.
const TERM: u64 = 2;

struct Ping {
    from: usize,
    to: usize,
    run: Run,
    sent_at: Duration,
    due_at: Duration,
    warning: Warning,
}

struct Set {
    voters: Vec<(Run, Attendance)>,
    delays: Vec<Vec<Duration>>,
    pings: Vec<Ping>,
    steps: u32,
}

impl Set {
    fn new(servers: usize) -> Set {
        let voters = (0..servers).map(|me| start(servers, me, 1)).collect();
        let delays = vec![vec![Duration::ZERO; servers]; servers];
        let mut set = Set { voters, delays, pings: Vec::new(), steps: 0 };
        set.run(SECOND);
        set
    }

    fn run(&mut self, time: Duration) {
        for _ in 0..time.div_duration_f64(STEP).round() as u32 {
            self.steps += 1;
            let now = STEP * self.steps;
            for (from, to) in iproduct!(0..self.voters.len(), 0..self.voters.len()) {
                let (&(run, ref sender), delay) = (&self.voters[from], self.delays[from][to]);
                if (self.steps + from as u32).is_multiple_of(STEPS_PER_PING) && delay < NEVER {
                    let warning = sender.warning_for(ServerId(to as u16));
                    let due_at = now + delay;
                    self.pings.push(Ping { from, to, run, sent_at: now, due_at, warning });
                }
            }
            for ping in self.pings.extract_if(.., |ping| ping.due_at <= now) {
                let sender = (ServerId(ping.from as u16), ping.run);
                self.voters[ping.to].1.hear(now, sender, Some(ping.sent_at), ping.warning);
            }
        }
    }

    fn run_badly(&mut self, time: Duration, random: &mut StdRng) {
        for _ in 0..time.div_duration_f64(STEP).round() as u32 {
            let [from, to] = [(); 2].map(|()| random.random_range(0..self.voters.len()));
            let some = STEP * random.random_range(0..30);
            self.delays[from][to] = *[Duration::ZERO, some, NEVER].choose(random).unwrap();
            self.run(STEP);
        }
    }

    fn silence(&self, judge: usize, peer: usize, committed_in: u64) -> Silence {
        self.voters[judge].1.silence_of(STEP * self.steps, ServerId(peer as u16), committed_in)
    }

    /// Has the first F+1 voters bid for a quorum of their own.
    fn name(&mut self) {
        let servers = self.voters.len() as u16;
        let membership = PlainRaft::new(0, servers).membership;
        let quorum = Quorum::named(&membership, |voter| voter <= id(servers / 2));
        let members = &mut self.voters[..=usize::from(servers / 2)];
        members.iter_mut().for_each(|(_, member)| member.note_quorum(TERM, quorum));
    }
}

fn start(servers: usize, me: usize, term: u64) -> (Run, Attendance) {
    let shape = Shape::new(servers).unwrap();
    let mut attendance = Attendance::new(Span::first(shape), ServerId(me as u16), SILENCE_LIMIT);
    attendance.start_in(term);
    (Run(term), attendance)
}

/// The seeds in which the last voter, which is left out, would go on without server 1 after a mere
/// notice. Server 0 goes back, and server 1 may restart.
pub fn oversights(servers: usize) -> impl Iterator<Item = u64> {
    (0..5000).filter(move |&seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut set = Set::new(servers);
        set.run_badly(STEP * random.random_range(0..60), random);
        let snapshot = set.voters[0].clone();
        set.name();
        set.run_badly(NOTICE, random);
        set.voters[0] = snapshot;
        if random.random() {
            set.voters[1] = start(servers, 1, TERM);
        }
        (0..60).any(|_| {
            let is_overlooked = set.silence(servers - 1, 1, TERM - 1) == Silence::Harmless;
            set.run_badly(STEP, random);
            is_overlooked
        })
    })
}

#[test]
fn a_voter_that_has_been_left_out_knows_that_it_may_have_been() {
    for servers in [3, 5] {
        assert_eq!(oversights(servers).next(), None, "with {servers} servers");
    }
}

#[test]
fn a_warning_holds_until_a_later_term_has_committed() {
    let mut set = Set::new(3);
    set.name();
    set.run(SECOND);
    assert_eq!(set.silence(0, 1, TERM), Silence::Harmless);
    assert_eq!(set.silence(2, 1, TERM), Silence::Suspect);
    assert_eq!(set.silence(2, 1, TERM + 1), Silence::Harmless);
}

#[test]
fn one_voters_silence_is_harmless_until_it_is_absent_and_a_freeze_gives_it_only_a_notice() {
    let mut set = Set::new(3);
    set.delays[2] = vec![NEVER; 3];
    set.run(SILENCE_LIMIT - SECOND);
    assert_eq!(set.silence(0, 2, 1), Silence::Harmless);
    set.run(SECOND);
    assert_eq!(set.silence(0, 2, 1), Silence::Absent);
    set.steps += 50;
    set.run(LEASE);
    assert_eq!([1, 2].map(|peer| set.silence(0, peer, 1)), [Silence::Harmless, Silence::Suspect]);
    set.run(NOTICE);
    assert_eq!(set.silence(0, 2, 1), Silence::Absent);
}

#[test]
fn a_voters_own_freeze_is_not_its_peers_silence() {
    let mut set = Set::new(3);
    set.delays[2] = vec![NEVER; 3];
    set.steps += 1000;
    set.run(SILENCE_LIMIT - SECOND);
    assert_eq!(set.silence(0, 2, 1), Silence::Suspect);
}

#[test]
fn a_refusal_holds_until_the_next_ping() {
    let mut set = Set::new(3);
    set.voters[0].1.note_refusal(STEP * set.steps, ServerId(2));
    assert_eq!(set.silence(0, 2, 1), Silence::Absent);
    set.run(STEP * STEPS_PER_PING);
    assert_eq!(set.silence(0, 2, 1), Silence::Harmless);
}

#[test]
fn a_voter_that_pings_is_deaf_once_it_has_not_read_its_disk_for_the_silence_limit() {
    let mut set = Set::new(3);
    set.name();
    set.voters[1] =
        (Run(9), Attendance::new(Span::first(Shape::new(3).unwrap()), ServerId(1), SILENCE_LIMIT));
    set.run(SILENCE_LIMIT);
    assert_eq!(set.silence(2, 1, TERM), Silence::Suspect);
    set.run(SECOND);
    assert_eq!(set.silence(2, 1, TERM), Silence::Deaf);
    // It may have been sound during the judge's own freeze.
    set.steps += 50;
    set.run(SILENCE_LIMIT);
    assert_eq!(set.silence(2, 1, TERM), Silence::Suspect);
    set.voters[1].1.start_in(TERM);
    set.run(SILENCE_LIMIT * 2);
    assert_eq!(set.silence(2, 1, TERM), Silence::Suspect);
}

#[test]
fn a_voter_that_is_late_by_less_than_the_silence_limit_is_never_deaf() {
    let mut set = Set::new(3);
    set.delays[1][2] = SILENCE_LIMIT - STEP;
    for _ in 0..400 {
        set.run(STEP);
        assert_ne!(set.silence(2, 1, TERM), Silence::Deaf);
    }
}
