//! A share is on two of a server's disks, and only one of the copies will last.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use shardwright_client::DriveState::{Failed, Retired, Up};

use super::still::Still;
use super::{add, mount, unmount};
use crate::harness::{KIB, Shim, files, succeeds};

/// The server of these tests that has its drives fail.
const FIRST: usize = 0;

/// Takes the first drive away until it has been repaired onto a second, and rots it meanwhile.
async fn repair_and_rot(still: &mut Still) -> PathBuf {
    add(&still.cluster, FIRST, 1).await;
    still.up_with(FIRST, &[Up, Up]).await;
    let away = unmount(&still.cluster.drive(FIRST, 0));
    still.up_with(FIRST, &[Failed, Up]).await;
    for file in files::segments(&away) {
        let margin = 2 * KIB as u64;
        files::flip(&file, (margin..files::len(&file).saturating_sub(margin)).step_by(8 * KIB));
    }
    away
}

/// Nothing can be repaired a second time, since F other servers are down before the drives meet.
async fn assert_good_copies_stay(mut still: Still) {
    still.up_with(FIRST, &[Up, Up]).await;
    still.cluster.settled().await;
    still.check_after_restart().await;
}

#[tokio::test]
async fn a_rotten_drive_that_is_mounted_first_does_not_displace_its_repaired_shares() {
    let mut still = Still::new(3).await;
    let rotten = repair_and_rot(&mut still).await;
    still.cluster.settled().await;
    still.cluster.kill(&[FIRST]);
    still.cluster.depend_on(&[FIRST]);
    mount(&rotten, &still.cluster.drive(FIRST, 0));
    let good = unmount(&still.cluster.drive(FIRST, 1));
    still.cluster.start(&[FIRST]);
    still.with_drives(FIRST, &[Up, Failed]).await;
    still.cluster.serving().await;
    mount(&good, &still.cluster.drive(FIRST, 1));
    assert_good_copies_stay(still).await;
}

#[tokio::test]
async fn a_rotten_drive_with_more_layers_does_not_displace_its_repaired_shares() {
    let mut still = Still::empty(5).await;
    still.cluster.kill(&[4]);
    still.fill().await;
    let rotten = repair_and_rot(&mut still).await;
    still.cluster.start(&[4]);
    still.cluster.settled().await;
    still.cluster.depend_on(&[FIRST]);
    mount(&rotten, &still.cluster.drive(FIRST, 0));
    assert_good_copies_stay(still).await;
}

#[tokio::test]
async fn a_sound_drive_that_returns_leaves_one_copy_of_each_share() {
    let mut still = Still::new(3).await;
    add(&still.cluster, FIRST, 1).await;
    let before = still.cluster.settled().await.nodes[FIRST].disk_bytes;
    let away = unmount(&still.cluster.drive(FIRST, 0));
    still.up_with(FIRST, &[Failed, Up]).await;
    mount(&away, &still.cluster.drive(FIRST, 0));
    still.up_with(FIRST, &[Up, Up]).await;
    let after = &still.cluster.settled().await.nodes[FIRST];
    assert!(after.disk_bytes < before * 5 / 4 && after.copied_shares == 0, "{before}, {after:?}");
    still.cluster.depend_on(&[FIRST]);
    still.check_after_restart().await;
}

/// The operator may go on to remove either the originals or the copies.
async fn copy_to_another_drive(is_stopped: bool, removed: usize) {
    let mut still = Still::new(1).await;
    add(&still.cluster, FIRST, 1).await;
    still.up_with(FIRST, &[Up, Up]).await;
    if is_stopped {
        still.cluster.kill(&[FIRST]);
    }
    let shares = [0, 1].map(|number| still.cluster.drive(FIRST, number).join("shares"));
    for file in files::segments(&shares[0]) {
        files::replace(&shares[1].join(file.file_name().unwrap()), &fs::read(&file).unwrap());
    }
    if is_stopped {
        still.cluster.start(&[FIRST]);
    }
    let has_noticed = |status: &shardwright_client::Status| {
        let node = &status.nodes[FIRST];
        node.copied_shares > 0 || files::segments(&shares[1]).is_empty()
    };
    still.cluster.until(FIRST, "the copies to be reported", has_noticed).await;
    still.cluster.settled().await;

    files::segments(&shares[removed]).into_iter().for_each(files::remove);
    still.check_after_restart().await;
}

