//! When a server saves threads and wake-ups, and a leader saves rounds: while its machine is short of processors,
//! and writes keep a large set busy. Each server then gets a stream of small messages.
//! Few servers, a light load or reads alone would only be held up. See `journal/decisions/calm-loops.md`.

use std::time::Duration;

use shardwright_api::Position;
use shardwright_env::Moment;

/// Thrift grows with the size of the set, from none to all.
const FEWEST_SERVERS: f64 = 3.0;
const FULL_SERVERS: f64 = 25.0;
/// And with the writes a second in the cluster.
const FEWEST_WRITES_PER_S: f64 = 1000.0;
const FULL_WRITES_PER_S: f64 = 2500.0;
/// The time between a thrifty leader's rounds. Between racks a round takes longer than this anyway.
const ROUND_GAP: Duration = Duration::from_millis(2);
/// It grows by this much as the processors fill, when requests lose less to it than to the rounds' work.
/// See `journal/decisions/rounds-in-flight.md`.
const CROWDED_ROUND_GAP: Duration = Duration::from_millis(4);

/// The least time between two rounds, for this `part` of thrift on a machine of this `crowding`.
pub(super) fn round_gap(part: f64, crowding: f64) -> Duration {
    (ROUND_GAP + CROWDED_ROUND_GAP.mul_f64(crowding)).mul_f64(part)
}

#[derive(Default)]
pub(super) struct Thrift {
    last: Option<(Moment, Position)>,
}

impl Thrift {
    /// How much of the machine's shortage to act on, from 0 to 1, given how far the log has got.
    pub(super) fn judge(&mut self, now: Moment, position: Position, servers: usize) -> f64 {
        let last = self.last.replace((now, position)).filter(|&(at, _)| at < now);
        let Some((at, before)) = last else { return 0.0 };
        let writes_per_s = position.0.saturating_sub(before.0) as f64 / (now - at).as_secs_f64();
        let size = (servers as f64 - FEWEST_SERVERS) / (FULL_SERVERS - FEWEST_SERVERS);
        let load = (writes_per_s - FEWEST_WRITES_PER_S) / (FULL_WRITES_PER_S - FEWEST_WRITES_PER_S);
        load.clamp(0.0, 1.0) * size.clamp(0.0, 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_writes_in_a_large_set_call_for_full_thrift() {
        let mut thrift = Thrift::default();
        let steps =
            [(1, 9000, 25), (2, 9000, 25), (3, 10_750, 25), (4, 20_000, 3), (5, 30_000, 25)];
        let judge = |(s, at, servers)| thrift.judge(Moment::from_secs(s), Position(at), servers);
        assert_eq!(steps.map(judge), [0.0, 0.0, 0.5, 0.0, 1.0]);
    }
}
