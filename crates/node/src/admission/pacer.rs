//! Delay-based congestion control for bulk writes, in the manner of LEDBAT (RFC 6817).
//!
//! The delay that counts is that of the foreground writes, which every gateway reports in its pings.
//! While it is above the target, all gateways cut their bulk rates by the same factor, and while it is
//! below they raise them. With no foreground writes in the set, bulk writes are not paced at all.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_host::{Host, Moment};

/// The rate is never lower, so that an import is slowed but not stopped.
const LEAST_BYTES_PER_S: f64 = 2e6;
/// The rate can rise to this without being used, so that a lone large upload starts briskly.
const INITIAL_BYTES_PER_S: f64 = 32e6;
const DECREASE: f64 = 0.6;
/// The most that the rate rises by at one adjustment.
const INCREASE: f64 = 0.3;
/// The rate rises only as far as the worst delay of this long allows. Live video comes in bursts, one
/// for each segment, and the lull between them is no sign of room.
const MEMORY: Duration = Duration::from_millis(2500);
/// However low the rate, the whole queue is served within this time, so that no client times out.
const LONGEST_WAIT: Duration = Duration::from_secs(12);
/// A waiting write looks this often whether the rate has changed.
const RECHECK: Duration = Duration::from_millis(100);

pub(super) struct Pacer {
    host: Host,
    state: Mutex<State>,
    /// A first-in, first-out queue, whose head is whoever has the lock.
    queue: tokio::sync::Mutex<()>,
    waiting: AtomicU32,
}

#[derive(Default)]
struct State {
    target: Duration,
    bytes_per_s: f64,
    /// The set's foreground delays during the last `MEMORY`, oldest first.
    delays: VecDeque<(Moment, Duration)>,
    /// When the last write was let through, and its bytes.
    last_at: Moment,
    last_bytes: usize,
    /// A moving average of the rate that is really used, and the bytes that it does not count yet.
    used_bytes_per_s: f64,
    uncounted_bytes: usize,
    adjusted_at: Moment,
}

/// Counts a write as waiting until it is dropped.
pub(super) struct Waiting<'a>(&'a AtomicU32);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Pacer {
    pub(super) fn new(host: &Host, target: Duration) -> Pacer {
        let state = Mutex::new(State::new(target));
        Pacer { host: host.clone(), state, queue: Default::default(), waiting: AtomicU32::new(0) }
    }

    /// Counts a write among those that must be served within `LONGEST_WAIT`.
    pub(super) fn enqueue(&self) -> Waiting<'_> {
        self.waiting.fetch_add(1, Ordering::Relaxed);
        Waiting(&self.waiting)
    }

    /// Waits until the rate allows `bytes` more.
    pub(super) async fn pass(&self, _waiting: Waiting<'_>, bytes: usize) {
        let _head = self.queue.lock().await;
        // Gateways that kept in step would all send at once.
        let bytes = bytes / 2 + self.host.random() as usize % (bytes + 1);
        loop {
            let waiting = self.waiting.load(Ordering::Relaxed);
            let wait = self.state.lock().try_pass(self.host.now(), bytes, waiting);
            match wait {
                Ok(()) => return,
                Err(wait) => self.host.sleep(wait.min(RECHECK)).await,
            }
        }
    }

    pub(super) fn adjust(&self, latencies: Vec<Duration>) {
        self.state.lock().adjust(self.host.now(), latencies);
    }
}

impl State {
    fn new(target: Duration) -> State {
        State { target, bytes_per_s: INITIAL_BYTES_PER_S, ..State::default() }
    }

    /// Lets a write through, or says how long it must wait.
    fn try_pass(&mut self, now: Moment, bytes: usize, waiting: u32) -> Result<(), Duration> {
        let gap = Duration::from_secs_f64(self.last_bytes as f64 / self.bytes_per_s);
        let due_at = self.last_at + gap.min(LONGEST_WAIT / waiting);
        if now < due_at && !self.delays.is_empty() {
            return Err(due_at - now);
        }
        self.last_at = now;
        self.last_bytes = bytes;
        self.uncounted_bytes += bytes;
        Ok(())
    }

    fn adjust(&mut self, now: Moment, mut latencies: Vec<Duration>) {
        let elapsed = now.saturating_sub(self.adjusted_at).as_secs_f64().max(1e-3);
        let bytes_per_s = std::mem::take(&mut self.uncounted_bytes) as f64 / elapsed;
        self.used_bytes_per_s += (bytes_per_s - self.used_bytes_per_s) / 4.0;
        self.adjusted_at = now;

        // The upper quartile, so that a few gateways with troubles of their own slow nobody else.
        latencies.sort_unstable();
        let delay = latencies.get(latencies.len() * 3 / 4).copied();
        self.delays.retain(|&(at, _)| now < at + MEMORY);
        self.delays.extend(delay.map(|delay| (now, delay)));

        let ceiling = INITIAL_BYTES_PER_S.max(2.0 * self.used_bytes_per_s);
        let bytes_per_s = match self.delays.iter().map(|&(_, delay)| delay).max() {
            None => ceiling,
            Some(_) if delay > Some(self.target) => self.bytes_per_s * DECREASE,
            Some(worst) => {
                let room = self.target.saturating_sub(worst).div_duration_f64(self.target);
                self.bytes_per_s * (1.0 + INCREASE * room)
            }
        };
        self.bytes_per_s = bytes_per_s.clamp(LEAST_BYTES_PER_S, ceiling);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACK_BYTES: usize = 4_000_000;

    /// Offers a pack each millisecond for 30 s, with `waiting` writes queued. The gateways' foreground
    /// latencies, in ms, follow from the MB/s of bulk writes. Returns those MB/s in the last 10 s.
    fn settled_rate(waiting: u32, latencies: impl Fn(u64) -> Vec<u64>) -> u64 {
        let mut state = State::new(Duration::from_millis(100));
        let mut passed_ms = Vec::new();
        for ms in 0..30_000 {
            let now = Duration::from_millis(ms);
            passed_ms.extend(state.try_pass(now, PACK_BYTES, waiting).ok().map(|()| ms));
            if ms % 250 == 0 {
                let packs = passed_ms.iter().filter(|&&at| at + 500 > ms).count() as u64;
                state.adjust(
                    now,
                    latencies(packs * 8).into_iter().map(Duration::from_millis).collect(),
                );
            }
        }
        passed_ms.iter().filter(|&&at| at >= 20_000).count() as u64 * 4 / 10
    }

    #[test]
    fn alone_it_is_not_paced() {
        assert_eq!(settled_rate(1, |_| vec![]), 4000);
    }

    #[test]
    fn it_takes_what_the_foreground_leaves() {
        let rate = settled_rate(1, |mb_per_s| vec![20 + mb_per_s / 2]);
        assert!((120..=160).contains(&rate), "{rate}");
    }

    #[test]
    fn one_slow_gateway_does_not_slow_it() {
        assert!(settled_rate(1, |_| vec![10, 10, 10, 10, 5000]) > 500);
    }

    #[test]
    fn it_is_never_stopped_and_a_long_queue_still_moves() {
        assert_eq!(settled_rate(1, |_| vec![1000]), 2);
        assert_eq!(settled_rate(120, |_| vec![1000]), 40);
    }
}
