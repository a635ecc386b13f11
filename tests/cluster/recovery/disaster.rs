//! `cluster recover`: more than F voters' disks are lost, and the cluster goes on from what is left.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::ensure;
use shardwright_client::{ClusterFile, Error, LogOp, LogQuery, NodeStatus, Refusal, Status};

use super::{SIZES, write_in_turn};
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Site, UNCACHED, Up, Value, Values, eventually, fails, files,
    shardwright, succeeds,
};

pub(super) fn recover(cluster: &Cluster, options: &str) -> Command {
    let mut command = shardwright(&format!("cluster recover {options}"));
    command.arg("--dir").arg(cluster.site.dir());
    command
}

/// `cluster recover --config`, as it is run on one voter's host.
fn recover_on_host(cluster: &Cluster, id: usize, options: &str) -> Command {
    cluster.command(&format!("cluster recover {options}"), id)
}

fn voters_files(cluster: &Cluster) -> Vec<(PathBuf, Vec<u8>)> {
    let of_voter = |id| {
        let config = (cluster.config(id).into(), fs::read(cluster.config(id)).unwrap());
        files::contents(cluster.data_dir(id)).into_iter().chain([config])
    };
    cluster.set(0).into_iter().flat_map(of_voter).collect()
}

/// The bytes of the files in one of a server's directories.
fn bytes_in(cluster: &Cluster, id: usize, name: &str) -> Vec<Vec<u8>> {
    let contents = files::contents(&cluster.data_dir(id).join(name));
    assert!(!contents.is_empty(), "server {id} has no {name}");
    contents.into_iter().map(|(_, bytes)| bytes).collect()
}

/// Two sets with no caches, whose voters hold no values.
pub(super) async fn with_dedicated_voters(set_size: usize) -> (Cluster, Values) {
    let mut cluster = Cluster::formatted_sets(2, set_size).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    cluster.client().drain_set(0).await.unwrap();
    let values = Values::write(&cluster.client(), SIZES.repeat(8)).await;
    let is_drained = |status: &Status| status.sets.first().is_some_and(|set| set.live_bytes == 0);
    cluster.until(0, "set 0 to hold nothing", is_drained).await;
    cluster.settled().await;
    (cluster, values)
}

/// Waits until a server of any set has left its first incarnation.
async fn rejoined(cluster: &mut Cluster, id: usize) {
    let is_new = |node: &NodeStatus| node.id == id as u16 && node.incarnation > 1;
    cluster.until(id, "a new incarnation", |status| status.nodes.iter().any(is_new)).await;
}

