//! The issuer of the certificates that servers show to clients. No server trusts it.
//!
//! People add this authority to their browsers and systems, so it must not be able to vouch for
//! the rest of the internet. Its certificate has name constraints, which list the cluster's hosts
//! and domains. To admit another host it is signed anew with the same key, so a client's earlier
//! copy goes on working for the earlier hosts.

use std::collections::BTreeSet;
use std::net::IpAddr;

use rcgen::{
    CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, Issuer,
    KeyPair, KeyUsagePurpose, NameConstraints,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use time::{Duration, OffsetDateTime};
use x509_parser::extensions::GeneralName;

use crate::authority::authority_params;
use crate::{Error, Expiry};

const NAME: &str = "Shardwright HTTPS authority";

/// Certificates are valid from this long before they are issued, for clients whose clocks are slow.
const BACKDATING: Duration = Duration::days(1);

/// An authority for HTTPS, which can vouch only for the names that it has issued certificates for.
pub struct HttpsAuthority {
    key: KeyPair,
    /// Domains, each with all the names under it, and IP addresses.
    permitted: BTreeSet<String>,
    expiry: Expiry,
}

impl HttpsAuthority {
    /// A new authority, which permits no name yet.
    pub fn generate() -> Result<HttpsAuthority, Error> {
        let key = KeyPair::generate()?;
        Ok(HttpsAuthority { key, permitted: BTreeSet::new(), expiry: Expiry::of_new_authority() })
    }

    /// One that was saved with [`cert_pem`](Self::cert_pem) and [`key_pem`](Self::key_pem).
    pub fn from_pem(cert_pem: &str, key_pem: &str) -> Result<HttpsAuthority, Error> {
        let unreadable = || Error::Credentials("not the certificate of an authority".into());
        let permitted = permitted_names(cert_pem).ok_or_else(unreadable)?;
        let expiry = Expiry::of_pem(cert_pem).ok_or_else(unreadable)?;
        Ok(HttpsAuthority { key: KeyPair::from_pem(key_pem)?, permitted, expiry })
    }

    /// Whether a certificate names an authority of this kind as its issuer.
    pub fn is_named_by(cert_pem: &str) -> bool {
        CertificateDer::from_pem_slice(cert_pem.as_bytes()).is_ok_and(|der| {
            x509_parser::parse_x509_certificate(&der).is_ok_and(|(_, cert)| {
                cert.issuer().iter_common_name().any(|name| name.as_str() == Ok(NAME))
            })
        })
    }

    /// The certificate that clients should trust. It covers all that has been issued so far.
    pub fn cert_pem(&self) -> Result<String, Error> {
        Ok(self.params().self_signed(&self.key)?.pem())
    }

    /// Its private key. Whoever has this can pass for the cluster, to a client that trusts it.
    pub fn key_pem(&self) -> String {
        self.key.serialize_pem()
    }

    /// The names that it permits, and until when. If these change, clients need its new certificate.
    pub fn scope(&self) -> (BTreeSet<String>, Expiry) {
        (self.permitted.clone(), self.expiry)
    }

    /// A certificate for these host names and IP addresses, and its fresh key. The authority's
    /// scope grows to cover it.
    pub fn issue(&mut self, names: Vec<String>) -> Result<(String, String), Error> {
        let now = OffsetDateTime::now_utc();
        let expiry = Expiry::next(now, &[]);
        if self.expiry < expiry {
            self.expiry = Expiry::of_new_authority();
        }
        self.permitted.extend(names.iter().map(|name| name.trim_start_matches("*.").to_owned()));

        let mut params = CertificateParams::new(names)?;
        (params.not_before, params.not_after) = (now - BACKDATING, expiry.0);
        params.distinguished_name.push(DnType::CommonName, "Shardwright server");
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        // Python's TLS client refuses certificates without this extension.
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let cert = params.signed_by(&key, &Issuer::new(self.params(), &self.key))?;
        Ok((cert.pem(), key.serialize_pem()))
    }

    fn params(&self) -> CertificateParams {
        let subtree = |name: &String| match name.parse::<IpAddr>() {
            Ok(ip) => subnet(ip, if ip.is_ipv4() { 32 } else { 128 }),
            Err(_) => GeneralSubtree::DnsName(name.clone()),
        };
        let mut permitted_subtrees: Vec<_> = self.permitted.iter().map(subtree).collect();
        // A kind of name that the constraints do not mention is unconstrained. So each kind gets an
        // entry that no real host can have.
        let is_address = |name: &String| name.parse::<IpAddr>().is_ok();
        if self.permitted.iter().all(is_address) {
            permitted_subtrees.push(GeneralSubtree::DnsName("invalid".into()));
        }
        if !self.permitted.iter().any(is_address) {
            permitted_subtrees.push(subnet([0, 0, 0, 0].into(), 32));
        }
        let mut params = authority_params(NAME);
        params.not_before = OffsetDateTime::now_utc() - BACKDATING;
        params.not_after = self.expiry.0;
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.name_constraints =
            Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
        params
    }
}

fn subnet(address: IpAddr, prefix: u8) -> GeneralSubtree {
    GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, prefix))
}

