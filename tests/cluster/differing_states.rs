//! The voters compare their states. One that differs stops and keeps its files, and a sound one never does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shardwright_api::Key;
use shardwright_client::Status;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::index::Index;
use shardwright_core::model::rows;
use shardwright_core::voting::comparison::Copied;
use shardwright_store::{IndexSizes, LsmIndex, OsDisk, note};

use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, KIB, MIB, Shim, Values, eventually, long_key, succeeds};
use crate::sets::growth::command;

/// Gives a stopped voter a row that no record has written.
fn plant_row(cluster: &Cluster, id: usize) {
    let disk = Arc::new(OsDisk::open(cluster.data_dir(id)).unwrap());
    let index = LsmIndex::open(disk, cluster.owner(id), IndexSizes::default()).unwrap();
    let key = Key { bucket: "other".into(), key: format!("only on {id}") };
    index.write(vec![(rows::object(&key), Some(vec![1]))]);
    index.seal();
    assert!(index.flush().unwrap());
}

async fn with_rows_planted_in(ids: &[usize]) -> (Cluster, Values) {
    let mut cluster = Cluster::new(3).await;
    let values = Values::write(&cluster.client(), [KIB, 100 * KIB]).await;
    for &id in ids {
        cluster.recovered().await;
        cluster.kill(&[id]);
    }
    ids.iter().for_each(|&id| plant_row(&cluster, id));
    cluster.start(ids);
    (cluster, values)
}

async fn says(cluster: &mut Cluster, id: usize, text: &str) {
    let has_it = |status: &Status| status.problem.as_ref().is_some_and(|it| it.contains(text));
    cluster.until(id, text, has_it).await;
}

#[tokio::test]
async fn a_voter_with_another_row_stops_and_is_named_until_its_disk_is_replaced() {
    let (mut cluster, mut values) = with_rows_planted_in(&[1]).await;
    says(&mut cluster, 1, "no majority has this server's").await;
    says(&mut cluster, 0, "has stopped server 1;").await;
    assert!(cluster.at(1).health().await.is_err());
    values.merge(Values::write(&cluster.client_of(&[0, 2]), [KIB]).await);

    cluster.kill(&[1]);
    cluster.start(&[1]);
    says(&mut cluster, 1, "no majority has this server's").await;
    assert!(cluster.data_dir(1).join("outvoted").exists());

    // The dispute outlasts the voter, and the others' restarts.
    let saved = |id| cluster.data_dir(id).join("disputed").metadata();
    eventually("the dispute to be saved", async || Ok(saved(0).and(saved(2))?)).await;
    cluster.kill(&[0, 1, 2]);
    cluster.start(&[0, 2]);
    for id in [0, 2] {
        says(&mut cluster, id, "has stopped server 1;").await;
    }

    cluster.wipe(&[1]);
    cluster.start(&[1]);
    cluster.rejoined(1, 2).await;
    cluster.until(0, "no problem", |status| status.problem.is_none()).await;
    values.check(&cluster.client_of(&[1])).await;
}

#[tokio::test]
async fn writes_stop_if_no_majority_agrees() {
    let mut cluster = Cluster::new(3).await;
    cluster.kill(&[1, 2]);
    plant_row(&cluster, 1);
    cluster.start(&[1]);
    for id in [0, 1] {
        says(&mut cluster, id, "until the absent voters decide").await;
    }
    let (first, second) = (cluster.at(0), cluster.at(1));
    let (put, get) =
        tokio::join!(first.put(BUCKET, "key", Bytes::from("value")), second.get(BUCKET, "key"));
    assert!(put.is_err() && get.is_err());

    cluster.kill(&[0, 1]);
    cluster.start(&[0, 1]);
    for id in [0, 1] {
        let status = cluster.until(id, "a leader", |status| status.leader.is_some()).await;
        assert!(
            status.problem.is_some_and(|it| it.contains("absent voters")),
            "the tie is forgotten"
        );
    }
    assert!(cluster.at(0).put(BUCKET, "key", Bytes::from("value")).await.is_err());

    cluster.start(&[2]);
    says(&mut cluster, 1, "no majority has this server's").await;
    let sound = cluster.client_of(&[0, 2]);
    Values::write(&sound, [KIB]).await.check(&sound).await;
}

/// Server 2 is dead and empty. A small disk keeps little of its log, so it will need a snapshot.
async fn with_a_voter_to_refill() -> (Cluster, Shim) {
    let (mut cluster, shim) = Shim::small_disks(3, 128 * MIB).await;
    let mut values = Values::write(&cluster.client(), [KIB]).await;
    let keys = (0..5000).map(|number| (format!("{number:04}{}", long_key(1000)), 0));
    values.overwrite(&cluster.client(), keys).await;
    cluster.recovered().await;
    cluster.kill(&[2]);
    cluster.wipe(&[2]);
    (cluster, shim)
}

#[tokio::test]
async fn a_copy_that_has_been_compared_whole_helps_to_outvote() {
    let (mut cluster, shim) = with_a_voter_to_refill().await;
    let leader = cluster.leader().await;
    shim.start_server(&mut cluster, 2);
    cluster.printed(&[2], "installed a snapshot").await;
    let note = cluster.data_dir(2).join("copied-from");
    cluster.until(2, "the copy to be confirmed", |_| !note.exists()).await;
    cluster.recovered().await;
    // A follower is preferred as the source.
    cluster.kill(&[leader]);
    plant_row(&cluster, leader);
    shim.start_server(&mut cluster, leader);
    says(&mut cluster, 2, &format!("has stopped server {leader};")).await;
    let sound = cluster.client_of(&[1 - leader, 2]);
    Values::write(&sound, [KIB]).await.check(&sound).await;
}

