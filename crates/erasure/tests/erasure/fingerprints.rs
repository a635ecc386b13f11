//! Fingerprints pass the shares of one pack, and no others.

use bytes::Bytes;
use rand::prelude::*;
use shardwright_erasure::{CodeRow, Consistency, Fingerprint};

use crate::common::{code, pack};

fn by_layer(shares: &[Vec<Bytes>]) -> Vec<Vec<(CodeRow, Fingerprint)>> {
    let print = |row: usize, layer: usize| (CodeRow(row), Fingerprint::of(&shares[row][layer]));
    let rows = |layer| (0..shares.len()).map(|row| print(row, layer)).collect();
    (0..shares[0].len()).map(rows).collect()
}

fn flipped(bytes: &[u8], rng: &mut StdRng) -> Bytes {
    let mut bytes = bytes.to_vec();
    *bytes.choose_mut(rng).unwrap() ^= 1 << rng.random_range(0..8);
    bytes.into()
}

#[test]
fn any_cover_is_consistent_until_a_bit_of_any_layer_flips() {
    let rng = &mut StdRng::seed_from_u64(1);
    for servers in [3, 5, 9, 25].repeat(100).into_iter().chain([171]) {
        let len = rng.random_range(1..1 << 16) >> rng.random_range(0..12) | 1;
        let (code, level) = (code(servers), rng.random_range(0..=servers / 2));
        let mut shares = code.encode(&pack(len), level as u8);
        let cover = rand::seq::index::sample(rng, servers, servers - level).into_vec();
        let compare = |shares: &[Vec<Bytes>]| {
            let mut prints = by_layer(shares);
            prints.iter_mut().for_each(|layer| layer.retain(|(row, _)| cover.contains(&row.0)));
            code.compare(len, &prints)
        };
        assert_eq!(compare(&shares), Consistency::Layers(level + 1));

        let layer = shares[cover[0]].choose_mut(rng).unwrap();
        *layer = flipped(layer, rng);
        assert_eq!(compare(&shares), Consistency::Contradictory, "{servers} servers, {len} bytes");
    }
}

#[test]
fn an_upper_layer_that_is_a_codeword_of_another_pack_is_found_out() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (code, pack) = (code(25), pack(100_003));
    let other = by_layer(&code.encode(&flipped(&pack, rng), 12));
    for layer in 1..=12 {
        let mut prints = by_layer(&code.encode(&pack, layer as u8));
        prints[layer].clone_from(&other[layer]);
        assert_eq!(code.compare(pack.len(), &prints), Consistency::Contradictory, "layer {layer}");
    }
}

#[test]
fn a_layer_of_which_there_are_too_few_is_not_vouched_for() {
    let (code, pack) = (code(5), pack(1000));
    let mut prints = by_layer(&code.encode(&pack, 2));
    prints[1].truncate(1);
    assert_eq!(code.compare(pack.len(), &prints), Consistency::Layers(1));
    prints[0] = vec![prints[0][0]; 5];
    assert_eq!(code.compare(pack.len(), &prints), Consistency::Layers(0));
}
