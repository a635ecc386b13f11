//! Keeping in the copy itself how far into the source's history it reaches.
//!
//! The state directory may go back together with the source's disks, and the two then agree. So before a
//! bucket's copy is changed, it gets a [`Mark`] that covers the change. That is the name of an unfinished
//! upload, which any store can hold, and which no reader of the copy sees. A mark is removed only when
//! the source has shown that it continues from there, and a later one is in place.
//!
//! Where uploads are refused or not listed, the mark is an empty object. That is taken out when a run ends, and the
//! next run then judges the copy as it does one whose mark has been aborted: by all of its keys.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shardwright_client::{ClusterIdentity, Error, ListOptions, Listed, Mark, Position, Upload};

use crate::copier::Copier;
use crate::history::lacks_write;
use crate::schedule::Key;
use crate::state::Known;
use crate::stores::Doubt;
use crate::{Mirror, listing, sample};

pub const PREFIX: &str = ".shardwright-mark-";
const ANY_ORIGIN: &str = ".shardwright-copy-of-any";
const LEAVING: &str = "leaving a mark in the copy";
const LISTING: &str = "listing the copy's marks";
const DATE_PRECISION: Duration = Duration::from_secs(1);
const BUCKETS_AT_ONCE: usize = 16;

/// For each copy, the store's own date of the latest mark that was seen there.
pub type Dates = BTreeMap<String, String>;

pub struct Witness {
    cluster: ClusterIdentity,
    /// Whether this run takes the copies as they are, whatever history they have followed.
    is_afresh: bool,
    /// This run's last mark for each copy. Callers that wait together share the next.
    left: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Left>>>>,
    /// The copies that the store refused to list when the run began.
    unchecked: Mutex<BTreeSet<String>>,
    /// The dates that are not recorded yet, the oldest first: each with its copy, and when it was seen.
    dates: Mutex<Vec<(String, String, Instant)>>,
}

#[derive(Default)]
struct Left {
    mark: Option<Mark>,
    /// The store has refused to begin, list or abort an upload.
    is_object: bool,
}

/// A mark as the store lists it.
struct Found {
    key: String,
    date: String,
    /// An object has none.
    upload: Option<Upload>,
}

impl Witness {
    pub fn new(cluster: ClusterIdentity, is_afresh: bool) -> Witness {
        let (left, unchecked, dates) = Default::default();
        Witness { cluster, is_afresh, left, unchecked, dates }
    }

