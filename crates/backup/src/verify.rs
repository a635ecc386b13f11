//! `backup verify`: reading every object that the heads need, and checking it against its digest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest, Piece, Record, SPARES, Slot};
use crate::progress::{Amount, Progress};
use crate::store::{Damage, OBJECTS_IN_FLIGHT, Store, sound};
use crate::tasks::spawned;

/// What a verification has found.
#[derive(Default)]
pub struct Verified {
    /// How many heads it has checked.
    pub heads: usize,
    /// The objects with values' bytes and credentials that it has read.
    pub read: Amount,
    /// What is wrong with each object that is not sound, and the values that are lost with it, as far as
    /// they are known.
    pub damage: BTreeMap<String, BTreeSet<Slot>>,
    /// The values that the last of those heads lacks, since the cluster could not read them.
    pub lacking: Vec<Slot>,
}

/// The pieces in one object, and the values that they belong to.
type Uses = BTreeSet<(Piece, Option<Slot>)>;

/// Checks the head with this number or name, or else all heads.
pub async fn verify(store: &Store, head: Option<&str>, progress: &Progress) -> Result<Verified> {
    let mut passed = BTreeMap::new();
    let work = async |catalog: &mut Catalog| {
        verify_listed((store, catalog), head, progress, &mut passed).await
    };
    Ok(Catalog::despite_prunes(store, work, |it| it.damage.is_empty()).await?.1)
}

/// It does not read again what has `passed` already, so that it ends however often the backup is pruned.
async fn verify_listed(
    (store, catalog): (&Store, &mut Catalog),
    head: Option<&str>,
    progress: &Progress,
    passed: &mut BTreeMap<Arc<str>, Uses>,
) -> Result<Verified> {
    catalog.warn_of_later_run().await?;
    let mut unread: BTreeSet<HeadName> = match head {
        Some(_) => [catalog.choose(head)?].into(),
        None => catalog.heads().collect(),
    };
    let last = unread.last().copied();
    let mut verified = Verified { heads: unread.len(), ..Verified::default() };
    let mut objects = BTreeMap::<Arc<str>, Uses>::new();
    let mut need = |piece: Piece, slot| {
        objects.entry(piece.object.clone()).or_default().insert((piece, slot));
    };
    let (mut pages, mut spares) = (Vec::new(), Vec::new());
    // A parent sorts before its child, so no head is read twice.
    while let Some(name) = unread.pop_last() {
        if let Some(manifest) = verified.note(catalog.manifest_going_back(name).await)? {
            unread.extend(manifest.parent.filter(|_| !manifest.is_base));
            if manifest.has_spare
                && catalog.receipts.contains(&name)
                && Some(name) > catalog.floor()
            {
                spares.push(format!("{SPARES}{name}"));
            }
            pages.extend(manifest.pages.iter().cloned());
            manifest.attachments().for_each(|piece| need(piece.clone(), None));
            if Some(name) == last {
                verified.lacking = manifest.lacking.iter().map(Slot::of).collect();
            }
        }
    }
    let spares = stream::iter(&spares).map(|spare| store.read_json::<Manifest>(spare));
    let mut spares = spares.buffer_unordered(OBJECTS_IN_FLIGHT);
    while let Some(spare) = spares.next().await {
        verified.note(spare)?;
    }

    progress.begin("reading the index", pages.iter().map(|_| 0).sum());
    let pages = stream::iter(&pages).map(|page| store.read_json::<Vec<Record>>(&page.object));
    let mut pages = pages.buffer_unordered(OBJECTS_IN_FLIGHT);
    while let Some(page) = pages.next().await {
        progress.advance(1, 0);
        for record in verified.note(page)?.unwrap_or_default() {
            if let Record::Value(entry) = record {
                entry
                    .pieces
                    .into_iter()
                    .for_each(|piece| need(piece, Some(Slot::of(&entry.version))));
            }
        }
    }

    verified.read = objects.values().map(size).sum();
    objects.retain(|name, uses| passed.get(name).is_none_or(|sound| !uses.is_subset(sound)));
    progress.begin("verifying", objects.values().map(size).sum());
    let check = |(name, uses): (Arc<str>, Uses)| {
        let (store, progress) = (store.clone(), progress.clone());
        spawned(async move { Ok((check(&store, &name, &uses, &progress).await?, name, uses)) })
    };
    let mut checks = stream::iter(objects).map(check).buffer_unordered(OBJECTS_IN_FLIGHT);
    while let Some((found, name, uses)) = checks.try_next().await? {
        match found {
            Some((damage, slots)) => _ = verified.damage.insert(damage.to_string(), slots),
            None => _ = passed.insert(name, uses),
        }
    }
    Ok(verified)
}

impl Verified {
    fn note<T>(&mut self, read: Result<T>) -> Result<Option<T>> {
        Ok(sound(read)?.map_err(|damage| self.damage.insert(damage.to_string(), [].into())).ok())
    }
}

fn size(uses: &Uses) -> u64 {
    uses.last().map_or(0, |(piece, _)| piece.end())
}

async fn check(
    store: &Store,
    name: &str,
    uses: &Uses,
    progress: &Progress,
) -> Result<Option<(Damage, BTreeSet<Slot>)>> {
    let bytes = sound(store.fetch(name, None).await)?;
    progress.advance(1, size(uses));
    let mut found = None;
    if let Ok(bytes) = &bytes {
        found = Store::check_whole(name, bytes).err().map(|damage| (damage, BTreeSet::new()));
    }
    for (piece, slot) in uses {
        if let Err(damage) = bytes.clone().and_then(|bytes| piece.cut_from(&bytes, 0)) {
            found.get_or_insert((damage, BTreeSet::new())).1.extend(slot.clone());
        }
    }
    Ok(found)
}
