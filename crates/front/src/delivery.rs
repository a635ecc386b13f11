//! Getting one request answered, by as many attempts as are safe.
//!
//! [Steering](shardwright_steering) chooses each attempt's server, hedges one that is merely late, and says
//! whose answer counts. What is here deals with servers that fail.
//!
//! An attempt is not given up because its server seems to have failed: that may be an election, which
//! all servers are waiting for. Another attempt is made beside it, at a healthy server.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use http::StatusCode;
use http::request::Parts;
use shardwright_api::{Referral, Refusal};
use shardwright_client::{Error, Ticket};
use shardwright_s3::proxying::is_playlist;
use shardwright_steering::{Errand, Outcome, Trip, Verdict};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::attempt::{Attempt, Body, End, Message, Repeat, own_report};
use crate::jobs::{errand_of, is_refusal, is_slow_down, lacks_room, outcome_of};
use crate::presence::{Signer, departed_signer};
use crate::reply::Reply;
use crate::servers::{Health, Server, Servers};
use crate::tape::Tape;
use crate::{credentials, http1};

/// How often a request that has no answer looks at its servers' health.
pub const TICK: Duration = Duration::from_millis(100);
/// A write that has made no progress for this long at a healthy server is sent to another too.
const SLOW_WRITE: Duration = Duration::from_secs(1);
/// On a narrow link its bytes may only be queued in the kernel, and copies would swamp that link. So the
/// time doubles whenever a copy was in vain, up to so many times, and is reset by a write that is prompt.
const MOST_DOUBLINGS: u32 = 4;
/// That is done for only a few writes at a time, or it would double the load of a busy cluster.
static SLOW_WRITE_COPIES: Semaphore = Semaphore::const_new(4);
/// An attempt at a write is given up once it has made no progress for this long.
const STUCK_WRITE: Duration = Duration::from_secs(30);
/// Any attempt is given up once its server has been silent for this long.
const SILENT_SERVER: Duration = Duration::from_secs(10);
/// A read that has lost to another attempt is heard out for this long at most.
const HEARING: Duration = Duration::from_millis(500);
const MAX_PARALLEL: usize = 3;
/// There is a pause after every so many failed attempts.
const ROUND: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// No further attempt begins once a request that is not spooled has been failing for this long.
const PASSING_TIMEOUT: Duration = Duration::from_secs(5);

/// S3 clients send this. They repeat a write themselves, so one that is kept here too long comes twice.
const S3_CLIENT: &str = "x-amz-content-sha256";
/// Such a write waits this long for the budget, and then its client is told to slow down.
const S3_CLIENT_WAIT: Duration = Duration::from_millis(500);

pub struct Delivery<'a> {
    servers: &'a Servers,
    head: &'a Parts,
    tape: &'a Tape,
    repeat: Repeat,
    errand: Errand,
    attempts: Vec<Attempt>,
    /// The servers that have failed, and are not tried again until all have.
    failed: Vec<Arc<Server>>,
    /// Whether the errand has yet to hear that the write is whole, and has its turn.
    awaits_tape: bool,
    /// Its leave to be sent again after a `SlowDown`.
    ticket: Option<Ticket>,
    /// One copy's refusal, which stands once the others have been called off.
    refusal: Option<Reply>,
}

impl<'a> Delivery<'a> {
    pub fn new(servers: &'a Servers, head: &'a Parts, tape: &'a Tape, repeat: Repeat) -> Self {
        Delivery {
            servers,
            head,
            tape,
            repeat,
            errand: errand_of(&servers.steering, head, repeat),
            attempts: Vec::new(),
            failed: Vec::new(),
            awaits_tape: repeat == Repeat::UntilJudged,
            ticket: None,
            refusal: None,
        }
    }

    /// Whether the request may have taken effect by another attempt than the one that was answered.
    pub fn is_in_doubt(&self) -> bool {
        self.errand.has_lost_copy() || !self.attempts.is_empty() && self.tape.can_end()
    }

    pub async fn run(&mut self) -> Reply<Body> {
        let tape = self.tape;
        let reply = tokio::select! {
            biased;
            reply = tape.cut() => reply.map(Body::Whole),
            reply = self.try_servers() => reply,
        };
        if self.errand.hears_losers_out() {
            for loser in self.attempts.drain(..) {
                tokio::spawn(async { drop(timeout(HEARING, loser.end).await) });
            }
        }
        reply
    }

