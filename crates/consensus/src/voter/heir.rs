//! Keeping a copy of the index on a server whose set is to vote next.
//!
//! It copies a voter's checkpoint, and then pulls and applies committed entries. It promises nothing,
//! so the voters never wait for it, and it may lose its copy at any time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::SnapshotProgress;
use shardwright_core::model::ids::{COUNTER_LIMIT, Incarnation, ServerId, SetId};
use shardwright_core::model::index::{Index, IndexError};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::policy::health::Work;
use shardwright_core::recovery::snapshot::Offer;
use shardwright_core::state::machine::{Committed, Machine};
use shardwright_core::voting::comparison::Copied;
use shardwright_env::Lane;
use shardwright_runtime::context::{Context, on_disk};
use shardwright_runtime::dissent;
use shardwright_runtime::rpc::message::{Bequest, Reply, Request};
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::stop::Stop;
use shardwright_runtime::watch::Watch;

use crate::voter::apply::stop_for;
use crate::voter::currency::expect_new_log;
use crate::voter::disk_budget::has_room_to_vote;
use crate::voter::snapshot::pass::{Copier, Failure, Pass};

/// Writes pause while the last checkpoint is flushed, so each is kept small.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// The pause between two requests, in which entries gather.
const PAUSE: Duration = Duration::from_millis(5);
const RETRY_WAIT: Duration = Duration::from_millis(100);
/// How long a voter has to answer. That doubles, twice at most, while none of them does.
const TIMEOUT: Duration = Duration::from_millis(750);
/// Once its set has gone on without it, an heir asks the former voters for no longer than this.
const LATE_LIMIT: Duration = Duration::from_secs(2);

/// A server's preparation for voting.
pub struct Heir {
    context: Arc<Context>,
    /// The last entry that its copy has, or 0 while it follows nobody.
    applied: Watch<u64>,
    copying: Watch<Option<SnapshotProgress>>,
    /// Whether it would take new keys as a voter. A hand-over cannot be undone.
    has_room: Watch<bool>,
}

struct Follower<'a> {
    heir: &'a Heir,
    index: Arc<dyn Index>,
    is_wanted: &'a (dyn Fn() -> bool + Sync),
}

impl Heir {
    /// One that does nothing yet.
    pub fn new(context: &Arc<Context>) -> Arc<Heir> {
        Arc::new(Heir {
            context: context.clone(),
            applied: Watch::new(0),
            copying: Watch::new(None),
            has_room: Watch::new(false),
        })
    }

    /// How far it has got with copying a checkpoint, if it is copying one.
    pub fn snapshot_progress(&self) -> Option<SnapshotProgress> {
        self.copying.get()
    }

    /// Answers the leader, if it soon has this entry, hears all of its set, and has a voter's room.
    pub fn confirm(self: Arc<Self>, index: u64, incarnation: Incarnation, responder: Responder) {
        self.context.env.clone().spawn(async move {
            let Context { env, identity, peers, bookmark, .. } = &*self.context;
            let has_it = self.applied.wait(|&applied| (applied >= index).then_some(()));
            let is_ready = env.timeout(TIMEOUT, has_it).await.is_some()
                && identity.peers().all(|peer| peers.can_do(peer, Work::Necessary))
                && self.has_room.get();
            if is_ready && !peers.is_voter() {
                expect_new_log(&**bookmark, incarnation);
            }
            responder.reply(if is_ready {
                Reply::IsHeirReady(incarnation)
            } else {
                Reply::Refused
            });
        });
    }

    /// Follows the voters until it has the hand-over, its set has gone on without it, or the copy is
    /// not wanted. Returns the index, which is durable and which no task uses any more.
    pub async fn follow(
        &self,
        is_wanted: &(dyn Fn() -> bool + Sync),
    ) -> Result<Arc<dyn Index>, Stop> {
        let open = |context: &Context| match context.index_dir.open() {
            Err(IndexError::Damaged(_) | IndexError::Unreadable(_)) => context.index_dir.create(),
            opened => opened,
        };
        let follower =
            Follower { heir: self, index: on_disk(&self.context, open).await?, is_wanted };
        let is_over = Watch::new(false);
        let pull = async {
            let pulled = follower.pull().await;
            is_over.set(true);
            pulled
        };
        let (pulled, ()) = futures::join!(pull, follower.compact(&is_over));
        self.applied.set(0);
        pulled.map(|()| follower.index)
    }
}

