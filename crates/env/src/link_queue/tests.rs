use std::time::Duration;

use super::schedule::{QUANTUM_BYTES, Schedule};
use super::{Class, Rank};

/// One quantum takes a millisecond.
const RATE: u64 = QUANTUM_BYTES * 1000;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn live(began_ms: u64, quanta: u64) -> Rank {
    Rank { class: Class::Live, began: ms(began_ms), bytes: quanta * QUANTUM_BYTES }
}

/// Runs a schedule from 100 ms on until it is empty. Returns each job, and the millisecond in which it went.
fn drain(schedule: &mut Schedule<char>) -> Vec<(char, u64)> {
    let (mut now, mut gone) = (ms(100), Vec::new());
    while let Some(wait) = schedule.release(now, RATE, |job| {
        gone.push((job, now.as_millis() as u64 - 100));
        job != 'x'
    }) {
        now += wait;
    }
    gone
}

fn order(gone: &[(char, u64)]) -> String {
    gone.iter().map(|&(job, _)| job).collect()
}

#[test]
fn the_oldest_request_goes_first_and_a_large_one_gets_a_head_start() {
    let mut schedule = Schedule::default();
    for (job, rank) in
        [('c', live(95, 1)), ('b', live(90, 1)), ('a', live(99, 30)), ('d', live(95, 1))]
    {
        schedule.push(rank, RATE, QUANTUM_BYTES, job);
    }
    assert_eq!(order(&drain(&mut schedule)), "abcd");
}

#[test]
fn bytes_go_at_the_links_rate_less_what_has_not_waited() {
    let released_in_a_second = |unheld_bytes_per_ms| {
        let (mut schedule, mut count) = (Schedule::default(), 0);
        (0..2000).for_each(|_| schedule.push(live(0, 1), RATE, QUANTUM_BYTES, 'a'));
        for now in (0..1000).map(ms) {
            schedule.charge(now, RATE, unheld_bytes_per_ms);
            schedule.release(now, RATE, |_| {
                count += 1;
                true
            });
        }
        count
    };
    assert!((990..1010).contains(&released_in_a_second(0)));
    assert!((490..510).contains(&released_in_a_second(QUANTUM_BYTES / 2)));
    assert!((240..260).contains(&released_in_a_second(2 * QUANTUM_BYTES)), "nothing starves");
}

#[test]
fn a_link_on_which_a_quantum_takes_a_second_is_paced_too() {
    let mut schedule = Schedule::default();
    (0..10).for_each(|_| schedule.push(live(0, 1), QUANTUM_BYTES, QUANTUM_BYTES, 'a'));
    let mut now = ms(0);
    while let Some(wait) = schedule.release(now, QUANTUM_BYTES, |_| true) {
        now += wait;
    }
    assert!((ms(8900)..ms(9100)).contains(&now), "the last went after {now:?}");
}

#[test]
fn bulk_work_gets_a_tenth_of_a_busy_link_and_all_of_an_idle_one() {
    let mut schedule = Schedule::default();
    let bulk = Rank { class: Class::Bulk, ..live(0, 1) };
    (0..100).for_each(|_| schedule.push(bulk, RATE, QUANTUM_BYTES, 'b'));
    (0..90).for_each(|_| schedule.push(live(100, 1), RATE, QUANTUM_BYTES, 'l'));
    let gone = drain(&mut schedule);
    assert_eq!(order(&gone[..100]).matches('b').count(), 10);
    assert!(gone.last().unwrap().1 < 190);
}

#[test]
fn reads_of_old_values_get_a_tenth_of_what_bulk_work_leaves() {
    let mut schedule = Schedule::default();
    for (job, class) in [('b', Class::Bulk), ('o', Class::Old), ('l', Class::Live)] {
        let rank = Rank { class, ..live(0, 1) };
        (0..100).for_each(|_| schedule.push(rank, RATE, QUANTUM_BYTES, job));
    }
    let first = order(&drain(&mut schedule)[..100]);
    assert_eq!(['l', 'o', 'b'].map(|job| first.matches(job).count()), [81, 9, 10]);
}

#[test]
fn time_that_is_lost_to_late_timers_comes_out_of_urgent_bulk_works_half() {
    let released_in_a_second = |timer_ms| {
        let (mut schedule, mut counts) = (Schedule::default(), [0; 2]);
        schedule.is_bulk_urgent = true;
        for (job, class) in [Class::Live, Class::Bulk].into_iter().enumerate() {
            let rank = Rank { class, ..live(0, 1) };
            (0..1000).for_each(|_| schedule.push(rank, RATE, QUANTUM_BYTES, job));
        }
        for now in (0..1000).step_by(timer_ms).map(ms) {
            schedule.release(now, RATE, |job| {
                counts[job] += 1;
                true
            });
        }
        counts
    };
    let counts = [1, 8, 20].map(released_in_a_second);
    assert!(
        matches!(counts, [[490..510, 490..510], [420..510, 100..420], [220..280, 20..35]]),
        "{counts:?}"
    );
}

#[test]
fn a_large_frame_costs_its_time_but_does_not_hold_up_a_more_urgent_one() {
    let mut schedule = Schedule::default();
    schedule.push(live(100, 1), RATE, 60 * QUANTUM_BYTES, 'a');
    schedule.push(live(100, 1), RATE, QUANTUM_BYTES, 'c');
    schedule.release(ms(99), RATE, |_| true);
    schedule.push(live(50, 1), RATE, QUANTUM_BYTES, 'b');
    let gone = drain(&mut schedule);
    assert!(matches!(gone[..], [('b', 0..3), ('c', 52..60)]), "{gone:?}");
}

#[test]
fn a_job_that_is_no_longer_wanted_costs_nothing() {
    let mut schedule = Schedule::default();
    schedule.push(live(90, 1), RATE, 60 * QUANTUM_BYTES, 'x');
    schedule.push(live(100, 1), RATE, QUANTUM_BYTES, 'a');
    assert_eq!(drain(&mut schedule), [('x', 0), ('a', 0)]);
    assert_eq!(schedule.waiting_bytes(Class::Live), 0);
}
