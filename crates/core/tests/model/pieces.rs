//! Tails that travel in pieces. The searches take a tail for one message, which may be lost or late. These
//! runs of the real [`Collector`] check that it is no more than that, and what it costs.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardwright_core::model::ids::ServerId;
use shardwright_core::recovery::pieces::{Collector, Cut};
use shardwright_core::recovery::restart::Message;
use shardwright_core::recovery::tail::{Entry, LogEnd, Tail};

const MS: Duration = Duration::from_millis(1);

/// The entries after `first` and up to `last` of one log. They are 10 kB on average, and many are tiny.
fn tail(first: u64, last: u64) -> Tail {
    let entry = |index: u64| {
        let mut rng = StdRng::seed_from_u64(index);
        let mut data = vec![0; [0, 40, 300, 2000, 47_660][index as usize % 5]];
        rng.fill(&mut data[..]);
        Entry { term: 1, kind: 0, data: data.into() }
    };
    let committed = LogEnd { term: 1, index: first };
    Tail { committed, entries: (first + 1..=last).map(entry).collect() }
}

#[derive(Clone)]
struct Holder {
    tail: Tail,
    round_trip: Duration,
    loss: f64,
}

impl Holder {
    fn of(first: u64, last: u64) -> Holder {
        Holder { tail: tail(first, last), round_trip: MS, loss: 0.0 }
    }
}

#[derive(Debug)]
struct Outcome {
    took: Duration,
    bytes: usize,
    longest_queue: Duration,
}

/// Collects the first holder's tail, or one as full, over a link that carries so many bytes a millisecond.
fn collect(own: Tail, holders: &[Holder], bytes_per_ms: usize, seed: u64) -> Outcome {
    let mut rng = StdRng::seed_from_u64(seed);
    let cuts = Vec::from_iter(holders.iter().map(|holder| Cut::new(&holder.tail)));
    let (mut collector, mut own) = (Collector::default(), own);
    let mut arrivals = BTreeMap::<Duration, Vec<(ServerId, Message)>>::new();
    let (mut bytes, mut longest_queue, mut busy_until) = (0, Duration::ZERO, Duration::ZERO);
    for ms in 0..600_000 {
        let now = MS * ms;
        for (id, holder) in (0..).map(ServerId).zip(holders) {
            if ms % 1000 == 100 * u32::from(id.0) % 1000 && !collector.collects_from(id) {
                collector.note_fetch(id, now);
                let outline = Message::Outline(cuts[usize::from(id.0)].outline());
                let at = busy_until.max(now + holder.round_trip);
                arrivals.entry(at).or_default().push((id, outline));
            }
        }
        while let Some(due) = arrivals.first_entry().filter(|it| *it.key() <= now) {
            for (id, message) in due.remove() {
                match message {
                    Message::Outline(outline) => collector.take_outline(id, outline, &own, now),
                    Message::Pieces(number, it) => collector.take_pieces(id, number, &it, now),
                    _ => unreachable!(),
                }
            }
        }
        if let Some((id, whole)) = collector.take_tail() {
            assert!(whole == holders[usize::from(id.0)].tail, "a tail has been altered");
            own = if whole.end() > own.end() { whole } else { own };
        }
        if own.end() >= holders[0].tail.end() {
            return Outcome { took: now, bytes, longest_queue };
        }
        collector.forget(own.end(), false, now);
        for (id, request) in collector.requests(now) {
            let Message::FetchPieces(number, names) = request else { unreachable!() };
            let holder = &holders[usize::from(id.0)];
            if rng.random_bool(holder.loss) {
                continue;
            }
            let pieces = cuts[usize::from(id.0)].pieces(&names);
            let size: usize = pieces.iter().map(|piece| piece.len()).sum();
            busy_until = busy_until.max(now) + MS.mul_f64(size as f64 / bytes_per_ms as f64);
            (bytes, longest_queue) = (bytes + size, longest_queue.max(busy_until - now));
            let answer = (id, Message::Pieces(number, pieces));
            let repeat = rng.random_bool(holder.loss).then(|| MS * rng.random_range(0..3000));
            for delay in [Duration::ZERO].into_iter().chain(repeat) {
                let at = busy_until + holder.round_trip + delay;
                arrivals.entry(at).or_default().push(answer.clone());
            }
        }
    }
    panic!("the tail never came");
}

#[test]
fn a_tail_arrives_unaltered_whatever_is_lost_or_repeated_and_whatever_the_others_hold() {
    for seed in 0..40 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut holders = Vec::from_iter((0..4).map(|_| Holder {
            round_trip: MS * rng.random_range(1..500),
            loss: rng.random_range(0.0..0.4),
            ..Holder::of(rng.random_range(1..20), rng.random_range(40..60))
        }));
        // This one has gone back in time, and has made another entry in the same place.
        holders[1].tail.entries[19].data = vec![7; 20_000].into();
        collect(tail(rng.random_range(1..20), rng.random_range(20..40)), &holders, 1000, seed);
    }
}

#[test]
fn twelve_holders_send_one_copy_between_them_and_leave_room_for_pings() {
    let holders = Vec::from_iter((1..=12).map(|first| Holder::of(first, 400)));
    // The tail is 4 MB, and each holder's last request may be for pieces that another sends too.
    let outcome = collect(tail(1, 1), &holders, 1000, 0);
    assert!(outcome.bytes < 4_800_000 && outcome.took < MS * 4800, "{outcome:?}");
    assert!(outcome.longest_queue < MS * 400, "{outcome:?}");
}

#[test]
fn what_the_asker_has_already_is_not_sent() {
    let outcome = collect(tail(3, 400), &[Holder::of(1, 401)], 1000, 0);
    assert!(outcome.bytes < 100_000, "{outcome:?}");
}

#[test]
fn holders_that_send_only_their_outlines_keep_no_piece_back() {
    let mut holders = vec![Holder { loss: 1.0, ..Holder::of(1, 100) }; 9];
    holders[8].loss = 0.0;
    let outcome = collect(tail(1, 1), &holders, 1_000_000, 0);
    assert!(outcome.took < MS * 850, "{outcome:?}");
}

#[test]
fn a_distant_holder_needs_few_round_trips() {
    let holder = Holder { round_trip: MS * 400, ..Holder::of(1, 100) };
    let outcome = collect(tail(1, 1), &[holder], 100_000, 0);
    assert!(outcome.took < MS * 400 * 6, "{outcome:?}");
}

/// The holder was out of reach for two seconds, and then one more message is lost. A canvass would go on
/// without its tail if the asker took that outage for the round trip.
#[test]
fn a_lost_request_is_repeated_within_a_second_however_late_the_outline_was() {
    let (mut collector, holder) = (Collector::default(), ServerId(1));
    collector.note_fetch(holder, Duration::ZERO);
    collector.take_outline(holder, Cut::new(&tail(1, 100)).outline(), &tail(1, 1), MS * 2000);
    let asks_at = |&ms: &u32| !collector.requests(MS * ms).is_empty();
    assert_eq!(Vec::from_iter((2000..4500).filter(asks_at)), [2000, 3000, 4000]);
}
