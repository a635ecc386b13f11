//! A drive is late to mount, and what lies beneath its mount point has a label too.

use std::fs;
use std::path::Path;
use std::time::Duration;

use shardwright_client::DriveState::{Failed, Retired, Retiring, Up};
use shardwright_client::{DriveStatus, Status};
use tokio::time::timeout;

use super::still::Still;
use super::{add, unmount};
use crate::harness::succeeds;

/// Restarts the server with its drive and `other` exchanged, as mounting or unmounting would.
fn exchange(still: &mut Still, other: &Path) {
    let (drive, aside) = (still.cluster.drive(0, 0), still.cluster.site.path("aside"));
    still.cluster.kill(&[0]);
    for (from, to) in [(&*drive, &*aside), (other, &drive), (&aside, other)] {
        fs::rename(from, to).unwrap();
    }
    still.cluster.start(&[0]);
}

/// Checks that the values on the real drive are not called gone, and returns what is in its place.
async fn in_its_place(still: &mut Still) -> DriveStatus {
    let has_missed = |status: &Status| {
        status.nodes.iter().any(|it| {
            let has_problem = it.drives.iter().any(|drive| drive.problem.is_some());
            it.lost_packs > 0 || it.unreachable_packs > 0 && has_problem
        })
    };
    let status = still.cluster.until(0, "repair to give up", has_missed).await;
    assert_eq!(status.nodes[0].lost_packs, 0);
    status.nodes[0].drives[0].clone()
}

#[tokio::test]
async fn an_old_copy_of_a_drive_is_not_retired_and_the_real_one_counts_as_absent() {
    let mut still = Still::empty(1).await;
    let (drive, old) = still.copy_drive().await;
    still.fill().await;

    exchange(&mut still, &old);
    in_its_place(&mut still).await;
    succeeds(still.cluster.command("drive retire", 0).arg(&drive)).await;
    still.with_drives(0, &[Retiring]).await;
    assert!(timeout(Duration::from_secs(2), still.with_drives(0, &[Retired])).await.is_err());
    exchange(&mut still, &old);
    still.check_after_restart().await;
}

/// Mounts a new drive over the present one, fills it, and then starts without it.
async fn replace_and_uncover(mut still: Still, is_removed: bool) -> DriveStatus {
    let drive = still.cluster.drive(0, 0);
    still.cluster.kill(&[0]);
    let former = unmount(&drive);
    if is_removed {
        succeeds(still.cluster.command("drive remove", 0).arg(&drive)).await;
    }
    add(&still.cluster, 0, 0).await;
    still.cluster.start(&[0]);
    still.up_with(0, &[Up]).await;
    still.fill().await;

    exchange(&mut still, &former);
    let found = in_its_place(&mut still).await;
    exchange(&mut still, &former);
    still.check_after_restart().await;
    found
}

async fn a_former_drive_takes_no_shares(is_removed: bool) {
    let mut still = Still::empty(1).await;
    still.up_with(0, &[Up]).await;
    let found = replace_and_uncover(still, is_removed).await;
    assert!(found.problem.unwrap().contains("takes no shares"));
}

#[tokio::test]
async fn a_replaced_drive_that_shows_again_takes_no_shares() {
    a_former_drive_takes_no_shares(false).await;
}

#[tokio::test]
async fn a_removed_drive_that_shows_again_takes_no_shares() {
    a_former_drive_takes_no_shares(true).await;
}

#[tokio::test]
async fn a_retired_drive_that_shows_again_is_not_taken_for_its_successor() {
    let mut still = Still::empty(1).await;
    still.up_with(0, &[Up]).await;
    succeeds(still.cluster.command("drive retire", 0).arg(still.cluster.drive(0, 0))).await;
    still.with_drives(0, &[Retired]).await;
    assert_eq!(replace_and_uncover(still, false).await.state, Failed);
}
