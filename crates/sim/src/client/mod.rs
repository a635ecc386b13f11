//! Clients: they make requests of any server, compare every byte they get, and keep the history.

mod archive;
mod front;
mod parts;
#[cfg(test)]
mod steered;
mod streams;
mod workload;

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, select};
use shardwright_api::{Error, Position, Result, Service};

use self::front::{Stalls, serve};
#[cfg(test)]
pub use self::steered::{Ids, Steered};
#[cfg(test)]
pub use self::streams::{Broadcast, Viewed};
pub use self::workload::Workload;
use crate::cluster::Cluster;
use crate::history::{Answer, Operation, Request};
use crate::rng::SimRng;
use crate::trace::{count, say};
use crate::world::Pid;

/// The bucket that always exists.
pub const PERMANENT_BUCKET: &str = "steady";
/// The bucket that clients create and delete.
const TRANSIENT_BUCKET: &str = "fickle";

const PROGRESS_LIMIT: Duration = Duration::from_secs(60);

pub struct Client {
    cluster: Arc<Cluster>,
    rng: SimRng,
    /// The highest position that it has heard of.
    position: Position,
    /// The chance that it stops for a while in the middle of a download.
    slowness: f64,
    stalls: Stalls,
}

impl Client {
    pub fn new(cluster: &Arc<Cluster>) -> Client {
        Client {
            cluster: cluster.clone(),
            rng: cluster.world.with_rng(SimRng::fork),
            position: Position(0),
            slowness: 0.0,
            stalls: Stalls::Sometimes,
        }
    }

    /// A client that sends its values without a pause, so that a put's time is all the servers'.
    pub fn prompt(cluster: &Arc<Cluster>) -> Client {
        Client { stalls: Stalls::Never, ..Client::new(cluster) }
    }

    /// A client that sends each value at once, and finishes its put only after this pause.
    pub fn hesitant(cluster: &Arc<Cluster>, pause: Duration) -> Client {
        Client { stalls: Stalls::BeforeTheEnd(pause), ..Client::new(cluster) }
    }

    /// A random server. Its set may have been removed, if the server has not noticed yet.
    fn any_server(&mut self) -> usize {
        let servers = self.cluster.ids().filter(|&id| !self.cluster.server(id).retired);
        self.rng.pick(&Vec::from_iter(servers))
    }

    /// Retries a request until it gets an answer. Without faults, that must not take long.
    pub async fn retry(&mut self, server: usize, request: impl Fn() -> Request) {
        self.retry_unless(server, request, || false).await;
    }

    /// Like [`Client::retry`], but stops if the caller's condition holds, or the server's set has
    /// been removed.
    pub async fn retry_unless(
        &mut self,
        server: usize,
        request: impl Fn() -> Request,
        is_excused: impl Fn() -> bool,
    ) {
        let deadline = self.cluster.world.now() + PROGRESS_LIMIT;
        while !self.ask(server, request(), PROGRESS_LIMIT / 6).await.is_definite() {
            if is_excused() || self.cluster.is_removed(self.cluster.set_of(server)) {
                return;
            }
            let status = || self.cluster.process(server).map(|(_, node)| node.status());
            let in_time = self.cluster.world.now() < deadline;
            assert!(in_time, "no progress: server {server} says {:?}; {:?}", status(), request());
            self.cluster.sleep(Duration::from_millis(250)).await;
        }
    }

    /// Makes one request, and records it.
    pub async fn ask(&mut self, server: usize, request: Request, timeout: Duration) -> Answer {
        if self.cluster.process(server).is_none() {
            self.cluster.sleep(Duration::from_millis(5)).await;
            return Answer::Declined;
        }
        let (world, slowness, stalls) = (self.cluster.world.clone(), self.slowness, self.stalls);
        let (called, asked) = (world.turns(), request.clone());
        say(format_args!("client asks s{server} ({called}): {request:?}"));
        let answer =
            self.call(server, timeout, |node| serve(node, asked, slowness, stalls, world)).await;
        self.record(request, called, answer.clone());
        answer
    }

    /// Runs some work on a server, with a timeout.
    async fn call<F>(
        &mut self,
        server: usize,
        timeout: Duration,
        work: impl FnOnce(Arc<dyn Service>) -> F,
    ) -> Answer
    where
        F: Future<Output = Result<Answer>> + Send + 'static,
    {
        self.attempt(server, timeout, work).await.unwrap_or_else(|failure| failure)
    }

    /// Like [`Client::call`], for any type of result. A failure is returned as the history's
    /// [`Answer`].
    async fn attempt<T, F>(
        &mut self,
        server: usize,
        timeout: Duration,
        work: impl FnOnce(Arc<dyn Service>) -> F,
    ) -> Result<T, Answer>
    where
        T: Debug + Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let world = &self.cluster.world;
        let Some((pid, node)) = self.cluster.process(server) else {
            self.cluster.sleep(Duration::from_millis(5)).await;
            return Err(Answer::Declined);
        };
        let called = world.turns();
        let (mut reply, answer) = oneshot::channel();
        // A server may or may not notice that its client has gone, and drop the request midway.
        let notices = self.rng.chance(0.5);
        let work = work(node).boxed();
        world.spawn(pid, async move {
            let gone =
                if notices { reply.cancellation().boxed() } else { std::future::pending().boxed() };
            let answer = match select(work, gone).await {
                Either::Left((answer, _)) => answer,
                Either::Right(_) => return,
            };
            drop(reply.send(answer));
        });
        let answer = match select(answer, world.sleep(Pid::HARNESS, timeout).boxed()).await {
            Either::Left((Ok(Ok(answer)), _)) => Ok(answer),
            Either::Left((Ok(Err(Error::Refused(refusal))), _)) => Err(Answer::Refused(refusal)),
            Either::Left((Ok(Err(error)), _)) => {
                say(format_args!("s{server} fails ({called}): {error}"));
                if matches!(error, Error::Unavailable(_)) {
                    Err(Answer::Unknown)
                } else {
                    Err(Answer::Declined)
                }
            }
            Either::Left((Err(oneshot::Canceled), _)) | Either::Right(_) => Err(Answer::Unknown),
        };
        say(format_args!("client hears from s{server} ({called}): {answer:?}"));
        answer
    }

    fn record(&mut self, request: Request, called: u64, answer: Answer) {
        count(match answer {
            Answer::Written(_) => "answer: written",
            Answer::Refused(_) => "answer: refused",
            Answer::Declined => "answer: declined",
            Answer::Unknown => "answer: unknown",
            _ => "answer: read",
        });
        if let Answer::Written(position) = answer {
            self.position = self.position.max(position);
        }
        let returned = self.cluster.world.turns();
        self.cluster.history.lock().push(Operation { request, called, answer, returned });
    }
}
