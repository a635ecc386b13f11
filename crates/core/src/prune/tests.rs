//! Watermarks and floors against a reference that tracks every pack separately.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardwright_erasure::{Level, Shape};

use super::floors::CROWDED_STEPS;
use super::watermarks::CUTS;
use crate::model::ids::Serial;
use crate::model::watermarks::{Floors, Watermarks};

const PACKS: Serial = Serial(60);

fn any_short(random: &mut StdRng, through: Serial) -> Vec<(Serial, Option<Level>)> {
    let density = random.random_range(0.0..1.0f64).powi(3);
    let serials: Vec<_> =
        (1..=through.0).map(Serial).filter(|_| random.random_bool(density)).collect();
    serials.into_iter().map(|at| (at, random.random_range(0..3u8).checked_sub(1))).collect()
}

#[test]
fn a_summary_is_small_and_never_claims_too_much() {
    let shape = Shape::new(5).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..500 {
        let short = any_short(&mut random, PACKS);
        let watermarks = Watermarks::summarize(PACKS, &short);
        assert!(watermarks.gaps.len() <= 2 * CUTS);
        assert!(short.iter().all(|&(serial, held)| watermarks.at(shape, serial) <= held));
        assert_eq!(watermarks.at(shape, PACKS + 1), None);
    }
}

#[test]
fn new_packs_are_vouched_for_behind_an_old_backlog() {
    let short: Vec<_> = (1..=1000).chain([5000]).map(|serial| (Serial(serial), None)).collect();
    let watermarks = Watermarks::summarize(Serial(5000), &short);
    assert_eq!(watermarks.at(Shape::new(5).unwrap(), Serial(3000)), Some(2));
}

#[test]
fn floors_stay_small_while_a_server_misses_packs_and_repairs_none() {
    let shape = Shape::new(5).unwrap();
    let mut floors = Floors::default();
    let mut short = Vec::new();
    let whole = |through| Watermarks::summarize(through, &[]);
    for through in (1..=2000).map(|round| round * (round + 10)) {
        short.push((Serial(through - 5), None));
        let lagging = Watermarks::summarize(Serial(through), &short);
        let whole = whole(Serial(through));
        floors.lower(shape, &[&lagging, &whole, &whole, &whole, &whole]);
        assert!(floors.steps.len() <= CROWDED_STEPS + 4 * CUTS);
        assert_eq!(floors.floor(Serial(through - 5), 2), 1);
        assert!(
            floors.floor(Serial(through), 2) <= 1,
            "new packs are still pruned as for an absence"
        );
    }
    floors.lower(shape, &[&whole(Serial(1 << 30)); 5]);
    assert_eq!(floors.steps, [(Serial(1 << 30), Some(0))]);
}

#[test]
fn floors_agree_with_a_twin_that_tracks_every_pack() {
    let shape = Shape::new(5).unwrap();
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..100 {
        let mut watermarks = vec![Watermarks::default(); 5];
        let mut floors = Floors::default();
        let mut expected = vec![2; PACKS.0 as usize + 1];
        for _ in 0..30 {
            let through = random.random_range(0..=PACKS.0);
            let short = any_short(&mut random, Serial(through));
            watermarks[random.random_range(0..5)] = Watermarks::summarize(Serial(through), &short);
            let earlier = floors.clone();
            floors.lower(shape, &watermarks.iter().collect::<Vec<_>>());
            let changed = floors.changed_since(&earlier);
            for serial in (1..=PACKS.0).map(Serial) {
                let vouched: Vec<_> = watermarks.iter().map(|m| m.at(shape, serial)).collect();
                let was = expected[serial.0 as usize];
                let floor = shape.cover(&vouched).map_or(was, |cover| cover.min(was));
                assert_eq!(floors.floor(serial, 2), floor);
                assert!(floor == was || changed.iter().any(|run| run.contains(&serial)));
                expected[serial.0 as usize] = floor;
            }
        }
    }
}
