//! The cluster keeps its promises through hundreds of seeds, and the simulator would notice if not.

use std::ops::Range;

use shardwright_code::Shape;
use shardwright_sim::{Counts, Flaw, Options, run, sweep};

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

fn passes(seeds: Range<u64>, options: Options) -> Counts {
    let (mut totals, mut failures) = (Counts::new(), Vec::new());
    sweep(seeds, options, threads(), |report| {
        report
            .counts
            .into_iter()
            .for_each(|(what, count)| *totals.entry(what).or_default() += count);
        failures.extend(report.failure.map(|failure| (report.seed, failure)));
        failures.is_empty()
    });
    assert!(failures.is_empty(), "{options:?}: {failures:#?}");
    totals
}

#[test]
fn hundreds_of_seeds_pass_and_reach_every_fault_and_recovery() {
    let totals = passes(0..500, Options::default());
    let expected = [
        "answer: read",
        "answer: unknown",
        "answer: written",
        "check: parts of large values moved to another set",
        "check: values in a lost set",
        "check: values moved to another set",
        "check: writes through the survivors of a lost set",
        "check: parts moved after their completion",
        "client: many deletes at once",
        "client: slow download",
        "client: uploads completed",
        "client: uploads left behind",
        "check: packs rebuilt from the worst survivors",
        "check: values moved by compaction",
        "fault: clock jump",
        "fault: crash between two disk operations",
        "fault: failed sync",
        "fault: flipped bit",
        "fault: frame held up",
        "fault: frame lost",
        "fault: frame repeated",
        "fault: full disk",
        "fault: full disk, of a subscriber",
        "fault: graceful stop",
        "fault: graceful stop, of a subscriber",
        "fault: lost file",
        "fault: more than F disks lost",
        "fault: more than F disks lost, of subscribers",
        "fault: partition, outward",
        "fault: partition, partial",
        "fault: pause",
        "fault: pause, of a subscriber",
        "fault: power cut, of a subscriber",
        "fault: power cut of every server",
        "fault: replaced machine",
        "fault: replaced machine, of a subscriber",
        "fault: rolled-back disk",
        "fault: rolled-back disk, of a subscriber",
        "fault: wiped disk",
        "fault: wiped disk, of a subscriber",
        "operator: added a set",
        "operator: kept a set after all",
        "server: a share is damaged, and will be repaired",
        "server: shares are damaged, and will be repaired",
        "server: a slow download's bytes were reclaimed",
        "server: a slow upload spilled a short pack",
        "server: a round of compaction was cut short",
        "server: a value changed while it was being moved",
        "server: borrowed a pack to code its own share",
        "server: changing Raft's membership",
        "server: compacted the index",
        "server: the index has three levels or more",
        "server: a flush of the index waits for compaction",
        "server: installed a snapshot",
        "server: loaded a further page of the pack table",
        "server: missed too many changes, and loaded the pack table afresh",
        "server: ran out of contacts in other sets",
        "server: turned to another relay",
        "server: writing to another set, as a guest",
        "stop: fatal",
        "stop: removed",
        "stop: to rejoin",
    ];
    for what in expected {
        assert!(totals.contains_key(what), "no run reached `{what}`");
    }
}

#[test]
fn twenty_five_servers_pass() {
    let options =
        |sets| Options { shape: Shape::new(25).ok(), sets: Some(sets), ..Options::default() };
    passes(0..12, options(1));
    passes(0..2, options(2));
}

#[test]
fn seeds_pass_when_every_deleted_value_is_left_to_a_sweep() {
    let totals = passes(0..150, Options { sweep_all: true, ..Options::default() });
    assert!(totals.contains_key("check: values moved while they waited for a sweep"));
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    let mut reports = Vec::new();
    sweep(0..40, Options::default(), threads(), |report| {
        reports.push(report);
        true
    });
    for report in &reports {
        assert_eq!(run(report.seed, Options::default()), *report);
    }
    assert_ne!(reports[0].fingerprint, reports[1].fingerprint);
}

/// Some seed must fail in the way that the flaw threatens; a mere stall does not count. The same
/// seed must pass without the flaw.
fn is_caught(flaw: Flaw, kind: &str) {
    is_caught_among(1, flaw, kind);
}

fn is_caught_among(sets: usize, flaw: Flaw, kind: &str) {
    let options = Options { shape: Shape::new(3).ok(), sets: Some(sets), ..Options::default() };
    let mut caught = None;
    sweep(0..20_000, Options { flaw: Some(flaw), ..options }, threads(), |report| {
        if report.failure.is_some_and(|failure| failure.starts_with(kind)) {
            caught = Some(report.seed);
        }
        caught.is_none()
    });
    let seed = caught.unwrap_or_else(|| panic!("{flaw:?} went unnoticed"));
    assert_eq!(run(seed, options).failure, None);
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
    is_caught(Flaw::CountLostDisk, "not durable");
}

#[test]
fn rejoining_with_one_fragment_is_caught() {
    is_caught(Flaw::RejoinWithOneFragment, "not durable");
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
fn dropping_the_pack_of_a_session_not_yet_heard_of_is_caught() {
    is_caught_among(2, Flaw::DropUnheardOf, "not durable");
}

#[test]
fn trusting_the_old_disk_of_a_subscriber_is_caught() {
    is_caught_among(2, Flaw::TrustOldShares, "not durable");
}

#[test]
fn leaving_a_guest_session_that_nobody_owns_is_caught() {
    is_caught_among(2, Flaw::KeepIdleGuests, "not settled: a guest");
}

/// In each, a part is sent twice within one server's round of applying, and not within another's.
#[test]
fn a_lagging_server_does_not_mislead_the_oracle() {
    for seed in [70_057_902, 70_098_832] {
        passes(seed..seed + 1, Options::default());
    }
}
