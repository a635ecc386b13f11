//! `mirror`: keeping buckets copied in another S3 store.

use std::collections::BTreeMap;
use std::env;
use std::io::{self, IsTerminal, Write};
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::Args;
use shardwright_client::{ClusterFile, Config, Trust};
use shardwright_mirror::{Options, Report, Store};

use super::connect::Connect;
use super::units::bytes;
use crate::process::{StopSignals, raise_open_file_limit};

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The timeout of one request to the destination. It is long because the destination may be far
/// away, and each write that times out holds the mirror's position back.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Mirror {
    /// The buckets to copy, each perhaps with another name for its copy [default: all of them].
    #[arg(value_name = "BUCKET[=COPY]")]
    buckets: Vec<String>,
    /// The other store, such as https://s3.eu-west-1.amazonaws.com. Its key is taken from
    /// MIRROR_ACCESS_KEY_ID and MIRROR_SECRET_ACCESS_KEY; MIRROR_REGION and MIRROR_CA_BUNDLE are optional.
    #[arg(
        long,
        value_name = "URL,…",
        value_delimiter = ',',
        required_unless_present = "to_cluster"
    )]
    to: Vec<String>,
    /// Copy to another Shardwright cluster instead, given its cluster.json or its directory.
    #[arg(long, value_name = "FILE", conflicts_with = "to")]
    to_cluster: Option<PathBuf>,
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
    /// be newer. With --restore: take the copy's value where it is not known which is newer.
    #[arg(long)]
    overwrite: bool,
    /// Delete objects that only the copy has, even if they were there before the mirror. With
    /// --restore: delete again what the cluster had deleted in writes that it has lost.
    #[arg(long)]
    delete_extra: bool,
    /// Copy the other way, and exit: give the cluster each object of which the copy has the newest
    /// value that is left.
    #[arg(long, conflicts_with = "start_over")]
    restore: bool,
    /// How many keys are copied at once. A distant store needs more.
    #[arg(long, value_name = "N", default_value = "128")]
    parallel: NonZero<u16>,
    #[command(flatten)]
    connect: Connect,
}

impl Mirror {
    pub fn run(self) -> Result<()> {
        let is_terminal = io::stderr().is_terminal();
        tracing_subscriber::fmt()
            .with_writer(io::stderr)
            .with_ansi(is_terminal)
            .with_target(false)
            .init();
        raise_open_file_limit();
        let mirror = shardwright_mirror::Mirror::open(self.options()?)?;
        tokio::runtime::Runtime::new()?.block_on(async {
            let mut signals = StopSignals::catch()?;
            // A mirror goes on if nobody reads what it prints.
            let describe = if self.restore { describe_restore } else { describe };
            let print = || _ = writeln!(io::stdout(), "{}", describe(&mirror.report()));
            let keep_printing = async {
                loop {
                    tokio::time::sleep(REPORT_INTERVAL).await;
                    print();
                }
            };
            let work = async {
                if !self.restore {
                    return mirror.run(signals.next()).await;
                }
                tokio::select! {
                    outcome = mirror.restore() => outcome,
                    () = signals.next() => bail!("the restore was stopped before it was complete"),
                }
            };
            let outcome = tokio::select! {
                outcome = work => outcome,
                never = keep_printing => never,
            };
            // After an error, the progress may not be of these stores.
            if outcome.is_ok() || self.restore {
                print();
            }
            outcome
        })
    }

    fn options(&self) -> Result<Options> {
        let (endpoints, config) = self.connect.resolve()?;
        let mut buckets = BTreeMap::new();
        for word in &self.buckets {
            let (bucket, copy) = word.split_once('=').unwrap_or((word, word));
            if buckets.insert(bucket.to_owned(), copy.to_owned()).is_some_and(|it| it != copy) {
                bail!("the bucket {bucket} is given two copies; each needs a mirror of its own");
            }
        }
        Ok(Options {
            source: Store { endpoints, config },
            destination: self.destination()?,
            buckets,
            state_dir: self.state.clone(),
            workers: self.parallel.get().into(),
            once: self.once,
            delete_extra: self.delete_extra,
            overwrite: self.overwrite,
            start_over: self.start_over,
        })
    }

    fn destination(&self) -> Result<Store> {
        let (endpoints, mut config) = match &self.to_cluster {
            Some(path) => {
                let path = if path.is_dir() { &path.join(ClusterFile::NAME) } else { path };
                let cluster = ClusterFile::load(path);
                let cluster = cluster.with_context(|| format!("cannot read {}", path.display()))?;
                (cluster.endpoints(), Config::from(&cluster))
            }
            None => {
                let variable = |name| env::var(name).with_context(|| format!("--to needs {name}"));
                let id = variable("MIRROR_ACCESS_KEY_ID")?;
                (self.to.clone(), Config::new(id, variable("MIRROR_SECRET_ACCESS_KEY")?))
            }
        };
        if let Ok(region) = env::var("MIRROR_REGION") {
            config.region = region;
        }
        if let Some(authorities) = env::var_os("MIRROR_CA_BUNDLE") {
            config.trust = Trust::only(authorities);
        }
        Ok(Store { endpoints, config: config.with_timeout(DESTINATION_TIMEOUT) })
    }
}

fn describe(Report { complete, lag, listing, pending_keys, totals }: &Report) -> String {
    let state = match complete {
        Some(position) => format!("complete up to position {position}"),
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

fn describe_restore(Report { totals, .. }: &Report) -> String {
    let (restored, size) = (totals.copied_objects, bytes(totals.copied_bytes));
    let (deleted, failed) = (totals.deleted_objects, totals.failures);
    format!("{restored} restored ({size}), {deleted} deleted, {failed} failed")
}
