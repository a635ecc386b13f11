//! Special handling for live encoders. ffmpeg sends no media types, and closes the connection after
//! the last byte of each request, without waiting for the answer.
//!
//! So a write that is made with a token
//!
//! - is completed even if its sender has disconnected, provided that its whole body arrived;
//! - gets [the defaults](with_defaults) for its name, even if it says `application/octet-stream`;
//! - waits for the writes to the same key that the same token sent earlier to this server, so that an
//!   older playlist which was held up does not replace a newer one. If it was pipelined,
//!   its place is not known, and it is [refused](crate::encoder::backlog) if another connection has written its key.
//!   So is one of ffmpeg's that [a later one has passed](crate::encoder::opening);
//! - if it is an HLS playlist, also waits for those in or below its directory, so that it names no
//!   segment that is still missing. Behind a load balancer the segments go to other servers, so
//!   there only waiting reads help. It does not wait for a segment that can be read while it grows.
//!
//! Time alone ends none of those waits. A write [goes ahead](Patience) only of bytes that had not come before it,
//! and a playlist never of a segment that it [names](crate::encoder::named).

pub(crate) mod agent;
pub(crate) mod arrivals;
pub(crate) mod backlog;
pub(crate) mod door;
pub(crate) mod merge;
pub(crate) mod named;
pub(crate) mod newcomers;
pub(crate) mod opening;
pub(crate) mod overtaking;
pub(crate) mod placing;
mod recent;

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::OptionFuture;
use hyper::header::{AUTHORIZATION, CACHE_CONTROL, CONNECTION, CONTENT_TYPE, HOST, HeaderValue};
use hyper::{HeaderMap, Method, Request, Uri};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use shardwright_api::is_playlist;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use self::arrivals::{Arrival, Arrivals, Turn};
use self::named::Arriving;
use self::overtaking::Races;
use self::placing::{Crossed, MustBeLast, Placed};
use crate::auth::token;
use crate::limits::MAX_KEY_BYTES;
use crate::reply::Reply;
use crate::request::head::{
    RESERVED, {self},
};
use crate::request::query;
use crate::transport::connections::Connection;
use crate::transport::wire::Incoming;

/// By this a front says that it keeps a write's end back until those before it are stored. Any other that is
/// under way here may be waiting for this one, and is not waited for.
pub const ORDERED_HEADER: &str = "shardwright-ordered";
/// A playlist changes with every segment. One second still lets a cache shield the cluster.
const PLAYLIST_CACHING: &str = "max-age=1";
/// Segments are cached for an hour and not for ever, since an encoder that restarts may reuse a
/// name.
const SEGMENT_CACHING: &str = "max-age=3600";
/// Shaka Packager gives this type to everything that it sends.
const DEFAULT_MEDIA_TYPE: &str = "application/octet-stream";
/// How long a write waits for an earlier one that its client has not sent whole.
const UNSENT_WAIT: Duration = Duration::from_secs(15);
/// More than the kernels at both ends of a connection hold. What comes after so many bytes was sent later.
const IN_FLIGHT_BYTES: u64 = 64 << 20;
/// How often a write that waits looks whether an earlier one has begun to be streamed.
const RECHECK: Duration = Duration::from_millis(50);
/// The most earlier writes that a write looks at, and waits for. Its token has not been verified
/// yet, so this bounds the work that an unauthenticated client can cause.
const MAX_SEARCHED: usize = 1024;
const MAX_AWAITED: usize = 32;

/// The media type and cache lifetime that a name implies.
fn media(path: &str) -> Option<(&'static str, &'static str)> {
    Some(match path.rsplit_once('.')?.1 {
        "m3u8" => ("application/vnd.apple.mpegurl", PLAYLIST_CACHING),
        "mpd" => ("application/dash+xml", PLAYLIST_CACHING),
        "ts" => ("video/mp2t", SEGMENT_CACHING),
        "m4s" => ("video/iso.segment", SEGMENT_CACHING),
        "mp4" | "m4v" | "cmfv" => ("video/mp4", SEGMENT_CACHING),
        "m4a" | "cmfa" => ("audio/mp4", SEGMENT_CACHING),
        "aac" => ("audio/aac", SEGMENT_CACHING),
        "vtt" => ("text/vtt", SEGMENT_CACHING),
        _ => return None,
    })
}

