//! Checks the planner against a reference that looks at every pack, and checks that its work per
//! call does not grow with the number of packs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::dense::visits;
use crate::model::ids::{BatchId, SessionId};
use crate::model::rows::PackPage;
use crate::model::watermarks::Gap;

const SERVERS: usize = 5;
const ALL_UP: [bool; SERVERS] = [true; SERVERS];

#[derive(Clone, Default)]
struct Shares(Rc<RefCell<BTreeMap<PackId, Level>>>);

impl LocalShares for Shares {
    fn level(&self, pack: PackId) -> Option<Level> {
        self.0.borrow().get(&pack).copied()
    }

    fn highest_set_aside(&self, _: PackId) -> Option<Level> {
        None
    }

    fn packs_from(&self, first: PackId, limit: usize) -> Vec<PackId> {
        self.0.borrow().range(first..).take(limit).map(|(&id, _)| id).collect()
    }

    fn prune_to(&self, pack: PackId, level: Option<Level>) {
        self.set(pack, self.level(pack).min(level));
    }
}

impl Shares {
    fn set(&self, pack: PackId, level: Option<Level>) {
        match level {
            Some(level) => self.0.borrow_mut().insert(pack, level),
            None => self.0.borrow_mut().remove(&pack),
        };
    }
}

/// A set's true state, and one server's shares and planner.
struct World {
    set_view: SetView,
    table: BTreeMap<PackId, Pack>,
    shares: Shares,
    planner: PrunePlanner<Shares>,
}

impl World {
    fn new(step_packs: usize) -> World {
        let shares = Shares::default();
        let planner = PrunePlanner::new(shares.clone(), Shape::new(SERVERS).unwrap(), step_packs);
        // Every session below is closed by then, so a share that is in no row may be dropped.
        let set_view = SetView { applied: 10, ..planner.set_view().clone() };
        World { set_view, table: BTreeMap::new(), shares, planner }
    }

    /// A planner that has loaded this many packs of level 2, and holds level `held` of each.
    fn loaded(packs: u64, held: Option<Level>) -> World {
        let mut world = World::new(100);
        (0..packs).for_each(|_| _ = world.commit(1, 2, held));
        world.reload(|_| {});
        world.settle();
        world
    }

    fn commit(&mut self, skip: u64, level: Level, held: Option<Level>) -> PackId {
        let set = Arc::make_mut(&mut self.set_view.set);
        set.last_serial.0 += skip;
        let serial = set.last_serial;
        let len = 100 + serial.0 as u32 % 7;
        let id = PackId {
            batch: BatchId { session: SessionId(1 + serial.0 % 3), sequence: serial.0 },
            number: 0,
        };
        self.table.insert(id, Pack { level, ..Pack::example(serial, len, len) });
        self.shares.set(id, held);
        id
    }

    fn vouch(&mut self, place: usize, watermarks: Watermarks) {
        let set = Arc::make_mut(&mut self.set_view.set);
        Arc::make_mut(&mut set.members)[place].watermarks = watermarks;
        let watermarks: Vec<_> = set.members.iter().map(|member| &member.watermarks).collect();
        Arc::make_mut(&mut set.floors).lower(self.set_view.span.shape, &watermarks);
    }

    fn follow(&mut self, ids: &[PackId]) {
        let changes = ids.iter().map(|id| (*id, self.table.get(id).copied()));
        self.planner.follow(self.set_view.clone(), changes).unwrap();
    }

    fn reload(&mut self, mut after_step: impl FnMut(&mut World)) {
        let rows = self.table.iter().map(|(&id, &pack)| (id, pack)).collect();
        let page = PackPage { ids: PackId::FIRST..PackId::END, rows };
        let mut from = PackId::FIRST;
        while from < PackId::END {
            from = self.planner.load(&self.set_view, &page, from).unwrap();
            after_step(self);
        }
        self.follow(&[]);
    }

    fn step(&mut self) -> bool {
        self.planner.step(Duration::ZERO, Duration::ZERO)
    }

