//! `put`, `get` and `ls`: objects, for those with no S3 client at hand.

use std::fmt;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use shardwright_client::{
    Client, Condition, ListOptions, Position, PutOptions, Span, VersionsOptions,
};

use super::connect::{Connect, write_failed};
use super::interruption::Interruption;
use super::streams;
use super::trees::Tree;
use crate::progress::byte_bar;
use crate::terminal::printable;
use crate::units;

#[derive(Args)]
pub struct Put {
    /// Where to store it. The bucket is created if need be.
    #[arg(value_name = "BUCKET/KEY")]
    name: Name,
    /// What to store [default: standard input]. A directory's files go under KEY/, which may be empty.
    file: Option<PathBuf>,
    /// Insist that FILE is a directory.
    #[arg(long, short, requires = "file")]
    recursive: bool,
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
    /// Fetch every object under KEY/ into the directory FILE. A name that ends with a slash does so
    /// too, unless it has bytes of its own.
    #[arg(long, short, requires = "file", conflicts_with_all = ["range", "version_id"])]
    recursive: bool,
    /// Only these bytes, as in HTTP: 0-99, 100- or -100.
    #[arg(long, value_parser = parse_span, allow_hyphen_values = true)]
    range: Option<Span>,
    /// This version, as `ls --versions` names it.
    #[arg(long, value_name = "ID")]
    version_id: Option<String>,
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
    /// Show every version and delete marker, newest first, with its id.
    #[arg(long, requires = "name")]
    versions: bool,
    #[command(flatten)]
    connect: Connect,
}

impl Put {
    pub async fn run(self) -> Result<()> {
        let dir = streams::named(self.file.as_deref()).filter(|path| path.is_dir());
        ensure!(dir.is_some() || !self.recursive, "--recursive needs a directory");
        ensure!(dir.is_none() || self.if_match.is_none(), "--if-match is for one file");
        let condition = match self.if_match {
            Some(etag) => Condition::Matches(etag.trim_matches('"').to_owned()),
            None if self.if_absent => Condition::Absent,
            None => Condition::Always,
        };
        let options = PutOptions { condition, content_type: self.content_type };
        if let Some(dir) = dir {
            let (client, Name { bucket, key, .. }) = (self.connect.client()?, &self.name);
            ensure_bucket(&client, bucket).await?;
            return Tree::new(&client, bucket, key).put(dir, options).await;
        }
        let (bucket, key) = self.name.of_object()?;
        let client = self.connect.client()?;
        let file = streams::file(self.file.as_deref())?;
        let bytes = file.metadata()?.len();
        ensure_bucket(&client, bucket).await?;
        let bar = byte_bar("Sending", bytes);
        let sending = bar.clone();
        let (on_sent, mut interruption) = (move |more| sending.inc(more), Interruption::catch()?);
        let written =
            client.put_file_until(bucket, key, file, options, on_sent, interruption.wait());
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
        if let Some(dir) = self.directory().await? {
            let (client, Name { bucket, key, .. }) = (self.connect.client()?, &self.name);
            return Tree::new(&client, bucket, key).get(dir).await;
        }
        let (bucket, key) = self.name.of_object()?;
        let id = self.version_id.as_deref();
        let reader = self.connect.client()?.version_reader(bucket, key, id, self.range).await?;
        let lack = if id.is_some() { "has no such version" } else { "does not exist" };
        let reader = reader.with_context(|| format!("{} {lack}", self.name))?;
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

    /// Where the objects go, if it is for a whole prefix. `BUCKET/$unset` is not.
    async fn directory(&self) -> Result<Option<&Path>> {
        let (file, Name { bucket, key, .. }) = (streams::named(self.file.as_deref()), &self.name);
        if self.recursive {
            return file.map(Some).context("--recursive needs a directory");
        }
        let is_whole = self.range.is_none() && self.version_id.is_none();
        let Some(file) = file.filter(|_| is_whole && key.ends_with('/')) else { return Ok(None) };
        let is_tree = file.is_dir()
            || self.connect.client()?.head(bucket, key).await?.is_none_or(|it| it.size == 0);
        Ok(is_tree.then_some(file))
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
        if self.versions {
            let options = VersionsOptions { prefix, delimiter, ..VersionsOptions::default() };
            return list_versions(&client, &bucket, options).await;
        }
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

async fn list_versions(client: &Client, bucket: &str, mut options: VersionsOptions) -> Result<()> {
    let mut out = io::stdout();
    loop {
        let listing = client.list_versions(bucket, &options).await?;
        for prefix in listing.prefixes {
            writeln!(out, "{:59}  {}", "", printable(&prefix))?;
        }
        for version in listing.versions {
            let time = version.last_modified.replace('T', " ");
            let size =
                if version.is_marker { "deleted".into() } else { units::bytes(version.size) };
            let latest = if version.is_latest { "latest" } else { "" };
            let (id, key) = (printable(&version.version_id), printable(&version.key));
            writeln!(out, "{time:19.19}  {size:>9}  {latest:6}  {id:19}  {key}")?;
        }
        options.after = listing.next;
        if options.after.is_none() {
            return Ok(());
        }
    }
}

pub fn at(position: Option<Position>) -> String {
    position.map(|position| format!(" at position {position}")).unwrap_or_default()
}

/// `bucket/key` or `s3://bucket/key`. The key may be empty.
#[derive(Clone)]
pub struct Name {
    pub bucket: String,
    pub key: String,
    /// Whether a key was meant to follow, as in `bucket/$unset`.
    pub has_slash: bool,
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
