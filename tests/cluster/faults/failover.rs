//! The leader and 11 others die, with thousands of writes in the log but not committed.
//!
//! To grow that tail, the Raft log's syncs hang on 13 servers: the 12 that will die, and one more.
//! Heartbeats and shares flow as ever, so the leader stays and keeps appending, but it gets only 12
//! acknowledgements. The other 12 survivors then hold the whole tail, and it is read from their disks.
//!
//! By default a leader keeps its tail short, and soon resigns. It also gives way if it is slow. All that
//! is lifted, so that the tail does not depend on the machine's speed.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use futures::future::select_all;
use shardwright_api::Command;
use shardwright_client::{Condition, Position};
use shardwright_core::recovery::timers::ELECTION_TIMEOUT;
use tokio::task::JoinSet;

use super::{FAULTS, SERVERS, allow_open_files, conclude, is_long, raft_log, wait_ms};
use crate::harness::{Cluster, KIB, MIB, PATIENCE, RAFT_LOG, Shim, UNCACHED, eventually};
use crate::history::{Answer, Mix, Name, Recorder, Traffic};

const LIMIT: Duration = Duration::from_secs(2);
const RAISED_TIMEOUT: Duration = Duration::from_secs(5);
const TAIL_VALUE_BYTES: usize = 4 * KIB;
const BACKGROUND: Mix = Mix {
    clients: 16,
    pause: Duration::from_millis(5),
    segment_bytes: 32 * KIB,
    segments_kept: 50,
    segment_share: 0.5,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_inherits_a_long_uncommitted_tail() {
    for &writes in if is_long() { &[100, 1000, 10_000][..] } else { &[100, 5000] } {
        let (mut outage, terms) = fail_over(writes).await;
        // A split vote costs one election timeout, which the short form has raised. Such a round must
        // keep the limit with the default in its place, and another must keep it outright.
        if !is_long() && terms > 1 && outage >= RAISED_TIMEOUT {
            let by_default = outage - RAISED_TIMEOUT + ELECTION_TIMEOUT;
            outage = by_default.max(fail_over(writes).await.0);
        }
        assert!(outage <= LIMIT, "no new write was acknowledged for {outage:?}");
    }
}

fn last_term_led(cluster: &Cluster) -> u64 {
    let logs = String::from_iter(cluster.all().into_iter().map(|id| cluster.log(id)));
    let term = |line: &str| line.split_once("this server leads term=")?.1.parse().ok();
    logs.lines().filter_map(term).max().expect("some server has led")
}

/// Returns the time from the kill until a write made after it is acknowledged, and the terms that it took.
async fn fail_over(writes: usize) -> (Duration, u64) {
    allow_open_files(writes + 2000);
    let mut cluster = Cluster::formatted(SERVERS).await;
    cluster.tune(&cluster.all(), &[("request_timeout_ms", PATIENCE.as_millis() as usize)]);
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.tune(&cluster.all(), &[("uncommitted_bytes", 16 * MIB), ("resign_after_ms", 600_000)]);
    cluster.switch_on("slow_leader_stays");
    if !is_long() {
        // No election could finish during the stall, so a busy machine must not start one by
        // accident.
        cluster
            .tune(&cluster.all(), &[("election_timeout_ms", RAISED_TIMEOUT.as_millis() as usize)]);
    }
    let (shim, all) = (Shim::new(&cluster).await, cluster.all());
    shim.start_stallable(&mut cluster, &all);
    cluster.open().await;
    let recorder = Recorder::new(&cluster, PATIENCE);
    let traffic = Traffic::start(&recorder, BACKGROUND);
    recorder.advance(500).await;

    let stalled = cluster.leader_and_others(FAULTS + 1).await;
    let (victims, unstalled) = (&stalled[..FAULTS], cluster.all_but(&stalled));
    let stall = shim.stall(&stalled, RAFT_LOG);
    let tail: BTreeSet<String> = (0..writes).map(|number| format!("tail/{number}")).collect();
    let mut waiting: JoinSet<_> = (tail.iter().zip((0..SERVERS).cycle()))
        .map(|(key, server)| insist(recorder.clone(), server, key.clone()))
        .collect();
    let entries = await_tail(&cluster, &unstalled, &tail).await;
    let applied = furthest_position(&cluster).await;
    assert!(waiting.try_join_next().is_none(), "a write was answered without a majority");

    let term = last_term_led(&cluster);
    let killed = recorder.now();
    cluster.kill(victims);
    drop(stall);
    let survivors = cluster.running();
    let outage = first_new_write(&recorder, &survivors).await - killed;
    let terms = last_term_led(&cluster) - term;
    waiting.join_all().await;
    recorder.advance(100).await;
    traffic.finish().await;

    // A new leader needs every survivor's vote, so it has the whole tail and must commit it. The
    // writes that came through the dead servers prove that, since nobody could propose them again.
    let log = recorder.log(survivors[0]).await;
    let inherited =
        log.iter().filter(|line| line.key.as_ref().is_some_and(|key| tail.contains(key)));
    assert_eq!(inherited.filter(|line| line.position > applied).count(), writes);
    let read = recorder.read_everything(&survivors).await;
    assert!(tail.into_iter().all(|key| read.binary_search(&Name::Key(key)).is_ok()));
    recorder.check(&survivors).await;

    cluster.start(victims);
    let tally = conclude(&mut cluster, &recorder).await;
    println!(
        "tail of {writes} writes in {entries} entries: a new write after {outage:.0?}; {tally}"
    );
    (outage, terms)
}

/// Makes a write, and repeats it if the server refuses it before doing anything.
async fn insist(recorder: Recorder, server: usize, key: String) {
    while recorder.put(server, &key, TAIL_VALUE_BYTES, Condition::Always).await == Answer::Declined
    {
        wait_ms(10..100).await;
    }
}

/// Waits until each of `survivors` has every write of the tail on disk, above its commit index.
/// Returns the number of uncommitted batches that the last of them has.
async fn await_tail(cluster: &Cluster, survivors: &[usize], tail: &BTreeSet<String>) -> usize {
    let mut entries = 0;
    for &id in survivors {
        entries = eventually("the tail to be logged", async || {
            let mut logged = raft_log::read(cluster, id)?;
            logged.batches.retain(|&(index, _)| index > logged.commit);
            let writes = logged.batches.iter().flat_map(|(_, batch)| &batch.writes);
            let keys = writes.filter_map(|write| match write.action.command()?.plain() {
                Command::Put { key, .. } => tail.get(&key.key),
                _ => None,
            });
            let found = keys.collect::<BTreeSet<_>>().len();
            ensure!(found == tail.len(), "server {id} has {found} of its writes uncommitted");
            Ok(logged.batches.len())
        })
        .await;
    }
    entries
}

async fn furthest_position(cluster: &Cluster) -> Position {
    let mut furthest = 0;
    for id in cluster.all() {
        furthest = furthest.max(cluster.at(id).status().await.unwrap().position);
    }
    furthest
}

/// Writes through every survivor, and returns the moment of the first acknowledgement.
async fn first_new_write(recorder: &Recorder, survivors: &[usize]) -> Duration {
    let write = async |server: usize| {
        eventually("a new write", async || {
            let answer =
                recorder.put(server, &format!("new/{server}"), KIB, Condition::Always).await;
            ensure!(matches!(answer, Answer::Written(_)), "server {server} says {answer:?}");
            Ok(recorder.now())
        })
        .await
    };
    let (first, _, others) = select_all(survivors.iter().map(|&id| Box::pin(write(id)))).await;
    futures::future::join_all(others).await;
    first
}
