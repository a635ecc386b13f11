//! Objects that are uploaded in parts.
//!
//! Each part is a value of its own, and stays one. Completing an upload moves no bytes and rewrites
//! no part: it gives a key a [`Layout`], which says which parts make up its object.

use std::fmt;
use std::num::NonZeroU64;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Attributes, Condition, Info, Key, VersionId};

/// An upload's name: 1, 2, 3… in the order in which they were begun.
pub type UploadId = u64;

/// The first byte of what an upload was begun with, if its secret comes next. This is a stored format.
const HAS_SECRET: u8 = 3;

/// An upload's number as text. All have one width, so that they sort in the order in which they are listed.
pub fn upload_id_text(upload: UploadId) -> String {
    format!("{upload:016x}")
}

/// The number in an [`UploadName`], for uses that give no access to the upload.
pub fn parse_upload_id(text: &str) -> Option<UploadId> {
    UploadName::parse(text).map(|name| name.upload)
}

/// An upload's id as clients see it: its number, and then its secret.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct UploadName {
    /// Its number.
    pub upload: UploadId,
    /// What keeps others from guessing the id. An upload that was begun below level 14 has none.
    pub secret: Option<NonZeroU64>,
}

impl UploadName {
    /// The reverse of `to_string`.
    pub fn parse(text: &str) -> Option<UploadName> {
        let (upload, secret) = text.split_at_checked(16)?;
        let [upload, secret] = [upload, secret].map(|it| u64::from_str_radix(it, 16).ok());
        let name = UploadName { upload: upload?, secret: secret.and_then(NonZeroU64::new) };
        (name.to_string() == text).then_some(name)
    }

    /// The `headers` of a step that carries a secret. The rest are the front end's, and do not begin as these do.
    pub fn join_secret(secret: Option<NonZeroU64>, rest: &[u8]) -> Vec<u8> {
        secret.map_or(rest.into(), |it| [&[HAS_SECRET], &it.get().to_be_bytes()[..], rest].concat())
    }

    /// The reverse of [`UploadName::join_secret`].
    pub fn split_secret(headers: &[u8]) -> (Option<NonZeroU64>, &[u8]) {
        match headers.strip_prefix(&[HAS_SECRET]).and_then(<[u8]>::split_first_chunk) {
            Some((secret, rest)) => (NonZeroU64::new(u64::from_be_bytes(*secret)), rest),
            None => (None, headers),
        }
    }
}

impl fmt::Display for UploadName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&upload_id_text(self.upload))?;
        self.secret.map_or(Ok(()), |secret| write!(f, "{secret:016x}"))
    }
}

/// One step in the life of an upload. This is a stored format: add variants at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// Begins an upload, and keeps `headers` for the front end until it ends. What it returns is
    /// not a position, but the upload's id.
    Begin { headers: Vec<u8> },
    /// Keeps the uploaded value as a part, in place of any other with that number.
    Part { upload: UploadId, number: u16, attributes: Attributes },
    /// Puts an object that consists of parts, and frees the upload's others. This step alone takes
    /// a position. A repeat with the same tag returns the first completion's position, whatever its
    /// layout. From level 14, one with an empty layout needs the upload's secret as its `headers` too.
    ///
    /// The caller has checked the parts, so the state machine need not read them. `replaced` is the
    /// value of [`Pending::replaced`] before that check. If it has changed since, the step is
    /// refused.
    Complete { layout: Layout, replaced: u64, attributes: Attributes, condition: Condition },
    /// Ends an upload, and frees its parts.
    Abort { upload: UploadId },
}

impl Step {
    /// The upload that it continues.
    pub fn upload(&self) -> Option<UploadId> {
        match self {
            Step::Begin { .. } => None,
            Step::Part { upload, .. } | Step::Abort { upload } => Some(*upload),
            Step::Complete { layout, .. } => Some(layout.upload),
        }
    }
}

/// An upload that has been neither completed nor aborted. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    /// Its id.
    pub upload: UploadId,
    /// When it was begun, by its gateway's clock, in milliseconds since 1970.
    pub begun_ms: u64,
    /// What it was begun with.
    pub headers: Vec<u8>,
    /// How many parts it has.
    pub parts: u32,
    /// How many times one of them has been replaced.
    pub replaced: u64,
    /// The bytes of its parts, if its bucket's usage counts it. Format 10 counted none.
    pub counted_bytes: Option<u64>,
}

impl Pending {
    /// Its id, as clients see it.
    pub fn name(&self) -> UploadName {
        UploadName { upload: self.upload, secret: UploadName::split_secret(&self.headers).0 }
    }
}

/// Which parts of an upload make up an object, end to end. This is a stored format.
///
/// Clients number their parts consecutively and give all but the last the same size, so this is
/// nearly always two runs, however large the object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The upload.
    pub upload: UploadId,
    runs: Vec<Run>,
}

/// Parts of one size, whose numbers are consecutive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    first: u16,
    last: u16,
    part_bytes: u64,
}

