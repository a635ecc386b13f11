//! Measuring the rate of this server's network link, if `link_mbit` does not give it.
//!
//! Ordinary traffic shows only that the link is at least as fast as that traffic, and pacing at too
//! low a rate would keep it from ever showing more. So the server *probes*: for a moment it asks
//! its peers for more bytes than the link can carry, and measures what arrives. A probe counts only
//! if its bytes queued on the way, which shows that the link was the limit and the round trip was
//! not.
//!
//! Other traffic and busy processors can only make a probe too slow, so the fastest of the last
//! four counts. A link that seems very fast is left unpaced, since the probe may have measured the
//! processors.
//!
//! A server that returns to a busy set needs its rate at once, and that is the worst time to probe.
//! So each tells its peers what it has measured, and asks for it back when it starts. If they know
//! none, it begins with the median of theirs. Either counts only until probes have replaced it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use shardwright_core::model::stored::Format;
use shardwright_core::policy::health::Work;
use shardwright_core::policy::room::Purpose;
use shardwright_env::Lane;

use crate::context::Context;
use crate::rpc::message::{Reply, Request};
use crate::rpc::peers::Responder;

/// The size of one reply to a probe.
const REPLY_BYTES: usize = 64 << 10;
/// The replies that a probe keeps in flight at first. That is 12 ms of a link of 1 Gbit/s.
const FIRST_WINDOW: usize = 24;
/// On a link that is known to be slow it keeps only this time's worth in flight, since clients' bytes
/// queue behind those. But it keeps no fewer than the least.
const WINDOW_TIME: Duration = Duration::from_millis(25);
const LEAST_WINDOW: usize = 3;
/// The window doubles until the replies queue, up to this many.
const LARGEST_WINDOW: usize = 8 * FIRST_WINDOW;
/// A probe measures this many windows, after two for the connections to get up to speed.
const MEASURED_WINDOWS: usize = 4;
/// With a small window it measures this many replies, since it counts only whole ones.
const LEAST_MEASURED: usize = 32;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The delays before the first three probes. Each is jittered by half, so that servers do not probe
/// together.
const FIRST_WAITS: [Duration; 3] =
    [Duration::from_millis(600), Duration::from_secs(1), Duration::from_secs(2)];
/// Later probes come this often while bytes queue for the link, and a tenth as often otherwise.
const INTERVAL: Duration = Duration::from_secs(30);
const IDLE_INTERVALS: u32 = 10;
/// A link that is busy for more of its time than this may be held back by its pace.
const FULL: f64 = 0.9;
const PROBES_KEPT: usize = 4;
/// A link that seems faster than this, about 2.6 Gbit/s, is not paced.
const FASTEST_BYTES_PER_S: u64 = 320_000_000;
/// No probe of a slower link ends in time, so a peer that names less is mistaken.
const SLOWEST_BYTES_PER_S: u64 = 500_000;
/// The fastest of several probes errs on the high side, and a pace above the link's rate moves the queue
/// into the network.
const PACE_PERCENT: u64 = 95;
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(100);

/// The payload that a link of this many Mbit/s carries. Headers take about 5% of the link.
pub fn bytes_per_s(link_mbit: u64) -> u64 {
    link_mbit * 1_000_000 / 8 * 95 / 100
}

/// The answer to a peer's probe.
pub fn padding() -> Reply {
    static ZEROS: [u8; REPLY_BYTES] = [0; REPLY_BYTES];
    Reply::Probe(Bytes::from_static(&ZEROS))
}

/// The answer to a peer that names its rate, or has started and asks for it.
pub fn answer(context: &Context, named: Option<u64>, responder: Responder) {
    let mut rates = context.peers.link_rates.lock();
    rates.extend(named.map(|rate| (responder.asker, rate)));
    let [askers, own] = [responder.asker, context.identity.me].map(|id| rates.get(&id).copied());
    drop(rates);
    responder.reply(Reply::LinkRate { askers, own });
}

