//! `backup prune`: deleting old heads, and the objects that only they need. It takes no lock.
//!
//! 1. Write the oldest head that is to stay as a base, called the *floor*. That hides all other heads up
//!    to its number, so no run that begins later builds on them.
//! 2. List the heads again, and find all that they need. The hidden ones with the floor's number count
//!    too, since a run that began earlier may be building on one.
//! 3. Delete the other objects with numbers up to the floor's. A run that is under way writes higher
//!    numbers, or else its head is hidden and it starts again. No name is ever used again, so a delete
//!    that lands late strikes nothing.
//!
//! A slower prune may yet write a floor for any head that is needed, and readers then go by that. So such
//! floors and their pages are kept too.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::num::NonZero;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::Digest;

use crate::catalog::Catalog;
use crate::copies::{self, Found, Likeness, likeness};
use crate::format::{
    DATA, Entry, FLOORS, FULLS, HEADS, HeadName, KEPT, Manifest, PAGES, PARTS, RECEIPTS, Record,
    SPARES, Slot, floor_pages, padded,
};
use crate::index::Index;
use crate::progress::{Amount, Progress};
use crate::sorter::{Sorted, Sorter};
use crate::spool::Spool;
use crate::store::{Damage, OBJECTS_IN_FLIGHT, PAGE_RECORDS, Store, json, sound};

const UNSOUND: &str =
    "nothing is deleted, since a head that is to stay has not been shown to be sound";

/// What a prune has done.
pub struct Pruned {
    /// The oldest head that is left.
    pub oldest: HeadName,
    /// Whether that is only kept because it ends a branch, or has been restored only in part.
    pub ends_branch: bool,
    /// The values for whose sake that is kept: a later head lacks them.
    pub last_copies: Vec<Slot>,
    /// The objects that it has deleted.
    pub deleted: Amount,
}

/// Keeps the newest `keep` heads. Unless it `drops_branches`, it also keeps the last head of each
/// branch and all later ones, since that may have the only copy of writes that the cluster has lost. The
/// same goes for the last head with a value that one of those lacks.
pub async fn prune(
    store: &Store,
    keep: NonZero<usize>,
    drops_branches: bool,
    progress: &Progress,
) -> Result<Pruned> {
    let hide = async |it: &mut Catalog| hide((store, it), keep, drops_branches, progress).await;
    let (_, pruned) = Catalog::despite_prunes(store, hide, |_| true).await?;
    let find = async |catalog: &mut Catalog| unwanted(store, catalog).await;
    let (catalog, (unwanted, deleted)) = Catalog::despite_prunes(store, find, |_| true).await?;
    progress.begin("deleting", deleted);
    let deletes = stream::iter(unwanted.iter()).map(async |listed| {
        let (name, size) = listed?;
        store.delete(&name).await.inspect(|()| progress.advance(1, size))
    });
    deletes.buffer_unordered(OBJECTS_IN_FLIGHT).try_collect::<()>().await?;
    Ok(Pruned { oldest: catalog.heads().next().expect("a backup has a head"), deleted, ..pruned })
}

/// Chooses the floor, and writes it.
async fn hide(
    (store, catalog): (&Store, &mut Catalog),
    keep: NonZero<usize>,
    drops_branches: bool,
    progress: &Progress,
) -> Result<Pruned> {
    progress.begin("reading the index", Amount::default());
    let wanted = catalog.heads().rev().take(keep.get()).last().expect("a backup has a head");
    let kept = store.list(KEPT, None).await?.into_iter();
    let kept = kept.filter_map(|it| HeadName::parse(&it.key[KEPT.len()..]));
    let heads = BTreeSet::from_iter(catalog.heads());
    let mut tip = kept.filter(|it| heads.contains(it)).chain(catalog.tips()).min();
    for &name in heads.iter().rev() {
        if (name >= wanted || Some(name) >= tip)
            && let Ok(head) = sound(catalog.outline(name).await)?
            && let Some(unfinished) = head.unfinished.as_ref().filter(|it| heads.contains(&it.head))
        {
            tip = tip.min(Some(unfinished.head));
        }
    }
    let tip = tip.filter(|&tip| tip < wanted && !drops_branches);
    let copies = last_copies(store, catalog, tip.unwrap_or(wanted)).await?;
    let oldest = copies.iter().map(|it| it.head).min().or(tip).unwrap_or(wanted);
    // A floor hides the other heads of its number, so it must be the last of those.
    let is_last = !catalog.heads().any(|name| name.number == oldest.number && name > oldest);
    let floor = catalog.heads().rfind(|name| name.number < oldest.number + u64::from(is_last));
    if let Some(floor) = floor.filter(|&floor| catalog.heads().next() != Some(floor)) {
        let hint = tip.map_or("", |_| " (those of an earlier branch go only with --drop-branches)");
        let written = write_floor(store, catalog, floor, progress).await;
        written.with_context(|| format!("{UNSOUND}{hint}"))?;
    }
    let last_copies = copies.iter().map(|it| Slot::of(&it.sought)).collect();
    Ok(Pruned { oldest, ends_branch: tip == Some(oldest), last_copies, deleted: Amount::default() })
}

