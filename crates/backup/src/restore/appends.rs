//! Appending values at new positions. Each has an idempotency key, by which the cluster tells where it has
//! that very write already, whichever head brought it.

use std::collections::BTreeMap;

use anyhow::Result;
use shardwright_api::Position;

use super::Restore;
use super::notes::Notes;
use super::survey::Cluster;
use super::values::{Damaged, Guard};
use crate::format::{Entry, Slot};

impl Restore<'_> {
    /// Appends the `missing` values, and those of the `presumed` whose copies prove to be of others.
    /// Only then does it mend the lost copies, since that tells whose they are.
    pub(super) async fn renumber(
        &self,
        Cluster { snapshot, values, lost, .. }: &Cluster,
        (missing, mut presumed): (&[Entry], BTreeMap<Position, Entry>),
        kept: &mut Notes,
    ) -> Result<Damaged> {
        let (mut missing, mut damaged, mut mended) = (missing.to_vec(), Damaged::new(), Vec::new());
        let mending = |entry: &Entry, at: Position| {
            let own = values.get(&Slot::Append(at)).filter(|_| lost.contains(&at))?;
            Some((Entry { version: own.clone(), ..entry.clone() }, Guard::default()))
        };
        while !missing.is_empty() {
            let entries = std::mem::take(&mut missing);
            let note = |entry: &Entry, at: Position| {
                missing.extend(presumed.remove(&at));
                if at < snapshot.trimmed_before {
                    kept.add(
                        &Slot::of(&entry.version),
                        "was restored before, and trimmed in the cluster",
                    );
                } else {
                    mended.extend(mending(entry, at));
                }
            };
            damaged
                .extend(self.writer.append_all(&entries, self.options.allows_missing, note).await?);
        }
        mended.extend(presumed.iter().filter_map(|(&at, entry)| mending(entry, at)));
        damaged.extend(self.writer.write_all(mended).await?);
        Ok(damaged)
    }
}
