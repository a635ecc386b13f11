//! PutObject, GetObject, HeadObject and DeleteObject. These are the hot path, and use no XML.

pub mod attributes;
pub mod conditions;
pub(crate) mod copy;
pub mod deletion;
pub mod form;
pub mod interim;
pub mod lock;
pub mod oversized;
pub mod provisional;
pub mod stored;
pub(crate) mod tags;
pub(crate) mod version;
pub(crate) mod waiting;

use std::ops::Range;

use hyper::header::{
    HeaderValue, {self},
};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode};
use s3s::{S3Result, s3_error};
use shardwright_api::{
    Attributes, Client, Command, Condition, Download, Error, Info, Key, Name, Refusal, Service,
    VersionId,
};

use self::conditions::Read;
use self::deletion::Deletion;
use crate::auth::caller::Caller;
use crate::body::checksum;
use crate::body::payload::Payload;
use crate::encoder;
use crate::reply::error::from_service;
use crate::reply::referral::{refer, wish_for_keeper};
use crate::reply::{
    Reply, {self},
};
use crate::request::query::Query;
use crate::request::{Request, virtual_hosts};
use crate::write::recheck;

pub async fn put(
    service: &dyn Service,
    key: Key,
    request: &HeaderMap,
    payload: &mut Payload<'_>,
) -> S3Result<Reply> {
    let read = || -> S3Result<_> {
        let condition = conditions::of_write(request)?;
        let headers = stored::encode(&encoder::with_defaults(&key.key, request))?;
        Ok((condition, headers, lock::parse(request)?, tags::asked_by(request)?))
    };
    let (condition, headers, lock, tags) = read()?;
    // The retention may have lain ahead when another copy was stored.
    let has_passed = lock::has_passed(service, lock)?;
    if has_passed && !payload.is_patient {
        return Err(from_service(Refusal::RetentionPassed.into()));
    }
    // A failed condition takes precedence over the quota.
    if condition == Condition::Always {
        let replaced = || Name::of(key.clone(), Some(VersionId::Null));
        oversized::check(service, &key.bucket, replaced, request, payload).await?;
    }
    provisional::offer(service, &key, &headers, &condition, payload);
    let (upload, verified) = payload.upload(service).await?;
    let compose = |(condition, headers, lock, tags)| {
        let attributes = Attributes { lock, tags, ..stored::attributes(headers, &verified) };
        Command::Put { key: key.clone(), attributes, condition }
    };
    let put = compose((condition, headers, lock, tags.clone()));
    recheck::compare(Some(&put), read().ok().map(compose).as_ref()).map_err(from_service)?;
    let receipt = match has_passed {
        true => {
            Box::pin(payload.writer().refuse(service, Some(key.clone()), Refusal::RetentionPassed))
                .await
        }
        false => payload.writer().store(service, upload, put).await,
    };
    let receipt = receipt.map_err(from_service)?;

    let mut reply =
        version::written(service, (&key, receipt), reply::empty(StatusCode::OK)).await?;
    reply.headers_mut().insert(header::ETAG, reply::quoted(verified.etag));
    tags::attach(tags, &mut reply);
    checksum::announce(&verified.checksums, reply.headers_mut());
    Ok(reply)
}

pub async fn delete(
    service: &dyn Service,
    key: Key,
    Request { head, bucket, query, .. }: &Request<'_>,
    caller: &Caller,
    payload: &mut Payload<'_>,
) -> S3Result<Reply> {
    let (id, condition) = (version::asked_by(query)?, conditions::of_delete(&head.headers)?);
    let may_bypass = id.is_some() && lock::may_bypass(caller, bucket, &head.headers);
    let (deletion, command) = Deletion::prepare((key, id), condition, may_bypass);
    let receipt = match payload.writer().commit(service, command).await {
        Err(Error::Refused(refusal)) if deletion.forgives(refusal) => None,
        receipt => Some(receipt.map_err(from_service)?),
    };
    let mut done = reply::empty(StatusCode::NO_CONTENT);
    done.headers_mut().extend(id.map(|id| (version::ID, reply::text(id.to_string()))));
    if let Some(marker) = deletion.marker(service, receipt).await? {
        version::announce_marker(marker, done.headers_mut());
    }
    Ok(receipt.into_iter().fold(done, |done, receipt| reply::at(receipt.position, done)))
}

