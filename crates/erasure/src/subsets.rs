//! Going through all the subsets of one size, in an order that favours no member.
//!
//! The subsets are numbered lexicographically. In that order, all the first would share their first
//! members. So the walk takes strides of the golden ratio round the numbers, and meets each exactly once.

use crate::CodeRow;

/// Only sets of over 125 servers have more subsets. No walk gets that far.
const MAX_COUNT: u128 = 1 << 120;

/// The subsets of some rows that have yet to be visited.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subsets {
    rows: Vec<CodeRow>,
    size: usize,
    count: u128,
    stride: u128,
    number: u128,
    left: u128,
}

impl Subsets {
    /// All the subsets of these rows that have this size.
    pub fn new(rows: Vec<CodeRow>, size: usize) -> Subsets {
        let count = choose(rows.len(), size);
        let golden = ((count as f64 * 0.618_033_988_749_895) as u128).max(1);
        let stride = (golden..).find(|&it| count == 0 || greatest_divisor(it, count) == 1);
        let stride = stride.expect("one more than the count would do");
        Subsets { rows, size, count, stride, number: 0, left: count }
    }
}

impl Iterator for Subsets {
    type Item = Vec<CodeRow>;

    fn next(&mut self) -> Option<Vec<CodeRow>> {
        self.left = self.left.checked_sub(1)?;
        let (mut number, mut subset) = (self.number, Vec::with_capacity(self.size));
        self.number = (self.number + self.stride) % self.count;
        for (&row, later) in self.rows.iter().zip((0..self.rows.len()).rev()) {
            let Some(others) = (self.size - subset.len()).checked_sub(1) else { break };
            match number.checked_sub(choose(later, others)) {
                Some(rest) => number = rest,
                None => subset.push(row),
            }
        }
        Some(subset)
    }
}

/// The number of ways to choose `some` of `all`, up to [`MAX_COUNT`].
pub(crate) fn choose(all: usize, some: usize) -> u128 {
    let Some(others) = all.checked_sub(some) else { return 0 };
    let ways = (0..some.min(others)).try_fold(1, |ways: u128, taken| {
        Some(ways * (all - taken) as u128 / (taken + 1) as u128).filter(|&it| it < MAX_COUNT)
    });
    ways.unwrap_or(MAX_COUNT)
}

fn greatest_divisor(a: u128, b: u128) -> u128 {
    if b == 0 { a } else { greatest_divisor(b, a % b) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn subsets(all: usize, size: usize) -> Subsets {
        Subsets::new((0..all).map(CodeRow).collect(), size)
    }

    #[test]
    fn every_subset_comes_exactly_once() {
        for (all, size) in (0..=13).flat_map(|all| (1..=14).map(move |size| (all, size))) {
            let expected = (0..1u32 << all).filter(|it| it.count_ones() as usize == size).count();
            let distinct = BTreeSet::from_iter(subsets(all, size).filter(|it| it.len() == size));
            assert_eq!((subsets(all, size).count(), distinct.len()), (expected, expected));
        }
    }

    #[test]
    fn no_row_is_in_nearly_all_of_the_first_subsets() {
        for all in [25, 101] {
            let first = Vec::from_iter(subsets(all, all / 2 + 1).take(200));
            let times = |row| first.iter().filter(|it| it.contains(&CodeRow(row))).count();
            assert!((0..all).all(|row| times(row) < 150));
        }
        assert!(subsets(171, 86).take(9).all(|it| it.len() == 86));
    }
}