    async fn try_servers(&mut self) -> Reply<Body> {
        let began = Instant::now();
        let mut backoff = FIRST_BACKOFF;
        let (mut failures, mut refusals) = (0, 0);
        let mut first_failed_at = None;
        loop {
            let (server, trip, called_off, end) = self.next_end().await;
            let (failure, outcome) = match end {
                End::Answered(Reply { status, headers, body: Body::Whole(body) }) => {
                    let reply = Reply { status, headers, body };
                    if is_slow_down(&reply) {
                        self.servers.note_slow_down();
                    }
                    refusals += 1;
                    let outcome = match self.repeat {
                        Repeat::IfUnsent => Outcome::Final,
                        repeat => outcome_of(&reply, repeat),
                    };
                    (reply, outcome)
                }
                End::Answered(reply) => {
                    self.judge(&trip, Outcome::Final);
                    return reply;
                }
                End::Referred(referral @ Referral::NotPrompt) if self.errand.must_be_prompt() => {
                    (Reply::not_prompt(own_report()), Outcome::Referred(referral))
                }
                End::Referred(referral) => {
                    (Reply::unavailable("no server has taken it"), Outcome::Referred(referral))
                }
                End::Failed(error) => {
                    tracing::debug!(%error, "an attempt has failed");
                    let outcome = if error.may_have_happened() {
                        Outcome::Unknown
                    } else {
                        Outcome::Declined
                    };
                    (Reply::unavailable("no server has answered"), outcome)
                }
            };
            match self.judge(&trip, outcome) {
                Verdict::Stands if called_off => return self.after_call_off(failure),
                Verdict::Stands => return failure.map(Body::Whole),
                // If the id is too old, the log refuses every copy.
                Verdict::InDoubt if is_refusal(&failure, Refusal::TooLate) => {
                    return self.give_up(failure);
                }
                Verdict::InDoubt if lacks_room(&failure) => {}
                Verdict::InDoubt if called_off || !self.can_call_off() => {
                    return self.give_up(failure);
                }
                Verdict::InDoubt => {
                    self.refusal = Some(failure);
                    continue;
                }
                // A busy server would have stored it just now, even if its client has left.
                Verdict::Follow if outcome == Outcome::Referred(Referral::Busy) => continue,
                Verdict::Follow if !self.is_forsaken() => continue,
                Verdict::Wait if matches!(outcome, Outcome::Referred(_)) => continue,
                _ => {}
            }
            server.watch();
            self.failed.push(server);
            failures += 1;
            let has_time =
                first_failed_at.get_or_insert_with(Instant::now).elapsed() < PASSING_TIMEOUT;
            let may_go_on = match self.repeat {
                Repeat::UntilJudged => true,
                Repeat::Freely => refusals < ROUND && (has_time || failures < ROUND),
                Repeat::IfUnsent => has_time && outcome != Outcome::Unknown,
            };
            if !may_go_on || self.attempts.is_empty() && !self.can_begin() {
                return self.give_up(failure);
            }
            if !self.attempts.is_empty() {
                continue;
            }
            if failures % ROUND == 0 {
                sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                backoff = MAX_BACKOFF.min(backoff * 2);
            }
            if self.is_forsaken()
                || is_slow_down(&failure) && !self.await_ticket(began).await
                || self.is_forsaken()
            {
                return self.give_up(failure);
            }
        }
    }

    /// An attempt that has ended before the request could has had no effect, and never will.
    fn judge(&mut self, trip: &Trip, outcome: Outcome) -> Verdict {
        if outcome == Outcome::Refused && !self.tape.can_end() {
            self.abandon(|_| true);
        }
        let is_harmless = outcome == Outcome::Unknown && !self.tape.can_end();
        self.errand.judge(trip, if is_harmless { Outcome::Declined } else { outcome })
    }

    fn abandon(&mut self, is_useless: impl Fn(&Attempt) -> bool) {
        // Their players must be gone before it is seen whether they could have played to the end.
        let useless = self.attempts.extract_if(.., |it| is_useless(it));
        for trip in Vec::from_iter(useless.map(|attempt| attempt.trip)) {
            self.errand.abandon(&trip, self.tape.can_end());
        }
    }

    /// The answer to a request that has failed. A refusal would say that nothing was written.
    fn give_up(&self, failure: Reply) -> Reply<Body> {
        let says_nothing =
            failure.status == StatusCode::SERVICE_UNAVAILABLE && !is_slow_down(&failure);
        let why = "one attempt was refused, and another may have taken effect";
        match self.repeat == Repeat::UntilJudged && self.is_in_doubt() && !says_nothing {
            true => Reply::unavailable(why).map(Body::Whole),
            false => failure.map(Body::Whole),
        }
    }

    /// The answer to a write that a call-off has settled.
    fn after_call_off(&mut self, answer: Reply) -> Reply<Body> {
        let awaits_etag = self.head.extensions.get().is_some_and(|it: &Signer| !it.has_left());
        let reply = match answer.status.is_success() {
            true if awaits_etag => Reply::unavailable("it was stored, but its answer was lost"),
            true => answer,
            false => self.refusal.take().unwrap_or(answer),
        };
        reply.map(Body::Whole)
    }

