//! How fast a server repairs packs that are safe without it, while clients write.
//!
//! Such repair only frees space, so it should take what clients leave. The evidence is the set's
//! [strain](super::strain). The rate rises while that is under 1, the faster the lower it is, and falls
//! while it is over. A strain may have other causes, which no slowing down removes. So the rate never falls
//! below a part of what clients write, nor of what they wrote when the backlog arose.
//!
//! The rate counts whole packs, since a helper reads all of one to make any share of it. Packs to which
//! the server is invited count too, so servers that return together have one rate between them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use shardwright_core::model::ids::{Serial, ServerId};
use shardwright_env::Moment;

/// The rate is set this often.
pub(super) const STEP: Duration = Duration::from_millis(250);
/// The most by which it rises, and falls, in a second.
const MOST_RISE: f64 = 4.0;
const MOST_FALL: f64 = 16.0;
/// With no capacity to spare, it is this part of what clients write. That costs the links less than
/// larger shares and rebuilt reads did during the absence.
const PART_OF_WRITES: f64 = 0.4;
/// A strain over 1 divides that part, but by no more than this.
const MOST_YIELDED: f64 = 4.0;
/// A backlog is repaired within this many times the time in which it arose, whatever the strain. That is
/// half of what the manual allows, since the time is an estimate.
const MOST_ABSENCES: f64 = 5.0;
const LEAST_BYTES_PER_S: f64 = 1e6;
/// Clients' writes are averaged over about this long, and a helper's strain counts for as long.
const MEMORY: Duration = Duration::from_secs(2);
/// A rate that has held nothing back for this long is no evidence of spare capacity, and is forgotten.
const UNUSED: Duration = Duration::from_secs(5);
/// Invitations put off the server's own packs by no more than this, or one with a lower rate than its
/// fellows would owe ever more.
const MOST_INVITED: Duration = Duration::from_secs(2);
/// Time in which nothing was begun is made up for only this far.
const BURST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Pace {
    bytes_per_s: f64,
    /// What has been begun ahead of the rate, as of `paid_at`.
    ahead_bytes: f64,
    paid_at: Moment,
    /// When the rate last held a pack back.
    held_at: Option<Moment>,
    /// When the rate was last set, and what clients had written by then.
    last_step: Option<(Moment, u64)>,
    written_per_s: f64,
    /// The fastest that any of the backlog arose, and the newest pack at that time.
    missed: Option<(f64, Serial)>,
    helpers: BTreeMap<ServerId, (Moment, f64)>,
}

impl Pace {
    pub(super) fn hear(&mut self, now: Moment, helper: ServerId, strain: f64) {
        self.helpers.insert(helper, (now, strain));
    }

    /// Notes which packs are left to repair, and how fast they were written. That rate stands until all
    /// of them are repaired, since one that fell with the backlog would never end it.
    pub(super) fn note_backlog(&mut self, backlog: Option<(RangeInclusive<Serial>, f64)>) {
        self.missed = backlog.map(|(serials, per_s)| {
            let stands = |&(most, last): &(f64, Serial)| most >= per_s && last >= *serials.start();
            self.missed.filter(stands).unwrap_or((per_s, *serials.end()))
        });
    }

    /// Sets the rate, from this server's own strain and the running total of what clients have written.
    pub(super) fn step(&mut self, now: Moment, own_strain: f64, written_bytes: u64) {
        self.pay(now);
        let (at, before) =
            self.last_step.replace((now, written_bytes)).unwrap_or((now, written_bytes));
        let elapsed = now - at;
        let weight = 1.0 / (MEMORY + elapsed).as_secs_f64();
        self.written_per_s =
            (self.written_per_s * MEMORY.as_secs_f64() + (written_bytes - before) as f64) * weight;
        // The mean, so that one starved machine does not set the pace.
        self.helpers.retain(|_, &mut (at, _)| now < at + MEMORY);
        let sum: f64 = self.helpers.values().map(|it| it.1).sum();
        let strain = own_strain.max(sum / self.helpers.len().max(1) as f64);
        let factor_per_s = match self.held_at {
            Some(at) if now >= at + UNUSED => 0.0,
            _ if strain > 1.0 => strain.powi(-4).max(1.0 / MOST_FALL),
            Some(at) if now <= at + 2 * STEP => strain.recip().min(MOST_RISE),
            _ => 1.0,
        };
        let least = self.written_per_s * PART_OF_WRITES / strain.clamp(1.0, MOST_YIELDED);
        let least = least.max(self.missed.map_or(0.0, |(per_s, _)| per_s / MOST_ABSENCES));
        let adjusted = self.bytes_per_s * factor_per_s.powf(elapsed.min(2 * STEP).as_secs_f64());
        self.bytes_per_s = adjusted.max(least).max(LEAST_BYTES_PER_S);
    }

