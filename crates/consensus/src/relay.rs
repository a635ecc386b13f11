//! A voter's work for the servers of the other sets.
//!
//! A relay keeps no state about its subscribers. Every request carries all that is needed to serve
//! it, and may be repeated, so a subscriber can switch to another voter at any moment. The one
//! exception is the keys that its reads wait for, which are registered in `voter/watches.rs`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardwright_api::Phase;
use shardwright_core::flaws::Flaw;
use shardwright_core::model::ids::{PackId, ServerId, SetId};
use shardwright_core::model::index;
use shardwright_core::model::lineage::{Lineage, Relation};
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::policy::health::Work;
use shardwright_core::policy::room::Room;
use shardwright_core::state::query::{AnyQuery, Reach};
use shardwright_core::state::read::State;
use shardwright_env::Lane;
use shardwright_runtime::budget::Budget;
use shardwright_runtime::context::Context;
use shardwright_runtime::rpc::message::{
    Follow, FollowReply, RelayReply, RelayRequest, RelayStatus, Reply, StaleRows, Update,
};
use shardwright_runtime::rpc::peers::Responder;
use shardwright_runtime::{divergence, lag};
use tokio::sync::Semaphore;

use crate::catalog_sync;
use crate::voter::Voter;

/// Requests are refused while this many are in progress.
const MAX_REQUESTS: usize = 16_384;
/// Proposals are refused while this many bytes of them are in progress. While nothing commits,
/// subscribers send each one several times.
const RECORD_BYTES: u64 = 64 << 20;
/// More lookups than this run on a blocking thread, even if their rows are cached.
const INLINE_ROWS: usize = 64;
/// No more answers are added to a reply of this size.
const ANSWER_BYTES: usize = 1 << 20;
/// How long a voter that is behind its subscriber may take to catch up, before it refuses the
/// request.
const CATCH_UP: Duration = Duration::from_millis(250);
/// How long a voter may take to apply what most voters have applied, before it tells a subscriber
/// that it is busy.
const KEEP_PACE: Duration = Duration::from_millis(100);

/// How long a voter waits for a record that another has proposed.
const SECOND_WAIT: Duration = Duration::from_millis(500);

/// Serves subscribers' requests from one voter's state.
pub struct Relay {
    context: Arc<Context>,
    voter: Arc<Voter>,
    relay_requests: Arc<Semaphore>,
    records: Budget,
    /// Lets one subscriber at a time be checked for a fork.
    fork_check: Arc<Semaphore>,
}

impl Relay {
    /// A relay for this voter.
    pub fn new(context: &Arc<Context>, voter: &Arc<Voter>) -> Arc<Relay> {
        let context = context.clone();
        let voter = voter.clone();
        let relay_requests = Arc::new(Semaphore::new(MAX_REQUESTS));
        Arc::new(Relay {
            records: Budget::new(context.env.clone(), RECORD_BYTES),
            context,
            voter,
            relay_requests,
            fork_check: Arc::new(Semaphore::new(1)),
        })
    }

    /// Serves one request in a task of its own, or refuses it if too many are in progress.
    pub fn run(self: &Arc<Self>, request: RelayRequest, responder: Responder) {
        let Ok(permit) = self.relay_requests.clone().try_acquire_owned() else {
            return responder.reply(Reply::Refused);
        };
        self.context.counters.relay_requests.inc();
        let relay = self.clone();
        let Responder { asker, lane, .. } = responder;
        if let Some(followed) = request.followed() {
            self.check_for_fork(asker, followed);
        }
        let limit = self.context.settings.request_timeout();
        self.context.env.spawn(async move {
            let done = relay.context.env.timeout(limit, relay.perform(asker, lane, request)).await;
            responder.reply(done.flatten().map_or(Reply::Refused, Reply::Relay));
            drop(permit);
        });
    }

    /// Halts this voter if the asker has followed another history, unless that has been given up. This
    /// voter may only lag behind the asker, or behind that decision. So a linearizable read decides,
    /// beside the request.
    fn check_for_fork(self: &Arc<Self>, asker: ServerId, followed: &Lineage) {
        let state = self.voter.state();
        let ours = &state.meta.lineage;
        if divergence::relate(ours, followed) == Relation::Consistent
            || ours.kept_over(followed).is_some()
        {
            return;
        }
        let Ok(permit) = self.fork_check.clone().try_acquire_owned() else { return };
        let (relay, followed) = (self.clone(), followed.clone());
        self.context.env.spawn(async move {
            relay.current_after(asker, &followed).await;
            drop(permit);
        });
    }

    /// A linearizable state, if it continues the history that the asker has followed.
    async fn current_after(&self, asker: ServerId, followed: &Lineage) -> Option<State> {
        let state = self.voter.current().await;
        // Whatever a removed set has followed is given up, and it only needs to hear of its removal.
        if state.meta.catalog.is(self.context.peers.set_of(asker), Phase::Removed) {
            return Some(state);
        }
        let ours = &state.meta.lineage;
        if ours.kept_over(followed).is_some() {
            return None;
        }
        let relation = divergence::compare_with_current(&self.context, ours, asker, followed);
        (relation == Relation::Consistent).then_some(state)
    }

