//! Scenarios in which nothing is lost, but something takes longer than was promised.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use shardwright_api::{Key, Name, Service};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::expect_failure;
use super::lasting::{end_disk_stalls, run_on_sizes};
use super::quorums::set_frozen;
use super::snapshots::{fill, progress, slow_copies};
use crate::check::{self, MAJORITY_LIMIT};
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::history::Value;
use crate::network::{Link, one_way};

/// F+1 servers, of which the first leads, and the other F.
async fn majority_and_rest(cluster: &Arc<Cluster>) -> (Vec<usize>, Vec<usize>) {
    end_disk_stalls(cluster);
    check::recovers(cluster).await;
    let leader = cluster.leader().expect("a leader");
    let mut majority = Vec::from_iter(cluster.ids().map(|step| (leader + step) % cluster.size()));
    let rest = majority.split_off(cluster.shape.threshold());
    (majority, rest)
}

fn name_of(value: Value) -> Name {
    Name::Key(Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() })
}

/// The twelve ping, and so are sent shares, but each fails to store them in its own way.
#[test]
fn a_large_value_is_stored_in_time_after_a_restart_beside_twelve_sick_servers() {
    run_on_sizes(&[(25, 1)], Settings::default(), async |cluster: Arc<Cluster>| {
        let (sound, sick) = majority_and_rest(&cluster).await;
        let mut stalled = Vec::new();
        for &id in &sick {
            match cluster.world.with_rng(|rng| rng.below(4)) {
                0 => cluster.server(id).timing.lock().disk_delay = Duration::from_secs(600),
                1 => cluster.server(id).timing.lock().disk_delay = Duration::from_secs(2),
                2 => stalled.extend(sound.iter().map(|&from| Link {
                    from,
                    to: id,
                    lane: Lane::Write,
                })),
                _ => cluster.network.cut(&one_way(&sound[..7], &[id])),
            }
        }
        cluster.network.stall(&stalled);
        sound.iter().for_each(|&id| cluster.stop(id, End::Kill));
        sound.iter().for_each(|&id| cluster.start(id));
        let began = cluster.world.now();
        let is_in_time = || cluster.world.now() - began < MAJORITY_LIMIT;
        while put(&cluster, sound[1], Value { seed: 1, size: 5 << 20 }, false).await.is_err()
            && is_in_time()
        {
            cluster.sleep(Duration::from_millis(50)).await;
        }
        assert!(is_in_time(), "the value was not stored in time");
    });
}

/// Each of F followers stops serving its snapshot just after its first answer or table, and goes on pinging.
#[test]
fn sources_that_fail_after_their_first_answer_hold_up_no_snapshot() {
    for after_a_table in [false, true] {
        let settings = Settings { snapshot_bytes_per_s: 200_000, ..slow_copies() };
        run_on_sizes(&[(5, 4), (9, 4), (25, 1)], settings, move |cluster| async move {
            let (majority, _) = majority_and_rest(&cluster).await;
            let (leader, behind) = (majority[0], majority[1]);
            cluster.stop(behind, End::Kill);
            fill(&cluster, leader).await;
            let position = |id| cluster.process(id).map_or(0, |(_, node)| node.status().position);
            let (goal, began, mut failed) = (position(leader), cluster.world.now(), Vec::new());
            cluster.start(behind);
            while position(behind) < goal {
                let copy =
                    progress(&cluster, behind).filter(|it| it.copied_bytes > 0 || !after_a_table);
                let may_fail = failed.len() < cluster.shape.faults().into();
                let source = copy.map(|copy| usize::from(copy.source));
                if let Some(from) = source.filter(|it| !failed.contains(it) && may_fail) {
                    cluster.network.cut(&[Link { from, to: behind, lane: Lane::Background }]);
                    failed.push(from);
                }
                assert!(cluster.world.now() - began < MAJORITY_LIMIT, "the copy has stalled");
                cluster.sleep(Duration::from_millis(20)).await;
            }
            assert!(!failed.is_empty(), "the scenario does not go as scripted");
        })
    }
}

#[test]
fn a_read_that_loses_its_majority_halfway_ends_with_an_error_in_bounded_time() {
    const VALUE: Value = Value { seed: 1, size: 64 << 10 };
    let settings =
        Settings { pack_bytes: 4 << 10, cache_bytes: 0, recent_bytes: 0, ..Settings::default() };
    run_on_sizes(&[(5, 4)], settings, async |cluster: Arc<Cluster>| {
        let (majority, rest) = majority_and_rest(&cluster).await;
        put(&cluster, majority[0], VALUE, false).await.unwrap();
        let node = cluster.process(rest[0]).expect("it runs").1;
        let mut body = node.get(Default::default(), &name_of(VALUE), None).await.unwrap().body;
        set_frozen(&cluster, &majority, true);
        let (began, mut received) = (cluster.world.now(), Vec::new());
        while let Ok(piece) = body.try_next().await {
            received.extend(piece.expect("it does not end as if it were whole"));
        }
        assert!(!received.is_empty() && VALUE.bytes().starts_with(&received));
        assert!(
            cluster.world.now() - began
                <= cluster.settings.request_timeout() + Duration::from_secs(1)
        );
    });
}

#[test]
fn a_merge_gets_done_with_a_short_request_timeout_on_slow_links() {
    let settings = Settings {
        request_timeout_ms: 300,
        link_mbit: 100,
        merge_after_ms: 20_000,
        ..Settings::default()
    };
    run_on_sizes(&[(5, 3)], settings, async |cluster: Arc<Cluster>| {
        majority_and_rest(&cluster).await;
        cluster.network.limit_links(12_500_000);
        for seed in 0..80 {
            while put(&cluster, seed as usize % 5, Value { seed, size: 64 << 10 }, false)
                .await
                .is_err()
            {}
        }
        // A busy disk takes longer than a share may be silent, which is half of the timeout.
        cluster.ids().for_each(|id| {
            cluster.server(id).timing.lock().disk_delay = Duration::from_millis(200)
        });
        cluster.sleep(Duration::from_secs(100)).await;
        let total = |name| cluster.ids().map(|id| cluster.counter(id, name)).sum::<u64>();
        let abandoned = total("abandoned_volumes_total");
        assert!(
            total("merged_bytes_total") > 0 && abandoned == 0,
            "{abandoned} volumes were abandoned"
        );
    });
}

#[test]
fn reads_go_on_when_followers_freeze_beside_slow_disks() {
    expect_failure("slow-disks-elect-nobody", "a read was held up", || {
        run_on_sizes(&[(3, 1)], Settings::default(), async |cluster: Arc<Cluster>| {
            let (majority, rest) = majority_and_rest(&cluster).await;
            let value = Value { seed: 1, size: 100 };
            put(&cluster, majority[1], value, false).await.unwrap();
            cluster.ids().for_each(|id| {
                cluster.server(id).timing.lock().disk_delay = Duration::from_millis(400)
            });
            cluster.sleep(Duration::from_secs(5)).await;
            set_frozen(&cluster, &rest, true);
            let (began, node) =
                (cluster.world.now(), cluster.process(majority[1]).expect("it runs").1);
            while node.get(Default::default(), &name_of(value), None).await.is_err() {
                cluster.sleep(Duration::from_millis(10)).await;
            }
            let first = cluster.world.now() - began;
            check::writes_within(&cluster, &majority[1..2], MAJORITY_LIMIT - first).await;
            assert!(first < Duration::from_millis(1500), "a read was held up for {first:?}");
        })
    });
}
