//! Catching a bit that flips in a write's key or headers before the service has checksummed them.
//!
//! They lie in memory for as long as the body takes to arrive. So the request's head is read twice, and
//! the write is made only if the two readings agree.

use shardwright_api::{Error, Key, Result, checksum};

use crate::request::head::{RESERVED, split};
use crate::request::{Request, query};

/// The checksums of a bucket's name and of a key.
#[derive(Clone, Copy, PartialEq)]
pub struct Target([u32; 2]);

impl Target {
    /// The object that a request writes. Its path is decoded anew.
    pub fn asked_by(request: &Request) -> Option<Target> {
        if request.reads() || request.bucket == RESERVED || request.key.is_empty() {
            return None;
        }
        Some(Target::named(split(&query::decode(request.head.uri.path()).ok()?)))
    }

    pub fn of(key: &Key) -> Target {
        Target::named((&key.bucket, &key.key))
    }

    fn named((bucket, key): (&str, &str)) -> Target {
        Target([bucket, key].map(|name| checksum(name.as_bytes())))
    }
}

/// Fails unless two readings agree.
pub fn compare<T: PartialEq>(first: T, second: T) -> Result<()> {
    if first != second {
        tracing::error!(
            event = "memory_error",
            "a request has changed in this server's memory, and was refused: test its memory"
        );
        return Err(Error::Corrupted);
    }
    Ok(())
}
