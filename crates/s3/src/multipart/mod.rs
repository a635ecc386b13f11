//! Multipart uploads: S3's rules, on top of the service's [`Step`]s.
//!
//! The state machine knows nothing of 5 MiB, of MD5s or of checksums. All that is judged here, from
//! a listing of the parts, and the machine only makes sure that the listing is still true.

mod complete;
mod list;
mod piece;
mod scheme;

use hyper::header::ETAG;
use hyper::{HeaderMap, StatusCode};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use shardwright_api::{
    Command, Key, PartsRequest, Pending, Position, Refusal, Service, Step, UploadId, WriteClass,
    upload_id_text,
};

pub use self::list::uploads as list_uploads;
pub use self::piece::read as read_part;
use self::scheme::Scheme;
use crate::body::checksum::{Algorithm, Verified};
use crate::body::payload::Payload;
use crate::object::stored;
use crate::query::Query;
use crate::reply::document::Document;
use crate::reply::error::from_service;
use crate::reply::{self, Reply};
use crate::request::Request;

const MOST_PARTS: u16 = 10_000;
const VERSION: u8 = 1;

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
    verb: Verb,
    key: Key,
    Request { head, query, .. }: &Request<'_>,
    document: &[u8],
) -> S3Result<Reply> {
    match verb {
        Verb::Begin => begin(service, key, &head.headers).await,
        Verb::Complete => {
            complete::complete(service, key, upload_id(query)?, &head.headers, document).await
        }
        Verb::Abort => {
            perform(service, &key, Step::Abort { upload: upload_id(query)? }).await?;
            Ok(reply::empty(StatusCode::NO_CONTENT))
        }
        Verb::ListParts => list::parts(service, key, upload_id(query)?, query).await,
    }
}

/// What an upload is begun with, and keeps for its object. This is a stored format.
#[derive(Serialize, Deserialize)]
struct Plan {
    scheme: Option<Scheme>,
    headers: Vec<u8>,
}

impl Plan {
    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![VERSION]).expect("a vector has room")
    }

    fn of(pending: &Pending) -> S3Result<Plan> {
        let plan = pending.headers.strip_prefix(&[VERSION]);
        plan.and_then(|plan| postcard::from_bytes(plan).ok())
            .ok_or_else(|| s3_error!(InternalError, "this version cannot read the upload"))
    }
}

async fn begin(service: &dyn Service, key: Key, request: &HeaderMap) -> S3Result<Reply> {
    let plan = Plan { scheme: Scheme::asked_by(request)?, headers: stored::encode(request)? };
    let upload = perform(service, &key, Step::Begin { headers: plan.encode() }).await?;
    let mut reply = naming(&key)
        .text("UploadId", upload_id_text(upload))
        .reply("InitiateMultipartUploadResult");
    if let Some(scheme) = plan.scheme {
        scheme.announce(reply.headers_mut());
    }
    Ok(reply)
}

/// A place for a part, in an upload that was pending a moment ago.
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
        let (number, upload) = (part_number(query)?, upload_id(query)?);
        let request = PartsRequest { key: key.clone(), upload, after: u16::MAX, limit: 0 };
        let pending = service.parts(request).await.map_err(from_service)?.pending;
        let algorithm = Plan::of(&pending)?.scheme.map(|scheme| scheme.algorithm);
        Ok(Slot { key, upload, number, algorithm })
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
    query: &Query<'_>,
    payload: &mut Payload<'_>,
) -> S3Result<Reply> {
    let slot = Slot::find(service, key, query).await?;
    payload.checksums.also_compute(slot.algorithm);
    // A part is a piece of something larger, so its own size says nothing.
    payload.class.get_or_insert(WriteClass::Bulk);
    let (upload, verified) = payload.upload(service).await?;
    upload.finish(slot.fill(&verified)).await.map_err(from_service)?;

    let mut reply = reply::empty(StatusCode::OK);
    reply.headers_mut().insert(ETAG, reply::quoted(verified.etag));
    for sum in verified.checksums {
        reply.headers_mut().insert(sum.algorithm.header(), reply::text(sum.to_string()));
    }
    Ok(reply)
}

async fn perform(service: &dyn Service, key: &Key, step: Step) -> S3Result<Position> {
    let command = Command::Multipart { key: key.clone(), step: Box::new(step) };
    service.execute(command).await.map_err(from_service)
}

fn naming(key: &Key) -> Document {
    Document::default().text("Bucket", &key.bucket).text("Key", &key.key)
}

fn parse_id(text: &str) -> Option<UploadId> {
    UploadId::from_str_radix(text, 16).ok().filter(|&upload| upload_id_text(upload) == text)
}

fn upload_id(query: &Query) -> S3Result<UploadId> {
    let upload = query.get("uploadId").and_then(parse_id);
    upload.ok_or_else(|| from_service(Refusal::NoSuchUpload.into()))
}

fn part_number(query: &Query) -> S3Result<u16> {
    let number = query.parsed("partNumber")?.filter(|number| (1..=MOST_PARTS).contains(number));
    number.ok_or_else(|| s3_error!(InvalidArgument, "partNumber must be from 1 to {MOST_PARTS}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_format_is_pinned() {
        let scheme = Some(Scheme { algorithm: Algorithm::CRC32C, is_composite: true });
        assert_eq!(Plan { scheme, headers: vec![9] }.encode(), [1, 1, 1, 1, 1, 9]);
    }
}
