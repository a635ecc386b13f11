//! Checking that shares belong together, from 63 bytes of each layer.
//!
//! Take a layer's bytes as the coefficients of a polynomial, lowest first. Its *fingerprint* is the
//! remainder modulo x^63 + x + 1. That is linear, like the code, so the fingerprints of a codeword
//! are a codeword (Hendricks, Ganger and Reiter, "Verifying Distributed Erasure-Coded Data", 2007).
//! And the fingerprint of two strings end to end follows from theirs, which ties each upper layer to
//! the stand-in that it codes.
//!
//! The modulus is primitive, so any one or two wrong bytes show, as does any run of up to 63. Its
//! coefficients are all 0 or 1, so a fingerprint takes only exclusive ors, and none of the coder's
//! tables. It guards against faults, and not against somebody who chooses the errors.

use std::ops::BitXor;

use serde::{Deserialize, Serialize};

use crate::reed_solomon::{self, Piece, ReedSolomon};
use crate::{Code, CodeRow};

const DEGREE: usize = 63;
/// The modulus to the 64th power is the same polynomial in x^64. So a long layer is first reduced by
/// that multiple, 64 bytes at a time, and what is left by the 8th power.
const WIDE_BYTES: usize = DEGREE * 64;
const NARROW_BYTES: usize = DEGREE * 8;

/// A short linear summary of some bytes. Zeros at their end do not change it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([[u8; DEGREE / 3]; 3]);

/// What the fingerprints of some shares show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consistency {
    /// They all code one pack, in this many layers. Of the next layer there are too few to tell.
    Layers(usize),
    /// No pack has all these shares.
    Contradictory,
}

impl Fingerprint {
    /// The fingerprint of these bytes.
    pub fn of(bytes: &[u8]) -> Fingerprint {
        if bytes.len() > WIDE_BYTES {
            Fingerprint::of(&reduce::<WIDE_BYTES>(bytes))
        } else if bytes.len() > NARROW_BYTES {
            Fingerprint::of(&reduce::<NARROW_BYTES>(bytes))
        } else {
            Fingerprint::new(&reduce::<DEGREE>(bytes))
        }
    }

    fn new(remainder: &[u8]) -> Fingerprint {
        let mut print = Fingerprint::default();
        print.0.as_flattened_mut().copy_from_slice(remainder);
        print
    }

    fn bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    /// Its product with a polynomial whose coefficients are these bits.
    fn times(self, mut bits: u64) -> Fingerprint {
        let mut padded = [0; 3 * DEGREE];
        padded[DEGREE..2 * DEGREE].copy_from_slice(self.bytes());
        let mut product = [0; 2 * DEGREE];
        while bits != 0 {
            add(&mut product, &padded[DEGREE - bits.trailing_zeros() as usize..][..2 * DEGREE]);
            bits &= bits - 1;
        }
        Fingerprint::of(&product)
    }
}

impl BitXor for Fingerprint {
    type Output = Fingerprint;

    fn bitxor(mut self, other: Fingerprint) -> Fingerprint {
        add(self.0.as_flattened_mut(), other.bytes());
        self
    }
}

