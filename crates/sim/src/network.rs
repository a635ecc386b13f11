//! A network that loses, delays, reorders and repeats frames, and whose links can be cut one
//! direction at a time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::seal::checksum;
use shardwright_env::{Frame, Inbox, Lane, MAX_FRAME_BYTES, Network};

use crate::garble::Garbler;
use crate::rng::SimRng;
use crate::trace::count;
use crate::world::{Pid, World};

pub const LANES: [Lane; 4] = [Lane::Order, Lane::Write, Lane::Read, Lane::Background];

/// The loss, delay and duplication of frames on the links that are not cut.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    pub latency_us: u64,
    pub loss: f64,
    pub duplication: f64,
    /// The chance that a frame is held up for as much as seconds.
    pub straggling: f64,
}

impl Conditions {
    pub const FAIR: Conditions =
        Conditions { latency_us: 500, loss: 0.0, duplication: 0.0, straggling: 0.0 };

    pub fn random(rng: &mut SimRng) -> Conditions {
        Conditions {
            latency_us: rng.spread(100..=20_000),
            loss: rng.pick(&[0.0, 0.0, 0.002, 0.02, 0.15]),
            duplication: rng.pick(&[0.0, 0.0, 0.01, 0.1]),
            straggling: rng.pick(&[0.0, 0.0, 0.005, 0.05]),
        }
    }
}

/// One direction of one lane between two servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub from: usize,
    pub to: usize,
    pub lane: Lane,
}

/// Every link from one group of servers to another.
pub fn one_way(from: &[usize], to: &[usize]) -> Vec<Link> {
    let pairs = from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to)));
    pairs.flat_map(|(from, to)| LANES.map(|lane| Link { from, to, lane })).collect()
}

/// Every link between two groups of servers.
pub fn both_ways(one: &[usize], other: &[usize]) -> Vec<Link> {
    let pairs = one.iter().flat_map(|&a| other.iter().flat_map(move |&b| [(a, b), (b, a)]));
    pairs.flat_map(|(from, to)| LANES.map(|lane| Link { from, to, lane })).collect()
}

/// The frames that some servers have sent, each with its time.
pub type Tape = Vec<(Duration, Link, Bytes)>;

struct State {
    rng: SimRng,
    conditions: Conditions,
    garbler: Option<Garbler>,
    /// For each link, the number of partitions that cut it.
    cuts: Vec<u32>,
    /// The links whose frames are kept waiting, as on a connection that stalls and then recovers.
    stalled: Vec<Link>,
    /// The frames that wait on those links, and when each arrived.
    held: Vec<(Link, Bytes, Duration)>,
    /// The rate of each server's link in each direction, if that is limited, and when each will have
    /// carried the frames that it has been given: first on the way out, then on the way in.
    bytes_per_s: Option<u64>,
    busy_until: Vec<[Duration; 2]>,
    /// The longest that a frame has queued for those links.
    longest_queue: Duration,
    /// The links that are slow by themselves, each with its rate and when it will be idle.
    throttled: Vec<(Link, u64, Duration)>,
    /// The bytes that have been sent on any link.
    sent_bytes: usize,
    first_set_bytes: usize,
    /// The servers whose frames are being recorded.
    recording: Option<(Vec<usize>, Tape)>,
    listeners: Vec<Option<(Pid, Arc<dyn Inbox>)>>,
    /// For each server, whether its machine runs on without it, and so refuses connections.
    refuses: Vec<bool>,
    /// For each process, the servers that it has been told of or has heard from. Its configuration
    /// names only its own set and the voters.
    located: Vec<BTreeSet<usize>>,
    /// For each server id, the certificate version of the last machine to start with it.
    cert_versions: Vec<u64>,
}

impl State {
    fn cuts(&mut self, link: Link) -> &mut u32 {
        &mut self.cuts
            [(link.from * self.listeners.len() + link.to) * LANES.len() + link.lane as usize]
    }