    /// Fails with a [`Doubt`] if a copy that has been begun has got further than the source.
    pub async fn check(&self, mirror: &Mirror, copier: &Copier, known: &Known) -> Result<()> {
        mirror.shared.guard.check_release()?;
        let check = async |bucket: &String| {
            let Some(name) = known.target.copy_of(bucket) else { return Ok(()) };
            let (found, date) = (list(copier, name).await?, known.marked.get(name));
            self.verify(copier, &found, |_| false).await?;
            let check = async {
                let Some(date) = date else { return Ok(()) };
                if found.iter().all(|it| it.date < *date) {
                    check_unchanged(copier, known, (bucket, name), date).await?;
                    if mirror.options.copy_of(bucket) == Some(name) {
                        sample::check_whole(mirror, copier, bucket.clone()).await?;
                    }
                }
                anyhow::Ok(())
            };
            match check.await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => {
                    self.unchecked.lock().insert(name.clone());
                }
                checked => checked?,
            }
            Ok(())
        };
        let checks = stream::iter(known.buckets.keys()).map(check);
        checks.buffer_unordered(BUCKETS_AT_ONCE).try_collect().await
    }

    /// Fails only if the source does not continue from the copies' marks.
    pub async fn check_source(&self, copier: &Copier, known: &Known) -> Result<()> {
        for name in known.copies() {
            self.verify(copier, &list(copier, name).await?, |_| false).await?;
        }
        Ok(())
    }

    /// Gives a copy the latest confirmed mark, unless it has one that covers `position`.
    pub async fn cover(&self, copier: &Copier, name: &str, position: Position) -> Result<()> {
        let turn = self.left.lock().entry(name.into()).or_default().clone();
        let mut left = turn.lock().await;
        if left.mark.is_some_and(|left| left.position >= position) {
            return Ok(());
        }
        let (destination, client) = (&copier.destination, &copier.destination.client);
        if self.unchecked.lock().contains(name) {
            if list(copier, name).await?.is_empty() {
                let why = format!("{name} could not be checked when this run began: run it again");
                return Err(Error::Invalid(why).into());
            }
            self.unchecked.lock().remove(name);
        }
        let mark = copier.confirmed().context("the source has given no mark")?;
        let key = format!("{PREFIX}{}-{mark}", self.cluster);
        let (mut begun, mut found) = (None, Vec::new());
        if !left.is_object {
            let begin = destination.ask(|| client.begin_upload(name, &key, None));
            // The first listing comes afterwards, to see that the store shows the mark, with a date.
            let is_first = left.mark.is_none();
            let (upload, listed) = match is_first {
                true => (begin.await, uploads(copier, name).await),
                false => tokio::join!(begin, uploads(copier, name)),
            };
            begun = unless_refused(upload).context(LEAVING)?;
            let listed = unless_refused(listed).context(LISTING)?;
            left.is_object = begun.is_none() || listed.is_none();
            found = listed.unwrap_or_default();
            let is_shown = found.iter().any(|it| it.key == key && !it.date.is_empty());
            if let Some(upload) = begun.take_if(|_| is_first && !is_shown) {
                left.is_object = true;
                let _ = client.abort_upload(&upload).await;
            }
        }
        if left.is_object {
            destination.put_empty(name, &key).await.context(LEAVING)?;
        }
        if left.is_object || left.mark.is_none() {
            found.extend(objects(copier, name).await.context(LISTING)?);
        }
        // This process may itself have been resumed from a snapshot.
        let is_own =
            |it: Mark| it == mark || left.mark.map_or(self.is_afresh, |own| it.index <= own.index);
        self.verify(copier, &found, is_own).await?;
        self.note_date(name, &found);
        left.mark = Some(mark);
        drop(left);
        // One that stays behind does no harm, and is found again.
        found.retain(|it| if it.upload.is_some() { it.upload != begun } else { it.key != key });
        for old in &found {
            let removed = remove(copier, name, old).await;
            if removed.is_err_and(|error| matches!(error.status(), Some(403 | 405 | 501))) {
                turn.lock().await.is_object = true;
            }
        }
        Ok(())
    }

    /// For a copy that is to be deleted with its marks.
    pub fn forget(&self, name: &str) {
        self.left.lock().remove(name);
    }

    /// Replaces every mark, so that it is younger than the copy's objects, and than lifecycle rules allow.
    pub async fn renew(&self, copier: &Copier) -> Result<()> {
        let names = Vec::from_iter(self.left.lock().keys().cloned());
        let renew = async |name: String| {
            self.cover(copier, &name, Position::MAX).await?;
            self.note_date(&name, &list(copier, &name).await?);
            Ok(())
        };
        stream::iter(names).map(renew).buffer_unordered(BUCKETS_AT_ONCE).try_collect().await
    }

    /// Takes out the marks that are objects. The state must have been saved since they were renewed.
    pub async fn withdraw(&self, copier: &Copier) -> Result<()> {
        let left = self.left.lock().clone();
        for (name, left) in left {
            if left.lock().await.is_object {
                unless_refused(leave_origin(copier, &name, self.cluster).await)?;
                for found in objects(copier, &name).await? {
                    remove(copier, &name, &found).await?;
                }
            }
        }
        Ok(())
    }

    async fn verify(
        &self,
        copier: &Copier,
        found: &[Found],
        is_own: impl Fn(Mark) -> bool,
    ) -> Result<()> {
        for mark in marks_of(self.cluster, found).filter(|&mark| !is_own(mark)) {
            // If the source has forgotten the pin, its leaders still tell.
            for mark in [mark, Mark { reader: None, ..mark }] {
                let history = copier.source.history(Some(mark)).await;
                match history.context("asking for the source's history")?.continues {
                    Some(false) => return Err(lacks_write(mark.position).into()),
                    Some(true) => break,
                    None => {}
                }
            }
        }
        Ok(())
    }

    fn note_date(&self, name: &str, found: &[Found]) {
        let latest = found.iter().map(|it| it.date.clone()).max();
        if let Some(latest) = latest.filter(|date| !date.is_empty()) {
            self.dates.lock().push((name.into(), latest, Instant::now()));
        }
    }

    /// Returns whether all are recorded. Any write that follows a state must be told from those before
    /// it. A cluster's positions do that. With only dates to go by, a date's second has to pass first.
    pub fn record_dates(&self, known: &mut Known) -> bool {
        let (mut dates, has_positions) = (self.dates.lock(), known.destination_mark.is_some());
        let past = dates.extract_if(.., |it| has_positions || it.2.elapsed() >= DATE_PRECISION);
        known.marked.extend(past.map(|(name, date, _)| (name, date)));
        dates.is_empty()
    }
}

