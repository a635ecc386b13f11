//! Checking, a page of keys at a time, that the copy still holds what the progress says.
//!
//! A key that was last written within the progress has been copied. If the copy lacks it, then the
//! destination has been replaced or emptied, or something else writes there.

use anyhow::{Context, Result};
use shardwright_client::{Error, Info, Listed, LogQuery, LogScope, Position, Refusal};

use crate::copier::Copier;
use crate::listing::Page;
use crate::names::Form;
use crate::schedule::{Approach, Key};
use crate::state::{Cursor, Known, Progress};
use crate::stores::Doubt;
use crate::{Mirror, history};

/// Of the keys that differ in a page, only the oldest are looked into. The rest are newer writes.
const MAX_SUSPECTS: usize = 16;
/// How many keys are remembered to have the same bytes under different ETags.
const MAX_SAME_BYTES: usize = 100_000;
const PAGE_LINES: usize = 1000;

/// Checks the start of every bucket, and the page whose turn it is. Unless `is_strict`, it passes
/// over a bucket that a store refuses to list, so that the others can be copied.
pub async fn check_every_bucket(mirror: &Mirror, copier: &Copier, is_strict: bool) -> Result<()> {
    let judge = |outcome: Result<()>| match outcome {
        Err(error) if !is_strict && matches!(error.downcast_ref(), Some(Error::Refused(_))) => {
            Ok(())
        }
        outcome => outcome,
    };
    let buckets: Vec<_> = mirror.state.known.lock().buckets.keys().cloned().collect();
    let was_all_listed = std::mem::replace(&mut mirror.state.known.lock().is_all_listed, true);
    for bucket in buckets {
        let checked = match was_all_listed || copier.destination.is_cluster {
            true => check_start(mirror, copier, bucket).await,
            false => check_whole(mirror, copier, bucket).await,
        };
        mirror.state.known.lock().is_all_listed &= was_all_listed || checked.is_ok();
        judge(checked)?;
    }
    judge(check_next_page(mirror, copier).await)
}

/// Keys that are too new to have been copied show nothing, so this goes on until it finds one there.
async fn check_start(mirror: &Mirror, copier: &Copier, bucket: String) -> Result<()> {
    let mut cursor = Cursor::new(bucket, String::new());
    while let Checked { has_match: false, end: Some(after) } =
        check_page(mirror, copier, &cursor).await?
    {
        cursor.after = after;
    }
    Ok(())
}

/// Checks every key of a bucket.
pub async fn check_whole(mirror: &Mirror, copier: &Copier, bucket: String) -> Result<()> {
    let mut cursor = Cursor::new(bucket, String::new());
    while let Some(after) = check_page(mirror, copier, &cursor).await?.end {
        cursor.after = after;
    }
    Ok(())
}

/// Over time this goes through all keys. It stays at a page that is wrong, so later runs stop too.
pub async fn check_next_page(mirror: &Mirror, copier: &Copier) -> Result<()> {
    check_history(mirror, copier).await?;
    let cursor = mirror.state.known.lock().sampled.clone();
    let Checked { end, .. } = check_page(mirror, copier, &cursor).await?;
    let mut known = mirror.state.known.lock();
    let later = known.buckets.keys().filter(|bucket| **bucket > cursor.bucket);
    let next = later.chain(known.buckets.keys()).next().cloned().unwrap_or_default();
    known.sampled = match end {
        Some(after) => Cursor { after, ..cursor },
        None => Cursor::new(next, String::new()),
    };
    Ok(())
}

/// A destination that is a cluster can say for all keys at once that it has not gone back.
pub async fn check_history(mirror: &Mirror, copier: &Copier) -> Result<()> {
    let _turn = mirror.asking_history.lock().await;
    let Known { destination_cluster, destination_mark, .. } = *mirror.state.known.lock();
    if destination_cluster.is_some() {
        let mark = history::pin_copy(&copier.destination, destination_mark).await?;
        mirror.state.known.lock().destination_mark = mark;
    }
    Ok(())
}

#[derive(Default)]
struct Checked {
    has_match: bool,
    /// Where the page ended, if there is more to check in the bucket.
    end: Option<String>,
}

