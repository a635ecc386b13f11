//! What can be wrong with a server that has lost no byte, for good or on and off.
//!
//! A server that is down is the easiest kind of faulty server, because its peers can ignore it. The
//! hard ones do a part of their job: they keep restarting, answer seconds late, or reach only some
//! peers. Promise 4 allows F of those, and they may have any number of ailments each.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, Either, Shared, join_all, pending, select};

use crate::cluster::{Cluster, End};
use crate::dice::Dice;
use crate::network::{LANES, Link, both_ways, one_way};
use crate::trace::say;
use crate::world::Pid;

/// What an ailment does to its server while it is in force.
#[derive(Clone, Debug)]
pub enum Symptom {
    Down(End),
    Paused,
    /// Every request to the disk takes this long, and up to a second more.
    SlowDisk(Duration),
    FullDisk,
    Cut(Vec<Link>),
}

/// A symptom, and when it shows.
#[derive(Clone, Debug)]
pub struct Ailment {
    symptom: Symptom,
    /// How long the server is spared at first.
    onset: Duration,
    /// How long each bout lasts, and how long the server is well between two.
    /// `None` stands for ever.
    ill: Option<Duration>,
    well: Option<Duration>,
}

impl Ailment {
    /// An ailment that begins at once, and lasts until it is cured.
    pub fn lasting(symptom: Symptom) -> Ailment {
        Ailment { symptom, onset: Duration::ZERO, ill: None, well: None }
    }

    /// One that comes and goes. With [`Symptom::Down`] that is a crash loop.
    pub fn recurring(symptom: Symptom, ill: Duration, well: Duration) -> Ailment {
        Ailment { symptom, onset: Duration::ZERO, ill: Some(ill), well: Some(well) }
    }

    /// One that passes after some time.
    pub fn passing(symptom: Symptom, ill: Duration) -> Ailment {
        Ailment { symptom, onset: Duration::ZERO, ill: Some(ill), well: None }
    }

    /// The same ailment, beginning later.
    pub fn after(self, onset: Duration) -> Ailment {
        Ailment { onset, ..self }
    }

    fn random(cluster: &Cluster, id: usize, dice: &mut Dice) -> Ailment {
        let symptom = Symptom::random(cluster, id, dice);
        // A server that is down or paused for good would hide whatever else ails it.
        let is_disabling = matches!(symptom, Symptom::Down(_) | Symptom::Paused);
        let (ill, well) = match dice.below(3) {
            // About as long as the servers wait for each other, so that their timers are just reset.
            0 => (Duration::from_millis(dice.within(4000..=6500)), dice.millis(50..=1500)),
            _ => (dice.millis(50..=8000), dice.millis(50..=8000)),
        };
        let ailment = match dice.weighted(&[(0, if is_disabling { 1 } else { 12 }), (1, 6), (2, 1)])
        {
            0 => Ailment::lasting(symptom),
            1 => Ailment::recurring(symptom, ill, well),
            _ => Ailment::passing(symptom, ill),
        };
        ailment.after(if dice.chance(0.5) { Duration::ZERO } else { dice.millis(20..=7000) })
    }

    /// Runs its course until `cure` is ready. If it begins at once, it has begun when this returns.
    fn start(self, cluster: Arc<Cluster>, id: usize, cure: Cure) -> BoxFuture<'static, ()> {
        let mut bout = self.onset.is_zero().then(|| self.symptom.begin(&cluster, id));
        let world = cluster.world.clone();
        let course = async move {
            let (ill, well) = (self.ill, self.well);
            let mut wait = if bout.is_some() { ill } else { Some(self.onset) };
            while passes_before(&cluster, wait, &cure).await {
                match bout.take() {
                    Some(process) => self.symptom.end(&cluster, id, process),
                    None => bout = Some(self.symptom.begin(&cluster, id)),
                }
                wait = if bout.is_some() { ill } else { well };
            }
            bout.into_iter().for_each(|process| self.symptom.end(&cluster, id, process));
        };
        world.launch(course).boxed()
    }
}

