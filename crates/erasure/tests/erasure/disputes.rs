//! The right fragments are found among wrong ones, and a checksum that matches by chance is not believed.

use std::collections::BTreeSet;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use rand::prelude::*;
use shardwright_erasure::{Code, CodeRow, Columns, Dispute, Verdict};

use crate::common::{code, pack};

const WIDTH: usize = 16;

/// Some fragments of a pack, in no order. All of the pack is wanted.
struct Case {
    code: Code,
    pack: Bytes,
    fragments: Vec<(CodeRow, Vec<u8>)>,
}

impl Case {
    /// The first fragment is a plain one.
    fn new(servers: usize, down: usize, rng: &mut StdRng) -> Case {
        let code = code(servers);
        let pack = pack(code.shape().threshold() * WIDTH);
        let fragments = code.encode(&pack, 0).into_iter().map(|share| share[0].to_vec());
        let mut fragments: Vec<_> = code.shape().rows().zip(fragments).collect();
        fragments.swap(0, rng.random_range(0..code.shape().threshold()));
        fragments[1..].shuffle(rng);
        fragments.truncate(servers - down);
        Case { code, pack, fragments }
    }

    /// Changes a column of the first `count` fragments.
    fn spoil(&mut self, count: usize, column: usize, mut error: impl FnMut() -> u8) {
        self.fragments[..count].iter_mut().for_each(|(_, bytes)| bytes[column] ^= error());
    }

    fn dispute(&self) -> Dispute {
        let rows: Vec<_> = self.fragments.iter().map(|(row, _)| *row).collect();
        let wanted: Vec<_> = self.code.shape().rows().take(self.pack.len() / WIDTH).collect();
        let half = |start| Columns {
            fragments: (self.fragments.iter())
                .map(|(_, bytes)| Bytes::copy_from_slice(&bytes[start..start + WIDTH / 2]))
                .collect(),
            wanted: wanted.clone(),
        };
        self.code.dispute(&rows, &[half(0), half(WIDTH / 2)]).unwrap()
    }

    fn decode(&self, rows: &[CodeRow]) -> Bytes {
        let chosen = self.fragments.iter().filter(|(row, _)| rows.contains(row));
        let shares: Vec<_> = chosen.map(|(row, it)| (*row, vec![it.clone().into()])).collect();
        self.code.decode(self.pack.len(), &shares).unwrap()
    }

    /// Searches for the checksum of these bytes, of which only the bits of `mask` count. Also
    /// returns how many wrong matches it was asked to judge.
    fn search_for(&self, bytes: &[u8], mask: u32) -> (Verdict, usize) {
        let sum = |half: usize, CodeRow(row), piece: &[u8]| {
            let mut alone = vec![0; bytes.len()];
            alone[row * WIDTH + half * WIDTH / 2..][..piece.len()].copy_from_slice(piece);
            crc32_iscsi(&alone) & mask
        };
        // The pieces are an even number, so the checksums of their zeros cancel out.
        let checksum = crc32_iscsi(bytes) ^ crc32_iscsi(&vec![0; bytes.len()]);
        let mut wrong = BTreeSet::new();
        let verdict = self.dispute().search(checksum & mask, sum, |rows| {
            let decoded = self.decode(rows);
            assert_eq!(crc32_iscsi(&decoded) & mask, crc32_iscsi(bytes) & mask);
            let is_right = decoded == self.pack;
            assert!(is_right || wrong.insert(decoded), "the same bytes were offered twice");
            is_right
        });
        (verdict, wrong.len())
    }

    #[track_caller]
    fn is_solved(&self) {
        let (verdict, _) = self.search_for(&self.pack, u32::MAX);
        let Verdict::Right(rows) = verdict else { panic!("{verdict:?}") };
        assert_eq!(self.decode(&rows), self.pack);
    }
}

#[test]
fn a_vote_finds_half_of_the_spare_fragments_wrong_in_each_column() {
    let mut rng = StdRng::seed_from_u64(1);
    for servers in [3, 5, 7, 25, 171].repeat(40) {
        let down = rng.random_range(0..=servers / 2);
        let (mut case, spare) = (Case::new(servers, down, &mut rng), servers / 2 - down);
        for column in 0..WIDTH {
            case.fragments[..spare].shuffle(&mut rng);
            case.spoil(rng.random_range(0..=spare / 2), column, || rng.random());
        }
        case.fragments.shuffle(&mut rng);
        assert_eq!(case.decode(&case.dispute().vote().unwrap()), case.pack);
    }
}

#[test]
fn a_search_finds_as_many_wrong_fragments_as_are_spare() {
    let mut rng = StdRng::seed_from_u64(2);
    let sizes = (3..=17).step_by(2).chain([25]);
    for (servers, down) in sizes.flat_map(|n| (0..=n / 2).map(move |down| (n, down))) {
        for columns in [1, WIDTH] {
            let mut case = Case::new(servers, down, &mut rng);
            for column in 0..columns {
                case.spoil(servers / 2 - down, column, || rng.random_range(1..=255));
            }
            case.fragments.shuffle(&mut rng);
            case.is_solved();
        }
    }
}

#[test]
fn a_search_finds_twelve_flipped_bits_in_one_column() {
    let mut rng = StdRng::seed_from_u64(3);
    for (servers, down) in [(25, 0), (25, 3), (31, 0)] {
        let mut case = Case::new(servers, down, &mut rng);
        case.spoil(12 - down, 5, || 1 << rng.random_range(0..8));
        case.is_solved();
    }
}

#[test]
fn one_match_among_millions_of_choices_is_not_believed() {
    let mut rng = StdRng::seed_from_u64(4);
    let mut case = Case::new(25, 0, &mut rng);
    case.spoil(13, 0, || rng.random_range(1..=255));
    assert_eq!(case.search_for(&case.pack, u32::MAX), (Verdict::NoMatch, 0));
    let by_chance: Vec<_> = case.fragments[6..19].iter().map(|(row, _)| *row).collect();
    assert_eq!(case.search_for(&case.decode(&by_chance), u32::MAX), (Verdict::NoMatch, 1));
}

/// With a checksum of 12 bits, a fifth of these searches meet a wrong match first.
#[test]
fn no_wrong_match_is_believed_while_any_choice_is_right() {
    let mut rng = StdRng::seed_from_u64(5);
    let mut all_wrong = 0;
    for _ in 0..300 {
        let mut case = Case::new(13, 0, &mut rng);
        case.spoil(6, 0, || rng.random_range(1..=255));
        case.fragments.shuffle(&mut rng);
        let (verdict, wrong) = case.search_for(&case.pack, 0xfff);
        let Verdict::Right(rows) = verdict else { panic!("{verdict:?}") };
        assert_eq!(case.decode(&rows), case.pack);
        all_wrong += wrong;
    }
    assert!((30..100).contains(&all_wrong), "{all_wrong}");
}
