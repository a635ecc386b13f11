//! Bringing one key of the copy up to date with the source.
//!
//! An object that was uploaded in parts is copied in the same parts. So every object has the same
//! ETag in both stores, and the two can be compared without keeping any record of what was copied.

mod fit;
mod parts;
mod read_back;
mod types;

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use md5::{Digest, Md5};
use parking_lot::Mutex;
use shardwright_client::{Client, Download, Info, Mark, Metadata, Payload, Position};
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use self::fit::Fit;
pub use self::fit::Unfit;
pub use self::read_back::Altered;
use crate::destination::{Destination, Leases};
use crate::guard::Guard;
use crate::schedule::{Approach, Key, Task};
use crate::witness::Witness;
use crate::{Store, owners};

/// How many parts and large objects are in transit at once, whatever the number of workers.
const LARGE_TRANSFERS: usize = 16;
/// The largest object that any worker may hold at once. A larger one needs one of the permits for
/// large transfers.
const SMALL_BYTES: u64 = 8 << 20;
/// A large transfer keeps this much in memory. Beyond that it goes through a temporary file.
const MEMORY_BYTES: u64 = 32 << 20;
const SOURCE: &str = "reading the source";
const DESTINATION: &str = "writing the copy";

/// What updating a key did to the copy.
pub enum Copied {
    Object { bytes: u64 },
    Deletion,
    Nothing,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the destination already holds another value, which may be newer. It is left as it is; \
     --overwrite replaces it"
)]
pub struct Differs;

/// What all copiers have in common.
pub struct Shared {
    pub leases: Arc<Leases>,
    pub guard: Guard,
    /// There is one once a run has recognised the stores.
    pub witness: OnceLock<Witness>,
    /// Keys whose samples have had the same bytes, each with its ETags in the source and in the copy.
    pub same_bytes: Mutex<HashSet<(Key, String, String)>>,
    fit: Fit,
    guesses: types::Guesses,
    alterations: read_back::Alterations,
    large_transfers: Semaphore,
    spool_dir: PathBuf,
}

impl Shared {
    pub fn new(spool_dir: PathBuf) -> Arc<Shared> {
        let large_transfers = Semaphore::new(LARGE_TRANSFERS);
        Arc::new(Shared {
            leases: Arc::default(),
            guard: Guard::new(spool_dir.clone()),
            witness: OnceLock::new(),
            same_bytes: Mutex::default(),
            fit: Fit::default(),
            guesses: <_>::default(),
            alterations: <_>::default(),
            large_transfers,
            spool_dir,
        })
    }
}

/// Each has its own clients. A client stays with one server, so together they use them all.
pub struct Copier {
    pub source: Client,
    pub destination: Destination,
    /// The [reach](owners) of the copy that is being updated.
    pub reach: Option<Position>,
    shared: Arc<Shared>,
}

impl Copier {
    pub fn new(source: &Store, destination: &Store, shared: &Arc<Shared>) -> Result<Copier> {
        Ok(Copier {
            source: Client::new(&source.endpoints, &source.config)?,
            destination: Destination::new(destination, &shared.leases)?,
            reach: None,
            shared: shared.clone(),
        })
    }

    /// Sets for how long each request is repeated.
    pub fn set_patience(&mut self, patience: Duration) {
        self.source = self.source.giving_up_after(patience);
        self.destination.patience = patience;
    }

    /// Updates a key in `copy_bucket` to a state that the source had at some time during this call.
    /// The copy is `complete` up to a position.
    pub async fn update(
        &self,
        Task { key, approach, .. }: &Task,
        copy_bucket: &str,
        complete: Option<Position>,
    ) -> Result<Copied> {
        if let Some(unfit) = self.unfit(copy_bucket, &key.key).await? {
            ensure!(self.head_original(key).await?.is_none(), unfit);
            return Ok(Copied::Nothing);
        }
        let turn = self.turn(copy_bucket, &key.key).await;
        let is_flat = turn.is_none();
        let delete = async || match approach.keeps_extra() {
            false => self.delete(key, copy_bucket, is_flat).await,
            true => Ok(Copied::Nothing),
        };
        if !is_flat && let Err(error) = self.check_room(copy_bucket, &key.key).await {
            ensure!(self.head_original(key).await?.is_none(), error);
            return delete().await;
        }
        self.destination.settle(copy_bucket, Some(&key.key)).await.context(DESTINATION)?;
        self.recall_alteration(key, copy_bucket).await?;
        if *approach != Approach::Replace
            && let Some(copy) = self.head_copy(key, copy_bucket).await?
            && let Some(original) = self.head_original(key).await?
        {
            // Two values can be made to have one MD5. So an ETag shows only that a write which was
            // copied is still there, and the bytes of any other are compared.
            let was_copied = complete.is_some() && original.0.position <= complete;
            if is_same(&original, &copy)
                && (was_copied || self.has_same_bytes(key, copy_bucket).await?)
            {
                self.check_listed(copy_bucket, &key.key, original.0.size).await?;
                return Ok(Copied::Nothing);
            }
            ensure!(*approach != Approach::Spare, Differs);
            if *approach == Approach::Amend {
                ensure!(self.has_same_bytes(key, copy_bucket).await?, Differs);
            }
        }
        if let Some(bytes) = self.copy(key, copy_bucket).await? {
            self.check_listed(copy_bucket, &key.key, bytes).await?;
            return Ok(Copied::Object { bytes });
        }
        delete().await
    }

