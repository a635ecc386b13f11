//! A machine's drives for volumes, and the simulator's own record of what it has done to them.

use std::io;
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};
use shardwright_api::{DriveState, NodeState, NodeStatus};
use shardwright_core::model::ids::Owner;
use shardwright_env::{Disk, MemoryDisk};
use shardwright_node::Drives;
use shardwright_store::drive::{RETIRED, write_label};

use crate::rng::SimRng;

/// A place for a drive, and the drive that is in it.
pub struct Bay {
    pub path: String,
    pub disk: MemoryDisk,
    /// While this is false, the path leads to an empty directory.
    pub is_mounted: bool,
    /// Calls to it do not return for now.
    pub is_hung: bool,
    /// Its contents are gone, and the server has not yet said that it is up without them.
    pub is_lost: bool,
    /// It has come back with bytes that are wrong.
    pub is_rotten: bool,
    /// A fault is at work on it, and others leave it alone.
    pub is_taken: bool,
    /// The handle that the server has. As with a real lock, there is only one at a time.
    pub lock: Option<Weak<dyn Disk>>,
}

impl Bay {
    /// Whether a process holds the drive's lock.
    pub fn is_open(&self) -> bool {
        self.lock.as_ref().is_some_and(|lock| lock.strong_count() > 0)
    }

    /// Makes the server's handles fail. With `loses_power`, unsynced writes are at risk too.
    pub fn disconnect(&mut self, loses_power: bool) {
        self.lock = None;
        if loses_power { self.disk.crash() } else { self.disk.kill() }
    }

    /// An operator may take a retired drive away at any time, so nothing on it counts.
    pub fn is_retired(&self) -> bool {
        self.disk.contents(RETIRED).is_some()
    }
}

/// One machine's bays. Clones are handles on the same ones.
#[derive(Clone)]
pub struct Bays {
    bays: Arc<Mutex<Vec<Bay>>>,
    /// The directory under every mount point. It must stay empty.
    mount_point: MemoryDisk,
}

impl Default for Bays {
    fn default() -> Bays {
        Bays { bays: Arc::default(), mount_point: MemoryDisk::new(0) }
    }
}

impl Bays {
    pub fn all(&self) -> MutexGuard<'_, Vec<Bay>> {
        self.bays.lock()
    }

    /// Adds a labelled drive, with its own amount of free space.
    pub fn add(&self, owner: Owner, rng: &mut SimRng) {
        let disk = MemoryDisk::new(rng.bits());
        disk.set_other_bytes(rng.within(0..=7) << 37);
        write_label(&disk, owner, rng.bits()).expect("a fresh disk");
        let bays = &mut *self.all();
        bays.push(Bay {
            path: format!("drive-{}", bays.len()),
            disk,
            is_mounted: true,
            is_hung: false,
            is_lost: false,
            is_rotten: false,
            is_taken: false,
            lock: None,
        });
    }

    /// The drives whose contents count, including those that are only out of reach for now.
    pub fn disks(&self) -> Vec<MemoryDisk> {
        let is_untouched = self.mount_point.list("").is_ok_and(|names| names.is_empty());
        assert!(is_untouched, "mistaken: a server has written to an empty mount point");
        self.all().iter().filter(|bay| !bay.is_retired()).map(|bay| bay.disk.clone()).collect()
    }

    pub fn is_hung(&self, path: &str) -> bool {
        self.all().iter().any(|bay| bay.path == path && bay.is_hung)
    }

    pub fn has_loss(&self) -> bool {
        self.all().iter().any(|bay| bay.is_lost || bay.is_rotten)
    }

    /// Believes a server that says it is up although a drive has failed. Believing it too early
    /// excuses nothing, since the audit of durability then relies on that server again.
    pub fn note_status(&self, status: &NodeStatus) {
        for bay in self.all().iter_mut() {
            let has_failed = state_of(status, &bay.path) == Some(DriveState::Failed);
            bay.is_lost &= !(has_failed && status.state == NodeState::Up);
        }
    }
}

/// What a server says of the drive at a path.
pub fn state_of(status: &NodeStatus, path: &str) -> Option<DriveState> {
    status.drives.iter().find(|drive| drive.path == path).map(|drive| drive.state)
}

impl Drives for Bays {
    fn paths(&self) -> Vec<String> {
        self.all().iter().map(|bay| bay.path.clone()).collect()
    }

    fn reload(&self) {}

    fn open(&self, path: &str) -> io::Result<Arc<dyn Disk>> {
        let bays = &mut *self.all();
        let bay = bays.iter_mut().find(|bay| bay.path == path).expect("a configured path");
        if !bay.is_mounted {
            return Ok(self.mount_point.shared());
        }
        if bay.is_open() {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        let disk = bay.disk.for_process().shared();
        bay.lock = Some(Arc::downgrade(&disk));
        Ok(disk)
    }
}
