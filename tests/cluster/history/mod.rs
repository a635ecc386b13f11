//! A record of what clients asked, what they were told, and when; and checks that it is
//! linearizable.
//!
//! A [`Recorder`] makes each request once and notes the answer. Two checkers then judge the record:
//! [`positions`] is exact and uses the log, and [`registers`] is a library's general search.

mod doctored;
mod positions;
mod recorder;
mod registers;
mod traffic;

use std::time::Duration;

use shardwright_client::{Condition, Position};

pub use recorder::{Recorder, Tally};
pub use traffic::{Mix, Traffic};

/// The MD5 of a value, computed by the client from the bytes that it sent or received. No two
/// writes have the same bytes.
pub type Digest = String;

/// What a client names in order to read a value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Key(String),
    /// The position of an append.
    Position(Position),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Put { key: String, value: Digest, condition: Condition },
    Delete { key: String },
    Append { value: Digest },
    Get(Name),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Written(Position),
    ConditionFailed,
    Found(Position, Digest),
    Missing,
    /// Nothing happened: the request was not sent, or was refused.
    Declined,
    /// A write may have happened, or may yet.
    Unknown,
    /// An answer that is wrong whatever else has happened.
    Impossible(String),
}

/// One request. Its times are counted from the start of the recording.
#[derive(Clone, Debug)]
pub struct Operation {
    pub server: usize,
    pub request: Request,
    pub answer: Answer,
    pub called: Duration,
    pub returned: Duration,
}

impl Operation {
    pub fn is_acknowledged_write(&self) -> bool {
        matches!(self.answer, Answer::Written(_))
    }
}

/// Whether a condition is true of a key that holds this.
fn holds(condition: &Condition, held: Option<&Digest>) -> bool {
    match condition {
        Condition::Always => true,
        Condition::Leased(_) => unreachable!("no client takes a lease"),
        Condition::Absent => held.is_none(),
        Condition::Present => held.is_some(),
        Condition::Matches(digest) => held == Some(digest),
    }
}
