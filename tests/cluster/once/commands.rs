//! Commands whose first attempt at a write gets no answer.

use std::convert::identity;
use std::sync::atomic::{AtomicUsize, Ordering};

use shardwright_client::{Client, Versioning};

use super::{ask, ok, run};
use crate::harness::{BUCKET, Cluster, colliding};
use crate::mirror::proxy::{Request, refusal, serve, withholding};

/// Runs a command whose first request with this method is held up, and returns that request.
async fn run_held_up(cluster: &Cluster, method: &str, arguments: &str) -> Request {
    let (proxy, mut withheld) = withholding(cluster, method.into(), identity).await;
    let arguments = format!("{arguments} --endpoints {proxy}");
    tokio::join!(run(cluster, &arguments), async { withheld.recv().await.unwrap().request }).1
}

async fn versioned() -> Cluster {
    let cluster = Cluster::new(1).await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_late_attempt_of_bucket_expire_does_not_undo_bucket_keep() {
    let cluster = &Cluster::new(1).await;
    let late = run_held_up(cluster, "PUT", "bucket expire B clips/=2s").await;
    ok(cluster, "GET B?lifecycle", &[], "").await;
    run(cluster, "bucket keep B clips/").await;
    late.send(cluster.endpoint(0)).await;
    assert_eq!(ask(cluster, "GET B?lifecycle", &[], "").await.status, 404);
}

#[tokio::test]
async fn a_late_delete_of_a_rewind_does_not_undo_the_next_rewind() {
    let cluster = &versioned().await;
    let after = cluster.client().put(BUCKET, "k", "value").await.unwrap().position.unwrap();
    let rewind = |position| format!("bucket rewind B --yes --to-position {position}");
    let late = run_held_up(cluster, "DELETE", &rewind(after - 1)).await;
    assert_eq!(ask(cluster, "GET B/k", &[], "").await.status, 404);
    run(cluster, &rewind(after)).await;
    late.send(cluster.endpoint(0)).await;
    assert_eq!(ok(cluster, "GET B/k", &[], "").await.text, "value");
}

#[tokio::test]
async fn a_rewind_tells_two_values_with_one_md5_apart() {
    let cluster = &versioned().await;
    let client = cluster.client();
    let position = client.put(BUCKET, "k", colliding('A')).await.unwrap().position.unwrap();
    client.put(BUCKET, "k", colliding('E')).await.unwrap();
    run(cluster, &format!("bucket rewind B --yes --to-position {position}")).await;
    assert!(ok(cluster, "GET B/k", &[], "").await.text.contains("Q4hA"));
}

#[tokio::test]
async fn rm_reports_the_version_that_its_unanswered_attempt_has_removed() {
    let cluster = &versioned().await;
    let id = cluster.client().put(BUCKET, "k", "value").await.unwrap().version_id.unwrap();
    let (proxy, mut withheld) = withholding(cluster, "DELETE".into(), identity).await;
    let arguments = format!("rm B/k --version-id {id} --endpoints {proxy}");
    let lose_answer =
        async { withheld.recv().await.unwrap().request.send(cluster.endpoint(0)).await };
    let (said, _) = tokio::join!(run(cluster, &arguments), lose_answer);
    assert!(said.starts_with(&format!("deleted version {id}")), "{said}");
}

#[tokio::test]
async fn an_unanswered_attempt_is_called_off_if_its_repeat_is_refused() {
    let cluster = &versioned().await;
    let (proxy, mut withheld) = withholding(cluster, "PUT".into(), identity).await;
    let inner = proxy.clone();
    let attempts = AtomicUsize::new(0);
    let proxy = serve(move |request| {
        let is_repeat =
            request.head.starts_with("PUT") && attempts.fetch_add(1, Ordering::Relaxed) == 1;
        let inner = inner.clone();
        async move { if is_repeat { refusal(507) } else { request.send(&inner).await } }
    })
    .await;
    let client = Client::new(&[proxy], &cluster.credentials()).unwrap();
    let (refused, late) = tokio::join!(client.put(BUCKET, "k", "value"), async {
        withheld.recv().await.unwrap().request
    });
    assert_eq!(refused.unwrap_err().status(), Some(507));
    late.send(cluster.endpoint(0)).await;
    assert_eq!(ask(cluster, "GET B/k", &[], "").await.status, 404);
}

#[tokio::test]
async fn a_rewind_leaves_no_empty_upload_if_an_answer_is_lost() {
    let cluster = &versioned().await;
    let client = cluster.client();
    let upload = client.begin_upload(BUCKET, "k", None).await.unwrap();
    let parts = [client.put_part(&upload, 1, "old").await.unwrap()];
    let old = client.complete_upload(&upload, &parts, Default::default()).await.unwrap();
    client.put(BUCKET, "k", "new").await.unwrap();
    let rewind = format!("bucket rewind B --yes --to-position {}", old.position.unwrap());
    let late = run_held_up(cluster, &format!("POST /{BUCKET}/k?uploads"), &rewind).await;
    late.send(cluster.endpoint(0)).await;
    assert_eq!(ok(cluster, "GET B/k", &[], "").await.text, "old");
    assert!(!ok(cluster, "GET B?uploads", &[], "").await.text.contains("<Upload>"));
}
