//! The simulator catches each mistake that is planted in the servers.
//!
//! To run these: `cargo test -p shardwright-sim --features flaws --test flaws`.

mod common;

use shardwright_erasure::Shape;
use shardwright_sim::{Flaw, Options, Schedule, run, run_seeds};
use test_case::test_matrix;

use crate::common::{Part, passes, passes_and_reaches, threads};

#[test_matrix(1..=2, 2)]
fn seeds_pass_when_every_deleted_value_is_left_to_part_gc(part: u64, parts: u64) {
    let moved = "check: values moved while they waited for part GC";
    let options = Options { defer_frees: true, ..Options::default() };
    passes_and_reaches(Part(part, parts), 150, options, &[moved]);
}

/// A run ends only when its drains have, and its sparse packs are compacted.
#[test]
fn seeds_pass_when_tables_of_contents_are_wrong() {
    let options = Options { spoil_tables: true, ..Options::default() };
    let search = "server: searching the index for values that their packs do not list";
    passes_and_reaches(Part(1, 1), 150, options, &[search, "stop: removed"]);
}

#[test]
fn merging_ends_although_every_table_is_wrong() {
    let shape = Shape::new(3).ok();
    let options = Options { shape, defer_frees: true, spoil_tables: true, ..Options::default() };
    passes(5_009_584..5_009_585, options);
}

#[test]
fn seeds_pass_when_bits_flip_in_memory() {
    let reached = [
        "fault: bit flipped in an upload",
        "fault: bit flipped in a joined pack",
        "fault: bit flipped in a forwarded pack",
        "fault: bit flipped in a repair",
        "fault: bit flipped in a coder",
        "fault: bit flipped in a move, unnoticed by its server",
        "fault: bit flipped in a cache",
        "server: verified the new pack of a move",
    ];
    let options = Options { flip_bits: true, ..Options::default() };
    passes_and_reaches(Part(1, 1), 100, options, &reached);
}

/// Some seed must fail in the way that the flaw threatens; a mere stall does not count. The same
/// seed must pass without the flaw.
fn is_caught(flaw: Flaw, kind: &str) {
    is_caught_among(1, flaw, kind);
}

fn is_caught_among(sets: usize, flaw: Flaw, kind: &str) {
    is_caught_within(20_000, sets_of_three(sets), flaw, kind);
}

/// Every run begins with a schedule that aims at this flaw, so a few hundred seeds must be enough,
/// however a change to the servers shifts them.
///
/// With `SHARDWRIGHT_LONG` set, the usual mix of faults must find it too, in thousands of seeds.
fn is_caught_by(schedule: Schedule, flaw: Flaw, kind: &str) {
    let sets = if matches!(schedule, Schedule::StaleSubscribers) { 2 } else { 1 };
    is_caught_within(500, Options { schedule: Some(schedule), ..sets_of_three(sets) }, flaw, kind);
    if std::env::var_os("SHARDWRIGHT_LONG").is_some() {
        is_caught_among(sets, flaw, kind);
    }
}

fn sets_of_three(sets: usize) -> Options {
    Options { shape: Shape::new(3).ok(), sets: Some(sets), ..Options::default() }
}

/// By default an old disk waits for a spare answer, which hides a flaw in the other rules against it.
fn is_caught_with_trusted_disks(schedule: Schedule, flaw: Flaw) {
    let options = Options { trust_disks: true, ..sets_of_three(1) };
    is_caught_within(500, Options { schedule: Some(schedule), ..options }, flaw, "two orders");
    if std::env::var_os("SHARDWRIGHT_LONG").is_some() {
        is_caught_within(20_000, options, flaw, "two orders");
    }
}

fn is_caught_within(seeds: u64, options: Options, flaw: Flaw, kind: &str) {
    let mut caught = Vec::new();
    run_seeds(0..seeds, Options { flaw: Some(flaw), ..options }, threads(), |report| {
        if report.failure.is_some_and(|failure| failure.starts_with(kind)) {
            caught.push(report.seed);
        }
        caught.is_empty()
    });
    // Seeds begin in order and are all finished, so the least does not depend on the threads' timing.
    let seed = caught.into_iter().min().unwrap_or_else(|| panic!("{flaw:?} went unnoticed"));
    println!("{flaw:?} is caught in seed {seed}, with the schedule {:?}", options.schedule);
    assert_eq!(run(seed, options).failure, None, "seed {seed}, {options:?}");
}

#[test]
fn committing_on_a_majority_is_caught() {
    is_caught(Flaw::CommitOnMajority, "not durable");
}

#[test]
fn announcing_before_the_sync_is_caught() {
    is_caught(Flaw::AnnounceBeforeSync, "not durable");
}

#[test]
fn counting_a_lost_disk_is_caught() {
    is_caught_by(Schedule::StalledUpload, Flaw::CountLostDisk, "not durable");
}

#[test]
fn counting_the_acknowledgement_of_a_lost_share_is_caught() {
    is_caught_by(Schedule::StalledUpload, Flaw::SkipRetraction, "not durable");
}

#[test]
fn recovering_from_a_lost_drive_before_its_open_batches_are_decided_is_caught() {
    let options = Options { drives: true, ..sets_of_three(1) };
    is_caught_within(20_000, options, Flaw::ForgetOpenBatches, "not durable");
}

#[test]
fn rejoining_with_one_fragment_is_caught() {
    is_caught_by(Schedule::StuckRepairs, Flaw::RejoinWithOneFragment, "not durable");
}

