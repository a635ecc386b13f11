//! When a gateway's waiting writes are enough for another batch.
//!
//! Batches in flight pile up as writes come faster, or take longer. Each new one must bring work in
//! proportion to them. So batches grow with the square root of the load, and a lone write never waits.
//! See `journal/decisions/packs-in-flight.md`.

/// A value of this size counts as three writes. The further two grow with the square of its size, so that a
/// segment of video leaves at once, while a stream of small values still shares its packs.
const TRIPLE_BYTES: f64 = (128 << 10) as f64;
/// On full processors, a batch needs this many times the usual writes. See `journal/decisions/packs-by-size.md`.
const CROWDED_FACTOR: f64 = 6.0;

/// How many writes the next batch waits for.
#[derive(Clone, Copy)]
pub struct Wanted(f64);

impl Wanted {
    /// That is `for_each` for each batch in flight, and more as the machine's `crowding` goes from 0 to 1.
    pub fn new(batches_in_flight: usize, for_each: u64, crowding: f64) -> Wanted {
        let factor = 1.0 + (CROWDED_FACTOR - 1.0) * crowding;
        Wanted(batches_in_flight as f64 * for_each as f64 * factor)
    }

    /// Whether writes whose values have these lengths should leave now.
    pub fn is_met_by(self, lens: impl Iterator<Item = usize>) -> bool {
        let writes: f64 = lens.map(|len| 1.0 + 2.0 * (len as f64 / TRIPLE_BYTES).powi(2)).sum();
        writes > 0.0 && writes >= self.0
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    fn needed(kib: usize, crowding: f64) -> [usize; 4] {
        let is_enough =
            |flying, n| Wanted::new(flying, 3, crowding).is_met_by(repeat_n(kib << 10, n));
        [0, 1, 2, 5].map(|flying| (0..).find(|&n| is_enough(flying, n)).unwrap())
    }

    #[test]
    fn a_batch_waits_for_more_writes_as_more_are_in_flight_and_for_fewer_if_they_are_large() {
        assert_eq!(
            [0, 64, 256, 1024].map(|kib| needed(kib, 0.0)),
            [[1, 3, 6, 15], [1, 2, 4, 10], [1, 1, 1, 2], [1, 1, 1, 1]]
        );
    }

    #[test]
    fn full_processors_make_batches_larger_but_hold_up_no_lone_write() {
        assert_eq!(
            [0, 64, 256, 1024].map(|kib| needed(kib, 1.0)),
            [[1, 18, 36, 90], [1, 12, 24, 60], [1, 2, 4, 10], [1, 1, 1, 1]]
        );
    }
}
