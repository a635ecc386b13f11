//! Sets of different sizes, as the commands make them. The simulator puts them under faults.

use std::fs;

use crate::harness::{Cluster, KIB, UNCACHED, Values, fails, shardwright};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_larger_set_takes_over_the_values_and_survives_more_than_the_first() {
    let mut cluster = Cluster::uncached(1).await;
    let mut values = Values::write(&cluster.client(), [100 * KIB; 4]).await;
    let added = cluster.add_set_of(3).await;
    assert_eq!(added, [1, 2, 3]);
    cluster.tune(&added, &UNCACHED);

    // By this file, server 3 would have the first place of its set, and not the last.
    let right = fs::read_to_string(cluster.config(3)).unwrap();
    let mut wrong: toml::Table = right.parse().unwrap();
    wrong["set_sizes"] = vec![1, 1, 1, 3].into();
    fs::write(cluster.config(3), wrong.to_string()).unwrap();
    let complaint = fails(&mut cluster.command("node", 3)).await;
    assert!(complaint.contains("have [1, 3] servers, but [1, 1, 1, 3] by"), "{complaint}");
    fs::write(cluster.config(3), right).unwrap();

    cluster.start(&added);
    cluster.serving().await;
    for id in cluster.all() {
        values.write_more(&cluster.client_of(&[id]), [100 * KIB]).await;
    }
    cluster.client().drain_set(0).await.unwrap();
    let status = cluster.settled().await;
    assert_eq!(status.set_sizes, [1, 3]);
    let sets = Vec::from_iter(status.sets.iter().map(|set| set.live_bytes));
    assert_eq!(sets, [0, values.live_bytes()]);
    cluster
        .until(0, "only the second set to survive a failure", |status| {
            (status.spare_failures, status.sets[1].spare_failures) == (0, 1)
        })
        .await;
    cluster.kill(&[2]);
    for id in cluster.running() {
        values.check(&cluster.client_of(&[id])).await;
    }

    let mut add = shardwright("cluster add-set --nodes 4 --dir");
    let complaint = fails(add.arg(cluster.site.dir())).await;
    assert!(complaint.contains("odd number"), "{complaint}");
}
