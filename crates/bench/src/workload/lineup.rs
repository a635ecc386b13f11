//! The channels that add up to a given rate of live video. The same rate always gives the same
//! channels, segment sizes and boundaries, on every shard and in every version.

use std::time::Duration;

use crate::content::{fraction, mix};

pub const SEGMENT_PERIOD: Duration = Duration::from_secs(2);

/// The mean segment size of each rung of the bitrate ladder. Every eighth channel has all the rungs
/// and the others have the first five, which makes the mean segment 0.54 MB.
const LADDER_BYTES: [usize; 7] =
    [64 << 10, 128 << 10, 256 << 10, 512 << 10, 1 << 20, 2 << 20, 4 << 20];
const COMMON_RUNGS: usize = 5;
const FULL_LADDER_EVERY: usize = 8;
/// Between the ends of the ladder, a segment's size strays this far from its rung's mean.
const SIZE_VARIATION: f64 = 0.25;

/// Every fourth channel cuts its segments by the clock, so their boundaries crowd into the first
/// half second of the period. The load then is 1.75 times the mean.
const CLOCKED_EVERY: usize = 4;
const CLOCKED_SPREAD: Duration = Duration::from_millis(500);

const PHASE_SEED: u64 = 1;
const SIZE_SEED: u64 = 2;

/// One channel at one bitrate.
#[derive(Clone, Copy, Debug)]
pub struct Rendition {
    pub channel: usize,
    pub rung: usize,
    /// How often its playlist is polled, beside the read that follows each overwrite. It falls
    /// with the channel's number by Zipf's law, and averages one.
    pub polls_per_segment: f64,
}

impl Rendition {
    /// When in the period its segments are due. All of a channel's are due at once.
    pub fn phase(&self) -> Duration {
        let clocked = self.channel.is_multiple_of(CLOCKED_EVERY);
        let spread = if clocked { CLOCKED_SPREAD } else { SEGMENT_PERIOD };
        spread.mul_f64(fraction(PHASE_SEED, self.channel as u64))
    }

    /// Whether it is at the top of the ladder, where every segment has 4 MiB.
    pub fn is_largest(&self) -> bool {
        self.rung == LADDER_BYTES.len() - 1
    }

    pub fn segment_bytes(&self, number: u64) -> usize {
        let mean = LADDER_BYTES[self.rung];
        if self.rung == 0 || self.is_largest() {
            return mean;
        }
        let seed = mix(mix(SIZE_SEED, self.channel as u64), self.rung as u64);
        (mean as f64 * (1.0 + SIZE_VARIATION * (2.0 * fraction(seed, number) - 1.0))) as usize
    }
}

/// As many renditions as fit in `mb_per_s`.
pub fn lineup(mb_per_s: f64) -> Vec<Rendition> {
    let mut room_bytes = (mb_per_s * 1e6 * SEGMENT_PERIOD.as_secs_f64()) as usize;
    let mut renditions = Vec::new();
    let mut channel = 0;
    while room_bytes >= LADDER_BYTES[0] {
        let full = channel % FULL_LADDER_EVERY == FULL_LADDER_EVERY - 1;
        let ladder = if full { &LADDER_BYTES[..] } else { &LADDER_BYTES[..COMMON_RUNGS] };
        for (rung, &bytes) in ladder.iter().enumerate() {
            let Some(left) = room_bytes.checked_sub(bytes) else { break };
            room_bytes = left;
            renditions.push(Rendition {
                channel,
                rung,
                polls_per_segment: 1.0 / (channel + 1) as f64,
            });
        }
        channel += 1;
    }
    let polls: f64 = renditions.iter().map(|rendition| rendition.polls_per_segment).sum();
    let scale = renditions.len() as f64 / polls;
    renditions.iter_mut().for_each(|rendition| rendition.polls_per_segment *= scale);
    renditions
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sizes(mb_per_s: f64, periods: u64) -> Vec<usize> {
        let segments = |of: Rendition| (0..periods).map(move |number| of.segment_bytes(number));
        lineup(mb_per_s).into_iter().flat_map(segments).collect()
    }

    #[test]
    fn segments_add_up_to_the_rate_and_span_the_ladder() {
        for mb_per_s in [20.0, 100.0, 1900.0] {
            let sizes = sizes(mb_per_s, 100);
            let total = sizes.iter().sum::<usize>() as f64;
            assert!((total / 200e6 / mb_per_s - 1.0).abs() < 0.01, "{mb_per_s}");
            assert!((0.4e6..0.6e6).contains(&(total / sizes.len() as f64)));
            assert_eq!(
                (sizes.iter().min(), sizes.iter().max()),
                (Some(&(64 << 10)), Some(&(4 << 20)))
            );
        }
    }

    /// If this fails, figures can no longer be compared with those of earlier versions.
    #[test]
    fn the_shape_is_pinned() {
        let renditions = lineup(100.0);
        let phases: Duration = renditions.iter().map(Rendition::phase).sum();
        let bytes: usize = sizes(100.0, 10).iter().sum();
        assert_eq!((renditions.len(), phases.as_millis(), bytes), (384, 319_044, 1_989_196_507));
    }
}
