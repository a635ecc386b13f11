//! What is logged about a request: a line in the access log, if that is on, and a warning in the
//! server's own log if it was an upload that failed.
//!
//! Secrets travel in headers and in the query, so neither is ever logged. The caller is named only
//! once its credential has been verified, since a mistaken client may send its secret as its id.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use hyper::body::Body;
use hyper::{Method, Uri};
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use s3s::{S3Error, S3Result};
use serde::Serialize;
use shardwright_api::{Error, Key, LogRequest, Name, Position, Service};
use time::OffsetDateTime;
use time::macros::format_description;
use tokio::time::Instant;

use super::access_log::AccessLog;
use super::requests::{ABANDONED, Kind};
use crate::auth::caller::Caller;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::{head, redact};

const WARNING_INTERVAL: Duration = Duration::from_secs(1);
/// Enough for any valid bucket and key.
const MAX_TEXT_BYTES: usize = 1100;
const MAX_METHOD_BYTES: usize = 16;

pub struct RequestLog {
    file: Option<AccessLog>,
    /// Anonymous clients have a separate rate limit, so that their failures cannot crowd out an
    /// encoder's.
    anonymous_warnings: Mutex<RateLimit>,
    authenticated_warnings: Mutex<RateLimit>,
}

/// One warning in each [`WARNING_INTERVAL`].
#[derive(Default)]
struct RateLimit {
    used_at: Option<Instant>,
    suppressed: u64,
}

impl RateLimit {
    /// If a warning may be logged now, returns how many were left out since the last one.
    fn take(&mut self, now: Instant) -> Option<u64> {
        if self.used_at.is_some_and(|used_at| now < used_at + WARNING_INTERVAL) {
            self.suppressed += 1;
            return None;
        }
        self.used_at = Some(now);
        Some(std::mem::take(&mut self.suppressed))
    }
}

impl RequestLog {
    pub fn new(file: Option<AccessLog>) -> RequestLog {
        RequestLog {
            file,
            anonymous_warnings: Mutex::default(),
            authenticated_warnings: Mutex::default(),
        }
    }

    pub fn begin(&self, client: IpAddr, method: &Method, uri: &Uri, began: Instant) -> Entry<'_> {
        let may_be_logged = self.file.is_some() || matches!(*method, Method::PUT | Method::POST);
        Entry {
            log: self,
            began,
            client,
            target: may_be_logged.then(|| (method.clone(), uri.clone())),
            object: None,
            kind: Kind::Other,
            caller: Caller::Anonymous,
            status: ABANDONED,
            failure: None,
            received_bytes: 0,
            is_answered: false,
        }
    }
}

/// A request under way. It is logged when this is dropped, so also if its client hangs up.
pub struct Entry<'a> {
    log: &'a RequestLog,
    began: Instant,
    client: IpAddr,
    /// It is `None` for a request that will not be logged whatever its outcome.
    target: Option<(Method, Uri)>,
    /// The object that it is about, if its path names only a position.
    object: Option<Box<Key>>,
    kind: Kind,
    caller: Caller,
    status: u16,
    /// The error's code and its message.
    failure: Option<Box<(String, String)>>,
    received_bytes: u64,
    is_answered: bool,
}

#[derive(Serialize)]
struct Line {
    time: String,
    id: Option<String>,
    client: IpAddr,
    caller: Option<String>,
    method: String,
    operation: &'static str,
    bucket: String,
    key: String,
    status: u16,
    error: Option<String>,
    received_bytes: u64,
    sent_bytes: AtomicU64,
    duration_ms: f64,
}

/// A line of the access log, which is written when this is dropped. A streamed answer carries it as an
/// extension, so that whoever sends the body can count it.
pub struct PendingLine {
    line: Line,
    file: AccessLog,
}

impl PendingLine {
    pub fn count_sent(&self, bytes: u64) {
        self.line.sent_bytes.fetch_add(bytes, Ordering::Relaxed);
    }
}

impl Drop for PendingLine {
    fn drop(&mut self) {
        let mut text = Vec::with_capacity(256);
        reply::push_json_line(&mut text, &self.line);
        self.file.push(text);
    }
}

