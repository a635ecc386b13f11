//! Gateways die or pause in the middle of their writes, of one pack and of many.
//!
//! Their shares then lie on the other servers' disks with no record to claim them. These *orphans*
//! must be freed, whether the gateway stays away or wakes up and sends more.

use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::{Condition, Position};
use tokio::task::JoinSet;

use super::{FAULTS, SERVERS, conclude, is_long, some_of, wait_ms};
use crate::harness::{BUCKET, Cluster, KIB, SHARES, Shim, UNCACHED, eventually, files};
use crate::history::{Answer, Mix, Name, Recorder, Traffic};

const GATEWAYS: usize = 4;
const PACK_BYTES: usize = 32 * KIB;
const TIMEOUT: Duration = Duration::from_secs(5);
const MIX: Mix = Mix {
    clients: 32,
    pause: Duration::from_millis(10),
    segment_bytes: 5 * PACK_BYTES,
    segments_kept: 10,
    segment_share: 0.5,
};

#[derive(Clone, Copy)]
enum Fate {
    Death,
    Pause,
}

struct Scene {
    cluster: Cluster,
    shim: Shim,
    recorder: Recorder,
    fate: Fate,
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_die_in_the_middle_of_writes_and_leave_no_orphans() {
    play(Fate::Death).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_pause_in_the_middle_of_writes_and_leave_no_orphans() {
    play(Fate::Pause).await;
}

async fn play(fate: Fate) {
    let mut cluster = Cluster::formatted(SERVERS).await;
    // With files this small, a settled server may keep less waste than the size of one share.
    let tuning = [("pack_bytes", PACK_BYTES), ("segment_bytes", 64 * KIB)];
    cluster.tune(&cluster.all(), &[tuning, UNCACHED].concat());
    let (shim, all) = (Shim::new(&cluster).await, cluster.all());
    shim.start_stallable(&mut cluster, &all);
    cluster.open().await;
    let recorder = Recorder::new(&cluster, TIMEOUT);
    let mut scene = Scene { cluster, shim, recorder, fate };

    scene.strike_before_any_cover().await;
    scene.strike_under_load(if is_long() { 40 } else { 4 }).await;
    println!("{}", conclude(&mut scene.cluster, &scene.recorder).await);

    scene.delete_everything().await;
    scene.await_empty_disks().await;
}

impl Scene {
    /// Thirteen disks hang, so the gateways' packs reach the other twelve and can get no further.
    async fn strike_before_any_cover(&mut self) {
        let gateways = self.cluster.leader_and_others(GATEWAYS).await;
        let others = self.cluster.all_but(&gateways);
        let (hung, sound) = others.split_at(FAULTS + 1);
        let stall = self.shim.stall(hung, SHARES);
        let mut writes = JoinSet::new();
        for (&gateway, len) in gateways.iter().flat_map(|id| [(id, KIB), (id, 8 * PACK_BYTES)]) {
            let (recorder, key) = (self.recorder.clone(), format!("cut/{gateway}/{len}"));
            writes.spawn(async move { recorder.put(gateway, &key, len, Condition::Always).await });
        }
        // Each large value has two packs on their way.
        let least_bytes = (2 * GATEWAYS * PACK_BYTES / (FAULTS + 1)) as u64;
        eventually("shares to arrive", async || {
            ensure!(sound.iter().all(|&id| self.share_bytes(id) > least_bytes));
            Ok(())
        })
        .await;
        self.strike(&gateways);
        drop(stall);
        let answers = writes.join_all().await;
        assert!(!answers.iter().any(|answer| matches!(answer, Answer::Written(_))));
        self.await_empty_disks().await;
        self.restore(&gateways);
    }

    /// Some gateways return before their sessions are closed, and the last ones only afterwards.
    async fn strike_under_load(&mut self, rounds: usize) {
        let traffic = Traffic::start(&self.recorder, MIX);
        for round in 1..=rounds {
            self.cluster.serving().await;
            self.recorder.advance(100).await;
            let gateways = some_of(&self.cluster.all(), GATEWAYS);
            self.strike(&gateways);
            self.recorder.advance(20).await;
            wait_ms(if round % 4 == 0 { 7000..8000 } else { 0..1000 }).await;
            self.restore(&gateways);
        }
        self.recorder.advance(100).await;
        traffic.finish().await;
    }

    fn strike(&mut self, gateways: &[usize]) {
        match self.fate {
            Fate::Death => self.cluster.kill(gateways),
            Fate::Pause => self.cluster.pause(gateways),
        }
    }

    fn restore(&mut self, gateways: &[usize]) {
        match self.fate {
            Fate::Death => self.shim.start_stallable(&mut self.cluster, gateways),
            Fate::Pause => self.cluster.resume(gateways),
        }
    }

    async fn delete_everything(&self) {
        let (client, live) = (&self.cluster.client(), self.recorder.live(0).await);
        let delete = async |(name, _): &(Name, Position)| {
            if let Name::Key(key) = name {
                client.delete(BUCKET, key).await.unwrap();
            }
        };
        stream::iter(&live).for_each_concurrent(32, delete).await;
        client.trim(live.iter().map(|(_, position)| position + 1).max().unwrap()).await.unwrap();
    }

    /// Waits until the disks hold no shares. No value is live, so every share must be freed.
    async fn await_empty_disks(&mut self) {
        assert_eq!(self.cluster.settled().await.live_bytes, 0);
        eventually("every share to be freed", async || {
            for id in self.cluster.running() {
                let bytes = self.share_bytes(id);
                ensure!(bytes < 2 * KIB as u64, "server {id} has {bytes} bytes of shares");
            }
            Ok(())
        })
        .await;
    }

    fn share_bytes(&self, id: usize) -> u64 {
        let files = files::under(&self.cluster.data_dir(id).join(SHARES));
        files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum()
    }
}