/// A put's headers, with the media type and cache lifetime that its key implies if it states no type.
pub fn with_defaults<'a>(key: &str, headers: &'a HeaderMap) -> Cow<'a, HeaderMap> {
    let mut headers = Cow::Borrowed(headers);
    if let Some((media_type, lifetime)) = media(key).filter(|_| !headers.contains_key(CONTENT_TYPE))
    {
        headers.to_mut().insert(CONTENT_TYPE, HeaderValue::from_static(media_type));
        headers.to_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static(lifetime));
    }
    headers
}

/// Whether a request is a write with a token, which has not been verified yet. No encoder copies, and a copy that
/// outlasted its sender could undo a later write.
pub fn is_writing<B>(request: &Request<B>) -> bool {
    let is_write = match *request.method() {
        Method::PUT | Method::DELETE => true,
        Method::POST => posts_value(request.uri()),
        _ => false,
    };
    let is_copy = request.headers().contains_key(crate::request::COPY_SOURCE);
    is_write && !is_copy && token::presented(request.headers()).is_some()
}

/// Whether a POST to this target stands for a PUT.
fn posts_value(uri: &Uri) -> bool {
    let mut parameters = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    query::decode(uri.path()).is_ok_and(|path| head::split(&path).0 != RESERVED)
        && !parameters.any(|(name, _)| matches!(&*name, "uploads" | "uploadId" | "delete"))
}

/// A token's hash, and the number that one of its writes [arrived](crate::encoder::arrivals) with.
type Ticket = ([u8; 32], u64);

/// A write, and a channel that closes when it ends.
type Queued = (Arc<Write>, watch::Sender<()>);

/// Whether the write to a path can be read already, and is still arriving.
type IsGrowing<'a> = &'a (dyn Fn(&str) -> bool + Sync);

#[derive(Default)]
pub struct Encoders {
    pub arrivals: Arc<Arrivals>,
    /// The writes with tokens that are under way. There is at most one for each connection.
    writes: Mutex<BTreeMap<Ticket, Queued>>,
    races: Arc<Races>,
}

struct Write {
    token: [u8; 32],
    turn: Turn,
    path: String,
    is_delete: bool,
    /// It is `None` if that is a front's, which does not pipeline.
    connection: Option<Arc<Connection>>,
    /// Another write has lost [`Patience`] with it.
    was_passed: AtomicBool,
    /// The numbers of the writes that it waits for.
    awaited: Mutex<Vec<u64>>,
}

impl Write {
    /// A DASH manifest is left out. ffmpeg opens the next segment's request at the same moment, and
    /// keeps it open until that segment ends, so the manifest would often be a whole segment late.
    fn is_playlist(&self) -> bool {
        self.path.ends_with(".m3u8")
    }

    fn directory(&self) -> &str {
        &self.path[..self.path.rfind('/').map_or(0, |slash| slash + 1)]
    }

    fn has_backlog(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.backlog.may_exist())
    }

    fn awaits_client(&self) -> bool {
        self.connection.as_ref().is_some_and(|it| it.backlog.awaits_client())
    }

    /// Whether it puts a key in or below this one's directory.
    fn is_below(&self, playlist: &Write) -> bool {
        !self.is_delete && self.path.starts_with(playlist.directory())
    }

    fn is_segment_of(&self, playlist: &Write) -> bool {
        is_playlist(&playlist.path) && !is_playlist(&self.path) && self.is_below(playlist)
    }

    /// Whether it must wait for a write of its token that may have arrived before it. A playlist also waits
    /// for a connection whose further segments may lie unread.
    fn follows(&self, other: &Write, is_growing: IsGrowing<'_>) -> bool {
        other.path == self.path && other.turn.number < self.turn.number
            || self.may_name(other) && !is_growing(&other.path)
            || !self.is_delete && other.is_segment_of(self) && other.has_backlog()
    }

    fn may_name(&self, other: &Write) -> bool {
        // ffmpeg opens the next segment's request just after a playlist, and cannot end it while that is unread.
        let may_be_next = self.turn.is_pipelined() && !other.turn.precedes(self.turn);
        let needs_naming = (may_be_next || other.was_passed.load(Relaxed)) && other.awaits_client();
        self.is_playlist()
            && other.is_below(self)
            && (other.turn.number < self.turn.number || !other.is_playlist())
            && !needs_naming
    }
}

/// Decides which writes are no longer waited for, since they may never end.
struct Patience {
    began: Instant,
    /// How much had been read of each awaited write's connection at first, by the write's number.
    read_bytes: HashMap<u64, u64>,
    has_passed_any: bool,
}

