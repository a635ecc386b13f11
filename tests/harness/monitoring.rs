//! What tests of the monitoring routes share.

use std::fs;
use std::process::Command;

use super::{Cluster, succeeds};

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

/// The status and the body of an answer.
pub async fn curl(url: &str, arguments: &[&str]) -> (u16, String) {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}", url]).args(arguments);
    let mut body = succeeds(&mut curl).await;
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}
