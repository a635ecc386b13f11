//! Finding wrong pieces by many columns together, where too many are wrong for a vote.
//!
//! A column's syndromes are a weighted sum of one vector for each wrong row. Rows that were spoiled
//! separately have different weights in different columns, so the columns' syndromes span all those
//! vectors. They span no right row's vector, as long as one spare row is left over.

use std::ops::Range;

use bytes::Bytes;

use super::{Columns, Dispute, Part, independent_columns};
use crate::reed_solomon::Piece;
use crate::{Code, CodeRow, DecodeError, Level};

impl Code {
    /// The rows that the others show to be wrong, in any layer up to `level`. The shares are as for
    /// [`Code::decode_columns`]. The stand-ins are witnesses too, so an upper layer's spare rows serve
    /// all the layers below. With too many wrong this may be mistaken, so check what the rest decode to.
    pub fn misfits(
        &self,
        level: Level,
        pack_len: usize,
        columns: Range<usize>,
        shares: &[(CodeRow, Vec<Bytes>)],
    ) -> Result<Vec<CodeRow>, DecodeError> {
        let (columns, mut wrong) = (self.columns_by_layer(pack_len, columns), Vec::new());
        self.check_shares(&columns, shares)?;
        self.decode_from(level, pack_len, &columns, shares, |threshold, pieces| {
            wrong.extend(wrong_rows(threshold, pieces));
            pieces.retain(|piece| !wrong.contains(&piece.0));
        })?;
        Ok(shares.iter().map(|share| share.0).filter(|row| wrong.contains(&row.0)).collect())
    }
}

fn wrong_rows(threshold: usize, pieces: &[Piece]) -> Vec<usize> {
    let fitting = Dispute::among(threshold, pieces).fitting_rows();
    let rest = Vec::from_iter(pieces.iter().copied().filter(|it| fitting.contains(&it.0)));
    let trusted = Dispute::among(threshold, &rest).trusted_rows();
    pieces.iter().map(|it| it.0).filter(|row| !trusted.contains(row)).collect()
}

impl Dispute {
    fn among(threshold: usize, pieces: &[Piece]) -> Dispute {
        let rows = Vec::from_iter(pieces.iter().map(|it| it.0));
        let fragments = pieces.iter().map(|it| Bytes::copy_from_slice(it.1)).collect();
        let part = Part::new(threshold, &rows, &Columns { fragments, wanted: Vec::new() });
        Dispute { threshold, rows, parts: vec![part.expect("the pieces have one length")] }
    }

    /// At least as many rows as the threshold. If the syndromes span everything, they accuse nobody.
    fn fitting_rows(&self) -> Vec<usize> {
        let spanned = Vec::from_iter(self.parts[0].samples.iter().map(|it| self.syndromes(it)));
        let is_spanned = |row: usize| {
            let error = Vec::from_iter(self.rows.iter().map(|&it| u8::from(it == row)));
            let with_it = [&spanned[..], &[self.syndromes(&error)]].concat();
            independent_columns(&with_it).len() == spanned.len()
        };
        let can_tell = spanned.len() < self.rows.len() - self.threshold;
        self.rows.iter().copied().filter(|&row| !can_tell || !is_spanned(row)).collect()
    }
}
