//! The body of a request that has been challenged for its password. GStreamer's `souphttpclientsink`
//! repeats such a request without its body, so that is kept for the next request on the connection.

use std::collections::BTreeMap;

use http::Uri;
use http::header::CONTENT_LENGTH;
use http::request::Parts;
use parking_lot::Mutex;
use shardwright_s3::proxying::{awaits_challenge, has_dropped_body, may_drop_body};
use tokio::io::AsyncRead;

use crate::gateway::Gateway;
use crate::http1::{Head, Input};

const MEMORY_BYTES: usize = 64 << 20;

/// Anybody can send such a body, so it takes nothing from the spool. A real sink answers its challenge at
/// once, so the oldest bodies make way for new ones.
static BODIES: Mutex<Bodies> = Mutex::new(Bodies { kept: BTreeMap::new(), bytes: 0, last: 0 });

struct Bodies {
    kept: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
    last: u64,
}

impl Bodies {
    fn begin(&mut self) -> u64 {
        self.last += 1;
        self.kept.insert(self.last, Vec::new());
        self.last
    }

    fn extend(&mut self, number: u64, piece: &[u8]) {
        let Some(body) = self.kept.get_mut(&number) else { return };
        body.extend_from_slice(piece);
        self.bytes += piece.len();
        while self.bytes > MEMORY_BYTES
            && let Some((_, oldest)) = self.kept.pop_first()
        {
            self.bytes -= oldest.len();
        }
    }

    fn take(&mut self, number: u64) -> Option<Vec<u8>> {
        self.kept.remove(&number).inspect(|body| self.bytes -= body.len())
    }
}

pub struct Challenged {
    uri: Uri,
    number: u64,
}

impl Drop for Challenged {
    fn drop(&mut self) {
        BODIES.lock().take(self.number);
    }
}

impl Challenged {
    /// Reads a request's body, if that will be challenged and is to be kept.
    pub async fn keep(
        head: &Head,
        input: &mut Input<impl AsyncRead + Unpin>,
        gateway: &Gateway,
    ) -> Option<Challenged> {
        let Head { parts, awaits_continue, .. } = head;
        if !may_drop_body(&parts.headers) || !awaits_challenge(parts) || *awaits_continue {
            return None;
        }
        let length: usize = parts.headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()?;
        if length > MEMORY_BYTES {
            return None;
        }
        let challenged = Challenged { uri: parts.uri.clone(), number: BODIES.lock().begin() };
        loop {
            let (piece, is_last) = gateway.patiently(input.piece()).await.ok()?;
            BODIES.lock().extend(challenged.number, &piece);
            if is_last {
                return Some(challenged);
            }
        }
    }

    /// Gives the next request this body, if it has dropped it.
    pub fn restore(self, head: &mut Parts, input: &mut Input<impl AsyncRead + Unpin>) {
        let kept = BODIES.lock().take(self.number);
        if head.uri == self.uri
            && has_dropped_body(head)
            && let Some(body) = kept
        {
            head.headers.insert(CONTENT_LENGTH, body.len().into());
            input.insert_body(&body);
        }
    }
}
