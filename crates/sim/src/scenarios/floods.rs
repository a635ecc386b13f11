//! Scenarios in which one customer asks for more than the links carry, beside another's encoder.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join, join_all};
use shardwright_api::{Client, Command, Condition, Error, Key, Name, Result, Service, Span};
use shardwright_core::model::stored::Format;
use shardwright_node::Settings;

use super::admission::put;
use super::hashes::READ_WHOLE;
use super::lasting::{end_disk_stalls, play_from_level, run_on_sizes};
use super::seeds::each_seed;
use super::upgrades::upgrade_all;
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;
use crate::rng::SimRng;
use crate::trace::counted;

const SEGMENT_BYTES: u64 = 100_000;

/// Only the values of the last seconds are in memory, as in a large archive.
pub(super) fn behind(link_mbit: u64) -> Settings {
    Settings { link_mbit, recent_growth: 0, ..Settings::default() }
}

pub(super) fn key(value: Value) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() }
}

/// Stores values, lets them grow old, and then holds the links to their rate.
pub(super) async fn prepare(cluster: &Arc<Cluster>, count: u64, size: u64) -> Vec<Value> {
    let values = store(cluster, count, size).await;
    hold_links(cluster).await;
    values
}

async fn store(cluster: &Arc<Cluster>, count: u64, size: u64) -> Vec<Value> {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let values = Vec::from_iter((0..count).map(|seed| Value { seed, size }));
    for &value in &values {
        put(cluster, gateway(cluster, value.seed), value, false).await.unwrap();
    }
    values
}

async fn hold_links(cluster: &Cluster) {
    cluster.sleep(Duration::from_secs(10)).await;
    cluster.network.limit_links(cluster.settings.link_mbit * 1_000_000 / 8);
}

pub(super) fn gateway(cluster: &Cluster, number: u64) -> usize {
    number as usize % cluster.shape.servers()
}

pub(super) async fn get(
    cluster: &Cluster,
    through: u64,
    value: Value,
    range: Range<u64>,
) -> Result<()> {
    let node = cluster.process(gateway(cluster, through)).expect("it runs").1;
    let span = Span::From { first: range.start, last: Some(range.end - 1) };
    let download = node.get(Client::default(), &Name::Key(key(value)), Some(span)).await?;
    let bytes = download.body.try_collect::<Vec<_>>().await?.concat();
    assert!(bytes == value.bytes().slice(range.start as usize..range.end as usize), "altered");
    Ok(())
}

/// Begins requests at a steady rate, and gives their outcomes.
pub(super) async fn offer<F: Future>(
    cluster: &Cluster,
    (per_second, seconds): (u64, u64),
    request: impl Fn(u64) -> F,
) -> Vec<F::Output> {
    let request = &request;
    let in_turn = |number| async move {
        cluster.sleep(Duration::from_secs(number) / per_second as u32).await;
        request(number).await
    };
    join_all((0..per_second * seconds).map(in_turn)).await
}

/// Runs `flood`, through which the leader must stay.
async fn keeping_the_leader<T>(cluster: &Cluster, flood: impl Future<Output = T>) -> T {
    let leader = cluster.leader().expect("there is one");
    let term = cluster.term(leader);
    let outcome = flood.await;
    assert_eq!(cluster.term(leader), term, "the leader has fallen");
    outcome
}

/// Runs `flood`, which must harm neither the leader nor an [encoder](harming_no_segment).
pub(super) async fn beside_an_encoder<T>(
    cluster: &Cluster,
    times: (u64, Duration),
    flood: impl Future<Output = T>,
) -> T {
    keeping_the_leader(cluster, harming_no_segment(cluster, times, flood)).await
}

