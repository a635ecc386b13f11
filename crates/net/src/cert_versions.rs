//! Keeps a machine that has been replaced from rejoining under its old server id.
//!
//! A machine that was given up for dead may wake, with a certificate that is still valid. So its
//! successor's certificate has a higher *version*, and a server that has heard of that version
//! refuses the lower ones. The refusal is a TLS alert, which tells the old machine that it should
//! stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    AlertDescription, CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme,
};
use shardwright_core::model::ids::ServerId;
use tokio::sync::SetOnce;

use crate::authority::certified;

/// The highest certificate version that has been heard of, for each server.
#[derive(Debug, Default)]
pub(crate) struct CertVersions {
    latest: Mutex<FxHashMap<ServerId, Arc<AtomicU64>>>,
    /// The first peer that refused this machine's certificate as outdated.
    pub refused_by: SetOnce<ServerId>,
}

/// The certificate of the machine at the other end of a connection.
pub(crate) struct PeerCert {
    pub server: ServerId,
    pub number: u64,
    latest: Arc<AtomicU64>,
    all: Arc<CertVersions>,
}

impl CertVersions {
    pub fn raise(&self, server: ServerId, number: u64) -> Arc<AtomicU64> {
        let latest = self.latest.lock().entry(server).or_default().clone();
        latest.fetch_max(number, Relaxed);
        latest
    }

    /// Takes note of a certificate whose holder has proved that it has the key.
    pub fn admit(self: &Arc<Self>, cert: &CertificateDer) -> Option<PeerCert> {
        let (server, number) = certified(cert)?;
        Some(PeerCert { server, number, latest: self.raise(server, number), all: self.clone() })
    }

    fn is_outdated(&self, server: ServerId, number: u64) -> bool {
        self.latest.lock().get(&server).is_some_and(|latest| number < latest.load(Relaxed))
    }
}

impl PeerCert {
    pub fn is_outdated(&self) -> bool {
        self.number < self.latest.load(Relaxed)
    }

    /// Checks whether a connection failed because the peer refused this machine's certificate as
    /// outdated.
    pub fn note_failure(&self, error: &rustls::Error) {
        if *error == rustls::Error::AlertReceived(AlertDescription::CertificateRevoked) {
            self.all.refused_by.set(self.server).ok();
        }
    }
}

/// Verifies callers as `inner` does, and then refuses those whose certificate version is outdated.
#[derive(Debug)]
pub(crate) struct RevocationVerifier {
    pub inner: Arc<dyn ClientCertVerifier>,
    pub cert_versions: Arc<CertVersions>,
}

impl ClientCertVerifier for RevocationVerifier {
    fn verify_client_cert(
        &self,
        cert: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.inner.verify_client_cert(cert, intermediates, now)?;
        match certified(cert)
            .is_some_and(|(server, number)| self.cert_versions.is_outdated(server, number))
        {
            true => Err(CertificateError::Revoked.into()),
            false => Ok(verified),
        }
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.inner.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        cert: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner.verify_tls12_signature(message, cert, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        cert: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.inner.verify_tls13_signature(message, cert, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.inner.supported_verify_schemes()
    }
}
