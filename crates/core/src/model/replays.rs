//! The writes that a recovery has yet to replay.
//!
//! The source of `cluster recover` cannot know whether the *tail* of its Raft log was committed. If it
//! was, those writes were acknowledged, and must not be lost. If it was not, other writes may have had
//! their positions, and their bytes may have been freed. So the recovered history ends before the tail,
//! and each of its writes waits as a [`Replay`] until the sets have said whether they have its bytes.
//! It then takes effect at a new position, or is dropped.
//!
//! | key | value |
//! |---|---|
//! | `vi` idempotency key | nothing: an undecided append has this key |
//! | `vk` the key of a value's row | the [`Replay`]s of that object and its uploads, or of that append |
//! | `vp` a position in a tail | that write's new position, or `None` while it is undecided |
//! | `vw` a new position | the position that the write had at first |

use serde::{Deserialize, Serialize};
use shardwright_api::{Author, Command, Name, Position, Step, UploadId, Versioning, unseal};

use crate::model::ids::ServerId;
use crate::model::rows;

/// Far above the ids of clients' uploads, and below those that part GC makes up.
const FIRST_HELD: UploadId = 1 << 62;

/// A write of a tail that has neither been replayed nor dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replay {
    /// Replays are numbered in the order of their writes.
    pub number: u64,
    /// The positions that it has had: none for a part, and several if its replay was in a tail too.
    pub positions: Vec<Position>,
    /// The write. Its condition held, and has been removed.
    pub command: Command,
    /// The administrator whose command it is, if it needs one.
    pub author: Option<Author>,
    /// When it was ordered, as the bits of a [`Date`](shardwright_api::Date).
    pub time_ms: u64,
    /// The server that received it.
    pub gateway: ServerId,
    /// Its bucket's versioning at the time, which decides what it replaces.
    pub versioning: Versioning,
}

/// What is to become of one [`Replay`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// Its [`Replay::name`].
    pub name: Name,
    /// Its number.
    pub number: u64,
    /// Whether its bytes can be read, so that it is replayed. Otherwise it is dropped.
    pub is_readable: bool,
}

impl Replay {
    /// The key that it concerns, or the first position of an append.
    pub fn name(&self) -> Name {
        match self.command.key() {
            Some(key) => Name::Key(key.clone()),
            None => Name::Position(self.positions.first().copied().unwrap_or(Position(0))),
        }
    }

    /// Where its value is kept meanwhile: as the part of an upload that no client can name. So
    /// compaction and the search for moved values treat it like any other.
    pub(crate) fn held_row(&self) -> Vec<u8> {
        rows::part(FIRST_HELD.wrapping_add(self.number), 1)
    }

    /// Whether it gives its key another object, or none.
    pub fn changes_object(&self) -> bool {
        !self.positions.is_empty() && self.command.key().is_some()
    }

    /// The upload that it is a step of, and the number of its part unless it is the completion.
    pub fn step(&self) -> Option<(UploadId, Option<u16>)> {
        match self.command.step()? {
            Step::Part { upload, number, .. } => Some((*upload, Some(*number))),
            step => Some((step.upload()?, None)),
        }
    }
}

/// The key of the row with the replays of the value whose own row has this key.
pub(crate) fn row(value_row: &[u8]) -> Vec<u8> {
    [b"vk", value_row].concat()
}

/// The row that marks an append's idempotency key, if it has one.
pub(crate) fn idempotency(command: &Command) -> Option<Vec<u8>> {
    match (command.idempotency_key(), command.plain()) {
        (Some(key), _) => Some([b"vi", unseal(key).0.as_bytes()].concat()),
        // An append's id stands in for its key. No client's key has a zero byte.
        (None, Command::Append { .. } | Command::Refuse { key: None, .. }) => {
            Some([&b"vi\0"[..], &command.id()?.digest].concat())
        }
        _ => None,
    }
}

pub(crate) fn new_position(old: Position) -> Vec<u8> {
    [b"vp", &old.0.to_be_bytes()[..]].concat()
}

pub(crate) fn old_position(new: Position) -> Vec<u8> {
    [b"vw", &new.0.to_be_bytes()[..]].concat()
}
