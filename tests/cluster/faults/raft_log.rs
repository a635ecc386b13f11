//! Reads a running server's Raft log from its disk, so that a test can check its own preconditions.

use anyhow::Result;
use shardwright_core::model::record::{Batch, Record};

use crate::harness::Cluster;

pub struct Logged {
    /// The last index that the server knew to be committed when it last wrote.
    pub commit: u64,
    /// The batches by Raft index. A batch that was proposed again is here twice.
    pub batches: Vec<(u64, Batch)>,
}

/// The batches of what [`Cluster::raft_log`] finds.
pub fn read(cluster: &Cluster, id: usize) -> Result<Logged> {
    let recovered = cluster.raft_log(id)?;
    let batches = recovered.entries.iter().filter_map(|entry| match Record::decode(&entry.data)? {
        Record::Batch(batch) => Some((entry.index, batch)),
        _ => None,
    });
    Ok(Logged { commit: recovered.hard_state.commit, batches: batches.collect() })
}
