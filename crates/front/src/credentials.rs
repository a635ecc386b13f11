//! What the front knows of credentials, which only the servers can verify.
//!
//! A write is *proven* once a server has asked for its body, or has accepted its token before. A
//! signature proves only its own request, since anybody can name a key.

use std::collections::HashSet;

use http::header::AUTHORIZATION;
use http::request::Parts;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use shardwright_s3::proxying::{is_ffmpeg, presented_token};

use crate::http1;

/// Beyond so many, all are forgotten, and each is proven again by its next write.
const MAX_TOKENS: usize = 1 << 17;

/// The hashes of the tokens that servers have accepted.
#[derive(Default)]
pub struct ProvenTokens(Mutex<HashSet<[u8; 32]>>);

impl ProvenTokens {
    pub fn has(&self, sender: &[u8; 32]) -> bool {
        self.0.lock().contains(sender)
    }

    pub fn add(&self, sender: &[u8; 32]) {
        let mut tokens = self.0.lock();
        if tokens.len() >= MAX_TOKENS {
            tokens.clear();
        }
        tokens.insert(*sender);
    }

    pub fn remove(&self, sender: &[u8; 32]) {
        self.0.lock().remove(sender);
    }
}

pub fn has_token(head: &Parts) -> bool {
    presented_token(&head.headers).is_some()
}

/// Whether a write's client may hang up at once, and never sends it again.
pub fn is_encoders(head: &Parts) -> bool {
    has_token(head) || is_ffmpeg(&head.headers)
}

/// Whether a server verifies a request's credential before it asks for the body. It cannot if a
/// signature covers a hash of the body that is not declared.
pub fn can_be_proven(head: &Parts) -> bool {
    let has = |name: &str| head.headers.contains_key(name);
    http1::has_body(&head.headers)
        && (has_token(head) || !has(AUTHORIZATION.as_str()) || has("x-amz-content-sha256"))
}

/// Whether a stranger who sent this write in another's name would be found out before its turn.
pub fn is_checkable(head: &Parts) -> bool {
    has_token(head) || can_be_proven(head)
}

/// Whether a request has a signature that covers a header.
pub fn signs_header(head: &Parts, name: &str) -> bool {
    let header = head.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let text = percent_decode_str(header.or(head.uri.query()).unwrap_or_default());
    text.decode_utf8_lossy().split_once("SignedHeaders=").is_some_and(|(_, rest)| {
        rest.split([',', '&', ' ']).take(1).flat_map(|list| list.split(';')).any(|it| it == name)
    })
}
