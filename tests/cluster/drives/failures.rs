//! A drive dies, hangs, turns read-only or fills up while its server runs.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use rustix::process::Signal;
use shardwright_client::DriveState::{Failed, Full, Up};

use super::still::Still;
use super::{SEGMENT_BYTES, Scene, VICTIM, add, states_of};
use crate::harness::{DriveFault, Shim, Values};

/// The drive stays broken to the end, so whatever waited for it would wait for ever.
async fn lose_a_drive(fault: DriveFault) {
    let mut scene = Scene::new().await;
    scene.shim.break_drive(VICTIM, &scene.drive(0), fault);
    scene.archive.check(&scene.cluster.client_of(&[VICTIM])).await;
    scene.write_until("the failure", |status| states_of(status, VICTIM)[0] == Failed).await;
    scene.up_with(VICTIM, &[Failed, Up, Up]).await;
    scene.cluster.depend_on(&[VICTIM]);
    scene.archive.write_more(&scene.cluster.client(), [SEGMENT_BYTES; 16]).await;
    scene.check(&[VICTIM]).await;
}

#[tokio::test]
async fn a_dead_drive_is_repaired_before_its_server_counts_as_up() {
    lose_a_drive(DriveFault::Dead).await;
}

#[tokio::test]
async fn a_hung_drive_holds_up_no_request_and_is_repaired() {
    lose_a_drive(DriveFault::Hang).await;
}

#[tokio::test]
async fn a_read_only_drive_is_repaired_before_its_server_counts_as_up() {
    lose_a_drive(DriveFault::ReadOnly).await;
}

#[tokio::test]
async fn a_full_drive_keeps_its_shares_and_takes_more_when_it_has_room() {
    let mut scene = Scene::new().await;
    scene.shim.break_drive(VICTIM, &scene.drive(0), DriveFault::Full);
    scene.write_until("a full drive", |status| states_of(status, VICTIM)[0] == Full).await;
    scene.takes_volumes(1).await;
    scene.archive.check(&scene.cluster.client()).await;
    scene.shim.mend_drive(VICTIM, DriveFault::Full);
    scene.up_with(VICTIM, &[Up, Up, Up]).await;
    scene.takes_volumes(0).await;
    scene.depend_on(&[VICTIM]).await;
}

#[tokio::test]
async fn a_server_starts_although_one_drive_hangs_and_another_is_dead() {
    let mut scene = Scene::new().await;
    scene.cluster.kill(&[VICTIM]);
    scene.shim.break_drive(VICTIM, &scene.drive(0), DriveFault::Hang);
    scene.shim.break_drive(VICTIM, &scene.drive(1), DriveFault::Dead);
    scene.start(&[VICTIM]);
    scene.up_with(VICTIM, &[Failed, Failed, Up]).await;
    scene.depend_on(&[VICTIM]).await;
}

#[tokio::test]
async fn a_hung_drive_does_not_keep_its_server_from_stopping() {
    let mut scene = Scene::new().await;
    scene.shim.break_drive(VICTIM, &scene.drive(0), DriveFault::Hang);
    scene.up_with(VICTIM, &[Failed, Up, Up]).await;
    let ending = scene.cluster.release(&[VICTIM]).remove(0).stop(Signal::TERM).await;
    assert!(ending.success(), "the server ended with {ending}");
    scene.check(&[]).await;
}

#[tokio::test]
async fn drives_that_fail_and_return_on_one_server_after_another_lose_nothing() {
    let mut scene = Scene::new().await;
    for id in scene.cluster.all() {
        scene.shim.break_drive(id, &scene.cluster.drive(id, 0), DriveFault::Dead);
        scene.up_with(id, &[Failed, Up, Up]).await;
        scene.shim.mend_drive(id, DriveFault::Dead);
        scene.load.advance(20).await;
    }
    for id in scene.cluster.all() {
        scene.up_with(id, &[Up, Up, Up]).await;
    }
    scene.depend_on(&[VICTIM]).await;
}

#[tokio::test]
async fn a_server_whose_drives_have_all_died_repairs_their_shares_onto_flash() {
    let mut scene = Scene::new().await;
    scene.shim.break_drive(VICTIM, scene.drive(0).parent().unwrap(), DriveFault::Dead);
    scene.up_with(VICTIM, &[Failed; 3]).await;
    scene.depend_on(&[VICTIM]).await;
}

/// Starts the only server with a drive that hangs on this file, and waits until it has failed.
async fn start_hanging_on(still: &mut Still, file: &Path) {
    let shim = Shim::new(&still.cluster).await;
    shim.break_drive(0, file, DriveFault::Hang);
    shim.start_server(&mut still.cluster, 0);
    still.with_drives(0, &[Failed]).await;
}

#[tokio::test]
async fn a_drive_that_hangs_while_it_is_opened_fails_and_does_not_keep_its_server_down() {
    let mut still = Still::new(1).await;
    still.cluster.kill(&[0]);
    let shares = still.cluster.drive(0, 0).join("shares");
    start_hanging_on(&mut still, &shares).await;
    still.cluster.serving().await;
    Values::write(&still.cluster.client(), [SEGMENT_BYTES])
        .await
        .check(&still.cluster.client())
        .await;
}

#[tokio::test]
async fn a_drive_that_replaces_one_that_hangs_for_ever_is_used() {
    let mut still = Still::empty(1).await;
    still.cluster.kill(&[0]);
    // The shim knows a drive by its path, so the old one gets a path that the new one has not.
    let (drive, old) = (still.cluster.drive(0, 0), still.cluster.site.path("old-drive"));
    fs::rename(&drive, &old).unwrap();
    symlink(&old, &drive).unwrap();
    start_hanging_on(&mut still, &old).await;
    fs::remove_file(&drive).unwrap();
    add(&still.cluster, 0, 0).await;
    still.up_with(0, &[Up]).await;
    still.fill().await;
    still.check_after_restart().await;
}
