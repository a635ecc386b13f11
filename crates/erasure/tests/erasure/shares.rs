//! Packs come back from any survivors, whatever the size of the set, the level and the length.

use bytes::Bytes;
use rand::prelude::*;
use shardwright_erasure::{Code, CodeRow, DecodeError, Level, Shape};

use crate::common::{code, pack};

fn codes() -> impl Iterator<Item = Code> {
    (1..=25).step_by(2).chain([51, 101, Shape::MAX_SERVERS]).map(code)
}

/// Lengths that leave fragments empty, short, exactly full, and shorter or longer than a vector.
fn packs(code: &Code) -> impl Iterator<Item = Bytes> {
    let k = code.shape().threshold();
    [1, 2, k - 1, k, k + 1, 2 * k + 1, 32 * k, 33 * k - 1, 20_011]
        .into_iter()
        .filter(|&len| len > 0)
        .map(pack)
}

fn survivors(shares: &[Vec<Bytes>], rows: &[usize], level: Level) -> Vec<(CodeRow, Vec<Bytes>)> {
    rows.iter().map(|&row| (CodeRow(row), shares[row][..=level.into()].to_vec())).collect()
}

#[test]
fn every_level_decodes_from_just_enough_survivors_and_no_fewer() {
    let mut rng = StdRng::seed_from_u64(1);
    for code in codes() {
        let shape = code.shape();
        let mut rows: Vec<_> = (0..shape.servers()).collect();
        for pack in packs(&code) {
            let shares = code.encode(&pack, shape.faults());
            for level in 0..=shape.faults() {
                for _ in 0..4 {
                    rows.shuffle(&mut rng);
                    let left =
                        survivors(&shares, &rows[..shape.threshold() - usize::from(level)], level);
                    let case = format!("{} bytes, level {level}, rows {rows:?}", pack.len());
                    assert!(code.decode(pack.len(), &left) == Ok(pack.clone()), "{case}");
                    assert_eq!(code.decode(pack.len(), &left[1..]), Err(DecodeError::TooFew));
                }
            }
        }
    }
}

#[test]
fn every_choice_of_survivors_decodes_in_sets_of_up_to_fifteen() {
    for servers in (1..=15).step_by(2) {
        let (code, pack) = (code(servers), pack(101));
        let shares = code.encode(&pack, code.shape().faults());
        for chosen in 1..1u32 << servers {
            let rows: Vec<_> = (0..servers).filter(|row| chosen >> row & 1 == 1).collect();
            let level = code.shape().threshold().saturating_sub(rows.len()) as Level;
            let decoded = code.decode(pack.len(), &survivors(&shares, &rows, level));
            assert_eq!(decoded.as_ref(), Ok(&pack), "rows {rows:?} of {servers}");
        }
    }
}

/// A code that overflows its field fails for only a few subsets in a thousand.
#[test]
fn twenty_five_servers_decode_from_thousands_of_subsets_at_every_level() {
    let (code, pack, mut rng) = (code(25), pack(211), StdRng::seed_from_u64(2));
    let shares = code.encode(&pack, 12);
    let mut rows: Vec<_> = (0..25).collect();
    for level in 0..=12 {
        for _ in 0..3000 {
            rows.shuffle(&mut rng);
            let left = survivors(&shares, &rows[..13 - usize::from(level)], level);
            assert_eq!(code.decode(pack.len(), &left).as_ref(), Ok(&pack), "{level}: {rows:?}");
        }
    }
}

#[test]
fn shares_of_mixed_levels_decode_as_soon_as_they_are_enough() {
    let mut rng = StdRng::seed_from_u64(3);
    for code in codes() {
        let (shape, pack) = (code.shape(), pack(997));
        let shares = code.encode(&pack, shape.faults());
        let mut rows: Vec<_> = (0..shape.servers()).collect();
        for top in 0..=shape.faults() {
            rows.shuffle(&mut rng);
            let (mut arrived, mut held) = (Vec::new(), Vec::new());
            for &row in &rows {
                let level = rng.random_range(0..=top);
                arrived.extend(survivors(&shares, &[row], level));
                held.push(Some(level));
                let expected = shape.rebuild_level(&held).map(|_| pack.clone());
                assert_eq!(code.decode(pack.len(), &arrived), expected.ok_or(DecodeError::TooFew));
            }
        }
    }
}

