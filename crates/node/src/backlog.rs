//! Refusing work that would only wait.
//!
//! A limit in bytes cannot do this, since what is a moment's work for one cluster is many seconds'
//! for another. So the backlog is measured against the rate at which it has been clearing.
//!
//! A burst is not overload. When the backlog first grows too long, new requests wait in line, with
//! their bodies unread. If it stays so they are refused at once, which holds the backlog at its
//! limit until the load has clearly fallen.
//!
//! All the waits together must be well under a client's patience. One that hangs up has wasted its
//! turn, and comes back for another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shardwright_api::{Error, Result};
use shardwright_host::{Host, Moment};

/// What a request weighs beyond its bytes.
const REQUEST_BYTES: u64 = 16 << 10;
/// A backlog under this is never too long: it is what keeps the disks and links busy. Every
/// gateway's goes to the same disks, so if those turn slow this is what clients wait for.
const LEAST_BYTES: u64 = 4 << 20;
const SAMPLE: Duration = Duration::from_millis(100);
/// Crowding that lasts longer than this is overload.
const BURST: Duration = Duration::from_millis(1500);
/// Crowding has ended when every request for this long has found room.
const CALM: Duration = Duration::from_millis(500);
/// The line holds this many times what the backlog does, but nothing for longer than the limit.
const LINE_BACKLOGS: u64 = 4;
/// How often the first in line looks for room.
const GLANCE: Duration = Duration::from_millis(2);

pub(crate) struct Backlog {
    host: Host,
    limit: Duration,
    gauge: Mutex<Gauge>,
    /// Held by the first in line. It is fair.
    front: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Gauge {
    limit: Duration,
    /// A moving average of the rate of clearing.
    bytes_per_s: u64,
    sample_start: Moment,
    sample_bytes: u64,
    /// The first and the latest time that a request found no room.
    crowded: Option<(Moment, Moment)>,
    /// The latest time that the work which had really arrived came to half of `LEAST_BYTES`.
    busy_at: Moment,
    stages: [Queue; 3],
}

#[derive(Clone, Copy)]
enum Stage {
    InLine,
    /// Admitted, but not here yet. Without this, any gap in the backlog would let in a crowd.
    Expected,
    Entered,
}

/// The work at one stage: when each piece came and its bytes, oldest first.
#[derive(Default)]
struct Queue {
    pieces: BTreeMap<u64, (Moment, u64)>,
    count: u64,
    bytes: u64,
}

/// Work that is counted until this is dropped.
pub(crate) struct Queued {
    backlog: Arc<Backlog>,
    stage: Stage,
    number: u64,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Admit,
    Wait,
    Refuse,
}

impl Backlog {
    pub(crate) fn new(host: Host, limit_ms: u64) -> Arc<Backlog> {
        let limit = Duration::from_millis(limit_ms);
        let gauge = Gauge { limit, ..Gauge::default() };
        Arc::new(Backlog { host, limit, gauge: Mutex::new(gauge), front: Default::default() })
    }

    /// Keeps a place for work that is about to [`enter`](Self::enter), or turns it away. While
    /// `is_short` of something else, there is no room either.
    pub(crate) async fn admit(
        self: &Arc<Self>,
        bytes: usize,
        is_short: impl Fn() -> bool,
    ) -> Result<Queued> {
        let verdict = self.gauge.lock().judge(self.host.now(), is_short());
        match verdict {
            Verdict::Admit => Ok(self.count(Stage::Expected, bytes)),
            Verdict::Refuse => Err(Error::Overloaded),
            Verdict::Wait => {
                let _in_line = self.count(Stage::InLine, bytes);
                let wait = async {
                    let _front = self.front.lock().await;
                    while is_short() || !self.has_room() {
                        self.host.sleep(GLANCE).await;
                    }
                    self.count(Stage::Expected, bytes)
                };
                self.host.timeout(self.limit, wait).await.ok_or(Error::Overloaded)
            }
        }
    }

    pub(crate) fn has_room(&self) -> bool {
        self.gauge.lock().has_room(self.host.now())
    }

    pub(crate) fn enter(self: &Arc<Self>, bytes: usize) -> Queued {
        self.count(Stage::Entered, bytes)
    }

    /// Goes on counting `queued` during `work`, but for only half the limit. So a stall in `work`
    /// does not look like overload, and slowness does.
    pub(crate) async fn linger<T>(&self, queued: Vec<Queued>, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        if !queued.is_empty()
            && let Some(done) = self.host.timeout(self.limit / 2, &mut work).await
        {
            return done;
        }
        drop(queued);
        work.await
    }

    fn count(self: &Arc<Self>, stage: Stage, bytes: usize) -> Queued {
        let number = self.gauge.lock().add(stage, self.host.now(), bytes as u64 + REQUEST_BYTES);
        Queued { backlog: self.clone(), stage, number }
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.backlog.gauge.lock().remove(self.stage, self.backlog.host.now(), self.number);
    }
}

impl Gauge {
    fn judge(&mut self, now: Moment, is_short: bool) -> Verdict {
        let line_bytes = self.at(Stage::InLine).bytes;
        if self.has_room(now) && line_bytes == 0 && !is_short {
            return Verdict::Admit;
        }
        let since = self.crowded.map_or(now, |(since, _)| since);
        self.crowded = Some((since, now));
        let may_wait = now <= since + BURST && line_bytes < LINE_BACKLOGS * self.clearable_bytes();
        if may_wait { Verdict::Wait } else { Verdict::Refuse }
    }

