//! After `cluster recover`: finding the values that the lost history had moved.
//!
//! The recovered index names their old packs, which have been freed. Their new ones are among those that
//! the sets keep until an operator gives them up. For that long, the leader repeats these steps:
//!
//! 1. It asks each set which packs cannot be rebuilt, and stops if it has searched for them all before.
//! 2. It reads the index for the values in those packs.
//! 3. It has each set say what its kept packs contain, and [`copies`] picks the bytes that match.
//! 4. It writes those again, and *moves* the values as compaction does. So an overwrite always wins.
//!
//! Nothing is stored but the moves. A new leader begins again, and finds only what is left.

mod copies;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shardwright_api::{Error, Loss, Name, Phase, Result};
use shardwright_consensus::order::Order;
use shardwright_consensus::voter::Voter;
use shardwright_core::maintenance::merging;
use shardwright_core::model::contents::LiveExtent;
use shardwright_core::model::ids::{Incarnation, PackId, Serial, SetId};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::rows::{Extent, Value};
use shardwright_env::{Lane, Moment};
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{LossQuery, Reply, Request};

use self::copies::Copies;
use crate::holder::LossSearch;
use crate::read::{KEPT_PAGE_LIMIT, Reader};
use crate::write::Gateway;

/// The wait between passes, which grows while they are hindered or slow.
const MIN_WAIT: Duration = Duration::from_millis(500);
const MAX_WAIT: Duration = Duration::from_secs(10);
/// Every server restarts after a recovery, and all values seem lost meanwhile. So those of absent
/// servers are looked for only after this long.
const PATIENCE: Duration = Duration::from_secs(15);
/// The kept packs are read once for this many extents.
const ROUND_EXTENTS: usize = 1 << 18;
const READS_IN_FLIGHT: usize = 4;
const HEDGE: Duration = Duration::from_secs(10);

const NOT_OVER: &str = "the kept shares may hold values that were only moved, and the search for \
    those has not ended; it needs the servers of every set, and room for what it finds";

/// What cannot be read.
#[derive(Default)]
struct Missing {
    packs: BTreeSet<PackId>,
    /// Those of them that no absent server could bring back.
    gone: BTreeSet<PackId>,
    /// The sets of which no server has answered.
    silent: BTreeSet<SetId>,
}

impl Missing {
    fn includes(&self, extent: &Extent) -> bool {
        self.packs.contains(&extent.pack) || self.silent.contains(&extent.set)
    }

    fn is_all_gone(&self) -> bool {
        self.silent.is_empty() && self.packs.len() == self.gone.len()
    }

    fn is_within(&self, other: &Missing) -> bool {
        self.packs.is_subset(&other.packs) && self.silent.is_subset(&other.silent)
    }
}

/// What a search holds for. A write that is undone puts another value in the index, and a server or a
/// set that joins may bring more shares.
#[derive(Clone, Default, PartialEq)]
struct Circumstances {
    fallbacks: u64,
    members: BTreeMap<SetId, Vec<Incarnation>>,
}

impl Circumstances {
    fn of(meta: &ClusterMeta) -> Circumstances {
        let sets = meta.sets.iter().filter(|&(&id, _)| !meta.catalog.is(id, Phase::Removed));
        let members =
            sets.map(|(&id, set)| (id, set.members.iter().map(|it| it.incarnation).collect()));
        Circumstances { fallbacks: meta.losses.fallbacks, members: members.collect() }
    }
}

/// What a whole search has found no copies of.
#[derive(Default)]
pub(super) struct Searched {
    missing: Arc<Missing>,
    circumstances: Circumstances,
}

impl Searched {
    /// Whether the values that are now in these packs are not to be found. A search sees only what is in
    /// the index, so it says nothing of the value that a write which has since been undone had replaced.
    pub(super) fn rules_out(&self, packs: &[PackId], meta: &ClusterMeta) -> bool {
        // Earlier builds could give up the kept packs while writes were still in doubt.
        meta.losses.recovered_at == 0
            || self.circumstances == Circumstances::of(meta)
                && packs.iter().all(|pack| self.missing.packs.contains(pack))
    }
}

/// How far this server's search has got.
#[derive(Default)]
pub(crate) struct Progress {
    searched: Mutex<Arc<Searched>>,
    is_over: AtomicBool,
}

impl Progress {
    pub(super) fn searched(&self) -> Arc<Searched> {
        self.searched.lock().clone()
    }

    /// Whether no value needs the kept packs any more.
    pub(crate) fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }
}

