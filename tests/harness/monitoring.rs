//! What tests of the monitoring routes share.

use std::fs;

use super::{Cluster, Request};

/// A name that is not loopback's, so that requests to it need the token.
pub const ELSEWHERE: &str = "shardwright.test";

pub fn token(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.site.path("monitor-token")).unwrap()
}

/// The body of one server's monitoring route, such as `metrics`, fetched with the monitor token.
pub async fn watch(cluster: &Cluster, id: usize, route: &str) -> String {
    let url = format!("http://{}/shardwright/{route}", cluster.endpoint(id));
    let bearer = format!("Authorization: Bearer {}", token(cluster));
    let (status, body) = Request::get(&url).header(&bearer).send().await;
    assert_eq!(status, 200, "{body}");
    body
}

/// A metric's total over these servers.
pub async fn total(cluster: &Cluster, ids: &[usize], metric: &str) -> u64 {
    let (name, mut total) = (format!("shardwright_{metric}"), 0);
    for &id in ids {
        let text = watch(cluster, id, "metrics").await;
        let line = text.lines().find(|line| line.starts_with(&name)).expect("the metric exists");
        total += line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64;
    }
    total
}

pub async fn two_sets_of_three() -> Cluster {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    cluster.recovered().await;
    cluster
}
