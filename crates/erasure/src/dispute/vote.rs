//! The classic decoding of a Reed-Solomon code with errors: syndromes, the Berlekamp-Massey
//! algorithm, and the roots of the polynomial that it finds.

use rusty_erasure::gf;

use super::Dispute;
use crate::CodeRow;
use crate::reed_solomon::distances;

impl Dispute {
    /// K rows that no column outvotes, if there are so many. They are right if at most half of the
    /// spare rows are wrong in each column. Otherwise they may not be, so check what they decode to.
    pub fn vote(&self) -> Option<Vec<CodeRow>> {
        Some(self.trusted_rows().get(..self.threshold)?.iter().copied().map(CodeRow).collect())
    }

    pub(super) fn trusted_rows(&self) -> Vec<usize> {
        let mut trusted = self.rows.clone();
        for sample in self.parts.iter().flat_map(|part| &part.samples) {
            let locator = shortest_recurrence(&self.syndromes(sample));
            let value_at = |x| locator.iter().fold(0, |sum, &term| gf::mul(sum, x) ^ term);
            trusted.retain(|&row| value_at(point(row)) != 0);
        }
        trusted
    }

    /// One byte for each spare row. They depend on the column's errors alone.
    pub(super) fn syndromes(&self, column: &[u8]) -> Vec<u8> {
        let plain: Vec<_> = (0..self.threshold).collect();
        let mut syndromes = vec![0; self.rows.len() - self.threshold];
        for (&row, &byte) in self.rows.iter().zip(column) {
            let scale = distances(row, &plain) / distances(row, &self.rows);
            let mut term = gf::mul(byte, scale.byte());
            for syndrome in &mut syndromes {
                *syndrome ^= term;
                term = gf::mul(term, point(row));
            }
        }
        syndromes
    }
}

/// The element of the field that stands for a row. No set has a row 255, so it is never zero.
fn point(row: usize) -> u8 {
    !(row as u8)
}

/// The shortest linear recurrence that the syndromes obey, as a polynomial with its highest term
/// first. Its roots are the points of the wrong rows.
fn shortest_recurrence(syndromes: &[u8]) -> Vec<u8> {
    let mut current = vec![1];
    // The recurrence before it last grew, what that missed by, and how many steps ago that was.
    let (mut earlier, mut earlier_miss, mut gap) = (vec![1], 1, 1);
    for step in 0..syndromes.len() {
        let terms = current.iter().zip(syndromes[..=step].iter().rev());
        let miss = terms.fold(0, |sum, (&term, &syndrome)| sum ^ gf::mul(term, syndrome));
        if miss != 0 {
            let (before, weight) = (current.clone(), gf::mul(miss, gf::inv(earlier_miss)));
            current.resize(current.len().max(earlier.len() + gap), 0);
            for (term, &it) in current[gap..].iter_mut().zip(&earlier) {
                *term ^= gf::mul(weight, it);
            }
            if current.len() > before.len() {
                (earlier, earlier_miss, gap) = (before, miss, 0);
            }
        }
        gap += 1;
    }
    current
}
