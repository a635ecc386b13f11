//! The format, against a slow reference implementation that follows its description and shares none
//! of its arithmetic.

use std::sync::LazyLock;

use shardwright_erasure::Shape;

use crate::common::{code, pack};

/// Long multiplication, modulo 0x11D.
fn multiply(a: u8, b: u8) -> u8 {
    (0..8).rev().fold(0, |product: u8, bit| {
        let doubled = (product << 1) ^ ((product >> 7) * 0x1d);
        doubled ^ ((b >> bit & 1) * a)
    })
}

static INVERSES: LazyLock<Vec<Option<u8>>> =
    LazyLock::new(|| (0..=255).map(|a| (0..=255).find(|&b| multiply(a, b) == 1)).collect());

/// Piece `index` of `message`, of which any `threshold` give it back.
fn piece(message: &[u8], threshold: usize, index: usize) -> Vec<u8> {
    let len = message.len().div_ceil(threshold);
    let plain = |row: usize, column: usize| message.get(row * len + column).copied().unwrap_or(0);
    let byte = |column| match threshold {
        1 => plain(0, column),
        _ if index < threshold => plain(index, column),
        _ => (0..threshold)
            .fold(0, |sum, row| sum ^ multiply(plain(row, column), INVERSES[index ^ row].unwrap())),
    };
    (0..len).map(byte).collect()
}

/// Every server's share, at the highest level.
fn shares(servers: usize, pack: &[u8]) -> Vec<Vec<Vec<u8>>> {
    let faults = servers / 2;
    let mut rows = vec![Vec::new(); servers + faults];
    for layer in 0..=faults {
        let message = if layer == 0 { pack.to_vec() } else { rows[servers + layer - 1].concat() };
        for (index, row) in rows.iter_mut().enumerate() {
            row.push(piece(&message, faults + 1 - layer, index));
        }
    }
    rows.truncate(servers);
    rows
}

#[test]
fn every_size_of_set_encodes_as_described() {
    for servers in (1..=Shape::MAX_SERVERS).step_by(2) {
        let code = code(servers);
        let k = code.shape().threshold();
        // The reference implementation is too slow for long packs in a large set.
        let vectors = (servers <= 25).then_some(70 * k - 1);
        for pack in [1, k + 1].into_iter().chain(vectors).map(pack) {
            let encoded = code.encode(&pack, code.shape().faults());
            assert!(encoded == shares(servers, &pack), "{} bytes on {servers}", pack.len());
        }
    }
}
