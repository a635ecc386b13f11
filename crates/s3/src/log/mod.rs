//! The log's routes: append, read as JSON lines, follow, and trim.

mod lines;
mod scope;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use hyper::HeaderMap;
use hyper::header::ETAG;
use s3s::{S3Error, S3Result, s3_error};
use serde_json::json;
use shardwright_api::{
    Command, Error, Fork, Grantee, History, Line, LogFilter, LogRequest, Position, Refusal,
    Renumbering, STORED_POSITIONS_HEADER, Service, ValueName, seal,
};
use tokio::time::{Instant, timeout};

use self::lines::JsonLine;
use self::scope::Scope;
use crate::auth::caller::{Caller, RECHECK_PERIOD};
use crate::auth::sigv4::UrlExpiry;
use crate::auth::tenure;
use crate::body::payload::Payload;
use crate::budget::documents::ENTRY_BYTES;
use crate::budget::pool::Pool;
use crate::object::stored;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::Request;
use crate::request::head::header;
use crate::request::query::Query;
use crate::transport::connections::Connection;
use crate::write::recheck;
use crate::write::writer::{Admin, Writer};

const DEFAULT_LIMIT: u64 = 1000;
/// Only a follower of one bucket gets heartbeats unasked. Others may take any line for a write.
const DEFAULT_HEARTBEAT_S: u16 = 5;
const PAGE_LINES: u64 = 1000;
/// A follower that has caught up asks for short pages, so that each reserves little memory.
const SHORTEST_PAGE_LINES: u64 = 16;
/// Every voter stores millions of idempotency keys, so each must be short.
const MAX_IDEMPOTENCY_KEY_BYTES: usize = 256;

pub async fn append(
    service: &dyn Service,
    caller: &Caller,
    request: &HeaderMap,
    payload: &mut Payload<'_>,
) -> S3Result<Reply> {
    let idempotency_key = header(request, "idempotency-key")?.map(str::to_owned);
    if idempotency_key.as_ref().is_some_and(|k| k.is_empty() || k.len() > MAX_IDEMPOTENCY_KEY_BYTES)
    {
        let most = MAX_IDEMPOTENCY_KEY_BYTES;
        return Err(s3_error!(InvalidArgument, "Idempotency-Key must have 1 to {most} bytes"));
    }
    let headers = stored::encode(request)?;
    if idempotency_key.is_some() {
        payload.compute_sha256();
        payload.is_patient = true;
    }
    let renumbering = renumbering_for(service, caller).await?;
    let (upload, verified) = payload.upload(service).await?;
    let again = (header(request, "idempotency-key")?, &stored::encode(request)?);
    recheck::compare((idempotency_key.as_deref(), &headers), again).map_err(from_service)?;
    let idempotency_key = idempotency_key.zip(payload.sha256).map(|(key, hash)| seal(&key, hash));
    let attributes = stored::attributes(headers, &verified);
    let sender = caller.restorer().or_else(|| Some(Grantee::Unlimited(caller.id()?.into())));
    let writer = Writer { sender, ..payload.writer() };
    let receipt =
        writer.store(service, upload, Command::Append { attributes, idempotency_key }).await;
    let mut reply = written(renumbering.shown(receipt.map_err(from_service)?.position));
    reply.headers_mut().insert(ETAG, reply::quoted(verified.etag));
    Ok(reply)
}

pub async fn trim(
    service: &dyn Service,
    caller: &Caller,
    admin: Admin,
    query: &Query<'_>,
) -> S3Result<Reply> {
    let before = query.parsed("before")?;
    let before =
        before.ok_or_else(|| s3_error!(InvalidArgument, "a trim needs before=POSITION"))?;
    let before = renumbering_for(service, caller).await?.stored_bound(before);
    let position = admin.administer(service, Command::Trim { before }).await;
    Ok(written(position.map_err(from_service)?))
}

/// The end of the history, with the forks that recoveries have settled if there are any.
pub async fn history(service: &dyn Service, query: &Query<'_>) -> S3Result<Reply> {
    #[derive(serde::Serialize)]
    struct Answer {
        #[serde(flatten)]
        history: History,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        forks: Vec<Fork>,
    }
    let history = service.history(query.parsed("from")?).await.map_err(from_service)?;
    let Renumbering(forks) = service.renumbering().await.map_err(from_service)?;
    Ok(reply::json(&Answer { history, forks }))
}

/// One page of the lost values. Appends have the positions by which they are read and trimmed.
pub async fn lost(service: &dyn Service, query: &Query<'_>) -> S3Result<Reply> {
    let mut page = service.lost(query.get("after")).await.map_err(from_service)?;
    let renumbering = service.renumbering().await.map_err(from_service)?;
    for value in &mut page.values {
        if let ValueName::Append { position } = &mut value.name {
            *position = renumbering.shown(Position(*position)).0;
        }
    }
    Ok(reply::json(&page))
}