#[test]
fn a_lower_level_is_a_prefix_and_one_row_matches_all() {
    let mut rng = StdRng::seed_from_u64(4);
    for code in codes() {
        for pack in packs(&code) {
            let highest = code.encode(&pack, code.shape().faults());
            for level in 0..=code.shape().faults() {
                let prefixes: Vec<_> =
                    highest.iter().map(|share| &share[..=level.into()]).collect();
                assert!(code.encode(&pack, level) == prefixes, "level {level}");
                let row = rng.random_range(0..highest.len());
                assert!(
                    code.encode_row(&pack, CodeRow(row), level) == prefixes[row],
                    "{row} at {level}"
                );
            }
            for (row, share) in highest.iter().enumerate() {
                assert!(
                    code.encode_row(&pack, CodeRow(row), code.shape().faults()) == *share,
                    "row {row}"
                );
            }
        }
    }
}

#[test]
fn lengths_are_as_announced() {
    for code in codes() {
        let faults = code.shape().faults();
        for pack in packs(&code) {
            assert_eq!(
                code.layer_len(pack.len(), 0),
                pack.len().div_ceil(code.shape().threshold())
            );
            assert_eq!(code.layer_len(pack.len(), faults + 1), 0);
            for share in code.encode(&pack, faults) {
                let mut total = 0;
                for (layer, bytes) in (0..).zip(&share) {
                    total += bytes.len();
                    assert_eq!(bytes.len(), code.layer_len(pack.len(), layer));
                    assert_eq!(total, code.share_len(pack.len(), layer));
                }
            }
        }
    }
}

/// K−L shares must hold the whole pack, so no code can do with less than `pack_len` between them.
#[test]
fn just_enough_shares_hold_the_pack_and_little_padding() {
    for code in codes() {
        let k = code.shape().threshold();
        for pack_len in (1..300).chain([64_000, 64 << 10, 1 << 20, 64 << 20]) {
            let mut most_padding = 0;
            for level in 0..=code.shape().faults() {
                let needed = k - usize::from(level);
                most_padding += needed - 1;
                let held = needed * code.share_len(pack_len, level);
                assert!(
                    (pack_len..=pack_len + most_padding).contains(&held),
                    "{pack_len} at {level}"
                );
            }
        }
    }
}

#[test]
fn a_lone_small_pack_costs_within_a_thousandth_of_the_bound() {
    for pack_len in [64_000, 64 << 10] {
        let stored = code(25).encode(&pack(pack_len), 0).concat().concat().len();
        assert!(stored * 13 * 1000 < pack_len * 25 * 1001, "{stored} bytes for {pack_len}");
    }
}

#[test]
fn plain_fragments_are_the_packs_own_memory() {
    let (code, pack) = (code(25), pack(13 * 500));
    let shares = code.encode(&pack, 2);
    for (row, fragment) in pack.chunks(500).enumerate() {
        assert_eq!(shares[row][0].as_ptr_range(), fragment.as_ptr_range());
        assert_eq!(
            code.encode_row(&pack, CodeRow(row), 0)[0].as_ptr_range(),
            fragment.as_ptr_range()
        );
    }
}

#[test]
fn a_large_pack_decodes_from_parity() {
    let (code, pack) = (code(25), pack((4 << 20) + 1));
    let rows: Vec<_> = (14..25).collect();
    let left = survivors(&code.encode(&pack, 2), &rows, 2);
    assert!(code.decode(pack.len(), &left) == Ok(pack));
}
