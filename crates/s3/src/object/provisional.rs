//! A GET of a key whose PUT is still arriving, under a prefix that is streamed.
//!
//! The answer has no length and no ETag, and its last chunk is sent only once the put has committed.
//! A closed range is the exception: it is sent when all its bytes have come, and no cache may keep it.
//! A cache's slice needs the value's length, so it waits for the commit.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::TryStreamExt;
use hyper::header::{
    HeaderName, HeaderValue, {self},
};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use s3s::{S3ErrorCode, S3Result, s3_error};
use shardwright_api::{
    Client, Condition, Key, Name, Provisional, Service, Span, StreamedPut, Streams, Wanted,
};
use tokio::time::sleep;

use super::conditions::Read;
use crate::auth::caller::Caller;
use crate::body::payload::Payload;
use crate::reply::error::from_service;
use crate::reply::{
    ConfirmedAt, Reply, {self},
};
use crate::request::{Request, head, query, virtual_hosts};

const PROVISIONAL: HeaderName = HeaderName::from_static("x-shardwright-provisional");
/// As RFC 8673 has it, a range that ends this far on means "to the end, wherever that will be".
const LEAST_OPEN_END: u64 = i32::MAX as u64;
/// The end that it recommends for that.
const OPEN_END: u64 = (1 << 53) - 1;
/// A slice's length is a multiple of one of these. See `journal/bugs/live-video/slicing-cache-cuts-viewers.md`.
const SLICE_UNITS: [u64; 3] = [64 << 10, 50 << 10, 100_000];
/// A read that has waited this long for an upload's bytes begins to look out for other news.
const GLANCE: Duration = Duration::from_millis(100);
const LONGEST_WATCH: Duration = Duration::from_secs(60);
/// These are judged against a version, and an upload is none yet.
const CONDITIONS: [HeaderName; 5] = [
    header::IF_MATCH,
    header::IF_NONE_MATCH,
    header::IF_MODIFIED_SINCE,
    header::IF_UNMODIFIED_SINCE,
    header::IF_RANGE,
];

/// Has a put's bytes passed on to readers as they arrive, if its key is streamed.
pub fn offer(
    service: &dyn Service,
    key: &Key,
    headers: &[u8],
    condition: &Condition,
    payload: &mut Payload,
) {
    let needs_absence = *condition == Condition::Absent;
    let put = || StreamedPut { key: key.clone(), headers: headers.into(), needs_absence };
    payload.streamed = service.streams(&key.bucket, &key.key).map(|it| Box::new((it, put())));
}

/// The uploads that a read may be given bytes of. S3 clients sign, and see only committed values.
pub fn streams_for(
    service: &dyn Service,
    caller: &Caller,
    request: &Request,
) -> Option<Box<dyn Streams>> {
    let is_viewer = matches!(caller, Caller::Anonymous | Caller::Token(_));
    (is_viewer && request.head.method == Method::GET)
        .then(|| service.streams(request.bucket, request.key))?
        .filter(|_| !CONDITIONS.iter().any(|name| request.head.headers.contains_key(name)))
}

/// Whether a request that has not been routed yet may have to wait for a range of an upload.
pub fn may_await_range(service: &dyn Service, head: &Parts, domains: &[String]) -> bool {
    let is_streamed = |path: &str| {
        let (bucket, key) = split(virtual_hosts::bucket_of(&head.headers, domains), path);
        service.streams(bucket, key).is_some()
    };
    head.method == Method::GET
        && head.headers.contains_key(header::RANGE)
        && query::decode(head.uri.path()).is_ok_and(|path| is_streamed(&path))
}

/// See [`Streams::is_growing`]. The path is as its request had it, with the bucket of its host.
pub fn is_growing(service: &dyn Service, hosts_bucket: Option<&str>, path: &str) -> bool {
    let (bucket, key) = split(hosts_bucket, path);
    let streams = service.streams(bucket, key);
    streams.is_some_and(|it| it.is_growing(&Key { bucket: bucket.into(), key: key.into() }))
}

fn split<'a>(hosts_bucket: Option<&'a str>, path: &'a str) -> (&'a str, &'a str) {
    hosts_bucket
        .map_or(head::split(path), |bucket| (bucket, path.strip_prefix('/').unwrap_or(path)))
}

