//! Choosing the set for a pack: this server's own, unless that is degraded, full or draining and
//! another set is in better condition.
//!
//! Nothing about the sets' health is replicated. A gateway that needs another set asks them, and
//! only while it has something to write.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shardwright_api::Phase;
use shardwright_core::model::ids::SetId;
use shardwright_core::policy::placement::{Fitness, may_spill};
use shardwright_core::policy::room::Purpose;
use shardwright_env::{Lane, Moment};
use shardwright_runtime::rpc::message::{Reply, Request};
use shardwright_runtime::watch::Watch;
use tokio::sync::Notify;

use super::Gateway;

const HEDGE: Duration = Duration::from_millis(100);
/// How long a search waits for the sets that do not answer.
const SEARCH: Duration = Duration::from_millis(1000);
/// The pause after a search. While writes can go on meanwhile, up to 8 such pauses follow each
/// other.
const SEARCH_PAUSE: Duration = Duration::from_millis(250);
const PAUSES_WHILE_WRITABLE: u32 = 8;
/// How many sets are asked at a time. More are asked only if a write has nowhere to go: with trouble
/// everywhere, asking all would take a connection from every server to every set.
const SAMPLE: usize = 3;

pub(super) struct Placement {
    wanted: Notify,
    /// The number of searches so far, and the best other set that the last one found.
    found: Watch<(u64, Option<(Fitness, SetId)>)>,
    /// When a move out of this server's set last found nowhere to go.
    stuck_at: Mutex<Option<Moment>>,
}

impl Placement {
    pub(super) fn new() -> Placement {
        Placement {
            wanted: Notify::new(),
            found: Watch::new((0, None)),
            stuck_at: Mutex::default(),
        }
    }

    /// Stops preferring a set that has failed to take a pack.
    pub(super) fn forget(&self, set: SetId) {
        let (searches, found) = self.found.get();
        self.found.set((searches, found.filter(|&(_, fittest)| fittest != set)));
    }
}

impl Gateway {
    /// How well this server's own set can take new packs.
    pub(crate) fn fitness(&self) -> Fitness {
        let identity = self.context.identity;
        let catalog = self.order.set_view().catalog;
        let phase = catalog.phases.get(&identity.set()).copied().unwrap_or(Phase::Removed);
        self.context.peers.set_health().fitness(phase)
    }

    /// Whether this server has values to move out of its set, and knows no set that would take them.
    pub(crate) fn is_drain_stuck(&self) -> bool {
        let is_lately = |at| self.context.env.since(at) < SEARCH * 4;
        self.placement.stuck_at.lock().is_some_and(is_lately)
    }

    /// The set for the next pack.
    pub(super) async fn place(&self, purpose: Purpose) -> SetId {
        loop {
            let own = self.context.identity.set();
            let set_view = self.order.set_view();
            let catalog = &set_view.catalog;
            let is_move_within = purpose == Purpose::Upkeep && !catalog.is(own, Phase::Draining);
            if catalog.phases.len() == 1 || is_move_within {
                return own;
            }
            let fitness = self.fitness();
            if fitness == Fitness::Sound {
                return own;
            }
            let fitter = |found: Option<(Fitness, SetId)>| {
                Some(found.filter(|it| it.0 < fitness && may_spill(&set_view, it.1))?.1)
            };
            let (searches, mut found) = self.placement.found.get();
            self.placement.wanted.notify_one();
            if fitter(found).is_none() && fitness >= Fitness::Draining {
                found = self
                    .placement
                    .found
                    .wait(|&(now, found)| (now > searches).then_some(found))
                    .await;
            }
            match fitter(found) {
                Some(set) => return set,
                // A client's write goes here rather than nowhere. A move out of a draining set
                // would gain nothing by that, so it waits.
                None if purpose == Purpose::Write => return own,
                None => {
                    *self.placement.stuck_at.lock() = Some(self.context.env.now());
                    self.context.env.sleep(SEARCH_PAUSE).await
                }
            }
        }
    }

