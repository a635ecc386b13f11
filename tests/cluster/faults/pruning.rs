//! Twelve servers die while the others prune, again and again, at the full rate of writes.
//!
//! Each round has two groups of stragglers, whose disks hang and so force higher levels. The first
//! group catches up, which lets everyone prune. The second is still behind at the kill, and is
//! always among the survivors, since it holds the least; in every other round it restarts too, and
//! so loses the shares that it had queued. The dead return as the next round begins, so their
//! repair, and the pruning that it allows, race the next kill.
//!
//! `SHARDWRIGHT_LONG=peak` saturates the machine instead, and prints the rates that it reached.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::{FAULTS, SERVERS, allow_open_files, conclude, is_long, raft_log, some_of, wait_ms};
use crate::harness::{Cluster, KIB, MIB, SHARES, Shim, UNCACHED, eventually, files, random};
use crate::history::{Mix, Name, Recorder, Traffic};

/// A group of stragglers is larger than a write's slack of 2, so writes cannot just leave it out.
const STRAGGLERS: std::ops::RangeInclusive<usize> = 3..=8;
const TIMEOUT: Duration = Duration::from_secs(10);
/// This many values outlive their round, to be pruned further and read again in the next.
const VALUES_KEPT: usize = 2000;

#[tokio::test(flavor = "multi_thread")]
async fn twelve_die_while_the_others_prune() {
    let (rounds, segment_bytes) = if is_long() { (20, 64 * KIB) } else { (3, 8 * KIB) };
    let full_rate = Mix {
        clients: 128,
        pause: Duration::ZERO,
        segment_bytes,
        segments_kept: usize::MAX,
        segment_share: 0.95,
    };
    if std::env::var_os("SHARDWRIGHT_LONG").is_some_and(|form| form == "peak") {
        // Values average 64 KiB, and there are more clients than it takes to saturate the cluster.
        // The large group writes only new keys, since porcupine could not check so many on
        // contended ones.
        let mixed = Mix { segment_bytes: 128 * KIB, ..full_rate };
        let crowd = Mix { clients: 1920, segment_share: 1.0, ..mixed };
        allow_open_files(8 * crowd.clients);
        race(10, &[mixed, crowd], 16 * MIB, Duration::from_secs(4)).await;
    } else {
        // Small files, so that pruning really removes some within a round.
        race(rounds, &[full_rate], 16 * segment_bytes, Duration::ZERO).await;
    }
}

/// Each round's load runs for `run_up` before its first fault.
async fn race(rounds: usize, mixes: &[Mix], file_bytes: usize, run_up: Duration) {
    let mut cluster = Cluster::formatted(SERVERS).await;
    cluster.tune(&cluster.all(), &[("segment_bytes", file_bytes)]);
    cluster.tune(&cluster.all(), &UNCACHED);
    let (shim, all) = (Shim::new(&cluster).await, cluster.all());
    shim.start_stallable(&mut cluster, &all);
    cluster.open().await;
    let recorder = Recorder::new(&cluster, TIMEOUT);

    for round in 1..=rounds {
        let traffic: Vec<_> = mixes.iter().map(|&mix| Traffic::start(&recorder, mix)).collect();
        cluster.serving().await;
        tokio::time::sleep(run_up).await;
        let first_fault = recorder.now();
        let stragglers = some_of(&all, random::within(STRAGGLERS));
        let stall = shim.stall(&stragglers, SHARES);
        let level = await_surplus(&cluster, &recorder, stragglers.len()).await;
        drop(stall);

        await_pruning(&cluster).await;
        let stragglers = some_of(&all, random::within(STRAGGLERS));
        let stall = shim.stall(&stragglers, SHARES);
        wait_ms(0..700).await;
        let victims = some_of(&cluster.all_but(&stragglers), FAULTS);
        let kill = recorder.now();
        cluster.kill(&victims);
        let restarted = if round % 2 == 1 { &stragglers[..] } else { &[] };
        cluster.kill(restarted);
        drop(stall);
        shim.start_stallable(&mut cluster, restarted);
        join_all(traffic.into_iter().map(Traffic::finish)).await;

        let survivors = cluster.running();
        let read = recorder.read_everything(&survivors).await;
        recorder.check(&survivors[..1]).await;
        println!("round {round}: packs at level {level}; {} values read from 13", read.len());
        if !run_up.is_zero() {
            let calm = writes_per_s(&recorder, first_fault - run_up / 2..first_fault);
            let racing = writes_per_s(&recorder, first_fault..kill);
            println!(
                "  {calm:.0} writes a second, then {racing:.0} from the first fault to the kill"
            );
        }
        thin_out(&recorder, &survivors).await;
        shim.start_stallable(&mut cluster, &victims);
    }
    println!("{rounds} pruning races: {}", conclude(&mut cluster, &recorder).await);
}

fn writes_per_s(recorder: &Recorder, during: std::ops::Range<Duration>) -> f64 {
    let mut writes = recorder.history();
    writes.retain(|write| write.is_acknowledged_write() && during.contains(&write.returned));
    writes.len() as f64 / (during.end - during.start).as_secs_f64()
}

/// Waits until new packs in the log have needed a layer for each straggler. Returns their level.
async fn await_surplus(cluster: &Cluster, recorder: &Recorder, stragglers: usize) -> u8 {
    recorder.advance(1000).await;
    eventually("packs with surplus", async || {
        let logged = raft_log::read(cluster, recorder.any_server())?;
        let newest = logged.batches.iter().rev().find_map(|(_, batch)| batch.packs.first());
        let level = newest.context("there is no pack")?.cover.level;
        ensure!(usize::from(level) >= stragglers, "the newest is at level {level}");
        Ok(level)
    })
    .await
}

/// Waits until a file of shares is removed somewhere.
async fn await_pruning(cluster: &Cluster) {
    let shares = |id| files::under(&cluster.data_dir(id).join(SHARES));
    let is_segment = |file: &PathBuf| file.extension().is_some_and(|end| end == "segment");
    let segments: Vec<_> = cluster.all().into_iter().flat_map(shares).filter(is_segment).collect();
    eventually("pruning", async || {
        ensure!(segments.iter().any(|segment| !segment.exists()), "no file has been removed");
        Ok(())
    })
    .await;
}

/// Deletes the oldest segments, or the disk would fill.
async fn thin_out(recorder: &Recorder, servers: &[usize]) {
    let mut live = recorder.live(servers[0]).await;
    live.sort_by_key(|&(_, position)| std::cmp::Reverse(position));
    let oldest = live.iter().skip(VALUES_KEPT).zip(servers.iter().cycle());
    let delete = async |((name, _), &server): (&(Name, u64), &usize)| {
        if let Name::Key(key) = name {
            recorder.delete(server, key).await;
        }
    };
    stream::iter(oldest).for_each_concurrent(256, delete).await;
}
