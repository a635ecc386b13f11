//! `backup`: immutable snapshots of the cluster in another S3 store.

use std::env;
use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::num::NonZero;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use clap::{Args, Subcommand};
use shardwright_backup::{
    Amount, Listed, Made, Progress, Report, Resolution, RestoreOptions, RunOptions, Runner, Slot,
    Spool, Store,
};
use shardwright_client::{Client, Error, Retries, Secret};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::connect::Connect;
use super::destination::{Destination, run_copying};
use crate::process::StopSignals;
use crate::progress::bar;
use crate::units::bytes;

/// How often progress is drawn on a terminal, and printed anywhere else.
const DRAW_INTERVAL: Duration = Duration::from_millis(200);
const PRINT_INTERVAL: Duration = Duration::from_secs(2);

/// Prints a line. A backup goes on if nobody reads what it prints.
macro_rules! say {
    ($($text:tt)*) => { _ = writeln!(io::stdout(), $($text)*) };
}

#[derive(Args)]
pub struct Backup {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Add a head: a snapshot of the whole cluster. Only what is new is copied. The secrets of keys and
    /// tokens are encrypted with BACKUP_PASSPHRASE, and left out if that is not set.
    Run(Run),
    /// List the heads.
    List(Place),
    /// Read the whole backup, and check every byte. The exit status is 0 only if all is there.
    Verify(Verify),
    /// Fill an empty cluster from a head, or bring one that has lost writes up to it. If the cluster
    /// has writes of its own that conflict with the head, list them and change nothing.
    Restore(Restore),
    /// Delete old heads, and the objects that only they need.
    Prune(Prune),
}

#[derive(Args)]
struct Place {
    #[command(flatten)]
    destination: Destination,
    /// Where the backup is in that store.
    #[arg(long, value_name = "BUCKET[/PREFIX]", default_value = "shardwright-backup")]
    bucket: String,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Args)]
struct Run {
    /// Go on until stopped, and wait this many seconds between heads.
    #[arg(long, value_name = "SECONDS")]
    every: Option<NonZero<u32>>,
    /// Serve the lag for Prometheus here, to anyone who asks.
    #[arg(long, value_name = "HOST:PORT", requires = "every")]
    metrics: Option<String>,
    /// Copy every value again, as after `verify` has found damage.
    #[arg(long)]
    full: bool,
    /// How many values are read at once.
    #[arg(long, value_name = "N", default_value = "128")]
    parallel: NonZero<u16>,
    #[command(flatten)]
    place: Place,
}

#[derive(Args)]
struct Verify {
    /// Check only the head with this number or name.
    #[arg(long)]
    head: Option<String>,
    #[command(flatten)]
    place: Place,
}

#[derive(Args)]
struct Restore {
    /// The head's number or name [default: the last that the store lists, unless there are several
    /// branches, or a later head was begun].
    #[arg(long)]
    head: Option<String>,
    /// Restore only this bucket, with its settings and versions, and no appends, keys or tokens. It may be
    /// given several times.
    #[arg(long, value_name = "BUCKET")]
    only: Vec<String>,
    /// Where the cluster's own writes differ from the head, keep them.
    #[arg(long)]
    keep: bool,
    /// Where the cluster's own writes differ from the head, replace them.
    #[arg(long, conflicts_with = "keep")]
    overwrite: bool,
    /// Delete the objects and buckets that the head does not have, even if they are newer.
    #[arg(long, conflicts_with = "keep")]
    delete_extra: bool,
    /// Succeed although the backup is damaged, the head lacks some values, or --keep leaves some out in doubt.
    #[arg(long)]
    allow_missing: bool,
    /// Restore no secret of a key or a token, so that BACKUP_PASSPHRASE is not needed.
    #[arg(long)]
    without_secrets: bool,
    /// How many values are written at once, as far as they fit in 128 MiB.
    #[arg(long, value_name = "N", default_value = "512")]
    parallel: NonZero<u16>,
    #[command(flatten)]
    place: Place,
}

#[derive(Args)]
struct Prune {
    /// How many of the newest heads to keep.
    #[arg(long, value_name = "N")]
    keep: NonZero<usize>,
    /// Also delete the last head of an earlier branch, which may have writes that the cluster has lost.
    #[arg(long)]
    drop_branches: bool,
    #[command(flatten)]
    place: Place,
}

#[derive(Debug, thiserror::Error)]
#[error("it was stopped before it was complete; the same command resumes")]
struct Stopped;

impl Backup {
    pub fn run(self) -> Result<()> {
        run_copying(async {
            match self.command {
                Command::Run(run) => run.run().await,
                Command::List(place) => list(&place).await,
                Command::Verify(verify) => verify.run().await,
                Command::Restore(restore) => restore.run().await,
                Command::Prune(prune) => prune.run().await,
            }
        })
    }
}

impl Place {
    fn store(&self) -> Result<Store> {
        let (endpoints, config) = self.destination.follow()?;
        let retries = Retries { repeat_overwrites: true, ..Retries::default() };
        let client = Client::with_retries(&endpoints, &config, retries)?;
        Ok(Store::new(client.routing_by_key(), &self.bucket))
    }

