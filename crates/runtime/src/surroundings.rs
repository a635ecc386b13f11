//! Everything outside a server, which the binary and the simulator each supply in their own way.

use std::io;
use std::sync::Arc;

use shardwright_api::Location;
use shardwright_core::model::ids::{Generation, Incarnation, Owner, SetId};
use shardwright_core::model::index::{self, Index};
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::stored::Format;
use shardwright_env::{Disk, Env, Network};
use shardwright_store::{IndexSizes, LsmIndex};

/// Everything outside a server.
#[derive(Clone)]
pub struct Surroundings {
    /// Time, tasks and randomness.
    pub env: Env,
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// The index, which is part of a voter's data directory.
    pub index: Arc<dyn IndexDir>,
    /// The drives for volumes. With `None`, the server never has any.
    pub drives: Option<Arc<dyn Drives>>,
    /// What the machine remembers from one run of the server to the next.
    pub bookmark: Arc<dyn Bookmark>,
    /// What it remembers of a move of the voters, whatever becomes of the data directory.
    pub resignation: Arc<dyn Resignation>,
    /// The other servers.
    pub network: Arc<dyn Network>,
    /// The `host:port` at which they can reach this one.
    pub address: String,
    /// The same for its clients.
    pub endpoint: String,
    /// Where each server of its set is, in order, as far as its configuration says.
    pub locations: Vec<Location>,
    /// The cluster's generation, as the configuration has it. The disk or a peer may know a later
    /// one.
    pub generation: Generation,
    /// The sizes of the sets, at least up to this server's.
    pub numbering: Numbering,
    /// [`Format::CURRENT`], unless a test has this server play the previous release.
    pub highest_level: Format,
    /// The set that votes, as the configuration has it. Here too, a later one may be known.
    pub voting_set: SetId,
}

/// How far a voter's Raft log has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogMark {
    /// The incarnation that the log belongs to.
    pub incarnation: Incarnation,
    /// The number of its durable commits.
    pub progress: u64,
}

impl LogMark {
    /// Added to the progress of a mark that vouches for no log. One with less progress is still outdated.
    pub const WARNING: u64 = 1 << 63;

    /// This mark, as such a warning.
    pub fn as_warning(self) -> LogMark {
        LogMark { progress: self.progress | LogMark::WARNING, ..self }
    }
}

/// A place in the machine's memory. It outlasts the server's process but not a boot, so no disk that
/// goes back in time takes it along.
pub trait Bookmark: Send + Sync {
    /// What was last set. If that has been lost, it may be an earlier mark, [as a warning](LogMark::as_warning).
    fn get(&self) -> Option<LogMark>;
    /// Replaces it. If that fails, the old mark is lost too. It waits for no disk.
    fn set(&self, mark: Option<LogMark>);
}

/// A lasting note outside the data directory, which says that the server's set has stopped voting for
/// good. Both functions block on a disk.
pub trait Resignation: Send + Sync {
    /// The generation in which it has, if it has.
    fn get(&self) -> Option<Generation>;
    /// Replaces that, wherever it can be written.
    fn set(&self, generation: Option<Generation>);
}

impl Resignation for parking_lot::Mutex<Option<Generation>> {
    fn get(&self) -> Option<Generation> {
        *self.lock()
    }

    fn set(&self, generation: Option<Generation>) {
        *self.lock() = generation;
    }
}

impl Bookmark for parking_lot::Mutex<Option<LogMark>> {
    fn get(&self) -> Option<LogMark> {
        *self.lock()
    }

    fn set(&self, mark: Option<LogMark>) {
        *self.lock() = mark;
    }
}

/// Where a server's drives are mounted. The list may change while the server runs.
pub trait Drives: Send + Sync {
    /// The paths, as they were last read.
    fn paths(&self) -> Vec<String>;
    /// The paths of drives that have been used, and that are missing from the list although nobody
    /// has retired or removed them.
    fn omitted(&self) -> Vec<String> {
        Vec::new()
    }
    /// Reads the list again. It may wait for the disk.
    fn reload(&self);
    /// A number that changes when another drive may have been put at a path, as of the last reading.
    fn revision(&self, _path: &str) -> u64 {
        0
    }
    /// Opens the directory at a path, and creates nothing. It may wait for the drive.
    fn open(&self, path: &str) -> io::Result<Arc<dyn Disk>>;
}

/// Where the index is kept. A server has an [`LsmDir`], which the simulator wraps to observe it.
pub trait IndexDir: Send + Sync {
    /// Makes a durable, empty index, in place of any old one.
    fn create(&self) -> index::Result<Arc<dyn Index>>;
    /// Opens the index at its last checkpoint.
    fn open(&self) -> index::Result<Arc<dyn Index>>;
}

/// The index in a data directory.
pub struct LsmDir {
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// The server that the directory belongs to.
    pub owner: Owner,
    /// The sizes of the index's parts.
    pub sizes: IndexSizes,
}

impl LsmDir {
    /// The index in this data directory, with the sizes that a real server uses.
    pub fn new(disk: Arc<dyn Disk>, owner: Owner) -> LsmDir {
        LsmDir { disk, owner, sizes: IndexSizes::default() }
    }
}

impl IndexDir for LsmDir {
    fn create(&self) -> index::Result<Arc<dyn Index>> {
        Ok(Arc::new(LsmIndex::create(self.disk.clone(), self.owner, self.sizes)?))
    }

    fn open(&self) -> index::Result<Arc<dyn Index>> {
        Ok(Arc::new(LsmIndex::open(self.disk.clone(), self.owner, self.sizes)?))
    }
}
