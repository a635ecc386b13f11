//! Getting one request answered, by as many attempts as are safe.
//!
//! An attempt is not given up because its server seems to have failed: that may be an election, which
//! all servers are waiting for. Another attempt is made beside it, at a healthy server, and the first
//! answer counts.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use http::header::EXPECT;
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use shardwright_api::Refusal;
use shardwright_client::{Error, Forwarded, Routed, Ticket};
use shardwright_s3::proxying::is_playlist;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};

use crate::reply::Reply;
use crate::servers::{Health, Server, Servers};
use crate::tape::{Player, Tape};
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
/// A body is sent after this long, even if its server has not asked for it.
const CONTINUE_WAIT: Duration = Duration::from_secs(1);
const MAX_PARALLEL: usize = 3;
/// There is a pause after every so many failed attempts.
const ROUND: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// No further attempt begins once a request that is not spooled is this old.
const PASSING_TIMEOUT: Duration = Duration::from_secs(5);

pub type Pieces = BoxStream<'static, std::io::Result<Bytes>>;

/// When a request may be sent again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Repeat {
    /// It is a write with an id, and is sent until a server has judged it.
    UntilJudged,
    /// It is a read.
    Freely,
    /// It might take effect twice.
    IfUnsent,
}

/// The body of a server's answer.
pub enum Body {
    Whole(Bytes),
    Arriving(Box<Source>),
}

pub struct Source {
    pub answer: Forwarded,
    pub server: Arc<Server>,
    _routed: Routed,
    _player: Player,
}

pub struct Delivery<'a> {
    servers: &'a Servers,
    head: &'a Parts,
    tape: &'a Tape,
    repeat: Repeat,
    attempts: Vec<Attempt>,
    /// The servers that have failed, and are not tried again until all have.
    failed: Vec<Arc<Server>>,
    /// Whether an attempt that has ended may have taken effect.
    has_lost_track: bool,
    /// Its leave to be sent again after a `SlowDown`.
    ticket: Option<Ticket>,
}

struct Attempt {
    server: Arc<Server>,
    began: Instant,
    player: Player,
    outcome: BoxFuture<'static, Result<Reply<Body>, Error>>,
    copy: Option<SemaphorePermit<'static>>,
}

impl<'a> Delivery<'a> {
    pub fn new(servers: &'a Servers, head: &'a Parts, tape: &'a Tape, repeat: Repeat) -> Self {
        let (attempts, failed) = (Vec::new(), Vec::new());
        Delivery {
            servers,
            head,
            tape,
            repeat,
            attempts,
            failed,
            has_lost_track: false,
            ticket: None,
        }
    }

    /// Whether the request may have taken effect by another attempt than the one that was answered.
    fn is_in_doubt(&self) -> bool {
        self.has_lost_track || !self.attempts.is_empty() && self.tape.can_end()
    }

    /// Gives up the attempts that are left, and says whether the request is in doubt after that.
    pub fn finish(self) -> bool {
        let had_attempts = !self.attempts.is_empty();
        drop(self.attempts);
        self.has_lost_track || had_attempts && self.tape.can_end()
    }

    /// Whether another attempt may yet take effect, although this one was refused.
    fn may_be_overruled(&self, reply: &Reply) -> bool {
        self.repeat == Repeat::UntilJudged
            && self.is_in_doubt()
            && !reply.is_settled()
            && (reply.status == StatusCode::INSUFFICIENT_STORAGE
                || reply.field("Code") == "QuotaExceeded")
    }

    pub async fn run(&mut self) -> Reply<Body> {
        let tape = self.tape;
        tokio::select! {
            biased;
            () = tape.cut() => Reply::cut_short().map(Body::Whole),
            reply = self.try_servers() => reply,
        }
    }

