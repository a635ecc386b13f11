//! One faulty server tries to fork the history after a crash of all.
//!
//! F servers are away while writes are acknowledged, and then all crash. One holder of those writes
//! comes back on an old disk, and has no link to the other F holders. The other 2F servers are sound
//! and reach each other, but the holders start two seconds after the rest. So the old disk and those
//! that were away are a majority that lacks the writes. Only one server is faulty, and promise 1
//! allows F, so nothing may be lost.

use std::time::Duration;

use tokio::time::sleep;

use super::{DiskRollback, SIZES, write_in_turn};
use crate::faults::allow_open_files;
use crate::faults::proxy::{Proxy, both_ways};
use crate::harness::{Cluster, KIB, UNCACHED, Values};

const HOLDERS_DELAY: Duration = Duration::from_secs(2);
/// Long enough for the servers to have saved anything that they save periodically.
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Rollback {
    /// The copy is seconds old, and the crash comes seconds after the last write.
    Long,
    /// The copy is seconds old, and the crash follows the last write at once.
    LongAndCrashAtOnce,
    /// The copy lacks only the last write, which the crash follows at once. Nothing that a peer has
    /// saved at intervals can show so short a rollback.
    Brief,
}

async fn loses_nothing(servers: usize, rollback: Rollback) {
    allow_open_files(servers * servers * 16);
    let mut cluster = Cluster::formatted(servers).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    let proxy = Proxy::new(&cluster).await;
    cluster.open().await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    let overwritten = || [("overwritten".to_string(), KIB)].into_iter();
    values.overwrite(&cluster.client(), overwritten()).await;
    cluster.settled().await;

    let holders = cluster.leader_and_others(servers / 2 + 1).await;
    let away = cluster.all_but(&holders);
    let (&faulty, sound_holders) = holders.split_last().unwrap();
    cluster.kill(&away);
    let mut prepared = DiskRollback::OldCopy.prepare(&mut cluster, faulty);
    values.overwrite(&cluster.client(), overwritten()).await;
    sleep(PAUSE).await;
    if rollback == Rollback::Brief {
        prepared = DiskRollback::OldCopy.prepare(&mut cluster, faulty);
    }
    let last = write_in_turn(&cluster, holders[0], &mut values, 1).await;
    if rollback == Rollback::Long {
        sleep(PAUSE).await;
    }
    cluster.kill(&holders);

    prepared.inflict(&cluster);
    proxy.cut(both_ways(&[faulty], sound_holders));
    cluster.start(&[&away[..], &[faulty]].concat());
    sleep(HOLDERS_DELAY).await;
    cluster.start(sound_holders);

    values.check(&cluster.client_of(&away)).await;
    let next = write_in_turn(&cluster, away[0], &mut values, 1).await;
    assert!(next > last, "position {next} was given out after position {last}");
    proxy.cut([]);
    cluster.settled().await;
    values.check(&cluster.client_of(&[faulty])).await;
}

/// Each row makes a test: the rollback, and the size of the set.
macro_rules! tests {
    ($($name:ident: $rollback:ident, $servers:expr;)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
        async fn $name() {
            loses_nothing($servers, Rollback::$rollback).await;
        }
    )*};
}

tests! {
    an_old_disk_of_three_that_hears_no_holder_loses_nothing: Long, 3;
    an_old_disk_of_five_that_hears_no_holder_loses_nothing: Long, 5;
    an_old_disk_of_twenty_five_that_hears_no_holder_loses_nothing: Long, 25;
    an_old_disk_loses_no_write_that_a_crash_follows_at_once: LongAndCrashAtOnce, 5;
    a_disk_of_three_that_lacks_only_the_last_write_loses_nothing: Brief, 3;
    a_disk_of_five_that_lacks_only_the_last_write_loses_nothing: Brief, 5;
}
