//! The headers that are about one connection. Requests are framed anew for the servers, so the two cannot
//! disagree about where one ends.

use http::HeaderMap;
use http::header::{CONNECTION, CONTENT_LENGTH, TE, TRANSFER_ENCODING, UPGRADE};

/// Whether a request declares a body.
pub fn has_body(headers: &HeaderMap) -> bool {
    headers.contains_key(TRANSFER_ENCODING)
        || headers.get(CONTENT_LENGTH).is_some_and(|length| length != "0")
}

pub fn declared_bytes(headers: &HeaderMap) -> Option<u64> {
    headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}

/// Removes the headers that are about one connection.
pub fn remove_hop_headers(headers: &mut HeaderMap) {
    for name in [CONNECTION.as_str(), TE.as_str(), UPGRADE.as_str(), "keep-alive"] {
        headers.remove(name);
    }
}
