//! The generator must catch every store that answers wrongly, and never blame one that is only slow
//! or failing.

mod fake;

use std::time::{Duration, Instant, UNIX_EPOCH};

use clap::Parser;
use fake::Behaviour::{self, *};
use fake::Store;
use serde_json::json;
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

/// A window of fixed length holds too little work if the machine stalls. So `judge` checks a run's report
/// against what the store has received, however little that is, and says whether it was enough to
/// complete the test. Every run is judged, and one that fails is never repeated.
fn judge_runs(behaviour: Behaviour, arguments: &str, judge: fn(&Store, &Report) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        let store = Store::start(&[behaviour]);
        let report = run(&store, arguments);
        assert!(report.is_correct() && store.live_bytes() == 0, "{report}");
        if judge(&store, &report) {
            return;
        }
        assert!(Instant::now() < deadline, "the requests never came in time: {report}");
    }
}

#[track_caller]
fn assert_caught(liar: Behaviour, arguments: &str, accusation: &str) {
    assert_accused(&run(&Store::start(&[Honest, liar]), arguments), accusation);
}

#[track_caller]
fn assert_accused(report: &Report, accusation: &str) {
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
    assert_caught(Corrupt, "mix --rate 100 --warmup 0 --duration 1", "corrupt");
    assert_caught(Corrupt, "mix-search --from 100 --warmup 0 --duration 1", "corrupt");
}

#[test]
fn the_order_workload_checks_its_puts_its_deletes_and_their_positions() {
    let order = "order --keys 20 --rate 200 --warmup 0 --duration 1";
    let report = run(&Store::start(&[Honest]), order);
    assert!(report.is_correct() && report.read_back > 20, "{report}");
    // Puts and deletes take turns, as servers do, so a liar beside an honest server might get only one kind.
    for (liar, accusation) in [(Forgetful, "false 404"), (Hoarding, "stale"), (Stuck, "position 7")]
    {
        assert_accused(&run(&Store::start(&[liar]), order), accusation);
    }
}

#[test]
fn values_that_cannot_be_read_back_miss_the_limits() {
    let arguments = "overwrite --keys 20 --size 1K --turnover 1 --reads 0";
    let report = run(&Store::start(&[Secretive]), arguments);
    assert_eq!((report.read_back, report.unreadable), (0, 20));
    assert!(!report.is_correct());
    assert!(report.missed_limits().contains(&"20 keys could not be read back".into()), "{report}");
}

#[test]
fn failures_outside_the_window_are_reported() {
    let arguments = "get --keys 9 --rate 100 --warmup 0.5 --duration 0.1 --attempt-timeout 30";
    let report = run(&Store::start(&[Secretive]), arguments);
    let (inside, outside) = (report.tally.failed, report.tally.failed_unmeasured);
    // A request may leave 2 ms early, and so cross into the warm-up.
    assert!(inside + outside == 60 && (8..=10).contains(&inside), "{report}");
    assert_eq!(report.to_json()["failed_unmeasured"], outside);
    assert!(report.to_string().contains(&format!("{outside} more failed")), "{report}");
}

