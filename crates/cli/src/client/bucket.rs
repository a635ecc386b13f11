//! `shardwright bucket`: the settings that live video needs, without writing XML or a policy.

use std::io::{self, Write};

use anyhow::Result;
use clap::Subcommand;
use shardwright_client::{Mode, Versioning};

use super::connect::{Connected, write_failed};
use super::expiry::{Expire, Keep};
use super::modes::{self, Ingest, Switch, Wait};
use super::quota::Quota;
use super::rewind::Rewind;

pub type Bucket = Connected<Action>;

#[derive(Subcommand)]
pub enum Action {
    /// Make a bucket.
    Create {
        /// The bucket's name.
        bucket: String,
    },
    /// Let anyone read its objects, but not list them. This replaces its policy and its ACL.
    Open {
        /// The bucket's name.
        bucket: String,
        /// Only the keys that start with this. May be repeated [default: all keys]
        #[arg(long, value_parser = parse_open_prefix)]
        prefix: Vec<String>,
    },
    /// Stop anonymous reading. Within five seconds, no server begins another such read.
    Close {
        /// The bucket's name.
        bucket: String,
    },
    /// Delete its objects when they reach an age. Its rules for other prefixes stay.
    Expire(Expire),
    /// Remove its lifecycle rules, or one of them.
    Keep(Keep),
    /// Keep each value that is overwritten or deleted, as an old version. This can only be suspended again.
    Versioning {
        /// The bucket's name.
        bucket: String,
        /// Keep no further versions. A write then destroys its key's version `null`; the others stay.
        #[arg(long)]
        suspend: bool,
    },
    /// Make the versions that were current at a position or a time current again.
    Rewind(Rewind),
    /// Make reads of a missing or unchanged object wait for a put, before they get 404 or 304.
    Wait(Wait),
    /// Let the new keys under a prefix be read while their PUTs are still arriving.
    Stream(Switch),
    /// With --off, make a prefix ordinary that an earlier release has made redundant.
    #[command(hide = true)]
    Ingest(Ingest),
    /// Limit what it may hold, with its old versions and unfinished uploads, and show what it holds.
    Quota(Quota),
    /// Show what `wait` and `stream` have set.
    Modes {
        /// The bucket's name.
        bucket: String,
    },
}

/// An unset variable must not open the whole bucket.
fn parse_open_prefix(text: &str) -> Result<String, &'static str> {
    match text {
        "" => Err("the prefix is empty; to open all keys, leave out --prefix"),
        _ => Ok(text.into()),
    }
}

impl Bucket {
    pub fn rewinds(&self) -> bool {
        matches!(&self.action, Action::Rewind(rewind) if rewind.makes_changes())
    }

    pub async fn run(self) -> Result<()> {
        let client = self.connect.client()?;
        let to_spread = match &self.action {
            Action::Open { bucket, .. }
            | Action::Wait(Wait { bucket, .. })
            | Action::Stream(Switch { bucket, .. })
            | Action::Ingest(Ingest { switch: Switch { bucket, .. }, .. }) => Some(bucket.clone()),
            _ => None,
        };
        let done = match self.action {
            Action::Create { bucket } => {
                let say = |is_new| {
                    if is_new { format!("created {bucket}") } else { format!("{bucket} exists") }
                };
                client.create_bucket(&bucket).await.map(|position| say(position.is_some()))
            }
            Action::Open { bucket, mut prefix } => {
                prefix.extend(prefix.is_empty().then(String::new));
                let names = Vec::from_iter(prefix.iter().map(|one| format!("{bucket}/{one}*")));
                let done = format!("anyone may read {}", names.join(" and "));
                client.open_bucket(&bucket, &prefix).await.map(|()| done)
            }
            Action::Close { bucket } => {
                client.close_bucket(&bucket).await.map(|()| format!("{bucket} is private"))
            }
            Action::Expire(expire) => expire.run(&client).await,
            Action::Quota(quota) => quota.run(&client).await,
            Action::Keep(keep) => keep.run(&client).await,
            Action::Versioning { bucket, suspend } => {
                let (state, done) = match suspend {
                    true => (Versioning::Suspended, "keeps no further versions"),
                    false => (Versioning::Enabled, "keeps old versions"),
                };
                client.set_versioning(&bucket, state).await.map(|()| format!("{bucket} {done}"))
            }
            Action::Rewind(rewind) => Ok(rewind.run(&client).await?),
            Action::Wait(wait) => wait.run(&client).await,
            Action::Stream(switch) => switch.run(&client, Mode::Streamed).await,
            Action::Ingest(ingest) => ingest.run(&client).await,
            Action::Modes { bucket } => Ok(modes::show(&client, &bucket).await?),
        };
        let done = done.map_err(write_failed)?;
        if let Some(bucket) = to_spread {
            modes::spread(&self.connect, &bucket).await?;
        }
        Ok(writeln!(io::stdout(), "{done}")?)
    }
}
