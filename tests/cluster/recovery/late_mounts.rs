//! A whole set starts before its disks are mounted. Whatever it stored meanwhile would be hidden by them.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use futures::future::{join, join_all};
use shardwright_client::Status;
use tokio::time::{sleep, timeout};

use super::{SIZES, two_sets_with_values_in_the_second, write_in_turn};
use crate::harness::{BUCKET, Cluster, KIB, Values, eventually, expect_failure, files};

/// A directory that is a disk of its own, and is not mounted.
struct Unmounted {
    point: PathBuf,
    disk: PathBuf,
}

impl Unmounted {
    fn new(cluster: &Cluster, id: usize, point: PathBuf) -> Unmounted {
        let disk = cluster.site.path(&format!("disk-{id}"));
        fs::rename(&point, &disk).unwrap();
        fs::create_dir(&point).unwrap();
        Unmounted { point, disk }
    }

    /// A new disk with a copy of `path` in a server's data directory.
    fn copied(cluster: &Cluster, id: usize, path: &str) -> Unmounted {
        let point: PathBuf = cluster.data_dir(id).join(path).components().collect();
        let disk = cluster.site.path(&format!("disk-{id}"));
        files::copy(&point, &disk);
        Unmounted { point, disk }
    }

    /// Swaps the disk and what is beneath its mount point, as mounting or unmounting it does.
    fn toggle(&self) {
        let aside = self.disk.with_extension("aside");
        for (from, to) in [(&self.point, &aside), (&self.disk, &self.point), (&aside, &self.disk)] {
            fs::rename(from, to).unwrap();
        }
    }

    fn mount(self) {
        files::remove(self.point.clone());
        fs::rename(self.disk, self.point).unwrap();
    }
}

/// Restarts a set with an empty directory at `path` in each data directory, until it says so.
async fn start_early(cluster: &mut Cluster, set: usize, path: &str) -> Vec<Unmounted> {
    let ids = cluster.set(set);
    cluster.kill(&ids);
    let point = |id| cluster.data_dir(id).join(path).components().collect();
    let disks = ids.iter().map(|&id| Unmounted::new(cluster, id, point(id))).collect();
    cluster.start(&ids);
    cluster.serving().await;
    disks
}

async fn mount(cluster: &mut Cluster, set: usize, disks: Vec<Unmounted>) {
    cluster.kill(&cluster.set(set));
    disks.into_iter().for_each(Unmounted::mount);
    cluster.start(&cluster.set(set));
    cluster.serving().await;
}

async fn assert_refuses_values(cluster: &Cluster, id: usize) {
    let answer = cluster.at(id).put(BUCKET, "new", "value").await;
    assert!(answer.is_err_and(|error| error.is_transient()), "server {id} has taken a value");
}

