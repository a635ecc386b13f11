//! Servers keep their volumes on drives, which fail while clients write and packs are merged.
//!
//! Most tests end on the fault bound. As soon as the server that lost a drive says that it is up,
//! F others are killed, so that every value needs that server's share.

mod beneath;
mod copies;
mod failures;
mod mounts;
mod numbers;
mod operations;
mod room;
mod still;

use std::fs;
use std::path::{Path, PathBuf};

use shardwright_client::{DriveState, DriveStatus, NodeState, Status};

use crate::harness::{Cluster, KIB, Load, Shim, Values, eventually, files, succeeds};

const SERVERS: usize = 5;
const DRIVES: usize = 3;
/// The server whose drives fail.
const VICTIM: usize = 1;
const SEGMENT_BYTES: usize = 128 * KIB;
/// Small volumes, so that a few MiB of values make enough of them to reach every drive.
const SMALL_VOLUMES: (&str, usize) = ("volume_share_bytes", 256 * KIB);

/// A cluster under load, which has volumes on every drive.
struct Scene {
    load: Load,
    /// Values that are never deleted.
    archive: Values,
    shim: Shim,
    cluster: Cluster,
}

impl Scene {
    async fn new() -> Scene {
        Scene::open(formatted(SERVERS).await, &[]).await
    }

    async fn open(cluster: Cluster, tuning: &[(&str, usize)]) -> Scene {
        let tuning = [&[SMALL_VOLUMES, ("merge_after_ms", 1000)], tuning].concat();
        let (mut cluster, shim) = Shim::open(cluster, &tuning, None).await;
        cluster.recovered().await;
        let archive = Values::write(&cluster.client(), [SEGMENT_BYTES; 96]).await;
        let mut scene = Scene { load: Load::start(&cluster).await, archive, shim, cluster };
        for id in scene.cluster.all() {
            let has_volumes = |drive: &DriveStatus| drive.disk_bytes > 256 * KIB as u64;
            scene
                .write_until("volumes on every drive", |status| {
                    let drives = &status.nodes[id].drives;
                    drives.len() == DRIVES && drives.iter().all(has_volumes)
                })
                .await;
        }
        scene
    }

    /// One of the victim's drives.
    fn drive(&self, number: usize) -> PathBuf {
        self.cluster.drive(VICTIM, number)
    }

    /// Adds to the archive, so that there is something to merge, until the victim's status is right.
    async fn write_until(&mut self, what: &str, holds: impl Fn(&Status) -> bool) {
        eventually(what, async || {
            let status = self.cluster.at(VICTIM).status().await?;
            if !holds(&status) {
                self.archive.write_more(&self.cluster.client(), [SEGMENT_BYTES]).await;
                anyhow::bail!("the status is {status:#?}");
            }
            Ok(())
        })
        .await;
    }

    /// Waits until a server is up, with its drives in these states.
    async fn up_with(&mut self, id: usize, states: &[DriveState]) {
        let holds = |status: &Status| {
            status.nodes[id].state == NodeState::Up && states_of(status, id) == states
        };
        self.cluster.until(id, &format!("server {id} to be up with {states:?}"), holds).await;
    }

    /// Waits until new volumes have reached one of the victim's drives.
    async fn takes_volumes(&mut self, number: usize) {
        let (drive, before) = (self.drive(number), files::under(&self.drive(number)));
        let bytes = |files: &[PathBuf]| -> u64 {
            files.iter().filter_map(|file| Some(fs::metadata(file).ok()?.len())).sum()
        };
        let goal = bytes(&before) + 512 * KIB as u64;
        self.write_until("a drive to take volumes", |_| bytes(&files::under(&drive)) > goal).await;
    }

    fn start(&mut self, ids: &[usize]) {
        ids.iter().for_each(|&id| self.shim.start_server(&mut self.cluster, id));
    }

    /// Kills F other servers at once, and then checks every value.
    async fn depend_on(mut self, ids: &[usize]) {
        self.cluster.depend_on(ids);
        self.check(ids).await;
    }

    /// Checks every value, and that none of these servers has given up its identity.
    async fn check(mut self, ids: &[usize]) {
        self.load.advance(50).await;
        self.archive.merge(self.load.finish().await);
        self.archive.check(&self.cluster.client()).await;
        for &id in ids {
            let status = self.cluster.until(id, "a status", |_| true).await;
            assert_eq!(status.nodes[id].incarnation, 1, "server {id} has rejoined");
        }
    }
}

/// A cluster that has never run, with [`DRIVES`] drives for each server.
async fn formatted(servers: usize) -> Cluster {
    let cluster = Cluster::formatted(servers).await;
    for id in cluster.all() {
        for number in 0..DRIVES {
            add(&cluster, id, number).await;
        }
    }
    cluster
}

async fn add(cluster: &Cluster, id: usize, number: usize) {
    let mut command = cluster.command("drive add --shared-file-system", id);
    succeeds(command.arg(cluster.drive(id, number))).await;
}

fn states_of(status: &Status, id: usize) -> Vec<DriveState> {
    status.nodes[id].drives.iter().map(|drive| drive.state).collect()
}

/// Takes a drive away and leaves its empty mount point. Returns where the drive now is.
fn unmount(drive: &Path) -> PathBuf {
    let away = drive.with_extension("unmounted");
    fs::rename(drive, &away).unwrap();
    fs::create_dir(drive).unwrap();
    away
}

/// Puts a drive at a mount point. That fails if anything has been written to the mount point.
fn mount(away: &Path, drive: &Path) {
    fs::rename(away, drive).expect("the mount point is empty");
}
