//! Finding which of a head's values a cluster has. An ETag alone proves nothing: two values are the same
//! only if they are one write, or if their bytes have the same digests and their headers are equal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_api::{BucketOrigin, Digest, Key, Position, Snapshot, Version};
use shardwright_client::Metadata;

use super::archive::{self, Archive};
use super::history::Relation;
use super::index::Index;
use super::values::Writer;
use crate::format::{Entry, Manifest, Slot};
use crate::snapshot::{self, Held, Listing};
use crate::store::OBJECTS_IN_FLIGHT;
use crate::tasks::spawned;

/// What is known of the cluster.
pub struct Cluster {
    pub snapshot: Snapshot,
    pub origins: BTreeMap<String, BucketOrigin>,
    pub relation: Relation,
    /// Its appends, and its keys' current values.
    pub values: BTreeMap<Slot, Version>,
    /// The slots in which it has the head's value. The tags of a version may differ.
    pub same: BTreeSet<Slot>,
    /// The positions of the values that it cannot read.
    pub lost: BTreeSet<Position>,
    /// The buckets that the head lacks, and that have unfinished uploads.
    pub uploading: BTreeSet<String>,
    /// What has been read of the values at these positions.
    pub readings: Readings,
}

impl Cluster {
    pub fn is_half_configured(&self, bucket: &str) -> bool {
        self.origins.get(bucket).is_some_and(|it| it.is_half_configured)
    }
}

pub type Readings = BTreeMap<Position, Reading>;

/// What has been read of one of the cluster's values.
#[derive(Clone)]
pub struct Reading {
    pub headers: Metadata,
    /// The [contents](content) that its bytes have matched.
    contents: BTreeSet<Digest>,
}

impl Reading {
    /// Whether it is an entry's value, except perhaps for its tags.
    pub fn resembles(&self, entry: &Entry) -> bool {
        self.contents.contains(&content(entry))
            && self.headers.without_tags() == entry.headers.without_tags()
    }

    pub fn equals(&self, entry: &Entry) -> bool {
        self.headers == entry.headers && self.contents.contains(&content(entry))
    }
}

/// A hash of an entry's bytes, as they are cut into pieces.
fn content(entry: &Entry) -> Digest {
    Digest::of(&Vec::from_iter(entry.pieces.iter().flat_map(|piece| piece.digest.0)))
}

/// A cluster beside a head.
pub struct Survey {
    pub cluster: Cluster,
    /// The head's appends, and its keys' current values.
    pub entries: BTreeMap<Slot, Entry>,
    pub archive: Archive,
    /// How many lost values have been [mended](super::mending).
    pub mended: usize,
}

impl Survey {
    /// The buckets that hold a value or an old version which is not the head's, each at least once.
    pub fn buckets_with_others(&self) -> impl Iterator<Item = &String> {
        let has_other = |stack: &archive::Stack| {
            let paired = BTreeSet::from_iter(stack.counterparts.iter().flatten());
            stack.own.iter().any(|it| !it.is_marker() && !paired.contains(&it.position))
        };
        let versioned = self.archive.iter().filter(move |it| has_other(it.1)).map(|it| it.0);
        self.other_objects().chain(versioned).map(|key| &key.bucket)
    }

    /// The keys that have a current value which is not known to be the head's.
    pub fn other_objects(&self) -> impl Iterator<Item = &Key> {
        let Cluster { values, same, .. } = &self.cluster;
        let latest =
            self.archive.values().filter_map(|it| it.own.last()).filter(|it| !it.is_marker());
        let keys = values.values().chain(latest).filter_map(|it| it.key.as_ref());
        keys.filter(|&key| !same.contains(&Slot::Object(key.clone())))
    }
}

