//! Drives are added, replaced and retired, and no server is restarted for that.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use futures::future::join;
use shardwright_client::DriveState::{Failed, Retired, Retiring, Up};
use shardwright_client::{DriveStatus, Status};

use super::still::Still;
use super::{DRIVES, SEGMENT_BYTES, Scene, VICTIM, add, mount, states_of, unmount};
use crate::harness::{
    BUCKET, Cluster, DriveFault, Shim, Value, Values, eventually, fails, files, shardwright,
    succeeds,
};

async fn run(scene: &Scene, verb: &str, number: usize) {
    succeeds(scene.cluster.command(verb, VICTIM).arg(scene.drive(number))).await;
}

#[tokio::test]
async fn a_drive_is_added_and_a_dead_one_replaced() {
    let mut scene = Scene::new().await;
    add(&scene.cluster, VICTIM, DRIVES).await;
    scene.takes_volumes(DRIVES).await;

    scene.shim.break_drive(VICTIM, &scene.drive(0), DriveFault::Dead);
    scene.write_until("the failure", |status| states_of(status, VICTIM)[0] == Failed).await;
    fs::remove_dir_all(unmount(&scene.drive(0))).unwrap();
    scene.shim.mend_drive(VICTIM, DriveFault::Dead);
    let refusal = fails(scene.cluster.command("drive add", VICTIM).arg(scene.drive(0))).await;
    assert!(refusal.contains("not mounted"), "{refusal}");
    add(&scene.cluster, VICTIM, 0).await;
    scene.takes_volumes(0).await;
    scene.up_with(VICTIM, &[Up; 4]).await;
    scene.depend_on(&[VICTIM]).await;
}

/// With F others down, a share that retiring dropped could not be repaired.
#[tokio::test]
async fn retiring_every_drive_in_turn_loses_nothing_although_the_server_crashes() {
    let mut scene = Scene::new().await;
    scene.cluster.depend_on(&[VICTIM]);
    run(&scene, "drive retire", 0).await;
    scene.write_until("retiring to begin", |status| states_of(status, VICTIM)[0] != Up).await;
    scene.cluster.kill(&[VICTIM]);
    scene.start(&[VICTIM]);
    scene.up_with(VICTIM, &[Retired, Up, Up]).await;

    run(&scene, "drive retire", 1).await;
    run(&scene, "drive retire", 2).await;
    scene.up_with(VICTIM, &[Retired; 3]).await;
    for number in 0..DRIVES {
        run(&scene, "drive remove", number).await;
        fs::remove_dir_all(scene.drive(number)).unwrap();
    }
    scene.up_with(VICTIM, &[]).await;
    scene.check(&[VICTIM]).await;
}

#[tokio::test]
async fn retiring_onto_a_drive_that_hangs_drops_no_share() {
    let mut scene = Scene::new().await;
    scene.shim.break_drive(VICTIM, &scene.drive(1), DriveFault::Hang);
    run(&scene, "drive retire", 0).await;
    scene.up_with(VICTIM, &[Retired, Failed, Up]).await;
    fs::remove_dir_all(scene.drive(0)).unwrap();
    scene.depend_on(&[VICTIM]).await;
}

#[tokio::test]
async fn a_drive_is_not_retired_while_it_has_a_file_that_has_never_been_read() {
    let mut still = Still::new(1).await;
    let drive = still.cluster.drive(0, 0);
    still.cluster.kill(&[0]);
    // A link that loops cannot be opened even by root.
    let (file, away) = (files::segments(&drive).remove(1), still.cluster.site.path("away"));
    fs::rename(&file, &away).unwrap();
    symlink(file.file_name().unwrap(), &file).unwrap();
    still.cluster.start(&[0]);
    succeeds(still.cluster.command("drive retire", 0).arg(&drive)).await;
    let has_ended = |it: &DriveStatus| it.state == Retired || it.problem.is_some();
    let has_ended = |status: &Status| status.nodes.iter().flat_map(|it| &it.drives).any(has_ended);
    let status = still.cluster.until(0, "all that can be read to be moved", has_ended).await;
    let DriveStatus { state, problem, .. } = &status.nodes[0].drives[0];
    assert_eq!(*state, Retiring);
    assert!(problem.as_ref().unwrap().contains(file.file_name().unwrap().to_str().unwrap()));

    fs::rename(&away, &file).unwrap();
    still.up_with(0, &[Retired]).await;
    succeeds(still.cluster.command("drive remove", 0).arg(&drive)).await;
    fs::remove_dir_all(&drive).unwrap();
    still.check_after_restart().await;
}

