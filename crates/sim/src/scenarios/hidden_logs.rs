//! A running voter's `raft/` disappears for a second, and comes back with every byte.
//!
//! A missing file says nothing about its bytes. A voter that gave up its log and its index for so
//! little would make itself one of the F failures, and a real one could then be too many.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use shardwright_node::Settings;

use super::lasting::{EVERY_SIZE, run_on_sizes};
use super::wipe;
use crate::check;
use crate::client::Client;
use crate::cluster::Cluster;
use crate::faults::{hide, reveal};
use crate::rng::SimRng;

const ABSENCE: Duration = Duration::from_secs(1);

async fn hide_logs_for_a_second(cluster: &Cluster, voters: &[usize]) {
    for &id in voters {
        // It may restart in order to look again.
        cluster.server(id).may_rejoin = true;
        hide(cluster, id, &["raft"]);
    }
    cluster.sleep(ABSENCE).await;
    voters.iter().for_each(|&id| reveal(cluster, id, &["raft"]));
}

fn assert_first_incarnations(cluster: &Cluster, voters: &[usize]) {
    for &id in voters {
        let incarnation = cluster.own_status(id).expect("it runs").incarnation;
        assert_eq!(incarnation, 1, "server {id} has given up an intact log and index");
    }
}

/// It happens several times, so that some absence meets whatever the voter does at intervals.
#[test]
fn a_voter_whose_raft_log_is_out_of_sight_for_a_second_keeps_its_incarnation() {
    run_on_sizes(&EVERY_SIZE, Settings::default(), async |cluster: Arc<Cluster>| {
        let mut rng = cluster.world.with_rng(SimRng::fork);
        let voter = rng.below(cluster.size());
        let gateway = (voter + 1) % cluster.size();
        for _ in 0..4 {
            check::recovers(&cluster).await;
            assert_first_incarnations(&cluster, &[voter]);
            cluster.sleep(rng.millis(1..=2000)).await;
            let write = async {
                Client::new(&cluster).retry(gateway, || check::put(&cluster)).await;
            };
            join(hide_logs_for_a_second(&cluster, &[voter]), write).await;
        }
        cluster.sleep(Duration::from_secs(10)).await;
        check::recovers(&cluster).await;
        assert_first_incarnations(&cluster, &[voter]);
        check::linearizable(&cluster);
    });
}

#[cfg(feature = "flaws")]
#[test]
fn rejoining_in_haste_is_caught() {
    let scenario = a_voter_whose_raft_log_is_out_of_sight_for_a_second_keeps_its_incarnation;
    super::fails_with(crate::Flaw::RejoinInHaste, "has given up an intact log", scenario);
}

/// The logs are back before the disk is lost, so only one server is faulty at that moment. A short
/// log and slow snapshots stand for a large index, which a new incarnation takes long to copy.
#[test]
fn f_raft_logs_that_were_out_of_sight_and_one_lost_disk_do_not_end_the_cluster() {
    let settings = Settings {
        log_keep_ms: 0,
        log_keep_bytes: 1000,
        checkpoint_bytes: 100,
        snapshot_page_bytes: 100,
        snapshot_bytes_per_s: 1000,
        ..Settings::default()
    };
    run_on_sizes(&EVERY_SIZE, settings, async |cluster: Arc<Cluster>| {
        let mut rng = cluster.world.with_rng(SimRng::fork);
        let mut others = rng.sample(cluster.ids().collect(), usize::MAX);
        let hidden = others.split_off(cluster.shape.threshold());
        for _ in 0..30 {
            Client::prompt(&cluster).retry(others[0], || check::put(&cluster)).await;
        }
        check::recovers(&cluster).await;

        hide_logs_for_a_second(&cluster, &hidden).await;
        cluster.sleep(rng.millis(1..=500)).await;
        wipe(&cluster, others[0]);
        let sound = [&hidden, &others[1..]].concat();
        check::writes_within(&cluster, &sound, check::MAJORITY_LIMIT).await;
        check::recovers(&cluster).await;
        assert_first_incarnations(&cluster, &sound);
        check::linearizable(&cluster);
    });
}