    async fn perform(
        &self,
        asker: ServerId,
        lane: Lane,
        request: RelayRequest,
    ) -> Option<RelayReply> {
        Some(match request {
            RelayRequest::Probe { followed, stale } => {
                self.catch_up(followed.last_index()).await?;
                RelayReply::Probe(self.status(stale).await)
            }
            RelayRequest::Propose(record) => {
                let bytes = postcard::experimental::serialized_size(&record).ok()?;
                let _memory = self.records.try_reserve(bytes as u64)?;
                let effect = if lane == Lane::Order {
                    self.voter.decide(Arc::new(record)).await
                } else {
                    // The asker's relay is late. If that is the leader's doing, a copy would make it worse.
                    let shown = self.voter.wait(|meta| record.effect(meta));
                    self.context.env.timeout(SECOND_WAIT, shown).await?
                };
                RelayReply::Propose(effect, self.voter.peek_catalog(|catalog| catalog.changed_at))
            }
            RelayRequest::Ask(queries, followed) => {
                let state = match Flaw::RelayStale.is_planted() {
                    true => self.voter.state(),
                    false => self.current_after(asker, &followed).await?,
                };
                RelayReply::Ask(self.answer(queries, state).await?)
            }
            RelayRequest::Follow(follow) => {
                let reply = self.follow(asker, follow).await?;
                let stale =
                    if let FollowReply::Update(update) = &reply { update.stale } else { None };
                RelayReply::Follow(self.status(stale).await, reply)
            }
            RelayRequest::IsRemoved => {
                let meta = self.voter.state().meta;
                RelayReply::IsRemoved(meta.catalog.is(meta.numbering.set_of(asker), Phase::Removed))
            }
            RelayRequest::PackTable { from, followed } => {
                let state = self.state_after(&followed).await?;
                let set = state.meta.numbering.set_of(asker);
                let set_view = state.meta.set_view(set).filter(|_| from < PackId::END)?;
                let rows = self.context.settings.change_log_rows as usize;
                let page = self.voter.read(move || state.pack_page(set, from..PackId::END, rows));
                RelayReply::PackTable(Box::new(set_view), page.await.ok()?)
            }
            RelayRequest::Label => {
                let meta = self.voter.current().await.meta;
                RelayReply::Label(meta.set_view(meta.numbering.set_of(asker))?.labels.of(asker))
            }
            RelayRequest::Time => RelayReply::Time(self.context.peers.time().known().ok()),
        })
    }

    /// This voter's state, if it continues the history that the asker has followed. An asker that
    /// switched to a conflicting history would take its shares for orphans, and drop them.
    async fn state_after(&self, followed: &Lineage) -> Option<State> {
        self.catch_up(followed.last_index()).await?;
        let state = self.voter.state();
        let relation = divergence::relate(&state.meta.lineage, followed);
        (relation == Relation::Consistent).then_some(state)
    }

    async fn status(&self, stale: Option<StaleRows>) -> RelayStatus {
        let keeps_pace = self.keeps_pace().await;
        // This voter may have restarted, and so lost its change log, while the asker was down. Most
        // other voters will still have theirs.
        let has_forgotten =
            |StaleRows { as_of, .. }| as_of > 0 && !self.voter.change_log().knows_ranges(as_of);
        let is_busy = self.voter.is_leader()
            || !keeps_pace
            || stale.is_some_and(has_forgotten)
            || !self.context.peers.can_do(self.context.identity.me, Work::Optional)
            || self.context.peers.is_self_lagging()
            || self.voter.disk_budget().own_room() == Room::None
                && self.voter.disk_budget().room() != Room::None;
        let budget = self.voter.disk_budget();
        let (room, record_limit) = (budget.room(), budget.record_limit());
        RelayStatus { leader: self.voter.leader(), is_busy, room, record_limit }
    }

    /// Whether this voter applies the log as fast as most. Its subscribers learn no outcome before
    /// it has applied the record, so they are as slow as it is.
    async fn keeps_pace(&self) -> bool {
        let usual = lag::usual_progress(self.context.peers.of_serving_peers(|peer| peer.progress));
        let reached = self.voter.wait(|meta| (meta.applied >= usual).then_some(()));
        self.context.env.timeout(KEEP_PACE, reached).await.is_some()
    }

    async fn catch_up(&self, index: u64) -> Option<()> {
        let caught_up = self.voter.wait(|meta| (meta.applied >= index).then_some(()));
        self.context.env.timeout(CATCH_UP, caught_up).await
    }

    async fn answer(&self, queries: Vec<AnyQuery>, state: State) -> Option<Vec<Bytes>> {
        let reach = reach(&queries);
        let is_inline = reach == Reach::Row && queries.len() <= INLINE_ROWS;
        let bucket = queries.iter().find_map(AnyQuery::listed_bucket).map(str::to_owned);
        let now = self.context.peers.time();
        let answer = move |state: &State| {
            let mut answers = Vec::new();
            let mut bytes = 0;
            for query in &queries {
                let answer = query.answer(state, now)?;
                bytes += answer.len();
                answers.push(answer.into());
                if bytes >= ANSWER_BYTES {
                    break;
                }
            }
            Ok(answers)
        };
        match is_inline {
            true => self.voter.look_up(state, answer).await.ok(),
            false => self.voter.query(reach, bucket.as_deref(), state, answer).await.ok(),
        }
    }

