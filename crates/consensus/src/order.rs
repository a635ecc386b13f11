//! The order of writes and the replicated state, as the rest of a server sees them.
//!
//! A server of the set that votes is a [`Voter`], and has the whole state. Any other server is a
//! [`Subscriber`], and goes through a voter. The code that writes, reads and keeps shares need not
//! know which. If the role changes, whatever is under way is repeated in the new one.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardwright_api::{BucketConfig, Phase, Result};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{ServerId, SetId};
use shardwright_core::model::record::Record;
use shardwright_core::model::set::{SetView, Size};
use shardwright_core::model::stored::Format;
use shardwright_core::policy::room::Room;
use shardwright_core::policy::slowness;
use shardwright_core::state::query::Query;
use shardwright_core::voting::disk_budget::RecordLimit;
use shardwright_runtime::context::Context;
use shardwright_runtime::watch::Watch;

use crate::subscriber::Subscriber;
use crate::voter::Voter;

/// A transfer of this size could delay the leader's Raft messages. Below it, a message costs more
/// than its bytes do.
const BULK_BYTES: usize = 128 << 10;

/// This server's access to the replicated state.
#[derive(Clone)]
pub struct Order(Arc<Watch<Role>>);

/// How it has that access at present.
#[derive(Clone)]
pub enum Role {
    /// The server runs Raft.
    Voter(Arc<Voter>),
    /// The server relies on a voter.
    Subscriber(Arc<Subscriber>),
}

impl Role {
    fn is(&self, other: &Role) -> bool {
        match (self, other) {
            (Role::Voter(one), Role::Voter(other)) => Arc::ptr_eq(one, other),
            (Role::Subscriber(one), Role::Subscriber(other)) => Arc::ptr_eq(one, other),
            _ => false,
        }
    }
}

impl Order {
    /// The access of a server that starts in this role.
    pub fn new(role: Role) -> Order {
        Order(Arc::new(Watch::new(role)))
    }

    /// The present role.
    pub fn role(&self) -> Role {
        self.0.get()
    }

    /// Changes to a role whose state is no older.
    pub fn assume(&self, role: Role) {
        self.0.set(role);
    }

    /// Returns once this is not the server's role any more.
    pub async fn left(&self, role: Role) {
        self.0.wait(|now| (!now.is(&role)).then_some(())).await;
    }

    /// Does `work`, and begins it again if the role changes first.
    async fn in_role<F: Future>(&self, work: impl Fn(Role) -> F) -> F::Output {
        loop {
            let role = self.role();
            tokio::select! {
                biased;
                outcome = work(role.clone()) => return outcome,
                () = self.left(role) => {}
            }
        }
    }

