//! Reading a value out of the backup, piece by piece.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::Payload;
use tokio::io::AsyncWriteExt;

use crate::format::Piece;
use crate::store::Store;
use crate::tasks::spawned;

/// A larger value or part passes through a temporary file.
const MEMORY_BYTES: u64 = 16 << 20;
/// This many pieces of a value are being read, and as many of its parts written.
pub const PIECES_IN_FLIGHT: usize = 3;

/// A value's verified bytes, on their way from the backup.
pub struct Source {
    pieces: BoxStream<'static, Result<Bytes>>,
    /// What comes before those.
    pub rest: Bytes,
}

impl Source {
    pub fn new(store: &Store, pieces: Vec<Piece>) -> Source {
        let store = store.clone();
        let read = move |piece| {
            let store = store.clone();
            spawned(async move { store.read(&piece).await })
        };
        let pieces = stream::iter(pieces).map(read).buffered(PIECES_IN_FLIGHT).boxed();
        Source { pieces, rest: Bytes::new() }
    }

    async fn next(&mut self, most: u64) -> Result<Bytes> {
        if self.rest.is_empty() {
            self.rest = self.pieces.try_next().await?.context("its pieces are too few")?;
        }
        Ok(self.rest.split_to(most.min(self.rest.len() as u64) as usize))
    }

    pub async fn take(&mut self, mut len: u64) -> Result<Payload> {
        let mut chunks = Vec::new();
        let spool = (len > MEMORY_BYTES).then(tempfile::tempfile).transpose();
        let mut spool = spool.context("cannot make a file in TMPDIR")?.map(tokio::fs::File::from);
        while len > 0 {
            let chunk = self.next(len).await?;
            len -= chunk.len() as u64;
            match &mut spool {
                Some(file) => file.write_all(&chunk).await.context("cannot write to TMPDIR")?,
                None => chunks.push(chunk),
            }
        }
        let Some(mut file) = spool else {
            return Ok(if chunks.len() == 1 {
                chunks.remove(0).into()
            } else {
                chunks.concat().into()
            });
        };
        file.flush().await.context("cannot write to TMPDIR")?;
        let file = file.into_std().await;
        Ok(tokio::task::spawn_blocking(|| Payload::file(file)).await??)
    }
}
