//! The body of a request that has been challenged for its password. GStreamer's `souphttpclientsink`
//! repeats such a request without its body, so that is kept for the next request on the connection.

use bytes::Bytes;
use http::Uri;
use http::header::CONTENT_LENGTH;
use http::request::Parts;
use shardwright_s3::proxying::{awaits_challenge, has_dropped_body, may_drop_body};
use tokio::io::AsyncRead;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::http1::{Head, Input};

/// Anybody can send such a body, so it takes nothing from the spool.
static MEMORY_BYTES: Semaphore = Semaphore::const_new(64 << 20);

pub struct Challenged {
    uri: Uri,
    pieces: Vec<Bytes>,
    _memory: SemaphorePermit<'static>,
}

impl Challenged {
    /// Reads a request's body, if that will be challenged and is to be kept.
    pub async fn keep(
        head: &Head,
        input: &mut Input<impl AsyncRead + Unpin>,
    ) -> Option<Challenged> {
        let Head { parts, awaits_continue, .. } = head;
        if !may_drop_body(&parts.headers) || !awaits_challenge(parts) || *awaits_continue {
            return None;
        }
        let length = parts.headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()?;
        let _memory = MEMORY_BYTES.try_acquire_many(length).ok()?;
        let mut pieces = Vec::new();
        loop {
            let (piece, is_last) = input.piece().await.ok()?;
            pieces.push(piece);
            if is_last {
                return Some(Challenged { uri: parts.uri.clone(), pieces, _memory });
            }
        }
    }

    /// Gives the next request this body, if it has dropped it.
    pub fn restore(self, head: &mut Parts, input: &mut Input<impl AsyncRead + Unpin>) {
        if head.uri == self.uri && has_dropped_body(head) {
            let body = self.pieces.concat();
            head.headers.insert(CONTENT_LENGTH, body.len().into());
            input.insert_body(&body);
        }
    }
}
