//! What all the operations on a multipart upload share: its id, its part numbers, and the options
//! that it was begun with.

use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};
use shardwright_api::{
    Command, Key, Lock, Pending, Receipt, Refusal, Service, Step, Tags, UploadId, parse_upload_id,
};

use super::scheme::Scheme;
use crate::reply::document::Document;
use crate::reply::error::from_service;
use crate::request::query::Query;
use crate::write::writer::Writer;

pub const MAX_PARTS: u16 = 10_000;

/// The first version has only the scheme and the headers, and is written whenever those suffice.
const PLAIN_VERSION: u8 = 1;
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
        let options = match &pending.headers[..] {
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

pub fn document_for(key: &Key) -> Document {
    Document::default().text("Bucket", &key.bucket).text("Key", &key.key)
}

pub fn upload_id(query: &Query) -> S3Result<UploadId> {
    let upload = query.get("uploadId").and_then(parse_upload_id);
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
