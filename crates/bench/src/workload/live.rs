//! `live`: the main job. Encoders publish segments by the clock, and readers follow close behind.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep_until};

use super::lineup::{Rendition, SEGMENT_PERIOD, lineup};
use crate::history::Object;
use crate::options::{Common, Live};
use crate::pace::{read_at, up_to, wait_for};
use crate::stage::{Bench, Plan};
use crate::tally::{Class, Tally};
use crate::worker::Worker;
use crate::{Report, Target, untimed};

const RETAINED_SEGMENTS: usize = 3;
const PLAYLIST_BYTES: usize = 1024;
/// Each segment has three readers, who ask within these times of its publication.
const READER_LAGS: [Duration; 3] =
    [Duration::ZERO, Duration::from_millis(250), Duration::from_secs(1)];
/// The chance that a segment is also asked for too early, and likewise too late.
const UNTIMELY_READS: f64 = 0.1;
/// An early read comes within this time, either side, of when its segment is due.
const EARLY_SPREAD: Duration = Duration::from_millis(100);

pub fn run(target: &Target, options: &Live) -> Result<Report> {
    Ok(trial(target, &options.common, options.rate, |_| false)?.0)
}

/// Offers `mb_per_s` until the time is up or a second's tally makes `should_abort` true, then cleans
/// up.
pub fn trial(
    target: &Target,
    common: &Common,
    mb_per_s: f64,
    should_abort: fn(&Tally) -> bool,
) -> Result<(Report, Arc<Bench>)> {
    let (bench, mut plan) = prepare(target, common, mb_per_s)?;
    plan.should_abort = should_abort;
    let report = offer(&bench, plan, mb_per_s)?;
    untimed::clean_up(&bench);
    Ok((report, bench))
}

/// Begins a run, and fixes its times.
pub fn prepare(target: &Target, common: &Common, mb_per_s: f64) -> Result<(Arc<Bench>, Plan)> {
    ensure!(!lineup(mb_per_s).is_empty(), "{mb_per_s} MB/s is too little for even one channel");
    let warmup = common.warmup.or(Some(SEGMENT_PERIOD * RETAINED_SEGMENTS as u32));
    let bench = Bench::new(target, &Common { warmup, ..common.clone() })?;
    let plan = Plan::timed(&format!("live {mb_per_s:.0}"), &bench.common, true)?;
    Ok((bench, plan))
}

/// Offers `mb_per_s` for as long as `plan` says.
pub fn offer(bench: &Arc<Bench>, plan: Plan, mb_per_s: f64) -> Result<Report> {
    let mut renditions = lineup(mb_per_s);
    // Sorting by rung before dividing gives every shard and thread the same mix of sizes.
    renditions.sort_by_key(|rendition| rendition.rung);
    let outcome = bench.stage(plan, async |worker| {
        for &rendition in worker.thread.select(bench.shard.select(&renditions)) {
            worker.spawn(async move |worker| encode(worker, rendition).await);
        }
    })?;
    Ok(Report { offered_mb_per_s: Some(mb_per_s), ..Report::new("live", bench, &outcome) })
}

/// Schedules one rendition's segments and polls, never waiting for an answer.
async fn encode(worker: Rc<Worker>, rendition: Rendition) {
    let name = format!("channel-{}/{}", rendition.channel, rendition.rung);
    let playlist = Rc::new(worker.bench.object(format_args!("{name}/index.m3u8"), PLAYLIST_BYTES));
    let mut retained = VecDeque::new();
    let mut due = worker.plan.start + rendition.phase();
    for number in 0.. {
        if !worker.plan.includes(due) {
            return;
        }
        let earliest = due - EARLY_SPREAD;
        sleep_until(earliest).await;
        let size = rendition.segment_bytes(number);
        let segment = Rc::new(worker.bench.object(format_args!("{name}/{number:06}.ts"), size));
        if rand::random_bool(UNTIMELY_READS) {
            let early = worker.plan.start.max(earliest + up_to(2 * EARLY_SPREAD));
            read_at(&worker, Class::Poll, &segment, early, None);
        }
        for _ in 0..(rendition.polls_per_segment + rand::random::<f64>()) as usize {
            let poll = due + up_to(SEGMENT_PERIOD);
            if worker.plan.includes(poll) {
                read_at(&worker, Class::Poll, &playlist, poll, None);
            }
        }
        if !worker.bench.common.keep_segments {
            retained.push_back(segment.clone());
        }
        let expired = (retained.len() > RETAINED_SEGMENTS).then(|| retained.pop_front()).flatten();
        let playlist = playlist.clone();
        worker.spawn(async move |worker| {
            let due = wait_for(due).await;
            publish(&worker, rendition, &segment, &playlist, due).await;
            if let Some(expired) = expired {
                expire(&worker, &expired).await;
            }
        });
        due += SEGMENT_PERIOD;
    }
}

async fn publish(
    worker: &Rc<Worker>,
    rendition: Rendition,
    segment: &Rc<Object>,
    playlist: &Rc<Object>,
    due: Instant,
) {
    let put = if rendition.is_largest() { Class::LargestPut } else { Class::Put };
    let get = if rendition.is_largest() { Class::LargestGet } else { Class::Get };
    let Some(writer) = worker.put(put, segment, due).await else { return };
    let published = Instant::now();
    for lag in READER_LAGS {
        read_at(worker, get, segment, published + up_to(lag), Some(writer));
    }
    let writer = worker.put(Class::Playlist, playlist, published).await;
    read_at(worker, Class::Poll, playlist, Instant::now(), writer);
}

async fn expire(worker: &Rc<Worker>, segment: &Rc<Object>) {
    worker.delete(segment, Instant::now()).await;
    if rand::random_bool(UNTIMELY_READS) {
        read_at(worker, Class::Poll, segment, Instant::now(), None);
    }
}
