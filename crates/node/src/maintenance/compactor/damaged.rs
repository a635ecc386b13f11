//! Emptying the packs in which a read has found something that no choice of shares gives.
//!
//! Such a pack cannot be repaired. So each of its values is either moved to a new pack, or else listed
//! as [damaged](shardwright_core::model::damage). The server whose read failed does this, until only
//! listed values are left.

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_api::Result;
use shardwright_core::model::contents::{LiveExtent, PAGE_PACKS};
use shardwright_core::model::ids::PackId;
use shardwright_core::model::record::Record;
use shardwright_env::Moment;

use super::plan::Round;
use super::{Compactor, INTERVAL};

const MAX_WAIT: Duration = Duration::from_secs(64);

/// When each pack is next due, and how long it has waited for that.
pub(super) type Attempts = BTreeMap<PackId, (Moment, Duration)>;

impl Compactor {
    pub(super) async fn empty_undecodable(&mut self) -> Result<bool> {
        let suspected = &self.reader.suspicions.undecodable;
        let failed = BTreeMap::from_iter(suspected.lock().values().map(|&it| (it.pack, it)));
        self.undecodable.retain(|id, _| failed.contains_key(id));
        let (catalog, now) = (self.order.set_view().catalog, self.context.env.now());
        let mut packs = Vec::new();
        for (id, extent) in failed {
            let pack = self.holder.pack(id);
            let is_listed =
                pack.is_some_and(|it| catalog.damage.bytes_in(id) == u64::from(it.live_bytes));
            let (due, wait) = self.undecodable.entry(id).or_insert((now, INTERVAL / 2));
            if is_listed || self.holder.is_dead(id) {
                suspected.lock().retain(|&(pack, _), _| pack != id);
            } else if let Some(pack) = pack.filter(|_| *due <= now && packs.len() < PAGE_PACKS) {
                *wait = MAX_WAIT.min(*wait * 2);
                *due = now + *wait;
                // A server that has returned since may have brought the share that was needed.
                match self.reader.read_in_background(&extent).await {
                    Some(_) => _ = suspected.lock().remove(&extent.address()),
                    None => packs.push((id, pack)),
                }
            }
        }
        if packs.is_empty() {
            return Ok(false);
        }
        let recipients = self.context.peers.set_health().recipients();
        self.empty(Round { packs, is_full: false, is_urgent: true, recipients }).await
    }

    /// Lists an extent that could not be read, unless that was only for want of shares.
    pub(super) fn report_if_damaged(&self, LiveExtent { name, extent, .. }: &LiveExtent) {
        if self.reader.suspicions.undecodable.lock().contains_key(&extent.address()) {
            let pack = extent.pack;
            tracing::error!(event = "value_damaged", %pack, "no choice of shares gives a value: see `shardwright lost`");
            self.order.propose_once(Record::Damaged(name.clone(), *extent));
        }
    }
}
