//! One round of attempts at a request that is [routed by key](crate::Client::routing_by_key).

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shardwright_steering::{
    Attempt, Carrier, Errand, Finish, Gauge, Job, Kind, Moment, Steering, Trip, Verdict,
    are_overloaded, race,
};
use tokio::time::timeout;

use super::{Failover, Servers};
use crate::answer::Answer;
use crate::request::Request;
use crate::{Error, Result, routing};

/// A read that has lost to its hedge is heard out for this long at most.
const HEARING: Duration = Duration::from_millis(500);

/// A request whose first server has been chosen.
pub(super) struct Steered {
    steering: Steering,
    errand: Errand,
    first: Trip,
}

struct Round<'a> {
    route: &'a Failover,
    steering: &'a Steering,
    servers: &'a Arc<Servers>,
    request: Arc<Request>,
}

impl Steered {
    /// Returns `None` if all servers are suspected, and they are then tried in turn.
    pub fn begin(steering: &Steering, servers: &Servers, path: &str, kind: Kind) -> Option<Self> {
        let mut errand = Errand::new(steering, Job::new(path, kind));
        let first = errand.begin(offers(servers))?;
        Some(Steered { steering: steering.clone(), errand, first })
    }

    pub fn server(&self) -> usize {
        self.first.server()
    }

    /// Like a single attempt, it gives [`Error::Unknown`] if the request may yet take effect.
    pub async fn run(
        self,
        route: &Failover,
        servers: &Arc<Servers>,
        request: &Request,
    ) -> Result<Answer> {
        let Steered { steering, mut errand, first } = self;
        errand.note_whole(request.payload.size());
        let round = Round { route, steering: &steering, servers, request: request.clone().into() };
        let Finish { verdict, answer, loser } = race(&mut errand, first, &round).await;
        if let Some(loser) = loser {
            tokio::spawn(async { drop(timeout(HEARING, loser).await) });
        }
        answer.map_err(|error| match error {
            Error::Unknown(_) => error,
            _ if verdict == Verdict::Stands || !errand.has_lost_copy() => error,
            _ => Error::Unknown(format!("one attempt was lost, and another failed: {error}")),
        })
    }
}

fn offers(servers: &Servers) -> impl Iterator<Item = (usize, &Arc<Gauge>)> + Clone {
    let usable = servers.all.iter().enumerate();
    let usable = usable.filter(|(_, server)| !server.is_suspected.load(Ordering::Relaxed));
    usable.map(|(index, server)| (index, &server.gauge))
}

impl Carrier for Round<'_> {
    type Answer = Result<Answer>;

    fn offers(&self) -> impl Iterator<Item = (usize, &Arc<Gauge>)> + Clone {
        offers(self.servers)
    }

    fn send(&self, trip: Trip) -> Attempt<Result<Answer>> {
        let (route, servers) = (self.route.clone(), self.servers.clone());
        let (request, steering, index) =
            (self.request.clone(), self.steering.clone(), trip.server());
        Box::pin(async move {
            let (outcome, result) =
                servers.all[index].endpoint.travel(&request, trip.clone()).await;
            let is_referred = matches!(outcome, shardwright_steering::Outcome::Referred(_));
            match result.as_ref().err().filter(|_| !is_referred) {
                _ if trip.has_lost() => {}
                // Steering leaves it, for as short a time as it takes to have room again.
                Some(Error::Overloaded(_)) => {
                    route.budget.note_refusal();
                    if are_overloaded(&steering, offers(&servers).map(|(_, gauge)| gauge)) {
                        route.budget.note_strain();
                    }
                }
                error => route.note_attempt(&servers, index, error),
            }
            (outcome, result)
        })
    }

    fn pay_for_hedge(&self) -> bool {
        self.route.budget.try_hedge()
    }

    fn sleep_until(&self, moment: Moment) -> impl Future<Output = ()> + Send {
        routing::sleep_until(self.steering, moment)
    }
}
