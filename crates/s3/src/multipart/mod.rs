//! Multipart uploads: S3's rules, on top of the service's [`Step`]s.
//!
//! The state machine knows nothing of minimum part sizes, MD5s or checksums. This module checks
//! those against a listing of the parts, and the state machine only verifies that no part has
//! changed since.

mod complete;
mod list;
mod read_part;
mod scheme;
mod upload;

use hyper::header::ETAG;
use hyper::{HeaderMap, StatusCode};
use s3s::{S3ErrorCode, S3Result};
use shardwright_api::{
    Command, Key, Name, PartsRequest, Position, Service, Step, UploadId, UploadName, WriteClass,
};

pub use self::list::uploads as list_uploads;
pub use self::read_part::read as read_part;
use self::scheme::Scheme;
use self::upload::{
    NO_UPLOAD, UploadOptions, document_for, is_missing, list_parts, part_number, perform, upload_id,
};
use crate::body::checksum::{Algorithm, Verified};
use crate::body::payload::Payload;
use crate::encoder::with_defaults;
use crate::object::oversized;
use crate::object::{lock, stored, tags};
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::Request;
use crate::request::query::Query;
use crate::write::writer::Writer;

/// The first level at which every server knows of uploads' secrets.
const SECRET_LEVEL: u8 = 14;
/// A page that has no parts.
const NO_PARTS: (u16, usize) = (u16::MAX, 0);

/// What a request does to an upload, other than put a part.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    Begin,
    Complete,
    Abort,
    ListParts,
}

pub async fn answer(
    service: &dyn Service,
    writer: Writer,
    verb: Verb,
    key: Key,
    Request { head, query, .. }: &Request<'_>,
    document: &[u8],
) -> S3Result<Reply> {
    let writer = &writer;
    match verb {
        Verb::Begin => begin(service, writer, key, &head.headers).await,
        Verb::Complete => {
            complete::complete(service, writer, key, upload_id(query)?, &head.headers, document)
                .await
        }
        Verb::Abort => {
            let upload = match list_parts(service, &key, upload_id(query)?, NO_PARTS).await {
                Err(error) if is_missing(&error) => NO_UPLOAD,
                found => found.map_err(from_service)?.pending.upload,
            };
            perform(service, writer, &key, Step::Abort { upload }).await?;
            Ok(reply::empty(StatusCode::NO_CONTENT))
        }
        Verb::ListParts => list::parts(service, key, upload_id(query)?, query).await,
    }
}

async fn begin(
    service: &dyn Service,
    writer: &Writer,
    key: Key,
    request: &HeaderMap,
) -> S3Result<Reply> {
    let options = UploadOptions {
        scheme: Scheme::asked_by(request)?,
        headers: stored::encode(&with_defaults(&key.key, request))?,
        lock: lock::asked_by(service, request)?,
        tags: tags::asked_by(request)?,
    };
    if options.lock.is_some() {
        lock::check_bucket(service, &key.bucket).await?;
    }
    let secret = service.has_level(SECRET_LEVEL).await.map_err(from_service)?.then(rand::random);
    let headers = UploadName::join_secret(secret, &options.encode());
    let Position(upload) = perform(service, writer, &key, Step::Begin { headers }).await?.position;
    let mut name = UploadName { upload, secret };
    // Another copy of the request may have begun it, with another secret.
    if writer.once.is_some() {
        let (after, limit) = NO_PARTS;
        match service.parts(PartsRequest { key: key.clone(), upload, after, limit }).await {
            Err(error) if is_missing(&error) => {}
            found => name = found.map_err(from_service)?.pending.name(),
        }
    }
    let mut reply =
        document_for(&key).text("UploadId", name).reply("InitiateMultipartUploadResult");
    if let Some(scheme) = options.scheme {
        scheme.announce(reply.headers_mut());
    }
    Ok(reply)
}

/// The destination of one part, in an upload that was pending when it was looked up.
pub struct Slot {
    key: Key,
    upload: UploadId,
    number: u16,
    /// The checksum that each part of this upload must have.
    pub algorithm: Option<Algorithm>,
}

impl Slot {
    /// Looks the upload up, so that no bytes are taken in for one that does not exist.
    pub async fn find(service: &dyn Service, key: Key, query: &Query<'_>) -> S3Result<Slot> {
        let number = part_number(query)?;
        let listing = list_parts(service, &key, upload_id(query)?, NO_PARTS).await;
        let pending = listing.map_err(from_service)?.pending;
        let algorithm = UploadOptions::of(&pending)?.scheme.map(|scheme| scheme.algorithm);
        Ok(Slot { key, upload: pending.upload, number, algorithm })
    }

    pub fn name(&self) -> Name {
        Name::Part { upload: self.upload, number: self.number }
    }

    /// The command that puts these bytes here.
    pub fn fill(self, verified: &Verified) -> Command {
        let attributes = stored::attributes(Vec::new(), verified);
        let step = Step::Part { upload: self.upload, number: self.number, attributes };
        Command::Multipart { key: self.key, step: Box::new(step) }
    }
}

pub async fn put_part(
    service: &dyn Service,
    key: Key,
    Request { head, query, .. }: &Request<'_>,
    payload: &mut Payload<'_>,
) -> S3Result<Reply> {
    let slot = match Slot::find(service, key.clone(), query).await {
        // Another copy may have been stored before the upload ended.
        Err(error)
            if payload.is_patient
                && matches!(
                    error.code(),
                    S3ErrorCode::NoSuchUpload | S3ErrorCode::NoSuchBucket
                ) =>
        {
            Slot { key, upload: NO_UPLOAD, number: part_number(query)?, algorithm: None }
        }
        slot => slot?,
    };
    oversized::check(service, &slot.key.bucket, || slot.name(), &head.headers, payload).await?;
    payload.checksums.also_compute(slot.algorithm);
    // A part belongs to a large object, so it is a bulk write however small it is.
    payload.class.get_or_insert(WriteClass::Bulk);
    let (upload, verified) = payload.upload(service).await?;
    payload.writer().store(service, upload, slot.fill(&verified)).await.map_err(from_service)?;

    let mut reply = reply::empty(StatusCode::OK);
    reply.headers_mut().insert(ETAG, reply::quoted(verified.etag));
    for sum in verified.checksums {
        reply.headers_mut().insert(sum.algorithm.header(), reply::text(sum.to_string()));
    }
    Ok(reply)
}
