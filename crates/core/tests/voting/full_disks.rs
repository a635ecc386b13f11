use std::iter;

use shardwright_api::RoomFor;
use shardwright_core::maintenance::compaction::allowance_per_mille;
use shardwright_core::model::ids::{Incarnation, ServerId};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_core::model::retained::Caps;
use shardwright_core::policy::room::Room;
use shardwright_core::voting::backpressure::{Backpressure, STALL_TICKS};
use shardwright_core::voting::disk_budget::{
    Configured, DiskState, IndexRoom, Limits, Measurement, VoterRoom, majority_room,
    may_use_last_room,
};
use shardwright_core::voting::headway::Headway;
use shardwright_core::voting::pacing::{Pacing, TIMEOUT_TICKS};
use shardwright_erasure::Shape;

use crate::leader;
use crate::raft::{ENTRY_BYTES, PlainRaft};

const MIB: u64 = 1 << 20;
const TOTAL_BYTES: u64 = 16 << 30;
const LOG_BYTES: u64 = 64 * MIB;
const BALLAST_BYTES: u64 = MIB / 2;

/// A disk of 16 GiB with a reserve of 1 GiB. When room is scarce, its backlog is 32 MiB: 512
/// entries.
fn limits() -> Limits {
    let configured = Configured {
        caps: Caps { history_bytes: 1024 * MIB, idempotency_keys: 1000 },
        log_bytes: LOG_BYTES,
        ballast_bytes: BALLAST_BYTES,
        reserve_bytes: 1024 * MIB,
    };
    Limits::new(configured, TOTAL_BYTES)
}

fn disk(free_bytes: u64) -> Measurement {
    let ballast_bytes = BALLAST_BYTES;
    Measurement { total_bytes: TOTAL_BYTES, free_bytes, ballast_bytes, ..Measurement::default() }
}

/// All the voters have this much room.
fn all(room: Room) -> DiskState {
    DiskState { limits: limits(), own: IndexRoom { room, ..IndexRoom::default() }, majority: room }
}

#[test]
fn keys_stop_after_values_and_deletes_when_half_the_ballast_is_spent() {
    let room = |disk| limits().room(&disk);
    assert_eq!(room(disk(2049 * MIB)), Room::Plenty);
    assert_eq!(room(Measurement { index_bytes: 1500 * MIB, ..disk(2049 * MIB) }), Room::Tight);
    assert_eq!(room(disk(1024 * MIB)), Room::Tight);
    assert_eq!(room(disk(768 * MIB)), Room::Reserve);
    assert_eq!(
        room(Measurement { ballast_bytes: BALLAST_BYTES / 2 + 1, ..disk(0) }),
        Room::Reserve
    );
    assert_eq!(room(Measurement { ballast_bytes: BALLAST_BYTES / 2, ..disk(0) }), Room::None);
}

#[test]
fn a_failed_write_outweighs_the_free_space_that_the_disk_reports() {
    let room = |waits_for, needs_checkpoint| {
        limits().room(&Measurement { waits_for, needs_checkpoint, ..disk(4096 * MIB) })
    };
    assert_eq!(room(Some(RoomFor::Log), false), Room::None);
    assert_eq!(room(Some(RoomFor::Checkpoint), false), Room::Plenty, "the log may still grow");
    assert_eq!(room(Some(RoomFor::Checkpoint), true), Room::None);
}

#[test]
fn the_ballast_that_is_kept_for_an_election_holds_all_that_a_new_leader_inherits() {
    let limits = limits();
    assert!(limits.kept_ballast_bytes(false) >= 2 * limits.uncommitted_bytes());
    assert_eq!(limits.kept_ballast_bytes(true), 0);
    assert!(limits.should_refill_ballast(0, 2 * BALLAST_BYTES, Room::Reserve));
    assert!(!limits.should_refill_ballast(0, BALLAST_BYTES, Room::Reserve), "the log needs that");
}

#[test]
fn the_archive_is_gone_before_room_is_scarce() {
    let shape = Shape::new(25).unwrap();
    let room_bytes = |free_bytes| limits().archive_room(&disk(free_bytes), shape, 0).room_bytes;
    assert_eq!([12 << 30, 4 << 30, 3 << 30].map(room_bytes), [4 << 30, 1 << 30, 0]);
    assert_eq!(limits().room(&disk(3 << 30)), Room::Plenty);
}

#[test]
fn with_four_of_twenty_five_down_the_archive_adds_almost_nothing_to_a_few_gigabytes() {
    let (shape, live_bytes) = (Shape::new(25).unwrap(), 2 << 30);
    let room = limits().archive_room(&disk(12 << 30), shape, live_bytes);
    assert!(21 * room.tightened(shape, live_bytes).cheap_bytes < live_bytes / 200);
    assert_eq!(room.tightened(shape, 1 << 20), room);
}

