//! Gray faults: a server has lost no data, but does only a part of its job, permanently or on and
//! off.
//!
//! A server that is down is the easiest kind of faulty server, because its peers can ignore it. The
//! hard ones keep restarting, answer seconds late, or reach only some peers. Promise 4 allows F of
//! those, and each may have any number of gray faults.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, Shared, join_all, pending, select};

use crate::cluster::{Cluster, End};
use crate::network::{LANES, Link, both_ways, one_way};
use crate::rng::SimRng;
use crate::trace::say;
use crate::world::Pid;

/// What a gray fault does to its server while it is in force.
#[derive(Clone, Debug)]
pub enum Symptom {
    Down(End),
    Paused,
    /// Every request to the disk takes this long, and up to a second more.
    SlowDisk(Duration),
    FullDisk,
    Cut(Vec<Link>),
}

/// A symptom, and when it is active.
#[derive(Clone, Debug)]
pub struct GrayFault {
    symptom: Symptom,
    /// The delay before the fault first appears.
    onset: Duration,
    /// How long the fault is active each time, and how long it is inactive in between. `None` means
    /// for ever.
    active_for: Option<Duration>,
    inactive_for: Option<Duration>,
}

impl GrayFault {
    /// A fault that begins at once, and lasts until it is healed.
    pub fn lasting(symptom: Symptom) -> GrayFault {
        GrayFault { symptom, onset: Duration::ZERO, active_for: None, inactive_for: None }
    }

    /// A fault that comes and goes. With [`Symptom::Down`] that is a crash loop.
    pub fn recurring(symptom: Symptom, active_for: Duration, inactive_for: Duration) -> GrayFault {
        GrayFault {
            symptom,
            onset: Duration::ZERO,
            active_for: Some(active_for),
            inactive_for: Some(inactive_for),
        }
    }

    /// A fault that ends after some time.
    pub fn passing(symptom: Symptom, active_for: Duration) -> GrayFault {
        GrayFault {
            symptom,
            onset: Duration::ZERO,
            active_for: Some(active_for),
            inactive_for: None,
        }
    }

    /// The same gray fault, beginning later.
    pub fn after(self, onset: Duration) -> GrayFault {
        GrayFault { onset, ..self }
    }

    fn random(cluster: &Cluster, id: usize, rng: &mut SimRng) -> GrayFault {
        let symptom = Symptom::random(cluster, id, rng);
        // A server that is permanently down or paused would hide its other faults.
        let is_disabling = matches!(symptom, Symptom::Down(_) | Symptom::Paused);
        let (active_for, inactive_for) = match rng.below(3) {
            // About as long as the servers wait for each other, so that it returns just in time to
            // reset their timers.
            0 => (Duration::from_millis(rng.within(4000..=6500)), rng.millis(50..=1500)),
            _ => (rng.millis(50..=8000), rng.millis(50..=8000)),
        };
        let fault = match rng.weighted(&[(0, if is_disabling { 1 } else { 12 }), (1, 6), (2, 1)]) {
            0 => GrayFault::lasting(symptom),
            1 => GrayFault::recurring(symptom, active_for, inactive_for),
            _ => GrayFault::passing(symptom, active_for),
        };
        fault.after(if rng.chance(0.5) { Duration::ZERO } else { rng.millis(20..=7000) })
    }

    /// Runs the fault until `heal` is ready. If it begins at once, it has begun when this returns.
    fn start(self, cluster: Arc<Cluster>, id: usize, heal: HealSignal) -> BoxFuture<'static, ()> {
        let mut bout = self.onset.is_zero().then(|| self.symptom.begin(&cluster, id));
        let world = cluster.world.clone();
        let course = async move {
            let (active_for, inactive_for) = (self.active_for, self.inactive_for);
            let mut wait = if bout.is_some() { active_for } else { Some(self.onset) };
            while passes_before(&cluster, wait, &heal).await {
                match bout.take() {
                    Some(process) => self.symptom.end(&cluster, id, process),
                    None => bout = Some(self.symptom.begin(&cluster, id)),
                }
                wait = if bout.is_some() { active_for } else { inactive_for };
            }
            bout.into_iter().for_each(|process| self.symptom.end(&cluster, id, process));
        };
        world.launch(course).boxed()
    }
}

type HealSignal = Shared<oneshot::Receiver<()>>;

/// Waits for some time, or for ever. Returns `false` as soon as the fault is healed.
async fn passes_before(cluster: &Cluster, time: Option<Duration>, heal: &HealSignal) -> bool {
    let timer = time.map_or_else(|| pending().boxed(), |time| cluster.sleep(time).boxed());
    matches!(select(heal.clone(), timer).await, Either::Right(_))
}

impl Symptom {
    fn random(cluster: &Cluster, id: usize, rng: &mut SimRng) -> Symptom {
        match rng.below(12) {
            0..3 => Symptom::Down(rng.pick(&[End::Kill, End::PowerCut])),
            3..5 => Symptom::Paused,
            5..7 => Symptom::SlowDisk(Duration::from_millis(rng.pick(&[0, 500, 1500, 1500, 6000]))),
            7 => Symptom::FullDisk,
            _ => Symptom::Cut(random_links(cluster, id, rng)),
        }
    }

