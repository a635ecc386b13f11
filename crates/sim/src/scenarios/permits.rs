//! Scenarios of the rule of admission, as the links show it: no byte enters one without a permit, so none has a
//! long queue; work whose asker has gone is dropped, so they fall quiet; and a client that stalls holds no permit.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, join_all, select};
use futures::{FutureExt, StreamExt};
use shardwright_api::{Asking, Client, Command, Condition, Key, Name, Result, Service};
use shardwright_node::Settings;
use test_case::test_case;

use super::admission::put;
use super::floods::{
    behind, beside_an_encoder, count_done, gateway, get, key, offer, prepare, read_range,
};
use super::lasting::{end_disk_stalls, run_on_sizes};
use crate::check;
use crate::cluster::{Cluster, End};
use crate::history::Value;
use crate::rng::SimRng;

const LINK_MBIT: u64 = 20;
/// The length of a flood, and of its end, in which the peak must be kept.
const SECONDS: u64 = 8;
const JUDGED: u64 = 6;
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Puts,
    PutsOnSlowDisks,
    EmptyPuts,
    Reads,
    CachedReads,
    Ranges,
    Deletes,
}

async fn request(cluster: &Cluster, kind: Kind, values: &[Value], number: u64) -> Result<()> {
    match kind {
        Kind::Puts | Kind::PutsOnSlowDisks => {
            let value = Value {
                seed: cluster.world.with_rng(|rng| rng.within(1000..=1 << 39)),
                size: 128 << 10,
            };
            put(cluster, gateway(cluster, number), value, false).await.map(drop)
        }
        Kind::Reads | Kind::CachedReads => {
            let value = values[cluster.world.with_rng(|rng| rng.below(values.len()))];
            get(cluster, number, value, 0..value.size).await
        }
        Kind::Ranges => read_range(cluster, values, number).await,
        Kind::Deletes | Kind::EmptyPuts => {
            let mut rng = cluster.world.with_rng(SimRng::fork);
            let length = if kind == Kind::Deletes { 1000 } else { 800 };
            let name = (0..length).map(|_| char::from(b'a' + rng.below(26) as u8)).collect();
            let (key, condition) = (Key { key: name, ..key(values[0]) }, Condition::Always);
            let node = cluster.process(gateway(cluster, number)).expect("it runs").1;
            if kind == Kind::Deletes {
                return node.execute(Command::Delete { key, condition }).await.map(drop);
            }
            let attributes = Value { seed: 0, size: 0 }.attributes();
            let upload = node.upload(Client::default(), Some(0)).await?;
            upload.finish(Command::Put { key, attributes, condition }).await.map(drop)
        }
    }
}

/// When it was done, unless that took its client too long.
async fn in_time(cluster: &Cluster, request: impl Future<Output = Result<()>>) -> Option<Duration> {
    match select(pin!(request), pin!(cluster.sleep(PATIENCE))).await {
        Either::Left((Ok(()), _)) => Some(cluster.world.now()),
        _ => None,
    }
}

/// Each peak is about what the links, or else the disks, allow in a second.
#[test_case(Kind::Puts, 56; "puts")]
#[test_case(Kind::PutsOnSlowDisks, 40; "puts on slow disks")]
#[test_case(Kind::EmptyPuts, 640; "empty puts")]
#[test_case(Kind::Reads, 20; "reads")]
#[test_case(Kind::CachedReads, 36; "cached reads")]
#[test_case(Kind::Ranges, 60; "ranges")]
#[test_case(Kind::Deletes, 560; "deletes")]
fn twice_the_peak_queues_in_no_link_and_leaves_nothing_behind(kind: Kind, peak: u64) {
    let (cache_bytes, count) = if kind == Kind::CachedReads { (8 << 20, 2) } else { (0, 20) };
    let settings = Settings { cache_bytes, ..behind(LINK_MBIT) };
    run_on_sizes(&[(5, 2)], settings, move |cluster| async move {
        let (values, cluster) = (&prepare(&cluster, count, 300_000).await, &*cluster);
        for id in cluster.ids().filter(|_| kind == Kind::PutsOnSlowDisks) {
            cluster.server(id).timing.lock().disk_bytes_per_s = Some(2_000_000);
        }
        let end = cluster.world.now() + Duration::from_secs(SECONDS);
        let request = |number| request(cluster, kind, values, number);
        let flood = offer(cluster, (2 * peak, SECONDS), |it| in_time(cluster, request(it)));
        let ends = beside_an_encoder(cluster, (SECONDS, Duration::from_secs(2)), flood).await;
        let judged = end - Duration::from_secs(JUDGED)..end;
        let done = ends.iter().flatten().filter(|at| judged.contains(at)).count() as u64;
        let queue = cluster.network.take_longest_queue();

        cluster.sleep(Duration::from_secs(1)).await;
        let before = cluster.network.sent_bytes();
        cluster.sleep(Duration::from_secs(1)).await;
        let sent_bytes = cluster.network.sent_bytes() - before;
        let calm = offer(cluster, (peak / 2, 4), request).await;
        assert!(done * 10 >= peak * JUDGED * 8, "only {done} are done");
        assert!(queue < Duration::from_millis(300), "a frame queues for {queue:?}");
        assert!(sent_bytes < 200_000, "{sent_bytes} bytes are sent for nobody");
        assert_eq!(count_done(&calm), calm.len(), "half of the peak is not served afterwards");
    });
}