fn is_closed(status: &Status) -> bool {
    let mut problems = status.sets.iter().filter_map(|set| set.problem.as_ref());
    problems.any(|problem| problem.contains("cluster reopen"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_values_avoid_a_set_that_started_before_its_data_directories_were_mounted() {
    let (mut cluster, mut values) = two_sets_with_values_in_the_second(3).await;
    let disks = start_early(&mut cluster, 1, "").await;
    for id in cluster.all() {
        write_in_turn(&cluster, id, &mut values, 3).await;
    }
    mount(&mut cluster, 1, disks).await;
    values.check(&cluster.client()).await;
    cluster.settled().await;
}

/// Restarts the second set without these disks, writes through every server, and mounts them again.
async fn write_while_unmounted(cluster: &mut Cluster, values: &mut Values, disks: Vec<Unmounted>) {
    let ids = cluster.set(1);
    cluster.kill(&ids);
    disks.iter().for_each(Unmounted::toggle);
    cluster.start(&ids);
    cluster.serving().await;
    for id in cluster.all() {
        write_in_turn(cluster, id, values, 3).await;
    }
    mount(cluster, 1, disks).await;
}

/// Each server of the second set runs without its disk once, and is repaired beneath the mount point.
/// Then all the disks are late at once.
async fn write_beside_used_mount_points(path: &str) -> (Cluster, Values) {
    let (mut cluster, mut values) = two_sets_with_values_in_the_second(3).await;
    let (ids, mut disks) = (cluster.set(1), Vec::new());
    for &id in &ids {
        cluster.kill(&[id]);
        let point = cluster.data_dir(id).join(path).components().collect();
        let disk = Unmounted::new(&cluster, id, point);
        cluster.start(&[id]);
        cluster.recovered().await;
        cluster.kill(&[id]);
        disk.toggle();
        cluster.start(&[id]);
        cluster.recovered().await;
        disks.push(disk);
    }
    write_while_unmounted(&mut cluster, &mut values, disks).await;
    (cluster, values)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_values_avoid_late_shares_although_each_mount_point_has_been_used_before() {
    let (cluster, values) = write_beside_used_mount_points("shares").await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_values_avoid_late_data_directories_although_each_mount_point_has_been_used_before() {
    let (cluster, values) = write_beside_used_mount_points("").await;
    values.check(&cluster.client()).await;
}

/// Every server's directory is copied to a new disk, which is mounted over the original.
async fn write_beside_the_originals_of_moved_directories(path: &str) {
    let (mut cluster, mut values) = two_sets_with_values_in_the_second(3).await;
    let ids = cluster.set(1);
    cluster.kill(&ids);
    let disks = Vec::from_iter(ids.iter().map(|&id| Unmounted::copied(&cluster, id, path)));
    disks.iter().for_each(Unmounted::toggle);
    cluster.start(&ids);
    cluster.recovered().await;

    write_while_unmounted(&mut cluster, &mut values, disks).await;
    values.check(&cluster.client()).await;
    cluster.settled().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_values_avoid_the_originals_of_data_directories_that_have_moved_to_new_disks() {
    write_beside_the_originals_of_moved_directories("").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_values_avoid_the_originals_of_shares_that_have_moved_to_new_disks() {
    write_beside_the_originals_of_moved_directories("shares").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_values_avoid_the_originals_of_shares_that_were_moved_while_their_servers_ran() {
    let mut cluster = Cluster::uncached(3).await;
    cluster.settled().await;
    let all = cluster.all();
    cluster.pause(&all);
    let disks = Vec::from_iter(all.iter().map(|&id| Unmounted::copied(&cluster, id, "shares")));
    disks.iter().for_each(Unmounted::toggle);
    let notes = Vec::from_iter(all.iter().map(|&id| cluster.data_dir(id).join("labelled")));
    let noted = |id: usize| fs::read(&notes[id]).unwrap();
    let before = Vec::from_iter(all.iter().map(|&id| noted(id)));
    cluster.resume(&all);
    eventually("the originals to be outdated", async || {
        all.iter().all(|&id| noted(id) != before[id]).then_some(()).context("they are not")
    })
    .await;

    cluster.kill(&all);
    disks.iter().for_each(Unmounted::toggle);
    cluster.start(&all);
    cluster.until(0, "the set to close", is_closed).await;
    assert_refuses_values(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_values_avoid_the_originals_of_shares_that_were_moved_just_before_a_crash() {
    let mut cluster = Cluster::uncached(3).await;
    cluster.settled().await;
    let all = cluster.all();
    cluster.pause(&all);
    let disks = Vec::from_iter(all.iter().map(|&id| Unmounted::copied(&cluster, id, "shares")));
    disks.iter().for_each(Unmounted::toggle);
    cluster.kill(&all);
    disks.iter().for_each(Unmounted::toggle);
    cluster.start(&all);
    cluster.recovered().await;
    let values = Values::write(&cluster.client(), [100 * KIB]).await;
    cluster.settled().await;

    cluster.kill(&all);
    disks.iter().for_each(Unmounted::toggle);
    cluster.start(&all);
    cluster.until(0, "the set to close", is_closed).await;
    let read = cluster.at(0).get(BUCKET, values.keys().next().unwrap()).await;
    expect_failure("shares-moved-while-running", "hidden", read.map(drop).context("it is hidden"));

    cluster.kill(&all);
    disks.iter().for_each(Unmounted::toggle);
    cluster.start(&all);
    cluster.serving().await;
    values.check(&cluster.client()).await;
}

/// The voters beneath the mount points have old states too, in which their labels are the newest.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn voters_on_the_originals_of_their_data_directories_lose_no_values_while_they_catch_up() {
    let mut cluster = Cluster::uncached(3).await;
    cluster.recovered().await;
    cluster.kill(&cluster.all());
    let disks = [1, 2].map(|id| Unmounted::copied(&cluster, id, ""));
    disks.iter().for_each(Unmounted::toggle);
    cluster.start(&cluster.all());
    cluster.recovered().await;
    // The sound voter must then log this write, and so all before it. If it lacked an entry that the
    // other two had committed, their going back would fork the history.
    cluster.kill(&[2]);
    cluster.client().delete(BUCKET, "absent").await.unwrap();

    cluster.kill(&[0, 1]);
    disks.iter().for_each(Unmounted::toggle);
    [1, 2].into_iter().for_each(|id| cluster.site.remove_bookmark(id));
    cluster.start(&cluster.all());
    // A value may be taken before the last server is there, if the sound one gets all of it.
    let (client, has_closed) = (cluster.at(0), Cell::new(false));
    let write = async |writer| {
        let mut taken = Vec::new();
        while !has_closed.get() {
            let key = format!("{writer}-{}", taken.len());
            match client.put(BUCKET, &key, vec![7; 100 * KIB]).await {
                Ok(_) => taken.push(key),
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        }
        taken
    };
    let close = async {
        cluster.until(0, "the set to close", is_closed).await;
        has_closed.set(true);
    };
    let (taken, ()) = join(join_all((0..4).map(write)), close).await;

    mount(&mut cluster, 0, disks.into()).await;
    for key in taken.concat() {
        let read = cluster.client().get(BUCKET, &key).await;
        assert!(read.is_ok_and(|found| found.is_some()), "{key} has been lost");
    }
}

/// With no values to repair, nothing but the label shows that the disks are missing.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_set_whose_shares_are_not_mounted_refuses_values_even_if_it_had_none() {
    let mut cluster = Cluster::uncached(3).await;
    cluster.client().put(BUCKET, "empty", "").await.unwrap();
    let disks = start_early(&mut cluster, 0, "shares").await;
    for _ in 0..2 {
        for id in cluster.all() {
            assert_refuses_values(&cluster, id).await;
        }
        cluster.until(0, "the reason to be given", is_closed).await;
        cluster.kill(&cluster.all());
        cluster.start(&cluster.all());
        cluster.serving().await;
    }
    assert!(cluster.client().get(BUCKET, "empty").await.unwrap().is_some());
    cluster.client().delete(BUCKET, "empty").await.unwrap();

    // The servers notice the mount by themselves.
    cluster.pause(&cluster.all());
    disks.into_iter().for_each(Unmounted::mount);
    cluster.resume(&cluster.all());
    cluster.settled().await;
    Values::write(&cluster.client(), SIZES).await.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_set_that_has_lost_its_shares_takes_values_again_once_it_is_reopened() {
    let mut cluster = Cluster::uncached(3).await;
    let mut lost = Values::write(&cluster.client(), [100 * KIB; 3]).await;
    start_early(&mut cluster, 0, "shares").await;
    lost.delete_all(&cluster.client()).await;
    assert_refuses_values(&cluster, 0).await;

    cluster.reopen(0).await;
    let values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    values.check(&cluster.client()).await;

    // The operator's word was for that loss alone.
    cluster.kill(&cluster.all());
    cluster.all().into_iter().for_each(|id| files::remove(cluster.data_dir(id).join("shares")));
    cluster.start(&cluster.all());
    cluster.serving().await;
    cluster.until(0, "the set to close", is_closed).await;
    assert_refuses_values(&cluster, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_set_whose_shares_are_unmounted_while_it_runs_refuses_values_until_they_are_back() {
    let mut cluster = Cluster::uncached(3).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    cluster.pause(&cluster.all());
    let unmount = |id| Unmounted::new(&cluster, id, cluster.data_dir(id).join("shares"));
    let disks = Vec::from_iter(cluster.all().into_iter().map(unmount));
    cluster.resume(&cluster.all());
    cluster.until(0, "the set to close", is_closed).await;
    assert_refuses_values(&cluster, 0).await;

    mount(&mut cluster, 0, disks).await;
    values.write_more(&cluster.client(), SIZES).await;
    values.check(&cluster.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_value_is_lost_when_shares_are_unmounted_in_the_middle_of_writes() {
    let mut cluster = Cluster::uncached(3).await;
    cluster.settled().await;
    let (client, has_closed) = (cluster.at(0), Cell::new(false));
    let write = async |writer| {
        let mut taken = Vec::new();
        while !has_closed.get() {
            let key = format!("{writer}-{}", taken.len());
            let put = timeout(Duration::from_secs(1), client.put(BUCKET, &key, vec![7; 20 * KIB]));
            taken.extend(put.await.is_ok_and(|answer| answer.is_ok()).then_some(key));
            sleep(Duration::from_millis(5)).await;
        }
        taken
    };
    let unmount = async {
        let is_taken = async || client.get(BUCKET, "0-3").await?.map(drop).context("it is missing");
        eventually("writes to be taken", is_taken).await;
        cluster.pause(&cluster.all());
        let unmount = |id| Unmounted::new(&cluster, id, cluster.data_dir(id).join("shares"));
        let disks = Vec::from_iter(cluster.all().into_iter().map(unmount));
        cluster.resume(&cluster.all());
        cluster.until(0, "the set to close", is_closed).await;
        has_closed.set(true);
        disks
    };
    let (taken, disks) = join(join_all((0..4).map(write)), unmount).await;

    mount(&mut cluster, 0, disks).await;
    for key in taken.concat() {
        let read = cluster.client().get(BUCKET, &key).await;
        assert!(read.is_ok_and(|found| found.is_some()), "{key} has been lost");
    }
}