#[test]
fn rejoining_on_the_word_of_the_others_is_caught() {
    is_caught(Flaw::RejoinOnOthersWord, "not durable");
}

#[test]
fn reading_without_a_read_index_is_caught() {
    is_caught(Flaw::SkipReadIndex, "not linearizable");
}

#[test]
fn confirming_reads_with_old_answers_is_caught() {
    is_caught_by(Schedule::DeposedLeader, Flaw::TrustOldEchoes, "not linearizable");
}

#[test]
fn dropping_an_orphan_without_a_fence_is_caught() {
    is_caught(Flaw::DropUnfenced, "not durable");
}

#[test]
fn voting_as_a_former_self_is_caught() {
    is_caught(Flaw::VoteAsFormerSelf, "two orders");
}

#[test]
fn applying_a_retry_twice_is_caught() {
    is_caught(Flaw::ApplyTwice, "not linearizable");
}

#[test]
fn moving_a_value_without_checking_its_old_place_is_caught() {
    is_caught(Flaw::MoveBlindly, "altered");
}

#[test]
fn removing_a_set_that_still_holds_values_is_caught() {
    is_caught_among(2, Flaw::RemoveUnemptied, "not durable");
}

#[test]
fn relaying_without_a_read_index_is_caught() {
    is_caught_among(2, Flaw::RelayStale, "not linearizable");
}

#[test]
fn a_feed_with_gaps_is_caught() {
    is_caught_among(2, Flaw::FeedWithGaps, "not durable");
}

#[test]
fn following_a_state_with_a_part_of_its_table_is_caught() {
    is_caught(Flaw::FollowPartOfTable, "not durable");
}

#[test]
fn keeping_pages_that_missed_changes_is_caught() {
    is_caught_among(2, Flaw::KeepOutdatedPages, "not durable");
}

#[test]
fn dropping_the_pack_of_a_session_not_yet_heard_of_is_caught() {
    let options = Options { trust_disks: true, ..sets_of_three(1) };
    let options = Options { schedule: Some(Schedule::UnheardOfSession), ..options };
    is_caught_within(20_000, options, Flaw::DropUnheardOf, "not durable");
}

#[test]
fn trusting_the_old_disk_of_a_subscriber_is_caught() {
    is_caught_by(Schedule::StaleSubscribers, Flaw::TrustOldShares, "not durable");
}

#[test]
fn leaving_a_guest_session_that_nobody_owns_is_caught() {
    is_caught_among(2, Flaw::KeepIdleGuests, "not settled: a guest");
}

#[test]
fn freeing_a_share_that_cannot_be_read_is_caught() {
    is_caught(Flaw::FreeUnreadable, "not durable");
}

#[test]
fn trusting_the_blocks_of_a_range_is_caught() {
    is_caught_by(Schedule::MiscodedRange, Flaw::TrustBlocksOfRanges, "altered");
}

fn is_caught_by_bit_flips(flaw: Flaw) {
    is_caught_within(500, Options { flip_bits: true, ..sets_of_three(1) }, flaw, "altered");
}

#[test]
fn trusting_the_coder_is_caught() {
    is_caught_by_bit_flips(Flaw::TrustCoder);
}

#[test]
fn trusting_the_server_that_moves_values_is_caught() {
    is_caught_by_bit_flips(Flaw::TrustMover);
}

#[test]
fn trusting_a_cached_value_is_caught() {
    is_caught_by_bit_flips(Flaw::TrustCachedValue);
}

#[test]
fn leaving_a_direct_write_unsynced_is_caught() {
    is_caught(Flaw::TrustDirectWrites, "not durable");
}

#[test]
fn believing_the_cache_after_a_failed_sync_is_caught() {
    is_caught_by(Schedule::FailedSyncs, Flaw::TrustCache, "not durable");
}

#[test]
fn starting_without_a_check_is_caught() {
    is_caught_with_trusted_disks(Schedule::ForgetfulMajority, Flaw::SkipRecovery);
}

#[test]
fn counting_the_votes_of_restarted_voters_like_any_other_is_caught() {
    is_caught_with_trusted_disks(Schedule::ForgetfulMajority, Flaw::IgnoreFullerLog);
}

#[test]
fn trusting_a_resumed_server_is_caught() {
    is_caught_by(Schedule::ResumedServers, Flaw::TrustResumedRun, "two orders");
}

#[test]
fn trusting_a_copied_log_is_caught() {
    is_caught_with_trusted_disks(Schedule::CopiedLogs, Flaw::TrustCopiedLog);
}

/// This flaw loses no byte. The harm is an outage that no command ends.
#[test]
fn discarding_an_identity_for_a_missing_file_is_caught() {
    is_caught_by(Schedule::LateVolumes, Flaw::DiscardIdentity, "no progress");
}

#[test]
fn deposing_a_disk_that_has_been_found_is_caught() {
    is_caught_by(Schedule::FoundDisk, Flaw::DeposeFoundDisk, "stopped: nothing was done");
}

#[test]
fn freeing_the_values_of_a_snapshot_is_caught() {
    is_caught_by(Schedule::BackupSnapshot, Flaw::FreeHeldValues, "altered");
}

#[test]
fn ending_the_readers_of_an_upload_before_its_commit_is_caught() {
    is_caught_within(500, sets_of_three(1), Flaw::EndStreamBeforeCommit, "not linearizable");
}

#[test]
fn ignoring_a_fork_is_caught() {
    is_caught_within(500, sets_of_three(1), Flaw::IgnoreDivergence, "unreported fork");
}
