//! A voter's work for the servers outside the first set.
//!
//! A relay keeps nothing about them. Every errand says all that is needed to do it, and may be
//! repeated, so a subscriber can turn to another voter at any moment.

mod backlist;
mod message;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shardwright_api::Phase;
use shardwright_core::flaws::Flaw;
use shardwright_core::ids::{ServerId, SetId};
use shardwright_core::index;
use shardwright_core::query::State;
use shardwright_core::question::{AnyQuestion, Reach};
use shardwright_core::recovery::lineage::Relation;
use tokio::sync::Semaphore;

pub(crate) use self::backlist::Backlist;
pub(crate) use self::message::{Errand, Follow, Loaded, News, Relayed, Standing, Update};
use crate::admission::Budget;
use crate::context::Context;
use crate::divergence;
use crate::message::{Reply, Room};
use crate::peers::Responder;
use crate::voter::Voter;

/// Errands beyond this many are refused.
const ERRANDS: usize = 16_384;
/// So are records beyond this many bytes. While nothing commits, each is sent several times.
const RECORD_BYTES: u64 = 64 << 20;
/// More lookups than this get a thread, even if they are cached.
const INLINE_ROWS: usize = 64;
/// No more answers are added to a reply of this size.
const ANSWER_BYTES: usize = 1 << 20;
/// How long a voter that is behind its subscriber has to catch up.
const CATCH_UP: Duration = Duration::from_millis(250);

pub(crate) struct Relay {
    context: Arc<Context>,
    voter: Arc<Voter>,
    errands: Arc<Semaphore>,
    records: Budget,
}

impl Relay {
    pub(crate) fn new(context: &Arc<Context>, voter: &Arc<Voter>) -> Arc<Relay> {
        let (context, voter) = (context.clone(), voter.clone());
        let errands = Arc::new(Semaphore::new(ERRANDS));
        Arc::new(Relay {
            records: Budget::new(context.host.clone(), RECORD_BYTES),
            context,
            voter,
            errands,
        })
    }

    pub(crate) fn run(self: &Arc<Self>, errand: Errand, responder: Responder) {
        let Ok(permit) = self.errands.clone().try_acquire_owned() else {
            return responder.reply(Reply::Refused);
        };
        self.context.counters.errands.inc();
        let (relay, asker) = (self.clone(), responder.asker);
        let limit = self.context.settings.request_timeout();
        self.context.host.spawn(async move {
            let done = relay.context.host.timeout(limit, relay.perform(asker, errand)).await;
            responder.reply(done.flatten().map_or(Reply::Refused, Reply::Relay));
            drop(permit);
        });
    }

    async fn perform(&self, asker: ServerId, errand: Errand) -> Option<Relayed> {
        let set = asker.set(self.context.seat.shape);
        Some(match errand {
            Errand::Probe { since } => {
                self.catch_up(since).await?;
                Relayed::Probe(self.standing())
            }
            Errand::Propose(record) => {
                let bytes = postcard::experimental::serialized_size(&record).ok()?;
                let _memory = self.records.try_reserve(bytes as u64)?;
                Relayed::Propose(self.voter.propose(&record, |head| record.effect(head)).await)
            }
            Errand::Ask(questions) => Relayed::Ask(self.answer(questions).await?),
            Errand::Follow(follow) => {
                let news = self.news(asker, follow).await?;
                Relayed::Follow(self.standing(), news)
            }
            Errand::IsRemoved => {
                Relayed::IsRemoved(self.voter.state().head.catalog.is(set, Phase::Removed))
            }
        })
    }

    fn standing(&self) -> Standing {
        let is_busy = self.voter.is_leader()
            || !self.context.peers.is_fit(self.context.seat.me)
            || self.context.peers.is_lagging(self.context.seat.me)
            || self.voter.own_room() == Room::None && self.voter.room() != Room::None;
        Standing { leader: self.voter.leader(), is_busy, room: self.voter.room() }
    }

    async fn catch_up(&self, index: u64) -> Option<()> {
        let caught_up = self.voter.wait(|head| (head.applied >= index).then_some(()));
        self.context.host.timeout(CATCH_UP, caught_up).await
    }

    async fn answer(&self, questions: Vec<AnyQuestion>) -> Option<Vec<Bytes>> {
        let reach = reach(&questions);
        let reach = if questions.len() > INLINE_ROWS { reach.max(Reach::Page) } else { reach };
        let state = match Flaw::RelayStale.is_planted() {
            true => self.voter.state(),
            false => self.voter.current().await,
        };
        let answer = move |state: &State| {
            let (mut answers, mut bytes) = (Vec::new(), 0);
            for question in &questions {
                let answer = question.answer(state)?;
                bytes += answer.len();
                answers.push(answer.into());
                if bytes >= ANSWER_BYTES {
                    break;
                }
            }
            Ok(answers)
        };
        self.voter.query(reach, state, answer).await.ok()
    }

    async fn news(&self, asker: ServerId, follow: Follow) -> Option<News> {
        let set = asker.set(self.context.seat.shape);
        let voter = &self.voter;
        if follow.is_urgent {
            voter.current().await;
        }
        self.catch_up(follow.since.max(follow.followed.last_index())).await?;
        let state = voter.state();
        // Following another history, the asker would take its shares for orphans, and drop them.
        let relation =
            divergence::compare(&self.context, &state.head.lineage, asker, &follow.followed);
        if relation != Relation::Consistent {
            return None;
        }
        assert!(state.head.applied >= follow.since, "a subscriber is never sent an older state");
        let Some(excerpt) = state.head.excerpt(set) else {
            let is_removed = state.head.catalog.is(set, Phase::Removed);
            return Some(if is_removed { News::Removed } else { News::Unknown });
        };
        if (follow.since, follow.loaded) == (excerpt.applied, Loaded::All) {
            return Some(News::None);
        }
        let changes = (follow.loaded != Loaded::Nothing)
            .then(|| voter.backlist.lock().between(set, follow.since, excerpt.applied))
            .flatten();
        let is_afresh = changes.is_none();
        let mut update = Update {
            catalog: (is_afresh || excerpt.catalog.changed_at > follow.since)
                .then(|| excerpt.catalog.clone()),
            excerpt,
            sizes: state.head.sizes(),
            is_afresh,
            changes: changes.unwrap_or_default(),
            loaded: if is_afresh { Loaded::Nothing } else { follow.loaded },
        };
        if update.loaded != Loaded::All {
            let rows = self.context.settings.feed_rows as usize;
            let add = move || add_page(&mut update, &state, set, rows).map(|()| update);
            update = voter.read(add).await.ok()?;
        }
        Some(News::Update(Box::new(update)))
    }
}

/// Each page is from a later state than the last, and the changes in between come with it. So a
/// table of any size is loaded while it changes, and nothing is held still for it.
fn add_page(update: &mut Update, state: &State, set: SetId, rows: usize) -> index::Result<()> {
    let after = if let Loaded::Through(last) = update.loaded { Some(last) } else { None };
    let page = state.packs_after(set, after, rows)?;
    update.loaded = page.get(rows - 1).map_or(Loaded::All, |&(last, _)| Loaded::Through(last));
    update.changes.extend(page.into_iter().map(|(id, pack)| (id, Some(pack))));
    Ok(())
}

fn reach(questions: &[AnyQuestion]) -> Reach {
    questions.iter().map(AnyQuestion::reach).max().unwrap_or(Reach::Row)
}
