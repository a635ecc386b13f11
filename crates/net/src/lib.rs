//! Framed, authenticated, batched connections between servers.
//!
//! A [`Mesh`] is the [`Network`](shardwright_env::Network) of a real server. For each peer and lane
//! in use it keeps a *link*: a bounded queue, and at most one *active* connection that sends from
//! it. Connections are mutual TLS 1.3, are dialled on demand, and serve both directions. Any server
//! with a certificate of the cluster's authority may call, and is answered on the lane it called.
//!
//! Nothing is ever sent twice: when a connection breaks, what waited for it is dropped, and the
//! [`Inbox`](shardwright_env::Inbox) gets a hint.

mod authority;
mod cert_versions;
mod cipher;
mod connection;
mod delay;
mod expiry;
mod framing;
mod handshake;
mod https_authority;
mod link;
mod links;
mod mesh;
mod records;
mod tls;
mod twins;

pub use authority::{Authority, Credentials};
pub use expiry::Expiry;
pub use https_authority::HttpsAuthority;
pub use mesh::{Limits, Mesh, Options};
pub use twins::Namesake;

/// Why certificates could not be made or a mesh could not be bound.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A key or a certificate could not be made, or the authority's key could not be read.
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    /// The credentials are malformed, or are not this server's.
    #[error("bad TLS credentials: {0}")]
    Credentials(String),
    /// The peer port could not be opened.
    #[error("cannot listen for peers on {address}: {cause}")]
    Listen {
        /// What was asked for.
        address: String,
        /// What the operating system answered.
        cause: std::io::Error,
    },
    /// The artificial delay got no timer.
    #[error("cannot make a timer for the artificial delay: {0}")]
    Delay(std::io::Error),
}