/// Probes the link now and then, and sets the link queues to the result.
pub async fn estimate(context: Arc<Context>) {
    let env = &context.env;
    let jittered = |wait: Duration| wait / 2 + wait.mul_f64((env.random() % 1000) as f64 / 1000.);
    until_most_serve(&context).await;
    let remembered = exchange(&context, None).await;
    let usual = median(context.peers.link_rates.lock().values().copied().collect());
    adopt(&context, remembered.or(usual));
    let mut rates = VecDeque::from_iter(remembered.map(Some));
    let mut best = remembered.or(usual);
    for count in 0.. {
        let is_doubted = rates.back().is_some_and(|&last| last < best.map(|best| best / 4 * 3));
        match (remembered, FIRST_WAITS.get(count)) {
            (None, Some(&wait)) => env.sleep(jittered(wait)).await,
            (Some(_), _) if count == 0 => unless_held_back(&context, jittered(INTERVAL)).await,
            (Some(_), _) if count < PROBES_KEPT && is_doubted => {
                env.sleep(jittered(INTERVAL / 3)).await
            }
            _ => until_next_probe(&context, are_agreed(&rates), jittered).await,
        }
        if until_most_serve(&context).await {
            env.sleep(jittered(FIRST_WAITS[0])).await;
        }
        let rate = probe(&context, best).await;
        rates.push_back(rate);
        rates.drain(..rates.len().saturating_sub(PROBES_KEPT));
        let measured = rates.iter().flatten().max().copied();
        // The peers' rate stands in for as long as the first probes fail.
        best = measured.or(usual.filter(|_| rates.len() < PROBES_KEPT));
        let paced = adopt(&context, best);
        let mbit = |rate: Option<u64>| rate.map(|rate| rate * 8 / 1_000_000);
        tracing::info!(measured = mbit(rate), paced = mbit(paced), "probed the link, in Mbit/s");
        exchange(&context, measured).await;
    }
}

/// Takes this for the link's rate, and returns the pace that follows from it.
fn adopt(context: &Context, rate: Option<u64>) -> Option<u64> {
    context.peers.link_rates.lock().extend(rate.map(|rate| (context.identity.me, rate)));
    let paceable = rate.filter(|&rate| rate <= FASTEST_BYTES_PER_S);
    let paced = paceable.map(|rate| rate * PACE_PERCENT / 100);
    context.peers.set_link_rate(paced);
    paced
}

/// Names this server's rate to its peers, and notes theirs. Returns the rate that they have for it.
async fn exchange(context: &Context, rate: Option<u64>) -> Option<u64> {
    let Context { env, peers, identity, .. } = context;
    if peers.level() < Format::V13 {
        return None;
    }
    let ask = async |peer| {
        let reply = peers.call(peer, Lane::Order, Request::LinkRate(rate));
        let Reply::LinkRate { askers, own } = env.timeout(EXCHANGE_TIMEOUT, reply).await? else {
            return None;
        };
        peers.link_rates.lock().extend(own.map(|rate| (peer, rate)));
        askers
    };
    let serving = identity.peers().filter(|&peer| peers.can_do(peer, Work::Necessary));
    median(join_all(serving.map(ask)).await.into_iter().flatten().collect())
}

fn median(mut rates: Vec<u64>) -> Option<u64> {
    rates.retain(|&rate| rate >= SLOWEST_BYTES_PER_S);
    rates.sort_unstable();
    rates.get(rates.len() / 2).copied()
}

/// Returns whether it had to wait, as other servers then have too.
async fn until_most_serve(context: &Context) -> bool {
    let mut has_waited = false;
    while context.peers.set_health().absent(Purpose::Upkeep) > context.identity.shape.faults() {
        context.env.sleep(POLL).await;
        has_waited = true;
    }
    has_waited
}

/// Waits for this long, or until the pace makes clients wait. It may be that of a slower link.
async fn unless_held_back(context: &Context, wait: Duration) {
    let (env, peers) = (&context.env, &context.peers);
    let (until, limit) = (env.now() + wait, context.settings.queue_delay());
    while env.now() < until && peers.outbound.queue_delay().max(peers.inbound.queue_delay()) < limit
    {
        env.sleep(POLL).await;
    }
}

