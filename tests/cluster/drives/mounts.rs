//! A path leads to no drive, to the wrong one, or to an old copy of the right one.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use shardwright_client::DriveState::{Failed, Retired, Up};
use shardwright_client::Status;
use tokio::time::{sleep, timeout};

use super::still::Still;
use super::{DRIVES, SERVERS, Scene, VICTIM, formatted, mount, states_of, unmount};
use crate::harness::{BUCKET, KIB, MIB, Shim, eventually, files, succeeds};

fn swap(one: &Path, other: &Path) {
    let [one_away, other_away] = [one, other].map(unmount);
    mount(&one_away, other);
    mount(&other_away, one);
}

/// Has these drives take new volumes, for which the servers that are down must return. Then every
/// value must be readable from what the victim finds on its drives after a restart.
async fn assert_written_correctly(mut scene: Scene, numbers: &[usize]) {
    scene.start(&scene.cluster.all_but(&scene.cluster.running()));
    scene.cluster.recovered().await;
    for &number in numbers {
        scene.takes_volumes(number).await;
    }
    scene.cluster.depend_on(&[VICTIM]);
    scene.cluster.kill(&[VICTIM]);
    scene.start(&[VICTIM]);
    scene.up_with(VICTIM, &[Up, Up, Up]).await;
    scene.check(&[VICTIM]).await;
}

#[tokio::test]
async fn a_servers_drives_may_change_places_while_it_is_stopped_or_running() {
    let mut scene = Scene::new().await;
    // With F others down, nothing could be repaired if a swap did cost the shares.
    scene.cluster.depend_on(&[VICTIM]);
    scene.cluster.kill(&[VICTIM]);
    swap(&scene.drive(0), &scene.drive(1));
    scene.start(&[VICTIM]);
    scene.up_with(VICTIM, &[Up, Up, Up]).await;
    scene.archive.check(&scene.cluster.client()).await;

    let openings = || scene.cluster.log(VICTIM).matches("drive_in_use").count();
    let before = openings();
    swap(&scene.drive(1), &scene.drive(2));
    eventually("both drives to be opened again", async || {
        ensure!(openings() >= before + 2);
        Ok(())
    })
    .await;
    scene.up_with(VICTIM, &[Up, Up, Up]).await;
    scene.archive.check(&scene.cluster.client()).await;
    assert_written_correctly(scene, &[0, 1, 2]).await;
}

#[tokio::test]
async fn another_servers_drive_is_neither_used_nor_changed() {
    const OTHER: usize = VICTIM + 1;
    let mut scene = Scene::new().await;
    let paths = [scene.drive(0), scene.cluster.drive(OTHER, 0)];
    scene.cluster.kill(&[VICTIM, OTHER]);
    swap(&paths[0], &paths[1]);
    let before = paths.each_ref().map(|path| files::contents(path));
    scene.start(&[VICTIM, OTHER]);
    scene.up_with(VICTIM, &[Failed, Up, Up]).await;
    scene.up_with(OTHER, &[Failed, Up, Up]).await;
    assert!(before == paths.each_ref().map(|path| files::contents(path)), "a drive was changed");
    scene.depend_on(&[VICTIM, OTHER]).await;
}

#[tokio::test]
async fn an_empty_mount_point_stays_empty_and_its_drive_may_come_late() {
    let mut scene = Scene::new().await;
    scene.cluster.kill(&[VICTIM]);
    let away = unmount(&scene.drive(0));
    scene.start(&[VICTIM]);
    scene.up_with(VICTIM, &[Failed, Up, Up]).await;
    scene.takes_volumes(1).await;
    mount(&away, &scene.drive(0));
    scene.up_with(VICTIM, &[Up, Up, Up]).await;
    scene.takes_volumes(0).await;
    scene.depend_on(&[VICTIM]).await;
}

