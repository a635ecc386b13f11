//! `backup verify`: reading every object that the heads need, and checking it against its digest.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use anyhow::Result;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::catalog::Catalog;
use crate::format::{HeadName, Manifest, Piece, Record, SPARES, Slot};
use crate::progress::{Amount, Progress};
use crate::sorter::{Cursor, Sorter};
use crate::spool::Spool;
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
    pub damage: Spool<(String, BTreeSet<Slot>)>,
    /// The values that the last of those heads lacks, since the cluster could not read them.
    pub lacking: Vec<Slot>,
}

/// The pieces in one object, and the values that they belong to.
type Uses = BTreeSet<(Piece, Option<Slot>)>;

/// Checks the head with this number or name, or else all heads.
pub async fn verify(store: &Store, head: Option<&str>, progress: &Progress) -> Result<Verified> {
    let mut passed = Spool::default();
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
    passed: &mut Spool<(Arc<str>, Uses)>,
) -> Result<Verified> {
    catalog.warn_of_later_run().await?;
    let mut unread: BTreeSet<HeadName> = match head {
        Some(_) => [catalog.choose(head)?].into(),
        None => catalog.heads().collect(),
    };
    let last = unread.last().copied();
    let mut verified = Verified { heads: unread.len(), ..Verified::default() };
    let mut uses = Sorter::<Piece, Option<Slot>>::default();
    let (mut pages, mut spares) = (Vec::new(), Vec::new());
    // A parent sorts before its child, so no head is read twice.
    while let Some(name) = unread.pop_last() {
        if let Some(manifest) = verified.note(catalog.outline(name).await)? {
            unread.extend(manifest.parent.filter(|_| !manifest.is_base));
            if manifest.has_spare
                && catalog.receipts.contains(&name)
                && Some(name) > catalog.floor()
            {
                spares.push(format!("{SPARES}{name}"));
            }
            pages.extend(manifest.pages.iter().map(|page| page.object.clone()));
            for piece in manifest.attachments() {
                uses.push(piece.clone(), &None).await?;
            }
            if Some(name) == last {
                verified.lacking = manifest.lacking.iter().map(Slot::of).collect();
            }
        }
    }
    let spares = stream::iter(&spares).map(|it| store.read_json::<Manifest>(it).map_ok(drop));
    let mut spares = spares.buffer_unordered(OBJECTS_IN_FLIGHT);
    while let Some(spare) = spares.next().await {
        verified.note(spare)?;
    }

    progress.begin("reading the index", pages.iter().map(|_| 0).sum());
    let mut pages = store.read_pages(pages);
    while let Some(page) = pages.next().await {
        progress.advance(1, 0);
        let records = verified.note(page)?.unwrap_or_default();
        for entry in records.into_iter().filter_map(Record::into_entry) {
            let slot = Some(Slot::of(&entry.version));
            for piece in entry.pieces {
                uses.push(piece, &slot).await?;
            }
        }
    }

    let (mut uses, mut earlier) = (uses.read().await?, std::mem::take(passed).iter().peekable());
    let (mut objects, mut total) = (Spool::default(), Amount::default());
    while let Some((name, uses)) = next_object(&mut uses).await? {
        let mut has_passed = false;
        while let Some(sound) = earlier.next_if(|it| !it.as_ref().is_ok_and(|it| it.0 > name)) {
            has_passed = uses.is_subset(&sound?.1);
        }
        verified.read += size(&uses);
        if !has_passed {
            total += size(&uses);
        }
        objects.push(&(name, uses, has_passed))?;
    }
    drop(uses);
    progress.begin("verifying", total);
    let check = |(name, uses, has_passed): (Arc<str>, Uses, bool)| {
        let (store, progress) = (store.clone(), progress.clone());
        spawned(async move {
            let found =
                if has_passed { None } else { check(&store, &name, &uses, &progress).await? };
            Ok((found, name, uses))
        })
    };
    let mut checks =
        pin!(stream::iter(objects.iter()).map_ok(check).try_buffered(OBJECTS_IN_FLIGHT));
    while let Some((found, name, uses)) = checks.try_next().await? {
        match found {
            Some((damage, slots)) => verified.damage.push(&(damage.to_string(), slots))?,
            None => passed.push(&(name, uses))?,
        }
    }
    Ok(verified)
}

async fn next_object(all: &mut Cursor<Piece, Option<Slot>>) -> Result<Option<(Arc<str>, Uses)>> {
    let Some(name) = all.peek().map(|piece| piece.object.clone()) else { return Ok(None) };
    let mut uses = Uses::new();
    while let Some(found) = all.next_if(|piece| piece.object == name).await? {
        uses.insert(found);
    }
    Ok(Some((name, uses)))
}

impl Verified {
    fn note<T>(&mut self, read: Result<T>) -> Result<Option<T>> {
        match sound(read)? {
            Ok(found) => Ok(Some(found)),
            Err(damage) => self.damage.push(&(damage.to_string(), [].into())).map(|()| None),
        }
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
