//! The body of an answer, as it comes from a server. If that server fails in the middle of a value,
//! the rest of the same version is fetched from another.

use std::hash::{DefaultHasher, Hasher};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use futures::{StreamExt, future};
use http::header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, RANGE};
use http::request::Parts;
use http::{HeaderValue, Method, StatusCode};
use tokio::time::{Instant, sleep, timeout};

use crate::attempt::{Body, Source};
use crate::course::{SILENT_SERVER, TICK};
use crate::credentials;
use crate::delivery::Delivery;
use crate::facts::Repeat;
use crate::reply::{Pieces, Reply};
use crate::servers::Servers;
use crate::tape::Recorder;

const POSITION: &str = "x-shardwright-position";
const PROVISIONAL: &str = "x-shardwright-provisional";
/// An upload goes elsewhere once its server is silent. After this long, its viewers are cut off so that
/// they can follow it.
const SILENT_UPLOAD: Duration = Duration::from_millis(1500);

struct Download {
    servers: Arc<Servers>,
    head: Parts,
    source: Box<Source>,
    /// For a value, its position and the bytes that have yet to come.
    rest: Option<(HeaderValue, Range<u64>)>,
    /// For a playlist that the server has compressed, the bytes that have come. Another may compress otherwise.
    compressed: Option<DefaultHasher>,
    is_provisional: bool,
}

pub fn whole(body: Bytes) -> Pieces {
    stream::once(future::ok(body)).boxed()
}

/// Turns the body of the answer to `head` into a stream.
pub fn stream(reply: Reply<Body>, servers: Arc<Servers>, head: Parts) -> Reply<Pieces> {
    let rest = part_in(&reply).filter(|_| head.method == Method::GET);
    let is_provisional = reply.headers.contains_key(PROVISIONAL);
    let is_compressed =
        reply.headers.get(ETAG).is_some_and(|tag| tag.as_bytes().starts_with(b"W/"));
    let compressed = is_compressed.then(DefaultHasher::new);
    reply.map(|body| match body {
        Body::Whole(bytes) => whole(bytes),
        Body::Arriving(source) => {
            let next = async |mut download: Download| {
                Ok(download.next().await?.map(|piece| (piece, download)))
            };
            stream::try_unfold(
                Download { servers, head, source, rest, compressed, is_provisional },
                next,
            )
            .boxed()
        }
    })
}

/// The position of the value that an answer has, and which of its bytes.
fn part_in(reply: &Reply<Body>) -> Option<(HeaderValue, Range<u64>)> {
    let text = |name| reply.headers.get(name)?.to_str().ok();
    let start: u64 = match reply.status {
        StatusCode::OK => 0,
        _ => text(CONTENT_RANGE)?.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()?,
    };
    let end = start.checked_add(text(CONTENT_LENGTH)?.parse().ok()?)?;
    Some((reply.headers.get(POSITION)?.clone(), start..end))
}

impl Download {
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        loop {
            match timeout(TICK, self.source.answer.piece()).await {
                Ok(Ok(piece)) => {
                    if let Some((_, rest)) = &mut self.rest {
                        rest.start += piece.as_ref().map_or(0, Bytes::len) as u64;
                    }
                    if let Some((sent, piece)) = self.compressed.as_mut().zip(piece.as_ref()) {
                        sent.write(piece);
                    }
                    return Ok(piece);
                }
                Ok(Err(error)) => {
                    self.source.server.watch();
                    let broke_at = Instant::now();
                    while self.rest.is_some() && broke_at.elapsed() < SILENT_SERVER {
                        if let Some(piece) = self.resume().await {
                            return Ok(Some(piece));
                        }
                        sleep(TICK).await;
                    }
                    return Err(io::Error::other(error));
                }
                Err(_) if self.source.server.is_silent_for(SILENT_SERVER) => {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                Err(_) => {
                    let server = self.source.server.clone();
                    server.watch();
                    // In an election every server may seem silent.
                    if self.is_provisional
                        && server.is_silent_for(SILENT_UPLOAD)
                        && self.servers.has_sound_one()
                    {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    if server.is_silent_for(Duration::ZERO)
                        && let Some(piece) = self.resume().await
                    {
                        return Ok(Some(piece));
                    }
                }
            }
        }
    }

    /// Changes to another source, if that has the same version and yields its next bytes. Once a
    /// server has shown that none can, this is not tried again.
    async fn resume(&mut self) -> Option<Bytes> {
        let (position, rest) = self.rest.take().filter(|(_, rest)| !rest.is_empty())?;
        // Some requests cannot be given another range. They are repeated, and what has been sent is skipped.
        let query = self.head.uri.query().unwrap_or_default();
        if !credentials::signs_header(&self.head, RANGE.as_str())
            && !query.split('&').any(|it| it.starts_with("partNumber="))
            && self.compressed.is_none()
        {
            let range = format!("bytes={}-{}", rest.start, rest.end - 1);
            self.head.headers.insert(RANGE, range.try_into().ok()?);
        }
        let no_body = Recorder::new(None);
        let request = (&self.head, no_body.tape());
        let mut delivery = Delivery::new(&self.servers, request, Repeat::Freely, None);
        let reply = delivery.run(async {}).await.reply;
        let again = Some((position.clone(), rest.clone()));
        if reply.status.is_server_error() {
            self.rest = again;
            return None;
        }
        let (_, part) =
            part_in(&reply).filter(|(found, part)| *found == position && part.end == rest.end)?;
        let Body::Arriving(mut source) = reply.body else { return None };
        let mut sent_bytes = rest.start.checked_sub(part.start)?;
        let mut skipped = DefaultHasher::new();
        let piece = loop {
            let Ok(Ok(Some(piece))) = timeout(SILENT_SERVER, source.answer.piece()).await else {
                self.rest = again;
                return None;
            };
            skipped.write(&piece[..sent_bytes.min(piece.len() as u64) as usize]);
            match sent_bytes.checked_sub(piece.len() as u64) {
                Some(more_bytes) => sent_bytes = more_bytes,
                None => break piece.slice(sent_bytes as usize..),
            }
        };
        if let Some(sent) = &mut self.compressed {
            (sent.finish() == skipped.finish()).then(|| sent.write(&piece))?;
        }
        self.rest = Some((position, rest.start + piece.len() as u64..rest.end));
        self.source = source;
        Some(piece)
    }
}
