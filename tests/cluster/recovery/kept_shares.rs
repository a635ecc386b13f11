//! After `cluster recover`, nothing is given up while a server or a disk that is away may have it.

use std::fs;
use std::time::Duration;

use anyhow::ensure;
use futures::TryStreamExt;
use shardwright_api::{Loss, LostValue};
use shardwright_client::{Condition, Phase, Status};
use tokio::time::{Instant, sleep};

use super::disaster::with_dedicated_voters;
use super::doubtful_writes::{log_without_committing, recover_from};
use super::moved_values::give_up;
use crate::harness::{BUCKET, Cluster, KIB, UNCACHED, Value, Values, eventually, files};

/// Many times what a search of so few shares takes.
const SEARCH_TIME: Duration = Duration::from_secs(6);

/// While voter 0 is dead, a set is added and all values move to it. Its first `absent` servers miss that.
async fn moved_to_a_new_set(size: usize, absent: usize) -> (Cluster, Values) {
    let mut cluster = Cluster::with_room_for(3, 3 + size).await;
    let values = Values::write(&cluster.client(), [300 * KIB; 6]).await;
    cluster.settled().await;
    cluster.kill(&[0]);
    cluster.serving().await;
    let added = cluster.add_set_of(size).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.start(&added);
    cluster.settled().await;
    cluster.kill(&added[..absent]);
    cluster.client().drain_set(0).await.unwrap();
    let is_drained = |status: &Status| status.sets.first().is_some_and(|set| set.live_bytes == 0);
    cluster.until(1, "set 0 to hold nothing", is_drained).await;
    cluster.settled().await;
    cluster.kill(&cluster.running());
    (cluster, values)
}

async fn is_any_gone(cluster: &Cluster) -> bool {
    let client = cluster.client_of(&cluster.set(0));
    let lost: Vec<LostValue> = client.lost_values().try_collect().await.unwrap();
    lost.iter().any(|value| value.state == Loss::Gone)
}

async fn nothing_is_given_up(cluster: &Cluster) {
    let began = Instant::now();
    while began.elapsed() < SEARCH_TIME {
        assert!(!is_any_gone(cluster).await, "a value is said to be gone");
        cluster.at(0).give_up_lost_writes().await.expect_err("the kept shares were given up");
    }
}

async fn all_are_found(cluster: &Cluster, values: &Values) {
    give_up(cluster).await;
    values.check(&cluster.client()).await;
}

fn unmount(cluster: &Cluster, ids: &[usize]) {
    for &id in ids {
        let shares = cluster.data_dir(id).join("shares");
        fs::rename(&shares, cluster.backup_dir(id)).unwrap();
        fs::create_dir(shares).unwrap();
    }
}

