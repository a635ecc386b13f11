//! Whether a signed write's client still waits for it.
//!
//! An encoder hangs up at once, and means its write to be stored. An SDK hangs up when it has given the write
//! up. It may then repeat the write elsewhere and go on to others, which a further copy from here would undo.
//!
//! But a client that hangs up at once may mean its write to be stored, so that has a [`GRACE`] to get its one attempt.
//! The kernel is asked each time, since the connection's reader may be waiting for room, or for an earlier write.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::request::Parts;
use shardwright_s3::proxying::GRACE;
use tokio::time::Instant;

use crate::outside::Peer;
use crate::{credentials, facts};

/// A connection's client. It has left once this is dropped.
pub struct Presence(Arc<Client>);

struct Client {
    peer: Peer,
    /// The earliest time at which it can have left.
    left_at: OnceLock<Instant>,
}

/// What a signed write knows of its client.
#[derive(Clone)]
pub struct Signer {
    client: Arc<Client>,
}

impl Client {
    fn left_at(&self) -> Option<Instant> {
        self.left_at.get().copied().or_else(|| self.peer.has_hung_up().then(|| self.note_leaving()))
    }

    fn note_leaving(&self) -> Instant {
        *self.left_at.get_or_init(|| Instant::now() - self.peer.silent_for())
    }
}

impl Signer {
    pub fn has_left(&self) -> bool {
        self.client.left_at().is_some()
    }

    pub fn client(&self) -> facts::Client {
        match self.client.left_at() {
            None => facts::Client::Waits,
            Some(at) if at.elapsed() <= GRACE => facts::Client::JustLeft,
            Some(_) => facts::Client::LongGone,
        }
    }

    /// How long ago its last bytes reached the kernel.
    pub fn silent_for(&self) -> Duration {
        self.client.peer.silent_for()
    }
}

impl Presence {
    pub fn of(peer: impl Into<Peer>) -> Presence {
        Presence(Arc::new(Client { peer: peer.into(), left_at: OnceLock::new() }))
    }

    /// Gives a write its [`Signer`], unless it is an encoder's.
    pub fn attend(&self, head: &mut Parts) -> Option<Signer> {
        let signer = Signer { client: self.0.clone() };
        (!credentials::is_encoders(head)).then_some(signer).inspect(|it| {
            head.extensions.insert(it.clone());
        })
    }

    pub fn note_leaving(&self) {
        self.0.note_leaving();
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        self.note_leaving();
    }
}
