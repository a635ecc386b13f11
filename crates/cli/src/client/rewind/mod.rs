//! `shardwright bucket rewind`: making the versions that were current at a position current again.
//!
//! It only adds versions and markers, so a rewind can itself be rewound. Keys that are right already need
//! nothing, so one that was interrupted is resumed by running it again.

mod moment;
mod plan;
mod start;

use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use futures::{StreamExt, stream};
use shardwright_client::{Client, Condition, Error, Position};
use time::OffsetDateTime;
use tokio::sync::Semaphore;

use self::plan::{Change, Plan};
use self::start::Start;
use super::connect::write_failed;
use super::objects::Name;
use crate::progress::bar;
use crate::terminal::printable;
use crate::units;

const WRITES_AT_ONCE: usize = 32;
/// What is copied at once. More would only wait in the servers, until those turn it away.
const BYTES_AT_ONCE: u64 = 64 << 20;
const LARGE_COPIES_AT_ONCE: u64 = 4;
/// How long a key is tried again while the servers answer, but are too busy to write it.
const PATIENCE: Duration = Duration::from_secs(300);
/// How often a key is written, if somebody else changes it.
const ATTEMPTS: usize = 8;

#[derive(Args)]
#[command(group(ArgGroup::new("to").required(true)))]
pub struct Rewind {
    /// The object with this name, and all in the directory with this name.
    #[arg(value_name = "BUCKET[/PREFIX]")]
    name: Name,
    /// Rewind every key that starts like the name, so that ch1 also means ch10/.
    #[arg(long)]
    prefix: bool,
    /// To just after the write at this position, as `log read` shows it.
    #[arg(long, group = "to", value_name = "POSITION")]
    to_position: Option<Position>,
    /// To a time such as 2027-01-08T14:30:00Z, or to this long ago, such as 10m.
    #[arg(long, group = "to", value_name = "TIME", value_parser = moment::parse)]
    to_time: Option<OffsetDateTime>,
    /// Go ahead although versions may be missing. Keys that are known to lack theirs stay as they are.
    #[arg(long)]
    allow_missing: bool,
    /// Make the changes. Without this they are only listed.
    #[arg(long)]
    yes: bool,
}

impl Rewind {
    pub fn makes_changes(&self) -> bool {
        self.yes
    }

    pub async fn run(self, client: &Client) -> Result<String> {
        let (name, Name { bucket, key: prefix, .. }) = (&self.name, &self.name);
        ensure!(
            client.versioning(bucket).await?.is_enabled(),
            "{bucket} does not keep old versions. From now on it would, after `shardwright bucket versioning {bucket}`"
        );
        let end = client.history(None).await?.mark.position;
        let position = match self.to_time {
            Some(time) => moment::position_at(client, time, end).await?,
            None => self.to_position.expect("one of the two is required"),
        };
        ensure!(position <= end, "there is no position {position} yet: the last is {end}");
        let is_prefix = self.prefix || prefix.is_empty() || prefix.ends_with('/');
        let is_meant = |key: &str| {
            key.strip_prefix(prefix.as_str())
                .is_some_and(|rest| is_prefix || rest.is_empty() || rest.starts_with('/'))
        };
        let stored =
            client.renumbering().await?.stored_through(shardwright_api::Position(position));
        let Plan { changes, missing, is_checked, .. } =
            Plan::make(client, (bucket, prefix), is_meant, stored.0, end).await?;

        let mut out = io::stdout();
        for key in &missing {
            writeln!(
                out,
                "missing  {bucket}/{}: its version of then may not have been kept",
                printable(key)
            )?;
        }
        if !is_checked {
            writeln!(
                out,
                "the log no longer goes back to position {position}, so versions may have been removed unnoticed"
            )?;
        }
        let restored = Vec::from_iter(changes.iter().filter_map(|change| change.version.as_ref()));
        let bytes = units::bytes(restored.iter().map(|version| version.size).sum());
        let (restored, deleted) = (restored.len(), changes.len() - restored.len());
        let is_allowed = self.allow_missing || missing.is_empty() && is_checked;
        if !self.yes {
            for Change { key, version, .. } in &changes {
                match version {
                    Some(it) => writeln!(
                        out,
                        "restore  {bucket}/{}  (version {})",
                        printable(key),
                        it.version_id
                    )?,
                    None => writeln!(out, "delete   {bucket}/{}", printable(key))?,
                }
            }
            let flags = if is_allowed { "--yes" } else { "--yes --allow-missing" };
            return Ok(format!(
                "rewinding {name} to position {position} would restore {restored} objects ({bytes}) and delete {deleted}\n\
                 nothing was changed; to go ahead, add {flags}"
            ));
        }
        ensure!(
            is_allowed,
            "nothing was changed, since versions may be missing; to go ahead, add --allow-missing"
        );
        let start = Start::note(client, (bucket, prefix, is_prefix), (position, end)).await;
        let start = start.context("cannot note where the rewind begins")?;
        writeln!(out, "to undo this, rewind to position {}", start.position)?;
        let bar = bar("{pos} of {len} objects, {eta} left", changes.len() as u64)
            .with_prefix("Rewinding");
        let make = async |change @ Change { key, .. }: &Change| {
            let began = Instant::now();
            let mut made = make(client, bucket, change).await;
            while matches!(made, Err(Error::Overloaded(_) | Error::NotSent(_)))
                && began.elapsed() < PATIENCE
                && client.has_bucket(bucket).await.is_ok()
            {
                made = make(client, bucket, change).await;
            }
            made.map(|()| bar.inc(1)).map_err(write_failed).with_context(|| {
                format!(
                    "cannot rewind {}; to go on, repeat this with --to-position {position}",
                    printable(key)
                )
            })
        };
        // After a failure no write is begun, but those that are under way are settled.
        let (failure, room) = (OnceLock::new(), Semaphore::new(BYTES_AT_ONCE as usize));
        stream::iter(changes.iter().take_while(|_| failure.get().is_none()))
            .for_each_concurrent(WRITES_AT_ONCE, async |change| {
                let bytes = change.version.as_ref().map_or(0, |version| version.size);
                let _room =
                    room.acquire_many(bytes.min(BYTES_AT_ONCE / LARGE_COPIES_AT_ONCE) as u32).await;
                if failure.get().is_none()
                    && let Err(error) = make(change).await
                {
                    failure.get_or_init(|| error);
                }
            })
            .await;
        failure.into_inner().map_or(Ok(()), Err)?;
        start.forget(client).await.context("all is rewound, but its mark cannot be removed")?;
        Ok(format!(
            "rewound {name} to position {position}: restored {restored} objects ({bytes}) and deleted {deleted}"
        ))
    }
}

/// It fails if the client cannot settle an attempt, since that may land after the rewind has been undone.
async fn make(client: &Client, bucket: &str, change: &Change) -> Result<(), Error> {
    let Change { key, version, replaced } = change;
    let mut held = replaced.clone();
    for attempt in 1.. {
        let unchanged = held.map_or(Condition::Absent, Condition::Matches);
        let made = match version {
            Some(it) => client.make_current(bucket, key, &it.version_id, unchanged).await,
            None => client.delete_if(bucket, key, unchanged).await.map(drop),
        };
        let has_changed = |it: &Error| matches!(it.status(), Some(404 | 412));
        if attempt == ATTEMPTS || !made.as_ref().is_err_and(has_changed) {
            return made;
        }
        held = client.head_with_metadata(bucket, key).await?.map(|(info, _)| info.etag);
    }
    Ok(())
}
