//! A server loads its set's pack table in pages, while that table changes.

use std::fs;

use anyhow::ensure;

use crate::harness::monitoring::watch;
use crate::harness::{Cluster, KIB, UNCACHED, Values, eventually};

const PACK_BYTES: usize = 4 * KIB;
const VALUE_PACKS: usize = 32;
const VALUES: usize = 128;
const PACKS: u64 = (VALUES * VALUE_PACKS) as u64;

/// Two sets of three, and values in the packs of one of them.
async fn filled(set: usize, tuning: &[(&str, usize)]) -> (Cluster, Values) {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&cluster.all(), &[tuning, &[("pack_bytes", PACK_BYTES)], &UNCACHED].concat());
    cluster.open().await;
    cluster.recovered().await;
    let values = write(&cluster, &cluster.set(set), VALUES).await;
    cluster.settled().await;
    (cluster, values)
}

async fn write(cluster: &Cluster, gateways: &[usize], count: usize) -> Values {
    Values::write(&cluster.client_of(gateways), vec![VALUE_PACKS * PACK_BYTES; count]).await
}

async fn metric(cluster: &Cluster, id: usize, name: &str) -> u64 {
    let (all, start) = (watch(cluster, id, "metrics").await, format!("shardwright_{name} "));
    all.lines().find_map(|line| line.strip_prefix(&start)).expect(name).parse().unwrap()
}

/// Reads every value while the set cannot do without this server's shares.
async fn check_with(cluster: &mut Cluster, id: usize, values: &Values) {
    let other = cluster.set(cluster.set_of(id)).into_iter().find(|&other| other != id).unwrap();
    cluster.kill(&[other]);
    values.check(&cluster.client_of(&[id])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_subscriber_that_was_away_loads_only_the_part_of_the_table_that_changed() {
    let (mut cluster, mut values) = filled(1, &[("change_log_rows", 64)]).await;
    let (away, others) = (3, [4, 5]);
    let before = metric(&cluster, away, "loaded_packs_total").await;
    cluster.pause(&[away]);
    values.delete_some(&cluster.client_of(&others), 0.1).await;
    values.merge(write(&cluster, &others, VALUES / 8).await);
    cluster.resume(&[away]);

    // The server cannot settle before it has dropped the dead shares, and has been sent the new
    // ones.
    cluster.settled().await;
    let loaded = metric(&cluster, away, "loaded_packs_total").await - before;
    assert!((1..PACKS / 2).contains(&loaded), "it loaded {loaded} of about {PACKS} rows");
    check_with(&mut cluster, away, &values).await;
}

/// Deletes the values of half the packs, and writes new ones.
async fn churn(cluster: &Cluster, gateways: &[usize], values: &mut Values) {
    values.delete_some(&cluster.client_of(gateways), 0.5).await;
    values.merge(write(cluster, gateways, VALUES / 8).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_voter_that_lost_its_shares_is_refilled_though_the_table_changes_while_it_loads() {
    let (mut cluster, mut values) = filled(0, &[("checkpoint_bytes", 4 * KIB)]).await;
    cluster.kill(&[0]);
    fs::remove_dir_all(cluster.data_dir(0).join("shares")).unwrap();
    churn(&cluster, &[1, 2], &mut values).await;
    // The server applies those changes between loading the pages of its checkpoint's pack table.
    cluster.tune(&[0], &[("upkeep_packs", 1)]);
    cluster.start(&[0]);
    cluster.settled().await;
    assert!(metric(&cluster, 0, "loaded_packs_total").await > PACKS / 4);
    check_with(&mut cluster, 0, &values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_subscriber_is_refilled_though_its_relays_forget_what_changes_while_it_loads() {
    let (mut cluster, mut values) = filled(1, &[]).await;
    let (wiped, voters) = (3, cluster.set(0));
    let restart_voters = async |cluster: &mut Cluster| {
        cluster.kill(&voters);
        cluster.start(&voters);
        cluster.serving().await;
    };
    cluster.kill(&[wiped]);
    cluster.wipe(&[wiped]);
    cluster.tune(&voters, &[("change_log_rows", 1)]);
    restart_voters(&mut cluster).await;
    cluster.start(&[wiped]);
    cluster.serving().await;
    eventually("the first page", async || {
        ensure!(metric(&cluster, wiped, "loaded_packs_total").await > 0);
        Ok(())
    })
    .await;

    cluster.pause(&[wiped]);
    churn(&cluster, &[4, 5], &mut values).await;
    restart_voters(&mut cluster).await;
    cluster.resume(&[wiped]);
    cluster.settled().await;
    check_with(&mut cluster, wiped, &values).await;
}
