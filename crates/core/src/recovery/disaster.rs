//! Disaster recovery: `cluster recover` restarts the voters' set after more than F of its disks are
//! lost.
//!
//! Every voter has the whole index, so one surviving disk is enough to go on from. Each stopped
//! voter describes its disk in a [`DiskReport`], [`Plan::choose`] picks the most complete history,
//! and the plan is applied to every voter's disk. The *source* keeps its history, and the others
//! get an empty Raft log. All N are voters from the start, so nothing is acknowledged until F+1 of
//! them have copied the index, and a voter with an empty log cannot stand for election.
//!
//! The lost voters may have got further than the source, and nobody knows how far. These rules keep
//! what they did from being confused with what follows:
//!
//! - The cluster enters a new [`Generation`]. A server ignores messages from other generations,
//!   and a disk of an earlier one can only rejoin.
//! - Raft indexes, positions and upload ids skip far ahead, so that none is given out twice.
//!   Sessions are named by Raft indexes and packs by sessions, so that holds for them too.
//! - They skip from the source's commit index. Its later writes are [replayed](crate::model::replays).
//! - All access but the operator's is [suspended](shardwright_api::Suspended).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shardwright_api::{Credential, Keyring, Position, Right};

use super::parting::Samples;
use crate::model::ids::{Generation, Incarnation, Owner, ServerId, SetId};
use crate::model::lineage::{Lineage, Relation};
use crate::model::membership::{Membership, raft_id};
use crate::model::meta::ClusterMeta;
use crate::model::migration::Old;
use crate::model::numbering::Numbering;
use crate::model::set::Size;
use crate::model::stored::Format;

/// Each recovery skips more than this many values of each counter. At 50,000 writes a second, the
/// lost voters would have had to be seven months ahead of the source to use them up.
const SKIP: u64 = 1_000_000_000_000;

/// The last generation. Its positions are still below 2^53, so every JSON parser reads them
/// exactly.
pub const LAST_GENERATION: Generation = Generation(2000);

/// The value at which a counter continues after `generations` recoveries. `generations` is more
/// than one if the source has missed a recovery, whose numbers must then be skipped as well.
pub(crate) fn skip_ahead(counter: u64, generations: u32) -> u64 {
    (counter / SKIP + 2 * u64::from(generations)) * SKIP
}

/// Whether the Raft entry with this index was written before `generation` began. Index 0 stands for
/// an empty history, which belongs to every generation.
pub fn predates(index: u64, generation: Generation) -> bool {
    (1..skip_ahead(0, generation.0)).contains(&index)
}

/// What one stopped voter has on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The cluster's id.
    pub cluster: u64,
    /// The voter.
    pub server: ServerId,
    /// The latest generation that it has heard of.
    pub generation: Generation,
    /// The incarnation that the disk would vote as in that generation, or why it could not vote.
    pub vote: Result<Incarnation, String>,
    /// Whether it has halted because another voter had committed a different history.
    pub has_diverged: bool,
    /// Its index and Raft log, unless the index is empty or unusable.
    pub history: Option<History>,
    /// Whether `shares/` holds any segments.
    pub has_shares: bool,
    /// The set that it knows to have taken over the voters' role, if any has.
    #[serde(default)]
    pub successor: Option<SetId>,
}

impl DiskReport {
    /// The report of a voter whose data directory does not exist.
    pub fn of_empty_disk(Owner { cluster, server }: Owner) -> DiskReport {
        DiskReport {
            cluster,
            server,
            generation: Generation(0),
            vote: Err("it has no data directory".into()),
            has_diverged: false,
            history: None,
            has_shares: false,
            successor: None,
        }
    }
}

