//! What must still hold around a move of the voters: it can finish, and leaves one history.

use std::fs;
use std::time::Duration;

use anyhow::ensure;
use shardwright_client::{ClusterFile, Status};
use tokio::time::sleep;

use super::growth::command;
use crate::harness::front::Front;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Request, Shim, Values, eventually, expect_failure, fails, files,
    refusal, shardwright, succeeds,
};

/// Many times what a hand-over or an election takes.
const AMPLE: Duration = Duration::from_secs(4);

/// A running cluster of two sets, with room for a third like the first.
async fn two_sets(first: usize, second: usize) -> (Cluster, Values) {
    let mut cluster = Cluster::with_room_for(first, 2 * first + second).await;
    let values = Values::write(&cluster.client(), [KIB]).await;
    let added = cluster.add_set_of(second).await;
    cluster.start(&added);
    cluster.settled().await;
    (cluster, values)
}

async fn move_voters(cluster: &mut Cluster, set: usize) {
    succeeds(&mut command(cluster, &format!("move-voters --to-set {set}"))).await;
    cluster.serving().await;
}

async fn replace_first_set(cluster: &mut Cluster) {
    move_voters(cluster, 1).await;
    let leaving = cluster.release(&cluster.set(0));
    succeeds(&mut command(cluster, "drain 0")).await;
    for mut server in leaving {
        assert!(server.exit().await.success());
    }
}

fn says(text: &str) -> impl Fn(&Status) -> bool {
    move |status| status.problem.as_ref().is_some_and(|it| it.contains(text))
}

