//! `mix`: small values that are written by the clock, read while they are new, and soon deleted.
//!
//! With `--old-reads` they are kept, and some reads are for old ones. Only those show what it costs to
//! read from shares, and to rebuild a value whose holder is down.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::seq::IndexedRandom;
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

/// One thread's part of the workload.
struct Publisher {
    /// The chance that a read is for an old value.
    old_reads: f64,
    begun: Cell<usize>,
    /// The values that are never deleted, in the order of their acknowledgements.
    kept: RefCell<Vec<(Instant, Rc<Object>)>>,
}

pub fn run(target: &Target, options: &Mix) -> Result<Report> {
    Ok(offer(target, options, |_| false)?.0)
}

/// Offers `writes_per_s` until the time is up or a second's tally makes `should_abort` true, then
/// cleans up.
pub fn trial(
    target: &Target,
    common: &Common,
    writes_per_s: f64,
    should_abort: fn(&Tally) -> bool,
) -> Result<(Report, Arc<Bench>)> {
    offer(target, &Mix { rate: writes_per_s, old_reads: 0.0, common: common.clone() }, should_abort)
}

fn offer(
    target: &Target,
    &Mix { rate: writes_per_s, old_reads, ref common }: &Mix,
    should_abort: fn(&Tally) -> bool,
) -> Result<(Report, Arc<Bench>)> {
    let warmup = common.warmup.or(Some(LIFETIME));
    let bench = Bench::new(target, &Common { warmup, ..common.clone() })?;
    let mut plan = Plan::timed(&format!("mix {writes_per_s:.0}"), &bench.common, true)?;
    plan.should_abort = should_abort;
    let load = Load { rate: Some(writes_per_s), concurrency: 0 };
    let outcome = bench.stage(plan, async |worker| {
        let publisher = Publisher { old_reads, begun: Cell::new(0), kept: RefCell::default() };
        let publish = async move |worker, due| publisher.publish(&worker, due).await;
        pace::drive(&worker, &load, None, publish).await;
    })?;
    untimed::clean_up(&bench);
    let offered_mb_per_s = Some(writes_per_s * VALUE_BYTES as f64 / 1e6);
    Ok((Report { offered_mb_per_s, ..Report::new("mix", &bench, &outcome) }, bench))
}

impl Publisher {
    /// Writes a value, and schedules those of its reads and its delete that fall within the run.
    /// Readers of old values wait for no write, so they keep coming while writes stall.
    async fn publish(&self, worker: &Rc<Worker>, due: Instant) {
        let number = self.begun.replace(self.begun.get() + 1);
        let index = number * worker.thread.count + worker.thread.index;
        let object = Rc::new(worker.bench.object(format_args!("{index:010}"), VALUE_BYTES));
        let late = rand::random_bool(LATE_READS).then(|| LATE_AGE + up_to(LATE_SPREAD));
        let lags = READER_LAGS.map(up_to).into_iter().chain(late);
        let (old, new): (Vec<_>, Vec<_>) = lags.partition(|_| rand::random_bool(self.old_reads));
        for object in old.iter().filter_map(|_| self.any_old_value()) {
            read_at(worker, Class::OldGet, &object, due, None);
        }
        let Some(writer) = worker.put_at_random(&object, due).await else { return };
        let published = Instant::now();
        for lag in new.into_iter().filter(|&lag| worker.plan.includes(published + lag)) {
            read_at(worker, Class::Get, &object, published + lag, Some(writer));
        }
        let expiry = published + LIFETIME;
        if self.old_reads > 0.0 {
            self.kept.borrow_mut().push((published, object));
        } else if worker.plan.includes(expiry) {
            worker.spawn(async move |worker| {
                let due = wait_for(expiry).await;
                worker.delete(&object, due).await;
            });
        }
    }

    /// Any value whose own readers have all come, with equal chances.
    fn any_old_value(&self) -> Option<Rc<Object>> {
        let (kept, now) = (self.kept.borrow(), Instant::now());
        let old = kept.partition_point(|(published, _)| *published + LATE_AGE + LATE_SPREAD < now);
        kept[..old].choose(&mut rand::rng()).map(|(_, object)| object.clone())
    }
}
