//! The reads of a playlist that depend on what it says: HLS's blocking reload, gzip, and whether a
//! revalidation has anything to wait for.
//!
//! Each is an ordinary linearizable read. A reload whose part is not listed yet fails with [`NotYet`],
//! which makes it a [waiting read](crate::object::waiting). A version is parsed and compressed once for all readers.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::TryStreamExt;
use hyper::header::{
    HeaderValue, {self},
};
use hyper::{HeaderMap, Method, StatusCode};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use s3s::{S3Result, s3_error};
use shardwright_api::{BucketConfig, Download, Etag, Info, Key, Name, Position, Right, Service};

use super::dash;
use super::hls::{
    Outline, Progress, {self},
};
use crate::auth::caller::Caller;
use crate::body::payload::Payload;
use crate::budget::pool::{Reservation, UNCOUNTED_BYTES};
use crate::object::conditions::Read;
use crate::object::waiting::{NotYet, Settled};
use crate::object::{self, version};
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::Request;

/// A larger playlist is served like any value. This is a day of one-second segments.
const MAX_PLAYLIST_BYTES: usize = 8 << 20;
const CACHE_BYTES: u64 = 32 << 20;
const ENTRY_BYTES: usize = 256;
/// A smaller playlist fits in one packet anyway.
const LEAST_GZIP_BYTES: usize = 1024;
/// The cache might not keep a larger result, which each reader would then make again.
const MOST_GZIP_BYTES: usize = 1 << 20;
/// A larger playlist would hold up the other requests of its thread while it is compressed.
const MOST_INLINE_BYTES: usize = 64 << 10;
/// A blocking reload gives up after this many target durations.
const TARGET_DURATIONS: u32 = 3;

pub struct Playlists {
    digests: Cache<(Position, Etag), Digest, BySize>,
}

/// What is kept of one version.
#[derive(Clone, Default)]
struct Digest {
    outline: Option<Outline>,
    /// Whether no encoder is expected to replace it.
    is_settled: bool,
    gzip: Option<Bytes>,
}

#[derive(Clone)]
struct BySize;

impl Weighter<(Position, Etag), Digest> for BySize {
    fn weight(&self, _: &(Position, Etag), digest: &Digest) -> u64 {
        (ENTRY_BYTES + digest.gzip.as_ref().map_or(0, Bytes::len)) as u64
    }
}

/// All of one version, in memory.
struct Whole {
    info: Info,
    text: Bytes,
    memory: Reservation,
}

impl Playlists {
    pub fn new() -> Playlists {
        Playlists { digests: Cache::with_weighter(256, CACHE_BYTES, BySize) }
    }

    /// Answers a GET or a HEAD of a playlist or a manifest.
    pub async fn read(
        &self,
        service: &dyn Service,
        key: Key,
        Request { head, query, .. }: &Request<'_>,
        caller: &Caller,
        payload: &mut Payload<'_>,
    ) -> S3Result<Reply> {
        let (connection, pool) = (payload.connection(), &payload.budgets().playlists);
        let directive = |name| {
            let found = query.as_sent().find(|it| it.0 == name && key.key.ends_with(".m3u8"));
            let invalid = |_| s3_error!(InvalidArgument, "{name} must be a number");
            found.map(|(_, value)| value.parse::<u64>().map_err(invalid)).transpose()
        };
        let (segment, part) = (directive("_HLS_msn")?, directive("_HLS_part")?);
        if part.is_some() && segment.is_none() {
            return Err(s3_error!(InvalidArgument, "_HLS_part needs _HLS_msn"));
        }
        // S3's clients and those who write need the stored bytes and their tag, whatever they accept.
        let is_viewer = matches!(caller, Caller::Anonymous | Caller::Token(_))
            && caller.grant().is_none_or(|grant| grant.right < Right::Write);
        let read = Read::of(&head.headers)?;
        let wants_gzip = is_viewer && read.span.is_none() && accepts_gzip(&head.headers);
        let may_wait_unasked = head.headers.contains_key(header::IF_NONE_MATCH)
            && service.bucket(&key.bucket).is_some_and(|config| config.wait_s_of(&key.key) > 0);
        let needs_digest = segment.is_some() || wants_gzip || may_wait_unasked;

        let name = Name::Key(key);
        let known = |info: &Info| match needs_digest && fits(info) {
            true => self.digests.get(&(info.position, info.attributes.etag)),
            false => Some(Digest::default()),
        };
        let select = |info: &Info| match known(info) {
            None => 0..info.size,
            Some(digest) if digest.check(segment, part).is_err() => 0..0,
            Some(digest) if head.method == Method::HEAD || wants_gzip && digest.gzip.is_some() => {
                0..0
            }
            Some(_) => read.select(info),
        };
        let (download, digest, whole) = loop {
            let download = service.get_selected(connection.client(), &name, &select).await;
            let download = match download {
                Ok(download) => download,
                Err(error) => return Err(version::failed_read(service, &name, error).await),
            };
            // The cache may have gained or lost this version since its bytes were selected.
            match known(&download.info) {
                Some(digest) if download.range == select(&download.info) => {
                    break (download, digest, None);
                }
                _ if download.range != (0..download.info.size) => {}
                _ => {
                    let whole = Whole::of(download, pool.open(connection)).await?;
                    let digest = self.digest(&whole).await?;
                    break (object::without_bytes(whole.info.clone()), digest, Some(whole));
                }
            }
        };
        digest.check(segment, part)?;

        let (range, etag) = (read.select(&download.info), download.info.attributes.etag);
        let may_vary = is_viewer && download.info.size >= LEAST_GZIP_BYTES as u64;
        let mut reply = object::answer(download, head, query)?;
        if may_vary {
            reply.headers_mut().append(header::VARY, HeaderValue::from_static("Accept-Encoding"));
        }
        if digest.is_settled {
            reply.extensions_mut().insert(Settled);
        }
        let (body, memory) = match (digest.gzip.filter(|_| wants_gzip), whole) {
            (Some(gzip), _) => {
                describe_gzip(&mut reply, etag, gzip.len());
                (gzip, pool.open(connection))
            }
            (None, Some(Whole { text, memory, .. })) => {
                (Bytes::copy_from_slice(&text[range.start as usize..range.end as usize]), memory)
            }
            (None, None) => return Ok(reply),
        };
        if head.method == Method::GET && reply.status().is_success() {
            memory.resize(0);
            reserve(&memory, body.len()).await?;
            let piece = futures::future::ok::<_, std::io::Error>(memory.attach(body));
            *reply.body_mut() = reply::stream(futures::stream::once(piece));
        }
        Ok(reply)
    }

