//! Scenarios of sets in which two of five servers have smaller quotas, and so fill first.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, Service};
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::run_on_sets;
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
#[test]
fn so_do_two_such_sets() {
    run_on_sets(2, 5, settings(), refill);
}
