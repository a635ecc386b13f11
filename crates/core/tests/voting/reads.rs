use std::time::Duration;

use shardwright_core::voting::reads::{ReadQueue, Request};

const NOW: Duration = Duration::ZERO;

fn queue() -> ReadQueue<&'static str> {
    ReadQueue::new(Duration::from_secs(3))
}

fn send(queue: &mut ReadQueue<&str>) -> Request {
    queue.next(NOW, |&read| read != "cancelled").expect("a request is sent")
}

#[test]
fn a_read_never_uses_the_answer_to_a_request_that_was_sent_before_it_began() {
    let mut queue = queue();
    queue.push("early");
    let first = send(&mut queue);
    queue.push("late");
    let second = send(&mut queue);
    queue.push("last");
    assert_eq!(queue.answered(first, NOW), ["early"]);
    assert_eq!(queue.answered(second, NOW), ["late"]);
    let third = send(&mut queue);
    assert_eq!(queue.answered(third, NOW), ["last"]);
    assert_eq!(queue.next(NOW, |_| true), None);
}

#[test]
fn a_repeated_request_serves_all_the_reads_that_are_still_wanted() {
    let mut queue = queue();
    queue.push("first");
    queue.push("cancelled");
    let lost = send(&mut queue);
    queue.push("second");
    queue.timed_out(lost);
    let repeated = send(&mut queue);
    assert_eq!(queue.answered(repeated, NOW), ["first", "second"]);
}

#[test]
fn six_requests_overlap_and_a_later_one_makes_up_for_those_that_are_lost() {
    let (mut queue, reads) = (queue(), ["a", "b", "c", "d", "e", "f"]);
    let sent = reads.map(|read| {
        assert!(queue.push(read));
        send(&mut queue)
    });
    assert!(queue.push("g") && !queue.push("h"));
    assert_eq!(queue.next(NOW, |_| true), None);
    assert_eq!(queue.answered(sent[5], NOW), reads);
    assert!(queue.answered(sent[0], NOW).is_empty());
    let last = send(&mut queue);
    assert_eq!(queue.answered(last, NOW), ["g", "h"]);
}

#[test]
fn the_timeout_follows_the_time_that_answers_take() {
    let mut queue = queue();
    queue.push("read");
    let mut request = send(&mut queue);
    let mut timeout_ms_after = |event: &dyn Fn(&mut ReadQueue<&'static str>, Request)| {
        event(&mut queue, request);
        queue.push("read");
        request = send(&mut queue);
        request.timeout.as_millis()
    };
    let ms = Duration::from_millis;
    assert_eq!([(); 4].map(|()| timeout_ms_after(&ReadQueue::timed_out)), [1000, 2000, 3000, 3000]);
    assert_eq!(timeout_ms_after(&ReadQueue::found_no_leader), 500);
    assert_eq!(timeout_ms_after(&|it, request| drop(it.answered(request, ms(700)))), 1400);
    assert_eq!(timeout_ms_after(&|it, request| drop(it.answered(request, ms(1)))), 500);
}
