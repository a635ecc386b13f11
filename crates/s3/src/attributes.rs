//! GetObjectAttributes. Its XML is written here, since `s3s` would put the ETag in quotes.

use hyper::HeaderMap;
use hyper::header::LAST_MODIFIED;
use s3s::{S3Result, s3_error};
use shardwright_api::{Info, Name, Service};

use crate::error::from_service;
use crate::query::header;
use crate::reply::{self, Reply};
use crate::stored;

pub async fn get(service: &dyn Service, name: Name, request: &HeaderMap) -> S3Result<Reply> {
    let wanted = header(request, "x-amz-object-attributes")?.unwrap_or_default();
    let mut wanted: Vec<_> = wanted.split(',').map(str::trim).collect();
    wanted.sort_unstable();
    wanted.dedup();
    let info = service.head(&name).await.map_err(from_service)?;
    let elements = wanted.into_iter().map(|name| attribute(name, &info));
    let document = format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\
         <GetObjectAttributesResponse xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\">\
         {}</GetObjectAttributesResponse>",
        elements.collect::<S3Result<String>>()?
    );
    let mut reply = reply::at(info.position, reply::typed("application/xml", document.into()));
    let modified = httpdate::fmt_http_date(reply::time(info.modified_ms));
    reply.headers_mut().insert(LAST_MODIFIED, reply::text(modified));
    Ok(reply)
}

fn attribute(name: &str, info: &Info) -> S3Result<String> {
    let content = match name {
        "ETag" => info.attributes.etag.to_string(),
        "ObjectSize" => info.size.to_string(),
        "StorageClass" => "STANDARD".into(),
        "ObjectParts" => String::new(),
        "Checksum" => {
            let checksums = stored::checksums(&info.attributes.headers)?;
            let values = checksums.iter().map(|checksum| {
                element(&format!("Checksum{}", checksum.algorithm.name()), &checksum.to_string())
            });
            let kind = checksums.first().map(|first| element("ChecksumType", first.kind()));
            values.chain(kind).collect()
        }
        _ => return Err(s3_error!(InvalidArgument, "{name:?} is not an attribute of objects")),
    };
    Ok(element(name, &content))
}

/// Nothing that is put in one needs escaping.
fn element(name: &str, content: &str) -> String {
    if content.is_empty() { String::new() } else { format!("<{name}>{content}</{name}>") }
}
