//! `put`, `get`, `ls` and `rm`: objects, for those with no S3 client at hand.

use std::fmt;
use std::io::{self, Write};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{Client, Condition, ListOptions, Position, PutOptions, Span};

use super::connect::{Connect, write_failed};
use super::{streams, units};
use crate::progress::{bar, byte_bar};
use crate::terminal::printable;

const DELETES_AT_ONCE: usize = 32;

#[derive(Args)]
pub struct Put {
    /// Where to store it. The bucket is created if need be.
    #[arg(value_name = "BUCKET/KEY")]
    name: Name,
    /// What to store [default: standard input].
    file: Option<PathBuf>,
    /// The media type that readers will be told.
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// Only if the key holds nothing.
    #[arg(long, conflicts_with = "if_match")]
    if_absent: bool,
    /// Only if the key holds the value with this entity tag.
    #[arg(long, value_name = "ETAG")]
    if_match: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Args)]
pub struct Get {
    /// What to fetch.
    #[arg(value_name = "BUCKET/KEY")]
    name: Name,
    /// Where to write it [default: standard output].
    file: Option<PathBuf>,
    /// Only these bytes, as in HTTP: 0-99, 100- or -100.
    #[arg(long, value_parser = parse_span, allow_hyphen_values = true)]
    range: Option<Span>,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Args)]
pub struct Ls {
    /// What to list [default: the buckets].
    #[arg(value_name = "BUCKET[/PREFIX]")]
    name: Option<Name>,
    /// Show only one level, treating `/` as a directory separator.
    #[arg(long, short)]
    directories: bool,
    #[command(flatten)]
    connect: Connect,
}

#[derive(Args)]
pub struct Rm {
    /// What to delete. A bucket must be empty.
    #[arg(value_name = "BUCKET[/KEY]")]
    name: Name,
    /// Delete KEY and every object under KEY/, as in a directory. The bucket stays.
    #[arg(long, short)]
    recursive: bool,
    /// With --recursive: delete every key that starts with KEY, so ch1 covers ch10/ too.
    #[arg(long, requires = "recursive")]
    prefix: bool,
    #[command(flatten)]
    connect: Connect,
}

impl Put {
    pub async fn run(self) -> Result<()> {
        let (bucket, key) = self.name.of_object()?;
        let client = self.connect.client()?;
        let file = streams::file(self.file.as_deref())?;
        let bytes = file.metadata()?.len();
        let condition = match self.if_match {
            Some(etag) => Condition::Matches(etag.trim_matches('"').to_owned()),
            None if self.if_absent => Condition::Absent,
            None => Condition::Always,
        };
        ensure_bucket(&client, bucket).await?;
        let options = PutOptions { condition, content_type: self.content_type };
        let bar = byte_bar("Sending", bytes);
        let sending = bar.clone();
        let written = client.put_file(bucket, key, file, options, move |more| sending.inc(more));
        let written = written.await.map_err(write_failed)?;
        bar.finish_and_clear();
        let name = &self.name;
        let place = at(written.position);
        let size = units::bytes(bytes);
        Ok(writeln!(io::stdout(), "stored {name}{place} ({size}, etag {})", written.etag)?)
    }
}

async fn ensure_bucket(client: &Client, bucket: &str) -> Result<()> {
    if client.has_bucket(bucket).await? {
        return Ok(());
    }
    match client.create_bucket(bucket).await {
        Ok(_) => eprintln!("created the bucket {bucket}"),
        Err(error) if error.has_code("BucketAlreadyOwnedByYou") => {}
        Err(error) => return Err(error).context("cannot create the bucket"),
    }
    Ok(())
}

impl Get {
    pub async fn run(self) -> Result<()> {
        let (bucket, key) = self.name.of_object()?;
        let reader = self.connect.client()?.reader(bucket, key, self.range).await?;
        let reader = reader.with_context(|| format!("{} does not exist", self.name))?;
        let info = reader.info().clone();
        let span = self.range.and_then(|span| span.within(info.size).ok());
        let bytes = span.map_or(info.size, |range| range.end - range.start);
        streams::save(reader, bytes, self.file.as_deref()).await?;
        if streams::named(self.file.as_deref()).is_some() {
            let size = units::bytes(info.size);
            let place = at(info.position);
            let part = if self.range.is_some() { "part of " } else { "" };
            eprintln!("fetched {part}{} ({size}, written{place})", self.name);
        }
        Ok(())
    }
}

