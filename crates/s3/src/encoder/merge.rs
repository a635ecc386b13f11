//! The order of one key's writes, when some came with their connections and others on open ones.
//!
//! The kernel keeps new connections in one queue, and the open ones that have bytes in another. The
//! [numbers](super::arrivals) follow each queue, but after a pause they do not say how the two interleave.
//! So a write first makes a *claim*, and waits until all that had reached the kernel has made its own. A key's
//! claims are then merged by the kernel's times of receipt. Where those prove nothing, one write is refused.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::os::fd::AsFd;
use std::sync::LazyLock;
use std::task::Waker;
use std::time::{Duration, Instant, SystemTime};

use tokio::net::TcpStream;

use super::door::Round;

/// Why a write is refused.
pub const UNORDERED: &str = "its key was written on another connection at the same time, and nothing shows \
     which write was sent last: wait for each answer, or keep a key's writes to one connection";
/// Each of a key's claims is compared with all the others, so a further one is refused.
const MAX_CLAIMS: usize = 1024;
/// Two readings of the clocks differ by less, unless one has been set.
const CLOCK_NOISE: Duration = Duration::from_micros(100);
/// A time that is counted in the kernel's ticks is off by less. A tick has up to 10 ms, and a stalled processor
/// can hold the count up for five.
const TICK_NOISE: Duration = Duration::from_millis(100);

/// When a request's first bytes reached the kernel, or any that came before they were read.
#[derive(Clone, Copy, Default)]
pub struct Receipt {
    pub at: Option<SystemTime>,
    /// That may be the time of something that followed the request.
    pub may_be_late: bool,
    /// If so, those bytes came after this.
    pub not_before: Option<SystemTime>,
    /// It is the first request on its connection.
    pub is_first: bool,
}

impl Receipt {
    pub fn of_next(stream: &TcpStream, is_first: bool) -> io::Result<Receipt> {
        let at = shardwright_sys::next_receipt(stream.as_fd())?;
        let may_be_late = shardwright_sys::has_hung_up(stream.as_fd());
        let receipt = Receipt { at, is_first, may_be_late, not_before: None };
        Ok(if may_be_late { receipt.without_close(stream).unwrap_or(receipt) } else { receipt })
    }

    /// Narrows a time that may be a close's, by the coarser one of the last data.
    fn without_close(self, stream: &TcpStream) -> Option<Receipt> {
        let (at, before) = (self.at?, SystemTime::now());
        let age = shardwright_sys::time_since_data(stream.as_fd())?;
        let latest = SystemTime::now().checked_sub(age)? + TICK_NOISE;
        let earliest = before.checked_sub(age + TICK_NOISE)?;
        Some(Receipt { at: Some(at.min(latest)), not_before: Some(at.min(earliest)), ..self })
    }

    /// Whether its later time is not only that of a close.
    fn surely_follows(&self, earlier: &Receipt) -> bool {
        !self.may_be_late || earlier.at.is_some() && self.not_before > earlier.at
    }
}

/// The date of a fixed instant, which changes only when the clock is set.
#[derive(Clone, Copy, Default)]
pub struct ClockSetting(Duration);

impl ClockSetting {
    pub fn now() -> ClockSetting {
        static FIXED: LazyLock<Instant> = LazyLock::new(Instant::now);
        loop {
            let (before, date) = (FIXED.elapsed(), SystemTime::UNIX_EPOCH.elapsed());
            if FIXED.elapsed() - before < CLOCK_NOISE / 2 {
                return ClockSetting(date.unwrap_or_default().saturating_sub(before));
            }
        }
    }

    pub fn still_holds(self) -> bool {
        self.0.abs_diff(ClockSetting::now().0) < CLOCK_NOISE
    }
}

#[derive(Clone, Copy)]
pub struct Claim {
    pub connection: u64,
    pub number: u64,
    /// It is `None` unless the request came with its connection.
    pub round: Option<Round>,
    pub receipt: Receipt,
    /// Whatever has this number or a higher one came later.
    pub settled: Option<u64>,
    /// Another write has gone ahead of it for its time alone.
    pub rests_on_time: bool,
}

impl Claim {
    fn is_new(&self) -> bool {
        self.round.is_some()
    }

