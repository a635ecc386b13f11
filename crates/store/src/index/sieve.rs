//! Sieves: filters of whole tables, which exist only in memory.
//!
//! A lookup asks every run, and nearly all say no. Finding a stored [filter](super::filter) takes three
//! visits to the caches and two searches, but a sieve answers from one word. The young tables have
//! them, since those are many and small. A table that was written before the last restart has none.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use super::filter::KeyHash;

/// With four bits set for each, about one stranger in 100 gets through.
const KEYS_PER_WORD: usize = 5;

pub struct Sieve {
    words: Box<[u64]>,
    budget: Arc<AtomicU64>,
}

impl Sieve {
    /// A sieve of these keys, if `budget` has enough bytes left. They go back when it is dropped.
    pub fn new(keys: &[KeyHash], budget: &Arc<AtomicU64>) -> Option<Sieve> {
        let len = keys.len() / KEYS_PER_WORD + 1;
        let take = |left: u64| left.checked_sub(8 * len as u64);
        budget.try_update(Ordering::Relaxed, Ordering::Relaxed, take).ok()?;
        let mut words = vec![0; len].into_boxed_slice();
        keys.iter().map(|key| key.in_word(len)).for_each(|(at, bits)| words[at] |= bits);
        Some(Sieve { words, budget: budget.clone() })
    }

    pub fn may_hold(&self, key: KeyHash) -> bool {
        let (at, bits) = key.in_word(self.words.len());
        self.words[at] & bits == bits
    }
}

impl Drop for Sieve {
    fn drop(&mut self) {
        self.budget.fetch_add(8 * self.words.len() as u64, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_every_key_and_few_strangers_within_its_budget() {
        let hash = |n: u32| KeyHash::of(&n.to_be_bytes());
        let (keys, budget) = (Vec::from_iter((0..1000).map(hash)), Arc::new(AtomicU64::new(3000)));
        let sieve = Sieve::new(&keys, &budget).unwrap();
        assert!(keys.iter().all(|&key| sieve.may_hold(key)));
        assert!((1000..101_000).filter(|&n| sieve.may_hold(hash(n))).count() < 1500);
        assert!(Sieve::new(&keys, &budget).is_none());
        drop(sieve);
        assert!(Sieve::new(&keys, &budget).is_some());
    }
}
