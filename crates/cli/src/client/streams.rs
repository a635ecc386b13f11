//! Where values come from and go to: files, or standard input and output (written `-`).

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, anyhow, bail};
use indicatif::ProgressBar;
use shardwright_client::{Payload, Reader};

use super::interruption::Interruption;
use crate::progress::byte_bar;

/// As many as Linux follows.
const MAX_LINKS: usize = 40;
const STDOUT: &str = "standard output";

/// The contents of a file or of standard input, however large.
pub fn payload(path: Option<&Path>) -> Result<Payload> {
    Ok(Payload::file(file(path)?)?)
}

/// Opens a file or standard input as a seekable file. A pipe is first copied to a temporary file.
pub fn file(path: Option<&Path>) -> Result<File> {
    let Some(path) = named(path) else { return Ok(spool(io::stdin())?) };
    let open = || {
        let file = File::open(path)?;
        if has_true_size(&file)? { Ok(file) } else { spool(file) }
    };
    open().with_context(|| format!("cannot read {}", path.display()))
}

/// Whether this is a regular file that ends where its size says. Those of `/proc` and `/sys` do not.
fn has_true_size(file: &File) -> io::Result<bool> {
    let about = file.metadata()?;
    let ends_there = || file.read_at(&mut [0; 2], about.len() - 1).is_ok_and(|read| read == 1);
    Ok(about.is_file() && about.len() > 0 && ends_there())
}

/// A pipe can be read only once, but a request needs a length and may be sent again.
fn spool(mut pipe: impl Read) -> io::Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(&mut pipe, &mut file)?;
    Ok(file)
}

/// Copies a value to standard output or to a file, which is replaced only once it is complete.
pub async fn save(reader: Reader, bytes: u64, path: Option<&Path>) -> Result<()> {
    let is_on_screen = named(path).is_none() && io::stdout().is_terminal();
    let bar = if is_on_screen { ProgressBar::hidden() } else { byte_bar("Fetching", bytes) };
    let Some(path) = named(path) else {
        return copy(reader, bar.wrap_write(io::stdout()), || "cannot write".into())
            .await
            .map_err(incomplete(STDOUT));
    };
    let cannot = || format!("cannot write {}", path.display());
    let path = &behind_links(path);
    if fs::symlink_metadata(path).is_ok_and(|existing| !existing.is_file()) {
        // A device, a pipe or an open descriptor must be written through, not replaced.
        let output = open_through(path).with_context(cannot)?;
        let copied = copy(reader, bar.wrap_write(output), cannot).await;
        return copied.map_err(incomplete(path.display()));
    }
    let mut interruption = Interruption::catch()?;
    tokio::select! {
        biased;
        () = interruption.wait() => bail!("it was interrupted"),
        replaced = replace(reader, path, &bar) => replaced,
    }
}

/// Gives a value this name, once it is complete and on the disk. A file that it replaces passes on its owner
/// and its mode, but for set-user-id and the like.
pub async fn replace(reader: Reader, path: &Path, bar: &ProgressBar) -> Result<()> {
    let cannot = || format!("cannot write {}", path.display());
    let existing = fs::symlink_metadata(path).ok().filter(fs::Metadata::is_file);
    let mode = fs::Permissions::from_mode(existing.as_ref().map_or(0o666, |it| it.mode() & 0o777));
    let dir = path.parent().unwrap_or(Path::new("."));
    let partial = tempfile::Builder::new().permissions(mode.clone()).tempfile_in(dir);
    let mut partial = partial.with_context(cannot)?;
    copy(reader, bar.wrap_write(partial.as_file_mut()), cannot).await?;
    // The umask has narrowed its mode. The rest is safe to give back only to the same group.
    if let Some(old) = existing
        && [Some(old.uid()), None]
            .into_iter()
            .any(|owner| fchown(&partial, owner, Some(old.gid())).is_ok())
    {
        _ = partial.as_file().set_permissions(mode);
    }
    // Some file systems report a failed write only now, and the caller may go on to delete the object.
    let file = partial.as_file().try_clone().with_context(cannot)?;
    tokio::task::spawn_blocking(move || file.sync_all()).await?.with_context(cannot)?;
    partial.persist(path).with_context(cannot)?;
    Ok(())
}

/// Prints something that is of no use in part, or that cannot be had again.
pub fn print_whole(bytes: &[u8]) -> Result<()> {
    let printed = io::stdout().write_all(bytes).and_then(|()| io::stdout().flush());
    printed.map_err(|why| incomplete(STDOUT)(why.into()))
}

/// This keeps only an error's text, since a closed pipe would otherwise be excused, as for a listing.
fn incomplete(output: impl Display) -> impl FnOnce(Error) -> Error {
    move |why| anyhow!("{output} did not get it all: {why:#}")
}

/// The name that a chain of symbolic links leads to, whether or not it exists. A link in `/proc`,
/// as behind `/dev/stdout`, stands for an open descriptor and not for a name, so it ends the chain.
fn behind_links(path: &Path) -> PathBuf {
    let mut path = path.to_owned();
    for _ in 0..MAX_LINKS {
        let dir = path.parent().unwrap_or(Path::new("."));
        match fs::read_link(&path) {
            Ok(target) if !dir.canonicalize().is_ok_and(|dir| dir.starts_with("/proc")) => {
                path = dir.join(target);
            }
            _ => break,
        }
    }
    path
}

/// Opening a descriptor's file anew would lose its place, and empty what `>>` was to append to.
fn open_through(path: &Path) -> io::Result<File> {
    let stdout = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (wanted, open) = (path.metadata()?, stdout.metadata()?);
    match (wanted.dev(), wanted.ino()) == (open.dev(), open.ino()) {
        true => Ok(stdout),
        false => File::options().write(true).append(wanted.is_file()).open(path),
    }
}

async fn copy(
    mut reader: Reader,
    mut output: impl Write,
    cannot: impl Fn() -> String,
) -> Result<()> {
    while let Some(chunk) = reader.chunk().await? {
        output.write_all(&chunk).with_context(&cannot)?;
    }
    output.flush().with_context(cannot)
}

pub fn named(path: Option<&Path>) -> Option<&Path> {
    path.filter(|&path| path != Path::new("-"))
}
