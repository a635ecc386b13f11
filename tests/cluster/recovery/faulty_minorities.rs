//! After all servers restart, up to F of them misbehave in a way that is harder to ignore than a
//! crash.
//!
//! Promise 4 says that the sound majority serves within 20 s, whatever the others do. The simulator
//! checks that too, and 3 s if all come back. It also has one-way links, over which no real
//! connection can be opened.

use std::time::Duration;

use shardwright_client::Status;
use tokio::time::{sleep, timeout};

use super::SIZES;
use crate::faults::allow_open_files;
use crate::faults::proxy::{Proxy, both_ways};
use crate::harness::{BUCKET, Cluster, DriveFault, KIB, Shim, Values, eventually};

const LIMIT: Duration = Duration::from_secs(20);
/// How long a server in a crash loop runs: long enough to be heard, and too short to be of use.
const UPTIME: Duration = Duration::from_millis(400);

/// A set whose servers have all been killed.
struct Crashed {
    cluster: Cluster,
    values: Values,
    /// The servers that will misbehave. The first of them was the leader.
    faulty: Vec<usize>,
    sound: Vec<usize>,
}

impl Crashed {
    /// Opens a formatted cluster and kills it. The logs of the `faulty` servers then end with an
    /// entry that no sound server has, and the first sound server has a longer log than the other
    /// ones.
    async fn with_longest_logs(cluster: Cluster, faulty: usize) -> Crashed {
        let (mut cluster, shim) = Shim::open(cluster, &[], None).await;
        let values = Values::write(&cluster.client(), SIZES).await;
        cluster.settled().await;
        let faulty = cluster.leader_and_others(faulty).await;
        let sound = cluster.all_but(&faulty);
        let leader = cluster.at(faulty[0]);
        leader.delete(BUCKET, "absent").await.unwrap();
        // A delete has no shares, so it reaches the leader's log without the help of their disks.
        for left_behind in [&sound[1..], &sound[..1]] {
            shim.hang_raft_logs(left_behind);
            _ = timeout(Duration::from_millis(200), leader.delete(BUCKET, "absent")).await;
        }
        cluster.kill(&cluster.all());
        sound.iter().for_each(|&id| shim.mend_drive(id, DriveFault::Hang));
        Crashed { cluster, values, faulty, sound }
    }

    /// Starts the sound servers, and checks that they serve while `afflict` acts on the faulty
    /// ones.
    async fn serves_despite(mut self, afflict: impl AsyncFnOnce(&mut Cluster, &[usize])) {
        let loads = |cluster: &Cluster, id| cluster.log(id).matches("loaded the data").count();
        let before = Vec::from_iter(self.sound.iter().map(|&id| (id, loads(&self.cluster, id))));
        self.cluster.start(&self.sound);
        // The promise counts from when they are running.
        eventually("the sound servers to load their disks", async || {
            let are_loaded = before.iter().all(|&(id, count)| loads(&self.cluster, id) > count);
            anyhow::ensure!(are_loaded, "some have not");
            Ok(())
        })
        .await;
        let client = self.cluster.client_of(&self.sound);
        let serve = async {
            let write = timeout(LIMIT, self.values.write_more(&client, [KIB])).await;
            assert!(write.is_ok(), "{:?} took no write for {LIMIT:?}", self.sound);
            self.values.check(&client).await;
        };
        let ail_for_good = async {
            afflict(&mut self.cluster, &self.faulty).await;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = ail_for_good => {}
            () = serve => {}
        }

        self.cluster.kill(&Vec::from_iter(
            self.cluster.running().into_iter().filter(|id| self.faulty.contains(id)),
        ));
        self.values.write_more(&client, SIZES).await;
    }
}

async fn slow_disks_hold_up_no_restart(servers: usize, faulty: usize) {
    let crashed = Crashed::with_longest_logs(Cluster::formatted(servers).await, faulty).await;
    let shim = Shim::new(&crashed.cluster).await;
    crashed.serves_despite(async |cluster, faulty| shim.start_slow(cluster, faulty)).await;
}

#[tokio::test]
async fn one_slow_disk_of_three_with_the_longest_log_holds_up_no_restart() {
    slow_disks_hold_up_no_restart(3, 1).await;
}

