//! A server pings and knows of no fault, but does not do its part of the upkeep. The others must.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, Service};
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{follower, run_on_sets, run_on_sizes};
use super::until;
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::history::Value;
use crate::network::{Link, both_ways};

const PACKS: u64 = 20;
const VALUES_IN_PACK: u64 = 8;
const VALUE_BYTES: u64 = 1000;
/// The others wait this long for a server that gets nowhere.
const PATIENCE: Duration = Duration::from_secs(60);

async fn write_packs(cluster: &Arc<Cluster>, gateway: usize) {
    for pack in 0..PACKS {
        let seeds = pack * VALUES_IN_PACK..(pack + 1) * VALUES_IN_PACK;
        let write = |seed| put(cluster, gateway, Value { seed, size: VALUE_BYTES }, false);
        assert!(join_all(seeds.map(write)).await.iter().all(Result::is_ok));
    }
    check::recovers(cluster).await;
}

/// Pings, the log and clients' requests take other lanes.
fn stall_background(cluster: &Cluster, idle: usize) {
    let links = both_ways(&[idle], &Vec::from_iter(cluster.ids().filter(|&id| id != idle)));
    let is_background = |link: &Link| link.lane == Lane::Background;
    cluster.network.stall(&Vec::from_iter(links.into_iter().filter(is_background)));
}

fn packs(cluster: &Cluster) -> u64 {
    cluster.meta().expect("a voter runs").sets[&SetId::FIRST].size.packs
}

async fn slowly_until(cluster: &Cluster, condition: impl Fn() -> bool) {
    let deadline = cluster.world.now() + PATIENCE;
    while !condition() {
        assert!(cluster.world.now() < deadline, "the idle server's part is left undone");
        cluster.sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn compaction_goes_on_beside_a_server_that_moves_nothing() {
    let settings = Settings { compaction_slack_bytes: 0, ..Settings::default() };
    run_on_sizes(&[(5, 2)], settings, |cluster| async move {
        let (gateway, idle) = (cluster.leader().unwrap(), follower(&cluster));
        let before = packs(&cluster);
        write_packs(&cluster, gateway).await;
        // If a group was split, its survivor may have a pack to itself, and needs no move.
        let whole_packs = PACKS.saturating_sub(packs(&cluster) - before - PACKS);
        stall_background(&cluster, idle);
        let delete = |seed: u64| {
            let key = Key { bucket: PERMANENT_BUCKET.into(), key: seed.to_string() };
            Command::Delete { key, condition: Condition::Always }
        };
        let doomed = (0..PACKS * VALUES_IN_PACK).filter(|seed| seed % VALUES_IN_PACK > 0);
        let node = cluster.process(gateway).expect("it runs").1;
        node.execute_all(doomed.map(delete).collect()).await.unwrap();

        cluster.sleep(PATIENCE).await;
        let others = || cluster.ids().filter(|&id| id != idle);
        let moved = || others().map(|id| cluster.own_status(id).unwrap().compacted_bytes);
        slowly_until(&cluster, || moved().sum::<u64>() >= whole_packs * VALUE_BYTES).await;
    });
}

/// The first packs are all for the first server to merge.
#[test]
fn merging_goes_on_beside_a_server_that_moves_nothing() {
    const AGE: Duration = Duration::from_secs(20);
    let settings = Settings { merge_after_ms: AGE.as_millis() as u64, ..Settings::default() };
    run_on_sizes(&[(5, 2)], settings, |cluster| async move {
        write_packs(&cluster, 2).await;
        stall_background(&cluster, 0);
        assert!(packs(&cluster) >= PACKS);
        cluster.sleep(2 * AGE + PATIENCE).await;
        slowly_until(&cluster, || packs(&cluster) < PACKS / 4).await;
    });
}

#[test]
fn a_dead_gateway_is_fenced_though_the_first_server_of_its_set_reaches_no_voter() {
    run_on_sets(2, 5, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        put(&cluster, 9, Value { seed: 0, size: VALUE_BYTES }, false).await.unwrap();
        let has_session = || {
            let meta = cluster.meta().expect("a voter runs");
            meta.sets[&SetId(1)].sessions.values().any(|open| open.server == ServerId(9))
        };
        until(&cluster, has_session).await;
        cluster.network.cut(&both_ways(&[5], &[0, 1, 2, 3, 4]));
        cluster.stop(9, End::Kill);
        until(&cluster, || !has_session()).await;
    });
}
