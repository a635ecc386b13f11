//! Voters fail under the subscribers that rely on them.
//!
//! Every voter is somebody's relay. A fault is not ended until every subscriber has taken a write
//! and answered a read, so each of them must have found another.

use std::time::{Duration, Instant};

use rand::seq::SliceRandom;

use super::{FAULTS, MIX, SERVERS, SETS, Scene};
use crate::faults::proxy::{Link, Proxy, both_ways, one_way};
use crate::faults::{allow_open_files, is_long, some_of, wait_ms};
use crate::harness::{Cluster, random};

const LONG_FORM: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Pause,
    /// The victims lose the other voters, while their subscribers go on asking them.
    Partition,
    /// The subscribers' requests reach the victims, and no answer comes back.
    CannotSend,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn subscribers_stay_linearizable_while_relays_and_leaders_crash_pause_and_are_cut_off() {
    allow_open_files(10_000);
    let cluster = Cluster::formatted_sets(SETS, SERVERS).await;
    let proxy = Proxy::new(&cluster).await;
    // Relays remember so few changes that a new one often sends the whole pack table, in many
    // pages.
    let mut scene = Scene::open(cluster, &[("change_log_rows", 64)]).await;
    let traffic = scene.traffic(MIX).await;

    let kinds = [Fault::Crash, Fault::Pause, Fault::Partition, Fault::CannotSend];
    let mut deck: Vec<_> = kinds.iter().flat_map(|&kind| [(kind, false), (kind, true)]).collect();
    let started = Instant::now();
    loop {
        deck.shuffle(&mut random::Seeded);
        for &(fault, hits_leader) in &deck {
            scene.cluster.serving().await;
            let (leader, mut voters) = (scene.cluster.leader().await, scene.cluster.set(0));
            voters.retain(|&id| id != leader);
            let mut victims = some_of(&voters, FAULTS);
            if hits_leader {
                victims[0] = leader;
            }
            let began = scene.recorder.now();
            inflict(&mut scene, &proxy, fault, &victims).await;
            let lasted = scene.recorder.now() - began;
            println!("{began:.1?}: {fault:?} of {victims:?} for {lasted:.1?}, leader {leader}");
        }
        if !is_long() || started.elapsed() > LONG_FORM {
            break;
        }
    }
    traffic.finish().await;
    scene.conclude().await;
}

async fn inflict(scene: &mut Scene, proxy: &Proxy, fault: Fault, victims: &[usize]) {
    let voters = scene.cluster.set(0);
    let subscribers = scene.cluster.all_but(&voters);
    let others: Vec<_> = voters.iter().copied().filter(|id| !victims.contains(id)).collect();
    let cut = async |scene: &Scene, links: Vec<Link>| {
        proxy.cut(links);
        endure(scene, &subscribers).await;
        proxy.cut([]);
    };
    match fault {
        Fault::Crash => {
            scene.cluster.kill(victims);
            endure(scene, &subscribers).await;
            scene.cluster.start(victims);
        }
        Fault::Pause => {
            scene.cluster.pause(victims);
            endure(scene, &subscribers).await;
            scene.cluster.resume(victims);
        }
        Fault::Partition => cut(scene, both_ways(victims, &others)).await,
        Fault::CannotSend => cut(scene, one_way(victims, &subscribers)).await,
    }
}

async fn endure(scene: &Scene, subscribers: &[usize]) {
    scene.all_serve(subscribers).await;
    wait_ms(if is_long() && random::chance(0.2) { 6000..9000 } else { 0..1000 }).await;
    scene.recorder.advance(20).await;
}