    /// Runs the planner's long tasks to their end, twice, since the first pass may begin in the
    /// middle.
    fn settle(&mut self) {
        (0..2).for_each(|_| while self.step() {});
    }

    fn floor(&self, pack: &Pack) -> Level {
        self.set_view.set.floors.floor(pack.serial, pack.level)
    }

    fn short(&self) -> impl Iterator<Item = (Pack, Option<Level>)> {
        let packs = self.table.iter().map(|(&id, &pack)| (pack, self.shares.level(id)));
        packs.filter(|(pack, held)| *held < Some(self.floor(pack)))
    }

    fn check_watermarks(&self) {
        let watermarks = self.planner.watermarks();
        for (pack, held) in self.short() {
            assert!(
                watermarks.at(self.set_view.span.shape, pack.serial) <= held,
                "{watermarks:?} of {pack:?}"
            );
        }
    }

    fn check_repair(&mut self, absent: Level, serving: &[bool], limit: usize) {
        let margin = |pack: &Pack| {
            let floor = self.floor(pack);
            let members = self.set_view.set.members.iter().zip(serving).filter(|(_, up)| **up);
            let vouched =
                members.map(|(one, _)| one.watermarks.at(self.set_view.span.shape, pack.serial));
            vouched.filter(|&level| level >= Some(floor)).count() + usize::from(floor)
        };
        let wanted = self.short().filter(|(pack, held)| *held < Some(self.floor(pack).min(absent)));
        let wanted: Vec<_> = wanted.map(|(pack, _)| pack).collect();
        let totals = self.planner.backlog(absent).map(|it| (it.packs, it.pack_bytes));
        assert_eq!(
            totals.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1)),
            (wanted.len() as u64, wanted.iter().map(|pack| u64::from(pack.len)).sum())
        );

        let margins: BTreeMap<_, _> =
            wanted.iter().map(|pack| (pack.serial, margin(pack))).collect();
        let mut least: Vec<_> = margins.values().copied().collect();
        least.sort_unstable();
        least.truncate(limit);
        let wants = self.planner.most_urgent(absent, serving, self.set_view.set.last_serial, limit);
        let serials: BTreeSet<_> = wants.iter().map(|want| want.pack.serial).collect();
        assert_eq!(serials.len(), wants.len());
        assert_eq!(Vec::from_iter(wants.iter().map(|want| margins[&want.pack.serial])), least);
    }

    /// One random change. Returns the pack whose row it has changed, if any.
    fn change(&mut self, random: &mut StdRng) -> Option<PackId> {
        let any_level = |random: &mut StdRng| random.random_range(0..4u8).checked_sub(1);
        let id = self.table.keys().nth(random.random_range(0..=self.table.len())).copied();
        match (random.random_range(0..10), id) {
            (0, Some(id)) => return self.table.remove(&id).map(|_| id),
            (1..=3, Some(id)) => {
                self.shares.set(id, any_level(random));
                self.planner.review(id);
            }
            (4, _) => {
                let through = random.random_range(0..=self.set_view.set.last_serial.0);
                let (start, level) = (random.random_range(0..=through), any_level(random));
                let gap = Gap { serials: Serial(start)..=Serial((start + through) / 2), level };
                self.vouch(
                    random.random_range(0..SERVERS),
                    Watermarks { through: Serial(through), gaps: vec![gap] },
                );
            }
            _ => {
                let skip = 1 << random.random_range(0..12);
                let level = random.random_range(0..3);
                let id = self.commit(skip, level, any_level(random));
                self.planner.review(id);
                return Some(id);
            }
        }
        None
    }
}

#[test]
fn the_planner_agrees_with_a_twin_that_looks_at_every_pack() {
    for seed in 0..30 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(random.random_range(1..20));
        for _ in 0..40 {
            let changed: Vec<_> = (0..15).filter_map(|_| world.change(random)).collect();
            match random.random_bool(0.3) {
                true => world.reload(|world| world.check_watermarks()),
                false => world.follow(&changed),
            }
            world.check_watermarks();
            world.settle();
            world.check_watermarks();
            let serving = ALL_UP.map(|_| random.random_bool(0.8));
            world.check_repair(random.random_range(0..3), &serving, random.random_range(1..200));
            world.planner.caught_up();
            assert_eq!(world.planner.is_recovering(), world.short().next().is_some());
            let is_needed = |(id, &held): (&PackId, &Level)| {
                world.table.get(id).is_some_and(|pack| held <= world.floor(pack))
            };
            assert!(world.shares.0.borrow().iter().all(is_needed));
        }
    }
}

