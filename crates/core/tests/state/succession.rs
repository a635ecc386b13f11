//! Naming the voters' heir, and handing over to it.

use shardwright_api::{Change, Phase, Refusal};
use shardwright_core::model::ids::{Incarnation, ServerId, SetId};
use shardwright_core::model::membership::{Membership, raft_id};
use shardwright_core::model::quorum::Quorum;
use shardwright_core::model::record::{Record, Rejoin};
use shardwright_core::recovery::disaster::Access;

use crate::sets::change;
use crate::story::Story;

fn three_sets() -> Story {
    let mut story = Story::new();
    [1, 2].into_iter().for_each(|set| story.apply(Record::AddSet(SetId(set))));
    story
}

/// Names an heir, and returns the hand-over to it.
fn name(story: &mut Story, set: u16) -> Result<Record, Refusal> {
    change(story, Change::MoveVoters { set })?;
    Ok(Record::HandOver(story.state.meta.catalog.voting.named_at))
}

#[test]
fn only_the_present_heir_is_handed_the_role_and_only_while_no_voter_is_overruled() {
    let mut story = three_sets();
    assert_eq!(name(&mut story, 3), Err(Refusal::NoSuchSet));
    let [first, called_off] = [1, 0].map(|set| name(&mut story, set).unwrap());
    story.apply(called_off);
    let last = name(&mut story, 1).unwrap();
    assert_eq!(name(&mut story, 1), Ok(last.clone()), "the request may be repeated");
    story.apply(first);
    story.apply(Record::Overrule(vec![ServerId(2)]));
    let overruled_at = story.state.meta.applied;
    story.apply(last.clone());
    assert_eq!(story.state.meta.catalog.voting.set, SetId::FIRST);

    story.apply(Record::Reconcile(ServerId(2), overruled_at));
    story.apply(Record::Rejoin(Rejoin { server: ServerId(5), nonce: 1, replaces: Incarnation(1) }));
    story.apply(last.clone());
    let id = |(server, life)| raft_id(ServerId(server), Incarnation(life));
    assert_eq!(
        story.state.meta.membership.voters,
        [(6, 1), (7, 1), (8, 1), (9, 1), (5, 2)].map(id)
    );
    assert_eq!(story.state.meta.seat().in_charge(), SetId::FIRST);
    story.apply(last);
    assert_eq!(story.state.meta.seat().in_charge(), SetId(1));
    assert_eq!(name(&mut story, 0), Err(Refusal::CannotVote));
}

#[test]
fn a_set_is_removed_only_if_it_neither_votes_nor_is_about_to() {
    let mut story = three_sets();
    let hand_over = name(&mut story, 1).unwrap();
    let remove = |story: &mut Story| {
        [0, 1].map(|set| {
            story.apply(Record::RemoveSet(SetId(set)));
            story.state.meta.catalog.is(SetId(set), Phase::Removed)
        })
    };
    [0, 1].into_iter().for_each(|set| change(&mut story, Change::Drain { set }).unwrap());
    assert_eq!(remove(&mut story), [false, false]);
    story.apply(hand_over);
    assert_eq!(remove(&mut story), [true, false]);
}

#[test]
fn a_set_that_is_being_drained_cannot_be_the_heir() {
    let mut story = three_sets();
    change(&mut story, Change::Drain { set: 1 }).unwrap();
    assert_eq!(name(&mut story, 1), Err(Refusal::CannotVote));
}

#[test]
fn a_quorum_names_the_voters_of_any_set() {
    for first in [0, 100, 975, 65_000] {
        let servers = (first..first + 171).map(ServerId);
        let voters = servers.clone().map(|server| raft_id(server, Incarnation(1))).collect();
        let quorum =
            Quorum::named(&Membership { voters, ..Membership::default() }, |id| id % 2 == 0);
        assert!(servers.into_iter().all(|server| quorum.names(server) == (server.0 % 2 == 0)));
    }
}

#[test]
fn a_recovery_from_an_heirs_index_forgets_the_former_voters_that_were_overruled() {
    let mut story = three_sets();
    name(&mut story, 1).unwrap();
    story.apply(Record::Overrule(vec![ServerId(2)]));
    story.recover_from(ServerId(5), Access::of_founder("operator"));
    let hand_over = name(&mut story, 2).unwrap();
    story.apply(hand_over);
    assert_eq!(story.state.meta.catalog.voting.set, SetId(2));
}
