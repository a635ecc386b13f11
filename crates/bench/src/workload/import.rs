//! `live-import`: live video beside a bulk import of large objects that goes as fast as it may.
//!
//! The import has threads, connections and a tally of its own, so that it can disturb the live
//! traffic only through the store.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;
use std::{panic, thread};

use anyhow::Result;
use futures::future::join_all;
use tokio::time::Instant;

use super::live;
use super::put::Retained;
use crate::history::Object;
use crate::options::{Common, LiveImport};
use crate::report::Imported;
use crate::stage::{Bench, Plan};
use crate::tally::Class;
use crate::worker::Worker;
use crate::{Report, Target, untimed};

/// A store may slow an importer by not reading its request, so a long silence is not a failure.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(60);

pub fn run(target: &Target, options: &LiveImport) -> Result<Report> {
    let common = &options.live.common;
    let importer = Bench::new(target, &Common { quiet: true, ..common.clone() })?;
    let (bench, plan) = live::prepare(target, common, options.live.rate)?;
    let mut import_plan = Plan::untimed("import");
    import_plan.start = plan.start;
    import_plan.window = plan.window.clone();
    import_plan.attempt_timeout = IMPORT_TIMEOUT;
    import_plan.give_up_after = IMPORT_TIMEOUT;
    import_plan.should_abort = |_| false;

    let (report, outcome) = thread::scope(|scope| {
        let import = || importer.stage(import_plan, async |worker| import(&worker, options).await);
        let importing = scope.spawn(import);
        let report = live::offer(&bench, plan, options.live.rate);
        (report, importing.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
    });
    let mut report = report?;
    let outcome = outcome?;

    let (waits, kept): (Vec<_>, Vec<_>) = outcome.results.into_iter().unzip();
    report.workload = "live-import".into();
    report.import = Some(Imported {
        tally: outcome.tally,
        longest_wait: waits.into_iter().max().unwrap_or_default(),
    });
    let kept: Vec<_> = kept.into_iter().flatten().collect();
    untimed::read_back(&importer, &kept, &mut report)?;
    untimed::clean_up(&importer);
    untimed::clean_up(&bench);
    Ok(report)
}

/// Runs one thread's writers. Returns their longest wait, and the objects that were not deleted.
async fn import(worker: &Rc<Worker>, options: &LiveImport) -> (Duration, Vec<Object>) {
    let retained = RefCell::default();
    let writers =
        (0..worker.share_of(options.import_writers)).map(|_| write(worker, options, &retained));
    let longest_wait = join_all(writers).await.into_iter().max().unwrap_or_default();
    (longest_wait, retained.take().objects.into())
}

/// Writes one object after another. Returns the longest time without a success, among those that
/// ended after the warm-up. A wait counts in full even if it began before the window or outlasted it.
async fn write(
    worker: &Rc<Worker>,
    options: &LiveImport,
    retained: &RefCell<Retained>,
) -> Duration {
    let writers = worker.share_of(options.import_writers);
    let retain_bytes = (options.import_retain * writers).div_ceil(options.import_writers);
    let mut last_success = worker.plan.start;
    let mut longest_wait = Duration::ZERO;
    while worker.plan.includes(Instant::now()) {
        let object = retained.borrow_mut().next_object(worker, options.import_size);
        let succeeded = worker.put(Class::Put, &object, Instant::now()).await.is_some();
        let now = Instant::now();
        if worker.plan.window.as_ref().is_none_or(|window| now >= window.start) {
            longest_wait = longest_wait.max(now - last_success);
        }
        if succeeded {
            last_success = now;
            retained.borrow_mut().retain(worker, object, retain_bytes);
        }
    }
    longest_wait
}
