//! What a server's configuration tells its HTTP front end.

use std::sync::Arc;

use crate::monitor::Monitor;
use crate::transport::https::Https;
use crate::transport::proxies::TrustedProxies;

/// Is told the ids of keys that are about to be revoked. It may block. If it fails, they stay.
pub type BeforeRevoking = Arc<dyn Fn(&[String]) -> std::io::Result<()> + Send + Sync>;

/// The settings of the HTTP front end, apart from its [`Limits`](crate::Limits).
#[derive(Clone)]
pub struct Options {
    /// The id of the founding key. All others are in the service's keyring.
    pub access_key: String,
    /// Its secret.
    pub secret_key: String,
    /// Records revocations outside the cluster's history, which a disaster may lose.
    pub before_revoking: BeforeRevoking,
    /// The region that buckets are said to be in.
    pub region: String,
    /// The domains under which a host's name begins with a bucket's: `BUCKET.DOMAIN`.
    pub domains: Vec<String>,
    /// The proxies that are trusted to report their clients' addresses.
    pub trusted_proxies: TrustedProxies,
    /// The metrics, and who may see them without a key.
    pub monitor: Monitor,
    /// If given, only HTTPS is served.
    pub https: Option<Arc<Https>>,
}
