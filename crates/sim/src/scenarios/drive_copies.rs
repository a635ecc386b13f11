//! Each server's drive is copied to a new disk, which is mounted over the original. Only the drives'
//! numbers tell the two apart when that mount is late.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::DriveState;
use shardwright_env::{Disk, MemoryDisk};
use shardwright_node::Settings;
use shardwright_store::drive::read_label;
use shardwright_store::drive_number::DriveNumber;

use super::admission::put;
use super::lasting::run_on_sizes;
use super::until;
use crate::check::{self, Auditor};
use crate::cluster::{Cluster, End, owner};
use crate::history::Value;
use crate::rng::SimRng;

const SIZES: [(usize, u64); 2] = [(3, 6), (5, 4)];

fn settings() -> Settings {
    Settings { merge_after_ms: 1000, volume_share_bytes: 16 << 10, ..Settings::default() }
}

fn drive(cluster: &Cluster, id: usize) -> MemoryDisk {
    cluster.bays(id).all()[0].disk.clone()
}

fn is_called_old(cluster: &Cluster, id: usize) -> bool {
    let problem = cluster.own_status(id).and_then(|own| own.drives.first()?.problem.clone());
    problem.is_some_and(|problem| problem.contains("old copy"))
}

/// Stops all servers, does something to each, and waits until they have their drives in use again.
async fn restart(cluster: &Arc<Cluster>, meanwhile: impl FnMut(usize)) {
    let end = cluster.world.with_rng(|rng| rng.pick(&[End::Kill, End::PowerCut]));
    cluster.ids().for_each(|id| cluster.stop(id, end));
    cluster.ids().for_each(meanwhile);
    cluster.ids().for_each(|id| cluster.start(id));
    let state = |id| Some(cluster.own_status(id)?.drives.first()?.state);
    until(cluster, || cluster.ids().all(|id| state(id) == Some(DriveState::Up))).await;
}

async fn add_drives(cluster: &Arc<Cluster>) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    restart(cluster, |id| cluster.bays(id).add(owner(id), &mut rng)).await;
}

/// Writes some values, and leaves time to merge them. Returns whether every drive has grown.
async fn write_volumes(cluster: &Arc<Cluster>) -> bool {
    check::writes_within(cluster, &[0], check::MAJORITY_LIMIT).await;
    let used_bytes = || cluster.ids().map(|id| drive(cluster, id).used_bytes());
    let before = Vec::from_iter(used_bytes());
    for _ in 0..12 {
        let seed = cluster.world.with_rng(|rng| rng.within(0..=u64::MAX / 2));
        put(cluster, 0, Value { seed, size: 10_000 }, false).await.expect("all servers are up");
    }
    cluster.sleep(Duration::from_secs(20)).await;
    used_bytes().zip(before).all(|(now, before)| now > before + 10_000)
}

/// Restarts all servers with these disks in their bays, and returns those that were there.
async fn mount(cluster: &Arc<Cluster>, mut disks: Vec<MemoryDisk>) -> Vec<MemoryDisk> {
    restart(cluster, |id| std::mem::swap(&mut cluster.bays(id).all()[0].disk, &mut disks[id]))
        .await;
    disks
}

/// Moves every server to a copy of its drive, and returns the originals.
async fn move_to_copies(cluster: &Arc<Cluster>) -> Vec<MemoryDisk> {
    add_drives(cluster).await;
    assert!(write_volumes(cluster).await, "the scenario does not go as scripted");
    cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
    mount(cluster, cluster.ids().map(|id| drive(cluster, id).copy()).collect()).await
}

#[test]
fn the_original_beneath_a_late_drive_takes_no_shares() {
    mount_late(&SIZES, |_, _| {});
}

#[test]
fn nor_does_it_if_one_record_of_the_drive_has_rotted_or_is_lost() {
    mount_late(&[(3, 1)], |disk, record| {
        if record.starts_with("number") {
            disk.flip_bit(record, 3, 0);
        }
    });
    mount_late(&[(3, 1)], |disk, record| {
        if record.starts_with("number") {
            lose(disk, record);
        }
    });
}

#[test]
fn nor_does_it_if_both_records_are_lost() {
    super::expect_failure("old-copy-of-an-unrecorded-drive", "not durable", || {
        mount_late(&[(3, 1)], lose);
    });
}

fn lose(disk: &MemoryDisk, record: &str) {
    disk.remove(record).and_then(|()| disk.sync_dir("")).expect("it is listed");
}