impl Ls {
    pub async fn run(self) -> Result<()> {
        let client = self.connect.client()?;
        let mut out = io::stdout();
        let Some(Name { bucket, key: prefix, .. }) = self.name else {
            return Ok(client
                .buckets()
                .await?
                .iter()
                .try_for_each(|name| writeln!(out, "{name}"))?);
        };
        let delimiter = self.directories.then(|| "/".to_owned());
        let mut options = ListOptions { prefix, delimiter, ..ListOptions::default() };
        loop {
            let listing = client.list(&bucket, &options).await?;
            for prefix in listing.prefixes {
                writeln!(out, "{:30}  {}", "", printable(&prefix))?;
            }
            for object in listing.objects {
                let time = object.last_modified.replace('T', " ");
                let (size, key) = (units::bytes(object.size), printable(&object.key));
                writeln!(out, "{time:19.19}  {size:>9}  {key}")?;
            }
            options.page = listing.next;
            if options.page.is_none() {
                return Ok(());
            }
        }
    }
}

impl Rm {
    pub async fn run(self) -> Result<()> {
        let (client, Name { bucket, key, has_slash }) = (self.connect.client()?, &self.name);
        if self.recursive {
            let count = self.delete_tree(&client).await?;
            return Ok(writeln!(io::stdout(), "deleted {count} objects from {}", self.name)?);
        }
        let deleted = match key.is_empty() {
            true if *has_slash => {
                bail!("{}/ has no key; to delete the bucket, leave out the slash", self.name)
            }
            true => client.delete_bucket(bucket).await,
            false => client.delete(bucket, key).await,
        };
        Ok(writeln!(io::stdout(), "deleted {}{}", self.name, at(deleted.map_err(write_failed)?))?)
    }

    async fn delete_tree(&self, client: &Client) -> Result<u64> {
        let Name { bucket, key, .. } = &self.name;
        if self.prefix || key.is_empty() || key.ends_with('/') {
            return delete_all(client, bucket, key).await;
        }
        let options = ListOptions { prefix: key.clone(), limit: Some(1), ..ListOptions::default() };
        let first = client.list(bucket, &options).await?.objects.pop();
        let count = delete_all(client, bucket, &format!("{key}/")).await?;
        match first {
            Some(first) if first.key == *key => {
                client.delete(bucket, key).await.map_err(write_failed)?;
                Ok(count + 1)
            }
            Some(first) if count == 0 => bail!(
                "{} is neither an object nor a directory; to delete the keys that only start like it, \
                 such as {}, add --prefix",
                self.name,
                printable(&first.key)
            ),
            _ => Ok(count),
        }
    }
}

/// Deletes every object under a prefix. It lists a page at a time to bound its memory, so the
/// progress bar's total grows as it goes.
async fn delete_all(client: &Client, bucket: &str, prefix: &str) -> Result<u64> {
    let bar = bar("{pos} of {len}{msg} objects", 0).with_prefix("Deleting");
    let mut options = ListOptions { prefix: prefix.into(), ..ListOptions::default() };
    loop {
        let listing = client.list(bucket, &options).await?;
        bar.inc_length(listing.objects.len() as u64);
        bar.set_message(if listing.next.is_some() { " or more" } else { "" });
        let deletes =
            stream::iter(&listing.objects).map(|object| client.delete(bucket, &object.key));
        let deletes = deletes.buffer_unordered(DELETES_AT_ONCE).map_ok(|_| bar.inc(1));
        deletes.try_collect::<()>().await.map_err(write_failed)?;
        options.page = listing.next;
        if options.page.is_none() {
            return Ok(bar.position());
        }
    }
}

fn at(position: Option<Position>) -> String {
    position.map(|position| format!(" at position {position}")).unwrap_or_default()
}

/// `bucket/key` or `s3://bucket/key`. The key may be empty.
#[derive(Clone)]
struct Name {
    bucket: String,
    key: String,
    /// Whether a key was meant to follow, as in `bucket/$unset`.
    has_slash: bool,
}

impl Name {
    fn of_object(&self) -> Result<(&str, &str)> {
        if self.key.is_empty() {
            bail!("expected BUCKET/KEY, but {self} has no key");
        }
        Ok((&self.bucket, &self.key))
    }
}

impl FromStr for Name {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Name, Self::Err> {
        let text = text.strip_prefix("s3://").unwrap_or(text);
        match text.split_once('/').unwrap_or((text, "")) {
            ("", _) => Err("the bucket's name is missing"),
            (bucket, key) => {
                Ok(Name { bucket: bucket.into(), key: key.into(), has_slash: text.contains('/') })
            }
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let separator = if self.key.is_empty() { "" } else { "/" };
        write!(f, "{}{separator}{}", printable(&self.bucket), printable(&self.key))
    }
}

fn parse_span(text: &str) -> Result<Span> {
    let span = match text.split_once('-').context("expected FIRST-LAST, FIRST- or -LENGTH")? {
        ("", length) => Span::Suffix { length: length.parse()? },
        (first, "") => Span::From { first: first.parse()?, last: None },
        (first, last) => Span::From { first: first.parse()?, last: Some(last.parse()?) },
    };
    if matches!(span, Span::From { first, last: Some(last) } if last < first) {
        bail!("the range ends before it begins");
    }
    Ok(span)
}
