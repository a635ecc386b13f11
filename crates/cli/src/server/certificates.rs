//! A running server's certificates: loading new ones, and warning before they expire.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{IntGauge, IntGaugeVec, Opts};
use shardwright_net::{Expiry, Mesh};
use shardwright_s3::Https;
use time::OffsetDateTime;
use tracing::{info, warn};

use super::config::TlsFiles;

const RELOAD_PERIOD: Duration = Duration::from_secs(2);
const WARNING_PERIOD: Duration = Duration::from_secs(3600);
const WARNING_DAYS: i64 = 60;

/// The metric by which `cluster rotate-ca` sees that a server has loaded its new files.
pub const FINGERPRINT_METRIC: &str = "shardwright_peer_certificates_info";
/// The metric by which it sees that its directory is out of date.
pub const AUTHORITIES_METRIC: &str = "shardwright_peer_authorities_info";
/// The metric by which it sees that a server could not start again.
pub const USABLE_METRIC: &str = "shardwright_certificate_files_usable";

#[derive(Clone)]
pub struct Certificates {
    mesh: Arc<Mesh>,
    https: Option<Arc<Https>>,
    /// Whether the files for peers could be used when they were last read.
    are_files_usable: Arc<AtomicBool>,
}

impl Certificates {
    pub fn new(mesh: Arc<Mesh>, https: Option<Arc<Https>>) -> Certificates {
        Certificates { mesh, https, are_files_usable: Arc::new(true.into()) }
    }

    /// Reloads the files for peers whenever they change. They cannot all be replaced at the same
    /// instant, so files that do not fit together are skipped, and the last good ones stay in use.
    pub async fn keep_current(self, files: TlsFiles) {
        let mut seen = Ok(self.mesh.credentials());
        let mut warned_at = None::<Instant>;
        loop {
            if warned_at.is_none_or(|at| at.elapsed() >= WARNING_PERIOD) {
                self.warn_of_expiry();
                warned_at = Some(Instant::now());
            }
            tokio::time::sleep(RELOAD_PERIOD).await;
            let files = files.clone();
            let Ok(found) = tokio::task::spawn_blocking(move || files.read()).await else { return };
            let found = found.map_err(|error| format!("{error:#}"));
            if found == seen {
                continue;
            }
            seen = found.clone();
            let loaded = found.and_then(|new| {
                self.mesh.replace_credentials(&new).map_err(|error| error.to_string())?;
                Ok(new.fingerprint())
            });
            self.are_files_usable.store(loaded.is_ok(), Ordering::Relaxed);
            match loaded {
                Ok(fingerprint) => info!(fingerprint, "loaded new certificates for peers"),
                Err(error) => warn!(error, "keeping the earlier certificates for peers"),
            }
        }
    }

    fn warn_of_expiry(&self) {
        for (certificate, expiry) in self.expiries() {
            let days_left = (expiry.0 - OffsetDateTime::now_utc()).whole_days();
            if days_left < WARNING_DAYS {
                let event = "certificate_expiring";
                warn!(event, certificate, %expiry, days_left, "a certificate is due for renewal");
            }
        }
    }

    fn expiries(&self) -> impl Iterator<Item = (&'static str, Expiry)> {
        let credentials = self.mesh.credentials();
        let chain = self.https.iter().flat_map(|https| https.chain());
        let expiries = [
            ("peer", Expiry::of_pem(&credentials.cert_pem)),
            ("peer_authority", credentials.authority_expiry()),
            ("https", chain.filter_map(|cert| Expiry::of_der(&cert)).min()),
        ];
        expiries.into_iter().filter_map(|(name, expiry)| Some((name, expiry?)))
    }

    pub fn metrics(&self) -> Vec<MetricFamily> {
        let gauges = |name: &str, help: &str, label| {
            IntGaugeVec::new(Opts::new(name, help), &[label]).expect("the names are valid")
        };
        let name = "shardwright_certificate_expiry_timestamp_seconds";
        let expiries = gauges(name, "When each certificate in use expires.", "certificate");
        for (certificate, expiry) in self.expiries() {
            expiries.with_label_values(&[certificate]).set(expiry.0.unix_timestamp());
        }
        let help = "A digest of this server's certificate and of the authorities that it trusts.";
        let info = gauges(FINGERPRINT_METRIC, help, "fingerprint");
        info.with_label_values(&[self.mesh.credentials().fingerprint()]).set(1);
        let help = "A digest of each authority that this server trusts, the oldest first.";
        let authorities = gauges(AUTHORITIES_METRIC, help, "digests");
        authorities.with_label_values(&[self.mesh.credentials().authorities().join(" ")]).set(1);
        let help =
            "Whether the keys and certificates on disk are such that this server could start.";
        let usable = IntGauge::new(USABLE_METRIC, help).expect("the name is valid");
        let is_https_usable = self.https.iter().all(|https| https.are_files_usable());
        usable.set((is_https_usable && self.are_files_usable.load(Ordering::Relaxed)).into());
        [expiries.collect(), info.collect(), authorities.collect(), usable.collect()].concat()
    }
}
