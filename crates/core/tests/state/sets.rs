//! Sets that come and go, and gateways that write to another set than their own.

use shardwright_api::{Author, Change, Command, Phase, Position, Refusal};
use shardwright_core::model::catalog::Standing;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{Incarnation, ServerId, SessionId, SetId};
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::record::{Action, Record};
use shardwright_core::model::session::Outcome;
use shardwright_core::voting::disk_budget::may_use_last_room;

use crate::story::{Story, delete, put};

const SECOND: SetId = SetId(1);

/// Server 0 is writing to the second set, as a guest.
fn guest() -> Story {
    let mut story = Story::new();
    story.apply(Record::AddSet(SECOND));
    story.apply(Record::OpenSession { set: SECOND, server: ServerId(0), nonce: 8, seen: 0 });
    (story.set, story.session) = (SECOND, SessionId(story.state.meta.applied));
    story
}

pub fn change(story: &mut Story, change: Change) -> Result<(), Refusal> {
    act(story, Action::Change(Author::FoundingKey("operator".into()), change))
}

pub fn act(story: &mut Story, action: Action) -> Result<(), Refusal> {
    let mut batch = story.batch(0, [Command::Trim { before: Position(0) }]);
    batch.writes[0].action = action;
    let Some(Outcome::Applied(results)) = story.outcome(&batch) else { panic!("not applied") };
    results[0].map(drop)
}

#[test]
fn a_guests_pack_is_undecided_for_the_set_that_holds_it_until_the_guest_is_fenced_by_its_own() {
    let mut story = guest();
    let batch = story.batch(1, [put("k")]);
    assert!(!story.set_view().is_decided(batch.id));
    story.apply(Record::CloseSession(SetId::FIRST, SessionId(1)));
    assert!(story.set_view().is_decided(batch.id));
    assert_eq!((story.outcome(&batch), story.live_packs()), (None, Vec::new()));

    story.apply(Record::OpenSession { set: SECOND, server: ServerId(0), nonce: 9, seen: 99 });
    assert!(story.set_view().set.sessions.is_empty(), "nobody would ever fence that one");
}

#[test]
fn a_session_adds_packs_to_its_own_set_only() {
    let mut story = guest();
    let mut batch = story.batch(1, [put("k")]);
    batch.set = SetId::FIRST;
    assert_eq!(story.outcome(&batch), None);
    assert_eq!(story.state.meta.live_bytes(), 0);
}

#[test]
fn a_set_is_removed_only_when_draining_and_empty_and_then_for_good() {
    let mut story = guest();
    let remove = |story: &mut Story| {
        story.apply(Record::RemoveSet(SECOND));
        story.state.meta.catalog.phases[&SECOND]
    };
    assert_eq!(remove(&mut story), Phase::Active);
    assert_eq!(story.write([put("k")]), [Ok(Position(2))]);
    assert_eq!(change(&mut story, Change::Drain { set: 2 }), Err(Refusal::NoSuchSet));
    assert_eq!(change(&mut story, Change::Drain { set: 1 }), Ok(()));
    assert_eq!(remove(&mut story), Phase::Draining);
    assert_eq!(story.write([delete("k")]), [Ok(Position(3))], "a change takes no position");

    let late = story.batch(1, [put("late")]);
    assert_eq!(remove(&mut story), Phase::Removed);
    story.apply(Record::AddSet(SECOND));
    assert_eq!((story.outcome(&late), story.state.meta.set_view(SECOND)), (None, None));

    (story.set, story.session) = (SetId::FIRST, SessionId(1));
    assert_eq!(change(&mut story, Change::Drain { set: 1 }), Ok(()), "a drain may be repeated");
    assert_eq!(change(&mut story, Change::Keep { set: 1 }), Err(Refusal::NoSuchSet));
    assert_eq!(remove(&mut story), Phase::Removed);
}

#[test]
fn an_id_is_reserved_only_once_and_not_if_a_set_has_it() {
    let mut story = guest();
    let outcomes = [1, 2, 2, u16::MAX].map(|set| change(&mut story, Change::ReserveSet { set }));
    let taken = || Err(Refusal::SetExists);
    assert_eq!(outcomes, [taken(), Ok(()), taken(), Err(Refusal::NoSuchSet)]);
    story.apply(Record::AddSet(SetId(2)));
    assert!(story.state.meta.catalog.is(SetId(2), Phase::Active));
}