#[test]
fn one_full_voter_stops_keys_only_if_its_garbage_would_fill_the_others_and_it_can_be_saved() {
    let shape = Shape::new(3).unwrap();
    let voter = |room, has_reserve, index_bytes, free_for_keys_bytes| {
        let own = IndexRoom { room, has_reserve, ..IndexRoom::default() };
        VoterRoom { own, index_bytes, free_for_keys_bytes }
    };
    let with_two = |room, free_bytes, third| {
        let other = voter(room, true, 800, free_bytes);
        majority_room(shape, &[other, third, other])
    };
    let full = |index_bytes| voter(Room::Reserve, true, index_bytes, 0);
    assert_eq!(with_two(Room::Plenty, 5000, full(880)), Room::Plenty);
    assert_eq!(with_two(Room::Tight, 70, full(880)), Room::Reserve);
    assert_eq!(with_two(Room::Tight, 90, full(880)), Room::Tight, "they have room for as much");
    assert_eq!(with_two(Room::Tight, 1, full(800)), Room::Tight, "something else has filled it");
    assert_eq!(with_two(Room::Tight, 100, full(8000)), Room::Tight, "that is no usual garbage");
    assert_eq!(with_two(Room::Tight, 70, voter(Room::Reserve, false, 880, 0)), Room::Tight);
    assert_eq!(with_two(Room::Tight, 70, voter(Room::None, true, 880, 0)), Room::Tight);
    assert_eq!(with_two(Room::None, 0, voter(Room::Plenty, true, 800, 5000)), Room::None);
    assert_eq!(majority_room(shape, &[voter(Room::None, false, 800, 0)]), Room::Plenty);
}

#[test]
fn the_last_room_goes_only_to_records_that_a_starting_server_still_needs() {
    let meta = ClusterMeta::genesis(Shape::new(3).unwrap());
    let retract = |incarnation| Record::Retract { server: ServerId(1), incarnation, seen: 0 };
    assert!(may_use_last_room(&retract(Incarnation::FIRST), &meta));
    assert!(!may_use_last_room(&retract(Incarnation(0)), &meta), "it would change nothing");
    assert!(!may_use_last_room(&Record::Trim(limits().caps), &meta));
}

/// How many entries a leader that has checkpointed its whole log may add at the tick `now`.
fn allowance(pacing: &mut Pacing, raft: &PlainRaft, room: Room, now: u64, pausing: &[u16]) -> u64 {
    pacing.update(raft, &all(room), now, pausing.iter().copied().map(ServerId), |_| true);
    pacing.allowance_bytes(raft, &all(room), raft.committed) / ENTRY_BYTES
}

#[test]
fn the_log_may_grow_less_as_room_runs_out() {
    let rooms = [Room::Plenty, Room::Tight, Room::Reserve, Room::None];
    let allowed = rooms.map(|room| allowance(&mut Pacing::default(), &leader(3, 9), room, 0, &[]));
    assert_eq!(allowed, [8192, 512, 1, 1]);
}

#[test]
fn the_leader_waits_for_a_slow_follower_but_not_for_one_that_is_stuck_or_down() {
    let mut raft = leader(3, 600);
    let mut pacing = Pacing::default();
    let mut allowance_at = |now, matched| {
        raft.replicas[2].matched = matched;
        allowance(&mut pacing, &raft, Room::Tight, now, &[])
    };
    assert_eq!(allowance_at(0, 80), 0);
    assert_eq!(allowance_at(TIMEOUT_TICKS, 100), 12, "progress restarts the wait");
    assert_eq!(allowance_at(2 * TIMEOUT_TICKS - 1, 100), 12);
    allowance_at(2 * TIMEOUT_TICKS, 100);
    assert_eq!(allowance_at(2 * TIMEOUT_TICKS, 100), 512);

    let mut pacing = Pacing::default();
    pacing.update(&raft, &all(Room::Tight), 0, iter::empty(), |peer| peer != ServerId(2));
    assert_eq!(pacing.allowance_bytes(&raft, &all(Room::Tight), 600), 512 * ENTRY_BYTES);
}

#[test]
fn a_follower_gets_a_pause_to_compact_but_not_for_ever() {
    let raft = leader(3, 9);
    let mut pacing = Pacing::default();
    let ticks = [0, TIMEOUT_TICKS - 1, TIMEOUT_TICKS];
    assert_eq!(ticks.map(|now| allowance(&mut pacing, &raft, Room::Tight, now, &[1])), [0, 0, 512]);
}

#[test]
fn a_follower_drops_entries_only_if_a_checkpoint_would_help_and_never_those_of_an_election() {
    let mut backpressure = Backpressure::new(LOG_BYTES, 0);
    let mut raft = PlainRaft { is_leader: false, ..leader(3, 1025) };
    let rooms = [Room::Plenty, Room::Tight, Room::Reserve, Room::None];
    let refuses =
        |it: &Backpressure, raft: &_| rooms.map(|room| it.refuses_entries(raft, &all(room)));
    assert_eq!(refuses(&backpressure, &raft), [false, true, true, false]);
    raft = PlainRaft { is_leader: false, ..leader(3, 4097) };
    assert_eq!(refuses(&backpressure, &raft), [true; 4], "its memory is full");

    raft.term += 1;
    assert_eq!(refuses(&backpressure, &raft), [false; 4]);
    raft.term -= 1;
    backpressure.note_checkpoint(raft.committed);
    assert_eq!(refuses(&backpressure, &raft), [false; 4]);
}