impl Layout {
    /// The layout of parts with these numbers, which ascend, and these sizes.
    pub fn new(upload: UploadId, parts: impl IntoIterator<Item = (u16, u64)>) -> Layout {
        let mut runs: Vec<Run> = Vec::new();
        for (number, part_bytes) in parts {
            match runs.last_mut() {
                Some(run)
                    if run.part_bytes == part_bytes && run.last.checked_add(1) == Some(number) =>
                {
                    run.last = number
                }
                _ => runs.push(Run { first: number, last: number, part_bytes }),
            }
        }
        Layout { upload, runs }
    }

    /// The number of parts and the total size. It is `None` if there are no parts, or their numbers
    /// do not ascend.
    pub fn measure(&self) -> Option<(u32, u64)> {
        let mut parts = 0;
        let mut bytes = 0u64;
        let mut previous = None;
        for run in &self.runs {
            let count = u32::from(run.last.checked_sub(run.first)?) + 1;
            if previous.replace(run.last) >= Some(run.first) {
                return None;
            }
            parts += count;
            bytes = bytes.checked_add(run.part_bytes.checked_mul(count.into())?)?;
        }
        (parts > 0).then_some((parts, bytes))
    }

    /// Whether a part is in it.
    pub fn contains(&self, number: u16) -> bool {
        let at = self.runs.partition_point(|run| run.last < number);
        self.runs.get(at).is_some_and(|run| run.first <= number)
    }

    /// Each part's number, and the bytes of the object that it holds.
    pub fn parts(&self) -> impl Iterator<Item = (u16, Range<u64>)> {
        let sized = |run: &Run| (run.first..=run.last).zip(std::iter::repeat(run.part_bytes));
        self.runs.iter().flat_map(sized).scan(0u64, |end, (number, bytes)| {
            let start = std::mem::replace(end, end.saturating_add(bytes));
            Some((number, start..*end))
        })
    }
}

/// Which parts to list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartsRequest {
    /// The key that they are for.
    pub key: Key,
    /// Their upload, which must be pending.
    pub upload: UploadId,
    /// Only those with a higher number.
    pub after: u16,
    /// At most this many.
    pub limit: usize,
}

/// One page of a pending upload's parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartListing {
    /// The upload.
    pub pending: Pending,
    /// The parts, by number. Their positions mean nothing.
    pub parts: Vec<(u16, Info)>,
    /// Whether there are more.
    pub is_truncated: bool,
}

/// Which of an object's parts to describe. Here they are counted 1, 2, 3…, whatever their numbers
/// were in the upload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectPartsRequest {
    /// The object.
    pub key: Key,
    /// Its version, unless it is the current one.
    pub version: Option<VersionId>,
    /// How many to skip.
    pub after: u16,
    /// At most this many.
    pub limit: usize,
}

/// An object, and some of its parts. One that was put whole has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectParts {
    /// The whole object.
    pub info: Info,
    /// The bytes that each part holds of it, and what the part was uploaded with.
    pub parts: Vec<(Range<u64>, Attributes)>,
}

/// Which pending uploads to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UploadsRequest {
    /// Their keys. The limit counts uploads and common prefixes.
    pub keys: crate::ListRequest,
    /// Also those of the key `keys.after` itself, if their id is higher than this.
    pub after_upload: Option<UploadId>,
}

/// One page of pending uploads, by key and then by age.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadListing {
    /// Keys and their uploads.
    pub uploads: Vec<(String, Pending)>,
    /// Common prefixes.
    pub prefixes: Vec<String>,
    /// If there is more: the `after` and `after_upload` of the next page.
    pub next: Option<(String, Option<UploadId>)>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_one_spelling_and_its_secret_is_stored_as_it_always_was() {
        let secret = NonZeroU64::new(0xab);
        for (secret, text) in
            [(None, "0000000000000007"), (secret, "000000000000000700000000000000ab")]
        {
            assert!(UploadName::parse(text) == Some(UploadName { upload: 7, secret }));
            assert_eq!(
                UploadName::split_secret(&UploadName::join_secret(secret, &[1])),
                (secret, &[1][..])
            );
        }
        for secret in ["0000000000000000", "ab", "00000000000000AB", "é"] {
            assert_eq!(parse_upload_id(&format!("0000000000000007{secret}")), None);
        }
        assert_eq!(UploadName::join_secret(secret, &[1]), [3, 0, 0, 0, 0, 0, 0, 0, 0xab, 1]);
    }

    #[test]
    fn a_layout_gives_back_its_parts() {
        let layout = Layout::new(1, [(1, 5), (2, 5), (4, 5), (5, 0), (u16::MAX, 2)]);
        assert_eq!((layout.runs.len(), layout.measure()), (4, Some((5, 17))));
        let parts = [(1, 0..5), (2, 5..10), (4, 10..15), (5, 15..15), (u16::MAX, 15..17)];
        assert_eq!(layout.parts().collect::<Vec<_>>(), parts);
        assert_eq!((0..7).filter(|&at| layout.contains(at)).collect::<Vec<_>>(), [1, 2, 4, 5]);
    }

    #[test]
    fn a_layout_that_makes_no_sense_has_no_measure() {
        for parts in [&[][..], &[(2, 1), (1, 1)], &[(1, 1), (1, 2)], &[(1, u64::MAX), (2, 1)]] {
            assert_eq!(Layout::new(1, parts.iter().copied()).measure(), None, "{parts:?}");
        }
    }
}
