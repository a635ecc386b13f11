//! Every checksum algorithm of the AWS SDK for JavaScript, which computes and checks them itself.

use crate::aws::{configured, installed, url};
use crate::harness::{BUCKET, Cluster, succeeds};

#[tokio::test]
async fn the_javascript_sdk_uses_each_of_its_checksums() {
    let cluster = Cluster::new(3).await;
    let mut node = configured(&cluster, "node");
    node.env("NODE_PATH", installed("aws-sdk/node_modules"));
    node.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/interop/checksums/checksums.js"));
    let checked = succeeds(node.args([&url(&cluster, 0), BUCKET])).await;
    assert_eq!(checked.lines().count(), 10, "{checked}");
}
