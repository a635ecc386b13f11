use std::time::Duration;

use bytes::Bytes;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::raft_id;
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::Run;
use shardwright_core::recovery::tail::LogEnd;
use shardwright_core::voting::confirmation::{Confirmation, MAX_WAITING, Stamp, WentBack};
use shardwright_erasure::Shape;

use crate::leader;
use crate::raft::{PlainRaft, id};

/// Server 0, which leads term 2 and has committed 7 entries.
struct Leader {
    raft: PlainRaft,
    rounds: Confirmation<&'static str>,
    /// The stamp of each round, from round 0.
    stamps: Vec<Stamp>,
}

impl Leader {
    fn of(servers: u16) -> Leader {
        let rounds = Confirmation::new(Shape::new(servers.into()).unwrap());
        Leader { raft: leader(servers, 7), rounds, stamps: vec![Stamp::default()] }
    }

    /// Takes a read, and returns whom its round asks.
    fn read(&mut self, name: &'static str) -> Option<Vec<u64>> {
        self.rounds.request(name).unwrap();
        self.begin(&[])
    }

    fn begin(&mut self, entries: &[Bytes]) -> Option<Vec<u64>> {
        let asked = self.rounds.begin(&self.raft, Duration::ZERO, entries)?;
        self.stamps.push(self.rounds.latest());
        Some(asked)
    }

    /// Takes some followers' echoes, and returns the read index and the reads that they confirm.
    fn echo(
        &mut self,
        followers: &[u16],
        term: u64,
        round: usize,
    ) -> Option<(u64, Vec<&'static str>)> {
        for &follower in followers {
            self.rounds.receive_echo(&self.raft, id(follower), term, self.stamps[round]).unwrap();
        }
        self.rounds.take_confirmed(&self.raft).map(|(entry, reads)| (entry.index, reads))
    }
}

#[test]
fn a_read_needs_a_quorum_in_a_round_that_began_after_it_arrived() {
    let mut leader = Leader::of(5);
    leader.read("first");
    leader.raft.log.push(2);
    leader.raft.committed = 8;
    leader.read("second");
    assert_eq!(leader.echo(&[1, 1, 2], 2, 1), None, "one follower counts once");
    assert_eq!(leader.echo(&[2, 3, 4], 2, 1), Some((7, vec!["first"])));
    assert_eq!(leader.echo(&[], 2, 1), None, "those echoes may be older than the second read");
    assert_eq!(leader.echo(&[2, 3, 4], 2, 2), Some((8, vec!["second"])));
}

#[test]
fn echoes_of_other_terms_and_of_rounds_that_have_not_begun_count_for_nothing() {
    let mut leader = Leader::of(5);
    leader.read("read");
    for (term, round) in [(1, 1), (3, 1), (2, 0)] {
        assert_eq!(leader.echo(&[1, 2, 3, 4], term, round), None, "term {term}, round {round}");
    }
    let mut later_self = Leader::of(5);
    let [_, _] = ["read", "another"].map(|name| later_self.read(name));
    for follower in (1..5).map(id) {
        let outcome = leader.rounds.receive_echo(&leader.raft, follower, 2, later_self.stamps[2]);
        assert_eq!(outcome, Err(WentBack));
    }
    assert_eq!(leader.echo(&[], 2, 0), None);
}

#[test]
fn entries_wait_for_a_quorum_in_their_own_round() {
    let mut leader = Leader::of(5);
    leader.read("read");
    assert_eq!(leader.begin(&["entry".into()]), Some((1..5).map(id).collect()));
    leader.echo(&[1, 2, 3, 4], 2, 1).unwrap();
    assert_eq!(leader.echo(&[1, 3], 2, 2), None);
    assert!(!leader.rounds.is_confirmed(2));
    leader.echo(&[2], 2, 2).unwrap();
    assert!(leader.rounds.is_confirmed(2));
}

#[test]
fn a_joint_configuration_needs_a_quorum_of_both_halves() {
    let mut leader = Leader::of(5);
    let successor = raft_id(ServerId(2), Incarnation(2));
    leader.raft.membership.outgoing = leader.raft.membership.voters.clone();
    leader.raft.membership.voters[2] = successor;
    assert_eq!(leader.read("read"), Some(vec![id(1), id(2), id(3), id(4), successor]));
    assert_eq!(leader.echo(&[2, 3, 4], 2, 1), None);
    assert_eq!(leader.echo(&[1], 2, 1), Some((7, vec!["read"])));
}

#[test]
fn until_a_new_leader_has_committed_an_entry_it_answers_restarted_voters_but_no_reads() {
    let mut leader = Leader::of(3);
    leader.raft.term = 3;
    assert_eq!(leader.read("read"), None);
    leader.rounds.request_for_restart(ServerId(2), Run(9));
    leader.begin(&[]).unwrap();
    assert!(leader.rounds.take_confirmed_restarts().is_empty());
    assert_eq!(leader.echo(&[1, 2], 3, 1), Some((7, Vec::new())));
    assert_eq!(leader.rounds.take_confirmed_restarts(), [(ServerId(2), Run(9))].into());

    leader.raft.log.push(3);
    leader.raft.committed = 8;
    leader.begin(&[]).unwrap();
    assert_eq!(leader.echo(&[1, 2], 3, 2), Some((8, vec!["read"])));
}

