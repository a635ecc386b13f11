//! A request before it is addressed and signed, and the routes that can carry one.

use std::borrow::Cow;

use bytes::Bytes;
use hyper::Method;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use shardwright_steering::Kind;

use crate::answer::Answer;
use crate::{Error, Payload, Result};

/// Exactly what SigV4 escapes, so that the URI on the wire is already the canonical one.
const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

pub(crate) const HEALTH_PATH: &str = "/shardwright/health";

/// How requests reach a server: [`Endpoint`](crate::Endpoint) or [`Failover`](crate::Failover).
pub trait Route: Send + Sync {
    /// Returns a successful answer, or an error.
    #[doc(hidden)]
    fn exchange(&self, request: &Request) -> impl Future<Output = Result<Answer>> + Send;
}

/// What would happen if a request were carried out twice.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effect {
    /// Nothing.
    Read,
    /// No more than carrying it out once, whenever the second time comes.
    Idempotent,
    /// The second time could undo somebody's later write.
    Overwrite,
    /// The second time could be refused because of the first.
    Conditional,
}

#[derive(Clone)]
pub struct Request {
    pub(crate) method: Method,
    pub(crate) path: String,
    pub(crate) is_for_object: bool,
    params: Vec<(&'static str, String)>,
    pub(crate) headers: Vec<(Cow<'static, str>, Vec<u8>)>,
    pub(crate) payload: Payload,
    pub(crate) effect: Effect,
    /// Whether the caller streams the answer's body. If not, the body is read as part of the
    /// attempt.
    pub(crate) streamed: bool,
    /// How soon its signature is to end.
    pub(crate) lifetime: Option<std::time::Duration>,
}

impl Request {
    pub(crate) fn new(method: Method, path: &str) -> Request {
        Request {
            effect: if method.is_safe() { Effect::Read } else { Effect::Conditional },
            method,
            path: utf8_percent_encode(path, IN_PATH).to_string(),
            is_for_object: false,
            params: Vec::new(),
            headers: Vec::new(),
            payload: Bytes::new().into(),
            streamed: false,
            lifetime: None,
        }
    }

    pub(crate) fn bucket(method: Method, bucket: &str) -> Result<Request> {
        check_bucket(bucket)?;
        Ok(Request::new(method, &format!("/{bucket}")))
    }

    pub(crate) fn object(method: Method, bucket: &str, key: &str) -> Result<Request> {
        check_bucket(bucket)?;
        if key.is_empty() {
            // With an empty key the request would address the bucket, and a DELETE would delete it.
            return Err(Error::Invalid("the key is empty".into()));
        }
        Ok(Request { is_for_object: true, ..Request::new(method, &format!("/{bucket}/{key}")) })
    }

    pub(crate) fn param(mut self, name: &'static str, value: impl ToString) -> Request {
        self.params.push((name, utf8_percent_encode(&value.to_string(), IN_QUERY).to_string()));
        self.params.sort_unstable();
        self
    }

    pub(crate) fn param_if(self, name: &'static str, value: Option<impl ToString>) -> Request {
        value.into_iter().fold(self, |request, value| request.param(name, value))
    }

    pub(crate) fn header_if(mut self, name: &'static str, value: Option<impl ToString>) -> Request {
        self.headers.extend(value.map(|value| (name.into(), value.to_string().into())));
        self
    }

    pub(crate) fn payload(self, payload: Payload) -> Request {
        Request { payload, ..self }
    }

    pub(crate) fn lasting(self, lifetime: std::time::Duration) -> Request {
        Request { lifetime: Some(lifetime), ..self }
    }

    pub(crate) fn effect(self, effect: Effect) -> Request {
        Request { effect, ..self }
    }

    pub(crate) fn streamed(self) -> Request {
        Request { streamed: true, ..self }
    }

    /// Whether a cluster would honour an id. Its own routes for keys, backups and the log take none, or
    /// need none.
    pub(crate) fn takes_id(&self) -> bool {
        match self.path.starts_with("/shardwright/") {
            true => self.effect == Effect::Overwrite,
            false => self.effect != Effect::Read,
        }
    }

    /// What it is to steering. A write may be hedged only if its attempts share an id.
    pub(crate) fn kind(&self, has_id: bool) -> Kind {
        let has = |name: &str| self.headers.iter().any(|(it, _)| it == name);
        let is_plain = self.params.iter().all(|(name, _)| *name == "versionId");
        match self.method {
            _ if !is_plain || has("prefer") || has("x-amz-copy-source") => Kind::Other,
            Method::GET | Method::HEAD => Kind::Read,
            Method::PUT if has_id => Kind::Put(Some(self.payload.size())),
            Method::DELETE if has_id => Kind::Delete,
            _ => Kind::Other,
        }
    }

    pub(crate) fn health() -> Request {
        Request::new(Method::GET, HEALTH_PATH)
    }

    /// Whether it uploads a value that gives way to live writes: a part, or one of over 16 MiB.
    pub(crate) fn is_bulk(&self) -> bool {
        let is_part = self.params.iter().any(|(name, _)| *name == "partNumber");
        self.payload.size() > if is_part { 0 } else { 16 << 20 }
    }

    /// The same read of an object, which its bucket cannot make wait. That would look like a silent server.
    pub(crate) fn without_waiting(&self) -> Option<Request> {
        let may_wait_unasked = self.is_for_object
            && self.effect == Effect::Read
            && self.headers.iter().all(|(name, _)| name != "prefer");
        may_wait_unasked.then(|| self.clone().header_if("prefer", Some("wait=0")))
    }

    pub(crate) fn query(&self) -> String {
        let params = self.params.iter().map(|(name, value)| format!("{name}={value}"));
        params.collect::<Vec<_>>().join("&")
    }

    pub(crate) fn uri(&self) -> String {
        match self.params.is_empty() {
            true => self.path.clone(),
            false => format!("{}?{}", self.path, self.query()),
        }
    }
}

fn check_bucket(bucket: &str) -> Result<()> {
    if bucket.is_empty() || bucket.contains('/') {
        return Err(Error::Invalid(format!("{bucket:?} is not a bucket name")));
    }
    Ok(())
}
