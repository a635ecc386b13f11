//! Every way in which a poll can find a set of three or five, after a write has been acknowledged.
//!
//! Server 0 leads term 1, and entry 1 is committed. Entry 2 has been committed since: by it, or by a
//! leader of term 2. Only a bare majority need have taken part, and any one voter may have gone back
//! to before that. Answers only grow with time, so it is enough to try those of the first moment.

use itertools::{Itertools, iproduct};
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::confirmation::Confirmation;
use shardwright_core::voting::poll::{Poll, Standing};
use shardwright_erasure::Shape;

use crate::raft::PlainRaft;

/// A voter's Raft and its answer, if it has acknowledged this much to that leader.
fn voter(me: u16, servers: u16, leader: u16, end: LogEnd) -> (PlainRaft, Standing) {
    let mut raft = PlainRaft::new(me, servers);
    (raft.term, raft.is_leader) = (end.term, me == leader);
    raft.log = [1, end.term][..end.index as usize].into();
    raft.committed = if me == leader { end.index } else { 1 };
    let mut confirmation = Confirmation::<()>::new(Shape::new(servers.into()).unwrap());
    confirmation.acknowledge(end);
    let standing = Standing::of(&raft, &confirmation).unwrap();
    (raft, standing)
}

/// The read index of every poll that ends, if its reader hears of the commits up to `known`.
pub fn read_indexes(servers: u16, known: u64) -> Vec<u64> {
    let all = || 0..servers;
    let majorities = all().powerset().filter(|it| it.len() > usize::from(servers / 2));
    let mut found = Vec::new();
    for (holders, term, gone_back) in iproduct!(majorities, [1, 2], 0..=servers) {
        let leader = if term == 1 { 0 } else { holders[1] };
        let voter = |me| match (holders.contains(&me) || me == leader) && me != gone_back {
            true => voter(me, servers, leader, LogEnd { term, index: 2 }),
            false => voter(me, servers, 0, LogEnd { term: 1, index: 1 }),
        };
        for (reader, heard) in iproduct!(all(), all().powerset()) {
            let (mut raft, own) = voter(reader);
            raft.committed = raft.committed.max(known);
            let mut poll = Poll::new(own);
            heard.iter().chain(&heard).for_each(|&peer| poll.record(voter(peer).1));
            found.extend(poll.read_index(&raft));
        }
    }
    found
}

#[test]
fn no_poll_misses_a_commit_though_any_one_voter_has_gone_back() {
    for servers in [3, 5] {
        let [unaware, aware] = [1, 2].map(|known| read_indexes(servers, known));
        assert!(!unaware.contains(&1), "a stale read among {servers}");
        assert!(aware.len() > unaware.len(), "polls end once the commit is known");
    }
}
