//! A server's Raft log, read from its disk. A voter may apply a write before its own log has it.

use std::fs;
use std::sync::Arc;

use anyhow::{Result, ensure};
use md5::{Digest, Md5};
use shardwright_store::{OsDisk, RaftLog, Recovered};

use super::Cluster;
use crate::harness::{RAFT_LOG, eventually, files};

impl Cluster {
    /// Opens a copy, because opening a log may change it. A copy of a log that is being written may
    /// be invalid, so the caller should retry after an error.
    pub fn raft_log(&self, id: usize) -> Result<Recovered> {
        let copy = tempfile::tempdir_in(self.site.dir())?;
        fs::create_dir(copy.path().join(RAFT_LOG))?;
        for file in files::under(&self.data_dir(id).join(RAFT_LOG)) {
            fs::copy(&file, copy.path().join(file.strip_prefix(self.data_dir(id))?))?;
        }
        Ok(RaftLog::open(Arc::new(OsDisk::open(copy.path())?), self.owner(id))?.1)
    }

    /// Whether a voter's own log has a write of this value.
    pub fn has_logged(&self, id: usize, value: &[u8]) -> Result<bool> {
        let (md5, entries) = (Md5::digest(value), self.raft_log(id)?.entries);
        Ok(entries.iter().any(|entry| entry.data.windows(md5.len()).any(|it| it == &md5[..])))
    }

    /// Waits until it has.
    pub async fn logged(&self, id: usize, value: &[u8]) {
        eventually(&format!("server {id} to log a write"), async || {
            ensure!(self.has_logged(id, value)?, "its log lacks it");
            Ok(())
        })
        .await;
    }
}
