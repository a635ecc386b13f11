//! Flipped bits, torn writes and missing files may cost time, but never cause a wrong answer.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{bail, ensure};

use crate::harness::files::{raft_tail, remove};
use crate::harness::{Cluster, KIB, Load, MIB, UNCACHED, Value, Values, eventually, files};

const PACKS: u64 = 40;

/// Writes values of one pack each, and waits for pruning, so that no share is redundant.
async fn pruned_packs(cluster: &mut Cluster) -> Values {
    let mut values = Values::default();
    for _ in 0..PACKS {
        values.write_more(&cluster.client(), [300 * KIB]).await;
    }
    cluster.settled().await;
    values
}

fn rot_every_share(data_dir: &Path) {
    for segment in files::under(&data_dir.join("shares")) {
        files::flip(&segment, (1000..files::len(&segment)).step_by(4001));
    }
}

#[tokio::test]
async fn the_scrub_repairs_rot_in_every_share_of_twelve_servers_without_any_read() {
    let mut cluster = Cluster::uncached(25).await;
    let values = pruned_packs(&mut cluster).await;
    let rotten = cluster.leader_and_others(12).await;
    cluster.pause(&rotten);
    rotten.iter().for_each(|&id| rot_every_share(cluster.data_dir(id)));
    cluster.resume(&rotten);
    for &id in &rotten {
        cluster.until(id, "the scrub", |status| status.nodes[id].damaged_shares >= PACKS).await;
    }
    cluster.settled().await;

    // The repaired shares must be on disk, and a restart must prefer them to the rotten ones.
    cluster.kill(&rotten);
    cluster.depend_on(&rotten);
    cluster.start(&rotten);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn the_scrub_finds_a_single_flipped_bit() {
    let mut cluster = Cluster::uncached(3).await;
    let values = Values::write(&cluster.client(), [MIB]).await;
    cluster.settled().await;
    let segment = largest(&cluster.data_dir(0).join("shares"));
    // This is in layer 0. If a server was slow, a dead layer follows, which is not scrubbed.
    files::flip(&segment, [256 * KIB as u64]);
    cluster.until(0, "the scrub", |status| status.nodes[0].damaged_shares == 1).await;
    cluster.settled().await;
    cluster.depend_on(&[0]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_server_that_starts_from_hints_misses_a_lost_directory_and_a_cut_file_at_once() {
    let small = [("segment_bytes", 16 * KIB), ("directory_segments", 4), ("scrub_bytes_per_s", 0)];
    let mut cluster = Cluster::tuned(3, &[&UNCACHED[..], &small].concat()).await;
    let values = pruned_packs(&mut cluster).await;
    let shares = cluster.data_dir(0).join("shares");
    let has_hints = |directory: &str| {
        files::under(&shares.join(directory))
            .iter()
            .any(|it| it.extension() == Some("hints".as_ref()))
    };
    eventually("hints", async || {
        ensure!(has_hints("0002") && has_hints("0003"));
        Ok(())
    })
    .await;
    cluster.kill(&[0]);
    remove(shares.join("0002"));
    files::edit(&largest(&shares.join("0003"))).set_len(1000).unwrap();
    // There is no scrub and no read, so only the checks at start-up can notice the damage.
    cluster.start(&[0]);
    cluster.settled().await;
    cluster.depend_on(&[0]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn reads_go_around_rot_that_no_scrub_has_found() {
    let tuning = [&UNCACHED[..], &[("scrub_bytes_per_s", 0)]].concat();
    let mut cluster = Cluster::tuned(25, &tuning).await;
    let values = pruned_packs(&mut cluster).await;
    (0..12).for_each(|id| rot_every_share(cluster.data_dir(id)));
    values.check(&cluster.at(0)).await;
    cluster.until(0, "the rot to be counted", |status| status.nodes[0].damaged_shares > 0).await;
}

#[derive(PartialEq)]
enum When {
    /// The server is killed, its files are damaged, and it is started again.
    Stopped,
    /// The files are damaged under the running server, which must notice by itself.
    Running,
}

/// Damages the leader's directory under load. The server must end up with this incarnation, and
/// with all its data.
async fn survives(when: When, incarnation: u32, harm: impl Fn(&Path)) {
    // The index writes tables early, and the Raft log keeps the damaged part until it is noticed.
    let tuning =
        [("checkpoint_bytes", 4 * KIB), ("log_keep_ms", 3_600_000), ("segment_bytes", 4 * MIB)];
    let mut cluster = Cluster::tuned(3, &[&tuning[..], &UNCACHED].concat()).await;
    let mut values = pruned_packs(&mut cluster).await;
    let mut load = Load::start(&cluster).await;
    let victim = cluster.leader().await;
    let dir = cluster.data_dir(victim).to_owned();
    eventually("a table in the index", async || {
        ensure!(!tables(&dir).is_empty());
        Ok(())
    })
    .await;

    if when == When::Stopped {
        cluster.kill(&[victim]);
        harm(&dir);
        cluster.start(&[victim]);
    } else {
        pause_between_compactions(&mut cluster, victim).await;
        harm(&dir);
        cluster.resume(&[victim]);
    }
    cluster.rejoined(victim, incarnation).await;
    load.advance(100).await;
    values.merge(load.finish().await);
    assert_eq!(cluster.settled().await.nodes[victim].incarnation, incarnation);
    cluster.depend_on(&[victim]);
    cluster.serving().await;
    values.check(&cluster.at(victim)).await;
}

/// While the index is being compacted, its new table is empty. Damage to what has been read of the old
/// ones would go with them, and leave the server nothing to find.
async fn pause_between_compactions(cluster: &mut Cluster, id: usize) {
    eventually("a moment when no table is being written", async || {
        cluster.pause(&[id]);
        if tables(cluster.data_dir(id)).iter().any(|table| files::len(table) == 0) {
            cluster.resume(&[id]);
            bail!("a table is empty");
        }
        Ok(())
    })
    .await;
}

fn largest(dir: &Path) -> PathBuf {
    files::under(dir).into_iter().max_by_key(|file| files::len(file)).unwrap()
}

fn tables(dir: &Path) -> Vec<PathBuf> {
    let is_table = |file: &PathBuf| file.extension() == Some("table".as_ref());
    files::under(&dir.join("index")).into_iter().filter(is_table).collect()
}

fn rot_the_raft_log(dir: &Path) {
    files::flip(&files::under(&dir.join("raft"))[0], [1000]);
}

fn rot_the_index(dir: &Path) {
    let is_written = |table: &PathBuf| files::len(table) > 0;
    for table in tables(dir).into_iter().filter(is_written) {
        files::flip(&table, [files::len(&table) / 3]);
    }
}

/// Each row makes a test: when the damage is done, the incarnation that results, and the damage.
macro_rules! harms {
    ($($name:ident: $when:ident, $incarnation:literal, $harm:expr;)*) => {$(
        #[tokio::test]
        async fn $name() {
            survives(When::$when, $incarnation, $harm).await;
        }
    )*};
}

// Shares can be rebuilt from the other servers. But a server that cannot load its Raft log or its
// index must become a new incarnation.
harms! {
    rot_in_the_raft_log_is_found_at_the_start: Stopped, 2, rot_the_raft_log;
    rot_in_the_raft_log_is_found_while_running: Running, 2, rot_the_raft_log;
    rot_in_the_index_is_found_after_a_start: Stopped, 2, rot_the_index;
    rot_in_the_index_is_found_while_running: Running, 2, rot_the_index;
    rot_in_the_manifest: Stopped, 2, |dir| files::flip(&dir.join("index/manifest"), [15]);
    rot_in_the_identity: Stopped, 2, |dir| files::flip(&dir.join("identity"), [15]);
    rot_in_the_identity_is_found_while_running: Running, 2, |dir| {
        files::flip(&dir.join("identity"), [15]);
    };

    a_torn_write_at_the_end_of_the_raft_log: Stopped, 1, |dir| {
        let (file, end) = raft_tail(dir);
        // The last commit may itself end in a few zeros.
        files::edit(&file).write_all_at(&Value::fresh(700).bytes(), end + 64).unwrap();
    };
    a_raft_log_that_has_lost_synced_commits: Stopped, 2, |dir| {
        let (file, end) = raft_tail(dir);
        files::edit(&file).set_len(end / 2).unwrap();
    };
    files_of_shares_that_are_cut_short: Stopped, 1, |dir| {
        for segment in files::under(&dir.join("shares")) {
            files::edit(&segment).set_len(files::len(&segment) * 2 / 3).unwrap();
        }
    };

    a_missing_file_of_shares: Stopped, 1, |dir| remove(largest(&dir.join("shares")));
    a_missing_directory_of_shares: Stopped, 1, |dir| remove(dir.join("shares"));
    a_missing_file_of_the_raft_log: Stopped, 2, |dir| remove(raft_tail(dir).0);
    a_missing_raft_log: Stopped, 2, |dir| remove(dir.join("raft"));
    a_raft_log_that_goes_missing_while_running: Running, 2, |dir| remove(raft_tail(dir).0);
    missing_tables_of_the_index: Stopped, 2, |dir| tables(dir).into_iter().for_each(remove);
    a_missing_index: Stopped, 2, |dir| remove(dir.join("index"));
    a_missing_identity: Stopped, 2, |dir| remove(dir.join("identity"));
    an_identity_that_goes_missing_while_running: Running, 2, |dir| remove(dir.join("identity"));
}

#[tokio::test]
async fn files_of_shares_that_go_missing_while_running_are_noticed_and_replaced() {
    let mut cluster = Cluster::uncached(3).await;
    let values = pruned_packs(&mut cluster).await;
    files::under(&cluster.data_dir(0).join("shares")).into_iter().for_each(remove);
    cluster.until(0, "the scrub", |status| status.nodes[0].damaged_shares >= PACKS).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    cluster.depend_on(&[0]);
    cluster.start(&[0]);
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shares_that_bypass_the_page_cache_survive_the_kill_of_every_server() {
    let tuning = [("direct_bytes_per_s", 1), ("segment_bytes", 4 * MIB)];
    let mut cluster = Cluster::tuned(3, &[&tuning[..], &UNCACHED].concat()).await;
    let mut load = Load::start(&cluster).await;
    let mut values = Values::default();
    for _ in 0..2 {
        load.advance(50).await;
        values.write_more(&cluster.client(), [1, 5000, 300 * KIB, 7 * MIB]).await;
        values.check(&cluster.client()).await;
        cluster.kill(&cluster.all());
        cluster.start(&cluster.all());
        cluster.serving().await;
    }
    values.merge(load.finish().await);
    let status = cluster.settled().await;
    values.check(&cluster.client()).await;
    assert!(status.nodes.iter().all(|node| node.damaged_shares == 0));
}
