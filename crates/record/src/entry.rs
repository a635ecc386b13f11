//! One segment in a record. Its files are named by their keys.

use std::iter;

use anyhow::{Context, Result};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use shardwright_playlist::media::{File, Piece, Segment, milliseconds};
use shardwright_playlist::place::{Directory, copies_of};
use shardwright_playlist::tag::Tag;

/// What a record adds to each segment. This is a stored format.
pub const TAG: &str = "-X-SHARDWRIGHT-RECORDED";
const UNKNOWN: &str = "-";

/// Where a playlist is.
#[derive(Clone)]
pub struct Source {
    pub bucket: String,
    pub key: String,
}

impl Source {
    /// The key that one of its URIs leads to.
    pub fn resolve(&self, uri: &str) -> Result<String> {
        Directory { bucket: self.bucket.clone(), prefix: String::new() }.resolve(&self.key, uri)
    }

    /// Whether `join` has made a file for it, which is then of no other run, whenever it was last written.
    pub fn is_copy(&self, file: &File) -> bool {
        file.name.starts_with(&copies_of(&self.key))
    }

    /// The file of a key's tag, unless another service has that.
    pub fn key_file(&self, key: &Tag) -> Option<File> {
        Some(File::whole(self.resolve(&key.local_uri()?).ok()?))
    }
}

impl std::fmt::Display for Source {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}/{}", self.bucket, self.key)
    }
}

/// What tells a segment from any other that its playlist has listed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Moment {
    pub sequence: u64,
    pub start_ms: i64,
    pub end_ms: i64,
}

impl Moment {
    /// It has none unless it is whole and dated.
    pub fn of(sequence: u64, segment: &Segment) -> Option<Moment> {
        let start_ms = segment.date_ms?;
        Some(Moment {
            sequence,
            start_ms,
            end_ms: start_ms + milliseconds(segment.whole.as_ref()?.seconds),
        })
    }

    pub fn half_ms(self) -> i64 {
        (self.end_ms - self.start_ms) / 2
    }

    /// Encoders round a date anew in each version, and use the numbers again when they restart.
    pub fn is(self, other: Moment) -> bool {
        self.sequence == other.sequence && (self.start_ms - other.start_ms).abs() <= self.half_ms()
    }

    /// How much of it lies in a span.
    pub fn overlap_ms(self, from_ms: i64, to_ms: i64) -> i64 {
        self.end_ms.min(to_ms).saturating_sub(self.start_ms.max(from_ms))
    }
}

#[derive(Clone)]
pub struct Entry {
    pub moment: Moment,
    /// It has its playlist's discontinuity number and no parts, and each of its keys states an IV.
    pub segment: Segment,
    /// Segments before it may have been listed while nobody looked.
    pub follows_unseen: bool,
    /// That of each of its files, unless that was missing when it was recorded, or may have been of another run.
    pub fingerprints: Vec<Option<String>>,
}

impl Entry {
    pub fn whole(&self) -> &Piece {
        self.segment.whole.as_ref().expect("it has a moment")
    }

    /// All that a player needs for it: its own file, and any init segment and keys.
    pub fn files(&self, source: &Source) -> Vec<File> {
        let keys = self.segment.all_keys().filter_map(|it| source.key_file(it));
        let lasting = self.segment.map.iter().map(|it| it.file.clone()).chain(keys);
        iter::once(self.whole())
            .filter(|it| !it.is_gap)
            .map(|it| it.file.clone())
            .chain(lasting)
            .collect()
    }

    /// Its init segment, if that was in doubt.
    pub fn map_without_fingerprint(&self) -> Option<&File> {
        let fingerprint = self.fingerprints.get(usize::from(!self.whole().is_gap));
        self.segment.map.as_ref().map(|it| &it.file).filter(|_| fingerprint == Some(&None))
    }

    pub fn stored(&self) -> Segment {
        let files = self.fingerprints.iter().map(|it| it.as_deref().unwrap_or(UNKNOWN)).join(" ");
        let unseen = if self.follows_unseen { ",FOLLOWS-UNSEEN=YES" } else { "" };
        let mut segment = self.segment.clone();
        let period =
            if segment.period > 0 { format!(",PERIOD={}", segment.period) } else { String::new() };
        segment.tags.push(Tag::new(
            TAG,
            format!("SEQUENCE={},FILES=\"{files} \"{unseen}{period}", self.moment.sequence),
        ));
        segment
    }

    pub fn from_stored(mut segment: Segment) -> Result<Entry> {
        let tag = segment
            .tags
            .pop()
            .filter(|it| it.name == TAG)
            .context("a segment lacks its fingerprints")?;
        segment.period = tag.get("PERIOD").map_or(Ok(0), |it| it.parse())?;
        let known = |it: &str| Some(it.into()).filter(|_| it != UNKNOWN);
        Ok(Entry {
            moment: Moment::of(tag.require("SEQUENCE")?.parse()?, &segment)
                .context("a segment has no date")?,
            follows_unseen: tag.get("FOLLOWS-UNSEEN").is_some(),
            fingerprints: tag.require("FILES")?.split_whitespace().map(known).collect(),
            segment,
        })
    }
}
