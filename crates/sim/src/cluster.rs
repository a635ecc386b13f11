//! The machines of a run: their disks, their processes, and the supervisor that restarts them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use shardwright_api::{NodeState, NodeStatus, Service};
use shardwright_core::model::ids::{Generation, Owner, ServerId, SetId};
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::stored::Format;
use shardwright_env::{Env, MemoryDisk};
use shardwright_erasure::Shape;
use shardwright_node::{Identity, IndexDir, LogMark, LsmDir, Node, Settings, Stop, Surroundings};
use shardwright_store::IndexSizes;

use crate::check::Oracle;
use crate::drives::Bays;
use crate::forgotten::Forgotten;
use crate::history::Operation;
use crate::index::{self, ObservedDir};
use crate::network::SimNetwork;
use crate::rng::SimRng;
use crate::runtime::{ServerRuntime, Timing};
use crate::sets::Stage;
use crate::trace::{count, say};
use crate::world::{Pid, World};

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Its writes stay in the page cache, and its connections close.
    Kill,
    /// What it had not synced is at risk, and its connections just go quiet.
    PowerCut,
}

/// The owner that a server's files are labelled with.
pub fn owner(id: usize) -> Owner {
    Owner { cluster: 1, server: ServerId(id as u16) }
}

/// When a server lost shares permanently, and kept the rest of its disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShareLoss {
    /// The loss happened while it ran, so there is no telling when it has found all that is
    /// missing.
    SinceStart,
    BeforeStart,
}

/// One machine.
pub struct Server {
    pub disk: MemoryDisk,
    /// Its drives for volumes. They outlast whatever happens to `disk`.
    bays: Bays,
    /// What its memory keeps until the power is cut.
    pub bookmark: Arc<Mutex<Option<LogMark>>>,
    /// Whether a copy of that is on another disk than its data's, which never goes back.
    pub has_machine_disk: bool,
    resignation: Arc<Mutex<Option<Generation>>>,
    pub timing: Arc<Mutex<Timing>>,
    pub process: Option<(Pid, Arc<Node>)>,
    /// How many machines have had this server id before. All have the same address.
    pub cert_version: u64,
    /// The highest incarnation that it has been seen to have.
    pub incarnation: u32,
    /// The incarnation whose disk was wiped, until a later one says that it is up.
    pub lost: Option<u32>,
    /// What its disk has forgotten, though it looks sound, until that has been repaired.
    pub forgotten: Option<Forgotten>,
    /// It can tell that its Raft log is a copy, so that log misleads nobody.
    pub knows_of_copy: bool,
    /// It has lost shares, and no run that began afterwards has said that it is up.
    pub share_loss: Option<ShareLoss>,
    /// A vital part of its directory has been moved aside, and will be brought back.
    pub is_hiding_files: bool,
    /// Its disk is sound, but a targeted schedule has unmounted it for now.
    pub is_out_of_sight: bool,
    /// Its files have been missing for a while, so it may ask for a new incarnation.
    pub may_rejoin: bool,
    /// Reads of its index and its Raft log have been made to fail.
    pub has_been_unreadable: bool,
    /// Some of its files have been corrupted. There is no telling when all the damage has been
    /// found, so this stays set until the disk is replaced.
    pub rotten: bool,
    /// Its disk has been made to fail requests, so it may stop.
    pub may_stop: bool,
    /// The number of faults that make its disk fail requests now.
    pub disk_failures: u32,
    /// Some of its shares have been unreadable for a while. A subscriber counts its progress in
    /// them, so it may be taken for an old disk, and rejoin. That excuses no loss.
    pub missed_shares: bool,
    /// The paths and bytes of the files on its disk that belong to another server.
    pub foreign_files: Vec<(String, Vec<u8>)>,
    /// Its `capacity_bytes` from its next start, since that may differ from server to server.
    pub quota_bytes: Option<u64>,
    /// The number of faults that keep it from starting.
    pub holds: u32,
    /// It has stopped because its set was removed, and never starts again.
    pub retired: bool,
    /// What the release knows that it runs from its next start on.
    pub highest_level: Format,
}