#[tokio::test]
async fn files_that_are_copied_between_the_drives_of_a_running_server_are_all_kept() {
    tokio::join!(copy_to_another_drive(false, 0), copy_to_another_drive(false, 1));
}

#[tokio::test]
async fn files_that_are_copied_between_the_drives_of_a_stopped_server_are_all_kept() {
    tokio::join!(copy_to_another_drive(true, 0), copy_to_another_drive(true, 1));
}

/// Starts the server, two of whose drives lead to the same shares.
async fn assert_one_path_is_refused(mut still: Still) {
    still.cluster.start(&[FIRST]);
    let status = still.cluster.settled().await;
    let problems = status.nodes[FIRST].drives.iter().filter_map(|drive| drive.problem.as_ref());
    assert_eq!(problems.filter(|it| it.contains("by another path")).count(), 1, "{status:#?}");
    still.check_after_restart().await;
}

#[tokio::test]
async fn a_directory_of_shares_that_is_reached_by_two_paths_is_used_once() {
    let mut still = Still::new(1).await;
    still.cluster.kill(&[FIRST]);
    add(&still.cluster, FIRST, 1).await;
    let shares = [0, 1].map(|number| still.cluster.drive(FIRST, number).join("shares"));
    symlink(&shares[0], &shares[1]).unwrap();
    assert_one_path_is_refused(still).await;
}

/// A dead server whose first drive has all its volumes, and the paths of its drives.
async fn stopped_with_two_drives() -> (Still, [PathBuf; 2]) {
    let mut still = Still::new(1).await;
    add(&still.cluster, FIRST, 1).await;
    still.up_with(FIRST, &[Up, Up]).await;
    still.cluster.kill(&[FIRST]);
    let drives = [0, 1].map(|number| still.cluster.drive(FIRST, number));
    (still, drives)
}

#[tokio::test]
async fn a_drive_to_whose_files_another_has_links_can_be_destroyed_once_it_is_retired() {
    let (mut still, drives) = stopped_with_two_drives().await;
    for file in files::segments(&drives[0]) {
        let moved = drives[1].join("shares").join(file.file_name().unwrap());
        fs::rename(&file, &moved).unwrap();
        symlink(moved, file).unwrap();
    }
    still.cluster.start(&[FIRST]);
    still.up_with(FIRST, &[Up, Up]).await;
    succeeds(still.cluster.command("drive retire", FIRST).arg(&drives[1])).await;
    still.with_drives(FIRST, &[Up, Retired]).await;
    unmount(&drives[1]);
    still.check_after_restart().await;
}

#[tokio::test]
async fn a_drive_that_has_a_link_to_a_directory_of_anothers_shares_is_not_used_beside_it() {
    let (still, drives) = stopped_with_two_drives().await;
    let [link, moved] = drives.each_ref().map(|drive| drive.join("shares/0001"));
    fs::create_dir(&moved).unwrap();
    for file in files::segments(&drives[0]) {
        fs::rename(&file, moved.join(file.file_name().unwrap())).unwrap();
    }
    symlink(moved, link).unwrap();
    assert_one_path_is_refused(still).await;
}

#[tokio::test]
async fn a_drive_that_reaches_the_data_directorys_shares_is_refused_although_no_lock_shows_that() {
    let mut still = Still::new(1).await;
    still.cluster.kill(&[FIRST]);
    add(&still.cluster, FIRST, 1).await;
    let alias = still.cluster.drive(FIRST, 1).join("shares");
    symlink(still.cluster.data_dir(FIRST).join("shares"), alias).unwrap();
    Shim::new(&still.cluster).await.start_without_locks(&mut still.cluster, FIRST);
    still.up_with(FIRST, &[Up, Failed]).await;
    still.fill().await;
    still.check_after_restart().await;
}

