//! The inner loop of all coding: weighted sums of equally long pieces, in GF(2^8).
//!
//! The vector instructions are `rusty_erasure`'s, chosen for the processor at run time. This module
//! only keeps the work on their fast path.

use std::ops::Range;
use std::sync::LazyLock;

use rusty_erasure::kernel::Kernels;

static KERNELS: LazyLock<Kernels> = LazyLock::new(rusty_erasure::best_kernels);

/// The widest vector that the kernels use. What is left over they do a byte at a time, which for
/// a small pack takes longer than all the rest.
const VECTOR_BYTES: usize = 32;

/// Given more outputs at once, the GFNI kernel takes a path that is about 15% slower.
const OUTPUTS_PER_PASS: usize = 4;

/// Every pass reads all the inputs. Working in strips keeps them in the cache.
const STRIP_BYTES: usize = 16 * 1024;

/// A matrix with a row for each output and a column for each input, in the kernels' own form.
pub(crate) struct Weights {
    inputs: usize,
    tables: Vec<u8>,
}

impl Weights {
    /// `matrix` lists its rows one after another.
    pub(crate) fn new(inputs: usize, matrix: &[u8]) -> Weights {
        Weights { inputs, tables: (KERNELS.init)(matrix) }
    }

    /// Overwrites each output with the sum that its entry in `rows` describes.
    pub(crate) fn apply(
        &self,
        rows: impl Iterator<Item = usize>,
        inputs: &[&[u8]],
        outputs: &mut [&mut [u8]],
    ) {
        assert_eq!(inputs.len(), self.inputs);
        let row_bytes = self.inputs * KERNELS.table_bytes;
        let rows: Vec<_> = rows.map(|row| &self.tables[row * row_bytes..][..row_bytes]).collect();
        assert_eq!(rows.len(), outputs.len());
        let tables = &rows.concat();
        let len = outputs.first().map_or(0, |output| output.len());
        if len == 0 {
            return;
        }
        if len < VECTOR_BYTES {
            return sum_short(tables, inputs, outputs);
        }
        let whole_vectors = len - len % VECTOR_BYTES;
        for start in (0..whole_vectors).step_by(STRIP_BYTES) {
            sum_columns(tables, inputs, outputs, start..whole_vectors.min(start + STRIP_BYTES));
        }
        if whole_vectors < len {
            // One last vector, overlapping columns that are already done.
            sum_columns(tables, inputs, outputs, len - VECTOR_BYTES..len);
        }
    }
}

fn sum_columns(tables: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]], columns: Range<usize>) {
    let inputs: Vec<_> = inputs.iter().map(|input| &input[columns.clone()]).collect();
    let mut outputs: Vec<_> = outputs.iter_mut().map(|out| &mut out[columns.clone()]).collect();
    let pass_bytes = OUTPUTS_PER_PASS * inputs.len() * KERNELS.table_bytes;
    for (tables, outputs) in tables.chunks(pass_bytes).zip(outputs.chunks_mut(OUTPUTS_PER_PASS)) {
        (KERNELS.encode)(tables, &inputs, outputs);
    }
}

/// Widens pieces that are shorter than a vector.
fn sum_short(tables: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
    let mut scratch = vec![0; (inputs.len() + outputs.len()) * VECTOR_BYTES];
    let mut vectors: Vec<_> = scratch.chunks_exact_mut(VECTOR_BYTES).collect();
    let (wide_inputs, sums) = vectors.split_at_mut(inputs.len());
    for (wide, input) in wide_inputs.iter_mut().zip(inputs) {
        wide[..input.len()].copy_from_slice(input);
    }
    let wide_inputs: Vec<_> = wide_inputs.iter().map(|wide| &**wide).collect();
    (KERNELS.encode)(tables, &wide_inputs, sums);
    for (output, sum) in outputs.iter_mut().zip(sums) {
        output.copy_from_slice(&sum[..output.len()]);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rusty_erasure::gf;

    use super::*;

    #[test]
    fn sums_match_plain_arithmetic_around_every_boundary() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut random = |len| (0..len).map(|_| rng.random()).collect::<Vec<u8>>();
        for len in (0..=2 * VECTOR_BYTES + 1).chain([STRIP_BYTES, 2 * STRIP_BYTES + 33]) {
            let matrix = random(11 * 5);
            let inputs: Vec<_> = (0..5).map(|_| random(len)).collect();
            let mut outputs: Vec<_> = (0..9).map(|_| random(len)).collect();
            Weights::new(5, &matrix).apply(
                2..11,
                &inputs.iter().map(Vec::as_slice).collect::<Vec<_>>(),
                &mut outputs.iter_mut().map(Vec::as_mut_slice).collect::<Vec<_>>(),
            );
            for (output, weights) in outputs.iter().zip(matrix.chunks(5).skip(2)) {
                for (column, &byte) in output.iter().enumerate() {
                    let terms = weights.iter().zip(&inputs);
                    let sum = terms.fold(0, |sum, (&w, input)| sum ^ gf::mul(w, input[column]));
                    assert_eq!(byte, sum, "column {column} of {len}");
                }
            }
        }
    }
}