/// Each thread has 25 requests due within 0.5 s, and gets at most one answer in 50 ms.
#[test]
fn a_backlog_adds_to_latency_and_not_to_throughput() {
    let load = "--rate 100 --max-in-flight 2 --warmup 0 --duration 0.5 --attempt-timeout 30";
    let report = run(&Store::start(&[Slow]), &format!("put --size 1K --sample 0 --keep {load}"));
    assert!(report.tally.failed == 0 && report.tally.requests(Class::Put) <= 20, "{report}");
    assert!(report.to_json()["slowest_write_ms"].as_f64().unwrap() >= 750.0, "{report}");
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

/// A server lies about the keys that it took, so no read may go to the writer's server. Only values
/// that have been deleted are counted, because the end of the run cuts off the others' reads.
#[test]
fn the_mix_reads_each_value_3_3_times_through_other_servers_and_deletes_it() {
    let store = Store::start(&[ForgetsItsOwn, ForgetsItsOwn]);
    let report = run(&store, "mix --rate 200 --duration 4 --attempt-timeout 30 --keep");
    assert!(report.is_correct() && report.tally.failed == 0, "{report}");
    let reads = store.reads_of_deleted_keys();
    assert!(!reads.is_empty() && reads.iter().all(|count| (3..=4).contains(count)), "{reads:?}");
    let mean = reads.iter().sum::<usize>() as f64 / reads.len() as f64;
    assert!((3.2..3.4).contains(&mean), "{mean}");
}

#[test]
fn the_mix_can_keep_its_values_and_make_a_part_of_its_reads_for_old_ones() {
    let store = Store::start(&[Honest]);
    let arguments = "mix --rate 100 --old-reads 0.5 --warmup 0 --duration 8 --attempt-timeout 30";
    let report = run(&store, &format!("{arguments} --keep"));
    assert!(report.is_correct() && report.tally.failed == 0, "{report}");
    assert_eq!(store.live_bytes(), 800 << 16);
    // Values are old for the last 3 s only, in which 300 writes bring 495 such reads.
    assert!((1..600).contains(&report.tally.requests(Class::OldGet)), "{report}");
}

/// At this rate one rendition has 4 MiB segments, and a period holds one segment of each.
#[test]
fn the_largest_segments_are_timed_apart_and_still_count_among_all() {
    let arguments = "live --rate 12 --warmup 0 --duration 2 --attempt-timeout 30";
    judge_runs(SlowWhenLarge, arguments, |store, report| {
        // A read is due only once its segment is written, and is timed only if that is within the
        // window. The first GET may be an early poll instead.
        let window_end = report.began_unix + report.seconds;
        let was_read =
            store.arrivals("GET", "/6/000000.ts").get(1).is_some_and(|&at| at < window_end);
        let classes = &report.to_json()["classes"];
        let is_timed = |&(_, largest): &(&str, &str)| {
            largest == "put_4m" || was_read || !classes[largest].is_null()
        };
        for (all, largest) in [("put", "put_4m"), ("get", "get_4m")].into_iter().filter(is_timed) {
            let (all, largest) = (&classes[all], &classes[largest]);
            assert!(largest["p50_ms"].as_f64().unwrap() >= 300.0, "{report}");
            assert!(all["max_ms"].as_f64() >= largest["max_ms"].as_f64(), "{report}");
        }
        was_read
    });
}

#[test]
fn slow_largest_segments_miss_the_limits_even_if_they_are_beyond_the_p99_of_all() {
    for name in ["put_4m", "get_4m"] {
        let mut json = serde_json::to_value(Report::default()).unwrap();
        json["tally"]["classes"] = json!({
            "put": {"requests": 1000, "bytes": 1, "latency": [(1000, 995), (300_000, 5)]},
            name: {"requests": 5, "bytes": 1, "latency": [(300_000, 5)]},
        });
        let missed = serde_json::from_value::<Report>(json).unwrap().missed_limits();
        assert!(missed.len() == 1 && missed[0].starts_with(&format!("{name} p99")), "{missed:?}");
    }
}

/// Live video at this rate has no segment as large as an imported object.
const LIVE_IMPORT: &str = "live-import --rate 2 --warmup 0 --duration 2 --attempt-timeout 30 \
                           --import-writers 2 --import-size 4M --import-retain 16M";

#[test]
fn an_import_is_reported_apart_from_live_video_and_read_back() {
    judge_runs(SlowWhenLarge, LIVE_IMPORT, |store, report| {
        // The two writers number their objects in turn. Each begins one only within the window, so it
        // has finished all but its last by then.
        let has_come = |index: &u32| !store.arrivals("PUT", &format!("/{index:010}")).is_empty();
        let begun = [0, 1].map(|first| (first..).step_by(2).take_while(has_come).count() as u64);
        let total = |of: fn(u64) -> u64| begun.map(of).iter().sum::<u64>();
        let json = report.to_json();
        let figure = |of: &str, name: &str| json[of][name].as_f64().unwrap();
        let counted = figure("import", "mb_per_s") * report.seconds * 1e6 / f64::from(4 << 20);
        let possible = total(|count| count.saturating_sub(1))..=total(|count| count);
        assert!(possible.contains(&(counted.round() as u64)), "{begun:?} were begun: {report}");
        assert_eq!(report.read_back, total(|count| count.min(2)), "{report}");
        assert!(figure("figure", "mb_per_s") <= 2.5, "{report}");
        assert!(begun == [0, 0] || figure("import", "longest_wait_s") >= 0.3, "{report}");
        // That makes over 8 MB/s, and four objects to read back.
        begun.iter().all(|&count| count >= 3)
    });
}

#[test]
fn a_corrupt_import_is_caught() {
    let report = run(&Store::start(&[CorruptWhenLarge]), LIVE_IMPORT);
    assert!(!report.is_correct() && report.tally.wrong_examples[0].contains("corrupt"), "{report}");
}

/// Each refusal ends a request at once, so no latency shows that the writers never got through.
#[test]
fn an_importer_that_never_succeeds_has_waited_for_the_whole_run() {
    let report = run(&Store::start(&[RefusesLarge]), LIVE_IMPORT);
    let import = report.import.as_ref().unwrap();
    assert!(import.longest_wait >= Duration::from_millis(1900), "{report}");
    assert!(import.tally.slow_downs > 0 && import.tally.failed > 0, "{report}");
    assert_eq!((report.tally.slow_downs, report.tally.failed), (0, 0), "{report}");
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

/// The output of one of two shards of `live`, with these counts of puts by latency in microseconds.
fn live_shard(index: usize, seconds: f64, latencies: &[(u64, u64)]) -> String {
    let (shard, offered_mb_per_s) = (Some((index, 2)), Some(800.0));
    let mut json = Report { seconds, shard, offered_mb_per_s, ..Report::default() }.to_json();
    json["raw"]["tally"]["classes"] =
        json!({"put": {"requests": 1, "bytes": 1, "latency": latencies}});
    json.to_string()
}

#[test]
fn merged_percentiles_are_those_of_all_the_requests() {
    let p99_ms = |slow: u64| {
        let shards = [live_shard(0, 8.0, &[(1000, 990)]), live_shard(1, 8.0, &[(300_000, slow)])];
        Report::merge(&shards).unwrap().to_json()["classes"]["put"]["p99_ms"].as_f64().unwrap()
    };
    assert!((1.0..1.01).contains(&p99_ms(9)));
    assert!((300.0..303.0).contains(&p99_ms(11)));
}

#[test]
fn shards_of_live_video_that_ran_for_different_times_are_not_merged() {
    let shards = [live_shard(0, 20.0, &[(1000, 1)]), live_shard(1, 2.0, &[(1000, 1)])];
    assert!(Report::merge(&shards).is_err());
}

#[test]
fn routing_by_key_reads_each_key_where_it_was_written() {
    let arguments = "overwrite --keys 50 --size 1K --turnover 1 --concurrency 2";
    let store = Store::start(&[KnowsOnlyItsOwn; 3]);
    let report = run(&store, &format!("{arguments} --route-by-key --untimed-concurrency 2"));
    assert!(report.is_correct() && report.read_back > 0, "{report}");
    assert_accused(&run(&store, arguments), "false 404");
}
