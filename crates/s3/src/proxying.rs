//! What a proxy of our own shares with the servers: how connections are accepted, ordered and closed,
//! how encoders are answered, and which writes may be sent twice.

use std::net::IpAddr;
use std::os::fd::RawFd;
use std::time::Duration;

use hyper::header::{AUTHORIZATION, TRANSFER_ENCODING};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};
use sha2::{Digest, Sha256};

pub use crate::auth::challenges::{Challenge, Challenges, LATE_CHALLENGE};
pub use crate::auth::hops::COPIES as HOP_HEADER_COPIES;
use crate::auth::sigv4::Signature;
use crate::auth::temporary::{self, Terms};
pub use crate::auth::token::{CHALLENGE, awaits_challenge, presented as presented_token};
pub use crate::body::raw::EARLY;
use crate::budget::porch::APPEND_PATH;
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
use crate::request::{COPY_SOURCE, Request, copy_source, hoisted, query, virtual_hosts};
pub use crate::transport::connections::CloseSignal;
pub use crate::transport::host::{Host, Link};
pub use crate::transport::line::{GRACE, Steward};
pub use crate::transport::server::accept;
pub use crate::transport::socket::Latest;
pub use crate::write::id::{HEADER as WRITE_ID_HEADER, is_playlist};

/// A request that takes effect only once, however often it is sent with one write id.
#[derive(Clone)]
pub struct ObjectWrite {
    /// A hash of its token, or of its key's id. Neither has been verified. A temporary key counts as its parent, as in the log.
    pub sender: [u8; 32],
    /// Its decoded path, which starts with the bucket. Each part of an upload has one of its own.
    pub path: String,
    /// Whether it deletes its key, and does not put a value or a part.
    pub is_delete: bool,
    /// Whether it is about one version, and so need not change the key's value.
    pub names_version: bool,
}

/// What any other write may touch.
pub enum Scope {
    /// One key.
    Key {
        /// Its sender and path.
        write: ObjectWrite,
        /// The path that it copies, if it does.
        source: Option<String>,
        /// Whether it changes the key's value, tags or lock, and is no mere step of an upload.
        is_change: bool,
    },
    /// Any key of a bucket.
    Bucket {
        /// A form has it in its body, so it is not known.
        sender: Option<[u8; 32]>,
        /// What their paths begin with.
        prefix: String,
        /// Whether it is a batch of deletes.
        is_batch: bool,
    },
}

/// Reads a write as a server with these `domains` would, along with its decoded path.
fn read<T>(
    head: &Parts,
    domains: &[String],
    judge: impl FnOnce(&Request, &str) -> Option<T>,
) -> Option<T> {
    if !matches!(head.method, Method::PUT | Method::POST | Method::DELETE) {
        return None;
    }
    let mut head = head.clone();
    virtual_hosts::rewrite(&mut head, domains).ok()?;
    hoisted::restore(&mut head).ok()?;
    let path = query::decode(head.uri.path()).ok()?;
    judge(&Request::new(&head, &path).ok().filter(|it| it.bucket != RESERVED)?, &path)
}

fn sender_of(Request { head, query, .. }: &Request) -> Option<[u8; 32]> {
    Some(match Signature::find(head, query) {
        Ok(signature) => {
            let id = signature?.access_key;
            let token = temporary::presented(&head.headers).ok().flatten();
            let terms = token.and_then(|token| Terms::decode(token, id).ok());
            Sha256::digest(terms.as_ref().map_or(id, |it| it.parent.id())).into()
        }
        Err(_) => Sha256::digest(head.headers.get(AUTHORIZATION)?).into(),
    })
}

impl ObjectWrite {
    /// Reads a request as a server with these `domains` would.
    pub fn of(head: &Parts, domains: &[String]) -> Option<ObjectWrite> {
        read(head, domains, |request, path| {
            let Request { head, key, query, .. } = request;
            let subresources: &[_] = match head.method {
                Method::PUT => &["uploadId", "partNumber"],
                Method::DELETE => &["versionId"],
                _ => &[],
            };
            let is_copy = head.headers.contains_key(COPY_SOURCE);
            if key.is_empty() || is_copy || query.beyond(subresources).is_some() {
                return None;
            }
            ObjectWrite::to(request, path)
        })
    }

