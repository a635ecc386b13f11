//! Writes go on whenever F+1 sound servers have room, and deleting gets a full cluster out.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{
    BucketSetting, Change, Command, Condition, DriveState, Key, LifecycleRule, Lifetime, Position,
    Result, Service, VersionChange, VersionId, Versioning,
};
use shardwright_env::Disk;
use shardwright_node::Settings;

use super::admission::put;
use super::full_voters::{fill_into_the_reserve, index_bytes, long_key, short_log};
use super::lasting::{end_disk_stalls, follower, run_on_sizes};
use super::links::read_back;
use super::until;
use crate::check::{self, ARCHIVE, MAJORITY_LIMIT};
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End, owner};
use crate::history::Value;
use crate::operator;
use crate::rng::SimRng;

const FLASH_BYTES: u64 = 2 << 20;
const PACK_BYTES: u64 = 32 << 10;
const SIZES: [(usize, u64); 2] = [(3, 3), (5, 2)];

/// A pack is half of a volume's share, as with the default settings.
fn scaled() -> Settings {
    Settings {
        pack_bytes: PACK_BYTES,
        volume_share_bytes: 2 * PACK_BYTES,
        volume_bytes: 16 * PACK_BYTES,
        cache_bytes: 0,
        recent_bytes: 0,
        ..short_log()
    }
}

/// Repeats a write, which must succeed within the time that a sound majority is allowed.
async fn insist<T, F: Future<Output = Result<T>>>(cluster: &Cluster, write: impl Fn() -> F) -> T {
    let deadline = cluster.world.now() + MAJORITY_LIMIT;
    loop {
        match write().await {
            Ok(outcome) => return outcome,
            Err(error) => assert!(cluster.world.now() < deadline, "writes have stopped: {error}"),
        }
        cluster.sleep(Duration::from_millis(100)).await;
    }
}

/// Gives every server a drive, has `ail` afflict F of them, and then stores several times what their
/// flash holds.
async fn outlast(cluster: Arc<Cluster>, ail: fn(&Cluster, usize)) {
    end_disk_stalls(&cluster);
    for id in cluster.ids() {
        cluster.stop(id, End::Kill);
        cluster.limit_disk(id, FLASH_BYTES);
        cluster.bays(id).add(owner(id), &mut cluster.world.with_rng(SimRng::fork));
        cluster.start(id);
    }
    check::recovers(&cluster).await;
    let has_drive = |id| {
        let drives = cluster.own_status(id).map_or(Vec::new(), |status| status.drives);
        drives.iter().any(|drive| drive.state == DriveState::Up)
    };
    until(&cluster, || cluster.ids().all(has_drive)).await;
    let sound = cluster.shape.threshold();
    cluster.ids().skip(sound).for_each(|id| ail(&cluster, id));
    let count = 2 * sound as u64 * FLASH_BYTES / PACK_BYTES;
    let values = (0..count).map(|seed| Value { seed, size: PACK_BYTES });
    for value in values.clone() {
        insist(&cluster, || put(&cluster, value.seed as usize % sound, value, false)).await;
    }
    for value in values {
        read_back(&cluster, 0, value).await;
    }
}

#[test]
fn writes_go_on_beside_servers_whose_drives_are_full() {
    run_on_sizes(&SIZES, scaled(), |cluster| {
        outlast(cluster, |cluster, id| {
            let drive = cluster.bays(id).all()[0].disk.clone();
            drive.set_other_bytes(0);
            drive.set_capacity(Some(FLASH_BYTES / 4));
        })
    });
}

#[test]
fn flash_is_emptied_onto_the_drives_while_f_servers_are_down() {
    run_on_sizes(&SIZES, scaled(), |cluster| {
        outlast(cluster, |cluster, id| cluster.stop(id, End::Kill))
    });
}

#[test]
fn writes_go_on_beside_servers_whose_only_drive_is_dead() {
    run_on_sizes(&SIZES, scaled(), |cluster| {
        outlast(cluster, |cluster, id| {
            cluster.bays(id).all()[0].is_mounted = false;
            cluster.bays(id).all()[0].disconnect(true);
        })
    });
}

/// The disks shrink after the ballast has been made, so it must suit the small ones.
fn small_ballast() -> Settings {
    Settings { ballast_bytes: 4000, ..short_log() }
}

