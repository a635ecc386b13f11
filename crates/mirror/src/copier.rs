//! Bringing one key of the copy up to date with the source.
//!
//! An object that was uploaded in parts is copied in the same parts. So every object has the same
//! ETag in both stores, and the two can be compared without keeping any record of what was copied.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::BytesMut;
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{
    Client, Condition, Download, Error, Info, LogQuery, Metadata, Part, Payload, Position, Refusal,
    Upload,
};
use tokio::io::AsyncWriteExt;
use tokio::sync::Semaphore;

use crate::destination::Destination;
use crate::schedule::{Key, Task};

/// The largest object that any worker may hold at once. A larger one needs one of the permits for
/// large transfers.
pub const SMALL_BYTES: u64 = 8 << 20;
/// A large transfer keeps this much in memory. Beyond that it goes through a temporary file.
const MEMORY_BYTES: u64 = 32 << 20;
const PARTS_AT_ONCE: usize = 8;
/// A part is fetched this often before its whole object is begun again.
const PART_ATTEMPTS: usize = 3;
const SOURCE: &str = "reading the source";
const DESTINATION: &str = "writing the copy";

/// What updating a key did to the copy.
pub enum Copied {
    Object { bytes: u64 },
    Deletion,
    Nothing,
}

pub struct Copier {
    pub source: Client,
    pub destination: Destination,
    pub large_transfers: Arc<Semaphore>,
    pub spool_dir: PathBuf,
}

impl Copier {
    /// Updates a key in `copy_bucket` to a state that the source had at some time during this call.
    pub async fn update(
        &self,
        task: &Task,
        copy_bucket: &str,
        followed: Position,
    ) -> Result<Copied> {
        let key = &task.key;
        if task.may_match && self.matches(key, copy_bucket).await? {
            return Ok(Copied::Nothing);
        }
        let mut turn = None;
        loop {
            let download = self.source.download_part(&key.bucket, &key.key, None).await;
            let Some(download) = download.context(SOURCE)? else {
                self.check_source_has_reached(followed).await?;
                return self.delete(key, copy_bucket).await;
            };
            let (info, metadata) = (download.info.clone(), download.metadata());
            if let Some((_, parts)) = info.etag.split_once('-') {
                drop((download, turn));
                let parts = parts.parse().context("the source's ETag has no count of parts")?;
                self.copy_in_parts(key, copy_bucket, (&info, &metadata), parts).await?;
                return Ok(Copied::Object { bytes: info.size });
            }
            if info.size > SMALL_BYTES && turn.is_none() {
                turn = self.large_transfers.try_acquire().ok();
                if turn.is_none() {
                    // Close the download while waiting for a permit, since the source cuts off one
                    // that stalls.
                    drop(download);
                    turn = Some(self.large_transfers.acquire().await?);
                    continue;
                }
            }
            let mut md5 = [0; 16];
            hex::decode_to_slice(&info.etag, &mut md5).context("the source's ETag is no MD5")?;
            let (value, client) = (self.receive(download).await?, &self.destination.client);
            let put =
                || client.put_with_metadata(copy_bucket, &key.key, (value.clone(), md5), &metadata);
            self.destination.write(put).await.context(DESTINATION)?;
            return Ok(Copied::Object { bytes: info.size });
        }
    }

    /// Whether a write since the last call may yet take effect.
    pub fn take_unanswered_write(&mut self) -> bool {
        self.destination.take_unanswered_write()
    }

    /// Whether both stores hold the same object, with the same headers.
    async fn matches(&self, key: &Key, copy_bucket: &str) -> Result<bool> {
        let Some(copy) = self.head_copy(key, copy_bucket).await? else { return Ok(false) };
        let original = self.source.head_with_metadata(&key.bucket, &key.key).await;
        let compared = |(info, metadata): (Info, Metadata)| (info.etag, info.size, metadata);
        Ok(original.context(SOURCE)?.map(compared) == Some(compared(copy)))
    }

