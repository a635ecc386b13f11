//! The number that tells a drive from its old copies rots, or is truly old.

use std::fs;

use shardwright_client::DriveState::Up;
use shardwright_client::Status;

use super::still::Still;
use crate::harness::{KIB, files, succeeds};

fn held_bytes(status: &Status) -> u64 {
    status.nodes[0].drives[0].disk_bytes
}

async fn is_freed(still: &mut Still) {
    let is_freed = |status: &Status| status.settled && held_bytes(status) < 256 * KIB as u64;
    let status = still.cluster.until(0, "the drive to be freed", is_freed).await;
    assert_eq!(status.nodes[0].drives[0].problem, None);
}

#[tokio::test]
async fn a_drive_whose_number_has_rotted_frees_deleted_values() {
    let mut still = Still::new(1).await;
    still.cluster.kill(&[0]);
    let number = still.cluster.drive(0, 0).join("number");
    files::flip(&number, [files::len(&number) - 1]);
    still.cluster.start(&[0]);
    still.up_with(0, &[Up]).await;
    still.delete_all().await;
    is_freed(&mut still).await;
}

#[tokio::test]
async fn a_cluster_is_not_settled_while_an_old_copy_of_a_drive_keeps_deleted_values() {
    let mut still = Still::new(1).await;
    let (drive, old) = still.copy_drive().await;
    still.cluster.kill(&[0]);
    fs::remove_dir_all(&drive).unwrap();
    fs::rename(old, &drive).unwrap();
    still.cluster.start(&[0]);
    still.up_with(0, &[Up]).await;
    still.delete_all().await;
    let counts_them = |status: &Status| {
        status.sets[0].packs == 0 && status.nodes[0].reclaim_bytes > held_bytes(status) / 2
    };
    assert!(!still.cluster.until(0, "the space to be counted", counts_them).await.settled);

    succeeds(still.cluster.command("drive add --shared-file-system", 0).arg(&drive)).await;
    is_freed(&mut still).await;
}
