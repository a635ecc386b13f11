//! Which heads a backup has, and what is in each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use futures::future::{join, join_all};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tracing::warn;

use crate::format::{
    DATA, Entry, FLOORS, FORMAT, FULLS, HEADS, HeadName, Manifest, PAGES, RECEIPTS, Record, SPARES,
    padded,
};
use crate::store::{Damage, Store, sound};

/// How many manifests are read at once, in the hope that a chain leads through them.
const READ_AHEAD: usize = 64;

/// A head, as `backup list` shows it.
pub struct Listed {
    /// Its name.
    pub name: HeadName,
    /// When the store says that it was written.
    pub written: String,
    /// Its manifest without the buckets, or what is wrong with that.
    pub manifest: Result<Arc<Manifest>, String>,
}

/// A backup's heads, oldest first.
pub async fn list(store: &Store) -> Result<Vec<Listed>> {
    let catalog = &Catalog::read(store).await?;
    let describe = async |name| {
        let manifest =
            sound(catalog.fetch_outline(name).await)?.map_err(|damage| damage.to_string());
        Ok(Listed { name, written: catalog.names[&name].clone(), manifest })
    };
    stream::iter(catalog.heads()).map(describe).buffered(READ_AHEAD).try_collect().await
}

pub struct Catalog {
    store: Store,
    /// Every head of which there is a trace, even if it has been pruned, and its date.
    pub names: BTreeMap<HeadName, String>,
    pub receipts: BTreeSet<HeadName>,
    /// The heads of full runs.
    fulls: BTreeSet<HeadName>,
    /// The objects that prunes have written in place of these heads' manifests.
    floors: BTreeMap<HeadName, String>,
    outlines: BTreeMap<HeadName, Arc<Manifest>>,
}

impl Catalog {
    pub fn new(store: &Store) -> Catalog {
        Catalog {
            store: store.clone(),
            names: BTreeMap::new(),
            receipts: BTreeSet::new(),
            fulls: BTreeSet::new(),
            floors: BTreeMap::new(),
            outlines: BTreeMap::new(),
        }
    }

    /// The catalog of a backup that must exist.
    pub async fn read(store: &Store) -> Result<Catalog> {
        let mut catalog = Catalog::new(store);
        catalog.list_from(0).await?;
        ensure!(catalog.newest().is_some(), "there is no backup in {}", store.place());
        Ok(catalog)
    }

    /// Does `work` with the catalog of a backup that must exist. If that meets damage, or its result is not
    /// `whole`, and a prune has meanwhile taken objects away, it begins again.
    pub async fn despite_prunes<T>(
        store: &Store,
        mut work: impl AsyncFnMut(&mut Catalog) -> Result<T>,
        is_whole: impl Fn(&T) -> bool,
    ) -> Result<(Catalog, T)> {
        let mut catalog = Catalog::read(store).await?;
        loop {
            let done = work(&mut catalog).await;
            if done.as_ref().map_or_else(|error| error.is::<Damage>(), |it| !is_whole(it))
                && let Ok(later) = Catalog::read(store).await
                && later.floors.values().any(|new| catalog.floors.values().all(|old| old != new))
            {
                catalog = later;
                continue;
            }
            return Ok((catalog, done?));
        }
    }

    /// Lists what has been added since the last time, or everything if the newest head has vanished.
    pub async fn refresh(&mut self) -> Result<()> {
        let newest = self.newest();
        self.list_from(newest.map_or(0, |head| head.number)).await?;
        if newest.is_some_and(|head| !self.names.contains_key(&head)) {
            self.list_from(0).await?;
        }
        Ok(())
    }

