use std::time::Duration;

use shardwright_core::voting::reads::ReadQueue;

fn queue() -> ReadQueue<&'static str> {
    ReadQueue::new(Duration::from_secs(3))
}

#[test]
fn a_read_never_uses_the_answer_to_a_request_that_was_sent_before_it_began() {
    let mut queue = queue();
    queue.push("early");
    queue.begin_request(|_| true).unwrap();
    queue.push("late");
    assert_eq!(queue.answered(Duration::ZERO), ["early"]);
    queue.begin_request(|_| true).unwrap();
    assert_eq!(queue.answered(Duration::ZERO), ["late"]);
    assert_eq!(queue.begin_request(|_| true), None);
}

#[test]
fn a_repeated_request_serves_all_the_reads_that_are_still_wanted() {
    let mut queue = queue();
    queue.push("first");
    queue.push("cancelled");
    queue.begin_request(|_| true).unwrap();
    queue.push("second");
    queue.timed_out();
    queue.begin_request(|&read| read != "cancelled").unwrap();
    assert_eq!(queue.answered(Duration::ZERO), ["first", "second"]);
}

#[test]
fn the_timeout_follows_the_time_that_answers_take() {
    let mut queue = queue();
    let mut timeout_ms_after = |event: &dyn Fn(&mut ReadQueue<&str>)| {
        event(&mut queue);
        queue.push("read");
        queue.begin_request(|_| true).unwrap().as_millis()
    };
    assert_eq!([(); 4].map(|()| timeout_ms_after(&|it| it.timed_out())), [1000, 2000, 3000, 3000]);
    assert_eq!(timeout_ms_after(&|it| it.found_no_leader()), 500);
    assert_eq!(timeout_ms_after(&|it| drop(it.answered(Duration::from_millis(700)))), 1400);
    assert_eq!(timeout_ms_after(&|it| drop(it.answered(Duration::from_millis(1)))), 500);
}
