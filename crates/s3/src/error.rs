//! Failures as HTTP answers: XML for S3, and JSON with the same codes for our own routes.

use std::hash::{BuildHasher, RandomState};

use hyper::StatusCode;
use hyper::header::CONTENT_RANGE;
use s3s::{S3Error, S3ErrorCode};
use serde_json::json;
use shardwright_api::{Error, Refusal};

use crate::reply::{self, Reply};

/// An error with a code that S3 does not have.
pub fn custom(status: StatusCode, code: &'static str, message: impl Into<String>) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message.into());
    error.set_status_code(status);
    error
}

/// Only a refusal, which is definite, becomes a 4xx.
pub fn from_service(error: Error) -> S3Error {
    let message = error.to_string();
    match error {
        Error::Refused(refusal) => from_refusal(refusal, message),
        Error::Overloaded => S3Error::with_message(S3ErrorCode::SlowDown, message),
        Error::Unavailable(_) => S3Error::with_message(S3ErrorCode::ServiceUnavailable, message),
        Error::Full => custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage", message),
    }
}

fn from_refusal(refusal: Refusal, message: String) -> S3Error {
    let standard = |code| S3Error::with_message(code, message.clone());
    let custom = |status, code| custom(status, code, &message);
    let mut error = match refusal {
        Refusal::NoSuchBucket => standard(S3ErrorCode::NoSuchBucket),
        Refusal::NoSuchKey => standard(S3ErrorCode::NoSuchKey),
        Refusal::BucketExists => standard(S3ErrorCode::BucketAlreadyOwnedByYou),
        Refusal::BucketNotEmpty => standard(S3ErrorCode::BucketNotEmpty),
        Refusal::ConditionFailed => standard(S3ErrorCode::PreconditionFailed),
        Refusal::BadRange { .. } => standard(S3ErrorCode::InvalidRange),
        Refusal::NoSuchPosition => custom(StatusCode::NOT_FOUND, "NoSuchPosition"),
        Refusal::Gone => custom(StatusCode::GONE, "Gone"),
        Refusal::Trimmed { .. } => custom(StatusCode::GONE, "Trimmed"),
        Refusal::IdempotencyMismatch => custom(StatusCode::CONFLICT, "IdempotencyMismatch"),
        Refusal::NoSuchSet => custom(StatusCode::NOT_FOUND, "NoSuchSet"),
        Refusal::FirstSet => custom(StatusCode::CONFLICT, "FirstSet"),
        Refusal::NoSuchCredential => custom(StatusCode::NOT_FOUND, "NoSuchCredential"),
        Refusal::LastAdmin => custom(StatusCode::CONFLICT, "LastAdmin"),
        Refusal::TooManyCredentials => custom(StatusCode::CONFLICT, "TooManyCredentials"),
        Refusal::TooMuchConfig => standard(S3ErrorCode::InvalidRequest),
        Refusal::TooManyBuckets => standard(S3ErrorCode::TooManyBuckets),
        Refusal::NoSuchUpload => standard(S3ErrorCode::NoSuchUpload),
        Refusal::PartsChanged => standard(S3ErrorCode::OperationAborted),
    };
    error.set_source(Box::new(refusal));
    error
}

fn refusal(error: &S3Error) -> Option<Refusal> {
    error.source()?.downcast_ref().copied()
}

/// Gives a failure an id, by which its client can find it in the server's log.
pub fn identify(error: &mut S3Error) -> String {
    let id = format!("{:016X}", RandomState::new().hash_one(()));
    error.set_request_id(&id);
    id
}

pub fn as_xml(error: S3Error) -> Reply {
    let (refusal, id) = (refusal(&error), error.request_id().map(str::to_owned));
    let reply = error.to_http_response();
    advise(reply.unwrap_or_else(|_| reply::empty(StatusCode::INTERNAL_SERVER_ERROR)), refusal, id)
}

pub fn as_json(error: S3Error) -> Reply {
    let mut body = json!({ "code": error.code().as_str(), "message": error.message() });
    if let Some(Refusal::Trimmed { oldest }) = refusal(&error) {
        body["oldest"] = oldest.into();
    }
    let mut reply = reply::json(&body);
    *reply.status_mut() = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    advise(reply, refusal(&error), error.request_id().map(str::to_owned))
}

/// Adds the failure's id, and tells a client that asked for a bad range how long the value is.
fn advise(mut reply: Reply, refusal: Option<Refusal>, id: Option<String>) -> Reply {
    if let Some(id) = id {
        reply.headers_mut().insert("x-amz-request-id", reply::text(id));
    }
    if let Some(Refusal::BadRange { size }) = refusal {
        reply.headers_mut().insert(CONTENT_RANGE, reply::text(format!("bytes */{size}")));
    }
    reply
}
