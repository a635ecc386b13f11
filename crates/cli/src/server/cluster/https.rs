//! Issuing the certificates that servers show to clients.
//!
//! They come from a different CA than the certificates between servers. So nothing that clients are
//! given affects who may join the cluster.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result};
use shardwright_core::model::ids::ServerId;
use shardwright_net::HttpsAuthority;

use super::directory::Directory;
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
    let mut authority = None;
    for config in configs {
        let usual = usual_files(config.id);
        let [cert, key] = [&usual.cert, &usual.key].map(|path| dir.path().join(path));
        if config.https != Some(usual) || cert.exists() {
            continue;
        }
        let authority = match &mut authority {
            Some(authority) => authority,
            none => none.insert(open_authority(dir)?),
        };
        let (cert_pem, key_pem) = authority.issue(names(config)?)?;
        write_private(&key, &key_pem)?;
        write_private(&cert, &cert_pem)?;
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
    if authority_path(dir).is_some() {
        return Ok(HttpsAuthority::from_key_pem(&read_text(&key)?)?);
    }
    let (authority, cert_pem) = HttpsAuthority::generate()?;
    write_private(&key, &authority.key_pem())?;
    write_private(&dir.path().join(CA_CERT), &cert_pem)?;
    Ok(authority)
}

/// What clients may call a server: its host, its domains, and any bucket in those.
fn names(config: &Config) -> Result<Vec<String>> {
    let (host, _) = config.address()?.rsplit_once(':').context("its address has no port")?;
    let mut names = BTreeSet::from([host.trim_matches(['[', ']']).to_owned()]);
    names.extend(config.domains.iter().flat_map(|domain| [domain.clone(), format!("*.{domain}")]));
    if names.contains("localhost") {
        names.insert("127.0.0.1".into());
    }
    Ok(names.into_iter().collect())
}
