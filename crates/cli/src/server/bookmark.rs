//! A voter's [`Bookmark`], as a small file in the machine's shared memory.
//!
//! Without it a voter only waits for more of its peers after a restart. So no failure here is an error.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use anyhow::{Result, anyhow};
use rustix::fs::{Mode, OFlags};
use shardwright_core::model::ids::Incarnation;
use shardwright_env::Disk;
use shardwright_node::{Bookmark, LogMark};

use super::config::Config;

const MARK_BYTES: usize = 16;

pub(super) struct SharedMemory {
    file: PathBuf,
}

impl SharedMemory {
    /// The address tells the original's server from that of a copy which has no id of its own.
    pub fn of(config: &Config) -> SharedMemory {
        let (name, address) = (config.name_on_machine(), config.peer_listen.replace('/', "_"));
        SharedMemory { file: format!("/dev/shm/shardwright-{name}-{address}").into() }
    }

    fn open(&self, flags: OFlags) -> io::Result<File> {
        open_own(&self.file, flags)
    }

    fn write(&self, LogMark { incarnation, progress }: LogMark) -> io::Result<()> {
        let number = u128::from(incarnation.0) << 64 | u128::from(progress);
        self.open(OFlags::WRONLY | OFlags::CREATE)?.write_all_at(&number.to_le_bytes(), 0)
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
        let mut bytes = [0; MARK_BYTES];
        self.open(OFlags::RDONLY).ok()?.read_exact_at(&mut bytes, 0).ok()?;
        let number = u128::from_le_bytes(bytes);
        Some(LogMark { incarnation: Incarnation((number >> 64) as u32), progress: number as u64 })
    }

    fn set(&self, mark: Option<LogMark>) {
        static WARNING: Once = Once::new();
        match mark.map(|mark| self.write(mark)) {
            Some(Ok(())) => return,
            Some(Err(error)) => WARNING.call_once(|| {
                let path = self.file.display();
                tracing::warn!(%error, "cannot write {path}, so a restart will count as a boot");
            }),
            None => {}
        }
        _ = fs::remove_file(&self.file);
    }
}

/// Marks the Raft log that a command has just made, if any, so that a bare majority can start.
pub(super) fn vouch(config: &Config, disk: &Arc<dyn Disk>) -> Result<()> {
    if !config.data_dir.join("raft").exists() {
        return Ok(());
    }
    shardwright_node::vouch_for_log(config.identity()?.owner(), disk, &SharedMemory::of(config))
        .map_err(|stop| anyhow!("cannot read the new Raft log: {stop}"))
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
