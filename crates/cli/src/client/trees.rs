//! `put` and `get` of a directory. A file that cannot be copied is named, and the others go on.

use std::cell::Cell;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use indicatif::ProgressBar;
use shardwright_client::{Client, ListOptions, Listed, PutOptions};
use walkdir::{DirEntry, WalkDir};

use super::connect::write_failed;
use super::interruption::Interruption;
use super::streams;
use crate::progress::bar;
use crate::terminal::printable;
use crate::units;

const FILES_AT_ONCE: usize = 32;
/// After so many failures in a row, the cause is not in the files.
const MAX_FAILURES_IN_A_ROW: u64 = 64;

/// A bucket, and a prefix that is empty or ends with a slash.
pub struct Tree<'a> {
    client: &'a Client,
    bucket: &'a str,
    prefix: String,
    bar: ProgressBar,
    bytes: Cell<u64>,
    failures: Cell<u64>,
    failures_in_a_row: Cell<u64>,
}

impl<'a> Tree<'a> {
    pub fn new(client: &'a Client, bucket: &'a str, key: &str) -> Tree<'a> {
        let slash = if key.is_empty() || key.ends_with('/') { "" } else { "/" };
        let (bytes, failures, failures_in_a_row) = Default::default();
        let (prefix, bar) = (format!("{key}{slash}"), bar("{pos} of {len} files", 0));
        Tree { client, bucket, prefix, bar, bytes, failures, failures_in_a_row }
    }

    /// Stores every file below a directory. Symbolic links are followed.
    pub async fn put(&self, dir: &Path, options: PutOptions) -> Result<()> {
        let mut interruption = Interruption::catch()?;
        let stop = interruption.wait().shared();
        let send = async |entry: walkdir::Result<DirEntry>| {
            let entry = entry?;
            let path = entry.path();
            let send = async {
                ensure!(entry.file_type().is_file(), "it is not a regular file");
                let name = path.strip_prefix(dir)?.to_str().context("its name is not UTF-8")?;
                let (key, file) = (format!("{}{name}", self.prefix), streams::file(Some(path))?);
                let (bytes, options) = (file.metadata()?.len(), options.clone());
                let put = self.client.put_file_until(
                    self.bucket,
                    &key,
                    file,
                    options,
                    drop,
                    stop.clone(),
                );
                put.await.map(|_| bytes).map_err(write_failed)
            };
            send.await.with_context(|| format!("cannot store {}", path.display()))
        };
        let entries = WalkDir::new(dir).follow_links(true).sort_by_file_name().into_iter();
        let entries =
            entries.filter(|entry| !entry.as_ref().is_ok_and(|it| it.file_type().is_dir()));
        // Those that are under way are left to free their parts.
        let entries = entries.take_while(|_| stop.peek().is_none() && !self.has_given_up());
        let sends = stream::iter(entries).inspect(|_| self.bar.inc_length(1)).map(send);
        sends.buffer_unordered(FILES_AT_ONCE).for_each(async |sent| self.note(sent)).await;
        self.report("stored", "under")
    }

    /// Writes every object to the file of its name. Each replaces that only once it is complete.
    pub async fn get(&self, dir: &Path) -> Result<()> {
        let first = ListOptions { prefix: self.prefix.clone(), ..ListOptions::default() };
        let pages = stream::try_unfold(Some(first), async |options| {
            let Some(options) = options else { return Ok::<_, Error>(None) };
            let page = self.client.list(self.bucket, &options).await?;
            self.bar.inc_length(page.objects.len() as u64);
            let next = page.next.map(|next| ListOptions { page: Some(next), ..options });
            Ok(Some((stream::iter(page.objects).map(Ok::<_, Error>), next)))
        });
        let objects = pages.try_flatten().take_while(|_| future::ready(!self.has_given_up()));
        let fetches = objects.try_for_each_concurrent(FILES_AT_ONCE, async |object| {
            let fetched = self.fetch(&object, dir).await;
            self.note(fetched.with_context(|| format!("cannot fetch {}", object.key)));
            Ok(())
        });
        let mut interruption = Interruption::catch()?;
        tokio::select! {
            biased;
            () = interruption.wait() => bail!("it was interrupted"),
            fetched = fetches => fetched?,
        }
        ensure!(self.bar.length() > Some(0), "there is nothing under {}", self.name());
        self.report("fetched", "from")
    }

    async fn fetch(&self, object: &Listed, dir: &Path) -> Result<u64> {
        let name = object.key.strip_prefix(&self.prefix).context("it is outside the prefix")?;
        // Other programs mark a directory with an empty object.
        if object.size == 0 && object.key.ends_with('/') {
            let path = name.strip_suffix('/').map_or(Ok(dir.into()), |name| below(dir, name))?;
            fs::create_dir_all(path)?;
            return Ok(0);
        }
        let path = below(dir, name)?;
        fs::create_dir_all(path.parent().unwrap_or(dir))?;
        let reader = self.client.version_reader(self.bucket, &object.key, None, None).await?;
        let reader = reader.context("it has been deleted")?;
        let size = reader.info().size;
        streams::replace(reader, &path, &ProgressBar::hidden()).await.map(|()| size)
    }

    fn note(&self, copied: Result<u64>) {
        match copied {
            Ok(bytes) => {
                self.bar.inc(1);
                self.bytes.update(|sum| sum + bytes);
                self.failures_in_a_row.set(0);
            }
            Err(error) => {
                self.bar.suspend(|| eprintln!("{}", printable(&format!("{error:#}"))));
                self.failures.update(|count| count + 1);
                let cause = error.downcast_ref::<shardwright_client::Error>();
                // A failed condition says that the store works.
                if cause.is_some_and(|cause| cause.status() != Some(412)) {
                    self.failures_in_a_row.update(|count| count + 1);
                }
            }
        }
    }

    fn has_given_up(&self) -> bool {
        self.failures_in_a_row.get() >= MAX_FAILURES_IN_A_ROW
    }

    fn name(&self) -> String {
        printable(&format!("{}/{}", self.bucket, self.prefix))
    }

    fn report(&self, done: &str, place: &str) -> Result<()> {
        let (count, size) = (self.bar.position(), units::bytes(self.bytes.get()));
        self.bar.finish_and_clear();
        writeln!(io::stdout(), "{done} {count} files ({size}) {place} {}", self.name())?;
        match self.failures.get() {
            0 => Ok(()),
            count if self.has_given_up() => Err(anyhow!("it gave up after {count} files failed")),
            count => Err(anyhow!("{count} others were not {done}")),
        }
    }
}

/// The path for a name that somebody else may have chosen. No two names get the same.
fn below(dir: &Path, name: &str) -> Result<PathBuf> {
    let is_plain = name.split('/').all(|part| !matches!(part, "" | "." | ".."));
    ensure!(is_plain, "no file below the directory can have its name");
    Ok(dir.join(name))
}