    /// A client that has given the write its id may be repeating it under that, and settles it itself.
    fn can_call_off(&self) -> bool {
        let needs_body =
            http1::has_body(&self.head.headers) && !credentials::can_be_proven(self.head);
        self.repeat == Repeat::UntilJudged
            && !self.head.extensions.get().is_some_and(|it: &Signer| it.has_own_id)
            && (self.tape.has_start() || !needs_body)
    }

    /// Whether a copy may yet take effect, though no other is to be sent. The key's next write needs it settled.
    fn must_call_off(&self) -> bool {
        self.is_in_doubt()
            && self.can_call_off()
            && (self.refusal.is_some()
                || !self.tape.has_start()
                || departed_signer(self.head).is_some())
    }

    fn can_begin(&self) -> bool {
        self.tape.has_start() || self.errand.has_lost_copy() && self.must_call_off()
    }

    /// Whether it is a signed write that has had no effect, and is not to be sent now that its client has left.
    fn is_forsaken(&self) -> bool {
        !self.is_in_doubt() && departed_signer(self.head).is_some()
    }

    /// Returns whether a refused request may be sent again. An encoder's write waits for that as long as it takes.
    async fn await_ticket(&mut self, began: Instant) -> bool {
        let time_left = match self.repeat {
            Repeat::UntilJudged
                if self.head.headers.contains_key(S3_CLIENT) && !self.is_in_doubt() =>
            {
                S3_CLIENT_WAIT
            }
            Repeat::UntilJudged => Duration::MAX,
            _ => PASSING_TIMEOUT.saturating_sub(began.elapsed()),
        };
        self.ticket = timeout(time_left, Box::pin(self.servers.budget.ticket())).await.ok();
        self.ticket.is_some()
    }

