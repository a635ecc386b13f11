//! How much room the last hour of history takes, so that a reader of a busy log may pause for that long.

use std::collections::VecDeque;
use std::time::Duration;

use shardwright_api::Position;

use crate::model::retained::Retained;

const HOUR: Duration = Duration::from_secs(3600);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// This covers the lines that are added between an estimate and its use.
const MARGIN: f64 = 1.05;

/// The positions that one voter has seen, each with the time at which it will be an hour old.
#[derive(Default)]
pub struct LastHour(VecDeque<(Duration, Position)>);

impl LastHour {
    /// Notes the last position, and estimates the size of the last hour's lines. Those from before the
    /// first call are taken to be spread over the hour before it.
    pub fn bytes(&mut self, now: Duration, position: Position, retained: &Retained) -> u64 {
        let (samples, before_first) = (&mut self.0, retained.history_from.saturating_sub(1));
        if samples.is_empty() {
            samples.push_back((now, before_first));
        }
        if samples[samples.len() - 1].0 + SAMPLE_INTERVAL <= now + HOUR {
            samples.push_back((now + HOUR, position));
        }
        while samples[1].0 <= now {
            samples.pop_front();
        }
        let ((from, first), (to, next)) = (samples[0], samples[1]);
        let part = (now - from).div_duration_f64(to - from);
        let hour_ago = first.0 as f64 + part * (next.0 as f64 - first.0 as f64);
        let lines = position.0.saturating_sub(before_first.0).max(1);
        (((position.0 as f64 - hour_ago) / lines as f64).min(1.0)
            * retained.history_bytes as f64
            * MARGIN) as u64
    }
}

#[cfg(test)]
mod tests {
    use shardwright_erasure::Shape;

    use super::*;
    use crate::model::meta::ClusterMeta;

    #[test]
    fn a_log_that_is_trimmed_to_it_keeps_an_hour_through_a_restart_and_a_change_of_rate() {
        let mut retained = ClusterMeta::genesis(Shape::new(3).unwrap()).retained;
        let position = |second: u64| Position(1000 * second + 4000 * second.saturating_sub(15_000));
        let mut last_hour = LastHour::default();
        for second in 1..25_000 {
            if second == 8000 {
                last_hour = LastHour::default();
            }
            retained.history_bytes = 80 * (position(second) + 1 - retained.history_from);
            let cap_bytes =
                last_hour.bytes(Duration::from_secs(second), position(second), &retained);
            retained.history_from += retained.history_bytes.saturating_sub(cap_bytes) / 80;
            assert!(retained.history_from <= position(second.saturating_sub(3600)) + 1, "{second}");
            assert!(retained.history_from >= position(second.saturating_sub(4600)), "{second}");
        }
    }
}
