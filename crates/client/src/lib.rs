//! A client for objects and the log that fails over between servers.
//!
//! The same operations come at two levels:
//!
//! - [`SingleClient`] talks to one server and makes exactly one attempt. Its [`Error`] says
//!   precisely whether a write may have happened, which is what a history checker needs.
//! - [`Client`] knows many servers, and moves on when one is down, stalled or overloaded.
//!   [`Failover`] says which requests it will repeat.
//!
//! The object operations are plain S3 over HTTP or HTTPS, so they work against other stores too.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use shardwright_client::{Client, ClusterFile, Config};
//!
//! let cluster = ClusterFile::load("shardwright-data/cluster.json".as_ref())?;
//! let client = Client::new(&cluster.endpoints(), &Config::from(&cluster))?;
//! client.create_bucket("video").await?;
//! let written = client.put("video", "intro.ts", "frames").await?;
//! let object = client.get("video", "intro.ts").await?.expect("it was just written");
//! assert_eq!(object.info.position, written.position);
//! # Ok(()) }
//! ```

mod answer;
mod backup;
mod buckets;
mod cluster_file;
mod config;
mod deletes;
mod driver;
mod endpoint;
mod error;
mod failover;
mod forward;
mod invitation;
mod keys;
mod leases;
mod lifecycle;
mod listing;
mod log;
mod lost;
pub mod membership;
mod metadata;
mod multipart;
mod objects;
mod payload;
mod repeats;
mod request;
mod resume;
mod reverting;
mod roster;
#[doc(hidden)]
pub mod routing;
mod sets;
mod short_lived;
mod sign;
mod tags;
mod trust;
mod version_listing;
mod versions;
mod write_ids;

use std::time::Duration;

pub use shardwright_api::{
    BucketUsage, ClusterIdentity, Confirmation, CredentialKind, DefaultRetention, DomainKind,
    DriveState, DriveStatus, Grant, History, IndexSpace, IssuedCredential, Links, ListedCredential,
    Lock, Loss, LostPage, LostValue, Mark, Mode, Modes, NewCredential, NodeState, NodeStatus,
    NotificationRule, ObjectEvent, Period, Phase, RequestStats, Retention, RetentionMode, Right,
    RoomFor, Secret, SetStatus, SnapshotProgress, Span, Status, Tolerance, Traffic, ValueName,
    VersionId, Versioning, WriteClass,
};

pub use cluster_file::{ClusterFile, ClusterNode};
pub use config::Config;
pub use deletes::Undeleted;
pub use endpoint::Endpoint;
pub use error::{Error, Refusal, Result};
pub use failover::{Failover, Retries};
pub use forward::Forwarded;
pub use leases::{Lease, Unfinished};
pub use lifecycle::{Deadline, Deletion, Expiry, KeyFilter, Lifecycle};
pub use listing::{ListOptions, Listed, Listing};
pub use log::{Lines, LogLine, LogOp, LogQuery, LogScope, Notification};
pub use metadata::Metadata;
pub use multipart::{Part, Upload};
pub use objects::{Condition, Download, Info, Object, PutOptions, Written};
pub use payload::Payload;
pub use repeats::{RepeatBudget, Ticket};
pub use request::Route;
pub use resume::{Reader, Tail};
pub use roster::Roster;
pub use trust::Trust;
pub use version_listing::{ListedVersion, VersionListing, VersionsOptions};

/// A write's number in the one total order, as the HTTP interface gives it: 1, 2, 3…
pub type Position = u64;

/// The operations on objects and the log. Clones share their connections.
#[derive(Clone)]
pub struct Client<R = Failover> {
    route: R,
}

/// A client of one server that makes exactly one attempt at each request.
pub type SingleClient = Client<Endpoint>;

impl Client {
    /// A client that fails over between `addresses`, each `host:port`, perhaps after
    /// `http://` or `https://`.
    pub fn new(addresses: &[impl AsRef<str>], config: &Config) -> Result<Client> {
        Client::with_retries(addresses, config, Retries::default())
    }

    /// The same client, but it sends each request for an object to a server that it chooses by the
    /// object's key and the servers' load, as a front does. A GET then usually reaches the server that has the
    /// value in memory, and a request that is late goes to a second server too.
    pub fn routing_by_key(self) -> Client {
        Client { route: self.route.by_key() }
    }

    /// A client that shares what this one knows of the servers, and its budget for repeats, but no
    /// connection. Give one to each thread that has a runtime of its own.
    pub fn with_own_connections(&self) -> Result<Client> {
        Ok(Client { route: self.route.with_own_connections()? })
    }

    /// The same client, which says why an attempt has failed, and after how long, before it makes another.
    pub fn on_repeat(mut self, tell: impl Fn(&Error, Duration) + Send + Sync + 'static) -> Client {
        self.route.on_repeat = Some(std::sync::Arc::new(tell));
        self
    }

    /// The same client, which gives the `host:port` of each server that answers. A request's result is the last one's.
    pub fn on_answer(mut self, tell: impl Fn(&str) + Send + Sync + 'static) -> Client {
        self.route.on_answer = Some(std::sync::Arc::new(tell));
        self
    }

    /// A client that shares this one's connections, with another [`Retries::give_up_after`].
    pub fn giving_up_after(&self, time: Duration) -> Client {
        Client { route: self.route.giving_up_after(time) }
    }

    /// A client whose requests a store refuses unless they reach it within this time, if that store
    /// takes a signature for 15 minutes, as S3 does. One that is stricter refuses them all.
    pub fn short_lived(&self, lifetime: Duration) -> Client {
        let mut client = self.clone();
        client.route.lifetime = Some(lifetime);
        client
    }

    /// Like [`Client::new`], with a say in how hard it tries.
    pub fn with_retries(
        addresses: &[impl AsRef<str>],
        config: &Config,
        retries: Retries,
    ) -> Result<Client> {
        Ok(Client { route: Failover::new(addresses, config, retries)? })
    }
}

impl SingleClient {
    /// A client of the server at `address`. It connects when it is first used.
    pub fn single(address: &str, config: &Config) -> Result<SingleClient> {
        Ok(Client { route: Endpoint::new(address, config)? })
    }

    /// The server's `host:port`.
    pub fn address(&self) -> &str {
        self.route.address()
    }
}
