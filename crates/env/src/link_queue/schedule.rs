//! The order and the times in which a link's waiting bytes go. It has no clock and no tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Class, Rank};
use crate::Moment;

/// The link's time is given out in pieces of this size, about a millisecond's worth at 1 Gbit/s.
pub(super) const QUANTUM_BYTES: u64 = 128 << 10;
/// Bytes go while the link has less than this much work. It must cover a timer that is late.
const HORIZON: Duration = Duration::from_millis(4);
/// A request's head start is this many times its own time on the link, since it crosses several links.
const HEAD_START: u64 = 4;
/// The timer's resolution. It is also the burst that an idle link has earned.
const TICK: Duration = Duration::from_millis(1);
/// Bytes that did not wait can book the link no further ahead than this.
const MOST_BOOKED: Duration = Duration::from_millis(50);
/// What waits gets this part of the link, however much does not wait. If that alone fills the link for
/// long, the rate is too low, and must not starve every request.
const LEAST_PART: u32 = 4;
/// While both classes wait, bulk work gets one byte for every so many of live work.
const LIVE_BYTES_PER_BULK_BYTE: i64 = 9;
/// What a message costs on the wire beyond its own bytes: its TLS record, its packet and the ACK.
const MESSAGE_OVERHEAD_BYTES: u64 = 160;

pub(super) struct Schedule<J> {
    live: Line<J>,
    bulk: Line<J>,
    /// When the link will have carried all that has gone so far.
    busy_until: Moment,
    /// When the next bytes go in any case.
    starved_at: Moment,
    /// The live bytes that have gone while bulk work waited, less nine for each bulk byte since.
    owed_to_bulk: i64,
    arrivals: u64,
}

/// What waits in one class, by its rank in nanoseconds and then by its arrival.
struct Line<J> {
    entries: BTreeMap<(i64, u64), Entry<J>>,
    bytes: u64,
}

struct Entry<J> {
    /// A job runs with its first quantum, since a frame cannot be cut. The rest is charged quantum by
    /// quantum at the job's own rank, so that a large frame does not hold up more urgent ones.
    job: Option<J>,
    bytes: u64,
}

impl<J> Default for Schedule<J> {
    fn default() -> Schedule<J> {
        let line = || Line { entries: BTreeMap::new(), bytes: 0 };
        Schedule {
            live: line(),
            bulk: line(),
            busy_until: Moment::ZERO,
            starved_at: Moment::ZERO,
            owed_to_bulk: 0,
            arrivals: 0,
        }
    }
}

fn time_for(bytes: u64, bytes_per_s: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s as f64)
}

impl<J> Schedule<J> {
    pub(super) fn is_empty(&self) -> bool {
        self.live.entries.is_empty() && self.bulk.entries.is_empty()
    }

    pub(super) fn waiting_bytes(&self, class: Class) -> u64 {
        if class == Class::Live { self.live.bytes } else { self.bulk.bytes }
    }

    pub(super) fn backlog(&self, now: Moment, bytes_per_s: u64) -> Duration {
        self.busy_until.saturating_sub(now) + time_for(self.live.bytes, bytes_per_s)
    }

    pub(super) fn charge(&mut self, now: Moment, bytes_per_s: u64, bytes: u64) {
        let start = self.busy_until.max(now.saturating_sub(TICK));
        let end = start + time_for(bytes + MESSAGE_OVERHEAD_BYTES, bytes_per_s);
        self.busy_until = end.min(now + MOST_BOOKED);
    }

    pub(super) fn push(&mut self, rank: Rank, bytes_per_s: u64, bytes: u64, job: J) {
        let head_start = time_for(rank.bytes * HEAD_START, bytes_per_s).min(super::OLDEST);
        let place = rank.began.as_nanos() as i64 - head_start.as_nanos() as i64;
        self.arrivals += 1;
        let line = if rank.class == Class::Live { &mut self.live } else { &mut self.bulk };
        line.bytes += bytes;
        line.entries.insert((place, self.arrivals), Entry { job: Some(job), bytes });
    }

    /// Runs the jobs that the link has time for. `run` says whether a job was still wanted. Returns when
    /// to call this again, if anything is left.
    pub(super) fn release(
        &mut self,
        now: Moment,
        bytes_per_s: u64,
        mut run: impl FnMut(J) -> bool,
    ) -> Option<Duration> {
        while !self.is_empty() {
            let due = self.busy_until.saturating_sub(HORIZON).min(self.starved_at);
            if now < due {
                return Some((due - now).max(TICK));
            }
            let do_both_wait = !self.live.entries.is_empty() && !self.bulk.entries.is_empty();
            let is_bulks_turn =
                self.live.entries.is_empty() || do_both_wait && self.owed_to_bulk > 0;
            let line = if is_bulks_turn { &mut self.bulk } else { &mut self.live };
            let bytes = line.take_quantum(&mut run);
            let weight = if is_bulks_turn { -LIVE_BYTES_PER_BULK_BYTE } else { 1 };
            self.owed_to_bulk =
                if do_both_wait { self.owed_to_bulk + weight * bytes as i64 } else { 0 };
            if bytes > 0 {
                self.charge(now, bytes_per_s, bytes);
                let start = self.starved_at.clamp(now.saturating_sub(TICK), now + HORIZON);
                self.starved_at = start + time_for(bytes, bytes_per_s) * LEAST_PART;
            }
        }
        None
    }
}

impl<J> Line<J> {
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