    /// How long a frame queues for the links at both ends, which serve frames in the order of sending.
    fn queueing(&mut self, link: Link, bytes: usize, now: Duration) -> Duration {
        if let Some((_, rate, idle_at)) = self.throttled.iter_mut().find(|it| it.0 == link) {
            *idle_at = now.max(*idle_at) + Duration::from_secs_f64(bytes as f64 / *rate as f64);
            return *idle_at - now;
        }
        let Some(rate) = self.bytes_per_s else { return Duration::ZERO };
        let mut carry = |server: usize, way: usize| {
            let busy_until = &mut self.busy_until[server][way];
            *busy_until =
                now.max(*busy_until) + Duration::from_secs_f64(bytes as f64 / rate as f64);
            *busy_until - now
        };
        let queueing = carry(link.from, 0).max(carry(link.to, 1));
        self.longest_queue = self.longest_queue.max(queueing);
        queueing
    }

    fn delay(&mut self) -> Duration {
        if self.rng.chance(self.conditions.straggling) {
            count("fault: frame held up");
            return self.rng.millis(20..=4000);
        }
        let latency_us = self.conditions.latency_us;
        Duration::from_micros(self.rng.within(latency_us / 4..=latency_us))
    }
}

/// All the links of a cluster.
pub struct SimNetwork {
    world: World,
    sizes: Numbering,
    state: Mutex<State>,
}

impl SimNetwork {
    pub fn new(world: World, rng: SimRng, sizes: Numbering) -> Arc<SimNetwork> {
        let servers = sizes.servers();
        let cuts = vec![0; servers * servers * LANES.len()];
        let state = State {
            rng,
            conditions: Conditions::FAIR,
            garbler: None,
            cuts,
            stalled: Vec::new(),
            held: Vec::new(),
            bytes_per_s: None,
            busy_until: vec![[Duration::ZERO; 2]; servers],
            longest_queue: Duration::ZERO,
            throttled: Vec::new(),
            sent_bytes: 0,
            first_set_bytes: 0,
            recording: None,
            listeners: vec![None; servers],
            refuses: vec![false; servers],
            located: vec![BTreeSet::new(); servers],
            cert_versions: vec![0; servers],
        };
        Arc::new(SimNetwork { world, sizes, state: Mutex::new(state) })
    }

    /// The network interface through which one server sends.
    pub fn port(self: &Arc<Self>, server: usize, cert_version: u64) -> Arc<dyn Network> {
        self.state.lock().cert_versions[server] = cert_version;
        Arc::new(Port { network: self.clone(), server })
    }

    pub fn listen(&self, server: usize, pid: Pid, inbox: Arc<dyn Inbox>) {
        self.state.lock().refuses[server] = false;
        self.state.lock().listeners[server] = Some((pid, inbox));
    }

    /// Disconnects a server whose process has ended. Its peers are told after a kill, but not after
    /// a power cut.
    pub fn hang_up(self: &Arc<Self>, server: usize, loudly: bool) {
        let mut state = self.state.lock();
        let listener = state.listeners[server].take();
        state.located[server].clear();
        state.refuses[server] = loudly;
        for peer in (0..state.listeners.len()).filter(|_| loudly) {
            for lane in LANES {
                self.hint(&mut state, Link { from: peer, to: server, lane });
            }
            self.redial(Link { from: peer, to: server, lane: Lane::Order });
        }
        drop(state);
        drop(listener);
    }

    #[cfg(test)]
    pub fn sent_bytes(&self) -> usize {
        self.state.lock().sent_bytes
    }

    /// The part of those that the servers of the first set have sent each other.
    #[cfg(test)]
    pub fn first_set_bytes(&self) -> usize {
        self.state.lock().first_set_bytes
    }

    /// Records what these servers send during some work.
    #[cfg(test)]
    pub async fn record(&self, servers: &[usize], work: impl Future<Output = ()>) -> Tape {
        self.state.lock().recording = Some((servers.to_vec(), Tape::new()));
        work.await;
        self.state.lock().recording.take().expect("one recording is made at a time").1
    }

