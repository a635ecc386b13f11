//! The cluster keeps its promises through hundreds of seeds.

mod common;

use shardwright_erasure::Shape;
use shardwright_sim::{Options, run, run_seeds};
use test_case::test_matrix;

use crate::common::{Part, passes, passes_and_reaches, threads};

#[test_matrix(1..=8, 8)]
fn hundreds_of_seeds_pass_and_reach_every_fault_and_recovery(part: u64, parts: u64) {
    let expected = [
        "answer: read",
        "answer: unknown",
        "answer: written",
        "check: full voters recovered by deletes",
        "check: parts of large values moved to another set",
        "check: values in a lost set",
        "check: values moved to another set",
        "check: writes through the survivors of a lost set",
        "check: parts moved after their completion",
        "client: many deletes at once",
        "client: slow download",
        "client: closed ranges of uploads",
        "client: reads of uploads that broke",
        "client: reads of uploads that ended cleanly",
        "client: uploads completed",
        "client: uploads left behind",
        "check: packs rebuilt from the worst survivors",
        "check: values moved by compaction",
        "check: volumes written",
        "check: waiting reads that have seen the last put",
        "server: registering the keys of waiting reads again",
        "server: merged old values into a new pack",
        "check: disks repaired without a new incarnation",
        "check: histories kept after a fork",
        "check: old voters fenced",
        "check: values read after a recovery",
        "fault: crash in a recovery",
        "fault: ended early, to keep to the budget",
        "fault: found disk",
        "fault: found disk, of a subscriber",
        "fault: old files over those of a successor",
        "fault: rot in the last frame of the Raft log",
        "fault: truncated Raft log",
        "fault: vanished files",
        "fault: zeros at the end of the Raft log",
        "fault: a disk goes back to before an election",
        "fault: a restart of all, with F servers of each set permanently faulty",
        "fault: a minority with gray faults",
        "fault: at an instant of an election, NewLeader",
        "fault: at an instant of an election, NewTerm",
        "fault: F servers of each set get permanent gray faults",
        "fault: faulty voters have the longest logs",
        "fault: resumed voters",
        "schedule: CopiedLogs",
        "schedule: DeposedLeader",
        "schedule: FaultyMinority",
        "schedule: ForgetfulMajority",
        "schedule: FoundDisk",
        "schedule: LateVolumes",
        "schedule: MiscodedRange",
        "schedule: StaleSubscribers",
        "schedule: StalledUpload",
        "schedule: StuckRepairs",
        "schedule: UnheardOfSession",
        "fault: clock jump",
        "fault: crash between two disk operations",
        "fault: another server's shares",
        "fault: failed sync",
        "fault: failing reads",
        "fault: failing reads, of a subscriber",
        "fault: failing reads, on every server",
        "fault: files that vanish and return",
        "fault: files that vanish and return, on every server",
        "fault: flipped bit",
        "fault: frame held up",
        "fault: frame lost",
        "fault: frame repeated",
        "fault: full disk",
        "fault: full disk, of a subscriber",
        "fault: during a snapshot, its receiver's disk fills",
        "fault: during a snapshot, the leader crashes",
        "fault: during a snapshot, the receiver crashes",
        "fault: during a snapshot, the source crashes",
        "fault: graceful stop",
        "fault: graceful stop, of a subscriber",
        "fault: kill as a sync fails",
        "fault: lost file",
        "fault: more than F disks lost",
        "fault: more than F disks lost, of subscribers",
        "fault: older copy of an index",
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
        "operator: began to drain the first set",
        "operator: kept a set after all",
        "operator: told a voter to go on",
        "server: an acknowledgement waits for the applier",
        "server: archiving entries that have yet to be applied",
        "server: gave up archived entries that a voter may still need",
        "server: sent a follower entries from the archive",
        "server: this server lags behind the others",
        "server: a share is damaged, and will be repaired",
        "server: shares are damaged, and will be repaired",
        "server: shares have been found again",
        "server: wrote hints of segments",
        "server: a download fetched its first packs together",
        "server: a relay is late, so a second voter is asked too",
        "server: a slow download's bytes were evicted",
        "server: a slow upload spilled a short pack",
        "server: a round of compaction was cut short",
        "server: a round is late, so voters are asked again",
        "server: compressed a round's entries",
        "server: looking uncached keys up ahead of applying",
        "server: a value changed while it was being moved",
        "server: gathered a pack to code its own share",
        "server: changing Raft's membership",
        "server: compacted the index",
        "server: reading a volume in steps",
        "server: fewer than K servers gave a pack's fragments, so upper layers are read",
        "server: dropped a proposal, since a copy of it is waiting for room",
        "server: the index has three levels or more",
        "server: a flush of the index waits for compaction",
        "server: a long compaction of the index lets the fresh runs go first",
        "server: wrote an inventory of the index's tables",
        "server: a pass of a snapshot keeps the tables of an earlier one",
        "server: installed a snapshot",
        "server: loaded a further page of the pack table",
        "server: missed too many changes, and goes over the pack table",
        "server: sent only the parts of the pack table that have changed",
        "server: a subscriber missed changes while it loaded the pack table",
        "server: the planner needs a further page of the index",
        "server: pruning takes a further step",
        "server: ran out of contacts in other sets",
        "server: turned to another relay",
        "server: writing to another set, as a guest",
        "stop: fatal",
        "stop: removed",
        "stop: to rejoin",
    ];
    let totals = passes_and_reaches(Part(part, parts), 500, Options::default(), &expected);
    assert!(!totals.contains_key("server: a snapshot was refused"), "no peer lies in these runs");
}

