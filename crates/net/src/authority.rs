//! Each cluster has a certificate authority of its own, and trusts no other.
//!
//! A certificate names a server's id rather than its address, and has a version above 0 if its
//! machine replaced another. Certificates do not expire: no promise may rest on a clock.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use shardwright_core::model::ids::ServerId;

use crate::Error;

const CLUSTER_AUTHORITY: &str = "Shardwright cluster authority";
const HTTPS_AUTHORITY: &str = "Shardwright HTTPS authority";

/// What one server needs to prove who it is and to check who the others are.
#[derive(Clone)]
pub struct Credentials {
    /// The certificate of the cluster's authority.
    pub ca_pem: String,
    /// This server's certificate.
    pub cert_pem: String,
    /// This server's private key.
    pub key_pem: String,
}

impl Credentials {
    /// The certificate's version, or `None` if it is not a server's certificate.
    pub fn cert_version(&self) -> Option<u64> {
        let cert = CertificateDer::from_pem_slice(self.cert_pem.as_bytes()).ok()?;
        certified(&cert).map(|(_, cert_version)| cert_version)
    }
}

/// The issuer of a cluster's certificates. Servers never need its key.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    cert_pem: String,
}

impl Authority {
    /// A new authority, for a new cluster.
    pub fn generate() -> Result<Authority, Error> {
        let (params, key) = (authority_params(CLUSTER_AUTHORITY), cluster_key()?);
        let cert_pem = params.self_signed(&key)?.pem();
        Ok(Authority { issuer: Issuer::new(params, key), cert_pem })
    }

    /// An authority that was saved with [`cert_pem`](Self::cert_pem) and
    /// [`key_pem`](Self::key_pem).
    pub fn from_pem(cert_pem: &str, key_pem: &str) -> Result<Authority, Error> {
        let issuer = Issuer::new(authority_params(CLUSTER_AUTHORITY), KeyPair::from_pem(key_pem)?);
        Ok(Authority { issuer, cert_pem: cert_pem.to_owned() })
    }

    /// Its certificate, which every server trusts.
    pub fn cert_pem(&self) -> &str {
        &self.cert_pem
    }

    /// Its private key. Whoever has this can join the cluster.
    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// A fresh key and certificate for one server.
    pub fn issue(&self, server: ServerId) -> Result<Credentials, Error> {
        self.issue_with_version(server, 0)
    }

    /// A fresh key and certificate for a machine that replaces the holder of `old_pem`. Its version
    /// is above the old one's, and at least `unix_s`, in case `old_pem` has itself been replaced.
    pub fn issue_to_successor(&self, old_pem: &str, unix_s: u64) -> Result<Credentials, Error> {
        let old = CertificateDer::from_pem_slice(old_pem.as_bytes()).ok();
        let unreadable = || Error::Credentials("not a server's certificate".into());
        let (server, cert_version) = old.as_ref().and_then(certified).ok_or_else(unreadable)?;
        self.issue_with_version(server, unix_s.max(cert_version + 1))
    }

    fn issue_with_version(
        &self,
        server: ServerId,
        cert_version: u64,
    ) -> Result<Credentials, Error> {
        let name = certified_name(server);
        let cert_version =
            (cert_version > 0).then(|| format!("tenure-{cert_version}.shardwright.internal"));
        let names: Vec<_> = std::iter::once(name.clone()).chain(cert_version).collect();
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = cluster_key()?;
        Ok(Credentials {
            ca_pem: self.cert_pem.clone(),
            cert_pem: params.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

/// The issuer of the certificates that servers show to clients. No server trusts it.
pub struct HttpsAuthority(Issuer<'static, KeyPair>);

impl HttpsAuthority {
    /// A new authority, and its certificate.
    pub fn generate() -> Result<(HttpsAuthority, String), Error> {
        let (params, key) = (authority_params(HTTPS_AUTHORITY), KeyPair::generate()?);
        let cert_pem = params.self_signed(&key)?.pem();
        Ok((HttpsAuthority(Issuer::new(params, key)), cert_pem))
    }

    /// One that was saved with [`key_pem`](Self::key_pem).
    pub fn from_key_pem(key_pem: &str) -> Result<HttpsAuthority, Error> {
        let key = KeyPair::from_pem(key_pem)?;
        Ok(HttpsAuthority(Issuer::new(authority_params(HTTPS_AUTHORITY), key)))
    }

    /// Its private key. Whoever has this can pass for any host, to a client that trusts it.
    pub fn key_pem(&self) -> String {
        self.0.key().serialize_pem()
    }

    /// A certificate for these host names and IP addresses, and its fresh key.
    pub fn issue(&self, names: Vec<String>) -> Result<(String, String), Error> {
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, "Shardwright server");
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Python's TLS client refuses certificates without this extension.
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        Ok((params.signed_by(&key, &self.0)?.pem(), key.serialize_pem()))
    }
}

/// The DNS name in a server's certificate. It is never resolved.
pub(crate) fn certified_name(server: ServerId) -> String {
    format!("server-{server}.shardwright.internal")
}

/// The server that a certificate names, and the certificate's version.
pub(crate) fn certified(cert: &CertificateDer) -> Option<(ServerId, u64)> {
    let cert = webpki::EndEntityCert::try_from(cert).ok()?;
    let cert_version = |name: &str| name.strip_prefix("tenure-")?.split('.').next()?.parse().ok();
    let server = cert.valid_dns_names().find_map(certified_server)?;
    Some((server, cert.valid_dns_names().find_map(cert_version).unwrap_or(0)))
}

/// The inverse of [`certified_name`].
fn certified_server(name: &str) -> Option<ServerId> {
    let server = ServerId(name.strip_prefix("server-")?.split('.').next()?.parse().ok()?);
    (certified_name(server) == name).then_some(server)
}

/// P-256 is as strong as the AES-128 and X25519 that a connection uses. The library's default, P-384,
/// is several times slower, and a large cluster opens a connection between every two servers.
fn cluster_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn authority_params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
