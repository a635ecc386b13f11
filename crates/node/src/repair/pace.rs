//! How far repair gives way to clients where the link queue cannot make it: on the processors, and in
//! a network that carries less than its pace.
//!
//! Pings pass the link queue, so whatever they take beyond the least round trip is spent in such
//! queues, as in LEDBAT. The kernel's figure for pressure on the processors warns sooner, but it is an
//! average over the machine, and misses servers that are confined to a part of it.

use std::ops::Range;
use std::time::Duration;

use shardwright_core::model::rows::MAX_PACK_BYTES;
use shardwright_env::Transfer;

/// A pack counts for no more than this, so that the usual window has one for every helper. Each takes in
/// K times what it yields, so fewer could not fill this server's link.
const MAX_WEIGHT: u64 = 1 << 20;
/// Over this range of pressures, a pack comes to count in full.
const PRESSURES: Range<f64> = 0.4..0.7;
/// So it does over this range of the pings' delays, in seconds, and the window shrinks too.
const DELAYS_S: Range<f64> = 0.015..0.060;
/// The link queue lets this many pieces into the network by design, so their time is no delay.
const PIECES_ON_THE_WAY: f64 = 2.0;
/// The window keeps at least this part of its size, so repair always ends.
const MAX_DIVISOR: f64 = 8.0;

/// The default is the full pace.
#[derive(Default)]
pub(super) struct Pace {
    /// Both are from 0 to 1.
    pressure: f64,
    delay: f64,
}

impl Pace {
    pub(super) fn new(cpu_pressure: f64, delay: Duration, link_bytes_per_s: Option<u64>) -> Pace {
        let part =
            |of: Range<f64>, value: f64| ((value - of.start) / (of.end - of.start)).clamp(0.0, 1.0);
        let piece_s =
            link_bytes_per_s.map_or(0.0, |rate| Transfer::PIECE_BYTES as f64 / rate as f64);
        Pace {
            pressure: part(PRESSURES, cpu_pressure),
            delay: part(DELAYS_S, delay.as_secs_f64() - PIECES_ON_THE_WAY * piece_s),
        }
    }

    pub(super) fn window(&self, full_bytes: u64) -> u64 {
        (full_bytes as f64 / MAX_DIVISOR.powf(self.delay)).ceil() as u64
    }

    /// What a pack's bytes count in the window.
    pub(super) fn weight(&self, pack_len: u32) -> u64 {
        let most = f64::from(MAX_PACK_BYTES) * self.pressure.max(self.delay.powi(2));
        MAX_WEIGHT.max(most as u64).min(pack_len.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fewer_packs_are_in_flight_as_pings_queue_but_never_none() {
        let in_flight = |pressure, delay_ms, rate| {
            let pace = Pace::new(pressure, Duration::from_millis(delay_ms), rate);
            [64 << 20, 512 << 10].map(|len| pace.window(32 << 20).div_ceil(pace.weight(len)))
        };
        assert_eq!(in_flight(0.3, 10, None), [32, 64]);
        assert_eq!(in_flight(0.9, 10, None), [4, 64]);
        assert_eq!(in_flight(0.3, 900, None), [1, 8]);
        assert_eq!(in_flight(0.3, 900, Some(250_000)), [32, 64]);
    }
}