#[tokio::test]
async fn nothing_is_lost_if_all_servers_start_before_any_drive_is_mounted() {
    let mut scene = Scene::new().await;
    let all = scene.cluster.all();
    scene.cluster.kill(&all);
    let places = all.iter().flat_map(|&id| (0..DRIVES).map(move |number| (id, number)));
    let drives: Vec<_> = places.map(|(id, number)| scene.cluster.drive(id, number)).collect();
    let away: Vec<_> = drives.iter().map(|drive| unmount(drive)).collect();
    scene.start(&all);
    let has_missed_packs = |status: &shardwright_client::Status| {
        let node = &status.nodes[VICTIM];
        states_of(status, VICTIM) == [Failed; 3] && node.lost_packs + node.unreachable_packs > 0
    };
    scene.cluster.until(VICTIM, "repair to give up", has_missed_packs).await;
    let status = scene.cluster.until(VICTIM, "a status", |_| true).await;
    assert_eq!(status.nodes[VICTIM].lost_packs, 0, "a drive that is not mounted may yet return");

    away.iter().zip(&drives).for_each(|(away, drive)| mount(away, drive));
    for id in all {
        scene.up_with(id, &[Up, Up, Up]).await;
    }
    scene.depend_on(&[VICTIM]).await;
}

#[tokio::test]
async fn an_old_copy_of_a_drive_is_brought_up_to_date_before_its_server_counts_as_up() {
    let mut scene = Scene::new().await;
    let (drive, copy) = (scene.drive(0), scene.cluster.site.path("old-drive"));
    scene.cluster.pause(&[VICTIM]);
    files::copy(&drive, &copy);
    scene.cluster.resume(&[VICTIM]);
    scene.takes_volumes(0).await;

    scene.cluster.kill(&[VICTIM]);
    fs::remove_dir_all(&drive).unwrap();
    files::copy(&copy, &drive);
    scene.start(&[VICTIM]);
    scene.up_with(VICTIM, &[Up, Up, Up]).await;
    scene.depend_on(&[VICTIM]).await;
}

#[tokio::test]
async fn a_drive_that_returns_damaged_does_not_displace_the_shares_that_replaced_its_own() {
    // The damage must go unnoticed. Opening a drive verifies only its newest files.
    let tuning = [("scrub_bytes_per_s", 0), ("segment_bytes", 128 * KIB)];
    let mut scene = Scene::open(formatted(SERVERS).await, &tuning).await;
    let away = unmount(&scene.drive(0));
    scene.up_with(VICTIM, &[Failed, Up, Up]).await;
    for file in files::under(&away.join("shares")) {
        let step = 50 * KIB;
        files::flip(
            &file,
            (step as u64..files::len(&file).saturating_sub(step as u64)).step_by(step),
        );
    }
    // Nothing can be repaired a second time.
    scene.cluster.depend_on(&[VICTIM]);
    mount(&away, &scene.drive(0));
    scene.up_with(VICTIM, &[Up, Up, Up]).await;
    scene.load.advance(200).await;
    scene.archive.check(&scene.cluster.client()).await;
    assert_written_correctly(scene, &[0]).await;
}

/// The data directory is moved to a new disk, which is later not mounted over the original.
#[tokio::test]
async fn a_cluster_that_starts_on_old_data_directories_frees_nothing_on_its_drives() {
    let mut still = Still::empty(1).await;
    let (real, away) = still.fill_and_outdate_directory().await;
    still.cluster.start(&[0]);
    still.cluster.ordering().await;
    // A session's id is an index. So the old history takes the real one's shares for orphans, and
    // settles, only once it has gone beyond their sessions, and has closed its own with those ids.
    let mut patience = Duration::from_secs(10);
    let problem = loop {
        still.cluster.lengthen_history(64).await;
        still.cluster.kill(&[0]);
        still.cluster.start(&[0]);
        still.cluster.ordering().await;
        match timeout(patience, still.cluster.until(0, "calm", |it| it.settled)).await {
            Ok(status) => break status.nodes[0].drives[0].problem.clone(),
            Err(_) => patience *= 2,
        }
    };
    // Retiring the drive must not move them to where they would be freed.
    succeeds(still.cluster.command("drive retire", 0).arg(still.cluster.drive(0, 0))).await;
    _ = timeout(Duration::from_secs(4), still.with_drives(0, &[Retired])).await;

    still.cluster.kill(&[0]);
    files::remove(real.clone());
    fs::rename(away, real).unwrap();
    still.cluster.site.remove_bookmark(0);
    still.cluster.start(&[0]);
    still.check_after_restart().await;
    assert!(problem.is_some_and(|it| it.contains("data directories are probably old")));
}

