//! Failures as HTTP answers: XML for S3, and JSON with the same codes for our own routes.

use hyper::StatusCode;
use hyper::header::CONTENT_RANGE;
use hyper::http::request::Parts;
use s3s::{S3Error, S3ErrorCode};
use serde_json::json;
use shardwright_api::{Error, Refusal};

use crate::head::{self, RESERVED};
use crate::redact::without_secrets;
use crate::reply::{self, Reply};

/// A message may quote a request, and must not make an answer or a log line as long as that.
const MAX_QUOTED_BYTES: usize = 1024;
const KEYS_PATH: &str = "/shardwright/keys";

/// An error with a code that S3 does not have.
pub fn custom(status: StatusCode, code: &'static str, message: impl Into<String>) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message.into());
    error.set_status_code(status);
    error
}

/// Converts the service's error. Only a refusal becomes a 4xx, since only then is it certain that
/// no write happened.
pub fn from_service(error: Error) -> S3Error {
    let message = error.to_string();
    match error {
        Error::Refused(refusal) => from_refusal(refusal, message),
        Error::Overloaded | Error::FlashFull => {
            S3Error::with_message(S3ErrorCode::SlowDown, message)
        }
        Error::Unavailable(_) => S3Error::with_message(S3ErrorCode::ServiceUnavailable, message),
        Error::Full | Error::IndexFull | Error::LogFull | Error::TooManyDeletes => {
            custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage", message)
        }
    }
}

fn from_refusal(refusal: Refusal, message: String) -> S3Error {
    let standard = |code| S3Error::with_message(code, message.clone());
    let custom = |status, code| custom(status, code, &message);
    let mut error = match refusal {
        Refusal::NoSuchBucket => standard(S3ErrorCode::NoSuchBucket),
        Refusal::NoSuchKey => standard(S3ErrorCode::NoSuchKey),
        Refusal::BucketExists | Refusal::BucketHasOtherAcl => {
            standard(S3ErrorCode::BucketAlreadyOwnedByYou)
        }
        Refusal::BucketNotEmpty => standard(S3ErrorCode::BucketNotEmpty),
        Refusal::ConditionFailed => standard(S3ErrorCode::PreconditionFailed),
        Refusal::BadRange { .. } => standard(S3ErrorCode::InvalidRange),
        Refusal::NoSuchPosition => custom(StatusCode::NOT_FOUND, "NoSuchPosition"),
        Refusal::Gone => custom(StatusCode::GONE, "Gone"),
        Refusal::Trimmed { .. } => custom(StatusCode::GONE, "Trimmed"),
        Refusal::IdempotencyMismatch => custom(StatusCode::CONFLICT, "IdempotencyMismatch"),
        Refusal::IndexFull => custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage"),
        Refusal::NoSuchSet => custom(StatusCode::NOT_FOUND, "NoSuchSet"),
        Refusal::SetExists => custom(StatusCode::CONFLICT, "SetExists"),
        Refusal::LastSet => custom(StatusCode::CONFLICT, "LastSet"),
        Refusal::NoSuchCredential => custom(StatusCode::NOT_FOUND, "NoSuchCredential"),
        Refusal::CredentialExists => custom(StatusCode::CONFLICT, "CredentialExists"),
        Refusal::LastAdmin => custom(StatusCode::CONFLICT, "LastAdmin"),
        Refusal::TooManyCredentials => custom(StatusCode::CONFLICT, "TooManyCredentials"),
        Refusal::TooMuchConfig | Refusal::TooMuchConfigForKey => {
            standard(S3ErrorCode::InvalidRequest)
        }
        Refusal::BadCursor => standard(S3ErrorCode::InvalidArgument),
        Refusal::TooManyBuckets => standard(S3ErrorCode::TooManyBuckets),
        Refusal::Revoked => standard(S3ErrorCode::InvalidAccessKeyId),
        Refusal::NoSuchUpload => standard(S3ErrorCode::NoSuchUpload),
        Refusal::PartsChanged | Refusal::Overtaken => standard(S3ErrorCode::OperationAborted),
        Refusal::TooLate | Refusal::InDoubt => standard(S3ErrorCode::ServiceUnavailable),
    };
    error.set_source(Box::new(refusal));
    error
}

fn refusal(error: &S3Error) -> Option<Refusal> {
    error.source()?.downcast_ref().copied()
}

/// Logs a failure under a new request id, and formats it: as JSON for our own routes, else as XML.
pub fn answer(request: &Parts, path: &str, mut failure: S3Error) -> Reply {
    let id = format!("{:016X}", rand::random::<u64>());
    failure.set_request_id(&id);
    if let Some(message) = failure.message().filter(|message| quotable(message) != *message) {
        failure.set_message(format!("{}…", quotable(message)));
    }
    // A secret key has no mark, but it is in requests about keys that somebody may put one.
    let (logged_path, reason) = match path.starts_with(KEYS_PATH) {
        true => (KEYS_PATH, None),
        false => (quotable(path), failure.message()),
    };
    let (method, error) = (quotable(request.method.as_str()), failure.code().as_str());
    tracing::debug!(id, method, path = logged_path, error, reason, "refused");

    let refusal = refusal(&failure);
    let mut reply = match head::split(path) {
        (RESERVED, route) if !route.is_empty() => as_json(&failure, refusal),
        _ => as_xml(failure),
    };
    reply.headers_mut().insert("x-amz-request-id", reply::text(id));
    if let Some(Refusal::BadRange { size }) = refusal {
        reply.headers_mut().insert(CONTENT_RANGE, reply::text(format!("bytes */{size}")));
    }
    reply
}

fn quotable(text: &str) -> &str {
    without_secrets(&text[..text.floor_char_boundary(MAX_QUOTED_BYTES)])
}

fn as_xml(error: S3Error) -> Reply {
    error.to_http_response().unwrap_or_else(|_| reply::empty(StatusCode::INTERNAL_SERVER_ERROR))
}

fn as_json(error: &S3Error, refusal: Option<Refusal>) -> Reply {
    let mut body = json!({ "code": error.code().as_str(), "message": error.message() });
    if let Some(Refusal::Trimmed { oldest }) = refusal {
        body["oldest"] = oldest.0.into();
    }
    let mut reply = reply::json(&body);
    *reply.status_mut() = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
    reply
}
