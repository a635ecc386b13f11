use std::time::Duration;

use super::*;

fn keys(names: &str) -> Vec<(Key, Approach)> {
    names
        .chars()
        .map(|name| (Key { bucket: "b".into(), key: name.into() }, Approach::Replace))
        .collect()
}

#[test]
fn a_checkpoint_holds_only_when_all_earlier_keys_are_done() {
    let (mut schedule, now) = (Schedule::new(0), Instant::now());
    schedule.add(keys("a"), 1, None);
    schedule.add(keys(""), 2, None);
    schedule.add(keys("bc"), 3, None);
    let [a, b, c] = [(); 3].map(|()| schedule.start(now, 1).unwrap());
    let done = [b, a, c].map(|task| {
        schedule.finish(&task, true);
        *schedule.done()
    });
    assert_eq!(done, [0, 2, 3]);
}

#[test]
fn changes_during_a_copy_cause_one_more_copy_after_it() {
    let (mut schedule, now) = (Schedule::new(0), Instant::now());
    schedule.add(keys("aa"), 1, None);
    let first = schedule.start(now, 1).unwrap();
    schedule.add(keys("a"), 2, None);
    schedule.add(keys("a"), 3, None);
    assert!(schedule.start(now, 1).is_none());
    schedule.finish(&first, true);
    assert_eq!(*schedule.done(), 1);
    let second = schedule.start(now, 1).unwrap();
    schedule.finish(&second, true);
    assert_eq!((*schedule.done(), schedule.pending()), (3, 0));
}

#[test]
fn a_key_that_keeps_changing_and_failing_waits_for_one_retry() {
    let (mut schedule, now) = (Schedule::new(0), Instant::now());
    let later = now + Duration::from_secs(1);
    for checkpoint in 1..=50 {
        schedule.add(keys("a"), checkpoint, None);
        let task = schedule.start(now, 1).unwrap();
        schedule.retry_at(later, &task);
        schedule.finish(&task, false);
    }
    assert_eq!((*schedule.done(), schedule.pending()), (0, 1));
    let retry = schedule.start(later, 1).unwrap();
    schedule.finish(&retry, true);
    assert_eq!((*schedule.done(), schedule.retries.len()), (50, 0));
}

#[test]
fn a_repeat_holds_the_checkpoint_back_but_not_its_key_or_any_other() {
    let (mut schedule, now) = (Schedule::new(0), Instant::now());
    let later = now + Duration::from_secs(30);
    schedule.add(keys("a"), 1, Some(later));
    for checkpoint in 2..100 {
        schedule.add(keys("ab"), checkpoint, None);
        while let Some(task) = schedule.start(now, 1) {
            schedule.finish(&task, true);
        }
    }
    assert_eq!((*schedule.done(), schedule.pending(), schedule.batches.len()), (0, 1, 1));
    let repeat = schedule.start(later, 1).unwrap();
    schedule.finish(&repeat, true);
    assert_eq!(*schedule.done(), 99);
}

#[test]
fn any_number_of_failing_keys_takes_bounded_room_and_workers_and_holds_the_checkpoint() {
    let (mut schedule, now) = (Schedule::new(0), Instant::now());
    let later = now + Duration::from_secs(1);
    for number in 1..=MAX_FAILING_KEYS + 10 {
        let key = Key { bucket: "bad".into(), key: number.to_string() };
        schedule.add(vec![(key, Approach::Replace)], number, None);
        let task = schedule.start(now, 1).unwrap();
        schedule.retry_at(later, &task);
        schedule.finish(&task, false);
    }
    assert_eq!((*schedule.done(), schedule.pending()), (0, MAX_FAILING_KEYS));
    schedule.add(keys("a"), usize::MAX, None);
    let [retry, fresh] = [(); 2].map(|()| schedule.start(later, 1).unwrap());
    assert!(fresh.key.key == "a" && schedule.start(later, 1).is_none());

    [retry, fresh].iter().for_each(|task| schedule.finish(task, true));
    while let Some(task) = schedule.start(later, 1) {
        schedule.finish(&task, true);
    }
    assert_eq!((*schedule.done(), schedule.rewind()), (MAX_FAILING_KEYS, MAX_FAILING_KEYS));
    assert!(!schedule.is_held() && *schedule.done() == MAX_FAILING_KEYS);
}
