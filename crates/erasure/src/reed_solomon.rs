//! One systematic Reed-Solomon code: a message is cut into k plain pieces, parity pieces are added,
//! and any k distinct pieces give the message back.
//!
//! Pieces 0..k are plain. Parity piece i is the sum, over the plain pieces j, of piece j divided by
//! i xor j, in GF(2^8) modulo 0x11D. That is a Cauchy matrix, the same as ISA-L's. Stored shares
//! depend on it, so it can never change.

use std::sync::OnceLock;

use bytes::Bytes;

use crate::field::Nonzero;
use crate::kernel::Weights;

/// A piece's index must be an element of the field.
pub(crate) const MAX_PIECES: usize = 256;

/// A piece's index, and its bytes.
pub(crate) type Piece<'a> = (usize, &'a [u8]);

pub(crate) struct ReedSolomon {
    threshold: usize,
    pieces: usize,
    /// Made on first use, so that a code costs nothing until it encodes.
    parity: OnceLock<Weights>,
}

impl ReedSolomon {
    pub(crate) fn new(threshold: usize, pieces: usize) -> ReedSolomon {
        assert!(0 < threshold && threshold <= pieces && pieces <= MAX_PIECES);
        ReedSolomon { threshold, pieces, parity: OnceLock::new() }
    }

    /// k, the number of pieces that rebuild a message.
    pub(crate) fn threshold(&self) -> usize {
        self.threshold
    }

    /// Splits `message` into its k plain pieces. They are slices of it, except those that reach
    /// beyond its end, which are copied and padded with zeros.
    pub(crate) fn split(&self, message: &Bytes) -> Vec<Bytes> {
        (0..self.threshold).map(|index| self.plain(message, index)).collect()
    }

    fn plain(&self, message: &Bytes, index: usize) -> Bytes {
        let piece_len = message.len().div_ceil(self.threshold);
        let start = index * piece_len;
        if start + piece_len <= message.len() {
            return message.slice(start..start + piece_len);
        }
        let mut piece = Vec::with_capacity(piece_len);
        piece.extend_from_slice(message.get(start..).unwrap_or_default());
        piece.resize(piece_len, 0);
        piece.into()
    }

    /// Writes the parity pieces with these indexes.
    pub(crate) fn parity(
        &self,
        plain: &[impl AsRef<[u8]>],
        indexes: impl Iterator<Item = usize>,
        outputs: &mut [&mut [u8]],
    ) {
        let inputs: Vec<_> = plain.iter().map(AsRef::as_ref).collect();
        self.parity_weights().apply(indexes.map(|index| index - self.threshold), &inputs, outputs);
    }

    fn parity_weights(&self) -> &Weights {
        self.parity.get_or_init(|| {
            let plain: Vec<_> = (0..self.threshold).collect();
            let parity: Vec<_> = (self.threshold..self.pieces).collect();
            weights(&plain, &parity)
        })
    }
}

/// The message, with its padding, from exactly k distinct pieces of one length, which is not zero.
pub(crate) fn decode(known: &[Piece]) -> Bytes {
    let piece_len = known[0].1.len();
    let mut message = Vec::with_capacity(known.len() * piece_len);
    let mut missing = Vec::new();
    for index in 0..known.len() {
        if let Some((_, piece)) = known.iter().find(|piece| piece.0 == index) {
            message.extend_from_slice(piece);
        } else {
            message.resize(message.len() + piece_len, 0);
            missing.push(index);
        }
    }
    let mut gaps: Vec<_> = (message.chunks_exact_mut(piece_len).enumerate())
        .filter_map(|(index, gap)| missing.contains(&index).then_some(gap))
        .collect();
    recover(known, &missing, &mut gaps);
    message.into()
}

/// The pieces of these `rows`, as exactly K `known` ones imply them.
pub(crate) fn implied(known: &[Piece], rows: &[usize]) -> Vec<Vec<u8>> {
    let given = |row: usize| known.iter().find(|piece| piece.0 == row).map(|piece| piece.1);
    let missing: Vec<_> = rows.iter().copied().filter(|&row| given(row).is_none()).collect();
    let mut rebuilt = vec![vec![0; known[0].1.len()]; missing.len()];
    let mut outputs: Vec<_> = rebuilt.iter_mut().map(Vec::as_mut_slice).collect();
    recover(known, &missing, &mut outputs);
    let mut rebuilt = rebuilt.into_iter();
    rows.iter()
        .filter_map(|&row| given(row).map(<[u8]>::to_vec).or_else(|| rebuilt.next()))
        .collect()
}