    async fn digest(&self, Whole { info, text, .. }: &Whole) -> S3Result<Digest> {
        let text = text.clone();
        let make = async {
            match text.len() <= MOST_INLINE_BYTES {
                true => Ok(Digest::of(&text)),
                false => tokio::task::spawn_blocking(move || Digest::of(&text)).await,
            }
        };
        let made =
            self.digests.get_or_insert_async(&(info.position, info.attributes.etag), make).await;
        made.map_err(|error| s3_error!(ServiceUnavailable, "{error}"))
    }
}

impl Digest {
    fn of(bytes: &[u8]) -> Digest {
        // What its encoder has compressed is not text.
        let is_text = str::from_utf8(bytes).is_ok();
        let gzip = (is_text && bytes.len() >= LEAST_GZIP_BYTES).then(|| {
            let mut encoder = GzEncoder::new(Vec::new(), Compression::new(3));
            let gzip = encoder.write_all(bytes).and_then(|()| encoder.finish());
            gzip.expect("a vector has room").into_boxed_slice().into()
        });
        let text = String::from_utf8_lossy(bytes);
        let outline = Outline::of(&text);
        let is_settled = outline.map_or_else(
            || hls::is_multivariant(&text) || dash::has_ended(&text),
            |it| it.has_ended,
        );
        Digest { outline, is_settled, gzip: gzip.filter(|it: &Bytes| it.len() <= MOST_GZIP_BYTES) }
    }

    /// Succeeds if this version answers a blocking reload, or if none was asked for.
    fn check(&self, segment: Option<u64>, part: Option<u64>) -> S3Result<()> {
        let Some((outline, segment)) = self.outline.zip(segment) else { return Ok(()) };
        match outline.progress(segment, part) {
            Progress::Reached => Ok(()),
            Progress::TooFar => {
                Err(s3_error!(InvalidArgument, "that is too far beyond the end of the playlist"))
            }
            Progress::Coming => {
                let target = Duration::from_millis(outline.target_ms.max(1000).into());
                let longest = Duration::from_secs(BucketConfig::MAX_WAIT_S.into());
                Err(NotYet((target * TARGET_DURATIONS).min(longest)).into())
            }
        }
    }
}

impl Whole {
    async fn of(
        Download { info, range, mut body, .. }: Download,
        memory: Reservation,
    ) -> S3Result<Whole> {
        reserve(&memory, range.end as usize).await?;
        let mut text = Vec::with_capacity(range.end as usize);
        while let Some(piece) = body.try_next().await.map_err(from_service)? {
            text.extend_from_slice(&piece);
        }
        Ok(Whole { info, text: text.into(), memory })
    }
}

fn fits(info: &Info) -> bool {
    info.size <= MAX_PLAYLIST_BYTES as u64
}

async fn reserve(memory: &Reservation, bytes: usize) -> S3Result<()> {
    if bytes > UNCOUNTED_BYTES { memory.grow(bytes).await } else { Ok(()) }
}

fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lines = headers.get_all(header::ACCEPT_ENCODING).iter().filter_map(|it| it.to_str().ok());
    lines.flat_map(|line| line.split(',')).any(|coding| {
        let (name, weight) = coding.split_once(';').unwrap_or((coding, "q=1"));
        let weight = weight.split_once('=').and_then(|(_, it)| it.trim().parse::<f32>().ok());
        name.trim().eq_ignore_ascii_case("gzip") && weight > Some(0.0)
    })
}

/// These are other bytes than the stored ones, so their tag is weak, and they have no ranges.
fn describe_gzip(reply: &mut Reply, etag: Etag, bytes: usize) {
    let has_content = reply.status() == StatusCode::OK;
    let headers = reply.headers_mut();
    headers.insert(header::ETAG, reply::text(format!("W/\"{etag}\"")));
    let of_stored = headers.keys().filter(|name| name.as_str().starts_with("x-amz-checksum-"));
    for name in Vec::from_iter(of_stored.cloned().chain([header::ACCEPT_RANGES])) {
        headers.remove(name);
    }
    if has_content {
        headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
        headers.insert(header::CONTENT_LENGTH, bytes.into());
    }
}