#[tokio::test]
async fn a_voter_that_copies_one_side_of_a_tie_does_not_decide_it() {
    let (mut cluster, shim) = with_a_voter_to_refill().await;
    cluster.tune(&[2], &[("snapshot_bytes_per_s", 64 * KIB)]);
    shim.start_server(&mut cluster, 2);
    cluster.until(2, "a copy", |it| it.nodes.iter().any(|node| node.snapshot.is_some())).await;
    cluster.kill(&[1, 2]);
    plant_row(&cluster, 1);
    cluster.tune(&[2], &[("snapshot_bytes_per_s", 64 * MIB)]);
    shim.start_server(&mut cluster, 1);
    shim.start_server(&mut cluster, 2);
    cluster.printed(&[2], "installed a snapshot").await;
    cluster.kill(&[2]);
    shim.start_server(&mut cluster, 2);
    for id in cluster.all() {
        says(&mut cluster, id, "no majority has this server's").await;
    }
}

#[tokio::test]
async fn a_move_and_a_removal_wait_until_an_outvoted_voter_has_been_replaced() {
    let mut cluster = Cluster::with_room_for(3, 7).await;
    let values = Values::write(&cluster.client(), [KIB, 100 * KIB]).await;
    let added = cluster.add_set_of(3).await;
    cluster.start(&added);
    let leaving = cluster.add_set_of(1).await;
    cluster.start(&leaving);
    cluster.settled().await;
    cluster.kill(&[1]);
    plant_row(&cluster, 1);
    cluster.start(&[1]);
    for id in [0, 2, 3] {
        says(&mut cluster, id, "has stopped server 1;").await;
    }
    let said = succeeds(&mut command(&cluster, "move-voters --to-set 1 --no-wait")).await;
    let mut leaving = cluster.release(&leaving).remove(0);
    cluster.client_of(&[0, 2]).drain_set(2).await.unwrap();
    // Time for a hand-over and a removal, and for what the old voters have said to lapse.
    tokio::time::sleep(Duration::from_secs(10)).await;
    let status = cluster.at(3).status().await.unwrap();
    assert!(status.problem.is_some(), "the outvoted voter is forgotten");
    assert_eq!((status.voting_set, leaving.ended()), (0, None));
    assert!(said.contains("states differ"), "{said}");

    cluster.kill(&[1]);
    cluster.wipe(&[1]);
    cluster.start(&[1]);
    cluster.until(3, "the move", |it| it.voting_set == 1 && it.problem.is_none()).await;
    assert!(leaving.exit().await.success());
    cluster.serving().await;
    values.check(&cluster.client_of(&added)).await;
}

#[tokio::test]
async fn a_comparison_ends_while_the_log_grows() {
    let cluster = Cluster::new(3).await;
    let (client, key) = (cluster.client(), "k".repeat(1000));
    let delete = async || _ = join_all((0..100).map(|_| client.delete(BUCKET, &key))).await;
    for _ in 0..100 {
        delete().await;
    }
    let load = async {
        loop {
            delete().await;
        }
    };
    tokio::select! { () = cluster.compared() => {}, () = load => {} }
}

#[tokio::test]
async fn no_comparison_is_counted_while_a_voter_answers_nothing() {
    let mut cluster = Cluster::new(3).await;
    cluster.recovered().await;
    cluster.kill(&cluster.all());
    cluster.start(&[0, 1]);
    cluster.leader().await;
    // Time for two passes.
    tokio::time::sleep(Duration::from_secs(12)).await;
    assert_eq!(total(&cluster, &[0, 1], "index_comparisons_total").await, 0);
    cluster.start(&[2]);
    cluster.recovered().await;
    cluster.compared().await;
}

#[tokio::test]
async fn three_sound_voters_of_five_go_on_although_one_of_them_is_a_fresh_copy() {
    let mut cluster = Cluster::new(5).await;
    let values = Values::write(&cluster.client(), [KIB]).await;
    cluster.recovered().await;
    cluster.kill(&cluster.all());
    plant_row(&cluster, 3);
    let (disk, copied) =
        (OsDisk::open(cluster.data_dir(1)).unwrap(), Copied { source: ServerId(0), index: 1 });
    note::save(&disk, cluster.owner(1), "copied-from", &copied).unwrap();
    drop(disk);
    cluster.start(&[0, 1, 2, 3]);
    says(&mut cluster, 3, "no majority has this server's").await;
    let sound = cluster.client_of(&[0, 1, 2]);
    eventually("a put", async || Ok(sound.put(BUCKET, "key", "value").await?)).await;
    values.check(&sound).await;
}

#[tokio::test]
async fn restarts_and_an_empty_disk_raise_no_alarm() {
    let (mut cluster, _) = with_rows_planted_in(&[]).await;
    cluster.kill(&cluster.all());
    cluster.wipe(&[2]);
    cluster.start(&cluster.all());
    cluster.rejoined(2, 2).await;
    Values::write(&cluster.client(), [KIB; 50]).await;
    cluster.compared().await;
}
