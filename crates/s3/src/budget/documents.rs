//! The memory that an operation with an XML or JSON body or answer reserves before it begins.
//!
//! An answer's size is known only once it has been built. So an operation reserves the most that it
//! could need, and afterwards keeps only the answer's size. That also limits how many such
//! operations run at once, and with them the large Raft records of bulk deletes and configuration.

use s3s::{S3Result, s3_error};

use super::pool::{Reservation, UNCOUNTED_BYTES};
use crate::reply::Reply;

/// One entry of a listing or of the log. Escaping can make a key of 1,024 bytes six times as long.
pub const ENTRY_BYTES: usize = 8 << 10;
pub const PAGE_ENTRIES: usize = 1000;
pub const PAGE_BYTES: usize = PAGE_ENTRIES * ENTRY_BYTES;
/// The status, or the metrics, of a cluster of 1,000 servers and 10,000 buckets.
pub const STATUS_BYTES: usize = 2 << 20;
/// The parsed form of an element can take this much, however short its text.
const TAG_BYTES: usize = 256;
/// Enough for 10,000 parts, each with its number, its entity tag and five checksums.
const MAX_TAGS: usize = 170_000;

/// The memory for the parsed form of a body.
pub fn parsed_bytes(document: &[u8]) -> S3Result<usize> {
    if document.len() <= UNCOUNTED_BYTES {
        return Ok(0);
    }
    let tags = document.iter().filter(|&&byte| byte == b'<').count();
    if tags > MAX_TAGS {
        return Err(s3_error!(MalformedXML, "a document has at most {MAX_TAGS} tags"));
    }
    Ok(document.len() + tags * TAG_BYTES)
}

/// Shrinks a reservation to the size of a buffered reply, and keeps it until the reply has been
/// sent.
pub fn attach(reservation: Reservation, mut reply: Reply) -> Reply {
    if let Some(answer) = reply.body().bytes().filter(|answer| !answer.is_empty()) {
        *reply.body_mut() = reservation.attach(answer).into();
    }
    reply
}
