//! Finding which of a head's values a cluster has. An ETag alone proves nothing: two values are the same
//! only if they are one write, or if their bytes have the same digests and their headers are equal.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shardwright_api::{BucketOrigin, Digest, Key, MAX_HEADS_AT_ONCE, Position, Snapshot, Version};
use shardwright_client::{Error, Metadata};

use super::Restore;
use super::alike::{Alike, alike, content};
use super::archive::{self, Archive};
use super::history::History;
use super::parts::{Earlier, Fact, Facts, Part, Parts};
use super::traces::Relation;
use super::values::Writer;
use crate::format::{Entry, Slot};
use crate::progress::Amount;
use crate::snapshot::{self, Content, Held};
use crate::sorter::{Sorted, Sorter};
use crate::store::OBJECTS_IN_FLIGHT;
use crate::tasks::spawned;

/// How many requests for many values' headers are made at once.
const BATCHES_IN_FLIGHT: usize = 8;
/// How many values wait together to be read.
const WAITING_VALUES: usize = 8192;

/// What is known of the cluster as a whole, and of the keys of one part.
#[derive(Default, Serialize, Deserialize)]
pub struct Cluster {
    #[serde(skip)]
    pub snapshot: Arc<Snapshot>,
    #[serde(skip)]
    pub origins: Arc<BTreeMap<String, BucketOrigin>>,
    pub relation: Relation,
    /// Its appends, and its keys' current values.
    pub values: BTreeMap<Slot, Version>,
    /// The slots in which it has the head's value. The tags of a version may differ.
    pub same: BTreeSet<Slot>,
    /// The positions of the values that it cannot read.
    pub lost: BTreeSet<Position>,
    /// What has been read of the values at these positions.
    pub readings: Readings,
}

impl Cluster {
    /// The same part, with all that is known of the `whole`.
    pub fn within(mut self, whole: &Cluster) -> Cluster {
        self.relation.history = whole.relation.history.clone();
        Cluster { snapshot: whole.snapshot.clone(), origins: whole.origins.clone(), ..self }
    }

    pub fn is_half_configured(&self, bucket: &str) -> bool {
        self.origins.get(bucket).is_some_and(|it| it.is_half_configured)
    }
}

pub type Readings = BTreeMap<Position, Reading>;

/// What has been read of one of the cluster's values.
#[derive(Serialize, Deserialize)]
pub struct Reading {
    pub headers: Metadata,
    /// The [contents](content) that its bytes have matched.
    contents: Vec<Digest>,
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

/// One part of a cluster beside a head.
pub struct Survey {
    pub cluster: Cluster,
    /// The head's appends, and its keys' current values.
    pub entries: BTreeMap<Slot, Entry>,
    pub archive: Archive,
    /// The values that the head lacks.
    pub lacking: Vec<Version>,
    pub earlier: Earlier,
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

impl Restore<'_> {
    /// Lists the cluster. Returns what is known of it as a whole, and its parts, with these further `facts`.
    pub async fn list(
        &self,
        (held, mut history): (&Held<'_>, History),
        facts: &Sorted<Slot, Fact>,
    ) -> Result<(Cluster, Parts)> {
        let (Writer { client, progress, .. }, mut found) = (&*self.writer, Facts::default());
        let snapshot = self.scope.of_snapshot(&held.snapshot, self.head.point)?.into();
        let mut attempted = Sorter::default();
        let note = async |slot: Slot, content: Content| match content {
            Some((version, tags)) if self.scope.has(&slot) => {
                if history.is_unfinished(version.position) {
                    attempted.push(version.position, &()).await?;
                }
                found.push(slot.whole_key(), &Fact::Own(version, tags)).await
            }
            _ => Ok(()),
        };
        held.list(None, progress, note).await?;
        let origins = Arc::new(held.origins().await?);
        history.count_survivors(attempted.read().await?, &origins).await?;
        let note = async |key: Option<Key>, at| match key.map_or(Slot::Append(at), Slot::Object) {
            slot if self.scope.has(&slot) => found.push(slot, &Fact::Lost(at)).await,
            _ => Ok(()),
        };
        snapshot::lost(client, note).await?;
        for version in &self.head.lacking {
            found.push(Slot::of(version).whole_key(), &Fact::Lacking(version.clone())).await?;
        }
        let facts = facts.with(&found.finish().await?).read()?;
        let relation = Relation { history: history.into(), ..Relation::default() };
        progress.begin("comparing", Amount::default());
        let parts = Parts { entries: self.index.entries().await?, facts };
        Ok((Cluster { snapshot, origins, relation, ..Cluster::default() }, parts))
    }

    /// Compares one part. If it was surveyed before, at some position, no bytes are read that were read then,
    /// or that this attempt has checked and sent since.
    pub async fn survey(
        &self,
        whole: &Cluster,
        Part { archive, mut entries, mut values, mut lost, lacking, traces, earlier }: Part,
        surveyed_at: Option<Position>,
    ) -> Result<Survey> {
        let (writer, snapshot) = (&self.writer, &*whole.snapshot);
        let relation = Relation { history: whole.relation.history.clone(), traces };
        let mut archive = archive::extract(
            archive,
            (&self.head, &lacking, self.index.hidden_until),
            (&mut entries, &mut values),
            (snapshot, &relation),
        );
        let mended = match surveyed_at {
            None => writer.mend_all(alike(&archive, &entries, &values), &mut lost).await?,
            Some(_) => 0,
        };

        let is_doubtful = |(own, alike): &(&Version, Arc<Alike>)| {
            !lost.contains(&own.position) && !alike.fingerprints.contains(&own.fingerprint)
        };
        let doubtful = alike(&archive, &entries, &values).filter(is_doubtful);
        let known = |(own, alike): (&Version, Arc<Alike>)| {
            let alike = &alike.contents;
            let known = surveyed_at.and_then(|end| {
                let is_sent = own.position > end && relation.restorer(own.position).is_some();
                match is_sent && alike.len() == 1 {
                    true => Some(alike.keys().copied().collect()),
                    false => Some(earlier.readings.get(&own.position)?.contents.clone()),
                }
            });
            (own.clone(), known.ok_or_else(|| alike.values().copied().cloned().collect()))
        };
        let readings = writer.read_all(doubtful.map(known)).await?;

        archive.values_mut().for_each(|stack| stack.pair(&relation, &lost, &readings));
        let is_same = |(slot, own): &(&Slot, &Version)| {
            let Some(entry) = entries.get(slot) else { return false };
            let stack = own.key.as_ref().and_then(|key| archive.get(key));
            // A restore has placed this append, so its position says which it is.
            let is_lost_append = own.key.is_none()
                && lost.contains(&own.position)
                && own.position < snapshot.skipped_before
                && own.etag == entry.version.etag;
            // Two appends may have one position and the same bytes. Only one that a restore has placed,
            // on either side, has lost its fingerprint.
            let is_other_append = own.key.is_none()
                && own.position >= snapshot.skipped_before
                && self.head.skipped_before.is_some_and(|it| own.position >= it)
                && !relation.is_known(own.position);
            own.fingerprint == entry.version.fingerprint
                || is_lost_append
                || !is_other_append
                    && readings.get(&own.position).is_some_and(|it| it.equals(entry))
                || stack.is_some_and(|it| it.counterparts.last() == Some(&Some(own.position)))
        };
        let same = values.iter().filter(is_same).map(|(slot, _)| slot.clone()).collect();
        let cluster = Cluster { relation, values, same, lost, readings, ..Cluster::default() };
        Ok(Survey { cluster: cluster.within(whole), entries, archive, lacking, earlier, mended })
    }
}

/// The contents that a value is known to have, or else the entries to compare its bytes with.
type Contents = Result<Vec<Digest>, Vec<Entry>>;

impl Writer {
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

