//! The messages between a subscriber and its relay.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shardwright_api::Time;
use shardwright_core::model::catalog::Catalog;
use shardwright_core::model::catalog_pages::{Inventory, Page};
use shardwright_core::model::effect::Effect;
use shardwright_core::model::ids::{PackId, ServerId, SetId};
use shardwright_core::model::lineage::Lineage;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::record::Record;
use shardwright_core::model::rows::{Pack, PackPage};
use shardwright_core::model::set::{SetView, Size};
use shardwright_core::policy::room::Room;
use shardwright_core::state::query::AnyQuery;
use shardwright_core::voting::disk_budget::RecordLimit;

/// Rows of one set's pack table that have changed. `None` means that the pack is dead.
pub type Changes = Vec<(PackId, Option<Pack>)>;

/// What a relay is asked to do. Each gets the [`RelayReply`] of the same name, or a refusal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RelayRequest {
    /// Would this voter be a good relay for a server that has followed this history?
    Probe { followed: Lineage, stale: Option<StaleRows> },
    /// Propose this record until it has taken effect. Off the ordering lane: only watch for that.
    Propose(Record),
    /// Answer these queries linearizably, from a state that continues this history.
    Ask(Vec<AnyQuery>, Lineage),
    /// Send the changes to the asker's set.
    Follow(Follow),
    /// Has the asker's set been removed? Even a server that cannot start may ask.
    IsRemoved,
    /// Send a page of the asker's pack table, from a state that continues the history `followed`. A
    /// voter asks this when it has no room to catch up.
    PackTable { from: PackId, followed: Lineage },
    /// From level 14: what is the number of the asker's newest label? The answer is linearizable. A voter
    /// asks this when it has much left to apply.
    Label,
    /// From level 14: what time is it? A subscriber asks this when its own set cannot say.
    Time,
}

impl RelayRequest {
    /// The history that the asker has followed, if the request names it.
    pub fn followed(&self) -> Option<&Lineage> {
        match self {
            RelayRequest::Probe { followed, .. }
            | RelayRequest::Ask(_, followed)
            | RelayRequest::Follow(Follow { followed, .. })
            | RelayRequest::PackTable { followed, .. } => Some(followed),
            RelayRequest::Propose(_)
            | RelayRequest::IsRemoved
            | RelayRequest::Label
            | RelayRequest::Time => None,
        }
    }
}

/// A subscriber's request for the changes to its set.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Follow {
    /// The sizes of the asker's set and of all before it, by its configuration.
    pub sizes: Numbering,
    /// The Raft index that the asker has reached. The answer is never from an earlier one.
    pub since: u64,
    /// The history that it has followed, in this run or an earlier one. The answer continues that.
    pub followed: Lineage,
    /// The answer must be linearizable: it must include every write acknowledged before now.
    pub is_urgent: bool,
    /// The part of the asker's pack table that is older than `since`.
    pub stale: Option<StaleRows>,
    /// Without this, it cannot be sent a catalog that has changed.
    pub held_pages: Option<HeldPages>,
}

/// The pages of the catalog that a subscriber has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldPages {
    pub inventory: Inventory,
    /// How many replies in a row have had only pages.
    pub replies: u8,
}

/// All that a subscriber lacks of a catalog.
#[derive(Debug, Serialize, Deserialize)]
pub struct CatalogUpdate {
    pub head: Catalog,
    pub pages: Vec<Page>,
}

/// The part of its pack table that a subscriber has yet to load. It loads the table in passes, in
/// the order of the packs' ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StaleRows {
    /// The pass continues at this id.
    pub from: PackId,
    /// The subscriber's rows from that id on are correct as of this Raft index. At 0 it has none.
    pub as_of: u64,
    /// If changes were missed during the pass, the rows before `from` are correct only as of this
    /// index, and another pass must follow.
    pub again: Option<u64>,
}

impl StaleRows {
    /// The start of a pass over a table that is correct as of this Raft index.
    pub fn whole_table(as_of: u64) -> StaleRows {
        StaleRows { from: PackId::FIRST, as_of, again: None }
    }
}

/// The answer to the [`RelayRequest`] of the same name.
#[derive(Debug, Serialize, Deserialize)]
pub enum RelayReply {
    Probe(RelayStatus),
    /// With the Raft index of the catalog's last change.
    Propose(Effect, u64),
    /// The answers to the first queries. The rest did not fit, and must be asked again.
    Ask(Vec<Bytes>),
    Follow(RelayStatus, FollowReply),
    IsRemoved(bool),
    /// A set view and a page of the pack table, both from the same state.
    PackTable(Box<SetView>, PackPage),
    Label(u64),
    Time(Option<Time>),
}

/// How suitable a voter is as a relay.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RelayStatus {
    pub leader: Option<ServerId>,
    /// Another voter would do better. This one leads, is slow or stopping, applies more slowly than
    /// most voters, has a full disk, or would have to send the asker its whole pack table.
    pub is_busy: bool,
    /// The free space that a majority of the voters has.
    pub room: Room,
    /// How large a record they have room for.
    pub record_limit: RecordLimit,
}

impl RelayStatus {
    /// Orders relays from worst to best. Knowing a leader matters more than not being busy.
    pub fn rank(self) -> (bool, bool) {
        (self.leader.is_some(), !self.is_busy)
    }

    /// Whether the voter knows a leader and is not busy.
    pub fn is_good(self) -> bool {
        self.rank() == (true, true)
    }
}

/// What has changed since the state that a subscriber has.
#[derive(Debug, Serialize, Deserialize)]
pub enum FollowReply {
    None,
    /// The set has not been added to the cluster yet.
    Unknown,
    Removed,
    Update(Box<Update>),
    /// The asker has followed a history that an operator has given up.
    GivenUp {
        /// F+1 other servers of its set follow the one that was kept, so it is to do the same.
        may_forget: bool,
    },
    /// The sets have these sizes, and not the asker's.
    OtherSizes(Numbering),
    /// Some of the pages of the catalog that the asker lacks. It must ask again, and say which it has.
    CatalogPages(Vec<Page>),
}

/// A later state of one set.
#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    pub set_view: SetView,
    /// The catalog, unless the asker has it already.
    pub catalog: Option<CatalogUpdate>,
    pub sizes: BTreeMap<SetId, Size>,
    /// The changes to the pack table since the asker's state, if they are known.
    pub changes: Changes,
    /// The next parts of the table that the asker needs.
    pub pages: Vec<PackPage>,
    /// What the asker will still have to load after these pages.
    pub stale: Option<StaleRows>,
}
