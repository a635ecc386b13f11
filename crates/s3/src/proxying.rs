//! What a proxy of our own shares with the servers: how connections are accepted, ordered and closed,
//! how encoders are answered, and which writes may be sent twice.

use std::net::IpAddr;

use hyper::header::AUTHORIZATION;
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};
use sha2::{Digest, Sha256};

pub use crate::auth::challenges::{Challenge, Challenges, LATE_CHALLENGE};
pub use crate::auth::hops::COPIES as HOP_HEADER_COPIES;
use crate::auth::sigv4::Signature;
pub use crate::auth::token::{CHALLENGE, awaits_challenge, presented as presented_token};
pub use crate::encoder::ORDERED_HEADER;
pub use crate::encoder::agent::{RefusedEncoder, is_ffmpeg};
pub use crate::encoder::arrivals::{Arrivals, Turn};
pub use crate::encoder::named::whole_files;
pub use crate::encoder::placing::{Crossed, MustBeLast, Placed};
pub use crate::http1::{Framing, Head, Heading, Input, send};
pub use crate::monitor::BUCKETS_S as REQUEST_BUCKETS_S;
pub use crate::object::waiting::is_asked_for as asks_to_wait;
use crate::request::head::RESERVED;
pub use crate::request::redact::without_secrets;
use crate::request::{COPY_SOURCE, Request, hoisted, query, virtual_hosts};
pub use crate::transport::connections::CloseSignal;
pub use crate::transport::host::{Host, Link};
pub use crate::transport::server::accept;
pub use crate::transport::socket::Latest;
pub use crate::write::id::{HEADER as WRITE_ID_HEADER, is_playlist};

/// A request that takes effect only once, however often it is sent with one write id.
pub struct ObjectWrite {
    /// A hash of its token, or of its key's id. Neither has been verified.
    pub sender: [u8; 32],
    /// Its decoded path, which starts with the bucket. Each part of an upload has one of its own.
    pub path: String,
    /// Whether it deletes its key, and does not put a value or a part.
    pub is_delete: bool,
}

impl ObjectWrite {
    /// Reads a request as a server with these `domains` would.
    pub fn of(head: &Parts, domains: &[String]) -> Option<ObjectWrite> {
        if !matches!(head.method, Method::PUT | Method::POST | Method::DELETE) {
            return None;
        }
        let mut head = head.clone();
        virtual_hosts::rewrite(&mut head, domains).ok()?;
        hoisted::restore(&mut head).ok()?;
        let path = query::decode(head.uri.path()).ok()?.into_owned();
        let request = Request::new(&head, &path).ok()?;
        let Request { bucket, key, query, .. } = &request;
        let is_delete = head.method == Method::DELETE;
        let subresources: &[_] = match head.method {
            Method::PUT => &["uploadId", "partNumber"],
            Method::DELETE => &["versionId"],
            _ => &[],
        };
        let is_of_object = *bucket != RESERVED && !key.is_empty();
        let is_copy = head.headers.contains_key(COPY_SOURCE);
        if !is_of_object || is_copy || query.beyond(subresources).is_some() {
            return None;
        }
        let sender = match Signature::find(&head, query) {
            Ok(signature) => Sha256::digest(signature?.access_key),
            Err(_) => Sha256::digest(head.headers.get(AUTHORIZATION)?),
        };
        let path = match (query.get("uploadId"), query.get("partNumber")) {
            (Some(upload), Some(part)) => format!("{path}?{upload}&{part}"),
            _ => path,
        };
        Some(ObjectWrite { sender: sender.into(), path, is_delete })
    }
}

impl Link<'_> {
    /// Where the connection comes from.
    pub fn client_address(&self) -> IpAddr {
        self.connection.client_address()
    }

    /// The number with which the connection was accepted.
    pub fn number(&self) -> u64 {
        self.arrival.first_number()
    }

    /// Notes that a request's head has been read, and says when it arrived. A writer's connections
    /// count as one client's, when some must be closed to make room.
    pub fn note_request(&self, write: Option<&ObjectWrite>) -> Turn {
        self.connection.note_request();
        let sender = write.map(|write| String::from_utf8_lossy(&write.sender));
        self.connection.attribute(sender.as_deref(), None);
        self.arrival.take_turn()
    }

    /// Gives a write its place among those of its key.
    pub async fn place(
        &self,
        write: &ObjectWrite,
        headers: &HeaderMap,
        turn: Turn,
        follows_unanswered: bool,
    ) -> Placed {
        let sent_after = self.connection.backlog.note_write(turn.number, follows_unanswered);
        self.arrival.place((&write.sender, &write.path), headers, turn, sent_after).await
    }

    /// Tells the socket what kind of answer it is about to be given.
    pub fn set_latest(&self, latest: Latest) {
        *self.latest.lock() = latest;
    }

    /// Notes whether an encoder's write is under way. The connection then makes way for no other.
    pub fn note_encoders_write(&self, is_under_way: bool) {
        self.connection.note_encoders_write(is_under_way);
    }

    /// Notes that a write has been refused whose credential no server had accepted.
    pub fn note_stranger(&self) {
        self.connection.note_stranger();
    }

    /// Notes that every request has been answered.
    pub fn note_idle(&self) {
        self.connection.note_answered();
    }

    /// Waits until the connection should take no further request.
    pub async fn until_due(&self, close_signal: &mut CloseSignal) {
        close_signal.wait_until_due(self.connection).await
    }
}
