//! After `cluster recover`: finding the values that the lost history had moved.
//!
//! The recovered index names their old packs, which have been freed. Their new ones are among those that
//! the sets keep until an operator gives them up. For that long, the leader repeats these steps:
//!
//! 1. It asks each set which packs cannot be rebuilt, and each server for its [`stock`] of kept shares. It
//!    stops if it has searched all of those for all of these before.
//! 2. It reads the index for the values in those packs.
//! 3. It has each set say what its kept packs contain, and [`copies`] picks the bytes that match.
//! 4. It writes those again, and *moves* the values as compaction does. So an overwrite always wins.
//!
//! While a value is missing, the search ends only once every server has answered with all its disks.
//!
//! Nothing is stored but the moves. A new leader begins again, and finds only what is left.

mod copies;
mod progress;
mod stock;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use shardwright_api::{Error, Loss, Name, Phase, Result};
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
pub(crate) use self::progress::Progress;
use self::stock::Stock;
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
    those has not ended; it needs every server of every set with all its disks, and room for what \
    it finds. Replace a machine that is dead, and run `shardwright cluster reopen SET` for disks \
    that are lost";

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
        self.has(extent.set, extent.pack)
    }

    fn has(&self, set: SetId, pack: PackId) -> bool {
        self.packs.contains(&pack) || self.silent.contains(&set)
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
    /// The sets that the lost history has emptied and removed. They are not waited for.
    removed: BTreeSet<SetId>,
}

impl Circumstances {
    fn of(meta: &ClusterMeta) -> Circumstances {
        let sets = meta.sets.iter().filter(|&(&id, _)| !meta.catalog.is(id, Phase::Removed));
        let members =
            sets.map(|(&id, set)| (id, set.members.iter().map(|it| it.incarnation).collect()));
        let removed = meta.sets.keys().copied().filter(|&id| meta.was_removed_in_lost_history(id));
        Circumstances {
            fallbacks: meta.losses.fallbacks,
            members: members.collect(),
            removed: removed.collect(),
        }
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
    pub(super) fn rules_out(&self, packs: &[(SetId, PackId)], meta: &ClusterMeta) -> bool {
        // Earlier builds could give up the kept packs while writes were still in doubt.
        meta.losses.recovered_at == 0
            || self.circumstances == Circumstances::of(meta)
                && packs.iter().all(|&(set, pack)| self.missing.has(set, pack))
    }
}

/// What the leader carries from one pass to the next.
#[derive(Default)]
struct Memory {
    circumstances: Circumstances,
    absent_since: Option<Moment>,
    /// What the last search that ran to its end looked for, and among which shares.
    sought: Arc<Missing>,
    stock: Stock,
    /// Whether any value was in what it looked for.
    is_needed: bool,
}

/// Fails unless the kept packs may be given up.
pub(crate) async fn check_over(search: LossSearch) -> Result<()> {
    if search.may_be_kept().await { Err(Error::Unavailable(NOT_OVER.into())) } else { Ok(()) }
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
    /// No value is missing.
    Needless,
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
        let (mut memory, mut wait) = (Memory::default(), MIN_WAIT);
        loop {
            self.voter.wait(|meta| (meta.losses.recovered_at > 0).then_some(())).await;
            let started = env.now();
            let outcome = if self.voter.is_leader() { self.pass(&mut memory).await } else { None };
            let has_ended = outcome.is_some_and(|it| it <= Outcome::Exhausted);
            self.publish(has_ended.then_some(&memory), started);
            let is_hindered = outcome == Some(Outcome::Hindered);
            wait = if is_hindered { MAX_WAIT.min(wait * 2) } else { MIN_WAIT };
            let pause = wait.max(env.since(started).min(MAX_WAIT));
            env.timeout(pause, self.progress.is_questioned()).await;
        }
    }

    /// Makes known what a pass has ruled out, which is nothing unless it has `ended`.
    fn publish(&self, ended: Option<&Memory>, started: Moment) {
        let searched = |it: &Memory| Searched {
            missing: it.sought.clone(),
            circumstances: it.circumstances.clone(),
        };
        *self.progress.searched.lock() = Arc::new(ended.map(searched).unwrap_or_default());
        let is_over = ended.is_some_and(|it| it.circumstances.fallbacks == 0)
            && self.voter.state().meta.losses.replays == 0;
        if is_over && self.progress.over_as_of.get().is_none() {
            tracing::info!(event = "kept_searched", "the kept packs hold no value that is lost");
        }
        self.progress.over_as_of.set(is_over.then_some(started));
    }