/// They have the credential of the prompt client, and have declared or asked for much of the link.
#[test]
fn clients_that_stall_hold_no_permits() {
    run_on_sizes(&[(3, 2)], behind(100), |cluster| async move {
        let (value, cluster) = (prepare(&cluster, 1, 500_000).await[0], &*cluster);
        let (node, name) = (&cluster.process(0).expect("it runs").1, &Name::Key(key(value)));
        let (mut uploads, mut downloads, began) = (Vec::new(), Vec::new(), cluster.world.now());
        for _ in 0..100 {
            let mut upload = node.upload(Client::default(), Some(4_000_000)).await.unwrap();
            upload.wait_unread(Asking::FewTimes).await.unwrap();
            upload.push(value.bytes().slice(..20_000)).await.unwrap();
            upload.on_stall().await.unwrap();
            uploads.push(upload);
            // It stalls while a piece waits for the link.
            let mut body = node.get(Client::default(), name, None).await.unwrap().body;
            body.next().await.unwrap().unwrap();
            while body.next().now_or_never().flatten().is_some() {}
            downloads.push(body);
        }
        assert!(cluster.world.now() < began + PATIENCE, "they wait for each other");
        let began = cluster.world.now();
        let write = put(cluster, 0, Value { seed: 1, ..value }, false);
        let (written, read) = futures::join!(write, get(cluster, 0, value, 0..value.size));
        let took = cluster.world.now() - began;
        assert!(written.is_ok() && read.is_ok() && took.as_millis() < 250, "they take {took:?}");
    });
}

/// Each client gives an attempt a second, and sends again at once. The disks take about 90 of their values a second.
#[test]
fn a_crowd_is_served_again_soon_after_all_disks_have_stalled() {
    const STALL: std::ops::Range<usize> = 4..7;
    run_on_sizes(&[(5, 3)], Settings::default(), |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let (cluster, began) = (&*cluster, cluster.world.now());
        let timings = || cluster.ids().map(|id| cluster.server(id).timing.clone());
        timings().for_each(|it| it.lock().disk_bytes_per_s = Some(3_000_000));
        let second = || (cluster.world.now() - began).as_secs() as usize;
        let insist = async |seed: u64| {
            let mut stored = Vec::new();
            cluster.sleep(Duration::from_millis(seed * 37 % 1000)).await;
            while second() < 26 {
                let value = Value { seed, size: 64 << 10 };
                let write = pin!(put(cluster, gateway(cluster, seed), value, false));
                match select(write, pin!(cluster.sleep(Duration::from_secs(1)))).await {
                    Either::Left((Ok(_), _)) => stored.push(second()),
                    _ => cluster.sleep(Duration::from_millis(10)).await,
                }
            }
            stored
        };
        let stall = async {
            cluster.sleep(Duration::from_secs(STALL.start as u64)).await;
            timings().for_each(|it| {
                it.lock().disk_busy_until = began + Duration::from_secs(STALL.end as u64)
            });
        };
        let (stored, ()) = futures::join!(join_all((0..600).map(insist)), stall);
        let count = |second| stored.iter().flatten().filter(|&&it| it == second).count();
        let counts = Vec::from_iter((0..26).map(count));
        let stored: usize = counts[STALL.end + 5..].iter().sum();
        assert!(stored >= 14 * 90 / 8, "so many are stored in each second: {counts:?}");
    });
}

/// Nothing has a permit on a link whose rate is unknown.
#[test]
fn a_link_that_is_too_slow_for_the_first_probe_is_measured_too() {
    run_on_sizes(&[(5, 2)], Settings::default(), |cluster| async move {
        end_disk_stalls(&cluster);
        cluster.network.limit_links(2_000_000);
        cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
        cluster.ids().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_secs(25)).await;
        let rates =
            Vec::from_iter(cluster.ids().map(|id| cluster.gauge(id, "link_bytes_per_second")));
        assert!(
            rates.iter().all(|it| (1.6e6..2.1e6).contains(it)),
            "the links are paced at {rates:?}"
        );
    });
}
