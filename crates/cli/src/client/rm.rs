//! `shardwright rm`: deleting an object, a version, a bucket, or all that is under a prefix.

use std::collections::BTreeSet;
use std::io::{self, IsTerminal, Write};

use anyhow::{Result, bail, ensure};
use clap::Args;
use indicatif::ProgressBar;
use shardwright_client::{
    Client, ListOptions, Listed, ListedVersion, Listing, Undeleted, VersionListing, Versioning,
    VersionsOptions,
};

use super::connect::{Connect, write_failed};
use super::objects::{Name, at};
use crate::progress::bar;
use crate::terminal::printable;
use crate::units;

/// The limit of DeleteObjects.
const MOST_AT_ONCE: usize = 1000;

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
    /// With --recursive: remove every version and delete marker for good, as a bucket needs before it
    /// can be deleted.
    #[arg(long, requires = "recursive")]
    versions: bool,
    /// With --recursive: only list what would be deleted.
    #[arg(long, requires = "recursive")]
    dry_run: bool,
    /// Do not ask first, as --recursive does on a terminal.
    #[arg(long, short)]
    yes: bool,
    /// Remove this version or delete marker for good. `ls --versions` shows the ids.
    #[arg(long, value_name = "ID", conflicts_with_all = ["recursive", "prefix", "dry_run"])]
    version_id: Option<String>,
    #[command(flatten)]
    connect: Connect,
}

impl Rm {
    pub async fn run(self) -> Result<()> {
        let (client, Name { bucket, key, has_slash }) = (self.connect.client()?, &self.name);
        if self.recursive {
            return self.delete_tree(&client).await;
        }
        let deleted = match (key.is_empty(), &self.version_id) {
            (true, Some(_)) => bail!("{} has no key, and so no versions", self.name),
            (true, _) if *has_slash => {
                bail!("{}/ has no key; to delete the bucket, leave out the slash", self.name)
            }
            (true, _) => client.delete_bucket(bucket).await,
            (false, Some(id)) => match client.delete_version(bucket, key, id, false).await {
                Ok(None) => bail!("{} has no such version", self.name),
                deleted => deleted,
            },
            (false, None) => client.delete(bucket, key).await,
        };
        let version = self.version_id.map(|id| format!("version {id} of ")).unwrap_or_default();
        let place = at(deleted.map_err(write_failed)?);
        Ok(writeln!(io::stdout(), "deleted {version}{}{place}", self.name)?)
    }

    async fn delete_tree(&self, client: &Client) -> Result<()> {
        let (name, bucket) = (&self.name, &self.name.bucket);
        if self.dry_run {
            let (count, bytes) = self.preview(client).await?;
            return Ok(writeln!(
                io::stdout(),
                "would delete {count} {} ({bytes}) from {name}",
                self.things()
            )?);
        }
        if !self.yes && io::stdin().is_terminal() {
            self.ask(client).await?;
        }
        let bar = bar("{pos} {msg}", 0).with_prefix("Deleting").with_message(self.things());
        let (newest, stuck) = Default::default();
        let mut sweep =
            Sweep { client, bucket, bar, newest, stuck, refused: 0, most_at_once: MOST_AT_ONCE };
        self.for_each_page(client, async |page| sweep.take(page, true).await).await?;
        sweep.take(&[], false).await?;
        let Sweep { bar, refused, .. } = sweep;
        let (count, things) = (bar.position(), self.things());
        bar.finish_and_clear();
        writeln!(io::stdout(), "deleted {count} {things} from {name}")?;
        ensure!(refused == 0, "{refused} others could not be deleted");
        Ok(())
    }

