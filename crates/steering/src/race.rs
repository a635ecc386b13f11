//! Runs an errand until it has an answer, or no attempt is left.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use futures::future::{Either, pending, select};

use crate::Moment;
use crate::doubt::{Outcome, Verdict};
use crate::errand::Errand;
use crate::gauge::Gauge;
use crate::trip::Trip;

/// Whoever has the servers, the request and the time.
pub trait Carrier {
    /// What an attempt gives.
    type Answer;

    /// The usable servers.
    fn offers(&self) -> impl Iterator<Item = (usize, &Arc<Gauge>)> + Clone;

    /// Makes an attempt, and lets the trip [hear](Trip::hear) its answer.
    fn send(&self, trip: Trip) -> Attempt<Self::Answer>;

    /// Takes a hedge from the budget, if it has one.
    fn pay_for_hedge(&self) -> bool;

    /// Waits until the steering's clock says this.
    fn sleep_until(&self, moment: Moment) -> impl Future<Output = ()> + Send;
}

/// An attempt under way.
pub type Attempt<A> = Pin<Box<dyn Future<Output = (Outcome, A)> + Send>>;

/// How a race has ended.
pub struct Finish<A> {
    /// It is [`Verdict::Stands`], [`Verdict::Failed`] or [`Verdict::InDoubt`].
    pub verdict: Verdict,
    /// What the last attempt to end has given.
    pub answer: A,
    /// An attempt that is [to be heard out](Errand::hears_losers_out).
    pub loser: Option<Attempt<A>>,
}

/// Goes on from an errand's first trip. It follows referrals and hedges, but repeats nothing that has failed.
pub async fn race<C: Carrier>(errand: &mut Errand, first: Trip, carrier: &C) -> Finish<C::Answer> {
    let mut running = vec![(first.clone(), carrier.send(first))];
    loop {
        let hedge_at = errand.hedge_at();
        let is_late = async {
            match hedge_at {
                Some(moment) => carrier.sleep_until(moment).await,
                None => pending().await,
            }
        };
        let ended = poll_fn(|cx| {
            let polls = running.iter_mut().map(|(_, attempt)| attempt.as_mut().poll(cx));
            let numbered = polls.enumerate().map(|(at, poll)| poll.map(|end| (at, end)));
            { numbered }.find(Poll::is_ready).unwrap_or(Poll::Pending)
        });
        let ended = match select(ended, pin!(is_late)).await {
            Either::Left((ended, _)) => Some(ended),
            Either::Right(_) => None,
        };
        let next = match ended {
            None => errand.hedge(carrier.offers(), || carrier.pay_for_hedge()),
            Some((at, (outcome, answer))) => match errand.judge(&running.remove(at).0, outcome) {
                Verdict::Wait => None,
                Verdict::Follow if let Some(trip) = errand.begin(carrier.offers()) => Some(trip),
                Verdict::Follow => return Finish { verdict: Verdict::Failed, answer, loser: None },
                verdict => {
                    let loser =
                        running.pop().filter(|(trip, _)| trip.lose() && errand.hears_losers_out());
                    return Finish { verdict, answer, loser: loser.map(|(_, attempt)| attempt) };
                }
            },
        };
        running.extend(next.map(|trip| (trip.clone(), carrier.send(trip))));
    }
}