/// The names that an authority's constraints list, or `None` if its certificate is malformed.
fn permitted_names(cert_pem: &str) -> Option<BTreeSet<String>> {
    let der = CertificateDer::from_pem_slice(cert_pem.as_bytes()).ok()?;
    let (_, cert) = x509_parser::parse_x509_certificate(&der).ok()?;
    let constraints = cert.name_constraints().ok()?;
    let subtrees = constraints.iter().flat_map(|it| it.value.permitted_subtrees.iter().flatten());
    let name = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        // The second half is the mask.
        GeneralName::IPAddress(subnet) => {
            let address = &subnet[..subnet.len() / 2];
            let v4 = <[u8; 4]>::try_from(address).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(address).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    subtrees.map(|subtree| name(&subtree.base)).collect()
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::UnixTime;

    use super::*;

    /// Whether a client that trusts `ca_pem` accepts, in so many days, what the key signs for `name`.
    fn accepts(ca_pem: &str, authority: &HttpsAuthority, name: &str, days: u64) -> bool {
        let mut holder = HttpsAuthority::from_pem(ca_pem, &authority.key_pem()).unwrap();
        let (cert_pem, _) = holder.issue(vec![name.into()]).unwrap();
        let [ca, cert] =
            [ca_pem, &cert_pem].map(|pem| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap());
        let unix_s = UnixTime::now().as_secs() + days * 86_400;
        let time = UnixTime::since_unix_epoch(std::time::Duration::from_secs(unix_s));
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let algorithms = provider.signature_verification_algorithms.all;
        let anchors = [webpki::anchor_from_trusted_cert(&ca).unwrap()];
        let usage = webpki::KeyUsage::server_auth();
        let cert = webpki::EndEntityCert::try_from(&cert).unwrap();
        cert.verify_for_usage(algorithms, &anchors, &[], time, usage, None, None).is_ok()
    }

    #[test]
    fn its_key_vouches_only_for_the_clusters_names_and_not_for_ever() {
        for own in ["s3.example.com", "*.s3.example.com", "10.0.0.1", "fd00::1"] {
            let mut authority = HttpsAuthority::generate().unwrap();
            authority.issue(vec![own.into()]).unwrap();
            let ca_pem = authority.cert_pem().unwrap();
            assert!(accepts(&ca_pem, &authority, own, 700), "{own}");
            assert!(!accepts(&ca_pem, &authority, own, 731), "{own}");
            for other in ["bank.example.com", "*.example.com", "10.0.0.2", "fd00::2"] {
                assert!(!accepts(&ca_pem, &authority, other, 0), "{own} permits {other}");
            }
        }
    }

    #[test]
    fn a_new_host_needs_the_new_copy_and_the_old_hosts_work_with_both() {
        let mut authority = HttpsAuthority::generate().unwrap();
        authority.issue(vec!["one.example".into(), "10.0.0.1".into(), "fd00::1".into()]).unwrap();
        let old = authority.cert_pem().unwrap();
        let mut authority = HttpsAuthority::from_pem(&old, &authority.key_pem()).unwrap();
        authority.issue(vec!["two.example".into()]).unwrap();
        let new = authority.cert_pem().unwrap();
        for name in ["one.example", "10.0.0.1", "fd00::1", "two.example"] {
            assert!(accepts(&new, &authority, name, 0));
            assert_eq!(accepts(&old, &authority, name, 0), name != "two.example");
        }
    }
}
