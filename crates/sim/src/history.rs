//! The history of a run: the clients' requests, their answers, and when each was called and
//! returned.

use std::ops::Range;

use bytes::Bytes;
use shardwright_api::{
    Attributes, Command, Etag, Line, ListRequest, LogRequest, Name, Position, Refusal, Span,
};

use crate::rng::SimRng;

/// A value that no other write has. Its ETag encodes its seed and size, from which every byte can
/// be regenerated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Value {
    pub seed: u64,
    pub size: u64,
}

impl Value {
    pub fn of(etag: Etag) -> Value {
        let bits = u128::from_be_bytes(etag.md5);
        Value { seed: (bits >> 64) as u64, size: bits as u64 }
    }

    /// The value that a command carries, if it carries one.
    pub fn carried_by(command: &Command) -> Option<Value> {
        match command.plain() {
            Command::Put { attributes, .. } | Command::Append { attributes, .. } => {
                Some(Value::of(attributes.etag))
            }
            _ => None,
        }
    }

    pub fn etag(self) -> Etag {
        Etag::of((u128::from(self.seed) << 64 | u128::from(self.size)).to_be_bytes())
    }

    pub fn attributes(self) -> Attributes {
        Attributes {
            etag: self.etag(),
            headers: self.seed.to_le_bytes()[..self.seed as usize % 4].to_vec(),
            ..Attributes::default()
        }
    }

    pub fn bytes(self) -> Bytes {
        let mut bytes = vec![0; self.size as usize];
        SimRng::new(self.seed).fill(&mut bytes);
        bytes.into()
    }
}

/// A value and the position of the write that made it.
pub type Version = (Position, Value);

#[derive(Clone, Debug)]
pub enum Request {
    Write(Command),
    Head(Name),
    Get(Name, Option<Span>),
    List(ListRequest),
    Log(LogRequest),
    Buckets,
}

impl Request {
    /// Whether it may be made again, and still take effect only once.
    pub fn is_repeatable(&self) -> bool {
        matches!(self, Request::Write(Command::Append { idempotency_key: Some(_), .. }))
    }
}

/// The answer to a request. It omits the bytes of values, which clients check on arrival.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    Written(Position),
    Refused(Refusal),
    Described(Version),
    Fetched(Version, Range<u64>),
    Listed {
        objects: Vec<(String, Version)>,
        more: bool,
    },
    Lines(Vec<Line>),
    Buckets(Vec<String>),
    /// The server promised that nothing happened.
    Declined,
    /// An error, a crash or a timeout. A write may have happened, or may yet.
    Unknown,
}

/// One request and its answer. Its times are counted in the world's turns.
#[derive(Clone, Debug)]
pub struct Operation {
    pub request: Request,
    pub called: u64,
    pub answer: Answer,
    pub returned: u64,
}

impl Answer {
    /// Whether it says anything about the state of the store.
    pub fn is_definite(&self) -> bool {
        !matches!(self, Answer::Declined | Answer::Unknown)
    }
}
