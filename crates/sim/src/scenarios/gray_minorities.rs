//! After a restart of all servers, up to F have gray faults, which are harder to ignore than a
//! crash.
//!
//! Promise 4 says that the sound majority serves within 20 s, whatever the others do. No disk has
//! forgotten anything in these scenarios, but no server can know that.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Service;
use shardwright_node::Settings;

use super::lasting::{EVERY_SIZE, run_on_sizes};
use crate::check::{self, MAJORITY_LIMIT};
use crate::cluster::{Cluster, End};
use crate::faults::{ActiveGrayFaults, GrayFault, Symptom, crash_with_longest_logs_on};
use crate::network::{Conditions, both_ways, one_way};
use crate::rng::SimRng;

/// How long a restart may take if every server comes back sound.
const ALL_BACK_LIMIT: Duration = Duration::from_secs(3);

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn run_on_every_size<F: Future<Output = ()> + Send + 'static>(
    scenario: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static,
) {
    run_on_sizes(&EVERY_SIZE, Settings::default(), scenario);
}

/// A set whose servers have all crashed.
struct Crashed {
    cluster: Arc<Cluster>,
    rng: SimRng,
    /// The first of them was the leader.
    faulty: Vec<usize>,
    sound: Vec<usize>,
}

impl Crashed {
    /// The faulty servers have entries at the end of their logs that no sound server has. The first
    /// sound server has a longer log than the other sound ones.
    async fn with_longest_logs(cluster: Arc<Cluster>, faulty: usize) -> Crashed {
        // A disk that stalls at the wrong moment may keep an entry out of a log.
        for _ in 0..3 {
            let crashed = Crashed::choose(cluster.clone(), faulty).await;
            if crash_with_longest_logs_on(&cluster, &crashed.faulty, &crashed.sound[..1]).await {
                return crashed;
            }
            cluster.ids().for_each(|id| cluster.start(id));
        }
        panic!("the scenario does not go as scripted");
    }

    async fn at_rest(cluster: Arc<Cluster>, faulty: usize) -> Crashed {
        let crashed = Crashed::choose(cluster, faulty).await;
        crashed.cluster.ids().for_each(|id| crashed.cluster.stop(id, End::PowerCut));
        crashed
    }

    async fn choose(cluster: Arc<Cluster>, count: usize) -> Crashed {
        check::recovers(&cluster).await;
        let (mut rng, leader) = (cluster.world.with_rng(SimRng::fork), cluster.leader());
        let mut faulty = rng.sample(cluster.ids().collect(), usize::MAX);
        faulty.sort_by_key(|&id| Some(id) != leader);
        let sound = faulty.split_off(count);
        Crashed { cluster, rng, faulty, sound }
    }

    /// Starts all servers, and gives each faulty one the gray faults that go with its number among them.
    /// The sound servers must serve in time, and go on doing so.
    async fn restart<A: IntoIterator<Item = GrayFault>>(
        mut self,
        mut faults: impl FnMut(&mut Crashed, usize) -> A,
    ) {
        let (cluster, mut cases) = (self.cluster.clone(), Vec::new());
        for (number, id) in self.faulty.clone().into_iter().enumerate() {
            cases.extend(faults(&mut self, number).into_iter().map(|fault| (id, fault)));
        }
        let active = ActiveGrayFaults::new(&cluster, cases);
        cluster.ids().for_each(|id| cluster.start(id));
        for _ in 0..4 {
            check::writes_within(&cluster, &self.sound, MAJORITY_LIMIT).await;
            cluster.sleep(self.rng.millis(1000..=8000)).await;
        }
        check::serves(&cluster, &self.sound).await;
        active.heal().await;
        check::recovers(&cluster).await;
        check::linearizable(&cluster);
    }
}

fn faults(cluster: &Cluster) -> usize {
    cluster.shape.faults().into()
}

/// Requests take 1.5 to 2.5 s. Under some seeds the server has loaded its directory by then.
fn slow_disk(crashed: &mut Crashed, _: usize) -> [GrayFault; 1] {
    let onset = ms(crashed.rng.pick(&[0, 50, 100, 200, 400]));
    [GrayFault::lasting(Symptom::SlowDisk(ms(1500))).after(onset)]
}