    /// Delivers the frames of another run, in order, at the times at which they were sent there.
    #[cfg(test)]
    pub async fn replay(self: &Arc<Self>, tape: Tape, adapt: impl Fn(usize, Bytes) -> Bytes) {
        // A tape cannot repeat an append that another has overtaken, so each link keeps its order.
        let mut arrived_by = std::collections::BTreeMap::<_, Duration>::new();
        for (at, link, frame) in tape {
            self.world.sleep(Pid::HARNESS, at.saturating_sub(self.world.now())).await;
            let latency = Duration::from_micros(self.state.lock().conditions.latency_us);
            let last = arrived_by.entry((link.from, link.to, link.lane as usize)).or_default();
            let wait = last.saturating_sub(self.world.now());
            *last = self.world.now() + wait + latency;
            self.launch(link, adapt(link.to, frame), wait);
        }
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.state.lock().conditions = conditions;
    }

    /// From now on some frames are accompanied by a garbled copy.
    pub fn garble(&self) {
        let state = &mut *self.state.lock();
        state.garbler = Some(Garbler::new(state.rng.fork()));
    }

    pub fn is_garbling(&self) -> bool {
        self.state.lock().garbler.is_some()
    }

    pub fn cut(&self, links: &[Link]) {
        let mut state = self.state.lock();
        links.iter().for_each(|&link| *state.cuts(link) += 1);
    }

    pub fn heal(&self, links: &[Link]) {
        let mut state = self.state.lock();
        links.iter().for_each(|&link| *state.cuts(link) -= 1);
    }

    /// Holds up the frames on these links, and releases those on any others.
    pub fn stall(self: &Arc<Self>, links: &[Link]) {
        self.state.lock().stalled = links.to_vec();
        let held = std::mem::take(&mut self.state.lock().held);
        for (link, frame, arrived) in held {
            // They go on in no order, within a millisecond.
            let phase = (self.world.now() - arrived).subsec_nanos() % 1_000_000;
            self.launch(link, frame, Duration::new(0, 1_000_000 - phase));
        }
    }

    /// Puts each server behind a link of this rate. Servers that start from now on will measure it.
    #[cfg(test)]
    pub fn limit_links(&self, bytes_per_s: u64) {
        self.state.lock().bytes_per_s = Some(bytes_per_s);
    }

    /// The longest that a frame has queued for those links since this was last called.
    #[cfg(test)]
    pub fn take_longest_queue(&self) -> Duration {
        std::mem::take(&mut self.state.lock().longest_queue)
    }

    /// Has a client's bytes cross a server's inbound link, and says how long that takes.
    #[cfg(test)]
    pub fn carry_to(&self, server: usize, bytes: usize) -> Duration {
        let (mut state, now) = (self.state.lock(), self.world.now());
        let rate = state.bytes_per_s.expect("the links have a rate");
        let busy_until = &mut state.busy_until[server][1];
        *busy_until = now.max(*busy_until) + Duration::from_secs_f64(bytes as f64 / rate as f64);
        *busy_until - now
    }

    /// Gives each of these links this rate, whatever its server's other links carry.
    #[cfg(test)]
    pub fn throttle(&self, links: &[Link], bytes_per_s: u64) {
        let throttled = links.iter().map(|&link| (link, bytes_per_s, Duration::ZERO));
        self.state.lock().throttled.extend(throttled);
    }

    /// Whether any lane between two servers is cut, in either direction.
    pub fn are_partitioned(&self, one: usize, other: usize) -> bool {
        let mut state = self.state.lock();
        both_ways(&[one], &[other]).into_iter().any(|link| *state.cuts(link) > 0)
    }

    /// Tells a link's sender that its connection broke.
    fn hint(&self, state: &mut State, link: Link) {
        if let Some((pid, inbox)) = state.listeners[link.from].clone() {
            let peer = ServerId(link.to as u16);
            self.world.after(pid, state.delay(), move || inbox.broken(peer, link.lane));
        }
    }

    /// Within a set, the real network dials again when a connection breaks, without waiting for a frame.
    fn redial(self: &Arc<Self>, link: Link) {
        let set = |id| self.sizes.set_of(ServerId(id as u16));
        if set(link.from) == set(link.to) {
            let network = self.clone();
            let dial = move || network.refuse(&mut network.state.lock(), link);
            self.world.after(Pid::HARNESS, Duration::from_millis(50), dial);
        }
    }