    /// A client of the cluster, and the id of its key.
    fn cluster(&self) -> Result<(Client, String)> {
        let (endpoints, config) = self.connect.follow()?;
        Ok((Client::new(&endpoints, &config)?.routing_by_key(), config.access_key))
    }
}

impl Run {
    async fn run(self) -> Result<()> {
        let (progress, mut signals) = (Progress::default(), StopSignals::catch()?);
        let parallel = self.parallel.get().into();
        let options = RunOptions { passphrase: passphrase()?, is_full: self.full, parallel };
        let (source, store) = (self.place.cluster()?.0, self.place.store()?);
        let mut runner = Runner::new(source, store, options, progress.clone());
        let mut last = None;
        let (complete_as_of, watched) = tokio::sync::watch::channel(Instant::now());
        let lag = move || watched.borrow().elapsed();
        super::lag::serve(self.metrics.as_deref(), "backup", lag).await?;
        loop {
            let began = Instant::now();
            let made = showing(&progress, runner.run(stopped(&mut signals))).await;
            if made.as_ref().is_ok_and(|made| made.manifest.lacking.is_empty()) {
                complete_as_of.send_replace(began);
            }
            let outcome = made.and_then(|made| match last.replace(made.name) == Some(made.name) {
                true => Ok(()),
                false => report(&made),
            });
            let Some(every) = self.every else { return outcome };
            let is_final = |it: &Error| matches!(it, Error::Invalid(_)) || it.status() == Some(403);
            match outcome {
                Err(error) if error.is::<Stopped>() => return Ok(()),
                Err(error) if error.downcast_ref().is_some_and(is_final) => return Err(error),
                Err(error) => warn!("{error:#}; trying again"),
                Ok(()) => {}
            }
            tokio::select! {
                () = sleep(Duration::from_secs(every.get().into())) => {}
                () = signals.next() => return Ok(()),
            }
        }
    }
}

fn report(Made { name, manifest, is_new }: &Made) -> Result<()> {
    let news = match is_new {
        true => format!("copied {}", describe(manifest.copied, "values")),
        false => "nothing has changed".into(),
    };
    say!("head {} on branch {} is at position {}; {news}", name.number, name.branch, name.position);
    check_lacking(&Vec::from_iter(manifest.lacking.iter().map(Slot::of)))
}

fn check_lacking(lacking: &[Slot]) -> Result<()> {
    print_all("lacks", lacking);
    let count = lacking.len();
    ensure!(
        count == 0,
        "the head has everything but {count} values that the cluster could not read"
    );
    Ok(())
}

async fn list(place: &Place) -> Result<()> {
    let heads = shardwright_backup::list(&place.store()?).await?;
    say!(
        "{:>6}  {:>6}  {:>14}  {:<19}  {:<24}  COPIED",
        "HEAD",
        "BRANCH",
        "POSITION",
        "CLUSTER",
        "WRITTEN"
    );
    for Listed { name, written, manifest } in heads {
        let cluster = manifest.as_ref().map(|it| it.cluster.to_string()).unwrap_or_default();
        let rest = manifest.map(|manifest| match manifest.lacking.len() {
            0 => describe(manifest.copied, "values"),
            count => format!("{}; lacks {count}", describe(manifest.copied, "values")),
        });
        let (Ok(rest) | Err(rest)) = rest;
        let (number, branch, position) = (name.number, name.branch, name.position);
        say!("{number:>6}  {branch:>6}  {position:>14}  {cluster:<19}  {written:<24}  {rest}");
    }
    Ok(())
}

impl Verify {
    async fn run(self) -> Result<()> {
        let (progress, store) = (Progress::default(), self.place.store()?);
        let verified = shardwright_backup::verify(&store, self.head.as_deref(), &progress);
        let verified = showing(&progress, verified).await?;
        for found in verified.damage.iter() {
            let (damage, slots) = found?;
            say!("{damage}");
            print_all("  lost with it", slots);
        }
        let count = verified.damage.len();
        ensure!(
            count == 0,
            "{count} objects are damaged or missing: `backup run --full` makes a sound head"
        );
        say!("{} heads are sound; read {}", verified.heads, describe(verified.read, "objects"));
        check_lacking(&verified.lacking)
    }
}