#[track_caller]
fn assert_gone<T: std::fmt::Debug>(answer: Result<T, Error>, resume_at: Option<u64>) {
    match answer {
        Err(Error::Refused(Refusal { status: 410, oldest, .. })) => assert_eq!(oldest, resume_at),
        other => panic!("a lost position was answered with {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_voter_of_twenty_five_brings_back_the_values_of_another_set() {
    let (mut cluster, mut values) = with_dedicated_voters(25).await;
    let (voters, survivor) = (cluster.set(0), 17);
    let lost: Vec<_> = voters.iter().copied().filter(|&id| id != survivor).collect();
    cluster.kill(&voters);
    lost.iter().for_each(|&id| cluster.back_up(id));
    cluster.wipe(&lost);

    let before = voters_files(&cluster);
    let preview = succeeds(&mut recover(&cluster, "")).await;
    assert!(
        preview.contains("go on from server 17") && preview.contains("may be lost"),
        "{preview}"
    );
    assert!(before == voters_files(&cluster), "something was changed without --yes");
    succeeds(&mut recover(&cluster, "--yes")).await;
    let recovered = voters_files(&cluster);
    assert!(succeeds(&mut recover(&cluster, "--yes")).await.contains("nothing to recover"));
    assert!(recovered == voters_files(&cluster), "a second run changed something");

    // The second set has been running all along.
    cluster.start(&voters);
    cluster.serving().await;
    for id in cluster.set(1) {
        rejoined(&mut cluster, id).await;
    }
    cluster.settled().await;
    values.check(&cluster.client()).await;
    values.write_more(&cluster.client(), SIZES).await;

    // Twelve of the old disks are put back in place of new ones, which is as many as the set can
    // lose.
    let returning = &lost[..12];
    cluster.kill(returning);
    returning.iter().for_each(|&id| cluster.restore(id));
    let old_index = bytes_in(&cluster, returning[0], "index");
    cluster.start(returning);
    values.write_more(&cluster.client(), SIZES).await;
    for &id in returning {
        cluster.rejoined(id, 3).await;
    }
    cluster.settled().await;
    assert!(old_index == bytes_in(&cluster, returning[0], "index.generation-0"));
    cluster.kill(&[&lost[13..], &[survivor]].concat());
    values.write_more(&cluster.client(), SIZES).await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_set_that_followed_the_lost_history_goes_on_and_no_position_is_given_out_twice() {
    let (mut cluster, mut values) = with_dedicated_voters(3).await;
    // The value is large, since a few small dead shares may stay on disk and be found at the next
    // start.
    cluster.client().put(BUCKET, "deleted", Value::fresh(24 * MIB).bytes()).await.unwrap();
    let kept = cluster.client().append("kept").await.unwrap();
    cluster.settled().await;
    cluster.kill(&[0]);

    // The lost history has writes, a delete, new sessions, a rejoin and a whole new set.
    let mut lost_values = Values::default();
    cluster.kill(&[4]);
    cluster.wipe(&[4]);
    cluster.start(&[4]);
    rejoined(&mut cluster, 4).await;
    let third_set = cluster.add_set().await;
    cluster.start(&third_set);
    cluster.recovered().await;
    write_in_turn(&cluster, 3, &mut lost_values, 20).await;
    write_in_turn(&cluster, 6, &mut lost_values, 20).await;
    cluster.client().delete(BUCKET, "deleted").await.unwrap();
    let last_lost = cluster.client().append("lost").await.unwrap();
    cluster.settled().await;
    cluster.kill(&cluster.running());
    cluster.wipe(&[1, 2]);

    succeeds(&mut recover(&cluster, "--yes")).await;
    cluster.start(&cluster.all());
    cluster.serving().await;
    let client = cluster.client();
    values.check(&client).await;
    assert!(client.get(BUCKET, lost_values.keys().next().unwrap()).await.unwrap().is_none());
    let new = client.append("new").await.unwrap();
    assert!(new > last_lost, "position {new} may have been given out before");

    // The deleted key is back, and its shares are not.
    let lost = succeeds(shardwright("lost --cluster").arg(cluster.site.dir())).await;
    assert!(lost.contains("test/deleted\n") && lost.matches("test/").count() == 1, "{lost}");
    assert!(cluster.at(0).get(BUCKET, "deleted").await.is_err_and(|error| error.is_transient()));
    client.delete(BUCKET, "deleted").await.unwrap();
    for id in cluster.all() {
        write_in_turn(&cluster, id, &mut values, 20).await;
    }
    cluster.settled().await;
    values.check(&client).await;

    // A reader that was behind is shown the recovery, and one that has read lost lines is refused.
    let lines = client.read_log(LogQuery::from(kept)).await.unwrap();
    let shown: Vec<_> = lines[..3].iter().map(|it| (it.position, it.op, it.lost_from)).collect();
    let recovery = (new - 1, LogOp::Recover, Some(kept + 1));
    assert_eq!(shown, [(kept, LogOp::Append, None), recovery, (new, LogOp::Append, None)]);
    for appends_only in [false, true] {
        let query = LogQuery { appends_only, ..LogQuery::from(last_lost + 1) };
        assert_gone(client.read_log(query).await, Some(new - 1));
    }
    assert_gone(client.value_at(last_lost).await, None);
    assert_eq!(client.value_at(kept).await.unwrap(), "kept");

    client.trim(last_lost).await.unwrap();
    cluster.settled().await;
    assert_gone(client.read_log(LogQuery::from(1)).await, Some(new - 1));
    assert_eq!(client.read_log(LogQuery::from(new - 1)).await.unwrap()[0].op, LogOp::Recover);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shares_that_outlived_their_raft_logs_are_used_and_the_longest_log_is_kept() {
    let mut cluster = Cluster::uncached(5).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    values.write_more(&cluster.client(), SIZES).await;
    cluster.settled().await;
    cluster.kill(&cluster.running());
    cluster.wipe(&[1]);
    for id in [2, 3] {
        files::remove(cluster.data_dir(id).join("raft"));
        files::remove(cluster.data_dir(id).join("index"));
    }

    let shorter_log = bytes_in(&cluster, 0, "raft");
    let output = succeeds(&mut recover(&cluster, "--yes")).await;
    assert!(output.contains("anew from server 4"), "{output}");
    cluster.start(&cluster.all());
    cluster.settled().await;
    cluster.kill(&[2, 4]);
    values.write_more(&cluster.client(), SIZES).await;
    values.check(&cluster.client()).await;
    assert!(shorter_log == bytes_in(&cluster, 0, "raft.generation-0"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_mixture_of_a_voters_old_and_new_files_halts_a_recovered_cluster() {
    let mut cluster =
        Cluster::tuned(3, &[("checkpoint_bytes", KIB), ("silence_limit_ms", 1000)]).await;
    let survivor = cluster.leader().await;
    let lost = cluster.all_but(&[survivor]);
    let found = lost[0];
    cluster.settled().await;
    // The lost history has an election, and checkpoints after that.
    cluster.kill(&[survivor]);
    write_in_turn(&cluster, found, &mut Values::default(), 100).await;
    cluster.kill(&lost);
    let old = cluster.site.path("found");
    files::copy(cluster.data_dir(found), &old);
    cluster.wipe(&lost);
    succeeds(&mut recover(&cluster, "--yes")).await;
    cluster.start(&cluster.all());
    let mut values = Values::write(&cluster.client(), SIZES).await;

    let mixtures: [&[&str]; 4] = [&["index"], &["raft"], &["raft", "index"], &["identity", "raft"]];
    for (parts, incarnation) in mixtures.into_iter().zip(3..) {
        cluster.settled().await;
        cluster.kill(&[found]);
        for part in parts {
            files::remove(cluster.data_dir(found).join(part));
            files::copy(&old.join(part), &cluster.data_dir(found).join(part));
        }
        cluster.start(&[found]);
        cluster.rejoined(found, incarnation).await;
        cluster.settled().await;
        values.write_more(&cluster.client(), SIZES).await;
    }
    values.check(&cluster.client()).await;
    let old_index: Vec<_> =
        files::contents(&old.join("index")).into_iter().map(|it| it.1).collect();
    assert!(old_index == bytes_in(&cluster, found, "index.generation-0"));
}

/// These are the runbook's steps for real machines. No configuration file names the new generation
/// here, so only the servers' own messages keep the old voters out.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_of_old_voters_is_fenced_by_the_servers_that_it_meets() {
    let (mut cluster, mut values) = with_dedicated_voters(5).await;
    let configs: Vec<_> =
        cluster.all().iter().map(|&id| fs::read(cluster.config(id)).unwrap()).collect();
    assert!(fails(&mut recover_on_host(&cluster, 4, "")).await.contains("server 4 is running"));
    let (voters, old) = (cluster.set(0), [0, 1, 2]);
    cluster.kill(&voters);
    old.iter().for_each(|&id| cluster.back_up(id));
    cluster.wipe(&old);

    let mut compare = recover(&cluster, "--yes");
    compare.arg("--reports");
    for id in [0, 3, 4] {
        let path = cluster.site.path(&format!("report-{id}.json"));
        fs::write(&path, succeeds(&mut recover_on_host(&cluster, id, "")).await).unwrap();
        compare.arg(path);
    }
    assert!(succeeds(&mut compare).await.contains("No report from: 1, 2"));
    let plan_path = cluster.site.path("recovery.json");
    let plan = fs::read(&plan_path).unwrap();
    succeeds(&mut compare).await;
    assert_eq!(plan, fs::read(&plan_path).unwrap(), "the same reports gave a second plan");
    for (id, config) in configs.iter().enumerate() {
        fs::write(cluster.config(id), config).unwrap();
    }
    let apply = async |cluster: &Cluster, id, options| {
        succeeds(recover_on_host(cluster, id, options).arg("--plan").arg(&plan_path)).await
    };
    let before = voters_files(&cluster);
    for id in [3, 4] {
        apply(&cluster, id, "").await;
    }
    assert!(before == voters_files(&cluster), "something was changed without --yes");
    for id in [0, 3, 4] {
        apply(&cluster, id, "--yes").await;
    }
    assert!(apply(&cluster, 0, "--yes").await.contains("already"));

    // Servers 1 and 2 never got the plan, and rejoin.
    cluster.start(&voters);
    for id in cluster.all() {
        rejoined(&mut cluster, id).await;
    }
    cluster.settled().await;
    values.write_more(&cluster.client(), SIZES).await;
    let key = values.keys().next().unwrap().to_owned();
    values.overwrite(&cluster.client(), [(key.clone(), KIB)].into_iter()).await;
    cluster.settled().await;

    // A majority of the old voters comes back, and the second set finds no others.
    cluster.kill(&voters);
    let set_aside = |cluster: &Cluster, id: usize| cluster.site.path(&format!("new-{id}"));
    for id in old {
        files::copy(cluster.data_dir(id), &set_aside(&cluster, id));
        cluster.restore(id);
    }
    cluster.start(&old);
    for id in old {
        let is_fenced = |status: &Status| {
            status
                .problem
                .as_ref()
                .is_some_and(|it| it.contains("before the cluster was recovered"))
        };
        cluster.until(id, "the old voter to be fenced", is_fenced).await;
    }
    cluster.start(&[3, 4]);
    for id in [0, 3, 5] {
        let answer = cluster.at(id).get(BUCKET, &key).await;
        assert!(answer.is_err_and(|error| error.is_transient()), "server {id} has answered");
    }

    // One disk of the new generation makes a majority again, and the other two old ones rejoin.
    cluster.kill(&[0]);
    cluster.wipe(&[0]);
    files::copy(&set_aside(&cluster, 0), cluster.data_dir(0));
    cluster.start(&[0]);
    cluster.settled().await;
    values.check(&cluster.client()).await;
    assert!(cluster.data_dir(1).join("raft.generation-0").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_disks_that_meet_nobody_are_fenced_by_their_configuration() {
    let mut cluster = Cluster::new(3).await;
    assert!(fails(&mut recover(&cluster, "--yes")).await.contains("is running"));
    cluster.settled().await;
    cluster.kill(&cluster.all());
    assert!(succeeds(&mut recover(&cluster, "--yes")).await.contains("nothing to recover"));
    [0, 1].iter().for_each(|&id| cluster.back_up(id));
    cluster.wipe(&[0, 1]);
    succeeds(&mut recover(&cluster, "--yes")).await;

    [0, 1].iter().for_each(|&id| cluster.restore(id));
    let log = bytes_in(&cluster, 0, "raft");
    cluster.start(&[0, 1]);
    assert!(cluster.at(0).put(BUCKET, "key", "value").await.is_err());
    let is_lost =
        |status: &Status| status.problem.as_ref().is_some_and(|it| it.contains("cluster recover"));
    cluster.until(0, "the runbook to be named", is_lost).await;
    assert!(cluster.at(0).put(BUCKET, "key", "value").await.is_err());
    assert!(log == bytes_in(&cluster, 0, "raft"));

    // That is a second disaster, and a second recovery repairs it.
    cluster.kill(&[0, 1]);
    assert!(succeeds(&mut recover(&cluster, "--yes")).await.contains("server 2, as generation 2"));
    cluster.start(&cluster.all());
    cluster.settled().await;
    Values::write(&cluster.client(), SIZES).await.check(&cluster.client()).await;
    cluster.kill(&cluster.all());
    cluster.wipe(&cluster.all());
    assert!(fails(&mut recover(&cluster, "--yes")).await.contains("no voter has a usable index"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_of_cluster_up_is_recovered_and_lists_the_keys_whose_bytes_are_gone() {
    let site = Arc::new(Site::new(5).await);
    let cluster_file = site.path(ClusterFile::NAME);
    let options = format!("--nodes 5 --port {}", site.port());
    let command = |arguments: &str| {
        let mut command = shardwright(arguments);
        command.arg("--cluster").arg(&cluster_file);
        command
    };
    let mut up = Up::start(&site, site.dir(), &options).await;
    let client = up.client();
    client.create_bucket(BUCKET).await.unwrap();
    client.put(BUCKET, "gone", Value::fresh(100 * KIB).bytes()).await.unwrap();
    client.put(BUCKET, "empty", "").await.unwrap();
    succeeds(&mut command("status --wait-settled")).await;
    assert!(fails(&mut command("cluster recover --yes")).await.contains("stop `cluster up`"));
    assert!(up.stop(rustix::process::Signal::TERM).await.success());
    (0..4).for_each(|id| files::remove(site.path(&format!("node-{id}"))));

    assert!(
        succeeds(&mut command("cluster recover")).await.contains("Most or all of the 102.4 kB")
    );
    assert!(!site.path("node-0").exists());
    succeeds(&mut command("cluster recover --yes")).await;
    let up = Up::start(&site, site.dir(), &options).await;
    let client = up.client();
    Values::write(&client, SIZES).await.check(&client).await;
    assert!(client.get(BUCKET, "empty").await.unwrap().is_some());
    let lost = succeeds(&mut command("lost")).await;
    assert!(lost.contains("102.4 kB  test/gone\n") && lost.matches("test/").count() == 1, "{lost}");
    client.delete(BUCKET, "gone").await.unwrap();
    eventually("every server to be up", async || {
        ensure!(client.status().await?.spare_failures == 2);
        Ok(())
    })
    .await;
}
