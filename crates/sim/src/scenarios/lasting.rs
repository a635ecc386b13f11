//! The functions that run a scenario with fixed settings, and scenarios whose faults last longer or
//! are more extreme than those of random runs.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, NodeState, RoomFor, Service};
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::stored::Format;
use shardwright_node::Settings;

use super::restarts::links_between;
use super::seeds::{assert_none, failures};
use super::{until, wipe};
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::network::Conditions;
use crate::plan::create_cluster;
use crate::rng::SimRng;
use crate::world::World;

/// Plays a scenario on new clusters of this size, each of which has a leader and a bucket.
pub(super) fn run<F>(servers: usize, settings: Settings, scenario: fn(Arc<Cluster>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    run_on_sets(1, servers, settings, scenario);
}

/// These settings, and the same with `trust_disks_after_boot`. By default an old disk waits for a spare
/// answer, which would hide a mistake in the other rules that guard against it.
pub(super) fn with_and_without_trust(settings: Settings) -> [Settings; 2] {
    [settings.clone(), Settings { trust_disks_after_boot: true, ..settings }]
}

/// Sizes of a set, each with a number of seeds. A large set takes far longer to simulate.
pub(super) const EVERY_SIZE: [(usize, u64); 3] = [(3, 20), (5, 20), (25, 2)];

/// Plays a scenario on sets of several sizes. It tries every seed, and says how each failed.
pub(super) fn run_on_sizes<F>(
    sizes: &[(usize, u64)],
    settings: Settings,
    scenario: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    play_all(1, sizes, settings, scenario);
}

pub(super) fn play_all<F>(
    sets: usize,
    sizes: &[(usize, u64)],
    settings: Settings,
    scenario: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let failures = sizes.iter().flat_map(|&(servers, seeds)| {
        let play =
            |seed| play_on_sizes(seed, &vec![servers as u8; sets], settings.clone(), scenario);
        failures(&format!("{servers}:"), seeds, play)
    });
    assert_none(&Vec::from_iter(failures));
}

pub(super) fn run_on_sets<F>(
    sets: usize,
    servers: usize,
    settings: Settings,
    scenario: fn(Arc<Cluster>) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    play_all(sets, &[(servers, 10)], settings, scenario);
}

pub(super) fn play_on_sizes<F>(
    seed: u64,
    sizes: &[u8],
    settings: Settings,
    scenario: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    play_from_level(Format::CURRENT, seed, sizes, settings, scenario);
}

/// Like [`play_on_sizes`], on servers whose release knows no higher level than this.
pub(super) fn play_from_level<F>(
    level: Format,
    seed: u64,
    sizes: &[u8],
    settings: Settings,
    scenario: impl Fn(Arc<Cluster>) -> F + Copy + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let world = World::new(SimRng::new(seed));
    let cluster =
        Cluster::with_sizes(world.clone(), Numbering::try_from(sizes.to_vec()).unwrap(), settings);
    (1..sizes.len()).for_each(|_| _ = cluster.add_set());
    cluster.ids().for_each(|id| cluster.server(id).highest_level = level);
    let stage = cluster.clone();
    let mut finished = Box::pin(world.launch(async move {
        create_cluster(stage.clone()).await;
        scenario(stage).await;
    }));
    while (&mut finished).now_or_never().is_none() {
        world.turn();
    }
    cluster.tear_down();
}

pub(super) fn end_disk_stalls(cluster: &Cluster) {
    cluster.ids().for_each(|id| cluster.server(id).timing.lock().never_stalls = true);
}

pub(super) fn follower(cluster: &Cluster) -> usize {
    (cluster.leader().unwrap() + 1) % cluster.shape.servers()
}

/// Leaves these servers unable to write. A Raft log has some room set aside, which must run out.
pub(super) async fn fill_disks(cluster: &Arc<Cluster>, full: &[usize], gateway: usize) {
    full.iter().for_each(|&id| cluster.limit_disk(id, 0));
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: "k".repeat(1000) };
    let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
    for _ in 0..300 {
        Client::new(cluster).retry(gateway, || delete.clone()).await;
    }
}

