//! The repairs that are under way for this server, and so which helper gets the next, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use shardwright_core::model::ids::{PackId, ServerId};
use shardwright_env::Moment;

/// A helper has memory for this many.
const VOLUMES_PER_HELPER: usize = 2;
/// A repair that a helper has refused counts as its work for this long. Otherwise one that refuses
/// everything would always seem the idlest.
const SETBACK: Duration = Duration::from_millis(500);
/// Servers that begin together each take only their part of the window, until they have had this long to
/// be invited to each other's packs.
const OPENING: Duration = Duration::from_millis(50);
/// Much more is lost if a volume is decoded twice.
const VOLUME_OPENING: Duration = Duration::from_secs(1);
/// The most by which volumes that are under way put off the next.
const MAX_SPACING: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Flight {
    /// What it counts in the window.
    pub(super) weight: u64,
    /// What it will add to the disk.
    pub(super) bytes: u64,
    /// For a volume: how long the next should wait, so that helpers read no faster than is of use.
    pub(super) spacing: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Flights {
    by_pack: BTreeMap<PackId, (ServerId, Flight)>,
    setbacks: Vec<(ServerId, Moment)>,
    /// When there were last none.
    opened_at: Moment,
    next_volume_at: Moment,
}

impl Flights {
    pub(super) fn is_empty(&self) -> bool {
        self.by_pack.is_empty()
    }

    pub(super) fn has(&self, pack: PackId) -> bool {
        self.by_pack.contains_key(&pack)
    }

    pub(super) fn weight(&self) -> u64 {
        self.by_pack.values().map(|it| it.1.weight).sum()
    }

    pub(super) fn coming_bytes(&self) -> u64 {
        self.by_pack.values().map(|it| it.1.bytes).sum()
    }

    /// When a flight may begin, unless another ends first. `fellows` other servers are repairing too.
    pub(super) fn due(&self, flight: &Flight, window: u64, fellows: usize) -> Moment {
        let spaced = flight.spacing.map_or(Moment::ZERO, |_| self.next_volume_at);
        match self.weight() {
            weight if weight >= window => Moment::MAX,
            weight if weight * (fellows as u64 + 1) >= window => {
                spaced.max(self.opened_at + flight.spacing.map_or(OPENING, |_| VOLUME_OPENING))
            }
            _ => spaced,
        }
    }

    /// The first of the helpers that have the least work from this server, if any has room.
    pub(super) fn idlest(
        &mut self,
        helpers: &[ServerId],
        flight: &Flight,
        now: Moment,
    ) -> Option<ServerId> {
        self.setbacks.retain(|&(_, at)| now < at + SETBACK);
        let mut loads = BTreeMap::<_, (usize, usize)>::new();
        let flying = self.by_pack.values().map(|(helper, it)| (*helper, it.spacing.is_some()));
        for (helper, is_volume) in flying.chain(self.setbacks.iter().map(|it| (it.0, false))) {
            let (all, volumes) = loads.entry(helper).or_default();
            (*all, *volumes) = (*all + 1, *volumes + usize::from(is_volume));
        }
        let load = |helper: &ServerId| loads.get(helper).copied().unwrap_or_default();
        let has_room =
            |helper: &ServerId| flight.spacing.is_none() || load(helper).1 < VOLUMES_PER_HELPER;
        helpers.iter().copied().filter(has_room).min_by_key(load)
    }

    /// Returns `false` if the pack is on its way already.
    pub(super) fn begin(
        &mut self,
        pack: PackId,
        helper: ServerId,
        flight: Flight,
        now: Moment,
    ) -> bool {
        if self.has(pack) {
            return false;
        } else if self.is_empty() {
            self.opened_at = now;
        }
        if let Some(spacing) = flight.spacing {
            self.next_volume_at = (self.next_volume_at.max(now) + spacing).min(now + MAX_SPACING);
        }
        self.by_pack.insert(pack, (helper, flight));
        true
    }

    /// Moves a pack from a helper that is busy to the idlest, and returns that.
    pub(super) fn divert(&mut self, pack: PackId, helpers: &[ServerId], now: Moment) -> ServerId {
        let (busy, flight) = self.by_pack.remove(&pack).expect("only its own task ends a flight");
        self.setbacks.push((busy, now));
        let helper = self.idlest(helpers, &flight, now).unwrap_or(busy);
        self.by_pack.insert(pack, (helper, flight));
        helper
    }

    pub(super) fn end(&mut self, pack: PackId, has_failed: bool, now: Moment) {
        let ended = self.by_pack.remove(&pack).filter(|_| has_failed);
        self.setbacks.extend(ended.map(|(helper, _)| (helper, now)));
    }
}