#[tokio::test]
async fn a_drive_that_is_slow_to_be_marked_retired_takes_no_shares_meanwhile() {
    let mut still = Still::new(1).await;
    still.cluster.kill(&[0]);
    add(&still.cluster, 0, 1).await;
    let shim = Shim::new(&still.cluster).await;
    shim.start_stallable(&mut still.cluster, &[0]);
    still.up_with(0, &[Up, Up]).await;
    let [full, slow] = [0, 1].map(|number| still.cluster.drive(0, number));
    // The command syncs the directory too, but it has no shim.
    let stall = shim.stall_names(0, &slow);
    succeeds(still.cluster.command("drive retire", 0).arg(&slow)).await;
    still.cluster.until(0, "the mark to be made", |_| slow.join("retired").exists()).await;

    succeeds(still.cluster.command("drive retire", 0).arg(&full)).await;
    still.cluster.until(0, "the shares to move", |status| states_of(status, 0)[0] == Retired).await;
    drop(stall);
    still.with_drives(0, &[Retired, Retired]).await;
    still.check_after_restart().await;
}

#[tokio::test]
async fn a_drive_that_works_and_has_shares_cannot_be_removed() {
    let mut still = Still::new(1).await;
    let drive = still.cluster.drive(0, 0);
    let refusal = fails(still.cluster.command("drive remove", 0).arg(&drive)).await;
    assert!(refusal.contains("drive retire"), "{refusal}");
    still.cluster.kill(&[0]);
    fails(still.cluster.command("drive remove", 0).arg(&drive)).await;
    unmount(&drive);
    succeeds(still.cluster.command("drive remove", 0).arg(&drive)).await;
}

#[tokio::test]
async fn an_empty_drive_is_not_removed_if_a_share_reaches_it_before_its_server_notices() {
    let mut still = Still::empty(1).await;
    still.up_with(0, &[Up]).await;
    let cluster = &mut still.cluster;
    let (drive, config) = (cluster.drive(0, 0), cluster.config(0).to_owned());
    let is_listed = || fs::read_to_string(&config).unwrap().contains(drive.to_str().unwrap());
    cluster.pause(&[0]);
    let name = format!("{:016x}-0-{:010}-{:016x}.segment", cluster.owner(0).cluster, 1, 0);
    let late = drive.join("shares").join(name);
    let arrive = async {
        let is_unlisted = async || (!is_listed()).then_some(()).context("it is listed");
        eventually("the list to change", is_unlisted).await;
        fs::write(&late, "").unwrap();
    };
    let (refusal, ()) = join(fails(cluster.command("drive remove", 0).arg(&drive)), arrive).await;
    assert!(refusal.contains("drive retire") && is_listed(), "{refusal}");

    fs::remove_file(late).unwrap();
    cluster.resume(&[0]);
    succeeds(cluster.command("drive remove", 0).arg(&drive)).await;
    still.with_drives(0, &[]).await;
}

#[tokio::test]
async fn a_drive_is_not_retired_into_the_mount_point_of_a_disk_that_is_late() {
    let mut still = Still::new(1).await;
    let (drive, shares) = (still.cluster.drive(0, 0), still.cluster.data_dir(0).join("shares"));
    still.cluster.kill(&[0]);
    let disk = unmount(&shares);
    still.cluster.start(&[0]);
    succeeds(still.cluster.command("drive retire", 0).arg(&drive)).await;
    let has_ended = |it: &DriveStatus| it.state == Retired || it.problem.is_some();
    let has_ended = |status: &Status| status.nodes.iter().flat_map(|it| &it.drives).any(has_ended);
    let status = still.cluster.until(0, "retiring to end or to wait", has_ended).await;
    assert_eq!(states_of(&status, 0), [Retiring]);

    still.cluster.kill(&[0]);
    fs::remove_dir_all(&shares).unwrap();
    fs::rename(disk, shares).unwrap();
    still.cluster.start(&[0]);
    still.up_with(0, &[Retired]).await;
    fs::remove_dir_all(&drive).unwrap();
    still.check_after_restart().await;
}