#[test]
fn no_share_is_dropped_or_vouched_for_while_the_table_is_loading() {
    let mut world = World::new(100);
    (0..1000).for_each(|at| _ = world.commit(1, 2, (at % 2 == 0).then_some(2)));
    let held = world.shares.packs_from(PackId::FIRST, usize::MAX);
    held.iter().for_each(|&id| world.planner.review(id));
    world.reload(|world| {
        world.settle();
        assert_eq!(world.planner.watermarks().through, Serial(0));
    });
    world.settle();
    assert_eq!(world.shares.packs_from(PackId::FIRST, usize::MAX), held);
}

#[test]
fn new_packs_are_vouched_for_behind_a_backlog_of_any_length() {
    let mut world = World::loaded(100_000, None);
    let new: Vec<_> = (1..=100).map(|at| world.commit(1, 2, (at < 98).then_some(2))).collect();
    world.follow(&new);
    let watermarks = world.planner.watermarks();
    assert!(
        (100_001..100_098)
            .all(|serial| watermarks.at(world.set_view.span.shape, Serial(serial)) == Some(2))
    );
}

/// A server that runs out of room may stop after any of them, and the others must be able to prune.
#[test]
fn every_pack_that_has_been_repaired_in_turn_is_vouched_for() {
    let mut world = World::loaded(300, None);
    for _ in 0..300 {
        let want = world.planner.most_urgent(1, &ALL_UP, Serial(300), 1)[0];
        world.shares.set(want.id, Some(1));
        world.planner.review(want.id);
        world.check_watermarks();
        let vouched = world.planner.watermarks().at(world.set_view.span.shape, want.pack.serial);
        assert_eq!(vouched, Some(1), "{:?}", want.pack.serial);
    }
}

#[test]
fn packs_that_cannot_be_rebuilt_take_turns_and_keep_no_other_waiting() {
    let mut world = World::loaded(2000, None);
    let (mut tries, mut rounds) = (BTreeMap::<Serial, u32>::new(), 0);
    let mut round = |world: &mut World| {
        // Only a part of each round gets done, and only the newer half can be rebuilt.
        for want in world.planner.most_urgent(0, &ALL_UP, Serial(2000), 1000).into_iter().take(80) {
            *tries.entry(want.pack.serial).or_default() += 1;
            match want.pack.serial > Serial(1000) {
                true => world.shares.set(want.id, Some(0)),
                false => world.planner.postpone(&want, None),
            }
            world.planner.review(want.id);
        }
    };
    while world.planner.backlog(0).map(|backlog| backlog.packs).sum::<u64>() > 1000 {
        round(&mut world);
        rounds += 1;
        assert!(rounds <= 2000_u32.div_ceil(70));
    }
    (0..50).for_each(|_| round(&mut world));
    assert!(tries.range(..=Serial(1000)).all(|(_, tries)| (5..=7).contains(tries)), "{tries:?}");
}

