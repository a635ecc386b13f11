//! Crashes, pauses and partitions, one after another and sometimes two at once. Most hit the
//! leader.
//!
//! Clients keep calling every server, including those that are paused or cut off. Every fault
//! leaves 13 servers that can reach each other, and lasts until writes have been acknowledged.

use std::time::{Duration, Instant};

use rand::seq::SliceRandom;

use super::proxy::{Link, Proxy, both_ways, one_way};
use super::{FAULTS, SERVERS, allow_open_files, conclude, is_long, some_of, wait_ms};
use crate::harness::{Cluster, KIB, random};
use crate::history::{Mix, Operation, Recorder, Traffic};

const LONG_FORM: Duration = Duration::from_secs(600);
const FAULTS_PER_MINUTE: usize = 6;
/// The timeout is short, so that a client that meets a stalled server soon tries another.
const TIMEOUT: Duration = Duration::from_secs(3);
const MIX: Mix = Mix {
    clients: 48,
    pause: Duration::from_millis(40),
    segment_bytes: 64 * KIB,
    segments_kept: 30,
    segment_share: 0.3,
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Pause,
    Partition,
    /// The victims can send, but receive nothing.
    CannotReceive,
    /// The victims can receive, but nothing that they send arrives.
    CannotSend,
    /// The victims and some others are cut from each other, and the rest reach both.
    PartialPartition,
    /// The victims crash. Then the next leader is paused, which may leave no majority.
    CrashAndPause,
}

const KINDS: [Fault; 7] = [
    Fault::Crash,
    Fault::Pause,
    Fault::Partition,
    Fault::CannotReceive,
    Fault::CannotSend,
    Fault::PartialPartition,
    Fault::CrashAndPause,
];

struct Scene {
    cluster: Cluster,
    proxy: Proxy,
    recorder: Recorder,
}

#[tokio::test(flavor = "multi_thread")]
async fn histories_stay_linearizable_through_crashes_pauses_and_partitions() {
    allow_open_files(10_000);
    let mut cluster = Cluster::formatted(SERVERS).await;
    let proxy = Proxy::new(&cluster).await;
    cluster.open().await;
    let recorder = Recorder::new(&cluster, TIMEOUT);
    let traffic = Traffic::start(&recorder, MIX);
    let mut scene = Scene { cluster, proxy, recorder };

    let (started, mut faults, mut at_leaders) = (Instant::now(), 0, 0);
    while faults == 0 || (is_long() && started.elapsed() < LONG_FORM) {
        let mut kinds = KINDS;
        kinds.shuffle(&mut random::Seeded);
        for kind in kinds {
            scene.recorder.advance(100).await;
            let (victims, hits_leader) = scene.choose_victims().await;
            let began = scene.recorder.now();
            scene.inflict(kind, &victims).await;
            let lasted = scene.recorder.now() - began;
            println!(
                "{began:.1?}: {kind:?} of {victims:?} for {lasted:.1?}, leader: {hits_leader}"
            );
            (faults, at_leaders) = (faults + 1, at_leaders + usize::from(hits_leader));
        }
    }
    let minutes = started.elapsed().as_secs_f64() / 60.0;
    scene.recorder.advance(100).await;
    traffic.finish().await;

    let gap = longest_gap(&scene.recorder.history());
    let tally = conclude(&mut scene.cluster, &scene.recorder).await;
    println!(
        "{faults} faults in {minutes:.1} minutes, {at_leaders} of them at the leader: {tally}"
    );
    println!("the longest time without an acknowledged write was {gap:.1?}");
    assert!(!is_long() || faults as f64 >= minutes * FAULTS_PER_MINUTE as f64, "too few faults");
}

impl Scene {
    /// Chooses one server, 12, or some number between. Three times in four the leader is among
    /// them.
    async fn choose_victims(&mut self) -> (Vec<usize>, bool) {
        let count = [1, FAULTS, random::within(1..=FAULTS)][random::within(0..3)];
        let mut victims = self.cluster.leader_and_others(count + 1).await;
        let hits_leader = random::chance(0.75);
        victims.remove(if hits_leader { count } else { 0 });
        (victims, hits_leader)
    }

    async fn inflict(&mut self, fault: Fault, victims: &[usize]) {
        let others = self.cluster.all_but(victims);
        match fault {
            Fault::Crash => {
                self.cluster.kill(victims);
                self.endure().await;
                self.cluster.start(victims);
            }
            Fault::Pause => {
                self.cluster.pause(victims);
                self.endure().await;
                self.cluster.resume(victims);
            }
            Fault::Partition => self.cut(both_ways(victims, &others)).await,
            Fault::CannotReceive => self.cut(one_way(&others, victims)).await,
            Fault::CannotSend => self.cut(one_way(victims, &others)).await,
            Fault::PartialPartition => {
                let far = some_of(&others, random::within(1..=FAULTS));
                self.cut(both_ways(victims, &far)).await;
            }
            Fault::CrashAndPause => {
                self.cluster.kill(victims);
                let next = [self.cluster.leader().await];
                self.cluster.pause(&next);
                wait_ms(0..1500).await;
                self.cluster.start(victims);
                self.endure().await;
                self.cluster.resume(&next);
            }
        }
    }

    async fn cut(&self, links: Vec<Link>) {
        self.proxy.cut(links);
        self.endure().await;
        self.proxy.cut([]);
    }

    /// Lets a fault last for a while, sometimes until the victims' sessions are closed, and
    /// requires that writes are acknowledged meanwhile.
    async fn endure(&self) {
        wait_ms(if is_long() && random::chance(0.2) { 6000..9000 } else { 500..2500 }).await;
        self.recorder.advance(20).await;
    }
}

fn longest_gap(history: &[Operation]) -> Duration {
    let writes = history.iter().filter(|operation| operation.is_acknowledged_write());
    let mut moments: Vec<_> = writes.map(|write| write.returned).collect();
    moments.sort_unstable();
    moments.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}
