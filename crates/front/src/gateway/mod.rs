//! What becomes of one request: it is answered here, spooled, or passed on.

mod placed;

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{self, BoxFuture};
use http::header::WWW_AUTHENTICATE;
use http::request::Parts;
use http::{HeaderMap, HeaderValue, StatusCode};
use parking_lot::Mutex;
use serde_json::json;
use shardwright_s3::proxying::{self, Challenges, ObjectWrite, Scope, Steward, Turn, is_playlist};
use tokio::time::{Instant, sleep, timeout};

use crate::attempt::Body;
use crate::credentials;
use crate::delivery::Delivery;
use crate::download;
use crate::facts::Repeat;
use crate::metrics::Metrics;
use crate::order::{CameAt, Order, Predecessors, SILENCE_PERIOD};
use crate::reply::{Pieces, Reply};
use crate::servers::Servers;
use crate::spool::Spool;
use crate::tape::Recorder;
use crate::writer::Writer;

/// The most failed writes that are logged in a second. Anybody can send one.
const WARNINGS_PER_S: u32 = 20;
const FINISH_NOTICE_PERIOD: Duration = Duration::from_secs(5);
/// A client may send nothing for so many periods in a row. An encoder does so for the length of a
/// segment, both between requests and within one.
const SILENT_PERIODS: u32 = 12;
/// What a spooled write costs beside its head and its body.
pub const WRITE_BYTES: usize = 4 << 10;

/// An answer that is being fetched.
pub type Awaited = BoxFuture<'static, Reply<Pieces>>;

/// What all connections share.
pub struct Gateway {
    domains: Vec<String>,
    pub order: Arc<Order>,
    pub challenges: Challenges,
    /// Whether it has been told to stop. Its port closes a little later.
    pub is_leaving: AtomicBool,
    pub stopped_at: OnceLock<Instant>,
    servers: Arc<Servers>,
    pub spool: Arc<Spool>,
    writer: Writer,
    metrics: Metrics,
    /// When the present second began, and its warnings.
    warnings: Mutex<(Instant, u32)>,
}

pub fn ready(reply: Reply) -> Awaited {
    future::ready(reply.map(download::whole)).boxed()
}

/// Asks for a token.
pub fn challenge() -> Reply {
    let why = "the request must have a token";
    let mut reply = Reply::error(StatusCode::UNAUTHORIZED, "AccessDenied", why);
    reply.headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static(proxying::CHALLENGE));
    reply
}

pub fn invalid(why: &str) -> Reply {
    Reply::error(StatusCode::BAD_REQUEST, "InvalidRequest", why)
}

impl Steward for Gateway {
    fn note_dropped_write(&self, path: &str) {
        self.count(path, &Reply::unavailable("it has waited too long for a busy front"));
    }
}

impl Gateway {
    pub fn new(
        name: String,
        domains: Vec<String>,
        servers: Arc<Servers>,
        spool_bytes: usize,
    ) -> Self {
        Gateway {
            domains,
            order: Arc::default(),
            challenges: Challenges::default(),
            is_leaving: AtomicBool::new(false),
            stopped_at: OnceLock::new(),
            writer: Writer::new(name),
            servers,
            spool: Spool::new(spool_bytes),
            metrics: Metrics::new(),
            warnings: Mutex::new((Instant::now(), 0)),
        }
    }

    /// The write that a request is, if it is to be spooled.
    pub fn write_in(&self, head: &Parts) -> Option<ObjectWrite> {
        ObjectWrite::of(head, &self.domains)
    }

    /// What any other write may touch.
    pub fn scope_of(&self, head: &Parts) -> Option<Scope> {
        Scope::of(head, &self.domains)
    }

    /// Counts and logs a write that is refused here.
    pub fn refuse(&self, head: &Parts, reply: Reply) -> Reply {
        self.count(head.uri.path(), &reply);
        reply
    }

    /// The answer to a request that no server is asked about.
    pub fn own_answer(&self, head: &Parts) -> Option<Reply> {
        // An encoder must get its challenge even while no server answers.
        if proxying::awaits_challenge(head) {
            return Some(challenge());
        }
        match head.uri.path() {
            _ if !head.method.is_safe() || proxying::names_bucket(head, &self.domains) => None,
            "/shardwright/front" => Some(self.report()),
            "/shardwright/front/metrics" => {
                Some(self.metrics.show(&self.servers, &self.spool, self.order.count_writes()))
            }
            "/shardwright/health" if self.is_leaving.load(Ordering::Relaxed) => {
                Some(Reply::unavailable("the front is stopping"))
            }
            "/shardwright/health" if self.spool.held_back() > 0 => {
                Some(Reply::unavailable("the spool is full"))
            }
            _ => None,
        }
    }