    fn surely_follows(&self, earlier: &Claim) -> bool {
        self.receipt.surely_follows(&earlier.receipt)
            && self.round.is_none_or(|round| round.clock.still_holds())
    }
}

/// The claims that are open.
#[derive(Default)]
pub struct Claims {
    keys: HashMap<u64, Key>,
    /// The number of each, and its connection.
    numbers: BTreeSet<(u64, u64)>,
}

#[derive(Default)]
struct Key {
    claims: Vec<Claim>,
    /// Those that have been told to wait, by their connections. Only the one that is next is ever woken.
    waiting: HashMap<u64, Waker>,
    /// The highest number that has gone ahead of them.
    passed: u64,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Wait,
    /// It needs a number above `passed`.
    Go {
        passed: u64,
        rests_on_time: bool,
    },
    Refuse,
}

impl Claims {
    pub fn lowest(&self) -> Option<u64> {
        self.numbers.first().map(|it| it.0)
    }

    /// Returns whether there was room for it.
    pub fn open(&mut self, name: u64, claim: Claim) -> bool {
        let key = self.keys.entry(name).or_default();
        let has_room = key.claims.len() < MAX_CLAIMS;
        if has_room {
            self.numbers.insert((claim.number, claim.connection));
            key.claims.push(claim);
        }
        has_room
    }

    /// Ends a claim, whose write has gone ahead with a number, or has not.
    pub fn close(&mut self, name: u64, claim: &Claim, number: Option<u64>) {
        self.numbers.remove(&(claim.number, claim.connection));
        let key = self.keys.get_mut(&name).expect("the claim is open");
        key.claims.retain(|it| it.connection != claim.connection);
        key.passed = key.passed.max(number.unwrap_or_default());
        key.waiting.remove(&claim.connection);
        if key.claims.is_empty() {
            self.keys.remove(&name);
        } else {
            key.wake(key.next().0.connection);
        }
    }

    /// Judges a claim that has waited for all that came before the number `settled`. If it must wait on, its
    /// task is woken when it should ask again.
    pub fn judge(&mut self, name: u64, connection: u64, settled: u64, task: &Waker) -> Verdict {
        let key = self.keys.get_mut(&name).expect("the claim is open");
        let own = key.claims.iter_mut().filter(|it| it.connection == connection);
        own.for_each(|it| it.settled = Some(settled));
        let (next, proof, opened_before) = key.next();
        let later = match proof {
            _ if next.connection != connection => {
                key.waiting.insert(connection, task.clone());
                key.wake(next.connection);
                return Verdict::Wait;
            }
            None => return Verdict::Refuse,
            Some(Proof::Numbers) => None,
            Some(Proof::TimeOf(later)) => Some(later),
        };
        for claim in &mut key.claims {
            let is_passed = next.is_new() && claim.is_new() && claim.number < opened_before;
            claim.rests_on_time |= Some(claim.connection) == later || is_passed;
        }
        Verdict::Go { passed: key.passed, rests_on_time: next.rests_on_time }
    }
}

impl Key {
    fn wake(&mut self, connection: u64) {
        self.waiting.remove(&connection).into_iter().for_each(Waker::wake);
    }

    /// The claim that is decided next, what proves that it may go, and the number of the first new one.
    fn next(&self) -> (Claim, Option<Proof>, u64) {
        let [new, kept] =
            [true, false].map(|is_new| self.claims.iter().filter(move |it| it.is_new() == is_new));
        // New connections are queued as they were opened, and may have been written to in another order.
        let has_times = new.clone().all(|it| it.receipt.at.is_some());
        let first = new.clone().min_by_key(|it| (it.receipt.at.filter(|_| has_times), it.number));
        let opened_before = first.map_or(0, |it| it.number);
        let is_doubtful = |claim: &&Claim| {
            claim.number < opened_before && first.is_some_and(|it| !claim.surely_follows(it))
        };
        let (next, proof) =
            match (new.clone().find(is_doubtful), first, kept.min_by_key(|it| it.number)) {
                (Some(doubtful), ..) => (doubtful, None),
                (_, Some(new), Some(kept)) => earlier(new, kept),
                (_, new, kept) => (new.or(kept).expect("a claim is open"), Some(Proof::Numbers)),
            };
        (*next, proof, opened_before)
    }
}

enum Proof {
    Numbers,
    /// The time of the later write, which is on this connection.
    TimeOf(u64),
}

