//! Parts of a pack are found, and rebuilt when their holders are away.

use bytes::Bytes;
use rand::prelude::*;
use shardwright_erasure::{CodeRow, PackLayout};

use crate::common::{code, pack};

#[test]
fn every_range_lies_in_its_located_pieces() {
    for servers in [1, 3, 25] {
        let code = code(servers);
        for pack in [1, 5, 13, 14, 40].map(pack) {
            let shares = code.encode(&pack, 0);
            for end in 0..=pack.len() {
                for start in 0..=end {
                    let mut found = Vec::new();
                    for (row, columns) in
                        PackLayout::new(code.shape(), pack.len(), None).pieces(start..end)
                    {
                        assert!(row < CodeRow(code.shape().threshold()) && !columns.is_empty());
                        found.extend_from_slice(&shares[row.0][0][columns]);
                    }
                    assert_eq!(found, pack[start..end]);
                }
            }
        }
    }
}

#[test]
#[should_panic(expected = "is outside")]
fn nothing_beyond_the_padding_can_be_located() {
    let _ = PackLayout::new(code(25).shape(), 14, None).pieces(10..27);
}

#[test]
fn any_columns_of_any_plain_rows_are_rebuilt_from_any_others() {
    let mut rng = StdRng::seed_from_u64(1);
    for servers in (1..=25).step_by(2).chain([51, 101, 171]) {
        let code = code(servers);
        let k = code.shape().threshold();
        let shares = code.encode(&pack(100 * k - 1), 0);
        let mut rows: Vec<_> = (0..servers).collect();
        for _ in 0..300 {
            let end = rng.random_range(0..=shares[0][0].len());
            let start = rng.random_range(0..=end);
            let piece = |row: usize| shares[row][0].slice(start..end);
            rows.shuffle(&mut rng);
            let given = &rows[..rng.random_range(k..=servers)];
            let pieces: Vec<_> = given.iter().map(|&row| (CodeRow(row), piece(row))).collect();
            let wanted: Vec<_> =
                (0..rng.random_range(0..=k)).map(|_| CodeRow(rng.random_range(0..k))).collect();
            let expected: Vec<Bytes> = wanted.iter().map(|row| piece(row.0)).collect();
            assert_eq!(code.rebuild(&wanted, &pieces), Ok(expected), "{wanted:?} from {given:?}");
        }
    }
}

#[test]
fn any_columns_are_decoded_from_those_parts_of_the_fewest_shares_of_any_level() {
    let mut rng = StdRng::seed_from_u64(2);
    for servers in [1, 3, 5, 9, 25, 51] {
        let (code, mut rows) = (code(servers), (0..servers).collect::<Vec<_>>());
        let k = code.shape().threshold();
        for _ in 0..300 {
            let most_bytes = *[3 * k, 20_000].choose(&mut rng).unwrap();
            let pack = pack(rng.random_range(1..=most_bytes));
            let level = rng.random_range(0..=code.shape().faults());
            let shares = code.encode(&pack, level);
            let start = rng.random_range(0..shares[0][0].len());
            let most_columns = *[1, 10, usize::MAX].choose(&mut rng).unwrap();
            let columns =
                start..start + rng.random_range(1..=most_columns.min(shares[0][0].len() - start));

            let by_layer = code.columns_by_layer(pack.len(), columns.clone());
            let part = |&row: &usize| {
                let layers = shares[row].iter().zip(&by_layer);
                (CodeRow(row), layers.map(|(layer, range)| layer.slice(range.clone())).collect())
            };
            rows.shuffle(&mut rng);
            let parts: Vec<_> = rows[..k - usize::from(level)].iter().map(part).collect();
            let expected: Vec<_> = shares[..k].iter().map(|it| &it[0][columns.clone()]).collect();
            let decoded = code.decode_columns(pack.len(), columns, &parts).unwrap();
            assert!(decoded == expected.concat(), "level {level} of {servers}, {by_layer:?}");
        }
    }
}

#[test]
fn a_segment_in_a_volume_needs_a_fraction_of_twelve_shares_of_level_one() {
    let (code, volume_bytes) = (code(25), 64 << 20);
    let by_layer = code.columns_by_layer(volume_bytes, 1 << 20..3 << 19);
    assert!(12 * (by_layer[0].len() + by_layer[1].len()) < volume_bytes / 5);
}
