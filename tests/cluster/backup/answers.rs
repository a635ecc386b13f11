//! A backup understands the cluster's answers whatever a bucket's users do, and passes on the store's.

use shardwright_api::{Acl, BucketConfig, Snapshot};

use super::{command, command_through, ok, signed};
use crate::harness::backup::{assert_same_objects, empty_cluster};
use crate::harness::{BUCKET, Cluster, Request, fails, mirror};
use crate::mirror::proxy::serve;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_looks_like_an_error_is_backed_up_and_restored() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().put(BUCKET, "x?><Error>", "value").await.unwrap();
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    assert_same_objects(&source, &new).await;
    assert!(ok(&new, &store, "restore").await.contains("wrote 0 values"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listable_bucket_is_shown_as_the_last_release_can_read_it_and_restored_as_it_was() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let acl = |method, at: &str| Request::new(method, &format!("{at}/{BUCKET}?acl"));
    assert_eq!(signed(&source, |at| acl("PUT", at).header("x-amz-acl: public-read")).await.0, 200);
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    assert!(signed(&new, |at| acl("GET", at)).await.1.contains("AllUsers"));

    let config = BucketConfig { acl: Acl::Listable, ..BucketConfig::default() };
    let snapshot = Snapshot { buckets: [("b".into(), config.into())].into(), ..<_>::default() };
    let json = serde_json::to_value(&snapshot).unwrap();
    assert_eq!(json["buckets"]["b"]["is_public"], false);
    assert_eq!(serde_json::from_value::<Snapshot>(json).unwrap(), snapshot);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_by_the_other_store_is_reported_with_its_cause() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let mirror =
        |options| mirror::command(&source, (store.endpoint(0), &store.credentials()), options);
    for mut command in
        [command(&source, &store, "run --bucket Bad_Name"), mirror("test=Bad_Name --once")]
    {
        let complaint = fails(&mut command).await;
        assert!(complaint.contains("InvalidBucketName"), "{complaint}");
    }
    for mut command in [command(&source, &store, "run"), mirror("--once")] {
        let complaint = fails(command.env("MIRROR_SECRET_ACCESS_KEY", "mistyped")).await;
        assert!(complaint.contains("SignatureDoesNotMatch"), "{complaint}");
    }

    let page = "<html><head><title>400 The plain HTTP request was sent to HTTPS port</title></head></html>";
    let proxy = serve(move |request| async move {
        let body = if request.head.starts_with("HEAD") { "" } else { page };
        let length = page.len();
        format!("HTTP/1.1 400 No\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}")
            .into()
    })
    .await;
    let complaint = fails(&mut command_through(&source, (&proxy, &store), "run")).await;
    assert!(complaint.contains("sent to HTTPS port"), "{complaint}");
}

/// Strangers share a read of the keyring, which is made 20 times a second at most.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backups_requests_do_not_wait_for_the_read_that_strangers_share() {
    const VALUES: usize = 100;
    let (mut source, store) = (Cluster::formatted(1).await, Cluster::new(1).await);
    let mut node = source.command("node", 0);
    source.start_with(0, node.env("RUST_LOG", "info,shardwright_node::keyring=debug"));
    source.serving().await;
    let client = source.client();
    client.create_bucket(BUCKET).await.unwrap();
    for number in 0..VALUES {
        client.put(BUCKET, &number.to_string(), "value").await.unwrap();
    }
    let shared_reads = || source.log(0).matches("confirmed the keyring").count();
    let before = shared_reads();
    assert!(before > 0, "the log shows them");
    ok(&source, &store, "run --parallel 1").await;
    let made = shared_reads() - before;
    assert!(made < VALUES, "{made} shared reads");
}
