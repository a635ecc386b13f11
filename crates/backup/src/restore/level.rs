//! A head may have settings that the cluster's level lacks. A server of an earlier release would drop them
//! without a word, so the restore asks first.

use anyhow::{Context, Result, ensure};
use shardwright_client::Client;

use crate::format::Manifest;

pub async fn check(client: &Client, head: &Manifest) -> Result<()> {
    let Some((bucket, _)) = head.buckets.iter().find(|it| it.1.needs_level_13()) else {
        return Ok(());
    };
    let level = client.status().await.context("cannot read the cluster's level")?.level;
    // A server that is starting says 0.
    ensure!(
        !(1..13).contains(&level),
        "nothing was changed, since the head's bucket {bucket} has notification rules, which need level 13, \
         and the cluster is at level {level}. Install this release on every server, and run \
         `shardwright cluster upgrade`; or restore only other buckets, with --only"
    );
    Ok(())
}
