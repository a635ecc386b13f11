//! Restoring only some buckets.

use shardwright_api::Versioning;

use super::stalled::Stalled;
use super::{heads, leaves_out, ok, refused};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::mirror::assert_same;
use crate::harness::{BUCKET, Cluster};
use crate::mirror::{assert_holds, put};

/// A head with three buckets and an append. `tapes` has versions.
async fn backed_up() -> (Cluster, Cluster) {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    put(&source, "changed deleted", "old").await;
    for bucket in ["other", "tapes"] {
        client.create_bucket(bucket).await.unwrap();
    }
    client.set_versioning("tapes", Versioning::Enabled).await.unwrap();
    for (bucket, value) in [("other", "old"), ("tapes", "first"), ("tapes", "second")] {
        client.put(bucket, "key", value).await.unwrap();
    }
    client.append("event").await.unwrap();
    ok(&source, &store, "run").await;
    (source, store)
}

#[tokio::test]
async fn a_mistake_in_one_bucket_is_undone_and_all_else_stays() {
    let (source, store) = backed_up().await;
    let client = source.client();
    put(&source, "changed extra", "new").await;
    client.delete(BUCKET, "deleted").await.unwrap();
    client.put("other", "key", "new").await.unwrap();
    client.set_wait("other", 7).await.unwrap();
    client.create_bucket("later").await.unwrap();

    assert!(refused(&source, &store, "restore --only later").await.contains("no bucket later"));
    let conflicts = refused(&source, &store, &format!("restore --only {BUCKET}")).await;
    assert!(conflicts.contains("has 3 conflicts") && !conflicts.contains("other/"), "{conflicts}");
    ok(&source, &store, &format!("restore --only {BUCKET} --overwrite --delete-extra")).await;
    assert_holds(&source, "changed=old deleted=old extra").await;
    assert_eq!(client.get("other", "key").await.unwrap().unwrap().bytes, "new");
    assert!(client.has_bucket("later").await.unwrap());
    assert!(refused(&source, &store, "restore").await.contains("other is configured otherwise"));
    ok(&source, &store, "run").await;
    assert!(matches!(heads(&store).await[..], [(1, 1, _), (2, 1, _)]));
}

#[tokio::test]
async fn a_new_cluster_gets_one_bucket_after_another_and_never_passes_for_the_whole_head() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    let client = new.client();
    assert!(ok(&new, &store, "restore --only tapes").await.contains("wrote 2 values"));
    assert_eq!(client.buckets().await.unwrap(), ["tapes"]);
    assert_eq!(client.list_all_versions("tapes", "").await.unwrap().len(), 2);
    assert!(ok(&new, &store, "restore --only tapes --only other").await.contains("wrote 1 values"));
    assert_same((&source.client(), "other"), (&client, "other")).await;

    // Its heads lack a bucket, so they must not let a prune take the one that has it.
    ok(&new, &store, "run").await;
    assert!(matches!(heads(&store).await[..], [(1, 1, _), (2, 2, _)]));
    assert!(ok(&new, &store, "restore --head 1 --keep").await.contains("wrote 3 values"));
    assert_holds(&new, "changed=old deleted=old").await;
}

#[tokio::test]
async fn a_part_does_not_finish_a_restore_of_the_whole() {
    let ((_source, store), new) = (backed_up().await, empty_cluster().await);
    for name in super::objects(&store, "data/").await {
        let bytes = store.client().get(PLACE, &name).await.unwrap().unwrap().bytes;
        if bytes.starts_with(b"event") {
            store.client().put(PLACE, &name, [b"E", &bytes[1..]].concat()).await.unwrap();
        }
    }
    assert!(refused(&new, &store, "restore").await.contains("unfinished"));
    assert!(refused(&new, &store, "restore --only other").await.contains("another restore"));
    assert!(refused(&new, &store, "run").await.contains("unfinished"));
}

#[tokio::test]
async fn other_buckets_are_backed_up_while_a_part_is_unfinished_and_its_head_outlasts_prunes() {
    for is_new in [false, true] {
        let (mut cluster, store) = backed_up().await;
        if is_new {
            cluster = empty_cluster().await;
            ok(&cluster, &store, "restore --only other").await;
        }
        let client = cluster.client();
        if !is_new {
            for it in client.list_all_versions("tapes", "").await.unwrap() {
                client.delete_version("tapes", "key", &it.version_id, false).await.unwrap();
            }
        }
        let part = "restore --only tapes --overwrite";
        Stalled::by_source((&cluster, &store), part, "PUT /tapes/key")
            .await
            .kill_and_deliver()
            .await;
        for value in ["newer", "newest"] {
            client.put("other", "key", value).await.unwrap();
            ok(&cluster, &store, "run").await;
            ok(&cluster, &store, "prune --keep 1").await;
        }

        let third = empty_cluster().await;
        ok(&third, &store, "restore --head 3 --only other").await;
        assert_eq!(third.client().get("other", "key").await.unwrap().unwrap().bytes, "newest");
        let report = leaves_out(&third, &store, "restore --head 3 --only tapes").await;
        assert!(report.contains("head 1 has the rest"), "{report}");

        ok(&cluster, &store, part).await;
        assert_eq!(client.list_all_versions("tapes", "").await.unwrap().len(), 2);
        ok(&cluster, &store, "run").await;
        ok(
            &cluster,
            &store,
            if is_new { "prune --keep 1 --drop-branches" } else { "prune --keep 1" },
        )
        .await;
        assert!(matches!(heads(&store).await[..], [(4, ..)]));
        ok(&empty_cluster().await, &store, "restore").await;
    }
}
