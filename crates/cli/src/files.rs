//! Small files, read and written whole. Every error names the path.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use shardwright_client::ClusterFile;
use shardwright_net::Credentials;

pub fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Replaces a file atomically and durably. Only its owner may read it.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    let dir = path.parent().expect("a file is in a directory");
    let write = || {
        // A temporary file is created with mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(dir)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Removes a file or a whole directory, if it is there.
pub fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// Copies a file or a whole directory durably, with its owners. It follows links.
pub fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    let failure = || format!("cannot copy {} to {}", from.display(), to.display());
    let original = from.metadata().with_context(failure)?;
    if original.is_dir() {
        fs::create_dir_all(to).with_context(failure)?;
        for entry in fs::read_dir(from).with_context(failure)? {
            let name = entry.with_context(failure)?.file_name();
            if name != "lost+found" {
                copy_tree(&from.join(&name), &to.join(&name))?;
            }
        }
    } else {
        fs::copy(from, to).with_context(failure)?;
    }
    // Only root may give files away, and anyone else's copies are usable as they are.
    _ = std::os::unix::fs::chown(to, Some(original.uid()), Some(original.gid()));
    File::open(to).and_then(|copy| copy.sync_all()).with_context(failure)
}

/// The version of the server's certificate in this file, if it has one.
pub fn cert_version_in(path: &Path) -> Option<u64> {
    let cert_pem = read_text(path).ok()?;
    Credentials { cert_pem, ca_pem: String::new(), key_pem: String::new() }.cert_version()
}

/// Reads a `cluster.json`. Earlier releases wrote no certificate versions into it, so those are then
/// taken from the certificates, if they are beside it.
pub fn load_cluster_file(path: &Path) -> io::Result<ClusterFile> {
    let mut file = ClusterFile::load(path)?;
    for node in file.nodes.iter_mut().filter(|node| node.cert_version.is_none()) {
        node.cert_version =
            cert_version_in(&path.with_file_name(format!("tls/node-{}.pem", node.id)));
    }
    Ok(file)
}
