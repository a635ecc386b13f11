//! Voters that have no room for keys, for their Raft log, or for a snapshot.

use std::cell::RefCell;

use anyhow::{anyhow, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use shardwright_client::{ClusterFile, Error, NodeStatus, Status};

use crate::faults::allow_open_files;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, RAFT_LOG, Shim, Value, Values, eventually, expect_failure, files,
    long_key, refusal, run, shardwright, succeeds,
};

const DISK_BYTES: usize = 32 * MIB;
const KEY_BYTES: usize = 1000;
const CLIENTS: usize = 32;

/// Writes values under long keys through one server, until the voters have no room for more.
/// Compaction and trimming may make a little room after the first refusal, so this goes on until a
/// write is refused while every voter is idle.
async fn fill_with_keys(cluster: &mut Cluster, server: usize, value_bytes: usize) -> Values {
    let (client, values) = (cluster.client_of(&[server]), RefCell::new(Values::default()));
    let write_until_refused = async || {
        for _ in 0..DISK_BYTES / KEY_BYTES {
            let (key, value) = (long_key(KEY_BYTES), Value::fresh(value_bytes));
            match client.put(BUCKET, &key, value.bytes()).await {
                Ok(_) => values.borrow_mut().acknowledged(&key, Some(value)),
                Err(error) => return assert_is_full(&error),
            }
        }
        panic!("the disks never fill");
    };
    loop {
        join_all((0..CLIENTS).map(|_| write_until_refused())).await;
        let status = cluster.until(server, "calm", |status| status.settled).await;
        if status.refusing.is_some() {
            return values.into_inner();
        }
    }
}

#[track_caller]
fn assert_is_full(error: &Error) {
    assert_eq!(error.status(), Some(507), "{error}");
}