impl Entry<'_> {
    /// Notes what the request is for. By now `uri` starts with the bucket, even at a virtual host.
    pub fn routed(&mut self, kind: Kind, uri: &Uri) {
        self.kind = kind;
        if let Some((_, target)) = &mut self.target {
            target.clone_from(uri);
        }
    }

    /// Finds the object behind a position, so that bills and audits by bucket have the request.
    pub async fn identify_object(&mut self, service: &dyn Service, name: Name) -> S3Result<()> {
        let object = match name {
            _ if self.log.file.is_none() => None,
            Name::Position(shown) => match put_at(service, shown).await {
                // The read will be refused too.
                Err(Error::Refused(_)) => None,
                found => found.map_err(from_service)?,
            },
            Name::Version { key, .. } => key,
            _ => None,
        };
        self.object = object.map(Box::new);
        Ok(())
    }

    pub fn authenticated(&mut self, caller: &Caller) {
        if self.target.is_some() {
            self.caller = caller.clone();
        }
    }

    pub fn refused(&mut self, failure: &S3Error) {
        if self.target.is_some() {
            let message = without_secrets(failure.message().unwrap_or_default());
            self.failure = Some(Box::new((failure.code().as_str().into(), message.into())));
        }
    }

    pub fn answered(mut self, reply: &mut Reply, received_bytes: u64) {
        (self.status, self.received_bytes) = (reply.status().as_u16(), received_bytes);
        self.is_answered = true;
        let Some(mut pending) = self.line() else { return };
        let id = reply.headers().get(reply::REQUEST_ID).and_then(|id| id.to_str().ok());
        pending.line.id = id.map(Into::into);
        match reply.body().size_hint().exact() {
            _ if pending.line.method == "HEAD" => {}
            Some(bytes) => pending.count_sent(bytes),
            None => drop(reply.extensions_mut().insert(Arc::new(pending))),
        }
    }

    /// Whether to warn about this request. A 412 is the answer that a conditional write asked for,
    /// ffmpeg begins every upload by waiting for a 401, and after a 421 another server takes it.
    fn is_failed_upload(&self, method: &Method) -> bool {
        let is_upload = match self.kind {
            Kind::Put | Kind::Part | Kind::Copy | Kind::Append => true,
            Kind::Multipart => method == Method::POST,
            _ => false,
        };
        is_upload && self.status >= 400 && !matches!(self.status, 401 | 412 | 421)
    }

    fn warn(&self, uri: &Uri) {
        let rate_limit = match self.caller {
            Caller::Anonymous => &self.log.anonymous_warnings,
            _ => &self.log.authenticated_warnings,
        };
        let Some(suppressed) = rate_limit.lock().take(Instant::now()) else { return };
        let path = percent_decode_str(uri.path()).decode_utf8_lossy();
        let (bucket, key) = head::split(without_secrets(&path));
        let (error, reason) = match self.failure.as_deref() {
            Some((code, message)) => (Some(code.as_str()), message.as_str()),
            None => (None, "the client hung up before it was answered"),
        };
        let (client, caller, status) = (self.client, self.caller.id(), self.status);
        tracing::warn!(
            event = "upload_failed", %client, caller, bucket, key, status, error, reason, suppressed,
            "an upload was refused or abandoned"
        );
    }

    /// Its line, if the access log is on.
    fn line(&self) -> Option<PendingLine> {
        let (file, (method, uri)) = (self.log.file.clone()?, self.target.as_ref()?);
        let format = format_description!(
            "[year]-[month]-[day]T[hour]:[minute]:[second].[subsecond digits:3]Z"
        );
        let time = OffsetDateTime::from(SystemTime::now()).format(format).unwrap_or_default();
        let path = percent_decode_str(uri.path()).decode_utf8_lossy();
        let (bucket, key) = match &self.object {
            Some(object) => (without_secrets(&object.bucket), without_secrets(&object.key)),
            None => head::split(without_secrets(&path)),
        };
        let line = Line {
            time,
            id: None,
            client: self.client,
            caller: self.caller.id().map(Into::into),
            method: start_of(method.as_str(), MAX_METHOD_BYTES).into(),
            operation: self.kind.name(),
            bucket: bucket.into(),
            key: key.into(),
            status: self.status,
            error: self.failure.as_deref().map(|(code, _)| code.clone()),
            received_bytes: self.received_bytes,
            sent_bytes: AtomicU64::new(0),
            duration_ms: self.began.elapsed().as_micros() as f64 / 1000.0,
        };
        Some(PendingLine { line, file })
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        let Some((method, uri)) = &self.target else { return };
        if !self.is_answered {
            drop(self.line());
        }
        if self.is_failed_upload(method) {
            self.warn(uri);
        }
    }
}

/// The key that was put at a position, as readers of the log count them.
pub async fn put_at(service: &dyn Service, shown: Position) -> Result<Option<Key>, Error> {
    let from = service.stored_position(shown).await?;
    let line = service.log(LogRequest { from, limit: 1, appends_only: false }).await?.pop();
    Ok(line.filter(|line| line.position == from).and_then(|line| line.op.key().cloned()))
}

/// Shortens a client's text, and ends it where a signature or a token would begin.
fn without_secrets(text: &str) -> &str {
    redact::without_secrets(start_of(text, MAX_TEXT_BYTES))
}

fn start_of(text: &str, bytes: usize) -> &str {
    &text[..text.floor_char_boundary(bytes)]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_warning_a_second_is_allowed_and_it_counts_those_left_out() {
        let (mut rate_limit, start) = (RateLimit::default(), Instant::now());
        let taken = [0, 1, 999, 1000, 1500, 5000, 9000]
            .map(|ms| rate_limit.take(start + Duration::from_millis(ms)));
        assert_eq!(taken, [Some(0), None, None, Some(2), None, Some(1), Some(0)]);
    }
}
