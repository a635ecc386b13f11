//! `cluster recover` meets a voter whose disk gives errors when it is read.
//!
//! That voter may have the only copy of the last writes, and the errors may pass. So it must never be
//! reported as having less than it has.

use std::sync::Arc;

use shardwright_env::{MemoryDisk, ReadFault};
use shardwright_node::Settings;

use super::lasting::run_on_sizes;
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};

/// Checks that a disk is reported in full or not at all.
type Check<'a> = &'a dyn Fn(&MemoryDisk);

/// Gives `strike` the disk of a stopped voter, and a check for copies of it.
fn inspect_with(strike: fn(&MemoryDisk, Check)) {
    let settings = Settings { checkpoint_bytes: 2000, ..Settings::default() };
    run_on_sizes(&[(3, 4)], settings, move |cluster: Arc<Cluster>| async move {
        for _ in 0..60 {
            Client::prompt(&cluster).retry(0, || check::put(&cluster)).await;
        }
        cluster.stop(0, End::Kill);
        let inspect = |disk: &MemoryDisk| {
            let index = cluster.index_on(0, disk).real;
            shardwright_node::inspect(cluster.identity(0), &disk.shared(), &index)
        };
        let sound = inspect(&cluster.disk(0).copy()).expect("a sound disk can be inspected");
        strike(&cluster.disk(0), &|disk| {
            if let Ok(report) = inspect(disk) {
                assert_eq!(report, sound, "lost in recovery: by a read that failed");
            }
        });
        cluster.start(0);
    });
}

#[test]
fn a_recovery_does_not_pass_over_a_voter_with_a_bad_sector() {
    inspect_with(|disk, check| {
        for (path, len) in disk.files() {
            let copy = disk.copy();
            copy.break_sector(&path, len / 2);
            check(&copy);
        }
    });
}

#[test]
fn a_recovery_does_not_pass_over_a_raft_log_that_fails_one_read() {
    inspect_with(|disk, check| {
        let copy = disk.copy();
        copy.set_read_fault(Some(ReadFault { under: "raft/", open_chance: 0.0, read_chance: 0.2 }));
        (0..100).for_each(|_| check(&copy));
    });
}

#[test]
fn a_recovery_does_not_pass_over_any_file_that_fails_to_open_or_to_be_read_once() {
    inspect_with(|disk, check| {
        for (open_chance, read_chance) in [(0.1, 0.0), (0.0, 0.1), (0.0, 0.01)] {
            let copy = disk.copy();
            copy.set_read_fault(Some(ReadFault { under: "", open_chance, read_chance }));
            (0..100).for_each(|_| check(&copy));
        }
    });
}
