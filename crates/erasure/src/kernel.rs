//! The inner loop of all coding: weighted sums of equally long pieces, in GF(2^8).
//!
//! The vector instructions are `rusty_erasure`'s, chosen for the processor at run time. This module
//! only keeps the work on their fast path.

use std::ops::Range;
use std::sync::LazyLock;

use rusty_erasure::kernel::Kernels;

static KERNELS: LazyLock<Kernels> = LazyLock::new(rusty_erasure::best_kernels);

/// The widest vector that the kernels use. They process any remainder a byte at a time, which for a
/// small pack takes longer than all the rest.
const VECTOR_BYTES: usize = 32;

/// Given more outputs at once, the GFNI kernel takes a path that is about 15% slower.
const OUTPUTS_PER_PASS: usize = 4;

/// Every pass reads all the inputs. Working on 16 KiB of each at a time keeps them in the
/// processor's cache.
const TILE_BYTES: usize = 16 * 1024;

/// A matrix with a row for each output and a column for each input, in the kernels' own form.
pub(crate) struct Weights {
    kernels: Kernels,
    inputs: usize,
    tables: Vec<u8>,
}

impl Weights {
    /// `matrix` lists its rows one after another.
    pub(crate) fn new(inputs: usize, matrix: &[u8]) -> Weights {
        Weights::for_kernels(*KERNELS, inputs, matrix)
    }

    fn for_kernels(kernels: Kernels, inputs: usize, matrix: &[u8]) -> Weights {
        Weights { kernels, inputs, tables: (kernels.init)(matrix) }
    }

    /// Overwrites each output with the sum that its entry in `rows` describes.
    pub(crate) fn apply(
        &self,
        rows: impl Iterator<Item = usize>,
        inputs: &[&[u8]],
        outputs: &mut [&mut [u8]],
    ) {
        assert_eq!(inputs.len(), self.inputs);
        let row_bytes = self.inputs * self.kernels.table_bytes;
        let rows: Vec<_> = rows.map(|row| &self.tables[row * row_bytes..][..row_bytes]).collect();
        assert_eq!(rows.len(), outputs.len());
        let tables = &rows.concat();
        let len = outputs.first().map_or(0, |output| output.len());
        if len == 0 {
            return;
        }
        if len < VECTOR_BYTES {
            return self.sum_short(tables, inputs, outputs);
        }
        let whole_vectors = len - len % VECTOR_BYTES;
        for start in (0..whole_vectors).step_by(TILE_BYTES) {
            self.sum_columns(tables, inputs, outputs, start..whole_vectors.min(start + TILE_BYTES));
        }
        if whole_vectors < len {
            // One last vector, overlapping columns that are already done.
            self.sum_columns(tables, inputs, outputs, len - VECTOR_BYTES..len);
        }
    }

    fn sum_columns(
        &self,
        tables: &[u8],
        inputs: &[&[u8]],
        outputs: &mut [&mut [u8]],
        columns: Range<usize>,
    ) {
        let inputs: Vec<_> = inputs.iter().map(|input| &input[columns.clone()]).collect();
        let mut outputs: Vec<_> = outputs.iter_mut().map(|out| &mut out[columns.clone()]).collect();
        let pass_bytes = OUTPUTS_PER_PASS * inputs.len() * self.kernels.table_bytes;
        for (tables, outputs) in tables.chunks(pass_bytes).zip(outputs.chunks_mut(OUTPUTS_PER_PASS))
        {
            (self.kernels.encode)(tables, &inputs, outputs);
        }
    }

    /// Computes the sums for pieces that are shorter than a vector, by padding them to one.
    fn sum_short(&self, tables: &[u8], inputs: &[&[u8]], outputs: &mut [&mut [u8]]) {
        let mut scratch = vec![0; (inputs.len() + outputs.len()) * VECTOR_BYTES];
        let mut vectors: Vec<_> = scratch.chunks_exact_mut(VECTOR_BYTES).collect();
        let (wide_inputs, sums) = vectors.split_at_mut(inputs.len());
        for (wide, input) in wide_inputs.iter_mut().zip(inputs) {
            wide[..input.len()].copy_from_slice(input);
        }
        let wide_inputs: Vec<_> = wide_inputs.iter().map(|wide| &**wide).collect();
        (self.kernels.encode)(tables, &wide_inputs, sums);
        for (output, sum) in outputs.iter_mut().zip(sums) {
            output.copy_from_slice(&sum[..output.len()]);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rusty_erasure::gf;

    use super::*;

    /// Servers with different processors must make the same bytes, so this tries the kernels of
    /// every lesser processor too. They have paths of their own for few inputs and few outputs.
    #[test]
    fn sums_match_plain_arithmetic_around_every_boundary() {
        let names = ["scalar", "ssse3", "avx2", "gfni", "neon"];
        let all: Vec<_> = names.into_iter().filter_map(rusty_erasure::kernels_named).collect();
        assert!(all.iter().any(|kernels| kernels.name == KERNELS.name));
        let mut rng = StdRng::seed_from_u64(1);
        for (inputs, outputs) in [(1, 1), (2, 2), (3, 3), (4, 5), (5, 9), (13, 14), (86, 3)] {
            for len in (0..=8 * VECTOR_BYTES + 1).chain([TILE_BYTES, 2 * TILE_BYTES + 33]) {
                check(&all, inputs, outputs, len, &mut rng);
            }
        }
    }

    fn check(
        all: &[Kernels],
        input_count: usize,
        output_count: usize,
        len: usize,
        rng: &mut StdRng,
    ) {
        let mut random = |len| (0..len).map(|_| rng.random()).collect::<Vec<u8>>();
        let rows = 2..2 + output_count;
        let matrix = random(rows.end * input_count);
        let inputs: Vec<_> = (0..input_count).map(|_| random(len)).collect();
        let inputs: Vec<_> = inputs.iter().map(Vec::as_slice).collect();
        let sum = |weights: &[u8], column: usize| {
            weights.iter().zip(&inputs).fold(0, |sum, (&w, input)| sum ^ gf::mul(w, input[column]))
        };
        let expected: Vec<Vec<u8>> = (matrix.chunks(input_count).skip(rows.start))
            .map(|weights| (0..len).map(|column| sum(weights, column)).collect())
            .collect();
        for &kernels in all {
            let mut outputs: Vec<_> = rows.clone().map(|_| random(len)).collect();
            let mut slices: Vec<_> = outputs.iter_mut().map(Vec::as_mut_slice).collect();
            Weights::for_kernels(kernels, input_count, &matrix).apply(
                rows.clone(),
                &inputs,
                &mut slices,
            );
            assert!(outputs == expected, "{}: {input_count} inputs of {len}", kernels.name);
        }
    }
}
