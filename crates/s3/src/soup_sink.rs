//! Turning what GStreamer's `souphttpclientsink` sends into ordinary puts. It has two habits:
//!
//! - With libsoup 3, it answers a challenge with its password but without its body. So the body of a
//!   challenged request is kept for the next request on the same connection.
//! - It sends a stream in many PUTs, and all but the first say `Content-Range: bytes FIRST-LAST/*`.
//!   Each of those becomes a conditional put of the value so far and the new bytes, if its
//!   [`Mark`] shows that value to be of the same stream.

use std::sync::Arc;

use futures::TryStreamExt;
use hyper::header::{
    CONNECTION, CONTENT_LENGTH, CONTENT_RANGE, HeaderValue, IF_MATCH, IF_NONE_MATCH,
};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Uri};
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use shardwright_api::{Error, Etag, Key, Name, Refusal, Service};

use crate::agent::{SOUP_SINK, has_dropped_body, is_agent};
use crate::auth::caller::Caller;
use crate::auth::{tenure, token};
use crate::raw_body::RawBody;
use crate::reply::error::from_service;
use crate::reply::{self, Finding};
use crate::request::{COPY_SOURCE, Request};
use crate::stream_mark::Mark;
use crate::stream_stops::CONTESTED_HEADER;

/// Whether a request comes straight from that sink. A proxy may use one connection for many clients,
/// and a stranger's body must not be stored under another's token.
pub fn is_direct(headers: &HeaderMap) -> bool {
    is_agent(headers, SOUP_SINK)
        && headers.get(CONNECTION).is_some_and(|value| value == "Keep-Alive")
        && !["x-forwarded-for", "forwarded", "via"].iter().any(|name| headers.contains_key(*name))
}

/// The body of a connection's last request, if that was challenged. It is a request's extension.
#[derive(Clone, Default)]
pub struct Challenged(Arc<Mutex<Option<(Uri, RawBody)>>>);

impl Challenged {
    /// Reads the body to its end, and keeps it. Says whether that could be done.
    pub async fn keep(&self, head: &Parts, mut body: RawBody) -> bool {
        let is_kept = body.hold_for_client().await.is_ok();
        *self.0.lock() = is_kept.then(|| (head.uri.clone(), body));
        is_kept
    }

    /// Gives a request the body that it had when it was challenged, if it has dropped that.
    pub fn restore(head: &mut Parts, body: &mut RawBody) {
        if let Some(Challenged(kept)) = head.extensions.get()
            && let Some((uri, kept)) = kept.lock().take()
            && let Some(length) =
                kept.length().filter(|_| uri == head.uri && has_dropped_body(head))
        {
            head.headers.insert(CONTENT_LENGTH, length.into());
            *body = kept;
        }
    }
}

/// How many bytes come before those of a request, if it is a piece of a stream.
pub fn start_of(request: &Request) -> Option<u64> {
    let head = request.head;
    if head.method != Method::PUT || !is_agent(&head.headers, SOUP_SINK) {
        return None;
    }
    let is_special = [IF_MATCH.as_str(), IF_NONE_MATCH.as_str(), COPY_SOURCE]
        .iter()
        .any(|name| head.headers.contains_key(*name));
    if is_special || request.key.is_empty() || request.query.beyond(&[]).is_some() {
        return None;
    }
    token::presented(&head.headers)?;
    let text = |name| head.headers.get(name).map(HeaderValue::to_str)?.ok();
    if !head.headers.contains_key(CONTENT_RANGE) {
        return Some(0);
    }
    let range = text(CONTENT_RANGE)?.strip_prefix("bytes ")?.strip_suffix("/*")?;
    let (first, last) = range.split_once('-')?;
    let [first, last, length] =
        [first, last, text(CONTENT_LENGTH)?].map(|it| it.parse::<u64>().ok());
    (last?.checked_sub(first?)? == length?.checked_sub(1)?).then_some(first?)
}

/// Makes a piece into a put of the whole stream so far. It must have been authorised.
pub async fn make_whole(
    service: &dyn Service,
    caller: &Caller,
    key: Key,
    start: u64,
    headers: &mut HeaderMap,
    body: &mut RawBody,
) -> S3Result<()> {
    headers.remove(CONTENT_RANGE);
    let fresh = Mark::new(&key, headers, body.connection.client_address());
    let (bucket, name) = (key.bucket.clone(), Name::Key(key));
    let found = match start {
        0 => service.head(&name).await.map(|info| (info, None)),
        _ => (service.get(body.connection.client(), &name, None).await)
            .map(|value| (value.info, Some(value.body))),
    };
    if start == 0 && matches!(found, Err(Error::Refused(Refusal::NoSuchKey))) {
        headers.insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
        fresh.set_in(headers);
        return Ok(());
    }
    let (info, earlier) = found.map_err(from_service)?;
    // The answer tells something of this value, so it needs the right that a GET would.
    if let Some(grantee) = caller.grantee() {
        tenure::confirm(service, &grantee, &bucket, Finding::Version(info.position)).await?;
    }
    let own = fresh.kept_with(&info);
    let Some(earlier) = earlier else {
        headers.insert(IF_MATCH, reply::quoted(info.attributes.etag));
        own.map_or(fresh, |mark| mark.replacing(&info)).set_in(headers);
        return Ok(());
    };
    if info.size < start {
        return Err(s3_error!(PreconditionFailed, "the bytes before this range are missing"));
    }
    let is_contested = headers.contains_key(CONTESTED_HEADER);
    let Some(mark) = own.filter(|mark| !is_contested && !mark.has_rival_at(start)) else {
        return Err(s3_error!(
            PreconditionFailed,
            "this key has had another stream: give each run of a sink a token or a key of its own"
        ));
    };
    mark.set_in(headers);
    // A longer value may be this very write's. It then fails its condition, unless it has a write id
    // that shows it to be a copy.
    let etag = if info.size == start { info.attributes.etag } else { Etag::of([0; 16]) };
    headers.insert(IF_MATCH, reply::quoted(etag));
    body.prepend(earlier.map_err(from_service), start).await
}