impl Writer {
    /// Lists the cluster, and compares it. After an `earlier` survey, at some position, no bytes are read
    /// that were read then, or that this attempt has checked and sent since.
    pub async fn survey(
        self: &Arc<Self>,
        (held, mut relation): (&Held<'_>, Relation),
        (head, Index { mut entries, hidden_until, .. }): (&Manifest, Index),
        earlier: Option<(Position, Readings)>,
    ) -> Result<Survey> {
        let Listing { versions, tags } = held.list(None, &self.progress).await?;
        relation.tags = tags;
        let origins = held.origins().await?;
        let listed = versions.into_iter().filter_map(|(slot, it)| Some((slot, it?)));
        let mut values = BTreeMap::from_iter(listed);
        let mut archive = archive::extract(
            (head, hidden_until),
            (&mut entries, &mut values),
            (&held.snapshot, &relation),
        );
        let mut lost = snapshot::lost(&self.client).await?;
        let mended = match earlier {
            None => self.mend_all(alike(&archive, &entries, &values), &mut lost).await?,
            Some(_) => 0,
        };

        let is_doubtful = |(own, alike): &(&Version, Vec<&Entry>)| {
            !lost.contains(&own.position)
                && alike.iter().all(|it| it.version.fingerprint != own.fingerprint)
        };
        let doubtful = Vec::from_iter(alike(&archive, &entries, &values).filter(is_doubtful));
        self.progress.begin("comparing", doubtful.iter().map(|(own, _)| own.size).sum());
        let read = async |(own, alike): (&Version, Vec<&Entry>)| {
            let alike = BTreeMap::from_iter(alike.into_iter().map(|it| (content(it), it)));
            let known = earlier.as_ref().and_then(|(end, readings)| {
                let is_sent = own.position > *end && relation.restorer(own.position).is_some();
                match is_sent && alike.len() == 1 {
                    true => Some(alike.keys().copied().collect()),
                    false => Some(readings.get(&own.position)?.contents.clone()),
                }
            });
            let alike = alike.into_values().cloned().collect();
            let reading = spawned(self.clone().read(own.clone(), alike, known)).await;
            let reading = reading.with_context(|| format!("cannot read {}", Slot::of(own)))?;
            anyhow::Ok((own.position, reading))
        };
        let reads = stream::iter(doubtful).map(read).buffer_unordered(4 * OBJECTS_IN_FLIGHT);
        let readings: Readings = reads.try_collect().await?;

        archive.values_mut().for_each(|stack| stack.pair(&relation, &lost, &readings));
        let is_same = |(slot, own): &(&Slot, &Version)| {
            let Some(entry) = entries.get(slot) else { return false };
            let stack = own.key.as_ref().and_then(|key| archive.get(key));
            // A restore has placed this append, so its position says which it is.
            let is_lost_append = own.key.is_none()
                && lost.contains(&own.position)
                && own.position < held.snapshot.skipped_before
                && own.etag == entry.version.etag;
            // Two appends may have one position and the same bytes. Only one that a restore has placed,
            // on either side, has lost its fingerprint.
            let is_other_append = own.key.is_none()
                && own.position >= held.snapshot.skipped_before
                && head.skipped_before.is_some_and(|it| own.position >= it)
                && !relation.is_known(own.position);
            own.fingerprint == entry.version.fingerprint
                || is_lost_append
                || !is_other_append
                    && readings.get(&own.position).is_some_and(|it| it.equals(entry))
                || stack.is_some_and(|it| it.counterparts.last() == Some(&Some(own.position)))
        };
        let same = values.iter().filter(is_same).map(|(slot, _)| slot.clone()).collect();
        let snapshot = held.snapshot.clone();
        let extra = snapshot.buckets.keys().filter(|it| !head.buckets.contains_key(*it));
        let uploading = self.uploading(extra).await?;
        let cluster =
            Cluster { snapshot, origins, relation, values, same, lost, uploading, readings };
        Ok(Survey { cluster, entries, archive, mended })
    }

    /// Those of these buckets that have unfinished uploads.
    pub async fn uploading(
        &self,
        buckets: impl Iterator<Item = &String>,
    ) -> Result<BTreeSet<String>> {
        let look = async |bucket: &String| {
            let usage = self.client.usage(bucket).await;
            let uploads = usage.with_context(|| format!("cannot look into {bucket}"))?.uploads;
            Ok((uploads > 0).then(|| bucket.clone()))
        };
        Ok(self.collect(buckets.map(look)).await?.into_iter().collect())
    }

    /// Reads a value's headers, and its bytes too unless their contents are `known`.
    async fn read(
        self: Arc<Self>,
        own: Version,
        alike: Vec<Entry>,
        known: Option<BTreeSet<Digest>>,
    ) -> Result<Reading> {
        let (mut headers, mut contents) = (None, BTreeSet::new());
        'entries: for entry in if known.is_none() { &alike[..] } else { &[] } {
            let mut start = 0;
            for piece in &entry.pieces {
                let (bytes, found) =
                    self.client.read_version(&own, start..start + piece.len).await?;
                headers = (piece.len == own.size).then_some(found);
                if Digest::of(&bytes) != piece.digest {
                    continue 'entries;
                }
                start += piece.len;
            }
            contents.insert(content(entry));
        }
        let headers = match headers {
            Some(headers) => headers,
            None => self.client.head_version(&own).await?,
        };
        self.progress.advance(1, own.size);
        Ok(Reading { headers, contents: known.unwrap_or(contents) })
    }
}

/// The cluster's values that may be the head's, each with the entries that it may be.
fn alike<'a>(
    archive: &'a Archive,
    entries: &'a BTreeMap<Slot, Entry>,
    values: &'a BTreeMap<Slot, Version>,
) -> impl Iterator<Item = (&'a Version, Vec<&'a Entry>)> {
    let plain = values
        .iter()
        .filter(|(_, own)| own.key.as_ref().is_none_or(|key| !archive.contains_key(key)));
    let plain =
        plain.filter_map(|(slot, own)| Some((own, std::slice::from_ref(entries.get(slot)?))));
    let versions = archive.values().flat_map(|it| it.own.iter().map(|own| (own, &it.head[..])));
    plain.chain(versions).filter(|(own, _)| !own.is_marker()).filter_map(|(own, entries)| {
        let fits = |it: &&Entry| (it.version.size, &it.version.etag) == (own.size, &own.etag);
        let alike = Vec::from_iter(entries.iter().filter(fits));
        (!alike.is_empty()).then_some((own, alike))
    })
}
