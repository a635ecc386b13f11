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
        "fault: lost file",
        "fault: more than F disks lost",
        "fault: partition, outward",
        "fault: partition, partial",
        "fault: pause",
        "fault: power cut of every server",
        "fault: rolled-back disk",
        "fault: wiped disk",
        "server: a share is damaged, and will be repaired",
        "server: a round of compaction was cut short",
        "server: a value changed while it was being moved",
        "server: changing Raft's membership",
        "server: installed a snapshot",
        "stop: fatal",
        "stop: to rejoin",
    ];
    for what in expected {
        assert!(totals.contains_key(what), "no run reached `{what}`");
    }
}

#[test]
fn twenty_five_servers_pass() {
    passes(0..12, Options { shape: Shape::new(25).ok(), ..Options::default() });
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
    let options = Options { shape: Shape::new(3).ok(), ..Options::default() };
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
