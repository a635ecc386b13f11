//! Holding back `SlowDown` from clients who answer it by sending their bodies again at once.
//!
//! A refused body has crossed the link like any other. If each refusal brings the next at once, they
//! crowd out the bodies that could be stored, and a brief overload never ends. The server controls
//! only the time between two attempts. So refusals are prompt while the stored bytes pay for them,
//! and are otherwise held. See journal/decisions/overload.md.
//!
//! Reads have a brake of their own. Their refusals are small, but a few hundred clients that repeat at once get
//! so many that those fill a slow link.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use hyper::header::CONNECTION;
use hyper::{StatusCode, Uri};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::reply::Reply;

/// A held refusal is sent this long after its request began. Impatient clients leave after a second.
const HOLD: Duration = Duration::from_millis(750);
/// Each stored byte pays for this many refused ones.
const REFUSED_PER_STORED: i64 = 2;
/// A path that is refused again costs this many times as much. Most attempts go to other servers, so
/// one repeat stands for many.
const REPEAT_COST: i64 = 32;
/// The most that can be saved up, or owed.
const MAX_CREDIT_BYTES: i64 = 128 << 20;
/// The credit is full again after this long without a refusal.
const CALM: Duration = Duration::from_secs(2);
/// Each read counts as this much, so 512 refusals are saved up.
const READ_BYTES: i64 = 256 << 10;
const REMEMBERED_PATHS: usize = 4096;

#[derive(Default)]
pub struct Brake {
    hasher: RandomState,
    /// There is none while nothing is being refused.
    account: Mutex<Option<Account>>,
}

struct Account {
    credit_bytes: i64,
    refused_at: Instant,
    /// The hashes of refused paths. Each has one slot, and displaces what was there.
    refused: Box<[u64]>,
}

/// Marks a `SlowDown` for the rest of whose body the link has no time. Its connection ends with a reset.
#[derive(Clone)]
pub struct Unread {
    pub was_sent: bool,
}

/// A request that has a body, or a read.
#[derive(Clone, Copy)]
pub struct Attempt {
    /// A read has none, since many clients read one path.
    path_hash: Option<u64>,
    bytes: i64,
    began: Instant,
}

impl Attempt {
    pub fn read() -> Attempt {
        Attempt { path_hash: None, bytes: READ_BYTES, began: Instant::now() }
    }
}

impl Brake {
    pub fn begin(&self, path: &Uri, body_bytes: u64) -> Option<Attempt> {
        (body_bytes > 0).then(|| Attempt {
            path_hash: Some(self.hasher.hash_one(path)),
            bytes: body_bytes.min(MAX_CREDIT_BYTES as u64) as i64,
            began: Instant::now(),
        })
    }

    /// Counts a reply, and says until when to hold it, if at all. One whose body was never sent
    /// closes its connection, and is free.
    pub fn end(&self, attempt: Attempt, reply: &Reply) -> Option<Instant> {
        if reply.status().is_success() {
            self.stored(attempt);
        }
        let was_sent = !reply.headers().contains_key(CONNECTION)
            || reply.extensions().get::<Unread>().is_some_and(|it| it.was_sent);
        let is_counted = is_slow_down(reply) && was_sent;
        (is_counted && !self.pay_for_refusal(attempt, Instant::now())).then(|| attempt.began + HOLD)
    }

    fn stored(&self, attempt: Attempt) {
        if let Some(account) = &mut *self.account.lock() {
            account.add(attempt.bytes * REFUSED_PER_STORED);
        }
    }

    /// Returns whether the credit was enough.
    fn pay_for_refusal(&self, attempt: Attempt, now: Instant) -> bool {
        let mut account = self.account.lock();
        account.take_if(|account| now > account.refused_at + CALM);
        let account = account.get_or_insert_with(|| Account {
            credit_bytes: MAX_CREDIT_BYTES,
            refused_at: now,
            refused: vec![0; REMEMBERED_PATHS].into(),
        });
        account.refused_at = now;
        let is_repeat = attempt.path_hash.is_some_and(|hash| {
            std::mem::replace(&mut account.refused[hash as usize % REMEMBERED_PATHS], hash) == hash
        });
        account.add(-attempt.bytes * if is_repeat { REPEAT_COST } else { 1 });
        account.credit_bytes >= 0
    }
}

impl Account {
    fn add(&mut self, bytes: i64) {
        self.credit_bytes = (self.credit_bytes + bytes).clamp(-MAX_CREDIT_BYTES, MAX_CREDIT_BYTES);
    }
}

/// Any other 503 must be prompt, so that its client tries another server.
pub fn is_slow_down(reply: &Reply) -> bool {
    let names_it =
        |body: &[u8]| str::from_utf8(body).is_ok_and(|it| it.contains("<Code>SlowDown<"));
    reply.status() == StatusCode::SERVICE_UNAVAILABLE
        && reply.body().bytes().is_some_and(|body| names_it(&body))
}

#[cfg(test)]
mod tests {
    use shardwright_api::Error;

    use super::*;
    use crate::reply::error::from_service;
    use crate::reply::failure;

    /// Stores 1,000 values, each after refusals of these paths. Returns how many refusals were held.
    fn held<P: IntoIterator<Item = u64>>(
        brake: &Brake,
        now: Instant,
        paths: fn(u64) -> P,
    ) -> usize {
        let attempt = |hash| Attempt { path_hash: Some(hash), bytes: 1 << 20, began: now };
        let round = |turn| {
            let is_held = |&path: &u64| !brake.pay_for_refusal(attempt(path), now);
            let held = paths(turn).into_iter().filter(is_held).count();
            brake.stored(attempt(0));
            held
        };
        (1..=1000).map(round).sum()
    }

    #[test]
    fn clients_that_give_up_are_refused_promptly_until_they_offer_far_too_much() {
        let now = Instant::now();
        assert_eq!(held(&Brake::default(), now, |turn| 2 * turn..2 * turn + 2), 0);
        assert!(held(&Brake::default(), now, |turn| 5 * turn..5 * turn + 5) > 4700);
    }

    #[test]
    fn clients_that_send_again_are_held_until_the_refusals_have_ended() {
        let (brake, now) = (Brake::default(), Instant::now());
        assert!(held(&brake, now, |turn| [turn - turn / 10]) > 900);
        assert_eq!(held(&brake, now + 2 * CALM, |turn| [turn]), 0);
    }

    #[test]
    fn reads_are_held_only_if_most_of_their_attempts_are_refused() {
        let held = |refusals| {
            let (brake, now) = (Brake::default(), Instant::now());
            let round = |_| {
                brake.stored(Attempt::read());
                (0..refusals).filter(|_| !brake.pay_for_refusal(Attempt::read(), now)).count()
            };
            (0..1000).map(round).sum::<usize>()
        };
        assert_eq!(held(2), 0);
        assert!(held(20) > 19_000);
    }

    #[test]
    fn only_a_slow_down_whose_body_was_read_is_held() {
        let is_held = |error: Error, closes: bool| {
            let head = hyper::Request::new(()).into_parts().0;
            let mut reply = failure::answer(&head, "/bucket/key", from_service(error));
            if closes {
                reply.headers_mut().insert(CONNECTION, "close".parse().unwrap());
            }
            let brake = Brake::default();
            let attempt = Attempt { path_hash: Some(1), bytes: 1 << 30, began: Instant::now() };
            brake.end(attempt, &reply) == Some(attempt.began + HOLD)
        };
        assert!(is_held(Error::Overloaded, false));
        assert!(!is_held(Error::Overloaded, true));
        assert!(!is_held(Error::Unavailable("<Code>SlowDown<".into()), false));
    }
}
