//! `shardwright bucket`: the settings that live video needs, without writing XML or a policy.

use std::io::{self, Write};

use anyhow::Result;
use clap::Subcommand;
use shardwright_api::BucketConfig;

use super::connect::{Connected, write_failed};
use super::expiry::{Expire, Keep};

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
        #[arg(long)]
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
    /// Make reads of a missing or unchanged object wait for a put, before they get 404 or 304.
    Wait {
        /// The bucket's name.
        bucket: String,
        /// The longest wait, such as 5s. 0s turns waiting off.
        #[arg(value_name = "TIME", value_parser = parse_wait)]
        wait_s: u32,
    },
}

impl Bucket {
    pub async fn run(self) -> Result<()> {
        let client = self.connect.client()?;
        let (outcome, done) = match self.action {
            Action::Create { bucket } => {
                (client.create_bucket(&bucket).await.map(drop), format!("created {bucket}"))
            }
            Action::Open { bucket, mut prefix } => {
                prefix.extend(prefix.is_empty().then(String::new));
                let names = Vec::from_iter(prefix.iter().map(|one| format!("{bucket}/{one}*")));
                let done = format!("anyone may read {}", names.join(" and "));
                (client.open_bucket(&bucket, &prefix).await, done)
            }
            Action::Close { bucket } => {
                (client.close_bucket(&bucket).await, format!("{bucket} is private"))
            }
            Action::Expire(expire) => (Ok(()), expire.run(&client).await.map_err(write_failed)?),
            Action::Keep(keep) => (Ok(()), keep.run(&client).await.map_err(write_failed)?),
            Action::Wait { bucket, wait_s } => {
                let done = match wait_s {
                    0 => format!("reads of {bucket} wait only if they ask to"),
                    _ => format!("reads of {bucket} wait for up to {wait_s} s"),
                };
                (client.set_wait(&bucket, wait_s).await, done)
            }
        };
        outcome.map_err(write_failed)?;
        Ok(writeln!(io::stdout(), "{done}")?)
    }
}

fn parse_wait(text: &str) -> Result<u32, String> {
    let most = BucketConfig::MAX_WAIT_S;
    let seconds = text.strip_suffix('s').unwrap_or(text).parse().ok();
    seconds.filter(|&seconds| seconds <= most).ok_or(format!("a wait is from 0s to {most}s"))
}
