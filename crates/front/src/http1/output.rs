//! Writing answers.

use std::io;

use futures::{Stream, TryStreamExt};
use http::header::{CONNECTION, CONTENT_LENGTH, TRANSFER_ENCODING};
use http::{HeaderValue, Method, StatusCode, Version};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::reply::Reply;

/// How the client finds the end of an answer's body.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Framing {
    Absent,
    Length,
    Chunks,
    /// By the end of the connection.
    Unframed,
}

impl Framing {
    pub fn of<B>(reply: &Reply<B>, method: &Method, version: Version) -> Framing {
        match reply.status {
            StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED => Framing::Absent,
            _ if method == Method::HEAD => Framing::Absent,
            _ if reply.headers.contains_key(CONTENT_LENGTH) => Framing::Length,
            _ if version == Version::HTTP_11 => Framing::Chunks,
            _ => Framing::Unframed,
        }
    }
}

/// Sends an answer, and each piece of its body as soon as that comes. After an error the connection
/// must be closed, which shows the client that the body is not whole.
pub async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    reply: Reply<impl Stream<Item = io::Result<bytes::Bytes>> + Unpin>,
    framing: Framing,
    is_last: bool,
    reason: Option<&str>,
) -> io::Result<()> {
    let Reply { status, mut headers, mut body } = reply;
    super::remove_hop_headers(&mut headers);
    headers.remove(TRANSFER_ENCODING);
    if framing == Framing::Chunks {
        headers.insert(TRANSFER_ENCODING, HeaderValue::from_static("chunked"));
    }
    if is_last {
        headers.insert(CONNECTION, HeaderValue::from_static("close"));
    }
    let reason = reason.or(status.canonical_reason()).unwrap_or_default();
    let mut head = format!("HTTP/1.1 {} {reason}\r\n", status.as_u16()).into_bytes();
    for (name, value) in &headers {
        head.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].concat());
    }
    head.extend(b"\r\n");
    stream.write_all(&head).await?;
    stream.flush().await?;
    while let Some(piece) = body.try_next().await? {
        match framing {
            Framing::Length | Framing::Unframed => stream.write_all(&piece).await?,
            Framing::Chunks if !piece.is_empty() => {
                let size = format!("{:x}\r\n", piece.len());
                stream.write_all(&[size.as_bytes(), &piece, b"\r\n"].concat()).await?;
            }
            Framing::Chunks | Framing::Absent => {}
        }
        stream.flush().await?;
    }
    if framing == Framing::Chunks {
        stream.write_all(b"0\r\n\r\n").await?;
    }
    stream.flush().await
}
