//! The `Env` of one simulated server process: its own clocks, and a disk with latency.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shardwright_env::{Moment, Runtime};

use crate::cluster::Cluster;
use crate::rng::SimRng;
use crate::trace::count;
use crate::world::{Pid, World};

/// How faults have changed a machine's clocks and its disk's latency.
#[derive(Clone, Copy, Debug, Default)]
pub struct Timing {
    /// How far the monotonic clock has jumped ahead.
    pub jumped: Duration,
    /// What the wall clock read when the run began.
    pub wall_origin_ms: u64,
    /// The number of faults that slow the disk.
    pub disk_slowdowns: u32,
    /// How much longer every request to the disk takes.
    pub disk_delay: Duration,
    /// How fast the disk's files can grow, if that has a limit.
    pub disk_bytes_per_s: Option<u64>,
    /// When the disk will have written all that it has taken, at that rate.
    pub disk_busy_until: Duration,
    /// Turns off the disk's rare stalls of up to half a second, for a scenario that measures
    /// shorter delays.
    pub never_stalls: bool,
    /// How full the machine's processors seem, from 0 to 1.
    pub crowding: f64,
}

impl Timing {
    fn charge_disk(&mut self, now: Duration, bytes: u64) {
        if let Some(rate) = self.disk_bytes_per_s {
            let time = Duration::from_secs_f64(bytes as f64 / rate as f64);
            self.disk_busy_until = self.disk_busy_until.max(now) + time;
        }
    }
}

#[derive(Clone)]
pub struct ServerRuntime {
    pub world: World,
    pub pid: Pid,
    pub server: usize,
    pub cluster: Weak<Cluster>,
    pub timing: Arc<Mutex<Timing>>,
    /// The machine's monotonic clock when the process started.
    pub started: Duration,
}

impl ServerRuntime {
    fn disk_latency(&self, rng: &mut SimRng) -> Duration {
        if self.timing.lock().disk_slowdowns > 0 {
            rng.millis(10..=1000)
        } else if rng.chance(0.002) && !self.timing.lock().never_stalls {
            count("fault: disk stall");
            let stall = rng.millis(20..=500);
            crate::trace::say(format_args!("a disk stalls for {stall:?}"));
            stall
        } else {
            rng.micros(20..=4000)
        }
    }
}

/// Does some work on a disk after its latency. If a fault has `slowed` that disk, the wait ends soon
/// after the fault does. Otherwise a server would be slow for longer than the fault budget knows.
fn after_latency(
    world: World,
    pid: Pid,
    latency: Duration,
    slowed: Option<Arc<Mutex<Timing>>>,
    work: impl FnOnce() + Send + 'static,
) {
    const STEP: Duration = Duration::from_millis(100);
    let Some(timing) = slowed.filter(|_| latency > STEP) else {
        return world.after(pid, latency, work);
    };
    world.clone().after(pid, STEP, move || {
        let left = if timing.lock().disk_slowdowns > 0 { latency - STEP } else { Duration::ZERO };
        after_latency(world, pid, left, Some(timing), work);
    });
}

impl Runtime for ServerRuntime {
    fn now(&self) -> Moment {
        self.world.now() + self.timing.lock().jumped - self.started
    }

    fn wall_ms(&self) -> u64 {
        self.world.now().as_millis() as u64 + self.timing.lock().wall_origin_ms
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.world.sleep(self.pid, duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.world.spawn_boxed(self.pid, task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        let Timing { disk_delay, disk_busy_until, .. } = *self.timing.lock();
        let latency = self.world.with_rng(|rng| self.disk_latency(rng))
            + disk_delay
            + disk_busy_until.saturating_sub(self.world.now());
        let timing = self.timing.clone();
        let (cluster, server) = (self.cluster.clone(), self.server);
        let slowed = (self.timing.lock().disk_slowdowns > 0).then(|| self.timing.clone());
        after_latency(self.world.clone(), self.pid, latency, slowed, move || {
            let cluster = cluster.upgrade().expect("the cluster outlives its processes");
            let disk = cluster.disk(server);
            let before = disk.used_bytes();
            work();
            timing
                .lock()
                .charge_disk(cluster.world.now(), disk.used_bytes().saturating_sub(before));
            let meta = cluster.process(server).and_then(|(_, node)| node.applied_meta());
            let mut oracle = cluster.oracle.lock();
            oracle.end_round(meta.as_deref());
            oracle.note_time(cluster.world.turns(), cluster.world.now());
            drop(oracle);
            // If the disk died partway through, that was the moment of a crash, and the process
            // must not live to act on the error.
            cluster.reap(server);
        });
    }

    /// Work on a drive that hangs begins only when the fault is over.
    fn spawn_blocking_on(&self, drive: &str, work: Box<dyn FnOnce() + Send>) {
        let cluster = self.cluster.upgrade().expect("the cluster outlives its processes");
        if !cluster.bays(self.server).is_hung(drive) {
            return self.spawn_blocking(work);
        }
        let (runtime, drive) = (self.clone(), drive.to_owned());
        let retry = move || runtime.spawn_blocking_on(&drive, work);
        self.world.after(self.pid, Duration::from_millis(100), retry);
    }

    fn random(&self) -> u64 {
        self.world.with_rng(SimRng::bits)
    }

    fn crowding(&self) -> f64 {
        self.timing.lock().crowding
    }

    fn cpu_wait(&self) -> Option<Duration> {
        let percent = [None, Some(30), Some(100), Some(100)][self.server % 4];
        percent.map(|percent| self.now() * percent / 100)
    }
}