/// The end of a voter's history, once all of its Raft log is applied.
///
/// That includes entries which it does not know to be committed, since any of them may have been
/// acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The generation that wrote it.
    pub generation: Generation,
    /// The term of its last Raft entry.
    pub term: u64,
    /// That entry's index.
    pub index: u64,
    /// The position of its last write.
    pub position: Position,
    /// The last position that it knows to be committed.
    pub committed: Position,
    /// When the last write in its Raft log was made, in milliseconds since 1970.
    pub written_ms: Option<u64>,
    /// Raft's configuration at the index's last checkpoint.
    pub membership: Membership,
    /// The highest incarnation of any voter.
    pub last_incarnation: Incarnation,
    /// How much each set holds.
    pub sizes: Vec<(SetId, Size)>,
    /// Who could administer the cluster.
    pub admins: Admins,
    /// The part of it that is known to be committed.
    #[serde(default)]
    pub lineage: Lineage,
    /// Some of its lines.
    #[serde(default)]
    pub samples: Samples,
}

impl History {
    /// Describes the history that has led to a state.
    pub fn of(meta: &ClusterMeta, committed: Position, written_ms: Option<u64>) -> History {
        let sets = meta.sets.iter().filter(|&(&id, _)| meta.catalog.voting.needs(id));
        let incarnations =
            sets.flat_map(|(_, set)| set.members.iter()).map(|member| member.incarnation);
        History {
            generation: meta.generation(),
            term: meta.term,
            index: meta.applied,
            position: meta.position,
            committed,
            admins: Admins::of(&meta.catalog.keyring, meta.format),
            written_ms,
            lineage: meta.lineage.clone(),
            samples: Samples::default(),
            membership: (*meta.membership).clone(),
            last_incarnation: incarnations.max().unwrap_or_default(),
            sizes: meta.sizes().into_iter().collect(),
        }
    }

    /// Whether the two are sides of a fork, of which this one has not been chosen already.
    fn is_rival_of(&self, other: &History) -> bool {
        let is_committed = |at| at <= self.committed.min(other.committed);
        other.generation == self.generation
            && (matches!(self.lineage.compare(&other.lineage), Relation::Diverged(_))
                || self.samples.first_difference(&other.samples).is_some_and(is_committed))
            && self.lineage.kept_over(&other.lineage).is_none()
    }

    /// The first position that the other side of a fork may have given out too.
    fn disputed_from(&self, reports: &[DiskReport]) -> Option<Position> {
        let others = reports.iter().filter_map(|it| it.history.as_ref());
        let rivals = others.filter(|other| self.is_rival_of(other));
        let shared = rivals.map(|rival| self.samples.shared_through(&rival.samples)).min();
        let has_halted =
            reports.iter().any(|it| it.has_diverged && it.generation == self.generation);
        shared.map(|it| it + 1).or(has_halted.then_some(Position::FIRST))
    }

    /// As in an election, the log with the later term is the more complete, and then the longer
    /// one.
    fn rank(&self) -> (Generation, u64, u64) {
        (self.generation, self.term, self.index)
    }
}

/// What a report says of the keys that could administer the cluster. It has no secret.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admins {
    /// The id of each admin key in the keyring, and a short hash of its secret.
    issued: BTreeMap<String, u32>,
    /// The ids of revoked founding keys, and of suspended keys.
    barred: BTreeSet<String>,
    /// Whether the history ends under a release that recorded revocations nowhere else.
    is_old: bool,
}

impl Admins {
    fn of(keyring: &Keyring, format: Format) -> Admins {
        let admins =
            keyring.credentials.values().filter(|it| it.grant.allows_everywhere(Right::Admin));
        Admins {
            issued: admins.map(|key| (key.id.clone(), fingerprint(&key.secret.0))).collect(),
            barred: keyring.retired.union(&keyring.suspended.keys).cloned().collect(),
            is_old: Old::AdminsAreUncertain.holds_in(format),
        }
    }

    /// Whether this key is one of them.
    pub fn includes(&self, id: &str, secret: &str, is_founding_key: bool) -> bool {
        let is_issued = self.issued.get(id) == Some(&fingerprint(secret));
        (is_founding_key || is_issued) && !self.barred.contains(id) && !self.is_old
    }
}

fn fingerprint(secret: &str) -> u32 {
    let hash = blake3::derive_key("shardwright recovery report", secret.as_bytes());
    u32::from_be_bytes(*hash.first_chunk().expect("it has 32 bytes"))
}

