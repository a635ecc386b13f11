//! A leader that goes back to a snapshot, when nothing but its rounds of confirmation can show that.
//!
//! These runs are of the real [`Confirmation`] alone. Messages are lost, late and repeated at random,
//! and those for the later self may reach the resumed one. The clock repeats itself exactly.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shardwright_core::voting::confirmation::{Confirmation, Stamp};
use shardwright_erasure::Shape;

use crate::raft::{PlainRaft, id};

const TERM: u64 = 1;

#[derive(Clone)]
struct Leader {
    confirmation: Confirmation<()>,
    staged: VecDeque<(u64, Bytes)>,
    log: Vec<Bytes>,
}

struct Set {
    /// The leader's view. A follower's differs in nothing that it looks at.
    raft: PlainRaft,
    leader: Leader,
    followers: Vec<Confirmation<()>>,
    /// Every stamp that has been sent, and every echo.
    stamps: Vec<Stamp>,
    echoes: Vec<(usize, Stamp)>,
}

impl Set {
    fn new(servers: u16) -> Set {
        let confirmation = Confirmation::new(Shape::new(servers.into()).unwrap(), 0);
        Set {
            raft: PlainRaft { term: TERM, is_leader: true, ..PlainRaft::new(0, servers) },
            followers: vec![confirmation.clone(); usize::from(servers) - 1],
            leader: Leader { confirmation, staged: VecDeque::new(), log: Vec::new() },
            stamps: vec![Stamp::default()],
            echoes: vec![(0, Stamp::default())],
        }
    }

    /// Takes up to this many steps, or stops when the leader learns that it has gone back.
    fn run(&mut self, steps: usize, random: &mut StdRng) {
        let Set { raft, leader: Leader { confirmation, staged, log }, followers, stamps, echoes } =
            self;
        for _ in 0..random.random_range(0..steps) {
            match random.random_range(0..5) {
                0 => {
                    // Both selves may well make the same entry after different ones.
                    let entry = [Bytes::from(vec![random.random_range(0..2)])];
                    if confirmation.begin(raft, Duration::ZERO, &entry).is_some() {
                        stamps.push(confirmation.latest());
                        staged.extend(entry.map(|entry| (confirmation.latest().round, entry)));
                    }
                }
                1 | 2 => {
                    let follower = random.random_range(0..followers.len());
                    followers[follower].receive_round(raft, TERM, recent(stamps, random));
                    echoes.push((follower, followers[follower].echo(TERM)));
                }
                _ => {
                    let (follower, echo) = recent(echoes, random);
                    if confirmation.receive_echo(raft, id(follower as u16 + 1), TERM, echo).is_err()
                    {
                        return;
                    }
                }
            }
            while confirmation.take_confirmed(raft).is_some() {}
            while let Some((_, entry)) = staged.pop_front_if(|it| confirmation.is_confirmed(it.0)) {
                log.push(entry);
            }
        }
    }
}

/// One of some messages, which is usually the last.
fn recent<T: Copy>(sent: &[T], random: &mut StdRng) -> T {
    let choice = if random.random_bool(0.7) { &sent[sent.len() - 1..] } else { sent };
    *choice.choose(random).unwrap()
}

/// For each run in which the two selves have put different entries in one place, how many followers
/// had heard of no round that only the later self began.
pub fn contradictions(servers: u16) -> impl Iterator<Item = usize> {
    (0..20_000).filter_map(move |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut set = Set::new(servers);
        set.run(30, random);
        let snapshot = set.leader.clone();
        let common = set.stamps.len();
        set.run(60, random);
        let heard = Vec::from_iter(set.followers.iter().map(|follower| follower.echo(TERM)));
        let (later_self, resumed_at) =
            (std::mem::replace(&mut set.leader, snapshot), set.stamps.len());
        set.run(100, random);
        let own = [&set.stamps[..common], &set.stamps[resumed_at..]].concat();
        let ignorant = heard.iter().filter(|stamp| own.contains(stamp)).count();
        let differs = set.leader.log.iter().zip(&later_self.log).any(|(one, other)| one != other);
        differs.then_some(ignorant)
    })
}

/// F followers that know nothing of the later self see the same as if the other F were down, so no
/// rule could do better without waiting for those.
#[test]
fn a_resumed_leader_contradicts_its_later_self_only_with_f_followers_that_never_heard_it() {
    for servers in [3, 5] {
        assert_eq!(contradictions(servers).min(), Some(usize::from(servers / 2)));
    }
}
