//! When a gateway's waiting writes are enough for another batch.
//!
//! Batches in flight pile up as writes come faster, or take longer. Each new one must bring work in
//! proportion to them. So batches grow with the square root of the load, and a lone write never waits.
//! See `journal/decisions/packs-in-flight.md`.

/// So many bytes of values count as a further write.
const BYTES_PER_WRITE: usize = 128 << 10;

/// Whether so many writes, whose values have so many bytes in all, should leave now. A batch needs
/// `for_each` writes for each that is in flight.
pub fn is_enough(writes: usize, bytes: usize, batches_in_flight: usize, for_each: usize) -> bool {
    let needed = for_each * batches_in_flight;
    writes > 0 && writes * BYTES_PER_WRITE + bytes >= needed * BYTES_PER_WRITE
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_waits_for_more_writes_as_more_are_in_flight_and_for_fewer_if_they_are_large() {
        let needed = |kib: usize| {
            [0, 1, 2, 5]
                .map(|flying| (0..).find(|&n| is_enough(n, (n * kib) << 10, flying, 3)).unwrap())
        };
        assert_eq!(
            [0, 64, 256, 1024].map(needed),
            [[1, 3, 6, 15], [1, 2, 4, 10], [1, 1, 2, 5], [1, 1, 1, 2]]
        );
    }
}