#[test]
fn a_follower_with_room_drops_no_entries_for_the_tail_that_it_keeps_for_others_without() {
    let disks = DiskState { majority: Room::Tight, ..all(Room::Plenty) };
    let refuses = |last| {
        let mut backpressure = Backpressure::new(LOG_BYTES / 8, 0);
        backpressure.note_checkpoint(last - 1);
        backpressure.refuses_entries(&PlainRaft { is_leader: false, ..leader(3, last) }, &disks)
    };
    assert_eq!(limits().kept_tail_bytes(), 1024 * ENTRY_BYTES);
    assert_eq!([1025, 1024 + 512, 1024 + 513].map(refuses), [false, false, true]);
}

/// Raft counts an entry as applied only once it is in the log on disk.
#[test]
fn a_follower_whose_log_hangs_drops_entries_although_its_checkpoints_keep_up() {
    let raft = PlainRaft { is_leader: false, unapplied: 4000, ..leader(3, 4097) };
    let mut backpressure = Backpressure::new(LOG_BYTES, 0);
    backpressure.note_checkpoint(raft.committed);
    assert!(backpressure.refuses_entries(&raft, &all(Room::Plenty)));
}

#[test]
fn a_leader_whose_disk_is_stuck_or_full_resigns_unless_no_other_could_do_better() {
    let resigns_at = |room, is_writer_idle, is_majority_full| {
        let raft = leader(3, 9);
        let mut backpressure = Backpressure::new(LOG_BYTES, 0);
        (1..3 * STALL_TICKS)
            .find(|_| backpressure.tick(&raft, &all(room), is_writer_idle, || is_majority_full))
    };
    assert_eq!(resigns_at(Room::Plenty, true, false), None);
    assert_eq!(resigns_at(Room::Plenty, false, false), Some(STALL_TICKS));
    assert_eq!(resigns_at(Room::None, true, false), Some(STALL_TICKS));
    assert_eq!(resigns_at(Room::None, true, true), None);
}

#[test]
fn a_leader_resigns_wherever_its_own_checkpoint_stops_its_log() {
    for room in [Room::Plenty, Room::Tight, Room::Reserve] {
        let disks = all(room);
        let is_stopped = |raft: &PlainRaft| Pacing::default().allowance_bytes(raft, &disks, 0) == 0;
        let mut raft = (1..).map(|last| leader(3, last)).find(is_stopped).unwrap();
        // A log that is set to be longer than the disk allows is no excuse.
        let mut backpressure = Backpressure::new(100 * LOG_BYTES, 0);
        let mut resigns_at = |raft: &PlainRaft| {
            (1..3 * STALL_TICKS).find(|_| backpressure.tick(raft, &disks, true, || false))
        };
        assert_eq!(resigns_at(&raft), Some(STALL_TICKS), "{room:?}");
        raft.is_leader = false;
        assert_eq!(resigns_at(&raft), None);
        raft.is_leader = true;
        assert_eq!(resigns_at(&raft), Some(1), "it has been stuck since before its election");
    }
}

#[test]
fn a_leader_that_has_work_and_commits_nothing_resigns_if_it_could_be_replaced() {
    let resigns_at = |committed, has_proposals, could_be_replaced| {
        let raft = PlainRaft { committed, ..leader(3, 9) };
        let mut headway = Headway::new(STALL_TICKS);
        (0..3 * STALL_TICKS).find(|_| headway.tick(&raft, has_proposals, || could_be_replaced))
    };
    assert_eq!(resigns_at(9, false, true), None);
    assert_eq!(resigns_at(9, true, true), Some(STALL_TICKS));
    assert_eq!(resigns_at(8, false, true), Some(STALL_TICKS));
    assert_eq!(resigns_at(8, true, false), None);
}

/// The index is that of values of 64 KiB with 300 bytes of key and headers.
#[test]
fn what_a_settled_set_tolerates_adds_up_to_under_the_bound_with_up_to_three_down() {
    let (shape, live_bytes) = (Shape::new(25).unwrap(), 2 << 30);
    let measured = Measurement { index_bytes: (live_bytes >> 16) * 420, ..disk(12 << 30) };
    let archive_bytes = limits().archive_room(&measured, shape, live_bytes).cheap_bytes;
    for down in 0..=3 {
        let running = 25 - u64::from(down);
        let pack_bytes = live_bytes * (1000 + allowance_per_mille(shape, down, false)) / 1000;
        let each_bytes = pack_bytes / (running - 12) + measured.index_bytes + archive_bytes;
        assert!(running * each_bytes * 100 < live_bytes * 248, "with {down} down");
    }
}
