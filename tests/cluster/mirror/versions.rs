//! The copy of a bucket with versions has its current values.

use shardwright_client::Versioning;

use super::{assert_holds, command, put};
use crate::harness::{BUCKET, Cluster, succeeds};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn removing_a_version_changes_the_copy_only_if_it_changes_the_current_value() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&source, "pruned reverted undeleted", "old").await;
    put(&source, "pruned reverted gone", "new").await;
    client.delete(BUCKET, "undeleted").await.unwrap();
    let mut mirror = command(&source, &copy, "--once");
    succeeds(&mut mirror).await;
    assert_holds(&copy, "pruned=new reverted=new undeleted gone=new").await;

    for it in client.list_all_versions(BUCKET, "").await.unwrap() {
        if it.is_latest != (it.key == "pruned") {
            client.delete_version(BUCKET, &it.key, &it.version_id, false).await.unwrap();
        }
    }
    succeeds(&mut mirror).await;
    assert_holds(&copy, "pruned=new reverted=old undeleted=old gone").await;
}
