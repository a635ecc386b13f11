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
        let mut hasher = blake3::Hasher::new();
        let mut next = Vec::new();
        for (count, row) in self.view.scan(from.min(rows::META), rows::META).enumerate() {
            let (key, row) = row?;
            let bytes = hasher.count();
            if bytes >= least_bytes.min(MOST_BYTES) && (count >= SLICE_ROWS || bytes >= SLICE_BYTES)
            {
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