    fn has_room(&mut self, now: Moment) -> bool {
        if self.at(Stage::InLine).bytes == 0 {
            self.crowded.take_if(|&mut (_, latest)| now > latest + CALM);
        }
        // A client that trickles must not keep its place from others.
        while let Some(number) = self.late(Stage::Expected, now) {
            self.remove(Stage::Expected, now, number);
        }
        // A server that is short of work clears it slowly for that reason alone. So the rate is
        // not believed until something has really waited long.
        let is_easy = self.crowded.is_none() && self.late(Stage::Entered, now).is_none();
        let entered_bytes = self.at(Stage::Entered).bytes;
        if entered_bytes >= LEAST_BYTES / 2 {
            self.busy_at = now;
        }
        // Declaring a size costs a client nothing, so that alone must not keep an idle server full.
        let is_idle = now > self.busy_at + CALM;
        let bytes = self.at(Stage::Expected).bytes + entered_bytes;
        is_easy || is_idle || bytes <= self.clearable_bytes()
    }

    /// The oldest piece at a stage, if it has been there for longer than the limit.
    fn late(&self, stage: Stage, now: Moment) -> Option<u64> {
        let (&number, &(since, _)) = self.at(stage).pieces.first_key_value()?;
        (now > since + self.limit).then_some(number)
    }

    fn at(&self, stage: Stage) -> &Queue {
        &self.stages[stage as usize]
    }

    fn clearable_bytes(&self) -> u64 {
        LEAST_BYTES.max(self.bytes_per_s.saturating_mul(self.limit.as_millis() as u64) / 1000)
    }

    fn add(&mut self, stage: Stage, now: Moment, bytes: u64) -> u64 {
        let queue = &mut self.stages[stage as usize];
        queue.count += 1;
        queue.bytes += bytes;
        queue.pieces.insert(queue.count, (now, bytes));
        queue.count
    }

    fn remove(&mut self, stage: Stage, now: Moment, number: u64) {
        let queue = &mut self.stages[stage as usize];
        let Some((_, bytes)) = queue.pieces.remove(&number) else { return };
        queue.bytes -= bytes;
        if let Stage::Entered = stage {
            self.note_cleared(now, bytes);
        }
    }

    fn note_cleared(&mut self, now: Moment, bytes: u64) {
        self.sample_bytes += bytes;
        let elapsed = now.saturating_sub(self.sample_start);
        if elapsed >= SAMPLE {
            let rate = self.sample_bytes * 1000 / elapsed.as_millis() as u64;
            self.bytes_per_s = (self.bytes_per_s * 3 + rate) / 4;
            (self.sample_start, self.sample_bytes) = (now, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One request of this size is cleared each millisecond.
    const BYTES: u64 = 100_000;

    fn gauge() -> Gauge {
        Gauge { limit: Duration::from_millis(400), ..Gauge::default() }
    }

    fn take_oldest(gauge: &mut Gauge, stage: Stage, now: Moment) -> Option<()> {
        let number = *gauge.at(stage).pieces.first_key_value()?.0;
        gauge.remove(stage, now, number);
        Some(())
    }

    /// Offers so many times what can be cleared, for so many milliseconds each. Returns the
    /// requests refused and the longest wait in milliseconds, both during the last of these phases.
    fn offer(phases: &[(f64, u64)]) -> (u64, u64) {
        let (mut gauge, mut now, mut due, mut outcome) = (gauge(), Duration::ZERO, 0.0, (0, 0));
        for &(load, ms) in phases {
            outcome = (0, 0);
            for _ in 0..ms {
                now += Duration::from_millis(1);
                take_oldest(&mut gauge, Stage::Entered, now);
                while gauge.has_room(now) && take_oldest(&mut gauge, Stage::InLine, now).is_some() {
                    gauge.add(Stage::Entered, now, BYTES);
                }
                while let Some(number) = gauge.late(Stage::InLine, now) {
                    gauge.remove(Stage::InLine, now, number);
                    outcome.0 += 1;
                }
                due += load;
                while due >= 1.0 {
                    due -= 1.0;
                    match gauge.judge(now, false) {
                        Verdict::Admit => _ = gauge.add(Stage::Entered, now, BYTES),
                        Verdict::Wait => _ = gauge.add(Stage::InLine, now, BYTES),
                        Verdict::Refuse => outcome.0 += 1,
                    }
                }
                let ahead = gauge.at(Stage::InLine).bytes + gauge.at(Stage::Entered).bytes;
                outcome.1 = outcome.1.max(ahead / BYTES);
            }
        }
        outcome
    }

    #[test]
    fn a_burst_is_not_refused() {
        assert_eq!(offer(&[(0.5, 2000), (4.0, 150)]).0, 0);
        assert_eq!(offer(&[(0.5, 2000), (2.0, 1000)]).0, 0);
    }

    #[test]
    fn under_overload_only_the_excess_is_refused_and_the_wait_stays_at_the_limit() {
        for load in [2.0, 10.0] {
            let (refused, wait_ms) = offer(&[(load, 8000), (load, 2000)]);
            assert!((380..=420).contains(&wait_ms), "{wait_ms}");
            assert!(refused as f64 <= (load - 0.99) * 2000.0);
        }
    }

    #[test]
    fn after_overload_bursts_are_welcome_again() {
        assert_eq!(offer(&[(2.0, 5000), (0.5, 2000), (2.0, 1000)]).0, 0);
    }

    #[test]
    fn a_place_is_kept_for_an_upload_but_not_for_long() {
        let (mut gauge, ms) = (gauge(), Duration::from_millis);
        assert_eq!(gauge.judge(ms(0), true), Verdict::Wait);
        gauge.add(Stage::Expected, ms(0), 2 * LEAST_BYTES);
        assert_eq!(gauge.judge(ms(400), false), Verdict::Wait);
        assert_eq!(gauge.judge(ms(401), false), Verdict::Admit);
    }
}
