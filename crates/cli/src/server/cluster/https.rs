//! Issuing the certificates that servers show to clients.
//!
//! They come from a different CA than the certificates between servers. So nothing that clients are
//! given affects who may join the cluster.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use shardwright_core::model::ids::ServerId;
use shardwright_net::HttpsAuthority;
use shardwright_s3::Https;

use super::directory::Directory;
use super::terminal::say;
use crate::files::{read_text, remove, write_private};
use crate::server::config::{Config, HttpsFiles};

const CA_CERT: &str = "tls/https-ca.pem";
const CA_KEY: &str = "tls/https-ca.key";

/// Where a server's certificate goes, unless the operator has one elsewhere.
pub fn usual_files(id: ServerId) -> HttpsFiles {
    HttpsFiles {
        cert: format!("tls/node-{id}-https.pem").into(),
        key: format!("tls/node-{id}-https.key").into(),
    }
}

/// The certificate that clients should trust, unless the operator has taken it away.
pub fn authority_path(dir: &Directory) -> Option<PathBuf> {
    Some(dir.path().join(CA_CERT)).filter(|path| path.exists())
}

/// Issues a certificate for each of these servers that lacks one in the usual place.
pub fn certify(dir: &Directory, configs: &[Config]) -> Result<()> {
    issue(dir, configs, |cert| !cert.exists())
}

/// The same, and also replaces the certificates that our CA has issued.
pub fn renew(dir: &Directory, configs: &[Config]) -> Result<()> {
    let has_authority = authority_path(dir).is_some();
    // The operator may have put a certificate from elsewhere in the usual place.
    let is_ours = |cert: &Path| read_text(cert).is_ok_and(|pem| HttpsAuthority::is_named_by(&pem));
    issue(dir, configs, |cert| !cert.exists() || has_authority && is_ours(cert))
}

fn issue(dir: &Directory, configs: &[Config], is_due: impl Fn(&Path) -> bool) -> Result<()> {
    let mut due = Vec::new();
    for config in configs {
        let usual = usual_files(config.id);
        let [cert, key] = [&usual.cert, &usual.key].map(|path| dir.path().join(path));
        if config.https == Some(usual) && is_due(&cert) {
            due.push((names(config)?, cert, key));
        }
    }
    if due.is_empty() {
        return Ok(());
    }
    let mut authority = open_authority(dir)?;
    let former_scope = authority.scope();
    let issued = due.iter().map(|(names, ..)| authority.issue(names.clone()));
    let issued = issued.collect::<Result<Vec<_>, _>>()?;
    if authority.scope() != former_scope {
        if let Some(path) = authority_path(dir) {
            say!(
                "{} now covers more hosts or a later date. Give it to clients: their earlier copies \
                 work only for the earlier hosts, and until {}.\n",
                path.display(),
                former_scope.1
            );
        }
        write_private(&dir.path().join(CA_CERT), &authority.cert_pem()?)?;
    }
    for ((_, cert, key), (cert_pem, key_pem)) in due.iter().zip(issued) {
        write_private(key, &key_pem)?;
        write_private(cert, &cert_pem)?;
    }
    Ok(())
}

/// Fails if a server's key and certificate are in the usual place, and do not fit together.
pub fn check(dir: &Directory, config: &Config) -> Result<()> {
    let usual = usual_files(config.id);
    let [cert, key] = [&usual.cert, &usual.key].map(|path| dir.path().join(path));
    if config.https == Some(usual) && cert.exists() && key.exists() {
        Https::load(&cert, &key).context("its files for HTTPS")?;
    }
    Ok(())
}

/// Deletes a server's certificate if our CA issued it, so that [`certify`] issues a new one.
pub fn remove_certificate(dir: &Directory, config: &Config) -> Result<()> {
    let usual = usual_files(config.id);
    let cert = dir.path().join(&usual.cert);
    if config.https == Some(usual) && authority_path(dir).is_some() {
        remove(&cert)?;
    }
    Ok(())
}

fn open_authority(dir: &Directory) -> Result<HttpsAuthority> {
    let key = dir.path().join(CA_KEY);
    if let Some(cert) = authority_path(dir) {
        return Ok(HttpsAuthority::from_pem(&read_text(&cert)?, &read_text(&key)?)?);
    }
    let authority = HttpsAuthority::generate()?;
    write_private(&key, &authority.key_pem())?;
    Ok(authority)
}

/// What clients may call a server: its host, its domains, and any bucket in those.
fn names(config: &Config) -> Result<Vec<String>> {
    let (host, _) = config.address()?.rsplit_once(':').context("its address has no port")?;
    let mut names = BTreeSet::from([host.trim_matches(['[', ']']).to_owned()]);
    names.extend(config.domains.iter().cloned());
    // Most clients take a wildcard under a single label, such as `*.localhost`, as malformed.
    let dotted = config.domains.iter().filter(|domain| domain.contains('.'));
    names.extend(dotted.map(|domain| format!("*.{domain}")));
    if names.contains("localhost") {
        names.insert("127.0.0.1".into());
    }
    Ok(names.into_iter().collect())
}