    fn to(request: &Request, path: &str) -> Option<ObjectWrite> {
        let path = match (request.query.get("uploadId"), request.query.get("partNumber")) {
            (Some(upload), Some(part)) => format!("{path}?{upload}&{part}"),
            _ => path.to_owned(),
        };
        let is_delete = request.head.method == Method::DELETE;
        let names_version = request.query.has("versionId");
        Some(ObjectWrite { sender: sender_of(request)?, path, is_delete, names_version })
    }
}

impl Scope {
    /// Reads a request as a server with these `domains` would.
    pub fn of(head: &Parts, domains: &[String]) -> Option<Scope> {
        read(head, domains, |request, path| {
            if request.key.is_empty() {
                let prefix = format!("/{}/", request.bucket);
                let is_post = request.head.method == Method::POST;
                let (sender, is_batch) = (sender_of(request), request.query.has("delete"));
                return is_post.then_some(Scope::Bucket { sender, prefix, is_batch });
            }
            let source = copy_source(&request.head.headers).ok()?;
            let source = source.map(|(it, _)| format!("/{}/{}", it.bucket, it.key));
            let has = |name| request.query.has(name);
            let is_change = source.is_some()
                || request.head.method == Method::POST && has("uploadId")
                || ["tagging", "retention", "legal-hold"].into_iter().any(has);
            Some(Scope::Key { write: ObjectWrite::to(request, path)?, source, is_change })
        })
    }

    /// The write, if it could undo a later one, and can be called off. A batch has the path of its bucket.
    pub fn write(&self) -> Option<ObjectWrite> {
        match self {
            Scope::Key { write, is_change: true, .. } => Some(write.clone()),
            Scope::Bucket { sender, prefix, is_batch: true } => Some(ObjectWrite {
                sender: (*sender)?,
                path: prefix.clone(),
                is_delete: true,
                names_version: false,
            }),
            _ => None,
        }
    }
}

/// Whether a request's host names a bucket, so that its path is a key.
pub fn names_bucket(head: &Parts, domains: &[String]) -> bool {
    virtual_hosts::bucket_of(&head.headers, domains)
        .is_some_and(|bucket| !bucket.eq_ignore_ascii_case(RESERVED))
}

/// Whether a request is meant to change objects, with whatever credential. A POST to a bucket is a form, or
/// a batch of deletes.
pub fn changes_objects(head: &Parts, domains: &[String]) -> bool {
    let path = head.uri.path().trim_start_matches('/');
    let (bucket, key) = match virtual_hosts::bucket_of(&head.headers, domains) {
        Some(bucket) => (bucket, path),
        None => path.split_once('/').unwrap_or((path, "")),
    };
    // Under a domain that is not known here, a key may look like a bucket.
    let is_upload = head.method == Method::POST || head.headers.contains_key(TRANSFER_ENCODING);
    !head.method.is_safe() && !["", RESERVED].contains(&bucket) && (is_upload || !key.is_empty())
}

/// Whether a request follows the log, so that its answer may never end.
pub fn follows_log(head: &Parts) -> bool {
    let follows = |query: &str| query.split('&').any(|it| it == "follow=true");
    head.uri.path() == APPEND_PATH && head.uri.query().is_some_and(follows)
}

/// What the kernel knows of a connection's client, whatever lies unread. It means nothing once the connection has ended.
#[derive(Clone, Copy)]
pub struct Peer(Option<RawFd>);

impl Peer {
    /// Whether it has closed its end.
    pub fn has_hung_up(self) -> bool {
        self.0.is_some_and(shardwright_sys::has_hung_up)
    }

    /// How long ago its last bytes came.
    pub fn silent_for(self) -> Duration {
        self.0.and_then(shardwright_sys::time_since_data).unwrap_or_default()
    }
}

impl Link<'_> {
    /// The client, for a host that [spares unread requests](Host::spares_unread).
    pub fn peer(&self) -> Peer {
        Peer(self.connection.watched())
    }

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
        (headers, is_last): (&HeaderMap, bool),
        turn: Turn,
        follows_unanswered: bool,
    ) -> Placed {
        let sent_after = self.connection.backlog.note_write(turn.number, follows_unanswered);
        self.arrival.place((&write.sender, &write.path), (headers, is_last), turn, sent_after).await
    }

    /// Tells the socket what kind of answer it is about to be given.
    pub fn set_latest(&self, latest: Latest) {
        *self.latest.lock() = latest;
    }

    /// Notes whether an encoder's write is under way. The connection then makes way for no other.
    pub fn note_encoders_write(&self, is_under_way: bool) {
        self.connection.note_encoders_write(is_under_way);
        if is_under_way {
            self.arrival.port.note_encoder();
        }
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
