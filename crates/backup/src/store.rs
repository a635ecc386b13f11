//! The place in an S3 store where a backup is. No name is written twice, and every read is verified.

use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shardwright_api::{Digest, Key, Span};
use shardwright_client::{Client, Condition, ListOptions, Listed, Metadata};

use crate::format::{PAGES, Piece, Record, padded};
use crate::sorter::{Cursor, Sorter};
use crate::tasks::spawned;

/// How many of the backup's objects are read, written or deleted at once.
pub const OBJECTS_IN_FLIGHT: usize = 16;
/// How many pages are read or written at once. Each takes some 10 MiB of memory.
const PAGES_IN_FLIGHT: usize = 4;
/// The most records in a page.
pub const PAGE_RECORDS: usize = 10_000;

/// One of the backup's objects is not as it was written.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Damage {
    #[error("the backup's object {0} is missing")]
    Missing(String),
    #[error("the backup's object {0} is damaged")]
    Altered(String),
}

/// Separates damage, after which a command may go on, from failures of the store.
pub fn sound<T>(result: Result<T>) -> Result<Result<T, Damage>> {
    result.map(Ok).or_else(|error| error.downcast().map(Err))
}

/// A bucket, and a prefix in it.
#[derive(Clone)]
pub struct Store {
    pub(crate) client: Client,
    bucket: Arc<str>,
    prefix: Arc<str>,
}

impl Store {
    /// The store at `BUCKET` or `BUCKET/PREFIX`. The client should repeat overwrites: a name only ever
    /// gets one value.
    pub fn new(client: Client, place: &str) -> Store {
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        let prefix = match prefix.trim_end_matches('/') {
            "" => String::new(),
            prefix => format!("{prefix}/"),
        };
        Store { client, bucket: bucket.into(), prefix: prefix.into() }
    }

    pub(crate) fn place(&self) -> String {
        format!("{}/{}", self.bucket, self.prefix)
    }

    /// Whether an object of the store's is in this place.
    pub(crate) fn covers(&self, Key { bucket, key }: &Key) -> bool {
        **bucket == *self.bucket && key.starts_with(&*self.prefix)
    }

    pub(crate) async fn create_bucket(&self) -> Result<()> {
        let Store { client, bucket, .. } = self;
        let cannot = || format!("cannot use the destination's bucket {bucket}");
        if !client.has_bucket(bucket).await.with_context(cannot)?
            && let Err(error) = client.create_bucket(bucket).await
            && !client.has_bucket(bucket).await.with_context(cannot)?
        {
            return Err(error).with_context(cannot);
        }
        Ok(())
    }

    /// Writes an object for the head with this number, under a new name.
    pub(crate) async fn add(&self, folder: &str, number: u64, bytes: Bytes) -> Result<Piece> {
        self.add_under(&format!("{folder}{}", padded(number)), bytes).await
    }

    async fn add_under(&self, stem: &str, bytes: Bytes) -> Result<Piece> {
        let digest = Digest::of(&bytes);
        let name = format!("{stem}-{:016x}-{digest}", rand::random::<u64>());
        let len = bytes.len() as u64;
        self.put(&name, bytes).await?;
        Ok(Piece { object: name.into(), offset: 0, len, digest })
    }

    pub(crate) async fn add_pages(&self, number: u64, records: &[Record]) -> Result<Vec<Piece>> {
        self.add_pages_under(&format!("{PAGES}{}", padded(number)), records).await
    }

    pub(crate) async fn add_pages_under(
        &self,
        stem: &str,
        records: &[Record],
    ) -> Result<Vec<Piece>> {
        let pages = records.chunks(PAGE_RECORDS).map(|page| self.add_under(stem, json(page)));
        stream::iter(pages).buffered(PAGES_IN_FLIGHT).try_collect().await
    }

    /// The records of each of these pages, in order.
    pub(crate) fn read_pages<I: IntoIterator<Item = Arc<str>>>(
        &self,
        names: I,
    ) -> impl Stream<Item = Result<Vec<Record>>> + Unpin + use<I> {
        let store = self.clone();
        let read = move |name: Arc<str>| {
            let store = store.clone();
            spawned(async move { store.read_json(&name).await })
        };
        stream::iter(names).map(read).buffered(PAGES_IN_FLIGHT)
    }

