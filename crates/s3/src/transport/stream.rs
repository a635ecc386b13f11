//! What the wrappers around a client's socket have in common.

use std::io::IoSlice;

use bytes::Bytes;
use tokio::io::ReadBuf;

/// Bytes that were taken from a stream too early, and are read again before any others.
#[derive(Default)]
pub struct Unread(pub Bytes);

impl Unread {
    /// Moves as many into `buffer` as fit. Returns `false` if there were none.
    pub fn fill(&mut self, buffer: &mut ReadBuf<'_>) -> bool {
        let had_some = !self.0.is_empty();
        buffer.put_slice(&self.0.split_to(self.0.len().min(buffer.remaining())));
        had_some
    }
}

pub fn total_bytes(slices: &[IoSlice]) -> usize {
    slices.iter().map(|slice| slice.len()).sum()
}

/// The methods of `AsyncWrite` that send every write through `poll_write_vectored`.
macro_rules! write_only_vectors {
    () => {
        fn poll_write(
            self: Pin<&mut Self>,
            cx: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
        }

        fn is_write_vectored(&self) -> bool {
            true
        }
    };
}
pub(crate) use write_only_vectors;
