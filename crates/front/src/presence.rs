//! Whether a signed write's client still waits for it.
//!
//! An encoder hangs up at once, and means its write to be stored. An SDK hangs up when it has given the write
//! up. It may then repeat the write elsewhere and go on to others, which a further copy from here would undo.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::request::Parts;
use shardwright_api::ONCE_HEADER;
use shardwright_s3::proxying::WRITE_ID_HEADER;
use tokio::time::Instant;

use crate::credentials;

/// A client that hangs up at once may mean its write to be stored, so that has this long to get its turn, and its one attempt.
const GRACE: Duration = Duration::from_secs(1);

/// A connection's client. It has left once this is dropped.
#[derive(Default)]
pub struct Presence(Arc<OnceLock<Instant>>);

/// What a signed write knows of its client.
#[derive(Clone)]
pub struct Signer {
    left_at: Arc<OnceLock<Instant>>,
    /// The client gave the write its id, and may be repeating it under that.
    pub has_own_id: bool,
}

impl Signer {
    /// Whether it left so long ago that it may have gone on to other writes.
    pub fn is_long_gone(&self) -> bool {
        self.left_at.get().is_some_and(|at| at.elapsed() > GRACE)
    }
}

impl Presence {
    /// Gives a write its [`Signer`], unless it is an encoder's.
    pub fn attend(&self, head: &mut Parts) {
        if !credentials::is_encoders(head) {
            let has_own_id =
                [ONCE_HEADER, WRITE_ID_HEADER].iter().any(|&it| head.headers.contains_key(it));
            head.extensions.insert(Signer { left_at: self.0.clone(), has_own_id });
        }
    }

    pub fn note_leaving(&self) {
        self.0.get_or_init(Instant::now);
    }
}

impl Drop for Presence {
    fn drop(&mut self) {
        self.note_leaving();
    }
}

/// A write's signer, if that has left.
pub fn departed_signer(head: &Parts) -> Option<&Signer> {
    head.extensions.get().filter(|it: &&Signer| it.left_at.get().is_some())
}
