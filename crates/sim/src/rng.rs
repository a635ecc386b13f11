//! The seeded random number generator. Everything that varies between runs comes from here.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

/// A deterministic stream of random numbers.
pub struct SimRng(SmallRng);

impl SimRng {
    pub fn new(seed: u64) -> SimRng {
        SimRng(SmallRng::seed_from_u64(seed))
    }

    /// An independent stream, for another part of the run.
    pub fn fork(&mut self) -> SimRng {
        SimRng::new(self.bits())
    }

    pub fn bits(&mut self) -> u64 {
        self.0.next_u64()
    }

    pub fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// A number in the range, with every order of magnitude about as likely as any other.
    pub fn spread(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (low, high) = range.into_inner();
        let bits = self.within(u64::from(low.max(1).ilog2())..=u64::from(high.max(1).ilog2()));
        self.within(low.max((1 << bits) - 1)..=high.min((2 << bits) - 1))
    }

    pub fn micros(&mut self, range: RangeInclusive<u64>) -> Duration {
        Duration::from_micros(self.spread(range))
    }

    pub fn millis(&mut self, range: RangeInclusive<u64>) -> Duration {
        self.micros(range.start() * 1000..=range.end() * 1000)
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub fn try_pick<T: Clone>(&mut self, options: &[T]) -> Option<T> {
        (!options.is_empty()).then(|| self.pick(options))
    }

    /// One of the options, as likely as its weight says. Some weight must be above zero.
    pub fn weighted<T: Copy>(&mut self, options: &[(T, usize)]) -> T {
        let mut with_rng = self.below(options.iter().map(|option| option.1).sum());
        for &(option, weight) in options {
            match with_rng.checked_sub(weight) {
                Some(rest) => with_rng = rest,
                None => return option,
            }
        }
        unreachable!("the number drawn is below the sum of the weights")
    }

    /// Up to `count` of the options, in any order.
    pub fn sample<T>(&mut self, mut options: Vec<T>, count: usize) -> Vec<T> {
        (0..count.min(options.len()))
            .map(|_| options.swap_remove(self.below(options.len())))
            .collect()
    }
}
