//! Whether GStreamer's `curlhttpsink` was [challenged](super::token::awaits_challenge) before it began its stream.
//!
//! That sink waits only a second for its 401, and cannot send its stream's start again. After a later 401 it
//! puts the rest alone, on a new connection, in a request that looks like any other.
//!
//! Only the first connection tells. So that is read to its end, and the put is taken only if the sink closed
//! it without having sent a byte of its body. A process that has not seen the first connection, as after a
//! restart, cannot know that, and refuses the put.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;

use hyper::header::{ACCEPT, HOST, TRANSFER_ENCODING, USER_AGENT};
use hyper::http::request::Parts;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::token::{awaits_challenge, password};
use crate::write::id;

/// Why a put is refused by [`Challenges::was_in_time`].
pub const LATE_CHALLENGE: &str = "this stream may have begun before it was challenged for its token, and \
     its start would then be missing: run it again, through a front on its own machine. A program that is not \
     GStreamer's curlhttpsink must send a User-Agent";
/// A put follows its challenge at once. Beyond so many that none has followed, the older half is forgotten.
const MAX_CHALLENGES: usize = 1 << 16;

/// The latest challenge of each address and target, with the [number](crate::encoder::arrivals) of its connection.
#[derive(Default)]
pub struct Challenges {
    hasher: RandomState,
    latest: Mutex<HashMap<u64, (u64, oneshot::Receiver<()>)>>,
}

/// It counts as late, unless it is confirmed before it is dropped.
pub struct Challenge(oneshot::Sender<()>);

impl Challenge {
    /// Notes that the client has closed its end after the request's head. A reset is no proof of that, since
    /// it discards what was on its way.
    pub fn confirm(self) {
        let _ = self.0.send(());
    }
}

impl Challenges {
    /// Begins a challenge if this is such a sink's first request. The 401 must be sent in one piece, and the
    /// connection left open: a client that closes it with bytes unread resets it.
    pub fn begin(&self, head: &Parts, address: IpAddr, connection: u64) -> Option<Challenge> {
        let name = self.name(head, address).filter(|_| awaits_challenge(head))?;
        let (confirm, confirmed) = oneshot::channel();
        let mut latest = self.latest.lock();
        if latest.len() >= MAX_CHALLENGES {
            let mut numbers = Vec::from_iter(latest.values().map(|it| it.0));
            let middle = *numbers.select_nth_unstable(MAX_CHALLENGES / 2).1;
            latest.retain(|_, it| it.0 > middle);
        }
        if latest.get(&name).is_none_or(|it| it.0 < connection) {
            latest.insert(name, (connection, confirmed));
        }
        Some(Challenge(confirm))
    }

    /// Whether a write needed no challenge, or follows one that is confirmed.
    pub fn was_in_time(&self, head: &Parts, address: IpAddr) -> impl Future<Output = bool> + use<> {
        let name = self.name(head, address);
        let challenge = name.and_then(|name| self.latest.lock().remove(&name));
        // The sink knows only Basic authentication. A write with an id has been checked by a front.
        let needs_one = name.is_some()
            && password(&head.headers).is_some()
            && !head.headers.contains_key(id::HEADER);
        async move {
            match challenge {
                Some((_, confirmed)) => confirmed.await.is_ok(),
                None => !needs_one,
            }
        }
    }

    /// What both requests have in common, if they are from libcurl and from no program that gives itself a name.
    fn name(&self, Parts { uri, headers, .. }: &Parts, address: IpAddr) -> Option<u64> {
        let is_sink = headers.contains_key(TRANSFER_ENCODING)
            && headers.get(ACCEPT).is_some_and(|types| types == "*/*")
            && !headers.contains_key(USER_AGENT);
        is_sink.then(|| self.hasher.hash_one((address, headers.get(HOST), uri.path())))
    }
}
