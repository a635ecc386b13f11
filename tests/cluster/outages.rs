//! Servers that are killed or paused, and come back with their disks.

use std::time::Duration;

use futures::future::join_all;
use futures::{TryStreamExt, stream};
use shardwright_client::{ListOptions, LogQuery, Status};

use crate::harness::monitoring::watch;
use crate::harness::{BUCKET, Cluster, KIB, Load, MIB, UNCACHED, Values, eventually};

const SIZES: [usize; 8] = [0, 1, 13, 4 * KIB, 64 * KIB, 100_003, 500_000, 4 * MIB + 1];

#[tokio::test]
async fn values_written_with_twelve_down_outlive_twelve_of_their_thirteen_holders() {
    let mut cluster = Cluster::uncached(25).await;
    let away = cluster.leader_and_others(12).await;
    cluster.kill(&away);
    let values = Values::write(&cluster.client(), SIZES.repeat(3)).await;

    // The large values went by fan-out, so their holders coded their own shares. Those must be
    // valid.
    let mut fanned_out = 0;
    for id in cluster.running() {
        let metrics = watch(&cluster, id, "metrics").await;
        let count =
            metrics.lines().find_map(|line| line.strip_prefix("shardwright_fan_out_packs_total "));
        fanned_out += count.unwrap().parse::<u32>().unwrap();
    }
    assert!(fanned_out > 0);

    let holders = cluster.leader_and_others(12).await;
    cluster.kill(&holders);
    cluster.start(&away);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn with_thirteen_down_nothing_is_answered_until_one_returns() {
    let mut cluster = Cluster::new(25).await;
    let values = Values::write(&cluster.client(), SIZES).await;
    let key = values.keys().next().unwrap();
    // The leader is left running, since it is the likeliest to answer when it should not.
    let spared = cluster.leader_and_others(12).await;
    let doomed = cluster.all_but(&spared);
    cluster.kill(&doomed);

    let ask = async |id| {
        let (server, everything) = (cluster.at(id), ListOptions::default());
        let errors = tokio::join!(
            async { server.get(BUCKET, key).await.unwrap_err() },
            async { server.head(BUCKET, key).await.unwrap_err() },
            async { server.get(BUCKET, "never-written").await.unwrap_err() },
            async { server.list(BUCKET, &everything).await.unwrap_err() },
            async { server.read_log(LogQuery::from(1)).await.unwrap_err() },
            async { server.put(BUCKET, "new", "value").await.unwrap_err() },
            async { server.delete(BUCKET, "new").await.unwrap_err() },
            async { server.append("value").await.unwrap_err() },
            async { server.health().await.unwrap_err() },
        );
        for error in <[_; 9]>::from(errors) {
            assert!(error.to_string().contains("503"), "server {id} said: {error}");
        }
    };
    join_all(spared.iter().copied().map(ask)).await;
    // A server that is slow for a moment counts as down too.
    let complains = |status: &Status| {
        status.problem.as_ref().is_some_and(|it| it.contains("no majority: 12 of 25"))
    };
    cluster.until(spared[0], "a complaint", complains).await;

    cluster.start(&doomed[..1]);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_paused_leader_that_has_been_deposed_serves_nothing_stale() {
    let mut cluster = Cluster::new(25).await;
    for round in 0..3 {
        let (old, new) = (format!("old {round}"), format!("new {round}"));
        let leader = cluster.leader().await;
        let (server, others) = (cluster.at(leader), cluster.all_but(&[leader]));
        cluster.client().put(BUCKET, "key", old.clone()).await.unwrap();
        assert_eq!(server.get(BUCKET, "key").await.unwrap().unwrap().bytes, old);

        cluster.pause(&[leader]);
        let written = cluster.client().put(BUCKET, "key", new.clone()).await.unwrap();
        // The server wakes to requests that are waiting already, and can reach no peer. A HEAD
        // needs no fragments, so only the read index keeps the server from answering it.
        cluster.pause(&others);
        let heads = join_all((0..16).map(|_| server.head(BUCKET, "key")));
        let (heads, get, ()) = tokio::join!(heads, server.get(BUCKET, "key"), async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            cluster.resume(&[leader]);
            tokio::time::sleep(Duration::from_secs(1)).await;
            cluster.resume(&others);
        });
        for head in heads.into_iter().flatten() {
            assert_eq!(head.unwrap().position, written.position);
        }
        if let Ok(object) = get {
            assert_eq!(object.unwrap().bytes, new);
        }
        let read = eventually("an answer", async || Ok(server.get(BUCKET, "key").await?)).await;
        assert_eq!(read.unwrap().bytes, new);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_lost_when_all_twenty_five_are_killed_under_load() {
    let mut cluster = Cluster::new(25).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    let mut load = Load::start(&cluster).await;
    for _ in 0..2 {
        cluster.kill(&cluster.all());
        cluster.start(&cluster.all());
        load.advance(300).await;
    }
    values.merge(load.finish().await);
    values.check(&cluster.client()).await;
    let status = cluster.settled().await;
    assert!(status.nodes.iter().all(|node| node.incarnation == 1), "a crash is not a lost disk");
}

async fn survives_a_minority_failing_and_then_a_restart(servers: usize) {
    let mut cluster = Cluster::uncached(servers).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    let doomed = cluster.leader_and_others(servers / 2).await;
    cluster.kill(&doomed);
    values.write_more(&cluster.client(), SIZES).await;
    values.check(&cluster.client()).await;

    cluster.kill(&cluster.running());
    cluster.start(&cluster.all());
    cluster.settled().await;
    cluster.depend_on(&doomed);
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn one_server_is_a_cluster() {
    survives_a_minority_failing_and_then_a_restart(1).await;
}

#[tokio::test]
async fn three_servers_survive_one_failure() {
    survives_a_minority_failing_and_then_a_restart(3).await;
}

#[tokio::test]
async fn eleven_servers_survive_five_failures() {
    survives_a_minority_failing_and_then_a_restart(11).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_far_behind_catch_up_by_snapshot_while_writes_go_on() {
    let short_log = [
        ("log_keep_bytes", 32 * KIB),
        ("log_keep_ms", 0),
        ("checkpoint_bytes", 8 * KIB),
        ("snapshot_page_bytes", KIB),
    ];
    let mut cluster = Cluster::tuned(5, &[&short_log[..], &UNCACHED].concat()).await;
    let mut deleted = Values::write(&cluster.client(), SIZES).await;
    let mut load = Load::start(&cluster).await;
    // One server is killed. The other is only paused, and keeps its old state in memory.
    let behind = cluster.leader_and_others(2).await;
    cluster.kill(&behind[..1]);
    cluster.pause(&behind[1..]);
    deleted.delete_all(&cluster.client()).await;
    let mut values = Values::write(&cluster.client(), [KIB; 3000]).await;

    cluster.start(&behind[..1]);
    cluster.resume(&behind[1..]);
    cluster.recovered().await;
    load.advance(200).await;
    values.merge(load.finish().await);
    values.merge(deleted);
    let status = cluster.settled().await;
    let everything = LogQuery { limit: Some(usize::MAX), ..LogQuery::from(1) };
    let log = cluster.at(cluster.all_but(&behind)[0]).read_log(everything).await.unwrap();
    for &id in &behind {
        assert!(cluster.at(id).read_log(everything).await.unwrap()[..log.len()] == log);
        values.check(&cluster.at(id)).await;
    }

    cluster.depend_on(&behind);
    cluster.serving().await;
    for id in behind {
        assert!(cluster.log(id).contains("installed a snapshot"), "server {id} needed none");
        assert_eq!(status.nodes[id].incarnation, 1);
        // The majority is bare, so a server that is slow for a second has requests refused. All the
        // reads then begin again, since this server must answer every one of them in a row.
        let (server, values) = (&cluster.at(id), &values);
        eventually("every read to be answered", async || {
            assert!(server.read_log(everything).await?[..log.len()] == log);
            let keys = stream::iter(values.keys().map(Ok));
            Ok(keys.try_for_each_concurrent(32, |key| values.read(server, key)).await?)
        })
        .await;
    }
}

#[tokio::test]
async fn a_server_that_hears_no_majority_refuses_requests_instead_of_keeping_them() {
    // No request can end by its timeout while this test runs.
    let mut cluster = Cluster::tuned(5, &[("request_timeout_ms", 3_600_000)]).await;
    let values = Values::write(&cluster.client(), [KIB, MIB]).await;
    let minority = cluster.leader_and_others(2).await;
    let silent = cluster.all_but(&minority);
    cluster.pause(&silent);

    // The first requests are already waiting when their server notices. The second come afterwards.
    for _ in 0..2 {
        let ask = async |&id: &usize| {
            let server = cluster.at(id);
            let errors = tokio::join!(
                async { server.get(BUCKET, "never-written").await.unwrap_err() },
                async { server.put(BUCKET, "new", vec![1; 100 * KIB]).await.unwrap_err() },
            );
            for error in [errors.0, errors.1, server.health().await.unwrap_err()] {
                assert!(error.to_string().contains("no majority"), "server {id} said: {error}");
            }
        };
        let refusals = join_all(minority.iter().map(ask));
        tokio::time::timeout(Duration::from_secs(60), refusals).await.expect("requests hang");
    }

    cluster.resume(&silent[..1]);
    cluster.serving().await;
    values.check(&cluster.client_of(&minority)).await;
}
