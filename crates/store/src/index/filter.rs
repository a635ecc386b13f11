//! Bloom filters, which tell without reading a block that a key is not there.
//!
//! A filter is a plain bit array, so it is searched in the form in which it is stored.

/// With six probes, 10 bits a key give about one false positive in 120.
const BITS_PER_KEY: usize = 10;
const PROBES: u32 = 6;

/// A key's hash, computed once for all the filters that it meets.
#[derive(Clone, Copy)]
pub struct KeyHash(u64);

impl KeyHash {
    pub fn of(key: &[u8]) -> KeyHash {
        KeyHash(xxhash_rust::xxh3::xxh3_64(key))
    }

    /// Its word in a sieve of so many, and its bits there.
    pub fn in_word(self, words: usize) -> (usize, u64) {
        let bits = [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << (self.0 >> shift & 63));
        ((((self.0 >> 32) * words as u64) >> 32) as usize, bits)
    }

    /// The byte and the mask of each of its bits.
    fn probes(self, filter_bytes: usize) -> impl Iterator<Item = (usize, u8)> {
        let (start, step) = (self.0 as u32, (self.0 >> 32) as u32);
        (0..PROBES).map(move |probe| {
            let fraction = u64::from(start.wrapping_add(step.wrapping_mul(probe)));
            let bit = (fraction * filter_bytes as u64 * 8) >> 32;
            (bit as usize / 8, 1 << (bit % 8))
        })
    }
}

pub fn build(keys: &[KeyHash]) -> Vec<u8> {
    let mut filter = vec![0; (keys.len() * BITS_PER_KEY).div_ceil(8).max(8)];
    keys.iter().for_each(|&key| add(&mut filter, key));
    filter
}

fn add(filter: &mut [u8], key: KeyHash) {
    key.probes(filter.len()).for_each(|(byte, mask)| filter[byte] |= mask);
}

pub fn may_hold(filter: &[u8], key: KeyHash) -> bool {
    key.probes(filter.len()).all(|(byte, mask)| filter[byte] & mask != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_every_key_and_few_strangers() {
        let hash = |n: u32| KeyHash::of(&n.to_be_bytes());
        let filter = build(&(0..1000).map(hash).collect::<Vec<_>>());
        assert!((0..1000).all(|n| may_hold(&filter, hash(n))));
        assert!((1000..101_000).filter(|&n| may_hold(&filter, hash(n))).count() < 1200);
    }
}