#[test]
fn the_first_set_can_be_drained_but_stays_and_some_set_always_takes_values() {
    let mut story = guest();
    assert_eq!(change(&mut story, Change::Drain { set: 0 }), Ok(()));
    story.apply(Record::RemoveSet(SetId::FIRST));
    assert!(story.state.meta.catalog.is(SetId::FIRST, Phase::Draining));
    assert_eq!(change(&mut story, Change::Drain { set: 1 }), Err(Refusal::LastSet));
    assert_eq!(change(&mut story, Change::Keep { set: 0 }), Ok(()));
    assert_eq!(change(&mut story, Change::Drain { set: 1 }), Ok(()));
    assert_eq!(change(&mut story, Change::Drain { set: 0 }), Err(Refusal::LastSet));
}

#[test]
fn only_the_second_set_relieves_the_first() {
    let first = |story: &Story| story.state.meta.catalog.phases[&SetId::FIRST];
    let mut newborn = Story::new();
    let mut grown = guest();
    newborn.apply(Record::AddSetAndDrainFirst(SetId::FIRST));
    assert_eq!(first(&newborn), Phase::Active);
    newborn.apply(Record::AddSetAndDrainFirst(SECOND));
    grown.apply(Record::AddSetAndDrainFirst(SetId(2)));
    assert_eq!([first(&newborn), first(&grown)], [Phase::Draining, Phase::Active]);
}

#[test]
fn a_voter_that_has_not_seen_a_session_open_does_not_call_it_closed() {
    let stale = Story::new();
    let mut story = guest();
    let record = Record::Batch(story.batch(1, [put("k")]));
    assert_eq!([&stale, &story].map(|at| record.effect(&at.state.meta)), [None, None]);
    story.apply(record.clone());
    assert!(matches!(record.effect(&story.state.meta), Some(Effect::Decided(_))));
    story.apply(Record::CloseSession(SECOND, story.session));
    assert_eq!(record.effect(&story.state.meta), Some(Effect::Fenced));
}

#[test]
fn only_the_current_incarnation_of_a_server_sets_its_address() {
    let mut story = Story::new();
    let mut set_address = |incarnation, at: &str| {
        story.apply(Record::SetAddress(ServerId(1), Incarnation(incarnation), at.into(), 0));
        let address = &story.state.meta.catalog.addresses[&ServerId(1)];
        (address.at.clone(), address.standing.has_moved())
    };
    assert_eq!(set_address(1, "a:1"), ("a:1".into(), false));
    assert_eq!(set_address(2, "b:1"), ("a:1".into(), false));
    assert_eq!(set_address(1, "c:1"), ("c:1".into(), true));
}

#[test]
fn a_replaced_machine_cannot_take_its_address_back() {
    let mut story = Story::new();
    for (at, cert_version) in [("old:1", 0), ("new:1", 7), ("old:1", 0)] {
        story.apply(Record::SetAddress(ServerId(1), Incarnation(1), at.into(), cert_version));
    }
    let address = &story.state.meta.catalog.addresses[&ServerId(1)];
    assert_eq!((&*address.at, address.cert_version), ("new:1", 7));
}

#[test]
fn a_new_address_makes_all_others_unconfirmed_until_they_are_announced_again() {
    let mut story = Story::new();
    let mut announce = |server, at: &str| {
        story.apply(Record::Announce(ServerId(server), Incarnation(1), at.into(), 0));
        Vec::from_iter(story.state.meta.catalog.addresses.values().map(|it| it.standing))
    };
    announce(0, "a:1");
    assert_eq!(announce(1, "b:1"), [Standing::Original; 2]);
    assert_eq!(announce(0, "c:1"), [Standing::Moved, Standing::UnconfirmedOriginal]);
    assert_eq!(announce(1, "b:1"), [Standing::Moved, Standing::Original]);
    assert_eq!(announce(1, "d:1"), [Standing::UnconfirmedMove, Standing::Moved]);
}

/// Announces these addresses in turn, and says whether that of a silent subscriber is then confirmed.
fn is_silent_subscriber_confirmed(addresses: &[(u16, &str)]) -> bool {
    let mut story = Story::new();
    story.apply(Record::AddSet(SetId(1)));
    let silent = story.state.meta.numbering.span(SECOND).first;
    for &(server, at) in [(0, "a"), (1, "b"), (silent.0, "s")].iter().chain(addresses) {
        story.apply(Record::Locate(ServerId(server), Incarnation(1), at.into(), 0));
    }
    story.state.meta.catalog.addresses[&silent].standing.is_confirmed()
}