/// Answers a GET or a HEAD, of an object or of a position in the log.
pub async fn read(
    service: &dyn Service,
    client: Client,
    name: Name,
    request: &Parts,
    query: &Query<'_>,
) -> S3Result<Reply> {
    let mut reply = answer(fetch(service, client, &name, request).await?, request, query)?;
    // Only a backup reads by such a name.
    if let Name::Version { .. } = name {
        tags::reveal(&mut reply);
    }
    Ok(reply)
}

/// Looks a name up, once, and begins to fetch whatever bytes the request needs of that version.
pub async fn fetch(
    service: &dyn Service,
    client: Client,
    name: &Name,
    request: &Parts,
) -> S3Result<Download> {
    let read = Read::of(&request.headers)?;
    let select = |info: &Info| read.select(info);
    let wish = wish_for_keeper(request, name, &select);
    let is_wanted = |info: &Info| wish.as_ref().is_some_and(|wish| wish(info));
    let download = match request.method {
        Method::HEAD => service.head(name).await.map(without_bytes).map(Ok),
        _ => service.get_or_refer(client, name, &select, &is_wanted).await,
    };
    match download {
        Ok(found) => found.map_err(|keeper| refer(shardwright_api::Referral::Keeper(keeper))),
        Err(error) => Err(version::failed_read(service, name, error).await),
    }
}

/// A download of none of a version's bytes.
pub fn without_bytes(info: Info) -> Download {
    Download { info, range: 0..0, body: Box::pin(futures::stream::empty()) }
}

/// Judges the request's conditions and its range against the version that [`fetch`] found. HTTP
/// gives a failed condition precedence over a bad range.
pub fn answer(download: Download, request: &Parts, query: &Query) -> S3Result<Reply> {
    let (read, info) = (Read::of(&request.headers)?, &download.info);
    let is_cached = read.is_cached(info)?;
    let mut reply = match is_cached {
        true => authenticate(info, StatusCode::NOT_MODIFIED, request, query)?,
        false => describe(info, read.range_of(info)?, request, query)?,
    };
    if request.method != Method::HEAD && !is_cached {
        *reply.body_mut() = reply::stream(download.body);
    }
    Ok(reply)
}

/// The status and headers for sending a value, or a range of it.
fn describe(
    info: &Info,
    range: Option<Range<u64>>,
    request: &Parts,
    query: &Query,
) -> S3Result<Reply> {
    let status = if range.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let mut reply = authenticate(info, status, request, query)?;
    let headers = reply.headers_mut();
    headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    let length = range.as_ref().map_or(info.size, |range| range.end - range.start);
    headers.insert(header::CONTENT_LENGTH, length.into());
    if let Some(Range { start, end }) = range {
        let text = format!("bytes {start}-{}/{}", end - 1, info.size);
        headers.insert(header::CONTENT_RANGE, reply::text(text));
    }
    if length == info.size && checksum::is_wanted(&request.headers) {
        checksum::announce(&stored::checksums(&info.attributes.headers)?, headers);
    }
    Ok(reply)
}

/// The headers that a 304 shares with a full answer. A browser updates its cached copy from them,
/// the media type included, so they must sandbox a page as the full answer does.
fn authenticate(
    info: &Info,
    status: StatusCode,
    request: &Parts,
    query: &Query,
) -> S3Result<Reply> {
    let mut reply = reply::at(info.position, reply::empty(status));
    tags::announce(&info.attributes.tags, &mut reply);
    let headers = reply.headers_mut();
    headers.insert(header::LAST_MODIFIED, reply::date(info.modified.earliest_ms()));
    headers.insert(header::ETAG, reply::quoted(info.attributes.etag));
    version::announce(info, version::ID, headers);
    lock::announce(info.attributes.lock, headers);
    add_stored(&info.attributes.headers, request, query, headers)?;
    Ok(reply)
}

/// Adds a value's own headers to an answer's, as far as the request does not override them.
fn add_stored(
    stored: &[u8],
    request: &Parts,
    query: &Query,
    headers: &mut HeaderMap,
) -> S3Result<()> {
    stored::decode(stored, headers)?;
    for (parameter, value) in query.iter() {
        let wanted = parameter.strip_prefix("response-");
        if let Some(name) = stored::STANDARD.into_iter().find(|n| Some(n.as_str()) == wanted) {
            let invalid = |_| s3_error!(InvalidArgument, "{parameter} is not valid in a header");
            headers.insert(name, value.parse().map_err(invalid)?);
        }
    }
    virtual_hosts::sandbox(request, headers);
    Ok(())
}
