//! The messages by which the voters' role [passes to another set](shardwright_core::model::seat).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardwright_api::checksum;
use shardwright_core::model::ids::ServerId;
use shardwright_core::model::numbering::Numbering;
use shardwright_core::model::seat::Seat;
use shardwright_core::state::machine::Committed;

/// Which set votes, and all that a server needs to reach it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signpost {
    pub seat: Seat,
    pub numbering: Numbering,
    /// Those of the servers that the seat lets vote, as far as they are confirmed.
    pub addresses: BTreeMap<ServerId, String>,
}

impl Signpost {
    /// It travels with this, since one corrupt number could otherwise make every voter retire.
    pub fn checksum(&self) -> u32 {
        checksum(&postcard::to_extend(self, Vec::new()).expect("a message serializes"))
    }
}

/// What a voter answers to an heir that asks for entries.
#[derive(Debug, Serialize, Deserialize)]
pub enum Bequest {
    /// The next ones, if any have been committed.
    Entries(Vec<Committed>),
    /// The heir must first copy a checkpoint that has reached this Raft index.
    CopyFirst(u64),
}
