//! Scenarios of a cluster of two sets.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use shardwright_api::{Change, Command, Condition, Error, Key, Links, Name, NodeState, Service};
use shardwright_core::model::stored::Format;
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::{
    end_disk_stalls, fill_disks, follower, play_all, play_from_level, run_on_sets,
};
use super::{until, wipe};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::faults::replace_disk;
use crate::history::{Request, Value};
use crate::network::{Link, both_ways};
use crate::{check, operator};

const PACK_BYTES: u64 = 1024;
const LARGE: Value = Value { seed: 1, size: 8 * PACK_BYTES };

fn key() -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: "large".into() }
}

/// Servers 3 to 5 are the second set, and hold [`LARGE`].
fn run<F: Future<Output = ()> + Send + 'static>(scenario: fn(Arc<Cluster>) -> F) {
    run_on_sets(2, 3, Settings { pack_bytes: PACK_BYTES, ..Settings::default() }, scenario);
}

async fn fill_second_set(cluster: &Arc<Cluster>) {
    check::recovers(cluster).await;
    let (attributes, condition) = (LARGE.attributes(), Condition::Always);
    let put = Request::Write(Command::Put { key: key(), attributes, condition });
    // A put that stalls until it is given up may end later, and overwrite the value.
    Client::prompt(cluster).retry(3, || put.clone()).await;
}

async fn drain(cluster: &Cluster) {
    assert!(operator::change(cluster, 0, Change::Drain { set: 1 }).await);
}

#[test]
fn a_server_that_was_down_when_its_set_was_removed_leaves_when_it_starts() {
    run(|cluster| async move {
        fill_second_set(&cluster).await;
        cluster.stop(5, End::Kill);
        drain(&cluster).await;
        until(&cluster, || (3..5).all(|id| cluster.server(id).retired)).await;
        cluster.start(5);
        check::recovers(&cluster).await;
    });
}

#[test]
fn a_drain_ends_though_one_of_its_servers_reaches_no_set_that_takes_values() {
    run_on_sets(
        3,
        3,
        Settings { pack_bytes: PACK_BYTES, ..Settings::default() },
        |cluster| async move {
            check::recovers(&cluster).await;
            assert!(operator::change(&cluster, 0, Change::Drain { set: 0 }).await);
            fill_second_set(&cluster).await;
            let links = both_ways(&[4], &[6, 7, 8]);
            cluster.network.cut(&links);
            drain(&cluster).await;
            until(&cluster, || cluster.server(3).retired).await;
            cluster.network.heal(&links);
            check::recovers(&cluster).await;
        },
    );
}

/// Nothing is ordered after the old disk has loaded its state, so no update tells it that it is out.
#[test]
fn a_subscriber_on_the_disk_of_a_former_incarnation_never_says_that_it_is_up() {
    run(|cluster| async move {
        check::recovers(&cluster).await;
        cluster.stop(5, End::Kill);
        let former = cluster.disk(5).image();
        wipe(&cluster, 5);
        check::recovers(&cluster).await;

        cluster.stop(5, End::Kill);
        replace_disk(&cluster, 5, &former);
        cluster.start(5);
        let status = || cluster.own_status(5).filter(|status| status.incarnation > 0);
        until(&cluster, || status().is_some()).await;
        // No record gets through from here on, since no follower can write it.
        (0..3).for_each(|id| cluster.server(id).timing.lock().disk_delay = Duration::from_secs(2));
        until(&cluster, || {
            status().is_none_or(|status| status.incarnation > 1 || status.state == NodeState::Up)
        })
        .await;
        assert!(status().is_none_or(|status| status.incarnation > 1), "the former self is up");
        (0..3).for_each(|id| cluster.server(id).timing.lock().disk_delay = Duration::ZERO);
        check::recovers(&cluster).await;
    });
}

#[test]
fn a_drain_goes_on_though_its_questions_about_the_index_were_lost() {
    run(|cluster| async move {
        fill_second_set(&cluster).await;
        drain(&cluster).await;
        // Long enough to hear of the drain, and for most to begin no round yet.
        cluster.sleep(Duration::from_millis(250)).await;
        let answers = |to| (0..3).map(move |from| Link { from, to, lane: Lane::Background });
        let links: Vec<_> = (3..6).flat_map(answers).collect();
        cluster.network.cut(&links);
        cluster.sleep(Duration::from_secs(1)).await;
        cluster.network.heal(&links);
        check::recovers(&cluster).await;
    });
}