/// The old history would compact the volumes, and free them.
#[tokio::test]
async fn a_drive_knows_an_old_data_directory_although_it_has_taken_no_share_since() {
    let mut still = Still::new(1).await;
    let cluster = &mut still.cluster;
    cluster.kill(&[0]);
    cluster.back_up(0);
    cluster.start(&[0]);
    cluster.recovered().await;
    cluster.client().put(BUCKET, "empty", "").await.unwrap();
    cluster.kill(&[0]);
    let name = format!("shares/{:016x}-0-mark.history", cluster.owner(0).cluster);
    let mark = cluster.drive(0, 0).join(name);
    let before = fs::read(&mark).unwrap();
    cluster.start(&[0]);
    let has_left = async |old: &[u8]| {
        Some(fs::read(&mark)?).filter(|new| new != old).context("the mark is as it was")
    };
    let started = eventually("the drive to note the start", async || has_left(&before).await).await;
    cluster.client().delete(BUCKET, "empty").await.unwrap();
    eventually("the drive to note a later write", async || has_left(&started).await).await;

    cluster.kill(&[0]);
    cluster.site.remove_bookmark(0);
    files::remove(cluster.data_dir(0).to_owned());
    fs::rename(cluster.backup_dir(0), cluster.data_dir(0)).unwrap();
    cluster.start(&[0]);
    let tells = |status: &Status| {
        let mut problems = status.nodes.iter().flat_map(|it| &it.drives).flat_map(|it| &it.problem);
        problems.any(|it| it.contains("data directories are probably old"))
    };
    cluster.until(0, "the problem", tells).await;
    cluster.reopen(0).await;
    assert!(!tells(&cluster.settled().await));
}

/// The copies would take the place of the drive's, and go with the old directory.
#[tokio::test]
async fn a_drive_of_another_history_keeps_the_shares_that_have_been_copied_off_it() {
    let mut still = Still::empty(1).await;
    let (real, away) = still.fill_and_outdate_directory().await;
    let drive = still.cluster.drive(0, 0);
    for file in files::segments(&drive) {
        fs::copy(&file, real.join("shares").join(file.file_name().unwrap())).unwrap();
    }
    succeeds(still.cluster.command("drive retire", 0).arg(&drive)).await;
    still.cluster.start(&[0]);
    let is_doubted = |it: &Status| it.nodes[0].drives.iter().any(|drive| drive.problem.is_some());
    still.cluster.ordering().await;
    still.cluster.until(0, "the verdict", is_doubted).await;
    // Nothing shows that a copy has been spared. Its blocks would be freed within this time.
    sleep(Duration::from_secs(4)).await;

    still.cluster.kill(&[0]);
    files::remove(real.clone());
    fs::rename(away, real).unwrap();
    still.cluster.site.remove_bookmark(0);
    still.cluster.start(&[0]);
    still.check_after_restart().await;
}

/// Only the server's descriptor has the segment's last half, and the drive has no room for it.
#[tokio::test]
async fn a_drive_that_is_taken_out_of_use_still_saves_a_file_that_waits_for_room() {
    let mut still = Still::empty(1).await;
    let (drive, shim) = (still.cluster.drive(0, 0), Shim::new(&still.cluster).await);
    still.cluster.kill(&[0]);
    still.cluster.tune(&[0], &[("segment_bytes", 32 * MIB)]);
    shim.start_server(&mut still.cluster, 0);
    still.up_with(0, &[Up]).await;
    still.fill().await;

    shim.fill(0, drive.to_str().unwrap());
    still.cluster.pause(&[0]);
    let segments = files::segments(&drive).into_iter().map(|it| (fs::read(&it).unwrap(), it));
    let (bytes, largest) = segments.max_by_key(|(bytes, _)| bytes.len()).unwrap();
    files::replace(&largest, &bytes[..bytes.len() / 2]);
    let [label, away] = [drive.join("drive"), still.cluster.site.path("label")];
    fs::rename(&label, &away).unwrap();
    still.cluster.resume(&[0]);
    still.with_drives(0, &[Failed]).await;
    // A server that gives the file up does so within this time.
    tokio::time::sleep(Duration::from_secs(2)).await;

    shim.make_room(0);
    fs::rename(away, label).unwrap();
    still.with_drives(0, &[Up]).await;
    still.check_after_restart().await;
}