#[tokio::test]
async fn one_slow_disk_of_five_with_the_longest_log_holds_up_no_restart() {
    slow_disks_hold_up_no_restart(5, 1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twelve_slow_disks_with_the_longest_logs_hold_up_no_restart() {
    slow_disks_hold_up_no_restart(25, 12).await;
}

/// Every `interval` the next of the faulty servers starts, and is soon killed again.
async fn crash_loops_hold_up_no_restart(servers: usize, interval: Duration) {
    let crashed = Crashed::with_longest_logs(Cluster::formatted(servers).await, servers / 2).await;
    let crash_in_turn = async |cluster: &mut Cluster, faulty: &[usize]| {
        for &id in faulty.iter().cycle() {
            cluster.start(&[id]);
            sleep(UPTIME).await;
            cluster.kill(&[id]);
            sleep(interval - UPTIME).await;
        }
    };
    crashed.serves_despite(crash_in_turn).await;
}

/// Each is away for 5.25 s, which is a little longer than a server waits for a silent peer.
#[tokio::test]
async fn two_of_five_in_a_crash_loop_hold_up_no_restart() {
    crash_loops_hold_up_no_restart(5, (Duration::from_millis(5250) + UPTIME) / 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn twelve_of_twenty_five_in_a_crash_loop_hold_up_no_restart() {
    crash_loops_hold_up_no_restart(25, Duration::from_secs(2)).await;
}

/// Each faulty server reaches the other faulty ones, and one sound server.
async fn partial_links_hold_up_no_restart(servers: usize, faulty: usize) {
    allow_open_files(servers * servers * 16);
    let cluster = Cluster::formatted(servers).await;
    let proxy = Proxy::new(&cluster).await;
    let crashed = Crashed::with_longest_logs(cluster, faulty).await;
    let links = crashed.faulty.iter().enumerate().flat_map(|(number, &id)| {
        let mut unreached = crashed.sound.clone();
        unreached.remove(number);
        both_ways(&[id], &unreached)
    });
    proxy.cut(links);
    crashed.serves_despite(async |cluster, faulty| cluster.start(faulty)).await;
}

#[tokio::test]
async fn an_old_leader_of_five_that_reaches_a_single_peer_holds_up_no_restart() {
    partial_links_hold_up_no_restart(5, 1).await;
}

#[tokio::test]
async fn two_of_five_with_the_longest_logs_that_each_reach_one_sound_peer_hold_up_no_restart() {
    partial_links_hold_up_no_restart(5, 2).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_old_leader_of_twenty_five_that_reaches_a_single_peer_holds_up_no_restart() {
    partial_links_hold_up_no_restart(25, 1).await;
}

/// The ids that follow `waits for server` or `waits for servers` in a text.
fn awaited(text: &str) -> Vec<usize> {
    let rest = text.split_once("waits for server").map_or("", |(_, rest)| rest);
    let words = rest.trim_start_matches('s').split([' ', ',', ';', '.', ':']);
    let words = words.filter(|word| !["", "and"].contains(word));
    words.map_while(|word| word.parse().ok()).collect()
}

/// The servers would wait for an hour, so the test also shows that a restart from which all come
/// back waits for no deadline.
#[tokio::test]
async fn status_and_the_log_name_whom_the_election_waits_for() {
    let Crashed { mut cluster, values, mut faulty, sound } =
        Crashed::with_longest_logs(Cluster::formatted(5).await, 2).await;
    faulty.sort_unstable();
    cluster.tune(&cluster.all(), &[("silence_limit_ms", 3_600_000)]);
    cluster.start(&sound);
    for &id in &sound {
        let names_them =
            |status: &Status| awaited(status.problem.as_deref().unwrap_or("")) == faulty;
        cluster.until(id, "the status to name the absent servers", names_them).await;
        eventually("the log to name the absent servers", async || {
            anyhow::ensure!(
                cluster.log(id).lines().any(|line| awaited(line) == faulty),
                "it does not"
            );
            Ok(())
        })
        .await;
    }
    cluster.start(&faulty);
    values.check(&cluster.client()).await;
}