#[test]
fn a_slow_download_outlasts_the_set_that_held_its_value() {
    run(|cluster| async move {
        fill_second_set(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let mut body =
            node.get(Default::default(), &Name::Key(key()), None).await.expect("it is there").body;
        let mut received = body.try_next().await.unwrap().expect("a first piece").to_vec();
        drain(&cluster).await;
        until(&cluster, || (3..6).all(|id| cluster.server(id).retired)).await;
        while let Some(piece) = body.try_next().await.expect("the download goes on") {
            received.extend(piece);
        }
        assert!(received == LARGE.bytes());
    });
}

/// The servers that have left answer nothing, as machines that are switched off do.
#[test]
fn a_download_neither_waits_for_a_set_that_has_left_nor_relies_on_it_to_outlive_its_value() {
    const FILM: Value = Value { seed: 2, size: 200 * PACK_BYTES };
    for is_deleted in [false, true] {
        let settings = Settings { pack_bytes: PACK_BYTES, cache_bytes: 0, ..Settings::default() };
        play_all(2, &[(3, 4)], settings, move |cluster| async move {
            end_disk_stalls(&cluster);
            check::recovers(&cluster).await;
            let (attributes, condition) = (FILM.attributes(), Condition::Always);
            let put = Request::Write(Command::Put { key: key(), attributes, condition });
            Client::new(&cluster).retry(3, || put.clone()).await;
            let node = cluster.process(0).expect("it runs").1;
            let download = node.get(Default::default(), &Name::Key(key()), None).await;
            let (mut body, mut received) = (download.expect("it is there").body, Vec::new());
            drain(&cluster).await;
            until(&cluster, || (3..6).all(|id| cluster.server(id).retired)).await;
            cluster.network.cut(&both_ways(&[0, 1, 2], &[3, 4, 5]));

            let mut is_due = is_deleted;
            let mut asked = cluster.world.now();
            while let Some(piece) = body.try_next().await.expect("the download goes on") {
                assert!(cluster.world.now() - asked < Duration::from_secs(1), "it stalls");
                received.extend(piece);
                if received.len() as u64 > 4 * PACK_BYTES && std::mem::take(&mut is_due) {
                    let delete = Command::Delete { key: key(), condition: Condition::Always };
                    node.execute(delete).await.expect("it is deleted");
                    cluster.sleep(Duration::from_secs(20)).await;
                }
                asked = cluster.world.now();
            }
            assert!(received == FILM.bytes());
        });
    }
}

/// Its usual relay knows the leader and answers probes, but applies nothing more.
#[test]
fn a_subscriber_that_starts_leaves_a_relay_whose_disk_is_full() {
    let settings = Settings { request_timeout_ms: 1000, ..Settings::default() };
    run_on_sets(2, 3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        let (leader, full) = (cluster.leader().unwrap(), follower(&cluster));
        cluster.stop(3 + full, End::Kill);
        fill_disks(&cluster, &[full], leader).await;
        cluster.start(3 + full);
        Client::new(&cluster).retry(3 + full, || check::put(&cluster)).await;
    });
}

/// Fills a set's disks in the middle of a large put through server 3.
async fn fill_during_put(cluster: &Cluster, mut set: std::ops::Range<usize>) {
    let node = cluster.process(3).expect("it runs").1;
    let mut upload = node.upload(Default::default(), None).await.unwrap();
    upload.push(LARGE.bytes()).await.unwrap();
    set.clone().for_each(|id| cluster.limit_disk(id, 0));
    cluster.sleep(Duration::from_secs(1)).await;
    assert!(set.all(|id| cluster.own_status(id).is_some_and(|status| status.full)));

    let started = cluster.world.now();
    let pushed = upload.push(LARGE.bytes()).await;
    assert!(matches!(pushed, Err(Error::Unavailable(_))), "{pushed:?}");
    assert!(cluster.world.now() < started + Duration::from_secs(2), "it waited for {pushed:?}");
}

/// Its earlier packs are in that set, so it cannot go on in another. But a new attempt can.
#[test]
fn a_large_put_whose_set_fills_is_told_at_once_to_try_again() {
    run(|cluster| async move {
        check::recovers(&cluster).await;
        fill_during_put(&cluster, 3..6).await;
        let (attributes, condition) = (LARGE.attributes(), Condition::Always);
        let put = Request::Write(Command::Put { key: key(), attributes, condition });
        Client::new(&cluster).retry(3, || put.clone()).await;
        // Its gateway is now a guest of the first set.
        fill_during_put(&cluster, 0..3).await;
    });
}

#[test]
fn a_lookup_does_not_wait_for_a_relay_that_has_stalled() {
    run(|cluster| look_up_past(cluster, false));
}

#[test]
fn a_lookup_does_not_wait_for_a_second_voter_that_has_stalled_too() {
    run(|cluster| look_up_past(cluster, true));
}