    /// A store answers 400 for a name that it does not allow, and so holds nothing under it. But a
    /// wrong region gets 400 too, so that answer counts only while the bucket itself can be reached.
    async fn head_copy(&self, key: &Key, copy_bucket: &str) -> Result<Option<(Info, Metadata)>> {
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

    /// Fails unless the source has reached the position that was followed. A new cluster at a lost
    /// source's address has none of the keys, and the mirror must not delete their copies before
    /// the feed notices.
    async fn check_source_has_reached(&self, position: Position) -> Result<()> {
        let query = LogQuery { from: position.max(1), limit: Some(1), appends_only: false };
        match self.source.read_log(query).await {
            Err(Error::Refused(Refusal { oldest: Some(_), .. })) => {}
            lines => ensure!(
                position == 0 || !lines.context(SOURCE)?.is_empty(),
                "the source's log no longer reaches position {position}, so nothing is deleted"
            ),
        }
        Ok(())
    }

    async fn delete(&self, key: &Key, copy_bucket: &str) -> Result<Copied> {
        let delete = || self.destination.client.delete(copy_bucket, &key.key);
        match self.destination.write(delete).await {
            // Some stores refuse to delete a key that is absent, or whose name they do not allow.
            Err(error)
                if (error.has_code("NoSuchKey") || error.status() == Some(400))
                    && self.head_copy(key, copy_bucket).await?.is_none() =>
            {
                Ok(Copied::Nothing)
            }
            deleted => deleted.map(|_| Copied::Deletion).context("deleting the copy"),
        }
    }

    /// The key keeps its old object until the last step, so a failure leaves nothing half written.
    async fn copy_in_parts(
        &self,
        key: &Key,
        copy_bucket: &str,
        (info, metadata): (&Info, &Metadata),
        parts: u16,
    ) -> Result<()> {
        let (destination, client) = (&self.destination, &self.destination.client);
        let begin = || client.begin_upload_with_metadata(copy_bucket, &key.key, metadata);
        let upload = destination.ask(begin).await.context(DESTINATION)?;
        let copied = async {
            let parts =
                stream::iter(1..=parts).map(|number| self.copy_part(key, info, &upload, number));
            let parts: Vec<Part> = parts.buffered(PARTS_AT_ONCE).try_collect().await?;
            let complete = || client.complete_upload(&upload, &parts, Condition::Always);
            destination.write(complete).await.context(DESTINATION)
        };
        let copied = copied.await;
        if copied.is_err() {
            // If this fails too, the parts stay until a lifecycle rule of the destination aborts them.
            let _ = client.abort_upload(&upload).await;
        }
        copied.map(drop)
    }

    async fn copy_part(
        &self,
        key: &Key,
        info: &Info,
        upload: &Upload,
        number: u16,
    ) -> Result<Part> {
        let _turn = self.large_transfers.acquire().await?;
        let mut attempts = 0;
        let value = loop {
            let download = self.source.download_part(&key.bucket, &key.key, Some(number)).await;
            let download =
                download.context(SOURCE)?.filter(|part| part.info.position == info.position);
            attempts += 1;
            match self.receive(download.context("it changed while it was being copied")?).await {
                Err(_) if attempts < PART_ATTEMPTS => {}
                received => break received?,
            }
        };
        let put = || self.destination.client.put_part(upload, number, value.clone());
        self.destination.ask(put).await.context(DESTINATION)
    }

    /// Reads all of a download, so that it can be signed and, if need be, sent more than once.
    async fn receive(&self, mut download: Download) -> Result<Payload> {
        let size = download.body_bytes().context("the source's answer has no length")?;
        let value = if size <= MEMORY_BYTES {
            let mut bytes = BytesMut::with_capacity(size as usize);
            while let Some(chunk) = download.chunk().await.context(SOURCE)? {
                bytes.extend_from_slice(&chunk);
            }
            Payload::from(bytes)
        } else {
            let spooling = || format!("writing a temporary file in {}", self.spool_dir.display());
            let file = tempfile::tempfile_in(&self.spool_dir).with_context(spooling)?;
            let mut file = tokio::fs::File::from_std(file);
            while let Some(chunk) = download.chunk().await.context(SOURCE)? {
                file.write_all(&chunk).await.with_context(spooling)?;
            }
            file.flush().await.with_context(spooling)?;
            let file = file.into_std().await;
            tokio::task::spawn_blocking(|| Payload::file(file)).await?.with_context(spooling)?
        };
        ensure!(value.size() == size, "the source sent {} bytes of {size}", value.size());
        Ok(value)
    }
}
