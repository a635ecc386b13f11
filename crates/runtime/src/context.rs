//! The state that every part of a server shares, and the means by which any part stops the whole.

use std::sync::Arc;

use parking_lot::Mutex;
use shardwright_api::fair::Sharing;
use shardwright_api::{Location, Meter, NodeStatus};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::seat::Seat;
use shardwright_env::{CpuPressure, Disk, Env, Network};
use shardwright_erasure::Code;

use crate::counters::Counters;
use crate::disk_watch::DiskWatch;
use crate::hedges::HedgeBudget;
use crate::identity::Identity;
use crate::isolation::Isolation;
use crate::rpc::message::Signpost;
use crate::rpc::peers::Peers;
use crate::settings::Settings;
use crate::space::RoomWaits;
use crate::startup_status::StartupStatus;
use crate::stop::Stop;
use crate::surroundings::{Bookmark, Drives, IndexDir, Resignation, Surroundings};
use crate::threads::Threads;
use crate::watch::Watch;

const COMPUTING_THREADS: u64 = 32;

/// One server's identity, settings, environment and shared services. Nearly every task holds it.
pub struct Context {
    /// Which server this is.
    pub identity: Identity,
    /// The `[tuning]` table of its configuration.
    pub settings: Settings,
    /// Time, tasks and randomness.
    pub env: Env,
    /// The threads for long computations that clients can cause, such as coding a volume.
    pub computations: Threads,
    /// The data directory.
    pub disk: Arc<dyn Disk>,
    /// Whether that disk hangs.
    pub disk_watch: DiskWatch,
    /// Where a voter keeps its index.
    pub index_dir: Arc<dyn IndexDir>,
    /// The drives for volumes, if the server can have any.
    pub drives: Option<Arc<dyn Drives>>,
    /// What the machine remembers from one run of the server to the next.
    pub bookmark: Arc<dyn Bookmark>,
    /// What it remembers of a move of the voters.
    pub resignation: Arc<dyn Resignation>,
    /// The connections to other servers. Messages go through `peers`.
    pub network: Arc<dyn Network>,
    /// The `host:port` at which other servers reach this one.
    pub address: String,
    endpoint: String,
    locations: Vec<Location>,
    /// The erasure code for this size of set.
    pub code: Code,
    /// Requests to other servers, and what is known of their health.
    pub peers: Arc<Peers>,
    /// Whether this server is cut off from a majority of the voters.
    pub isolation: Isolation,
    /// The limit on bytes that are moved a second time because an answer is late.
    pub hedges: HedgeBudget,
    /// How much this machine's tasks wait for a processor.
    pub cpu_pressure: CpuPressure,
    /// The metrics that are counted as things happen.
    pub counters: Counters,
    /// The count of clients' requests, for the status.
    pub meter: Meter,
    /// What to report until the server has started.
    pub startup_status: StartupStatus,
    /// On a subscriber, the end of the committed history that it has followed, in this run or
    /// earlier ones.
    pub followed: Mutex<Lineage>,
    /// The tasks that are waiting for free disk space.
    pub room_waits: RoomWaits,
    /// Set once this server has halted for a diverged history, and has tried to save the evidence.
    pub(crate) has_recorded_divergence: Watch<bool>,
    /// Its set has been drained, and is removed once its servers have no clients.
    pub is_closing: Watch<bool>,
    /// Its port is open, or it still has requests from there.
    pub has_clients: Watch<bool>,
    stop: Watch<Option<Stop>>,
}

impl Context {
    /// Logs and counts that `what` has failed a check, which only a fault of this machine can cause.
    pub fn report_memory_error(&self, what: &str) {
        self.counters.memory_errors.inc();
        tracing::error!(
            event = "memory_error",
            what,
            "bytes have changed in this server's memory, and were discarded: test its memory"
        );
    }

    /// The context of a server that is about to start. It does not listen to its peers yet.
    pub fn new(identity: Identity, settings: Settings, surroundings: Surroundings) -> Context {
        let Surroundings {
            env,
            disk,
            index,
            drives,
            bookmark,
            resignation,
            network,
            address,
            endpoint,
            locations,
            generation,
            numbering,
            highest_level,
            voting_set,
        } = surroundings;
        let seat = Seat::of(generation, voting_set);
        let peers = Arc::new(Peers::new(
            identity,
            numbering,
            highest_level,
            seat,
            &settings,
            env.clone(),
            network.clone(),
        ));
        peers.enter_generation(generation);
        let code = Code::new(identity.shape);
        Context {
            identity,
            settings,
            computations: Threads::new(&env, COMPUTING_THREADS, Sharing::Turns),
            env,
            disk,
            disk_watch: DiskWatch::default(),
            index_dir: index,
            drives,
            bookmark,
            resignation,
            network,
            address,
            endpoint,
            locations,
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
            is_closing: Watch::new(false),
            has_clients: Watch::new(false),
            stop: Watch::new(None),
        }
    }

    /// Where the configuration puts a server of this set.
    pub fn configured_location(&self, id: ServerId) -> Location {
        self.locations.get(self.identity.place_of(id).index()).cloned().unwrap_or_default()
    }

    /// A status for this server that says only which machine it is, and where.
    pub fn blank_status(&self) -> NodeStatus {
        let (id, cert_version) = (self.identity.me.0, self.network.cert_version());
        NodeStatus {
            id,
            cert_version,
            endpoint: self.endpoint.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            level: self.peers.level().0,
            highest_level: self.peers.highest_level().0,
            ..NodeStatus::default()
        }
        .at(self.configured_location(self.identity.me))
    }

    /// Takes note of which set votes. In a copy of a cluster the catalog has the original's addresses at
    /// first, so they count only if it has this server's own right.
    pub fn note_seat(&self, seat: Seat, numbering: &Numbering, catalog: &Catalog) {
        let is_ours =
            catalog.addresses.get(&self.identity.me).is_some_and(|own| own.at == self.address);
        let known = catalog.addresses.iter().filter(|&(&server, address)| {
            is_ours && address.standing.is_confirmed() && seat.lets_vote(numbering.set_of(server))
        });
        let addresses = known.map(|(&server, address)| (server, address.at.clone())).collect();
        self.peers.follow_signpost(Signpost { seat, numbering: numbering.clone(), addresses });
    }

    /// Spawns a task whose failure stops the server.
    pub fn spawn_vital(
        self: &Arc<Self>,
        task: impl Future<Output = Result<(), Stop>> + Send + 'static,
    ) {
        self.env.spawn(self.vital(task));
    }

    /// Wraps a task so that its failure stops the server.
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

    /// Stops all messages to and from peers at once, and asks for the process to end. Only the
    /// first reason is kept.
    pub fn stop(&self, stop: Stop) {
        if self.peers.shut_down() {
            self.stop.set(Some(stop));
        }
    }

    /// Waits until some part has stopped the server.
    pub async fn stopped(&self) -> Stop {
        self.stop.wait(Clone::clone).await
    }
}

/// Runs work on a thread that may block on the disk.
pub async fn on_disk<T: Send + 'static>(
    context: &Arc<Context>,
    work: impl FnOnce(&Context) -> T + Send + 'static,
) -> T {
    let shared = context.clone();
    context.env.blocking(move || work(&shared)).await
}
