use std::time::Duration;

use itertools::{Itertools, iproduct};
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::membership::{Membership, RaftId, raft_id, server_of};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::recovery::timers::LAG;
use shardwright_core::voting::renewal::{Renewal, Sight};

use crate::leader;
use crate::raft::{PlainRaft, id};

const TICK: Duration = Duration::from_millis(20);

/// The configurations before, during and after a swap of the last server's incarnation.
fn swap(servers: u16) -> [Membership; 3] {
    let before = PlainRaft::new(0, servers).membership;
    let mut after = before.clone();
    after.voters[usize::from(servers) - 1] = raft_id(ServerId(servers - 1), Incarnation(2));
    let joint = Membership { outgoing: before.voters.clone(), ..after.clone() };
    [before, joint, after]
}

#[test]
fn a_wide_quorum_shares_two_voters_with_every_majority_of_its_own_configuration_or_the_next() {
    for servers in [3, 5, 7] {
        let configurations = swap(servers);
        let ids = configurations.iter().flat_map(|it| it.voters.clone()).unique();
        let groups = Vec::from_iter(ids.powerset());
        for (one, other) in
            iproduct!(0..3_usize, 0..3).filter(|&(one, other)| one.abs_diff(other) < 2)
        {
            let is_wide =
                |it: &&Vec<_>| Quorum::Wide.is_met(&configurations[one], |id| it.contains(&id));
            let is_majority =
                |it: &&Vec<_>| configurations[other].is_majority(|id| it.contains(&id));
            let pairs = iproduct!(groups.iter().filter(is_wide), groups.iter().filter(is_majority));
            let shared =
                pairs.map(|(wide, bare)| wide.iter().filter(|id| bare.contains(id)).count());
            assert_eq!(shared.min(), Some(2), "{servers} servers, from {one} to {other}");
        }
    }
}

#[test]
fn a_named_quorum_needs_every_member_and_a_majority_of_both_configurations() {
    let [_, joint, _] = swap(5);
    let of = |last| Quorum::named(&joint, |voter| server_of(voter).0 <= last);
    assert!(!of(1).is_met(&joint, |_| true));
    assert!(of(2).is_met(&joint, |voter| voter <= id(2)));
    assert!(!of(3).is_met(&joint, |voter| voter != id(3)));
    assert!(of(4).is_met(&joint, |voter| voter != id(4)), "either incarnation will do");
    let with_newcomer = |voter| voter <= id(1) || voter > id(4);
    assert!(!Quorum::named(&joint, with_newcomer).is_met(&joint, with_newcomer));
}

#[test]
fn a_lone_voter_is_a_wide_quorum_and_never_stands_again() {
    let mut lone = Leader::of(1);
    assert_eq!(Quorum::Wide.reach(&lone.raft.membership, |_| 7), 7);
    assert_eq!(lone.renews(&[], |_| Sight::Present), None);
}

struct Leader {
    raft: PlainRaft,
    renewal: Renewal,
}

impl Leader {
    fn of(servers: u16) -> Leader {
        Leader { raft: leader(servers, 7), renewal: Renewal::default() }
    }

    /// Appends an entry in each tick, which all but the `stuck` acknowledge. If the leader stands again
    /// within a minute it wins, and this returns when that was and whom it leaves out.
    fn renews(
        &mut self,
        stuck: &[u16],
        sight_of: impl Fn(RaftId) -> Sight,
    ) -> Option<(Duration, Vec<u16>)> {
        let Leader { raft, renewal } = self;
        (1..3000).find_map(|tick| {
            raft.log.push(raft.term);
            raft.committed = raft.log.len() as u64;
            let prompt = raft.replicas.iter_mut().filter(|it| !stuck.contains(&server_of(it.id).0));
            prompt.for_each(|replica| {
                (replica.matched, replica.received) = (raft.committed, raft.committed)
            });
            raft.quorum = renewal.tick(raft, TICK, Duration::ZERO, &sight_of)?;
            raft.term += 1;
            raft.replicas
                .iter_mut()
                .for_each(|replica| (replica.matched, replica.received) = (0, 0));
            let servers = 0..raft.replicas.len() as u16;
            Some((
                TICK * tick,
                servers.filter(|&it| raft.quorum.leaves_out(ServerId(it))).collect(),
            ))
        })
    }
}

#[test]
fn a_quorum_is_named_only_when_just_a_bare_majority_keeps_up() {
    let present = |_| Sight::Present;
    assert_eq!(Leader::of(5).renews(&[4], present), None);
    assert_eq!(Leader::of(5).renews(&[3, 4], present), Some((LAG, vec![3, 4])));
    assert_eq!(Leader::of(5).renews(&[2, 3, 4], present), None);
}

#[test]
fn a_follower_that_keeps_up_for_a_moment_and_then_stalls_causes_no_election() {
    let mut leader = Leader::of(5);
    leader.renews(&[3, 4], |_| Sight::Present).unwrap();
    let end = leader.raft.log.len() as u64 + 3;
    let returned = leader.raft.replicas.iter_mut().find(|it| it.id == id(3)).unwrap();
    (returned.matched, returned.received) = (end, end);
    assert_eq!(leader.renews(&[3, 4], |_| Sight::Present), None);
}

#[test]
fn only_a_follower_that_is_known_to_be_faulty_is_left_out_at_once() {
    for (sight, time) in [(Sight::Gone, TICK), (Sight::Missing, LAG), (Sight::Awaited, LAG)] {
        let sight_of = |voter| if voter == id(2) { sight } else { Sight::Present };
        assert_eq!(Leader::of(3).renews(&[], sight_of), Some((time, vec![2])));
    }
}

#[test]
fn a_follower_that_keeps_relapsing_must_keep_up_for_ever_longer() {
    let mut leader = Leader::of(3);
    let probations = [2, 2, 2, 2, 1].map(|stuck| {
        assert_eq!(leader.renews(&[stuck], |_| Sight::Present).unwrap().1, [stuck]);
        let (time, left_out) = leader.renews(&[], |_| Sight::Present).unwrap();
        assert!(left_out.is_empty());
        time.as_millis()
    });
    assert_eq!(probations, [120, 260, 500, 980, 120]);
}
