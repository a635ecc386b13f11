//! The encoders that can be told from other clients only by their `User-Agent`.

use hyper::header::{CONTENT_LENGTH, USER_AGENT};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};

/// ffmpeg, and whatever else is built on libavformat.
pub const FFMPEG: &str = "Lavf/";
/// GStreamer's `souphttpclientsink`.
pub const SOUP_SINK: &str = "GStreamer";

/// Whether a request's `User-Agent` begins with this name.
pub fn is_agent(headers: &HeaderMap, name: &str) -> bool {
    headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(name.as_bytes()))
}

/// `souphttpclientsink` never means to put nothing. But with libsoup 3 it answers a challenge without
/// the body that it sent at first.
pub fn has_dropped_body(head: &Parts) -> bool {
    head.method == Method::PUT
        && head.headers.get(CONTENT_LENGTH).is_some_and(|length| length == "0")
        && is_agent(&head.headers, SOUP_SINK)
}
