//! The id that a client, a front or a load balancer gives to a write, so that it can send the write to
//! a second server and still have it take effect only once (`core/src/state/machine/repeats.rs`).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use hyper::HeaderMap;
use hyper::header::{HeaderName, HeaderValue};
use s3s::{S3Result, s3_error};
use sha2::{Digest, Sha256};
pub use shardwright_api::is_playlist;
use shardwright_api::{FIRST_KEY_SERIAL, SETTLED_HEADER, Service, Time, WriteId};

use crate::auth::caller::Caller;
use crate::reply::Reply;
use crate::reply::error::from_service;
use crate::request::Request;
use crate::request::head::header;
pub use crate::request::id::HEADER;
use crate::request::id::{MAX_LEAD_MS, header_in, parse, short_hash};

/// A request's id.
#[derive(Clone)]
pub struct Once {
    pub id: WriteId,
    /// Whether it is the client's own, from [`shardwright_api::ONCE_HEADER`].
    pub is_own: bool,
    /// Whether the request has the answer that the log gives to all its copies.
    pub is_settled: Arc<AtomicBool>,
}

impl Once {
    /// The id of one of several writes of the request.
    pub fn nth(&self, number: usize) -> Once {
        let hash =
            Sha256::new_with_prefix(self.id.digest).chain_update((number as u64).to_be_bytes());
        let digest = *hash.finalize().first_chunk().expect("SHA-256 has 32 bytes");
        Once { id: WriteId { digest, ..self.id }, ..self.clone() }
    }

    /// Says so in the answer, if that is the log's.
    pub fn announce(&self, outcome: &mut S3Result<Reply>) {
        let settled = [(HeaderName::from_static(SETTLED_HEADER), HeaderValue::from_static("true"))];
        match outcome {
            _ if !self.is_settled.load(Ordering::Relaxed) => {}
            Ok(reply) => reply.headers_mut().extend(settled),
            Err(error) => error.set_headers(HeaderMap::from_iter(settled)),
        }
    }
}

/// The id of a write, if it has one. The client's own goes before a proxy's, since more copies share it.
pub fn of(request: &Request, caller: &Caller, service: &dyn Service) -> S3Result<Option<Once>> {
    let Request { head, query, .. } = request;
    let (name, is_own) = header_in(&head.headers);
    let Some(text) = header(&head.headers, name)?.filter(|_| !request.reads()) else {
        return Ok(None);
    };
    let serial = match caller {
        Caller::Anonymous => return Ok(None),
        Caller::Restore(admin, _) => return of(request, admin, service),
        Caller::Temporary(key) => return of(request, &key.parent, service),
        Caller::Token(token) => token.serial,
        Caller::FoundingKey(key) | Caller::Key(key) => FIRST_KEY_SERIAL | short_hash(&key.id),
    };
    let (sent, balancer) = parse(text, is_own).ok_or_else(|| {
        s3_error!(InvalidArgument, "{name} must be TIME BALANCER UNIQUE [PROCESS COUNT]")
    })?;
    let is_ahead = |now: Time| (sent.ms > now.latest_ms.saturating_add(MAX_LEAD_MS)).then_some(());
    if serial >= FIRST_KEY_SERIAL
        && !is_own
        && service.time().finds_fault(is_ahead).map_err(from_service)?.is_some()
    {
        return Err(s3_error!(InvalidArgument, "the clock of whoever set {HEADER} is ahead"));
    }
    let hash = |parts: &[&str]| {
        let mut hash = Sha256::new_with_prefix(serial.to_be_bytes());
        for part in [request.bucket, request.key].iter().chain(parts) {
            hash.update((part.len() as u64).to_be_bytes());
            hash.update(part);
        }
        *hash.finalize().first_chunk().expect("SHA-256 has 32 bytes")
    };
    let is_playlist = !is_own && is_playlist(request.key) && query.beyond(&[]).is_none();
    let id = WriteId {
        token: serial,
        sent,
        digest: hash(&[head.method.as_str(), &query.canonical(), text]),
        series: is_playlist.then(|| hash(&[balancer])),
    };
    Ok(Some(Once { id, is_own, is_settled: Arc::default() }))
}