fn marks_of(cluster: ClusterIdentity, found: &[Found]) -> impl Iterator<Item = Mark> {
    let prefix = format!("{PREFIX}{cluster}-");
    found.iter().filter_map(move |it| it.key.strip_prefix(&prefix)?.parse().ok())
}

/// The position beyond which a copy has got nothing from this cluster, if it has a mark.
pub async fn reached(
    copier: &Copier,
    name: &str,
    cluster: ClusterIdentity,
) -> Result<Option<Position>> {
    Ok(marks_of(cluster, &list(copier, name).await?).map(|it| it.position).max())
}

/// The cluster whose mark has this name, if it is the name of one.
pub fn cluster_in(key: &str) -> Option<ClusterIdentity> {
    let name = key.strip_prefix(PREFIX)?;
    name.match_indices('-')
        .find_map(|(at, _)| name[at + 1..].parse::<Mark>().ok().and(name[..at].parse().ok()))
}

pub fn is_mark(object: &Listed) -> bool {
    object.size == 0 && cluster_in(&object.key).is_some()
}

/// Says whose copy this is, once its mark is gone. Some stores list an upload only by its whole key, so
/// this one's has no position in it.
async fn leave_origin(copier: &Copier, name: &str, cluster: ClusterIdentity) -> Result<(), Error> {
    let store = &copier.destination;
    for key in [&origin_key(cluster), ANY_ORIGIN] {
        for earlier in store.ask(|| store.client.unfinished(name, key)).await? {
            store.ask(|| store.client.abort_upload(&earlier.upload)).await?;
        }
        store.ask(|| store.client.begin_upload(name, key, None)).await?;
    }
    Ok(())
}

/// Whether some mirror has left this bucket, whatever its source was.
pub async fn has_origin(copier: &Copier, name: &str) -> Result<bool> {
    let store = &copier.destination;
    let found = unless_refused(store.ask(|| store.client.unfinished(name, ANY_ORIGIN)).await);
    Ok(found.context(LISTING)?.is_some_and(|it| !it.is_empty()))
}

fn origin_key(cluster: ClusterIdentity) -> String {
    format!(".shardwright-copy-of-{cluster}")
}