async fn put_empty(cluster: &Cluster, gateway: usize, key: Key) -> Result<Position> {
    let upload = cluster.process(gateway).expect("it runs").1.upload(<_>::default(), Some(0)).await;
    let attributes = Value { seed: 0, size: 0 }.attributes();
    upload?.finish(Command::Put { key, attributes, condition: Condition::Always }).await
}

async fn put_keys(cluster: &Cluster, bucket: &str, count: usize) -> Vec<(Key, Position)> {
    let (gateway, mut stored) = (cluster.leader().expect("a leader"), Vec::new());
    for _ in 0..count {
        let key = Key { bucket: bucket.into(), key: long_key(cluster) };
        let position = insist(cluster, || put_empty(cluster, gateway, key.clone())).await;
        stored.push((key, position));
    }
    cluster.sleep(Duration::from_secs(7)).await;
    stored
}

fn free_bytes(cluster: &Cluster, id: usize) -> u64 {
    cluster.disk(id).space().expect("it works").free_bytes
}

#[test]
fn a_voter_that_another_program_has_nearly_filled_stops_no_keys() {
    run_on_sizes(&SIZES, small_ballast(), |cluster| async move {
        put_keys(&cluster, PERMANENT_BUCKET, 400).await;
        let (full, disk_bytes) = (follower(&cluster), 2 * index_bytes(&cluster, 0));
        cluster.ids().for_each(|id| cluster.limit_disk(id, disk_bytes));
        cluster.sleep(Duration::from_secs(7)).await;
        cluster.disk(full).set_other_bytes(free_bytes(&cluster, full) - disk_bytes / 16);
        until(&cluster, || cluster.own_status(full).is_some_and(|own| own.index_full)).await;
        cluster.sleep(Duration::from_secs(2)).await;
        put_keys(&cluster, PERMANENT_BUCKET, 100).await;
    });
}

#[test]
fn expiry_spends_none_of_the_reserve_on_markers_and_goes_on_once_there_is_room() {
    const RESERVE_BYTES: u64 = 512 << 10;
    const KEYS: usize = 360;
    const KEPT: usize = 20;
    run_on_sizes(&SIZES, small_ballast(), |cluster| async move {
        // The size of the index's tables depends on that of the disk when they are written.
        cluster.ids().for_each(|id| cluster.limit_disk(id, 8 * RESERVE_BYTES));
        cluster.oracle.lock().has_archive = true;
        cluster.oracle.lock().expiring = Some(Key { bucket: ARCHIVE.into(), key: String::new() });
        let node = cluster.process(0).expect("it runs").1;
        let configure = async |setting| {
            let change = Change::Configure { bucket: ARCHIVE.into(), setting };
            node.change(operator::author(), change).await.expect("there is room for that");
        };
        let create = Command::CreateBucket { bucket: ARCHIVE.into(), is_public: false };
        node.execute(create).await.unwrap();
        configure(BucketSetting::Versioning(Versioning::Enabled)).await;
        let versions = put_keys(&cluster, ARCHIVE, KEYS).await;
        let last_put = versions[KEYS - 1].1;
        fill_into_the_reserve(&cluster, &Vec::from_iter(cluster.ids()), RESERVE_BYTES).await;

        let objects = Some(Lifetime::Until(0));
        let rule = LifecycleRule { is_enabled: true, objects, ..LifecycleRule::default() };
        configure(BucketSetting::Lifecycle(vec![rule])).await;
        cluster.sleep(Duration::from_secs(60)).await;
        for id in cluster.ids() {
            assert!(free_bytes(&cluster, id) > RESERVE_BYTES / 2, "markers have taken the reserve");
        }

        for (key, position) in &versions[KEPT..] {
            let change = VersionChange::Delete { condition: Condition::Always, may_bypass: false };
            let (key, id) = (key.clone(), Some(VersionId::Value(*position)));
            let remove = Command::Version { key, id, change };
            insist(&cluster, || node.execute(remove.clone())).await;
        }
        // Each removal takes a position, and so does the marker of each version that was kept.
        until(&cluster, || node.status().position >= last_put.0 + KEYS as u64).await;
        put_keys(&cluster, PERMANENT_BUCKET, 10).await;
    });
}
