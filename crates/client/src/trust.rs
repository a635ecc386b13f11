//! Which CAs the client trusts for HTTPS.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio_rustls::TlsConnector;

use crate::{Error, Result};

/// The CAs to trust: by default, the system's. They are shared by all clones.
#[derive(Clone, Default)]
pub struct Trust {
    file: Option<PathBuf>,
    loaded: Arc<Mutex<Option<Loaded>>>,
}

struct Loaded {
    /// What the file held just before.
    pem: Option<Vec<u8>>,
    connector: TlsConnector,
}

impl Trust {
    /// Trusts only the CAs in this PEM file, as it is when each connection is made.
    pub fn only(file: impl Into<PathBuf>) -> Trust {
        Trust { file: Some(file.into()), loaded: Arc::default() }
    }

    /// What makes connections that trust them.
    pub fn connector(&self) -> Result<TlsConnector> {
        let pem = self.file.as_ref().and_then(|file| fs::read(file).ok());
        let mut loaded = self.loaded.lock();
        match &*loaded {
            // A file that has been moved away does not stop a running client.
            Some(known) if known.pem == pem || pem.is_none() => Ok(known.connector.clone()),
            _ => Ok(loaded.insert(Loaded { pem, connector: self.load()? }).connector.clone()),
        }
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
