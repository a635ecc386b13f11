//! Telling encoders by their headers, and the ways of publishing that fronts and servers refuse.

use hyper::header::{ACCEPT, CONNECTION, TRANSFER_ENCODING, USER_AGENT};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};

use crate::auth::token::awaits_challenge;
use crate::head;
use crate::socket::Latest;

/// A way of publishing that would lose or mix what is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusedEncoder {
    /// ffmpeg with `-http_persistent` sends puts on one connection and deletes on another, and waits on
    /// neither. A put may still lie in its own kernel when the delete comes.
    PersistentFfmpeg,
    /// GStreamer's `souphttpclientsink` sends a stream in many puts, which do not say whose they are.
    SoupSink,
    /// GStreamer's `curlhttpsink` waits only a second to be challenged for its password, and then begins its
    /// stream. If it were challenged after that, it would put the rest alone, and report success.
    UnchallengedCurlSink,
}

impl RefusedEncoder {
    /// Recognises even a first write, so that nothing of such a stream is stored.
    pub fn of(head: &Parts, has_body_begun: bool) -> Option<RefusedEncoder> {
        let Parts { method, headers, .. } = head;
        if !matches!(*method, Method::PUT | Method::POST | Method::DELETE) {
            None
        } else if head::says(headers, CONNECTION, "keep-alive") && is_ffmpeg(headers) {
            Some(RefusedEncoder::PersistentFfmpeg)
        } else if has_body_begun && awaits_challenge(head) && is_curl_sink(headers) {
            Some(RefusedEncoder::UnchallengedCurlSink)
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
            RefusedEncoder::UnchallengedCurlSink => "Begun before its challenge",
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
            RefusedEncoder::UnchallengedCurlSink => {
                "this stream began before it could be challenged for its token, and its start would be \
                 lost: run it again, through a front on its own machine"
            }
        }
    }

    /// How its connection ends. ffmpeg reads no answers, so only a reset makes it fail.
    pub fn latest(self) -> Latest {
        match self {
            RefusedEncoder::PersistentFfmpeg => Latest::Reset,
            RefusedEncoder::SoupSink | RefusedEncoder::UnchallengedCurlSink => Latest::Ordinary,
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

/// Whether a stream is from libcurl, and from no program that gives itself a name.
fn is_curl_sink(headers: &HeaderMap) -> bool {
    headers.contains_key(TRANSFER_ENCODING)
        && headers.get(ACCEPT).is_some_and(|types| types == "*/*")
        && !headers.contains_key(USER_AGENT)
}

fn is_named(headers: &HeaderMap, name: &str) -> bool {
    headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(name.as_bytes()))
}