#[test]
fn a_leader_whose_disk_stays_full_does_not_keep_a_server_from_rejoining() {
    run(5, Settings::default(), |cluster| async move {
        let (full, wiped) = (cluster.leader().unwrap(), follower(&cluster));
        fill_disks(&cluster, &[full], wiped).await;
        wipe(&cluster, wiped);
        cluster.sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.own_status(wiped).unwrap().state, NodeState::Up);
    });
}

#[test]
fn a_follower_that_can_write_nothing_serves_reads_after_it_has_missed_entries() {
    let settings = Settings { ballast_bytes: 0, ..Settings::default() };
    run(3, settings, |cluster| async move {
        let (leader, full) = (cluster.leader().unwrap(), follower(&cluster));
        fill_disks(&cluster, &[full], leader).await;
        cluster.sleep(Duration::from_secs(2)).await;
        assert_eq!(cluster.own_status(full).unwrap().waits_for_room, Some(RoomFor::Log));

        let mut client = Client::new(&cluster);
        let links = links_between(&[leader], &[full]);
        cluster.network.cut(&links);
        client.retry(leader, || check::put(&cluster)).await;
        cluster.network.heal(&links);
        for _ in 0..3 {
            client.retry(leader, || check::put(&cluster)).await;
            client.retry(full, || Request::Buckets).await;
        }
    });
}

#[test]
fn a_follower_that_can_write_nothing_serves_reads_however_short_its_tail() {
    let settings = Settings { log_memory_bytes: 1000, ballast_bytes: 0, ..Settings::default() };
    run(3, settings, |cluster| async move {
        let (leader, full) = (cluster.leader().unwrap(), follower(&cluster));
        fill_disks(&cluster, &[full], leader).await;
        Client::new(&cluster).retry(full, || Request::Buckets).await;
    });
}

#[test]
fn a_follower_keeps_the_last_of_its_ballast_for_an_election() {
    run(3, Settings { ballast_bytes: 900, ..Settings::default() }, |cluster| async move {
        let (leader, full) = (cluster.leader().unwrap(), follower(&cluster));
        let ballast_bytes = || cluster.disk(full).contents("ballast").expect("a ballast").len();
        check::recovers(&cluster).await;
        cluster.limit_disk(full, 1 << 30);
        cluster.disk(full).set_other_bytes((1 << 30) - cluster.disk(full).used_bytes());
        fill_disks(&cluster, &[], leader).await;
        assert_eq!(ballast_bytes(), 300);
        cluster.stop(leader, End::Kill);
        until(&cluster, || ballast_bytes() < 300).await;
    });
}

/// The leader has a long time to go before it resigns, and its follower before it doubts it.
#[test]
fn too_many_lost_disks_are_reported_though_a_leader_is_still_believed_in() {
    let settings = Settings { election_timeout_ms: 10_000, ..Settings::default() };
    run(5, settings, |cluster| async move {
        let leader = cluster.leader().unwrap();
        let [add_to_fingerprint, lost @ ..] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
        let status = || cluster.process(add_to_fingerprint).expect("it runs").1.status();
        until(&cluster, || status().leader.is_some()).await;
        // If all three went at once, the other two would doubt themselves and forget their leader.
        for id in lost {
            Client::new(&cluster).retry(add_to_fingerprint, || Request::Buckets).await;
            wipe(&cluster, id);
            cluster.sleep(Duration::from_millis(300)).await;
        }
        until(&cluster, || status().problem.is_some_and(|it| it.contains("lost their disks")))
            .await;
        assert_eq!(status().leader, Some(leader as u16), "it spoke only once the leader was gone");
    });
}

#[test]
fn too_many_disks_that_are_lost_at_once_are_reported_before_an_election_is_due() {
    let settings = Settings { election_timeout_ms: 10_000, ..Settings::default() };
    run(5, settings, |cluster| async move {
        let leader = cluster.leader().unwrap();
        let [witness, lost @ ..] = [1, 2, 3, 4].map(|step| (leader + step) % 5);
        let status = || cluster.process(witness).expect("it runs").1.status();
        until(&cluster, || status().leader.is_some()).await;
        let due = cluster.world.now() + Duration::from_secs(10);
        lost.into_iter().for_each(|id| wipe(&cluster, id));
        until(&cluster, || status().problem.is_some_and(|it| it.contains("lost their disks")))
            .await;
        assert!(cluster.world.now() < due, "it spoke only once an election was due");
    });
}

