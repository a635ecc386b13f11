//! What the compactor needs to know of the packs.

use std::time::Duration;

use shardwright_core::ids::PackId;
use shardwright_core::machine::PackChanges;
use shardwright_core::rows::Pack;

use super::Holder;

/// A pack that has lost no value for this long is not about to die by itself.
const CALM: Duration = Duration::from_secs(5);

/// Some of the set's packs, at one Raft index.
#[derive(Default)]
pub(crate) struct Survey {
    pub(crate) applied: u64,
    pub(crate) live_bytes: u64,
    /// Those with dead bytes that have not changed lately.
    pub(crate) calm: Vec<(PackId, Pack)>,
    /// Those with dead bytes that have.
    pub(crate) changing: Vec<(PackId, Pack)>,
}

impl Holder {
    pub(crate) fn survey(&self, includes: impl Fn(&Pack) -> bool) -> Survey {
        let mut shrunk = self.shrunk.lock();
        shrunk.retain(|_, at| self.host().since(*at) < CALM);
        let ledger = self.ledger.lock();
        let mut survey = Survey { applied: ledger.head().applied, ..Survey::default() };
        for (id, pack) in ledger.packs().filter(|(_, pack)| includes(pack)) {
            survey.live_bytes += u64::from(pack.live_bytes);
            match pack.dead_bytes() {
                0 => {}
                _ if shrunk.contains_key(&id) => survey.changing.push((id, pack)),
                _ => survey.calm.push((id, pack)),
            }
        }
        survey
    }

    /// Keeps this server from calling itself settled while there is compacting to do.
    pub(crate) fn set_compaction_due(&self, applied: u64, dead_bytes: u64) {
        *self.compaction_due.lock() = (applied, dead_bytes);
    }

    pub(super) fn note_shrunk(&self, changes: &PackChanges) {
        let (mut shrunk, now) = (self.shrunk.lock(), self.host().now());
        for (&(_, id), pack) in changes {
            match pack {
                Some(pack) if pack.dead_bytes() > 0 => shrunk.insert(id, now),
                _ => shrunk.remove(&id),
            };
        }
    }
}
