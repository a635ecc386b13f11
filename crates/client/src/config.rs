//! What every request needs: who is asking, and how long to wait.

use std::time::Duration;

use crate::{ClusterFile, ClusterIdentity, Roster, Trust};

/// Credentials, and the settings of a single attempt.
#[derive(Clone)]
pub struct Config {
    /// The S3 access key.
    pub access_key: String,
    /// The S3 secret key.
    pub secret_key: String,
    /// The region to sign for.
    pub region: String,
    /// An attempt is abandoned when it has made no progress for this long. The upload of a part, or of over
    /// 16 MiB, gets three times as long while its server is healthy. So that an overload can end, any
    /// attempt gets four times as long at such a server just after a `SlowDown` or a timeout.
    pub timeout: Duration,
    /// Whether the signature covers the body. Without that, damage on the wire goes unnoticed.
    pub sign_payloads: bool,
    /// Whether an address that names no scheme means HTTPS.
    pub https: bool,
    /// The CAs that a server's certificate may come from.
    pub trust: Trust,
    /// The only cluster whose answers count. Any other gives [`Error::OtherCluster`](crate::Error).
    pub cluster: Option<ClusterIdentity>,
    /// With this, a client that fails over uses its addresses in place of those that it was made with.
    pub roster: Option<Roster>,
}

impl Config {
    /// These credentials in `us-east-1`, with signed bodies and a timeout of ten seconds.
    pub fn new(access_key: impl Into<String>, secret_key: impl Into<String>) -> Config {
        Config {
            access_key: access_key.into(),
            secret_key: secret_key.into(),
            region: "us-east-1".into(),
            timeout: Duration::from_secs(10),
            sign_payloads: true,
            https: false,
            trust: Trust::default(),
            cluster: None,
            roster: None,
        }
    }

    /// The same, with another [`Config::timeout`].
    pub fn with_timeout(self, timeout: Duration) -> Config {
        Config { timeout, ..self }
    }
}

impl From<&ClusterFile> for Config {
    fn from(cluster: &ClusterFile) -> Config {
        let trust = cluster.ca.as_ref().map(Trust::only).unwrap_or_default();
        Config {
            https: cluster.https,
            trust,
            ..Config::new(&cluster.access_key, &cluster.secret_key)
        }
    }
}
