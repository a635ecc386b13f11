//! Drives are added, replaced and retired, and no server is restarted for that.

use std::fs;
use std::os::unix::fs::symlink;

use shardwright_client::DriveState::{Failed, Retired, Retiring, Up};
use shardwright_client::{DriveStatus, Status};

use super::still::Still;
use super::{DRIVES, Scene, VICTIM, add, states_of, unmount};
use crate::harness::{DriveFault, fails, files, succeeds};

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
