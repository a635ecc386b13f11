//! The order in which ffmpeg opened its connections, which is the order of its writes.
//!
//! It waits for each handshake, and leaves the request to its kernel. If packets are lost, a later write can
//! arrive first. The earlier one is then refused.
//!
//! Under TLS a handshake cannot end before the accept, so the order of accepting is a proof. So it is on
//! loopback, while the listener's queue has room. Over a network the kernel answers alone, and a connection
//! joins that queue only when a further packet comes. There the best evidence is the time of its SYN.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::net::TcpStream;

use super::recent::Recent;

/// Why a write is refused.
pub const SUPERSEDED: &str =
    "this write was held up on its way, and its encoder's later write of the key has come first";
/// The longest of a kernel's ticks.
const TICK: Duration = Duration::from_millis(10);
/// A kernel waits at least so long before it sends a lone packet again.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// What is known of when a connection was opened.
#[derive(Clone, Copy)]
pub struct Opening {
    /// The [number](super::arrivals) with which it was accepted.
    pub number: u64,
    pub syn: Option<Syn>,
}

/// The SYN of a plain connection, or rather the answer to it that its client took.
#[derive(Clone, Copy)]
pub struct Syn {
    at: Instant,
    /// How long its handshake took from then, or zero if the accept proves its place.
    delay: Duration,
}

/// A plain connection's handshake, whose end the kernel knows only in ticks.
#[derive(Clone, Copy)]
pub struct Handshake {
    took: Duration,
    ended_after: Instant,
    ended_by: Instant,
    is_accept_proof: bool,
}

impl Handshake {
    /// Nothing may have been sent on the stream yet.
    pub fn of(stream: &TcpStream, peer: IpAddr, accepted_at: Instant) -> Option<Handshake> {
        let times = shardwright_sys::handshake_times(stream.as_fd())?;
        // Most often an answer is repeated because it was lost, and its client was passed by nothing. So this time
        // must be clearly the earlier to count.
        let took = times.round_trip.unwrap_or(times.since_first_answer.saturating_sub(2 * TICK));
        let ended_at = Instant::now().checked_sub(times.age)?;
        // A quick handshake overrules nothing anyway, which saves asking for the address.
        let is_accept_proof = (TICK..RETRANSMISSION).contains(&took)
            && stream.local_addr().is_ok_and(|it| it.ip().to_canonical() == peer.to_canonical());
        let (ended_after, ended_by) =
            (ended_at.checked_sub(TICK)?, accepted_at.min(ended_at + TICK));
        Some(Handshake { took, ended_after, ended_by, is_accept_proof })
    }

    /// ffmpeg sends as soon as it has connected, so the time of its bytes is the finest that there is of that end.
    pub fn syn(self, received_at: Option<SystemTime>) -> Option<Syn> {
        let received_at = received_at.and_then(|at| Instant::now().checked_sub(at.elapsed().ok()?));
        let ended_at =
            received_at.unwrap_or(self.ended_by).max(self.ended_after).min(self.ended_by);
        let delay = if self.is_accept_proof { Duration::ZERO } else { self.took };
        Some(Syn { at: ended_at.checked_sub(self.took)?, delay })
    }
}

impl Opening {
    fn precedes(self, other: Opening) -> bool {
        match self.number < other.number {
            true => !other.was_passed_by(self),
            false => self.was_passed_by(other),
        }
    }

    /// Whether it was opened before one that was accepted first. The times are too coarse to say so alone.
    fn was_passed_by(self, first: Opening) -> bool {
        let syns = self.syn.zip(first.syn);
        syns.is_some_and(|(own, first)| own.delay > first.delay + TICK && own.at < first.at)
    }
}

/// The writes of each key, by a hash of that and its credential.
#[derive(Default)]
pub struct Openings(Mutex<Keys>);

#[derive(Default)]
struct Keys {
    /// By their keys, and the numbers with which their heads arrived.
    entered: BTreeMap<(u64, u64), Entered>,
    /// The last to be admitted.
    latest: Recent<Opening>,
}

struct Entered {
    opening: Opening,
    is_admitted: Option<bool>,
}

/// A write that is yet to be judged.
pub struct Entry(Arc<Openings>, (u64, u64));

impl Openings {
    pub fn enter(self: &Arc<Self>, name: u64, number: u64, opening: Opening) -> Entry {
        self.0.lock().entered.insert((name, number), Entered { opening, is_admitted: None });
        Entry(self.clone(), (name, number))
    }
}

impl Entry {
    /// Says whether it was opened after all that arrived before it, which must have been entered. Their tasks run
    /// in any order, so it judges those first.
    pub fn judge(self) -> bool {
        let Entry(openings, own @ (name, _)) = &self;
        let Keys { entered, latest } = &mut *openings.0.lock();
        let earlier = entered.range_mut((*name, 0)..=*own).rev().map(|(_, write)| write);
        let unjudged = Vec::from_iter(earlier.take_while(|it| it.is_admitted.is_none()));
        for write in unjudged.into_iter().rev() {
            let is_admitted = latest.get(*name).is_none_or(|it| it.precedes(write.opening));
            write.is_admitted = Some(is_admitted);
            if is_admitted {
                latest.insert(*name, write.opening);
            }
        }
        entered[own].is_admitted == Some(true)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.0.0.lock().entered.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_judged_in_the_order_of_their_arrival_whichever_asks_first() {
        let openings = Arc::<Openings>::default();
        let enter = |(arrival, number)| openings.enter(7, arrival, Opening { number, syn: None });
        let mut entries = [(11, 1), (12, 3), (13, 2), (14, 4)].map(enter);
        entries.reverse();
        assert_eq!(entries.map(Entry::judge), [true, false, true, true]);
        assert!(openings.0.lock().entered.is_empty());
    }

    #[test]
    fn only_a_handshake_that_was_held_up_overrules_the_order_of_accepting() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let opening = |number, at, delay| {
            let syn = Some(Syn { at: start + ms(at), delay: ms(delay) });
            Opening { number, syn }
        };
        let first = opening(1, 100, 40);
        for (at, delay, is_earlier) in [(60, 900, true), (140, 900, false), (99, 45, false)] {
            let second = opening(2, at, delay);
            assert_eq!((second.precedes(first), first.precedes(second)), (is_earlier, !is_earlier));
        }
    }
}
