//! Scenarios in which a request that costs little must not wait for the permits of others.

use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{Client, Command, Condition, Key, Result, Service, WriteClass};
use shardwright_node::Settings;
use test_case::test_case;

use super::admission::put;
use super::floods::{behind, delete_batch, get, key, offer, prepare};
use super::lasting::run_on_sizes;
use crate::cluster::Cluster;
use crate::history::Value;

/// How long it took.
pub(super) async fn timed<T>(
    cluster: &Cluster,
    request: impl Future<Output = Result<T>>,
) -> Result<Duration> {
    let began = cluster.world.now();
    request.await?;
    Ok(cluster.world.now() - began)
}

fn assert_all_within(times: &[Result<Duration>], limit: Duration, what: &str) {
    assert!(times.iter().all(|it| matches!(it, Ok(it) if *it < limit)), "{what} take {times:.1?}");
}

/// Puts a value under some key through the first server.
async fn put_as(
    cluster: &Cluster,
    credential: &str,
    key: Key,
    value: Value,
    class: Option<WriteClass>,
) -> Result<()> {
    let node = cluster.process(0).expect("it runs").1;
    let client = Client::default().with(Some(credential), None);
    let mut upload = node.upload_as(client, Some(value.size), class).await?;
    upload.push(value.bytes()).await?;
    let attributes = value.attributes();
    upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await.map(drop)
}

/// Each of four buckets has one batch under way at the encoder's server, and one at another.
#[test]
fn an_encoders_small_writes_do_not_wait_for_other_buckets_batch_deletes() {
    const BUCKETS: [&str; 4] = ["one", "two", "three", "four"];
    run_on_sizes(&[(9, 2)], behind(50), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let (cluster, node) = (&*cluster, &cluster.process(0).expect("it runs").1);
        let create =
            BUCKETS.map(|it| Command::CreateBucket { bucket: it.into(), is_public: false });
        node.execute_all(create.into()).await.unwrap();
        let end = cluster.world.now() + Duration::from_secs(10);
        let delete_on = async |number: usize| {
            let mut done = 0;
            while cluster.world.now() < end {
                let batch = delete_batch(cluster, BUCKETS[number / 2], number as u64 % 2);
                done += usize::from(batch.await.is_ok());
            }
            done
        };
        let segment = |seed| Value { seed, size: 100 };
        let publish =
            |it| timed(cluster, put_as(cluster, "encoder", key(segment(it)), segment(it), None));
        let delete = |it| Command::Delete { key: key(segment(it)), condition: Condition::Always };
        let (puts, deletes, batches) = futures::join!(
            offer(cluster, (3, 10), publish),
            offer(cluster, (3, 10), |it| timed(cluster, node.execute(delete(it / 2)))),
            join_all((0..2 * BUCKETS.len()).map(delete_on)),
        );
        assert_all_within(&puts, Duration::from_secs(2), "the segments");
        assert_all_within(&deletes, Duration::from_secs(2), "the deletes");
        assert!(batches.iter().sum::<usize>() >= 20, "too few batches are done: {batches:?}");
    });
}

/// A put's permits for the limiter and for its record must not be awaited in both orders. The slow disks bring the
/// limiter to its floor.
#[test_case(20, 1000; "short records")]
#[test_case(1000, 2; "long records and half of the values empty")]
fn a_crowd_of_tiny_puts_never_stands_still(key_bytes: usize, empty_one_in: u64) {
    run_on_sizes(&[(5, 2)], behind(20), move |cluster| async move {
        let delay = Duration::from_millis(300);
        prepare(&cluster, 0, 0).await;
        let (cluster, began) = (&*cluster, cluster.world.now());
        cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_delay = delay);
        let end = began + Duration::from_secs(6);
        let put_on = async |seed| {
            let (value, mut stored) =
                (Value { seed, size: if seed % empty_one_in == 0 { 0 } else { 100 } }, Vec::new());
            let key = Key { key: format!("{seed:0key_bytes$}"), ..key(value) };
            while cluster.world.now() < end {
                match put_as(cluster, "crowd", key.clone(), value, None).await {
                    Ok(()) => stored.push(cluster.world.now()),
                    Err(_) => cluster.sleep(Duration::from_millis(100)).await,
                }
            }
            stored
        };
        let mut stored = join_all((0..1000).map(put_on)).await.concat();
        stored.extend([began, end]);
        stored.sort();
        let gap = stored.windows(2).map(|it| it[1] - it[0]).max().unwrap();
        assert!(gap < Duration::from_millis(1500), "nothing is stored for {gap:?}");
    });
}

/// All have one credential, as viewers behind a cache do. The downloads fill the link for over 10 s.
#[test_case(100_000)]
#[test_case(200_000)]
fn long_downloads_shut_out_no_short_read(size: u64) {
    run_on_sizes(&[(3, 2)], behind(50), move |cluster| async move {
        let (cluster, long) = (&cluster, prepare(&cluster, 1, 4_000_000).await[0]);
        let short = Value { seed: 1, size };
        put(cluster, 0, short, false).await.unwrap();
        cluster.sleep(Duration::from_secs(10)).await;
        get(cluster, 0, long, 0..long.size).await.unwrap();
        let download = async |_| {
            while get(cluster, 0, long, 0..long.size).await.is_err() {
                cluster.sleep(Duration::from_secs(1)).await;
            }
        };
        let reads = async {
            cluster.sleep(Duration::from_secs(3)).await;
            offer(cluster, (2, 15), |_| timed(cluster, get(cluster, 0, short, 0..short.size))).await
        };
        let (times, _) = join(reads, join_all((0..50).map(download))).await;
        assert_all_within(&times, Duration::from_secs(4), "the short reads");
    });
}

