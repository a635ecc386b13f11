//! Disks that are rolled back, lose the end of their Raft log, or are lost and then found.

use std::time::Duration;

use shardwright_env::{Disk, DiskImage, MemoryDisk};

use super::{Injector, replace_disk};
use crate::cluster::{Cluster, End};
use crate::rng::SimRng;
use crate::trace::{count, say};

/// The parts of a data directory that a server cannot start without.
pub const VITAL: [&str; 3] = ["identity", "index", "raft"];

/// All of a disk at one moment, as a snapshot of its volume has it.
pub struct Backup {
    id: usize,
    image: DiskImage,
    incarnation: u32,
    /// The disk was harmed already, so nobody can tell what the copy is worth.
    was_harmed: bool,
    was_rotten: bool,
}

impl Backup {
    pub fn take(cluster: &Cluster, id: usize) -> Backup {
        let was_harmed = cluster.is_harmed(id);
        let server = cluster.server(id);
        Backup {
            id,
            image: server.disk.image(),
            incarnation: server.incarnation,
            was_harmed,
            was_rotten: server.rotten,
        }
    }

    /// Puts the copy in place of the disk of its server, which must be down.
    pub fn restore(&self, cluster: &Cluster) {
        say(format_args!("s{} is rolled back", self.id));
        cluster.note_rollback(self.id);
        if self.was_harmed && cluster.set_of(self.id) == 0 {
            cluster.note_rotten_log(self.id);
        }
        self.put_in_place(cluster);
    }

    /// Restores a copy that was taken at the moment when the disk was lost. Unless a successor has
    /// run since, it has forgotten nothing.
    fn find(&self, cluster: &Cluster) {
        if self.was_harmed || cluster.server(self.id).incarnation > self.incarnation {
            return self.restore(cluster);
        }
        say(format_args!("the disk of s{} is found", self.id));
        cluster.note_doubt(self.id);
        self.put_in_place(cluster);
    }

    fn put_in_place(&self, cluster: &Cluster) {
        let mut server = cluster.server(self.id);
        server.disk.restore(&self.image);
        server.lost = None;
        server.foreign_files.clear();
        server.rotten = self.was_rotten;
    }
}

/// Harms the end of a stopped voter's Raft log: its last frame rots, or its last frames are cut off
/// or turn to zeros.
pub fn lose_tail(cluster: &Cluster, id: usize, rng: &mut SimRng) {
    // The work is done on a copy, which no fault has made full or about to fail.
    let copy = cluster.disk(id).copy();
    let Some((path, used_bytes)) = log_tail(&copy) else { return };
    cluster.note_rollback(id);
    let file = copy.open(&path).expect("it was just read");
    let cut = used_bytes - rng.spread(1..=used_bytes);
    say(format_args!("s{id} loses the tail of {path}, of which {used_bytes} bytes are used"));
    match rng.below(4) {
        0 => {
            count("fault: truncated Raft log");
            file.truncate(cut).expect("a sound disk");
        }
        1 => {
            count("fault: zeros at the end of the Raft log");
            file.write_at(cut, &[&vec![0; (used_bytes - cut) as usize]]).expect("a sound disk");
        }
        _ => {
            count("fault: rot in the last frame of the Raft log");
            let back = rng.spread(1..=used_bytes.min(20));
            copy.flip_bit(&path, used_bytes - back, rng.below(8) as u8);
            // Rot in two places can take both the last commit and whatever vouches for it.
            if used_bytes > 30 && rng.chance(0.5) {
                copy.flip_bit(&path, used_bytes - rng.within(21..=30), rng.below(8) as u8);
            }
        }
    }
    file.sync().expect("a sound disk");
    cluster.disk(id).restore(&copy.image());
}

/// The newest file of the Raft log with anything in it, and where the zeros at its end begin.
fn log_tail(disk: &MemoryDisk) -> Option<(String, u64)> {
    let logs = disk.files().into_iter().filter(|(path, _)| path.starts_with("raft/"));
    logs.rev().find_map(|(path, _)| {
        let bytes = disk.contents(&path)?;
        Some((path, bytes.iter().rposition(|&byte| byte != 0)? as u64 + 1))
    })
}

fn hidden(name: &str) -> String {
    format!("unmounted-{name}")
}

/// Hides files or directories from a server.
pub fn hide(cluster: &Cluster, id: usize, names: &[&str]) {
    say(format_args!("s{id} loses sight of {names:?}"));
    let mut server = cluster.server(id);
    server.is_hiding_files = true;
    server.may_stop = true;
    names.iter().for_each(|name| _ = server.disk.move_entry(name, &hidden(name)));
}