#[test]
fn one_slow_disk_with_the_longest_log_holds_up_no_restart() {
    run_on_every_size(async |cluster: Arc<Cluster>| {
        Crashed::with_longest_logs(cluster, 1).await.restart(slow_disk).await;
    });
}

#[test]
fn f_slow_disks_with_the_longest_logs_hold_up_no_restart() {
    run_on_every_size(async |cluster: Arc<Cluster>| {
        let faulty = faults(&cluster);
        Crashed::with_longest_logs(cluster, faulty).await.restart(slow_disk).await;
    });
}

/// The servers take turns: each is down for `down`, and then runs for a moment.
fn staggered_crash_loop(crashed: &mut Crashed, number: usize, down: Duration) -> [GrayFault; 2] {
    let up = ms(300);
    let turn = (down + up) * number as u32 / crashed.faulty.len() as u32;
    let until_its_turn = GrayFault::passing(Symptom::Down(End::Kill), turn);
    [until_its_turn, GrayFault::recurring(Symptom::Down(End::Kill), down, up).after(turn + up)]
}

/// Each is away for a little longer than a server waits for a silent peer.
#[test]
fn two_of_five_in_a_crash_loop_hold_up_no_restart() {
    run_on_sizes(&[(5, 20)], Settings::default(), async |cluster: Arc<Cluster>| {
        let crashed = Crashed::at_rest(cluster, 2).await;
        crashed.restart(|crashed, number| staggered_crash_loop(crashed, number, ms(5250))).await;
    });
}

#[test]
fn twelve_of_twenty_five_of_which_one_starts_every_two_seconds_hold_up_no_restart() {
    run_on_sizes(&[(25, 2)], Settings::default(), async |cluster: Arc<Cluster>| {
        let crashed = Crashed::at_rest(cluster, 12).await;
        crashed.restart(|crashed, number| staggered_crash_loop(crashed, number, ms(23_700))).await;
    });
}

#[test]
fn f_servers_with_the_longest_logs_that_crash_every_two_seconds_hold_up_no_restart() {
    run_on_every_size(async |cluster: Arc<Cluster>| {
        let faulty = faults(&cluster);
        let crash_loop = |crashed: &mut Crashed, _| {
            let up = crashed.rng.millis(50..=1500);
            [GrayFault::recurring(Symptom::Down(End::Kill), ms(2000) - up, up).after(up)]
        };
        Crashed::with_longest_logs(cluster, faulty).await.restart(crash_loop).await;
    });
}

/// Each of their restarts asks for a new term. The canvass waits for the dead leader, which over these
/// links takes longer than a fifth of the silence limit.
#[test]
fn two_of_seven_in_a_quick_crash_loop_hold_up_no_failover() {
    let settings = Settings { silence_limit_ms: 1000, ..Settings::default() };
    run_on_sizes(&[(7, 6)], settings, async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        let [first, second, sound @ ..] = [1, 2, 3, 4, 5, 6].map(|step| (leader + step) % 7);
        cluster.network.set_conditions(Conditions { latency_us: 50_000, ..Conditions::FAIR });
        let crash_loop = GrayFault::recurring(Symptom::Down(End::Kill), ms(20), ms(300));
        let cases = [(first, crash_loop.clone()), (second, crash_loop.after(ms(150)))];
        let active = ActiveGrayFaults::new(&cluster, cases);
        cluster.stop(leader, End::Kill);
        check::writes_within(&cluster, &sound, MAJORITY_LIMIT).await;
        active.heal().await;
    });
}

#[test]
fn an_old_leader_that_reaches_a_single_peer_holds_up_no_restart() {
    run_on_every_size(async |cluster: Arc<Cluster>| {
        let cut = |crashed: &mut Crashed, _| {
            [GrayFault::lasting(Symptom::Cut(both_ways(&crashed.faulty, &crashed.sound[1..])))]
        };
        Crashed::with_longest_logs(cluster, 1).await.restart(cut).await;
    });
}