/// The most entries that any one call visits, in each of the situations that involve every pack.
fn most_work(packs: u64) -> Vec<(&'static str, u64)> {
    fn most(mut call: impl FnMut() -> bool) -> u64 {
        let mut most = 0;
        let mut is_more = true;
        visits::take();
        while is_more {
            is_more = call();
            most = most.max(visits::take());
        }
        most
    }
    let mut work = Vec::new();

    let mut wiped = World::loaded(packs, None);
    wiped.planner.caught_up();
    let planner = &mut wiped.planner;
    work.push(("watermarks", most(|| planner.watermarks().gaps.is_empty())));
    work.push(("a report", most(|| planner.backlog(0).count() == 0 || !planner.is_recovering())));
    let mut rounds = 0..2 * packs / 100;
    let fail_round = || {
        planner
            .most_urgent(0, &ALL_UP, Serial(packs), 100)
            .iter()
            .for_each(|want| planner.postpone(want, None));
        rounds.next().is_some()
    };
    work.push(("a round that fails", most(fail_round)));
    let mut waiting = World::loaded(packs, Some(0)).planner;
    let idle_round = || !waiting.most_urgent(0, &ALL_UP, Serial(packs), 100).is_empty();
    work.push(("a round while floors have yet to fall", most(idle_round)));

    let mut full = World::loaded(packs, Some(2));
    (0..SERVERS).for_each(|place| full.vouch(place, Watermarks::summarize(Serial(packs), &[])));
    let prune = || {
        full.follow(&[]);
        full.step()
    };
    work.push(("every floor falls", most(prune)));
    assert!(full.shares.0.borrow().values().all(|&level| level == 0));

    let mut most_in_reload = 0;
    full.table.clear();
    full.reload(|_| most_in_reload = most_in_reload.max(visits::take()));
    work.push(("a reload in which all are dead", most_in_reload));
    work.push(("dropping them", most(|| full.step())));
    assert!(full.shares.0.borrow().is_empty() && full.planner.is_balanced());
    work
}

#[test]
fn no_call_does_more_work_with_thirty_times_as_many_packs() {
    for ((what, few), (_, many)) in most_work(2000).into_iter().zip(most_work(60_000)) {
        assert!(many <= few * 3 / 2 + 100 && many < 10_000, "{what}: {few} and then {many}");
    }
}

#[test]
fn pruning_ahead_drops_only_what_is_dead_or_above_its_floor_and_leaves_the_planner_where_it_was() {
    let mut world = World::loaded(250, Some(2));
    let dead: Vec<_> = world.table.keys().copied().step_by(2).collect();
    dead.iter().for_each(|id| _ = world.table.remove(id));
    (0..SERVERS).for_each(|place| world.vouch(place, Watermarks::around(Serial(250), &[])));
    // Its session opens after the later state, so its batch may yet commit.
    let undecided = PackId { batch: BatchId { session: SessionId(99), sequence: 1 }, number: 0 };
    world.shares.set(undecided, Some(2));
    let later = SetView { applied: 20, ..world.set_view.clone() };

    let page = |ids: std::ops::Range<PackId>| {
        let rows = world.table.range(ids.clone()).map(|(&id, &pack)| (id, pack)).collect();
        PackPage { ids, rows }
    };
    let prune = |page: PackPage| {
        let mut from = page.ids.start;
        while from < page.ids.end {
            from = world.planner.prune_ahead(&later, &page, from).unwrap();
        }
    };
    let middle = dead[dead.len() / 2];
    prune(page(PackId::FIRST..middle));
    assert!(world.shares.0.borrow().range(middle..).all(|(_, &level)| level == 2));
    prune(page(middle..PackId::END));

    let wanted = world.table.keys().map(|&id| (id, 0)).chain([(undecided, 2)]);
    assert_eq!(*world.shares.0.borrow(), wanted.collect());
    assert_eq!(world.planner.set_view().applied, 10);
    let earlier = SetView { applied: 9, ..later.clone() };
    let whole = page(PackId::FIRST..PackId::END);
    assert!(world.planner.prune_ahead(&earlier, &whole, PackId::FIRST).is_err());
}

/// Four servers vouch for a pack, so its floor is 1. Server 0 holds this much, and has announced nothing.
fn covered_by_the_others(held: Option<Level>) -> (World, PackId) {
    let mut world = World::new(100);
    let id = world.commit(1, 2, held);
    (1..SERVERS).for_each(|place| world.vouch(place, Watermarks::summarize(Serial::FIRST, &[])));
    world.follow(&[id]);
    world.planner.caught_up();
    (world, id)
}