/// An idle link carries them all in under 2 s.
#[test_case(10, 1 << 20, 1 << 20; "whole values")]
#[test_case(4, 4_000_000, 3 << 20; "ranges")]
fn a_burst_of_old_values_only_waits(count: u64, size: u64, read_bytes: u64) {
    run_on_sizes(&[(5, 2)], behind(50), move |cluster| async move {
        let (cluster, values) = (&*cluster, prepare(&cluster, count, size).await);
        let read = |value| timed(cluster, get(cluster, 0, value, 0..read_bytes));
        let times = join_all(values.into_iter().map(read)).await;
        assert_all_within(&times, Duration::from_secs(4), "the reads");
    });
}

/// Their headers compress well, so the leader's link could carry far more of them.
#[test_case(1; "one gateway")]
#[test_case(15; "all gateways")]
fn small_puts_with_long_headers_keep_the_leaders_link_busy(gateways: usize) {
    run_on_sizes(&[(15, 1)], behind(25), move |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let (cluster, began) = (&*cluster, cluster.world.now());
        let put_five = async |client: u64| {
            let node = cluster.process(client as usize % gateways).expect("it runs").1;
            for seed in 5 * client..5 * client + 5 {
                let value = Value { seed, size: 500 };
                let mut upload = node.upload(Client::default(), Some(value.size)).await.unwrap();
                upload.push(value.bytes()).await.unwrap();
                let key = Key { key: format!("{seed:01000}"), ..key(value) };
                let (attributes, condition) = (value.attributes(), Condition::Always);
                upload.finish(Command::Put { key, attributes, condition }).await.unwrap();
            }
        };
        join_all((0..128).map(put_five)).await;
        let took = cluster.world.now() - began;
        assert!(took < Duration::from_millis(1500), "they take {took:?}");
    });
}

/// Each has declared 30 MB, and sent 70 kB.
#[test]
fn stalled_imports_do_not_slow_another() {
    run_on_sizes(&[(3, 1)], behind(100), |cluster| async move {
        prepare(&cluster, 0, 0).await;
        let (cluster, node) = (&*cluster, &cluster.process(0).expect("it runs").1);
        let (value, bulk) = (Value { seed: 1, size: 24_000_000 }, Some(WriteClass::Bulk));
        let import = async || {
            let (client, bytes) = (Client::default().with(Some("other"), None), value.bytes());
            let mut upload = node.upload_as(client, Some(value.size), bulk).await?;
            for piece in bytes.chunks(100_000) {
                upload.push(bytes.slice_ref(piece)).await?;
            }
            let (key, attributes) = (key(value), value.attributes());
            upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await
        };
        let alone = timed(cluster, import()).await.unwrap();
        let stall = async |_| {
            let mut upload = node.upload_as(Client::default(), Some(30_000_000), bulk).await?;
            upload.push(Value { seed: 2, size: 70_000 }.bytes()).await?;
            upload.on_stall().await.map(|_| upload)
        };
        let (_stalled, beside) = join(join_all((0..60).map(stall)), async {
            cluster.sleep(Duration::from_secs(2)).await;
            timed(cluster, import()).await.unwrap()
        })
        .await;
        assert!(beside < 2 * alone, "it takes {beside:?} beside stalled ones, not {alone:?}");
    });
}

/// The large value's shares take the link for a third of a second. They delay an early and a late small one alike.
#[test]
fn a_small_put_does_not_wait_for_company_beside_a_slow_batch() {
    super::expect_failure("small-puts-wait-for-slow-batches", "if it comes later", || {
        run_on_sizes(&[(9, 2)], behind(50), |cluster| async move {
            prepare(&cluster, 0, 0).await;
            let cluster = &*cluster;
            let pack_wait = Duration::from_millis(Settings::default().pack_wait_ms);
            let put = |seed, size| {
                let value = Value { seed, size };
                timed(cluster, put_as(cluster, "encoder", key(value), value, None))
            };
            let median_after = async |delay: Duration, first_seed: u64| {
                let mut times = Vec::new();
                for seed in first_seed..first_seed + 15 {
                    let (large, small) = join(put(100 + seed, 1_000_000), async {
                        cluster.sleep(delay).await;
                        put(seed, 100).await
                    })
                    .await;
                    times.push(large.and(small).unwrap());
                }
                *times.select_nth_unstable(7).1
            };
            let late = median_after(pack_wait, 0).await;
            let early = median_after(Duration::from_millis(1), 50).await;
            assert!(
                early < late + pack_wait / 2,
                "it takes {early:?}, and {late:?} if it comes later"
            );
        });
    });
}
