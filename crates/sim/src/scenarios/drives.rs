//! A drive that comes back rotten, after its shares have been repaired onto another.

use std::time::Duration;

use shardwright_api::{DriveState, Service};
use shardwright_env::MemoryDisk;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::run;
use super::until;
use crate::check;
use crate::cluster::{End, owner};
use crate::faults::{live_packs, readable_packs, rot_drive};
use crate::history::Value;
use crate::rng::SimRng;

/// There is no scrub, since on a real drive that takes weeks to come round.
#[test]
fn a_drive_that_returns_rotten_displaces_no_good_share() {
    let settings = Settings {
        merge_after_ms: 1000,
        volume_share_bytes: 16 << 10,
        scrub_bytes_per_s: 0,
        ..Settings::default()
    };
    run(3, settings, |cluster| async move {
        let bays = cluster.bays(0);
        let add_drive = || bays.add(owner(0), &mut cluster.world.with_rng(SimRng::fork));
        let status = || cluster.process(0).expect("it runs").1.status();
        let settle_with = async |states: [DriveState; 2]| {
            let drives = || cluster.own_status(0).map_or(Vec::new(), |status| status.drives);
            until(&cluster, || drives().iter().map(|drive| drive.state).eq(states)).await;
            cluster.sleep(Duration::from_secs(5)).await;
            until(&cluster, || status().settled).await;
        };
        cluster.stop(0, End::Kill);
        add_drive();
        cluster.start(0);
        check::recovers(&cluster).await;
        for seed in 0..8 {
            put(&cluster, 0, Value { seed, size: 10_000 }, false).await.unwrap();
        }
        let first = bays.all()[0].disk.clone();
        until(&cluster, || first.used_bytes() > 20_000).await;
        add_drive();
        settle_with([DriveState::Up; 2]).await;

        bays.all()[0].is_mounted = false;
        bays.all()[0].disconnect(true);
        settle_with([DriveState::Failed, DriveState::Up]).await;
        rot_drive(&first, 0);

        // The rotten drive is back at the next start, and the good one is mounted late.
        cluster.stop(0, End::Kill);
        bays.all().iter_mut().for_each(|bay| bay.is_mounted = !bay.is_mounted);
        cluster.start(0);
        cluster.sleep(Duration::from_millis(500)).await;
        bays.all()[1].is_mounted = true;
        settle_with([DriveState::Up; 2]).await;
        let (readable, live) =
            (readable_packs(&cluster, 0, MemoryDisk::copy), live_packs(&cluster));
        assert_eq!(readable, live, "not durable: a rotten share has displaced a good one");
    });
}

#[cfg(feature = "flaws")]
#[test]
fn dropping_a_share_for_a_copy_that_has_not_been_read_is_caught() {
    let scenario = a_drive_that_returns_rotten_displaces_no_good_share;
    super::fails_with(crate::Flaw::TrustSecondCopy, "not durable", scenario);
}
