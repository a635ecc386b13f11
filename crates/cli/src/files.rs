//! Small files, read and written whole. Every error names the path.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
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

pub const BIRTH: &str = "# This file was created at";

/// A line that is true of a file, and of no copy of it. It is `None` where files have no such time.
pub fn birth_line(path: &Path) -> Option<String> {
    let born = path.metadata().ok()?.created().ok()?.duration_since(std::time::UNIX_EPOCH).ok()?;
    Some(format!("{BIRTH} {}.", born.as_nanos()))
}

/// Replaces a file's text atomically and durably, and keeps its owner and its mode.
pub fn rewrite(path: &Path, text: &str) -> io::Result<()> {
    let (path, old) = (path.canonicalize()?, path.metadata()?);
    let dir = path.parent().expect("a file is in a directory");
    let mut file = tempfile::NamedTempFile::new_in(dir)?;
    file.write_all(text.as_bytes())?;
    // An owner need not be in its file's group, which matters only if its rights differ from everybody's.
    let group = Some(old.gid()).filter(|_| (old.mode() >> 3) & 7 != old.mode() & 7);
    fchown(&file, Some(old.uid()), Some(old.gid()))
        .or_else(|_| fchown(&file, Some(old.uid()), group))?;
    file.as_file().set_permissions(old.permissions())?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    File::open(dir)?.sync_all()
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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::process::CommandExt;

    use super::*;

    /// Set in the process that rewrites the file, which is this same test.
    const PATH_VARIABLE: &str = "SHARDWRIGHT_REWRITE";
    const NOBODY: u32 = 65534;

    /// `install -o shardwright` leaves a file in root's group. Only root can make such a file.
    #[test]
    fn an_owner_rewrites_a_file_of_another_group() {
        if let Some(path) = std::env::var_os(PATH_VARIABLE) {
            return rewrite(path.as_ref(), "new").unwrap();
        }
        let dir = tempfile::tempdir_in("/tmp").unwrap();
        let path = dir.path().join("node.toml");
        write_private(&path, "old").unwrap();
        let mut owner = std::process::Command::new("/proc/self/exe");
        if rustix::process::geteuid().is_root() {
            for path in [dir.path(), &path] {
                std::os::unix::fs::chown(path, Some(NOBODY), None).unwrap();
            }
            owner.uid(NOBODY).gid(NOBODY);
        }
        owner.arg("an_owner_rewrites_a_file_of_another_group").env(PATH_VARIABLE, &path);
        assert!(owner.status().unwrap().success());
        assert_eq!(read_text(&path).unwrap(), "new");
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
    }
}
