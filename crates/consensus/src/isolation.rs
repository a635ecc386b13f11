//! Deciding whether this server is [cut off](shardwright_runtime::isolation) from a majority of the voters.
//!
//! Silence alone is no evidence, since this server may have been paused or starved. So once the signs
//! of a majority have stopped, it asks the voters for one. It gives its verdict only if none has come
//! while it was running and listening. A voter has pings to go by, and asks nothing while all is well.
//! A subscriber has none from the voters, so it asks while a request is slow, and otherwise rests.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_env::Moment;
use shardwright_runtime::context::Context;

use crate::order::Order;

/// Time is counted in steps, of which this many make one interval between pings: 50 ms by default.
const STEPS_PER_PING: u32 = 5;
/// The voters are asked when the last sign is this old, which means that a round of pings is missing.
const DOUBT_STEPS: u32 = 7;
/// They have this long to answer, beyond the usual round trip.
const ANSWER_STEPS: u32 = 10;
/// After a start or a pause, connections may have to be made first. No verdict comes for this long.
const GRACE_STEPS: u32 = 40;
/// A subscriber asks its relay, and then this many times as many voters in every other step.
const WIDENING: usize = 5;

/// Keeps the verdict up to date.
pub async fn watch(context: Arc<Context>, order: Order) {
    let Context { env, peers, isolation, settings, identity, .. } = &*context;
    let (interval, step) = (settings.ping_interval(), settings.ping_interval() / STEPS_PER_PING);
    let mut grace_ends = env.now() + step * GRACE_STEPS;
    // Since when the voters have been asked in vain, and for how many steps.
    let mut asking: Option<(Moment, u32)> = None;
    loop {
        let (now, doubt_at) = (env.now(), peers.majority_seen_at() + step * DOUBT_STEPS);
        let is_overdue = |since: Moment| {
            let patience = step * ANSWER_STEPS + round_trip(&context, &order);
            now >= grace_ends && now >= since + patience
        };
        let has_recent_sign = now < doubt_at + step * ANSWER_STEPS;
        let is_cut_off = !has_recent_sign
            && (isolation.is_cut_off() || asking.is_some_and(|(since, _)| is_overdue(since)));
        isolation.set_cut_off(is_cut_off);

        let longest_rest = if now < doubt_at {
            asking = None;
            env.sleep(doubt_at - now).await;
            doubt_at - now
        } else if identity.is_voter() || isolation.has_slow_requests() || is_cut_off {
            let (since, steps) = asking.get_or_insert((now, 0));
            // Nobody else is asked while the first answers may well be on their way.
            if *steps == 0 || now >= *since + round_trip(&context, &order) {
                voters_to_ask(&context, &order, *steps).for_each(|to| peers.ask_about_majority(to));
                *steps = steps.wrapping_add(1);
            }
            env.sleep(step).await;
            step
        } else {
            asking = None;
            let woken = pin!(isolation.request_became_slow());
            futures::future::select(woken, pin!(env.tick(interval))).await;
            interval
        };
        if env.since(now) > longest_rest + interval {
            grace_ends = env.now() + step * GRACE_STEPS;
        }
    }
}

/// How long the voters usually take to answer. It grows with distance, and with load.
fn round_trip(context: &Context, order: &Order) -> Duration {
    match order {
        Order::Voter(_) => context.peers.round_trip(),
        Order::Subscriber(subscriber) => context.peers.round_trip().max(subscriber.usual_wait()),
    }
}

/// Whom to ask after this many steps without an answer. Every voter that a subscriber asks costs a
/// connection, so it begins with its relay. All are asked again once in each interval between pings.
fn voters_to_ask(context: &Context, order: &Order, steps: u32) -> impl Iterator<Item = ServerId> {
    let identity = context.identity;
    let mut voters: Vec<_> =
        SetId::FIRST.servers(identity.shape).filter(|&id| id != identity.me).collect();
    let count = match (order, steps) {
        (Order::Subscriber(subscriber), 0..STEPS_PER_PING) => {
            voters.rotate_left(subscriber.relay().place(identity.shape).index());
            if steps.is_multiple_of(2) { WIDENING.pow(steps / 2) } else { 0 }
        }
        _ if steps.is_multiple_of(STEPS_PER_PING) => voters.len(),
        _ => 0,
    };
    voters.into_iter().take(count)
}
