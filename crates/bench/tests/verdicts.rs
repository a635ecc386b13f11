//! The generator must accuse every store that lies, and none that is merely having a bad day.

mod fake;

use std::time::{Duration, UNIX_EPOCH};

use clap::Parser;
use fake::Manner::{self, *};
use fake::Store;
use shardwright_bench::{Class, Report, Target, Workload};
use shardwright_client::Config;

/// Fixed amounts of work, so that no verdict depends on the machine's speed.
const OVERWRITE: &str = "overwrite --keys 20 --size 1K-20K --turnover 50 --reads 1 --concurrency 8";

#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    workload: Workload,
}

fn run(store: &Store, arguments: &str) -> Report {
    let line = format!("bench {arguments} --quiet --threads 2");
    let target = Target { endpoints: store.endpoints.clone(), config: Config::new("a", "s") };
    shardwright_bench::run(&target, &Cli::parse_from(line.split(' ')).workload).unwrap()
}

#[track_caller]
fn assert_caught(liar: Manner, arguments: &str, accusation: &str) {
    let report = run(&Store::start(&[Honest, liar]), arguments);
    assert!(!report.is_correct() && !report.missed_limits().is_empty(), "{report}");
    assert!(report.tally.wrong_examples[0].contains(accusation), "{report}");
}

#[test]
fn a_stale_value_is_caught() {
    assert_caught(Stale, OVERWRITE, "stale");
}

#[test]
fn a_corrupt_or_short_value_is_caught() {
    assert_caught(Corrupt, OVERWRITE, "corrupt");
    assert_caught(Short, OVERWRITE, "corrupt");
}

#[test]
fn a_false_404_is_caught() {
    assert_caught(Forgetful, OVERWRITE, "false 404");
}

#[test]
fn a_value_that_outlives_its_delete_is_caught() {
    assert_caught(Hoarding, &format!("{OVERWRITE} --delete 1"), "stale");
}

#[test]
fn every_workload_checks_what_it_reads() {
    assert_caught(Corrupt, "put --size 1K --rate 100 --warmup 0 --duration 0.5", "corrupt");
    assert_caught(Corrupt, "get --keys 9 --rate 100 --warmup 0 --duration 0.5", "corrupt");
    assert_caught(Corrupt, "live --rate 2 --warmup 0 --duration 2", "corrupt");
    assert_caught(Corrupt, "live-search --from 2 --warmup 0 --duration 2", "corrupt");
}

#[test]
fn an_honest_store_passes_and_is_left_with_the_bytes_reported() {
    let store = Store::start(&[Honest, Honest]);
    let report = run(&store, &format!("{OVERWRITE} --delete 0.5"));
    assert!(report.is_correct(), "{report}");
    assert_eq!((report.tally.requests(Class::Put), report.read_back), (1000, 20));
    assert_eq!(report.live_bytes, Some(store.live_bytes()));
}

#[test]
fn live_video_makes_every_kind_of_request_and_cleans_up() {
    let store = Store::start(&[Honest, Honest]);
    let report = run(&store, "live --rate 5 --warmup 0 --duration 9 --attempt-timeout 30");
    assert!(report.is_correct() && report.tally.failed == 0, "{report}");
    for class in [Class::Put, Class::Get, Class::Delete, Class::Playlist, Class::Poll] {
        assert!(report.tally.requests(class) > 0, "{report}");
    }
    assert_eq!(store.live_bytes(), 0);
}

#[test]
fn retention_bounds_what_put_leaves() {
    let store = Store::start(&[Honest]);
    run(&store, "put --size 1K --retain 10K --rate 200 --warmup 0 --duration 0.5 --keep");
    assert_eq!(store.live_bytes(), 10 << 10);
}

#[test]
fn writes_that_land_after_their_retries_are_no_wrong_answers() {
    let report = run(&Store::start(&[Honest, Tardy]), &format!("{OVERWRITE} --rate 1000"));
    assert!(
        report.is_correct() && report.tally.failed == 0 && report.tally.retries > 0,
        "{report}"
    );
}

#[test]
fn a_stall_fails_over_and_is_charged_to_the_request() {
    let arguments = "put --size 1K --rate 20 --warmup 0 --duration 1 --sample 0 --keep";
    let report = run(&Store::start(&[Honest, Paused]), arguments);
    assert!(report.tally.failed == 0 && report.tally.retries > 0, "{report}");
    assert!(report.to_json()["slowest_write_ms"].as_f64().unwrap() >= 1000.0, "{report}");
    assert!(report.missed_limits()[0].contains("put p99"), "{report}");
}

#[test]
fn slow_downs_are_retried_or_shed_and_shedding_misses_the_limits() {
    let store = Store::start(&[Honest, Overloaded]);
    let arguments = "put --size 1K --rate 100 --warmup 0 --duration 0.5";
    let retried = run(&store, arguments).tally;
    assert!(retried.slow_downs > 0 && retried.shed + retried.failed == 0);
    let report = run(&store, &format!("{arguments} --no-retry-slowdown"));
    assert!(report.tally.shed > 0 && report.tally.shed == report.tally.slow_downs, "{report}");
    assert!(report.is_correct() && !report.missed_limits().is_empty(), "{report}");
}

#[test]
fn shards_add_up_to_the_whole_run() {
    let (store, dir) = (Store::start(&[Honest]), tempfile::tempdir().unwrap());
    let start = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(5)).as_secs();
    let shard = |index: usize| {
        let timeline = dir.path().join(index.to_string());
        let sharding =
            format!("--shard {index}/2 --start-at {start} --timeline {}", timeline.display());
        let report = run(&store, &format!("{OVERWRITE} {sharding}"));
        let rows = std::fs::read_to_string(timeline).unwrap();
        let column = rows.split(',').position(|name| name == "put_requests").unwrap();
        let puts = rows.lines().skip(1).map(|row| row.split(',').nth(column).unwrap());
        assert_eq!(puts.map(|puts| puts.parse::<u64>().unwrap()).sum::<u64>(), 500);
        report
    };
    let shards = std::thread::scope(|scope| {
        [0, 1].map(|index| scope.spawn(move || shard(index))).map(|thread| thread.join().unwrap())
    });
    let outputs = shards.each_ref().map(|report| format!("{report}\n{}\n", report.to_json()));

    let merged = Report::merge(&outputs).unwrap();
    assert_eq!(merged.tally.requests(Class::Put), 1000);
    assert_eq!(merged.live_bytes, Some(store.live_bytes()));
    let slowest = |report: &Report| report.to_json()["slowest_write_ms"].as_f64().unwrap();
    assert_eq!(slowest(&merged), slowest(&shards[0]).max(slowest(&shards[1])));
    assert!(Report::merge(&outputs[..1]).is_err());
    assert!(Report::merge(&[outputs[0].clone(), outputs[0].clone()]).is_err());
}
