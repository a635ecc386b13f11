//! Scenarios of sets in which two of five servers have smaller quotas, and so fill first.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, NodeState, Service};
use shardwright_node::Settings;
use test_case::test_matrix;

use super::admission::put;
use super::lasting::run_on_sets;
use super::seeds::only_part;
use super::{until, wipe};
use crate::check::{self, Auditor};
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::history::Value;

const QUOTA_BYTES: [u64; 5] = [1536 << 10, 1536 << 10, 1536 << 10, 1 << 20, 1 << 20];
const VALUE_BYTES: u64 = 2000;
/// So many values are written at once, and share a pack.
const BURST: usize = 24;

/// Writes until nothing has found room for ten seconds, and adds the values to those that are `live`.
async fn fill(cluster: &Arc<Cluster>, live: &mut Vec<u64>) {
    let (mut auditor, mut idle_s) = (Auditor::new(cluster), 0);
    while idle_s < 10 {
        let write = async |_| {
            let seed = cluster.world.with_rng(|rng| rng.within(0..=u64::MAX / 2));
            put(cluster, cluster.size() - 1, Value { seed, size: VALUE_BYTES }, false)
                .await
                .ok()
                .map(|_| seed)
        };
        let before = live.len();
        live.extend(join_all((0..BURST).map(write)).await.into_iter().flatten());
        if live.len() > before {
            idle_s = 0;
        } else {
            auditor.audit(cluster);
            cluster.sleep(Duration::from_secs(1)).await;
            idle_s += 1;
        }
    }
}

/// Deletes each value with this chance, and checks that the rest stay durable while they are moved.
async fn delete_some(cluster: &Cluster, live: &mut Vec<u64>, chance: f64) {
    let node = cluster.process(0).expect("it runs").1;
    let wiped: Vec<_> =
        live.extract_if(.., |_| cluster.world.with_rng(|rng| rng.chance(chance))).collect();
    for seed in wiped {
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: seed.to_string() };
        node.execute(Command::Delete { key, condition: Condition::Always }).await.unwrap();
    }
    let mut auditor = Auditor::new(cluster);
    for _ in 0..10 {
        cluster.sleep(Duration::from_secs(3)).await;
        auditor.audit(cluster);
    }
}

async fn refill(cluster: Arc<Cluster>) {
    for id in cluster.ids() {
        cluster.stop(id, End::Kill);
        cluster.server(id).quota_bytes = Some(QUOTA_BYTES[id % QUOTA_BYTES.len()]);
        cluster.start(id);
    }
    check::recovers(&cluster).await;

    let mut live = Vec::new();
    fill(&cluster, &mut live).await;
    let at_first = live.len();
    for chance in [0.04, 0.25] {
        delete_some(&cluster, &mut live, chance).await;
        let left = live.len();
        fill(&cluster, &mut live).await;
        let now = live.len();
        // A set that is short of room still tolerates 2% of dead bytes, and its stores 1% of waste.
        let has_refilled = now > left && now >= at_first * 95 / 100;
        assert!(has_refilled, "it held {at_first} values, then {left}, and is full with {now}");
    }
}

fn settings() -> Settings {
    Settings { compaction_slack_bytes: 0, ..Settings::default() }
}

#[test]
fn a_set_with_unequal_disks_takes_about_as_much_again_as_is_deleted() {
    run_on_sets(1, 5, settings(), refill);
}

/// Gateways then move from one set to the other, and the second set's servers ping less often.
#[test_matrix(1..=3, 3)]
fn so_do_two_such_sets(part: usize, parts: usize) {
    only_part(part, parts);
    run_on_sets(2, 5, settings(), refill);
}

fn restart_with_quota(cluster: &Arc<Cluster>, id: usize, quota_bytes: Option<u64>) {
    cluster.stop(id, End::Kill);
    cluster.server(id).quota_bytes = quota_bytes;
    cluster.start(id);
}

fn is_up(cluster: &Cluster, id: usize) -> bool {
    cluster.own_status(id).is_some_and(|status| status.state == NodeState::Up)
}

/// Gives server 4 a quota, and writes values of this size until it lacks its shares of many.
async fn overfill_one(cluster: &Arc<Cluster>, size: u64) {
    restart_with_quota(cluster, 4, Some(256 << 10));
    check::recovers(cluster).await;
    for seed in 0..(2 << 20) / size {
        put(cluster, 0, Value { seed, size }, false).await.unwrap();
    }
    cluster.sleep(Duration::from_secs(10)).await;
    assert!(is_up(cluster, 4) && cluster.own_status(4).unwrap().repair_packs > 0);
}

/// Otherwise a rolling restart would stop there for good.
#[test]
fn a_full_server_is_up_again_after_a_restart() {
    run_on_sets(1, 5, settings(), |cluster| async move {
        overfill_one(&cluster, 64 << 10).await;
        restart_with_quota(&cluster, 4, Some(256 << 10));
        until(&cluster, || is_up(&cluster, 4)).await;
        Auditor::new(&cluster).audit(&cluster);
    });
}

#[test]
fn a_full_server_is_not_up_while_it_lacks_shares_that_the_others_count_on() {
    run_on_sets(1, 5, settings(), |cluster| async move {
        overfill_one(&cluster, 64 << 10).await;
        cluster.server(4).quota_bytes = Some(1);
        wipe(&cluster, 4);
        for _ in 0..300 {
            cluster.sleep(Duration::from_millis(100)).await;
            assert!(!is_up(&cluster, 4));
        }
    });
}

/// It says that it has room, so the others do not count it as absent.
#[test]
fn a_server_that_no_share_fits_keeps_no_other_recovering() {
    run_on_sets(1, 5, settings(), |cluster| async move {
        cluster.stop(3, End::Kill);
        cluster.stop(4, End::Kill);
        until(&cluster, || cluster.leader().is_some()).await;
        check::serves(&cluster, &[0]).await;
        put(&cluster, 0, Value { seed: 0, size: 1 << 20 }, false).await.unwrap();
        cluster.server(4).quota_bytes = Some(256 << 10);
        [3, 4].into_iter().for_each(|id| cluster.start(id));
        until(&cluster, || is_up(&cluster, 3)).await;
        assert!(!cluster.own_status(4).unwrap().full);
        until(&cluster, || is_up(&cluster, 4)).await;
        Auditor::new(&cluster).audit(&cluster);
    });
}
