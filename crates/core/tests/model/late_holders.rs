//! One old disk, beside a holder of its lost write that starts late. That is F+1 failures.
//!
//! Servers 0 and 1 have committed a write that server 2 has missed. All have restarted, and server 1
//! has come back without the write.

use shardwright_core::recovery::restart::Message::Tail;
use shardwright_core::recovery::restart::Origin;

use crate::disk::{Disk, first_id};
use crate::scenario::Scenario;
use crate::scenarios::{THREE, forget_a_write};
use crate::search::{State, Step};
use crate::server::{Envelope, Message};
use crate::timed::{Adversary, TimedRun};

const HOLDER: usize = 0;
const OLD: usize = 1;
/// Promise 4 allows this long.
const LIMIT_TICKS: usize = 200;

#[derive(Clone, Copy, PartialEq)]
enum Holder {
    Silent,
    /// It is heard, but its tail is too large to arrive.
    Slow,
    Heard,
    /// It is heard, but gets only the shorter wait of new voters.
    Hurried,
}

impl Adversary for Holder {
    fn has_link(&self, from: usize, to: usize) -> bool {
        *self != Holder::Silent || from != HOLDER && to != HOLDER
    }

    fn passes(&self, envelope: &Envelope) -> bool {
        *self != Holder::Slow || !matches!(envelope.message, Message::Recovery(Tail(_)))
    }

    fn lets_stand(&self, _: usize) -> bool {
        true
    }

    fn has_had_its_time(&self, server: usize) -> bool {
        *self == Holder::Hurried && server == HOLDER
    }
}

fn restart_after(steps: impl IntoIterator<Item = Step>) -> TimedRun {
    let take = |state: State, step| state.take(&step, &[], &Scenario::new(THREE).bounds).0;
    let mut world = steps.into_iter().fold(State::new(&THREE), take).world;
    world.servers().for_each(|server| world.restart(server));
    TimedRun::new(world, Vec::new())
}

fn with_an_old_disk() -> TimedRun {
    restart_after(forget_a_write(OLD))
}

/// No write was made, and no disk is old.
fn plain_restart() -> TimedRun {
    let mut run = restart_after([Step::Crash(OLD)]);
    run.goal = with_an_old_disk().goal;
    run
}

/// Runs for 20 s, and returns whether the old disk's server then knows of a new commit.
fn serves(run: &mut TimedRun, holder: Holder) -> bool {
    (0..LIMIT_TICKS).for_each(|_| run.tick(&holder));
    run.world.machine(OLD).server.disk.commit >= run.goal
}

pub fn loses_the_write_to_a_slow_start(knows_of_commit: bool) -> bool {
    let mut run = with_an_old_disk();
    let holder = &mut run.world.machine_mut(HOLDER).server;
    holder.is_loading = true;
    holder.disk.commit -= usize::from(!knows_of_commit);
    serves(&mut run, if knows_of_commit { Holder::Slow } else { Holder::Heard });
    run.world.machine_mut(HOLDER).server.is_loading = false;
    !serves(&mut run, Holder::Heard) || run.world.violation.is_some()
}

#[test]
fn a_loading_holder_is_not_overruled() {
    assert!(!loses_the_write_to_a_slow_start(true));
    assert!(!loses_the_write_to_a_slow_start(false));
}

#[test]
fn new_voters_go_on_sooner_without_a_loading_holder_and_still_keep_its_write() {
    let outage_ticks = |holder: Holder| {
        let mut run = with_an_old_disk();
        let loading = &mut run.world.machine_mut(HOLDER).server;
        loading.is_loading = true;
        loading.disk.commit -= 1;
        while run.now < LIMIT_TICKS && run.world.machine(OLD).server.disk.commit < run.goal {
            run.tick(&holder);
        }
        assert_eq!(run.world.violation, None);
        run.now
    };
    assert!((100..LIMIT_TICKS).contains(&outage_ticks(Holder::Heard)));
    assert!(outage_ticks(Holder::Hurried) + 40 < outage_ticks(Holder::Heard));
}

