//! The cover rule, against a brute-force version that tries every failure and really decodes what
//! is left.

use bytes::Bytes;
use rand::prelude::*;
use shardwright_erasure::{BadShape, Code, CodeRow, DecodeError, Level, Shape};

use crate::common::{code, pack};

struct Twin {
    code: Code,
    pack: Bytes,
    shares: Vec<Vec<Bytes>>,
}

impl Twin {
    fn new(servers: usize) -> Twin {
        let (code, pack) = (code(servers), pack(29));
        let shares = code.encode(&pack, code.shape().faults());
        Twin { code, pack, shares }
    }

    fn decodes(&self, held: &[Option<Level>]) -> bool {
        let shares: Vec<_> = (held.iter().enumerate())
            .filter_map(|(row, &level)| {
                Some((CodeRow(row), self.shares[row][..=level?.into()].to_vec()))
            })
            .collect();
        match self.code.decode(self.pack.len(), &shares) {
            Ok(pack) => assert_eq!(pack, self.pack, "{held:?}"),
            Err(DecodeError::TooFew) => return false,
            Err(error) => panic!("{held:?}: {error}"),
        }
        true
    }

    fn survives_any_failures(&self, held: &[Option<Level>]) -> bool {
        let faults = u32::from(self.code.shape().faults());
        (0..1u32 << held.len()).filter(|failed| failed.count_ones() == faults).all(|failed| {
            let left =
                |(row, &level): (usize, &Option<Level>)| level.filter(|_| failed >> row & 1 == 0);
            self.decodes(&held.iter().enumerate().map(left).collect::<Vec<_>>())
        })
    }

    /// The lowest level that everyone could prune to, with the pack still safe.
    fn cover(&self, held: &[Option<Level>]) -> Option<Level> {
        (0..=self.code.shape().faults()).find(|&floor| {
            let pruned: Vec<_> = held.iter().map(|&level| level.min(Some(floor))).collect();
            self.survives_any_failures(&pruned)
        })
    }
}

/// Every way for the servers to hold a level each, or nothing.
fn holdings(shape: Shape) -> Vec<Vec<Option<Level>>> {
    let choices: Vec<_> = (0..=shape.faults()).map(Some).chain([None]).collect();
    (0..shape.servers()).fold(vec![vec![]], |shorter, _| {
        let extend =
            |held| choices.iter().map(move |&level| [Vec::as_slice(held), &[level]].concat());
        shorter.iter().flat_map(extend).collect()
    })
}

#[test]
fn cover_is_the_lowest_level_that_survives_any_failures() {
    for servers in [1, 3, 5, 7, 9] {
        let twin = Twin::new(servers);
        let shape = twin.code.shape();
        // Beyond five servers, one order of each holding is enough: the failures take every order.
        let holdings = if servers <= 5 { holdings(shape) } else { sorted_holdings(shape) };
        for held in holdings {
            assert_eq!(shape.cover(&held), twin.cover(&held), "{held:?}");
        }
    }
}

fn sorted_holdings(shape: Shape) -> Vec<Vec<Option<Level>>> {
    let mut all = vec![vec![]];
    for level in (0..=shape.faults()).map(Some).chain([None]) {
        let extend = |held: Vec<_>| {
            let room = shape.servers() - held.len();
            (0..=room).map(move |count| [held.clone(), vec![level; count]].concat())
        };
        all = all.into_iter().flat_map(extend).collect();
    }
    all.retain(|held| held.len() == shape.servers());
    all
}

#[test]
fn can_rebuild_when_some_choice_of_shares_is_enough() {
    for servers in [1, 3, 5, 7] {
        let twin = Twin::new(servers);
        let shape = twin.code.shape();
        for held in holdings(shape) {
            // A choice of c shares is enough if each has at least K+1−c layers.
            let enough = (1..1u32 << servers).any(|chosen| {
                let layers = |row: usize| held[row].map_or(0, |level| usize::from(level) + 1);
                let least = (0..servers).filter(|row| chosen >> row & 1 == 1).map(layers).min();
                least > Some(shape.threshold().saturating_sub(chosen.count_ones() as usize))
            });
            assert_eq!(shape.rebuild_level(&held).is_some(), enough, "{held:?}");
            assert_eq!(twin.decodes(&held), enough, "{held:?}");
        }
    }
}

#[test]
fn twenty_five_servers_are_covered_when_the_thirteen_poorest_decode() {
    let (twin, mut rng) = (Twin::new(25), StdRng::seed_from_u64(1));
    let mut covered = 0;
    for _ in 0..2000 {
        let (top, away) = (rng.random_range(0..=12u8), rng.random_range(0..=13));
        let mut held = vec![None; away];
        held.resize_with(25, || Some(rng.random_range(top.saturating_sub(2)..=top)));
        held.shuffle(&mut rng);
        let cover = twin.code.shape().cover(&held);
        for _ in 0..12 {
            *held.iter_mut().max().unwrap() = None;
        }
        assert_eq!(cover.is_some(), twin.decodes(&held), "{held:?}");
        covered += usize::from(cover.is_some());
    }
    assert!((200..1800).contains(&covered), "both outcomes must be common, not {covered} of 2000");
}

#[test]
fn a_majority_of_single_fragments_is_not_a_cover() {
    let shape = Shape::new(25).unwrap();
    assert_eq!(shape.cover(&[Some(0); 13]), None);
    assert_eq!(shape.cover(&[Some(0); 24]), None);
    assert_eq!(shape.cover(&[Some(0); 25]), Some(0));
    assert_eq!(shape.cover(&[Some(12); 12]), None);
    assert_eq!(shape.cover(&[Some(12); 13]), Some(12));
}

#[test]
fn only_odd_sizes_within_the_limit_are_shapes() {
    for servers in (0..600).chain([usize::MAX]) {
        let allowed = servers % 2 == 1 && servers <= 171;
        assert_eq!(Shape::new(servers).err(), (!allowed).then_some(BadShape(servers)));
    }
    assert_eq!(
        BadShape(173).to_string(),
        "a set needs an odd number of servers from 1 to 171, not 173"
    );
    assert_eq!(postcard::to_stdvec(&Shape::new(25).unwrap()).unwrap(), [25]);
    for stored in 0..=u8::MAX {
        assert_eq!(postcard::from_bytes(&[stored]).ok(), Shape::new(stored.into()).ok());
    }
}
