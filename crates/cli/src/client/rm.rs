//! `shardwright rm`: deleting an object, a version, a bucket, or all that is under a prefix.

use std::io::{self, IsTerminal, Write};

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{Client, ListOptions, Listing, Versioning};

use super::connect::{Connect, write_failed};
use super::objects::{Name, at};
use crate::progress::bar;
use crate::terminal::printable;
use crate::units;

const DELETES_AT_ONCE: usize = 32;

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
                "would delete {count} objects ({bytes}) from {name}"
            )?);
        }
        if !self.yes && io::stdin().is_terminal() {
            self.ask(client).await?;
        }
        let bar = bar("{pos} of {len}{msg} objects", 0).with_prefix("Deleting");
        let delete = async |listing: &Listing| {
            bar.inc_length(listing.objects.len() as u64);
            bar.set_message(if listing.next.is_some() { " or more" } else { "" });
            let deletes =
                stream::iter(&listing.objects).map(|object| client.delete(bucket, &object.key));
            let deletes = deletes.buffer_unordered(DELETES_AT_ONCE).map_ok(|_| bar.inc(1));
            deletes.try_collect::<()>().await.map_err(write_failed)
        };
        self.for_each_page(client, delete).await?;
        bar.finish_and_clear();
        Ok(writeln!(io::stdout(), "deleted {} objects from {name}", bar.position())?)
    }

    /// The number and the size of the objects.
    async fn preview(&self, client: &Client) -> Result<(u64, String)> {
        let (mut count, mut bytes) = (0, 0);
        let bar = (!self.dry_run).then(|| bar("{pos} objects", 0).with_prefix("Counting"));
        let add = async |listing: &Listing| {
            for object in &listing.objects {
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
            Ok(true) => " They stay as old versions.",
            Ok(false) => " This cannot be undone.",
            Err(_) => "",
        };
        // Standard error may lead elsewhere than to the terminal that answers.
        let question = format!("Delete {count} objects ({bytes}) from {}?{fate} [y/N] ", self.name);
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
        mut visit: impl AsyncFnMut(&Listing) -> Result<()>,
    ) -> Result<()> {
        let Name { bucket, key, .. } = &self.name;
        let mut options = ListOptions { prefix: key.clone(), ..ListOptions::default() };
        let mut first = Listing::default();
        if !(self.prefix || key.is_empty() || key.ends_with('/')) {
            first.objects = client
                .list(bucket, &ListOptions { limit: Some(1), ..options.clone() })
                .await?
                .objects;
            options.prefix.push('/');
        }
        let mut other = first.objects.pop_if(|first| first.key != *key);
        loop {
            let listing = client.list(bucket, &options).await?;
            if let Some(other) = other.take().filter(|_| listing.objects.is_empty()) {
                bail!(
                    "{} is neither an object nor a directory; to delete the keys that only start like it, \
                     such as {}, add --prefix",
                    self.name,
                    printable(&other.key)
                );
            }
            visit(&listing).await?;
            options.page = listing.next;
            if options.page.is_none() {
                return visit(&first).await;
            }
        }
    }
}
