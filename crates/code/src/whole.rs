//! The whole-fragment code: a share of level L is ⌈K/(K−L)⌉ fragments of one Reed-Solomon code.
//!
//! K−L such shares hold K distinct fragments between them. A layer is the fragments that its level
//! adds, which is often none. For 25 servers:
//!
//! | level     | 0 | 1–6 | 7–8 | 9 | 10 | 11 | 12 |
//! |-----------|---|-----|-----|---|----|----|----|
//! | fragments | 1 | 2   | 3   | 4 | 5  | 7  | 13 |
//!
//! Thirteen fragments for each of 25 servers would be 325, and GF(2^8) has room for 256. But a
//! share of level F rebuilds the pack alone, so its last layer need not differ from anyone else's.
//! All rows have the same one, and 25 × 7 + 6 = 181 fragments are enough.

use std::ops::Range;

use bytes::Bytes;

use crate::reed_solomon::{self, Piece, ReedSolomon};
use crate::{DecodeError, Level, Shape};

/// The erasure code for one size of set. Cheap to make, and meant to be shared between threads.
pub struct Code {
    shape: Shape,
    fragments: ReedSolomon,
}

impl Code {
    /// The code for sets of this shape.
    pub fn new(shape: Shape) -> Code {
        let fragments = fragments_of(shape, shape.servers() - 1, shape.faults()).end;
        Code { shape, fragments: ReedSolomon::new(shape.threshold(), fragments) }
    }

    /// The shape that this code was made for.
    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// The bytes in this layer of any share. Layer 0 has ⌈`pack_len`/K⌉; others may have none, and
    /// those beyond F always do.
    pub fn layer_len(&self, pack_len: usize, layer: Level) -> usize {
        if layer > self.shape.faults() {
            return 0;
        }
        fragments_of(self.shape, 0, layer).len() * pack_len.div_ceil(self.shape.threshold())
    }

    /// The bytes in a share of this level.
    pub fn share_len(&self, pack_len: usize, level: Level) -> usize {
        (0..=level).map(|layer| self.layer_len(pack_len, layer)).sum()
    }

    /// Every row's share, as layers 0 through `level`. Plain fragments are slices of `pack`, unless
    /// they need padding.
    ///
    /// # Panics
    /// If `pack` is empty or `level` is beyond F.
    pub fn encode(&self, pack: &Bytes, level: Level) -> Vec<Vec<Bytes>> {
        self.encode_rows(pack, 0..self.shape.servers(), level)
    }

    /// One row of [`encode`](Self::encode), at a fraction of the cost.
    ///
    /// # Panics
    /// If `pack` is empty, `level` is beyond F, or there is no such row.
    pub fn encode_row(&self, pack: &Bytes, row: usize, level: Level) -> Vec<Bytes> {
        assert!(row < self.shape.servers(), "{:?} has no row {row}", self.shape);
        self.encode_rows(pack, row..row + 1, level).remove(0)
    }

    /// The pack, from rows and their shares. The levels may differ, and the lowest that is enough
    /// is used. Fails with [`DecodeError::TooFew`], before any arithmetic, exactly when
    /// [`Shape::can_rebuild`] says no.
    pub fn decode(
        &self,
        pack_len: usize,
        shares: &[(usize, Vec<Bytes>)],
    ) -> Result<Bytes, DecodeError> {
        let level = self.check_shares(pack_len, shares)?;
        let fragment_len = self.layer_len(pack_len, 0);
        let mut known: Vec<Piece> = Vec::new();
        for (row, layers) in shares {
            for (layer, bytes) in (0..=level).zip(layers) {
                known.extend(fragments_of(self.shape, *row, layer).zip(bytes.chunks(fragment_len)));
            }
        }
        // Plain fragments sort first, and each of them is one fewer to compute.
        known.sort_unstable_by_key(|fragment| fragment.0);
        known.dedup_by_key(|fragment| fragment.0);
        Ok(reed_solomon::decode(&known[..self.shape.threshold()]).slice(..pack_len))
    }

    fn encode_rows(&self, pack: &Bytes, rows: Range<usize>, level: Level) -> Vec<Vec<Bytes>> {
        assert!(!pack.is_empty(), "a pack is never empty");
        assert!(level <= self.shape.faults(), "{:?} has no level {level}", self.shape);
        let plain = self.fragments.split(pack);
        let fragment_len = plain[0].len();
        let mut shares: Vec<_> =
            rows.clone().map(|_| Vec::with_capacity(usize::from(level) + 1)).collect();
        for layer in 0..=level {
            // The rows' fragments are consecutive, so one pass computes all that are not plain.
            let first = fragments_of(self.shape, rows.start, layer).start.max(plain.len());
            let end = fragments_of(self.shape, rows.end - 1, layer).end.max(first);
            let parity = self.fragments.parity(&plain, first..end);
            let offset = |fragment| (fragment - first) * fragment_len;
            for (row, share) in rows.clone().zip(&mut shares) {
                let own = fragments_of(self.shape, row, layer);
                share.push(match plain.get(own.start) {
                    Some(fragment) => fragment.clone(),
                    None => parity.slice(offset(own.start)..offset(own.end)),
                });
            }
        }
        shares
    }
}

/// The fragments that make up one layer of one row. They are numbered by layer, then by row.
fn fragments_of(shape: Shape, row: usize, layer: Level) -> Range<usize> {
    let at_level = |level| shape.threshold().div_ceil(shape.threshold() - usize::from(level));
    let below = layer.checked_sub(1).map_or(0, at_level);
    let added = at_level(layer) - below;
    let place = if layer == shape.faults() { 0 } else { row };
    let first = shape.servers() * below + place * added;
    first..first + added
}
