//! Values that can be made, and checked, at the speed of the processor's cache.
//!
//! A value is a function of its key's seed and its version. It opens with the version, masked, so
//! that a reader knows what to expect of the rest. Each block after that is the exclusive or of two
//! windows onto two pools of noise, at offsets that depend on seed, version and block. That gives
//! 2^36 different blocks, and next to nothing for a compressor or deduplicator to find.

use std::sync::LazyLock;

use bytes::Bytes;

/// The smallest value: a header, and as many bytes again, against which the header is checked.
pub const MIN_BYTES: usize = 2 * HEADER_BYTES;
const HEADER_BYTES: usize = size_of::<u64>();
const BLOCK_BYTES: usize = 4096;
const POOL_OFFSETS: usize = 1 << 18;
const POOL_BYTES: usize = POOL_OFFSETS + BLOCK_BYTES;

static NOISE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    (0..2 * POOL_BYTES as u64 / 8).flat_map(|word| mix(0, word).to_le_bytes()).collect()
});

/// Derives one well-scrambled number from two (with SplitMix64's finalizer). Workloads use this,
/// not a library's generator, wherever their shape must stay the same from version to version.
pub fn mix(seed: u64, index: u64) -> u64 {
    let mut x = seed.wrapping_add(index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// [`mix`], as a number in `0..1`.
pub fn fraction(seed: u64, index: u64) -> f64 {
    (mix(seed, index) >> 11) as f64 / (1u64 << 53) as f64
}

/// The value of `size` bytes that a key holds at `version`.
pub fn generate(seed: u64, version: u64, size: usize) -> Bytes {
    assert!(size >= MIN_BYTES, "a value of {size} bytes has no room for its version");
    let mut value = Vec::with_capacity(size);
    value.extend((seed ^ version).to_le_bytes());
    while value.len() < size {
        let (left, right) = windows(mix(seed, version), value.len(), size - value.len());
        value.extend(left.iter().zip(right).map(|(left, right)| left ^ right));
    }
    value.into()
}

/// The noise that makes up to `length` bytes from `offset`, as far as the end of that block.
fn windows(value_seed: u64, offset: usize, length: usize) -> (&'static [u8], &'static [u8]) {
    let choice = mix(value_seed, (offset / BLOCK_BYTES) as u64);
    let within = offset % BLOCK_BYTES;
    let length = length.min(BLOCK_BYTES - within);
    let left = choice as usize % POOL_OFFSETS + within;
    let right = (choice >> 32) as usize % POOL_OFFSETS + within + POOL_BYTES;
    (&NOISE[left..][..length], &NOISE[right..][..length])
}

/// Checks a value as it arrives, in chunks of any size.
pub struct Checker {
    seed: u64,
    header: [u8; HEADER_BYTES],
    offset: usize,
}

impl Checker {
    pub fn new(seed: u64) -> Checker {
        Checker { seed, header: [0; HEADER_BYTES], offset: 0 }
    }

    pub fn feed(&mut self, mut chunk: &[u8]) -> Result<(), String> {
        while let (Some(slot), [byte, rest @ ..]) = (self.header.get_mut(self.offset), chunk) {
            (*slot, chunk) = (*byte, rest);
            self.offset += 1;
        }
        let value_seed = mix(self.seed, self.version());
        while !chunk.is_empty() {
            let (left, right) = windows(value_seed, self.offset, chunk.len());
            let (given, rest) = chunk.split_at(left.len());
            // No early exit, so that the loop is vectorized.
            let bytes = given.iter().zip(left).zip(right);
            if bytes.fold(0, |wrong, ((given, left), right)| wrong | (given ^ left ^ right)) != 0 {
                return Err(format!("corrupt near byte {}", self.offset));
            }
            self.offset += given.len();
            chunk = rest;
        }
        Ok(())
    }

    /// Returns the value's version, provided that exactly `size` bytes arrived.
    pub fn finish(self, size: usize) -> Result<u64, String> {
        if self.offset != size {
            return Err(format!("corrupt: {} bytes instead of {size}", self.offset));
        }
        Ok(self.version())
    }

    fn version(&self) -> u64 {
        u64::from_le_bytes(self.header) ^ self.seed
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn check(seed: u64, value: &[u8], chunk_bytes: usize, size: usize) -> Result<u64, String> {
        let mut checker = Checker::new(seed);
        value.chunks(chunk_bytes).try_for_each(|chunk| checker.feed(chunk))?;
        checker.finish(size)
    }

    #[test]
    fn a_value_names_its_version_however_it_is_chunked() {
        for size in [MIN_BYTES, 4095, 4096, 4097, 100_000] {
            for chunk_bytes in [1, 5, 4096, 9999] {
                assert_eq!(check(7, &generate(7, 42, size), chunk_bytes, size), Ok(42));
            }
        }
    }

    #[test]
    fn any_flipped_bit_missing_byte_or_other_key_is_caught() {
        let value = generate(7, 42, 9000);
        for offset in 0..value.len() {
            let mut damaged = value.to_vec();
            damaged[offset] ^= 1 << (offset % 8);
            assert!(check(7, &damaged, 1000, 9000).is_err(), "at {offset}");
        }
        assert!(check(7, &value[..8999], 1000, 9000).is_err());
        assert!(check(8, &value, 1000, 9000).is_err());
    }

    #[test]
    fn no_word_repeats_within_or_between_values() {
        let values = [generate(7, 1, 1 << 20), generate(7, 2, 1 << 20), generate(1000, 1, 1 << 20)];
        let words: HashSet<_> = values.iter().flat_map(|value| value.chunks(8)).collect();
        assert_eq!(words.len(), 3 << 17);
    }
}
