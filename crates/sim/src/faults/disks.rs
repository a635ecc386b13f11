//! What happens to disks: they fill up, go back in time, and rot.

use std::time::Duration;

use shardwright_core::ids::{Incarnation, ServerId};
use shardwright_core::recovery::witness::Witness;
use shardwright_host::{DiskImage, MemoryDisk};
use shardwright_store::{RaftLog, note};

use super::Saboteur;
use crate::check::open_shares;
use crate::cluster::{Cluster, End, owner};
use crate::trace::{count, say};

/// Replaces a server's disk by an image, while it is down.
pub fn replace_disk(cluster: &Cluster, id: usize, image: &DiskImage) {
    let mut server = cluster.server(id);
    server.disk.restore(image);
    server.lose_disk();
    server.rotten = false;
}

impl Saboteur {
    pub(super) async fn fill_disks(&mut self, victims: &[usize]) {
        self.tally("full disk", victims);
        for &id in victims {
            let mut server = self.cluster.server(id);
            server.may_stop = true;
            server.disk.set_capacity(Some(server.disk.used_bytes() + self.dice.spread(0..=20_000)));
        }
        self.linger(8000).await;
        victims.iter().for_each(|&id| self.cluster.disk(id).set_capacity(None));
    }

    /// Restores old copies of disks, once every sound peer has durably seen them get further. No
    /// design can notice a rollback that nobody witnessed.
    pub(super) async fn roll_back(&mut self, mut victims: Vec<usize>) {
        let cluster = self.cluster.clone();
        let mut backups: Vec<Backup> =
            victims.iter().filter_map(|&id| Backup::take(&cluster, id)).collect();
        self.linger(5000).await;
        while !backups.iter().all(|backup| backup.is_witnessed(&cluster)) {
            if cluster.world.now() >= self.until {
                return;
            }
            cluster.sleep(Duration::from_millis(300)).await;
        }
        self.keep_to_budget(&mut victims);
        backups.retain(|backup| victims.contains(&backup.id));
        victims = backups.iter().map(|backup| backup.id).collect();
        self.tally("rolled-back disk", &victims);
        let restore = |cluster: &Cluster, id| {
            let backup = backups.iter().find(|backup| backup.id == id).expect("a victim's backup");
            say(format_args!("s{id} is rolled back to {:?}", backup.progress));
            replace_disk(cluster, id, &backup.image);
        };
        self.outage(&victims, End::PowerCut, restore).await;
    }

    pub(super) fn rot(&mut self, id: usize) {
        let disk = self.cluster.disk(id);
        for _ in 0..self.dice.spread(1..=6) {
            let Some((path, len)) = self.dice.try_pick(&disk.files()) else { return };
            let flip = (len > 0 && self.dice.chance(0.8))
                .then(|| (self.dice.within(0..=len - 1), self.dice.below(8) as u8));
            let damage = |disk: &MemoryDisk| match flip {
                Some((offset, bit)) => disk.flip_bit(&path, offset, bit),
                None => disk.lose_file(&path),
            };
            if !passes_for_a_torn_write(&disk, id, &path, damage) {
                say(format_args!("s{id} rots: {path} {flip:?}"));
                count(if flip.is_some() { "fault: flipped bit" } else { "fault: lost file" });
                self.cluster.server(id).rotten = true;
                damage(&disk);
            }
        }
    }
}

/// Rot in the Raft log's very last commit is a rollback by one write, perhaps without a witness.
fn passes_for_a_torn_write(
    disk: &MemoryDisk,
    id: usize,
    path: &str,
    damage: impl Fn(&MemoryDisk),
) -> bool {
    let is_shortened = |copy: MemoryDisk| {
        let before = log_progress(&copy, id);
        if copy.files().iter().any(|file| file.0 == path) {
            damage(&copy);
        }
        log_progress(&copy, id).is_some_and(|after| Some(after) < before)
    };
    path.starts_with("raft/") && (is_shortened(disk.copy()) || is_shortened(disk.durable_copy()))
}

fn log_progress(disk: &MemoryDisk, id: usize) -> Option<u64> {
    Some(RaftLog::open(disk.copy().shared(), owner(id)).ok()?.0.progress())
}

/// A copy of a sound server's disk.
struct Backup {
    id: usize,
    image: DiskImage,
    progress: (Incarnation, u64),
}

impl Backup {
    fn take(cluster: &Cluster, id: usize) -> Option<Backup> {
        let status = cluster
            .own_status(id)
            .filter(|status| status.incarnation > 0 && !cluster.is_harmed(id))?;
        let disk = cluster.disk(id);
        let progress = match cluster.set_of(id) {
            0 => log_progress(&disk, id)?,
            _ => open_shares(disk.copy(), id).progress(),
        };
        Some(Backup {
            id,
            image: disk.image(),
            progress: (Incarnation(status.incarnation), progress),
        })
    }

    fn is_witnessed(&self, cluster: &Cluster) -> bool {
        cluster
            .members(cluster.set_of(self.id))
            .filter(|&peer| peer != self.id && !cluster.is_harmed(peer))
            .all(|peer| {
                let witness = note::load::<Witness>(
                    &cluster.disk(peer).durable_copy(),
                    owner(peer),
                    "witness",
                );
                let seen = witness
                    .ok()
                    .flatten()
                    .and_then(|witness| witness.seen(ServerId(self.id as u16)));
                seen.is_some_and(|stamp| (stamp.incarnation, stamp.progress) > self.progress)
            })
    }
}
