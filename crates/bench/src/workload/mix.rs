//! `mix`: small values that are written by the clock, read while they are new, and soon deleted.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;

use crate::history::Object;
use crate::options::{Common, Load, Mix};
use crate::pace::{self, read_at, up_to, wait_for};
use crate::stage::{Bench, Plan};
use crate::tally::{Class, Tally};
use crate::worker::Worker;
use crate::{Report, Target, untimed};

const VALUE_BYTES: usize = 64 << 10;
/// Each value has three readers, who ask within these times of its acknowledgement.
const READER_LAGS: [Duration; 3] = [Duration::ZERO, Duration::from_secs(1), Duration::from_secs(2)];
/// The chance that a value is read once more when it is older, which makes 3.3 reads for a write.
const LATE_READS: f64 = 0.3;
/// A late read comes within `LATE_SPREAD` after the value has reached this age.
const LATE_AGE: Duration = Duration::from_secs(2);
const LATE_SPREAD: Duration = Duration::from_secs(3);
/// A value is deleted at this age. It is also the default warm-up, after which the load is steady.
const LIFETIME: Duration = Duration::from_secs(6);

pub fn run(target: &Target, options: &Mix) -> Result<Report> {
    Ok(trial(target, &options.common, options.rate, |_| false)?.0)
}

/// Offers `writes_per_s` until the time is up or a second's tally makes `should_abort` true, then
/// cleans up.
pub fn trial(
    target: &Target,
    common: &Common,
    writes_per_s: f64,
    should_abort: fn(&Tally) -> bool,
) -> Result<(Report, Arc<Bench>)> {
    let warmup = common.warmup.or(Some(LIFETIME));
    let bench = Bench::new(target, &Common { warmup, ..common.clone() })?;
    let mut plan = Plan::timed(&format!("mix {writes_per_s:.0}"), &bench.common, true)?;
    plan.should_abort = should_abort;
    let load = Load { rate: Some(writes_per_s), concurrency: 0 };
    let outcome = bench.stage(plan, async |worker| {
        let begun = Cell::new(0);
        pace::drive(&worker, &load, None, async move |worker, due| {
            let index = begun.replace(begun.get() + 1) * worker.thread.count + worker.thread.index;
            let object = worker.bench.object(format_args!("{index:010}"), VALUE_BYTES);
            publish(&worker, Rc::new(object), due).await;
        })
        .await;
    })?;
    untimed::clean_up(&bench);
    let offered_mb_per_s = Some(writes_per_s * VALUE_BYTES as f64 / 1e6);
    Ok((Report { offered_mb_per_s, ..Report::new("mix", &bench, &outcome) }, bench))
}

/// Writes a value, and schedules those of its reads and its delete that fall within the run.
async fn publish(worker: &Rc<Worker>, object: Rc<Object>, due: Instant) {
    let Some(writer) = worker.put_at_random(&object, due).await else { return };
    let published = Instant::now();
    let late = rand::random_bool(LATE_READS).then(|| LATE_AGE + up_to(LATE_SPREAD));
    for lag in READER_LAGS.map(up_to).into_iter().chain(late) {
        if worker.plan.includes(published + lag) {
            read_at(worker, Class::Get, &object, published + lag, Some(writer));
        }
    }
    let expiry = published + LIFETIME;
    if worker.plan.includes(expiry) {
        worker.spawn(async move |worker| {
            let due = wait_for(expiry).await;
            worker.delete(&object, due).await;
        });
    }
}