impl Server {
    /// The status that the server reports for itself, if it runs.
    fn own_status(&mut self, id: usize) -> Option<NodeStatus> {
        let status = self
            .process
            .as_ref()?
            .1
            .status()
            .nodes
            .into_iter()
            .find(|node| usize::from(node.id) == id)?;
        self.incarnation = self.incarnation.max(status.incarnation);
        // A subscriber has no vote to lose, so its `up` is believed whatever its incarnation.
        let is_new = |lost| status.incarnation > lost || status.set > 0;
        self.lost.take_if(|lost| is_new(*lost) && status.state == NodeState::Up);
        self.forgotten.take_if(|forgotten| {
            status.incarnation > forgotten.incarnation && status.state == NodeState::Up
        });
        self.share_loss
            .take_if(|loss| *loss == ShareLoss::BeforeStart && status.state == NodeState::Up);
        self.bays.note_status(&status);
        Some(status)
    }

    /// Notes that its disk has been emptied, or has lost so much that it must know.
    pub fn lose_disk(&mut self) {
        self.lost = Some(self.incarnation);
        self.foreign_files.clear();
    }
}

pub struct Cluster {
    pub world: World,
    pub network: Arc<SimNetwork>,
    /// The size of the first set. Only some scenarios have sets of other sizes.
    pub shape: Shape,
    pub sizes: Numbering,
    pub settings: Settings,
    index_sizes: IndexSizes,
    /// In how many lanes the servers that start from now on flush and compact.
    pub merge_lanes: Mutex<usize>,
    /// Whether a bare majority that waits after a boot is told to go on. A scenario may clear this.
    pub has_operator: Mutex<bool>,
    pub oracle: Arc<Mutex<Oracle>>,
    pub history: Mutex<Vec<Operation>>,
    /// One for each set that has been added so far.
    pub(crate) stages: Mutex<Vec<Stage>>,
    servers: Vec<Mutex<Server>>,
}

impl Cluster {
    /// Formats the disks of `sets` sets. Only the first is part of the cluster yet.
    pub fn new(world: World, shape: Shape, sets: usize, settings: Settings) -> Arc<Cluster> {
        Cluster::with_sizes(
            world,
            Numbering::uniform(shape).through(SetId(sets as u16 - 1)),
            settings,
        )
    }

    /// The same for sets of any sizes.
    pub fn with_sizes(world: World, sizes: Numbering, settings: Settings) -> Arc<Cluster> {
        let mut rng = world.with_rng(SimRng::fork);
        let network = SimNetwork::new(world.clone(), rng.fork(), sizes.clone());
        let server = |_| Server {
            disk: MemoryDisk::new(rng.bits()),
            bays: Bays::default(),
            bookmark: Arc::default(),
            has_machine_disk: false,
            resignation: Arc::default(),
            timing: Arc::default(),
            process: None,
            cert_version: 0,
            incarnation: 1,
            lost: None,
            forgotten: None,
            knows_of_copy: false,
            share_loss: None,
            is_hiding_files: false,
            is_out_of_sight: false,
            may_rejoin: false,
            has_been_unreadable: false,
            rotten: false,
            may_stop: false,
            disk_failures: 0,
            missed_shares: false,
            foreign_files: Vec::new(),
            quota_bytes: None,
            holds: 0,
            retired: false,
            highest_level: Format::CURRENT,
        };
        let servers = (0..sizes.servers()).map(server).map(Mutex::new).collect();
        let (oracle, history) = Default::default();
        let stages = Mutex::new(vec![Stage::Kept]);
        let index_sizes = index::random_sizes(&mut rng);
        let cluster = Arc::new(Cluster {
            world,
            network,
            shape: sizes.shape(SetId::FIRST),
            sizes,
            settings,
            index_sizes,
            merge_lanes: Mutex::new(1),
            has_operator: Mutex::new(true),
            oracle,
            history,
            stages,
            servers,
        });
        cluster.oracle.lock().least_history_bytes = cluster.settings.history_bytes;
        for id in 0..cluster.servers.len() {
            let disk = cluster.disk(id);
            shardwright_node::format(
                cluster.identity(id),
                Generation(0),
                &disk.shared(),
                &cluster.index_on(id, &disk),
            )
            .expect("a fresh disk");
        }
        cluster
    }