/// Deletes everything, and checks that the room comes back.
async fn recover_by_deletes(cluster: &mut Cluster, mut values: Values) {
    let (client, count) = (cluster.client(), values.keys().count());
    assert!(count * KEY_BYTES > DISK_BYTES / 3, "full after {count} keys");
    values.delete_all(&client).await;
    let has_room = |status: &Status| {
        let mut voters = status.nodes.iter().filter(|node| node.set == 0);
        status.settled && voters.all(|node| node.free_bytes > DISK_BYTES as u64 / 2)
    };
    cluster.until(0, "room", has_room).await;
    for id in cluster.all() {
        cluster.until(id, "word of the room", |status| status.refusing.is_none()).await;
    }
    let new = Values::write(&client, [KIB; 100]).await;
    values.merge(new);
    values.check(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn empty_objects_are_refused_in_time_and_deleting_them_makes_room() {
    let (mut cluster, shim) = Shim::small_disks(3, DISK_BYTES).await;
    let upload = cluster.client().begin_upload(BUCKET, "begun", None).await.unwrap();
    let values = fill_with_keys(&mut cluster, 0, 0).await;

    // The voters are at the very edge of their room, and each checkpoint takes them back and forth
    // across it. So other programs take some more, and a refusal counts once every voter knows that.
    for id in cluster.all() {
        shim.leave_free(id, 2 * MIB);
        shim.hold_free_space(id, 2 * MIB);
    }
    let is_short = |node: &NodeStatus| node.index_full;
    let knows = |status: &Status| status.nodes.iter().all(is_short) && status.refusing.is_some();
    for id in cluster.all() {
        cluster.room_measured(id, 2 * MIB).await;
        cluster.until(id, "word of the shortage", knows).await;
        let server = cluster.at(id);
        let error = server.put(BUCKET, "empty", "").await.unwrap_err();
        assert!(error.to_string().contains("no room for more keys"), "{error}");
        assert_eq!(refusal(server.append("").await), 507);
        assert_eq!(refusal(server.append_once("token", "").await), 507);
        assert_eq!(refusal(server.create_bucket("another").await), 507);
        assert_eq!(refusal(server.begin_upload(BUCKET, "parts", None).await), 507);
        assert_eq!(refusal(server.put_part(&upload, 1, "").await), 507);
        server.health().await.unwrap();
    }
    cluster.all().into_iter().for_each(|id| shim.release_free_space(id));
    cluster.client().abort_upload(&upload).await.unwrap();

    cluster.kill(&cluster.all());
    (0..3).for_each(|id| shim.start_server(&mut cluster, id));
    values.check(&cluster.client()).await;
    recover_by_deletes(&mut cluster, values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_whose_values_go_to_another_set_are_refused_in_time() {
    let cluster = Cluster::formatted_sets(2, 3).await;
    let (mut cluster, _shim) = Shim::open(cluster, &[], Some(DISK_BYTES)).await;
    let values = fill_with_keys(&mut cluster, 4, 10).await;
    values.check(&cluster.client()).await;
    recover_by_deletes(&mut cluster, values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_of_full_voters_ends_once_their_old_indexes_are_moved_as_the_status_says() {
    let (mut cluster, shim) = Shim::small_disks(3, DISK_BYTES).await;
    let mut values = Values::default();
    let keys = (0..DISK_BYTES / 2 / KEY_BYTES).map(|_| (long_key(KEY_BYTES), 0));
    values.overwrite(&cluster.client(), keys).await;
    cluster.settled().await;
    cluster.kill(&cluster.all());
    succeeds(shardwright("cluster recover --from 0 --yes --dir").arg(cluster.site.dir())).await;
    (0..3).for_each(|id| shim.start_server(&mut cluster, id));
    let file = cluster.site.path(ClusterFile::NAME);
    let verdict = eventually("a write, or advice", async || {
        let (_, said, _) = run(shardwright("status --cluster").arg(&file)).await;
        if said.contains("move its `index.generation-*`") {
            return Ok(Err(anyhow!("a voter waits for room")));
        }
        cluster.at(1).delete(BUCKET, "none").await?;
        Ok(Ok(()))
    })
    .await;
    expect_failure("no-room-for-a-second-index", "waits for room", verdict);

    (1..3).for_each(|id| files::remove(cluster.data_dir(id).join("index.generation-0")));
    cluster.serving().await;
    recover_by_deletes(&mut cluster, values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rm_frees_a_full_voter_whose_reserve_cannot_record_a_thousand_long_keys() {
    let (mut cluster, shim) = Shim::small_disks(1, DISK_BYTES).await;
    let keys = (0..1500).map(|_| (format!("old/{}", long_key(KEY_BYTES - 4)), 0));
    Values::default().overwrite(&cluster.client(), keys).await;
    cluster.settled().await;
    shim.leave_free(0, 2 * MIB + MIB / 2);
    shim.hold_free_space(0, 2 * MIB + MIB / 2);
    cluster.room_measured(0, 2 * MIB + MIB / 2).await;
    cluster.until(0, "word of the shortage", |status| status.nodes[0].index_full).await;
    let mut rm = shardwright(&format!("rm --recursive {BUCKET}/old/ --cluster"));
    assert!(succeeds(rm.arg(cluster.site.dir())).await.contains("deleted 1500 objects"));
    assert!(cluster.client().list_all(BUCKET, "").await.unwrap().is_empty());
}

/// Such deletes free nothing, and each adds a line to the history.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletes_of_keys_that_do_not_exist_cannot_fill_the_reserve() {
    let (mut cluster, shim) = Shim::small_disks(3, DISK_BYTES).await;
    let values = Values::write(&cluster.client(), [KIB; 10]).await;
    cluster.settled().await;
    cluster.all().into_iter().for_each(|id| shim.leave_free(id, 2 * MIB + MIB / 2));
    let client = cluster.client();
    let delete = async |_| _ = client.delete(BUCKET, &long_key(KEY_BYTES)).await.unwrap();
    stream::iter(0..10 * MIB / KEY_BYTES).for_each_concurrent(CLIENTS, delete).await;
    values.check(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_outlast_elections_and_restarts_when_other_programs_have_filled_every_disk() {
    let (mut cluster, shim) = Shim::small_disks(3, DISK_BYTES).await;
    let mut values = Values::write(&cluster.client(), [0, KIB, 500_000]).await;
    cluster.settled().await;
    let fill_every_disk = || (0..3).for_each(|id| shim.leave_free(id, 0));

    // Deletes go on for a while, and then they are refused too.
    let mut deletes = 0;
    eventually("deletes to be refused", async || {
        loop {
            fill_every_disk();
            match cluster.at(0).delete(BUCKET, &long_key(KEY_BYTES)).await {
                Ok(_) => deletes += 1,
                Err(error) if error.status() == Some(507) => return Ok(()),
                Err(error) => bail!(error),
            }
        }
    })
    .await;
    assert!(deletes >= 50, "there was room for only {deletes} deletes");

    for _ in 0..3 {
        let leader = cluster.leader().await;
        cluster.kill(&[leader]);
        fill_every_disk();
        values.check(&cluster.client()).await;
        cluster.kill(&cluster.running());
        fill_every_disk();
        (0..3).for_each(|id| shim.start_server(&mut cluster, id));
        for id in cluster.all() {
            values.check(&cluster.client_of(&[id])).await;
        }
        cluster.serving().await;
    }

    (0..3).for_each(|id| shim.set_other_files(id, 0));
    for id in cluster.all() {
        let has_room = |status: &Status| {
            status.refusing.is_none() && status.nodes.iter().all(|node| !node.full)
        };
        cluster.until(id, "room", has_room).await;
    }
    values.write_more(&cluster.client(), [KIB; 10]).await;
    values.check(&cluster.client()).await;
}

/// Waits until a server says what it is waiting for: in its health, its status and its log.
async fn says_why(cluster: &mut Cluster, id: usize, reason: &str) {
    let has_reason =
        |status: &Status| status.problem.as_ref().is_some_and(|it| it.contains(reason));
    cluster.until(id, "its reason", has_reason).await;
    eventually("its health to give the reason", async || {
        let health = format!("{:?}", cluster.at(id).health().await);
        ensure!(health.contains(reason), "{health}");
        Ok(())
    })
    .await;
    cluster.printed(&[id], reason).await;
    let is_known = |status: &Status| status.nodes[id].waits_for_room.is_some();
    cluster.until(cluster.all_but(&[id])[0], "the others to know", is_known).await;
}

/// A cluster with an index of a few MiB, whose server 2 has been wiped and not started again.
async fn with_one_wiped() -> (Cluster, Shim, Values) {
    let (mut cluster, shim) = Shim::small_disks(3, DISK_BYTES).await;
    let mut values = Values::write(&cluster.client(), [KIB; 10]).await;
    values.overwrite(&cluster.client(), (0..3000).map(|_| (long_key(KEY_BYTES), 0))).await;
    // While the others keep their logs for it, it would need no snapshot.
    cluster.settled().await;
    eventually("the archives to go", async || {
        let archive = |id| files::under(&cluster.data_dir(id).join("archive"));
        ensure!(cluster.all().into_iter().flat_map(archive).next().is_none(), "one is left");
        Ok(())
    })
    .await;
    cluster.kill(&[2]);
    cluster.wipe(&[2]);
    (cluster, shim, values)
}

async fn is_relied_on(mut cluster: Cluster, values: Values) {
    cluster.recovered().await;
    cluster.depend_on(&[2]);
    values.check(&cluster.client_of(&[2])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_server_with_too_little_room_for_a_snapshot_waits_and_says_why() {
    let (mut cluster, shim, values) = with_one_wiped().await;
    shim.leave_free(2, 2 * MIB);
    shim.start_server(&mut cluster, 2);
    says_why(&mut cluster, 2, "waits for room for a snapshot").await;
    shim.set_other_files(2, 0);
    is_relied_on(cluster, values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_server_on_a_full_disk_waits_and_says_why() {
    let (mut cluster, shim, values) = with_one_wiped().await;
    shim.leave_free(2, 0);
    shim.start_server(&mut cluster, 2);
    says_why(&mut cluster, 2, "waits for room to start").await;
    shim.set_other_files(2, 0);
    is_relied_on(cluster, values).await;
}

/// Here the file system claims to have room, so the voter begins to copy the snapshot.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_fills_during_a_snapshot_waits_and_says_why() {
    let (mut cluster, shim, values) = with_one_wiped().await;
    // The tables' names begin with zeros, and the manifest's does not.
    shim.fill(2, "index/0");
    shim.start_server(&mut cluster, 2);
    says_why(&mut cluster, 2, "waits for room for a snapshot").await;
    shim.make_room(2);
    is_relied_on(cluster, values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_leaders_log_stays_bounded_while_a_majority_cannot_write() {
    // A leader stops at 512 KiB uncommitted. It stops sooner if it must stand again for a follower that
    // the load has starved, since no election ends on these disks. Such a round shows nothing.
    let mut sizes = Vec::new();
    while sizes.last().is_none_or(|&log_bytes| log_bytes <= MIB as u64 / 4) {
        assert!(sizes.len() < 5, "only {sizes:?} bytes reached the log");
        sizes.push(flood_a_stalled_majority().await);
    }
}

/// Returns the size that the leader's log has reached.
async fn flood_a_stalled_majority() -> u64 {
    const WAITING: usize = 512;
    allow_open_files(4 * WAITING);
    let mut cluster = Cluster::new(3).await;
    let (shim, values) = (Shim::new(&cluster).await, Values::write(&cluster.client(), [0]).await);
    cluster.kill(&cluster.all());
    // With a short timeout, each client soon sends another request, and so adds another record.
    // The other servers keep theirs, since a busy machine may answer nothing so quickly.
    cluster.tune(&[0], &[("request_timeout_ms", 100)]);
    shim.start_stallable(&mut cluster, &[0, 1, 2]);
    let leader = cluster.leader().await;
    let stall = shim.stall(&cluster.all_but(&[leader]), RAFT_LOG);

    let (server, key) = (cluster.at(0), long_key(KEY_BYTES));
    let delete = async |_| _ = server.delete(BUCKET, &key).await;
    stream::iter(0..40 * MIB / KEY_BYTES).for_each_concurrent(WAITING, delete).await;
    // The log in memory has the same entries, so this bounds it too.
    let log_bytes = files::allocated_bytes(&cluster.data_dir(leader).join(RAFT_LOG));
    assert!(log_bytes < 4 * MIB as u64, "the log has {log_bytes} bytes");

    drop(stall);
    let client = cluster.client_of(&[1, 2]);
    client.delete(BUCKET, &key).await.unwrap();
    values.check(&client).await;
    log_bytes
}