impl Restore {
    async fn run(self) -> Result<()> {
        let (progress, mut signals) = (Progress::default(), StopSignals::catch()?);
        let ((client, own_key), store) = (self.place.cluster()?, self.place.store()?);
        let resolution = self.keep.then_some(Resolution::Keep);
        let options = RestoreOptions {
            head: self.head,
            only: self.only.into_iter().collect(),
            resolution: resolution.or(self.overwrite.then_some(Resolution::Overwrite)),
            deletes_extra: self.delete_extra,
            allows_missing: self.allow_missing,
            with_secrets: !self.without_secrets,
            passphrase: passphrase()?,
            own_key,
            parallel: self.parallel.get().into(),
        };
        let stop = stopped(&mut signals);
        let restored = shardwright_backup::restore(&client, &store, &options, &progress, stop);
        let (name, restored) = showing(&progress, restored).await?;
        if restored.mended > 0 {
            say!("gave {} lost versions their bytes again", restored.mended);
        }
        print_spooled("kept", &restored.kept)?;
        print_spooled("locked again", &restored.relocked)?;
        print_spooled("conflict", &restored.conflicts)?;
        print_spooled("missing", &restored.missing)?;
        print_spooled("differs", &restored.differences)?;
        print_all("revoked, since it is older than the head and not in it", &restored.revoked);
        print_all("credential not restored", &restored.absent_credentials);
        let (number, conflicts) = (name.number, restored.conflicts.len());
        ensure!(
            conflicts == 0,
            "nothing was changed, since the cluster has {conflicts} conflicts with head {number}. \
             Give --keep to restore only the rest, or --overwrite to take the head's side of all that \
             is listed, or restore into an empty cluster"
        );
        let (written, deleted) = (describe(restored.written, "values"), restored.deleted);
        say!("head {number} at position {}: wrote {written}, deleted {deleted}", name.position);
        for prefix in &restored.made_ordinary {
            say!(
                "{}* was redundant, and is restored as an ordinary prefix: {}",
                crate::terminal::printable(prefix),
                shardwright_api::OWN_DIRECTORIES
            );
        }
        if restored.has_suspended {
            say!(
                "keys and tokens may have been revoked since, and are suspended: see `shardwright key confirm`"
            );
        }
        if restored.renumbered > 0 {
            say!("{} appends are at new positions, in their old order", restored.renumbered);
        }
        ensure!(
            restored.differences.is_empty(),
            "the restore is unfinished, since what is listed has changed meanwhile, and differs from \
             the head. Keep the writers out, and restore again"
        );
        ensure!(
            restored.missing.is_empty() || self.allow_missing,
            "the restore is unfinished, since the backup cannot give what is listed as missing. \
             Mend the backup and restore again, or finish without that with --allow-missing"
        );
        ensure!(
            restored.left_out == 0 || self.allow_missing,
            "{} of the things that are listed as kept were left out, although the cluster may never have had \
             them. All else is restored, and `prune` keeps the head. To get a bucket's, restore it with --only \
             and --overwrite; to do without them, give --allow-missing",
            restored.left_out
        );
        Ok(())
    }
}

impl Prune {
    async fn run(self) -> Result<()> {
        let (progress, store) = (Progress::default(), self.place.store()?);
        let pruned = shardwright_backup::prune(&store, self.keep, self.drop_branches, &progress);
        let pruned = showing(&progress, pruned).await?;
        let (deleted, oldest) = (describe(pruned.deleted, "objects"), pruned.oldest.number);
        say!("deleted {deleted}; the oldest head is {oldest}");
        print_all("a later head lacks what only that one has", &pruned.last_copies);
        if pruned.ends_branch {
            say!(
                "more heads are kept, since an earlier branch ends there, or that head was restored only in part: see --drop-branches"
            );
        }
        Ok(())
    }
}

fn passphrase() -> Result<Option<Secret>> {
    match env::var("BACKUP_PASSPHRASE") {
        Ok(text) if !text.is_empty() => Ok(Some(Secret(text))),
        Err(env::VarError::NotPresent) => Ok(None),
        _ => bail!("BACKUP_PASSPHRASE is set, but is empty or is not text"),
    }
}

async fn stopped(signals: &mut StopSignals) -> anyhow::Error {
    signals.next().await;
    anyhow!(Stopped)
}

fn describe(amount: Amount, what: &str) -> String {
    format!("{} {what} ({})", amount.count, bytes(amount.bytes))
}

fn print_all(label: &str, items: impl IntoIterator<Item: Display>) {
    items.into_iter().for_each(|item| say!("{label}: {item}"));
}

fn print_spooled(label: &str, lines: &Spool<String>) -> Result<()> {
    lines.iter().try_for_each(|line| line.map(|line| say!("{label}: {line}")))
}

/// Does `work`, and meanwhile shows its progress on standard error.
async fn showing<T>(progress: &Progress, work: impl Future<Output = T>) -> T {
    let drawn = io::stderr().is_terminal().then(|| bar("{msg}", 0));
    let keep_showing = async {
        loop {
            sleep(if drawn.is_some() { DRAW_INTERVAL } else { PRINT_INTERVAL }).await;
            let Report { step, done, total } = progress.report();
            let mut figures = done.count.to_string();
            if total.count > 0 {
                figures += &format!(" of {}", total.count);
            }
            if total.bytes > 0 {
                figures += &format!(", {} of {}", bytes(done.bytes), bytes(total.bytes));
            }
            match &drawn {
                _ if step.is_empty() => {}
                Some(bar) => {
                    bar.set_length(total.count + total.bytes);
                    bar.set_position(done.count + done.bytes);
                    bar.set_prefix(step);
                    bar.set_message(figures);
                }
                None => _ = writeln!(io::stderr(), "{step}: {figures}"),
            }
        }
    };
    tokio::select! {
        outcome = work => outcome,
        never = keep_showing => never,
    }
}