fn add(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// The remainder modulo x^BYTES + x^lane + 1, where a lane is a 63rd of that, by Horner's rule.
fn reduce<const BYTES: usize>(bytes: &[u8]) -> [u8; BYTES] {
    let lane = BYTES / DEGREE;
    let (blocks, highest) = bytes.as_chunks::<BYTES>();
    let (mut sum, mut next) = (&mut [0; BYTES], &mut [0; BYTES]);
    sum[..highest.len()].copy_from_slice(highest);
    for block in blocks.iter().rev() {
        for at in 0..lane {
            next[at] = block[at] ^ sum[at];
        }
        for at in lane..BYTES {
            next[at] = block[at] ^ sum[at] ^ sum[at - lane];
        }
        add(&mut next[..lane], &sum[BYTES - lane..]);
        add(&mut next[lane..], &sum[BYTES - lane..]);
        std::mem::swap(&mut sum, &mut next);
    }
    *sum
}

/// x to this power. A fingerprint times that is the one of its bytes after so many zeros.
fn shift(exponent: usize) -> u64 {
    let mut bits = 1_u64;
    for place in (0..usize::BITS - exponent.leading_zeros()).rev() {
        let product = square(bits) << (exponent >> place & 1);
        let excess = (product >> DEGREE) as u64;
        bits = product as u64 & u64::MAX >> 1 ^ excess ^ excess << 1;
        bits ^= (bits >> DEGREE) * (1 << DEGREE | 0b11);
    }
    bits
}

/// Squaring a polynomial of bits puts a zero after each.
fn square(bits: u64) -> u128 {
    let (mut spread, mut mask) = (u128::from(bits), u128::from(u64::MAX));
    for width in [32, 16, 8, 4, 2, 1] {
        mask ^= mask << width;
        spread = (spread | spread << width) & mask;
    }
    spread
}

impl Code {
    /// Compares the fingerprints of a pack's shares, which are listed by layer. A row may come more
    /// than once. This does not show which pack they code: check the plain fragments for that.
    ///
    /// # Panics
    /// If there is no such row.
    pub fn compare(&self, pack_len: usize, layers: &[Vec<(CodeRow, Fingerprint)>]) -> Consistency {
        let layers = &layers[..layers.len().min(self.shape().threshold())];
        // Of the share of the stand-in that each layer codes, as far as the lower layers give it.
        let mut stand_ins = vec![Fingerprint::default(); layers.len()];
        for (layer, (given, span)) in layers.iter().zip(self.spans(pack_len)).enumerate() {
            let threshold = self.shape().threshold() - layer;
            let Some(rows) = codeword(given, &self.checks[layer], self.stand_in_row(layers.len()))
            else {
                return Consistency::Layers(layer);
            };
            let codes_its_stand_in = || {
                let (step, plain) = (shift(span.len()), rows[..threshold].iter().copied().rev());
                plain.reduce(|later, piece| later.times(step) ^ piece) == Some(stand_ins[layer])
            };
            if given.iter().any(|&(row, print)| rows[row.0] != print)
                || layer > 0 && !codes_its_stand_in()
            {
                return Consistency::Contradictory;
            }
            let start = shift(span.start);
            for (above, share) in stand_ins.iter_mut().enumerate().skip(layer + 1) {
                *share = *share ^ rows[self.stand_in_row(above)].times(start);
            }
        }
        Consistency::Layers(layers.len())
    }
}

/// The first `rows` of the codeword that the first few `given` rows imply, if there are enough.
fn codeword(
    given: &[(CodeRow, Fingerprint)],
    code: &ReedSolomon,
    rows: usize,
) -> Option<Vec<Fingerprint>> {
    let mut known: Vec<Piece> = given.iter().map(|(row, print)| (row.0, print.bytes())).collect();
    known.sort_by_key(|piece| piece.0);
    known.dedup_by_key(|piece| piece.0);
    let threshold = code.threshold();
    Some(match known.get(..threshold)? {
        [(_, only)] => vec![Fingerprint::new(only); rows],
        plain @ [.., (last, _)] if last + 1 == threshold => {
            let plain = Vec::from_iter(plain.iter().map(|piece| piece.1));
            let mut word = Vec::with_capacity(rows);
            word.extend(plain.iter().map(|it| Fingerprint::new(it)));
            word.resize(rows, Fingerprint::default());
            let parity = word[threshold..].iter_mut().map(|it| it.0.as_flattened_mut());
            code.parity(&plain, threshold..rows, &mut Vec::from_iter(parity));
            word
        }
        known => {
            let implied = reed_solomon::implied(known, &Vec::from_iter(0..rows));
            implied.iter().map(|it| Fingerprint::new(it)).collect()
        }
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_fingerprint_is_the_remainder_of_a_long_division_and_follows_from_those_of_its_parts() {
        let rng = &mut StdRng::seed_from_u64(1);
        for len in
            (0..200).chain([NARROW_BYTES + 1, WIDE_BYTES, WIDE_BYTES + 1, 2 * WIDE_BYTES, 300_001])
        {
            let bytes: Vec<u8> = rng.random_iter().take(len).collect();
            let mut rest = [&bytes[..], &[0; DEGREE]].concat();
            for top in (DEGREE..rest.len()).rev() {
                rest[top - DEGREE] ^= rest[top];
                rest[top - DEGREE + 1] ^= rest[top];
            }
            assert_eq!(Fingerprint::of(&bytes).bytes(), &rest[..DEGREE], "{len} bytes");

            let (first, second) = bytes.split_at(rng.random_range(0..=len));
            let joined = Fingerprint::of(first) ^ Fingerprint::of(second).times(shift(first.len()));
            assert_eq!(joined, Fingerprint::of(&bytes), "{len} bytes");
        }
    }

    /// So two wrong bytes cancel only if they are 2^63 − 1 apart.
    #[test]
    fn the_modulus_is_primitive() {
        let (order, primes) = (usize::MAX >> 1, [7, 7, 73, 127, 337, 92_737, 649_657]);
        assert_eq!((shift(order), primes.iter().product()), (1, order));
        assert!(primes.iter().all(|prime| shift(order / prime) != 1));
    }
}