#[test]
fn a_voter_that_has_stayed_confirms_the_subscribers_but_none_of_a_copy_does() {
    assert!(is_silent_subscriber_confirmed(&[(0, "A"), (1, "b"), (1, "B"), (0, "A")]));
    assert!(!is_silent_subscriber_confirmed(&[(0, "A"), (1, "B"), (0, "A"), (1, "B")]));
    // Voter 2 has never run in the original.
    assert!(!is_silent_subscriber_confirmed(&[(2, "C"), (0, "A"), (2, "C"), (1, "B"), (2, "C")]));
}

#[test]
fn a_new_server_can_claim_its_id_while_the_voters_are_full() {
    let mut story = Story::new();
    story.apply(Record::AddSet(SetId(1)));
    let server = story.state.meta.numbering.span(SECOND).first;
    let claim = |incarnation| Record::Claim(server, Incarnation(incarnation), "here".into(), 0);
    assert!(may_use_last_room(&claim(1), &story.state.meta));
    assert!(!may_use_last_room(&claim(0), &story.state.meta), "it would change nothing");
    story.apply(claim(1));
    assert!(!may_use_last_room(&claim(1), &story.state.meta), "it has taken effect");
}

#[test]
fn the_first_machine_to_claim_an_id_keeps_it() {
    let mut story = Story::new();
    story.apply(Record::AddSet(SetId(1)));
    let server = story.state.meta.numbering.span(SECOND).first;
    for at in ["first", "second"] {
        story.apply(Record::Claim(server, Incarnation(1), at.into(), 0));
        let address = &story.state.meta.catalog.addresses[&server];
        assert_eq!((&*address.at, address.standing), ("first", Standing::Original));
    }
}

fn add_last(story: &mut Story, sizes: &[u8]) {
    let sizes = Numbering::try_from(sizes.to_vec()).unwrap();
    story.apply(Record::AddLastSet { sizes, drains_first: true });
}

fn members(story: &Story) -> Vec<usize> {
    story.state.meta.sets.values().map(|set| set.members.len()).collect()
}

#[test]
fn a_set_keeps_the_size_with_which_it_was_reserved_or_added() {
    let mut story = guest();
    let n = members(&story)[0] as u8;
    let outcomes = [&[n, 7, 9][..], &[n, n, 8], &[n, n, 9], &[n, n, 9], &[n, n, 7], &[n, n, 7, 7]]
        .map(|sizes| change(&mut story, Change::ReserveLastSet { sizes: sizes.to_vec() }));
    let taken = || Err(Refusal::SetExists);
    assert_eq!(outcomes, [taken(), Err(Refusal::NoSuchSet), Ok(()), taken(), taken(), taken()]);
    add_last(&mut story, &[n, n, 7]);
    assert_eq!(members(&story).len(), 2);

    // After a recovery has lost the reservations, the sets may come in any order.
    add_last(&mut story, &[n, n, 9, 1, 25]);
    add_last(&mut story, &[n, n, 9, 3]);
    assert_eq!(members(&story)[2..], [25]);
    add_last(&mut story, &[n, n, 9, 1]);
    add_last(&mut story, &[n, n, 9]);
    assert_eq!(members(&story)[2..], [9, 1, 25]);
}

#[test]
fn values_are_drained_into_smaller_sets_only_if_the_operator_says_so() {
    let mut story = Story::new();
    let n = members(&story)[0] as u8;
    add_last(&mut story, &[n, 1]);
    assert!(story.state.meta.catalog.is(SetId::FIRST, Phase::Active));

    let mut story = guest();
    add_last(&mut story, &[n, n, 9]);
    add_last(&mut story, &[n, n, 9, 9]);
    assert_eq!(change(&mut story, Change::Drain { set: 2 }), Ok(()));
    assert_eq!(change(&mut story, Change::Drain { set: 3 }), Err(Refusal::LargestSet));
    assert_eq!(change(&mut story, Change::Shrink { set: 3 }), Ok(()));
    assert_eq!(change(&mut story, Change::Drain { set: 3 }), Ok(()));
}