    fn things(&self) -> &'static str {
        if self.versions { "versions" } else { "objects" }
    }

    /// The number and the size of the objects.
    async fn preview(&self, client: &Client) -> Result<(u64, String)> {
        let (mut count, mut bytes) = (0, 0);
        let bar = (!self.dry_run).then(|| bar("{pos} objects", 0).with_prefix("Counting"));
        let add = async |page: &[Entry]| {
            for object in page {
                (count, bytes) = (count + 1, bytes + object.size);
                match &bar {
                    Some(bar) => bar.inc(1),
                    None => {
                        writeln!(io::stdout(), "{}/{}", self.name.bucket, printable(&object.key))?
                    }
                }
            }
            Ok(())
        };
        self.for_each_page(client, add).await?;
        Ok((count, units::bytes(bytes)))
    }

    async fn ask(&self, client: &Client) -> Result<()> {
        let (count @ 1.., bytes) = self.preview(client).await? else { return Ok(()) };
        let fate = match client.versioning(&self.name.bucket).await.map(Versioning::is_enabled) {
            Ok(true) if !self.versions => " They stay as old versions.",
            Ok(_) => " This cannot be undone.",
            Err(_) => "",
        };
        // Standard error may lead elsewhere than to the terminal that answers.
        let question =
            format!("Delete {count} {} ({bytes}) from {}?{fate} [y/N] ", self.things(), self.name);
        if rustix::io::write(io::stdin(), question.as_bytes()).is_err() {
            eprint!("{question}");
        }
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(["y", "yes"].contains(&&*answer.trim().to_lowercase()), "nothing was deleted");
        Ok(())
    }

    /// Lists the objects a page at a time, to bound its memory.
    async fn for_each_page(
        &self,
        client: &Client,
        mut visit: impl AsyncFnMut(&[Entry]) -> Result<()>,
    ) -> Result<()> {
        let key = &self.name.key;
        let is_directory = !(self.prefix || key.is_empty() || key.ends_with('/'));
        let prefix = if is_directory { format!("{key}/") } else { key.clone() };
        let (mut page, mut next) = self.page(client, &prefix, None, None).await?;
        let first = match is_directory {
            true => self.page(client, key, None, Some(1)).await?.0.pop(),
            false => None,
        };
        if let Some(other) = first.as_ref().filter(|first| first.key != *key && page.is_empty()) {
            bail!(
                "{} is neither an object nor a directory; to delete the keys that only start like it, \
                 such as {}, add --prefix",
                self.name,
                printable(&other.key)
            );
        }
        // A page is listed before the version that it starts after is deleted.
        while next.is_some() {
            let following = self.page(client, &prefix, next, None).await?;
            visit(&page).await?;
            (page, next) = following;
        }
        visit(&page).await?;
        if first.is_none_or(|first| first.key != *key) {
            return Ok(());
        }
        (page, next) = self.page(client, key, None, None).await?;
        loop {
            let is_last = next.is_none() || page.last().is_none_or(|last| last.key != *key);
            let following =
                if is_last { None } else { Some(self.page(client, key, next, None).await?) };
            page.retain(|entry| entry.key == *key);
            visit(&page).await?;
            let Some(following) = following else { return Ok(()) };
            (page, next) = following;
        }
    }

    async fn page(
        &self,
        client: &Client,
        prefix: &str,
        after: Option<Place>,
        limit: Option<usize>,
    ) -> Result<(Vec<Entry>, Option<Place>)> {
        let (bucket, prefix) = (&self.name.bucket, prefix.to_owned());
        if self.versions {
            let options = VersionsOptions { prefix, after, limit, ..VersionsOptions::default() };
            let VersionListing { versions, next, .. } =
                client.list_versions(bucket, &options).await?;
            let entry = |it: ListedVersion| Entry {
                key: it.key,
                version_id: Some(it.version_id),
                size: it.size,
            };
            return Ok((versions.into_iter().map(entry).collect(), next));
        }
        let page = after.map(|(token, _)| token);
        let options = ListOptions { prefix, page, limit, ..ListOptions::default() };
        let Listing { objects, next, .. } = client.list(bucket, &options).await?;
        let entry = |it: Listed| Entry { key: it.key, version_id: None, size: it.size };
        Ok((objects.into_iter().map(entry).collect(), next.map(|token| (token, None))))
    }
}

/// Deletes what a listing gives. A key's newest version goes last, and only if all its others have gone.
/// An older one would otherwise be served again, for good if that is locked.
struct Sweep<'a> {
    client: &'a Client,
    bucket: &'a str,
    bar: ProgressBar,
    /// The newest version of a key whose others may go on in the next page.
    newest: Option<Entry>,
    /// The keys that keep an older version, among those whose newest has not had its turn.
    stuck: BTreeSet<String>,
    refused: usize,
    most_at_once: usize,
}

impl Sweep<'_> {
    async fn take(&mut self, page: &[Entry], may_go_on: bool) -> Result<()> {
        self.bar.inc_length(page.len() as u64);
        let (mut newest, mut older) = (Vec::from_iter(self.newest.take()), Vec::new());
        for entry in page.iter().cloned() {
            match newest.last() {
                Some(last) if last.key == entry.key => older.push(entry),
                _ => newest.push(entry),
            }
        }
        self.newest = newest.pop_if(|last| may_go_on && last.version_id.is_some());
        let stuck = self.delete(&older).await?;
        self.stuck.extend(stuck);
        let (kept, due): (Vec<_>, _) =
            newest.into_iter().partition(|it| self.stuck.remove(&it.key));
        for Entry { key, .. } in kept {
            self.refuse(&key, "its newest version stays, or an older one would be served again");
        }
        self.delete(&due).await.map(drop)
    }

    /// Returns the keys of those that stay.
    async fn delete(&mut self, entries: &[Entry]) -> Result<Vec<String>> {
        let names = Vec::from_iter(entries.iter().map(|it| (&*it.key, it.version_id.as_deref())));
        let mut stuck = Vec::new();
        let mut rest = &names[..];
        while !rest.is_empty() {
            let (names, later) = rest.split_at(self.most_at_once.min(rest.len()));
            let undeleted = match self.client.delete_many(self.bucket, names).await {
                // Voters that are full take only so many deletes as their reserve can record.
                Err(error) if error.status() == Some(507) && names.len() > 1 => {
                    self.most_at_once = names.len() / 2;
                    continue;
                }
                undeleted => undeleted.map_err(write_failed)?,
            };
            rest = later;
            self.bar.inc(names.len().saturating_sub(undeleted.len()) as u64);
            for Undeleted { key, message } in undeleted {
                self.refuse(&key, &message);
                stuck.push(key);
            }
        }
        Ok(stuck)
    }

    fn refuse(&mut self, key: &str, why: &str) {
        self.refused += 1;
        self.bar.suspend(|| eprintln!("{}", printable(&format!("{}/{key}: {why}", self.bucket))));
    }
}

/// An object, or one of its versions.
#[derive(Clone)]
struct Entry {
    key: String,
    version_id: Option<String>,
    size: u64,
}

/// Where a listing goes on: a continuation token, or a key and a version's id.
type Place = (String, Option<String>);
