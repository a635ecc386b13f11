//! Drives are added, replaced and retired, and no server is restarted for that.

use std::fs;

use shardwright_client::DriveState::{Failed, Retired, Up};

use super::{DRIVES, Scene, VICTIM, add, states_of, unmount};
use crate::harness::{DriveFault, fails, succeeds};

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