/// Brings them back, over anything that the server has made in their place.
pub fn reveal(cluster: &Cluster, id: usize, names: &[&str]) {
    say(format_args!("s{id} has {names:?} again"));
    let mut server = cluster.server(id);
    server.is_hiding_files = false;
    names.iter().for_each(|name| _ = server.disk.move_entry(&hidden(name), name));
}

impl Injector {
    /// Restores copies of disks, which may be milliseconds old or nearly as old as the run.
    pub(super) async fn roll_back(&mut self, mut victims: Vec<usize>) {
        let mut backups: Vec<_> =
            victims.iter().map(|&id| Backup::take(&self.cluster, id)).collect();
        let max_age_ms = self.rng.pick(&[100, 2000, 20_000]);
        self.linger(max_age_ms).await;
        self.keep_to_budget(&mut victims);
        victims.retain(|&id| backups.iter().any(|backup| backup.id == id));
        backups.retain(|backup| victims.contains(&backup.id));
        self.tally("rolled-back disk", &victims);
        let restore = |cluster: &Cluster, id| {
            backups.iter().find(|backup| backup.id == id).expect("its backup").restore(cluster);
        };
        self.outage(&victims, End::PowerCut, restore).await;
    }

    pub(super) async fn lose_tails(&mut self, mut victims: Vec<usize>) {
        self.keep_to_budget(&mut victims);
        victims.retain(|&id| self.cluster.set_of(id) == 0);
        let harm = |cluster: &Cluster, id| {
            lose_tail(cluster, id, &mut cluster.world.with_rng(SimRng::fork));
        };
        self.outage(&victims, End::PowerCut, harm).await;
    }

    /// Servers start on empty disks, and at some moment of their rejoining get their own back.
    pub(super) async fn lose_and_find(&mut self, mut victims: Vec<usize>) {
        self.keep_to_budget(&mut victims);
        let mut backups = Vec::new();
        for &id in &victims {
            self.cluster.stop(id, End::PowerCut);
            backups.push(Backup::take(&self.cluster, id));
            replace_disk(&self.cluster, id, &DiskImage::default());
            self.cluster.start(id);
        }
        let max_ms = self.rng.pick(&[500, 3000, 10_000]);
        self.linger(max_ms).await;
        for backup in backups {
            // Its successor may have been repaired by now, and others harmed in its stead.
            if self.fits_budget(backup.id) {
                self.tally("found disk", &[backup.id]);
                self.cluster.stop(backup.id, End::PowerCut);
                backup.find(&self.cluster);
                self.cluster.start(backup.id);
            }
        }
    }

    /// A vital part of each victim's directory goes missing for a while, as with a late volume.
    pub(super) async fn hide_files(&mut self, mut victims: Vec<usize>) {
        self.keep_to_budget(&mut victims);
        let cluster = self.cluster.clone();
        victims.retain(|&id| !cluster.server(id).is_hiding_files);
        let name = self.rng.pick(&VITAL);
        for &id in &victims {
            self.tally("vanished files", &[id]);
            cluster.note_doubt(id);
            if self.rng.chance(0.7) {
                cluster.stop(id, End::Kill);
            }
            hide(&cluster, id, &[name]);
            cluster.start(id);
        }
        self.linger(12_000).await;
        // Few of those waits are long enough for a rejoin.
        if self.rng.chance(0.15) {
            self.linger_for(Duration::from_secs(7)).await;
        }
        for id in victims {
            let is_there = |name: &str| {
                let names = cluster.disk(id).copy().list("").expect("a sound disk");
                names.iter().any(|found| found == name)
            };
            if !is_there(&hidden(name)) || !self.fits_budget(id) {
                cluster.server(id).is_hiding_files = false;
                continue;
            }
            if is_there(name) {
                count("fault: old files over those of a successor");
                cluster.stop(id, End::Kill);
                cluster.note_rollback(id);
                if cluster.set_of(id) == 0 {
                    cluster.note_rotten_log(id);
                }
            } else if self.rng.chance(0.5) {
                cluster.stop(id, End::Kill);
            }
            reveal(&cluster, id, &[name]);
            cluster.start(id);
        }
    }

    /// Whether a server is harmed already, or its set can bear one more that is.
    fn fits_budget(&self, id: usize) -> bool {
        let cluster = &self.cluster;
        let others = cluster.members(cluster.set_of(id)).filter(|&other| other != id);
        others.filter(|&other| cluster.is_harmed(other)).count() < cluster.shape.faults().into()
    }
}
