//! How a row or a record says which format it is in.
//!
//! It is postcard, after a *mark* that names the format in which its type last changed. Nothing is
//! rewritten by an upgrade: what has an earlier mark is converted whenever it is read, by
//! [`migration`](super::migration).
//!
//! Before format 11 nothing had a mark, and a type that has not changed since still has none. A mark
//! is the format's number as a varint that is padded to two bytes. Every unmarked row or record is
//! empty or begins with a varint, and postcard never pads one, so neither is taken for the other.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::model::index::{IndexError, Result};

/// A version of all that is stored and sent, and of the rules by which records are applied. The one
/// that a cluster uses is its *level*: see [`upgrade`](crate::policy::upgrade).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub u8);

impl Format {
    /// The first in which no prefix is redundant, and values have hash trees.
    pub const V13: Format = Format(13);
    /// The first in which a follower may acknowledge what it has only archived. CHANGELOG.md has the rest.
    pub const V14: Format = Format(14);
    /// The lowest level at which this program runs. It writes this format until the level is raised.
    pub const BASE: Format = Format(12);
    /// The highest, at which a new cluster begins.
    pub const CURRENT: Format = Format::V14;

    /// The format that a row or a record is marked with, and its bytes after the mark.
    pub fn of(bytes: &[u8]) -> (Format, &[u8]) {
        match bytes {
            [first @ 0x80..=0xff, 0, body @ ..] => (Format(first & 0x7f), body),
            _ => (Format::UNMARKED, bytes),
        }
    }
}

/// The type of a row or a record.
pub trait Stored: DeserializeOwned {
    /// The format in which its encoding last changed.
    const SINCE: Format = Format::UNMARKED;

    /// Decodes and converts what was stored in a format before [`Stored::SINCE`].
    fn take_earlier(_format: Format, _body: &[u8]) -> Option<(Self, &[u8])> {
        None
    }

    /// Decodes the start of what was stored in `format`, and returns the rest too.
    fn take(format: Format, body: &[u8]) -> Option<(Self, &[u8])> {
        match format == Self::SINCE {
            true => postcard::take_from_bytes(body).ok(),
            false => Self::take_earlier(format, body),
        }
    }
}

/// The bytes of a row or a record.
pub fn encode<T: Stored + Serialize>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_to(value, &mut bytes);
    bytes
}

/// Adds those bytes to others.
pub(crate) fn encode_to<T: Stored + Serialize>(value: &T, bytes: &mut Vec<u8>) {
    if T::SINCE > Format::UNMARKED {
        bytes.extend([0x80 | T::SINCE.0, 0]);
    }
    *bytes = postcard::to_extend(value, std::mem::take(bytes)).expect("a row serializes");
}

/// Decodes a row of this format or an earlier one, or the start of one.
pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T> {
    Ok(take(bytes)?.0)
}

/// Like [`decode`], but also returns the bytes that follow.
pub(crate) fn take<T: Stored>(bytes: &[u8]) -> Result<(T, &[u8])> {
    let (format, body) = Format::of(bytes);
    T::take(format, body).ok_or_else(|| match format > Format::CURRENT {
        true => IndexError::Unsupported(format!("version {}, not {}", format.0, Format::CURRENT.0)),
        false => IndexError::Invalid(format!("a row is no {}", std::any::type_name::<T>())),
    })
}

/// Serializes what is neither a row nor a record, and so has no mark.
pub fn unmarked(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("a value serializes")
}
