//! What the tests of this crate have in common.

use bytes::Bytes;
use shardwright_erasure::{Code, Shape};

pub fn code(servers: usize) -> Code {
    Code::new(Shape::new(servers).unwrap())
}

/// Bytes with no pattern. Pinned vectors depend on them, so they come from no library.
pub fn pack(len: usize) -> Bytes {
    let mut state = len as u64;
    let next = || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        state.to_be_bytes()[0]
    };
    std::iter::repeat_with(next).take(len).collect()
}