    /// Whether a pack that this server's own set had no room for is worth placing again. The set
    /// may have filled since the pack was placed, and then the others have not been asked.
    pub(super) async fn may_find_room(&self) -> bool {
        let is_alone = self.order.set_view().catalog.phases.len() == 1;
        !is_alone
            && (self.place(Purpose::Write).await != self.context.identity.set()
                || self.fitness() != Fitness::Unable)
    }

    /// Asks these sets for their fitness, and returns the best. Ties are broken at random.
    async fn fittest(&self, sets: Vec<SetId>) -> Option<(Fitness, SetId)> {
        let (env, peers) = (&self.context.env, &self.context.peers);
        let ask = async |set| {
            let fitness =
                |reply| if let Reply::Fitness(fitness) = reply { Some(fitness) } else { None };
            let contacts = peers.contacts(set, None, self.order.leader());
            let asked =
                peers.ask_any(contacts, (Lane::Background, || Request::Fitness), HEDGE, fitness);
            Some((asked.await?, env.random(), set))
        };
        let mut answers = sets.into_iter().map(ask).collect::<FuturesUnordered<_>>();
        let mut found = Vec::new();
        // Give all sets 100 ms to answer, or the nearest one would get every gateway's packs.
        for wait in [HEDGE, SEARCH] {
            let gather = async {
                while let Some(answer) = answers.next().await {
                    found.extend(answer);
                    if wait == SEARCH && answer.is_some_and(|answer| answer.0 == Fitness::Sound) {
                        break;
                    }
                }
            };
            env.timeout(wait, gather).await;
            if found.iter().any(|answer| answer.0 == Fitness::Sound) {
                break;
            }
        }
        found.into_iter().min().map(|(fitness, _, set)| (fitness, set))
    }
}

/// The task that searches for a better set whenever [`Gateway::place`] wants one.
pub(super) async fn run(gateway: Arc<Gateway>) {
    let placement = &gateway.placement;
    let env = &gateway.context.env;
    let own = gateway.context.identity.set();
    loop {
        placement.wanted.notified().await;
        let (searches, last) = placement.found.get();
        let set_view = gateway.order.set_view();
        let (catalog, is_safe) =
            (&set_view.catalog, |&set: &SetId| set != own && may_spill(&set_view, set));
        // Each change of set costs a session, so one that is still sound is kept.
        let mut found =
            gateway.fittest(last.iter().map(|&(_, set)| set).filter(is_safe).collect()).await;
        if found.is_none_or(|(fitness, _)| fitness != Fitness::Sound) {
            let mut sets: Vec<_> = catalog.sets(Phase::Active).filter(is_safe).collect();
            sets.sort_by_cached_key(|_| env.random());
            for sample in sets.chunks(SAMPLE) {
                // If no set answers, the trouble is probably at this server, and more connections
                // would add to it.
                let Some(fittest) = gateway.fittest(sample.to_vec()).await else { break };
                found = found.filter(|found| found.0 <= fittest.0).or(Some(fittest));
                if fittest.0.min(gateway.fitness()) < Fitness::Draining {
                    break;
                }
            }
        }
        // A drained set of voters is the last resort. It moves such packs out again as soon as it can.
        let is_stuck = gateway.fitness() == Fitness::Unable
            && found.is_none_or(|(fitness, _)| fitness == Fitness::Unable);
        let voters = catalog.voting.set;
        if is_stuck && is_safe(&voters) && catalog.is(voters, Phase::Draining) {
            found = gateway.fittest(vec![voters]).await;
        }
        placement.found.set((searches + 1, found));
        for _ in 0..PAUSES_WHILE_WRITABLE {
            env.sleep(SEARCH_PAUSE).await;
            if placement.found.get().1 != found || gateway.fitness() >= Fitness::Draining {
                break;
            }
        }
    }
}