    /// Reads these values' headers, and their bytes too unless their contents are known.
    async fn read_all(
        self: &Arc<Self>,
        values: impl Iterator<Item = (Version, Contents)>,
    ) -> Result<Readings> {
        let read = async |some| self.read_some(some).await;
        Ok(stream::iter(values)
            .chunks(WAITING_VALUES)
            .then(read)
            .try_concat()
            .await?
            .into_iter()
            .collect())
    }

    async fn read_some(
        self: &Arc<Self>,
        values: Vec<(Version, Contents)>,
    ) -> Result<Vec<(Position, Reading)>> {
        let (mut known, unknown): (Vec<_>, Vec<_>) =
            values.into_iter().partition(|it| it.1.is_ok());
        let batches = std::iter::from_fn(|| {
            let batch = known.split_off(known.len().saturating_sub(MAX_HEADS_AT_ONCE));
            (!batch.is_empty()).then(|| spawned(self.clone().read_headers(batch)))
        });
        let mut found =
            stream::iter(batches).buffer_unordered(BATCHES_IN_FLIGHT).try_concat().await?;
        found.extend(self.read_each(unknown).await?);
        Ok(found)
    }

    /// Reads the headers of some values whose contents are known, in one request if the server can.
    async fn read_headers(
        self: Arc<Self>,
        values: Vec<(Version, Contents)>,
    ) -> Result<Vec<(Position, Reading)>> {
        let versions = Vec::from_iter(values.iter().map(|(own, _)| own));
        let headers = match self.client.head_versions(&versions).await {
            Err(Error::Refused(_)) => return self.read_each(values).await,
            headers => headers.context("cannot read the values' headers")?,
        };
        self.progress.advance(values.len(), values.iter().map(|(own, _)| own.size).sum());
        let reading = |((own, contents), headers): ((Version, Contents), _)| {
            (own.position, Reading { headers, contents: contents.unwrap_or_default() })
        };
        Ok(values.into_iter().zip(headers).map(reading).collect())
    }

    async fn read_each(
        self: &Arc<Self>,
        values: Vec<(Version, Contents)>,
    ) -> Result<Vec<(Position, Reading)>> {
        let read = |(own, contents): (Version, Contents)| {
            let (slot, position) = (Slot::of(&own), own.position);
            let reading = spawned(self.clone().read(own, contents));
            async move { Ok((position, reading.await.with_context(|| format!("cannot read {slot}"))?)) }
        };
        stream::iter(values).map(read).buffer_unordered(4 * OBJECTS_IN_FLIGHT).try_collect().await
    }

    async fn read(self: Arc<Self>, own: Version, contents: Contents) -> Result<Reading> {
        let (mut headers, mut matched) = (None, Vec::new());
        'entries: for entry in contents.as_ref().err().into_iter().flatten() {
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
            matched.push(content(entry));
        }
        let headers = match headers {
            Some(headers) => headers,
            None => self.client.head_version(&own).await?,
        };
        self.progress.advance(1, own.size);
        Ok(Reading { headers, contents: contents.unwrap_or(matched) })
    }
}