#[test]
fn f_servers_with_the_longest_logs_that_each_reach_one_sound_peer_hold_up_no_restart() {
    run_on_every_size(async |cluster: Arc<Cluster>| {
        let cut = |crashed: &mut Crashed, number| {
            let mut unreached = crashed.sound.clone();
            unreached.remove(number);
            [GrayFault::lasting(Symptom::Cut(both_ways(
                &crashed.faulty[number..=number],
                &unreached,
            )))]
        };
        let faulty = faults(&cluster);
        Crashed::with_longest_logs(cluster, faulty).await.restart(cut).await;
    });
}

/// The links fail at once, or when the servers have begun to talk. They fail to all sound peers, or
/// to all but one.
async fn one_way_links_hold_up_no_restart(cluster: Arc<Cluster>, are_deaf: bool) {
    let cut = |crashed: &mut Crashed, number| {
        let faulty = &crashed.faulty[number..=number];
        let peers = &crashed.sound[crashed.rng.below(2)..];
        let links = if are_deaf { one_way(peers, faulty) } else { one_way(faulty, peers) };
        [GrayFault::lasting(Symptom::Cut(links)).after(ms(crashed.rng.pick(&[0, 0, 200, 500])))]
    };
    let faulty = faults(&cluster);
    Crashed::with_longest_logs(cluster, faulty).await.restart(cut).await;
}

#[test]
fn f_servers_with_the_longest_logs_that_talk_but_cannot_hear_hold_up_no_restart() {
    run_on_every_size(|cluster| one_way_links_hold_up_no_restart(cluster, true));
}

#[test]
fn f_servers_with_the_longest_logs_that_hear_but_cannot_talk_hold_up_no_restart() {
    run_on_every_size(|cluster| one_way_links_hold_up_no_restart(cluster, false));
}

#[test]
fn a_restart_from_which_all_come_back_takes_three_seconds_at_most() {
    run_on_every_size(async |cluster: Arc<Cluster>| {
        let count = 1 + cluster.world.with_rng(|rng| rng.below(faults(&cluster)));
        let Crashed { faulty, sound, .. } =
            Crashed::with_longest_logs(cluster.clone(), count).await;
        cluster.ids().for_each(|id| cluster.start(id));
        check::writes_within(&cluster, &[faulty[0], sound[0], sound[1]], ALL_BACK_LIMIT).await;
        check::linearizable(&cluster);
    });
}

/// A pack is fanned out in parts, and its two other holders cannot fetch them from each other.
#[test]
fn a_broken_link_between_two_fan_out_sources_stops_no_write() {
    let settings = Settings { fan_out_bytes: 0, request_timeout_ms: 1000, ..Settings::default() };
    run_on_sizes(&[(3, 10)], settings, async |cluster: Arc<Cluster>| {
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("a leader");
        cluster.network.cut(&both_ways(&[(leader + 1) % 3], &[(leader + 2) % 3]));
        check::writes_within(&cluster, &[leader], MAJORITY_LIMIT).await;
    });
}

/// The ids that follow `waits for server` or `waits for servers` in a text.
fn awaited(text: &str) -> Vec<usize> {
    let rest = text.split_once("waits for server").map_or("", |(_, rest)| rest);
    let words = rest.trim_start_matches('s').split([' ', ',', ';', '.', ':']);
    let words = words.filter(|word| !["", "and"].contains(word));
    words.map_while(|word| word.parse().ok()).collect()
}

#[test]
fn a_server_without_a_leader_says_whom_the_election_waits_for() {
    run_on_every_size(async |cluster: Arc<Cluster>| {
        let down = faults(&cluster).min(2);
        let Crashed { mut faulty, sound, .. } = Crashed::at_rest(cluster.clone(), down).await;
        faulty.sort_unstable();
        sound.iter().for_each(|&id| cluster.start(id));
        cluster.sleep(ms(2500)).await;
        for &id in &sound {
            let status = cluster.process(id).expect("it runs").1.status();
            let problem = status.problem.unwrap_or_default();
            let is_clear = status.leader.is_some() || awaited(&problem) == faulty;
            assert!(is_clear, "{faulty:?} are down, and server {id} says `{problem}`");
        }
        check::writes_within(&cluster, &sound, MAJORITY_LIMIT - ms(2500)).await;
    });
}
