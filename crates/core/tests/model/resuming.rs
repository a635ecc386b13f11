//! Servers that are resumed from snapshots with their memory, and servers with twins.
//!
//! These runs are of the real [`Continuity`] alone, under random orders and losses of pings. They
//! show that a resumed server doubts itself before any Raft message passes between it and the rest.
//! The [search](crate::search) shows that doubting is enough.

use std::time::Duration;

use itertools::{Itertools, iproduct};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::continuity::{Continuity, Verdict};
use shardwright_erasure::Shape;

const SILENCE: Duration = Duration::from_secs(2);
const INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone)]
struct Process {
    id: ServerId,
    run: Run,
    /// Its own clock, which a snapshot takes back too.
    now: Duration,
    continuity: Continuity,
    doubts: u32,
    verdict: Option<Verdict>,
}

impl Process {
    fn start(servers: usize, id: usize, run: u64) -> Process {
        let continuity = Continuity::new(Shape::new(servers).unwrap(), Run(run), SILENCE);
        let id = ServerId(id as u16);
        Process { id, run: Run(run), now: Duration::ZERO, continuity, doubts: 0, verdict: None }
    }

    fn is_open(&self, peer: &Process) -> bool {
        self.verdict.is_none()
            && self.continuity.is_open(self.now, peer.id, Some(peer.continuity.origin()))
    }
}

struct Set(Vec<Process>);

impl Set {
    /// A set whose servers are all in contact, and have forgotten the doubts of their start.
    fn new(servers: usize) -> Set {
        let mut set = Set((0..servers).map(|id| Process::start(servers, id, id as u64)).collect());
        set.run(4, |_, _| true);
        set.0.iter_mut().for_each(|process| process.doubts = 0);
        set
    }

    fn ping(&mut self, from: usize, to: usize) {
        let Ok([from, to]) = self.0.get_disjoint_mut([from, to]) else { return };
        if from.id == to.id || from.verdict.or(to.verdict).is_some() {
            return;
        }
        let greeting = from.continuity.greet(from.now, to.id);
        if to.continuity.hear(to.now, from.id, from.run) {
            let reaction = to.continuity.greeted(to.now, from.id, from.run, greeting);
            to.doubts += u32::from(reaction.doubts);
            to.verdict = reaction.verdict;
        }
    }

    fn run(&mut self, intervals: usize, has_link: impl Fn(usize, usize) -> bool) {
        for _ in 0..intervals {
            self.0.iter_mut().for_each(|process| process.now += INTERVAL);
            for (from, to) in iproduct!(0..self.0.len(), 0..self.0.len()) {
                if has_link(from, to) {
                    self.ping(from, to);
                } else {
                    let peer = self.0[to].id;
                    let Process { continuity, now, .. } = &mut self.0[from];
                    continuity.greet(*now, peer);
                }
            }
        }
    }

    fn is_open(&self, one: usize, other: usize) -> bool {
        self.0[one].is_open(&self.0[other]) && self.0[other].is_open(&self.0[one])
    }
}

/// Takes the first `resumed` servers back to a snapshot together. Returns whether each doubts itself,
/// or stops, before it is in contact with any other.
fn resume(servers: usize, resumed: usize, random: &mut StdRng) -> bool {
    let mut set = Set::new(servers);
    let mut snapshots = set.0[..resumed].to_vec();
    if random.random() {
        (0..resumed).for_each(|id| set.0[id] = Process::start(servers, id, 100 + id as u64));
    }
    let is_cut: Vec<bool> = (0..servers).map(|_| random.random()).collect();
    set.run(20, |from, to| is_cut[from] == is_cut[to]);
    if random.random() {
        snapshots.iter_mut().for_each(|snapshot| snapshot.now += 20 * INTERVAL);
    }
    set.0.splice(..resumed, snapshots);

    // Those that have heard the later selves may all be out of reach.
    let reaches_all = random.random();
    for _ in 0..20 * servers {
        let [from, to] = [(); 2].map(|()| random.random_range(0..servers));
        let is_back = |id: usize| id < resumed;
        let remembers =
            |id: usize, of: usize| !is_back(id) && is_back(of) && is_cut[id] == is_cut[of];
        if reaches_all || !remembers(from, to) && !remembers(to, from) {
            set.ping(from, to);
        }
        let is_trusted =
            |(id, peer): (usize, usize)| set.0[id].doubts == 0 && set.is_open(id, peer);
        if iproduct!(0..resumed, resumed..servers).any(is_trusted) {
            return false;
        }
    }
    true
}

/// Whether one resumed server notices, in one such run.
pub fn is_noticed(servers: usize) -> bool {
    resume(servers, 1, &mut StdRng::seed_from_u64(0))
}

#[test]
fn up_to_f_resumed_servers_doubt_themselves_before_they_are_heard() {
    for ((servers, resumed), seed) in iproduct!([(3, 1), (5, 1), (5, 2), (7, 3)], 0..3000) {
        assert!(resume(servers, resumed, &mut StdRng::seed_from_u64(seed)), "{servers}: {seed}");
    }
}

#[test]
fn faulty_peers_make_no_sound_server_doubt_itself() {
    let mut random = StdRng::seed_from_u64(0);
    let mut set = Set::new(5);
    for run in 100..2000 {
        let faulty = random.random_range(3..5);
        if random.random_bool(0.3) {
            set.0[faulty] = Process::start(5, faulty, run);
        }
        let links: [[bool; 5]; 5] = random.random();
        set.run(random.random_range(1..12), |from, to| from.max(to) < 3 || links[from][to]);
        assert!((0..3).tuple_combinations().all(|(one, other)| set.is_open(one, other)));
    }
    assert!(set.0[..3].iter().all(|process| process.doubts == 0));
    set.run(4, |_, _| true);
    assert!((0..5).tuple_combinations().all(|(one, other)| set.is_open(one, other)));
}

#[test]
fn losing_every_connection_is_a_break_and_losing_one_is_not() {
    for lost in [1, 2] {
        let mut set = Set::new(3);
        let Process { continuity, now, .. } = &mut set.0[0];
        (1..=lost).for_each(|peer| continuity.lose(*now, ServerId(peer)));
        set.run(4, |_, _| true);
        assert_eq!(set.0[0].doubts > 0, lost == 2);
    }
}

/// The original is process 0, and its clone is process 3.
#[test]
fn of_two_machines_with_one_id_exactly_one_stops() {
    for original_hears in [true, false] {
        let mut set = Set::new(3);
        set.0.push(Process::start(3, 0, 100));
        set.run(4, |from, to| from != 0 && to != 0);
        set.run(60, |_, to| to != 0 || original_hears);
        let stopped = if original_hears { 0 } else { 3 };
        let verdicts: Vec<_> = set.0.iter().map(|process| process.verdict).collect();
        assert_eq!(
            verdicts,
            Vec::from_iter((0..4).map(|it| (it == stopped).then_some(Verdict::HasTwin)))
        );
    }
}
