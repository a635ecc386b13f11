//! Holding back `SlowDown` from clients who answer it by sending their bodies again at once.
//!
//! A refused body has crossed the link like any other. If each refusal brings the next at once, they
//! crowd out the bodies that could be stored, and a brief overload never ends. The server controls
//! only the time between two attempts. So refusals are prompt while the stored bytes pay for them,
//! and are otherwise held.
//!
//! Enough clients fill the link even so. While a crowd is being refused, the server is *swamped*, and leaves refused
//! bodies unread. Only a new connection's [window](crate::windows) can keep a body off the link, so
//! each upload is then the last on its connection. See journal/overload.md.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use hyper::header::{CONNECTION, HeaderValue};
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
const REMEMBERED_PATHS: usize = 4096;
/// A body up to this size costs the link little more than a new connection would.
pub const SMALL_BYTES: u64 = 16 << 10;
/// It takes this many refusals within [`CALM`] to swamp a server.
const CROWD: i64 = 48;
/// Refusals and acknowledgements both come in clumps, so they are compared over at least this long.
const SPELL: Duration = Duration::from_millis(500);
/// With this many stored bodies for each refused one, the link has room for both.
const STORED_PER_REFUSED: i64 = 4;

/// Marks a request whose body is to be left unread if it gets `SlowDown`.
#[derive(Clone)]
pub struct Swamping;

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
    spell: Spell,
    swamped_at: Option<Instant>,
}

/// What has lately become of the bodies that burden the link.
#[derive(Clone, Copy)]
struct Spell {
    began: Instant,
    refused: i64,
    stored: i64,
}

impl Spell {
    fn new(began: Instant) -> Spell {
        Spell { began, refused: 0, stored: 0 }
    }
}

/// A request that has a body.
#[derive(Clone, Copy)]
pub struct Attempt {
    path_hash: u64,
    bytes: i64,
    began: Instant,
    /// Whether it would be worth keeping off the link.
    burdens_link: bool,
    /// The same, and the server was swamped when it began.
    pub is_swamping: bool,
}

impl Brake {
    pub fn begin(&self, path: &Uri, body_bytes: u64, is_remote: bool) -> Option<Attempt> {
        let began = (body_bytes > 0).then(Instant::now)?;
        let burdens_link = is_remote && body_bytes > SMALL_BYTES;
        Some(Attempt {
            path_hash: self.hasher.hash_one(path),
            bytes: body_bytes.min(MAX_CREDIT_BYTES as u64) as i64,
            began,
            burdens_link,
            is_swamping: burdens_link && self.is_swamped(began),
        })
    }

    pub fn is_swamped(&self, now: Instant) -> bool {
        self.account.lock().as_ref().is_some_and(|account| account.is_swamped(now))
    }

    /// Counts a reply, and says until when to hold it, if at all. One that closes a connection which
    /// is still read is free: its body was never asked for, or is too large to be awaited.
    pub fn end(&self, attempt: Attempt, reply: &mut Reply, is_read: bool) -> Option<Instant> {
        if reply.status().is_success() {
            self.stored(attempt);
        }
        let is_counted =
            is_slow_down(reply) && !(is_read && reply.headers().contains_key(CONNECTION));
        if attempt.is_swamping {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        (is_counted && !self.pay_for_refusal(attempt, Instant::now())).then(|| attempt.began + HOLD)
    }

    fn stored(&self, attempt: Attempt) {
        if let Some(account) = &mut *self.account.lock() {
            account.add(attempt.bytes * REFUSED_PER_STORED);
            account.spell.stored += i64::from(attempt.burdens_link);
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
            spell: Spell::new(now),
            swamped_at: None,
        });
        account.refused_at = now;
        let slot = &mut account.refused[attempt.path_hash as usize % REMEMBERED_PATHS];
        let is_repeat = std::mem::replace(slot, attempt.path_hash) == attempt.path_hash;
        account.add(-attempt.bytes * if is_repeat { REPEAT_COST } else { 1 });
        if attempt.burdens_link {
            account.note_waste(now);
        }
        account.credit_bytes >= 0
    }
}

impl Account {
    fn is_swamped(&self, now: Instant) -> bool {
        self.swamped_at.is_some_and(|at| now < at + CALM)
    }

