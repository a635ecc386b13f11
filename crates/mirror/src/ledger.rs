//! Telling the mirror's own objects in the copy from those that its notes do not account for.
//!
//! The state directory may be put back from the same backup as the source's disks. The two then agree,
//! and only the copy shows that there was more. So until a run has caught up, and during a listing,
//! each object is held against the [trail](crate::trail) before it is replaced or deleted.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use serde::{Deserialize, Serialize};
use shardwright_client::{Info, Position};

use crate::schedule::Key;
use crate::state::{Known, Progress};

/// A store refuses signed requests if its clock and ours are 15 minutes apart.
const CLOCK_SLACK_S: i64 = 20 * 60;
/// A mirror that never catches up gives up the ledger at this size.
const MAX_KEYS: usize = 4_000_000;

/// How far the destination had got, at a time when the copy was complete up to a position.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stage {
    pub complete: Position,
    /// The destination's own position, if it is a cluster and no write can land late.
    pub position: Option<Position>,
    /// By this machine's clock, in seconds since 1970.
    pub time_s: i64,
}

/// The last note of each key. It has hashes of keys and ETags, since there may be millions.
#[derive(Default)]
pub struct Ledger {
    hasher: RandomState,
    notes: HashMap<u64, Note>,
    /// The keys of the notes that no mark has followed yet.
    unmarked: Vec<u64>,
    stages: Vec<Stage>,
    /// Every write with a mark before this position has been made.
    settled_before: Position,
    /// Every write whose note has been dropped was made once the copy was complete up to here.
    dropped_up_to: Position,
    /// The buckets in whose copies every object has a note.
    noted_buckets: HashSet<String>,
    /// It is needed until the copy is complete up to here.
    pub until: Position,
}

struct Note {
    /// With its count of parts. A delete has none.
    etag: Option<(u64, Option<u16>)>,
    /// The position of the mark that covers it.
    mark: Position,
    /// How many stages came before it.
    stages: usize,
}

impl Ledger {
    /// Until its mark is added too, the key may hold anything.
    pub fn add_note(&mut self, key: &Key, etag: Option<&str>) {
        let key = self.hasher.hash_one(key);
        let etag = etag.map(|etag| (self.hasher.hash_one(etag), parts_of(etag)));
        self.notes.insert(key, Note { etag, mark: Position::MAX, stages: self.stages.len() });
        self.unmarked.push(key);
    }

    pub fn add_mark(&mut self, position: Position) {
        for key in self.unmarked.drain(..) {
            self.notes.entry(key).and_modify(|note| note.mark = position);
        }
    }

    pub fn add_stage(&mut self, stage: Stage) {
        self.stages.push(stage);
    }

    /// Comes after the trail's lines. If some have been dropped, no value in those is from after
    /// `dropped_up_to`.
    pub fn settle(&mut self, known: &Known, progress: &Progress, dropped_up_to: Option<Position>) {
        // A listing may write although the source has not.
        let end = |complete| complete + Position::from(progress.listing.is_none());
        self.settled_before = progress.complete.map_or(0, end);
        self.dropped_up_to = dropped_up_to.unwrap_or(0);
        let noted = known.buckets.iter().filter(|(_, it)| it.was_empty && dropped_up_to.is_none());
        self.noted_buckets = noted.map(|(name, _)| name.clone()).collect();
    }

    /// Whether a write to a key has been noted, and may not have been made yet.
    pub fn is_open(&self, key: &Key) -> bool {
        self.note(key).is_some_and(|note| note.mark >= self.settled_before)
    }

    pub fn is_needed(&self, Progress { complete, listing, .. }: &Progress) -> bool {
        (listing.is_some() || *complete < Some(self.until))
            && self.notes.len().max(self.unmarked.len()) < MAX_KEYS
    }

    /// Whether this object of the copy is known not to be from any write that has been noted. Some
    /// stores have ETags of their own, for whole objects or for those in parts.
    pub fn excludes(&self, key: &Key, copy: &Info, keeps_etags: [bool; 2]) -> bool {
        let (is_other, stages, made_by) = match self.note(key) {
            _ if self.is_open(key) => return false,
            Some(&Note { etag, mark, stages }) => {
                let differs = |(etag, parts): (u64, Option<u16>)| {
                    keeps_etags[usize::from(parts.is_some())]
                        && etag != self.hasher.hash_one(&copy.etag)
                };
                (etag.is_none_or(differs), &self.stages[stages..], mark)
            }
            None => {
                (self.noted_buckets.contains(&key.bucket), &self.stages[..], self.dropped_up_to)
            }
        };
        // The same value may have been written again.
        let is_later = |stage: &Stage| match stage.position.zip(copy.position) {
            Some((end, position)) => position > end,
            None => copy.modified_s.is_some_and(|time_s| time_s > stage.time_s + CLOCK_SLACK_S),
        };
        is_other
            || stages.get(stages.partition_point(|it| it.complete < made_by)).is_some_and(is_later)
    }

    /// How many parts the value in a key's last note has.
    pub fn noted_parts(&self, key: &Key) -> Option<u16> {
        self.note(key)?.etag?.1
    }

    fn note(&self, key: &Key) -> Option<&Note> {
        self.notes.get(&self.hasher.hash_one(key))
    }
}

/// How many parts an object with this ETag of a cluster's has, if it was uploaded in parts.
pub fn parts_of(etag: &str) -> Option<u16> {
    etag.split_once('-')?.1.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_object_is_excluded_only_if_it_is_later_than_every_write_that_may_have_made_it() {
        let key = |key: &str| Key { bucket: "bucket".into(), key: key.into() };
        let stage = |complete, time_s| Stage { complete, position: None, time_s };
        let mut ledger = Ledger::default();
        // A write whose note has been dropped may be under way at the first of these.
        ledger.add_stage(stage(4, 0));
        ledger.add_stage(stage(5, 10_000));
        ledger.add_note(&key("slow"), Some("noted"));
        ledger.add_note(&key("deleted"), None);
        ledger.add_mark(7);
        ledger.add_stage(stage(6, 20_000));
        ledger.add_stage(stage(7, 30_000));
        ledger.add_note(&key("pending"), None);
        ledger.add_mark(8);
        let progress = Progress { complete: Some(7), ..Progress::default() };
        ledger.settle(&Known::default(), &progress, Some(5));

        let excluded = |etag: &str, time_s, keeps_etag| {
            let (etag, modified_s) = (etag.into(), Some(time_s + CLOCK_SLACK_S));
            let copy = Info { position: None, etag, size: 0, content_type: None, modified_s };
            let keys = ["unnoted", "slow", "deleted", "pending"].into_iter();
            Vec::from_iter(keys.filter(|it| ledger.excludes(&key(it), &copy, [keeps_etag; 2])))
                .join(" ")
        };
        assert_eq!(excluded("noted", 10_000, true), "deleted");
        assert_eq!(excluded("other", 10_000, false), "deleted");
        assert_eq!(excluded("other", 10_000, true), "slow deleted");
        assert_eq!(excluded("noted", 30_000, true), "unnoted deleted");
        assert_eq!(excluded("noted", 30_001, true), "unnoted slow deleted");
    }
}
