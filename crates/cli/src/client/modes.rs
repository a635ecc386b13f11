//! `bucket stream`, `bucket ingest`, `bucket wait` and `bucket modes`.

use std::time::Duration;

use clap::{ArgGroup, Args};
use futures::{StreamExt, stream};
use shardwright_api::{BucketConfig, OWN_DIRECTORIES};
use shardwright_client::{Client, Error, Mode, Modes, Result};

use super::connect::Connect;
use super::expiry::check_prefix;
use crate::terminal::printable;

const SERVERS_AT_ONCE: usize = 256;
const SPREAD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Switch {
    /// The bucket's name.
    pub bucket: String,
    /// What the keys start with, such as live/. An empty one means all keys.
    #[arg(value_parser = parse_prefix)]
    prefix: String,
    /// Undo this command for exactly this prefix.
    #[arg(long)]
    off: bool,
}

#[derive(Args)]
#[command(group(ArgGroup::new("how").args(["redundant", "off"]).required(true)))]
pub struct Ingest {
    /// This is refused: each encoder needs a directory of its own, and `shardwright join` joins those.
    #[arg(long, hide = true)]
    redundant: bool,
    #[command(flatten)]
    pub switch: Switch,
}

#[derive(Args)]
pub struct Wait {
    /// The bucket's name.
    pub bucket: String,
    /// The longest wait, such as 5s. 0s turns waiting off, and `default` removes the setting.
    #[arg(value_name = "TIME", value_parser = parse_wait)]
    wait: Mode,
    /// Only for the keys that start with this. The longest prefix counts [default: all keys]
    #[arg(long, value_parser = parse_prefix)]
    prefix: Option<String>,
}

impl Switch {
    /// Returns what to tell the user.
    pub async fn run(&self, client: &Client, mode: fn(bool) -> Mode) -> Result<String> {
        let Switch { bucket, prefix, off } = self;
        client.set_mode(bucket, prefix, mode(!off)).await?;
        if *off {
            let modes = client.modes(bucket).await?;
            let overlaps = |other: &str| prefix.starts_with(other) || other.starts_with(prefix);
            if let Some(other) = each(&modes).find(|it| it.1 == mode(true) && overlaps(it.0)) {
                return Err(Error::Invalid(format!(
                    "that prefix has no such setting now, but {}: turn that off too",
                    describe(bucket, other)
                )));
            }
        }
        Ok(describe(bucket, (prefix, mode(!off))))
    }
}

impl Ingest {
    /// Returns what to tell the user. A server of the previous release would obey `--redundant`, so it is
    /// refused here too.
    pub async fn run(&self, client: &Client) -> Result<String> {
        match self.redundant {
            true => Err(Error::Invalid(format!("no prefix can be redundant: {OWN_DIRECTORIES}"))),
            false => self.switch.run(client, Mode::Redundant).await,
        }
    }
}

impl Wait {
    /// Returns what to tell the user.
    pub async fn run(&self, client: &Client) -> Result<String> {
        let Wait { bucket, wait, prefix } = self;
        let done = if let Some(prefix) = prefix {
            client.set_mode(bucket, prefix, *wait).await?;
            describe(bucket, (prefix, *wait))
        } else {
            let wait_s = if let Mode::Wait(Some(wait_s)) = *wait { wait_s } else { 0 };
            client.set_wait(bucket, wait_s).await?;
            describe_wait(bucket, wait_s)
        };
        let mut waits = client.modes(bucket).await?.waits;
        waits.retain(|other, _| {
            prefix.as_ref().is_none_or(|it| other.starts_with(it) && other != it)
        });
        let but = |(other, &wait_s): (&String, _)| {
            format!("\nbut {}", describe(bucket, (other, Mode::Wait(Some(wait_s)))))
        };
        Ok(done + &String::from_iter(waits.iter().map(but)))
    }
}

/// Has each server read a bucket's configuration, so that the very next request meets it wherever it goes.
/// One that does not answer hears of it by itself.
pub async fn spread(connect: &Connect, bucket: &str) -> anyhow::Result<()> {
    let (endpoints, config) = connect.resolve()?;
    let config = config.with_timeout(SPREAD_TIMEOUT);
    let ask = async |endpoint: &String| Client::single(endpoint, &config)?.modes(bucket).await;
    stream::iter(&endpoints).map(ask).buffer_unordered(SERVERS_AT_ONCE).count().await;
    Ok(())
}

/// A line for the bucket's wait, and one for each mode of each prefix.
pub async fn show(client: &Client, bucket: &str) -> Result<String> {
    let mut lines = vec![describe_wait(bucket, client.wait(bucket).await?)];
    lines.extend(each(&client.modes(bucket).await?).map(|mode| describe(bucket, mode)));
    Ok(lines.join("\n"))
}

fn each(Modes { streamed, redundant, waits }: &Modes) -> impl Iterator<Item = (&str, Mode)> {
    (waits.iter().map(|(prefix, &wait_s)| (&**prefix, Mode::Wait(Some(wait_s)))))
        .chain(streamed.iter().map(|prefix| (&**prefix, Mode::Streamed(true))))
        .chain(redundant.iter().map(|prefix| (&**prefix, Mode::Redundant(true))))
}

fn describe(bucket: &str, (prefix, mode): (&str, Mode)) -> String {
    let keys = format!("{bucket}/{}*", printable(prefix));
    match mode {
        Mode::Streamed(true) => format!("{keys} can be read while it is written"),
        Mode::Streamed(false) => format!("{keys} can be read only once it is written"),
        Mode::Redundant(true) => format!("{keys} is redundant, and takes no token's write"),
        Mode::Redundant(false) => format!("each write to {keys} replaces the last"),
        Mode::Wait(Some(wait_s)) => describe_wait(&keys, wait_s),
        Mode::Wait(None) => format!("reads of {keys} have no wait of their own"),
    }
}

fn describe_wait(keys: &str, wait_s: u32) -> String {
    match wait_s {
        0 => format!("reads of {keys} wait only if they ask to"),
        _ => format!("reads of {keys} wait for up to {wait_s} s"),
    }
}

fn parse_prefix(text: &str) -> Result<String, &'static str> {
    check_prefix(text).map(|()| text.into())
}

fn parse_wait(text: &str) -> Result<Mode, String> {
    let most = BucketConfig::MAX_WAIT_S;
    let seconds = text.strip_suffix('s').unwrap_or(text).parse().ok();
    match seconds.filter(|&seconds| seconds <= most) {
        None if text != "default" => Err(format!("a wait is from 0s to {most}s")),
        wait_s => Ok(Mode::Wait(wait_s)),
    }
}