    /// Tells a link's sender if nothing listens at the other end, a round trip from now.
    fn refuse(&self, state: &mut State, link: Link) {
        let back = Link { from: link.to, to: link.from, ..link };
        if state.refuses[link.to]
            && link.lane == Lane::Order
            && *state.cuts(link) + *state.cuts(back) == 0
            && let Some((pid, inbox)) = state.listeners[link.from].clone()
        {
            let round_trip = Duration::from_micros(2 * state.conditions.latency_us);
            self.world.after(pid, round_trip, move || inbox.refused(ServerId(link.to as u16)));
        }
    }

    fn send(self: &Arc<Self>, link: Link, frame: Bytes) -> bool {
        let state = &mut *self.state.lock();
        let set = |id| self.sizes.set_of(ServerId(id as u16)).0;
        let is_configured = [0, set(link.from)].contains(&set(link.to));
        if !is_configured && !state.located[link.from].contains(&link.to) {
            count("network: no address for a server");
            return false;
        }
        state.sent_bytes += frame.len();
        if set(link.from) == 0 && set(link.to) == 0 {
            state.first_set_bytes += frame.len();
        }
        if let Some((_, tape)) =
            state.recording.as_mut().filter(|(from, _)| from.contains(&link.from))
        {
            tape.push((self.world.now(), link, frame.clone()));
        }
        let reachable = *state.cuts(link) == 0 && state.listeners[link.to].is_some();
        if !reachable || state.rng.chance(state.conditions.loss) {
            if reachable {
                count("fault: frame lost");
            }
            self.refuse(state, link);
            if state.rng.chance(0.1) {
                self.hint(state, link);
            }
            // The sender may or may not be told that the frame was lost.
            return state.rng.chance(0.7);
        }
        if state.rng.chance(state.conditions.duplication) {
            count("fault: frame repeated");
            self.launch(link, frame.clone(), state.delay() * 3);
        }
        if let Some(copy) = state.garbler.as_mut().and_then(|it| it.copy(link.lane, &frame)) {
            self.launch(link, copy, state.delay() / 2);
        }
        let queueing = state.queueing(link, frame.len(), self.world.now());
        self.launch(link, frame, queueing + state.delay());
        true
    }

    /// A frame is addressed to a server id and not to a process, so it may arrive after a restart.
    fn launch(self: &Arc<Self>, link: Link, frame: Bytes, delay: Duration) {
        let network = self.clone();
        self.world.after(Pid::HARNESS, delay, move || {
            if network.state.lock().stalled.contains(&link) {
                return network.state.lock().held.push((link, frame, network.world.now()));
            }
            let Some((pid, inbox)) = network.state.lock().listeners[link.to].clone() else {
                return;
            };
            network.state.lock().located[link.to].insert(link.from);
            let from = ServerId(link.from as u16);
            network.world.after(pid, Duration::ZERO, move || inbox.receive(from, link.lane, frame));
        });
    }
}

struct Port {
    network: Arc<SimNetwork>,
    server: usize,
}

impl Network for Port {
    fn send(&self, to: ServerId, lane: Lane, mut frame: Frame) -> bool {
        let frame = if frame.len() == 1 { frame.remove(0) } else { frame.concat().into() };
        assert!(frame.len() <= MAX_FRAME_BYTES, "a frame is too large");
        assert_ne!(usize::from(to.0), self.server, "a server sent a frame to itself");
        self.network.world.add_to_fingerprint(checksum(&frame).into());
        self.network.send(Link { from: self.server, to: to.0.into(), lane }, frame)
    }

    fn locate(&self, server: ServerId, address: &str) {
        assert_eq!(address, format!("s{server}"), "a server is looked for at another's address");
        self.network.state.lock().located[self.server].insert(server.0.into());
    }

    fn is_loopback(&self) -> bool {
        self.network.state.lock().bytes_per_s.is_none()
    }

    fn cert_version(&self) -> u64 {
        self.network.state.lock().cert_versions[self.server]
    }

    /// A replaced machine never runs again in the simulator, so there is none to refuse.
    fn supersede(&self, server: ServerId, cert_version: u64) {
        let present = self.network.state.lock().cert_versions[usize::from(server.0)];
        assert!(cert_version <= present, "the machine that runs as {server} is shut out");
    }
}