/// A restore goes by the stored positions, since its backup has those.
async fn renumbering_for(service: &dyn Service, caller: &Caller) -> S3Result<Renumbering> {
    match caller.restorer() {
        Some(_) => Ok(Renumbering::default()),
        None => service.renumbering().await.map_err(from_service),
    }
}

fn written(position: Position) -> Reply {
    reply::at(position, reply::json(&json!({ "position": position })))
}

/// The first page is fetched before the status is sent, so that its failure is a proper error.
/// A later failure cuts the answer short; the client learns why when it resumes.
pub async fn read(
    service: Arc<dyn Service>,
    connection: Arc<Connection>,
    pool: Arc<Pool>,
    caller: Caller,
    request: &Request<'_>,
    is_closing: Arc<AtomicBool>,
) -> S3Result<Reply> {
    let mut reader = Reader::new(service, connection, pool, caller, request)?;
    if !request.head.headers.contains_key(STORED_POSITIONS_HEADER) {
        reader.renumbering = reader.service.renumbering().await.map_err(from_service)?;
    }
    let first = reader.page().await?;
    let body = if reader.lines_left == 0 {
        first.into()
    } else {
        let rest =
            stream::try_unfold((reader, is_closing), |(mut reader, is_closing)| async move {
                if reader.lines_left == 0 || reader.follow && !reader.wait(&is_closing).await? {
                    return Ok::<_, S3Error>(None);
                }
                Ok(Some((reader.page().await?, (reader, is_closing))))
            });
        reply::stream(stream::iter([Ok(first)]).chain(rest))
    };
    Ok(reply::typed("application/x-ndjson", body))
}

struct Reader {
    service: Arc<dyn Service>,
    connection: Arc<Connection>,
    pool: Arc<Pool>,
    caller: Caller,
    url_expiry: UrlExpiry,
    renumbering: Renumbering,
    from: Position,
    lines_left: u64,
    page_lines: u64,
    has_begun: bool,
    appends_only: bool,
    follow: bool,
    scope: Option<Scope>,
    /// Whether it has named no position, and has yet to find the oldest.
    wants_oldest: bool,
    /// How long it may get no line before it gets a heartbeat.
    heartbeat: Option<Duration>,
    sent_at: Instant,
}

impl Reader {
    fn new(
        service: Arc<dyn Service>,
        connection: Arc<Connection>,
        pool: Arc<Pool>,
        caller: Caller,
        request: &Request,
    ) -> S3Result<Reader> {
        let query = &request.query;
        let follow = query.parsed("follow")?.unwrap_or(false);
        let lines_left = match query.parsed("limit")? {
            Some(0) => return Err(s3_error!(InvalidArgument, "limit must be at least 1")),
            limit => limit.unwrap_or(if follow { u64::MAX } else { DEFAULT_LIMIT }),
        };
        let appends_only = match query.get("op") {
            None => false,
            Some("append") => true,
            Some(_) => return Err(s3_error!(NotImplemented, "the only filter is op=append")),
        };
        let from = query.parsed("from")?.unwrap_or(Position::FIRST).max(Position::FIRST);
        let scope = Scope::of(query, &caller, &service.keyring().keyring)?;
        let unasked_s = if follow && scope.is_some() { DEFAULT_HEARTBEAT_S } else { 0 };
        let heartbeat_s = query.parsed("heartbeat")?.unwrap_or(unasked_s);
        Ok(Reader {
            service,
            connection,
            pool,
            caller,
            url_expiry: UrlExpiry::of(request),
            renumbering: Renumbering::default(),
            from,
            lines_left,
            page_lines: PAGE_LINES,
            has_begun: false,
            appends_only,
            follow,
            scope,
            wants_oldest: query.get("from").is_none(),
            heartbeat: (heartbeat_s > 0).then(|| Duration::from_secs(heartbeat_s.into())),
            sent_at: Instant::now(),
        })
    }

    fn owes_heartbeat(&self) -> bool {
        self.heartbeat.is_some_and(|period| self.sent_at.elapsed() >= period)
    }

