//! The leader and 11 others die, with thousands of writes in the log but not committed.
//!
//! To grow that tail, the Raft log's syncs hang on 13 servers: the 12 that will die, and one more.
//! Heartbeats and shares flow as ever, so the leader stays and keeps appending, but it gets only 12
//! acknowledgements. The other 12 survivors then hold the whole tail, and it is read from their disks.
//!
//! A leader limits its tail, and copies of writes that are proposed again count towards that. So on a
//! slow machine not all of the writes get into the log before the leader resigns.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use futures::future::select_all;
use shardwright_api::Command;
use shardwright_client::{Condition, Position};
use tokio::task::JoinSet;

use super::{FAULTS, SERVERS, allow_open_files, conclude, is_long, raft_log, wait_ms};
use crate::harness::{Cluster, KIB, PATIENCE, RAFT_LOG, Shim, UNCACHED, eventually};
use crate::history::{Answer, Mix, Name, Recorder, Traffic};

const LIMIT: Duration = Duration::from_secs(2);
const LEAST_TAIL: usize = 100;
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
    for &writes in if is_long() { &[100, 1000, 10_000][..] } else { &[5000] } {
        let outage = fail_over(writes).await;
        assert!(!is_long() || outage <= LIMIT, "no new write was acknowledged for {outage:?}");
    }
}

/// Returns the time from the kill until a write made after it is acknowledged.
async fn fail_over(writes: usize) -> Duration {
    allow_open_files(writes + 2000);
    let mut cluster = Cluster::formatted(SERVERS).await;
    cluster.tune(&cluster.all(), &[("request_timeout_ms", PATIENCE.as_millis() as usize)]);
    cluster.tune(&cluster.all(), &UNCACHED);
    if !is_long() {
        // No election could finish during the stall, so a busy machine must not start one by
        // accident.
        cluster.tune(&cluster.all(), &[("election_timeout_ms", 5000)]);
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
    let (mut keys, mut tail, mut waiting) = (BTreeSet::new(), BTreeSet::new(), JoinSet::new());
    // A few go first, since opening all the connections can take as long as the leader lasts.
    for wave in [0..LEAST_TAIL, LEAST_TAIL..writes] {
        for number in wave {
            let key = format!("tail/{number}");
            waiting.spawn(insist(recorder.clone(), number % SERVERS, key.clone()));
            keys.insert(key);
        }
        let watched = if keys.len() < writes { &unstalled[..1] } else { &unstalled };
        tail = await_tail(&cluster, watched, &keys).await;
    }
    let applied = furthest_position(&cluster).await;
    while let Some(answer) = waiting.try_join_next() {
        // A server that finds no leader gives up, and cannot tell what will become of its writes.
        let has_given_up = matches!(answer, Ok(Answer::Unknown));
        assert!(has_given_up, "a write was answered without a majority: {answer:?}");
    }

    let killed = recorder.now();
    cluster.kill(victims);
    drop(stall);
    let survivors = cluster.running();
    let outage = first_new_write(&recorder, &survivors).await - killed;
    waiting.join_all().await;
    recorder.advance(100).await;
    traffic.finish().await;

    // A new leader needs every survivor's vote, so it has the whole tail and must commit it. The
    // writes that came through the dead servers prove that, since nobody could propose them again.
    let log = recorder.log(survivors[0]).await;
    let inherited =
        log.iter().filter(|line| line.key.as_ref().is_some_and(|key| tail.contains(key)));
    assert_eq!(inherited.filter(|line| line.position > applied).count(), tail.len());
    let read = recorder.read_everything(&survivors).await;
    assert!(tail.iter().all(|key| read.binary_search(&Name::Key(key.clone())).is_ok()));
    recorder.check(&survivors).await;

    cluster.start(victims);
    let tally = conclude(&mut cluster, &recorder).await;
    println!("tail of {} writes: a new write after {outage:.0?}; {tally}", tail.len());
    outage
}

/// Makes a write, and repeats it elsewhere if the server refuses it before doing anything.
async fn insist(recorder: Recorder, mut server: usize, key: String) -> Answer {
    loop {
        match recorder.put(server, &key, TAIL_VALUE_BYTES, Condition::Always).await {
            Answer::Declined => server = (server + 1) % SERVERS,
            answer => return answer,
        }
        wait_ms(10..100).await;
    }
}

/// Waits until each of `survivors` has a write of every key on disk, above its commit index, or else
/// until the leader has resigned. Returns the keys that any of them has there.
async fn await_tail(
    cluster: &Cluster,
    survivors: &[usize],
    keys: &BTreeSet<String>,
) -> BTreeSet<String> {
    let mut tail = BTreeSet::new();
    for &id in survivors {
        let found = eventually("the tail to be logged", async || {
            let has_resigned = cluster.at(id).status().await?.leader.is_none();
            let mut logged = raft_log::read(cluster, id)?;
            logged.batches.retain(|&(index, _)| index > logged.commit);
            let writes = logged.batches.iter().flat_map(|(_, batch)| &batch.writes);
            let found: BTreeSet<_> = writes
                .filter_map(|write| match write.action.command()?.plain() {
                    Command::Put { key, .. } => keys.get(&key.key).cloned(),
                    _ => None,
                })
                .collect();
            ensure!(found == *keys || has_resigned, "server {id} has {} uncommitted", found.len());
            Ok(found)
        });
        tail.extend(found.await);
    }
    assert!(tail.len() >= LEAST_TAIL, "only {} writes were logged", tail.len());
    tail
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
