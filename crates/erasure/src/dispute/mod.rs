//! Finding the right fragments, among some that contradict each other.
//!
//! Any K of them are a *choice*, which decodes to something. The others are *spare*. While at most
//! half of the spare fragments are wrong in each column, the code itself shows which ([`vote`]).
//! It also shows all but one as many, if they were spoiled separately ([`misfits`]).
//! Beyond that, only what is known of the data tells the right choice from the others ([`search`]).
//!
//! Neither looks at every column. The code is linear, so a few *samples* stand for all: a choice
//! that is right in those is right everywhere.

mod misfits;
mod search;
mod vote;

use bytes::Bytes;
use rusty_erasure::gf;

pub use self::search::Verdict;
use crate::check::check_len;
use crate::reed_solomon::{Piece, implied};
use crate::{Code, CodeRow, DecodeError};

/// The same columns of layer 0, from each row of a dispute.
pub struct Columns {
    /// One for each row, in the rows' order.
    pub fragments: Vec<Bytes>,
    /// The plain rows whose bytes in these columns are data that the checksum covers.
    pub wanted: Vec<CodeRow>,
}

/// Fragments of one pack, some of which may be wrong.
pub struct Dispute {
    threshold: usize,
    /// Everything else names a row by its place in this list. The first K are the *first choice*.
    rows: Vec<usize>,
    parts: Vec<Part>,
}

/// What the first choice makes of some [`Columns`].
struct Part {
    /// The wanted rows, and their bytes.
    wanted: Vec<(usize, Vec<u8>)>,
    /// For each spare row, its bytes xor those that the first choice implies.
    residues: Vec<Vec<u8>>,
    /// Columns of the residues, of which all the others are weighted sums. Each has a byte for every
    /// row, which is zero for the first K.
    samples: Vec<Vec<u8>>,
}

impl Code {
    /// Compares the fragments of K or more `rows`.
    pub fn dispute(&self, rows: &[CodeRow], columns: &[Columns]) -> Result<Dispute, DecodeError> {
        let threshold = self.shape().threshold();
        self.check_rows(rows.iter().copied())?;
        if rows.len() < threshold || columns.iter().any(|it| it.fragments.len() != rows.len()) {
            return Err(DecodeError::TooFew);
        }
        let rows: Vec<_> = rows.iter().map(|row| row.0).collect();
        let parts = columns.iter().map(|columns| Part::new(threshold, &rows, columns));
        Ok(Dispute { threshold, parts: parts.collect::<Result<_, _>>()?, rows })
    }
}

impl Part {
    fn new(threshold: usize, rows: &[usize], columns: &Columns) -> Result<Part, DecodeError> {
        let Columns { fragments, wanted } = columns;
        if let Some(&CodeRow(row)) = wanted.iter().find(|row| row.0 >= threshold) {
            return Err(DecodeError::NotPlain(row));
        }
        for (&row, fragment) in rows.iter().zip(fragments) {
            check_len(row, 0, fragment, fragments[0].len())?;
        }
        let pieces: Vec<Piece> = rows.iter().zip(fragments).map(|(&r, it)| (r, &it[..])).collect();
        let (first, spare) = pieces.split_at(threshold);
        let wanted: Vec<_> = wanted.iter().map(|row| row.0).collect();
        let mut residues = implied(first, &rows[threshold..]);
        for (residue, (_, given)) in residues.iter_mut().zip(spare) {
            residue.iter_mut().zip(*given).for_each(|(implied, given)| *implied ^= given);
        }
        let sample = |at: usize| {
            let spare = residues.iter().map(|residue| residue[at]);
            std::iter::repeat_n(0, threshold).chain(spare).collect()
        };
        let samples = independent_columns(&residues).into_iter().map(sample).collect();
        let bytes = implied(first, &wanted);
        Ok(Part { wanted: wanted.into_iter().zip(bytes).collect(), residues, samples })
    }
}

/// The columns that are not weighted sums of earlier ones, by Gaussian elimination.
fn independent_columns(rows: &[Vec<u8>]) -> Vec<usize> {
    let (mut found, mut basis) = (Vec::new(), Vec::<(usize, Vec<u8>)>::new());
    let mut column = vec![0; rows.len()];
    for at in 0..rows.first().map_or(0, Vec::len) {
        if basis.len() == rows.len() {
            break;
        } else if rows.iter().all(|row| row[at] == 0) {
            continue;
        }
        column.iter_mut().zip(rows).for_each(|(byte, row)| *byte = row[at]);
        for (pivot, earlier) in &basis {
            let weight = column[*pivot];
            column.iter_mut().zip(earlier).for_each(|(byte, &it)| *byte ^= gf::mul(weight, it));
        }
        if let Some(pivot) = column.iter().position(|&byte| byte != 0) {
            let inverse = gf::inv(column[pivot]);
            basis.push((pivot, column.iter().map(|&byte| gf::mul(byte, inverse)).collect()));
            found.push(at);
        }
    }
    found
}
