//! The paths whose viewers nginx must let wait between chunks.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardwright_client::{Client, ClusterFile};

use crate::client::fetch_status::fetch_status;

const PARALLEL_BUCKETS: usize = 32;
/// Only so much of a path is compared, since a word of nginx's configuration may have 4 KiB.
const MAX_PATH_BYTES: usize = 512;
const PATIENCE: Duration = Duration::from_secs(30);

/// The cluster's streamed prefixes, as `/BUCKET/PREFIX`.
pub(super) async fn paths(cluster: &ClusterFile) -> Vec<String> {
    fetch(cluster).await.unwrap_or_else(|_| {
        eprintln!("The cluster does not answer. If it streams any prefix, run this again later.");
        Vec::new()
    })
}

async fn fetch(cluster: &ClusterFile) -> Result<Vec<String>> {
    let (endpoints, config) = (cluster.endpoints(), cluster.into());
    ensure!(fetch_status(&endpoints, &config).await?.leader.is_some(), "there is no leader");
    let client = &Client::new(&endpoints, &config)?.giving_up_after(PATIENCE);
    let of_bucket = async |bucket: String| {
        let prefixes = client.modes(&bucket).await?.streamed;
        Ok(Vec::from_iter(prefixes.iter().map(|prefix| format!("/{bucket}/{prefix}"))))
    };
    let buckets = stream::iter(client.buckets().await?);
    buckets.map(of_bucket).buffered(PARALLEL_BUCKETS).try_concat().await
}

/// Repeats each line that has `{streamed}` for each path, with a regular expression for it.
pub(super) fn repeat_for(template: &str, paths: &[String]) -> String {
    super::repeat(template, "{streamed}", paths, |line, path| {
        line.replace("{streamed}", &escaped(path))
    })
}

/// A bucket's owner chooses its prefixes, so none may add anything to a configuration.
fn escaped(path: &str) -> String {
    let escape = |byte: u8| match byte.is_ascii_alphanumeric() || b"/-_".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("\\x{byte:02x}"),
    };
    path.bytes().take(MAX_PATH_BYTES).map(escape).collect()
}