/// The values that `oldest` or a later head lacks, and of which only earlier heads have a sound copy.
async fn last_copies(store: &Store, catalog: &mut Catalog, oldest: HeadName) -> Result<Vec<Found>> {
    let (heads, mut lacking) = (Vec::from_iter(catalog.heads().rev()), BTreeMap::new());
    for &name in heads.iter().take_while(|&&name| name >= oldest) {
        if let Ok(head) = sound(catalog.outline(name).await)? {
            lacking.extend(head.lacking.iter().map(|it| (likeness(it), it.clone())));
        }
    }
    if lacking.is_empty() {
        return Ok(Vec::new());
    }
    let lacking = Vec::from_iter(lacking.into_values());
    let found = copies::find((store, catalog), heads, &lacking, |_| true).await?;
    Ok(found.into_iter().filter(|it| it.head < oldest).collect())
}

/// The names and sizes of the objects that only hidden heads need, and their sum.
async fn unwanted(
    store: &Store,
    catalog: &mut Catalog,
) -> Result<(Spool<(Arc<str>, u64)>, Amount)> {
    let (mut unwanted, mut total) = (Spool::default(), Amount::default());
    let Some(floor) = catalog.floor() else { return Ok((unwanted, total)) };
    let Needed { stems, data } = needed(store, catalog, floor).await.context(UNSOUND)?;
    for folder in [HEADS, RECEIPTS, SPARES, FULLS, KEPT, PARTS, FLOORS, PAGES, DATA] {
        // Another prune may go by another object for the same floor.
        let end = floor.number + u64::from(folder != FLOORS);
        let is_old = |name: &str| {
            let number = name[folder.len()..].split_once('-').map(|(it, _)| it.parse::<u64>());
            matches!(number, Some(Ok(number)) if number < end)
        };
        let has_stem = |name: &str| {
            let own = name.match_indices('-').map(|(at, _)| &name[..at]);
            own.chain([name]).any(|it| stems.contains(it))
        };
        let (mut listed, mut data) = (store.sizes(folder).await?, data.read()?);
        while let Some((name, size)) = listed.next().await? {
            if is_old(&name) && !has_stem(&name) && !(folder == DATA && data.has(&name).await?) {
                total += size;
                unwanted.push(&(name, size))?;
            }
        }
    }
    Ok((unwanted, total))
}

/// Adds to `found` the objects that are to stay, with values of which a head before the floor has another copy.
async fn add_successors(
    catalog: &mut Catalog,
    (floor, values): (HeadName, &Index),
    found: &mut Sorter<Arc<str>, ()>,
) -> Result<()> {
    // Each value's objects, and whether they stay.
    let mut copies = Sorter::<Likeness, (bool, Vec<Arc<str>>)>::default();
    let mut add = async |entry: Entry, stays| {
        let objects = entry.pieces.into_iter().map(|it| it.object).collect();
        copies.push(likeness(&entry.version), &(stays, objects)).await
    };
    let mut values = values.entries().await?;
    while let Some((_, entry)) = values.next().await? {
        add(entry, true).await?;
    }
    for name in Vec::from_iter(catalog.heads().rev()) {
        let mut pages = catalog.sound_entries(name).await?;
        while let Some(page) = pages.try_next().await? {
            for entry in page {
                add(entry, name > floor).await?;
            }
        }
    }
    let mut copies = copies.read().await?;
    while let Some(value) = copies.peek().cloned() {
        let (mut staying, mut has_other) = (BTreeSet::new(), false);
        // Those that stay come first.
        while let Some((_, (stays, objects))) = copies.next_if(|it| *it == value).await? {
            match stays {
                true => staying.extend(objects),
                false => has_other |= objects.iter().any(|it| !staying.contains(it)),
            }
        }
        for object in staying.into_iter().filter(|_| has_other) {
            found.push(object, &()).await?;
        }
    }
    Ok(())
}