    pub(crate) async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        // A bucket that locks its objects may demand the MD5.
        let (md5, key, headers) =
            (<md5::Md5 as md5::Digest>::digest(&bytes).into(), self.key(name), Metadata::default());
        let put = self.client.put_with_metadata(
            &self.bucket,
            &key,
            (bytes.into(), md5),
            &headers,
            Condition::Always,
        );
        put.await.map(drop).with_context(|| format!("cannot write {}{name}", self.place()))
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        let deleted = self.client.delete(&self.bucket, &self.key(name)).await;
        deleted.map(drop).with_context(|| format!("cannot delete {}{name}", self.place()))
    }

    /// An object, or a range of it. The caller must verify it.
    pub(crate) async fn fetch(&self, name: &str, span: Option<Span>) -> Result<Bytes> {
        let key = self.key(name);
        let found = match span {
            Some(span) => self.client.get_range(&self.bucket, &key, span).await,
            None => self.client.get(&self.bucket, &key).await,
        };
        match found {
            Ok(Some(object)) => Ok(object.bytes),
            Ok(None) => Err(Damage::Missing(name.into()).into()),
            Err(error) if error.status() == Some(416) => Err(Damage::Altered(name.into()).into()),
            Err(error) => Err(error).with_context(|| format!("cannot read {}{name}", self.place())),
        }
    }

    pub(crate) async fn read(&self, piece: &Piece) -> Result<Bytes> {
        let span = Span::From { first: piece.offset, last: Some(piece.end().saturating_sub(1)) };
        Ok(piece.cut_from(&self.fetch(&piece.object, Some(span)).await?, piece.offset)?)
    }

    /// Verifies a whole object by the digest in its name.
    pub(crate) fn check_whole(name: &str, bytes: &[u8]) -> Result<(), Damage> {
        let is_sound = name.ends_with(&Digest::of(bytes).to_string());
        is_sound.then_some(()).ok_or_else(|| Damage::Altered(name.into()))
    }

    pub(crate) async fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<T> {
        let bytes = self.fetch(name, None).await?;
        Store::check_whole(name, &bytes)?;
        serde_json::from_slice(&bytes)
            .with_context(|| format!("{name} is sound, but only a later release can read it"))
    }

    /// The objects whose names start with `prefix` and sort after `after`, under those names.
    pub(crate) async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<Listed>> {
        self.listing(prefix, after).try_collect().await
    }

    /// The same, for a folder that may have any number of objects.
    pub(crate) fn listing(
        &self,
        prefix: &str,
        after: Option<&str>,
    ) -> BoxStream<'_, Result<Listed>> {
        let start_after = after.map(|after| self.key(after));
        let first = ListOptions { prefix: self.key(prefix), start_after, ..Default::default() };
        let pages = stream::try_unfold(Some(first), move |options| async move {
            let Some(options) = options else { return anyhow::Ok(None) };
            let listing = self.client.list(&self.bucket, &options).await;
            let listing = listing.with_context(|| format!("cannot list {}", self.place()))?;
            let objects = Vec::from_iter(listing.objects.into_iter().filter_map(|listed| {
                Some(Ok(Listed { key: listed.key.strip_prefix(&*self.prefix)?.into(), ..listed }))
            }));
            let next = listing.next.map(|page| ListOptions { page: Some(page), ..options });
            Ok(Some((stream::iter(objects), next)))
        });
        pages.try_flatten().boxed()
    }

    /// The names and sizes of the objects that start with `prefix`, in order, whichever the store lists
    /// them in.
    pub(crate) async fn sizes(&self, prefix: &str) -> Result<Cursor<Arc<str>, u64>> {
        let (mut listing, mut sizes) = (self.listing(prefix, None), Sorter::default());
        while let Some(listed) = listing.try_next().await? {
            sizes.push(listed.key.into(), &listed.size).await?;
        }
        sizes.read().await
    }

    fn key(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Piece {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.len)
    }

    /// Its bytes, verified, out of those that its object has from `start` on.
    pub fn cut_from(&self, bytes: &Bytes, start: u64) -> Result<Bytes, Damage> {
        let own = bytes.get((self.offset - start) as usize..(self.end() - start) as usize);
        let own = own.filter(|own| Digest::of(own) == self.digest);
        own.map(|own| bytes.slice_ref(own)).ok_or_else(|| Damage::Altered(self.object.to_string()))
    }
}

pub fn json(value: &(impl Serialize + ?Sized)) -> Bytes {
    serde_json::to_vec(value).expect("it has only strings for keys").into()
}