    /// Waits for the next line or heartbeat, unless the reader's right ends first.
    /// Returns `false` if the server is closing.
    async fn wait(&self, is_closing: &AtomicBool) -> S3Result<bool> {
        while !is_closing.load(Ordering::Relaxed) {
            if timeout(RECHECK_PERIOD, self.service.reached(self.from)).await.is_ok() {
                return Ok(true);
            }
            self.caller.check_in(&self.service.keyring().keyring, self.service.time())?;
            self.url_expiry.check(self.service.time())?;
            // A page is read first, so a server that is cut off sends none.
            if self.owes_heartbeat() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The next lines in the order in which they are shown, with their stored positions.
    async fn arranged_lines(&self, limit: usize) -> shardwright_api::Result<Vec<Line>> {
        let Reader { ref renumbering, from, appends_only, .. } = *self;
        renumbering.check_cursor(from)?;
        let ample = limit + renumbering.0.len();
        let request =
            LogRequest { from: renumbering.stored_bound(from), limit: ample, appends_only };
        let mut lines = self.service.log(request).await;
        if let Err(Error::Refused(Refusal::Trimmed { oldest })) = &mut lines {
            *oldest = renumbering.shown_bound(*oldest);
        }
        let mut lines = lines?;
        renumbering.arrange(from, &mut lines);
        lines.truncate(limit);
        Ok(lines)
    }

    /// The next lines. It passes over trimmed ones if the reader would have been shown none of them.
    async fn lines(&mut self, limit: usize) -> shardwright_api::Result<Vec<Line>> {
        loop {
            let (from, lines) = (self.from, self.arranged_lines(limit).await);
            let Err(Error::Refused(Refusal::Trimmed { oldest })) = lines else {
                self.wants_oldest = false;
                return lines;
            };
            if self.wants_oldest && oldest > self.from {
                self.from = oldest;
                continue;
            }
            let filter = match tenure::shown_buckets(&self.caller, &self.service.keyring().keyring)
            {
                _ if self.appends_only => LogFilter::Appends,
                shown if let Some(scope) = &self.scope => {
                    let namesakes = shown.is_none().then(|| LogFilter::NAMESAKES.into());
                    LogFilter::Buckets(
                        namesakes.into_iter().chain([scope.bucket.clone()]).collect(),
                    )
                }
                Some(buckets) => LogFilter::Buckets(buckets),
                None => return lines,
            };
            let Ok(stored) = self.renumbering.stored(from) else { return lines };
            match self.service.skip_trimmed(stored, filter).await? {
                next if next == stored => return lines,
                // A reader from before a fork must not pass over its `recover` line.
                next if from == stored => self.from = next,
                next => self.from = self.renumbering.shown_bound(next),
            }
        }
    }

    async fn page(&mut self) -> S3Result<Bytes> {
        // A short page proves that there is no further append up to the position that was applied
        // before the read, so the follower can skip to there. Otherwise any other kind of write
        // would keep waking a follower of appends.
        let skips = self.follow && self.appends_only;
        let applied = if skips { Position(self.service.status().position) } else { Position(0) };
        // Most of a page may be hidden from a reader who is limited to some buckets.
        let wanted = if self.caller.may_read_all() && self.scope.is_none() {
            self.lines_left
        } else {
            PAGE_LINES
        };
        let limit = wanted.min(self.page_lines) as usize;
        let memory = self.pool.open(&self.connection);
        match self.has_begun {
            true => memory.grow_eventually(limit * ENTRY_BYTES).await,
            false => memory.grow(limit * ENTRY_BYTES).await?,
        }
        self.has_begun = true;
        let mut lines = match self.lines(limit).await {
            // A reader must learn what to forget, even if its next request gets 410 again.
            Err(Error::Refused(Refusal::Trimmed { .. }))
                if let Some(line) = self.renumbering.announcement_at(self.from) =>
            {
                self.lines_left = 1;
                vec![line]
            }
            lines => lines.map_err(from_service)?,
        };
        self.caller.confirm(&*self.service).await?;
        self.url_expiry.check(self.service.time())?;

        let is_short = lines.len() < limit;
        let growth = if is_short { 2 } else { 8 };
        self.page_lines = (growth * lines.len() as u64).clamp(SHORTEST_PAGE_LINES, PAGE_LINES);
        self.from =
            lines.last().map_or(self.from, |last| self.renumbering.shown(last.position) + 1);
        lines.retain(|line| self.scope.iter().all(|scope| scope.shows(&line.op)));
        tenure::hide_lines(&*self.service, &self.caller, &mut lines).await?;
        lines.truncate(self.lines_left.min(PAGE_LINES) as usize);
        self.lines_left -= lines.len() as u64;
        if is_short {
            self.from = self.from.max(applied + 1);
            if !self.follow {
                self.lines_left = 0;
            }
        }
        lines.iter_mut().for_each(|line| self.renumbering.show(line));
        let mut text = Vec::new();
        lines.iter().for_each(|line| reply::push_json_line(&mut text, &JsonLine::of(line)));
        if text.is_empty() && self.owes_heartbeat() {
            text = lines::heartbeat(self.from.saturating_sub(1)).into();
        }
        if !text.is_empty() {
            self.sent_at = Instant::now();
        }
        Ok(memory.attach(text.into()))
    }
}