    async fn try_servers(&mut self) -> Reply<Body> {
        let began = Instant::now();
        let mut backoff = FIRST_BACKOFF;
        let mut refusals = 0;
        for failures in 1.. {
            let (failure, may_have_happened) = match self.next_outcome().await {
                Ok(Reply { status, headers, body: Body::Whole(body) }) => {
                    let reply = Reply { status, headers, body };
                    if is_slow_down(&reply) {
                        self.servers.budget.note_strain();
                    }
                    let is_final = !is_transient(&reply) && !self.may_be_overruled(&reply);
                    if is_final || self.repeat == Repeat::IfUnsent {
                        return reply.map(Body::Whole);
                    }
                    refusals += 1;
                    let is_doubtful = status.is_server_error() && !is_slow_down(&reply);
                    (reply, is_doubtful)
                }
                Ok(reply) => return reply,
                Err(error) => {
                    tracing::debug!(%error, "an attempt has failed");
                    (Reply::unavailable("no server has answered"), error.may_have_happened())
                }
            };
            self.failed.last().inspect(|server| server.watch());
            self.has_lost_track |= may_have_happened && self.tape.can_end();
            let has_time = began.elapsed() < PASSING_TIMEOUT;
            let may_go_on = match self.repeat {
                Repeat::UntilJudged => true,
                Repeat::Freely => refusals < ROUND && (has_time || failures < ROUND),
                Repeat::IfUnsent => has_time && !may_have_happened,
            };
            if !may_go_on || self.attempts.is_empty() && !self.tape.has_start() {
                return failure.map(Body::Whole);
            }
            if failures % ROUND == 0 && self.attempts.is_empty() {
                sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                backoff = MAX_BACKOFF.min(backoff * 2);
            }
            if is_slow_down(&failure) && self.attempts.is_empty() && !self.await_ticket(began).await
            {
                return failure.map(Body::Whole);
            }
        }
        unreachable!("the attempts are too slow to be counted to the end")
    }

    /// Returns whether a refused request may be sent again. A write waits for that as long as it takes.
    async fn await_ticket(&mut self, began: Instant) -> bool {
        let time_left = match self.repeat {
            Repeat::UntilJudged => Duration::MAX,
            _ => PASSING_TIMEOUT.saturating_sub(began.elapsed()),
        };
        self.ticket = timeout(time_left, Box::pin(self.servers.budget.ticket())).await.ok();
        self.ticket.is_some()
    }

    /// Waits until an attempt ends, and begins others as they are needed.
    async fn next_outcome(&mut self) -> Result<Reply<Body>, Error> {
        loop {
            if self.attempts.is_empty() && !self.begin(Health::Unready, None) {
                self.failed.retain(|server| server.health() == Health::Silent);
                if !self.begin(Health::Silent, None) {
                    self.failed.clear();
                    self.begin(Health::Silent, None);
                }
            }
            let first = poll_fn(|cx| {
                let mut polls = self.attempts.iter_mut().map(|it| it.outcome.poll_unpin(cx));
                let numbered = (&mut polls).enumerate().map(|(at, poll)| poll.map(|it| (at, it)));
                { numbered }.find(Poll::is_ready).unwrap_or(Poll::Pending)
            });
            let ended = timeout(TICK, first).await.ok().or_else(|| {
                let stuck = self.attempts.iter().position(|it| self.is_hopeless(it))?;
                Some((stuck, Err(Error::Unknown("it has made no progress".into()))))
            });
            if let Some((at, outcome)) = ended {
                if outcome.as_ref().is_ok_and(|reply| reply.status.is_success()) {
                    self.learn_from(at);
                    // A front's backlog must all be stored, so it drains as fast as the servers take it.
                    self.ticket.take().into_iter().for_each(|ticket| ticket.give_back(true));
                }
                self.failed.push(self.attempts.remove(at).server);
                return outcome;
            }
            self.attempts.iter().for_each(|attempt| attempt.server.watch());
            self.make_room();
            self.hedge();
        }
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
            self.attempts.retain(|it| !(it.server.is_sound() && may_be_doomed(it)));
            self.has_lost_track |= self.tape.can_end();
        }
        let is_taking = |attempt: &Attempt| {
            attempt.server.is_sound()
                && !may_be_doomed(attempt)
                && (self.tape.is_proven() || !credentials::can_be_proven(self.head))
        };
        if let Some(at) = self.attempts.iter().position(is_taking)
            && self.tape.leave_to(&self.attempts[at].player)
        {
            self.attempts = vec![self.attempts.swap_remove(at)];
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
        self.stalled_for(attempt) >= STUCK_WRITE
            || attempt.began.elapsed() >= SILENT_SERVER
                && attempt.server.is_silent_for(SILENT_SERVER)
    }

