//! `notify`: posting S3's events to webhooks.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use shardwright_client::Trust;
use shardwright_notify::{Options, Target};

use super::following::Following;

/// The state's key needs room for a suffix.
const MOST_KEY_BYTES: usize = 1000;

#[derive(Args)]
pub struct Notify {
    /// Post the events of the queue arn:shardwright:sqs:::NAME to this URL. A user and a password in it are sent
    /// as Basic authentication.
    #[arg(value_name = "NAME=URL", required = true)]
    // clap would quote a value that it cannot parse, with its password.
    targets: Vec<String>,
    /// The object that says how far each queue has got. Copies of this command that name the same one take turns.
    #[arg(long, value_name = "BUCKET/KEY", value_parser = parse_state)]
    state: (String, String),
    /// The most events in one request. Give 1 for a receiver that reads only the first of its Records.
    #[arg(long, value_name = "N", default_value_t = 100, value_parser = value_parser!(u16).range(1..=1000))]
    batch: u16,
    /// The most requests at once to each receiver.
    #[arg(long, value_name = "N", default_value_t = 16, value_parser = value_parser!(u16).range(1..=1000))]
    connections: u16,
    /// If the log has lost lines that were not read, announce every object that the rules select, and go on.
    /// Deletes in that gap are missed, so without this the queue stops.
    #[arg(long)]
    from_listing: bool,
    /// Trust only the CAs in this PEM file for the receivers [default: the system's]
    #[arg(long, value_name = "FILE")]
    receiver_ca: Option<PathBuf>,
    #[command(flatten)]
    following: Following,
}

impl Notify {
    pub fn run(self) -> Result<()> {
        let parse = |(text, number): (&String, usize)| {
            text.parse::<Target>().with_context(|| format!("NAME=URL number {number} is not valid"))
        };
        let targets = self.targets.iter().zip(1..).map(parse).collect::<Result<_>>()?;
        let trust = self.receiver_ca.map(Trust::only);
        trust.as_ref().map(Trust::connector).transpose()?;
        let options = Options {
            targets,
            bucket: self.state.0,
            key: self.state.1,
            batch: self.batch.into(),
            connections: self.connections.into(),
            from_listing: self.from_listing,
            trust: trust.unwrap_or_default(),
        };
        self.following.run(
            |endpoints, config| shardwright_notify::Notify::new(options, endpoints, config),
            shardwright_notify::Notify::metrics,
            async |notify, signals| notify.run(signals.next()).await,
        )
    }
}

fn parse_state(text: &str) -> Result<(String, String)> {
    let words = text.strip_prefix("s3://").unwrap_or(text).split_once('/');
    let words = words.filter(|it| !it.0.is_empty() && (1..=MOST_KEY_BYTES).contains(&it.1.len()));
    let (bucket, key) =
        words.context("it must be like operations/notify.json, with a key of up to 1,000 bytes")?;
    Ok((bucket.into(), key.into()))
}