/// Fails if a server says that a key which was written is not there.
async fn does_not_deny(cluster: &mut Cluster, id: usize, key: &str) -> anyhow::Result<()> {
    cluster.until(id, "the port to open", |_| true).await;
    let answer = cluster.at(id).get(BUCKET, key).await;
    ensure!(answer.map_or_else(|it| it.is_transient(), |it| it.is_some()), "the key is denied");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_voters_do_not_move_until_the_new_servers_have_room() {
    let (mut cluster, mut values) = two_sets(1, 3).await;
    let (shim, heirs) = (Shim::new(&cluster).await, cluster.set(1));
    cluster.kill(&heirs);
    for &id in &heirs {
        shim.start_on_disk_of(&mut cluster, id, Some(64 * MIB));
        shim.set_other_files(id, 60 * MIB as u64);
    }
    cluster.until(1, "a full disk", |it| it.nodes.iter().any(|node| node.full)).await;
    succeeds(&mut command(&cluster, "move-voters --to-set 1 --no-wait")).await;
    sleep(AMPLE).await;
    assert_eq!(cluster.at(0).status().await.unwrap().voting_set, 0);
    values.write_more(&cluster.client_of(&[0]), [KIB]).await;

    heirs.iter().for_each(|&id| shim.set_other_files(id, 0));
    move_voters(&mut cluster, 1).await;
    values.write_more(&cluster.client(), [KIB]).await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_directory_stays_usable_when_the_voters_move_to_a_removed_sets_addresses() {
    let (mut cluster, values) = two_sets(1, 1).await;
    replace_first_set(&mut cluster).await;
    let add = |port| format!("add-set --nodes 1 --hosts 127.0.0.1 --port {port}");
    succeeds(&mut command(&cluster, &add(cluster.site.port()))).await;
    // On one host a set is given ports after the others'. On its own it would have got set 0's.
    let (config, port) = (cluster.site.path("node-2.toml"), cluster.site.port());
    let reuse = |text: String, port| text.replace(&format!(":{}", port + 4), &format!(":{port}"));
    let text = [port, port + 1].into_iter().fold(fs::read_to_string(&config).unwrap(), reuse);
    fs::write(&config, text).unwrap();
    succeeds(shardwright("format --config").arg(&config)).await;
    // It has server 0's ports, so it takes that one's place in the harness.
    cluster.start_with(0, shardwright("node --config").arg(&config));
    cluster.serving().await;
    move_voters(&mut cluster, 2).await;
    succeeds(&mut command(&cluster, &add(cluster.site.more_ports(6, 2)))).await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_front_sends_nothing_to_the_addresses_of_a_removed_set() {
    let (mut cluster, _) = two_sets(1, 1).await;
    let copy = cluster.site.path("copy.json");
    fs::copy(cluster.site.path(ClusterFile::NAME), &copy).unwrap();
    let front = Front::run(&cluster.site, shardwright("front --cluster").arg(&copy)).await;
    cluster.pause(&[0]);
    cluster.back_up(0);
    cluster.resume(&[0]);
    let config = fs::read(cluster.config(0)).unwrap();
    replace_first_set(&mut cluster).await;
    let clone = format!("clone --hosts 127.0.0.1 --port {}", cluster.site.port());
    let said = fails(command(&cluster, &clone).arg("--to").arg(cluster.site.path("clone"))).await;
    assert!(said.contains("a port of the original's server 0"), "{said}");
    eventually("the front to follow", async || {
        ensure!(front.log().contains("preferred=1 spares=0"));
        Ok(())
    })
    .await;

    // Like a clone, this has the cluster's id and keys.
    cluster.restore(0);
    cluster.site.remove_bookmark(0);
    fs::write(cluster.config(0), config).unwrap();
    cluster.stubs().into_iter().for_each(files::remove);
    cluster.start(&[0]);
    let _stranger = cluster.release(&[0]);
    sleep(AMPLE).await;
    for key in (0..20).map(|number| format!("key-{number}")) {
        let put = Request::new("PUT", &front.url(&format!("/{BUCKET}/{key}")));
        assert_eq!(
            put.header("Content-Length: 0").signed(&cluster.credentials()).send().await.0,
            200
        );
        assert!(cluster.client().get(BUCKET, &key).await.unwrap().is_some(), "{key} is lost");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_removed_voter_on_an_old_snapshot_neither_serves_nor_halts_the_cluster() {
    let (mut cluster, mut values) = two_sets(1, 1).await;
    cluster.pause(&[0]);
    cluster.back_up(0);
    cluster.resume(&[0]);
    let config = fs::read(cluster.config(0)).unwrap();
    replace_first_set(&mut cluster).await;
    cluster.client().put(BUCKET, "later", "value").await.unwrap();

    cluster.pause(&[1]);
    cluster.restore(0);
    fs::write(cluster.config(0), config).unwrap();
    cluster.site.clear_bookmarks();
    cluster.start(&[0]);
    does_not_deny(&mut cluster, 0, "later").await.unwrap();
    cluster.until(0, "an explanation", says("from before the voters moved")).await;

    // The whole machine goes back.
    cluster.kill(&[0]);
    cluster.stubs().into_iter().for_each(files::remove);
    cluster.start(&[0]);
    let verdict = does_not_deny(&mut cluster, 0, "later").await;
    expect_failure("removed-voters-serve-again", "the key is denied", verdict);

    let mut removed = cluster.release(&[0]);
    cluster.kill(&[1]);
    cluster.start(&[1]);
    assert!(removed[0].exit().await.success());
    values.write_more(&cluster.client(), [KIB]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_old_set_is_not_recovered_while_the_new_voters_serve_or_may() {
    let (mut cluster, values) = two_sets(1, 1).await;
    cluster.pause(&[0]);
    cluster.back_up(0);
    cluster.resume(&[0]);
    move_voters(&mut cluster, 1).await;
    cluster.kill(&[0]);
    files::copy(cluster.data_dir(0), &cluster.site.path("current"));
    cluster.restore(0);
    let said = fails(&mut command(&cluster, "recover --set 0 --from 0 --yes --fenced")).await;
    assert!(said.contains("server 1 is serving"), "{said}");
    cluster.pause(&[1]);
    let said = fails(&mut command(&cluster, "recover --set 0 --from 0 --yes")).await;
    assert!(said.contains("add --fenced"), "{said}");

    cluster.resume(&[1]);
    cluster.wipe(&[0]);
    files::copy(&cluster.site.path("current"), cluster.data_dir(0));
    cluster.start(&[0]);
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_moved_voter_is_not_formatted_again_with_the_file_that_it_was_first_given() {
    let (mut cluster, _) = two_sets(1, 1).await;
    let config = fs::read(cluster.config(1)).unwrap();
    move_voters(&mut cluster, 1).await;
    cluster.kill(&[1]);
    cluster.wipe(&[1]);
    fs::write(cluster.config(1), config).unwrap();
    let said = fails(&mut cluster.command("format", 1)).await;
    assert!(said.contains("has been formatted before"), "{said}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_that_are_installed_afresh_found_no_second_cluster() {
    let mut cluster = Cluster::new(3).await;
    cluster.client().put(BUCKET, "key", "value").await.unwrap();
    cluster.cut_power();
    cluster.wipe(&[0, 1]);
    cluster.stubs().into_iter().for_each(files::remove);
    for id in [0, 1] {
        cluster.command("format", id).output().unwrap();
    }
    cluster.start(&[0, 1]);
    does_not_deny(&mut cluster, 0, "key").await.unwrap();
    cluster.until(0, "an explanation", says("waits for server 2; this server is newly")).await;

    // Nor do they go on from the one disk that is left, which may lack acknowledged writes.
    cluster.start(&[2]);
    cluster.until(2, "the port to open", |_| true).await;
    sleep(AMPLE).await;
    cluster.until(0, "an explanation", says("cluster recover --from")).await;
    cluster.kill(&cluster.all());
    succeeds(&mut command(&cluster, "recover --from 2 --yes")).await;
    // After a boot, the recovery makes a new admin key.
    let with_former_key = cluster.client_of(&cluster.all());
    cluster.reload();
    cluster.start(&cluster.all());
    cluster.client().put(BUCKET, "key", "again").await.unwrap();
    assert_eq!(refusal(with_former_key.get(BUCKET, "key").await), 403);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_cluster_goes_back_to_before_a_move_at_an_operators_word() {
    let (mut cluster, values) = two_sets(1, 1).await;
    cluster.pause(&[0]);
    cluster.back_up(0);
    cluster.resume(&[0]);
    let config = fs::read(cluster.config(0)).unwrap();
    replace_first_set(&mut cluster).await;
    cluster.kill(&[1]);
    cluster.restore(0);
    fs::write(cluster.config(0), config).unwrap();
    cluster.start(&[0]);
    cluster.until(0, "an explanation", says("cluster go-on")).await;
    succeeds(&mut cluster.command("cluster go-on --yes", 0)).await;
    values.check(&cluster.client_of(&[0])).await;
    eventually("the server to forget the move", async || {
        ensure!(cluster.stubs().iter().all(|it| fs::read(it).is_ok_and(|it| it.is_empty())));
        Ok(())
    })
    .await;
    cluster.kill(&[0]);
    cluster.start(&[0]);
    values.check(&cluster.client_of(&[0])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_that_has_gone_back_to_before_a_move_makes_it_again() {
    let (mut cluster, mut values) = two_sets(1, 3).await;
    let all = cluster.all();
    cluster.kill(&all);
    all.iter().for_each(|&id| cluster.back_up(id));
    let configs = Vec::from_iter(all.iter().map(|&id| fs::read(cluster.config(id)).unwrap()));
    cluster.start(&all);
    cluster.settled().await;
    move_voters(&mut cluster, 1).await;
    cluster.settled().await;
    cluster.kill(&all);
    for (&id, config) in all.iter().zip(configs) {
        cluster.restore(id);
        fs::write(cluster.config(id), config).unwrap();
    }
    cluster.start(&all);
    succeeds(&mut cluster.command("cluster go-on --yes", 0)).await;
    cluster.settled().await;

    succeeds(&mut command(&cluster, "move-voters --to-set 1 --no-wait")).await;

    let leads = |it: &Status| it.voting_set == 1 && it.leader.is_some_and(|it| it > 0);
    cluster.until(1, "a leader among the new voters", leads).await;
    values.write_more(&cluster.client(), [KIB]).await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_voters_on_disks_from_before_the_move_do_not_elect_each_other() {
    let (mut cluster, values) = two_sets(3, 7).await;
    let old = [3, 4, 5, 6];
    cluster.pause(&old);
    old.iter().for_each(|&id| cluster.back_up(id));
    cluster.resume(&old);
    move_voters(&mut cluster, 1).await;
    cluster.kill(&cluster.all());
    old.iter().for_each(|&id| cluster.restore(id));
    cluster.tune(&old, &[("silence_limit_ms", 1000)]);
    cluster.trust_disks();
    cluster.start(&old);
    does_not_deny(&mut cluster, 3, values.keys().next().unwrap()).await.unwrap();
    assert_eq!(cluster.at(3).status().await.unwrap().leader, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_former_voter_still_reports_the_writes_that_a_restart_dropped() {
    let (mut cluster, _) = two_sets(1, 1).await;
    move_voters(&mut cluster, 1).await;
    let dir = cluster.data_dir(0).to_owned();
    eventually("it to note the move", async || Ok(fs::metadata(dir.join("voters"))?)).await;
    cluster.kill(&[0]);
    fs::create_dir(dir.join("unapplied")).unwrap();
    fs::write(dir.join("unapplied/1.txt"), "put test/key\n").unwrap();
    cluster.start(&[0]);
    let has_note = |status: &Status| status.nodes.iter().any(|node| node.unapplied_writes == 1);
    cluster.until(0, "the note", has_note).await;
}
