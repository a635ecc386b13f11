//! Waiting reads: a GET or HEAD that would get 404 or 304 may wait for its key to be put instead.
//!
//! The client asks for that with `Prefer: wait=SECONDS` (RFC 7240), or its bucket does so for all
//! requests. A key is watched only once a read has missed it, so an ordinary read pays nothing. After
//! each wake-up, and once more when its time is up, the request is authorised and answered afresh.
//! A lookup may itself be slow, so the caller's right is checked once more against what it has found.
//! In between it holds its connection and nothing else, so the limit on connections bounds the
//! waiting reads, and shares them out among clients. One with a long head counts as [stalled](crate::budget).

use std::sync::Arc;
use std::time::Duration;

use hyper::header::{CACHE_CONTROL, HeaderName, IF_NONE_MATCH};
use hyper::http::request::Parts;
use hyper::{HeaderMap, StatusCode};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use shardwright_api::{BucketConfig, Key, KeyWatch, Keyring, Name, Service};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::budget::pool::UNCOUNTED_BYTES;
use crate::reply::error::{custom, from_service};
use crate::reply::{Finding, Reply, referral};
use crate::request::operation::Operation;
use crate::request::{Request, head};

const PREFER: HeaderName = HeaderName::from_static("prefer");
/// An object that caches may keep for this long is not expected to be put again.
const SETTLED_AGE_S: u64 = 60;

/// Why a [blocking reload](crate::media::playlists) has missed, with how long it may wait.
#[derive(Debug, thiserror::Error)]
#[error("the playlist has not got that far within {0:?}")]
pub struct NotYet(pub Duration);

/// Marks an answer about a playlist that is not expected to change.
#[derive(Clone)]
pub struct Settled;

impl From<NotYet> for S3Error {
    fn from(why: NotYet) -> S3Error {
        let mut error = custom(StatusCode::SERVICE_UNAVAILABLE, "PlaylistStalled", why.to_string());
        error.set_source(Box::new(why));
        error
    }
}

fn reload_limit(outcome: &S3Result<Reply>) -> Option<Duration> {
    outcome.as_ref().err()?.source()?.downcast_ref().map(|&NotYet(limit)| limit)
}

fn is_blocking_reload(head: &Parts) -> bool {
    head.uri.query().is_some_and(|query| query.contains("_HLS_msn="))
}

/// Whether a revalidation would probably wait in vain.
fn is_settled(reply: &Reply) -> bool {
    let caching = reply.headers().get(CACHE_CONTROL).and_then(|it| it.to_str().ok());
    let mut ages =
        caching.unwrap_or("").split(',').filter_map(|it| it.trim().strip_prefix("max-age="));
    reply.extensions().get::<Settled>().is_some()
        || ages.any(|age_s| age_s.parse().is_ok_and(|age_s: u64| age_s >= SETTLED_AGE_S))
}

/// Whether a request is a read that asks to wait if it misses.
pub fn is_asked_for(head: &Parts) -> bool {
    head::reads(head)
        && (preferred_s(&head.headers).is_some_and(|seconds| seconds > 0)
            || is_blocking_reload(head))
}

/// Whether a request is a read of an object that would wait if it missed, or may wait for an upload.
pub fn may_wait(service: &dyn Service, request: &Request, operation: &Operation) -> bool {
    matches!(operation, Operation::Read(Name::Key(_)) | Operation::ReadPart(_))
        && (wait_s(service, request.head, (request.bucket, request.key)) > 0
            || is_blocking_reload(request.head)
            || service.streams(request.bucket, request.key).is_some())
}

/// Whether a head takes too much memory for every connection to keep one like it.
pub fn has_long_head(head: &Parts) -> bool {
    head::parsed_bytes(head) > UNCOUNTED_BYTES
}

fn wait_s(service: &dyn Service, head: &Parts, (bucket, key): (&str, &str)) -> u32 {
    preferred_s(&head.headers).or_else(|| Some(service.bucket(bucket)?.wait_s_of(key))).unwrap_or(0)
}