#[test]
fn a_deposed_leader_that_wakes_is_not_sent_the_log_once_for_every_heartbeat_that_it_missed() {
    run(5, Settings::default(), |cluster| async move {
        const WRITES: usize = 200;
        const KEY_BYTES: usize = 1000;
        let (gateway, (paused, _)) =
            (follower(&cluster), cluster.process(cluster.leader().unwrap()).unwrap());
        cluster.world.pause(paused);
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: "k".repeat(KEY_BYTES) };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        for _ in 0..WRITES {
            Client::new(&cluster).retry(gateway, || delete.clone()).await;
            Client::new(&cluster).retry(gateway, || Request::Buckets).await;
        }
        let before = cluster.network.sent_bytes();
        cluster.world.resume(paused);
        cluster.sleep(Duration::from_secs(1)).await;
        let sent = cluster.network.sent_bytes() - before;
        assert!((WRITES * KEY_BYTES..5 * WRITES * KEY_BYTES).contains(&sent), "{sent} bytes");
    });
}

#[test]
fn writes_do_not_wait_for_a_checkpoint_when_the_log_is_smaller_than_the_gap_between_two() {
    run(3, Settings { log_keep_bytes: 1000, ..Settings::default() }, |cluster| async move {
        let (mut client, gateway) = (Client::new(&cluster), follower(&cluster));
        // Not puts, since a client may stall over those.
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: "k".into() };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        for _ in 0..100 {
            let answer = client.ask(gateway, delete.clone(), Duration::from_secs(3)).await;
            assert!(matches!(answer, Answer::Written(_)), "a delete got {answer:?}");
            cluster.sleep(Duration::from_millis(50)).await;
        }
    });
}

#[test]
fn reads_are_answered_over_slow_links() {
    run(5, Settings { election_timeout_ms: 5000, ..Settings::default() }, |cluster| async move {
        cluster.network.set_conditions(Conditions { latency_us: 600_000, ..Conditions::FAIR });
        Client::new(&cluster).retry(follower(&cluster), || Request::Buckets).await;
    });
}

/// Two packs at a time, these 1,024 would take a minute, and every upload would end near the end.
#[test]
fn many_large_uploads_over_slow_links_all_finish() {
    const PACK_BYTES: u64 = 1024;
    run(5, Settings { pack_bytes: PACK_BYTES, ..Settings::default() }, |cluster| async move {
        cluster.network.set_conditions(Conditions { latency_us: 100_000, ..Conditions::FAIR });
        let gateway = follower(&cluster);
        let upload = |seed| {
            let key = Key { bucket: PERMANENT_BUCKET.into(), key: format!("k{seed}") };
            let attributes = Value { seed, size: 32 * PACK_BYTES }.attributes();
            let put = Command::Put { key, attributes, condition: Condition::Always };
            let mut client = Client::new(&cluster);
            async move { client.ask(gateway, Request::Write(put), Duration::from_secs(30)).await }
        };
        for answer in join_all((0..32).map(upload)).await {
            assert!(matches!(answer, Answer::Written(_)), "an upload got {answer:?}");
        }
    });
}

#[test]
fn compaction_goes_on_after_the_clock_has_jumped_in_the_middle_of_a_round() {
    let eager =
        Settings { compaction_idle_ms: 0, compaction_slack_bytes: 0, ..Settings::default() };
    run(1, eager, |cluster| async move {
        let key = |number| Key { bucket: PERMANENT_BUCKET.into(), key: format!("k{number}") };
        let write = |command: Command| {
            let mut client = Client::new(&cluster);
            async move { client.retry(0, || Request::Write(command.clone())).await }
        };
        let put = |seed| {
            let attributes = Value { seed, size: 1000 }.attributes();
            write(Command::Put { key: key(seed), attributes, condition: Condition::Always })
        };
        let delete = |seed| write(Command::Delete { key: key(seed), condition: Condition::Always });
        join_all((0..30).map(put)).await;
        join_all((0..30).step_by(3).map(delete)).await;
        for _ in 0..3000 {
            cluster.server(0).timing.lock().jumped += Duration::from_secs(60);
            cluster.sleep(Duration::from_micros(500)).await;
        }
        join_all((1..30).step_by(3).map(delete)).await;
        check::recovers(&cluster).await;
    });
}
