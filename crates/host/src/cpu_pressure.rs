//! How short of processor time a machine is.

use std::time::Duration;

use parking_lot::Mutex;

use crate::Moment;

/// A reading covers about this much of the past. It is longer than the time between the bursts of a
/// live stream, so that the pressure is already known when the next one comes.
const MEMORY: Duration = Duration::from_secs(2);

/// The part of the recent past in which some task on this machine was waiting for a processor.
///
/// Batching saves processor time and costs latency. This tells a server which of the two is scarce.
#[derive(Default)]
pub struct CpuPressure(Mutex<Option<Reading>>);

#[derive(Clone, Copy)]
struct Reading {
    at: Moment,
    total_wait: Duration,
    pressure: f64,
}

impl CpuPressure {
    /// Takes in a new value of [`Runtime::cpu_wait`](crate::Runtime::cpu_wait).
    pub fn note(&self, now: Moment, total_wait: Duration) {
        let mut last = self.0.lock();
        let pressure = last.map_or(0.0, |last| {
            let elapsed = now.saturating_sub(last.at);
            let waited = total_wait.saturating_sub(last.total_wait).min(elapsed);
            // A moving average in which each reading weighs as much as the time that it covers.
            (MEMORY.mul_f64(last.pressure) + waited).div_duration_f64(MEMORY + elapsed)
        });
        *last = Some(Reading { at: now, total_wait, pressure });
    }

    /// The pressure, from 0 to 1, unless the machine does not report it.
    pub fn get(&self) -> Option<f64> {
        self.0.lock().map(|reading| reading.pressure)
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
    fn the_kernels_report_is_read() {
        let text = "some avg10=1.00 avg60=2.00 avg300=3.00 total=1500\n\
                    full avg10=0.00 avg60=0.00 avg300=0.00 total=7\n";
        assert_eq!(parse_total_wait(text), Some(Duration::from_micros(1500)));
        assert_eq!(parse_total_wait(""), None);
    }
}
