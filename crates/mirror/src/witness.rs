//! Keeping in the copy itself how far into the source's history it reaches.
//!
//! The state directory may go back together with the source's disks, and the two then agree. So before a
//! bucket's copy is changed, it gets a [`Mark`] that covers the change. That is the name of an unfinished
//! upload, which any store can hold, and which no reader of the copy sees. A mark is removed only when
//! the source has shown that it continues from there, and a later one is in place.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use shardwright_client::{ClusterIdentity, Error, Mark, Position, Unfinished};
use tracing::warn;

use crate::copier::Copier;
use crate::history::lacks_write;
use crate::listing::Page;
use crate::schedule::Key;
use crate::state::Known;
use crate::stores::Doubt;

const PREFIX: &str = ".shardwright-mark-";
const BUCKETS_AT_ONCE: usize = 16;

/// For each copy, the store's own date of the latest mark that was seen there.
pub type Dates = BTreeMap<String, String>;

pub struct Witness {
    cluster: ClusterIdentity,
    /// Whether this run takes the copies as they are, whatever history they have followed.
    is_afresh: bool,
    /// This run's last mark for each copy. Callers that wait together share the next.
    left: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Option<Mark>>>>>,
    pub dates: Mutex<Dates>,
}

impl Witness {
    pub fn new(cluster: ClusterIdentity, is_afresh: bool) -> Witness {
        Witness { cluster, is_afresh, left: Mutex::default(), dates: Mutex::default() }
    }

    /// Fails with a [`Doubt`] if a copy that has been begun has got further than the source.
    pub async fn check(&self, copier: &Copier, known: &Known) -> Result<()> {
        let check = async |bucket| {
            let Some(name) = known.target.copy_of(bucket) else { return Ok(()) };
            match (list(copier, name).await?, known.marked.get(name)) {
                (Some(found), Some(date)) if found.is_empty() => {
                    check_unchanged(copier, known, (bucket, name), date).await
                }
                (found, _) => self.verify(copier, &found.unwrap_or_default(), |_| false).await,
            }
        };
        let checks = stream::iter(known.buckets.keys()).map(check);
        checks.buffer_unordered(BUCKETS_AT_ONCE).try_collect().await
    }

    /// Gives a copy the latest confirmed mark, unless it has one that covers `position`.
    pub async fn cover(&self, copier: &Copier, name: &str, position: Position) -> Result<()> {
        let left = self.left.lock().entry(name.into()).or_default().clone();
        let mut left = left.lock().await;
        if left.is_some_and(|left| left.position >= position) {
            return Ok(());
        }
        let (destination, client) = (&copier.destination, &copier.destination.client);
        let mark = copier.confirmed().context("the source has given no mark")?;
        let key = format!("{PREFIX}{}-{mark}", self.cluster);
        let begin = destination.ask(|| client.begin_upload(name, &key, None));
        let (begun, found) = tokio::join!(begin, list(copier, name));
        let begun = unless_refused(begun).context("leaving a mark in the copy")?;
        let (Some(begun), Some(found)) = (begun, found?) else {
            if left.replace(mark).is_none() {
                warn!("the destination refuses to begin or list uploads, so {name} gets no mark");
            }
            return Ok(());
        };
        // This process may itself have been resumed from a snapshot.
        let is_own =
            |it: Mark| it == mark || left.map_or(self.is_afresh, |own| it.index <= own.index);
        self.verify(copier, &found, is_own).await?;
        self.note_date(name, &found);
        *left = Some(mark);
        drop(left);
        // One that stays behind does no harm, and is found again.
        for old in &found {
            if old.upload != begun {
                let _ = client.abort_upload(&old.upload).await;
            }
        }
        Ok(())
    }

    /// Replaces every mark, so that it is younger than the copy's objects, and than lifecycle rules allow.
    pub async fn renew(&self, copier: &Copier) -> Result<()> {
        let names = Vec::from_iter(self.left.lock().keys().cloned());
        let renew = async |name: String| {
            self.cover(copier, &name, Position::MAX).await?;
            self.note_date(&name, &list(copier, &name).await?.unwrap_or_default());
            Ok(())
        };
        stream::iter(names).map(renew).buffer_unordered(BUCKETS_AT_ONCE).try_collect().await
    }

    async fn verify(
        &self,
        copier: &Copier,
        found: &[Unfinished],
        is_own: impl Fn(Mark) -> bool,
    ) -> Result<()> {
        let prefix = format!("{PREFIX}{}-", self.cluster);
        for Unfinished { upload, .. } in found {
            let mark = upload.key.strip_prefix(&prefix).and_then(|it| it.parse::<Mark>().ok());
            let Some(mark) = mark.filter(|&mark| !is_own(mark)) else { continue };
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

    fn note_date(&self, name: &str, found: &[Unfinished]) {
        let latest = found.iter().map(|it| it.initiated.clone()).max();
        self.dates.lock().insert(name.into(), latest.unwrap_or_default());
    }
}

/// A copy's marks, unless the store refuses to list them.
async fn list(copier: &Copier, name: &str) -> Result<Option<Vec<Unfinished>>> {
    let destination = &copier.destination;
    let found = destination.ask(|| destination.client.unfinished(name, PREFIX)).await;
    unless_refused(found).context("listing the copy's marks")
}

fn unless_refused<T>(answer: Result<T, Error>) -> Result<Option<T>, Error> {
    match answer {
        Err(error @ Error::Refused(_)) if error.status() != Some(429) => Ok(None),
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
    let (destination, mut next) = (&copier.destination, Some(String::new()));
    while let Some(after) = next {
        let page = destination.ask(|| Page::read(&destination.client, name, &after)).await;
        let page = page.context("listing the copy")?;
        next = page.end().cloned();
        for listed in
            page.objects.into_iter().filter(|it| second_of(&it.last_modified) > second_of(date))
        {
            let key = Key { bucket: bucket.into(), key: listed.key };
            if !known.unanswered.contains(&key) {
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
fn second_of(date: &str) -> Option<&str> {
    date.split(['.', 'Z']).next()
}
