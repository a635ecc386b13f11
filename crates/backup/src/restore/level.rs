//! A head may have what the cluster's level lacks. A server of an earlier release would drop settings
//! without a word, and refuse values when the restore is half done. So the restore asks first.

use anyhow::{Context, Result, bail};
use shardwright_client::Client;

use crate::format::Manifest;
use crate::index::Index;

const CHECKSUMS_OF_13: [&str; 5] = ["sha512", "md5", "xxhash64", "xxhash3", "xxhash128"];

pub async fn check(client: &Client, head: &Manifest, index: &Index) -> Result<()> {
    let level = client.status().await.context("cannot read the cluster's level")?.level;
    // A server that is starting says 0.
    if (1..13).contains(&level)
        && let Some(what) = needs_13(head, index).await?
    {
        bail!(
            "nothing was changed, since the head's {what} level 13, and the cluster is at level {level}. \
             Install this release on every server, and run `shardwright cluster upgrade`; or restore only \
             other buckets, with --only"
        );
    }
    Ok(())
}

async fn needs_13(head: &Manifest, index: &Index) -> Result<Option<String>> {
    if let Some((bucket, _)) = head.buckets.iter().find(|it| it.1.needs_level_13()) {
        return Ok(Some(format!("bucket {bucket} has notification rules, which need")));
    }
    let headers = CHECKSUMS_OF_13.map(|name| format!("x-amz-checksum-{name}"));
    let mut entries = index.entries().await?;
    while let Some((slot, entry)) = entries.next().await? {
        if let Some(header) = headers.iter().find(|it| entry.headers.get(it).is_some()) {
            return Ok(Some(format!("{slot} has {header}, which needs")));
        }
    }
    Ok(None)
}
