//! When a token or a presigned URL begins and ends, although the time may be known only roughly.

use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use shardwright_api::{Present, Service, Time};

use crate::reply::error::from_service;

/// Bounds on the time that are further apart than this come from clocks that disagree.
const WIDEST_MS: u64 = 2000;

/// Makes a check at the present. If that needs the time, and a starting server does not know it yet, it waits.
pub async fn at_present<T>(
    service: &dyn Service,
    check: impl Fn(Present) -> S3Result<T>,
) -> S3Result<T> {
    let now = service.time();
    match (now, check(now)) {
        (Present::Unknown { .. }, Err(it)) if *it.code() == S3ErrorCode::ServiceUnavailable => {}
        (_, checked) => return checked,
    }
    check(service.known_time().await.map_err(from_service)?.into())
}

/// Succeeds only if `end_ms` has surely not come, and refuses for good only if it surely has.
pub fn check(what: &str, end_ms: u64, now: Present) -> S3Result<()> {
    let now = now.known().map_err(from_service)?;
    if end_ms <= now.earliest_ms {
        Err(s3_error!(AccessDenied, "the {what} has expired"))
    } else if end_ms <= now.latest_ms {
        Err(in_doubt(now, &format!("whether the {what} has expired")))
    } else {
        Ok(())
    }
}

/// The same for a temporary key. Its refusal has the code on which SDKs ask for a new one.
pub fn check_temporary(end_ms: u64, now: Present) -> S3Result<()> {
    check("temporary key", end_ms, now).map_err(|error| match error.code() {
        S3ErrorCode::AccessDenied => s3_error!(ExpiredToken, "the temporary key has expired"),
        _ => error,
    })
}

/// When a token that is issued now ends.
pub fn after(lifetime_s: u32, now: Time) -> S3Result<u64> {
    if now.latest_ms.abs_diff(now.earliest_ms) > WIDEST_MS {
        return Err(in_doubt(now, "when a new token would expire"));
    }
    Ok(now.latest_ms + 1000 * u64::from(lifetime_s))
}

fn in_doubt(now: Time, question: &str) -> S3Error {
    let seconds = now.latest_ms.abs_diff(now.earliest_ms).div_ceil(1000);
    s3_error!(
        ServiceUnavailable,
        "the servers' clocks leave the time in doubt by {seconds} s, so it is not known {question}"
    )
}
