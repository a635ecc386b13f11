//! Malformed shares get an error that names the fault, and never a panic.

use bytes::Bytes;
use rand::prelude::*;
use shardwright_erasure::CodeRow;
use shardwright_erasure::DecodeError::*;

use crate::common::{code, pack};

#[test]
fn decode_names_what_is_wrong() {
    let code = code(5);
    let good: Vec<_> = code.shape().rows().zip(code.encode(&pack(30), 2)).collect();
    let spoiled = |spoil: fn(&mut (CodeRow, Vec<Bytes>))| {
        let mut shares = good.clone();
        spoil(&mut shares[4]);
        code.decode(30, &shares)
    };
    assert_eq!(spoiled(|share| share.0 = CodeRow(5)), Err(NoSuchRow(5)));
    assert_eq!(spoiled(|share| share.0 = CodeRow(usize::MAX)), Err(NoSuchRow(usize::MAX)));
    assert_eq!(spoiled(|share| share.0 = CodeRow(1)), Err(RepeatedRow(1)));
    assert_eq!(spoiled(|share| share.1.push(Bytes::new())), Err(TooManyLayers(4)));
    assert_eq!(
        spoiled(|share| share.1[0].truncate(9)),
        Err(WrongLength { row: 4, layer: 0, expected_bytes: 10, found_bytes: 9 })
    );
    assert!(matches!(spoiled(|share| share.1[2].clear()), Err(WrongLength { layer: 2, .. })));
    assert_eq!(spoiled(|share| share.1.clear()), Ok(pack(30)), "no layers is no share");

    assert_eq!(code.decode(0, &good), Err(EmptyPack));
    assert_eq!(code.decode(usize::MAX, &[]), Err(TooFew));
    for pack_len in [27, 31, usize::MAX] {
        assert!(matches!(code.decode(pack_len, &good), Err(WrongLength { .. })));
    }
}

#[test]
fn rebuild_names_what_is_wrong() {
    let code = code(5);
    let pieces =
        |rows: &[usize]| rows.iter().map(|&row| (CodeRow(row), pack(4))).collect::<Vec<_>>();
    assert_eq!(code.rebuild(&[CodeRow(0)], &[]), Err(TooFew));
    assert_eq!(code.rebuild(&[CodeRow(0)], &pieces(&[1, 2])), Err(TooFew));
    assert_eq!(code.rebuild(&[CodeRow(0)], &pieces(&[1, 2, 2])), Err(RepeatedRow(2)));
    assert_eq!(code.rebuild(&[CodeRow(0)], &pieces(&[1, 2, 5])), Err(NoSuchRow(5)));
    assert_eq!(code.rebuild(&[CodeRow(3)], &pieces(&[0, 1, 2])), Err(NotPlain(3)));
    assert_eq!(
        code.rebuild(
            &[CodeRow(0)],
            &[(CodeRow(1), pack(4)), (CodeRow(2), pack(4)), (CodeRow(3), pack(5))]
        ),
        Err(WrongLength { row: 3, layer: 0, expected_bytes: 4, found_bytes: 5 })
    );
}

#[test]
fn random_nonsense_never_panics() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut decoded = 0;
    for _ in 0..50_000 {
        let servers = 2 * rng.random_range(0..4) + 1;
        let (code, pack_len) = (code(servers), rng.random_range(0..20));
        let mut shares = Vec::new();
        for _ in 0..rng.random_range(0..=servers) {
            let layers = (0..rng.random_range(0..=code.shape().faults() + 2)).map(|layer| {
                pack(code.layer_len(pack_len, layer) + usize::from(rng.random_bool(0.05)))
            });
            let layers: Vec<_> = layers.collect();
            shares.push((CodeRow(rng.random_range(0..=servers)), layers));
        }
        if let Ok(pack) = code.decode(pack_len, &shares) {
            assert_eq!(pack.len(), pack_len);
            decoded += 1;
        }
        let pieces: Vec<_> = shares
            .iter()
            .filter_map(|(row, layers)| Some((*row, layers.first()?.clone())))
            .collect();
        if let Ok(rebuilt) = code.rebuild(&[CodeRow(rng.random_range(0..=servers))], &pieces) {
            assert_eq!(rebuilt[0].len(), pieces[0].1.len());
        }
    }
    assert!(decoded > 1000, "only {decoded} cases got past the checks");
}