/// The first drive is mounted only once the second, into which it has a link, may be destroyed.
async fn link_into_a_retired_drive(directory: &str) {
    let (mut still, drives) = stopped_with_two_drives().await;
    let [link, moved] = drives.each_ref().map(|drive| drive.join(directory));
    fs::create_dir_all(&moved).unwrap();
    for file in files::segments(&drives[0]) {
        fs::rename(&file, moved.join(file.file_name().unwrap())).unwrap();
    }
    _ = fs::remove_dir_all(&link);
    symlink(moved, link).unwrap();
    let away = unmount(&drives[0]);
    still.cluster.start(&[FIRST]);
    still.up_with(FIRST, &[Failed, Up]).await;
    succeeds(still.cluster.command("drive retire", FIRST).arg(&drives[1])).await;
    still.with_drives(FIRST, &[Failed, Retired]).await;

    mount(&away, &drives[0]);
    let is_tried = |status: &shardwright_client::Status| {
        let drive = &status.nodes[FIRST].drives[0];
        drive.disk_bytes > 0 || drive.problem.as_ref().is_some_and(|it| it.contains("the link"))
    };
    still.cluster.until(FIRST, "the drive to be refused, or written to", is_tried).await;
    still.cluster.settled().await;
    unmount(&drives[1]);
    still.check_after_restart().await;
}

#[tokio::test]
async fn nothing_is_written_through_a_link_to_a_drive_that_has_been_retired() {
    tokio::join!(link_into_a_retired_drive("shares"), link_into_a_retired_drive("shares/0001"));
}

/// Nothing at the link's end shows whose it is. Nor does anything at the end of a bind mount.
#[tokio::test]
async fn nothing_is_written_through_a_link_to_any_other_place_on_a_retired_drive() {
    let mut still = Still::new(1).await;
    let drives = [0, 1].map(|number| still.cluster.drive(FIRST, number));
    succeeds(still.cluster.command("drive retire", FIRST).arg(&drives[0])).await;
    still.with_drives(FIRST, &[Retired]).await;
    still.cluster.kill(&[FIRST]);
    add(&still.cluster, FIRST, 1).await;
    let spare = drives[0].join("spare/room");
    fs::create_dir_all(&spare).unwrap();
    symlink(spare, drives[1].join("shares")).unwrap();
    still.cluster.start(&[FIRST]);
    let is_tried = |status: &shardwright_client::Status| {
        let Some(drive) = status.nodes[FIRST].drives.get(1) else { return false };
        drive.disk_bytes > 0 || drive.problem.as_ref().is_some_and(|it| it.contains("the link"))
    };
    still.cluster.until(FIRST, "the drive to be refused, or written to", is_tried).await;
    still.cluster.settled().await;
    unmount(&drives[0]);
    still.check_after_restart().await;
}

/// Without locks, the link is as a bind mount would be: the drive is used beside it.
#[tokio::test]
async fn a_drive_can_be_destroyed_once_it_is_retired_although_the_data_directory_reaches_into_it() {
    let mut still = Still::new(1).await;
    let drive = still.cluster.drive(FIRST, 0);
    succeeds(still.cluster.command("drive retire", FIRST).arg(&drive)).await;
    still.with_drives(FIRST, &[Retired]).await;
    still.cluster.kill(&[FIRST]);
    let [link, moved] = [still.cluster.data_dir(FIRST), &drive].map(|it| it.join("shares/0001"));
    fs::create_dir(&moved).unwrap();
    for file in files::segments(link.parent().unwrap()) {
        fs::rename(&file, moved.join(file.file_name().unwrap())).unwrap();
    }
    symlink(moved, &link).unwrap();
    fs::rename(drive.join("retired"), drive.join("retiring")).unwrap();
    Shim::new(&still.cluster).await.start_without_locks(&mut still.cluster, FIRST);
    still.with_drives(FIRST, &[Retired]).await;
    still.cluster.kill(&[FIRST]);
    unmount(&drive);
    files::remove(link);
    still.cluster.start(&[FIRST]);
    still.check_after_restart().await;
}
