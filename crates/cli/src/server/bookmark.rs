//! A voter's [`Bookmark`], as a small file in the machine's shared memory.
//!
//! A boot clears that. So where the machine has [a directory of its own](super::ticket::machine_dir), a copy
//! follows a little behind. It cannot show that a log is current, but it can show that one is old.
//!
//! Without it a voter only waits for more of its peers after a restart. So no failure here is an error.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Once, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};

use rustix::fs::{Mode, OFlags};
use shardwright_core::model::ids::Incarnation;
use shardwright_env::Disk;
use shardwright_node::{Bookmark, LogMark};

use super::config::Config;
use super::ticket;

const MARK_BYTES: usize = 16;
/// The commits of this long share one write of the copy.
const COPY_INTERVAL: Duration = Duration::from_millis(100);

struct MarkFile(PathBuf);

impl MarkFile {
    fn read(&self) -> Option<LogMark> {
        let mut bytes = [0; MARK_BYTES];
        open_own(&self.0, OFlags::RDONLY).ok()?.read_exact_at(&mut bytes, 0).ok()?;
        let number = u128::from_le_bytes(bytes);
        Some(LogMark { incarnation: Incarnation((number >> 64) as u32), progress: number as u64 })
    }

    fn write(&self, LogMark { incarnation, progress }: LogMark) -> io::Result<()> {
        let number = u128::from(incarnation.0) << 64 | u128::from(progress);
        open_own(&self.0, OFlags::WRONLY | OFlags::CREATE)?.write_all_at(&number.to_le_bytes(), 0)
    }
}

/// The copy on the machine's own disk.
struct Note {
    file: MarkFile,
    newest: Mutex<Option<LogMark>>,
}

impl Note {
    fn save(&self) {
        static WARNING: Once = Once::new();
        let Some(mark) = *self.newest.lock().expect("nothing panics with the lock") else { return };
        let made = self.file.0.parent().map_or(Ok(()), fs::create_dir_all);
        if let Err(error) = made.and_then(|()| self.file.write(mark)) {
            let path = self.file.0.display();
            WARNING.call_once(|| {
                tracing::warn!(%error, "cannot write {path}, so after a boot an old disk may pass for current");
            });
        }
    }
}

pub(super) struct SharedMemory {
    file: MarkFile,
    /// The copy, and what wakes the thread that writes it. No commit waits for that disk.
    copy: Option<(Arc<Note>, mpsc::SyncSender<()>)>,
}

impl SharedMemory {
    /// The address tells the original's server from that of a copy which has no id of its own.
    pub fn of(config: &Config) -> SharedMemory {
        let name = format!("{}-{}", config.name_on_machine(), config.peer_listen.replace('/', "_"));
        let file = MarkFile(format!("/dev/shm/shardwright-{name}").into());
        let copy = ticket::machine_dir().map(|dir| {
            let file = MarkFile(dir.join(format!(".reached-{name}")));
            let copy = Arc::new(Note { file, newest: Mutex::default() });
            let ((wake, changes), note) = (mpsc::sync_channel(1), copy.clone());
            thread::spawn(move || {
                for () in changes {
                    note.save();
                    thread::sleep(COPY_INTERVAL);
                }
            });
            (copy, wake)
        });
        SharedMemory { file, copy }
    }
}

/// Any user may create files in shared memory, so only a file of this one's is believed, or written.
pub(super) fn open_own(path: &Path, flags: OFlags) -> io::Result<File> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    let found = file.metadata()?;
    let is_own = found.uid() == rustix::process::geteuid().as_raw() && found.nlink() == 1;
    if is_own { Ok(file) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

impl Bookmark for SharedMemory {
    fn get(&self) -> Option<LogMark> {
        self.file.read().or_else(|| Some(self.copy.as_ref()?.0.file.read()?.as_warning()))
    }

    fn set(&self, mark: Option<LogMark>) {
        static WARNING: Once = Once::new();
        if let Some((copy, wake)) = &self.copy {
            *copy.newest.lock().expect("nothing panics with the lock") = mark;
            _ = wake.try_send(());
        }
        match mark.map(|mark| self.file.write(mark)) {
            Some(Ok(())) => return,
            Some(Err(error)) => WARNING.call_once(|| {
                let path = self.file.0.display();
                tracing::warn!(%error, "cannot write {path}, so a restart will count as a boot");
            }),
            None => {}
        }
        _ = fs::remove_file(&self.file.0);
    }
}

/// Marks the Raft log that a command has just made, if any, so that a bare majority can start.
pub(super) fn vouch(config: &Config, disk: &Arc<dyn Disk>) -> Result<()> {
    if !config.data_dir.join("raft").exists() {
        return Ok(());
    }
    let bookmark = SharedMemory::of(config);
    shardwright_node::vouch_for_log(config.identity()?.owner(), disk, &bookmark)
        .map_err(|stop| anyhow!("cannot read the new Raft log: {stop}"))?;
    // The command may end before the thread has run.
    bookmark.copy.iter().for_each(|(copy, _)| copy.save());
    Ok(())
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_unit_lets_a_bookmark_outlast_its_process() {
        let unit = include_str!("../../../../deploy/shardwright.service");
        // The second implies the first.
        for setting in ["RemoveIPC", "DynamicUser"] {
            assert!(
                !unit.lines().any(|line| line.starts_with(setting)),
                "{setting} clears /dev/shm"
            );
        }
    }
}
