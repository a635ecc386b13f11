//! Reading requests. Whatever could be framed in two ways is refused.

use std::io::{self, ErrorKind};

use bytes::{Buf, Bytes, BytesMut};
use http::header::{CONNECTION, CONTENT_LENGTH, EXPECT, TRANSFER_ENCODING};
use http::request::Parts;
use http::{HeaderMap, Version};
use httparse::Status;
use shardwright_s3::proxying::{MAX_HEAD_BYTES, MAX_HEADERS, says};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;

const HEAD_READ_BYTES: usize = 4 << 10;
const BODY_READ_BYTES: usize = 64 << 10;
const MAX_CHUNK_LINE_BYTES: usize = 1 << 10;

pub struct Head {
    pub parts: Parts,
    pub bytes: usize,
    pub version: Version,
    /// The client wants the connection closed after the answer.
    pub is_last: bool,
    pub awaits_continue: bool,
}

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

pub struct Input<R> {
    stream: R,
    buffer: BytesMut,
    next: Next,
    /// When it last had read all that the client had sent.
    pub caught_up_at: Instant,
}

fn malformed(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.to_string())
}

impl<R: AsyncRead + Unpin> Input<R> {
    pub fn new(stream: R) -> Self {
        Input { stream, buffer: BytesMut::new(), next: Next::Rest(0), caught_up_at: Instant::now() }
    }

    /// Whether bytes have been read that have not been parsed.
    fn has_bytes(&self) -> bool {
        !self.buffer.is_empty()
    }

    /// Waits, for however long, until there are bytes. Returns `false` if the client has gone.
    pub async fn await_bytes(&mut self) -> bool {
        if self.has_bytes() {
            return true;
        }
        self.buffer = BytesMut::with_capacity(HEAD_READ_BYTES);
        self.stream.read_buf(&mut self.buffer).await.is_ok_and(|bytes| bytes > 0)
    }

    async fn read_more(&mut self, bytes: usize) -> io::Result<()> {
        self.buffer.reserve(bytes);
        let caught_up = async {
            self.caught_up_at = Instant::now();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            read = self.stream.read_buf(&mut self.buffer) => match read? {
                0 => Err(ErrorKind::UnexpectedEof.into()),
                _ => Ok(()),
            },
            never = caught_up => never,
        }
    }

    pub async fn head(&mut self) -> io::Result<Head> {
        loop {
            if let Some(head) = parse_head(&self.buffer[..self.buffer.len().min(MAX_HEAD_BYTES)])? {
                self.buffer.advance(head.bytes);
                self.next = framing(&head.parts.headers, head.version)?;
                return Ok(head);
            }
            if self.buffer.len() >= MAX_HEAD_BYTES {
                return Err(malformed("the headers are too long"));
            }
            self.read_more(HEAD_READ_BYTES).await?;
        }
    }

    /// The next bytes of the body, and whether they are its last. Only the last can be empty. They are
    /// copied, so as to keep no more memory than their length.
    pub async fn piece(&mut self) -> io::Result<(Bytes, bool)> {
        let mut piece = Vec::new();
        loop {
            while self.decode(&mut piece)? {}
            let is_last = self.next == Next::Rest(0);
            if is_last || !piece.is_empty() {
                return Ok((piece.into_boxed_slice().into(), is_last));
            }
            self.read_more(BODY_READ_BYTES).await?;
        }
    }

    /// Takes one step through the body, if the buffer has enough for that.
    fn decode(&mut self, piece: &mut Vec<u8>) -> io::Result<bool> {
        let buffer = &self.buffer[..];
        let mut take = |left: u64| {
            let bytes = left.min(buffer.len().min(BODY_READ_BYTES - piece.len()) as u64);
            piece.extend_from_slice(&buffer[..bytes as usize]);
            (bytes as usize, left - bytes)
        };
        let (used, next) = match self.next {
            Next::Chunk(0) | Next::LastLine if buffer.len() < 2 => return Ok(false),
            Next::Chunk(0) | Next::LastLine if !buffer.starts_with(b"\r\n") => {
                return Err(malformed("a chunk is too long, or there are trailers"));
            }
            Next::Chunk(0) => (2, Next::ChunkSize),
            Next::LastLine => (2, Next::Rest(0)),
            Next::Rest(left) => {
                let (used, left) = take(left);
                (used, Next::Rest(left))
            }
            Next::Chunk(left) => {
                let (used, left) = take(left);
                (used, Next::Chunk(left))
            }
            // The parser would take an empty line for the last chunk.
            Next::ChunkSize if buffer.first().is_some_and(|it| !it.is_ascii_hexdigit()) => {
                return Err(malformed("a chunk has no size"));
            }
            Next::ChunkSize => match httparse::parse_chunk_size(buffer).map_err(malformed)? {
                Status::Complete((used, 0)) => (used, Next::LastLine),
                Status::Complete((used, size)) => (used, Next::Chunk(size)),
                Status::Partial if buffer.len() < MAX_CHUNK_LINE_BYTES => return Ok(false),
                Status::Partial => return Err(malformed("a chunk's first line is too long")),
            },
        };
        self.buffer.advance(used);
        self.next = next;
        Ok(used > 0)
    }
}

fn parse_head(buffer: &[u8]) -> io::Result<Option<Head>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
    let mut parsed = httparse::Request::new(&mut headers);
    let Status::Complete(bytes) = parsed.parse(buffer).map_err(malformed)? else { return Ok(None) };
    let mut request = http::Request::builder()
        .method(parsed.method.unwrap_or_default())
        .uri(parsed.path.unwrap_or_default());
    for header in parsed.headers.iter() {
        request = request.header(header.name, header.value);
    }
    let (parts, ()) = request.body(()).map_err(malformed)?.into_parts();
    if parts.method == http::Method::CONNECT {
        return Err(malformed("this is not a forward proxy"));
    }
    let version = if parsed.version == Some(0) { Version::HTTP_10 } else { Version::HTTP_11 };
    let is_last = version == Version::HTTP_10 || says(&parts.headers, CONNECTION, "close");
    let awaits_continue =
        version == Version::HTTP_11 && says(&parts.headers, EXPECT, "100-continue");
    Ok(Some(Head { parts, bytes, version, is_last, awaits_continue }))
}

fn framing(headers: &HeaderMap, version: Version) -> io::Result<Next> {
    let all = |name| Vec::from_iter(headers.get_all(name).iter().map(|value| value.as_bytes()));
    match (&all(CONTENT_LENGTH)[..], &all(TRANSFER_ENCODING)[..]) {
        ([], []) => Ok(Next::Rest(0)),
        ([length], []) if length.iter().all(u8::is_ascii_digit) => {
            String::from_utf8_lossy(length).parse().map(Next::Rest).map_err(malformed)
        }
        ([], [coding])
            if coding.eq_ignore_ascii_case(b"chunked") && version == Version::HTTP_11 =>
        {
            Ok(Next::ChunkSize)
        }
        _ => Err(malformed("a body needs either one Content-Length or Transfer-Encoding: chunked")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNKED: &str = "PUT /b/k HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n";

    async fn body(input: &mut Input<impl AsyncRead + Unpin>) -> io::Result<Vec<u8>> {
        input.head().await?;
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
            format!("{CHUNKED}0\r\ntrailer: x\r\n\r\n"),
        ] {
            let error = body(&mut Input::new(request.as_bytes())).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::InvalidData, "{request}");
        }
    }
}