#[tokio::test]
async fn an_old_copy_beneath_the_mount_point_of_a_drive_takes_no_shares_until_it_is_added() {
    let mut still = Still::empty(1).await;
    let (drive, old) = still.copy_drive().await;

    still.cluster.kill(&[0]);
    fs::rename(&drive, still.cluster.site.path("real")).unwrap();
    fs::rename(&old, &drive).unwrap();
    still.cluster.start(&[0]);
    still.up_with(0, &[Up]).await;
    for _ in 0..8 {
        Values::write(&still.cluster.client(), [SEGMENT_BYTES]).await;
    }
    let is_merged = |status: &Status| status.sets.iter().any(|set| set.packs < 8);
    let status = still.cluster.until(0, "a volume", is_merged).await;
    assert!(files::segments(&drive).is_empty(), "the mount would hide a volume");
    assert!(status.nodes[0].drives[0].problem.as_ref().unwrap().contains("drive add"));

    add(&still.cluster, 0, 0).await;
    still.fill().await;
    still.check_after_restart().await;
}

#[tokio::test]
async fn nothing_is_freed_on_an_old_copy_of_a_drive_until_it_is_added() {
    let mut still = Still::empty(1).await;
    let keys = Vec::from_iter((0..24).map(|number| number.to_string()));
    for key in &keys {
        still.cluster.client().put(BUCKET, key, Value::fresh(SEGMENT_BYTES).bytes()).await.unwrap();
    }
    let is_filled =
        |status: &Status| status.nodes[0].drives[0].disk_bytes > 8 * SEGMENT_BYTES as u64;
    still.cluster.until(0, "volumes on the drive", is_filled).await;
    still.cluster.settled().await;
    let (drive, old) = still.copy_drive().await;
    still.cluster.kill(&[0]);
    fs::remove_dir_all(&drive).unwrap();
    fs::rename(&old, &drive).unwrap();
    let (before, segments) = (files::contents(&drive), files::segments(&drive));

    still.cluster.start(&[0]);
    still.with_drives(0, &[Up]).await;
    still.cluster.settled().await;
    for key in &keys {
        assert!(still.cluster.client().get(BUCKET, key).await.unwrap().is_some());
        still.cluster.client().delete(BUCKET, key).await.unwrap();
    }
    still.cluster.until(0, "the packs to die", |status| status.sets[0].packs == 0).await;
    // A current drive frees them in less time.
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert!(segments.iter().all(|segment| segment.exists()), "a segment has been deleted");
    assert!(files::contents(&drive) == before, "files have changed");

    add(&still.cluster, 0, 0).await;
    still.cluster.until(0, "the drive to be freed", |status| !is_filled(status)).await;
}

#[tokio::test]
async fn waiting_for_all_to_be_up_does_not_overlook_a_disk_that_has_just_gone() {
    let mut still = Still::new(1).await;
    let cluster = &mut still.cluster;
    let listing = cluster.site.path("cluster.json");
    for disk in [cluster.drive(0, 0), cluster.data_dir(0).join("shares")] {
        succeeds(shardwright("status --wait-up --cluster").arg(&listing)).await;
        cluster.pause(&[0]);
        let away = unmount(&disk);
        cluster.resume(&[0]);
        fails(shardwright("status --wait-up --timeout 1 --cluster").arg(&listing)).await;
        cluster.kill(&[0]);
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(away, disk).unwrap();
        cluster.start(&[0]);
    }
}

