//! The packs of which a server holds less than the floor, and the order in which to repair them.
//!
//! After a lost disk that is every pack, so no call here visits them all. They are grouped by the
//! level held and the floor. There are only a few such groups, and each keeps its packs in order,
//! with running totals. Totals, watermarks and the order of repair then take a bounded number of
//! searches in each group.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use shardwright_api::Loss;
use shardwright_erasure::Level;

use crate::dense::DenseMap;
use crate::model::ids::Serial;
use crate::model::set::SetView;
use crate::model::watermarks::{self, Gap, Watermarks};

/// To compute watermarks, the short packs' range of serials is divided into this many equal runs.
const RUNS: u64 = 64;
/// One repair in this many retries a pack that could not be rebuilt before. So failing packs cannot
/// starve new repairs, nor the reverse.
const RETRY_EVERY: usize = 8;

/// What the packs of one group have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct GroupKey {
    pub(crate) held: Option<Level>,
    /// The floor when the pack was last reviewed. It may have fallen since.
    floor: Level,
    /// Whether an attempt to repair the pack has failed.
    pub(crate) has_failed: bool,
    /// Why the pack could not be rebuilt when the set was last asked about it.
    pub(crate) loss: Option<Loss>,
}

/// A pack's rank in the order of repair. The lowest is repaired first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RepairRank {
    /// The floor plus the servers that vouch for it. A pack survives `margin − K` further failures.
    margin: usize,
    pub(crate) group_key: GroupKey,
    pub(crate) serial: Serial,
}

/// The totals of a group of packs that all need the same layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// The level that the server holds of each.
    pub held: Option<Level>,
    /// The level to repair each to.
    pub level: Level,
    /// How many there are. Never 0.
    pub packs: u64,
    /// The sum of their lengths.
    pub pack_bytes: u64,
}

#[derive(Default)]
struct Group {
    serials: DenseMap<Serial, ()>,
    packs: u64,
    pack_bytes: u64,
}

#[derive(Default)]
pub(crate) struct Shortfall {
    /// A group is removed when it becomes empty.
    groups: BTreeMap<GroupKey, Group>,
    /// The last retry that failed. The next retries continue from there.
    cursor: Option<RepairRank>,
    /// Which servers seemed alive when the cursor was last reset.
    serving: Vec<bool>,
}

impl GroupKey {
    /// The level to repair to, if that is more than is held.
    fn wanted(self, absent: Level) -> Option<Level> {
        Some(self.floor.min(absent)).filter(|&level| self.held < Some(level))
    }
}

impl Shortfall {
    /// Notes what is held of a pack of `len` bytes, and its floor.
    pub(crate) fn update(&mut self, serial: Serial, len: u32, held: Option<Level>, floor: Level) {
        let earlier = self.remove(serial, len);
        if held < Some(floor) {
            let fresh = GroupKey { held, floor, has_failed: false, loss: None };
            let unchanged = earlier.filter(|group_key| group_key.held == held);
            self.insert(
                serial,
                len,
                unchanged.map_or(fresh, |group_key| GroupKey { floor, ..group_key }),
            );
        }
    }

    pub(crate) fn remove(&mut self, serial: Serial, len: u32) -> Option<GroupKey> {
        let (group_key, group) = self.groups.iter_mut().find_map(|(&group_key, group)| {
            group.serials.remove(serial).map(|()| (group_key, group))
        })?;
        group.packs -= 1;
        group.pack_bytes -= u64::from(len);
        if group.packs == 0 {
            self.groups.remove(&group_key);
        }
        Some(group_key)
    }

    /// Notes that a pack could not be rebuilt when its turn came.
    pub(crate) fn postpone(&mut self, rank: RepairRank, len: u32, loss: Option<Loss>) {
        if let Some(group_key) = self.remove(rank.serial, len) {
            self.insert(rank.serial, len, GroupKey { has_failed: true, loss, ..group_key });
        }
        if rank.group_key.has_failed {
            self.cursor = Some(rank);
        }
    }

    pub(crate) fn contains(&self, serial: Serial) -> bool {
        self.groups.values().any(|group| group.serials.get(serial).is_some())
    }