/// Fails unless the kept packs may be given up.
pub(crate) async fn check_over(context: &Context, order: &Order) -> Result<()> {
    if order.current().await.losses.recovered_at == 0 {
        return Ok(());
    }
    if let Some(leader) = order.leader()
        && let Reply::AreKeptSearched(true) =
            context.peers.call(leader, Lane::Read, Request::AreKeptSearched).await
    {
        return Ok(());
    }
    Err(Error::Unavailable(NOT_OVER.into()))
}

/// The parts of a voter that the search needs.
pub(crate) struct Rescue {
    pub(crate) search: LossSearch,
    pub(crate) voter: Arc<Voter>,
    pub(crate) reader: Arc<Reader>,
    pub(crate) gateway: Arc<Gateway>,
    pub(crate) progress: Arc<Progress>,
}

/// How a search ended. Later variants prevail.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    /// There is nothing to find.
    Exhausted,
    /// Something could not be read or written.
    Hindered,
    /// Values were moved. Only another pass can show that each move took effect.
    Moved,
}

impl Rescue {
    /// Runs on every voter, and works on the leader.
    pub(crate) async fn run(&self) {
        let env = &self.search.context.env;
        let (mut circumstances, mut absent_since) = Default::default();
        let mut wait = MIN_WAIT;
        loop {
            self.voter.wait(|meta| (meta.losses.recovered_at > 0).then_some(())).await;
            let started = env.now();
            let outcome = if self.voter.is_leader() {
                self.pass(&mut circumstances, &mut absent_since).await
            } else {
                self.progress.is_over.store(false, Ordering::Relaxed);
                None
            };
            let is_hindered = outcome == Some(Outcome::Hindered);
            wait = if is_hindered { MAX_WAIT.min(wait * 2) } else { MIN_WAIT };
            env.sleep(wait.max(env.since(started).min(MAX_WAIT))).await;
        }
    }

    /// Returns `None` if it is too early to search.
    async fn pass(
        &self,
        circumstances: &mut Circumstances,
        absent_since: &mut Option<Moment>,
    ) -> Option<Outcome> {
        let (env, progress) = (&self.search.context.env, &self.progress);
        let set_over = |is_over| progress.is_over.store(is_over, Ordering::Relaxed);
        let now = Circumstances::of(&self.voter.current().await.meta);
        if *circumstances != now {
            (*circumstances, *progress.searched.lock()) = (now, Arc::default());
            set_over(false);
        }
        let is_patient = absent_since.is_none_or(|since| env.since(since) < PATIENCE);
        let Some(missing) = self.missing(circumstances, is_patient).await else {
            absent_since.get_or_insert(env.now());
            set_over(false);
            return None;
        };
        if missing.is_all_gone() {
            *absent_since = None;
        }
        if !missing.is_within(&progress.searched().missing) {
            set_over(false);
            let missing = Arc::new(missing);
            let outcome = self.search_for(&missing, circumstances).await;
            if outcome != Some(Outcome::Exhausted) {
                return outcome.or(Some(Outcome::Hindered));
            }
            let circumstances = circumstances.clone();
            *progress.searched.lock() = Arc::new(Searched { missing, circumstances });
        }
        let is_decided = self.voter.state().meta.losses.replays == 0;
        if is_decided && circumstances.fallbacks == 0 && !progress.is_over() {
            tracing::info!(event = "kept_searched", "the kept packs hold no value that is lost");
            set_over(true);
        }
        Some(Outcome::Exhausted)
    }

    /// If it `is_patient`, it returns `None` rather than blame absent servers for anything.
    async fn missing(&self, circumstances: &Circumstances, is_patient: bool) -> Option<Missing> {
        let mut missing = Missing::default();
        for &set in circumstances.members.keys() {
            let mut from = Some(Serial(0));
            while let Some(serial) = from.take() {
                match self.search.ask_set(set, LossQuery::From(serial)).await {
                    Some(page) => {
                        let gone = page.packs.iter().filter(|(_, lost)| lost.loss == Loss::Gone);
                        missing.gone.extend(gone.map(|(&id, _)| id));
                        missing.packs.extend(page.packs.into_keys());
                        from = page.next;
                    }
                    None => _ = missing.silent.insert(set),
                }
                if is_patient && !missing.is_all_gone() {
                    return None;
                }
            }
        }
        Some(missing)
    }

