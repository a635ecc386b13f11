//! A hash of a voter's logical state, for [comparing](crate::voting::comparison) it with the others'.

use crate::model::index::Result;
use crate::model::{rows, validate};
use crate::state::read::State;
use crate::voting::comparison::Digest;

/// A slice of the index ends after this many rows, or this many bytes.
const SLICE_ROWS: usize = 4096;
const SLICE_BYTES: u64 = 2 << 20;

impl State {
    /// Hashes a slice of the rows, which begins at `from`, and all the metadata, which has the last
    /// position and the outcomes of recent writes. Also returns where the next slice begins.
    pub fn digest(&self, from: &[u8]) -> Result<(Digest, Vec<u8>)> {
        let mut hasher = blake3::Hasher::new();
        let mut next = Vec::new();
        for (count, row) in self.view.scan(from.min(rows::META), rows::META).enumerate() {
            let (key, row) = row?;
            if count == SLICE_ROWS || hasher.count() >= SLICE_BYTES {
                next = key.into();
                break;
            }
            add(
                &mut hasher,
                &key,
                validate::in_current_format(&key, &row).as_deref().unwrap_or(&row),
            );
        }
        for (key, row) in self.meta.rows(&Default::default()) {
            add(&mut hasher, &key, &row.unwrap_or_default());
        }
        Ok((hasher.finalize().into(), next))
    }
}

fn add(hasher: &mut blake3::Hasher, key: &[u8], row: &[u8]) {
    for part in [key, row] {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
}