    /// The rank of a pack that is repaired out of turn.
    pub(crate) fn rank_of(&self, serial: Serial) -> Option<RepairRank> {
        let (&group_key, _) = self.groups.iter().find(|it| it.1.serials.get(serial).is_some())?;
        Some(RepairRank { margin: 0, group_key, serial })
    }

    pub(crate) fn count(&self, loss: Loss) -> u64 {
        let groups = self.groups.iter().filter(|(group_key, _)| group_key.loss == Some(loss));
        groups.map(|(_, group)| group.packs).sum()
    }

    /// The first `limit` packs from a serial on that were last found to be gone.
    pub(crate) fn gone_from(&self, first: Serial, limit: usize) -> Vec<Serial> {
        let groups = self.groups.iter().filter(|(group_key, _)| group_key.loss == Some(Loss::Gone));
        let gone = groups.flat_map(|(_, group)| group.serials.range(first..).take(limit));
        let mut serials: Vec<_> = gone.map(|(serial, ())| serial).collect();
        serials.sort_unstable();
        serials.truncate(limit);
        serials
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// The packs up to a serial, with what is held of each, in no particular order.
    pub(crate) fn through(&self, last: Serial) -> impl Iterator<Item = (Serial, Option<Level>)> {
        self.groups.iter().flat_map(move |(group_key, group)| {
            group.serials.range(..=last).map(|(serial, ())| (serial, group_key.held))
        })
    }

    /// The newest pack up to a serial, with what is held of it.
    pub(crate) fn last_up_to(&self, last: Serial) -> Option<(Serial, Option<Level>)> {
        let of =
            |(key, group): (&GroupKey, &Group)| Some((group.serials.last_up_to(last)?.0, key.held));
        self.groups.iter().filter_map(of).max()
    }

    pub(crate) fn backlog(&self, absent: Level) -> impl Iterator<Item = Backlog> {
        self.groups.iter().filter_map(move |(group_key, &Group { packs, pack_bytes, .. })| {
            Some(Backlog {
                held: group_key.held,
                level: group_key.wanted(absent)?,
                packs,
                pack_bytes,
            })
        })
    }

    /// The oldest and the newest pack of the backlog, but for those that were found to be lost.
    pub(crate) fn ends(&self, absent: Level) -> Option<(Serial, Serial)> {
        let groups = self.groups.iter();
        let wanted = groups.filter(|(key, _)| key.wanted(absent).is_some() && key.loss.is_none());
        let ends = wanted.filter_map(|(_, Group { serials, .. })| {
            Some((serials.range(..).next()?.0, serials.last_up_to(Serial(u64::MAX))?.0))
        });
        ends.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    /// The oldest pack that is held at `level` already, and is short only until its floor falls.
    pub(crate) fn oldest_waiting(&self, level: Level) -> Option<Serial> {
        let waiting = self.groups.iter().filter(|(group_key, _)| group_key.wanted(level).is_none());
        waiting.filter_map(|(_, group)| Some(group.serials.range(..).next()?.0)).min()
    }

    /// What the server can vouch for, of the packs up to `through`.
    pub(crate) fn watermarks(&self, through: Serial) -> Watermarks {
        let Some(whole) = self.gap_within(Serial::FIRST..=through) else {
            return Watermarks::around(through, &[]);
        };
        let (Serial(first), Serial(last)) = whole.serials.into_inner();
        let equal = (first - 1..last).step_by((last - first + 1).div_ceil(RUNS) as usize);
        // The newest packs are always waiting for a few shares. Runs that double in length,
        // backwards from the newest, keep those apart from an old backlog.
        let doubling = (0..u64::BITS).map_while(|power| last.checked_sub(1 << power));
        // A run also ends where repair has got to, or the packs just before would count as unrepaired.
        let least_held = self.groups.iter().filter(|(group_key, _)| group_key.held == whole.level);
        let firsts = least_held.filter_map(|(_, group)| group.serials.range(..).next());
        let reached = firsts.map(|(serial, ())| serial.0 - 1).min();
        let runs = watermarks::runs(equal.chain(doubling).chain(reached).chain([last]).map(Serial));
        let gaps: Vec<Gap> = runs.filter_map(|run| self.gap_within(run)).collect();
        Watermarks::around(through, &gaps)
    }

    /// Up to `limit` of the packs up to `through`, in the order in which to repair them.
    pub(crate) fn most_urgent(
        &mut self,
        set_view: &SetView,
        absent: Level,
        serving: &[bool],
        through: Serial,
        limit: usize,
    ) -> Vec<RepairRank> {
        if self.serving != serving {
            // What could not be rebuilt may have a chance now, so begin with the least protected.
            self.serving = serving.to_vec();
            self.cursor = None;
        }
        let ranked = self.rank_runs(set_view, absent, through);
        let mut fresh = self.walk(&ranked, false, None);
        let before_cursor = |rank: &RepairRank| Some(*rank) <= self.cursor;
        let wrapped = self.walk(&ranked, true, None).take_while(before_cursor);
        let mut retries = self.walk(&ranked, true, self.cursor).chain(wrapped);
        let ranks = (1..=limit).map_while(|nth| match nth % RETRY_EVERY {
            0 => retries.next().or_else(|| fresh.next()),
            _ => fresh.next().or_else(|| retries.next()),
        });
        ranks.collect()
    }

    /// Splits the groups into runs of equally safe packs, least safe first. Each run is given by
    /// the rank of its first pack and the serial of its last.
    fn rank_runs(
        &self,
        set_view: &SetView,
        absent: Level,
        through: Serial,
    ) -> Vec<(RepairRank, Serial)> {
        let group_keys: Vec<GroupKey> = self
            .groups
            .keys()
            .copied()
            .filter(|group_key| group_key.wanted(absent).is_some())
            .collect();
        if group_keys.is_empty() {
            return Vec::new();
        }
        let members = set_view.set.members.iter().zip(&self.serving);
        let watermarks: Vec<&Watermarks> =
            members.filter_map(|(member, &is_up)| is_up.then_some(&member.watermarks)).collect();
        let edges = watermarks
            .iter()
            .flat_map(|watermarks| watermarks.edges())
            .filter(|&edge| edge < through);
        let mut ranked = Vec::new();
        for run in watermarks::runs(edges.chain([through])) {
            let (serial, last) = run.into_inner();
            let vouched: Vec<_> = watermarks
                .iter()
                .map(|watermarks| watermarks.at(set_view.span.shape, last))
                .collect();
            ranked.extend(group_keys.iter().map(|&group_key| {
                let holders =
                    vouched.iter().filter(|&&level| level >= Some(group_key.floor)).count();
                (
                    RepairRank {
                        margin: holders + usize::from(group_key.floor),
                        group_key,
                        serial,
                    },
                    last,
                )
            }));
        }
        ranked.sort_unstable();
        ranked
    }

    /// The ranks that follow `after`, among the packs whose repair has failed or among the others.
    fn walk(
        &self,
        ranked: &[(RepairRank, Serial)],
        has_failed: bool,
        after: Option<RepairRank>,
    ) -> impl Iterator<Item = RepairRank> {
        let is_ahead = move |&&(first, last): &&(RepairRank, Serial)| {
            first.group_key.has_failed == has_failed
                && Some(RepairRank { serial: last, ..first }) > after
        };
        ranked.iter().filter(is_ahead).flat_map(move |&(first, last)| {
            let from =
                after.filter(|&after| after >= first).map_or(first.serial, |at| at.serial + 1);
            let serials = self.groups[&first.group_key].serials.range(from..=last);
            serials.map(move |(serial, ())| RepairRank { serial, ..first })
        })
    }

    /// The smallest gap that includes every short pack of a run.
    fn gap_within(&self, run: RangeInclusive<Serial>) -> Option<Gap> {
        let ends = self.groups.iter().filter_map(|(group_key, group)| {
            let (first, ()) = group.serials.range(run.clone()).next()?;
            let (last, ()) = group.serials.last_up_to(*run.end())?;
            Some((first, last, group_key.held))
        });
        let (first, last, level) =
            ends.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1), a.2.min(b.2)))?;
        Some(Gap { serials: first..=last, level })
    }

    fn insert(&mut self, serial: Serial, len: u32, group_key: GroupKey) {
        let group = self.groups.entry(group_key).or_default();
        assert!(group.serials.insert(serial, ()).is_none(), "a pack is counted once");
        group.packs += 1;
        group.pack_bytes += u64::from(len);
    }
}