/// The write that seems to have come first, and what proves that.
fn earlier<'a>(new: &'a Claim, kept: &'a Claim) -> (&'a Claim, Option<Proof>) {
    let round = new.round.expect("it came with its connection");
    if kept.number <= round.after {
        return (kept, Some(Proof::Numbers));
    } else if new.settled.is_some_and(|settled| settled <= kept.number) {
        return (new, Some(Proof::Numbers));
    }
    let (first, last) = if new.receipt.at < kept.receipt.at { (new, kept) } else { (kept, new) };
    let are_apart = first.receipt.at.is_some() && first.receipt.at != last.receipt.at;
    let is_proven =
        are_apart && last.receipt.surely_follows(&first.receipt) && round.clock.still_holds();
    if kept.receipt.is_first && !is_proven {
        // Its bytes have merely come after the accept, so it counts as any new connection does.
        let opened_first = if kept.connection < new.connection { kept } else { new };
        let do_times_agree = opened_first.connection == first.connection || !are_apart;
        return (opened_first, do_times_agree.then_some(Proof::Numbers));
    }
    (first, is_proven.then_some(Proof::TimeOf(last.connection)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::mpsc::{Sender, channel};
    use std::task::Wake;

    use super::*;

    #[test]
    fn times_order_two_writes_unless_the_clock_was_set_or_the_later_time_may_be_anothers() {
        let is_set = ClockSetting(ClockSetting::now().0 + Duration::from_secs(1));
        for (clock, may_be_late, verdict) in [
            (ClockSetting::now(), false, Verdict::Go { passed: 0, rests_on_time: false }),
            (ClockSetting::now(), true, Verdict::Refuse),
            (is_set, false, Verdict::Refuse),
        ] {
            let mut claims = Claims::default();
            for (number, second, round) in [(1, 20, None), (2, 10, Some(Round { after: 0, clock }))]
            {
                let at = Some(SystemTime::UNIX_EPOCH + Duration::from_secs(second));
                let receipt = Receipt { at, may_be_late, ..Receipt::default() };
                claims.open(
                    7,
                    Claim {
                        connection: number,
                        number,
                        round,
                        receipt,
                        settled: None,
                        rests_on_time: false,
                    },
                );
            }
            assert_eq!(
                [1, 2].map(|it| claims.judge(7, it, 3, Waker::noop())),
                [Verdict::Wait, verdict]
            );
        }
    }

    #[test]
    fn a_keys_claims_are_bounded_and_each_is_woken_once() {
        struct Task(u64, Sender<u64>);
        impl Wake for Task {
            fn wake(self: Arc<Self>) {
                self.1.send(self.0).unwrap();
            }
        }
        let claim = |number| {
            let (receipt, settled, rests_on_time) = Default::default();
            Claim { connection: number, number, round: None, receipt, settled, rests_on_time }
        };
        let (mut claims, (wake, woken)) = (Claims::default(), channel());
        let count = (1..5000).filter(|&number| claims.open(7, claim(number))).count() as u64;
        assert_eq!(count, MAX_CLAIMS as u64);
        let judge = |claims: &mut Claims, number| {
            claims.judge(7, number, 5000, &Arc::new(Task(number, wake.clone())).into())
        };
        assert!((2..=count).all(|number| judge(&mut claims, number) == Verdict::Wait));
        for number in 1..count {
            assert!(matches!(judge(&mut claims, number), Verdict::Go { .. }));
            claims.close(7, &claim(number), Some(number));
            assert_eq!(Vec::from_iter(woken.try_iter()), [number + 1]);
        }
    }

    #[test]
    fn a_client_that_closes_each_connection_is_not_refused_for_bytes_that_follow_their_accept() {
        let mut claims = Claims::default();
        for (number, round) in [(1, None), (2, Some(Round::default()))] {
            let at = Some(SystemTime::UNIX_EPOCH + Duration::from_secs(number));
            let receipt = Receipt { at, may_be_late: true, is_first: true, not_before: None };
            let (connection, settled, rests_on_time) = (number, None, false);
            claims.open(7, Claim { connection, number, round, receipt, settled, rests_on_time });
        }
        assert_eq!(
            claims.judge(7, 1, 3, Waker::noop()),
            Verdict::Go { passed: 0, rests_on_time: false }
        );
    }
}
