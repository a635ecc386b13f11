//! CopyObject and UploadPartCopy: an ordinary read, streamed into an ordinary write.
//!
//! Packs are not shared between values, so a copy costs what a put does. It is stored only if the
//! whole source was read, and had not been overwritten or deleted by then.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::HeaderMap;
use s3s::xml::Serializer;
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{
    Attributes, Checksummed, Client, Command, Condition, Download, Error, Info, Key, Lock, Name,
    Receipt, Refusal, Service, Span, Tags, VersionId, Versioning, WriteClass,
};
use tokio::time::timeout;

use super::conditions::{
    Read, {self},
};
use super::{lock, stored, tags, version};
use crate::auth::caller::Caller;
use crate::auth::tenure;
use crate::body::checksum::{Algorithm, Checksums, Verified};
use crate::bucket::config;
use crate::encoder::with_defaults;
use crate::limits::Limits;
use crate::multipart::Slot;
use crate::reply::document::{
    Document, {self},
};
use crate::reply::error::from_service;
use crate::reply::{
    Finding, Reply, {self},
};
use crate::request::head::header;
use crate::request::query::Query;
use crate::request::{COPY_SOURCE, date};
use crate::write::writer::Writer;

/// A copy of this size or more is a bulk write. The threshold is lower than for a PUT, because a
/// client can request any number of copies without sending their bytes.
const BULK_COPY_BYTES: u64 = 1 << 20;
const CONDITIONS: [&str; 4] =
    ["if-match", "if-none-match", "if-modified-since", "if-unmodified-since"];

/// What is copied where.
pub struct Copy {
    pub source: Key,
    /// The source's version, unless it is the current one.
    pub version: Option<VersionId>,
    pub target: Key,
    /// Whether the target is a part of a multipart upload, and not an object.
    pub is_part: bool,
}

/// What a copy's target is to its source.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    /// Another key, or another version. Copying a named version onto its key is how S3 restores it.
    Apart,
    /// The source itself, so the copy must change something.
    Itself,
    /// The null version that it names, and replaces. It need change nothing.
    NamedItself,
}

impl Copy {
    /// Whether this copy supports a header that most operations refuse.
    pub fn supports(&self, header: &str) -> bool {
        match header.strip_prefix(COPY_SOURCE) {
            Some("") => true,
            Some("-range") => self.is_part,
            Some(rest) => rest.strip_prefix('-').is_some_and(|rest| CONDITIONS.contains(&rest)),
            None => !self.is_part && matches!(header, "if-match" | "if-none-match"),
        }
    }

    pub async fn run(
        self,
        service: Arc<dyn Service>,
        (caller, writer): (Caller, Writer),
        client: Client,
        request: &HeaderMap,
        query: &Query<'_>,
        limits: &Limits,
    ) -> S3Result<Reply> {
        let slot = match self.is_part {
            true => Some(Slot::find(&*service, self.target.clone(), query).await?),
            false => None,
        };
        let source = Name::of(self.source.clone(), self.version);
        let download = open(&*service, client, &source, request, limits.value_bytes).await;
        let found =
            download.as_ref().map_or(Finding::Other, |it| Finding::Version(it.info.position));
        tenure::confirm(&*service, &caller, &self.source.bucket, found).await?;
        let download = download?;
        if caller.has_no_versions() && self.version.is_some() && download.info.version.is_some() {
            return Err(from_service(Refusal::TokenNamesVersion.into()));
        }
        let (source, key) = (source.lasting(&download.info), self.target.clone());
        let mut headers = HeaderMap::new();
        version::announce(&download.info, version::SOURCE_ID, &mut headers);
        let lock = lock::asked_by(&*service, request)?;
        let (root, target) = match slot {
            Some(slot) => ("CopyPartResult", Target::Part(slot)),
            None => {
                let relation = self.relation(&*service, &download.info).await?;
                ("CopyObjectResult", self.object((&download.info, relation), request, lock)?)
            }
        };
        let tags =
            if let Target::Object { tags, .. } = &target { tags.clone() } else { Tags::new() };
        let copying =
            Box::pin(transfer(service.clone(), (caller, writer), client, source, download, target));
        let (receipt, mut reply) = answer(root, limits.keep_alive_time, copying).await?;
        reply.headers_mut().extend(headers);
        tags::attach(tags, &mut reply);
        match receipt {
            Some(receipt) => version::written(&*service, (&key, receipt), reply).await,
            None => Ok(reply),
        }
    }

    async fn relation(&self, service: &dyn Service, source: &Info) -> S3Result<Relation> {
        Ok(match (self.version, source.state()) {
            _ if self.source != self.target => Relation::Apart,
            (None, _) => Relation::Itself,
            (_, state) if state.id != VersionId::Null || !state.is_current() => Relation::Apart,
            _ => match config::current(service, &self.target.bucket).await?.versioning {
                Versioning::Off => Relation::Itself,
                Versioning::Suspended => Relation::NamedItself,
                Versioning::Enabled | Versioning::Locked(_) => Relation::Apart,
            },
        })
    }

