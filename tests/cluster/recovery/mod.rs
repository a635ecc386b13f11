//! Faults that are aimed at the moment when servers start: old disks, forks, late volumes, found disks
//! and faulty minorities.
//!
//! Each test follows from the promises alone. A lost, old or rotten disk counts as one of the F
//! failures whether or not anyone has noticed it, and a server that is reachable again does not count.

mod access;
mod copied_logs;
mod disaster;
pub mod doubtful_writes;
#[cfg(target_os = "linux")]
mod faulty_minorities;
mod fencing;
#[cfg(target_os = "linux")]
mod forked_readers;
mod forks;
mod found_disks;
mod given_up;
mod hidden_logs;
mod kept_shares;
#[cfg(target_os = "linux")]
mod late_holders;
mod late_mounts;
mod late_volumes;
mod moved_values;
mod old_disks;
mod old_indexes;
#[cfg(target_os = "linux")]
mod one_faulty_server;
#[cfg(target_os = "linux")]
mod resumed;
#[cfg(target_os = "linux")]
mod stuck_leaders;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::harness::{BUCKET, Cluster, KIB, UNCACHED, Value, Values, files, random};

const SIZES: [usize; 4] = [0, 1, 4 * KIB, 100_003];

/// A way for a disk to lose its latest writes, while the rest of it looks intact.
#[derive(Clone, Copy, Debug)]
enum DiskRollback {
    /// The whole directory is replaced by an earlier copy.
    OldCopy,
    /// A bit is flipped in the last used byte of the Raft log.
    FlippedLastByte,
    /// That bit is flipped and so is an earlier one, so that no valid frame follows the last
    /// commit.
    RottenEnd,
    /// The Raft log's file is cut at an earlier end.
    TruncatedLog,
    /// The Raft log has zeros after an earlier end, as if the device had dropped those writes.
    ZeroedTail,
}

/// A rollback that has been prepared: the moment to which the disk will go back has passed.
struct Prepared {
    rollback: DiskRollback,
    id: usize,
    /// The newest file of the Raft log at that moment, and its used length. Only voters have one.
    log_end: Option<(PathBuf, u64)>,
}

impl DiskRollback {
    /// Chooses this moment for a running server's disk to go back to.
    fn prepare(self, cluster: &mut Cluster, id: usize) -> Prepared {
        cluster.pause(&[id]);
        cluster.back_up(id);
        let is_voter = cluster.set_of(id) == 0;
        let log_end = is_voter.then(|| files::raft_tail(cluster.data_dir(id)));
        cluster.resume(&[id]);
        Prepared { rollback: self, id, log_end }
    }
}

impl Prepared {
    /// Rolls the disk back. The server must be dead.
    fn inflict(self, cluster: &Cluster) {
        let dir = cluster.data_dir(self.id);
        match self.rollback {
            DiskRollback::OldCopy => cluster.restore(self.id),
            DiskRollback::FlippedLastByte => {
                let (file, end) = files::raft_tail(dir);
                files::flip(&file, [end - 1]);
            }
            DiskRollback::RottenEnd => {
                let (file, end) = files::raft_tail(dir);
                files::flip(&file, [end - 1, end - 20]);
            }
            DiskRollback::TruncatedLog | DiskRollback::ZeroedTail => {
                let (file, end) = self.log_end.expect("a voter's log");
                for later in files::under(&dir.join("raft")).iter().filter(|other| **other > file) {
                    fs::remove_file(later).unwrap();
                }
                if let DiskRollback::TruncatedLog = self.rollback {
                    // The frame that ended there may have had a few zeros at its end.
                    files::edit(&file).set_len(end + 8).unwrap();
                } else {
                    let zeros = vec![0; (files::len(&file) - end) as usize];
                    files::edit(&file).write_all_at(&zeros, end).unwrap();
                }
            }
        }
    }
}

/// Writes `count` new keys through one server, each after the one before it has been acknowledged.
/// Returns the position of the last.
async fn write_in_turn(cluster: &Cluster, id: usize, values: &mut Values, count: usize) -> u64 {
    let client = cluster.client_of(&[id]);
    let mut position = 0;
    for _ in 0..count {
        let key = format!("{:016x}", random::any::<u64>());
        let value = Value::fresh(KIB);
        position = client.put(BUCKET, &key, value.bytes()).await.unwrap().position.unwrap();
        values.acknowledged(&key, Some(value));
    }
    position
}

/// A settled cluster of two sets without caches, and values of which some lie in the second set.
pub async fn two_sets_with_values_in_the_second(set_size: usize) -> (Cluster, Values) {
    let mut cluster = Cluster::formatted_sets(2, set_size).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    let mut values = Values::default();
    // On a busy machine a set may seem degraded for a moment, and its values then go elsewhere.
    while cluster.settled().await.sets[1].live_bytes < 100_000 {
        values.write_more(&cluster.client_of(&cluster.set(1)), SIZES).await;
    }
    (cluster, values)
}
