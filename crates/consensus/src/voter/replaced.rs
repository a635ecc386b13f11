//! The entries that Raft has removed from the log, until it is known whether they matter.
//!
//! If a restart has overruled this voter, they may be all that is left of acknowledged writes. So the
//! writer puts them in a note before it lets the log on disk lose them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use itertools::Itertools;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::record::Record;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::notes;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::watch::Watch;

/// The note that holds them.
pub const NOTE: &str = "raft-replaced";

/// The batches that Raft has removed, and that were not known to be committed.
pub struct Replaced {
    entries: Watch<Vec<Bytes>>,
    /// Some have been added since the writer last looked.
    has_grown: AtomicBool,
    /// Held while the note is written.
    turn: tokio::sync::Mutex<()>,
}

impl Replaced {
    /// It blocks on the disk.
    pub(super) fn load(context: &Context) -> Arc<Replaced> {
        let entries = Watch::new(notes::recall(context, NOTE).ok().flatten().unwrap_or_default());
        Arc::new(Replaced { entries, has_grown: false.into(), turn: Default::default() })
    }

    /// Must be called before the write that removes these entries is queued.
    pub(super) fn add<'a>(&self, removed: impl Iterator<Item = &'a Bytes>) {
        let is_batch = |data: &&Bytes| matches!(Record::decode(data), Some(Record::Batch(_)));
        let batches: Vec<_> = removed.filter(is_batch).cloned().collect();
        if !batches.is_empty() {
            self.entries.update(|all| *all = all.drain(..).chain(batches).unique().collect());
            self.has_grown.store(true, Ordering::Release);
        }
    }

    /// Returns once all that has been added is durable, unless the disk has no room for it.
    pub(super) async fn make_durable(&self, context: &Arc<Context>) -> Result<(), Stop> {
        let is_due = self.has_grown.swap(false, Ordering::Acquire);
        if is_due && !Flaw::TruncateUnsaved.is_planted() {
            self.save(context).await?;
        }
        Ok(())
    }

    /// Waits until there are more than `count`, and returns them all, oldest first.
    pub async fn more_than(&self, count: usize) -> Vec<Bytes> {
        self.entries.wait(|all| (all.len() > count).then(|| all.clone())).await
    }

    /// Drops the oldest, which have been dealt with.
    pub async fn forget(&self, context: &Arc<Context>, count: usize) -> Result<(), Stop> {
        self.entries.update(|all| drop(all.drain(..count)));
        self.save(context).await
    }

    async fn save(&self, context: &Arc<Context>) -> Result<(), Stop> {
        let _turn = self.turn.lock().await;
        let entries = self.entries.get();
        if entries.is_empty() {
            _ = on_disk(context, |context| context.disk.remove(NOTE)).await;
            return Ok(());
        }
        notes::save_note(context, NOTE, entries).await.map(drop)
    }
}