#[test]
fn a_full_server_is_forgiven_a_share_that_it_missed_but_not_one_that_it_may_have_announced() {
    let me = Place::all(Shape::new(SERVERS).unwrap()).next().unwrap();
    let (mut world, _) = covered_by_the_others(None);
    world.planner.forgive(me);
    assert!(!world.planner.is_recovering());

    let (mut world, id) = covered_by_the_others(Some(1));
    let on_its_way = world.planner.watermarks();
    world.shares.set(id, None);
    world.planner.damaged(id);
    world.planner.forgive(me);
    world.vouch(0, on_its_way);
    world.follow(&[]);
    assert_eq!(world.floor(&world.table[&id]), 0, "the others prune on its word");
    assert!(world.planner.is_recovering());
}

#[test]
fn a_forgiven_share_is_owed_again_if_its_floor_falls_on_the_word_of_an_earlier_run() {
    let me = Place::all(Shape::new(SERVERS).unwrap()).next().unwrap();
    let (mut world, _) = covered_by_the_others(None);
    world.planner.forgive(me);
    world.vouch(0, Watermarks::summarize(Serial::FIRST, &[]));
    world.vouch(0, world.planner.watermarks());
    world.follow(&[]);
    world.planner.forgive(me);
    assert!(world.planner.is_recovering());
}

/// Servers 0 and 1 are full, and both have lost their shares. Server 1 was forgiven on the claim that
/// server 0 has since withdrawn. Its own claim is from an earlier run, and arrived only after that.
#[test]
fn a_forgiven_share_is_owed_again_if_another_server_withdraws_its_claim() {
    let me = Place::all(Shape::new(SERVERS).unwrap()).next().unwrap();
    let (mut world, _) = covered_by_the_others(None);
    world.planner.forgive(me);
    world.vouch(1, Watermarks::summarize(Serial::FIRST, &[(Serial::FIRST, None)]));
    world.follow(&[]);
    world.planner.forgive(me);
    assert!(world.planner.is_recovering(), "three shares of level 1 survive only one failure");

    world.vouch(1, Watermarks::summarize(Serial::FIRST, &[]));
    world.follow(&[]);
    world.planner.forgive(me);
    assert!(!world.planner.is_recovering());

    // Claims about later packs make no difference.
    let later = world.commit(1, 2, None);
    let serial = world.table[&later].serial;
    for short in [&[][..], &[(serial, None)]] {
        world.vouch(1, Watermarks::summarize(serial, short));
        world.follow(&[later]);
        assert!(!world.planner.is_recovering());
    }
}

/// Server 0 was away for 300 packs, and server 4 died before it had vouched for the last three.
fn returned_beside_a_death() -> (World, Place) {
    let mut world = World::new(100);
    let ids = Vec::from_iter((0..300).map(|_| world.commit(1, 1, None)));
    (1..4).for_each(|place| world.vouch(place, Watermarks::summarize(Serial(300), &[])));
    world.vouch(4, Watermarks::summarize(Serial(297), &[]));
    world.follow(&ids);
    world.planner.caught_up();
    (world, Place::all(Shape::new(SERVERS).unwrap()).next().unwrap())
}

#[test]
fn one_round_lets_a_returned_server_count_again_although_it_has_missed_many_rounds_of_packs() {
    let (mut world, me) = returned_beside_a_death();
    while world.planner.forgive(me) {}
    assert!(world.planner.is_recovering());
    for want in world.planner.round(me, 1, &[true, true, true, true, false], Serial(300), 10) {
        world.shares.set(want.id, Some(want.level));
        world.planner.review(want.id);
    }
    while world.planner.forgive(me) {}
    assert!(!world.planner.is_recovering());
    assert_eq!(world.short().count(), 300 - 13);
}

#[test]
fn an_owed_pack_that_has_left_the_backlog_is_tried_again_after_a_failure() {
    let (mut world, me) = returned_beside_a_death();
    let id = world.planner.unforgiven(me, 0)[0].id;
    world.shares.set(id, Some(0));
    world.planner.review(id);
    let want = world.planner.unforgiven(me, 0)[0];
    world.planner.postpone(&want, None);
    assert_eq!(world.planner.task(id, 0), None);
    assert_eq!(world.planner.unforgiven(me, 0)[0].id, id);
}
