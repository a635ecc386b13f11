//! A request's head, and what it says of its body and its connection.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;

use bytes::Bytes;
use httparse::Status;
use hyper::header::{
    CONNECTION, CONTENT_LENGTH, EXPECT, HeaderName, HeaderValue, TRANSFER_ENCODING,
};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Request, Uri, Version};

use crate::request::head::says;

const MAX_HEAD_BYTES: usize = 32 << 10;
/// Room for all that a value may keep, and for the headers that write it and sign for that.
const MAX_HEADERS: usize = shardwright_api::MAX_STORED_HEADERS + 28;

/// A request without its body.
pub struct Head {
    /// They keep no memory but a copy of the head's bytes.
    pub parts: Parts,
    /// The length of the head itself.
    pub bytes: usize,
    /// The length of the body, unless that comes in chunks.
    pub body_bytes: Option<u64>,
    /// The connection must be closed after the answer.
    pub is_last: bool,
    /// The client sends its body only after `100 Continue`.
    pub awaits_continue: bool,
    /// HTTP says where its body ends, but another program might think otherwise.
    pub is_doubtful: bool,
}

pub fn malformed(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

fn too_long() -> io::Error {
    io::Error::new(ErrorKind::FileTooLarge, "the headers are too long")
}

impl Head {
    /// Parses the start of a buffer, if that has a whole head. It fails with `InvalidData` or `FileTooLarge`.
    pub(super) fn parse(buffer: &[u8]) -> io::Result<Option<Head>> {
        let buffer = &buffer[..buffer.len().min(MAX_HEAD_BYTES)];
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADERS];
        let mut parsed = httparse::Request::new(&mut []);
        let bytes = match parsed.parse_with_uninit_headers(buffer, &mut headers) {
            Ok(Status::Complete(bytes)) => bytes,
            Ok(Status::Partial) if buffer.len() < MAX_HEAD_BYTES => return Ok(None),
            Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => return Err(too_long()),
            Err(error) => return Err(malformed(error)),
        };
        let copy = Bytes::copy_from_slice(&buffer[..bytes]);
        let copy_of = |part: &[u8]| match part.first().and_then(|it| buffer.element_offset(it)) {
            Some(start) => copy.slice(start..start + part.len()),
            None => Bytes::new(),
        };
        let (mut parts, ()) = Request::new(()).into_parts();
        let [method, target] =
            [parsed.method, parsed.path].map(|it| it.unwrap_or_default().as_bytes());
        parts.method = Method::from_bytes(method).map_err(malformed)?;
        parts.uri = Uri::from_maybe_shared(copy_of(target)).map_err(malformed)?;
        parts.version = if parsed.version == Some(0) { Version::HTTP_10 } else { Version::HTTP_11 };
        parts.headers.reserve(parsed.headers.len());
        for header in parsed.headers.iter() {
            let name = HeaderName::from_bytes(header.name.as_bytes()).map_err(malformed)?;
            let value = HeaderValue::from_maybe_shared(copy_of(header.value)).map_err(malformed)?;
            parts.headers.append(name, value);
        }
        Head::of(parts, bytes).map(Some)
    }

    fn of(mut parts: Parts, bytes: usize) -> io::Result<Head> {
        let (headers, is_old) = (&mut parts.headers, parts.version == Version::HTTP_10);
        let count = |name| headers.get_all(name).iter().count();
        let is_doubtful = count(CONTENT_LENGTH) + count(TRANSFER_ENCODING) > 1;
        let mut is_last = says(headers, CONNECTION, "close")
            || is_old && !says(headers, CONNECTION, "keep-alive");
        let awaits_continue = !is_old && says(headers, EXPECT, "100-continue");
        let length = stated_length(headers)?;
        let Some(codings) = headers.get_all(TRANSFER_ENCODING).iter().next_back() else {
            if let Some(length) = length.filter(|_| is_doubtful) {
                headers.insert(CONTENT_LENGTH, length.into());
            }
            let body_bytes = length.or(Some(0));
            return Ok(Head { parts, bytes, body_bytes, is_last, awaits_continue, is_doubtful });
        };
        let last = codings.as_bytes().rsplit(|&byte| byte == b',').next().unwrap_or_default();
        if is_old || !last.trim_ascii().eq_ignore_ascii_case(b"chunked") {
            return Err(malformed("a body needs Content-Length, or Transfer-Encoding: chunked"));
        }
        let is_doubtful = is_doubtful || last.len() < codings.len();
        is_last |= headers.remove(CONTENT_LENGTH).is_some();
        Ok(Head { parts, bytes, body_bytes: None, is_last, awaits_continue, is_doubtful })
    }
}

fn stated_length(headers: &HeaderMap) -> io::Result<Option<u64>> {
    let mut stated = None;
    for value in headers.get_all(CONTENT_LENGTH) {
        let digits = value.to_str().ok().filter(|it| it.bytes().all(|it| it.is_ascii_digit()));
        let length = digits.and_then(|it| it.parse().ok());
        if length.is_none() || stated.is_some() && stated != length {
            return Err(malformed("Content-Length must be one number"));
        }
        stated = length;
    }
    Ok(stated)
}