/// With this setting no operator helps, so any F+1 voters must serve by themselves.
#[test_matrix(1..=3, 3)]
fn seeds_pass_when_disks_are_trusted_after_a_boot(part: u64, parts: u64) {
    let options = Options { trust_disks: true, ..Options::default() };
    passes_and_reaches(Part(part, parts), 170, options, &[]);
}

#[test_matrix(1..=4, 4)]
fn servers_with_drives_pass_and_meet_every_fault_of_drives(part: u64, parts: u64) {
    let expected = [
        "fault: a drive FailsASync",
        "fault: a drive Fills",
        "fault: a drive GivesErrors",
        "fault: a drive Hangs",
        "fault: a drive IsAdded",
        "fault: a drive IsSwapped",
        "fault: a drive IsUnmounted",
        "fault: a repaired drive returns rotten",
        "fault: lost drive, with the share of an uncommitted pack",
        "operator: replaced a drive",
        "server: a drive is out of use",
        "server: a drive is retired, and may go",
        "server: a write waits, since the servers' flash is nearly full",
        "server: moved a share to another of this server's disks",
    ];
    let options = Options { drives: true, ..Options::default() };
    passes_and_reaches(Part(part, parts), 200, options, &expected);
}

#[test_matrix(1..=2, 2)]
fn nine_servers_that_stall_pass_and_replace_their_leaders(part: u64, parts: u64) {
    let expected = [
        "server: no leader has answered most voters, so this one stands",
        "stalls: spells with passed_packs_total",
    ];
    let (shape, sets) = (Shape::new(9).ok(), Some(1));
    let options = Options { shape, sets, stalls: true, ..Options::default() };
    passes_and_reaches(Part(part, parts), 24, options, &expected);
}

#[test]
fn values_with_hash_trees_pass() {
    passes(0..12, Options { sets: Some(1), large_packs: true, ..Options::default() });
}

fn twenty_five(sets: usize) -> Options {
    Options { shape: Shape::new(25).ok(), sets: Some(sets), ..Options::default() }
}

#[test_matrix(1..=4, 4)]
fn twenty_five_servers_pass(part: u64, parts: u64) {
    passes_and_reaches(Part(part, parts), 12, twenty_five(1), &[]);
}

#[test_matrix(1..=2, 2)]
fn twenty_five_servers_pass_when_disks_are_trusted_after_a_boot(part: u64, parts: u64) {
    let options = Options { trust_disks: true, ..twenty_five(1) };
    passes_and_reaches(Part(part, parts), 4, options, &[]);
}

#[test_matrix(1..=2, 2)]
fn two_sets_of_twenty_five_pass(part: u64, parts: u64) {
    passes_and_reaches(Part(part, parts), 2, twenty_five(2), &[]);
}

#[test_matrix(1..=8, 8)]
fn no_server_panics_whatever_its_peers_say(part: u64, parts: u64) {
    let options = Options { garble: true, ..Options::default() };
    let totals = passes_and_reaches(Part(part, parts), 1000, options, &[]);
    for what in ["fault: frame garbled", "answer: read", "server: installed a snapshot"] {
        assert!(totals.contains_key(what), "no run reached `{what}`");
    }
}

#[test_matrix(1..=2, 2)]
fn a_seed_replays_exactly_on_any_thread(part: u64, parts: u64) {
    let mut reports = Vec::new();
    run_seeds(Part(part, parts).of(40), Options::default(), threads(), |report| {
        reports.push(report);
        true
    });
    for report in &reports {
        assert_eq!(run(report.seed, Options::default()), *report);
    }
    assert_ne!(reports[0].fingerprint, reports[1].fingerprint);
}

/// In each, a part is sent twice within one server's round of applying, and not within another's.
#[test]
fn a_lagging_server_does_not_mislead_the_oracle() {
    for seed in [70_057_902, 70_098_832] {
        passes(seed..seed + 1, Options::default());
    }
}