    async fn search_for(
        &self,
        missing: &Arc<Missing>,
        circumstances: &Circumstances,
    ) -> Option<Outcome> {
        let (mut outcome, mut from) = (Outcome::Exhausted, Some(Vec::new()));
        while from.is_some() {
            let (mut values, mut extents) = (Vec::new(), 0);
            while extents < ROUND_EXTENTS
                && let Some(row) = from.take()
            {
                let (state, missing) = (self.voter.state(), missing.clone());
                let read = move || state.values_with(|extent| missing.includes(extent), &row);
                let (page, next) = self.voter.read(read).await.ok()?;
                extents += page.iter().map(|(_, value)| value.extents.len()).sum::<usize>();
                values.extend(page);
                from = next;
            }
            if !values.is_empty() {
                outcome = outcome.max(self.rescue(values, missing, circumstances).await);
            }
        }
        Some(outcome)
    }

    async fn rescue(
        &self,
        values: Vec<(Name, Value)>,
        missing: &Missing,
        circumstances: &Circumstances,
    ) -> Outcome {
        tracing::info!(values = values.len(), "searching the kept packs for lost values");
        let mut copies = Copies::wanted_by(&values, missing);
        let mut outcome = Outcome::Exhausted;
        for &set in circumstances.members.keys() {
            if !self.gather(set, &mut copies).await {
                outcome = Outcome::Hindered;
            }
        }
        let (mut found, mut sources) = (Vec::new(), BTreeMap::new());
        for (name, value) in values {
            let Some(pairs) = copies.of(&name, &value, missing, &self.reader).await else {
                outcome = Outcome::Hindered;
                continue;
            };
            for (lost, copy) in pairs {
                sources.insert(lost.extent.address(), copy);
                found.push(lost);
            }
        }
        let recipients = self.search.context.peers.set_health().recipients();
        let catalog = self.search.order.set_view().catalog;
        for volume in merging::arrange(found, &catalog, self.gateway.volume_bytes(&recipients)) {
            let read = async |lost: LiveExtent| {
                let copy = &sources[&lost.extent.address()];
                Some((lost, copies::read(&self.reader, copy).await?))
            };
            let reads = stream::iter(volume).map(read).buffered(READS_IN_FLIGHT);
            let extents: Vec<_> = reads.filter_map(std::future::ready).collect().await;
            let count = extents.len();
            outcome = outcome.max(Outcome::Hindered);
            if count > 0 {
                match self.gateway.relocate(extents, &recipients).await {
                    Ok(()) => {
                        tracing::info!(extents = count, "restored values from the kept packs");
                        outcome = Outcome::Moved;
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot yet restore values from the kept packs");
                        break;
                    }
                }
            }
        }
        outcome
    }

    /// Notes what a set's kept packs contain. Says whether it has been told of them all.
    async fn gather(&self, set: SetId, copies: &mut Copies) -> bool {
        let Context { env, peers, identity, .. } = &*self.search.context;
        let (mut from, mut is_complete) = (Some(PackId::FIRST), true);
        while let Some(first) = from {
            let request = (Lane::Background, || Request::KeptValues(first));
            let take = |reply| if let Reply::KeptValues(page) = reply { Some(page) } else { None };
            let asked =
                peers.ask_any(peers.contacts(set, None, Some(identity.me)), request, HEDGE, take);
            let Some(Some(page)) = env.timeout(KEPT_PAGE_LIMIT, asked).await else { return false };
            page.values
                .into_iter()
                .filter(|it| it.extent.is_valid())
                .for_each(|it| copies.note(it));
            is_complete &= page.is_complete;
            from = page.next;
        }
        is_complete
    }
}

#[cfg(test)]
mod tests {
    use shardwright_erasure::Shape;

    use super::*;

    const GONE: [PackId; 1] = [PackId::FIRST];

    fn meta(recovered_at: u64, fallbacks: u64) -> ClusterMeta {
        let mut meta = ClusterMeta::genesis(Shape::new(3).unwrap());
        let losses = Arc::make_mut(&mut meta.losses);
        (losses.recovered_at, losses.fallbacks) = (recovered_at, fallbacks);
        meta
    }

    #[test]
    fn a_search_says_nothing_of_a_value_that_an_undone_write_has_uncovered() {
        let missing = Arc::new(Missing { packs: GONE.into(), ..Missing::default() });
        let searched = Searched { missing, circumstances: Circumstances::of(&meta(9, 2)) };
        assert!(searched.rules_out(&GONE, &meta(9, 2)));
        assert!(!searched.rules_out(&[PackId::END], &meta(9, 2)));
        assert!(!searched.rules_out(&GONE, &meta(9, 1)));
    }

    #[test]
    fn no_write_waits_for_a_search_of_packs_that_have_been_given_up() {
        assert!(!Searched::default().rules_out(&GONE, &meta(9, 1)));
        assert!(Searched::default().rules_out(&GONE, &meta(0, 1)));
    }
}
