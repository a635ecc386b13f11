//! What tests of the monitoring routes share.

use std::fs;

use super::Cluster;

/// A name that is not loopback's, so that requests to it need the token.
pub const ELSEWHERE: &str = "shardwright.test";

pub fn token(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.site.path("monitor-token")).unwrap()
}

pub async fn two_sets_of_three() -> Cluster {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    cluster.recovered().await;
    cluster
}
