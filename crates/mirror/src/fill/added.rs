//! The keys that fills have seen a cluster have. If it lacks one later, it has deleted that, even though a trim
//! has taken the line.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use shardwright_client::ClusterIdentity;

type KeyDigest = [u8; 16];

/// A file of their digests, which only grows.
pub struct Added {
    pub path: PathBuf,
    contents: Mutex<(File, HashSet<KeyDigest>)>,
}

impl Added {
    pub fn open(dir: &Path, cluster: ClusterIdentity) -> Result<Added> {
        let path = dir.join(format!("filled-{cluster}"));
        let open = || {
            let mut file = File::options().read(true).append(true).create(true).open(&path)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            let (digests, _torn) = bytes.as_chunks();
            file.set_len(size_of_val(digests) as u64)?;
            io::Result::Ok((file, digests.iter().copied().collect()))
        };
        let contents = open().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Added { path, contents: Mutex::new(contents) })
    }

    pub fn contains(&self, bucket: &str, key: &str) -> bool {
        self.contents.lock().1.contains(&digest(bucket, key))
    }

    pub fn insert(&self, bucket: &str, key: &str) -> Result<()> {
        let ((file, known), digest) = (&mut *self.contents.lock(), digest(bucket, key));
        let written = if known.insert(digest) { file.write_all(&digest) } else { Ok(()) };
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn digest(bucket: &str, key: &str) -> KeyDigest {
    Md5::digest(format!("{bucket}/{key}")).into()
}
