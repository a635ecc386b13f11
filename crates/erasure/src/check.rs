//! Validation of shares. They come from other machines, so their rows and lengths are checked
//! before decoding.

use std::ops::Range;

use bytes::Bytes;

use crate::{Code, CodeRow, Level};

/// Why shares could not be decoded. Only [`TooFew`](Self::TooFew) is cured by fetching more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// There is no level L at which K−L shares are present.
    #[error("too few shares to rebuild the pack")]
    TooFew,
    /// The pack's length is zero, which no real pack has.
    #[error("a pack cannot be empty")]
    EmptyPack,
    /// The code has no such row.
    #[error("the code has no row {0}")]
    NoSuchRow(usize),
    /// Two shares claim the same row.
    #[error("row {0} was given twice")]
    RepeatedRow(usize),
    /// A parity row was asked for, where only the K data rows can be rebuilt.
    #[error("row {0} is not a plain fragment")]
    NotPlain(usize),
    /// This row's share goes beyond level F.
    #[error("row {0} has more layers than the code")]
    TooManyLayers(usize),
    /// A layer is not as long as the pack's length, or the other pieces, say it must be.
    #[error("layer {layer} of row {row} has {found_bytes} bytes, not {expected_bytes}")]
    WrongLength {
        /// The share's row.
        row: usize,
        /// The layer within the share.
        layer: Level,
        /// The length that it should have.
        expected_bytes: usize,
        /// The length that it has.
        found_bytes: usize,
    },
}

impl Code {
    /// The lowest level at which these shares rebuild their pack, if they are well formed. Each
    /// should have these `columns` of its layers.
    pub(crate) fn check_shares(
        &self,
        columns: &[Range<usize>],
        shares: &[(CodeRow, Vec<Bytes>)],
    ) -> Result<Level, DecodeError> {
        self.check_rows(shares.iter().map(|share| share.0))?;
        let mut held = Vec::with_capacity(shares.len());
        for (CodeRow(row), layers) in shares {
            if layers.len() > self.shape().threshold() {
                return Err(DecodeError::TooManyLayers(*row));
            }
            for (layer, bytes) in (0..).zip(layers) {
                check_len(*row, layer, bytes, columns[usize::from(layer)].len())?;
            }
            held.push((layers.len() as Level).checked_sub(1));
        }
        self.shape().rebuild_level(&held).ok_or(DecodeError::TooFew)
    }

    pub(crate) fn check_rows(
        &self,
        rows: impl Iterator<Item = CodeRow>,
    ) -> Result<(), DecodeError> {
        let mut seen = vec![false; self.shape().servers()];
        for CodeRow(row) in rows {
            match seen.get_mut(row) {
                None => return Err(DecodeError::NoSuchRow(row)),
                Some(true) => return Err(DecodeError::RepeatedRow(row)),
                Some(seen) => *seen = true,
            }
        }
        Ok(())
    }
}

pub(crate) fn check_len(
    row: usize,
    layer: Level,
    bytes: &[u8],
    expected_bytes: usize,
) -> Result<(), DecodeError> {
    if bytes.len() == expected_bytes {
        Ok(())
    } else {
        Err(DecodeError::WrongLength { row, layer, expected_bytes, found_bytes: bytes.len() })
    }
}
