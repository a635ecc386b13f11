//! Sending a value's bytes or the log's lines, so that a client that stops reading, or follows a quiet
//! log, holds next to no uncounted memory.
//!
//! `hyper` only formats the head of such an answer, and is then [dropped](crate::transport::suspension). It
//! would keep its buffers for as long as the client stalls, and queue 32 KiB of the body besides.

use std::future::poll_fn;
use std::io::{
    IoSlice, {self},
};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use hyper::body::Body;
use hyper::header::CONTENT_LENGTH;
use prometheus::IntCounter;
use shardwright_api::UNCOUNTED_PIECE_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};

use super::connections::Connection;
use super::resumable::Resumable;
use crate::monitor::PendingLine;
use crate::reply::Reply;

/// Pieces that are ready are gathered into one write until they have this much.
const WRITE_BYTES: usize = 32 << 10;

/// The body of an answer that is streamed.
pub struct Download {
    body: s3s::Body,
    /// It is `None` while a body of unknown length has not ended.
    owed_bytes: Option<u64>,
    is_chunked: bool,
    log_line: Option<Arc<PendingLine>>,
}

/// Bytes to send: of the body itself, or of the head and the framing around it.
struct Piece {
    bytes: Bytes,
    is_content: bool,
}

impl Piece {
    fn framing(bytes: impl Into<Bytes>) -> Piece {
        Piece { bytes: bytes.into(), is_content: false }
    }
}

impl Download {
    /// Takes the body out of a reply, if it is of that kind.
    pub fn take_from(reply: &mut Reply) -> Option<Download> {
        if reply.body().size_hint().exact().is_some() {
            return None;
        }
        let owed_bytes = match reply.headers().get(CONTENT_LENGTH) {
            Some(length) => Some(length.to_str().ok()?.parse().ok().filter(|&bytes| bytes > 0)?),
            None => None,
        };
        let (body, log_line) = (std::mem::take(reply.body_mut()), reply.extensions_mut().remove());
        Some(Download { body, owed_bytes, is_chunked: false, log_line })
    }

    /// Sends the head that `hyper` has made, and the body. Returns whether the connection can carry
    /// another request.
    pub async fn send<S: AsyncRead + AsyncWrite + Unpin>(
        mut self,
        head: Vec<u8>,
        socket: &mut Resumable<'_, S>,
        connection: &Connection,
        values_sent: &IntCounter,
    ) -> io::Result<bool> {
        let (is_value, log_line) = (self.owed_bytes.is_some(), self.log_line.take());
        let count = |bytes| {
            values_sent.inc_by(if is_value { bytes } else { 0 });
            log_line.iter().for_each(|line| line.count_sent(bytes));
        };
        self.is_chunked = has_line(&head, b"transfer-encoding: chunked");
        // HTTP/1.0 has no chunks, so there only the end of the connection can end such a body.
        let stays_open = stays_open(&head) && (self.is_chunked || self.owed_bytes.is_some());
        let mut pieces = vec![Piece::framing(head)];
        while !self.has_ended() {
            poll_fn(|cx| match self.poll_gather(cx, &mut pieces) {
                Poll::Pending => socket.poll_hang_up(cx).map(Err),
                gathered => gathered,
            })
            .await?;
            write_all(socket, &pieces, &count).await?;
            if self.has_ended() {
                connection.note_answered();
            }
            // TLS copies what it is given. The pieces' budgets stand for that copy until it has gone.
            socket.flush().await?;
            pieces.clear();
        }
        Ok(stays_open)
    }

    fn has_ended(&self) -> bool {
        self.owed_bytes == Some(0)
    }

    /// Adds the pieces that are ready, and waits only if there are none at all.
    fn poll_gather(&mut self, cx: &mut Context, pieces: &mut Vec<Piece>) -> Poll<io::Result<()>> {
        let (mut bytes, mut uncounted_bytes) = (0, 0);
        while !self.has_ended() && bytes < WRITE_BYTES && uncounted_bytes < UNCOUNTED_PIECE_BYTES {
            let piece = match Pin::new(&mut self.body).poll_frame(cx) {
                Poll::Pending if pieces.is_empty() => return Poll::Pending,
                Poll::Pending => break,
                Poll::Ready(None) if self.owed_bytes.is_none() => {
                    self.owed_bytes = Some(0);
                    self.add(Bytes::new(), pieces);
                    break;
                }
                Poll::Ready(frame) => {
                    let frame = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
                    frame.map_err(io::Error::other)?.into_data().unwrap_or_default()
                }
            };
            if let Some(owed) = &mut self.owed_bytes {
                *owed = owed.checked_sub(piece.len() as u64).ok_or(io::ErrorKind::InvalidData)?;
            }
            bytes += piece.len();
            if piece.len() <= UNCOUNTED_PIECE_BYTES {
                uncounted_bytes += piece.len();
            }
            if !piece.is_empty() {
                self.add(piece, pieces);
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Adds a piece with its framing. An empty chunk ends the body.
    fn add(&self, piece: Bytes, pieces: &mut Vec<Piece>) {
        let (length, piece) = (piece.len(), Piece { bytes: piece, is_content: true });
        if self.is_chunked {
            pieces.extend([
                Piece::framing(format!("{length:X}\r\n")),
                piece,
                Piece::framing("\r\n"),
            ]);
        } else if length > 0 {
            pieces.push(piece);
        }
    }
}

/// What a head tells the client.
fn stays_open(head: &[u8]) -> bool {
    if head.starts_with(b"HTTP/1.1") {
        !has_line(head, b"connection: close")
    } else {
        has_line(head, b"connection: keep-alive")
    }
}

/// `hyper` writes names in lower case, and no value has a line break.
fn has_line(head: &[u8], line: &[u8]) -> bool {
    head.split(|&byte| byte == b'\n').any(|found| found.strip_suffix(b"\r") == Some(line))
}

/// Tells `count` of the content as the socket takes it, so also of the part before a failure.
async fn write_all(
    socket: &mut (impl AsyncWrite + Unpin),
    pieces: &[Piece],
    count: impl Fn(u64),
) -> io::Result<()> {
    let mut slices = Vec::from_iter(pieces.iter().map(|piece| IoSlice::new(&piece.bytes)));
    let content_in = |rest: &[IoSlice]| -> usize {
        let paired = rest.iter().rev().zip(pieces.iter().rev());
        paired.filter(|(_, piece)| piece.is_content).map(|(slice, _)| slice.len()).sum()
    };
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        let unsent = content_in(rest);
        match socket.write_vectored(rest).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
        count((unsent - content_in(rest)) as u64);
    }
    Ok(())
}
