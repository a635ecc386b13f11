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

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use shardwright_core::policy::health::Work;
use shardwright_core::policy::room::Purpose;
use shardwright_env::Lane;

use crate::context::Context;
use crate::rpc::message::{Reply, Request};

/// The size of one reply to a probe.
const REPLY_BYTES: usize = 64 << 10;
/// The replies that a probe keeps in flight at first. That is 12 ms of a link of 1 Gbit/s.
const FIRST_WINDOW: usize = 24;
/// The window doubles until the replies queue, up to this many.
const LARGEST_WINDOW: usize = 8 * FIRST_WINDOW;
/// A probe measures this many windows, after two for the connections to get up to speed.
const MEASURED_WINDOWS: usize = 4;
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// The delays before the first three probes. Each is jittered by half, so that servers do not probe
/// together.
const FIRST_WAITS_MS: [u64; 3] = [600, 1000, 2000];
/// Later probes come this often while bytes queue for the link, and a tenth as often otherwise.
const INTERVAL: Duration = Duration::from_secs(30);
const IDLE_INTERVALS: u32 = 10;
const PROBES_KEPT: usize = 4;
/// A link that seems faster than this, about 2.6 Gbit/s, is not paced.
const FASTEST_BYTES_PER_S: u64 = 320_000_000;

/// The payload that a link of this many Mbit/s carries. Headers take about 5% of the link.
pub fn bytes_per_s(link_mbit: u64) -> u64 {
    link_mbit * 1_000_000 / 8 * 95 / 100
}

/// The answer to a peer's probe.
pub fn padding() -> Reply {
    static ZEROS: [u8; REPLY_BYTES] = [0; REPLY_BYTES];
    Reply::Probe(Bytes::from_static(&ZEROS))
}

/// Probes the link now and then, and sets the link queues to the result.
pub async fn estimate(context: Arc<Context>) {
    let env = &context.env;
    let mut rates = VecDeque::new();
    for count in 0.. {
        match FIRST_WAITS_MS.get(count) {
            Some(&ms) => env.sleep(Duration::from_millis(ms / 2 + env.random() % ms)).await,
            None => until_next_probe(&context).await,
        }
        let rate = loop {
            if context.peers.set_health().absent(Purpose::Upkeep) <= context.identity.shape.faults()
            {
                break probe(&context).await;
            }
            env.sleep(Duration::from_millis(200 + env.random() % 1000)).await;
        };
        rates.push_back(rate);
        rates.drain(..rates.len().saturating_sub(PROBES_KEPT));
        let best = rates.iter().flatten().max().copied();
        let paced = best.filter(|&rate| rate <= FASTEST_BYTES_PER_S);
        let mbit = |rate: Option<u64>| rate.map(|rate| rate * 8 / 1_000_000);
        tracing::info!(measured = mbit(rate), paced = mbit(paced), "probed the link, in Mbit/s");
        context.peers.set_link_rate(paced);
    }
}

/// Waits for an interval in which bytes had to wait for the link, or for many in which none did.
async fn until_next_probe(context: &Context) {
    let (env, link) = (&context.env, &context.peers.outbound);
    for _ in 0..IDLE_INTERVALS {
        env.sleep(INTERVAL / 2 + INTERVAL.mul_f64((env.random() % 1000) as f64 / 1000.)).await;
        if link.queue_delay() > context.settings.queue_delay() / 10 {
            return;
        }
    }
}

/// The link's rate, unless no window was large enough to fill it, or the peers did not answer.
async fn probe(context: &Context) -> Option<u64> {
    let round_trip = context.peers.round_trip();
    let mut window = FIRST_WINDOW;
    while window <= LARGEST_WINDOW {
        let (rate, latency) = context.env.timeout(PROBE_TIMEOUT, pull(context, window)).await??;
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
    let healthy: Vec<_> =
        context.identity.peers().filter(|&peer| peers.can_do(peer, Work::Optional)).collect();
    let ask = |peer| {
        let asked_at = env.now();
        let reply = peers.call(peer, Lane::Read, Request::Probe);
        async move { matches!(reply.await, Reply::Probe(_)).then(|| (peer, env.since(asked_at))) }
    };
    let mut replies: FuturesUnordered<_> =
        healthy.iter().copied().cycle().take(window).map(ask).collect();
    let warm_up = 2 * window;
    let measured = MEASURED_WINDOWS * window;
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
