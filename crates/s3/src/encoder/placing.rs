//! Giving a write its place among those of its credential and key, at a server or at a front.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use hyper::HeaderMap;

use super::agent::is_ffmpeg;
use super::arrivals::{Arrival, Arrivals, Turn};
use super::backlog::{CROSSED, Written};
use super::door::Port;
use super::merge::{Claim, UNORDERED, Verdict};
use super::opening::{Entry, SUPERSEDED};
use crate::auth::token;

/// Why a write cannot be given a place.
#[derive(Clone)]
pub struct Crossed(pub &'static str);

/// Marks a write that counts as the later of two only by its time of receipt. If a request turns out to be
/// pipelined behind it, the time may be that one's, and the write must not take effect.
#[derive(Clone, Copy)]
pub struct MustBeLast;

impl MustBeLast {
    /// Why it is then refused.
    pub const REFUSAL: &str = UNORDERED;
}

/// A write that has its turn. It must be entered where later ones find it before its task next waits.
pub struct Placed {
    /// When it counts as having arrived.
    pub turn: Turn,
    /// The condition of that turn, if it has one.
    pub must_be_last: Option<MustBeLast>,
    /// A later write of its key has gone ahead. That is right only if its client is still waiting.
    pub is_overtaken: bool,
    /// For how long it had lain in the kernel, if that is known.
    pub age: Option<Duration>,
    all: Arc<Arrivals>,
    port: Arc<Port>,
    name: u64,
    written: Written,
    sent_after: Option<u64>,
    opened: Option<Entry>,
    refusal: Option<Crossed>,
}

struct OpenClaim<'a> {
    all: &'a Arrivals,
    name: u64,
    claim: Claim,
    number: Option<u64>,
}

impl Drop for OpenClaim<'_> {
    fn drop(&mut self) {
        self.all.with_claims(|claims| claims.close(self.name, &self.claim, self.number));
        self.all.announce();
    }
}

impl Arrival {
    /// Places a write whose head has just been read. If it is pipelined, it was sent after a number. It may say
    /// that it is its connection's last.
    pub async fn place(
        &self,
        (sender, path): (&[u8; 32], &str),
        (headers, is_last): (&HeaderMap, bool),
        mut turn: Turn,
        sent_after: Option<u64>,
    ) -> Placed {
        let (all, claim) = (self.all().clone(), self.claim(turn, sent_after.is_some()));
        let name = all.crossings.name(sender, path);
        let mut written = Written {
            connection: claim.connection,
            is_new: claim.round.is_some(),
            before: turn.before,
            settled: turn.before,
            jumped_at: None,
            came_after: None,
        };
        let mut is_overtaken = false;
        let (mut refusal, mut must_be_last, mut opened) = (None, None, None);
        // ffmpeg opens a connection for each write.
        if sent_after.is_none() && is_ffmpeg(headers) && is_last {
            all.crossings.note(name, written);
            // Anybody can name a key's id, so a signed write supersedes only those from its own address.
            let (peer, opening) = self.opening();
            let peer = peer.filter(|_| token::presented(headers).is_none());
            let name = all.crossings.name((sender, peer), path);
            opened = claim.receipt.is_first.then(|| all.openings.enter(name, turn.number, opening));
        } else if sent_after.is_none() && !all.with_claims(|claims| claims.open(name, claim)) {
            refusal = Some(Crossed(UNORDERED));
        } else if sent_after.is_none() {
            let mut open = OpenClaim { all: &all, name, claim, number: None };
            let is_queue_empty = self.port.rounds.ended().await;
            written.settled = all.last() + 1;
            self.note_claimed();
            all.polled_before(written.settled).await;
            let judged = poll_fn(|cx| {
                match all
                    .with_claims(|it| it.judge(name, claim.connection, written.settled, cx.waker()))
                {
                    Verdict::Wait => Poll::Pending,
                    verdict => Poll::Ready(verdict),
                }
            });
            let verdict = judged.await;
            self.look_again();
            is_overtaken = all.crossings.has_overtaken(name, &claim);
            let is_given_up = is_overtaken && claim.receipt.may_be_late;
            match verdict {
                Verdict::Go { passed, rests_on_time }
                    if !is_given_up && !all.crossings.has_jumped(name, &claim) =>
                {
                    must_be_last = rests_on_time.then_some(MustBeLast);
                    if passed > turn.number {
                        let number = all.next();
                        turn = Turn { number, before: number };
                    }
                    open.number = Some(turn.number);
                    written.jumped_at = claim.receipt.at.filter(|_| !is_queue_empty);
                    written.came_after = claim.receipt.at.filter(|_| !claim.receipt.may_be_late);
                    all.crossings.note(name, written);
                }
                _ => refusal = Some(Crossed(UNORDERED)),
            }
        }
        let port = self.port.clone();
        let age = claim.receipt.at.and_then(|at| at.elapsed().ok());
        Placed {
            age,
            turn,
            must_be_last,
            is_overtaken,
            all,
            port,
            name,
            written,
            sent_after,
            opened,
            refusal,
        }
    }
}

impl Placed {
    /// Says why the write is refused, if it is.
    pub async fn refusal(self) -> Option<Crossed> {
        let Placed { turn, all, port, name, mut written, sent_after, opened, refusal, .. } = self;
        if let Some(opened) = opened {
            all.read_before(turn.number).await;
            return (!opened.judge()).then_some(Crossed(SUPERSEDED));
        }
        let Some(sent_after) = sent_after else { return refusal };
        port.rounds.ended().await;
        written.settled = all.last() + 1;
        all.read_before(written.settled).await;
        (!all.crossings.admit(name, written, sent_after)).then_some(Crossed(CROSSED))
    }
}