    /// Comes between reading from the source, and changing a copy. The state directory and the copy then
    /// have marks that cover the write at `position`, or else all that has been read.
    pub async fn confirm(&self, copy_bucket: &str, position: Option<Position>) -> Result<()> {
        self.shared.guard.confirm(&self.source).await?;
        let Some((witness, mark)) = self.shared.witness.get().zip(self.confirmed()) else {
            return Ok(());
        };
        witness.cover(self, copy_bucket, position.unwrap_or(mark.position)).await
    }

    pub fn confirmed(&self) -> Option<Mark> {
        self.shared.guard.confirmed()
    }

    pub async fn renew_marks(&self) -> Result<()> {
        let Some(witness) = self.shared.witness.get() else { return Ok(()) };
        witness.renew(self).await
    }

    /// Whether both stores have the key, with the same bytes.
    pub async fn has_same_bytes(&self, key: &Key, copy_bucket: &str) -> Result<bool> {
        let client = &self.destination.client;
        let compare = || async move {
            let original = self.source.download_part(&key.bucket, &key.key, None).await?;
            match (original, client.download_part(copy_bucket, &key.key, None).await?) {
                (Some(original), Some(copy)) => are_equal(original, copy).await,
                _ => Ok(false),
            }
        };
        self.destination.ask(compare).await.context("comparing its bytes")
    }

    /// Copies the source's object, if it has one, and returns its size.
    pub async fn copy(&self, key: &Key, copy_bucket: &str) -> Result<Option<u64>> {
        let mut turn = None;
        loop {
            let download = self.source.download_part(&key.bucket, &key.key, None).await;
            let Some(download) = download.context(SOURCE)? else { return Ok(None) };
            let (info, headers) = (download.info.clone(), download.metadata());
            owners::check_value(&self.source, &key.bucket, info.position, self.reach).await?;
            let read_back = || self.read_back(key, copy_bucket, (info.clone(), headers));
            let metadata = match info.position {
                Some(_) => self.forestall_guess(copy_bucket, &key.key, download.metadata()).await?,
                None => types::as_meant(download.metadata()),
            };
            self.check_directory(copy_bucket, &key.key, info.size == 0 && metadata.is_bare())
                .await?;
            // A version may have become current long after it was written.
            let position = info.position.filter(|_| info.version_id.is_none());
            let confirm = || self.confirm(copy_bucket, position);
            if let Some((_, parts)) = info.etag.split_once('-') {
                drop((download, turn));
                confirm().await?;
                let parts = parts.parse().context("the source's ETag has no count of parts")?;
                self.copy_in_parts(key, copy_bucket, (&info, &metadata), parts).await?;
                return read_back().await.map(|()| Some(info.size));
            }
            if info.size > SMALL_BYTES && turn.is_none() {
                turn = self.shared.large_transfers.try_acquire().ok();
                if turn.is_none() {
                    // Close the download while waiting for a permit, since the source cuts off one
                    // that stalls.
                    drop(download);
                    turn = Some(self.shared.large_transfers.acquire().await?);
                    continue;
                }
            }
            let (value, md5) = self.receive(download).await?;
            check_etag(&info, &hex::encode(md5))?;
            confirm().await?;
            let put = |client, condition| {
                let value = (value.clone(), md5);
                Client::put_with_metadata(
                    client,
                    copy_bucket,
                    &key.key,
                    value,
                    &metadata,
                    condition,
                )
            };
            self.destination.write((copy_bucket, &key.key), put).await.context(DESTINATION)?;
            drop((value, turn));
            return read_back().await.map(|()| Some(info.size));
        }
    }

    /// Whether a write since the last call may yet take effect.
    pub fn take_unanswered_write(&mut self) -> bool {
        self.destination.take_unanswered_write()
    }

    pub async fn head_original(&self, key: &Key) -> Result<Option<(Info, Metadata)>> {
        self.source.head_with_metadata(&key.bucket, &key.key).await.context(SOURCE)
    }

