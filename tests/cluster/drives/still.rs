//! A cluster with no load and no scrub, so that nothing reads a share unless the test does.

use std::fs;
use std::path::PathBuf;

use shardwright_client::{DriveState, NodeState, Status};

use super::{SEGMENT_BYTES, SMALL_VOLUMES, add, states_of};
use crate::harness::{Cluster, KIB, UNCACHED, Values, files};

pub struct Still {
    pub cluster: Cluster,
    values: Values,
}

impl Still {
    /// Each server has one drive, with volumes on it.
    pub async fn new(servers: usize) -> Still {
        let mut still = Still::empty(servers).await;
        still.fill().await;
        still
    }

    pub async fn empty(servers: usize) -> Still {
        let mut cluster = Cluster::formatted(servers).await;
        for id in cluster.all() {
            add(&cluster, id, 0).await;
        }
        let tuning = [
            SMALL_VOLUMES,
            ("merge_after_ms", 1000),
            ("segment_bytes", 128 * KIB),
            ("scrub_bytes_per_s", 0),
            ("request_timeout_ms", 3000),
        ];
        cluster.tune(&cluster.all(), &[&tuning[..], &UNCACHED].concat());
        cluster.open().await;
        Still { cluster, values: Values::default() }
    }

    /// Writes values, and waits until they have been merged onto the drives.
    pub async fn fill(&mut self) {
        for _ in 0..24 {
            self.values.write_more(&self.cluster.client(), [SEGMENT_BYTES]).await;
        }
        let is_merged = |status: &Status| status.nodes[0].drives[0].disk_bytes > 512 * KIB as u64;
        self.cluster.until(0, "volumes on the drive", is_merged).await;
        self.cluster.settled().await;
    }

    pub async fn delete_all(&mut self) {
        self.values.delete_all(&self.cluster.client()).await;
    }

    /// Restarts server 0, and copies its drive meanwhile. Returns the drive and the copy.
    pub async fn copy_drive(&mut self) -> (PathBuf, PathBuf) {
        self.up_with(0, &[DriveState::Up]).await;
        let (drive, old) = (self.cluster.drive(0, 0), self.cluster.site.path("old"));
        self.cluster.kill(&[0]);
        files::copy(&drive, &old);
        self.cluster.start(&[0]);
        self.up_with(0, &[DriveState::Up]).await;
        (drive, old)
    }

    /// Leaves server 0 stopped, with a full drive and a data directory from before it was filled.
    /// Returns that directory's place, and where the real one is now.
    pub async fn fill_and_outdate_directory(&mut self) -> (PathBuf, PathBuf) {
        let (real, away) = (self.cluster.data_dir(0).to_owned(), self.cluster.site.path("away"));
        self.cluster.kill(&[0]);
        self.cluster.back_up(0);
        self.cluster.start(&[0]);
        self.cluster.recovered().await;
        self.fill().await;
        self.cluster.kill(&[0]);
        self.cluster.site.remove_bookmark(0);
        fs::rename(&real, &away).unwrap();
        fs::rename(self.cluster.backup_dir(0), &real).unwrap();
        (real, away)
    }

    pub async fn with_drives(&mut self, id: usize, states: &[DriveState]) {
        let holds = |status: &Status| !status.nodes.is_empty() && states_of(status, id) == states;
        self.cluster.until(id, &format!("the drives to be {states:?}"), holds).await;
    }

    pub async fn up_with(&mut self, id: usize, states: &[DriveState]) {
        self.with_drives(id, states).await;
        self.cluster.until(id, "recovery", |status| status.nodes[id].state == NodeState::Up).await;
    }

    /// Checks every value, when no descriptor and no memory can hide what the disks have lost.
    pub async fn check_after_restart(mut self) {
        let running = self.cluster.running();
        self.cluster.kill(&running);
        self.cluster.start(&running);
        self.cluster.recovered().await;
        self.values.check(&self.cluster.client()).await;
    }
}