#[test]
fn a_deposed_leader_refuses_every_read_and_never_reuses_a_round() {
    let mut leader = Leader::of(3);
    let rounds = ["first", "second", "third"].map(|name| leader.read(name).is_some());
    assert_eq!(rounds, [true, true, false], "only two rounds are in flight");
    assert_eq!(leader.rounds.abandon(), ["first", "second", "third"]);
    leader.read("fourth");
    assert_eq!(leader.echo(&[1, 2], 2, 2), None);
    assert_eq!(leader.echo(&[1, 2], 2, 3), Some((7, vec!["fourth"])));
}

#[test]
fn a_follower_does_not_echo_a_round_that_arrived_after_it_had_left_the_term() {
    let mut raft = PlainRaft { term: 2, ..PlainRaft::new(1, 3) };
    let mut rounds = Confirmation::<()>::new(Shape::new(3).unwrap());
    let mut leader = Leader::of(3);
    for round in 1..=6 {
        leader.read("read");
        leader.echo(&[1, 2], 2, round);
    }
    rounds.receive_round(&raft, 2, leader.stamps[5]);
    rounds.receive_round(&raft, 2, leader.stamps[4]);
    raft.term = 3;
    rounds.receive_round(&raft, 2, leader.stamps[6]);
    assert_eq!([2, 3].map(|term| rounds.echo(term).round), [5, 0]);
    rounds.receive_round(&raft, 3, leader.stamps[1]);
    assert_eq!([2, 3].map(|term| rounds.echo(term).round), [0, 1]);
}

#[test]
fn a_round_asks_all_followers_and_once_it_is_late_those_that_have_not_answered() {
    let mut leader = Leader::of(25);
    assert_eq!(leader.read("read"), Some((1..25).map(id).collect()));
    assert_eq!(leader.echo(&Vec::from_iter(13..25), 2, 1), None);
    let asked = [(); 3].map(|()| leader.rounds.tick(&leader.raft));
    assert_eq!(asked, [None, Some((1..13).map(id).collect()), None]);
    assert_eq!(leader.echo(&[5], 2, 1), Some((7, vec!["read"])));
}

#[test]
fn a_named_quorum_is_asked_alone_and_nobody_can_stand_in_for_a_member() {
    let mut leader = Leader::of(5);
    leader.raft.quorum = Quorum::named(&leader.raft.membership, |voter| voter <= id(2));
    assert_eq!(leader.read("read"), Some(vec![id(1), id(2)]));
    assert_eq!(leader.echo(&[1, 3, 4], 2, 1), None);
    assert_eq!(leader.echo(&[2], 2, 1), Some((7, vec!["read"])));
}

#[test]
fn a_read_waits_for_an_entry_only_while_a_quorum_may_have_acknowledged_it() {
    for commits in [false, true] {
        let mut leader = Leader::of(5);
        leader.raft.log.push(2);
        leader.read("read");
        let mut holder = Confirmation::<()>::new(Shape::new(5).unwrap());
        holder.acknowledge(LogEnd { term: 2, index: 8 });
        holder.receive_round(&leader.raft, 2, leader.stamps[1]);
        for follower in [1, 2] {
            leader.rounds.receive_echo(&leader.raft, id(follower), 2, holder.echo(2)).unwrap();
        }
        assert_eq!(leader.echo(&[3], 2, 1), None, "server 4 may have acknowledged it too");
        leader.raft.committed += u64::from(commits);
        let lacking: &[u16] = if commits { &[] } else { &[4] };
        assert_eq!(leader.echo(lacking, 2, 1), Some((leader.raft.committed, vec!["read"])));
    }
}

#[test]
fn a_read_does_not_wait_for_an_entry_that_is_acknowledged_after_its_round_was_echoed() {
    let mut leader = Leader::of(5);
    leader.raft.log.push(2);
    leader.read("read");
    let mut holder = Confirmation::<()>::new(Shape::new(5).unwrap());
    holder.receive_round(&leader.raft, 2, leader.stamps[1]);
    for index in [7, 8] {
        holder.acknowledge(LogEnd { term: 2, index });
        for follower in [1, 2, 3] {
            leader.rounds.receive_echo(&leader.raft, id(follower), 2, holder.echo(2)).unwrap();
        }
    }
    assert_eq!(leader.echo(&[], 2, 1), Some((7, vec!["read"])));
}

#[test]
fn a_read_does_not_wait_for_the_leaders_own_disk_if_that_is_full() {
    let mut leader = Leader::of(3);
    leader.rounds.prepare_claim(Some(7), 7);
    leader.begin(&["entry".into()]);
    leader.echo(&[1, 2], 2, 1).unwrap();
    leader.raft.log.push(2);
    leader.rounds.prepare_claim(Some(7), 8);
    leader.read("read");
    let mut holder = Confirmation::<()>::new(Shape::new(3).unwrap());
    holder.acknowledge(LogEnd { term: 2, index: 8 });
    holder.receive_round(&leader.raft, 2, leader.stamps[2]);
    leader.rounds.receive_echo(&leader.raft, id(1), 2, holder.echo(2)).unwrap();
    assert_eq!(leader.echo(&[2], 2, 2), Some((7, vec!["read"])));

    leader.rounds.prepare_claim(Some(8), 8);
    leader.begin(&[]).expect("the entry has found room, and that takes a round");
    assert_eq!(leader.rounds.claim(), 7);
    leader.echo(&[1, 2], 2, 3).unwrap();
    assert_eq!(leader.rounds.claim(), 8);
}

#[test]
fn the_queue_of_requests_is_bounded() {
    let mut leader = Leader::of(3);
    (0..MAX_WAITING).for_each(|_| leader.rounds.request("queued").unwrap());
    assert_eq!(leader.rounds.request("excess"), Err("excess"));
}
