//! Giving the cluster's lost values their bytes again, in place.
//!
//! A copy on top would leave the lost one, which a lock may keep for years, and would undo newer tags. The
//! cluster takes only a value's own bytes, so this is right whatever the histories are, and it comes before the plan.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{Key, Position, Version};

use super::alike::Alike;
use super::source::Source;
use super::values::Writer;
use crate::format::{Entry, Slot};
use crate::store::sound;

/// A server writes one at a time, and meanwhile receives the next.
const IN_FLIGHT: usize = 2;

impl Writer {
    /// Mends the `lost` versions whose bytes the head has, and takes them out of that set. Returns how many.
    pub async fn mend_all(
        &self,
        alike: impl Iterator<Item = (&Version, Arc<Alike<'_>>)>,
        lost: &mut BTreeSet<Position>,
    ) -> Result<usize> {
        let mut wanted = Vec::new();
        for (own, alike) in alike.filter(|(own, _)| lost.contains(&own.position)) {
            // The plan puts an unchanged object again, which needs no hash of its lost bytes.
            let is_put = own.kept.is_none() && own.fingerprint == alike.oldest.version.fingerprint;
            let mut entries = alike.contents.values().copied();
            let entry = entries.find(|it| it.version.parts == own.parts && !is_put);
            wanted.extend(own.key.as_ref().zip(entry).map(|(key, entry)| (key, own, entry)));
        }
        let mend = async |(key, own, entry): (&Key, &Version, &Entry)| {
            // The plan meets a damaged copy again, and reports it.
            let mended = sound(self.mend(key, own.position, entry).await);
            let mended = mended.with_context(|| format!("cannot mend {}", Slot::of(own)))?;
            self.progress.advance(1, own.size);
            anyhow::Ok(Vec::from_iter(mended.unwrap_or(false).then_some(own.position)))
        };
        let mended =
            stream::iter(wanted).map(mend).buffer_unordered(IN_FLIGHT).try_concat().await?;
        Ok(mended.iter().filter(|position| lost.remove(position)).count())
    }

    /// Returns whether the cluster has taken the bytes.
    async fn mend(&self, key: &Key, position: Position, entry: &Entry) -> Result<bool> {
        let Version { size, parts, .. } = &entry.version;
        let mut source = Source::new(&self.store, entry.pieces.clone());
        let lens = if parts.is_empty() { std::slice::from_ref(size) } else { parts };
        for (&len, part) in lens.iter().zip(1..) {
            match self.client.mend(key, position.0, part, source.take(len).await?).await {
                // It has been removed, or has other bytes, or the server is of an earlier release.
                Err(error) if matches!(error.status(), Some(404 | 410 | 412 | 501)) => {
                    return Ok(false);
                }
                mended => mended?,
            }
        }
        Ok(true)
    }
}