    /// When the next pack may begin. If that is not now, ask again within a [`STEP`].
    pub(super) fn due(&mut self, now: Moment) -> Moment {
        self.pay(now);
        if self.ahead_bytes <= 0.0 {
            return now;
        }
        self.held_at = Some(now);
        let wait = Duration::from_secs_f64(self.ahead_bytes / self.rate());
        now + wait.clamp(Duration::from_millis(1), STEP)
    }

    /// Counts a pack that has been begun.
    pub(super) fn charge(&mut self, now: Moment, bytes: u64, is_invited: bool) {
        self.pay(now);
        if !is_invited || self.ahead_bytes < self.rate() * MOST_INVITED.as_secs_f64() {
            self.ahead_bytes += bytes as f64;
        }
    }

    fn pay(&mut self, now: Moment) {
        // Another thread may have read the clock later, and come first.
        let elapsed = now.saturating_sub(self.paid_at);
        self.paid_at += elapsed;
        let ahead_bytes = self.ahead_bytes - self.rate() * elapsed.as_secs_f64();
        self.ahead_bytes = ahead_bytes.max(-self.rate() * BURST.as_secs_f64());
    }

    fn rate(&self) -> f64 {
        self.bytes_per_s.max(LEAST_BYTES_PER_S)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITTEN_PER_S: u64 = 30_000_000;

    /// Repairs packs of this size for 60 s, and returns the MB begun in each second. The helpers' strain
    /// follows from the MB of the last second.
    fn repaired(pack_bytes: u64, strain: impl Fn(f64) -> f64) -> Vec<f64> {
        let (mut pace, mut begun) = (Pace::default(), Vec::<f64>::new());
        for ms in 0..60_000 {
            let now = Moment::ZERO + Duration::from_millis(ms);
            if ms % 250 == 0 {
                pace.hear(now, ServerId(1), strain(begun.iter().rev().take(1000).sum()));
                pace.step(now, 0.0, WRITTEN_PER_S * ms / 1000);
            }
            begun.push(0.0);
            while pace.due(now) <= now {
                pace.charge(now, pack_bytes, false);
                begun[ms as usize] += pack_bytes as f64 / 1e6;
            }
        }
        begun.chunks(1000).map(|second| second.iter().sum()).collect()
    }

    fn steady(seconds: &[f64]) -> f64 {
        seconds[20..].iter().sum::<f64>() / 40.0
    }

    #[test]
    fn repair_finds_what_clients_leave_and_hardly_overshoots() {
        for (clients, spare_mb) in [(0.8, 40.0), (0.5, 100.0), (0.05, 190.0)] {
            let seconds = repaired(100_000, |mb| clients + mb / 200.0);
            assert!((0.9..1.1).contains(&(steady(&seconds) / spare_mb)), "{seconds:?}");
            assert!(seconds.iter().all(|&mb| clients + mb / 200.0 < 1.25), "{seconds:?}");
        }
    }

    #[test]
    fn with_nothing_to_spare_it_goes_on_at_a_part_of_the_writes_for_packs_and_volumes_alike() {
        for (strain, mb) in [(1.01, 12.0), (2.0, 6.0), (100.0, 3.0)] {
            for pack_bytes in [100_000, 16_000_000] {
                let seconds = repaired(pack_bytes, |_| strain);
                assert!((0.85..1.15).contains(&(steady(&seconds) / mb)), "{seconds:?}");
            }
        }
    }
}
