//! ListObjectVersions. Its XML is written here, since `s3s` would part the markers from the values,
//! and only their order tells which is newer.

use s3s::{S3Result, s3_error};
use shardwright_api::{Info, Service, VersionId, VersionListing, Versioning, VersionsRequest};

use super::listing;
use super::owner::owner;
use crate::object::version;
use crate::reply::document::Document;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::query::Query;

pub async fn list(service: &dyn Service, bucket: String, query: &Query<'_>) -> S3Result<Reply> {
    let [prefix, delimiter, after] =
        ["prefix", "delimiter", "key-marker"].map(|name| query.get(name).map(String::from));
    let max_keys = query.parsed("max-keys")?;
    let keys = listing::request(bucket, prefix, delimiter, after, max_keys)?;
    let encode = listing::encoder(query.get("encoding-type"))?;
    let marker = query.get("version-id-marker").filter(|marker| !marker.is_empty());
    if marker.is_some() && keys.after.is_empty() {
        return Err(s3_error!(InvalidArgument, "a version-id-marker needs a key-marker"));
    }
    let request = VersionsRequest { keys: keys.clone(), after_version: version::parse(marker)? };
    let VersionListing { versions, prefixes, next } =
        service.versions(request).await.map_err(from_service)?;

    let (next_key, next_id) = next.unzip();
    // The client may remove the null version before it asks for the next page. Its position still says where that begins.
    let next_id = match (next_id, versions.last()) {
        (Some(Some(VersionId::Null)), Some((_, last))) => {
            Some(Versioning::Enabled.id_at(last.position, last.state().is_marker))
        }
        _ => next_id,
    };
    let mut document = Document::default()
        .text("Name", keys.bucket)
        .text("Prefix", encode(keys.prefix))
        .text("KeyMarker", encode(keys.after))
        .text("VersionIdMarker", marker.unwrap_or_default())
        .text("MaxKeys", max_keys.unwrap_or(keys.limit as i32))
        .text_if("Delimiter", Some(keys.delimiter).filter(|it| !it.is_empty()).map(encode))
        .text_if("EncodingType", query.get("encoding-type"))
        .text("IsTruncated", next_key.is_some())
        .text_if("NextKeyMarker", next_key.map(encode))
        .text_if("NextVersionIdMarker", next_id.map(Option::unwrap_or_default));
    for (key, info) in versions {
        let name = if info.state().is_marker { "DeleteMarker" } else { "Version" };
        document = document.each(name, [entry(encode(key), &info)]);
    }
    let prefixes = prefixes.into_iter().map(|it| Document::default().text("Prefix", encode(it)));
    Ok(document.each("CommonPrefixes", prefixes).reply("ListVersionsResult"))
}

fn entry(key: String, info: &Info) -> Document {
    let (state, owner) = (info.state(), owner());
    let owner =
        Document::default().text_if("ID", owner.id).text_if("DisplayName", owner.display_name);
    let entry = Document::default()
        .text("Key", key)
        .text("VersionId", state.id)
        .text("IsLatest", state.successor.is_none())
        .time("LastModified", reply::exact_time(info.modified.earliest_ms()))
        .each("Owner", [owner]);
    if state.is_marker {
        return entry;
    }
    let etag = format!("\"{}\"", info.attributes.etag);
    entry.text("ETag", etag).text("Size", info.size).text("StorageClass", "STANDARD")
}