    /// What this server knows of its own set. It may be stale; see [`Order::current`].
    pub fn set_view(&self) -> SetView {
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.set_view_of(&voter.state().meta),
            Role::Subscriber(subscriber) => subscriber.set_view(),
        })
    }

    /// A bucket's configuration, as far as this server knows. Every request calls this, so it does
    /// not copy the catalog.
    pub fn config_of(&self, bucket: &str) -> Option<Arc<BucketConfig>> {
        self.peek_catalog(|catalog| catalog.configs.get(bucket).cloned())
    }

    /// Looks something up in this server's copy of the catalog.
    pub fn peek_catalog<T>(&self, find: impl Fn(&Catalog) -> T + Copy) -> T {
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.peek_catalog(find),
            Role::Subscriber(subscriber) => subscriber.peek_catalog(find),
        })
    }

    /// Whether a set has been drained and removed, as far as this server knows.
    pub fn has_left(&self, set: SetId) -> bool {
        let find = |catalog: &Catalog| catalog.is(set, Phase::Removed);
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.peek_catalog(find),
            Role::Subscriber(subscriber) => subscriber.peek_catalog(find),
        })
    }

    /// A set view that includes every write acknowledged, by any server, before this call.
    pub async fn current(&self) -> SetView {
        self.in_role(|role| async move {
            match role {
                Role::Voter(voter) => voter.set_view_of(&voter.current().await.meta),
                Role::Subscriber(subscriber) => subscriber.current().await,
            }
        })
        .await
    }

    /// Whether the records of this level may be proposed. The answer is linearizable.
    pub async fn has_level(&self, level: Format) -> bool {
        self.set_view().level >= level || self.current().await.level >= level
    }

    /// Waits until this server's set view passes a test.
    pub async fn wait(&self, passes: impl Fn(&SetView) -> bool) {
        let passes = &passes;
        self.in_role(|role| async move {
            match role {
                Role::Voter(voter) => {
                    voter.wait(|meta| passes(&voter.set_view_of(meta)).then_some(())).await
                }
                Role::Subscriber(subscriber) => subscriber.wait(passes).await,
            }
        })
        .await
    }

    /// Answers a query linearizably.
    pub async fn ask<Q: Query>(&self, query: Q) -> Result<Q::Found> {
        let query = &query;
        self.in_role(|role| async move {
            match role {
                Role::Voter(voter) => voter.ask(query.clone()).await,
                Role::Subscriber(subscriber) => subscriber.ask(query.clone()).await,
            }
        })
        .await
    }

    /// Proposes a record until it has been applied, and returns its effect.
    pub async fn propose(&self, record: Record) -> Effect {
        let record = &Arc::new(record);
        self.in_role(|role| async move {
            match role {
                Role::Voter(voter) => voter.decide(record.clone()).await,
                Role::Subscriber(subscriber) => subscriber.propose(record).await,
            }
        })
        .await
    }

    /// Proposes a record once. The caller must notice by itself if the record is lost.
    pub fn propose_once(&self, record: Record) {
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.propose_once(record),
            Role::Subscriber(subscriber) => subscriber.propose_once(record),
        })
    }

    /// The leader, if this server knows of one.
    pub fn leader(&self) -> Option<ServerId> {
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.leader(),
            Role::Subscriber(subscriber) => subscriber.leader(),
        })
    }

    /// The free space that a majority of the voters has for the Raft log and the index.
    pub fn room(&self) -> Room {
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.disk_budget().room(),
            Role::Subscriber(subscriber) => subscriber.room(),
        })
    }

    /// How large a record a majority of the voters has room for.
    pub fn record_limit(&self) -> RecordLimit {
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.disk_budget().record_limit(),
            Role::Subscriber(subscriber) => subscriber.record_limit(),
        })
    }

    /// Whether fetching this many bytes from a server would delay the leader of a large set. Every
    /// request waits for the leader's messages, and those would queue behind the bytes.
    pub fn would_delay_leader(&self, context: &Context, server: ServerId, bytes: usize) -> bool {
        let is_large_set = slowness::max_slow_servers(context.identity.shape) > 0;
        is_large_set && bytes >= BULK_BYTES && self.leader() == Some(server)
    }

    /// How much each set holds, as far as this server knows.
    pub fn sizes(&self) -> BTreeMap<SetId, Size> {
        self.0.peek(|role| match role {
            Role::Voter(voter) => voter.state().meta.sizes(),
            Role::Subscriber(subscriber) => subscriber.sizes(),
        })
    }

    /// The voter that this server relies on, which is `me` if it votes, and a future that completes
    /// when it switches to another.
    pub fn nearest_voter(&self, me: ServerId) -> (ServerId, impl Future<Output = ()>) {
        let role = self.role();
        let subscriber = if let Role::Subscriber(it) = &role { Some(it.clone()) } else { None };
        let voter = subscriber.as_ref().map_or(me, |subscriber| subscriber.relay());
        let replaced = async move {
            let Some(subscriber) = subscriber else { return self.left(role).await };
            tokio::select! {
                biased;
                () = subscriber.left(voter) => {}
                () = self.left(role) => {}
            }
        };
        (voter, replaced)
    }

    /// This server's voter, while it has one.
    pub fn voter(&self) -> Option<Arc<Voter>> {
        self.0.peek(|role| match role {
            Role::Voter(voter) => Some(voter.clone()),
            Role::Subscriber(_) => None,
        })
    }
}