async fn write_floor(
    store: &Store,
    catalog: &mut Catalog,
    floor: HeadName,
    progress: &Progress,
) -> Result<()> {
    // Damage to an object that is no newer than the oldest head would spoil that head too. So such an
    // object is read again only if it is about to be the last copy of something.
    let oldest = catalog.heads().next().expect("a backup has a head");
    let [first, end] = [oldest, floor].map(|head| format!("{DATA}{}", padded(head.number + 1)));
    // The older heads may be the only sound ones.
    let mut needed = needed(store, catalog, floor).await?.data.read()?;
    let (mut present, mut unproven) = (store.sizes(DATA).await?, Sorter::default());
    while let Some((name, ())) = needed.next_distinct().await? {
        ensure!(present.has(&name).await?, Damage::Missing(name.to_string()));
        if (&*first..&*end).contains(&&*name) {
            unproven.push(name, &()).await?;
        }
    }
    drop((needed, present));
    let values = Index::whole((store, catalog), floor).await?;
    add_successors(catalog, (floor, &values), &mut unproven).await?;
    let (mut unproven, mut names) = (unproven.read().await?, Spool::default());
    while let Some((name, ())) = unproven.next_distinct().await? {
        names.push(&name)?;
    }
    progress.begin("verifying", Amount { count: names.len() as u64, bytes: 0 });
    let check = async |name: Arc<str>| {
        let bytes = store.fetch(&name, None).await?;
        progress.advance(1, 0);
        anyhow::Ok(Store::check_whole(&name, &bytes)?)
    };
    let checks = stream::iter(names.iter()).map_ok(check).try_buffer_unordered(OBJECTS_IN_FLIGHT);
    checks.try_collect::<()>().await?;

    let old = Arc::unwrap_or_clone(catalog.manifest(floor).await?);
    let (mut entries, mut pages, mut records) = (values.entries().await?, Vec::new(), Vec::new());
    while let Some((_, entry)) = entries.next().await? {
        records.push(Record::Value(entry));
        if records.len() == PAGE_RECORDS || entries.peek().is_none() {
            pages.extend(store.add_pages_under(&floor_pages(floor), &records).await?);
            records.clear();
        }
    }
    let bytes =
        json(&Manifest { nonce: rand::random(), parent: None, is_base: true, pages, ..old });
    store.put(&format!("{FLOORS}{floor}-{}", Digest::of(&bytes)), bytes).await
}

/// The objects that some heads need.
struct Needed {
    /// The names of their own objects and pages. For their floors and the pages of those, it has how the
    /// names begin, up to a hyphen.
    stems: BTreeSet<String>,
    /// The names of the rest, each at least once.
    data: Sorted<Arc<str>, ()>,
}

/// What the heads need, from those with the floor's number on.
async fn needed(store: &Store, catalog: &mut Catalog, floor: HeadName) -> Result<Needed> {
    let (mut seen, mut manifests) = (BTreeSet::new(), Vec::new());
    let names = catalog.names.keys().rev().copied().filter(|name| name.number >= floor.number);
    // A hidden head may have come after its objects were deleted. Those are taken last, so that what
    // they share with the others must still be sound.
    let is_hidden = |name: HeadName| name.number == floor.number && name != floor;
    let mut names = Vec::from_iter(names);
    names.sort_by_key(|&name| is_hidden(name));
    for name in names {
        match sound(catalog.chain(name, &mut seen).await)? {
            Err(_) if is_hidden(name) => {}
            chain => manifests.extend(chain?.into_iter().map(|it| (it, is_hidden(name)))),
        }
    }
    let objects = seen.iter().flat_map(|&it| {
        let marks = [RECEIPTS, SPARES, FULLS, FLOORS].map(|folder| format!("{folder}{it}"));
        marks.into_iter().chain([catalog.object_of(it), floor_pages(it)])
    });
    let (mut stems, mut data) = (BTreeSet::from_iter(objects), Sorter::default());
    for piece in manifests.iter().flat_map(|(it, _)| it.attachments()) {
        data.push(piece.object.clone(), &()).await?;
    }
    let names =
        manifests.iter().flat_map(|(it, is_hidden)| it.pages.iter().zip(repeat(*is_hidden)));
    let mut pages = store.read_pages(names.clone().map(|(page, _)| page.object.clone()));
    for (name, is_hidden) in names {
        stems.insert(name.object.to_string());
        let page = match sound(pages.next().await.expect("there is one for each name"))? {
            Err(_) if is_hidden => Vec::new(),
            page => page?,
        };
        let pieces = page.into_iter().filter_map(Record::into_entry).flat_map(|it| it.pieces);
        for object in BTreeSet::from_iter(pieces.map(|piece| piece.object)) {
            data.push(object, &()).await?;
        }
    }
    Ok(Needed { stems, data: data.finish().await? })
}
