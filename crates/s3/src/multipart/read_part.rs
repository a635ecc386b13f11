//! GET and HEAD with `partNumber`: an ordinary read, of the range that the part holds.

use hyper::Method;
use hyper::header::{CONTENT_LENGTH, HeaderValue, RANGE};
use hyper::http::request::Parts;
use s3s::{S3Result, s3_error};
use shardwright_api::{Client, Key, Name, ObjectParts, ObjectPartsRequest, Service};

use super::scheme::TYPE;
use super::upload::part_number;
use crate::body::checksum::{
    Algorithm, {self},
};
use crate::object;
use crate::object::conditions::Read;
use crate::object::{stored, version};
use crate::reply::{
    Reply, {self},
};
use crate::request::query::Query;

const ATTEMPTS: usize = 4;

pub async fn read(
    service: &dyn Service,
    client: Client,
    key: Key,
    request: &Parts,
    query: &Query<'_>,
) -> S3Result<Reply> {
    let (number, version) = (part_number(query)?, version::asked_by(query)?);
    if request.headers.contains_key(RANGE) {
        return Err(s3_error!(InvalidRequest, "a read takes either a Range or a partNumber"));
    }
    // The part's range comes from one version of the object. Try again if the bytes come from
    // another.
    for _ in 0..ATTEMPTS {
        let wanted = ObjectPartsRequest { key: key.clone(), version, after: number - 1, limit: 1 };
        let found = match service.object_parts(wanted).await {
            Ok(found) => found,
            Err(error) => {
                return Err(version::failed_read(service, &Name::of(key, version), error).await);
            }
        };
        // As with a range, a condition takes precedence over a part that does not exist.
        if Read::of(&request.headers)?.is_cached(&found.info)? {
            return object::answer(object::without_bytes(found.info), request, query);
        }
        let narrowed = narrow(request, number, &found)?;
        let download =
            object::fetch(service, client, &Name::of(key.clone(), version), &narrowed).await?;
        if download.info.position == found.info.position {
            let mut reply = object::answer(download, &narrowed, query)?;
            describe(&found, request, &mut reply)?;
            return Ok(reply);
        }
    }
    Err(s3_error!(ServiceUnavailable, "the object keeps changing"))
}

fn narrow(request: &Parts, number: u16, found: &ObjectParts) -> S3Result<Parts> {
    let mut narrowed = request.clone();
    narrowed.headers.remove("if-range");
    let range = match found.parts.first() {
        Some((range, _)) => range.clone(),
        // An object that was put whole is its own first part.
        None if number == 1 => 0..found.info.size,
        None => return Err(s3_error!(InvalidPart, "the object has no part {number}")),
    };
    if range.is_empty() {
        // HTTP has no empty range.
        narrowed.method = Method::HEAD;
    } else {
        let range = format!("bytes={}-{}", range.start, range.end - 1);
        narrowed.headers.insert(RANGE, reply::text(range));
    }
    Ok(narrowed)
}

fn describe(
    ObjectParts { info, parts }: &ObjectParts,
    request: &Parts,
    reply: &mut Reply,
) -> S3Result<()> {
    let headers = reply.headers_mut();
    let Some((range, part)) = parts.first() else {
        return Ok(());
    };
    headers.insert("x-amz-mp-parts-count", info.attributes.etag.parts.into());
    headers.insert(CONTENT_LENGTH, (range.end - range.start).into());
    Algorithm::all().for_each(|algorithm| drop(headers.remove(algorithm.header())));
    if checksum::is_wanted(&request.headers)
        && let Some(whole) = stored::checksums(&info.attributes.headers)?.first()
    {
        checksum::announce(&stored::checksums(&part.headers)?, headers);
        headers.insert(TYPE, HeaderValue::from_static(whole.kind()));
    }
    Ok(())
}