    /// The number of servers in the sets that have been added, whether or not they have left.
    pub fn size(&self) -> usize {
        self.members(self.stages.lock().len()).start
    }

    pub fn ids(&self) -> std::ops::Range<usize> {
        0..self.size()
    }

    pub fn server(&self, id: usize) -> MutexGuard<'_, Server> {
        self.servers[id].lock()
    }

    pub fn disk(&self, id: usize) -> MemoryDisk {
        self.server(id).disk.clone()
    }

    pub fn bays(&self, id: usize) -> Bays {
        self.server(id).bays.clone()
    }

    /// Gives most servers a few drives. None may have started yet.
    pub fn install_drives(&self) {
        count("run: with drives");
        let mut rng = self.world.with_rng(SimRng::fork);
        for id in 0..self.servers.len() {
            (0..rng.pick(&[0, 1, 2, 2, 3])).for_each(|_| self.bays(id).add(owner(id), &mut rng));
        }
    }

    pub fn has_drives(&self) -> bool {
        (0..self.servers.len()).any(|id| !self.bays(id).all().is_empty())
    }

    pub fn process(&self, id: usize) -> Option<(Pid, Arc<Node>)> {
        self.server(id).process.clone()
    }

    pub fn own_status(&self, id: usize) -> Option<NodeStatus> {
        self.server(id).own_status(id)
    }

    /// One of a server's counters, which begin at 0 whenever it starts.
    pub fn counter(&self, id: usize, name: &str) -> u64 {
        let metrics = self.process(id).map(|(_, node)| node.metrics()).unwrap_or_default();
        let found = metrics.iter().find(|metric| metric.name().ends_with(name));
        found.map_or(0, |metric| metric.get_metric()[0].get_counter().get_value() as u64)
    }

    /// The value of a gauge that has no labels, or 0 if the server does not report it yet.
    #[cfg(test)]
    pub fn gauge(&self, id: usize, name: &str) -> f64 {
        let metrics = self.process(id).expect("it runs").1.metrics();
        let gauge = metrics.iter().find(|it| it.name() == format!("shardwright_{name}"));
        gauge.map_or(0.0, |it| it.get_metric()[0].get_gauge().get_value())
    }

    /// Makes a server's disk small. If it is a voter's, history may from now on be cut to a
    /// sixteenth of the reserve, which is an eighth of the disk.
    pub fn limit_disk(&self, id: usize, capacity_bytes: u64) {
        self.disk(id).set_capacity(Some(capacity_bytes));
        if self.set_of(id) == 0 {
            let mut oracle = self.oracle.lock();
            oracle.least_history_bytes = oracle.least_history_bytes.min(capacity_bytes / 8 / 16);
        }
    }

    /// Whether a server's disk counts as one of the F failures that its set may have.
    pub fn is_harmed(&self, id: usize) -> bool {
        let mut server = self.server(id);
        if server.lost.is_some()
            || server.forgotten.is_some()
            || server.share_loss.is_some()
            || server.bays.has_loss()
        {
            server.own_status(id);
        }
        server.rotten
            || server.lost.is_some()
            || server.forgotten.is_some()
            || server.share_loss.is_some()
            || server.bays.has_loss()
    }

    /// A server that believes that it leads.
    pub fn leader(&self) -> Option<usize> {
        self.members(self.voting_set()).find(|&id| self.leads(id))
    }

    pub fn leads(&self, id: usize) -> bool {
        self.process(id).is_some_and(|(_, node)| node.status().leader == Some(id as u16))
    }

    /// The Raft term that a voter reports, or 0 if it reports none.
    pub fn term(&self, id: usize) -> u64 {
        let metrics = self.process(id).map(|(_, node)| node.metrics()).unwrap_or_default();
        let found = metrics.iter().find(|metric| metric.name() == "shardwright_term");
        found.map_or(0, |metric| metric.get_metric()[0].get_gauge().get_value() as u64)
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + use<> {
        self.world.sleep(Pid::HARNESS, duration)
    }

    /// Starts a server's process, unless it has one or is being held down.
    pub fn start(self: &Arc<Self>, id: usize) {
        let mut server = self.server(id);
        if server.process.is_some() || server.holds > 0 || server.retired {
            return;
        }
        say(format_args!("s{id} starts"));
        server.share_loss = server.share_loss.and(Some(ShareLoss::BeforeStart));
        let (world, pid) = (self.world.clone(), self.world.start_process(id as u16));
        let (timing, cluster) = (server.timing.clone(), Arc::downgrade(self));
        let started = world.now() + timing.lock().jumped;
        let disk = server.disk.for_process();
        let has_drives = !server.bays.all().is_empty();
        let surroundings = Surroundings {
            drives: has_drives.then(|| Arc::new(server.bays.clone()) as _),
            env: Env::new(ServerRuntime { world, pid, server: id, cluster, timing, started }),
            bookmark: server.bookmark.clone(),
            resignation: server.resignation.clone(),
            disk: disk.shared(),
            index: Arc::new(self.index_on(id, &disk)),
            network: self.network.port(id, server.cert_version),
            address: format!("s{id}"),
            endpoint: String::new(),
            locations: Vec::new(),
            highest_level: server.highest_level,
            generation: Generation(0),
            voting_set: SetId::FIRST,
            numbering: self.sizes.through(self.identity(id).set()),
        };
        let capacity_bytes = server.quota_bytes.unwrap_or(self.settings.capacity_bytes);
        let settings = Settings { capacity_bytes, ..self.settings.clone() };
        let node = Node::start(self.identity(id), settings, surroundings);
        self.network.listen(id, pid, node.clone());
        server.process = Some((pid, node.clone()));
        let cluster = self.clone();
        self.world.spawn(pid, async move { cluster.stopped(id, node.stopped().await) });
    }

    /// Ends a server's process, if it has one.
    pub fn stop(&self, id: usize, end: End) {
        say(format_args!("s{id} ends: {end:?}"));
        self.own_status(id);
        let process = self.server(id).process.take();
        // Stop the disk first, since dropping the tasks runs destructors that would write to it.
        match end {
            End::Kill => self.disk(id).kill(),
            End::PowerCut => self.cut_power(id),
        }
        self.bays(id).all().iter_mut().for_each(|bay| bay.disconnect(end == End::PowerCut));
        if let Some((pid, _)) = process {
            self.network.hang_up(id, end == End::Kill);
            self.world.kill(pid);
        }
    }

    /// Cuts a server's power, and checks that a sound index still opens. Otherwise the server would
    /// rejoin, and so hide the bug.
    fn cut_power(&self, id: usize) {
        let disk = self.disk(id);
        let open = || self.index_on(id, &disk.copy()).real.open().map(drop);
        let has_index = disk.durable_copy().contents("index/manifest").is_some();
        let was_sound = has_index && !self.server(id).rotten && open().is_ok();
        disk.crash();
        let server = self.server(id);
        let last = server.bookmark.lock().filter(|_| server.has_machine_disk);
        *server.bookmark.lock() = last.map(LogMark::as_warning);
        drop(server);
        if was_sound && let Err(error) = open() {
            panic!("not durable: after a power cut of server {id}, {error}");
        }
    }

    /// If a server's disk has died in the middle of some work, crashes the server there.
    pub fn reap(self: &Arc<Self>, id: usize) {
        if self.server(id).disk.is_dead() {
            count("fault: crash between two disk operations");
            let end =
                self.world.with_rng(|rng| rng.pick(&[End::Kill, End::PowerCut, End::PowerCut]));
            self.restart(id, end, 1000);
        }
    }

    /// Handles a server that has stopped by itself. The reason must be a fault that was really
    /// injected.
    fn stopped(self: &Arc<Self>, id: usize, stop: Stop) {
        say(format_args!("s{id} stops: {stop:?}"));
        let seems_old = self.set_of(id) > 0 && self.server(id).missed_shares;
        // A failed read excuses a restart for that very reason, and the rejoin that may follow.
        let is_for_a_read = self.server(id).has_been_unreadable
            && (stop == Stop::Superseded || stop.to_string().contains("cannot be read"));
        let may_rejoin = seems_old || is_for_a_read || self.server(id).may_rejoin;
        let (justified, what, max_delay_ms) = match stop {
            Stop::Restart(ref why) if why.contains("shares/ has been mounted") => {
                (self.server(id).missed_shares, "stop: for a late mount", 20)
            }
            Stop::Restart(ref why) if why.contains("has begun to vote without it") => {
                (self.set_of(id) > 0, "stop: late for a hand-over", 20)
            }
            Stop::Restart(_) | Stop::Superseded => {
                (self.is_harmed(id) || may_rejoin, "stop: to rejoin", 20)
            }
            Stop::Fatal(_) | Stop::Full => (self.server(id).may_stop, "stop: fatal", 1000),
            Stop::Twin => (self.server(id).may_stop, "stop: for a twin", 1000),
            Stop::Removed => return self.retire(id),
            Stop::Replaced => {
                panic!("stopped: server {id} gave way, but has the latest certificate version")
            }
        };
        let justified = justified || self.network.is_garbling();
        assert!(justified, "stopped: nothing was done to server {id} to cause {stop:?}");
        count(what);
        self.restart(id, End::Kill, max_delay_ms);
    }

    /// Retires a server whose set has been removed. It never starts again.
    fn retire(&self, id: usize) {
        let set = self.set_of(id);
        let stage = std::mem::replace(&mut self.stages.lock()[set], Stage::Removed);
        assert!(
            stage != Stage::Kept || set == 0 && !self.settings.first_set_holds_values,
            "stopped: server {id} left, but its set was not to be drained"
        );
        count("stop: removed");
        self.stop(id, End::Kill);
        self.server(id).retired = true;
    }

    fn restart(self: &Arc<Self>, id: usize, end: End, max_delay_ms: u64) {
        self.stop(id, end);
        let (cluster, delay) =
            (self.clone(), self.world.with_rng(|rng| rng.millis(1..=max_delay_ms)));
        self.world.after(Pid::HARNESS, delay, move || cluster.start(id));
    }

    /// Ends everything, so that its memory is freed.
    pub fn tear_down(&self) {
        self.world.end();
        for id in self.ids() {
            self.network.hang_up(id, false);
            self.server(id).process = None;
        }
    }

    pub fn identity(&self, id: usize) -> Identity {
        Identity::new(owner(id).cluster, ServerId(id as u16), &self.sizes)
    }

    /// The index on a server's disk, or on a copy of it.
    pub fn index_on(&self, id: usize, disk: &MemoryDisk) -> ObservedDir {
        let real = LsmDir {
            disk: disk.shared(),
            owner: owner(id),
            sizes: index::with_lanes(self.index_sizes, id, *self.merge_lanes.lock()),
        };
        ObservedDir { real, oracle: self.oracle.clone() }
    }
}
