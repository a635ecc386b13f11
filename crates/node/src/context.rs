//! What every part of a server shares, and how any part stops the whole.

use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_api::Meter;
use shardwright_code::Code;
use shardwright_core::index::IndexError;
use shardwright_core::ledger::Contradiction;
use shardwright_core::recovery::lineage::Lineage;
use shardwright_host::{CpuPressure, Disk, Host, Network};
use shardwright_store::StoreError;

use crate::admission::HedgeBudget;
use crate::boot::{self, Booting};
use crate::isolation::Isolation;
use crate::monitor::Counters;
use crate::peers::Peers;
use crate::space::RoomWaits;
use crate::watch::Watch;
use crate::{IndexDir, Seat, Settings, Surroundings};

/// Why a server's process must end.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    /// Its Raft log or index is missing or damaged. Started again, it checks its files, and asks to
    /// rejoin as a new incarnation only if they stay that way.
    #[error("{0}; this server will restart, and check its data directory")]
    Restart(String),
    /// Its seat has passed to a later incarnation. Started again, it asks to rejoin.
    #[error(
        "a later incarnation has taken this server's seat, so it will restart, and ask to rejoin"
    )]
    Superseded,
    /// It needs an operator: the disk fails, or the directory is not its own.
    #[error("{0}")]
    Fatal(String),
    /// Its disk has no room for something that cannot wait.
    #[error("the disk is full")]
    Full,
    /// Its set has been drained and removed, so it has nothing more to do, ever.
    #[error("this server's set has been removed from the cluster")]
    Removed,
    /// A machine with a later tenure has its seat.
    #[error("another machine has replaced this one, which stops")]
    Replaced,
}

impl From<StoreError> for Stop {
    fn from(error: StoreError) -> Stop {
        match error {
            StoreError::Damaged(_) => Stop::Restart(error.to_string()),
            StoreError::Full => Stop::Full,
            _ => Stop::Fatal(error.to_string()),
        }
    }
}

impl From<IndexError> for Stop {
    fn from(error: IndexError) -> Stop {
        match error {
            IndexError::Damaged(_) => Stop::Restart(error.to_string()),
            IndexError::Full => Stop::Full,
            IndexError::Invalid(_)
            | IndexError::Failed(_)
            | IndexError::Unsupported(_)
            | IndexError::Uncached
            | IndexError::Foreign(_) => Stop::Fatal(error.to_string()),
        }
    }
}

impl From<Contradiction> for Stop {
    fn from(error: Contradiction) -> Stop {
        Stop::Fatal(error.to_string())
    }
}

impl From<std::io::Error> for Stop {
    fn from(error: std::io::Error) -> Stop {
        Stop::Fatal(format!("the data directory cannot be used: {error}"))
    }
}

pub(crate) struct Context {
    pub(crate) seat: Seat,
    pub(crate) settings: Settings,
    pub(crate) host: Host,
    pub(crate) disk: Arc<dyn Disk>,
    pub(crate) index_dir: Arc<dyn IndexDir>,
    pub(crate) network: Arc<dyn Network>,
    pub(crate) address: String,
    pub(crate) code: Code,
    pub(crate) peers: Arc<Peers>,
    pub(crate) isolation: Isolation,
    pub(crate) hedges: HedgeBudget,
    pub(crate) cpu_pressure: CpuPressure,
    pub(crate) counters: Counters,
    pub(crate) meter: Meter,
    pub(crate) booting: Booting,
    /// On a subscriber, the end of the history that it has followed, in this run or earlier ones.
    pub(crate) followed: Mutex<Lineage>,
    pub(crate) room_waits: RoomWaits,
    /// This server has halted for a diverged history, and has done what it can to remember that.
    pub(crate) has_recorded_divergence: Watch<bool>,
    stop: Watch<Option<Stop>>,
}

impl Context {
    pub(crate) fn new(seat: Seat, settings: Settings, surroundings: Surroundings) -> Context {
        let Surroundings { host, disk, index, network, address, generation } = surroundings;
        let peers = Arc::new(Peers::new(seat, &settings, host.clone(), network.clone()));
        peers.enter_generation(generation);
        let code = Code::new(seat.shape);
        Context {
            seat,
            settings,
            host,
            disk,
            index_dir: index,
            network,
            address,
            code,
            peers,
            isolation: Isolation::new(),
            hedges: HedgeBudget::default(),
            cpu_pressure: CpuPressure::default(),
            counters: Counters::new(seat.shape),
            meter: Meter::default(),
            booting: Booting::new(),
            followed: Mutex::default(),
            room_waits: RoomWaits::default(),
            has_recorded_divergence: Watch::new(false),
            stop: Watch::new(None),
        }
    }

    /// Runs a task whose failure stops the server.
    pub(crate) fn spawn_vital(
        self: &Arc<Self>,
        task: impl Future<Output = Result<(), Stop>> + Send + 'static,
    ) {
        self.host.spawn(self.vital(task));
    }

    /// A task that stops the server if it fails.
    pub(crate) fn vital<F: Future<Output = Result<(), Stop>>>(
        self: &Arc<Self>,
        task: F,
    ) -> impl Future<Output = ()> + use<F> {
        let context = self.clone();
        async move {
            if let Err(stop) = task.await {
                context.stop(stop);
            }
        }
    }

    /// Silences the server at once, and asks for its process to end. The first reason counts.
    pub(crate) fn stop(&self, stop: Stop) {
        if self.peers.silence() {
            self.stop.set(Some(stop));
        }
    }

    pub(crate) async fn stopped(self: &Arc<Self>) -> Stop {
        let stop = self.stop.wait(Clone::clone).await;
        let mark = match stop {
            Stop::Restart(_) => boot::mark_as_suspect,
            Stop::Superseded => boot::mark_as_superseded,
            _ => return stop,
        };
        boot::on_disk(self, mark).await.err().unwrap_or(stop)
    }
}
