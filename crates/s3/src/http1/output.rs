//! Writing answers, so that a client that stops reading holds next to no uncounted memory.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{Stream, StreamExt};
use hyper::header::{CONNECTION, CONTENT_LENGTH, TRANSFER_ENCODING};
use hyper::{HeaderMap, Method, StatusCode, Version};
use shardwright_api::UNCOUNTED_PIECE_BYTES;
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// Pieces that are ready are gathered into one write until they have this much.
const WRITE_BYTES: usize = 32 << 10;
/// Room for the status line, and for the headers that are added here.
const OWN_LINES_BYTES: usize = 128;

/// How the client finds the end of an answer's body.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    /// There is no body.
    Absent,
    /// By its `Content-Length`.
    Length(u64),
    /// By an empty chunk.
    Chunks,
    /// By the end of the connection.
    Unframed,
}

impl Framing {
    /// The framing of an answer to a request of this method and version.
    pub fn of(
        status: StatusCode,
        headers: &HeaderMap,
        method: &Method,
        version: Version,
    ) -> Framing {
        let length = headers.get(CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        match (status, length) {
            (StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED, _) => Framing::Absent,
            _ if method == Method::HEAD => Framing::Absent,
            (_, Some(length)) => Framing::Length(length),
            _ if version == Version::HTTP_11 => Framing::Chunks,
            _ => Framing::Unframed,
        }
    }
}

/// An answer without its body.
pub struct Heading {
    /// Its status.
    pub status: StatusCode,
    /// The phrase after that, if it is not the usual one.
    pub reason: Option<&'static str>,
    /// `Connection` and `Transfer-Encoding` are ignored in these.
    pub headers: HeaderMap,
    /// How its body ends.
    pub framing: Framing,
    /// The request's version.
    pub version: Version,
    /// The connection is closed after it. It must be if the body is unframed.
    pub is_last: bool,
}

impl Heading {
    pub(crate) fn into_bytes(self) -> Vec<u8> {
        let lines = self.headers.iter().map(|(name, value)| name.as_str().len() + value.len() + 4);
        let mut head = Vec::with_capacity(OWN_LINES_BYTES + lines.sum::<usize>());
        let mut add = |parts: &[&[u8]]| parts.iter().for_each(|part| head.extend_from_slice(part));
        let reason = self.reason.or(self.status.canonical_reason()).unwrap_or_default();
        let version = if self.version == Version::HTTP_10 { b"HTTP/1.0 " } else { b"HTTP/1.1 " };
        add(&[version, self.status.as_str().as_bytes(), b" ", reason.as_bytes(), b"\r\n"]);
        for (name, value) in &self.headers {
            if name != CONNECTION && name != TRANSFER_ENCODING {
                add(&[name.as_ref(), b": ", value.as_bytes(), b"\r\n"]);
            }
        }
        if self.framing == Framing::Chunks {
            add(&[b"transfer-encoding: chunked\r\n"]);
        }
        if self.is_last {
            add(&[b"connection: close\r\n"]);
        } else if self.version == Version::HTTP_10 {
            add(&[b"connection: keep-alive\r\n"]);
        }
        add(&[b"\r\n"]);
        head
    }
}

/// What is to be sent in one write, and what must follow.
struct Batch {
    /// Each says whether it is of the body itself, and not of the head or the framing.
    pieces: Vec<(Bytes, bool)>,
    /// It is `None` while a body of unknown length has not ended.
    owed_bytes: Option<u64>,
    is_chunked: bool,
}

/// Sends an answer, and each piece of its body as soon as that comes. `count` is told of the body's bytes as the
/// stream takes them. After an error the connection must be closed, which shows that the body is not whole.
pub async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    heading: Heading,
    body: &mut (impl Stream<Item = io::Result<Bytes>> + Unpin),
    count: impl Fn(u64),
) -> io::Result<()> {
    let owed_bytes = match heading.framing {
        Framing::Absent => Some(0),
        Framing::Length(bytes) => Some(bytes),
        Framing::Chunks | Framing::Unframed => None,
    };
    let is_chunked = heading.framing == Framing::Chunks;
    let mut batch = Batch { pieces: Vec::with_capacity(4), owed_bytes, is_chunked };
    batch.pieces.push((heading.into_bytes().into(), false));
    loop {
        poll_fn(|cx| batch.poll_gather(cx, body)).await?;
        batch.write(stream, &count).await?;
        // TLS copies what it is given. The pieces' budgets stand for that copy until it has gone.
        stream.flush().await?;
        batch.pieces.clear();
        if batch.has_ended() {
            return Ok(());
        }
    }
}

impl Batch {
    fn has_ended(&self) -> bool {
        self.owed_bytes == Some(0)
    }

    /// Adds the pieces that are ready, and waits only if there are none at all.
    fn poll_gather(
        &mut self,
        cx: &mut Context,
        body: &mut (impl Stream<Item = io::Result<Bytes>> + Unpin),
    ) -> Poll<io::Result<()>> {
        let (mut bytes, mut uncounted_bytes) = (0, 0);
        while !self.has_ended() && bytes < WRITE_BYTES && uncounted_bytes < UNCOUNTED_PIECE_BYTES {
            let piece = match body.poll_next_unpin(cx) {
                Poll::Pending if self.pieces.is_empty() => return Poll::Pending,
                Poll::Pending => break,
                Poll::Ready(None) if self.owed_bytes.is_none() => {
                    self.owed_bytes = Some(0);
                    self.add(Bytes::new());
                    break;
                }
                Poll::Ready(piece) => piece.ok_or(ErrorKind::UnexpectedEof)??,
            };
            if let Some(owed) = &mut self.owed_bytes {
                *owed = owed.checked_sub(piece.len() as u64).ok_or(ErrorKind::InvalidData)?;
            }
            bytes += piece.len();
            if piece.len() <= UNCOUNTED_PIECE_BYTES {
                uncounted_bytes += piece.len();
            }
            if !piece.is_empty() {
                self.add(piece);
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Adds a piece with its framing. An empty chunk ends the body.
    fn add(&mut self, piece: Bytes) {
        if self.is_chunked {
            let size = format!("{:x}\r\n", piece.len());
            self.pieces.extend([(size.into(), false), (piece, true), ("\r\n".into(), false)]);
        } else if !piece.is_empty() {
            self.pieces.push((piece, true));
        }
    }

    async fn write(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        count: impl Fn(u64),
    ) -> io::Result<()> {
        let mut slices = Vec::from_iter(self.pieces.iter().map(|(bytes, _)| IoSlice::new(bytes)));
        let content_in = |rest: &[IoSlice]| -> usize {
            let paired = rest.iter().rev().zip(self.pieces.iter().rev());
            paired.filter(|(_, (_, is_content))| *is_content).map(|(slice, _)| slice.len()).sum()
        };
        let mut rest = &mut slices[..];
        while !rest.is_empty() {
            let unsent = content_in(rest);
            match stream.write_vectored(rest).await? {
                0 => return Err(ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut rest, written),
            }
            count((unsent - content_in(rest)) as u64);
        }
        Ok(())
    }
}
