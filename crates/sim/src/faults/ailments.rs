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
use crate::network::{LANES, Link};
use crate::trace::say;
use crate::world::Pid;

/// What an ailment does to its server while it is in force.
#[derive(Clone, Debug)]
pub enum Symptom {
    Down(End),
    Paused,
    /// Every request to the disk takes this long, and up to a second more.
    SlowDisk(Duration),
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
            Symptom::Cut(links) => {
                say(format_args!("links of s{id} are mended: {}", describe(links)));
                cluster.wires.mend(links);
            }
        }
    }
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

    /// Ends them all, and starts the servers that they have kept down.
    pub async fn cure(self) {
        drop(self.cure);
        join_all(self.courses).await;
    }
}