    /// Waits until an attempt ends, and begins others as they are needed. It also says whether that was a call-off.
    async fn next_end(&mut self) -> (Arc<Server>, Trip, bool, End) {
        if self.attempts.is_empty() && !self.begin(Health::Unready, None) {
            self.failed.retain(|server| server.health() == Health::Silent);
            if !self.begin(Health::Silent, None) {
                self.failed.clear();
                self.begin(Health::Silent, None);
            }
        }
        let mut tick_at = Instant::now() + TICK;
        let (at, end) = loop {
            let now = self.servers.steering.now();
            let hedge_at = self.errand.hedge_at().map(|at| Instant::now() + at.saturating_sub(now));
            let first = poll_fn(|cx| {
                let mut polls = self.attempts.iter_mut().map(|it| it.end.poll_unpin(cx));
                let numbered = (&mut polls).enumerate().map(|(at, poll)| poll.map(|it| (at, it)));
                { numbered }.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            let whole =
                async { if self.awaits_tape { self.tape.ready().await } else { pending().await } };
            tokio::select! {
                biased;
                ended = first => break ended,
                bytes = whole => {
                    self.awaits_tape = false;
                    self.errand.note_whole(bytes);
                    continue;
                }
                () = sleep_until(hedge_at.map_or(tick_at, |at| at.min(tick_at))) => {}
            }
            self.hedge();
            if Instant::now() < tick_at {
                continue;
            }
            if let Some(stuck) = self.attempts.iter().position(|it| self.is_hopeless(it)) {
                break (stuck, End::Failed(Error::Unknown("it has made no progress".into())));
            }
            self.attempts.iter().for_each(|attempt| attempt.server.watch());
            self.make_room();
            if self.attempts.is_empty() {
                return Box::pin(self.next_end()).await;
            }
            self.stand_in();
            tick_at = Instant::now() + TICK;
        };
        if matches!(&end, End::Answered(reply) if reply.status.is_success()) {
            self.learn_from(at);
            // A front's backlog must all be stored, so it drains as fast as the servers take it.
            self.ticket.take().into_iter().for_each(|ticket| ticket.give_back(true));
        }
        let Attempt { server, trip, calls_off, .. } = self.attempts.remove(at);
        (server, trip, calls_off, end)
    }

    /// Notes whether copies are of use, given the attempt that has succeeded.
    fn learn_from(&self, at: usize) {
        let mut doublings = self.servers.vain_copies.lock();
        if self.attempts[at + 1..].iter().any(|later| later.copy.is_some()) {
            *doublings = MOST_DOUBLINGS.min(*doublings + 1);
        } else if self.repeat == Repeat::UntilJudged
            && http1::has_body(&self.head.headers)
            && !is_playlist(self.head.uri.path())
            && self.stalled_for(&self.attempts[at]) < SLOW_WRITE / 4
        {
            *doublings = 0;
        }
    }

    /// Goes on with only one attempt, if the spool cannot keep the body and a sound server is taking it.
    fn make_room(&mut self) {
        // One that began before its server recovered may be about to fail, so it is begun anew.
        let may_be_doomed = |it: &Attempt| !it.server.had_recovered_by(it.began);
        if self.tape.lacks_room() {
            self.abandon(|it| it.server.is_sound() && may_be_doomed(it));
        }
        let is_taking = |attempt: &Attempt| {
            attempt.server.is_sound()
                && !may_be_doomed(attempt)
                && (self.tape.is_proven() || !credentials::can_be_proven(self.head))
        };
        if let Some(at) = self.attempts.iter().position(is_taking)
            && self.tape.leave_to(&self.attempts[at].player)
        {
            let kept = self.attempts[at].server.clone();
            self.abandon(|it| !Arc::ptr_eq(&it.server, &kept));
        }
    }

    /// For how long a whole write has been waiting for this attempt, with no byte moving.
    fn stalled_for(&self, attempt: &Attempt) -> Duration {
        match self.repeat == Repeat::UntilJudged && self.tape.can_end() {
            true => attempt.began.max(self.tape.moved_at()).elapsed(),
            false => Duration::ZERO,
        }
    }

    fn is_hopeless(&self, attempt: &Attempt) -> bool {
        // Its bytes may not have left yet, and must not once its client has.
        let is_unwanted = !attempt.calls_off
            && attempt.server.is_late()
            && departed_signer(self.head).is_some_and(|it| !it.has_own_id);
        is_unwanted
            || self.stalled_for(attempt) >= STUCK_WRITE
            || attempt.began.elapsed() >= SILENT_SERVER
                && attempt.server.is_silent_for(SILENT_SERVER)
    }

    /// Begins a second attempt beside one that is late, if steering and the budget say so.
    fn hedge(&mut self) {
        if departed_signer(self.head).is_some() || !self.tape.has_start() || self.refusal.is_some()
        {
            self.errand.stop_hedging();
        }
        let Delivery { servers, errand, failed, .. } = self;
        if errand.hedge_at().is_some_and(|at| at <= servers.steering.now()) {
            let is_untried = |it: &Arc<Server>| !failed.iter().any(|other| Arc::ptr_eq(other, it));
            let mut was_offered = false;
            let chosen = servers.choose(Health::Good, is_untried, |offers| {
                was_offered = true;
                errand.hedge(offers, || servers.budget.try_hedge())
            });
            match chosen {
                Some((server, trip)) => self.send(server, trip, None),
                None if !was_offered => self.errand.stop_hedging(),
                None => {}
            }
        }
    }

    /// Begins another attempt beside those under way, if their servers seem to have failed.
    fn stand_in(&mut self) {
        if self.repeat == Repeat::IfUnsent || !self.can_begin() || self.is_forsaken() {
            return;
        }
        let are_unhealthy = self.attempts.iter().all(|it| it.server.health() != Health::Good);
        let slow = SLOW_WRITE * (1 << *self.servers.vain_copies.lock());
        let are_slow = self.attempts.iter().all(|it| self.stalled_for(it) >= slow);
        // Many servers may freeze together, so attempts at silent ones do not count.
        let live = self.attempts.iter().filter(|it| !it.server.is_silent_for(TICK)).count();
        let copy = (are_slow && !are_unhealthy).then(|| SLOW_WRITE_COPIES.try_acquire().ok());
        let copy = copy.flatten();
        // In an election the live servers may seem silent too. A second attempt is then ready at one of
        // them when the election ends, even if the first is at the frozen leader.
        let is_alone =
            matches!(&self.attempts[..], [only] if only.server.health() == Health::Silent);
        let worst = if is_alone { Health::Silent } else { Health::Good };
        if live < MAX_PARALLEL && (are_unhealthy || copy.is_some()) && !self.begin(worst, copy) {
            // One that failed in an election may be the only one to have recovered.
            self.failed.clear();
        }
    }

    /// Begins an attempt, unless no server is left that is healthy enough.
    fn begin(&mut self, worst: Health, copy: Option<SemaphorePermit<'static>>) -> bool {
        let is_untried = |server: &Arc<Server>| {
            let busy = self.attempts.iter().map(|attempt| &attempt.server);
            !busy.chain(&self.failed).any(|tried| Arc::ptr_eq(tried, server))
        };
        let chosen = self.servers.choose(worst, is_untried, |offers| self.errand.begin(offers));
        chosen.map(|(server, trip)| self.send(server, trip, copy)).is_some()
    }

    fn send(&mut self, server: Arc<Server>, trip: Trip, copy: Option<SemaphorePermit<'static>>) {
        let calls_off = self.must_call_off();
        let Delivery { servers, head, tape, repeat, .. } = *self;
        let asks_first = servers.budget.asks_first();
        let message = Message { head, tape, repeat, calls_off, asks_first };
        self.attempts.push(Attempt { copy, ..Attempt::begin(message, server, trip) });
    }
}