/// The two running servers are in the same state at every tick, whether one disk is old and the
/// holder is late, or no disk is old and the third server is dead. So whatever rule they follow,
/// they serve in both runs or in neither. Promise 4 needs the one, and promise 1 the other.
#[test]
fn no_rule_can_tell_an_old_snapshot_beside_a_silent_holder_from_a_plain_restart() {
    for needs_everyone in [false, true] {
        let [mut old, mut plain] = [with_an_old_disk(), plain_restart()];
        for run in [&mut old, &mut plain] {
            run.world.machine_mut(OLD).server.recovery.set_needs_everyone(needs_everyone);
        }
        for _ in 0..LIMIT_TICKS {
            for server in [1, 2] {
                assert_eq!(old.world.machine(server).server, plain.world.machine(server).server);
            }
            old.tick(&Holder::Silent);
            plain.tick(&Holder::Silent);
        }
        assert_eq!(serves(&mut plain, Holder::Silent), !needs_everyone);
        assert_eq!(old.world.violation.is_some(), !needs_everyone);
    }
}

#[test]
fn a_disk_that_is_known_to_be_a_copy_waits_for_the_holder() {
    let mut run = with_an_old_disk();
    run.world.machine_mut(OLD).server.recovery.set_needs_everyone(true);
    assert!(!serves(&mut run, Holder::Silent));
    assert!(serves(&mut run, Holder::Heard));
    assert_eq!(run.world.violation, None);
}

#[test]
fn a_disk_that_nothing_vouches_for_loses_no_write_however_late_the_holder_is() {
    for late in [Holder::Silent, Holder::Slow] {
        let mut run = with_an_old_disk();
        run.world.machine_mut(OLD).server.recovery.set_needs_spare(true);
        assert!(!serves(&mut run, late) || late != Holder::Silent);
        assert!(serves(&mut run, Holder::Heard));
        assert_eq!(run.world.violation, None);
    }
}

#[test]
fn a_majority_that_is_formatted_again_begins_no_history_and_continues_none() {
    for origin in [Origin::Plain, Origin::Formatted] {
        let mut run = with_an_old_disk();
        [OLD, 2].into_iter().for_each(|server| format(&mut run, server, origin));
        for holder in [Holder::Silent, Holder::Slow, Holder::Heard] {
            let has_served = serves(&mut run, holder) || run.world.violation.is_some();
            assert_eq!(has_served, origin == Origin::Plain);
            if has_served {
                break;
            }
        }
    }
}

#[test]
fn one_voter_of_any_origin_recovers_through_the_leader_that_the_others_elect() {
    for origin in [Origin::Formatted, Origin::Resigned, Origin::Outdated] {
        let mut run = with_an_old_disk();
        format(&mut run, OLD, origin);
        assert!(!serves(&mut run, Holder::Silent));
        assert!(serves(&mut run, Holder::Heard));
        assert_eq!(run.world.violation, None);
    }
}

#[test]
fn a_majority_that_has_resigned_elects_nobody() {
    let mut run = plain_restart();
    for server in [OLD, 2] {
        run.world.machine_mut(server).server.recovery.set_origin(Origin::Resigned);
    }
    assert!(!serves(&mut run, Holder::Heard));
}

#[test]
fn two_disks_that_are_known_to_be_old_elect_nobody_whoever_answers() {
    for origin in [Origin::Plain, Origin::Outdated] {
        let mut run = with_an_old_disk();
        for server in [OLD, 2] {
            run.world.machine_mut(server).server.recovery.set_origin(origin);
        }
        let has_served = serves(&mut run, Holder::Silent) || run.world.violation.is_some();
        assert_eq!(has_served, origin == Origin::Plain);
        assert!(has_served || !serves(&mut run, Holder::Heard));
    }
}

fn format(run: &mut TimedRun, server: usize, origin: Origin) {
    run.world.machine_mut(server).server.disk = Disk::empty(first_id(server));
    run.world.restart(server);
    let recovery = &mut run.world.machine_mut(server).server.recovery;
    recovery.set_origin(origin);
    recovery.set_needs_everyone(origin == Origin::Formatted);
}