    fn report(&self) -> Reply {
        let report = json!({
            "spool_bytes": self.spool.used_bytes(),
            "spool_limit_bytes": self.spool.limit_bytes,
            "spooled_writes": self.order.count_writes(),
            "held_back_writes": self.spool.held_back(),
            "stored_writes": self.metrics.stored_writes.get(),
            "failed_writes": self.metrics.failed_writes.get(),
        });
        let is_leaving = self.is_leaving.load(Ordering::Relaxed);
        let status = if is_leaving { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
        Reply::new(status, "application/json", format!("{report}\n"))
    }

    /// Gives a write its place, and begins it unless it has a refusal. It goes on whether or not anybody waits for its
    /// answer. It is spooled unless it has a scope, as a copy does.
    pub fn enter(
        self: &Arc<Self>,
        head: Parts,
        (write, scope): (ObjectWrite, Option<Scope>),
        turn: Turn,
        refusal: impl Future<Output = Option<Reply>> + Send + 'static,
        predecessors: &mut Predecessors,
    ) -> (Recorder, Awaited) {
        let room = scope.is_none().then(|| self.spool.room(is_playlist(&write.path)));
        let recorder = Recorder::new(room);
        let tape = recorder.tape().clone();
        head.extensions.get().inspect(|&&CameAt(at)| tape.note_came_at(at));
        let is_checkable = scope.is_none() && credentials::is_checkable(&head);
        let signer = head.extensions.get().filter(|_| !matches!(scope, Some(Scope::Key { .. })));
        let place =
            self.order.enter(write, is_checkable, signer.cloned(), &tape, turn, predecessors);
        if scope.is_none() {
            self.writer.recognise(&tape, &place);
        } else if credentials::has_token(&head) {
            place.hold_key();
        }
        (recorder, self.carry_out((head, tape, place), scope, refusal))
    }

    /// Waits for as long as a client may be silent. An encoder that is held back on one connection falls
    /// silent on its others, so the time begins anew whenever we may be the cause.
    pub async fn lose_patience(&self) {
        let mut periods = 0;
        while periods < SILENT_PERIODS {
            sleep(SILENCE_PERIOD).await;
            let is_excused =
                self.spool.is_catching_up(SILENCE_PERIOD) || !self.servers.are_serving().await;
            periods = if is_excused { 0 } else { periods + 1 };
        }
    }

    /// Reads from a client, unless that is silent for too long.
    pub async fn patiently<T>(&self, read: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        tokio::select! {
            biased;
            read = read => read,
            () = self.lose_patience() => Err(io::ErrorKind::TimedOut.into()),
        }
    }

    /// An encoder reads no answer, so this is the only trace of a write that has failed.
    fn count(&self, path: &str, reply: &Reply) {
        if reply.status.is_success() {
            self.metrics.stored_writes.inc();
        } else if !matches!(
            reply.status,
            StatusCode::PRECONDITION_FAILED | StatusCode::MISDIRECTED_REQUEST
        ) {
            self.metrics.failed_writes.inc();
            let mut warnings = self.warnings.lock();
            if warnings.0.elapsed() >= Duration::from_secs(1) {
                *warnings = (Instant::now(), 0);
            }
            warnings.1 += 1;
            if warnings.1 <= WARNINGS_PER_S {
                tracing::warn!(
                    event = "upload_failed",
                    path = proxying::without_secrets(path),
                    status = reply.status.as_u16(),
                    error = reply.field("Code"),
                    reason = reply.field("Message"),
                    "a write has failed"
                );
            }
        }
    }

    /// Passes on a request that has no place. It ends if nobody waits for its answer.
    pub fn pass(self: &Arc<Self>, head: Parts) -> (Recorder, Awaited) {
        let recorder = Recorder::new(None);
        let tape = recorder.tape().clone();
        let servers = self.servers.clone();
        let repeat = if head.method.is_safe() { Repeat::Freely } else { Repeat::IfUnsent };
        let (gateway, began) = (self.clone(), Instant::now());
        let reply = async move {
            let mut delivery = Delivery::new(&servers, (&head, &tape), repeat, None);
            let reply = tokio::select! {
                biased;
                reply = tape.cut() => reply.map(Body::Whole),
                settled = delivery.run(async {}) => settled.reply,
            };
            drop(delivery);
            gateway.metrics.count(&head.method, reply.status, began.elapsed());
            match &reply {
                Reply { status, body: Body::Whole(body), .. }
                    if status.as_u16() >= 400
                        && *status != StatusCode::UNAUTHORIZED
                        && proxying::changes_objects(&head, &gateway.domains) =>
                {
                    let failure = Reply { status: *status, headers: HeaderMap::new(), body };
                    gateway.count(head.uri.path(), &failure.map(Bytes::clone));
                }
                _ => {}
            }
            download::stream(reply, servers, head)
        };
        (recorder, reply.boxed())
    }

    /// Waits until every write has been stored or refused.
    pub async fn finish(&self) {
        while timeout(FINISH_NOTICE_PERIOD, self.order.emptied()).await.is_err() {
            let writes = self.order.count_writes();
            tracing::warn!(writes, "still waiting for the servers to take what is in the spool");
        }
    }
}
