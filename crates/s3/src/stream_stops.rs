//! How far each stream of GStreamer's `souphttpclientsink` has got, by the pieces that came through here.
//!
//! A value's [mark](crate::stream_mark) goes when the value is deleted or replaced, but its sink may still
//! run. A sink knows one address, so the front or the server at that address remembers it too.

use std::collections::HashMap;

use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_RANGE, HOST, HeaderValue};
use hyper::{HeaderMap, Method, Request, StatusCode};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};

use crate::agent::{SOUP_SINK, is_agent};

/// Says of a piece that two of its sender's streams have got as far as its start.
pub const CONTESTED_HEADER: &str = "shardwright-contested";
/// At least so many of the latest senders are remembered, each with so many streams.
const MAX_SENDERS: usize = 1 << 14;
const MAX_STREAMS: usize = 64;

/// A hash of a token, a key and an address.
type Sender = [u8; 32];
/// A stream's size, and the position of its last piece.
type Stop = (u64, u64);

/// The streams of the newer senders, and of the older ones.
#[derive(Default)]
pub struct StreamStops(Mutex<[HashMap<Sender, Vec<Stop>>; 2]>);

/// A piece that is being stored.
pub struct Piece {
    sender: Sender,
    start: u64,
    end: u64,
}

impl StreamStops {
    /// Begins a request, if it is a piece. One that may be another stream's gets [`CONTESTED_HEADER`].
    pub fn begin<B>(&self, request: &mut Request<B>) -> Option<Piece> {
        let headers = request.headers();
        if request.method() != Method::PUT || !is_agent(headers, SOUP_SINK) {
            return None;
        }
        let start: u64 = match headers.get(CONTENT_RANGE) {
            Some(range) => {
                range.to_str().ok()?.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()?
            }
            None => 0,
        };
        let end = start.checked_add(number(headers, CONTENT_LENGTH.as_str())?)?;
        let mut hash = Sha256::new_with_prefix(request.uri().path());
        for name in [AUTHORIZATION.as_str(), HOST.as_str(), "x-forwarded-for"] {
            hash.update("\n");
            headers.get_all(name).iter().next_back().inspect(|value| hash.update(value));
        }
        let sender = hash.finalize().into();
        let generations = self.0.lock();
        let stops = generations.iter().filter_map(|senders| senders.get(&sender)).flatten();
        if stops.filter(|&&(size, _)| size == start).count() > 1 {
            request.headers_mut().insert(CONTESTED_HEADER, HeaderValue::from_static("true"));
        }
        Some(Piece { sender, start, end })
    }

    /// Notes a piece's answer.
    pub fn end(
        &self,
        Piece { sender, start, end }: Piece,
        status: StatusCode,
        headers: &HeaderMap,
    ) {
        let [newer, older] = &mut *self.0.lock();
        let mut stops = newer.remove(&sender).or_else(|| older.remove(&sender)).unwrap_or_default();
        let stored = number(headers, "x-shardwright-position").filter(|_| status.is_success());
        // A sink gives up when it finds its value gone.
        if (stored.is_some() || status == StatusCode::NOT_FOUND)
            && let Some(at) = stops.iter().position(|&(size, _)| size == start)
        {
            stops.remove(at);
        }
        stops.extend(stored.map(|position| (end, position)).filter(|stop| !stops.contains(stop)));
        stops.drain(..stops.len().saturating_sub(MAX_STREAMS));
        if newer.len() >= MAX_SENDERS {
            *older = std::mem::take(newer);
        }
        if !stops.is_empty() {
            newer.insert(sender, stops);
        }
    }
}

fn number(headers: &HeaderMap, name: &str) -> Option<u64> {
    headers.get(name)?.to_str().ok()?.parse().ok()
}
