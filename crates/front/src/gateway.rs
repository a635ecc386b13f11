//! What becomes of one request: it is answered here, spooled, or passed on.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::{self, BoxFuture};
use http::header::WWW_AUTHENTICATE;
use http::request::Parts;
use http::{HeaderValue, StatusCode};
use parking_lot::Mutex;
use serde_json::json;
use shardwright_api::Refusal;
use shardwright_s3::proxying::{self, ObjectWrite, Turn, WRITE_ID_HEADER, is_playlist};
use tokio::time::{Instant, timeout};

use crate::delivery::{Body, Delivery, Repeat, is_refusal};
use crate::download::{self, Pieces};
use crate::order::{Order, Place, Predecessors};
use crate::reply::Reply;
use crate::servers::Servers;
use crate::spool::Spool;
use crate::tape::{Recorder, Tape};

/// The most failed writes that are logged in a second. Anybody can send one.
const WARNINGS_PER_S: u32 = 20;
const FINISH_NOTICE_PERIOD: Duration = Duration::from_secs(5);

/// An answer that is being fetched.
pub type Awaited = BoxFuture<'static, Reply<Pieces>>;

/// What all connections share.
pub struct Gateway {
    pub domains: Vec<String>,
    pub order: Arc<Order>,
    /// Whether it has been told to stop. Its port closes a little later.
    pub is_leaving: AtomicBool,
    pub stopped_at: OnceLock<Instant>,
    servers: Arc<Servers>,
    spool: Arc<Spool>,
    name: String,
    /// What tells this process from earlier ones of its name.
    run: u64,
    /// The latest time in a write id. It does not go back when the clock does.
    latest_ms: AtomicU64,
    stored_writes: AtomicU64,
    failed_writes: AtomicU64,
    /// When the present second began, and its warnings.
    warnings: Mutex<(Instant, u32)>,
}

pub fn ready(reply: Reply) -> Awaited {
    future::ready(reply.map(download::whole)).boxed()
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
            is_leaving: AtomicBool::new(false),
            stopped_at: OnceLock::new(),
            servers,
            spool: Spool::new(spool_bytes),
            name,
            run: rand::random(),
            latest_ms: AtomicU64::new(0),
            stored_writes: AtomicU64::new(0),
            failed_writes: AtomicU64::new(0),
            warnings: Mutex::new((Instant::now(), 0)),
        }
    }

    /// The answer to a request that no server is asked about.
    pub fn own_answer(&self, head: &Parts) -> Option<Reply> {
        // An encoder must get its challenge even while no server answers.
        if proxying::awaits_challenge(head) {
            let why = "the request must have a token";
            let mut reply = Reply::error(StatusCode::UNAUTHORIZED, "AccessDenied", why);
            reply.headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static(proxying::CHALLENGE));
            return Some(reply);
        }
        match head.uri.path() {
            _ if !head.method.is_safe() => None,
            "/shardwright/front" => Some(self.report()),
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
            "stored_writes": self.stored_writes.load(Ordering::Relaxed),
            "failed_writes": self.failed_writes.load(Ordering::Relaxed),
        });
        Reply::new(StatusCode::OK, "application/json", format!("{report}\n"))
    }

    /// Begins a write that goes on whether or not anybody waits for its answer.
    pub fn spool(
        self: &Arc<Self>,
        head: Parts,
        write: ObjectWrite,
        turn: Turn,
        predecessors: &mut Predecessors,
    ) -> (Recorder, Awaited) {
        let recorder = Recorder::new(Some(self.spool.room(is_playlist(&write.path))));
        let tape = recorder.tape().clone();
        let place = self.order.enter(write, &tape, turn, predecessors);
        let gateway = self.clone();
        let stored = tokio::spawn(async move {
            let reply = tokio::select! {
                () = place.await_turn() => gateway.store(head, &tape, &place).await,
                () = tape.cut() => Reply::cut_short(),
            };
            gateway.count(&place, &reply);
            reply.map(download::whole)
        });
        (recorder, stored.map(|reply| reply.expect("a panic ends the process")).boxed())
    }

    async fn store(&self, mut head: Parts, tape: &Tape, place: &Place) -> Reply {
        head.headers.insert(proxying::ORDERED_HEADER, HeaderValue::from_static("true"));
        // An id is dated when its upload begins, so the servers may find that of a long one too old.
        // A playlist's date must stay, since it says which version is the newest.
        let mut may_renew = !is_playlist(place.path());
        loop {
            head.headers.insert(WRITE_ID_HEADER, self.new_id(place.count()));
            let mut delivery = Delivery::new(&self.servers, &head, tape, Repeat::UntilJudged);
            let reply = delivery.run().await.map(|body| match body {
                Body::Whole(bytes) => bytes,
                Body::Arriving(_) => unreachable!("the answer to a write is read whole"),
            });
            if delivery.is_in_doubt() {
                // A 4xx would say that nothing was written, but a credential may end between attempts.
                let why = "a second attempt was denied, and the first may have taken effect";
                let is_denied = reply.status == StatusCode::FORBIDDEN;
                return if is_denied { Reply::unavailable(why) } else { reply };
            }
            let is_too_old = reply.status.is_server_error() && is_refusal(&reply, Refusal::TooLate);
            if !(is_too_old && tape.has_start() && std::mem::take(&mut may_renew)) {
                return reply;
            }
        }
    }

    fn new_id(&self, count: u64) -> HeaderValue {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let ms = self.latest_ms.fetch_max(now_ms, Ordering::Relaxed).max(now_ms);
        let Gateway { name, run, .. } = self;
        let id = format!("{ms} {name} {:x} {run:x} {count}", rand::random::<u64>());
        id.try_into().expect("the name is one word")
    }

    /// An encoder reads no answer, so this is the only trace of a write that has failed.
    fn count(&self, place: &Place, reply: &Reply) {
        if reply.status.is_success() {
            self.stored_writes.fetch_add(1, Ordering::Relaxed);
        } else if reply.status != StatusCode::PRECONDITION_FAILED {
            self.failed_writes.fetch_add(1, Ordering::Relaxed);
            let mut warnings = self.warnings.lock();
            if warnings.0.elapsed() >= Duration::from_secs(1) {
                *warnings = (Instant::now(), 0);
            }
            warnings.1 += 1;
            if warnings.1 <= WARNINGS_PER_S {
                tracing::warn!(
                    event = "upload_failed",
                    path = proxying::without_secrets(place.path()),
                    status = reply.status.as_u16(),
                    error = reply.field("Code"),
                    reason = reply.field("Message"),
                    "a write has failed"
                );
            }
        }
    }

    /// Passes on a request that is not spooled. It ends if nobody waits for its answer.
    pub fn pass(&self, head: Parts) -> (Recorder, Awaited) {
        let recorder = Recorder::new(None);
        let (tape, servers) = (recorder.tape().clone(), self.servers.clone());
        let repeat = if head.method.is_safe() { Repeat::Freely } else { Repeat::IfUnsent };
        let reply = async move {
            let reply = Delivery::new(&servers, &head, &tape, repeat).run().await;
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