/// Runs `flood` beside an encoder, each of whose segments is read at once through another server. None
/// may fail, and nine in ten must be stored and read within `limit`.
async fn harming_no_segment<T>(
    cluster: &Cluster,
    (seconds, limit): (u64, Duration),
    flood: impl Future<Output = T>,
) -> T {
    let publish = |number| async move {
        let (value, began) =
            (Value { seed: 1 << 40 | number, size: SEGMENT_BYTES }, cluster.world.now());
        let node = cluster.process(gateway(cluster, number)).expect("it runs").1;
        let encoder = Client::default().with(Some("encoder"), None);
        let mut upload = node.upload(encoder, Some(value.size)).await?;
        upload.push(value.bytes()).await?;
        let (key, attributes) = (key(value), value.attributes());
        upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await?;
        get(cluster, number + 1, value, 0..value.size).await?;
        Ok(cluster.world.now() - began)
    };
    let (times, outcome) = join(offer(cluster, (2, seconds), publish), flood).await;
    let mut times: Vec<_> = times.into_iter().collect::<Result<_>>().expect("a segment fails");
    times.sort();
    assert!(times[times.len() * 9 / 10] < limit, "the segments take {times:.1?}");
    outcome
}

pub(super) fn count_done<T>(outcomes: &[Result<T>]) -> usize {
    outcomes.iter().filter(|it| it.is_ok()).count()
}

/// Reads 64 KiB at some place in one of the values.
pub(super) fn read_range<'a>(
    cluster: &'a Cluster,
    values: &[Value],
    through: u64,
) -> impl Future<Output = Result<()>> + use<'a> {
    let (value, start) = cluster.world.with_rng(|rng| {
        let value = values[rng.below(values.len())];
        (value, rng.within(0..=value.size - (64 << 10)))
    });
    get(cluster, through, value, start..start + (64 << 10))
}

/// Plays a scenario on values from before the upgrade, which have no trees.
fn on_old_values<F: Future<Output = ()> + Send + 'static>(
    seeds: u64,
    (count, size): (u64, u64),
    scenario: fn(Arc<Cluster>, Vec<Value>) -> F,
) {
    let settings = Settings { cache_bytes: 0, ..behind(40) };
    each_seed(seeds, |seed| {
        play_from_level(Format::BASE, seed, &[9], settings.clone(), move |cluster| async move {
            let values = store(&cluster, count, size).await;
            upgrade_all(&cluster).await;
            hold_links(&cluster).await;
            scenario(cluster, values).await
        });
    });
}

/// The ranges take 6% of the links. If each server read each extent whole, that would fill them for seconds.
#[test]
fn ranges_of_values_without_trees_are_served_and_harm_no_write() {
    on_old_values(2, (40, 600_000), |cluster, values| async move {
        let ranges = offer(&cluster, (40, 10), |it| read_range(&cluster, &values, it));
        let ranges = harming_no_segment(&cluster, (15, Duration::from_secs(2)), ranges).await;
        assert!(count_done(&ranges) >= 360, "{} of 400 are served", count_done(&ranges));
        let read_whole = counted(READ_WHOLE);
        assert!((35..80).contains(&read_whole), "40 extents are read {read_whole} times");
    });
}

#[test]
fn ranges_of_large_values_without_trees_are_served_and_harm_no_write() {
    on_old_values(8, (15, 1_500_000), |cluster, values| async move {
        let ranges = offer(&cluster, (40, 10), |it| read_range(&cluster, &values, it));
        let ranges = harming_no_segment(&cluster, (15, Duration::from_secs(2)), ranges).await;
        assert!(count_done(&ranges) >= 360, "{} of 400 are served", count_done(&ranges));
    });
}

#[test]
fn a_rush_on_values_without_trees_changes_no_leader() {
    on_old_values(2, (30, 1_500_000), |cluster, values| async move {
        let ranges = offer(&cluster, (40, 4), |it| read_range(&cluster, &values, it));
        keeping_the_leader(&cluster, ranges).await;
    });
}

/// The links carry about 70 such ranges a second.
#[test]
fn an_overload_of_ranges_is_shed_and_gives_way_to_new_segments() {
    run_on_sizes(&[(5, 2)], behind(20), |cluster| async move {
        let values = prepare(&cluster, 20, 1_000_000).await;
        let ranges = offer(&cluster, (170, 12), |it| read_range(&cluster, &values, it));
        let ranges = beside_an_encoder(&cluster, (15, Duration::from_secs(1)), ranges).await;
        assert!(count_done(&ranges) >= 12 * 60, "only {} are served", count_done(&ranges));
        assert!(ranges.iter().all(|it| matches!(it, Ok(()) | Err(Error::Overloaded))));
    });
}