/// Whether the last probes are within a tenth of each other, which those of busy processors seldom are.
fn are_agreed(rates: &VecDeque<Option<u64>>) -> bool {
    let (Some(&Some(least)), Some(&Some(most))) = (rates.iter().min(), rates.iter().max()) else {
        return false;
    };
    rates.len() > 1 && least >= most / 10 * 9
}

/// Waits for an interval in which bytes had to wait for the link, or for many in which none did. A probe
/// delays clients, so a rate that is agreed on is doubted early only if the link has been full. So is a leader's,
/// whose probe would delay every request.
async fn until_next_probe(
    context: &Context,
    is_agreed: bool,
    jittered: impl Fn(Duration) -> Duration,
) {
    let (env, link) = (&context.env, &context.peers.outbound);
    for _ in 0..IDLE_INTERVALS {
        let (wait, busy_before) = (jittered(INTERVAL), link.busy_time());
        env.sleep(wait).await;
        let was_full = link.busy_time() - busy_before > wait.mul_f64(FULL);
        let has_queue = link.queue_delay() > context.settings.queue_delay() / 10;
        let me = context.identity.me;
        let is_spared = link.is_paced() && context.peers.report_of(me).0.leader == Some(me);
        if was_full || has_queue && !is_agreed && !is_spared {
            return;
        }
    }
}

/// The link's rate, unless no window was large enough to fill it, or the peers did not answer.
async fn probe(context: &Context, expected: Option<u64>) -> Option<u64> {
    // The latest round trips may have queued behind other servers' probes.
    let round_trip = context.peers.least_round_trip();
    let replies = |rate: u64| (rate as f64 * WINDOW_TIME.as_secs_f64()) as usize / REPLY_BYTES;
    let mut window = expected.map_or(FIRST_WINDOW, replies).clamp(LEAST_WINDOW, FIRST_WINDOW);
    while window <= LARGEST_WINDOW {
        let pulled = |window| context.env.timeout(PROBE_TIMEOUT, pull(context, window));
        let (rate, latency) = match pulled(window).await {
            // A link of under 25 Mbit/s cannot carry the first window's probe in time.
            None if window == FIRST_WINDOW => pulled(LEAST_WINDOW).await??,
            measured => measured??,
        };
        if latency >= 3 * round_trip || rate > FASTEST_BYTES_PER_S {
            return Some(rate);
        }
        window *= 2;
    }
    None
}

/// Keeps `window` replies in flight. Returns the rate at which bytes of any kind arrived, and the
/// average latency of a reply.
async fn pull(context: &Context, window: usize) -> Option<(u64, Duration)> {
    let (env, peers) = (&context.env, &context.peers);
    let mut healthy: Vec<_> =
        context.identity.peers().filter(|&peer| peers.can_do(peer, Work::Optional)).collect();
    let first = env.random() as usize % healthy.len().max(1);
    healthy.rotate_left(first);
    let ask = |peer| {
        let asked_at = env.now();
        let reply = peers.call(peer, Lane::Read, Request::Probe);
        async move { matches!(reply.await, Reply::Probe(_)).then(|| (peer, env.since(asked_at))) }
    };
    let mut replies: FuturesUnordered<_> =
        healthy.iter().copied().cycle().take(window).map(ask).collect();
    let warm_up = 2 * window;
    let measured = LEAST_MEASURED.max(MEASURED_WINDOWS * window);
    let mut start = (env.now(), 0);
    let mut waited = Duration::ZERO;
    for count in 0..warm_up + measured {
        if count == warm_up {
            (start, waited) = ((env.now(), peers.received_bytes()), Duration::ZERO);
        }
        let (peer, latency) = replies.next().await??;
        waited += latency;
        replies.push(ask(peer));
    }
    let elapsed = env.since(start.0);
    let bytes = peers.received_bytes() - start.1;
    let rate = bytes as f64 / elapsed.as_secs_f64().max(1e-6);
    Some((rate as u64, waited / measured as u32))
}
