//! Which writes may have an [id](crate::write::id), and calling off one that has.

use hyper::StatusCode;
use s3s::{S3Result, s3_error};
use shardwright_api::{CALL_OFF_HEADER, Command, Error, Key, Refusal, Service};

use super::id::Once;
use super::writer::{Writer, is_remembered};
use crate::limits::MAX_KEYS;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::Request;
use crate::request::head::RESERVED;
use crate::request::operation::Operation;

/// Refuses a write whose id would not be honoured.
pub fn check(operation: &Operation, request: &Request, once: Option<&Once>) -> S3Result<()> {
    let once = match once {
        Some(once) => once,
        None if request.head.headers.contains_key(CALL_OFF_HEADER) => {
            return Err(s3_error!(InvalidRequest, "only a write with an id can be called off"));
        }
        None => return Ok(()),
    };
    match operation {
        // A second attempt may read another version of the source, so only its client can call it the same.
        Operation::Copy(_) if !once.is_own => Err(s3_error!(
            InvalidRequest,
            "a copy cannot have a Shardwright-Write-Id; behind a load balancer, send \
             x-amz-copy-source as a header"
        )),
        Operation::Put(_)
        | Operation::Delete(_)
        | Operation::PutPart(_)
        | Operation::Multipart(..)
        | Operation::Copy(_)
        | Operation::Trim
        | Operation::Xml
        | Operation::Append
        | Operation::Config
        | Operation::PutMode(_)
        | Operation::PutQuota(_)
        | Operation::Change(_) => Ok(()),
        _ => Err(s3_error!(InvalidRequest, "this request cannot have a write id")),
    }
}

/// Answers 200 if the write has taken effect, and 204 if it never will.
pub async fn call_off(
    service: &dyn Service,
    request: &Request<'_>,
    writer: Writer,
) -> S3Result<Reply> {
    let is_object = request.bucket != RESERVED && !request.key.is_empty();
    let key = is_object.then(|| Key { bucket: request.bucket.into(), key: request.key.into() });
    if key.is_none() && request.query.has("delete") {
        return call_off_batch(service, request.bucket, writer).await;
    }
    match writer.refuse(service, key, Refusal::CalledOff).await {
        Ok(receipt) => Ok(reply::at(receipt.position, reply::empty(StatusCode::OK))),
        Err(Error::Refused(refusal)) if !matches!(refusal, Refusal::InDoubt | Refusal::TooLate) => {
            Ok(reply::empty(StatusCode::NO_CONTENT))
        }
        Err(error) => Err(from_service(error)),
    }
}

/// Each delete of a batch has an id of its own. The body is not read, so all that it may have are refused.
async fn call_off_batch(service: &dyn Service, bucket: &str, writer: Writer) -> S3Result<Reply> {
    let key = Some(Key { bucket: bucket.into(), key: String::new() });
    let refuse =
        Command::Refuse { refusal: Refusal::CalledOff, key, etag: None, idempotency_key: None };
    let results = writer.commit_all(service, vec![refuse; MAX_KEYS]).await.map_err(from_service)?;
    let refusals = || results.iter().filter_map(|it| it.err());
    if let Some(open) = refusals().find(|&it| !is_remembered(it)) {
        return Err(from_service(open.into()));
    }
    let has_deleted = results.iter().any(Result::is_ok);
    Ok(reply::empty(if has_deleted { StatusCode::OK } else { StatusCode::NO_CONTENT }))
}
