//! The state machine and the records that the scripts about writes have in common.

use std::sync::Arc;

use shardwright_api::{Attributes, Command, Condition, Etag, Key};
use shardwright_core::model::ids::{BatchId, ServerId, SessionId, SetId};
use shardwright_core::model::record::{Action, Batch, NewPack, Record, Write};
use shardwright_core::model::session::Release;
use shardwright_core::state::machine::Machine;
use shardwright_erasure::Shape;

use crate::index::MemoryIndex;

pub fn machine(shape: Shape) -> Machine {
    Machine::open(Arc::new(MemoryIndex::default()), shape).unwrap()
}

/// The first two entries of every log. They open a session, and create a bucket at position 1.
pub fn preamble() -> [Record; 2] {
    let create = Command::CreateBucket { bucket: "videos".into(), is_public: false };
    let write = Write { action: Action::Client(create), slices: Vec::new() };
    [
        Record::OpenSession { set: SetId::FIRST, server: ServerId(0), nonce: 1, seen: 0 },
        Record::Batch(batch(0, 0, Vec::new(), vec![write])),
    ]
}

/// A batch of that session.
pub fn batch_id(sequence: u64) -> BatchId {
    BatchId { session: SessionId(1), sequence }
}

pub fn batch(sequence: u64, time_ms: u64, packs: Vec<NewPack>, writes: Vec<Write>) -> Batch {
    let release = Release::default();
    Batch {
        id: batch_id(sequence),
        set: SetId::FIRST,
        release,
        time_ms,
        ordered: None,
        digest: Default::default(),
        packs,
        writes,
    }
}

pub fn key(name: &str) -> Key {
    Key { bucket: "videos".into(), key: name.into() }
}

pub fn put(name: &str) -> Action {
    let attributes =
        Attributes { etag: Etag::of([0; 16]), headers: Vec::new(), ..Attributes::default() };
    Action::Client(Command::Put { key: key(name), attributes, condition: Condition::Always })
}