async fn look_up_past(cluster: Arc<Cluster>, both_followers: bool) {
    if both_followers {
        super::lasting::end_disk_stalls(&cluster);
    }
    fill_second_set(&cluster).await;
    let subscriber = 3 + follower(&cluster);
    let is_stalled = |&to: &usize| to == subscriber - 3 || both_followers && !cluster.leads(to);
    let link = |to| Link { from: subscriber, to, lane: Lane::Order };
    cluster.network.stall(&Vec::from_iter((0..3).filter(is_stalled).map(link)));
    let node = cluster.process(subscriber).expect("it runs").1;
    let started = cluster.world.now();
    node.head(&Name::Key(key())).await.expect("the value is found");
    let waited = cluster.world.now() - started;
    assert!(waited < Duration::from_millis(250), "the lookup took {waited:?}");
}

#[test]
fn subscribers_that_ping_in_turn_see_a_paused_peer_as_down_and_no_other() {
    run(|cluster| async move {
        check::recovers(&cluster).await;
        let node = cluster.process(3).expect("it runs").1;
        for _ in 0..100 {
            cluster.sleep(Duration::from_millis(50)).await;
            assert_eq!(node.status().spare_failures, 1);
        }
        cluster.world.pause(cluster.process(4).expect("it runs").0);
        cluster.sleep(Duration::from_millis(1800)).await;
        assert_eq!(node.status().spare_failures, 0);
    });
}

#[test]
fn a_survivor_of_a_lost_set_takes_the_time_from_the_voters_after_a_restart() {
    run(restart_a_survivor);
}

#[test]
fn a_survivor_of_a_lost_set_knows_the_time_at_level_13() {
    super::expect_failure("survivor-knows-no-time", "it knows no time", || {
        play_from_level(Format::V13, 0, &[3, 3], Settings::default(), restart_a_survivor);
    });
}

async fn restart_a_survivor(cluster: Arc<Cluster>) {
    check::recovers(&cluster).await;
    (3..6).for_each(|id| cluster.stop(id, End::Kill));
    cluster.server(5).timing.lock().wall_origin_ms += 86_400_000;
    cluster.start(5);
    check::serves_without(&cluster, &[5], Some(1)).await;
    for _ in 0..10 {
        let (pid, node) = cluster.process(5).expect("it runs");
        let ask = async move { node.known_time().await };
        let time = cluster.world.call(pid, ask).await.expect("it keeps running");
        let time = time.unwrap_or_else(|why| panic!("it knows no time: {why}"));
        let truth = cluster.process(0).expect("it runs").1.time().known().unwrap();
        for ms in [time.earliest_ms, time.latest_ms] {
            assert!(ms.abs_diff(truth.latest_ms) < 1000, "{time:?} is not {truth:?}");
        }
        cluster.sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn a_server_that_is_cut_off_from_a_whole_set_fails_health_unless_all_are() {
    run_on_sets(3, 3, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        let (voter, third) = (follower(&cluster), [6, 7, 8]);
        let health_in_the_end = async |id| {
            let node = cluster.process(id).expect("it runs").1;
            node.health().await.ok();
            cluster.sleep(Duration::from_secs(20)).await;
            node.health().await.map_err(|error| error.to_string())
        };
        cluster.network.cut(&both_ways(&[voter, 4], &third));
        for id in [voter, 4] {
            let said = health_in_the_end(id).await.expect_err("its reads of that set fail");
            assert!(said.contains("cannot reach set 2"), "it says `{said}`");
        }
        assert_eq!(health_in_the_end(3).await, Ok(()));
        let status = cluster.process(3).expect("it runs").1.checked_status(Links::Main).await;
        assert_eq!(Vec::from_iter(status.sets.iter().map(|set| set.spare_failures)), [0, 0, 1]);

        third.into_iter().for_each(|id| cluster.stop(id, End::Kill));
        assert_eq!(health_in_the_end(4).await, Ok(()));
    });
}

#[test]
fn a_server_that_cannot_hear_the_leader_frees_what_was_deleted_while_it_was_down() {
    const FILM: Value = Value { seed: 1, size: 4 << 20 };
    run_on_sets(2, 3, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        let (attributes, condition) = (FILM.attributes(), Condition::Always);
        let put = Request::Write(Command::Put { key: key(), attributes, condition });
        Client::prompt(&cluster).retry(3, || put.clone()).await;
        check::recovers(&cluster).await;
        end_disk_stalls(&cluster);
        let held_bytes =
            || check::open_shares(cluster.disk(4).durable_copy(), 4).usage().held_bytes;
        // That check has read the value, and a silent reader's lease would keep it.
        cluster.sleep(Duration::from_secs(10)).await;
        assert!(held_bytes() >= FILM.size / 2);
        cluster.stop(4, End::Kill);
        let condition = Condition::Always;
        let delete = Command::Delete { key: key(), condition };
        cluster.process(0).expect("it runs").1.execute(delete).await.expect("it is deleted");
        cluster.network.cut(&both_ways(&[4], &[cluster.leader().expect("there is one")]));
        cluster.start(4);
        cluster.sleep(Duration::from_secs(120)).await;
        assert!(held_bytes() < FILM.size / 100, "{} bytes are kept", held_bytes());
    });
}
