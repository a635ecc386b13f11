//! A hash of a voter's logical state, for [comparing](crate::voting::comparison) it with the others'.

use crate::model::index::Result;
use crate::model::{rows, validate};
use crate::state::read::State;
use crate::voting::comparison::{Digest, Slice};

/// A slice of the index ends after this many rows, or this many bytes, unless more are asked for.
const SLICE_ROWS: usize = 4096;
const SLICE_BYTES: u64 = 2 << 20;
const MOST_BYTES: u64 = 16 << 20;

impl State {
    /// Hashes a slice of the rows, and all the metadata, which has the last
    /// position and the outcomes of recent writes. Also returns where the next slice begins.
    pub fn digest(&self, slice: &Slice) -> Result<(Digest, Vec<u8>)> {
        let (from, least_bytes) = (&slice.from[..], slice.least_bytes);
        let mut hasher = Hasher::default();
        let mut next = Vec::new();
        for (count, row) in self.view.scan(from.min(rows::META), rows::META).enumerate() {
            let (key, row) = row?;
            let bytes = hasher.count();
            if bytes >= least_bytes.min(MOST_BYTES) && (count >= SLICE_ROWS || bytes >= SLICE_BYTES)
            {
                next = key.into();
                break;
            }
            hasher.add(&key, &validate::for_comparing(&key, &row));
        }
        for (key, row) in self.meta.rows(&Default::default()) {
            hasher.add(&key, &row.unwrap_or_default());
        }
        Ok((hasher.finish(), next))
    }
}

/// BLAKE3 uses vectors only when it is given many KiB at once, and rows are short.
#[derive(Default)]
struct Hasher {
    inner: blake3::Hasher,
    gathered: Vec<u8>,
}

impl Hasher {
    const STEP_BYTES: usize = 32 << 10;

    fn add(&mut self, key: &[u8], row: &[u8]) {
        for part in [key, row] {
            self.gathered.extend((part.len() as u64).to_le_bytes());
            self.gathered.extend(part);
        }
        let whole_steps = self.gathered.len() / Hasher::STEP_BYTES * Hasher::STEP_BYTES;
        if whole_steps > 0 {
            self.inner.update(self.gathered.drain(..whole_steps).as_slice());
        }
    }

    fn count(&self) -> u64 {
        self.inner.count() + self.gathered.len() as u64
    }

    fn finish(mut self) -> Digest {
        self.inner.update(&self.gathered).finalize().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Voters of two releases compare their digests.
    #[test]
    fn gathering_rows_changes_neither_their_hash_nor_their_count() {
        let (mut hasher, mut plain) = (Hasher::default(), blake3::Hasher::new());
        for len in (0..600).chain([100_000, 3]) {
            let (key, row) = ([len as u8; 9], vec![!len as u8; len]);
            hasher.add(&key, &row);
            plain.update(&9_u64.to_le_bytes()).update(&key);
            plain.update(&(len as u64).to_le_bytes()).update(&row);
            assert_eq!(hasher.count(), plain.count());
        }
        assert_eq!(hasher.finish(), Digest::from(plain.finalize()));
    }
}