/// Writes while the originals show. Before that, `harm` is given each record in the data directories.
fn mount_late(sizes: &[(usize, u64)], harm: fn(&MemoryDisk, &str)) {
    run_on_sizes(sizes, settings(), move |cluster| async move {
        let originals = move_to_copies(&cluster).await;
        for id in cluster.ids() {
            let disk = cluster.disk(id);
            let files = disk.files().into_iter().map(|file| file.0);
            files.filter(|it| it.contains("number-of-drive-")).for_each(|it| harm(&disk, &it));
        }
        let listings = Vec::from_iter(originals.iter().map(MemoryDisk::files));
        let copies = mount(&cluster, originals).await;
        write_volumes(&cluster).await;
        let were_called_old = cluster.ids().all(|id| is_called_old(&cluster, id));

        let originals = mount(&cluster, copies).await;
        Auditor::new(&cluster).audit(&cluster);
        assert!(were_called_old, "unexplained: a status does not name the old copy");
        assert_eq!(Vec::from_iter(originals.iter().map(MemoryDisk::files)), listings);
        check::recovers(&cluster).await;
    });
}

#[test]
fn an_original_that_an_operator_accepts_takes_shares_and_outdates_its_copy() {
    run_on_sizes(&SIZES, settings(), async |cluster| {
        let originals = move_to_copies(&cluster).await;
        let copies = mount(&cluster, originals).await;
        for server in cluster.ids() {
            let (data_dir, drive, owner) =
                (cluster.disk(server), drive(&cluster, server), owner(server));
            let id = read_label(&drive, owner).expect("it works").expect("it has a label").id;
            assert_eq!(DriveNumber { data_dir: &data_dir, owner, id }.accept(&drive), Ok(true));
        }
        until(&cluster, || !cluster.ids().any(|id| is_called_old(&cluster, id))).await;
        assert!(write_volumes(&cluster).await, "an accepted drive takes no shares");
        Auditor::new(&cluster).audit(&cluster);

        mount(&cluster, copies).await;
        assert!(cluster.ids().all(|id| is_called_old(&cluster, id)), "a copy is still current");
    });
}

/// The power fails at each of the drive's operations in turn, until a start no longer gets that far.
#[test]
fn no_power_cut_during_a_start_outdates_a_drive_that_has_no_copy() {
    run_on_sizes(&[(3, 2)], settings(), async |cluster| {
        add_drives(&cluster).await;
        let disk = drive(&cluster, 0);
        let state = || Some(cluster.own_status(0)?.drives.first()?.state);
        for operations in 0.. {
            cluster.stop(0, End::PowerCut);
            disk.die_after(operations);
            cluster.start(0);
            until(&cluster, || disk.is_dead() || state() == Some(DriveState::Up)).await;
            let has_died = disk.is_dead();
            cluster.stop(0, End::PowerCut);
            cluster.start(0);
            until(&cluster, || state() == Some(DriveState::Up)).await;
            assert!(!is_called_old(&cluster, 0), "mistaken: the only drive is called old");
            if !has_died {
                return assert!(operations > 10, "the scenario does not go as scripted");
            }
        }
    });
}

#[cfg(feature = "flaws")]
#[test]
fn trusting_an_old_copy_of_a_drive_is_caught() {
    let scenario = the_original_beneath_a_late_drive_takes_no_shares;
    super::fails_with(crate::Flaw::TrustOldDrive, "not durable", scenario);
}

#[cfg(feature = "flaws")]
#[test]
fn recording_a_number_before_the_drive_has_it_is_caught() {
    let scenario = no_power_cut_during_a_start_outdates_a_drive_that_has_no_copy;
    super::fails_with(crate::Flaw::RecordDriveNumberFirst, "is called old", scenario);
}

/// One flipped bit raises the number in the data directory's record of a drive.
#[test]
fn a_drive_whose_record_has_rotted_is_not_taken_for_an_old_copy() {
    run_on_sizes(&[(3, 1)], settings(), async |cluster| {
        add_drives(&cluster).await;
        let (disk, mut rotten) = (cluster.disk(0), 0);
        cluster.stop(0, End::Kill);
        for (path, _) in disk.files().iter().filter(|it| it.0.starts_with("number-of-drive-")) {
            let digit = disk.contents(path).expect("it is listed")[0];
            disk.flip_bit(path, 0, digit.trailing_ones() as u8);
            rotten += 1;
        }
        assert_eq!(rotten, 1);
        restart(&cluster, |_| {}).await;
        assert!(!is_called_old(&cluster, 0), "the real drive is called an old copy");
    });
}
