//! Drives of different sizes, and flash that runs low.

use anyhow::{bail, ensure};
use shardwright_client::{DriveState, DriveStatus, Error, Status};

use super::{DRIVES, SEGMENT_BYTES, SMALL_VOLUMES, Scene, VICTIM, add, formatted, states_of};
use crate::harness::{
    BUCKET, DriveFault, MIB, Shim, Value, Values, eventually, long_key, succeeds,
};

#[tokio::test]
async fn drives_of_different_sizes_fill_in_proportion() {
    const SIZES: [usize; DRIVES] = [128 * MIB, 256 * MIB, 512 * MIB];
    let cluster = formatted(3).await;
    for (number, bytes) in SIZES.into_iter().enumerate() {
        Shim::size_drive(&cluster.drive(VICTIM, number), bytes);
    }
    let mut scene = Scene::open(cluster, &[]).await;
    scene.archive.write_more(&scene.cluster.client(), [SEGMENT_BYTES; 512]).await;
    scene.archive.merge(scene.load.finish().await);
    let total = |status: &Status| -> u64 {
        status.nodes[VICTIM].drives.iter().map(|drive| drive.disk_bytes).sum()
    };
    scene.cluster.until(VICTIM, "merging", |status| total(status) > 32 * MIB as u64).await;
    let status = scene.cluster.settled().await;
    let fill = |drive: &DriveStatus| drive.disk_bytes as f64 / drive.capacity_bytes as f64;
    let fills: Vec<_> = status.nodes[VICTIM].drives.iter().map(fill).collect();
    // Equal parts would fill the smallest drive four times as much as the largest.
    assert!(fills.iter().all(|one| fills.iter().all(|other| *one < other * 2.)), "{fills:?}");
    scene.archive.check(&scene.cluster.client()).await;
}

#[tokio::test]
async fn low_flash_is_merged_early_and_full_flash_refuses_writes_clearly() {
    const FLASH_BYTES: usize = 96 * MIB;
    let cluster = formatted(3).await;
    for id in cluster.all() {
        (0..DRIVES).for_each(|number| Shim::size_drive(&cluster.drive(id, number), 1024 * MIB));
    }
    // Packs would otherwise wait for an hour. Their shares take 1.5 times the flash.
    // The long timeout keeps the drives in use while they hang, as if they were merely too slow.
    let tuning = [SMALL_VOLUMES, ("request_timeout_ms", 120_000)];
    let (cluster, shim) = Shim::open(cluster, &tuning, Some(FLASH_BYTES)).await;
    let mut values = Values::write(&cluster.client(), vec![MIB; 3 * FLASH_BYTES / MIB]).await;

    for id in cluster.all() {
        shim.break_drive(id, cluster.drive(id, 0).parent().unwrap(), DriveFault::Hang);
    }
    let refusal = eventually("a refusal", async || {
        let (key, value) = (long_key(16), Value::fresh(2 * MIB));
        match cluster.at(0).put(BUCKET, &key, value.bytes()).await {
            Ok(_) => values.acknowledged(&key, Some(value)),
            Err(refusal) if refusal.to_string().contains("flash is full") => return Ok(refusal),
            Err(error) => assert!(error.is_transient(), "{error}"),
        }
        bail!("no write has been refused for want of flash")
    })
    .await;
    assert!(matches!(refusal, Error::Overloaded(_)), "{refusal:?} is not a 503 SlowDown");

    cluster.all().into_iter().for_each(|id| shim.mend_drive(id, DriveFault::Hang));
    values.write_more(&cluster.client(), [MIB; 8]).await;
    values.check(&cluster.client()).await;
}

