//! Appending values at new positions. Each has an idempotency key, by which the cluster tells where it has
//! that very write already, whichever head brought it.

use anyhow::Result;
use shardwright_api::{Position, Snapshot, Version};

use super::Restore;
use super::notes::{Notes, Report};
use super::plan::Renumbering;
use super::values::{Guard, Writes};
use crate::format::{Entry, Slot};
use crate::sorter::Sorter;

impl Restore<'_> {
    /// Appends the `missing` values, and those of the `presumed` whose copies prove to be of others.
    /// Only then does it mend the lost copies, since that tells whose they are.
    pub(super) async fn renumber(
        &self,
        snapshot: &Snapshot,
        Renumbering { missing, mut presumed, lost, .. }: Renumbering,
        report: &mut Report,
    ) -> Result<()> {
        let (mut missing, mut placed) =
            (missing.read().await?, Sorter::<Position, Entry>::default());
        while missing.peek().is_some() {
            let mut taken = Sorter::default();
            let note = async |entry: Entry, outcome: Result<Position, String>| {
                let slot = Slot::of(&entry.version);
                let at = match outcome {
                    Ok(at) => at,
                    Err(why) => return report.miss([(slot, why)]).await,
                };
                taken.push(at, &()).await?;
                if at >= snapshot.trimmed_before {
                    return placed.push(at, &entry).await;
                }
                let mut notes = Notes::default();
                notes.add(&slot, "was restored before, and trimmed in the cluster");
                report.keep(notes).await
            };
            self.writer.append_all(missing, self.options.allows_missing, note).await?;
            let (mut taken, mut ousted) = (taken.read().await?, Sorter::default());
            let mut before = std::mem::take(&mut presumed).read().await?;
            while let Some((at, entry)) = before.next().await? {
                match taken.has(&at).await? {
                    true => ousted.push(entry.version.position, &entry).await?,
                    false => presumed.push(at, &entry).await?,
                }
            }
            missing = ousted.read().await?;
        }
        let (mut placed, mut presumed) = (placed.read().await?, presumed.read().await?);
        let mut mended = Writes::default();
        for own in lost.iter() {
            let version: Version = own?;
            let at = version.position;
            if let Some(entry) = placed.find(&at).await?.or(presumed.find(&at).await?) {
                mended.add((Entry { version, ..entry }, Guard::default())).await?;
            }
        }
        self.writer.write_sorted(mended, report).await
    }
}
