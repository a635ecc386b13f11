//! Each cluster has a certificate authority of its own, and trusts no other.
//!
//! A certificate names a server's id rather than its address, and has a version above 0 if its
//! machine replaced another. While one authority is being replaced by the next, servers trust both.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use sha2::{Digest, Sha256};
use shardwright_core::model::ids::ServerId;
use time::OffsetDateTime;

use crate::{Error, Expiry};

const CLUSTER_AUTHORITY: &str = "Shardwright cluster authority";

/// What one server needs to prove who it is and to check who the others are.
#[derive(Clone, PartialEq)]
pub struct Credentials {
    /// The certificates of the authorities that this server trusts.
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

    /// The earliest expiry of a trusted authority.
    pub fn authority_expiry(&self) -> Option<Expiry> {
        certificates(&self.ca_pem).filter_map(|cert| Expiry::of_der(&cert)).min()
    }

    /// A short digest of the certificates, which tells whether two copies of them are the same.
    pub fn fingerprint(&self) -> String {
        digest(certificates(&self.ca_pem).chain(certificates(&self.cert_pem)))
    }

    /// A short digest of each trusted authority, the oldest first.
    pub fn authorities(&self) -> Vec<String> {
        certificates(&self.ca_pem).map(|cert| digest([cert].into_iter())).collect()
    }

    /// Checks them as the server `me` would when it starts.
    pub fn check(&self, me: ServerId) -> Result<(), Error> {
        crate::tls::Tls::new(me, self).map(drop)
    }
}

/// The issuer of a cluster's certificates. Servers never need its key.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    cert_pem: String,
    /// The expiry of the certificates that it issues.
    expiry: Expiry,
}

impl Authority {
    /// A new authority.
    pub fn generate() -> Result<Authority, Error> {
        let (mut params, key) = (authority_params(CLUSTER_AUTHORITY), cluster_key()?);
        params.not_after = Expiry::of_new_authority().0;
        Ok(Authority::new(params.self_signed(&key)?.pem(), key))
    }

    /// An authority that was saved with [`cert_pem`](Self::cert_pem) and
    /// [`key_pem`](Self::key_pem). `ca_pem` may hold other authorities' certificates too.
    pub fn from_pem(ca_pem: &str, key_pem: &str) -> Result<Authority, Error> {
        let key = KeyPair::from_pem(key_pem)?;
        let public_key = key.subject_public_key_info();
        let is_own = |pem: &&str| {
            certificates(pem).any(|der| {
                let cert = x509_parser::parse_x509_certificate(&der);
                cert.is_ok_and(|(_, cert)| cert.public_key().raw == public_key)
            })
        };
        match ca_pem.split_inclusive("-----END CERTIFICATE-----").find(is_own) {
            Some(own) => Ok(Authority::new(format!("{}\n", own.trim()), key)),
            None => Err(Error::Credentials("the key is not that of a trusted authority".into())),
        }
    }

    fn new(cert_pem: String, key: KeyPair) -> Authority {
        let issuer = Issuer::new(authority_params(CLUSTER_AUTHORITY), key);
        Authority { issuer, cert_pem, expiry: Expiry::next(OffsetDateTime::now_utc(), &[]) }
    }

    /// Gives the certificates that it issues this expiry, instead of a whole lifetime from now.
    pub fn issuing_until(self, expiry: Expiry) -> Authority {
        Authority { expiry, ..self }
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

    /// A fresh key and certificate for the holder of `old_pem`, with the same version.
    pub fn renew(&self, old_pem: &str) -> Result<Credentials, Error> {
        let (server, cert_version) = holder(old_pem)?;
        self.issue_with_version(server, cert_version)
    }

    /// A fresh key and certificate for a machine that replaces the holder of `old_pem`. Its version
    /// is above the old one's, and at least `unix_s`, in case `old_pem` has itself been replaced.
    pub fn issue_to_successor(&self, old_pem: &str, unix_s: u64) -> Result<Credentials, Error> {
        let (server, cert_version) = holder(old_pem)?;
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
        // The start of its validity stays at the library's default, 1975, because a peer with an
        // older certificate judges it as of an earlier day.
        params.not_after = self.expiry.0;
        params.distinguished_name.push(DnType::CommonName, name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = cluster_key()?;
        Ok(Credentials {
            ca_pem: self.cert_pem.clone(),
            cert_pem: params.signed_by(&key, &self.issuer)?.pem(),
            key_pem: key.serialize_pem(),
        })
    }
}

fn digest(certs: impl Iterator<Item = CertificateDer<'static>>) -> String {
    let digest = certs.fold(Sha256::new(), |digest, cert| digest.chain_update(&cert)).finalize();
    digest[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The well-formed certificates in a PEM file.
fn certificates(pem: &str) -> impl Iterator<Item = CertificateDer<'static>> {
    CertificateDer::pem_slice_iter(pem.as_bytes()).map_while(Result::ok)
}

fn holder(cert_pem: &str) -> Result<(ServerId, u64), Error> {
    let holder = certificates(cert_pem).next().as_ref().and_then(certified);
    holder.ok_or_else(|| Error::Credentials("not a server's certificate".into()))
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

pub(crate) fn authority_params(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
