//! Looking at the files that a playlist names, and copying them.

use std::collections::HashMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use md5::{Digest, Md5};
use shardwright_client::{Client, Condition, Error, Info, Span};
use shardwright_playlist::media::File;
use shardwright_playlist::tables;
use tokio::sync::Semaphore;

const LOOKS_AT_ONCE: usize = 64;
/// A live playlist's next segment takes fewer looks than this.
const FEW: usize = 8;
/// The looks of the whole process: those that come a few at a time, and the others, which must not delay them.
static LANES: [Semaphore; 2] = [Semaphore::const_new(256), Semaphore::const_new(128)];
/// A range is known by so many of its last bytes. Its file may grow, so the ETag will not do.
const SAMPLE_BYTES: u64 = 4096;

/// A file, or a range of one, as it is stored.
#[derive(Clone)]
pub struct Found {
    pub info: Info,
    pub fingerprint: String,
    pub expiry_s: Option<i64>,
}

/// An error that repeating will not mend.
pub fn refusal(text: String) -> anyhow::Error {
    Error::Invalid(text).into()
}

pub fn digest(bytes: &[u8]) -> String {
    format!("{:032x}", u128::from_be_bytes(Md5::digest(bytes).into()))
}

async fn read(
    client: &Client,
    bucket: &str,
    key: &str,
    (offset, length): (u64, u64),
    etag: &str,
) -> Result<Vec<u8>> {
    let read = client
        .get_range(bucket, key, Span::From { first: offset, last: Some(offset + length - 1) })
        .await?;
    Ok(read.filter(|it| it.info.etag == etag).context("it has just changed")?.bytes.into())
}

/// What tells a file, or a range of one, from any other.
pub async fn fingerprint(client: &Client, bucket: &str, file: &File, etag: &str) -> Result<String> {
    let Some((offset, length)) = file.range else { return Ok(etag.into()) };
    let sample = length.min(SAMPLE_BYTES);
    Ok(digest(&read(client, bucket, &file.name, (offset + length - sample, sample), etag).await?))
}

/// Looks at each file once, and returns what was found.
pub async fn look_at_all<T, Look: Future<Output = Result<Option<T>>>>(
    files: Vec<File>,
    look: impl Fn(File) -> Look,
) -> Result<HashMap<File, T>> {
    let files = Vec::from_iter(files.into_iter().unique());
    let (lane, look) = (&LANES[usize::from(files.len() > FEW)], &look);
    let in_lane = |file: File| async move {
        let _place = lane.acquire().await?;
        anyhow::Ok(look(file.clone()).await?.map(|it| (file, it)))
    };
    let all = stream::iter(files).map(in_lane).buffer_unordered(LOOKS_AT_ONCE);
    Ok(all.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

async fn find(client: &Client, bucket: &str, file: &File) -> Result<Option<Found>> {
    let is_whole = |info: &Info| file.range.is_none_or(|it| it.0 + it.1 <= info.size);
    let found = client.head_with_expiry(bucket, &file.name).await?;
    let Some((info, expiry_s)) = found.filter(|it| is_whole(&it.0)) else { return Ok(None) };
    let fingerprint = fingerprint(client, bucket, file, &info.etag).await?;
    Ok(Some(Found { info, fingerprint, expiry_s }))
}

/// Those of the files that are stored.
pub async fn find_all(
    client: &Client,
    bucket: &str,
    files: Vec<File>,
) -> Result<HashMap<File, Found>> {
    look_at_all(files, |file| async move {
        let found = find(client, bucket, &file).await;
        found.with_context(|| format!("looking for {bucket}/{}", file.name))
    })
    .await
}

/// Copies what was found. The new key is named for those bytes, so one that exists already has them.
pub async fn copy(
    client: &Client,
    (bucket, file, found): (&str, &File, &Found),
    to: (&str, &str),
    needs_tables: bool,
) -> Result<()> {
    let copied = match file.range {
        None => client.copy_to_new_key((bucket, &file.name, &found.info.etag), to).await.map(drop),
        Some(range) => {
            let mut bytes = read(client, bucket, &file.name, range, &found.info.etag).await?;
            if let Some(start) = tables::range_for(range).filter(|_| needs_tables) {
                let start = read(client, bucket, &file.name, start, &found.info.etag).await?;
                bytes = [tables::within(&start), &bytes].concat();
            }
            client.put_if(to.0, to.1, bytes, Condition::Absent).await.map(drop)
        }
    };
    match copied {
        Err(error) if error.status() == Some(412) => {
            client.head_with_expiry(to.0, to.1).await?.map(drop).context("it has just changed")
        }
        copied => Ok(copied?),
    }
}