impl Patience {
    fn passes(&mut self, other: &Write) -> bool {
        let is_sent_later = other.connection.as_ref().is_none_or(|connection| {
            let read_bytes = connection.backlog.read_bytes();
            let at_first = *self.read_bytes.entry(other.turn.number).or_insert(read_bytes);
            connection.backlog.awaits_client() || read_bytes > at_first + IN_FLIGHT_BYTES
        });
        let passes = is_sent_later && self.began.elapsed() >= UNSENT_WAIT;
        self.has_passed_any |= passes;
        other.was_passed.fetch_or(passes, Relaxed);
        passes
    }
}

/// Whether one write may be waiting for another, through any others.
fn may_await(writes: &BTreeMap<Ticket, Queued>, (token, from): Ticket, to: u64) -> bool {
    let mut found = vec![from];
    for at in 0..MAX_AWAITED {
        let Some(&number) = found.get(at) else { return false };
        let Some((write, _)) = writes.get(&(token, number)) else { continue };
        for &awaited in write.awaited.lock().iter() {
            if awaited == to || found.len() > MAX_AWAITED {
                return true;
            } else if !found.contains(&awaited) {
                found.push(awaited);
            }
        }
    }
    true
}

struct QueueEntry<'a>(&'a Encoders, &'a Arrival, &'a Write);

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let QueueEntry(encoders, arrival, write) = self;
        arrival.note_write_ended(write.has_backlog());
        encoders.writes.lock().remove(&(write.token, write.turn.number));
    }
}

impl Encoders {
    /// Waits for the earlier writes that must precede this one, and then
    /// runs `answer`. While it waits, it keeps what `count_wait` returns.
    pub async fn write<C, F: Future<Output = Reply>>(
        &self,
        connection: &Arc<Connection>,
        arrival: &Arrival,
        mut request: Request<Incoming>,
        is_growing: IsGrowing<'_>,
        count_wait: impl FnOnce(&HeaderMap) -> C,
        answer: impl FnOnce(Request<Incoming>) -> F,
    ) -> Reply {
        let token = Sha256::digest(&request.headers()[AUTHORIZATION]).into();
        let is_ordered = request.headers().contains_key(ORDERED_HEADER);
        let mut turn = arrival.take_turn();
        let Connection { backlog, arriving, .. } = &**connection;
        backlog.note_request(request.headers(), turn.is_pipelined());
        // This comes before routing, which will refuse a path that does not decode, or is so long.
        let path = query::decode(request.uri().path()).ok();
        let Some(path) = path.filter(|it| it.len() <= 2 * MAX_KEY_BYTES).map(String::from) else {
            return Box::pin(answer(request)).await;
        };
        let sent_after = backlog.note_write(turn.number, false);
        let is_part = request.uri().query().is_some_and(|query| query.contains("uploadId"));
        let mut placed = None;
        if !is_ordered && !is_part {
            let is_last = head::says(request.headers(), CONNECTION, "close");
            let placing =
                arrival.place((&token, &path), (request.headers(), is_last), turn, sent_after);
            turn = placed.insert(placing.await).turn;
        }
        let is_delete = request.method() == Method::DELETE;
        let runner = (!is_ordered).then(|| {
            let host = request.headers().get(HOST).map(|it| it.as_bytes().into());
            let runner = self.races.enter((token, host, request.uri().to_string()), turn.number);
            *connection.runner.lock() = Arc::downgrade(&runner);
            runner
        });
        let connection = (!is_ordered).then(|| connection.clone());
        let (was_passed, awaited) = Default::default();
        let write =
            Arc::new(Write { token, turn, path, is_delete, connection, was_passed, awaited });
        self.writes.lock().insert((token, turn.number), (write.clone(), watch::Sender::new(())));
        let _entry = QueueEntry(self, arrival, &write);
        arrival.note_entered();
        let must_be_last = placed.as_ref().and_then(|it| it.must_be_last);
        let mut crossed = OptionFuture::from(placed.map(Placed::refusal)).await.flatten();
        if let Some(must_be_last) = must_be_last {
            request.extensions_mut().insert(must_be_last);
            if request.body().has_ended() && request.body().is_followed().await {
                crossed = Some(Crossed(MustBeLast::REFUSAL));
            }
        }
        if let Some(crossed) = crossed {
            request.extensions_mut().insert(crossed);
            return Box::pin(answer(request)).await;
        }
        let mut overtaker = None;
        let follows = |other: &Write| write.follows(other, is_growing);
        if !is_ordered
            && self.earlier(&write, &[], follows).is_none_or(|earlier| !earlier.is_empty())
        {
            let _counted = count_wait(request.headers());
            backlog.note_waiting(true);
            let has_passed_any = self.await_earlier(&write, is_growing).await;
            overtaker = runner.as_ref().filter(|_| has_passed_any);
            backlog.note_waiting(false);
        }
        if !is_ordered && !is_delete && write.is_playlist() {
            *arriving.lock() = self.arriving_segments(&write, is_growing).await;
        }
        if let Some(delete) = overtaker.filter(|_| is_delete) {
            // It has no body whose end would do this, and nothing overtakes a write that is whole.
            let _ = delete.finish().await;
        }
        if request.headers().get(CONTENT_TYPE).is_some_and(|given| given == DEFAULT_MEDIA_TYPE) {
            request.headers_mut().remove(CONTENT_TYPE);
        }
        let reply = answer(request).await;
        if let Some(overtaker) = overtaker.filter(|_| reply.status().is_success()) {
            overtaker.overtake();
        }
        reply
    }