    /// Floors are listed last. So a head that no floor hides was there before any prune that will hide
    /// it had begun to look for what to keep.
    async fn list_from(&mut self, number: u64) -> Result<()> {
        let mut found = Vec::new();
        for folder in [HEADS, SPARES, RECEIPTS] {
            let after = format!("{folder}{}", padded(number));
            for listed in self.store.list(folder, Some(&after)).await? {
                let name = HeadName::parse(&listed.key[folder.len()..]);
                found.extend(name.map(|name| (folder, name, listed.last_modified)));
            }
        }
        self.fulls = self.list_fulls().await?;
        let floors = self.store.list(FLOORS, None).await?;
        self.names.retain(|name, _| name.number < number);
        self.receipts.retain(|name| name.number < number);
        self.floors.clear();
        self.outlines.clear();
        for (folder, name, written) in found {
            self.names.entry(name).or_insert(written);
            self.receipts.extend((folder == RECEIPTS).then_some(name));
        }
        for listed in floors {
            let name = listed.key[FLOORS.len()..].rsplit_once('-');
            if let Some(name) = name.and_then(|(name, _)| HeadName::parse(name)) {
                self.names.entry(name).or_insert(listed.last_modified);
                self.floors.insert(name, listed.key);
            }
        }
        Ok(())
    }

    async fn list_fulls(&self) -> Result<BTreeSet<HeadName>> {
        let listed = self.store.list(FULLS, None).await?;
        Ok(listed.iter().filter_map(|it| HeadName::parse(it.key.strip_prefix(FULLS)?)).collect())
    }

    /// Whether a full run has ended since the catalog was listed.
    pub async fn has_new_full(&self) -> Result<bool> {
        Ok(!self.list_fulls().await?.is_subset(&self.fulls))
    }

    /// The head of a branch's last full run.
    pub fn last_full(&self, branch: u64) -> Option<HeadName> {
        self.heads().rfind(|it| it.branch == branch && self.fulls.contains(it))
    }

    /// The last head of a full run among a head and its ancestors.
    pub fn full_under(&self, name: HeadName, head: &Manifest) -> Option<HeadName> {
        self.fulls.get(&name).copied().or(head.last_full)
    }

    /// The oldest head that the last prune has kept.
    pub fn floor(&self) -> Option<HeadName> {
        self.floors.keys().next_back().copied()
    }

    /// The heads that have not been pruned, oldest first.
    pub fn heads(&self) -> impl DoubleEndedIterator<Item = HeadName> {
        let floor = self.floor();
        let is_kept = move |name: &HeadName| {
            floor.is_none_or(|floor| *name == floor || name.number > floor.number)
        };
        self.names.keys().copied().filter(is_kept)
    }

    pub fn newest(&self) -> Option<HeadName> {
        self.heads().next_back()
    }

    /// The last head of each branch, oldest first.
    pub fn tips(&self) -> BTreeSet<HeadName> {
        BTreeMap::from_iter(self.heads().map(|name| (name.branch, name))).into_values().collect()
    }

    /// The head with this number or name. Without one it is the newest, if there is only one branch:
    /// a newer branch may be of a cluster that has lost what an older one has.
    pub fn choose(&self, wanted: Option<&str>) -> Result<HeadName> {
        let is_wanted = |name: &HeadName| {
            wanted.is_none_or(|it| it.parse() == Ok(name.number) || it == name.to_string())
        };
        let last = BTreeMap::from_iter(self.heads().filter(is_wanted).map(|it| (it.branch, it)));
        match *Vec::from_iter(last.into_values()) {
            [] => bail!("there is no head {}: see `backup list`", wanted.unwrap_or_default()),
            [head] => Ok(head),
            ref tips => {
                let line = |it: &HeadName| {
                    format!("\n  branch {} ends at position {}: {it}", it.branch, it.position)
                };
                let lines: String = tips.iter().map(line).collect();
                bail!("the backup has several branches, so name a head with --head:{lines}")
            }
        }
    }

    /// Warns if a head after the newest was begun.
    pub async fn warn_of_later_run(&self) -> Result<()> {
        self.later_run().await?.inspect(|doubt| warn!("{doubt}"));
        Ok(())
    }

    /// Fails if a head after the newest was begun, since that one may have been reported as made.
    pub async fn ensure_none_follows(&self, newest: HeadName) -> Result<()> {
        let Some(doubt) = self.later_run().await? else { return Ok(()) };
        let HeadName { number, position, .. } = newest;
        bail!(
            "nothing was changed, since {doubt}. To restore the head before, which is at position \
             {position}, give --head {number}"
        )
    }

