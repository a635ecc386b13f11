//! A command deletes only what its user meant.

use std::process::Command;

use crate::harness::{BUCKET, Cluster, fails, shardwright, succeeds};

fn command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.arg("--cluster").arg(cluster.site.dir());
    command
}

#[tokio::test]
async fn removing_a_directory_leaves_those_whose_names_start_like_it() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    for key in ["ch1", "ch1.m3u8", "ch1/a", "ch1/b/c", "ch10/a", "ch2/a"] {
        client.put(BUCKET, key, "frames").await.unwrap();
    }
    let left = async || {
        let listed = client.list_all(BUCKET, "").await.unwrap();
        Vec::from_iter(listed.into_iter().map(|object| object.key))
    };
    let remove = |flags| command(&cluster, &format!("rm {flags} {BUCKET}/ch1"));
    let said = succeeds(&mut remove("-r")).await;
    assert_eq!(left().await, ["ch1.m3u8", "ch10/a", "ch2/a"]);
    assert!(said.contains("deleted 3 objects"), "{said}");
    assert!(fails(&mut remove("-r")).await.contains("--prefix"));
    assert_eq!(left().await.len(), 3);
    succeeds(&mut remove("-r --prefix")).await;
    assert_eq!(left().await, ["ch2/a"]);
}
