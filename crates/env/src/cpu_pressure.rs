//! Measures how short of processor time the machine is, from Linux's pressure stall information.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Moment, MovingAverage};

/// The average covers about this much of the past. It is longer than the time between the bursts of
/// a live stream, so that the pressure is already known when the next burst comes.
const MEMORY: Duration = Duration::from_secs(2);
/// Up to this pressure, processors count as plentiful. Bursts of wake-ups cause some pressure even on
/// a machine that is mostly idle.
const PLENTIFUL: f64 = 0.2;
/// From this pressure on they count as scarce. Requests begin to miss their limits a little above it.
const SCARCE: f64 = 0.4;

/// The fraction of the recent past in which some task on this machine was waiting for a processor.
#[derive(Default)]
pub struct CpuPressure {
    last: Mutex<Option<Reading>>,
    /// The time for which some task waited, in each second.
    wait_per_second: MovingAverage,
}

#[derive(Clone, Copy)]
struct Reading {
    at: Moment,
    total_wait: Duration,
}

impl CpuPressure {
    /// Takes in a new value of [`Runtime::cpu_wait`](crate::Runtime::cpu_wait).
    pub fn note(&self, now: Moment, total_wait: Duration) {
        let last = self.last.lock().replace(Reading { at: now, total_wait });
        let Some(last) = last.filter(|last| last.at < now) else { return };
        let elapsed = now - last.at;
        let waited = total_wait.saturating_sub(last.total_wait).min(elapsed);
        // Each reading weighs as much as the time that it covers.
        let weight = elapsed.div_duration_f64(MEMORY + elapsed);
        self.wait_per_second.add(Duration::from_secs_f64(waited.div_duration_f64(elapsed)), weight);
    }

    /// The pressure, from 0 to 1, unless the machine does not report it.
    pub fn get(&self) -> Option<f64> {
        self.last.lock().map(|_| self.wait_per_second.get().as_secs_f64())
    }

    /// How far to save threads and wake-ups, from 0 to 3. Up to 1 that costs little latency, so it
    /// begins while processors are still plentiful.
    pub fn shortage(&self) -> f64 {
        self.between(PLENTIFUL / 2.0, PLENTIFUL) + 2.0 * self.between(PLENTIFUL, SCARCE)
    }

    fn between(&self, low: f64, high: f64) -> f64 {
        ((self.get().unwrap_or(0.0) - low) / (high - low)).clamp(0.0, 1.0)
    }
}

/// The total in the line for "some" tasks of Linux's pressure stall information.
pub(crate) fn parse_total_wait(text: &str) -> Option<Duration> {
    let line = text.lines().find(|line| line.starts_with("some "))?;
    line.split_once("total=")?.1.trim().parse().ok().map(Duration::from_micros)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pressure_follows_the_waits_up_and_down() {
        let (pressure, step) = (CpuPressure::default(), Duration::from_millis(250));
        assert_eq!(pressure.get(), None);
        (0..80).for_each(|turn| pressure.note(step * turn, step * turn / 2));
        assert!((0.49..=0.5).contains(&pressure.get().unwrap()));
        (80..160).for_each(|turn| pressure.note(step * turn, step * 79 / 2));
        assert!(pressure.get().unwrap() < 0.01);
    }

    #[test]
    fn thrift_goes_beyond_its_first_degree_only_as_processors_grow_scarce() {
        let shortage_at = |percent| {
            let (pressure, day) = (CpuPressure::default(), Duration::from_secs(86_400));
            pressure.note(Moment::ZERO, Duration::ZERO);
            pressure.note(day, day * percent / 100);
            (pressure.shortage() * 10.0).round() / 10.0
        };
        assert_eq!([10, 20, 30, 40, 100].map(shortage_at), [0.0, 1.0, 2.0, 3.0, 3.0]);
    }

    #[test]
    fn the_kernels_report_is_read() {
        let text = "some avg10=1.00 avg60=2.00 avg300=3.00 total=1500\n\
                    full avg10=0.00 avg60=0.00 avg300=0.00 total=7\n";
        assert_eq!(parse_total_wait(text), Some(Duration::from_micros(1500)));
        assert_eq!(parse_total_wait(""), None);
    }
}
