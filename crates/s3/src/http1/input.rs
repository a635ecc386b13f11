//! Reading requests. No buffer is kept while a read waits.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use httparse::Status;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::time::Instant;

use super::head::{Head, malformed};

/// Most heads fit in this.
const HEAD_READ_BYTES: usize = 4 << 10;
/// An upload that waits for the cluster keeps one such piece.
const BODY_READ_BYTES: usize = 64 << 10;
const MAX_CHUNK_LINE_BYTES: usize = 1 << 10;

/// What comes next in a body.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Next {
    /// So many bytes, and then the end.
    Rest(u64),
    ChunkSize,
    /// So many bytes, and then the end of a line.
    Chunk(u64),
    /// The empty line after the last chunk.
    LastLine,
}

/// The requests that come from a stream.
pub struct Input<R> {
    pub(crate) stream: R,
    /// What has been read, and not parsed.
    buffer: BytesMut,
    /// The buffer is a part of a larger block.
    is_in_block: bool,
    next: Next,
    /// When it last had read all that the client had sent of a request.
    pub caught_up_at: Instant,
}

impl<R: AsyncRead + Unpin> Input<R> {
    /// The stream must be at the start of a request.
    pub fn new(stream: R) -> Self {
        let (buffer, caught_up_at) = (BytesMut::new(), Instant::now());
        Input { stream, buffer, is_in_block: false, next: Next::Rest(0), caught_up_at }
    }

    /// Waits, for however long, until there are bytes. Returns `false` if the client has gone.
    pub async fn await_bytes(&mut self) -> bool {
        poll_fn(|cx| self.poll_bytes(cx)).await.is_ok()
    }

    /// Whether another request lies behind a body that has ended.
    pub async fn is_followed(&mut self) -> bool {
        poll_fn(|cx| Poll::Ready(self.poll_bytes(cx).map(|it| it.is_ok()))).await
            == Poll::Ready(true)
    }

    /// The next head. The body before it must have ended.
    pub async fn head(&mut self) -> io::Result<Head> {
        poll_fn(|cx| self.poll_head(cx)).await
    }

    /// The next bytes of the body, and whether they are its last. Only the last can be empty. They are
    /// copied unless they fill their block, so as to keep no more memory than their length.
    pub async fn piece(&mut self) -> io::Result<(Bytes, bool)> {
        let mut pieces = vec![poll_fn(|cx| self.poll_piece(cx)).await?];
        while let Some(piece) = self.decode()? {
            pieces.push(piece);
        }
        let piece = match &pieces[..] {
            [block] if block.len() == BODY_READ_BYTES => block.clone(),
            _ => pieces.concat().into(),
        };
        Ok((piece, self.left_bytes() == Some(0)))
    }

    /// The end of the stream is the error `UnexpectedEof`.
    pub(crate) fn poll_bytes(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.buffer.is_empty() { self.poll_read_little(cx) } else { Poll::Ready(Ok(())) }
    }

    pub(crate) fn poll_head(&mut self, cx: &mut Context) -> Poll<io::Result<Head>> {
        loop {
            if let Some(head) = Head::parse(&self.buffer)? {
                self.buffer.advance(head.bytes);
                self.next = head.body_bytes.map_or(Next::ChunkSize, Next::Rest);
                if self.next == Next::Rest(0) && self.buffer.len() < HEAD_READ_BYTES {
                    self.trim();
                }
                return Poll::Ready(Ok(head));
            }
            let polled = self.poll_read_little(cx);
            ready!(self.note_wait(polled))?;
        }
    }

    /// How much of the body has yet to be taken, if that is known.
    pub(crate) fn left_bytes(&self) -> Option<u64> {
        if let Next::Rest(left) = self.next { Some(left) } else { None }
    }

    /// How much of what follows the body has been read.
    pub(crate) fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// The next bytes of the body, which are none only at its end. They keep the block that they were read into.
    pub(crate) fn poll_piece(&mut self, cx: &mut Context) -> Poll<io::Result<Bytes>> {
        loop {
            let piece = self.decode()?;
            if piece.is_some() || self.next == Next::Rest(0) {
                return Poll::Ready(Ok(piece.unwrap_or_default()));
            }
            let polled = self.poll_read_block(cx);
            ready!(self.note_wait(polled))?;
        }
    }

    fn note_wait<T>(&mut self, polled: Poll<T>) -> Poll<T> {
        if polled.is_pending() {
            self.caught_up_at = Instant::now();
        }
        polled
    }

    /// Keeps no more memory than the unparsed bytes take.
    fn trim(&mut self) {
        (self.buffer, self.is_in_block) = (BytesMut::from(&self.buffer[..]), false);
    }

