//! Reading part of a pack without decoding the rest.
//!
//! Layer 0 is an ordinary Reed-Solomon code. It is systematic, so a range of the pack lies
//! unchanged in one or a few plain fragments. Each column of bytes is a codeword by itself. So when
//! a fragment's holder is down, the same columns of any K other fragments rebuild the range.

use std::ops::Range;

use bytes::Bytes;

use crate::check::check_len;
use crate::reed_solomon::{self, Piece};
use crate::{Code, CodeRow, DecodeError, Shape};

impl Shape {
    /// Where `range` of the pack lies: plain rows, in order, each with a range of its layer 0.
    ///
    /// # Panics
    /// If `range` ends beyond the pack.
    pub fn locate(
        self,
        pack_len: usize,
        range: Range<usize>,
    ) -> impl Iterator<Item = (CodeRow, Range<usize>)> + use<> {
        assert!(range.end <= pack_len, "{range:?} is outside a pack of {pack_len} bytes");
        let fragment_len = pack_len.div_ceil(self.threshold());
        let rows = if range.is_empty() {
            0..0
        } else {
            range.start / fragment_len..range.end.div_ceil(fragment_len)
        };
        rows.map(move |row| {
            let offset = row * fragment_len;
            (CodeRow(row), range.start.saturating_sub(offset)..fragment_len.min(range.end - offset))
        })
    }
}

impl Code {
    /// See [`Shape::locate`].
    pub fn locate(
        &self,
        pack_len: usize,
        range: Range<usize>,
    ) -> impl Iterator<Item = (CodeRow, Range<usize>)> + use<> {
        self.shape().locate(pack_len, range)
    }

    /// Given the same columns of layer 0 from K or more rows, returns those columns of each
    /// `wanted` plain row.
    pub fn rebuild(
        &self,
        wanted: &[CodeRow],
        pieces: &[(CodeRow, Bytes)],
    ) -> Result<Vec<Bytes>, DecodeError> {
        let threshold = self.shape().threshold();
        if let Some(&CodeRow(row)) = wanted.iter().find(|row| row.0 >= threshold) {
            return Err(DecodeError::NotPlain(row));
        }
        self.check_rows(pieces.iter().map(|piece| piece.0))?;
        if pieces.len() < threshold {
            return Err(DecodeError::TooFew);
        }
        let columns = pieces[0].1.len();
        for (row, piece) in pieces {
            check_len(row.0, 0, piece, columns)?;
        }

        let given = |row| pieces.iter().find(|piece| piece.0 == row).map(|piece| piece.1.clone());
        let known: Vec<Piece> =
            pieces[..threshold].iter().map(|(row, bytes)| (row.0, &bytes[..])).collect();
        let missing: Vec<_> =
            wanted.iter().filter(|&&row| given(row).is_none()).map(|row| row.0).collect();
        let mut rebuilt: Vec<_> = missing.iter().map(|_| vec![0; columns]).collect();
        let mut outputs: Vec<_> = rebuilt.iter_mut().map(Vec::as_mut_slice).collect();
        reed_solomon::recover(&known, &missing, &mut outputs);

        let mut rebuilt = rebuilt.into_iter().map(Bytes::from);
        Ok(wanted.iter().filter_map(|&row| given(row).or_else(|| rebuilt.next())).collect())
    }
}
