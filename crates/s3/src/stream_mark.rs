//! Telling which stream of GStreamer's `souphttpclientsink` a value holds.
//!
//! Each piece comes on a new connection and names no stream. So a value keeps a [`Mark`] of its sender
//! in its metadata. One sender's streams differ only in how far they have got. Where two have got
//! equally far, neither may go on. Silence does not show that a stream has ended.

use std::net::IpAddr;

use hyper::HeaderMap;
use sha2::{Digest, Sha256};
use shardwright_api::{Info, Key};

use crate::auth::token;
use crate::object::stored;
use crate::reply;

const HEADER: &str = "x-amz-meta-shardwright-stream";
const MAX_RIVALS: usize = 16;
/// No piece continues a stream of this size, so it stands for the rivals that no longer fit.
const ANY_SIZE: u64 = 0;

/// Who has sent a value, and which other streams that sender may still be sending.
pub struct Mark {
    sender: u64,
    /// The size at which each was replaced, and when it was last written. The newest is first.
    rivals: Vec<(u64, u64)>,
}

impl Mark {
    /// The mark of a request's sender. The token keeps readers from finding out the address. The key
    /// keeps a copy of the value, which has its metadata, from passing for another key's stream.
    pub fn new(key: &Key, headers: &HeaderMap, peer: IpAddr) -> Mark {
        let mut hash = Sha256::new_with_prefix(&*token::presented(headers).unwrap_or_default());
        hash.update(serde_json::json!([key.bucket, key.key]).to_string());
        // The proxy need not be trusted, since the token could replace the value anyway.
        match headers.get_all("x-forwarded-for").iter().next_back() {
            Some(address) => hash.update(address),
            None => hash.update(peer.to_canonical().to_string()),
        }
        let sender = *hash.finalize().first_chunk().expect("SHA-256 has 32 bytes");
        Mark { sender: u64::from_be_bytes(sender), rivals: Vec::new() }
    }

    /// A value's mark, if it has the same sender as this one.
    pub fn kept_with(&self, value: &Info) -> Option<Mark> {
        let mut headers = HeaderMap::new();
        stored::decode(&value.attributes.headers, &mut headers).ok()?;
        let (sender, rivals) = serde_json::from_slice(headers.get(HEADER)?.as_bytes()).ok()?;
        (sender == self.sender).then_some(Mark { sender, rivals })
    }

    /// The mark of a new stream, which replaces the value that has this one.
    pub fn replacing(mut self, value: &Info) -> Mark {
        self.rivals.retain(|&(size, _)| size != value.size);
        self.rivals.insert(0, (value.size, value.modified_ms));
        if self.rivals.len() > MAX_RIVALS {
            self.rivals.truncate(MAX_RIVALS);
            self.rivals[MAX_RIVALS - 1].0 = ANY_SIZE;
        }
        self
    }

    /// Whether a piece that begins here may belong to a stream that has been replaced.
    pub fn has_rival_at(&self, start: u64) -> bool {
        self.rivals.iter().any(|&(size, _)| size == start || size == ANY_SIZE)
    }

    /// Has a put store this mark.
    pub fn set_in(&self, headers: &mut HeaderMap) {
        let text = serde_json::json!([self.sender, self.rivals]).to_string();
        headers.insert(HEADER, reply::text(text));
    }
}
