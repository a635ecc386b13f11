//! Which CAs the client trusts for HTTPS.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;

use crate::{Error, Result};

/// The CAs to trust: by default, the system's. They are loaded once, and shared by all clones.
#[derive(Clone, Default)]
pub struct Trust {
    file: Option<PathBuf>,
    connector: Arc<OnceLock<Result<TlsConnector>>>,
}

impl Trust {
    /// Trusts only the CAs in this PEM file.
    pub fn only(file: impl Into<PathBuf>) -> Trust {
        Trust { file: Some(file.into()), connector: Arc::default() }
    }

    pub(crate) fn connector(&self) -> Result<TlsConnector> {
        self.connector.get_or_init(|| self.load()).clone()
    }

    fn load(&self) -> Result<TlsConnector> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match &self.file {
            Some(file) => read(file)?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        if roots.is_empty() {
            return Err(Error::Invalid("there is no certificate authority to trust".into()));
        }
        let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .expect("the provider supports them")
            .with_root_certificates(roots)
            .with_no_client_auth();
        Ok(Arc::new(config).into())
    }
}

fn read(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    CertificateDer::pem_file_iter(file)
        .and_then(Iterator::collect)
        .map_err(|error| Error::Invalid(format!("cannot read {}: {error}", file.display())))
}
