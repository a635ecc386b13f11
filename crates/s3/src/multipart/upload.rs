//! What all the operations on a multipart upload share: its id, its part numbers, and the options
//! that it was begun with.

use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use shardwright_api::{
    Command, Error, Key, Lock, PartListing, PartsRequest, Pending, Receipt, Refusal, Service, Step,
    Tags, UploadId, UploadName,
};

use super::scheme::Scheme;
use crate::reply::document::Document;
use crate::reply::error::from_service;
use crate::request::query::Query;
use crate::write::writer::Writer;

pub const MAX_PARTS: u16 = 10_000;

/// No upload has this number. A write whose upload has not been found goes to the log under it, where its copy's
/// answer may be remembered. Under its own, it could reach an upload that has been begun since.
pub const NO_UPLOAD: UploadId = 0;

/// The first version has only the scheme and the headers, and is written whenever those suffice.
const PLAIN_VERSION: u8 = 1;
/// The next one is 4, since 3 marks [a secret](UploadName::join_secret) before these.
const VERSION: u8 = 2;

/// The checksum scheme and the headers that an upload was begun with. This is a stored format.
#[derive(Serialize, Deserialize)]
pub struct UploadOptions {
    pub scheme: Option<Scheme>,
    pub headers: Vec<u8>,
    pub lock: Option<Lock>,
    pub tags: Tags,
}

impl UploadOptions {
    pub fn encode(&self) -> Vec<u8> {
        match self.lock.is_none() && self.tags.is_empty() {
            true => postcard::to_extend(&(&self.scheme, &self.headers), vec![PLAIN_VERSION]),
            false => postcard::to_extend(self, vec![VERSION]),
        }
        .expect("a vector has room")
    }

    pub fn of(pending: &Pending) -> S3Result<UploadOptions> {
        let plain =
            |(scheme, headers)| UploadOptions { scheme, headers, lock: None, tags: Tags::new() };
        let options = match UploadName::split_secret(&pending.headers).1 {
            [] => return Err(from_service(Refusal::NoSuchUpload.into())),
            [PLAIN_VERSION, options @ ..] => postcard::from_bytes(options).ok().map(plain),
            [VERSION, options @ ..] => postcard::from_bytes(options).ok(),
            _ => None,
        };
        options.ok_or_else(|| s3_error!(InternalError, "this version cannot read the upload"))
    }
}

pub async fn perform(
    service: &dyn Service,
    writer: &Writer,
    key: &Key,
    step: Step,
) -> S3Result<Receipt> {
    let command = Command::Multipart { key: key.clone(), step: Box::new(step) };
    writer.commit(service, command).await.map_err(from_service)
}

/// A page of an upload's parts. There is no such upload for one who lacks its secret.
pub async fn list_parts(
    service: &dyn Service,
    key: &Key,
    name: UploadName,
    (after, limit): (u16, usize),
) -> Result<PartListing, Error> {
    let listing =
        service.parts(PartsRequest { key: key.clone(), upload: name.upload, after, limit }).await?;
    if listing.pending.name() == name { Ok(listing) } else { Err(Refusal::NoSuchUpload.into()) }
}

pub fn is_missing(error: &Error) -> bool {
    matches!(error, Error::Refused(Refusal::NoSuchUpload | Refusal::NoSuchBucket))
}

pub fn document_for(key: &Key) -> Document {
    Document::default().text("Bucket", &key.bucket).text("Key", &key.key)
}

pub fn upload_id(query: &Query) -> S3Result<UploadName> {
    let upload = query.get("uploadId").and_then(UploadName::parse);
    upload.ok_or_else(|| from_service(Refusal::NoSuchUpload.into()))
}

pub fn part_number(query: &Query) -> S3Result<u16> {
    let number = query.parsed("partNumber")?.filter(|number| (1..=MAX_PARTS).contains(number));
    number.ok_or_else(|| s3_error!(InvalidArgument, "partNumber must be from 1 to {MAX_PARTS}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::body::checksum::Algorithm;

    #[test]
    fn the_format_is_pinned() {
        let scheme = Some(Scheme { algorithm: Algorithm::CRC32C, is_composite: true });
        assert_eq!(
            UploadOptions { scheme, headers: vec![9], lock: None, tags: Tags::new() }.encode(),
            [1, 1, 1, 1, 1, 9]
        );
    }
}
