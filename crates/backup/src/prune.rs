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

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::Digest;
use shardwright_client::Listed;

use crate::catalog::Catalog;
use crate::copies::{self, Found, likeness};
use crate::format::{
    DATA, Entry, FLOORS, FULLS, HEADS, HeadName, Manifest, PAGES, RECEIPTS, Record, SPARES, Slot,
    floor_pages, padded,
};
use crate::progress::{Amount, Progress};
use crate::store::{Damage, OBJECTS_IN_FLIGHT, Store, json, sound};

const UNSOUND: &str = "nothing is deleted, since a head that is to stay is not sound";

/// What a prune has done.
pub struct Pruned {
    /// The oldest head that is left.
    pub oldest: HeadName,
    /// Whether that is only kept because it ends a branch.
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
    let (catalog, unwanted) = Catalog::despite_prunes(store, find, |_| true).await?;
    let deleted = unwanted.iter().map(|listed| listed.size).sum();
    progress.begin("deleting", deleted);
    let deletes = stream::iter(unwanted).map(async |listed| {
        store.delete(&listed.key).await.inspect(|()| progress.advance(1, listed.size))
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
    let tip = catalog.tips().first().copied().filter(|&tip| tip < wanted && !drops_branches);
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
        if let Ok(head) = sound(catalog.manifest_going_back(name).await)? {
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

/// The objects that only hidden heads need.
async fn unwanted(store: &Store, catalog: &mut Catalog) -> Result<Vec<Listed>> {
    let mut unwanted = Vec::new();
    if let Some(floor) = catalog.floor() {
        let needed = needed(store, catalog, floor).await.context(UNSOUND)?;
        for folder in [HEADS, RECEIPTS, SPARES, FULLS, FLOORS, PAGES, DATA] {
            // Another prune may go by another object for the same floor.
            let end = floor.number + u64::from(folder != FLOORS);
            let is_old = |name: &str| {
                let number = name[folder.len()..].split_once('-').map(|(it, _)| it.parse::<u64>());
                matches!(number, Some(Ok(number)) if number < end)
            };
            let is_needed = |name: &str| {
                let stems = name.match_indices('-').map(|(at, _)| &name[..at]);
                stems.chain([name]).any(|it| needed.contains(it))
            };
            let listed = store.list(folder, None).await?.into_iter();
            unwanted.extend(listed.filter(|it| is_old(&it.key) && !is_needed(&it.key)));
        }
    }
    Ok(unwanted)
}

/// The objects that are to stay, with values of which a head before the floor has another copy.
async fn successors(
    catalog: &mut Catalog,
    (floor, values): (HeadName, &BTreeMap<Slot, Entry>),
) -> Result<BTreeSet<String>> {
    let objects = |it: &Entry| Vec::from_iter(it.pieces.iter().map(|it| it.object.clone()));
    let (mut staying, mut found) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeSet::new());
    let mut keep =
        |it: &Entry| staying.entry(likeness(&it.version)).or_default().extend(objects(it));
    values.values().for_each(&mut keep);
    let (later, earlier): (Vec<_>, _) = catalog.heads().rev().partition(|&it| it > floor);
    for name in later {
        catalog.sound_entries(name).await?.iter().for_each(&mut keep);
    }
    for name in earlier {
        for entry in catalog.sound_entries(name).await? {
            if let Some(others) = staying.get(&likeness(&entry.version))
                && objects(&entry).iter().any(|it| !others.contains(it))
            {
                found.extend(others.iter().map(ToString::to_string));
            }
        }
    }
    Ok(found)
}

async fn write_floor(
    store: &Store,
    catalog: &mut Catalog,
    floor: HeadName,
    progress: &Progress,
) -> Result<()> {
    // The older heads may be the only sound ones.
    let needed = needed(store, catalog, floor).await?;
    let present = BTreeSet::from_iter(store.list(DATA, None).await?.into_iter().map(|it| it.key));
    if let Some(name) = needed.difference(&present).find(|name| name.starts_with(DATA)) {
        return Err(Damage::Missing(name.clone()).into());
    }
    // Damage to an object that is no newer than the oldest head would spoil that head too. So such an
    // object is read again only if it is about to be the last copy of something.
    let oldest = catalog.heads().next().expect("a backup has a head");
    let [first, end] = [oldest, floor].map(|head| format!("{DATA}{}", padded(head.number + 1)));
    let check = async |name: &String| {
        let bytes = store.fetch(name, None).await?;
        progress.advance(1, 0);
        anyhow::Ok(Store::check_whole(name, &bytes)?)
    };
    let values = catalog.values(floor).await?;
    let mut unproven = successors(catalog, (floor, &values)).await?;
    unproven.extend(needed.range(first..end).cloned());
    progress.begin("verifying", unproven.iter().map(|_| 0).sum());
    let checks = stream::iter(&unproven).map(check).buffer_unordered(OBJECTS_IN_FLIGHT);
    checks.try_collect::<()>().await?;
    let old = Manifest::clone(&*catalog.manifest(floor).await?);
    let records = Vec::from_iter(values.into_values().map(Record::Value));
    let pages = store.add_pages_under(&floor_pages(floor), &records).await?;
    let bytes =
        json(&Manifest { nonce: rand::random(), parent: None, is_base: true, pages, ..old });
    store.put(&format!("{FLOORS}{floor}-{}", Digest::of(&bytes)), bytes).await
}

/// The names of all the objects that the heads need, from those with the floor's number on. For
/// their floors and the pages of those, it has how the names begin, up to a hyphen.
async fn needed(store: &Store, catalog: &mut Catalog, floor: HeadName) -> Result<BTreeSet<String>> {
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
    let mut needed = BTreeSet::from_iter(objects);
    let pieces = manifests.iter().flat_map(|(it, _)| it.attachments().chain(&it.pages));
    needed.extend(pieces.map(|piece| piece.object.to_string()));
    let pages =
        manifests.iter().flat_map(|(it, is_hidden)| it.pages.iter().zip(repeat(*is_hidden)));
    let pages = stream::iter(pages).map(async |(page, is_hidden)| {
        match sound(store.read_json::<Vec<Record>>(&page.object).await)? {
            Err(_) if is_hidden => Ok(Vec::new()),
            page => anyhow::Ok(page?),
        }
    });
    let mut pages = pages.buffer_unordered(OBJECTS_IN_FLIGHT);
    while let Some(page) = pages.try_next().await? {
        for record in page {
            if let Record::Value(entry) = record {
                needed.extend(entry.pieces.iter().map(|piece| piece.object.to_string()));
            }
        }
    }
    Ok(needed)
}
