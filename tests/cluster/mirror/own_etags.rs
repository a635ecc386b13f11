//! In Amazon S3, each object may have a kind of encryption that gives it an ETag of its own.

use shardwright_client::Condition;

use super::proxy::{disguised, serve};
use super::{assert_copied, command_through, put, put_in_one_part};
use crate::harness::{BUCKET, Cluster, MIB, fails, succeeds};

/// Another kind of store, which shows other ETags in place of these. Its values must be text.
async fn hiding(copy: &Cluster, etags: Vec<String>) -> String {
    let server = copy.endpoint(0).to_owned();
    serve(move |request| {
        let (server, etags) = (server.clone(), etags.clone());
        async move {
            let answer = String::from_utf8(disguised(request.send(&server).await)).unwrap();
            let own = |etag: &str| String::from_iter(etag[..32].chars().rev());
            etags.iter().fold(answer, |answer, it| answer.replace(&it[..32], &own(it))).into_bytes()
        }
    })
    .await
}

async fn etag_of(cluster: &Cluster, key: &str) -> String {
    cluster.client().head(BUCKET, key).await.unwrap().unwrap().etag
}

/// Returns its ETag.
async fn put_in_two_parts(cluster: &Cluster, key: &str) -> String {
    let client = cluster.client();
    let upload = client.begin_upload(BUCKET, key, None).await.unwrap();
    let first = client.put_part(&upload, 1, "a".repeat(5 * MIB)).await.unwrap();
    let parts = [first, client.put_part(&upload, 2, "end").await.unwrap()];
    client.complete_upload(&upload, &parts, Condition::Always).await.unwrap().etag
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_goes_on_although_only_some_objects_of_a_bucket_have_etags_of_their_own() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "plain", "plain").await;
    put_in_one_part(&source, "plain-film", "plain").await;
    put(&source, "sealed deleted", "old").await;
    let film = put_in_two_parts(&source, "film").await;
    let proxy = hiding(&copy, vec![etag_of(&source, "sealed").await, film]).await;
    let mut mirror = command_through(&source, (&proxy, &copy), "--once");
    succeeds(&mut mirror).await;

    put(&source, "sealed film", "new").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    succeeds(&mut mirror).await;
    assert_copied(&source, &copy).await;

    // It still sees another value of the same size.
    put(&copy, "sealed", "old").await;
    let complaint = fails(&mut mirror).await;
    assert!(complaint.contains("another value for \"sealed\""), "{complaint}");
}