async fn check_page(mirror: &Mirror, copier: &Copier, cursor: &Cursor) -> Result<Checked> {
    let Cursor { bucket, after, .. } = cursor;
    let progress = mirror.schedule.lock().done().clone();
    let is_known = mirror.state.known.lock().buckets.contains_key(bucket);
    let Some(name) = mirror.options.copy_of(bucket).filter(|_| is_known) else {
        return Ok(Checked::default());
    };
    if copied_up_to(&progress, bucket, after).is_none() {
        return Ok(Checked::default());
    }
    let (source, destination) = (&copier.source, &copier.destination);
    let originals = Page::read(source, bucket, after).await.context("listing the source")?;
    let copies = destination.ask(|| Page::read(&destination.client, name, after)).await;
    let copies = copies.context("listing the copy")?;
    let end = originals.end().into_iter().chain(copies.end()).min().cloned();

    let copy_of = |it: &Listed| {
        let found = copies.objects.binary_search_by(|copy| copy.key.cmp(&it.key));
        found.ok().map(|index| &copies.objects[index])
    };
    // Some stores have ETags of their own, perhaps only for some objects. If no ETag of its kind in
    // this page is kept, an object is judged by its size, so as not to read all of such a store.
    let keeps_etags = [false, true].map(|has_parts| {
        let is_kept = |it: &Listed| copy_of(it).is_some_and(|copy| copy.etag == it.etag);
        mirror.shared.leases.are_offered()
            || originals.objects.iter().any(|it| it.etag.contains('-') == has_parts && is_kept(it))
    });
    let is_alike = |(etag, size): (&String, u64), copy: (&String, u64)| {
        size == copy.1 && (etag == copy.0 || !keeps_etags[usize::from(etag.contains('-'))])
    };
    let covered =
        originals.objects.iter().filter(|it| end.as_ref().is_none_or(|end| it.key <= *end));
    let (alike, mut suspects): (Vec<_>, Vec<_>) = covered.partition(|it| {
        let key = || Key { bucket: bucket.clone(), key: it.key.clone() };
        copy_of(it).is_some_and(|copy| {
            is_alike((&it.etag, it.size), (&copy.etag, copy.size))
                || mirror.shared.same_bytes.lock().contains(&(
                    key(),
                    it.etag.clone(),
                    copy.etag.clone(),
                ))
        })
    });
    suspects.sort_by_key(|it| &it.last_modified);

    for suspect in suspects.into_iter().take(MAX_SUSPECTS) {
        let key = Key { bucket: bucket.clone(), key: suspect.key.clone() };
        // The mirror's own late write may have done that, and is put right.
        if mirror.state.known.lock().unanswered.contains(&key) {
            continue;
        }
        // This comes after the copy's listing, so it shows that the key had not changed by then.
        let Some((original, _)) = copier.head_original(&key).await? else { continue };
        if original.position > copied_up_to(&progress, bucket, &key.key) {
            continue;
        }
        // The store may take such a name for another, so that a HEAD would show nothing.
        let is_odd = !destination.is_cluster && Form::all_of(&key.key).next().is_some();
        if !destination.is_cluster
            && copy_of(suspect).is_none()
            && (is_odd || copier.head_copy(&key, name).await?.is_some())
            && copier.is_hidden(name, &key.key).await?
        {
            mirror.state.known.lock().is_all_listed = false;
            if !mirror.schedule.lock().has(&key) {
                mirror.look_again(key, Approach::Compare);
            }
            continue;
        }
        let found = match copier.head_copy(&key, name).await? {
            None => "lacks",
            Some((it, _)) if is_alike((&original.etag, original.size), (&it.etag, it.size)) => {
                continue;
            }
            Some((it, _))
                if has_same_bytes(mirror, copier, (&key, name), &original, &it).await? =>
            {
                continue;
            }
            Some(_) => "has another value for",
        };
        // Only an ETag may have differed in the listing, and the key have been written and copied since.
        if copier.head_original(&key).await?.is_none_or(|(it, _)| it.position != original.position)
        {
            continue;
        }
        let copied = copied_up_to(&progress, bucket, &key.key).unwrap_or_default();
        if original.version_id.is_some() && may_have_changed(copier, &key, copied).await? {
            continue;
        }
        return Err(Doubt(format!(
            "the bucket {name} of the destination {found} {:?}, which had been copied. It has been \
             replaced or emptied, or something else writes to it",
            key.key
        ))
        .into());
    }
    Ok(Checked { has_match: !alike.is_empty(), end })
}

/// Whether the log may name a key after a position. Its value's own position does not show that, since
/// an old version becomes current again when a newer one is removed.
async fn may_have_changed(copier: &Copier, key: &Key, mut after: Position) -> Result<bool> {
    let scope = LogScope {
        bucket: Some(key.bucket.clone()),
        prefix: Some(key.key.clone()),
        ..LogScope::STORED
    };
    loop {
        let query = LogQuery { limit: Some(PAGE_LINES), ..LogQuery::from(after + 1) };
        let lines = match copier.source.read_log_within(query, &scope).await {
            Err(Error::Refused(Refusal { oldest: Some(_), .. })) => return Ok(true),
            lines => lines.context("reading the source's log")?,
        };
        let is_named = lines.iter().any(|line| line.key.as_ref() == Some(&key.key));
        match lines.get(PAGE_LINES - 1) {
            Some(last) if !is_named => after = last.position,
            _ => return Ok(is_named),
        }
    }
}

/// Whether a key's copy in the bucket `name` is known to differ only by an ETag of the store's own.
async fn has_same_bytes(
    mirror: &Mirror,
    copier: &Copier,
    (key, name): (&Key, &str),
    original: &Info,
    copy: &Info,
) -> Result<bool> {
    if mirror.shared.leases.are_offered()
        || original.size != copy.size
        || !copier.has_same_bytes(key, name).await?
    {
        return Ok(false);
    }
    let mut same_bytes = mirror.shared.same_bytes.lock();
    if same_bytes.len() >= MAX_SAME_BYTES {
        same_bytes.clear();
    }
    same_bytes.insert((key.clone(), original.etag.clone(), copy.etag.clone()));
    Ok(true)
}

/// The position up to which a key's writes have been copied.
fn copied_up_to(progress: &Progress, bucket: &str, key: &str) -> Option<Position> {
    match &progress.listing {
        Some(listed) if (bucket, key) <= (&listed.bucket, &listed.after) => progress.followed,
        _ => progress.complete,
    }
}
