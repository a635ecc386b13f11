//! Files with the encoders' writes that have to wait, so that those outlast a front that is killed.
//!
//! A file has a line of JSON, the body, and a line for each id that its write has been given since. It is removed before its
//! key is freed, so a write that is found again precedes all of its key that have been acknowledged.
//!
//! Nothing is synced. After a boot, a file that had been removed may be back, so the files of earlier boots are dropped.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderValue, Request};
use parking_lot::Mutex;
use shardwright_s3::proxying::WRITE_ID_HEADER;
use tokio::task::spawn_blocking;

use crate::tape::Tape;
use crate::watched::Watched;

const SUFFIX: &str = "write";

/// The boot, the method, the target, the headers, and the length of the body.
type Label = (String, String, String, Vec<(String, Vec<u8>)>, usize);

pub struct Shelf {
    directory: PathBuf,
    boot: String,
    /// The files' names begin with this, which is higher than those of earlier fronts.
    generation: u64,
    _lock: File,
}

/// One write's file.
#[derive(Clone)]
pub struct Shelved(Arc<(PathBuf, Mutex<Stage>)>);

#[derive(PartialEq)]
enum Stage {
    Unwritten,
    Written,
    Removed,
}

impl Shelf {
    /// It also returns the writes that an earlier front has left, oldest first. Each head has its [`Shelved`].
    pub fn open(directory: &Path) -> io::Result<(Shelf, Vec<(Parts, Bytes)>)> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        let lock = File::open(directory)?;
        lock.try_lock().map_err(|_| io::Error::other("another front is using it"))?;
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let mut paths =
            fs::read_dir(directory)?.map(|it| Ok(it?.path())).collect::<io::Result<Vec<_>>>()?;
        paths.retain(|path| path.extension().is_some_and(|it| it == SUFFIX));
        paths.sort();
        let generation_of =
            |path: &PathBuf| path.file_name()?.to_str()?.split_once('-')?.0.parse().ok();
        let generation = paths.iter().filter_map(generation_of).max().unwrap_or(0u64) + 1;
        let mut found = Vec::new();
        for path in paths {
            let Some((mut head, body)) = parse(fs::read(&path)?.into(), &boot) else {
                let why = "its file is unfinished, or from before the machine's last boot";
                tracing::warn!(event = "upload_failed", file = %path.display(), reason = why, "a write is lost");
                fs::remove_file(path)?;
                continue;
            };
            head.extensions.insert(Shelved(Arc::new((path, Stage::Written.into()))));
            found.push((head, body));
        }
        Ok((Shelf { directory: directory.into(), boot, generation, _lock: lock }, found))
    }

    /// Writes a whole tape to its file, and then each id that it gets. `file` is set first, for whoever must remove it.
    pub async fn keep(
        &self,
        (head, tape, count): (&Parts, &Tape, u64),
        id: &Watched<Option<HeaderValue>>,
        file: &mut Option<Shelved>,
    ) -> io::Result<()> {
        let name = format!("{:020}-{count:020}.{SUFFIX}", self.generation);
        let mut pieces = Vec::new();
        if file.is_none() {
            let Some(body) = tape.pieces() else { return Ok(()) };
            let headers = head
                .headers
                .iter()
                .map(|(name, value)| (name.to_string(), value.as_bytes().into()));
            let (method, target) = (head.method.to_string(), head.uri.to_string());
            let bytes = body.iter().map(Bytes::len).sum();
            let label: Label = (self.boot.clone(), method, target, headers.collect(), bytes);
            pieces = [vec![(serde_json::to_string(&label)? + "\n").into()], body].concat();
        }
        let new = || Shelved(Arc::new((self.directory.join(name), Stage::Unwritten.into())));
        let (file, mut noted) = (file.get_or_insert_with(new), None);
        loop {
            let is_due =
                |now: &Option<_>| (*now != noted || !pieces.is_empty()).then(|| now.clone());
            noted = id.find(is_due).await;
            let line = [noted.as_ref().map_or(&[][..], HeaderValue::as_bytes), b"\n"].concat();
            pieces.push(line.into());
            file.append(std::mem::take(&mut pieces)).await?;
        }
    }
}

impl Shelved {
    async fn append(&self, pieces: Vec<Bytes>) -> io::Result<()> {
        let shared = self.0.clone();
        let append = move || {
            let (path, mut stage) = (&shared.0, shared.1.lock());
            if *stage == Stage::Removed {
                return Ok(());
            }
            let is_new = std::mem::replace(&mut *stage, Stage::Written) == Stage::Unwritten;
            let mut file = OpenOptions::new().append(true).create_new(is_new).open(path)?;
            pieces.iter().try_for_each(|piece| file.write_all(piece))
        };
        spawn_blocking(append).await?
    }

    pub async fn remove(self) -> io::Result<()> {
        let remove = move || {
            let (path, mut stage) = (&self.0.0, self.0.1.lock());
            *stage = Stage::Removed;
            fs::remove_file(path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) })
        };
        spawn_blocking(remove).await?
    }
}

fn parse(file: Bytes, this_boot: &str) -> Option<(Parts, Bytes)> {
    let start = file.iter().position(|&it| it == b'\n')? + 1;
    let (boot, method, target, headers, bytes): Label =
        serde_json::from_slice(&file[..start]).ok()?;
    let end = start.checked_add(bytes).filter(|_| boot == this_boot)?;
    let request = Request::builder().method(&*method).uri(target);
    let mut request =
        headers.into_iter().fold(request, |request, (name, value)| request.header(name, value));
    // What follows the last line's end is unfinished.
    if let Some(id) = file.get(end..)?.rsplit(|&it| it == b'\n').nth(1).filter(|it| !it.is_empty())
    {
        request = request.header(WRITE_ID_HEADER, id);
    }
    Some((request.body(()).ok()?.into_parts().0, file.slice(start..end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_counts_only_if_it_is_whole_and_of_this_boot_and_has_its_last_whole_id() {
        let label = "[\"boot\",\"PUT\",\"/video/1.ts\",[[\"host\",[104]]],3]\n";
        let id_in = |rest: &str, boot| {
            let (head, body) = parse(format!("{label}{rest}").into(), boot)?;
            assert!(body == "a\nb" && head.headers["host"] == "h");
            Some(head.headers.get(WRITE_ID_HEADER).map_or("", |it| it.to_str().unwrap()).to_owned())
        };
        for (rest, id) in
            [("a\nb", ""), ("a\nb\n1\n", "1"), ("a\nb1\n\n", ""), ("a\nb1\n2\n3", "2")]
        {
            assert_eq!(id_in(rest, "boot").unwrap(), id);
        }
        assert_eq!([id_in("a\n", "boot"), id_in("a\nb", "other")], [None, None]);
    }
}