    fn object(
        self,
        (source, relation): (&Info, Relation),
        request: &HeaderMap,
        lock: Option<Lock>,
    ) -> S3Result<Target> {
        let kept = &source.attributes.headers;
        let asked = Algorithm::asked_by(request)?;
        let tags = tags::asked_by_copy(request)?;
        let changes_more =
            asked.is_some() || tags.is_some() || request.contains_key("x-amz-storage-class");
        let headers = match header(request, "x-amz-metadata-directive")?.unwrap_or("COPY") {
            "REPLACE" => stored::encode(&with_defaults(&self.target.key, request))?,
            "COPY" if relation == Relation::Itself && !changes_more => {
                let hint =
                    "a copy onto itself must set the metadata, tags, checksum or storage class";
                return Err(s3_error!(InvalidRequest, "{hint}"));
            }
            "COPY" => stored::without_checksums(kept)?,
            other => return Err(s3_error!(InvalidArgument, "{other:?} is not a directive")),
        };
        let condition = conditions::of_write(request)?;
        let condition = if relation == Relation::Apart {
            condition
        } else {
            guarded(condition, source, tags.is_none())?
        };
        let algorithm = asked.or(stored::checksums(kept)?.first().map(|sum| sum.algorithm));
        let tags = tags.unwrap_or_else(|| source.attributes.tags.clone());
        Ok(Target::Object { key: self.target, headers, condition, algorithm, lock, tags })
    }
}

/// The condition of a copy onto itself. It replaces only the very write that it has read, so it undoes
/// no other, and the client's own condition can be judged against that write here.
fn guarded(asked: Condition, source: &Info, keeps_tags: bool) -> S3Result<Condition> {
    if let Condition::Leased(_) = asked {
        return Err(s3_error!(NotImplemented, "a copy onto itself cannot have a lease"));
    }
    match asked.refusal(Some(source)) {
        Some(refusal) => Err(from_service(refusal.into())),
        None if keeps_tags => Ok(Condition::UnchangedWithTags(
            (source.position, source.attributes.tags.clone()).into(),
        )),
        None => Ok(Condition::Unchanged(source.position)),
    }
}

enum Target {
    Object {
        key: Key,
        headers: Vec<u8>,
        condition: Condition,
        algorithm: Option<Algorithm>,
        lock: Option<Lock>,
        tags: Tags,
    },
    Part(Slot),
}

/// Begins to read the source, and checks the client's conditions on it.
async fn open(
    service: &dyn Service,
    client: Client,
    source: &Name,
    request: &HeaderMap,
    limit_bytes: u64,
) -> S3Result<Download> {
    let range = header(request, "x-amz-copy-source-range")?.map(parse_range).transpose()?;
    let span = range.map(|(first, last)| Span::From { first, last: Some(last) });
    let mut conditions = HeaderMap::new();
    for name in CONDITIONS {
        for value in request.get_all(format!("{COPY_SOURCE}-{name}")) {
            conditions.append(name, value.clone());
        }
    }
    // HTTP tells a read to ignore a malformed date. This condition guards a write, so it is refused
    // instead.
    for name in CONDITIONS.into_iter().filter(|name| name.ends_with("-since")) {
        if header(&conditions, name)?.is_some_and(|text| date::parse(text).is_none()) {
            return Err(s3_error!(InvalidArgument, "{COPY_SOURCE}-{name} must be an HTTP date"));
        }
    }
    let mut read = Read::of(&conditions)?;
    read.span = span;
    let download = service.get_selected(client, source, &|info| read.select(info)).await;
    let download = download.map_err(from_service)?;
    if read.is_cached(&download.info)? {
        return Err(from_service(Refusal::ConditionFailed.into()));
    }
    if range.is_some_and(|(_, last)| last >= download.info.size) {
        return Err(from_service(Refusal::BadRange { size: download.info.size }.into()));
    }
    if download.range.end - download.range.start > limit_bytes {
        return Err(s3_error!(InvalidRequest, "over {limit_bytes} bytes must be copied in parts"));
    }
    Ok(download)
}

fn parse_range(text: &str) -> S3Result<(u64, u64)> {
    let range = text.strip_prefix("bytes=").and_then(|range| range.split_once('-'));
    let range = range.and_then(|(first, last)| first.parse().ok().zip(last.parse().ok()));
    range
        .filter(|(first, last)| first <= last)
        .ok_or_else(|| s3_error!(InvalidArgument, "{COPY_SOURCE}-range must be bytes=FIRST-LAST"))
}

/// The receipt of the copy, if it is an object, and what to tell the client.
type Copied = S3Result<(Option<Receipt>, Document)>;