impl Follower<'_> {
    async fn compact(&self, is_over: &Watch<bool>) {
        let context = self.context();
        while !is_over.get() {
            let index = self.index.clone();
            let work = move |it: &Context| (index.compact(), has_room_to_vote(it, &*index));
            let (compacted, has_room) = on_disk(&self.heir.context, work).await;
            self.heir.has_room.set(has_room);
            match compacted {
                Ok(true) => {}
                Ok(false) => {
                    let end = is_over.wait(|&is_over| is_over.then_some(()));
                    context.env.timeout(CHECKPOINT_INTERVAL, end).await;
                }
                Err(error) => return context.stop(error.into()),
            }
        }
    }

    fn is_late(&self) -> bool {
        self.context().peers.seat().in_charge() == self.context().identity.set()
    }

    async fn pull(&self) -> Result<(), Stop> {
        let Context { env, identity, peers, .. } = self.context();
        let mut machine = self.open().await?;
        let mut turn = identity.place().index();
        let (mut saved, mut saved_at, mut fed_at) = (machine.meta().applied, env.now(), env.now());
        // How many voters in a row have not had what follows, and those that would have it copied.
        let (mut misses, mut offers) = (0, BTreeMap::new());
        while machine.meta().catalog.voting.set != identity.set() && (self.is_wanted)() {
            let voters = Vec::from_iter(peers.voters().servers());
            let (source, rounds) = (voters[turn % voters.len()], misses / voters.len());
            let is_hopeless =
                rounds > 0 || env.since(fed_at) >= LATE_LIMIT || !identity.is_foreign(source);
            if self.is_late() && is_hopeless {
                break;
            }
            match self.ask(source, machine.meta(), TIMEOUT * (1 << rounds.min(2))).await {
                // That voter may be cut off, so the next is asked.
                Some(Bequest::Entries(entries)) if entries.is_empty() => {
                    (turn, misses) = (turn + 1, 0)
                }
                Some(Bequest::Entries(entries)) => {
                    machine = self.apply(machine, entries).await?;
                    (misses, fed_at) = (0, env.now());
                    offers.clear();
                }
                Some(Bequest::CopyFirst(least)) => {
                    (turn, misses) = (turn + 1, misses + 1);
                    // All the others have been asked since it first said so.
                    if offers.insert(source, least).is_some() {
                        self.heir.applied.set(0);
                        if self.copy(source, &std::mem::take(&mut offers)).await? {
                            machine = self.open().await?;
                        }
                    }
                }
                None => (turn, misses) = (turn + 1, misses + 1),
            }
            if machine.meta().applied != saved && env.since(saved_at) >= CHECKPOINT_INTERVAL {
                self.save(&mut machine).await?;
                (saved, saved_at) = (machine.meta().applied, env.now());
            }
            self.heir.applied.set(if misses == 0 { machine.meta().applied } else { 0 });
            env.sleep(if rounds == 0 { PAUSE } else { RETRY_WAIT }).await;
        }
        if machine.meta().applied != saved {
            self.save(&mut machine).await?;
        }
        let meta = machine.meta();
        self.context().note_seat(meta.seat(), &meta.numbering, &meta.catalog);
        Ok(())
    }

    async fn open(&self) -> Result<Box<Machine>, Stop> {
        let (index, shape) = (self.index.clone(), self.context().peers.span(SetId::FIRST).shape);
        Ok(self.context().env.blocking(move || Machine::open(index, shape).map(Box::new)).await?)
    }

    async fn ask(&self, voter: ServerId, meta: &ClusterMeta, limit: Duration) -> Option<Bequest> {
        let Context { env, peers, .. } = self.context();
        let request = Request::Inherit(meta.lineage.since(u64::MAX));
        let reply = env.timeout(limit, peers.call(voter, Lane::Read, request)).await?;
        let Reply::Inherit(bequest) = reply else { return None };
        if let Bequest::Entries(entries) = &bequest {
            entries
                .iter()
                .zip(meta.applied + 1..)
                .all(|(it, index)| it.index == index)
                .then_some(())?;
            let terms = entries.iter().map(|entry| entry.term);
            [meta.term].into_iter().chain(terms).chain([COUNTER_LIMIT]).is_sorted().then_some(())?;
        }
        Some(bequest)
    }

    async fn apply(
        &self,
        mut machine: Box<Machine>,
        entries: Vec<Committed>,
    ) -> Result<Box<Machine>, Stop> {
        let apply = move || {
            machine.apply_round(&entries, |_| ()).map_err(stop_for)?;
            // The voters have logged these.
            machine.take_audit_events();
            machine.publish();
            Ok(machine)
        };
        self.context().env.blocking(apply).await
    }

    async fn save(&self, machine: &mut Machine) -> Result<(), Stop> {
        machine.checkpoint();
        let index = self.index.clone();
        self.context().env.blocking(move || index.flush()).await?.then_some(()).ok_or(Stop::Full)
    }

    /// Replaces the index with a checkpoint from which one of these voters has the entries. That is
    /// `source`, unless some tables of another are here. Returns whether it did.
    async fn copy(&self, source: ServerId, offers: &BTreeMap<ServerId, u64>) -> Result<bool, Stop> {
        let (env, index) = (&self.context().env, self.index.clone());
        let staged = env.blocking(move || index.stage()).await;
        let begun = staged.held().map(|(voter, _)| voter).filter(|it| offers.contains_key(it));
        let source = begun.unwrap_or(source);
        let mut least = offers[&source];
        let outcome = loop {
            match Pass::new(self, &staged, source, false).run(least, None, || ()).await {
                Ok(meta) => match self.ask(source, &meta, TIMEOUT * 4).await {
                    Some(Bequest::CopyFirst(later)) => least = later,
                    _ => break Ok(Copied { source, index: meta.applied }),
                },
                Err(failure) => break Err(failure),
            }
        };
        self.heir.copying.set(None);
        let index = self.index.clone();
        match outcome {
            Ok(copied) => {
                dissent::note_copy(&self.heir.context, copied).await?;
                env.blocking(move || staged.install()).await?;
            }
            Err(Failure::NoRoom { .. }) => return Err(Stop::Full),
            Err(Failure::Corrupt) => {
                drop(staged);
                env.blocking(move || index.discard_copies()).await;
            }
            Err(_) => {}
        }
        Ok(outcome.is_ok())
    }
}

impl Copier for Follower<'_> {
    fn context(&self) -> &Context {
        &self.heir.context
    }

    fn wanted(&self) -> Option<Offer> {
        ((self.is_wanted)() && !self.is_late()).then_some(Offer { to: 0, term: 0, index: 0 })
    }

    fn show(&self, progress: SnapshotProgress) {
        self.heir.copying.set(Some(progress));
    }
}