/// The drives can take all of a small flash's shares between two looks at its free space.
#[tokio::test]
async fn flash_that_has_just_been_emptied_does_not_make_the_cluster_full() {
    let cluster = formatted(1).await;
    (0..DRIVES).for_each(|number| Shim::size_drive(&cluster.drive(0, number), 1024 * MIB));
    let tuning = [SMALL_VOLUMES, ("request_timeout_ms", 120_000)];
    let (cluster, shim) = Shim::open(cluster, &tuning, Some(32 * MIB)).await;
    let mut values = Values::default();
    for is_hung in [true, false].repeat(4) {
        match is_hung {
            true => shim.break_drive(0, cluster.drive(0, 0).parent().unwrap(), DriveFault::Hang),
            false => shim.mend_drive(0, DriveFault::Hang),
        }
        eventually("the answers to change", async || {
            let (key, value) = (long_key(16), Value::fresh(2 * MIB));
            let put = cluster.at(0).put(BUCKET, &key, value.bytes()).await;
            match &put {
                Ok(_) => values.acknowledged(&key, Some(value)),
                Err(error) => assert!(error.is_transient(), "{error}"),
            }
            ensure!(put.is_err() == is_hung, "{put:?}");
            Ok(())
        })
        .await;
    }
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_voter_whose_flash_is_full_of_unmerged_shares_asks_for_patience_and_not_for_deletes() {
    let cluster = formatted(1).await;
    (0..DRIVES).for_each(|number| Shim::size_drive(&cluster.drive(0, number), 1024 * MIB));
    let tuning = [SMALL_VOLUMES, ("request_timeout_ms", 120_000)];
    let (mut cluster, shim) = Shim::open(cluster, &tuning, Some(96 * MIB)).await;
    // The reserve is 12 MiB, and keys stop at 9. Too little of the flash is used for merging to begin.
    Values::write(&cluster.client(), [MIB; 16]).await;
    cluster.settled().await;
    shim.break_drive(0, cluster.drive(0, 0).parent().unwrap(), DriveFault::Hang);
    shim.leave_free(0, 8 * MIB);
    cluster.until(0, "the voter to refuse keys", |status| status.refusing.is_some()).await;
    let server = cluster.at(0);
    let asks_for_patience = async || {
        let put = server.put(BUCKET, &long_key(16), Value::fresh(MIB).bytes()).await;
        let is_asked = matches!(&put, Err(Error::Overloaded(why)) if why.contains("flash is full"));
        assert!(is_asked, "{put:?}");
    };
    asks_for_patience().await;

    // As if the log had used up its ballast too.
    shim.hold_free_space(0, 0);
    std::fs::write(cluster.data_dir(0).join("ballast"), "").unwrap();
    let log_full = Some(shardwright_api::Error::LogFull.to_string());
    cluster.until(0, "the voter to refuse deletes too", |it| it.refusing == log_full).await;
    asks_for_patience().await;
    shim.mend_drive(0, DriveFault::Hang);
}

#[tokio::test]
async fn drives_that_the_flash_cannot_hold_are_not_retired_onto_it() {
    const FLASH_BYTES: usize = 48 * MIB;
    let cluster = formatted(1).await;
    (0..DRIVES).for_each(|number| Shim::size_drive(&cluster.drive(0, number), 1024 * MIB));
    let tuning = [SMALL_VOLUMES, ("merge_after_ms", 1000)];
    let (mut cluster, _) = Shim::open(cluster, &tuning, Some(FLASH_BYTES)).await;
    let mut values = Values::default();
    // Writes that outran the merging would fill the flash by themselves.
    for merged_bytes in (0..=FLASH_BYTES as u64).step_by(8 * MIB) {
        values.write_more(&cluster.client(), [MIB; 8]).await;
        let on_drives = |status: &Status| -> u64 {
            status.nodes[0].drives.iter().map(|drive| drive.disk_bytes).sum()
        };
        cluster.until(0, "merging", |status| on_drives(status) >= merged_bytes).await;
    }
    cluster.settled().await;
    for number in 0..DRIVES {
        succeeds(cluster.command("drive retire", 0).arg(cluster.drive(0, number))).await;
    }
    let has_ended = |status: &Status| {
        let says_why = |drive: &DriveStatus| drive.problem.is_some();
        status.nodes[0].full || status.nodes[0].drives.iter().any(says_why)
    };
    let status = cluster.until(0, "the move to end", has_ended).await;
    assert!(!status.nodes[0].full, "the flash has been filled");
    values.write_more(&cluster.client(), [MIB]).await;

    Shim::size_drive(&cluster.drive(0, DRIVES), 1024 * MIB);
    add(&cluster, 0, DRIVES).await;
    let states = [&[DriveState::Retired; DRIVES][..], &[DriveState::Up]].concat();
    cluster.until(0, "the drives to be retired", |status| states_of(status, 0) == states).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_drive_is_retired_onto_the_flash_if_the_others_are_full_and_says_why_until_that_has_room()
{
    let cluster = formatted(1).await;
    Shim::size_drive(&cluster.drive(0, 0), 1024 * MIB);
    for number in 1..DRIVES {
        Shim::size_drive(&cluster.drive(0, number), 16 * MIB);
        std::fs::write(cluster.drive(0, number).join("other"), vec![1; 15 * MIB]).unwrap();
    }
    let tuning = [SMALL_VOLUMES, ("merge_after_ms", 1000)];
    let (mut cluster, shim) = Shim::open(cluster, &tuning, Some(96 * MIB)).await;
    let values = Values::write(&cluster.client(), [MIB; 12]).await;
    let is_merged = |status: &Status| status.nodes[0].drives[0].disk_bytes > 8 * MIB as u64;
    cluster.until(0, "merging", is_merged).await;
    let status = cluster.settled().await;
    assert_eq!(states_of(&status, 0), [DriveState::Up, DriveState::Full, DriveState::Full]);

    // The reserve is 12 MiB.
    shim.hold_free_space(0, 16 * MIB);
    let free_bytes = status.nodes[0].free_bytes;
    cluster
        .until(0, "the flash to fill", |it| it.nodes[0].free_bytes + 32 * (MIB as u64) < free_bytes)
        .await;
    succeeds(cluster.command("drive retire", 0).arg(cluster.drive(0, 0))).await;
    let says_why = |status: &Status| {
        status.nodes[0].drives[0].problem.as_ref().is_some_and(|it| it.contains("no room"))
    };
    cluster.until(0, "a reason", says_why).await;

    shim.release_free_space(0);
    let is_retired = |status: &Status| states_of(status, 0)[0] == DriveState::Retired;
    cluster.until(0, "the drive to be retired", is_retired).await;
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.drive(0, 0)).unwrap();
    shim.start_server(&mut cluster, 0);
    cluster.recovered().await;
    values.check(&cluster.client()).await;
}