#[tokio::test]
async fn a_wait_through_endpoints_overlooks_neither_files_nor_a_drive_that_have_just_gone() {
    let mut still = Still::new(1).await;
    let cluster = &mut still.cluster;
    let wait = |limit| {
        let arguments = format!("status --wait-up {limit} --endpoints {}", cluster.endpoint(0));
        let mut command = shardwright(&arguments);
        command.arg("--cluster").arg(cluster.site.path("cluster.json"));
        command
    };
    let (mut patient, mut brief) = (wait(""), wait("--timeout 1"));
    let drive = cluster.drive(0, 0);
    succeeds(&mut patient).await;
    let away = unmount(&drive);
    fails(&mut brief).await;

    cluster.kill(&[0]);
    fs::remove_dir_all(&drive).unwrap();
    fs::rename(away, &drive).unwrap();
    cluster.start(&[0]);
    succeeds(&mut patient).await;
    files::segments(&drive).into_iter().for_each(|segment| drop(fs::remove_file(segment)));
    fails(&mut brief).await;
}

#[tokio::test]
async fn no_server_may_stop_until_a_drive_that_has_just_gone_has_been_made_up_for() {
    let still = Still::new(3).await;
    let cluster = &still.cluster;
    let listing = cluster.site.path("cluster.json");
    succeeds(shardwright("status --wait-up --cluster").arg(&listing)).await;
    let on_flash = || files::segments(&cluster.data_dir(0).join("shares"));
    let before = on_flash();
    unmount(&cluster.drive(0, 0));
    let mut may_stop = tokio::process::Command::from(shardwright("may-stop --server 1 --cluster"));
    let answer = may_stop.arg(&listing).output().await.unwrap();
    let has_repaired = || on_flash().iter().any(|segment| !before.contains(segment));
    assert!(!answer.status.success() || has_repaired(), "{answer:?}");
}

#[tokio::test]
async fn a_drive_that_a_deployed_configuration_lacks_counts_as_absent_until_it_is_removed() {
    let mut still = Still::new(1).await;
    let (drive, config) = (still.cluster.drive(0, 0), still.cluster.config(0).to_owned());
    let text = fs::read_to_string(&config).unwrap();
    let stale = text.replace(&format!("\"{}\"", drive.display()), "");
    assert_ne!(stale, text);
    still.cluster.kill(&[0]);
    fs::write(&config, &stale).unwrap();
    still.cluster.start(&[0]);
    let has_missed =
        |status: &Status| status.nodes.iter().any(|it| it.lost_packs + it.unreachable_packs > 0);
    let status = still.cluster.until(0, "repair to give up", has_missed).await;
    assert_eq!((status.nodes[0].lost_packs, states_of(&status, 0)), (0, vec![Failed]));

    fails(still.cluster.command("drive remove", 0).arg(&drive)).await;
    let away = unmount(&drive);
    succeeds(still.cluster.command("drive remove", 0).arg(&drive)).await;
    still.with_drives(0, &[]).await;
    mount(&away, &drive);
    add(&still.cluster, 0, 0).await;
    still.check_after_restart().await;
}

#[tokio::test]
async fn a_retired_drive_that_still_has_shares_is_taken_back() {
    let mut still = Still::new(1).await;
    let drive = still.cluster.drive(0, 0);
    still.cluster.kill(&[0]);
    // An earlier release could leave this mark beside the only copies.
    fs::write(drive.join("retired"), "").unwrap();
    still.cluster.start(&[0]);
    still.with_drives(0, &[Retired]).await;
    add(&still.cluster, 0, 0).await;
    still.up_with(0, &[Up]).await;
    still.check_after_restart().await;
}

#[tokio::test]
async fn a_drive_must_be_at_the_top_of_a_file_system_that_no_other_drive_is_on() {
    let cluster = Cluster::formatted(1).await;
    // This is the one other file system that can be had without the right to mount. The tests' own
    // directory may be on it, so the command is told of another.
    let mut config: toml::Table = fs::read_to_string(cluster.config(0)).unwrap().parse().unwrap();
    config.insert("data_dir".into(), "/nonexistent".into());
    fs::write(cluster.config(0), config.to_string()).unwrap();
    let [first, second] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
    let refuses = async |path: &Path| {
        let refusal = fails(cluster.command("drive add", 0).arg(path)).await;
        assert!(refusal.contains("as another drive or as the directories above"), "{refusal}");
    };
    refuses(&first.path().join("deep")).await;
    succeeds(cluster.command("drive add", 0).arg(first.path())).await;
    refuses(second.path()).await;
}
