//! What every part of a server shares, and how any part stops the whole.

use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_api::Meter;
use shardwright_core::model::lineage::Lineage;
use shardwright_env::{CpuPressure, Disk, Env, Network};
use shardwright_erasure::Code;

use crate::counters::Counters;
use crate::hedges::HedgeBudget;
use crate::identity::Identity;
use crate::isolation::Isolation;
use crate::rpc::peers::Peers;
use crate::settings::Settings;
use crate::space::RoomWaits;
use crate::startup_status::StartupStatus;
use crate::stop::Stop;
use crate::surroundings::{IndexDir, Surroundings};
use crate::watch::Watch;

pub struct Context {
    pub identity: Identity,
    pub settings: Settings,
    pub env: Env,
    pub disk: Arc<dyn Disk>,
    pub index_dir: Arc<dyn IndexDir>,
    pub network: Arc<dyn Network>,
    pub address: String,
    pub code: Code,
    pub peers: Arc<Peers>,
    pub isolation: Isolation,
    pub hedges: HedgeBudget,
    pub cpu_pressure: CpuPressure,
    pub counters: Counters,
    pub meter: Meter,
    pub startup_status: StartupStatus,
    /// On a subscriber, the end of the history that it has followed, in this run or earlier ones.
    pub followed: Mutex<Lineage>,
    pub room_waits: RoomWaits,
    /// This server has halted for a diverged history, and has done what it can to remember that.
    pub(crate) has_recorded_divergence: Watch<bool>,
    stop: Watch<Option<Stop>>,
}

impl Context {
    pub fn new(identity: Identity, settings: Settings, surroundings: Surroundings) -> Context {
        let Surroundings { env, disk, index, network, address, generation } = surroundings;
        let peers = Arc::new(Peers::new(identity, &settings, env.clone(), network.clone()));
        peers.enter_generation(generation);
        let code = Code::new(identity.shape);
        Context {
            identity,
            settings,
            env,
            disk,
            index_dir: index,
            network,
            address,
            code,
            peers,
            isolation: Isolation::new(),
            hedges: HedgeBudget::default(),
            cpu_pressure: CpuPressure::default(),
            counters: Counters::new(identity.shape),
            meter: Meter::default(),
            startup_status: StartupStatus::new(),
            followed: Mutex::default(),
            room_waits: RoomWaits::default(),
            has_recorded_divergence: Watch::new(false),
            stop: Watch::new(None),
        }
    }

    /// Runs a task whose failure stops the server.
    pub fn spawn_vital(
        self: &Arc<Self>,
        task: impl Future<Output = Result<(), Stop>> + Send + 'static,
    ) {
        self.env.spawn(self.vital(task));
    }

    /// A task that stops the server if it fails.
    pub fn vital<F: Future<Output = Result<(), Stop>>>(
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
    pub fn stop(&self, stop: Stop) {
        if self.peers.silence() {
            self.stop.set(Some(stop));
        }
    }

    /// Waits until some part has stopped the server.
    pub async fn stopped(&self) -> Stop {
        self.stop.wait(Clone::clone).await
    }
}

/// Runs work that waits for the disk.
pub async fn on_disk<T: Send + 'static>(
    context: &Arc<Context>,
    work: impl FnOnce(&Context) -> T + Send + 'static,
) -> T {
    let shared = context.clone();
    context.env.blocking(move || work(&shared)).await
}