/// Who has access when a recovery is over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The ids of the founding keys in the configuration files, which the keyring does not know.
    pub founders: BTreeSet<String>,
    /// The one key that is not suspended.
    pub admin: Admin,
}

/// The key with which the operator goes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admin {
    /// The key with this id, which the operator vouches for.
    Kept(String),
    /// One that the recovery issues.
    New(Arc<Credential>),
}

impl Admin {
    /// Its id.
    pub fn id(&self) -> &str {
        match self {
            Admin::Kept(id) => id,
            Admin::New(key) => &key.id,
        }
    }
}

impl Access {
    /// That of an operator who goes on with the founding key.
    pub fn of_founder(id: &str) -> Access {
        Access { founders: [id.into()].into(), admin: Admin::Kept(id.into()) }
    }
}

/// The result of planning a recovery, which is applied to every voter's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The cluster's id.
    pub cluster: u64,
    /// The generation to begin.
    pub generation: Generation,
    /// The incarnation of every voter in the new generation. It is never the first, because an
    /// empty index lists the first incarnations as voters, and empty disks could then elect one of
    /// themselves.
    pub incarnation: Incarnation,
    /// The voter whose history is kept.
    pub source: ServerId,
    /// The Raft index at which that history ended when it was reported.
    pub source_index: u64,
    /// Who has access afterwards.
    pub access: Access,
    /// The sets in the cluster's directory, each as the last of a numbering. The lost history may have
    /// added some, and moved values there.
    #[serde(default)]
    pub sets: Vec<Numbering>,
    /// The sets that have been removed, by that directory. The source may not know.
    #[serde(default)]
    pub removed_sets: Vec<SetId>,
    /// If the history has diverged, the first position that both sides may have given out.
    #[serde(default)]
    pub disputed_from: Option<Position>,
}

/// Why there is no plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoPlan {
    /// This many disks can vote, and they are a majority. Starting their servers loses nothing.
    HasMajority(usize),
    /// No disk has a history, or the one that was asked for has none.
    NoHistory,
    /// The disks hold two histories, and only an operator can say which to keep.
    Diverged,
    /// The cluster is in [`LAST_GENERATION`].
    NoGenerationLeft,
}

impl Plan {
    /// Plans to continue from the history of the voter `wanted`, or by default from the most
    /// complete one. `known` is the latest generation that the configuration files name.
    pub fn choose(
        reports: &[DiskReport],
        known: Generation,
        wanted: Option<ServerId>,
        access: impl FnOnce(&Admins) -> Access,
    ) -> Result<Plan, NoPlan> {
        let histories = || reports.iter().filter_map(|it| Some((it, it.history.as_ref()?)));
        let candidates = histories().filter(|(it, _)| wanted.is_none_or(|id| id == it.server));
        let best = candidates.max_by_key(|(it, history)| {
            (history.rank(), it.vote.is_ok(), std::cmp::Reverse(it.server))
        });
        let (source, history) = best.ok_or(NoPlan::NoHistory)?;
        let latest = reports.iter().map(|report| report.generation).fold(known, Generation::max);

        let current = reports.iter().filter(|report| report.generation == latest);
        let votes = current.clone().filter_map(|it| Some((it.server, *it.vote.as_ref().ok()?)));
        if wanted.is_none() {
            // The two sides of a fork may never have met.
            let is_rival = |(_, other)| history.is_rival_of(other);
            if current.clone().any(|report| report.has_diverged) || histories().any(is_rival) {
                return Err(NoPlan::Diverged);
            }
            let ids: Vec<_> = votes.clone().map(|(server, life)| raft_id(server, life)).collect();
            let electable =
                histories().filter(|(it, history)| it.vote.is_ok() && history.generation == latest);
            let leader = electable.map(|(_, history)| history).max_by_key(|history| history.rank());
            if leader.is_some_and(|it| it.membership.is_majority(|id| ids.contains(&id))) {
                return Err(NoPlan::HasMajority(ids.len()));
            }
        }
        if latest >= LAST_GENERATION {
            return Err(NoPlan::NoGenerationLeft);
        }
        let incarnations = histories().map(|(_, history)| history.last_incarnation);
        let last_incarnation =
            incarnations.chain(votes.map(|(_, life)| life)).fold(Incarnation::FIRST, Ord::max);
        Ok(Plan {
            cluster: source.cluster,
            generation: Generation(latest.0 + 1),
            incarnation: Incarnation(last_incarnation.0 + 1),
            source: source.server,
            source_index: history.index,
            access: access(&history.admins),
            sets: Vec::new(),
            removed_sets: Vec::new(),
            disputed_from: history.disputed_from(reports),
        })
    }
}

