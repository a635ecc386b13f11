//! The packs that downloads are still reading. Their shares are kept if they die, within bounds.

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_core::model::ids::PackId;
use shardwright_core::policy::room::Room;
use shardwright_env::Moment;

use super::Holder;

/// How long a lease lasts unless it is renewed.
const TERM: Duration = Duration::from_secs(6);
const MAX_LEASES: usize = 1 << 16;
/// The most bytes of dead packs that a set keeps for downloads.
const MAX_DEAD_BYTES: u64 = 16 << 30;

#[derive(Default)]
pub(super) struct Leases {
    by_pack: BTreeMap<PackId, Lease>,
    /// The length of the packs that are being kept.
    dead_bytes: u64,
    /// A server that is short of room keeps nothing.
    has_room: bool,
    /// After a start or a pause, any pack may have a lease that will not be heard of until then.
    unheard_until: Option<Moment>,
}

struct Lease {
    until: Moment,
    pack_len: u32,
    is_keeping: bool,
}

impl Leases {
    /// Whether to keep the share of a dead pack.
    pub(super) fn keeps(&mut self, pack: PackId) -> bool {
        if self.has_room && self.unheard_until.is_some() {
            return true;
        }
        let Some(lease) = self.by_pack.get_mut(&pack).filter(|_| self.has_room) else {
            return false;
        };
        if !lease.is_keeping && self.dead_bytes + u64::from(lease.pack_len) <= MAX_DEAD_BYTES {
            lease.is_keeping = true;
            self.dead_bytes += u64::from(lease.pack_len);
        }
        lease.is_keeping
    }
}

impl Holder {
    /// Grants or renews leases on some packs, which come with their lengths.
    pub(crate) fn lease(&self, packs: &[(PackId, u32)]) {
        let (leases, until) = (&mut self.shares.leases.lock().by_pack, self.env().now() + TERM);
        for &(pack, pack_len) in packs {
            if leases.len() < MAX_LEASES || leases.contains_key(&pack) {
                leases.entry(pack).or_insert(Lease { until, pack_len, is_keeping: false }).until =
                    until;
            }
        }
    }

    /// Keeps every dead pack until the downloads have had time to renew their leases.
    pub(super) fn await_leases(&self) {
        self.shares.leases.lock().unheard_until = Some(self.env().now() + TERM);
    }

    pub(super) fn expire_leases(&self) {
        let (now, has_room) = (self.env().now(), self.headroom().room() == Room::Plenty);
        let mut leases = self.shares.leases.lock();
        leases.by_pack.retain(|_, lease| now < lease.until);
        let kept = leases.by_pack.values().filter(|lease| lease.is_keeping);
        leases.dead_bytes = kept.map(|lease| u64::from(lease.pack_len)).sum();
        leases.has_room = has_room;
        leases.unheard_until.take_if(|until| *until <= now);
    }
}
