//! Deciding whether this server is [cut off](shardwright_runtime::isolation) from a majority of the
//! voters.
//!
//! Silence alone proves nothing, since this server may itself have been paused or starved. So once
//! it has heard from no majority for 350 ms, it asks the voters directly. It counts as cut off only
//! if no answer shows a majority within another 500 ms in which it was running.
//!
//! A voter gets pings from the other voters, and so asks nothing while all is well. A subscriber
//! gets no pings from voters, so it asks whenever one of its requests is slow.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_env::Moment;
use shardwright_runtime::context::Context;

use crate::order::{Order, Role};

/// Time is counted in steps, of which this many make one interval between pings: 50 ms by default.
const STEPS_PER_PING: u32 = 5;
/// The voters are asked when the last contact with a majority is this old, which means that a round
/// of pings is missing.
const SUSPECT_STEPS: u32 = 7;
/// The voters have this long to answer, beyond the usual round trip.
const ANSWER_STEPS: u32 = 10;
/// After a start or a pause, connections may have to be made first. So for this long the server
/// does not count as cut off.
const GRACE_STEPS: u32 = 40;
/// A subscriber asks its relay first. Every second step it then asks this many times as many
/// voters.
const WIDENING: usize = 5;

/// Keeps `context.isolation` up to date.
pub async fn watch(context: Arc<Context>, order: Order) {
    let Context { env, peers, isolation, settings, .. } = &*context;
    let interval = settings.ping_interval();
    let step = settings.ping_interval() / STEPS_PER_PING;
    let mut grace_ends = env.now() + step * GRACE_STEPS;
    // Since when the voters have been asked in vain, and for how many steps.
    let mut asking: Option<(Moment, u32)> = None;
    loop {
        let now = env.now();
        let suspect_at = peers.majority_seen_at() + step * SUSPECT_STEPS;
        let is_overdue = |since: Moment| {
            let timeout = step * ANSWER_STEPS + round_trip(&context, &order);
            now >= grace_ends && now >= since + timeout
        };
        let has_recent_contact = now < suspect_at + step * ANSWER_STEPS;
        let is_cut_off = !has_recent_contact
            && (isolation.is_cut_off() || asking.is_some_and(|(since, _)| is_overdue(since)));
        isolation.set_cut_off(is_cut_off);

        let longest_sleep = if now < suspect_at {
            asking = None;
            env.sleep(suspect_at - now).await;
            suspect_at - now
        } else if peers.is_voter() || isolation.has_slow_requests() || is_cut_off {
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
        if env.since(now) > longest_sleep + interval {
            grace_ends = env.now() + step * GRACE_STEPS;
        }
    }
}

/// How long the voters usually take to answer. It grows with distance, and with load.
fn round_trip(context: &Context, order: &Order) -> Duration {
    match order.role() {
        Role::Voter(_) => context.peers.round_trip(),
        Role::Subscriber(subscriber) => context.peers.round_trip().max(subscriber.usual_wait()),
    }
}

/// Whom to ask after this many steps without an answer. Every voter that a subscriber asks costs a
/// connection, so it begins with its relay. All are asked again once in each interval between
/// pings.
fn voters_to_ask(context: &Context, order: &Order, steps: u32) -> impl Iterator<Item = ServerId> {
    let identity = context.identity;
    let span = context.peers.voters();
    let mut voters: Vec<_> = span.servers().filter(|&id| id != identity.me).collect();
    let count = match (order.role(), steps) {
        (Role::Subscriber(subscriber), 0..STEPS_PER_PING) => {
            let relay = voters.iter().position(|&voter| voter == subscriber.relay());
            voters.rotate_left(relay.unwrap_or(0));
            if steps.is_multiple_of(2) { WIDENING.pow(steps / 2) } else { 0 }
        }
        _ if steps.is_multiple_of(STEPS_PER_PING) => voters.len(),
        _ => 0,
    };
    voters.into_iter().take(count)
}