#[cfg(test)]
mod tests {
    use shardwright_erasure::Shape;

    use super::*;

    /// A sound disk of a set of five, whose log ends with this term and index.
    fn disk(server: u16, term: u64, index: u64) -> DiskReport {
        let meta =
            ClusterMeta { term, applied: index, ..ClusterMeta::genesis(Shape::new(5).unwrap()) };
        DiskReport {
            cluster: 1,
            server: ServerId(server),
            generation: Generation(0),
            vote: Ok(Incarnation::FIRST),
            has_diverged: false,
            history: Some(History::of(&meta, meta.position, None)),
            has_shares: true,
            successor: None,
        }
    }

    fn source(reports: &[DiskReport], wanted: Option<u16>) -> Result<u16, NoPlan> {
        Plan::choose(reports, Generation(0), wanted.map(ServerId), |_| Access::of_founder("root"))
            .map(|plan| plan.source.0)
    }

    #[test]
    fn the_source_has_the_latest_generation_then_the_latest_term_then_the_longest_log() {
        assert_eq!(source(&[disk(0, 2, 10), disk(1, 2, 11)], None), Ok(1));
        assert_eq!(source(&[disk(0, 3, 10), disk(1, 2, 99)], None), Ok(0));
        let mut recovered = DiskReport { generation: Generation(1), ..disk(4, 1, 5) };
        recovered.history.as_mut().unwrap().generation = Generation(1);
        assert_eq!(source(&[disk(0, 9, 9), disk(1, 9, 9), disk(2, 9, 9), recovered], None), Ok(4));
    }

    #[test]
    fn a_majority_or_a_fork_is_overridden_only_by_naming_the_source() {
        let mut reports = [disk(0, 1, 5), disk(1, 1, 6), disk(2, 1, 7)];
        assert_eq!(source(&reports, None), Err(NoPlan::HasMajority(3)));
        assert_eq!(source(&reports, Some(1)), Ok(1));
        assert_eq!(source(&reports, Some(3)), Err(NoPlan::NoHistory));
        let no_vote = DiskReport { vote: Err("it has no identity".into()), ..disk(3, 1, 8) };
        assert_eq!(source(&[&reports[..], &[no_vote]].concat(), None), Err(NoPlan::HasMajority(3)));
        reports[0].vote = Err("its Raft log is missing".into());
        assert_eq!(source(&reports, None), Ok(2));
        reports[0].has_diverged = true;
        assert_eq!(source(&reports, None), Err(NoPlan::Diverged));
        assert_eq!(source(&reports, Some(0)), Ok(0));
    }

    #[test]
    fn a_majority_that_a_recovery_has_fenced_does_not_count() {
        let reports = [disk(0, 1, 5), disk(1, 1, 6), disk(2, 1, 7)];
        let plan =
            Plan::choose(&reports, Generation(3), None, |_| Access::of_founder("root")).unwrap();
        assert_eq!((plan.generation, plan.incarnation), (Generation(4), Incarnation(2)));
    }

    #[test]
    fn a_source_that_missed_a_recovery_skips_that_recoverys_numbers_too() {
        for counter in [0, SKIP - 1, SKIP, 5 * SKIP + 7] {
            let first = skip_ahead(counter, 1);
            assert!(first > counter + SKIP);
            assert!(skip_ahead(counter, 2) > first + SKIP);
        }
        assert!(skip_ahead(1000 * SKIP, LAST_GENERATION.0) < 1 << 53);
    }
}