fn mount(cluster: &mut Cluster, ids: &[usize]) {
    cluster.pause(ids);
    for &id in ids {
        let shares = cluster.data_dir(id).join("shares");
        fs::rename(&shares, cluster.site.path(&format!("beneath-{id}"))).unwrap();
        fs::rename(cluster.backup_dir(id), shares).unwrap();
    }
    cluster.resume(ids);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_search_waits_for_the_one_server_that_has_the_moved_values() {
    let (mut cluster, values) = moved_to_a_new_set(3, 1).await;
    cluster.wipe(&[4]);
    cluster.start(&[3, 4]);
    recover_from(&mut cluster, 0).await;
    cluster.reopen(1).await;
    nothing_is_given_up(&cluster).await;
    cluster.start(&[5]);
    all_are_found(&cluster, &values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_search_waits_for_a_set_that_the_lost_history_added_and_leaves_its_values_there() {
    let (mut cluster, values) = moved_to_a_new_set(5, 0).await;
    recover_from(&mut cluster, 0).await;
    nothing_is_given_up(&cluster).await;
    cluster.start(&cluster.set(1));
    all_are_found(&cluster, &values).await;
    // The survivor may still have had a whole copy of the last value, which is then not moved.
    assert!(cluster.settled().await.sets[1].live_bytes > 0, "the values are in the smaller set");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_search_waits_for_shares_that_are_mounted_late() {
    let (mut cluster, values) = moved_to_a_new_set(3, 0).await;
    let holders = cluster.set(1);
    unmount(&cluster, &holders);
    cluster.start(&holders);
    recover_from(&mut cluster, 0).await;
    nothing_is_given_up(&cluster).await;
    mount(&mut cluster, &holders);
    all_are_found(&cluster, &values).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_search_ends_without_disks_that_are_named_as_lost_and_resumes_if_their_files_turn_up() {
    let (mut cluster, values) = moved_to_a_new_set(3, 0).await;
    let holders = cluster.set(1);
    unmount(&cluster, &holders);
    cluster.start(&holders);
    recover_from(&mut cluster, 0).await;
    cluster.reopen(1).await;
    eventually("the values to be gone", async || {
        ensure!(is_any_gone(&cluster).await);
        Ok(())
    })
    .await;
    for id in holders {
        for file in files::segments(&cluster.backup_dir(id)) {
            let place = cluster.data_dir(id).join("shares").join(file.file_name().unwrap());
            fs::rename(file, place).unwrap();
        }
    }
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_is_not_undone_while_the_disks_with_its_bytes_are_late() {
    let (mut cluster, _) = with_dedicated_voters(3).await;
    cluster.client().put(BUCKET, "key", "").await.unwrap();
    let (value, holders) = (Value::fresh(300 * KIB).bytes(), cluster.set(1));
    let survivor = log_without_committing(&mut cluster, "key", &value).await;
    cluster.kill(&holders);
    unmount(&cluster, &holders);
    cluster.start(&holders);
    recover_from(&mut cluster, survivor).await;
    nothing_is_given_up(&cluster).await;
    mount(&mut cluster, &holders);
    assert!(cluster.client().get(BUCKET, "key").await.unwrap().unwrap().bytes == value);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_set_is_not_removed_until_its_kept_shares_are_given_up() {
    let (mut cluster, values) = moved_to_a_new_set(3, 0).await;
    let holders = cluster.set(1);
    unmount(&cluster, &holders);
    cluster.start(&holders);
    recover_from(&mut cluster, 0).await;
    cluster.client().drain_set(1).await.unwrap();
    sleep(SEARCH_TIME).await;
    assert_eq!(cluster.at(0).status().await.unwrap().sets[1].phase, Phase::Draining);
    mount(&mut cluster, &holders);
    let leaving = cluster.release(&holders);
    give_up(&cluster).await;
    for mut server in leaving {
        assert!(server.exit().await.success());
    }
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_with_a_lost_part_is_not_completed_until_that_is_sent_again() {
    let mut cluster = Cluster::uncached(3).await;
    let (client, value) = (cluster.client(), Value::fresh(300 * KIB).bytes());
    let upload = client.begin_upload(BUCKET, "key", None).await.unwrap();
    let parts = [client.put_part(&upload, 1, value.clone()).await.unwrap()];
    cluster.settled().await;
    cluster.kill(&cluster.all());
    unmount(&cluster, &cluster.all());
    cluster.start(&cluster.all());
    cluster.reopen(0).await;
    client.put(BUCKET, "key", "sound").await.unwrap();

    let answer = cluster.at(0).complete_upload(&upload, &parts, Condition::Always).await;
    let refusal = answer.expect_err("a lost part was confirmed").to_string();
    assert!(refusal.contains("part 1 cannot be read"), "{refusal}");
    assert_eq!(client.get(BUCKET, "key").await.unwrap().unwrap().bytes, "sound");
    let parts = [client.put_part(&upload, 1, value.clone()).await.unwrap()];
    client.complete_upload(&upload, &parts, Condition::Always).await.unwrap();
    assert!(client.get(BUCKET, "key").await.unwrap().unwrap().bytes == value);
}