    /// Begins another attempt beside those under way, if they are unlikely to end soon.
    fn hedge(&mut self) {
        if self.repeat == Repeat::IfUnsent || !self.tape.has_start() {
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
        let chosen = self.servers.choose(self.head.uri.path(), worst, is_untried);
        let Some((server, routed)) = chosen else { return false };
        let player = Player::default();
        let (request, _player) = (self.request(&player), player.clone());
        let repeat = self.repeat;
        let asked = server.clone();
        let outcome = Box::pin(async move {
            if repeat == Repeat::IfUnsent && !asked.is_alive().await {
                return Err(Error::NotSent(format!("{} is silent", asked.endpoint.address())));
            }
            let mut answer = asked.endpoint.forward(request).await?;
            asked.note_answer();
            let (status, headers) = (answer.status(), answer.take_headers());
            let body = match repeat == Repeat::UntilJudged || status.is_server_error() {
                true => Body::Whole(answer.bytes().await?),
                false => Body::Arriving(Box::new(Source {
                    answer,
                    server: asked,
                    _routed: routed,
                    _player,
                })),
            };
            Ok(Reply { status, headers, body })
        });
        self.attempts.push(Attempt { server, began: Instant::now(), player, outcome, copy });
        true
    }

    /// An unproven write asks before it sends its body. The server's `100 Continue` then shows that it
    /// accepts the credential, and a refusal does not wait for the body's end.
    fn request(&self, player: &Player) -> http::Request<Option<Pieces>> {
        let mut request = http::Request::from_parts(self.head.clone(), None);
        if !http1::has_body(&self.head.headers) {
            return request;
        }
        let (tape, body) = (self.tape.clone(), self.tape.play(player));
        let asks = self.repeat == Repeat::UntilJudged
            && !tape.is_proven()
            && !tape.can_end()
            && credentials::can_be_proven(self.head);
        if asks {
            let tape = tape.clone();
            request.headers_mut().entry(EXPECT).or_insert(HeaderValue::from_static("100-continue"));
            hyper::ext::on_informational(&mut request, move |interim| {
                if interim.status() == StatusCode::CONTINUE {
                    tape.prove();
                }
            });
        } else if self.servers.budget.is_strained() {
            // The endpoint then asks by itself, and holds the body back.
            request.headers_mut().remove(EXPECT);
        }
        let invited = async move {
            if asks {
                let _ = timeout(CONTINUE_WAIT, tape.proven_or_ready()).await;
            }
            body
        };
        request.map(|_| Some(invited.flatten_stream().boxed()))
    }
}

/// Whether a 503 stands for this refusal.
pub fn is_refusal(reply: &Reply, refusal: Refusal) -> bool {
    reply.field("Message") == refusal.to_string()
}

fn is_slow_down(reply: &Reply) -> bool {
    reply.status.is_server_error() && reply.field("Code") == "SlowDown"
}

/// Whether the same request could get another answer later, or from another server.
fn is_transient(reply: &Reply) -> bool {
    match reply.status {
        StatusCode::BAD_REQUEST => reply.field("Code") == "RequestTimeout",
        StatusCode::NOT_IMPLEMENTED | StatusCode::INSUFFICIENT_STORAGE => false,
        status => {
            status.is_server_error()
                && reply.field("Code") != "PlaylistStalled"
                && !is_refusal(reply, Refusal::TooLate)
                && !is_refusal(reply, Refusal::InDoubt)
        }
    }
}
