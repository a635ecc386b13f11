//! The nonzero elements of GF(2^8), kept as logarithms.
//!
//! Decoding weights are long products. As logarithms they are plain sums, where multiplying bytes
//! would wait for two table look-ups at every step.

use std::iter::Product;
use std::ops::Div;

use rusty_erasure::gf;

/// The powers of 2 repeat after this many, having visited every nonzero element.
pub(crate) const ORDER: usize = 255;

const POWERS: [u8; ORDER] = {
    let mut powers = [1; ORDER];
    let mut exponent = 1;
    while exponent < ORDER {
        powers[exponent] = gf::mul(powers[exponent - 1], 2);
        exponent += 1;
    }
    powers
};

const LOGARITHMS: [u8; ORDER + 1] = {
    let mut logarithms = [0; ORDER + 1];
    let mut exponent = 0;
    while exponent < ORDER {
        logarithms[POWERS[exponent] as usize] = exponent as u8;
        exponent += 1;
    }
    logarithms
};

#[derive(Clone, Copy)]
pub(crate) struct Nonzero {
    exponent: usize,
}

impl Nonzero {
    pub(crate) fn new(element: usize) -> Nonzero {
        assert!(element != 0, "zero has no logarithm");
        Nonzero { exponent: LOGARITHMS[element].into() }
    }

    /// 2 to this power.
    pub(crate) fn power(exponent: usize) -> Nonzero {
        Nonzero { exponent }
    }

    pub(crate) fn logarithm(self) -> u32 {
        (self.exponent % ORDER) as u32
    }

    pub(crate) fn byte(self) -> u8 {
        POWERS[self.exponent % ORDER]
    }
}

impl Product for Nonzero {
    fn product<I: Iterator<Item = Nonzero>>(factors: I) -> Nonzero {
        Nonzero { exponent: factors.map(|factor| factor.exponent).sum() }
    }
}

impl Div for Nonzero {
    type Output = Nonzero;

    fn div(self, divisor: Nonzero) -> Nonzero {
        Nonzero { exponent: self.exponent + ORDER - divisor.exponent % ORDER }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_product_and_quotient_is_the_librarys() {
        for (a, b) in (1..=u8::MAX).flat_map(|a| (1..=u8::MAX).map(move |b| (a, b))) {
            let (x, y) = (Nonzero::new(a.into()), Nonzero::new(b.into()));
            assert_eq!([x, y].into_iter().product::<Nonzero>().byte(), gf::mul(a, b));
            assert_eq!((x / y).byte(), gf::mul(a, gf::inv(b)));
        }
    }
}
