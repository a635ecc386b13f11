//! GetObjectAttributes. Its XML is written here, since `s3s` would put the ETag in quotes.

use hyper::HeaderMap;
use hyper::header::LAST_MODIFIED;
use s3s::{S3Result, s3_error};
use shardwright_api::{Key, ObjectParts, ObjectPartsRequest, Service};

use super::{stored, version};
use crate::reply::document::Document;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::head::header;
use crate::request::query::Query;

const MAX_PARTS: u16 = 1000;

pub async fn get(
    service: &dyn Service,
    key: Key,
    request: &HeaderMap,
    query: &Query<'_>,
) -> S3Result<Reply> {
    let wanted = header(request, "x-amz-object-attributes")?.unwrap_or_default();
    let mut wanted: Vec<_> = wanted.split(',').map(str::trim).collect();
    wanted.sort_unstable();
    wanted.dedup();
    let after = number(request, "x-amz-part-number-marker")?.unwrap_or(0);
    let most = number(request, "x-amz-max-parts")?.unwrap_or(MAX_PARTS).min(MAX_PARTS);
    let limit = if wanted.contains(&"ObjectParts") { most.into() } else { 0 };
    let object = service
        .object_parts(ObjectPartsRequest { key, version: version::asked_by(query)?, after, limit })
        .await
        .map_err(from_service)?;

    let info = &object.info;
    let mut document = Document::default();
    for name in wanted {
        document = match name {
            "ETag" => document.text(name, info.attributes.etag),
            "ObjectSize" => document.text(name, info.size),
            "StorageClass" => document.text(name, "STANDARD"),
            "ObjectParts" if info.attributes.etag.parts == 0 => document,
            "ObjectParts" => document.each(name, [parts(&object, after, most)?]),
            "Checksum" => {
                let sums = stored::checksums(&info.attributes.headers)?;
                let typed = |kind| Document::default().checksums(&sums).text("ChecksumType", kind);
                document.each(name, sums.first().map(|first| typed(first.kind())))
            }
            _ => return Err(s3_error!(InvalidArgument, "{name:?} is not an attribute of objects")),
        };
    }
    let mut reply = reply::at(info.position, document.reply("GetObjectAttributesResponse"));
    reply.headers_mut().insert(LAST_MODIFIED, reply::date(info.modified.earliest_ms()));
    version::announce(info, version::ID, reply.headers_mut());
    Ok(reply)
}

fn parts(ObjectParts { info, parts }: &ObjectParts, after: u16, most: u16) -> S3Result<Document> {
    let count = info.attributes.etag.parts;
    let mut last = after;
    let mut listed = Vec::new();
    for (range, part) in parts {
        last += 1;
        let sized =
            Document::default().text("PartNumber", last).text("Size", range.end - range.start);
        listed.push(sized.checksums(&stored::checksums(&part.headers)?));
    }
    Ok(Document::default()
        .text("PartsCount", count)
        .text("PartNumberMarker", after)
        .text("NextPartNumberMarker", last)
        .text("MaxParts", most)
        .text("IsTruncated", last < count)
        .each("Part", listed))
}

fn number(request: &HeaderMap, name: &str) -> S3Result<Option<u16>> {
    let invalid = |_| s3_error!(InvalidArgument, "{name} is not a valid number");
    let number = header(request, name)?.map(str::parse::<u32>).transpose().map_err(invalid)?;
    Ok(number.map(|number| number.try_into().unwrap_or(u16::MAX)))
}
