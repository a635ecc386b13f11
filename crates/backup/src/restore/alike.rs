//! Which of a head's values one of the cluster's may be, going by sizes and ETags.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use shardwright_api::{Digest, Version};

use super::archive::Archive;
use crate::format::{Entry, Slot};

/// The head's values of one key that have one size and ETag. A playlist can have thousands.
pub struct Alike<'a> {
    pub oldest: &'a Entry,
    pub fingerprints: BTreeSet<Digest>,
    /// One entry for each [`content`].
    pub contents: BTreeMap<Digest, &'a Entry>,
}

/// A hash of an entry's bytes, as they are cut into pieces.
pub fn content(entry: &Entry) -> Digest {
    Digest::of(&Vec::from_iter(entry.pieces.iter().flat_map(|piece| piece.digest.0)))
}

/// The cluster's values that may be the head's, each with those that it may be.
pub fn alike<'a>(
    archive: &'a Archive,
    entries: &'a BTreeMap<Slot, Entry>,
    values: &'a BTreeMap<Slot, Version>,
) -> impl Iterator<Item = (&'a Version, Arc<Alike<'a>>)> {
    use std::slice::from_ref;
    let plain = values
        .iter()
        .filter(|(_, own)| own.key.as_ref().is_none_or(|key| !archive.contains_key(key)))
        .filter_map(|(slot, own)| Some((from_ref(own), from_ref(entries.get(slot)?))));
    let versions = archive.values().map(|it| (&it.own[..], &it.head[..]));
    plain.chain(versions).filter(|(own, _)| !own.is_empty()).flat_map(|(own, entries)| {
        let mut sorted = Vec::from_iter(entries);
        sorted.sort_by_key(|&it| likeness(&it.version));
        // Only groups are remembered: most values are like no other.
        let mut groups = BTreeMap::new();
        own.iter().filter(|it| !it.is_marker()).filter_map(move |own| {
            let start = sorted.partition_point(|it| likeness(&it.version) < likeness(own));
            let end = sorted.partition_point(|it| likeness(&it.version) <= likeness(own));
            let group = || Arc::new(Alike::of(&sorted[start..end]));
            match end - start {
                0 => None,
                1 => Some((own, group())),
                _ => Some((own, groups.entry(start).or_insert_with(group).clone())),
            }
        })
    })
}

fn likeness(version: &Version) -> (u64, &str) {
    (version.size, &version.etag)
}

impl<'a> Alike<'a> {
    fn of(entries: &[&'a Entry]) -> Alike<'a> {
        Alike {
            oldest: entries[0],
            fingerprints: entries.iter().map(|it| it.version.fingerprint).collect(),
            contents: entries.iter().map(|&it| (content(it), it)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::restore::archive::Stack;

    /// Comparing each with each would take hours.
    #[test]
    fn each_of_a_week_of_versions_finds_its_equals_in_one_shared_group() {
        let version = |number: u64| Version {
            key: None,
            position: shardwright_api::Position(number),
            size: 1,
            etag: (number % 2 * number).to_string(),
            parts: Vec::new(),
            fingerprint: Digest::of(&number.to_be_bytes()),
            kept: None,
        };
        let own = Vec::from_iter((0..300_000).map(version));
        let entry =
            |it: &Version| Entry { version: it.clone(), headers: <_>::default(), pieces: vec![] };
        let mut stack = Stack::default();
        (stack.head, stack.own) = (own.iter().map(entry).collect(), own);
        let key = shardwright_api::Key { bucket: "b".into(), key: "k".into() };
        let (archive, entries, values) =
            (Archive::from([(key, stack)]), <_>::default(), <_>::default());
        let found = Vec::from_iter(alike(&archive, &entries, &values));
        assert_eq!(found.len(), 300_000);
        for (own, alike) in &found {
            assert!(alike.fingerprints.contains(&own.fingerprint) && alike.contents.len() == 1);
            assert_eq!(Arc::ptr_eq(alike, &found[0].1), own.position.0 % 2 == 0);
        }
    }
}