    async fn follow(&self, asker: ServerId, follow: Follow) -> Option<FollowReply> {
        let set = Some(follow.sizes.last()).filter(|span| span.contains(asker))?.set;
        let voter = &self.voter;
        if voter.state().meta.catalog.is(set, Phase::Removed) {
            return Some(FollowReply::Removed);
        }
        if let Some(reply) = given_up(&voter.state().meta, asker, &follow.followed) {
            return Some(reply);
        }
        if follow.is_urgent {
            voter.current().await;
        }
        self.catch_up(follow.since).await?;
        let state = self.state_after(&follow.followed).await?;
        assert!(state.meta.applied >= follow.since, "a subscriber is never sent an older state");
        if !state.meta.admits(&follow.sizes) {
            return Some(FollowReply::OtherSizes(state.meta.numbering.clone()));
        }
        let Some(set_view) = state.meta.set_view(set) else {
            let is_removed = state.meta.catalog.is(set, Phase::Removed);
            return Some(if is_removed { FollowReply::Removed } else { FollowReply::Unknown });
        };
        if follow.since == set_view.applied && follow.stale.is_none() {
            return Some(FollowReply::None);
        }
        let catalog = match catalog_sync::update(&set_view.catalog, &follow) {
            Ok(catalog) => catalog,
            Err(pages) => return Some(FollowReply::CatalogPages(pages)),
        };
        let changes = voter.change_log().between(set, follow.since, set_view.applied);
        let mut update = Update {
            catalog,
            set_view,
            sizes: state.meta.sizes(),
            stale: if changes.is_some() { follow.stale } else { Some(after_gap(&follow)) },
            changes: changes.unwrap_or_default(),
            pages: Vec::new(),
        };
        if let Some(StaleRows { from, as_of, .. }) = update.stale {
            if from >= PackId::END {
                return None;
            }
            let changed = voter.change_log().changed(set, as_of, from);
            if changed.0.first().is_none_or(|ids| ids.end < PackId::END) {
                tracing::debug!("sent only the parts of the pack table that have changed");
            }
            let rows = self.context.settings.change_log_rows as usize;
            let add = move || add_pages(&mut update, &state, set, changed, rows).map(|()| update);
            update = voter.read(add).await.ok()?;
        }
        Some(FollowReply::Update(Box::new(update)))
    }
}

/// The answer to a subscriber whose history has been given up. If it forgets that, it drops the
/// shares that only that history had. So an operator must have said so for most of its set.
fn given_up(meta: &ClusterMeta, asker: ServerId, followed: &Lineage) -> Option<FollowReply> {
    let kept_at = meta.lineage.kept_over(followed)?;
    let span = meta.numbering.span_of(asker);
    let sessions = meta.sets.get(&span.set).into_iter().flat_map(|set| &set.sessions);
    let followers = sessions
        .filter(|(id, open)| id.0 >= kept_at && open.server != asker && span.contains(open.server));
    Some(FollowReply::GivenUp { may_forget: followers.count() >= span.shape.threshold() })
}

/// What a subscriber must load if the change log no longer reaches back to its state. A pass that
/// is under way is not restarted, or a long one might never end. A further pass then loads what has
/// changed meanwhile.
fn after_gap(&Follow { since, stale, .. }: &Follow) -> StaleRows {
    match stale {
        None => StaleRows::whole_table(since),
        Some(stale) if stale.from == PackId::FIRST || Flaw::KeepOutdatedPages.is_planted() => stale,
        Some(stale) => {
            tracing::debug!("a subscriber missed changes while it loaded the pack table");
            StaleRows { again: stale.again.or(Some(since)), ..stale }
        }
    }
}

/// Adds up to `rows` rows of the pack table to an update. Each update is from a later state than
/// the last, and carries the changes in between. So a table of any size can be loaded while it
/// changes, and no old state is pinned for it.
fn add_pages(
    update: &mut Update,
    state: &State,
    set: SetId,
    (ranges, mut next): (Vec<Range<PackId>>, PackId),
    mut rows: usize,
) -> index::Result<()> {
    for ids in ranges {
        let page = state.pack_page(set, ids, rows)?;
        let end = page.ids.end;
        rows -= page.rows.len();
        update.pages.push(page);
        if rows == 0 {
            next = end;
            break;
        }
    }
    update.stale = update.stale.and_then(|stale| match next {
        PackId::END => stale.again.map(StaleRows::whole_table),
        from => Some(StaleRows { from, ..stale }),
    });
    Ok(())
}

fn reach(queries: &[AnyQuery]) -> Reach {
    queries.iter().map(AnyQuery::reach).max().unwrap_or(Reach::Row)
}
