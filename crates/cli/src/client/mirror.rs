//! `mirror`: keeping buckets copied in another S3 store.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Args;
use shardwright_mirror::{Options, Report, Store};
use tokio::time::Instant;

use super::connect::Connect;
use super::destination::{Destination, run_copying};
use crate::process::StopSignals;
use crate::units::bytes;

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// How many of the keys with unanswered writes each report names.
const NAMED_KEYS: usize = 10;

#[derive(Args)]
pub struct Mirror {
    /// The buckets to copy, each perhaps with another name for its copy [default: all of them].
    #[arg(value_name = "BUCKET[=COPY]")]
    buckets: Vec<String>,
    #[command(flatten)]
    destination: Destination,
    /// Where the mirror keeps its progress, so that it can resume.
    #[arg(long, value_name = "DIR", default_value = "shardwright-mirror")]
    state: PathBuf,
    /// Exit once the copy has caught up, instead of following the log. The exit status is 0 only
    /// if the copy is then complete.
    #[arg(long)]
    once: bool,
    /// Go on although a store, or the source's history, is not the same as before. This forgets the
    /// progress, and compares the two stores again.
    #[arg(long)]
    start_over: bool,
    /// Replace objects that were in the destination before the mirror and differ, although they may
    /// be newer.
    #[arg(long)]
    overwrite: bool,
    /// Delete objects that only the copy has, even if they were there before the mirror.
    #[arg(long)]
    delete_extra: bool,
    /// Copy the other way, and exit: give a new cluster every object of the copy.
    #[arg(long, alias = "restore", conflicts_with = "start_over")]
    fill: bool,
    /// How many keys are copied at once. A distant store needs more.
    #[arg(long, value_name = "N", default_value = "128")]
    parallel: NonZero<u16>,
    /// Serve the lag for Prometheus here, to anyone who asks.
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "fill")]
    metrics: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

impl Mirror {
    pub fn run(self) -> Result<()> {
        run_copying(async {
            let mirror = Arc::new(shardwright_mirror::Mirror::open(self.options()?)?);
            let (watched, began) = (Arc::downgrade(&mirror), Instant::now());
            let lag =
                move || watched.upgrade().and_then(|it| it.report().lag).unwrap_or(began.elapsed());
            super::lag::serve(self.metrics.as_deref(), "mirror", lag).await?;
            let mut signals = StopSignals::catch()?;
            // A mirror goes on if nobody reads what it prints.
            let describe = if self.fill { describe_fill } else { describe };
            let print = || _ = writeln!(io::stdout(), "{}", describe(&mirror.report()));
            let keep_printing = async {
                loop {
                    tokio::time::sleep(REPORT_INTERVAL).await;
                    print();
                }
            };
            let work = async {
                if !self.fill {
                    return mirror.run(signals.next()).await;
                }
                tokio::select! {
                    outcome = mirror.fill() => outcome,
                    () = signals.next() => bail!("the mirror was stopped before the cluster was filled"),
                }
            };
            let outcome = tokio::select! {
                outcome = work => outcome,
                never = keep_printing => never,
            };
            // After an error, the progress may not be of these stores.
            if outcome.is_ok() || self.fill {
                print();
            }
            outcome
        })
    }

    fn options(&self) -> Result<Options> {
        let (endpoints, config) = self.connect.follow()?;
        let mut buckets = BTreeMap::new();
        for word in &self.buckets {
            let (bucket, copy) = word.split_once('=').unwrap_or((word, word));
            if buckets.insert(bucket.to_owned(), copy.to_owned()).is_some_and(|it| it != copy) {
                bail!("the bucket {bucket} is given two copies; each needs a mirror of its own");
            }
        }
        Ok(Options {
            source: Store { endpoints, config },
            destination: self
                .destination
                .follow()
                .map(|(endpoints, config)| Store { endpoints, config })?,
            buckets,
            state_dir: self.state.clone(),
            workers: self.parallel.get().into(),
            once: self.once,
            delete_extra: self.delete_extra,
            overwrite: self.overwrite,
            start_over: self.start_over,
        })
    }
}

fn describe(
    report @ Report { complete, lag, listing, pending_keys, totals, .. }: &Report,
) -> String {
    let state = match complete {
        Some(position) => format!("complete up to position {position}{}", exceptions(report)),
        None => "not complete yet".to_owned(),
    };
    let lag = lag.map(|lag| format!(", {:.1} s behind", lag.as_secs_f64())).unwrap_or_default();
    let listing = listing.as_ref().map(|at| format!(", listing from {at:?}")).unwrap_or_default();
    format!(
        "{state}{lag}{listing}; {pending_keys} keys pending; {} copied ({}), {} deleted, {} failed attempts",
        totals.copied_objects,
        bytes(totals.copied_bytes),
        totals.deleted_objects,
        totals.failures
    )
}

fn exceptions(Report { unanswered, has_more_unanswered, .. }: &Report) -> String {
    let mut names =
        Vec::from_iter(unanswered.iter().take(NAMED_KEYS).map(|key| format!("{key:?}")));
    if unanswered.len() > NAMED_KEYS {
        names.push(format!("{} more in progress.json", unanswered.len() - NAMED_KEYS));
    }
    names.extend(has_more_unanswered.then(|| "some that are not known".into()));
    match names.is_empty() {
        true => String::new(),
        false => format!(", except for these unanswered keys ({})", names.join(", ")),
    }
}

fn describe_fill(Report { totals, .. }: &Report) -> String {
    let (added, size) = (totals.copied_objects, bytes(totals.copied_bytes));
    format!("{added} objects added ({size}), {} failed", totals.failures)
}
