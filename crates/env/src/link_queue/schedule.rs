//! The order and the times in which a link's waiting bytes go. It has no clock and no tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Class, Rank};
use crate::Moment;

/// The link's time is given out in pieces of this size, about a millisecond's worth at 1 Gbit/s.
pub(super) const QUANTUM_BYTES: u64 = 128 << 10;
/// Bytes are released while the link has less than this much left to send. It must be long enough
/// to cover a late timer.
const HORIZON: Duration = Duration::from_millis(4);
/// A request's head start is this many times its own time on the link, since it crosses several links.
const HEAD_START: u64 = 4;
/// The timer's resolution. It is also the burst that an idle link has earned.
const TICK: Duration = Duration::from_millis(1);
/// Bytes that bypass the queue can make the link count as busy for at most this far ahead, or for
/// two quanta if that is longer. A slow link would otherwise be charged less than a quantum takes.
const MAX_BOOKED: Duration = Duration::from_millis(50);
/// Queued bytes get at least a quarter of the link, however many bytes bypass the queue. If those
/// alone fill the link for long, its rate was measured too low, and that must not starve every
/// request.
const MIN_PART: u32 = 4;
/// While both wait, a lower class gets 1 byte for every 9 of those above it.
const LIVE_BYTES_PER_LOWER_BYTE: u64 = 9;
/// At most this much of the link's lost time is remembered.
const MAX_LOST: Duration = Duration::from_secs(1);
/// What a message costs on the wire beyond its own bytes: its TLS record, its packet and the ACK.
const MESSAGE_OVERHEAD_BYTES: u64 = 160;

pub(super) struct Schedule<J> {
    live: ClassQueue<J>,
    old: ClassQueue<J>,
    bulk: ClassQueue<J>,
    /// When the link will have carried all the bytes released so far.
    busy_until: Moment,
    /// How long the link takes for all those bytes.
    pub(super) busy_time: Duration,
    /// When the next bytes are released even if the link is busy. See [`MIN_PART`].
    starved_at: Moment,
    /// The live bytes released while bulk work waited, less 9 for each bulk byte. Bulk work goes
    /// next if this is positive.
    owed_to_bulk: i64,
    /// The same between live work and the reads of old values.
    owed_to_old: i64,
    /// A bulk byte counts as 1 live byte, not 9.
    pub(super) is_bulk_urgent: bool,
    /// What the link could have carried while bytes waited for a late timer. That comes out of urgent
    /// bulk work's half, or it would take half of whatever scarce processors leave.
    lost_bytes: u64,
    /// Whether the last release left anything waiting.
    is_backlogged: bool,
    arrivals: u64,
}

/// The waiting jobs of one class, sorted by rank in nanoseconds, and then by arrival.
struct ClassQueue<J> {
    entries: BTreeMap<(i64, u64), Entry<J>>,
    bytes: u64,
}

struct Entry<J> {
    /// A job runs when its first quantum is released, since a frame cannot be split. The rest is
    /// charged quantum by quantum at the job's own rank, so that a large frame does not hold up
    /// more urgent ones.
    job: Option<J>,
    bytes: u64,
}

impl<J> Default for Schedule<J> {
    fn default() -> Schedule<J> {
        let queue = || ClassQueue { entries: BTreeMap::new(), bytes: 0 };
        Schedule {
            live: queue(),
            old: queue(),
            bulk: queue(),
            busy_until: Moment::ZERO,
            busy_time: Duration::ZERO,
            starved_at: Moment::ZERO,
            owed_to_bulk: 0,
            owed_to_old: 0,
            is_bulk_urgent: false,
            lost_bytes: 0,
            is_backlogged: false,
            arrivals: 0,
        }
    }
}

fn time_for(bytes: u64, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64)
}

impl<J> Schedule<J> {
    pub(super) fn is_empty(&self) -> bool {
        !self.do_clients_wait() && self.bulk.entries.is_empty()
    }

    fn do_clients_wait(&self) -> bool {
        !self.live.entries.is_empty() || !self.old.entries.is_empty()
    }

    pub(super) fn waiting_bytes(&self, class: Class) -> u64 {
        match class {
            Class::Live => self.live.bytes,
            Class::Old => self.old.bytes,
            Class::Bulk => self.bulk.bytes,
        }
    }

    pub(super) fn queue_delay(&self, now: Moment, bytes_per_s: u64) -> Duration {
        self.busy_until.saturating_sub(now)
            + time_for(self.live.bytes + self.old.bytes, bytes_per_s)
    }

