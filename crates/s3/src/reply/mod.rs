//! The pieces that answers are made of.

pub(crate) mod document;
pub mod error;
pub(crate) mod failure;
pub(crate) mod referral;

use std::fmt::Write;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::http::response::Parts;
use hyper::{HeaderMap, StatusCode};
use s3s::{Body, S3ErrorCode, S3Result};
use serde::Serialize;
use shardwright_api::{Etag, Position};

use crate::http1::{Framing, Heading};
use crate::request::date;

pub type Reply = hyper::Response<Body>;

/// The answer to a plain GET has no more than this.
const USUAL_HEADERS: usize = 12;
pub const POSITION: HeaderName = HeaderName::from_static("x-shardwright-position");
pub const REQUEST_ID: HeaderName = HeaderName::from_static("x-amz-request-id");

/// On an answer with provisional bytes, a position from after their upload began. The reader's right
/// is judged as for a version at that position.
#[derive(Clone, Copy)]
pub struct ConfirmedAt(pub Position);

/// What the outcome of a read shows of the store.
pub enum Finding {
    /// The server has failed.
    Nothing,
    /// The key is missing.
    Absence,
    /// The write at this position.
    Version(Position),
    /// Something whose position is not known, such as a listing, or the size in a 416.
    Other,
}

impl Finding {
    pub fn of(outcome: &S3Result<Reply>) -> Finding {
        let position = |reply: &Reply| reply.headers().get(POSITION)?.to_str().ok()?.parse().ok();
        let confirmed_at = |reply: &Reply| reply.extensions().get().map(|&ConfirmedAt(at)| at);
        match outcome.as_ref().map(|reply| position(reply).or_else(|| confirmed_at(reply))) {
            Ok(Some(position)) => Finding::Version(position),
            Err(error) if *error.code() == S3ErrorCode::NoSuchKey => Finding::Absence,
            Err(error) if error.status_code().is_none_or(|status| status.is_server_error()) => {
                Finding::Nothing
            }
            _ => Finding::Other,
        }
    }
}

pub fn new_request_id() -> String {
    hex_simd::encode_to_string(rand::random::<u64>().to_be_bytes(), hex_simd::AsciiCase::Upper)
}

pub fn empty(status: StatusCode) -> Reply {
    let mut reply = Reply::new(Body::empty());
    *reply.status_mut() = status;
    *reply.headers_mut() = HeaderMap::with_capacity(USUAL_HEADERS);
    reply
}

pub fn typed(content_type: &'static str, body: Body) -> Reply {
    let mut reply = Reply::new(body);
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}

pub fn json(value: &impl Serialize) -> Reply {
    let mut body = Vec::new();
    push_json_line(&mut body, value);
    typed("application/json", body.into())
}

pub fn push_json_line(text: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(&mut *text, value).expect("our JSON has only strings for keys");
    text.push(b'\n');
}

/// A streamed body. An error closes the connection, so the client cannot mistake a part for the
/// whole.
pub fn stream<E>(pieces: impl Stream<Item = Result<Bytes, E>> + Send + 'static) -> Body
where
    E: std::error::Error + Send + Sync + 'static,
{
    Body::http_body_unsync(StreamBody::new(pieces.map_ok(Frame::data)))
}

pub fn at(position: Position, mut reply: Reply) -> Reply {
    reply.headers_mut().insert(POSITION, position.0.into());
    reply
}

/// A header value from text that we formatted ourselves.
pub fn text(text: String) -> HeaderValue {
    text.try_into().expect("we format only visible ASCII")
}

pub fn quoted(etag: Etag) -> HeaderValue {
    // Spare capacity would cost another allocation.
    let mut quoted = String::with_capacity(34);
    write!(quoted, "\"{etag}\"").expect("a string takes any text");
    text(quoted)
}

pub fn date(since_1970_ms: u64) -> HeaderValue {
    text(date::format(time(since_1970_ms)))
}

/// A listing's times have milliseconds. In whole seconds an object could seem older than the file
/// that it was just made from, and `aws s3 sync` would send it again.
pub fn exact_time(since_1970_ms: u64) -> SystemTime {
    time(since_1970_ms) + Duration::from_millis(since_1970_ms % 1000)
}

/// A stored time, in the whole seconds of HTTP and within the years that it can print.
pub fn time(since_1970_ms: u64) -> SystemTime {
    const END_OF_9999_S: u64 = 253_402_300_799;
    UNIX_EPOCH + Duration::from_secs((since_1970_ms / 1000).min(END_OF_9999_S))
}

/// A reply whose body is in memory, as the last bytes of a connection.
pub fn as_last_bytes(reply: Reply) -> Vec<u8> {
    let (Parts { status, mut headers, version, .. }, body) = reply.into_parts();
    let body = body.bytes().unwrap_or_default();
    headers.insert(CONTENT_LENGTH, body.len().into());
    let framing = Framing::Length(body.len() as u64);
    let heading = Heading { status, reason: None, headers, framing, version, is_last: true };
    [&heading.into_bytes(), &body[..]].concat()
}