    /// Describes the traces of a head after the newest, if there are any. A run that was killed leaves
    /// just what is left of a head whose manifest, spare and receipt are all lost.
    async fn later_run(&self) -> Result<Option<String>> {
        let next = self.newest().map_or(1, |head| head.number + 1);
        let mut is_begun = self.fulls.iter().any(|full| full.number >= next);
        for folder in [DATA, PAGES] {
            let after = format!("{folder}{}", padded(next));
            // A prune numbers its floor's pages like the next head's.
            let listed = self.store.listing(folder, Some(&after));
            is_begun |= listed.try_any(async |it| !it.key.contains("-floor-")).await?;
        }
        Ok(is_begun.then(|| {
            format!(
                "head {next} was begun, but the backup does not have it. Its run has not finished, \
                 or else the store has lost that head"
            )
        }))
    }

    /// The object that has a head's manifest.
    pub fn object_of(&self, name: HeadName) -> String {
        self.floors.get(&name).cloned().unwrap_or_else(|| format!("{HEADS}{name}"))
    }

    pub async fn manifest(&self, name: HeadName) -> Result<Arc<Manifest>> {
        let manifest: Manifest = self.store.read_json(&self.object_of(name)).await?;
        ensure!(manifest.format == FORMAT, "only a later release can read the head {name}");
        Ok(Arc::new(manifest))
    }

    async fn fetch_outline(&self, name: HeadName) -> Result<Arc<Manifest>> {
        let (buckets, identities, suspended) = <_>::default();
        let manifest = Arc::unwrap_or_clone(self.manifest(name).await?);
        Ok(Arc::new(Manifest { buckets, identities, suspended, ..manifest }))
    }

    /// A head's manifest without the buckets, which every head repeats. It reads those of earlier heads too.
    pub async fn outline(&mut self, name: HeadName) -> Result<Arc<Manifest>> {
        if !self.outlines.contains_key(&name) {
            let names = self.names.range(..name).rev().take(READ_AHEAD).map(|it| *it.0);
            let names = names.filter(|it| !self.outlines.contains_key(it));
            let reads = names.map(async |name| Some((name, self.fetch_outline(name).await.ok()?)));
            let (own, earlier) = join(self.fetch_outline(name), join_all(reads)).await;
            self.outlines.extend(earlier.into_iter().flatten());
            self.outlines.insert(name, own?);
        }
        Ok(self.outlines[&name].clone())
    }

    /// The outlines that make up a head, from its own back to a base. The walk ends early at a head
    /// that is in `seen`, to which it adds the others.
    pub async fn chain(
        &mut self,
        head: HeadName,
        seen: &mut BTreeSet<HeadName>,
    ) -> Result<Vec<Arc<Manifest>>> {
        let mut chain = BTreeMap::new();
        let mut next = Some(head);
        while let Some(name) = next.filter(|name| !seen.contains(name)) {
            let manifest = self.outline(name).await?;
            next = manifest.parent.filter(|_| !manifest.is_base);
            chain.insert(name, manifest);
        }
        seen.extend(chain.keys());
        Ok(chain.into_values().rev().collect())
    }

    /// The values that a head's own pages list, a page at a time, as far as those are sound.
    pub async fn sound_entries(
        &mut self,
        head: HeadName,
    ) -> Result<impl Stream<Item = Result<Vec<Entry>>> + Unpin + use<>> {
        let manifest = sound(self.outline(head).await)?;
        let pages = manifest.iter().flat_map(|it| &it.pages).map(|it| it.object.clone());
        let entries = |page: Result<Vec<Record>>| {
            let records = sound(page)?.unwrap_or_default();
            Ok(records.into_iter().filter_map(Record::into_entry).collect())
        };
        Ok(self.store.read_pages(Vec::from_iter(pages)).map(entries))
    }
}
