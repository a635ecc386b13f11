//! The threads that look keys up ahead of applying.

use std::fs;

use crate::harness::monitoring::total;
use crate::harness::{Cluster, Values, long_key};

const THREADS: usize = 3;

fn lookahead_threads(cluster: &Cluster, id: usize) -> usize {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(id))).unwrap();
    let names = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("comm")).ok());
    names.filter(|name| name.trim() == "lookahead").count()
}

#[tokio::test]
async fn lookups_ahead_have_a_fixed_pool_of_threads_that_starts_when_it_is_needed() {
    let mut cluster = Cluster::tuned(3, &[("checkpoint_bytes", 1000)]).await;
    let mut values = Values::default();
    values.overwrite(&cluster.client(), (0..2000).map(|_| (long_key(200), 0))).await;
    assert_eq!(lookahead_threads(&cluster, 0), 0);

    // A restart empties the caches.
    cluster.kill(&cluster.all());
    cluster.tune(&cluster.all(), &[("lookahead_from_bytes", 0), ("lookahead_threads", THREADS)]);
    cluster.start(&cluster.all());
    cluster.serving().await;
    values.delete_all(&cluster.client()).await;
    let leader = cluster.leader().await;
    assert!(total(&cluster, &[leader], "early_lookups_total").await > 0);
    assert_eq!(lookahead_threads(&cluster, leader), THREADS);
    values.check(&cluster.client()).await;
}
