//! What a subscriber and its relay say to each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{PackId, ServerId, SetId};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::record::Record;
use shardwright_core::model::rows::{Pack, PackPage};
use shardwright_core::model::set::{SetView, Size};
use shardwright_core::policy::room::Room;
use shardwright_core::state::query::AnyQuery;

/// Rows of one set's pack table that have changed. `None` means that the pack is dead.
pub type Changes = Vec<(PackId, Option<Pack>)>;

/// What a relay is asked to do. Each gets the [`RelayReply`] of the same name, or a refusal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayRequest {
    /// Would it make a good relay for a server that has followed up to this Raft index?
    Probe { since: u64, stale: Option<StaleRows> },
    /// Propose this until it has had its effect.
    Propose(Record),
    /// Answer these from a state that is current.
    Ask(Vec<AnyQuery>),
    /// Say what has happened to the asker's set.
    Follow(Follow),
    /// Has the asker's set been removed? Even a server that cannot start may ask.
    IsRemoved,
    /// Send a page of the asker's pack table, from a state that continues the history `followed`. A
    /// voter asks this when it has no room to catch up.
    PackTable { from: PackId, followed: Lineage },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Follow {
    /// The Raft index that the asker has reached. The answer is never from an earlier one.
    pub since: u64,
    /// The history that it has followed, in this run or an earlier one. The answer continues that.
    pub followed: Lineage,
    /// The answer must be from a state that is current.
    pub is_urgent: bool,
    /// The part of its pack table that has not got as far as `since`.
    pub stale: Option<StaleRows>,
}

/// How far a subscriber has got with a pass over the pack table, in the order of its ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleRows {
    /// The pass goes on at this id.
    pub from: PackId,
    /// The rows from there on are right as of this Raft index. At 0 there were none.
    pub as_of: u64,
    /// If changes were missed during the pass, the earlier rows are right only as of this index, and
    /// another pass follows.
    pub again: Option<u64>,
}

impl StaleRows {
    pub fn whole_table(as_of: u64) -> StaleRows {
        StaleRows { from: PackId::FIRST, as_of, again: None }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum RelayReply {
    Probe(RelayStatus),
    Propose(Effect),
    /// The answers to the first so many. The rest did not fit, or there was no time for them.
    Ask(Vec<Bytes>),
    Follow(RelayStatus, FollowReply),
    IsRemoved(bool),
    /// Both are from the same state.
    PackTable(Box<SetView>, PackPage),
}

/// How a voter is placed to relay.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RelayStatus {
    pub leader: Option<ServerId>,
    /// It leads, is slow or leaving, applies more slowly than most voters, has a full disk, or would
    /// have to send the asker its whole pack table. So another would do better.
    pub is_busy: bool,
    /// The room that a majority of the voters has.
    pub room: Room,
}

impl RelayStatus {
    pub fn rank(self) -> (bool, bool) {
        (self.leader.is_some(), !self.is_busy)
    }

    pub fn is_good(self) -> bool {
        self.rank() == (true, true)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FollowReply {
    None,
    /// The set has not enlisted yet.
    Unknown,
    Removed,
    Update(Box<Update>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    pub set_view: SetView,
    /// Unless the asker has it.
    pub catalog: Option<Arc<Catalog>>,
    pub sizes: BTreeMap<SetId, Size>,
    /// The changes to the pack table since the asker's state, if they are known.
    pub changes: Changes,
    /// The next parts of the table that the asker needs.
    pub pages: Vec<PackPage>,
    /// What it lacks even with these.
    pub stale: Option<StaleRows>,
}
