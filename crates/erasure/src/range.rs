//! Reading part of a pack without decoding the rest.
//!
//! Layer 0 is an ordinary Reed-Solomon code. It is systematic, so a range of the pack lies
//! unchanged in [some plain fragments](crate::PackLayout). Each column of bytes is a codeword by itself. So when
//! a fragment's holder is down, the same columns of any K other fragments rebuild the range.

use bytes::Bytes;

use crate::check::check_len;
use crate::reed_solomon::{self, Piece};
use crate::{Code, CodeRow, DecodeError};

impl Code {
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