/// The keyring, and this server's copy of the buckets' configuration, as new as the version that a
/// read has found. It is `None` if the read's outcome says nothing about any version.
pub async fn keyring_after(
    service: &dyn Service,
    outcome: &S3Result<Reply>,
) -> S3Result<Option<Arc<Keyring>>> {
    let keyring = match Finding::of(outcome) {
        Finding::Nothing | Finding::Absence => return Ok(None),
        Finding::Version(position) => service.keyring_at(position).await,
        Finding::Other => service.current_keyring().await,
    };
    keyring.map(Some).map_err(from_service)
}

/// Whether a read has found no object, or only the one that its client has.
pub fn is_miss(head: &Parts, outcome: &S3Result<Reply>) -> bool {
    head::reads(head)
        && match outcome {
            Ok(reply) => {
                reply.status() == StatusCode::NOT_MODIFIED
                    && head.headers.contains_key(IF_NONE_MATCH)
                    && (!is_settled(reply) || preferred_s(&head.headers).is_some())
            }
            Err(error) => {
                *error.code() == S3ErrorCode::NoSuchKey || reload_limit(outcome).is_some()
            }
        }
}

pub struct Wait {
    watch: Box<dyn KeyWatch>,
    deadline: Instant,
}

impl Wait {
    /// Begins to watch the key of a read that has missed. Returns `None` if the read is not to
    /// wait.
    pub fn begin(
        service: &dyn Service,
        head: &Parts,
        path: &str,
        missed: &S3Result<Reply>,
    ) -> S3Result<Option<Wait>> {
        let seconds = wait_s(service, head, head::split(path));
        let limit = reload_limit(missed).unwrap_or(Duration::from_secs(seconds.into()));
        if limit.is_zero() {
            return Ok(None);
        }
        let Some(key) = object(Operation::of(&Request::new(head, path)?)?) else {
            return Ok(None);
        };
        referral::allow_waiting(&head.headers)?;
        let watch = service.watch(&key).map_err(from_service)?;
        Ok(Some(Wait { watch, deadline: Instant::now() + limit }))
    }

    /// Waits until the key should be read again. Returns whether that read is the last.
    ///
    /// A server that stops answers 503, not an early 404, so that the client asks another.
    pub async fn next(&mut self, is_closing: &watch::Sender<bool>) -> S3Result<bool> {
        let mut is_closing = is_closing.subscribe();
        let left = self.deadline.saturating_duration_since(Instant::now());
        tokio::select! {
            biased;
            changed = self.watch.changed(left) => changed.map_err(from_service)?,
            _ = is_closing.wait_for(|&is_closing| is_closing) => {
                return Err(s3_error!(ServiceUnavailable, "this server is stopping"));
            }
        }
        Ok(Instant::now() >= self.deadline)
    }
}

fn object(operation: Operation) -> Option<Key> {
    match operation {
        Operation::Read(Name::Key(key)) | Operation::ReadPart(key) => Some(key),
        _ => None,
    }
}

/// The seconds that a client is willing to wait. As RFC 7240 says, only the first mention counts,
/// and one that makes no sense is ignored.
fn preferred_s(headers: &HeaderMap) -> Option<u32> {
    let lines = headers.get_all(PREFER).iter().filter_map(|line| line.to_str().ok());
    let (_, value) = lines
        .flat_map(|line| line.split(','))
        .filter_map(|preference| preference.split(';').next()?.split_once('='))
        .find(|(name, _)| name.trim().eq_ignore_ascii_case("wait"))?;
    let digits = value.trim().trim_matches('"');
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| digits.parse().unwrap_or(u32::MAX).min(BucketConfig::MAX_WAIT_S))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn preferred(lines: &[&str]) -> Option<u32> {
        let header = |line: &&str| ("prefer".parse().unwrap(), line.parse().unwrap());
        preferred_s(&lines.iter().map(header).collect())
    }

    #[test]
    fn the_wait_is_found_among_other_preferences() {
        assert_eq!(preferred(&["wait=5"]), Some(5));
        assert_eq!(preferred(&["respond-async, Wait = \"7\"; x=1", "wait=9"]), Some(7));
        assert_eq!(preferred(&["handling=lenient", "wait=0"]), Some(0));
        assert_eq!(preferred(&["wait=99999999999999999999"]), Some(BucketConfig::MAX_WAIT_S));
        for senseless in ["wait", "wait=", "wait=-1", "wait=1.5", "await=3", "x; wait=3"] {
            assert_eq!(preferred(&[senseless]), None, "{senseless}");
        }
    }
}
