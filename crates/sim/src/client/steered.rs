//! A client that steers and hedges its requests, with the code that the front and the Rust client run.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, select};
use shardwright_api::{Ask, Error, Referral, Refusal, Report, Sent, Service, WriteId};
use shardwright_steering::{
    Attempt, Carrier, Errand, Finish, Gauge, Job, Kind, Moment, Outcome, Steering, Trip, Verdict,
    race,
};

use super::front::{Stalls, serve};
use crate::cluster::Cluster;
use crate::history::{Answer, Operation, Request, Value};
use crate::trace::{count, say};
use crate::world::Pid;

/// An attempt that has no answer by then is given up, though its server may still carry it out.
const TIMEOUT: Duration = Duration::from_secs(3);
/// The chance that a server refuses a write without asking the log, as one with an old keyring does.
const OWN_REFUSALS: f64 = 0.08;
/// The chance that a request is held up on its way, so that it arrives after those which follow it.
const HELD_UP: f64 = 0.08;

/// What one front or client knows. All its requests may run at once.
pub struct Steered {
    cluster: Arc<Cluster>,
    pub steering: Steering,
    gauges: Vec<Arc<Gauge>>,
}

struct Round<'a> {
    client: &'a Steered,
    request: Request,
}

/// Makes the ids of all clients' writes differ. Each write is a sender of its own.
#[derive(Default)]
pub struct Ids(AtomicU64);

impl Steered {
    pub fn new(cluster: &Arc<Cluster>) -> Steered {
        let world = cluster.world.clone();
        let gauges = cluster.ids().map(|id| Gauge::new(&format!("s{id}")).into()).collect();
        Steered { cluster: cluster.clone(), steering: Steering::new(move || world.now()), gauges }
    }

    /// Makes one request for a key, and records it as one, however many copies it has had.
    pub async fn ask(&self, key: &str, request: Request, ids: &Ids) -> Answer {
        let world = &self.cluster.world;
        let (kind, sent) = match &request {
            Request::Write(command) => {
                let number = ids.0.fetch_add(1, Ordering::Relaxed);
                let sent = Sent { ms: 1, sender: number, count: 0 };
                let digest = u128::from(number).to_be_bytes();
                let id = WriteId { token: 1, sent, digest, series: None };
                let kind = Value::carried_by(command).map_or(Kind::Delete, |_| Kind::Put(None));
                (kind, Request::Write(command.clone().once(Some(id))))
            }
            read => (Kind::Read, read.clone()),
        };
        let called = world.turns();
        say(format_args!("steered client asks ({called}): {request:?}"));
        let mut errand = Errand::new(&self.steering, Job::new(key, kind));
        let round = Round { client: self, request: sent };
        let first = errand.begin(round.offers()).expect("every server is offered");
        // It counts as a segment, though the simulator's values are far smaller.
        errand.note_whole(1 << 20);
        let Finish { verdict, answer, loser } = race(&mut errand, first, &round).await;
        loser.into_iter().for_each(|loser| world.spawn(Pid::HARNESS, loser.map(drop)));
        let answer = match verdict {
            Verdict::Stands => answer,
            _ if errand.has_lost_copy() => Answer::Unknown,
            _ => Answer::Declined,
        };
        say(format_args!("steered client hears ({called}): {answer:?}"));
        let operation =
            Operation { request, called, answer: answer.clone(), returned: world.turns() };
        self.cluster.history.lock().push(operation);
        answer
    }
}

impl Carrier for Round<'_> {
    type Answer = Answer;

    fn offers(&self) -> impl Iterator<Item = (usize, &Arc<Gauge>)> + Clone {
        self.client.gauges.iter().enumerate()
    }

    fn send(&self, trip: Trip) -> Attempt<Answer> {
        let cluster = &self.client.cluster;
        let Some((pid, node)) = cluster.process(trip.server()) else {
            return async { (Outcome::Declined, Answer::Declined) }.boxed();
        };
        let (world, request, ask) = (cluster.world.clone(), self.request.clone(), trip.ask());
        let (refuses, delay) = world.with_rng(|rng| {
            let delay = if rng.chance(HELD_UP) { rng.millis(20..=4000) } else { Duration::ZERO };
            (rng.chance(OWN_REFUSALS) && matches!(request, Request::Write(_)), delay)
        });
        let (reply, answer) = oneshot::channel();
        // A server may never notice that its client has left.
        cluster.world.spawn(pid, async move {
            world.sleep(pid, delay).await;
            let station = node.station();
            let report = Report { server: station.id, refers: true, ..Report::default() };
            let end = match &request {
                _ if refuses => (403, Outcome::Refused, Answer::Declined),
                Request::Get(name, _)
                    if ask == Ask::Nearest
                        && let Some(keeper) = node.keeper_of(name, &|_| true) =>
                {
                    (421, Outcome::Referred(Referral::Keeper(keeper)), Answer::Declined)
                }
                _ => end_of(serve(node, request, 0.0, Stalls::Never, world).await),
            };
            if reply.send((end, report)).is_err() {
                count("steered: a copy has ended after its client left it");
            }
        });
        let timeout = cluster.world.sleep(Pid::HARNESS, TIMEOUT).boxed();
        Box::pin(async move {
            let Either::Left((Ok(((status, outcome, answer), report)), _)) =
                select(answer, timeout).await
            else {
                return (Outcome::Unknown, Answer::Unknown);
            };
            trip.hear(status, Some(report));
            (outcome, answer)
        })
    }

    fn pay_for_hedge(&self) -> bool {
        true
    }

    fn sleep_until(&self, moment: Moment) -> impl Future<Output = ()> + Send {
        let world = &self.client.cluster.world;
        world.sleep(Pid::HARNESS, moment.saturating_sub(world.now()))
    }
}

fn end_of(result: shardwright_api::Result<Answer>) -> (u16, Outcome, Answer) {
    match result {
        Ok(answer) => (200, Outcome::Final, answer),
        Err(Error::Unavailable(_) | Error::Refused(Refusal::InDoubt | Refusal::TooLate)) => {
            (503, Outcome::Unknown, Answer::Unknown)
        }
        Err(Error::Refused(refusal)) => (404, Outcome::Final, Answer::Refused(refusal)),
        Err(_) => (503, Outcome::Declined, Answer::Declined),
    }
}
