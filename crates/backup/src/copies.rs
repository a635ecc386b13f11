//! Searching a backup for values that a cluster can no longer read.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{Key, Version};

use crate::catalog::Catalog;
use crate::format::{Entry, HeadName};
use crate::store::{OBJECTS_IN_FLIGHT, Store, sound};

/// What all copies of a value's bytes have in common, whatever their tags, and in whichever cluster.
pub type Likeness = (Option<Key>, u64, String);

pub fn likeness(version: &Version) -> Likeness {
    (version.key.clone(), version.size, version.etag.clone())
}

/// A sound copy of a value.
pub struct Found {
    pub sought: Version,
    /// The first of the heads whose own pages list it.
    pub head: HeadName,
    pub entry: Entry,
}

/// Searches these heads in turn for sound copies that are like the `sought` values, and that `fit` them.
/// It passes over whatever is damaged.
pub async fn find(
    (store, catalog): (&Store, &mut Catalog),
    heads: impl IntoIterator<Item = HeadName>,
    sought: &[Version],
    fits: impl Fn(&Found) -> bool,
) -> Result<Vec<Found>> {
    let mut left = BTreeMap::<_, Vec<_>>::new();
    sought.iter().for_each(|it| left.entry(likeness(it)).or_default().push(it));
    let mut found = Vec::new();
    for head in heads {
        let (mut candidates, mut pages) = (Vec::new(), catalog.sound_entries(head).await?);
        while let Some(page) = pages.try_next().await? {
            for entry in page {
                let alike = left.get(&likeness(&entry.version)).into_iter().flatten();
                let found =
                    |&it: &&Version| Found { sought: it.clone(), head, entry: entry.clone() };
                candidates.extend(alike.map(found).filter(&fits));
            }
        }
        let check = async |it: Found| {
            for piece in &it.entry.pieces {
                store.read(piece).await?;
            }
            Ok(it)
        };
        let mut checked = stream::iter(candidates).map(check).buffered(OBJECTS_IN_FLIGHT);
        while let Some(copy) = checked.next().await {
            if let Ok(copy) = sound(copy)?
                && let Some(alike) = left.get_mut(&likeness(&copy.sought))
                && alike.extract_if(.., |it| **it == copy.sought).count() > 0
            {
                found.push(copy);
            }
        }
        if left.values().all(Vec::is_empty) {
            break;
        }
    }
    Ok(found)
}