    pub(super) fn charge(&mut self, now: Moment, bytes_per_s: u64, bytes: u64) {
        let start = self.busy_until.max(now.saturating_sub(TICK));
        let time = time_for(bytes + MESSAGE_OVERHEAD_BYTES, bytes_per_s);
        self.busy_time += time;
        let end = start + time;
        self.busy_until = end.min(now + MAX_BOOKED.max(time_for(2 * QUANTUM_BYTES, bytes_per_s)));
    }

    pub(super) fn push(&mut self, rank: Rank, bytes_per_s: u64, bytes: u64, job: J) {
        let head_start = time_for(rank.bytes * HEAD_START, bytes_per_s).min(super::OLDEST);
        let place = rank.began.as_nanos() as i64 - head_start.as_nanos() as i64;
        self.arrivals += 1;
        let queue = match rank.class {
            Class::Live => &mut self.live,
            Class::Old => &mut self.old,
            Class::Bulk => &mut self.bulk,
        };
        queue.bytes += bytes;
        queue.entries.insert((place, self.arrivals), Entry { job: Some(job), bytes });
    }

    /// Runs the jobs that the link has time for. `run` says whether a job was still wanted. Returns when
    /// to call this again, if anything is left.
    pub(super) fn release(
        &mut self,
        now: Moment,
        bytes_per_s: u64,
        mut run: impl FnMut(J) -> bool,
    ) -> Option<Duration> {
        if std::mem::take(&mut self.is_backlogged) {
            let bytes_in = |time: Duration| (time.as_secs_f64() * bytes_per_s as f64) as u64;
            let idle_bytes = bytes_in(now.saturating_sub(self.busy_until + TICK));
            self.lost_bytes = self.lost_bytes.saturating_add(idle_bytes).min(bytes_in(MAX_LOST));
        }
        while !self.is_empty() {
            let due = self.busy_until.saturating_sub(HORIZON).min(self.starved_at);
            if now < due {
                self.is_backlogged = true;
                return Some((due - now).max(TICK));
            }
            let do_both_wait = self.do_clients_wait() && !self.bulk.entries.is_empty();
            let is_bulks_turn = !self.do_clients_wait() || do_both_wait && self.owed_to_bulk > 0;
            let bytes = match is_bulks_turn {
                true => self.bulk.take_quantum(&mut run),
                false => self.take_for_clients(&mut run),
            };
            self.owed_to_bulk = match (do_both_wait, is_bulks_turn) {
                (false, _) => 0,
                (true, false) => self.owed_to_bulk + bytes as i64,
                (true, true) => self.owed_to_bulk - self.pay_for_bulk(bytes) as i64,
            };
            if bytes > 0 {
                self.charge(now, bytes_per_s, bytes);
                let start = self.starved_at.clamp(now.saturating_sub(TICK), now + HORIZON);
                self.starved_at = start + time_for(bytes, bytes_per_s) * MIN_PART;
            }
        }
        None
    }

    /// Lets a quantum of live work go, or of an old value's read if that is owed one.
    fn take_for_clients(&mut self, run: impl FnOnce(J) -> bool) -> u64 {
        let do_both_wait = !self.live.entries.is_empty() && !self.old.entries.is_empty();
        let is_olds_turn = self.live.entries.is_empty() || do_both_wait && self.owed_to_old > 0;
        let bytes = if is_olds_turn { &mut self.old } else { &mut self.live }.take_quantum(run);
        self.owed_to_old = match (do_both_wait, is_olds_turn) {
            (false, _) => 0,
            (true, false) => self.owed_to_old + bytes as i64,
            (true, true) => self.owed_to_old - (bytes * LIVE_BYTES_PER_LOWER_BYTE) as i64,
        };
        bytes
    }

    /// How many live bytes go for these bulk ones.
    fn pay_for_bulk(&mut self, bytes: u64) -> u64 {
        let most = bytes * LIVE_BYTES_PER_LOWER_BYTE;
        let made_up = self.lost_bytes.min(most - bytes);
        self.lost_bytes -= made_up;
        if self.is_bulk_urgent { bytes + made_up } else { most }
    }
}

impl<J> ClassQueue<J> {
    /// Lets the first entry's next quantum go, and returns its size.
    fn take_quantum(&mut self, run: impl FnOnce(J) -> bool) -> u64 {
        let mut first = self.entries.first_entry().expect("something waits");
        let entry = first.get_mut();
        let is_wanted = entry.job.take().is_none_or(run);
        let bytes = if is_wanted { entry.bytes.min(QUANTUM_BYTES) } else { entry.bytes };
        entry.bytes -= bytes;
        self.bytes -= bytes;
        if entry.bytes == 0 {
            first.remove();
        }
        if is_wanted { bytes } else { 0 }
    }
}
