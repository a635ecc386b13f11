//! The *backlog*: committed entries that have left the Raft log for the archive before they were applied.
//!
//! A voter that has been away stores what it has missed far faster than it applies it, and a majority may need
//! its acknowledgement of the newest entry. Memory cannot hold all that lies between, so from level 14 the
//! archive does. Raft takes those entries for applied, and the applier is handed them from the disk.

use raft::eraftpb::EntryType;
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::record::Record;
use shardwright_runtime::context::Context;
use shardwright_runtime::stop::Stop;
use shardwright_store::{Base, Entry, archive};

/// What a starting voter's Raft must know of its backlog.
pub(super) struct Backlog {
    /// Its last entry, or the checkpoint's if it has none.
    pub(super) end: Base,
    /// The history up to there.
    pub(super) lineage: Lineage,
    pub(super) changes_of_membership: Vec<Entry>,
}

impl Backlog {
    /// Reads what lies between a checkpoint and the start of the Raft log. It blocks on the disk.
    pub(super) fn read(context: &Context, meta: &ClusterMeta, base: Base) -> Result<Backlog, Stop> {
        let (mut lineage, mut changes_of_membership) = (meta.lineage.clone(), Vec::new());
        let applied = Base { index: meta.applied, term: meta.term };
        let end =
            archive::replay(&*context.disk, context.identity.owner(), (applied, base), |it| {
                extend(&mut lineage, &it);
                if it.kind == EntryType::EntryConfChangeV2 as u8 {
                    changes_of_membership.push(it);
                }
                Ok::<_, Stop>(())
            })?;
        Ok(Backlog { end, lineage, changes_of_membership })
    }
}

/// Adds the next committed entry to a history.
pub(super) fn extend(lineage: &mut Lineage, entry: &Entry) {
    let is_record = entry.kind == EntryType::EntryNormal as u8;
    lineage.extend(entry.term, Record::leader_nonce(&entry.data).filter(|_| is_record));
}
