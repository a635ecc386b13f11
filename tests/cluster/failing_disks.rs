//! Disks that return errors: a sync that fails, and no space where the server expected some.

use std::time::Duration;

use anyhow::Context;
use shardwright_client::{NodeState, Status};
use tokio::time::sleep;

use crate::harness::{
    BUCKET, KIB, Load, MIB, Shim, Value, Values, eventually, files, long_key, refusal,
};

const SIZES: [usize; 4] = [1, 4 * KIB, 500_000, 4 * MIB + 1];
const FREQUENT_CHECKPOINTS: [(&str, usize); 1] = [("checkpoint_bytes", 4 * KIB)];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_failed_sync_stops_a_server_and_the_others_go_on() {
    for part in ["shares", "raft", "index"] {
        let (mut cluster, shim) = Shim::cluster(3, &FREQUENT_CHECKPOINTS).await;
        let mut load = Load::start(&cluster).await;
        let victim = cluster.leader().await;
        shim.fail_one_sync(victim, part);
        assert_eq!(cluster.exit(victim).await.code(), Some(1), "after a sync of {part}");
        let log = cluster.log(victim);
        // Its other threads run until the exit, and may log something after the reason.
        let reason = log.lines().rfind(|line| line.starts_with("error: "));
        assert!(reason.is_some_and(|it| it.contains("Input/output error")), "{log}");
        load.advance(100).await;

        cluster.start(&[victim]);
        cluster.recovered().await;
        cluster.depend_on(&[victim]);
        load.advance(100).await;
        load.finish().await.check(&cluster.client()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn writes_go_on_while_every_disk_is_slow_to_free_blocks() {
    for part in ["raft", "shares"] {
        // These limits are so small that the Raft log and the share store soon have files to
        // remove.
        let tuning = [
            ("log_memory_bytes", 64 * KIB),
            ("checkpoint_bytes", 16 * KIB),
            ("segment_bytes", 256 * KIB),
            ("compaction_idle_ms", 3_600_000),
        ];
        let (cluster, shim) = Shim::cluster(3, &tuning).await;
        let client = cluster.client();
        let overwrite = async |round: usize| {
            let value = vec![round as u8; 10 * KIB + round * 7919 % (40 * KIB)];
            client.put(BUCKET, &"k".repeat(1000), value).await.unwrap();
        };
        cluster.all().into_iter().for_each(|id| shim.hold_frees(id, part));
        let mut rounds = 0..20_000;
        while !cluster.all().into_iter().all(|id| shim.is_holding_a_free(id)) {
            overwrite(rounds.next().expect("no file is ever freed")).await;
        }
        for round in 0..300 {
            overwrite(round).await;
        }
    }
}

#[tokio::test]
async fn a_write_whose_sync_fails_is_not_acknowledged() {
    for part in ["shares", "raft"] {
        let (mut cluster, shim) = Shim::cluster(1, &[]).await;
        let values = Values::write(&cluster.client(), SIZES).await;
        cluster.settled().await;
        shim.fail_one_sync(0, part);
        let outcome = cluster.at(0).put(BUCKET, "key", "value").await;
        assert!(outcome.unwrap_err().is_transient());
        assert_eq!(cluster.exit(0).await.code(), Some(1));
        cluster.start(&[0]);
        values.check(&cluster.client()).await;
    }
}

#[tokio::test]
async fn a_share_whose_sync_failed_is_not_believed_after_a_kill() {
    let (mut cluster, shim) = Shim::cluster(3, &[]).await;
    shim.lose_one_write(0, "shares");
    let values = Values::write(&cluster.client_of(&[1]), [100 * KIB]).await;
    assert_eq!(cluster.exit(0).await.code(), None);
    shim.start_server(&mut cluster, 0);
    cluster.settled().await;

    cluster.kill(&cluster.all());
    shim.cut_power(0);
    cluster.start(&[0, 1]);
    values.check(&cluster.client()).await;
}

/// Every server's write is torn, and the first sector of each holds shares that were acknowledged.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn torn_direct_appends_lose_no_acknowledged_value() {
    for servers in [3, 1] {
        let tuning = [("direct_bytes_per_s", 1), ("segment_bytes", 4 * MIB)];
        let (mut cluster, shim) = Shim::cluster(servers, &tuning).await;
        let mut values = Values::default();
        for size in [1, 3000, 70 * KIB, 900 * KIB].repeat(2) {
            values.write_more(&cluster.client(), [1, 5000, 300 * KIB, 777]).await;
            cluster.all().into_iter().for_each(|id| shim.tear_direct_write(id));
            let (client, mut doomed) = (cluster.client(), Values::default());
            let write = async {
                loop {
                    let (key, value) = (long_key(16), Value::fresh(size));
                    doomed.doubtful(&key, Some(value));
                    if client.put(BUCKET, &key, value.bytes()).await.is_ok() {
                        doomed.acknowledged(&key, Some(value));
                    }
                }
            };
            // A server that has died is needed again, for a write to reach those that have not.
            let restart = async {
                let mut armed = cluster.all();
                while !armed.is_empty() {
                    let first_torn = async || {
                        armed.iter().position(|&id| shim.has_torn(id)).context("none has died")
                    };
                    let id = armed.remove(eventually("a torn write", first_torn).await);
                    assert_eq!(cluster.exit(id).await.code(), None);
                    shim.start_server(&mut cluster, id);
                }
            };
            tokio::select! {
                () = write => {}
                () = restart => {}
            }
            cluster.recovered().await;
            values.merge(doomed);
            values.check(&cluster.client()).await;
        }
    }
}

#[tokio::test]
async fn a_commit_whose_sync_failed_is_not_built_on_after_a_kill() {
    let (mut cluster, shim) = Shim::cluster(1, &[]).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    shim.lose_one_write(0, "raft");
    cluster.at(0).put(BUCKET, "key", "value").await.unwrap_err();
    assert_eq!(cluster.exit(0).await.code(), None);
    shim.start_server(&mut cluster, 0);
    values.write_more(&cluster.client(), SIZES).await;

    cluster.kill(&[0]);
    shim.cut_power(0);
    cluster.start(&[0]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn with_no_space_for_shares_values_are_refused_while_reads_and_deletes_go_on() {
    let (mut cluster, shim) = Shim::cluster(5, &[]).await;
    let client = cluster.client();
    let mut kept = Values::write(&client, SIZES).await;
    let mut deleted = Values::write(&client, SIZES).await;
    (0..5).for_each(|id| shim.fill(id, "shares"));
    for id in cluster.all() {
        let (server, value) = (cluster.at(id), Value::fresh(100 * KIB).bytes());
        assert_eq!(refusal(server.put(BUCKET, "refused", value.clone()).await), 507);
        assert_eq!(refusal(server.append(value).await), 507);
    }
    kept.acknowledged("refused", None);
    deleted.delete_all(&client).await;
    kept.merge(deleted);
    kept.check(&client).await;

    (0..5).for_each(|id| shim.make_room(id));
    eventually("room", async || Ok(client.put(BUCKET, "accepted", "value").await?)).await;
    cluster.until(0, "room", |status| status.nodes.iter().all(|node| !node.full)).await;
    kept.write_more(&client, SIZES).await;
    cluster.kill(&cluster.all());
    cluster.start(&[0, 1, 2]);
    kept.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_minority_with_no_space_at_all_holds_nobody_up_and_catches_up_later() {
    let (mut cluster, shim) = Shim::cluster(5, &FREQUENT_CHECKPOINTS).await;
    let mut load = Load::start(&cluster).await;
    let full = cluster.leader_and_others(2).await;
    full.iter().for_each(|&id| shim.fill(id, ""));
    // These writes use up the space that the full servers' Raft logs had preallocated.
    let mut values = Values::write(&cluster.client(), [KIB; 4000]).await;
    load.advance(200).await;
    // A leader that cannot write its log applies nothing, so no server could rejoin while it leads.
    let is_replaced = |status: &Status| status.leader.is_some_and(|id| !full.contains(&id.into()));
    cluster.until(cluster.all_but(&full)[0], "a leader with room", is_replaced).await;

    full.iter().for_each(|&id| shim.make_room(id));
    load.advance(200).await;
    values.merge(load.finish().await);
    let status = cluster.settled().await;
    assert!(full.iter().all(|&id| status.nodes[id].repaired_bytes > 0), "they were never full");
    cluster.depend_on(&full);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn disks_that_fill_up_recover_though_no_file_of_shares_dies_whole() {
    let (mut cluster, _) = Shim::small_disks(3, 64 * MIB).await;
    let (client, mut values) = (cluster.client(), Values::default());
    let mut written = 0;
    let error = loop {
        let (key, value) = (written.to_string(), Value::fresh(MIB));
        match client.put(BUCKET, &key, value.bytes()).await {
            Ok(_) => values.acknowledged(&key, Some(value)),
            Err(error) => break error,
        }
        written += 1;
        assert!(written < 2 * 64, "they never fill up");
    };
    assert_eq!(error.status(), Some(507));
    assert!(written >= 48, "full after {written} MiB");
    values.check(&client).await;

    for key in (0..written).step_by(2).map(|number| number.to_string()) {
        client.delete(BUCKET, &key).await.unwrap();
        values.acknowledged(&key, None);
    }
    cluster.settled().await;
    eventually("room", async || Ok(client.put(BUCKET, "accepted", "value").await?)).await;
    values.write_more(&client, [MIB; 8]).await;
    values.check(&client).await;
}

/// Restarts a voter with the largest file in `part` of its directory unreadable.
async fn assert_rejoins_with_a_bad_sector_in(part: &str) {
    let (mut cluster, shim) = Shim::cluster(3, &FREQUENT_CHECKPOINTS).await;
    let values = Values::write(&cluster.client(), [KIB; 100]).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    let bad =
        files::under(&cluster.data_dir(0).join(part)).into_iter().max_by_key(|it| files::len(it));
    shim.fail_file(0, &bad.unwrap());
    shim.start_server(&mut cluster, 0);
    let has_rejoined =
        |status: &Status| status.nodes[0].incarnation > 1 && status.nodes[0].state == NodeState::Up;
    cluster.until(1, "the server to rejoin", has_rejoined).await;
    cluster.depend_on(&[0]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_server_whose_index_has_a_bad_sector_rejoins() {
    assert_rejoins_with_a_bad_sector_in("index").await;
}

#[tokio::test]
async fn a_server_whose_raft_log_has_a_bad_sector_rejoins() {
    assert_rejoins_with_a_bad_sector_in("raft").await;
}

#[tokio::test]
async fn voters_that_all_cannot_read_their_indexes_wait_until_they_can() {
    let (mut cluster, shim) = Shim::cluster(3, &FREQUENT_CHECKPOINTS).await;
    let values = Values::write(&cluster.client(), [KIB; 100]).await;
    cluster.kill(&cluster.all());
    for id in cluster.all() {
        shim.fail_reads(id, "index");
        shim.start_server(&mut cluster, id);
    }
    // They ask to rejoin after 5 s.
    sleep(Duration::from_secs(7)).await;
    cluster.all().into_iter().for_each(|id| shim.restore_reads(id));
    cluster.recovered().await;
    values.check(&cluster.client()).await;
}