    /// Counts a refused body that burdens the link.
    fn note_waste(&mut self, now: Instant) {
        if now > self.spell.began + CALM {
            self.spell = Spell::new(now);
        }
        self.spell.refused += 1;
        let Spell { began, refused, stored } = self.spell;
        if refused < CROWD || now < began + SPELL {
            return;
        }
        let is_too_much = if self.credit_bytes < 0 || self.is_swamped(now) {
            refused * STORED_PER_REFUSED > stored
        } else {
            refused > stored * REFUSED_PER_STORED
        };
        if is_too_much {
            self.swamped_at = Some(now);
        }
        self.spell = Spell::new(now);
    }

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
    use crate::failure;
    use crate::reply::error::from_service;

    fn attempt(path_hash: u64, bytes: i64, began: Instant) -> Attempt {
        Attempt { path_hash, bytes, began, burdens_link: true, is_swamping: false }
    }

    /// Stores 1,000 values, each after refusals of these paths. Returns how many refusals were held.
    fn held<P: IntoIterator<Item = u64>>(
        brake: &Brake,
        now: Instant,
        paths: fn(u64) -> P,
    ) -> usize {
        let attempt = |path_hash| attempt(path_hash, 1 << 20, now);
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
    fn only_a_slow_down_whose_body_was_read_or_is_kept_off_the_link_is_held() {
        let is_held = |error: Error, closes: bool, is_read: bool| {
            let head = hyper::Request::new(()).into_parts().0;
            let mut reply = failure::answer(&head, "/bucket/key", from_service(error));
            if closes {
                reply.headers_mut().insert(CONNECTION, "close".parse().unwrap());
            }
            let brake = Brake::default();
            let attempt = attempt(1, 1 << 30, Instant::now());
            brake.end(attempt, &mut reply, is_read) == Some(attempt.began + HOLD)
        };
        assert!(is_held(Error::Overloaded, false, true));
        assert!(is_held(Error::Overloaded, true, false));
        assert!(!is_held(Error::Overloaded, true, true));
        assert!(!is_held(Error::Unavailable("<Code>SlowDown<".into()), false, true));
    }

    /// Refuses a body at each `interval` for 10 s, with `stored` others in between. Returns when that ends.
    fn refuse(brake: &Brake, from: Instant, interval_ms: u64, paths: u64, stored: u64) -> Instant {
        let at = |turn| from + Duration::from_millis(turn * interval_ms);
        for turn in 0..10_000 / interval_ms {
            brake.pay_for_refusal(attempt(1 + turn % paths, 1 << 20, at(turn)), at(turn));
            (0..stored).for_each(|_| brake.stored(attempt(0, 1 << 20, at(turn))));
        }
        at(10_000 / interval_ms)
    }

    #[test]
    fn it_takes_a_crowd_that_wastes_the_link_to_swamp_a_server() {
        let is_swamped = |interval_ms, paths, stored| {
            let brake = Brake::default();
            brake.is_swamped(refuse(&brake, Instant::now(), interval_ms, paths, stored))
        };
        assert!(is_swamped(10, 100, 1), "clients that send again");
        assert!(is_swamped(10, u64::MAX, 0), "clients that give up, while nothing is stored");
        assert!(!is_swamped(10, u64::MAX, 1), "clients that give up, at twice the capacity");
        assert!(!is_swamped(10, 100, 5), "a busy server that refuses a few");
        assert!(!is_swamped(100, 5, 0), "a few stubborn clients");
    }

    #[test]
    fn a_server_is_swamped_until_its_refusals_are_few_or_have_ended() {
        let brake = Brake::default();
        let now = refuse(&brake, Instant::now(), 10, 100, 0);
        assert!(brake.is_swamped(now) && !brake.is_swamped(now + CALM));
        assert!(!brake.is_swamped(refuse(&brake, now, 10, 100, 5)));
    }

    #[test]
    fn small_bodies_and_local_clients_do_not_burden_the_link() {
        let burdens_link = |bytes, is_remote| {
            Brake::default().begin(&Uri::default(), bytes, is_remote).unwrap().burdens_link
        };
        assert!(burdens_link(64 << 10, true));
        assert!(!burdens_link(64 << 10, false) && !burdens_link(1 << 10, true));
    }
}
