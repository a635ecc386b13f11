//! The certificate that clients are shown. Replacing its files replaces it, with no restart.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, io};

use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

const RELOAD_PERIOD: Duration = Duration::from_secs(2);

/// A certificate chain and its key, in PEM files. TLS 1.2 and 1.3 are accepted.
pub struct Https {
    paths: [PathBuf; 2],
    current: RwLock<Loaded>,
    are_files_usable: AtomicBool,
}

struct Loaded {
    acceptor: TlsAcceptor,
    chain: Vec<CertificateDer<'static>>,
}

type Contents = [Vec<u8>; 2];

impl Https {
    /// Fails unless the files hold a chain, and the key of its first certificate.
    pub fn load(cert: &Path, key: &Path) -> io::Result<Arc<Https>> {
        let paths = [cert.to_owned(), key.to_owned()];
        let current = RwLock::new(parse(&read(&paths)?)?);
        Ok(Arc::new(Https { paths, current, are_files_usable: true.into() }))
    }

    /// The certificates that clients are shown at the moment.
    pub fn chain(&self) -> Vec<CertificateDer<'static>> {
        self.current.read().chain.clone()
    }

    /// Whether the files could be used when they were last read. If not, a restart would fail.
    pub fn are_files_usable(&self) -> bool {
        self.are_files_usable.load(Ordering::Relaxed)
    }

    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.current.read().acceptor.clone()
    }

    /// Reloads the files whenever they change. They cannot both be replaced at the same instant, so
    /// a pair that does not match is skipped, and the last good pair stays in use. Open connections
    /// are not disturbed.
    pub(crate) async fn keep_current(self: Arc<Self>) {
        let mut seen = None;
        loop {
            let paths = self.paths.clone();
            let Ok(contents) = tokio::task::spawn_blocking(move || read(&paths)).await else {
                return;
            };
            let contents = contents.map_err(|error| error.to_string());
            if seen.as_ref() != Some(&contents) {
                let parsed = contents.clone().and_then(|it| parse(&it).map_err(|e| e.to_string()));
                self.are_files_usable.store(parsed.is_ok(), Ordering::Relaxed);
                match parsed {
                    Ok(loaded) => {
                        *self.current.write() = loaded;
                        tracing::info!(path = %self.paths[0].display(), "serving HTTPS with this certificate");
                    }
                    Err(error) => tracing::warn!(error, "keeping the earlier HTTPS certificate"),
                }
                seen = Some(contents);
            }
            tokio::time::sleep(RELOAD_PERIOD).await;
        }
    }
}

fn read([cert, key]: &[PathBuf; 2]) -> io::Result<Contents> {
    let read = |path: &Path| {
        fs::read(path).map_err(|e| io::Error::other(format!("cannot read {}: {e}", path.display())))
    };
    Ok([read(cert)?, read(key)?])
}

/// Parses the files. The parser's own errors could quote the private key, so they are not passed
/// on.
fn parse([cert, key]: &Contents) -> io::Result<Loaded> {
    let chain = CertificateDer::pem_slice_iter(cert).collect::<Result<Vec<_>, _>>().ok();
    let chain = chain.filter(|chain| !chain.is_empty());
    let chain = chain.ok_or_else(|| io::Error::other("the certificate is not in PEM"))?;
    let key = PrivateKeyDer::from_pem_slice(key);
    let key = key.map_err(|_| io::Error::other("the key is not in PEM, or is encrypted"))?;
    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("the provider supports them")
        .with_no_client_auth()
        .with_single_cert(chain.clone(), key)
        .map_err(|error| {
            io::Error::other(format!("the key does not fit the certificate: {error}"))
        })?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    // These come after the handshake, when ffmpeg no longer reads. Closing a socket with unread bytes
    // resets the connection, and drops whatever of the segment has yet to be sent.
    config.send_tls13_tickets = 0;
    Ok(Loaded { acceptor: Arc::new(config).into(), chain })
}