    fn poll_read_little(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.is_in_block || self.buffer.is_empty() {
            self.trim();
        }
        let mut bytes = [MaybeUninit::uninit(); HEAD_READ_BYTES];
        let mut read = ReadBuf::uninit(&mut bytes);
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut read))?;
        self.buffer.extend_from_slice(read.filled());
        Poll::Ready(unless_ended(read.filled().len()))
    }

    fn poll_read_block(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        // The last block is freed first, so that the allocator can give it out again while it is in the cache.
        self.trim();
        let left = self.left_bytes().unwrap_or(u64::MAX);
        let mut block = BytesMut::with_capacity(left.min(BODY_READ_BYTES as u64) as usize);
        block.extend_from_slice(&self.buffer);
        let bytes = ready!(pin!(self.stream.read_buf(&mut block)).poll(cx))?;
        (self.buffer, self.is_in_block) = (block, true);
        Poll::Ready(unless_ended(bytes))
    }

    /// Takes the next bytes of the body that are in the buffer, and any framing around them.
    fn decode(&mut self) -> io::Result<Option<Bytes>> {
        while self.pass_framing()? {}
        let (Next::Rest(left) | Next::Chunk(left)) = &mut self.next else { return Ok(None) };
        let bytes = (*left).min(self.buffer.len() as u64);
        if bytes == 0 {
            return Ok(None);
        }
        *left -= bytes;
        let piece = self.buffer.split_to(bytes as usize).freeze();
        while self.pass_framing()? {}
        Ok(Some(piece))
    }

    /// Takes one step through the framing of chunks, if that comes next and the buffer has enough of it.
    fn pass_framing(&mut self) -> io::Result<bool> {
        let buffer = &self.buffer[..self.buffer.len().min(MAX_CHUNK_LINE_BYTES)];
        let (used, next) = match self.next {
            Next::Chunk(0) | Next::LastLine if buffer.len() < 2 => return Ok(false),
            Next::Chunk(0) if buffer.starts_with(b"\r\n") => (2, Next::ChunkSize),
            Next::LastLine if buffer.starts_with(b"\r\n") => (2, Next::Rest(0)),
            Next::Chunk(0) => return Err(malformed("a chunk is too long")),
            Next::LastLine => {
                return Err(io::Error::new(ErrorKind::Unsupported, "there are trailers"));
            }
            Next::Rest(_) | Next::Chunk(_) => return Ok(false),
            // The parser would take an empty line for the last chunk.
            Next::ChunkSize if buffer.first().is_some_and(|it| !it.is_ascii_hexdigit()) => {
                return Err(malformed("a chunk has no size"));
            }
            Next::ChunkSize => match httparse::parse_chunk_size(buffer).map_err(malformed)? {
                // The parser allows it in an extension, where a proxy may take it for the line's end.
                Status::Complete((used, _)) if buffer[..used - 1].contains(&b'\n') => {
                    return Err(malformed("a chunk's first line has a line break"));
                }
                Status::Complete((used, 0)) => (used, Next::LastLine),
                Status::Complete((used, size)) => (used, Next::Chunk(size)),
                Status::Partial if buffer.len() < MAX_CHUNK_LINE_BYTES => return Ok(false),
                Status::Partial => return Err(malformed("a chunk's first line is too long")),
            },
        };
        self.buffer.advance(used);
        self.next = next;
        Ok(true)
    }
}

fn unless_ended(read_bytes: usize) -> io::Result<()> {
    if read_bytes == 0 { Err(ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNKED: &str = "PUT /b/k HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n";

    async fn body(input: &mut Input<impl AsyncRead + Unpin>) -> io::Result<Vec<u8>> {
        if input.head().await?.is_doubtful {
            return Err(malformed("a front refuses it"));
        }
        let mut body = Vec::new();
        loop {
            let (piece, is_last) = input.piece().await?;
            body.extend(piece);
            if is_last {
                return Ok(body);
            }
        }
    }

    #[tokio::test]
    async fn requests_are_read_however_they_are_split_and_none_is_whole_before_its_last_byte() {
        let first = format!("{CHUNKED}2;x=y\r\nab\r\nA\r\n0123456789\r\n0\r\n\r\n");
        let both = format!("{first}PUT /b/k HTTP/1.1\r\ncontent-length: 3\r\n\r\nxyz");
        for split in 0..both.len() {
            let (start, rest) = both.as_bytes().split_at(split);
            let mut input = Input::new(AsyncReadExt::chain(start, rest));
            assert_eq!(body(&mut input).await.unwrap(), b"ab0123456789");
            assert_eq!(body(&mut input).await.unwrap(), b"xyz");

            let mut cut = Input::new(start);
            assert_eq!(body(&mut cut).await.is_ok(), split >= first.len());
            assert!(body(&mut cut).await.is_err());
        }
    }

    #[tokio::test]
    async fn doubtful_framing_is_refused() {
        let with = |headers: &str| format!("PUT /b/k HTTP/1.1\r\n{headers}\r\n\r\n0\r\n\r\n");
        for request in [
            with("content-length: 1\r\ncontent-length: 2"),
            with("content-length: +1"),
            with("content-length: 99999999999999999999"),
            with("content-length: 5\r\ntransfer-encoding: chunked"),
            with("transfer-encoding: gzip, chunked"),
            format!("{CHUNKED}1\r\nab\r\n0\r\n\r\n"),
            format!("{CHUNKED}1\r\na\r\n\r\n\r\n"),
            format!("{CHUNKED}1;a\nb\r\na\r\n0\r\n\r\n"),
        ] {
            let error = body(&mut Input::new(request.as_bytes())).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::InvalidData, "{request}");
        }
        let trailed = format!("{CHUNKED}0\r\ntrailer: x\r\n\r\n");
        let error = body(&mut Input::new(trailed.as_bytes())).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Unsupported);
    }
}
