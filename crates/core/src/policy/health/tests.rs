//! Five servers, whose disks have a reserve of 8,000 bytes. Upkeep stops at 5,000, and replacements
//! at 3,000.

use std::sync::Arc;

use super::*;
use crate::model::ids::{PackId, Serial};
use crate::model::rows::Pack;
use crate::model::watermarks::Watermarks;
use crate::policy::room::Limit;

const UNEQUAL: [u64; 5] = [8000, 8000, 8000, 5000, 5000];

fn shape() -> Shape {
    Shape::new(5).unwrap()
}

fn with_free(free_bytes: [u64; 5]) -> SetHealth {
    let server = |free_bytes: u64| {
        let disk =
            Limit { total_bytes: 64_000, used_bytes: 64_000 - free_bytes, reserve_bytes: 8000 };
        let headroom = Headroom { disk, ..Headroom::default() };
        PeerHealth { is_serving: true, headroom, ..PeerHealth::default() }
    };
    SetHealth::new(shape(), free_bytes.map(server).into())
}

/// The last two servers hold only the first 100 packs.
fn set() -> Set {
    let mut set = Set::founded(shape());
    for (member, through) in
        Arc::make_mut(&mut set.members).iter_mut().zip([200, 200, 200, 100, 100])
    {
        member.watermarks = Watermarks::summarize(Serial(through), &[]);
    }
    set
}

fn sparse(serial: Serial, live_bytes: u32) -> SparsePack {
    let floor = if serial <= Serial(100) { 0 } else { 2 };
    SparsePack { id: PackId::FIRST, pack: Pack::example(serial, 600, live_bytes), floor }
}

fn level_of(set_health: &SetHealth, sparse: SparsePack) -> Option<Level> {
    set_health.recipients_of(&sparse, &set()).map(|recipients| recipients.level())
}

#[test]
fn full_servers_are_absent_for_writes_and_repair_and_help_to_compact_only_what_they_hold() {
    let set_health = with_free(UNEQUAL);
    assert!(set_health.lack_room(Purpose::Write) && !set_health.lack_room(Purpose::Upkeep));
    assert_eq!([set_health.repair_level(Place(0)), set_health.repair_level(Place(4))], [2, 1]);
    assert_eq!(set_health.recipients().level(), 2);
    assert_eq!(
        [1, 101].map(|serial| level_of(&set_health, sparse(Serial(serial), 450))),
        [Some(0), Some(2)]
    );
}

#[test]
fn a_pack_is_left_alone_if_servers_without_any_room_would_make_its_shares_larger() {
    let set_health = with_free([8000, 8000, 8000, 3000, 0]);
    assert_eq!(
        [450, 150].map(|live| level_of(&set_health, sparse(Serial(1), live))),
        [None, Some(2)]
    );
    // The fourth has room for a third of the values, but not for the half that the fifth's absence
    // makes it.
    let set_health = with_free([8000, 8000, 8000, 3130, 0]);
    assert_eq!(level_of(&set_health, sparse(Serial(1), 300)), None);
}

#[test]
fn no_move_depends_on_a_server_that_refuses_shares_although_it_shows_free_space() {
    let mut set_health = with_free([30_000; 5]);
    set_health.servers[4].has_refused = true;
    assert_eq!(
        [450, 300].map(|live| level_of(&set_health, sparse(Serial(1), live))),
        [None, Some(1)]
    );
}

#[test]
fn a_round_goes_to_one_group_of_servers_and_takes_a_quarter_of_the_least_room_among_them() {
    let round = |serials: &[u64]| {
        let mut packs = serials.iter().map(|&serial| sparse(Serial(serial), 450)).collect();
        let recipients = with_free(UNEQUAL).plan_round(&mut packs, &set(), 1);
        let serials: Vec<_> = packs.iter().map(|sparse| sparse.pack.serial.0).collect();
        (serials, recipients.purpose(Place(4)), recipients.top_level)
    };
    assert_eq!(round(&[1, 101, 2, 3, 4]), (vec![1, 2, 3], Purpose::Replacement, 0));
    assert_eq!(round(&[101, 1, 102, 103]), (vec![101, 102], Purpose::Upkeep, 2));
}

#[test]
fn fewer_servers_compact_when_room_is_short_unless_it_is_beyond_saving() {
    let compactors = |free_bytes| with_free(free_bytes).compactors(700).len();
    assert_eq!([compactors([8000; 5]), compactors(UNEQUAL), compactors([0; 5])], [5, 2, 1]);
    assert_eq!(compactors([8000, 8000, 8000, 8000, 3001]), 3);
}

#[test]
fn a_slow_server_is_not_spared_a_move_that_would_then_free_nothing() {
    let mut set_health = with_free([8000; 5]);
    set_health.servers[0].is_slow_or_leaving = true;
    let recipients = set_health.plan_round(&mut vec![sparse(Serial(1), 450)], &set(), 1);
    assert_eq!(set_health.dispersal_of_move(&recipients, true).level(), 0);
    assert_eq!(set_health.dispersal_of_move(&set_health.recipients(), true).level(), 1);
}

#[test]
fn no_pack_is_sent_to_more_servers_with_doubtful_labels_than_may_fail() {
    let mut set_health = with_free([64_000; 5]);
    set_health.servers[0].has_lost_shares = true;
    for (place, is_refused) in [(1, false), (2, true)] {
        set_health.servers[place].is_label_unchecked = true;
        assert_eq!(set_health.dispersal(Purpose::Write, 1, true).is_hopeless(), is_refused);
        let of_move = set_health.dispersal_of_move(&set_health.recipients(), true);
        assert_eq!(of_move.is_hopeless(), is_refused);
    }
}

#[test]
fn a_cover_is_doubtful_if_it_counts_more_servers_without_labels_than_may_fail() {
    let mut set_health = with_free([64_000; 5]);
    set_health.servers[..3].iter_mut().for_each(|server| server.has_lost_shares = true);
    set_health.servers[0].is_serving = false;
    let without = |place| Cover { level: 1, absent: vec![Place(place)], as_of: 0 };
    assert!(set_health.is_doubtful(&without(4)) && !set_health.is_doubtful(&without(0)));
}

#[test]
fn servers_whose_disks_hang_are_sent_no_shares_unless_they_may_be_needed() {
    let present = |hung: usize, is_first| {
        let mut set_health = with_free([50_000; 5]);
        set_health.servers[..hung].iter_mut().for_each(|server| server.is_faulty = true);
        set_health.dispersal(Purpose::Write, 1, is_first).present().count()
    };
    assert_eq!(
        [present(1, true), present(2, true), present(3, true), present(2, false)],
        [4, 3, 5, 5]
    );
}
