//! Working out from its bytes which ETag an object of the copy would have in a cluster.
//!
//! A store may give any object an ETag of its own, as Amazon S3 does with some kinds of encryption. So
//! an ETag that is the same shows the same value, but one that differs shows nothing.

use anyhow::{Context, Result};
use md5::{Digest, Md5};
use shardwright_client::{Download, Error, Info};

use super::Copier;

impl Copier {
    /// The ETag of the bytes of `copy`, whole or as an upload of this many parts. There is none if the
    /// store will not give those.
    pub async fn true_etag(
        &self,
        (bucket, key): (&str, &str),
        copy: &Info,
        parts: Option<u16>,
    ) -> Result<Option<String>> {
        let (destination, client) = (&self.destination, &self.destination.client);
        let mut sizes = Vec::new();
        for number in 1..=parts.unwrap_or(0) {
            // Some stores refuse an empty part.
            let size = destination.ask(|| client.part_size(bucket, key, number)).await;
            sizes.push(unless_refused(size)?.unwrap_or(0));
        }
        // Some refuse every part, and some answer each for the whole object. One that refuses only
        // the second part has an object without it.
        let gives_no_parts = match sizes[..] {
            [0, ..] => true,
            [first, second, ..] => first.min(second) >= copy.size,
            _ => false,
        };
        if copy.size > 0 && gives_no_parts {
            return Ok(None);
        }
        let read = || async {
            match client.download_part(bucket, key, None).await? {
                Some(it) if it.info.etag == copy.etag => digest(it, &sizes).await.map(Some),
                _ => Ok(None),
            }
        };
        let etag = unless_refused(destination.ask(read).await)?;
        etag.map(|etag| etag.context("the copy changed while it was being read")).transpose()
    }
}

fn unless_refused<T>(outcome: Result<T, Error>) -> Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.status(), Some(400 | 403 | 405 | 416 | 501)) => Ok(None),
        outcome => outcome.map(Some).context("reading the copy"),
    }
}

/// Without `sizes` it is the ETag of a whole object. The last part takes whatever is left.
async fn digest(mut download: Download, sizes: &[u64]) -> Result<String, Error> {
    let (mut sums, mut md5, mut filled) = (Vec::new(), Md5::new(), 0);
    while let Some(mut chunk) = download.chunk().await? {
        while sums.len() + 1 < sizes.len() && filled + chunk.len() as u64 >= sizes[sums.len()] {
            md5.update(chunk.split_to((sizes[sums.len()] - filled) as usize));
            sums.push(md5.finalize_reset());
            filled = 0;
        }
        md5.update(&chunk);
        filled += chunk.len() as u64;
    }
    if sizes.is_empty() {
        return Ok(hex::encode(md5.finalize()));
    }
    sums.push(md5.finalize());
    Ok(format!("{}-{}", hex::encode(Md5::digest(sums.concat())), sums.len()))
}