    /// Makes the symptom appear. Returns the process that was running.
    fn begin(&self, cluster: &Cluster, id: usize) -> Option<Pid> {
        let process = cluster.process(id).map(|(pid, _)| pid);
        match self {
            Symptom::Down(end) => {
                cluster.stop(id, *end);
                cluster.server(id).holds += 1;
            }
            Symptom::Paused => {
                say(format_args!("s{id} is paused"));
                process.into_iter().for_each(|pid| cluster.world.pause(pid));
            }
            Symptom::SlowDisk(delay) => {
                say(format_args!("the disk of s{id} takes {delay:?} and more"));
                let timing = cluster.server(id).timing.clone();
                timing.lock().disk_delay += *delay;
                timing.lock().disk_slowdowns += 1;
            }
            Symptom::FullDisk => {
                say(format_args!("the disk of s{id} is full"));
                cluster.server(id).may_stop = true;
                cluster.server(id).disk_failures += 1;
                cluster.limit_disk(id, 0);
            }
            Symptom::Cut(links) => {
                say(format_args!("links of s{id} are cut: {}", describe(links)));
                cluster.network.cut(links);
            }
        }
        process
    }

    fn end(&self, cluster: &Arc<Cluster>, id: usize, process: Option<Pid>) {
        match self {
            Symptom::Down(_) => {
                cluster.server(id).holds -= 1;
                cluster.start(id);
            }
            Symptom::Paused => {
                say(format_args!("s{id} resumes"));
                process.into_iter().for_each(|pid| cluster.world.resume(pid));
            }
            Symptom::SlowDisk(delay) => {
                say(format_args!("the disk of s{id} is no longer slow"));
                let timing = cluster.server(id).timing.clone();
                timing.lock().disk_delay -= *delay;
                timing.lock().disk_slowdowns -= 1;
            }
            Symptom::FullDisk => {
                say(format_args!("the disk of s{id} has room again"));
                cluster.server(id).disk_failures -= 1;
                cluster.disk(id).set_capacity(None);
            }
            Symptom::Cut(links) => {
                say(format_args!("links of s{id} are mended: {}", describe(links)));
                cluster.network.heal(links);
            }
        }
    }
}

/// Links to or from a server, or both: with one peer, with some, with all but one or with all, and
/// on every lane or on one.
fn random_links(cluster: &Cluster, id: usize, rng: &mut SimRng) -> Vec<Link> {
    let among = if rng.chance(0.5) { cluster.members(cluster.set_of(id)) } else { cluster.ids() };
    let peers = Vec::from_iter(among.filter(|&peer| peer != id));
    let counts = [1, rng.below(peers.len() + 1), peers.len().saturating_sub(1), peers.len()];
    let count = rng.pick(&counts);
    let peers = rng.sample(peers, count);
    let mut links = match rng.below(4) {
        0 => one_way(&[id], &peers),
        1 => one_way(&peers, &[id]),
        _ => both_ways(&[id], &peers),
    };
    if rng.chance(0.2) {
        let lane = rng.pick(&LANES);
        links.retain(|link| link.lane == lane);
    }
    links
}

/// The directions and the lanes of some links, for the trace.
fn describe(links: &[Link]) -> String {
    let mut ends = Vec::from_iter(links.iter().map(|link| format!("{}>{}", link.from, link.to)));
    ends.dedup();
    let lanes = LANES.into_iter().filter(|&lane| links.iter().any(|link| link.lane == lane));
    format!("{} on {:?}", ends.join(" "), Vec::from_iter(lanes))
}

/// The gray faults that are in progress.
pub struct ActiveGrayFaults {
    heal: oneshot::Sender<()>,
    courses: Vec<BoxFuture<'static, ()>>,
}

impl ActiveGrayFaults {
    /// Gives each server its gray fault. A server may be named several times.
    pub fn new(
        cluster: &Arc<Cluster>,
        cases: impl IntoIterator<Item = (usize, GrayFault)>,
    ) -> ActiveGrayFaults {
        let (heal, healed) = oneshot::channel();
        let healed = healed.shared();
        let start =
            |(id, fault): (usize, GrayFault)| fault.start(cluster.clone(), id, healed.clone());
        ActiveGrayFaults { courses: cases.into_iter().map(start).collect(), heal }
    }

    /// Gives each of these servers up to three gray faults.
    pub fn at_random(
        cluster: &Arc<Cluster>,
        servers: &[usize],
        rng: &mut SimRng,
    ) -> ActiveGrayFaults {
        let mut cases = Vec::new();
        for &id in servers {
            cases.extend((0..rng.within(1..=3)).map(|_| (id, GrayFault::random(cluster, id, rng))));
        }
        ActiveGrayFaults::new(cluster, cases)
    }

    /// Ends them all, and starts the servers that they have kept down.
    pub async fn heal(self) {
        drop(self.heal);
        join_all(self.courses).await;
    }
}