/// Whether a bucket is a copy of this cluster, if it has any mark.
pub async fn is_copy_of(
    copier: &Copier,
    name: &str,
    cluster: ClusterIdentity,
) -> Result<Option<bool>> {
    let (store, key) = (&copier.destination, origin_key(cluster));
    let origins = unless_refused(store.ask(|| store.client.unfinished(name, &key)).await);
    if origins.context(LISTING)?.is_some_and(|it| !it.is_empty()) {
        return Ok(Some(true));
    }
    let found = list(copier, name).await?;
    Ok(found.iter().filter_map(|it| cluster_in(&it.key)).map(|it| it.id == cluster.id).max())
}

/// Whether a mark that was put in the copy as an object has appeared in the source's bucket of that name.
pub async fn shows_in_source(copier: &Copier, name: &str) -> Result<bool> {
    let found = unless_refused(objects(copier, name).await).context(LISTING)?;
    for Found { key, .. } in found.unwrap_or_default() {
        if copier.head_original(&Key { bucket: name.into(), key }).await?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Those of a copy's marks that the store agrees to list.
async fn list(copier: &Copier, name: &str) -> Result<Vec<Found>> {
    let mut found = Vec::new();
    for listed in [uploads(copier, name).await, objects(copier, name).await] {
        found.extend(unless_refused(listed).context(LISTING)?.unwrap_or_default());
    }
    Ok(found)
}

async fn uploads(copier: &Copier, name: &str) -> Result<Vec<Found>, Error> {
    let destination = &copier.destination;
    let listed = destination.ask(|| destination.client.unfinished(name, PREFIX)).await?.into_iter();
    let found = listed.map(|it| Found {
        key: it.upload.key.clone(),
        date: it.initiated,
        upload: Some(it.upload),
    });
    Ok(found.collect())
}

async fn objects(copier: &Copier, name: &str) -> Result<Vec<Found>, Error> {
    let destination = &copier.destination;
    let options = ListOptions { prefix: PREFIX.into(), ..ListOptions::default() };
    let listed =
        destination.ask(|| destination.client.list(name, &options)).await?.objects.into_iter();
    let found = listed.filter(is_mark).map(|it| Found {
        key: it.key,
        date: it.last_modified,
        upload: None,
    });
    Ok(found.collect())
}

async fn remove(copier: &Copier, name: &str, mark: &Found) -> Result<(), Error> {
    let client = &copier.destination.client;
    match &mark.upload {
        Some(upload) => client.abort_upload(upload).await.map(drop),
        None => client.delete(name, &mark.key).await.map(drop),
    }
}

fn unless_refused<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(Error::Refused(_)) => Ok(None),
        answer => answer.map(Some),
    }
}

/// For a copy whose mark has been aborted. The state is its latest if no object is younger than the last
/// mark that it knows.
async fn check_unchanged(
    copier: &Copier,
    known: &Known,
    (bucket, name): (&str, &str),
    date: &str,
) -> Result<()> {
    let (destination, mut next) = (&copier.destination, Some(None));
    while let Some(token) = next {
        let page =
            destination.ask(|| listing::walk(&destination.client, name, token.clone())).await;
        let page = page.context("listing the copy")?;
        next = page.next.map(Some);
        for listed in
            page.objects.into_iter().filter(|it| second_of(&it.last_modified) >= second_of(date))
        {
            let key = Key { bucket: bucket.into(), key: listed.key };
            let mut is_later = second_of(&listed.last_modified) > second_of(date);
            if let Some(mark) = known.destination_mark.filter(|_| !is_later) {
                let copy = copier.head_copy(&key, name).await?;
                is_later = copy.is_some_and(|(it, _)| it.position > Some(mark.position));
            }
            if is_later && !known.unanswered.contains(&key) {
                return Err(Doubt(format!(
                    "the mark in {name} has been aborted, and {:?} was written there after the last \
                     that the state directory knows. That and the source's disks may be old copies",
                    key.key
                ))
                .into());
            }
        }
    }
    Ok(())
}

/// Uploads are dated in whole seconds, even where objects are not.
pub fn second_of(date: &str) -> Option<&str> {
    date.split(['.', 'Z']).next()
}
