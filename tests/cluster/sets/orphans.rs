//! Subscribers die or pause in the middle of their writes, to their own set or as guests of another.
//!
//! Either way their shares must be freed, although the holders may never have pinged those
//! gateways.

use anyhow::ensure;
use shardwright_client::Condition;
use tokio::task::JoinSet;

use super::{FAULTS, MIX, SERVERS, SETS, Scene};
use crate::faults::{is_long, wait_ms};
use crate::harness::{Cluster, KIB, SHARES, Shim, UNCACHED, eventually, files};
use crate::history::Mix;

const PACK_BYTES: usize = 32 * KIB;
/// The first server of the second set.
const GATEWAY: usize = SERVERS;

#[derive(Clone, Copy)]
enum Fate {
    Death,
    Pause,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Resident,
    Guest,
}

struct Play {
    scene: Scene,
    shim: Shim,
    fate: Fate,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_subscriber_that_dies_in_the_middle_of_writes_leaves_no_orphans() {
    play(Fate::Death, Role::Resident).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_subscriber_that_pauses_in_the_middle_of_writes_leaves_no_orphans() {
    play(Fate::Pause, Role::Resident).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_guest_that_dies_in_the_middle_of_writes_leaves_no_orphans() {
    play(Fate::Death, Role::Guest).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_guest_that_pauses_in_the_middle_of_writes_leaves_no_orphans() {
    play(Fate::Pause, Role::Guest).await;
}

async fn play(fate: Fate, role: Role) {
    let mut cluster = Cluster::formatted_sets(SETS, SERVERS).await;
    // With files this small, a settled server may keep less waste than the size of one share.
    let tuning = [("pack_bytes", PACK_BYTES), ("segment_bytes", 64 * KIB)];
    cluster.tune(&cluster.all(), &[tuning, UNCACHED].concat());
    let (shim, all) = (Shim::new(&cluster).await, cluster.all());
    shim.start_stallable(&mut cluster, &all);
    cluster.open().await;
    let mut play = Play { scene: Scene::of(cluster), shim, fate };
    let away = if role == Role::Guest { &all[GATEWAY + 1..][..FAULTS] } else { &[] };
    play.scene.cluster.kill(away);

    play.strike_before_any_cover(role).await;
    play.strike_under_load(if is_long() { 40 } else { 2 }).await;
    play.shim.start_stallable(&mut play.scene.cluster, away);
    play.scene.conclude().await;
    play.scene.delete_all_but(&[]).await;
    assert_eq!(play.scene.cluster.settled().await.live_bytes, 0);
    play.await_empty_disks().await;
}

impl Play {
    /// Most disks of every set hang, so the gateway's packs reach the rest and can get no further.
    async fn strike_before_any_cover(&mut self, role: Role) {
        let scene = &self.scene;
        match role {
            Role::Resident => drop(scene.put_in(1, 1).await),
            Role::Guest => scene.await_guest(GATEWAY, 1).await,
        }
        let (hung, sound): (Vec<_>, Vec<_>) =
            scene.cluster.running().into_iter().partition(|id| id % SERVERS >= FAULTS);
        let stall = self.shim.stall(&hung, SHARES);
        let mut writes = JoinSet::new();
        for len in [KIB, 8 * PACK_BYTES] {
            let (recorder, key) = (scene.recorder.clone(), format!("cut/{len}"));
            writes.spawn(async move { recorder.put(GATEWAY, &key, len, Condition::Always).await });
        }
        eventually("shares to arrive", async || {
            let is_target = |id: usize| (id / SERVERS == 1) == (role == Role::Resident);
            let has_shares = |id| self.share_bytes(id) > (PACK_BYTES / (FAULTS + 1)) as u64;
            ensure!(sound.iter().any(|&id| id != GATEWAY && is_target(id) && has_shares(id)));
            Ok(())
        })
        .await;
        self.strike();
        drop(stall);
        self.await_empty_disks().await;
        self.restore();
        writes.join_all().await;
    }

    /// The gateway usually returns before its session is closed, and sometimes only afterwards.
    async fn strike_under_load(&mut self, rounds: usize) {
        let mix = Mix { segment_bytes: 5 * PACK_BYTES, segments_kept: 5, ..MIX };
        let traffic = self.scene.traffic(mix).await;
        for round in 1..=rounds {
            self.scene.all_serve(&[GATEWAY]).await;
            let (recorder, key) = (self.scene.recorder.clone(), format!("struck/{round}"));
            let write = async move {
                recorder.put(GATEWAY, &key, 64 * PACK_BYTES, Condition::Always).await
            };
            let write = tokio::spawn(write);
            wait_ms(10..60).await;
            self.strike();
            wait_ms(if round % 4 == 0 { 7000..8000 } else { 0..1000 }).await;
            self.restore();
            write.await.unwrap();
        }
        traffic.finish().await;
    }

    fn strike(&mut self) {
        match self.fate {
            Fate::Death => self.scene.cluster.kill(&[GATEWAY]),
            Fate::Pause => self.scene.cluster.pause(&[GATEWAY]),
        }
    }

    fn restore(&mut self) {
        match self.fate {
            Fate::Death => self.shim.start_stallable(&mut self.scene.cluster, &[GATEWAY]),
            Fate::Pause => self.scene.cluster.resume(&[GATEWAY]),
        }
    }

    /// Waits until the disks hold no shares of any size. Only a few bytes are live.
    async fn await_empty_disks(&self) {
        eventually("every share to be freed", async || {
            for id in self.scene.cluster.running() {
                let bytes = self.share_bytes(id);
                ensure!(bytes < 2 * KIB as u64, "server {id} has {bytes} bytes of shares");
            }
            Ok(())
        })
        .await;
    }

    fn share_bytes(&self, id: usize) -> u64 {
        let files = files::under(&self.scene.cluster.data_dir(id).join(SHARES));
        files.iter().filter_map(|file| Some(file.metadata().ok()?.len())).sum()
    }
}
