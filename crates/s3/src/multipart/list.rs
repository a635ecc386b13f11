//! ListParts and ListMultipartUploads.

use s3s::{S3Result, s3_error};
use shardwright_api::{
    Info, Key, ListRequest, Pending, Service, UploadName, UploadsRequest, parse_upload_id,
    upload_id_text,
};

use super::scheme::Scheme;
use super::upload::{UploadOptions, document_for, list_parts};
use crate::bucket::listing;
use crate::bucket::owner::ACCOUNT;
use crate::object::stored;
use crate::reply::document::Document;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::query::Query;

const MAX_LISTED: usize = 1000;

pub async fn parts(
    service: &dyn Service,
    key: Key,
    name: UploadName,
    query: &Query<'_>,
) -> S3Result<Reply> {
    let limit = query.parsed("max-parts")?.unwrap_or(MAX_LISTED).min(MAX_LISTED);
    let marker: u32 = query.parsed("part-number-marker")?.unwrap_or(0);
    let document = document_for(&key);
    let after = marker.try_into().unwrap_or(u16::MAX);
    let listing = list_parts(service, &key, name, (after, limit)).await;
    let listing = listing.map_err(from_service)?;
    let now = service.known_time().await.map_err(from_service)?;
    let listed = |(number, part): &(u16, Info)| {
        Ok(Document::default()
            .text("PartNumber", number)
            .time("LastModified", reply::time(now.at_most(part.modified.earliest_ms())))
            .text("ETag", format!("\"{}\"", part.attributes.etag))
            .text("Size", part.size)
            .checksums(&stored::checksums(&part.attributes.headers)?))
    };
    Ok(describe(&listing.pending, document)?
        .text("PartNumberMarker", marker)
        .text("NextPartNumberMarker", listing.parts.last().map_or(after, |&(last, _)| last))
        .text("MaxParts", limit)
        .text("IsTruncated", listing.is_truncated)
        .each("Part", listing.parts.iter().map(listed).collect::<S3Result<Vec<_>>>()?)
        .reply("ListPartsResult"))
}

pub async fn uploads(service: &dyn Service, bucket: String, query: &Query<'_>) -> S3Result<Reply> {
    let text = |name| query.get(name).unwrap_or_default();
    let encoder = listing::encoder(query.get("encoding-type"))?;
    let encode = |key: &str| encoder(key.to_owned());
    let request = page_wanted(bucket, query)?;
    let document = Document::default()
        .text("Bucket", &request.keys.bucket)
        .text("MaxUploads", request.keys.limit)
        .text("Prefix", encode(text("prefix")))
        .text_if("Delimiter", query.get("delimiter").map(encode))
        .text("KeyMarker", encode(text("key-marker")))
        .text("UploadIdMarker", text("upload-id-marker"))
        .text_if("EncodingType", query.get("encoding-type"));
    let mut listing = service.uploads(request).await.map_err(from_service)?;
    // One with no options is no client's: below level 13, it may hold a redundant encoder's spare segment.
    listing.uploads.retain(|(_, pending)| !pending.headers.is_empty());
    let now = service.known_time().await.map_err(from_service)?;
    let upload = |(key, pending): &(String, Pending)| {
        let document = Document::default().text("Key", encode(key));
        describe(pending, document.time("Initiated", reply::time(now.at_most(pending.begun_ms))))
    };
    let id_of = |upload| {
        let last = listing.uploads.last().filter(|(_, last)| last.upload == upload);
        last.map_or(upload_id_text(upload), |(_, last)| last.name().to_string())
    };
    let prefix = |prefix: &String| Document::default().text("Prefix", encode(prefix));
    Ok(document
        .text("IsTruncated", listing.next.is_some())
        .text_if("NextKeyMarker", listing.next.as_ref().map(|(key, _)| encode(key)))
        .text_if("NextUploadIdMarker", listing.next.and_then(|(_, upload)| upload).map(id_of))
        .each("Upload", listing.uploads.iter().map(upload).collect::<S3Result<Vec<_>>>()?)
        .each("CommonPrefixes", listing.prefixes.iter().map(prefix))
        .reply("ListMultipartUploadsResult"))
}

fn page_wanted(bucket: String, query: &Query) -> S3Result<UploadsRequest> {
    let text = |name| query.get(name).unwrap_or_default().to_owned();
    let invalid = || s3_error!(InvalidArgument, "upload-id-marker is not an upload's id");
    let marker = query.get("upload-id-marker").filter(|marker| !marker.is_empty());
    Ok(UploadsRequest {
        keys: ListRequest {
            bucket,
            prefix: text("prefix"),
            delimiter: text("delimiter"),
            after: text("key-marker"),
            limit: query.parsed("max-uploads")?.unwrap_or(MAX_LISTED).min(MAX_LISTED),
        },
        after_upload: marker
            .map(|marker| parse_upload_id(marker).ok_or_else(invalid))
            .transpose()?,
    })
}

fn describe(pending: &Pending, document: Document) -> S3Result<Document> {
    let owner = || [Document::default().text("ID", ACCOUNT).text("DisplayName", ACCOUNT)];
    let document = document
        .text("UploadId", pending.name())
        .text("StorageClass", "STANDARD")
        .each("Initiator", owner())
        .each("Owner", owner());
    Ok(Scheme::describe(UploadOptions::of(pending)?.scheme, document))
}