    /// A write that ends may have had another behind it on its connection, so this looks again.
    /// Says whether it may be going ahead of any.
    async fn await_earlier(&self, write: &Write, is_growing: IsGrowing<'_>) -> bool {
        let mut patience =
            Patience { began: Instant::now(), read_bytes: HashMap::new(), has_passed_any: false };
        let mut awaited = Vec::new();
        loop {
            self.arrivals.read_before(write.turn.before).await;
            let follows =
                |other: &Write| write.follows(other, is_growing) && !patience.passes(other);
            let Some(earlier) = self.earlier(write, &awaited, follows) else { continue };
            if earlier.is_empty() && awaited.is_empty() {
                return patience.has_passed_any;
            }
            let mut numbers = earlier.iter().map(|(other, _)| other.turn.number);
            if awaited.is_empty() {
                awaited.extend(numbers);
            } else {
                let first = numbers.next();
                awaited.drain(..awaited.iter().take_while(|&&it| Some(it) != first).count());
            }
            let ended = async {
                for (_, mut write) in earlier {
                    let _closed = write.changed().await;
                }
            };
            let _ = timeout(RECHECK, ended).await;
        }
    }

    /// The segments that a playlist has not waited for, and that cannot be read yet.
    async fn arriving_segments(
        &self,
        playlist: &Write,
        is_growing: IsGrowing<'_>,
    ) -> Option<Box<Arriving>> {
        let file = |write: &Write| write.path[write.directory().len()..].to_owned();
        loop {
            self.arrivals.read_before(playlist.turn.before).await;
            let found = self
                .earlier(playlist, &[], |it| it.is_segment_of(playlist) && !is_growing(&it.path));
            if let Some(found) = found {
                return Arriving::new(
                    found.into_iter().map(|(it, end)| (file(&it), end)).collect(),
                );
            }
        }
    }

    /// The writes under way that this one must wait for, unless some may be unread. A search is
    /// costly, so if any numbers are given, it looks only for the first `among` those.
    fn earlier(
        &self,
        write @ &Write { token, turn, .. }: &Write,
        among: &[u64],
        mut follows: impl FnMut(&Write) -> bool,
    ) -> Option<Vec<(Arc<Write>, watch::Receiver<()>)>> {
        let writes = self.writes.lock();
        if !self.arrivals.is_read_before(turn.before) {
            return None;
        }
        let lower = writes.range((token, 0)..(token, turn.number)).rev();
        let higher = writes.range((token, turn.number)..(token, turn.before)).skip(1);
        let searched = lower.chain(higher).take(if among.is_empty() { MAX_SEARCHED } else { 0 });
        let given = among.iter().filter_map(|&number| writes.get_key_value(&(token, number)));
        let (numbers, ends) = (searched.chain(given))
            .filter(|(_, (other, _))| follows(other))
            .take(MAX_AWAITED)
            // Every cycle has a wait for a higher number, which is one where the order is not known.
            .filter(|&(&other, _)| other.1 < turn.number || !may_await(&writes, other, turn.number))
            .take(if among.is_empty() { MAX_AWAITED } else { 1 })
            .map(|((_, number), (other, ended))| (*number, (other.clone(), ended.subscribe())))
            .unzip();
        *write.awaited.lock() = numbers;
        Some(ends)
    }
}