/// Writes the `wanted` pieces, none of them known, given exactly k distinct others.
pub(crate) fn recover(known: &[Piece], wanted: &[usize], outputs: &mut [&mut [u8]]) {
    if !wanted.is_empty() {
        let (indexes, inputs): (Vec<_>, Vec<_>) = known.iter().copied().unzip();
        weights(&indexes, wanted).apply(0..wanted.len(), &inputs, outputs);
    }
}

/// The matrix that turns the k `known` pieces into the `wanted` ones.
///
/// The known pieces differ from call to call, so this must be cheap, and it inverts no matrix. The
/// pieces are scaled values of one polynomial, and Lagrange's formula gives the weight of known
/// piece a in wanted piece w as `scale(a) / (scale(w) · (w xor a))`. Plain pieces that are known
/// cancel out of the scale; when they all are, it is 1 and this is the Cauchy matrix.
fn weights(known: &[usize], wanted: &[usize]) -> Weights {
    let threshold = known.len();
    let missing: Vec<_> = (0..threshold).filter(|index| !known.contains(index)).collect();
    let parity: Vec<_> = known.iter().copied().filter(|&index| index >= threshold).collect();
    assert_eq!(missing.len(), parity.len(), "the known pieces are distinct");
    let scale = |index| distances(index, &missing) / distances(index, &parity);

    let known_scales: Vec<_> = known.iter().map(|&index| scale(index)).collect();
    let mut matrix = Vec::with_capacity(wanted.len() * threshold);
    for &target in wanted {
        let target_scale = scale(target);
        matrix.extend(known.iter().zip(&known_scales).map(|(&source, &source_scale)| {
            (source_scale / target_scale / Nonzero::new(target ^ source)).byte()
        }));
    }
    Weights::new(threshold, &matrix)
}

/// The product of `index` xor each of `others` but itself.
pub(crate) fn distances(index: usize, others: &[usize]) -> Nonzero {
    others
        .iter()
        .filter(|&&other| other != index)
        .map(|&other| Nonzero::new(index ^ other))
        .product()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rusty_erasure::{Coder, Matrix};

    use super::*;

    fn all_parity(code: &ReedSolomon, plain: &[Bytes]) -> Vec<u8> {
        let mut parity = vec![0; (code.pieces - code.threshold) * plain[0].len()];
        let mut outputs: Vec<_> = parity.chunks_mut(plain[0].len()).collect();
        code.parity(plain, code.threshold..code.pieces, &mut outputs);
        parity
    }

    #[test]
    fn parity_is_that_of_the_librarys_scalar_cauchy_coder() {
        let message: Bytes = StdRng::seed_from_u64(1).random_iter().take(1000).collect();
        for threshold in [1, 2, 13, 86] {
            let code = ReedSolomon::new(threshold, 255);
            let plain = code.split(&message);
            let mut expected = vec![0; (255 - threshold) * plain[0].len()];
            let coder = Coder::new(Matrix::cauchy(threshold, 255 - threshold).unwrap()).unwrap();
            let inputs: Vec<_> = plain.iter().map(Bytes::as_ref).collect();
            let mut outputs: Vec<_> = expected.chunks_mut(plain[0].len()).collect();
            coder.encode(&inputs, &mut outputs).unwrap();
            assert_eq!(all_parity(&code, &plain), expected);
        }
    }

    #[test]
    fn any_pieces_of_the_whole_field_decode() {
        let mut rng = StdRng::seed_from_u64(2);
        for threshold in 1..=MAX_PIECES {
            let message: Bytes = (0..threshold * 3).map(|_| rng.random()).collect();
            let code = ReedSolomon::new(threshold, MAX_PIECES);
            let parity = all_parity(&code, &code.split(&message));
            let mut pieces: Vec<_> =
                message.chunks(3).chain(parity.chunks(3)).enumerate().collect();
            pieces.shuffle(&mut rng);
            assert_eq!(decode(&pieces[..threshold]), message, "threshold {threshold}");
        }
    }
}