    /// Returns `None` if it is too early to search, or to end.
    async fn pass(&self, memory: &mut Memory) -> Option<Outcome> {
        let (context, env) = (&self.search.context, &self.search.context.env);
        let circumstances = Circumstances::of(&self.voter.current().await.meta);
        if memory.circumstances != circumstances {
            let absent_since = memory.absent_since;
            *memory = Memory { circumstances, absent_since, ..Memory::default() };
        }
        let is_patient = memory.absent_since.is_none_or(|since| env.since(since) < PATIENCE);
        let Some(missing) = self.missing(&memory.circumstances, is_patient).await else {
            memory.absent_since.get_or_insert(env.now());
            return None;
        };
        if missing.is_all_gone() {
            memory.absent_since = None;
        }
        if !missing.is_within(&memory.sought) {
            (memory.stock, memory.is_needed) = (Stock::default(), true);
        }
        if !memory.is_needed {
            return Some(Outcome::Needless);
        }
        let mut sets = Vec::from_iter(memory.circumstances.members.keys().copied());
        sets.retain(|set| !memory.circumstances.removed.contains(set));
        let stock = Stock::take(context, sets).await;
        let unread = stock.changed_since(&memory.stock);
        if stock.is_whole && memory.stock.is_whole && unread.is_empty() {
            return Some(Outcome::Exhausted);
        }
        // No write is undone on the word of an earlier pass while this one reads.
        *self.progress.searched.lock() = Arc::default();
        let missing = Arc::new(missing);
        let outcome = self.search_for(&missing, &unread).await.unwrap_or(Outcome::Hindered);
        if outcome > Outcome::Exhausted {
            return Some(outcome);
        }
        (memory.sought, memory.stock) = (missing, stock);
        memory.is_needed = outcome == Outcome::Exhausted;
        (memory.stock.is_whole || !memory.is_needed).then_some(outcome)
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
        unread: &BTreeSet<(SetId, PackId)>,
    ) -> Option<Outcome> {
        let (mut outcome, mut from) = (Outcome::Needless, Some(Vec::new()));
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
                outcome = outcome.max(self.rescue(values, missing, unread).await);
            }
        }
        Some(outcome)
    }

    async fn rescue(
        &self,
        values: Vec<(Name, Value)>,
        missing: &Missing,
        unread: &BTreeSet<(SetId, PackId)>,
    ) -> Outcome {
        tracing::info!(values = values.len(), "searching the kept packs for lost values");
        let mut copies = Copies::wanted_by(&values, missing);
        let mut outcome = Outcome::Exhausted;
        for set in BTreeSet::from_iter(unread.iter().map(|it| it.0)) {
            if !self.gather(set, unread, &mut copies).await {
                outcome = Outcome::Hindered;
            }
        }
        let (mut found, mut sources) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (name, value) in values {
            let Some(pairs) = copies.of(&name, &value, missing, &self.reader).await else {
                outcome = Outcome::Hindered;
                continue;
            };
            for (lost, copy) in pairs {
                sources.insert(lost.extent.address(), copy);
                found.entry(self.larger_home(copy.set)).or_default().push(lost);
            }
        }
        let recipients = self.search.context.peers.set_health().recipients();
        let catalog = self.search.order.set_view().catalog;
        let mut volumes = Vec::new();
        for (home, found) in found {
            let most_bytes = match home {
                Some(_) => self.search.context.settings.joined_bytes(),
                None => self.gateway.volume_bytes(&recipients),
            };
            let arranged = merging::arrange(found, &catalog, most_bytes);
            volumes.extend(arranged.into_iter().map(|volume| (home, volume)));
        }
        for (home, volume) in volumes {
            let read = async |lost: LiveExtent| {
                let copy = &sources[&lost.extent.address()];
                Some((lost, copies::read(&self.reader, copy).await?))
            };
            let reads = stream::iter(volume).map(read).buffered(READS_IN_FLIGHT);
            let extents: Vec<_> = reads.filter_map(std::future::ready).collect().await;
            let count = extents.len();
            outcome = outcome.max(Outcome::Hindered);
            if count > 0 {
                match self.gateway.relocate_to(home, extents, &recipients).await {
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

    /// The set in which a copy was found, if the value would survive fewer failures in this server's.
    fn larger_home(&self, set: SetId) -> Option<SetId> {
        let Context { identity, peers, .. } = &*self.search.context;
        (peers.span(set).shape.servers() > identity.shape.servers()).then_some(set)
    }

    /// Notes what a set's `unread` packs contain. Says whether it has been told of them all.
    async fn gather(
        &self,
        set: SetId,
        unread: &BTreeSet<(SetId, PackId)>,
        copies: &mut Copies,
    ) -> bool {
        let Context { env, peers, identity, .. } = &*self.search.context;
        let (mut from, mut is_complete) = (Some(PackId::FIRST), true);
        while let Some(&(_, first)) =
            from.and_then(|from| unread.range((set, from)..).next()).filter(|it| it.0 == set)
        {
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

    const GONE: [(SetId, PackId); 1] = [(SetId::FIRST, PackId::FIRST)];

    fn meta(recovered_at: u64, fallbacks: u64) -> ClusterMeta {
        let mut meta = ClusterMeta::genesis(Shape::new(3).unwrap());
        let losses = Arc::make_mut(&mut meta.losses);
        (losses.recovered_at, losses.fallbacks) = (recovered_at, fallbacks);
        meta
    }

    #[test]
    fn a_search_says_nothing_of_a_value_that_an_undone_write_has_uncovered() {
        let missing = Arc::new(Missing { packs: [PackId::FIRST].into(), ..Missing::default() });
        let searched = Searched { missing, circumstances: Circumstances::of(&meta(9, 2)) };
        assert!(searched.rules_out(&GONE, &meta(9, 2)));
        assert!(!searched.rules_out(&[(SetId::FIRST, PackId::END)], &meta(9, 2)));
        assert!(!searched.rules_out(&GONE, &meta(9, 1)));
    }

    #[test]
    fn no_write_waits_for_a_search_of_packs_that_have_been_given_up() {
        assert!(!Searched::default().rules_out(&GONE, &meta(9, 1)));
        assert!(Searched::default().rules_out(&GONE, &meta(0, 1)));
    }
}