async fn transfer(
    service: Arc<dyn Service>,
    (caller, writer): (Caller, Writer),
    client: Client,
    source: Name,
    Download { info, range, mut body, .. }: Download,
    target: Target,
) -> Copied {
    let algorithm = match &target {
        Target::Object { algorithm, .. } => *algorithm,
        Target::Part(slot) => slot.algorithm,
    };
    let size = range.end - range.start;
    let is_bulk = size >= BULK_COPY_BYTES || matches!(target, Target::Part(_));
    let class = caller.class().or(is_bulk.then_some(WriteClass::Bulk));
    let mut may_repeat = true;
    let (upload, checksums) = loop {
        let mut checksums = Checksums::default();
        checksums.also_compute(algorithm);
        let mut upload =
            service.upload_as(client, Some(size), class).await.map_err(from_service)?;
        while let Some(bytes) = body.try_next().await.map_err(source_failed)? {
            let read = Checksummed::new(bytes);
            checksums.update(&read.bytes);
            upload.push_checksummed(read).await.map_err(from_service)?;
        }
        // The bytes may have changed in memory between their reading and their checksum.
        let written = service.checksum(&source, info.position, range.clone()).await;
        match upload.verify(written.map_err(source_failed)?) {
            Ok(()) => break (upload, checksums),
            Err(_) if std::mem::take(&mut may_repeat) => drop(upload),
            Err(error) => return Err(from_service(error)),
        }
        let same = |now: &Info| if now.position == info.position { range.clone() } else { 0..0 };
        body = service.get_selected(client, &source, &same).await.map_err(source_failed)?.body;
    };
    // A large copy can outlast the 5 s within which a revocation must hold, so check the key again.
    caller.confirm(&*service).await?;
    let verified = checksums.verify(&[])?;
    let is_object = matches!(target, Target::Object { .. });
    let checksum_type = verified.checksums.first().filter(|_| is_object).map(|sum| sum.kind());
    let stored = match target {
        Target::Part(slot) => {
            let name = slot.name();
            writer.store(&*service, upload, slot.fill(&verified)).await.map(|_| (None, name))
        }
        Target::Object { key, headers, condition, lock, tags, .. } => {
            let is_guarded =
                matches!(condition, Condition::Unchanged(_) | Condition::UnchangedWithTags(_));
            let attributes = Attributes { lock, tags, ..stored::attributes(headers, &verified) };
            let put = Command::Put { key: key.clone(), attributes, condition };
            match writer.store(&*service, upload, put).await {
                Err(Error::Refused(Refusal::ConditionFailed | Refusal::NoSuchKey))
                    if is_guarded =>
                {
                    return Err(source_changed());
                }
                receipt => receipt
                    .map(|it| (Some(it), Name::Version { key: Some(key), position: it.position })),
            }
        }
    };
    let (receipt, name) = stored.map_err(from_service)?;
    let document = describe(&verified, date_of(&*service, &name).await.map_err(from_service)?);
    Ok((receipt, document.text_if("ChecksumType", checksum_type)))
}

/// The date that the log has given to a copy. If that can no longer be read, the present stands for it.
async fn date_of(service: &dyn Service, copy: &Name) -> shardwright_api::Result<u64> {
    match service.head(copy).await {
        Ok(info) => Ok(info.modified.earliest_ms()),
        Err(_) => Ok(service.known_time().await?.earliest_ms),
    }
}

fn describe(verified: &Verified, date_ms: u64) -> Document {
    Document::default()
        .text("ETag", format!("\"{}\"", verified.etag))
        .time("LastModified", reply::time(date_ms))
        .checksums(&verified.checksums)
}

fn source_failed(error: Error) -> S3Error {
    if matches!(error, Error::Refused(_)) { source_changed() } else { from_service(error) }
}

/// Clients retry this, and then copy the new version or learn that there is none.
fn source_changed() -> S3Error {
    s3_error!(ServiceUnavailable, "the source changed while it was being copied")
}

/// As in S3, the failure of a long copy comes as an `Error` element after the status 200. The body
/// drives the copy, so a client that hangs up ends it.
async fn answer(
    root: &'static str,
    keep_alive: Duration,
    mut copy: BoxFuture<'static, Copied>,
) -> S3Result<(Option<Receipt>, Reply)> {
    if let Ok(copied) = timeout(keep_alive, &mut copy).await {
        let (receipt, document) = copied?;
        return Ok((receipt, document.reply(root)));
    }
    let rest = stream::unfold(Some(copy), move |copy| async move {
        let mut copy = copy?;
        Some(match timeout(keep_alive, &mut copy).await {
            Err(_) => (Bytes::from(" "), Some(copy)),
            Ok(Ok((_, document))) => (document.root(root).into(), None),
            Ok(Err(error)) => (element_of(&error), None),
        })
    });
    let body = stream::iter([Bytes::from(document::DECLARATION)]).chain(rest);
    Ok((None, reply::typed(document::CONTENT_TYPE, reply::stream(body.map(Ok::<_, Error>)))))
}

/// MinIO's client takes any element for the result, whatever its name, and `mc mv` then deletes the
/// source. So this one has a field of the result, with a value that such a client cannot parse.
fn element_of(error: &S3Error) -> Bytes {
    let mut element = Vec::new();
    let written = Serializer::new(&mut element).element("Error", |content| {
        content.content("Code", error.code().as_str())?;
        content.content("Message", error.message().unwrap_or_default())?;
        content.content("LastModified", "the copy failed")
    });
    written.expect("a vector has room");
    element.into()
}
