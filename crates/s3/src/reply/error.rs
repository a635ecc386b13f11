//! The S3 error for each of the service's failures.

use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode};
use shardwright_api::{Error, Refusal};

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
        Error::Unavailable(_) | Error::Corrupted => {
            S3Error::with_message(S3ErrorCode::ServiceUnavailable, message)
        }
        Error::Full | Error::IndexFull | Error::LogFull | Error::TooManyDeletes => {
            custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage", message)
        }
    }
}

/// The refusal that an error was made from.
pub fn refusal_in(error: &S3Error) -> Option<Refusal> {
    error.source()?.downcast_ref().copied()
}

fn from_refusal(refusal: Refusal, message: String) -> S3Error {
    let standard = |code| S3Error::with_message(code, message.clone());
    let custom = |status, code| custom(status, code, &message);
    let mut error = match refusal {
        Refusal::NoSuchBucket => standard(S3ErrorCode::NoSuchBucket),
        Refusal::NoSuchKey => standard(S3ErrorCode::NoSuchKey),
        Refusal::BucketExists | Refusal::BucketHasOtherAcl | Refusal::BucketHasNoLock => {
            standard(S3ErrorCode::BucketAlreadyOwnedByYou)
        }
        Refusal::BucketNotEmpty => standard(S3ErrorCode::BucketNotEmpty),
        Refusal::ConditionFailed => standard(S3ErrorCode::PreconditionFailed),
        Refusal::BadRange { .. } => standard(S3ErrorCode::InvalidRange),
        Refusal::NoSuchPosition => custom(StatusCode::NOT_FOUND, "NoSuchPosition"),
        Refusal::Gone | Refusal::Renumbered { .. } => custom(StatusCode::GONE, "Gone"),
        Refusal::Trimmed { .. } => custom(StatusCode::GONE, "Trimmed"),
        Refusal::IdempotencyMismatch => custom(StatusCode::CONFLICT, "IdempotencyMismatch"),
        Refusal::CalledOff => custom(StatusCode::CONFLICT, "CalledOff"),
        Refusal::IndexFull | Refusal::Full => {
            custom(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage")
        }
        Refusal::QuotaExceeded => custom(StatusCode::FORBIDDEN, "QuotaExceeded"),
        Refusal::NoSuchSet => custom(StatusCode::NOT_FOUND, "NoSuchSet"),
        Refusal::SetExists => custom(StatusCode::CONFLICT, "SetExists"),
        Refusal::LargestSet => custom(StatusCode::CONFLICT, "LargestSet"),
        Refusal::NotUpgraded => custom(StatusCode::CONFLICT, "NotUpgraded"),
        Refusal::CannotVote => custom(StatusCode::CONFLICT, "CannotVote"),
        Refusal::LastSet => custom(StatusCode::CONFLICT, "LastSet"),
        Refusal::NoSuchCredential => custom(StatusCode::NOT_FOUND, "NoSuchCredential"),
        Refusal::CredentialExists => custom(StatusCode::CONFLICT, "CredentialExists"),
        Refusal::LastAdmin => custom(StatusCode::CONFLICT, "LastAdmin"),
        Refusal::TooManyCredentials => custom(StatusCode::CONFLICT, "TooManyCredentials"),
        Refusal::TooMuchConfig | Refusal::TooMuchConfigForKey => {
            standard(S3ErrorCode::InvalidRequest)
        }
        Refusal::BadCursor | Refusal::RetentionPassed => standard(S3ErrorCode::InvalidArgument),
        Refusal::TooManyBuckets => standard(S3ErrorCode::TooManyBuckets),
        Refusal::Revoked => standard(S3ErrorCode::InvalidAccessKeyId),
        Refusal::NoSuchUpload => standard(S3ErrorCode::NoSuchUpload),
        Refusal::PartsChanged
        | Refusal::Overtaken
        | Refusal::Duplicate { .. }
        | Refusal::NameReused { .. }
        | Refusal::GoesBack { .. } => standard(S3ErrorCode::OperationAborted),
        Refusal::NoSuchVersion => standard(S3ErrorCode::NoSuchVersion),
        Refusal::DeleteMarker { .. } => standard(S3ErrorCode::MethodNotAllowed),
        Refusal::Locked | Refusal::MayOnlyAdd | Refusal::TokenNamesVersion => {
            standard(S3ErrorCode::AccessDenied)
        }
        Refusal::NoObjectLock => standard(S3ErrorCode::InvalidRequest),
        Refusal::VersioningStays => standard(S3ErrorCode::InvalidBucketState),
        Refusal::NoSuchSnapshot => custom(StatusCode::NOT_FOUND, "NoSuchSnapshot"),
        Refusal::TooManyToRemember => standard(S3ErrorCode::SlowDown),
        Refusal::Restoring | Refusal::TimeInDoubt | Refusal::TooLate | Refusal::InDoubt => {
            standard(S3ErrorCode::ServiceUnavailable)
        }
    };
    error.set_source(Box::new(refusal));
    error
}
