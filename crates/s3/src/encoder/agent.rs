//! Telling encoders by their headers, and the ways of publishing that fronts and servers refuse.

use hyper::header::{CONNECTION, USER_AGENT};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};

use crate::request::head;
use crate::transport::socket::Latest;

/// A way of publishing that would lose or mix what is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusedEncoder {
    /// ffmpeg with `-http_persistent` sends puts on one connection and deletes on another, and waits on
    /// neither. A put may still lie in its own kernel when the delete comes.
    PersistentFfmpeg,
    /// GStreamer's `souphttpclientsink` sends a stream in many puts, which do not say whose they are.
    SoupSink,
}

impl RefusedEncoder {
    /// Recognises even a first write, so that nothing of such a stream is stored.
    pub fn of(head: &Parts) -> Option<RefusedEncoder> {
        let Parts { method, headers, .. } = head;
        if !matches!(*method, Method::PUT | Method::POST | Method::DELETE) {
            None
        } else if head::says(headers, CONNECTION, "keep-alive") && is_ffmpeg(headers) {
            Some(RefusedEncoder::PersistentFfmpeg)
        } else {
            // An S3 client says this header, and may be named after the pipeline that it runs in.
            let is_sink =
                is_named(headers, "GStreamer") && !headers.contains_key("x-amz-content-sha256");
            (is_sink && method == Method::PUT).then_some(RefusedEncoder::SoupSink)
        }
    }

    /// The phrase after the status, which is all that ffmpeg shows of an answer.
    pub fn reason(self) -> &'static str {
        match self {
            RefusedEncoder::PersistentFfmpeg => "Leave out -http_persistent",
            RefusedEncoder::SoupSink => "Use curlhttpsink",
        }
    }

    /// What is wrong, and what to do instead.
    pub fn message(self) -> &'static str {
        match self {
            RefusedEncoder::PersistentFfmpeg => {
                "ffmpeg's writes on persistent connections cannot be kept in order: leave out \
                 -http_persistent and -multiple_requests"
            }
            RefusedEncoder::SoupSink => PIECES,
        }
    }

    /// How its connection ends. ffmpeg reads no answers, so only a reset makes it fail.
    pub fn latest(self) -> Latest {
        match self {
            RefusedEncoder::PersistentFfmpeg => Latest::Reset,
            RefusedEncoder::SoupSink => Latest::Ordinary,
        }
    }
}

/// Why a put with `Content-Range` is refused, whatever its client is called.
pub const PIECES: &str = "a value cannot be put in pieces with Content-Range, as GStreamer's \
     souphttpclientsink does: use curlhttpsink, or send it in one request";

/// Whether a request is from ffmpeg, or whatever else is built on libavformat. Users can rename it, but
/// it also asks for a radio station's metadata, as no other writer does.
pub fn is_ffmpeg(headers: &HeaderMap) -> bool {
    headers.contains_key("icy-metadata") || is_named(headers, "Lavf/")
}

fn is_named(headers: &HeaderMap, name: &str) -> bool {
    headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(name.as_bytes()))
}
