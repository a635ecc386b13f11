//! Outages of as many servers as every set tolerates, and of one more than a set tolerates.

use std::fmt::Debug;

use anyhow::ensure;
use futures::future::join_all;
use futures::{StreamExt, stream};
use shardwright_client::{Condition, Error, LogQuery, Status};

use super::{FAULTS, MIX, SETS, Scene};
use crate::faults::{allow_open_files, is_long, some_of};
use crate::harness::{BUCKET, Cluster, KIB, UNCACHED, eventually};
use crate::history::{Answer, Name};

/// A short timeout, so that the refusals which a test waits for come soon.
const IMPATIENT: [(&str, usize); 1] = [("request_timeout_ms", 2000)];

#[tokio::test(flavor = "multi_thread")]
async fn the_promises_hold_with_twelve_down_in_every_set_at_once() {
    allow_open_files(10_000);
    let sets = if is_long() { 3 } else { 2 };
    // One machine stands in for fifty or more, so the servers get long timeouts.
    let tuning = [[("election_timeout_ms", 2000), ("request_timeout_ms", 25_000)], UNCACHED];
    let mut scene = Scene::open(Cluster::formatted_sets(sets, 25).await, &tuning.concat()).await;
    let lasting = scene.cluster.all().into_iter().cycle().take(sets * 200);
    let put = async |server| drop(scene.put(server, 500_000).await);
    stream::iter(lasting).for_each_concurrent(8, put).await;

    let traffic = scene.traffic(MIX).await;
    let absent = scene.cluster.minorities(&[]).await;
    scene.cluster.kill(&absent);
    scene.all_serve(&scene.cluster.running()).await;
    scene.recorder.advance(if is_long() { 5000 } else { 200 }).await;

    // In each set, one server is left of the thirteen that took those writes.
    let lost = scene.cluster.minorities(&absent).await;
    scene.cluster.kill(&lost);
    scene.cluster.wipe(&lost);
    scene.cluster.start(&absent);
    scene.all_serve(&scene.cluster.running()).await;
    traffic.finish().await;
    scene.check().await;

    scene.cluster.start(&lost);
    let status = scene.cluster.settled().await;
    assert!(status.sets.iter().all(|set| set.live_bytes > 0), "{:?}", status.sets);
    scene.cluster.assert_disk_under(2.5, status.live_bytes);
    scene.cluster.kill(&absent);
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_set_without_a_majority_refuses_its_own_values_and_all_else_goes_on() {
    let mut scene = Scene::new(&[&IMPATIENT[..], &UNCACHED].concat()).await;
    let mut held = Vec::new();
    for set in 0..SETS {
        held.push(scene.put_in(set, 300 * KIB).await);
    }
    let (Name::Key(stranded), Name::Key(replaced)) = (&held[1], scene.put_in(1, 300 * KIB).await)
    else {
        unreachable!()
    };
    scene.cluster.settled().await;
    let traffic = scene.traffic(MIX).await;
    let doomed = some_of(&scene.cluster.set(1), FAULTS + 1);
    scene.cluster.kill(&doomed);

    let running = scene.cluster.running();
    scene.all_serve(&running).await;
    let ask = async |&id: &usize| {
        let server = scene.cluster.at(id);
        assert_unavailable(id, server.get(BUCKET, stranded).await);
        let patient = scene.cluster.client_of(&[id]);
        assert!(patient.head(BUCKET, stranded).await.unwrap().is_some());
        assert_eq!(patient.list_all(BUCKET, stranded).await.unwrap().len(), 1);
        scene.read(id, &held[0]).await;
        scene.read(id, &held[2]).await;
    };
    join_all(running.iter().map(ask)).await;
    // A key can be overwritten although the set that holds its value is down.
    let survivor = scene.one_of(1);
    eventually("a stranded value to be replaced", async || {
        let answer = scene.recorder.put(survivor, &replaced, KIB, Condition::Present).await;
        ensure!(matches!(answer, Answer::Written(_)), "{answer:?}");
        Ok(())
    })
    .await;
    scene.read(scene.one_of(2), &Name::Key(replaced)).await;
    let blames_the_set = |status: &Status| {
        let troubled = status.sets.iter().map(|set| set.problem.is_some());
        status.problem.is_none() && troubled.eq([false, true, false])
    };
    scene.cluster.until(0, "the set's problem to show", blames_the_set).await;

    scene.cluster.start(&doomed);
    scene.all_serve(&scene.cluster.all()).await;
    traffic.finish().await;
    scene.conclude().await;
    scene.put_in(1, KIB).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn without_a_majority_of_the_first_set_no_server_answers_anything() {
    let mut scene = Scene::new(&IMPATIENT).await;
    let name = scene.put_in(1, 64 * KIB).await;
    let Name::Key(key) = &name else { unreachable!() };
    // Every server could answer from its cache.
    join_all(scene.cluster.all().into_iter().map(|id| scene.read(id, &name))).await;
    let traffic = scene.traffic(MIX).await;
    // The leader is left running, since it is the likeliest to answer when it should not.
    let (leader, mut voters) = (scene.cluster.leader().await, scene.cluster.set(0));
    voters.retain(|&id| id != leader);
    let doomed = some_of(&voters, FAULTS + 1);
    scene.cluster.kill(&doomed);

    let ask = async |id| {
        let (server, new_key) = (scene.cluster.at(id), format!("new/{id}"));
        let (get, missing, head, list, log, health, put) = tokio::join!(
            server.get(BUCKET, key),
            server.get(BUCKET, "missing"),
            server.head(BUCKET, key),
            server.list_all(BUCKET, ""),
            server.read_log(LogQuery::from(1)),
            server.health(),
            scene.recorder.put(id, &new_key, KIB, Condition::Always),
        );
        let reads = [get.map(drop), missing.map(drop), head.map(drop), list.map(drop)];
        for outcome in reads.into_iter().chain([log.map(drop), health]) {
            assert_unavailable(id, outcome);
        }
        assert!(matches!(put, Answer::Unknown | Answer::Declined), "server {id} says {put:?}");
    };
    join_all(scene.cluster.running().into_iter().map(ask)).await;
    for id in scene.cluster.running() {
        scene.cluster.until(id, "the problem to show", |status| status.problem.is_some()).await;
    }

    scene.cluster.start(&doomed[..1]);
    scene.all_serve(&scene.cluster.running()).await;
    scene.cluster.start(&doomed[1..]);
    traffic.finish().await;
    scene.conclude().await;
}

#[track_caller]
fn assert_unavailable<T: Debug>(server: usize, outcome: Result<T, Error>) {
    // An answer to HEAD has no body, so its error shows only the status.
    let is_503 = |told: &str| {
        told.contains("(503 ") || told.ends_with("(503)") || told.ends_with("HTTP 503")
    };
    match outcome {
        Err(Error::Overloaded(_)) => {}
        Err(Error::Unknown(reason)) if is_503(&reason) => {}
        other => panic!("server {server} should say 503, but says {:.200}", format!("{other:?}")),
    }
}

#[tokio::test]
async fn a_server_that_cannot_start_without_a_leader_says_so() {
    let mut cluster = Cluster::formatted_sets(2, 1).await;
    cluster.start(&[1]);
    let says_why = |status: &Status| {
        let mut problems = status.problem.iter();
        problems.any(|problem| problem.contains("leader"))
    };
    cluster.until(1, "the reason to be given", says_why).await;
    cluster.start(&[0]);
    cluster.recovered().await;
}
