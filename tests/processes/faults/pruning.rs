//! Twelve servers die while the others prune, again and again, at the full rate of writes.
//!
//! Each round has two groups of stragglers, whose disks hang and so force higher levels. The first
//! group catches up, which lets everyone prune. The second is still behind at the kill, and is
//! always among the survivors, since it holds the least; in every other round it restarts too, and
//! so loses the shares that it had queued. The dead return as the next round begins, so their
//! repair, and the pruning that it allows, race the next kill.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};

use super::stall::{Disks, SHARES};
use super::{FAULTS, SERVERS, conclude, is_long, raft_log, some_of, wait_ms};
use crate::harness::{Cluster, KIB, UNCACHED, eventually, files};
use crate::history::{Mix, Name, Recorder, Traffic};

/// More than a write's slack, so that they cannot just be left out.
const STRAGGLERS: std::ops::RangeInclusive<usize> = 3..=8;
const TIMEOUT: Duration = Duration::from_secs(10);
/// The values that outlive their round, to be pruned further and read again in the next.
const VALUES_KEPT: usize = 2000;

#[tokio::test(flavor = "multi_thread")]
async fn twelve_die_while_the_others_prune() {
    let (rounds, segment_bytes) = if is_long() { (20, 64 * KIB) } else { (3, 8 * KIB) };
    let full_rate = Mix {
        clients: 128,
        rest: Duration::ZERO,
        segment_bytes,
        segments_kept: usize::MAX,
        segment_share: 0.95,
    };
    let mut cluster = Cluster::formatted(SERVERS).await;
    // Small files, so that pruning really removes some within a round.
    cluster.tune(&cluster.all(), &[("segment_bytes", 16 * segment_bytes)]);
    cluster.tune(&cluster.all(), &UNCACHED);
    let (disks, all) = (Disks::new(&cluster).await, cluster.all());
    disks.start(&mut cluster, &all);
    cluster.open().await;
    let recorder = Recorder::new(&cluster, TIMEOUT);

    for round in 1..=rounds {
        let traffic = Traffic::start(&recorder, full_rate);
        cluster.serving().await;
        let stragglers = some_of(&all, rand::random_range(STRAGGLERS));
        let stall = disks.stall(&stragglers, SHARES);
        let level = await_surplus(&cluster, &recorder, stragglers.len()).await;
        drop(stall);

        await_pruning(&cluster).await;
        let stragglers = some_of(&all, rand::random_range(STRAGGLERS));
        let stall = disks.stall(&stragglers, SHARES);
        wait_ms(0..700).await;
        let victims = some_of(&cluster.all_but(&stragglers), FAULTS);
        cluster.kill(&victims);
        let restarted = if round % 2 == 1 { &stragglers[..] } else { &[] };
        cluster.kill(restarted);
        drop(stall);
        disks.start(&mut cluster, restarted);
        traffic.finish().await;

        let survivors = cluster.running();
        let read = recorder.read_everything(&survivors).await;
        recorder.check(&survivors[..1]).await;
        println!("round {round}: packs at level {level}; {} values read from 13", read.len());
        thin_out(&recorder, &survivors).await;
        disks.start(&mut cluster, &victims);
    }
    println!("{rounds} pruning races: {}", conclude(&mut cluster, &recorder).await);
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
