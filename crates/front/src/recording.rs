//! Reading a request's body onto its tape.

use std::io::{self, ErrorKind};

use shardwright_s3::proxying::{GRACE, Input, ObjectWrite};
use tokio::io::AsyncRead;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::gateway::Gateway;
use crate::presence::Signer;
use crate::tape::Recorder;

/// So much of a refused body is read and discarded. After that, the connection is closed.
const MAX_DISCARDED_BYTES: usize = 32 << 20;

/// What may keep a body from counting as whole.
#[derive(Default)]
pub struct Terms {
    /// For a write that [must be last](shardwright_s3::proxying::MustBeLast). It is told if a request follows.
    pub crossing: Option<oneshot::Sender<()>>,
    pub signer: Option<Signer>,
    /// A later write of its key has gone ahead.
    pub is_overtaken: bool,
    /// For a signed write that has a place, with the time at which its head was read.
    pub signed: Option<(ObjectWrite, Instant)>,
}

/// If this fails, the tape is cut, and no further request can be read.
pub async fn record(
    input: &mut Input<impl AsyncRead + Unpin>,
    mut recorder: Recorder,
    gateway: &Gateway,
    Terms { mut crossing, signer, is_overtaken, signed }: Terms,
) -> io::Result<()> {
    // A hang-up comes behind the bytes in the client's kernel, so it looks new however long those were kept waiting.
    let unread_for = signer.as_ref().map(Signer::silent_for).unwrap_or_default();
    let (mut was_kept_waiting, came_at) = (unread_for > GRACE, Instant::now() - unread_for);
    let could_undo = |(write, read_at): &(ObjectWrite, Instant)| {
        gateway.order.passings.could_undo(&write.sender, &write.path, came_at.min(*read_at))
    };
    let mut discarded_bytes = 0;
    while discarded_bytes <= MAX_DISCARDED_BYTES {
        let (piece, is_last) = gateway.patiently(input.piece()).await?;
        discarded_bytes += if recorder.tape().is_settled() { piece.len() } else { 0 };
        if is_last
            && (was_kept_waiting || is_overtaken || signed.as_ref().is_some_and(could_undo))
            && signer.as_ref().is_some_and(Signer::has_left)
        {
            recorder.forsake();
            return Ok(());
        }
        if let Some(cross) = crossing.take_if(|_| is_last)
            && input.is_followed().await
        {
            _ = cross.send(());
            return Ok(());
        }
        recorder.push(piece, is_last);
        let began = Instant::now();
        recorder.await_room().await;
        was_kept_waiting |= began.elapsed() > GRACE;
        if is_last {
            return Ok(());
        }
    }
    Err(ErrorKind::FileTooLarge.into())
}
