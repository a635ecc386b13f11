//! Reads a running server's Raft log from its disk, so that a test can check its own preconditions.

use std::fs;
use std::sync::Arc;

use anyhow::Result;
use shardwright_core::model::record::{Batch, Record};
use shardwright_store::{OsDisk, RaftLog, Recovered};

use crate::harness::{Cluster, RAFT_LOG, files};

pub struct Logged {
    /// The last index that the server knew to be committed when it last wrote.
    pub commit: u64,
    /// The batches by Raft index. A batch that was proposed again is here twice.
    pub batches: Vec<(u64, Batch)>,
}

/// Opens a copy, because opening a log may change it. A copy of a log that is being written may be
/// invalid, so the caller should retry after an error.
pub fn recover(cluster: &Cluster, id: usize) -> Result<Recovered> {
    let copy = tempfile::tempdir_in(cluster.site.dir())?;
    fs::create_dir(copy.path().join(RAFT_LOG))?;
    for file in files::under(&cluster.data_dir(id).join(RAFT_LOG)) {
        fs::copy(&file, copy.path().join(file.strip_prefix(cluster.data_dir(id))?))?;
    }
    Ok(RaftLog::open(Arc::new(OsDisk::open(copy.path())?), cluster.owner(id))?.1)
}

/// The batches of what [`recover`] finds.
pub fn read(cluster: &Cluster, id: usize) -> Result<Logged> {
    let recovered = recover(cluster, id)?;
    let batches = recovered.entries.iter().filter_map(|entry| match Record::decode(&entry.data)? {
        Record::Batch(batch) => Some((entry.index, batch)),
        _ => None,
    });
    Ok(Logged { commit: recovered.hard_state.commit, batches: batches.collect() })
}