#[test]
fn new_segments_overtake_a_crowd_that_reads_old_values() {
    run_on_sizes(&[(5, 2)], behind(50), |cluster| async move {
        let values = &prepare(&cluster, 100, 500_000).await;
        let (cluster, end) = (&*cluster, cluster.world.now() + Duration::from_secs(12));
        let read_on = |reader| async move {
            let mut served = 0;
            while cluster.world.now() < end {
                let value = values[cluster.world.with_rng(|rng| rng.below(values.len()))];
                match get(cluster, reader, value, 0..value.size).await {
                    Ok(()) => served += 1,
                    Err(_) => cluster.sleep(Duration::from_millis(500)).await,
                }
            }
            served
        };
        let crowd = join_all((0..200).map(read_on));
        let served = beside_an_encoder(cluster, (12, Duration::from_secs(1)), crowd).await;
        assert!(served.iter().sum::<u64>() >= 12 * 25, "too few are served: {served:?}");
    });
}

/// Deletes 1,000 keys that cannot be compressed to nothing.
pub(super) async fn delete_batch(cluster: &Cluster, bucket: &str, through: u64) -> Result<()> {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let delete = |_| {
        let key = (0..110).map(|_| char::from(b'a' + rng.below(16) as u8)).collect();
        let key = Key { bucket: bucket.into(), key };
        Command::Delete { key, condition: Condition::Always }
    };
    let deletes = Vec::from_iter((0..1000).map(delete));
    let node = cluster.process(gateway(cluster, through)).expect("it runs").1;
    node.execute_all(deletes).await.map(drop)
}

/// The leader's link carries about 12 such records a second.
#[test]
fn a_flood_of_batch_deletes_is_shed_and_harms_no_write() {
    run_on_sizes(&[(5, 2)], behind(50), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let deletes = offer(&cluster, (25, 8), |it| delete_batch(&cluster, PERMANENT_BUCKET, it));
        let deletes = beside_an_encoder(&cluster, (12, Duration::from_secs(1)), deletes).await;
        assert!(count_done(&deletes) >= 80, "only {} are done", count_done(&deletes));
        assert!(deletes.iter().all(|it| matches!(it, Ok(()) | Err(Error::Overloaded))));
    });
}

/// Their records are all that they cost. The leader's link carries about 300 of them a second.
#[test]
fn a_flood_of_empty_values_is_shed_and_fails_no_health_check() {
    run_on_sizes(&[(3, 2)], behind(4), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let cluster = &*cluster;
        let put_empty = |seed| async move {
            let (value, mut rng) = (Value { seed, size: 0 }, cluster.world.with_rng(SimRng::fork));
            let node = cluster.process(gateway(cluster, seed)).expect("it runs").1;
            let upload = node.upload(Client::default(), Some(0)).await?;
            let key = (0..1000).map(|_| char::from(b'a' + rng.below(26) as u8)).collect();
            let (key, attributes) = (Key { key, ..self::key(value) }, value.attributes());
            upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await
        };
        let check = |number| async move {
            cluster.process(gateway(cluster, number)).expect("it runs").1.health().await
        };
        let (puts, checks) =
            join(offer(cluster, (700, 8), put_empty), offer(cluster, (3, 8), check)).await;
        assert!(checks.iter().all(Result::is_ok), "{checks:?}");
        assert!(puts.iter().all(|it| matches!(it, Ok(_) | Err(Error::Overloaded))));
        assert!(count_done(&puts) >= 8 * 200, "only {} are stored", count_done(&puts));
    });
}

/// The writes take a third of what the links carry, and the disks take any amount in that time.
#[test]
fn slow_disks_do_not_leave_the_links_idle() {
    run_on_sizes(&[(5, 2)], behind(50), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let (cluster, delay) = (&*cluster, Duration::from_millis(300));
        cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_delay = delay);
        let write = |seed| async move {
            let began = cluster.world.now();
            put(cluster, gateway(cluster, seed), Value { seed, size: 128 << 10 }, false).await?;
            Ok(cluster.world.now() - began)
        };
        let times = offer(cluster, (40, 20), write).await;
        let times: Vec<_> = times.into_iter().collect::<Result<_>>().expect("a write is refused");
        let longest = times[400..].iter().max().unwrap();
        assert!(longest.as_secs() < 3, "after 10 s, a write still takes {longest:?}");
    });
}