    /// A store answers 400 for a name that it does not allow, and so holds nothing under it. But a
    /// wrong region gets 400 too, so that answer counts only while the bucket itself can be reached.
    pub async fn head_copy(
        &self,
        key: &Key,
        copy_bucket: &str,
    ) -> Result<Option<(Info, Metadata)>> {
        let (destination, client) = (&self.destination, &self.destination.client);
        let found = match destination.ask(|| client.head_with_metadata(copy_bucket, &key.key)).await
        {
            Err(error) if error.status() == Some(400) => {
                destination.ask(|| client.has_bucket(copy_bucket)).await.map(|_| None)
            }
            found => found,
        };
        found.context("reading the copy")
    }

    /// Deletes a key from the copy, whatever the source holds.
    pub async fn delete(&self, key: &Key, copy_bucket: &str, is_flat: bool) -> Result<Copied> {
        self.confirm(copy_bucket, None).await?;
        if !is_flat && self.would_delete_others(copy_bucket, &key.key).await? {
            return Ok(Copied::Nothing);
        }
        let delete =
            |client, condition| Client::delete_if(client, copy_bucket, &key.key, condition);
        match self.destination.write((copy_bucket, &key.key), delete).await {
            // Some stores refuse to delete a key that is absent, or whose name they do not allow.
            Err(error)
                if (error.has_code("NoSuchKey") || error.status() == Some(400))
                    && self.head_copy(key, copy_bucket).await?.is_none() =>
            {
                Ok(Copied::Nothing)
            }
            // With versioning, a store that takes the key for a directory removes it only by this id.
            Ok(_)
                if !self.destination.is_cluster
                    && key.key.ends_with('/')
                    && self.listed(copy_bucket, &key.key).await?.is_some() =>
            {
                let remove = |client, _| {
                    Client::delete_version(client, copy_bucket, &key.key, "null", false)
                };
                let removed = self.destination.write((copy_bucket, &key.key), remove).await;
                removed.map(|_| Copied::Deletion).context("deleting the copy")
            }
            deleted => deleted.map(|_| Copied::Deletion).context("deleting the copy"),
        }
    }

    /// Reads all of a download, so that it can be checked, signed and, if need be, sent more than
    /// once. Returns it with its MD5.
    async fn receive(&self, mut download: Download) -> Result<(Payload, [u8; 16])> {
        let (mut md5, spool_dir) = (Md5::new(), &self.shared.spool_dir);
        let size = download.body_bytes().context("the source's answer has no length")?;
        let value = if size <= MEMORY_BYTES {
            let mut bytes = BytesMut::with_capacity(size as usize);
            while let Some(chunk) = download.chunk().await.context(SOURCE)? {
                md5.update(&chunk);
                bytes.extend_from_slice(&chunk);
            }
            Payload::from(bytes)
        } else {
            let spooling = || format!("writing a temporary file in {}", spool_dir.display());
            let file = tempfile::tempfile_in(spool_dir).with_context(spooling)?;
            let mut file = tokio::fs::File::from_std(file);
            while let Some(chunk) = download.chunk().await.context(SOURCE)? {
                md5.update(&chunk);
                file.write_all(&chunk).await.with_context(spooling)?;
            }
            file.flush().await.with_context(spooling)?;
            let file = file.into_std().await;
            tokio::task::spawn_blocking(|| Payload::file(file)).await?.with_context(spooling)?
        };
        ensure!(value.size() == size, "the source sent {} bytes of {size}", value.size());
        Ok((value, md5.finalize().into()))
    }
}

/// Whether two stores hold the same object, with the same headers.
pub fn is_same(one: &(Info, Metadata), other: &(Info, Metadata)) -> bool {
    let [one, other] =
        [one, other].map(|it| (&it.0.etag, it.0.size, types::as_meant(it.1.clone())));
    one == other
}

async fn are_equal(mut one: Download, mut other: Download) -> shardwright_client::Result<bool> {
    let mut unmatched = Bytes::new();
    while let Some(mut chunk) = one.chunk().await? {
        while !chunk.is_empty() {
            if unmatched.is_empty() {
                let Some(next) = other.chunk().await? else { return Ok(false) };
                unmatched = next;
            }
            let len = chunk.len().min(unmatched.len());
            if chunk.split_to(len) != unmatched.split_to(len) {
                return Ok(false);
            }
        }
    }
    Ok(unmatched.is_empty() && other.chunk().await?.is_none())
}

fn check_etag(info: &Info, computed: &str) -> Result<()> {
    ensure!(info.etag == computed, "its ETag is {}, but the bytes read give {computed}", info.etag);
    Ok(())
}
