//! The order of writes and the replicated state, as the rest of a server sees them.
//!
//! A server of the first set is a [`Voter`], and has the whole state. Any other server is a
//! [`Subscriber`], and goes through a voter. The code that writes, reads and keeps shares need not
//! know which.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardwright_api::{BucketConfig, Phase, Result};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::record::Record;
use shardwright_core::model::set::{SetView, Size};
use shardwright_core::policy::room::Room;
use shardwright_core::policy::slowness;
use shardwright_core::state::query::Query;
use shardwright_core::voting::disk_budget::RecordLimit;
use shardwright_runtime::context::Context;

use crate::subscriber::Subscriber;
use crate::voter::Voter;

/// A transfer of this size could delay the leader's Raft messages. Below it, a message costs more
/// than its bytes do.
const BULK_BYTES: usize = 128 << 10;

/// This server's access to the replicated state.
#[derive(Clone)]
pub enum Order {
    /// The server runs Raft.
    Voter(Arc<Voter>),
    /// The server relies on a voter.
    Subscriber(Arc<Subscriber>),
}

impl Order {
    /// What this server knows of its own set. It may be stale; see [`Order::current`].
    pub fn set_view(&self) -> SetView {
        match self {
            Order::Voter(voter) => voter.state().meta.voters_set_view(),
            Order::Subscriber(subscriber) => subscriber.set_view(),
        }
    }

    /// A bucket's configuration, as far as this server knows. Every request calls this, so it does
    /// not copy the catalog.
    pub fn config_of(&self, bucket: &str) -> Option<Arc<BucketConfig>> {
        let find = |catalog: &Catalog| catalog.configs.get(bucket).cloned();
        match self {
            Order::Voter(voter) => voter.peek_catalog(find),
            Order::Subscriber(subscriber) => subscriber.peek_catalog(find),
        }
    }

    /// Whether a set has been drained and removed, as far as this server knows.
    pub fn has_left(&self, set: SetId) -> bool {
        let find = |catalog: &Catalog| catalog.is(set, Phase::Removed);
        match self {
            Order::Voter(voter) => voter.peek_catalog(find),
            Order::Subscriber(subscriber) => subscriber.peek_catalog(find),
        }
    }

    /// A set view that includes every write acknowledged, by any server, before this call.
    pub async fn current(&self) -> SetView {
        match self {
            Order::Voter(voter) => voter.current().await.meta.voters_set_view(),
            Order::Subscriber(subscriber) => subscriber.current().await,
        }
    }

    /// Waits until this server's set view passes a test.
    pub async fn wait(&self, passes: impl Fn(&SetView) -> bool) {
        match self {
            Order::Voter(voter) => {
                voter.wait(|meta| passes(&meta.voters_set_view()).then_some(())).await
            }
            Order::Subscriber(subscriber) => subscriber.wait(passes).await,
        }
    }

    /// Answers a query linearizably.
    pub async fn ask<Q: Query>(&self, query: Q) -> Result<Q::Found> {
        match self {
            Order::Voter(voter) => voter.ask(query).await,
            Order::Subscriber(subscriber) => subscriber.ask(query).await,
        }
    }

    /// Proposes a record until it has been applied, and returns its effect.
    pub async fn propose(&self, record: Record) -> Effect {
        match self {
            Order::Voter(voter) => voter.decide(record).await,
            Order::Subscriber(subscriber) => subscriber.propose(record).await,
        }
    }

    /// Proposes a record once. The caller must notice by itself if the record is lost.
    pub fn propose_once(&self, record: Record) {
        match self {
            Order::Voter(voter) => voter.propose_once(record),
            Order::Subscriber(subscriber) => subscriber.propose_once(record),
        }
    }

    /// The leader, if this server knows of one.
    pub fn leader(&self) -> Option<ServerId> {
        match self {
            Order::Voter(voter) => voter.leader(),
            Order::Subscriber(subscriber) => subscriber.leader(),
        }
    }

    /// The free space that a majority of the voters has for the Raft log and the index.
    pub fn room(&self) -> Room {
        match self {
            Order::Voter(voter) => voter.disk_budget().room(),
            Order::Subscriber(subscriber) => subscriber.room(),
        }
    }

    /// How large a record a majority of the voters has room for.
    pub fn record_limit(&self) -> RecordLimit {
        match self {
            Order::Voter(voter) => voter.disk_budget().record_limit(),
            Order::Subscriber(subscriber) => subscriber.record_limit(),
        }
    }

    /// Whether fetching this many bytes from a server would delay the leader of a large set. Every
    /// request waits for the leader's messages, and those would queue behind the bytes.
    pub fn would_delay_leader(&self, context: &Context, server: ServerId, bytes: usize) -> bool {
        let is_large_set = slowness::max_slow_servers(context.identity.shape) > 0;
        is_large_set && bytes >= BULK_BYTES && self.leader() == Some(server)
    }

    /// How much each set holds, as far as this server knows.
    pub fn sizes(&self) -> BTreeMap<SetId, Size> {
        match self {
            Order::Voter(voter) => voter.state().meta.sizes(),
            Order::Subscriber(subscriber) => subscriber.sizes(),
        }
    }

    /// The voter that this server relies on, which is `me` if it votes, and a future that completes
    /// when it switches to another.
    pub fn nearest_voter(&self, me: ServerId) -> (ServerId, impl Future<Output = ()>) {
        let voter = match self {
            Order::Voter(_) => me,
            Order::Subscriber(subscriber) => subscriber.relay(),
        };
        let replaced = async move {
            match self {
                Order::Voter(_) => std::future::pending().await,
                Order::Subscriber(subscriber) => subscriber.left(voter).await,
            }
        };
        (voter, replaced)
    }

    /// This server's voter, if it is in the first set.
    pub fn voter(&self) -> Option<&Arc<Voter>> {
        match self {
            Order::Voter(voter) => Some(voter),
            Order::Subscriber(_) => None,
        }
    }
}
