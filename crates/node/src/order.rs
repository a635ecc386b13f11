//! The order and its state, as the rest of a server sees them.
//!
//! A server of the first set is a [`Voter`], and has the whole state. Any other is a
//! [`Subscriber`], and goes through a voter. Gateway, holder and reader cannot tell which.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardwright_api::{BucketConfig, Result};
use shardwright_core::catalog::Catalog;
use shardwright_core::effect::Effect;
use shardwright_core::ids::{Incarnation, PackId, ServerId, SetId};
use shardwright_core::ledger::{Contradiction, Page};
use shardwright_core::question::Question;
use shardwright_core::record::Record;
use shardwright_core::rows::Pack;
use shardwright_core::set::{Excerpt, Size};
use shardwright_core::strain;

use crate::context::{Context, Stop};
use crate::message::Room;
use crate::subscriber::Subscriber;
use crate::voter::Voter;

/// Under this, a message costs more than its bytes.
const BULK_BYTES: usize = 128 << 10;

/// Rows of one set's pack table that have changed. `None` means that the pack is dead.
pub(crate) type Changes = Vec<(PackId, Option<Pack>)>;

/// Whoever follows the set's pack table. While that is being loaded, it lags the state that others read.
pub(crate) trait Follower: Send + Sync {
    /// Moves on to a later state, of whose table it has every row once it has these changes.
    fn follow(&self, excerpt: Excerpt, changes: Changes) -> Result<(), Contradiction>;
    /// Takes in some rows of a later state, without moving on to it.
    fn absorb(&self, later: &Excerpt, changes: &Changes) -> Result<(), Contradiction>;
    /// Likewise for a part of a page, which begins at `from`. Returns the id at which to go on.
    fn load(&self, later: &Excerpt, page: &Page, from: PackId) -> Result<PackId, Contradiction>;
}

#[derive(Clone)]
pub(crate) enum Order {
    Voter(Arc<Voter>),
    Subscriber(Arc<Subscriber>),
}

impl Order {
    /// What this server knows of its own set. It may be stale; see [`Order::current`].
    pub(crate) fn excerpt(&self) -> Excerpt {
        match self {
            Order::Voter(voter) => voter.state().head.voters_excerpt(),
            Order::Subscriber(subscriber) => subscriber.excerpt(),
        }
    }

    /// A bucket's configuration, as far as this server knows. Every request asks, so nothing is
    /// copied.
    pub(crate) fn config_of(&self, bucket: &str) -> Option<Arc<BucketConfig>> {
        let find = |catalog: &Catalog| catalog.configs.get(bucket).cloned();
        match self {
            Order::Voter(voter) => voter.peek_catalog(find),
            Order::Subscriber(subscriber) => subscriber.peek_catalog(find),
        }
    }

    /// An excerpt that includes every write acknowledged, by any server, before this call.
    pub(crate) async fn current(&self) -> Excerpt {
        match self {
            Order::Voter(voter) => voter.current().await.head.voters_excerpt(),
            Order::Subscriber(subscriber) => subscriber.current().await,
        }
    }

    /// Waits until this server's excerpt passes a test.
    pub(crate) async fn wait(&self, passes: impl Fn(&Excerpt) -> bool) {
        match self {
            Order::Voter(voter) => {
                voter.wait(|head| passes(&head.voters_excerpt()).then_some(())).await
            }
            Order::Subscriber(subscriber) => subscriber.wait(passes).await,
        }
    }

    /// Answers a question from a state that is current.
    pub(crate) async fn ask<Q: Question>(&self, question: Q) -> Result<Q::Found> {
        match self {
            Order::Voter(voter) => voter.ask(question).await,
            Order::Subscriber(subscriber) => subscriber.ask(question).await,
        }
    }

    /// Proposes a record until it has had its effect.
    pub(crate) async fn propose(&self, record: Record) -> Effect {
        match self {
            Order::Voter(voter) => voter.propose(&record, |head| record.effect(head)).await,
            Order::Subscriber(subscriber) => subscriber.propose(record).await,
        }
    }

    /// Proposes a record once, for those who will notice by themselves if it is lost.
    pub(crate) fn suggest(&self, record: Record) {
        match self {
            Order::Voter(voter) => voter.suggest(record),
            Order::Subscriber(subscriber) => subscriber.suggest(record),
        }
    }

    pub(crate) fn leader(&self) -> Option<ServerId> {
        match self {
            Order::Voter(voter) => voter.leader(),
            Order::Subscriber(subscriber) => subscriber.leader(),
        }
    }

    /// The room that a majority of the voters has for the Raft log and the index.
    pub(crate) fn room(&self) -> Room {
        match self {
            Order::Voter(voter) => voter.room(),
            Order::Subscriber(subscriber) => subscriber.room(),
        }
    }

    /// Whether to keep optional work on this many bytes away from a server. That goes for one that
    /// is strained, and in a large set for the leader: every request waits for its messages, and
    /// those would queue behind the bytes.
    pub(crate) fn is_spared(&self, context: &Context, server: ServerId, bytes: usize) -> bool {
        let is_large_set = strain::most_strained(context.seat.shape) > 0;
        is_large_set && bytes >= BULK_BYTES && self.leader() == Some(server)
            || !context.peers.is_handy(server)
    }

    /// How much each set holds, as far as this server knows.
    pub(crate) fn sizes(&self) -> BTreeMap<SetId, Size> {
        match self {
            Order::Voter(voter) => voter.state().head.sizes(),
            Order::Subscriber(subscriber) => subscriber.sizes(),
        }
    }

    /// The voter that this server relies on, which is `me` if it votes, and a future that completes
    /// when it turns to another.
    pub(crate) fn nearest_voter(&self, me: ServerId) -> (ServerId, impl Future<Output = ()>) {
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

    pub(crate) fn voter(&self) -> Option<&Arc<Voter>> {
        match self {
            Order::Voter(voter) => Some(voter),
            Order::Subscriber(_) => None,
        }
    }
}

/// Whether the seat has passed to a later incarnation. It fails if another machine has the seat.
pub(crate) fn is_superseded(
    excerpt: &Excerpt,
    me: ServerId,
    incarnation: Incarnation,
    tenure: u64,
) -> Result<bool, Stop> {
    if excerpt.catalog.addresses.get(&me).is_some_and(|known| known.tenure > tenure) {
        return Err(Stop::Replaced);
    }
    Ok(excerpt.member(me).incarnation > incarnation)
}

#[cfg(test)]
mod tests {
    use shardwright_code::Shape;
    use shardwright_core::catalog::Address;
    use shardwright_core::head::Head;

    use super::*;

    #[test]
    fn a_machine_does_not_try_to_win_its_seat_back_from_a_later_tenure() {
        let mut excerpt = Head::genesis(Shape::new(3).unwrap()).voters_excerpt();
        let address = Address { at: "new:1".into(), has_moved: true, tenure: 7 };
        Arc::make_mut(&mut excerpt.catalog).addresses.insert(ServerId(1), address);
        Arc::make_mut(&mut Arc::make_mut(&mut excerpt.set).members)[1].incarnation = Incarnation(2);
        let check = |me, incarnation, tenure| {
            is_superseded(&excerpt, ServerId(me), Incarnation(incarnation), tenure)
        };
        assert_eq!(check(1, 1, 0), Err(Stop::Replaced));
        assert_eq!(check(1, 1, 7), Ok(true));
        assert_eq!(
            [check(1, 2, 7), check(1, 2, 8), check(0, 1, 0)],
            [Ok(false), Ok(false), Ok(false)]
        );
    }
}
