//! Copying an object in the parts that it was uploaded in, which keeps its ETag.
//!
//! A cluster is asked for each part by its number. Not every other store can do that, so when a
//! cluster is filled from one, it is asked for their sizes, and then for ranges.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use shardwright_client::{Client, Download, Info, Metadata, Part, Payload, Span, Upload};
use tracing::warn;

use super::{Copier, DESTINATION, MEMORY_BYTES, SOURCE, check_etag};
use crate::schedule::Key;

const PARTS_AT_ONCE: usize = 8;
/// A part is fetched this often before its whole object is begun again.
const PART_ATTEMPTS: usize = 3;
const MAX_PARTS: u64 = 10_000;

/// The range of each part, unless it is asked for by its number.
type Ranges = Vec<Option<Range<u64>>>;

impl Copier {
    /// The key keeps its old object until the last step, so a failure leaves nothing half written.
    pub(super) async fn copy_in_parts(
        &self,
        key: &Key,
        copy_bucket: &str,
        (info, metadata): (&Info, &Metadata),
        parts: u16,
    ) -> Result<()> {
        let original = self.original_parts(key, info, parts).await?;
        let keeps_etag = original.is_some();
        let ranges = original.unwrap_or_else(|| {
            warn!("the store does not give the parts of {:?}, so that gets another ETag", key.key);
            let step = info.size.div_ceil(MAX_PARTS).max(MEMORY_BYTES);
            let starts = (0..info.size.max(1)).step_by(step as usize);
            starts.map(|start| Some(start..info.size.min(start + step))).collect()
        });
        let (destination, client) = (&self.destination, &self.destination.client);
        let begin = || client.begin_upload_with_metadata(copy_bucket, &key.key, metadata);
        let upload = destination.ask(begin).await.context(DESTINATION)?;
        let copied = async {
            let parts = stream::iter(ranges.into_iter().zip(1..=u16::MAX))
                .map(|(range, number)| self.copy_part(key, info, &upload, number, range));
            let (parts, sums): (Vec<Part>, Vec<[u8; 16]>) =
                parts.buffered(PARTS_AT_ONCE).try_collect().await?;
            if keeps_etag {
                let md5 = hex::encode(Md5::digest(sums.concat()));
                check_etag(info, &format!("{md5}-{}", parts.len()))?;
            }
            let complete =
                |client, condition| Client::complete_upload(client, &upload, &parts, condition);
            destination.write((copy_bucket, &key.key), complete).await.context(DESTINATION)
        };
        let copied = copied.await;
        if copied.is_err() {
            // If this fails too, the parts stay until a lifecycle rule of the destination aborts them.
            let _ = client.abort_upload(&upload).await;
        }
        copied.map(drop)
    }

    async fn original_parts(&self, key: &Key, info: &Info, parts: u16) -> Result<Option<Ranges>> {
        if info.position.is_some() {
            return Ok(Some(vec![None; parts.into()]));
        }
        let (mut ranges, mut end) = (Vec::new(), 0u64);
        for number in 1..=parts {
            let size = match self.source.part_size(&key.bucket, &key.key, number).await {
                // Some stores refuse an empty part, and some every part. The sum tells which.
                Err(error) if error.status().is_some() => 0,
                size => size.context(SOURCE)?,
            };
            let start = end;
            end = end.saturating_add(size);
            ranges.push(Some(start..end));
        }
        Ok((end == info.size).then_some(ranges))
    }

    async fn copy_part(
        &self,
        Key { bucket, key }: &Key,
        info: &Info,
        upload: &Upload,
        number: u16,
        range: Option<Range<u64>>,
    ) -> Result<(Part, [u8; 16])> {
        let _turn = self.shared.large_transfers.acquire().await?;
        let mut attempts = 0;
        let (value, md5): (Payload, _) = loop {
            let download = match range {
                None => self.source.download_part(bucket, key, Some(number)).await,
                Some(Range { start, end }) if start == end => {
                    break ("".into(), Md5::digest("").into());
                }
                Some(Range { start, end }) => {
                    let span = Span::From { first: start, last: Some(end - 1) };
                    self.source.download(bucket, key, Some(span)).await
                }
            };
            let is_same = |part: &Download| {
                (part.info.position, &part.info.etag) == (info.position, &info.etag)
            };
            let download = download.context(SOURCE)?.filter(is_same);
            attempts += 1;
            match self.receive(download.context("it changed while it was being copied")?).await {
                Err(_) if attempts < PART_ATTEMPTS => {}
                received => break received?,
            }
        };
        // If the store gives no parts, no ETag is checked that would show this.
        if let Some(asked) = range.map(|range| range.end - range.start) {
            ensure!(value.size() == asked, "the source sent {} bytes for {asked}", value.size());
        }
        let put =
            || self.destination.client.put_part_with_md5(upload, number, (value.clone(), md5));
        Ok((self.destination.ask(put).await.context(DESTINATION)?, md5))
    }
}
