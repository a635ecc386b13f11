//! A leader that goes back to a snapshot, when nothing but its rounds of confirmation can show that.
//!
//! These runs are of the real [`Confirmation`] alone. Messages are lost, late and repeated at random,
//! and those for the later self may reach the resumed one. The clock repeats itself exactly,
//! unless a round has reads.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::confirmation::{Confirmation, Stamp};
use shardwright_erasure::Shape;

use crate::raft::{PlainRaft, id};

const TERM: u64 = 1;

#[derive(Clone)]
struct Leader {
    /// Each read has the last entry that either self had committed when it began.
    confirmation: Confirmation<u64>,
    staged: VecDeque<(u64, Bytes)>,
    log: Vec<Bytes>,
    /// What each follower is known to have acknowledged, and to have received.
    matched: Vec<u64>,
    received: Vec<u64>,
    /// The last entry on its own disk.
    persisted: u64,
}

struct Set {
    /// The leader's view. A follower's differs in nothing that it looks at.
    raft: PlainRaft,
    leader: Leader,
    followers: Vec<Confirmation<u64>>,
    /// Every stamp that has been sent, and every echo.
    stamps: Vec<Stamp>,
    echoes: Vec<(usize, Stamp)>,
    acknowledgements: Vec<(usize, u64)>,
    /// The last entry that either self has committed.
    committed: u64,
    has_stale_read: bool,
}

#[derive(Debug, PartialEq)]
pub enum Mishap {
    /// The two selves have put different entries in one place.
    Contradiction,
    StaleRead,
}

impl Set {
    fn new(servers: u16, is_named: bool) -> Set {
        let confirmation = Confirmation::new(Shape::new(servers.into()).unwrap());
        let mut raft = PlainRaft { term: TERM, is_leader: true, ..PlainRaft::new(0, servers) };
        raft.log = vec![TERM; 1000];
        if is_named {
            raft.quorum = Quorum::named(&raft.membership, |voter| voter <= id(servers / 2));
        }
        let (log, matched) = (vec![Bytes::new()], vec![1; usize::from(servers) - 1]);
        Set {
            raft,
            followers: vec![confirmation.clone(); matched.len()],
            leader: Leader {
                confirmation,
                staged: VecDeque::new(),
                log,
                received: matched.clone(),
                persisted: 1,
                matched,
            },
            stamps: vec![Stamp::default()],
            echoes: vec![(0, Stamp::default())],
            acknowledgements: vec![(0, 1)],
            committed: 1,
            has_stale_read: false,
        }
    }

    /// Takes up to this many steps, or stops when the leader learns that it has gone back.
    fn run(&mut self, steps: usize, random: &mut StdRng) {
        let Set { raft, leader, followers, stamps, echoes, acknowledgements, .. } = self;
        let Leader { confirmation, staged, log, matched, received, persisted } = leader;
        for _ in 0..random.random_range(0..steps) {
            let own = log.len() as u64;
            let of = |ends: &[u64], voter: u64| {
                (voter - id(0)).checked_sub(1).map_or(own, |at| ends[at as usize])
            };
            let claimed = confirmation.claim().min(*persisted);
            let durable_on = |voter| if voter == raft.id { claimed } else { of(matched, voter) };
            let durable = raft.membership.majority_reach(durable_on);
            let known = raft.quorum.reach(&raft.membership, |voter| of(received, voter));
            raft.committed = durable.min(known).min(own);
            self.committed = self.committed.max(raft.committed);
            let follower = random.random_range(0..followers.len());
            match random.random_range(0..15) {
                0 => _ = confirmation.request(self.committed),
                1 | 2 => {
                    // Both selves may well make the same entry after different ones.
                    let entry = [Bytes::from(vec![random.random_range(0..2)])];
                    let nanos = if confirmation.has_waiting() { random.random() } else { 0 };
                    let if_short_of_room = random.random_bool(0.5).then_some(*persisted);
                    confirmation.prepare_claim(if_short_of_room, own + staged.len() as u64);
                    if confirmation.begin(raft, Duration::from_nanos(nanos), &entry).is_some() {
                        stamps.push(confirmation.latest());
                        staged.extend(entry.map(|entry| (confirmation.latest().round, entry)));
                    }
                }
                3..=5 => {
                    let end = LogEnd { term: TERM, index: random.random_range(1..=own) };
                    followers[follower].note_received(end);
                    followers[follower].receive_round(raft, TERM, recent(stamps, random));
                    echoes.push((follower, followers[follower].echo(TERM)));
                }
                6 | 7 => {
                    followers[follower].acknowledge(LogEnd { term: TERM, index: own });
                    acknowledgements.push((follower, own));
                }
                10 => *persisted = own,
                8 | 9 => {
                    let (follower, index) = recent(acknowledgements, random);
                    matched[follower] = matched[follower].max(index);
                    received[follower] = received[follower].max(index);
                }
                _ => {
                    let (follower, echo) = recent(echoes, random);
                    if confirmation.receive_echo(raft, id(follower as u16 + 1), TERM, echo).is_err()
                    {
                        return;
                    }
                    received[follower] = received[follower].max(echo.received());
                }
            }
            while let Some((read_index, reads)) = confirmation.take_confirmed(raft) {
                self.has_stale_read |= reads.iter().any(|&must_see| read_index.index < must_see);
            }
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

/// What goes wrong in many runs, with a wide quorum or a named one.
pub fn mishaps(servers: u16, is_named: bool) -> impl Iterator<Item = Mishap> {
    (0..20_000).flat_map(move |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut set = Set::new(servers, is_named);
        set.run(100, random);
        let snapshot = set.leader.clone();
        let life = *[20, 150].choose(random).unwrap();
        set.run(life, random);
        let later_self = std::mem::replace(&mut set.leader, snapshot);
        set.run(250, random);
        let differs = set.leader.log.iter().zip(&later_self.log).any(|(one, other)| one != other);
        let contradiction = differs.then_some(Mishap::Contradiction);
        contradiction.into_iter().chain(set.has_stale_read.then_some(Mishap::StaleRead))
    })
}

#[test]
fn a_resumed_leader_neither_contradicts_its_later_self_nor_serves_a_stale_read() {
    for (servers, is_named) in itertools::iproduct!([3, 5], [false, true]) {
        assert_eq!(mishaps(servers, is_named).next(), None, "{servers} servers, named: {is_named}");
    }
}