type Cure = Shared<oneshot::Receiver<()>>;

/// Waits for some time, or for ever. Returns `false` as soon as the cure comes.
async fn passes_before(cluster: &Cluster, time: Option<Duration>, cure: &Cure) -> bool {
    let timer = time.map_or_else(|| pending().boxed(), |time| cluster.sleep(time).boxed());
    matches!(select(cure.clone(), timer).await, Either::Right(_))
}

impl Symptom {
    fn random(cluster: &Cluster, id: usize, dice: &mut Dice) -> Symptom {
        match dice.below(12) {
            0..3 => Symptom::Down(dice.pick(&[End::Kill, End::PowerCut])),
            3..5 => Symptom::Paused,
            5..7 => {
                Symptom::SlowDisk(Duration::from_millis(dice.pick(&[0, 500, 1500, 1500, 6000])))
            }
            7 => Symptom::FullDisk,
            _ => Symptom::Cut(random_links(cluster, id, dice)),
        }
    }

    /// Returns the process that was running.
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
                timing.lock().disk_drags += 1;
            }
            Symptom::FullDisk => {
                say(format_args!("the disk of s{id} is full"));
                cluster.server(id).may_stop = true;
                cluster.server(id).disk_failures += 1;
                cluster.limit_disk(id, 0);
            }
            Symptom::Cut(links) => {
                say(format_args!("links of s{id} are cut: {}", describe(links)));
                cluster.wires.cut(links);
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
                timing.lock().disk_drags -= 1;
            }
            Symptom::FullDisk => {
                say(format_args!("the disk of s{id} has room again"));
                cluster.server(id).disk_failures -= 1;
                cluster.disk(id).set_capacity(None);
            }
            Symptom::Cut(links) => {
                say(format_args!("links of s{id} are mended: {}", describe(links)));
                cluster.wires.mend(links);
            }
        }
    }
}

/// Links to or from a server, or both: with one peer, with some, with all but one or with all, and
/// on every lane or on one.
fn random_links(cluster: &Cluster, id: usize, dice: &mut Dice) -> Vec<Link> {
    let among = if dice.chance(0.5) { cluster.members(cluster.set_of(id)) } else { cluster.ids() };
    let peers = Vec::from_iter(among.filter(|&peer| peer != id));
    let counts = [1, dice.below(peers.len() + 1), peers.len().saturating_sub(1), peers.len()];
    let count = dice.pick(&counts);
    let peers = dice.sample(peers, count);
    let mut links = match dice.below(4) {
        0 => one_way(&[id], &peers),
        1 => one_way(&peers, &[id]),
        _ => both_ways(&[id], &peers),
    };
    if dice.chance(0.2) {
        let lane = dice.pick(&LANES);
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

/// Ailments that are running their course.
pub struct Ailing {
    cure: oneshot::Sender<()>,
    courses: Vec<BoxFuture<'static, ()>>,
}

impl Ailing {
    /// Gives each server its ailment. A server may be named several times.
    pub fn new(
        cluster: &Arc<Cluster>,
        cases: impl IntoIterator<Item = (usize, Ailment)>,
    ) -> Ailing {
        let (cure, cured) = oneshot::channel();
        let cured = cured.shared();
        let start =
            |(id, ailment): (usize, Ailment)| ailment.start(cluster.clone(), id, cured.clone());
        Ailing { courses: cases.into_iter().map(start).collect(), cure }
    }

    /// Gives each of these servers up to three ailments.
    pub fn at_random(cluster: &Arc<Cluster>, servers: &[usize], dice: &mut Dice) -> Ailing {
        let mut cases = Vec::new();
        for &id in servers {
            cases.extend((0..dice.within(1..=3)).map(|_| (id, Ailment::random(cluster, id, dice))));
        }
        Ailing::new(cluster, cases)
    }

    /// Ends them all, and starts the servers that they have kept down.
    pub async fn cure(self) {
        drop(self.cure);
        join_all(self.courses).await;
    }
}