/// Answers a GET with the key's value, or else with an upload to it.
pub async fn read(
    service: &Arc<dyn Service>,
    streams: Box<dyn Streams>,
    (caller, client): (Caller, Client),
    key: Key,
    request: &Request<'_>,
    is_closing: &AtomicBool,
) -> S3Result<Reply> {
    let committed = || {
        let name = Name::Key(key.clone());
        Box::pin(super::read(&**service, client, name, request.head, &request.query))
    };
    let Some(wanted) = wanted(Read::of(&request.head.headers)?.span) else {
        return committed().await;
    };
    let is_miss =
        |it: &S3Result<Reply>| it.as_ref().is_err_and(|it| *it.code() == S3ErrorCode::NoSuchKey);
    if !streams.is_arriving(&key) {
        let outcome = committed().await;
        if !is_miss(&outcome) {
            return outcome;
        }
    }
    reply::referral::allow_waiting(&request.head.headers)?;
    // The upload may stay silent for long, and must not hide a write that overtakes it.
    let overtaken = async {
        sleep(GLANCE).await;
        let mut watch = service.watch(&key).map_err(from_service)?;
        loop {
            watch.changed(LONGEST_WATCH).await.map_err(from_service)?;
            let outcome = committed().await;
            if !is_miss(&outcome) {
                return outcome;
            }
        }
    };
    let closing = async {
        sleep(GLANCE).await;
        while !is_closing.load(Ordering::Relaxed) {
            sleep(5 * GLANCE).await;
        }
    };
    let found = tokio::select! {
        biased;
        found = streams.follow(client, &key, wanted) => found.map_err(from_service)?.ok_or(None),
        outcome = Box::pin(overtaken) => Err(Some(outcome)),
        () = closing => return Err(s3_error!(ServiceUnavailable, "this server is stopping")),
    };
    // The bytes are written during the read, so the right to read them must last.
    let viewer = Arc::new(Viewer { service: service.clone(), caller, key: key.clone() });
    let found = match found {
        Ok(found) => found,
        Err(outcome) => {
            // The upload itself may have committed meanwhile.
            let outcome = if let Some(outcome) = outcome { outcome } else { committed().await };
            return viewer.confirm().await.and(outcome);
        }
    };
    let Provisional { headers, confirmed_at, body } = found;
    let mut reply = reply::empty(StatusCode::OK);
    super::add_stored(&headers, request.head, &request.query, reply.headers_mut())?;
    describe(wanted, &mut reply);
    reply.extensions_mut().insert(ConfirmedAt(confirmed_at));

    viewer.confirm().await?;
    *reply.body_mut() = reply::stream(body.map_err(from_service).and_then(move |piece| {
        let viewer = viewer.clone();
        async move { viewer.confirm().await.map(|()| piece) }
    }));
    Ok(reply)
}

/// What a range asks of an upload. Nobody knows yet which bytes will be its last.
fn wanted(span: Option<Span>) -> Option<Wanted> {
    match span {
        // ffmpeg asks for `bytes=0-`, and takes a 206 of unknown length for an empty value.
        None | Some(Span::From { first: 0, last: None }) => Some(Wanted::ALL),
        Some(Span::From { first, last: Some(last) }) if is_slice(first, last) => {
            Some(Wanted::NOTHING)
        }
        Some(Span::From { first, last }) => {
            let last = last.unwrap_or(OPEN_END).min(u64::MAX - 2);
            Some(Wanted { start: first, end: last + 1, is_closed: last < LEAST_OPEN_END })
        }
        Some(Span::Suffix { .. }) => None,
    }
}

/// Whether a closed range is one of the equal blocks in which a cache fetches a value. Any other may be
/// an HLS part, which must not wait for the rest of its segment.
fn is_slice(first: u64, last: u64) -> bool {
    let length = last.saturating_sub(first).saturating_add(1);
    last < LEAST_OPEN_END
        && first.is_multiple_of(length)
        && SLICE_UNITS.iter().any(|&unit| length.is_multiple_of(unit))
}

/// It omits `Accept-Ranges`, with which ffmpeg would read to the end before it played the first frame.
fn describe(wanted: Wanted, reply: &mut Reply) {
    let headers = reply.headers_mut();
    headers.insert(PROVISIONAL, HeaderValue::from_static("true"));
    // nginx would otherwise hold the end of each chunk back until a buffer is full.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    if wanted == Wanted::ALL {
        return;
    }
    let Wanted { start, end, is_closed } = wanted;
    headers.insert(header::CONTENT_RANGE, reply::text(format!("bytes {start}-{}/*", end - 1)));
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.remove(header::EXPIRES);
    if is_closed {
        headers.insert(header::CONTENT_LENGTH, (end - start).into());
    }
    *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
}

struct Viewer {
    service: Arc<dyn Service>,
    caller: Caller,
    key: Key,
}

impl Viewer {
    /// Fails if the viewer may no longer read the key.
    async fn confirm(&self) -> S3Result<()> {
        let Viewer { service, caller, key: Key { bucket, key } } = self;
        caller.confirm(&**service).await?;
        let may_read = crate::auth::access::may_get(caller, bucket, key)
            || service.bucket(bucket).is_some_and(|config| config.is_open(key));
        if may_read { Ok(()) } else { Err(s3_error!(AccessDenied, "the bucket has been closed")) }
    }
}
