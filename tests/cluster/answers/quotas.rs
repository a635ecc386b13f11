//! Quotas, as an operator and a customer meet them.

use shardwright_client::{CredentialKind, Grant, NewCredential, Right, Versioning};
use tokio::io::AsyncReadExt;

use super::ask;
use crate::harness::front::send_to;
use crate::harness::{BUCKET, Cluster, Request, eventually, fails, shardwright, succeeds};

#[tokio::test]
async fn a_quota_is_set_shown_and_enforced_and_its_customer_cannot_lift_it() {
    let cluster = &Cluster::new(1).await;
    let command = |line: &str| {
        let mut command = shardwright(line);
        command.arg("--cluster").arg(cluster.site.dir());
        command
    };
    let quota = |rest: &str| command(&format!("bucket quota {BUCKET} {rest}"));
    assert!(fails(&mut quota("--bytes 5XB")).await.contains("500GB"));
    for query in ["quota", "quota&bytes=-1", "quota&bytes=1&objects=many"] {
        ask(cluster, &format!("PUT ?{query}"), &[], "").await.expect(400);
    }
    succeeds(&mut quota("--bytes 1kB")).await;
    ask(cluster, "PUT /first", &[], &"a".repeat(600)).await.expect(200);
    let begun = ask(cluster, "POST /film?uploads", &[], "").await.expect(200);
    let part = format!("PUT /film?partNumber=1&uploadId={}", begun.texts("UploadId")[0]);
    ask(cluster, &part, &[], &"a".repeat(400)).await.expect(200);
    let copy = format!("x-amz-copy-source: {BUCKET}/first");
    for (line, headers, bytes) in
        [(&*part, &[][..], 401), ("PUT /b", &[], 1), ("PUT /b", &[&*copy], 0)]
    {
        let answer = ask(cluster, line, headers, &"a".repeat(bytes)).await.expect(403);
        assert_eq!(answer.texts("Code"), ["QuotaExceeded"]);
    }
    assert_eq!(
        succeeds(&mut quota("--objects 4")).await.trim(),
        format!(
            "{BUCKET} holds 1.0 kB of 1.0 kB, and 2 objects of 4\nthat includes 400 B in 1 unfinished uploads"
        )
    );

    let grant = Grant { right: Right::Admin, buckets: Some([BUCKET.into()].into()), prefix: None };
    let made = cluster
        .client()
        .create_credential(&NewCredential::new(CredentialKind::Key, grant))
        .await
        .unwrap();
    let mut customer = cluster.credentials();
    (customer.access_key, customer.secret_key) = (made.id, made.secret.0);
    for (method, query, status) in [("PUT", "quota&bytes=none", 403), ("GET", "quota", 200)] {
        let request =
            Request::new(method, &format!("http://{}/{BUCKET}?{query}", cluster.endpoint(0)));
        assert_eq!(request.signed(&customer).send().await.0, status);
    }
    assert!(
        succeeds(&mut quota("--bytes none")).await.contains("with no limit, and 2 objects of 4")
    );
    ask(cluster, "PUT /b", &[], "a").await.expect(200);
}

#[tokio::test]
async fn a_refused_copy_onto_itself_is_told_why() {
    let cluster = &Cluster::new(1).await;
    let client = cluster.client();
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    client.put(BUCKET, "a", "frames").await.unwrap();
    client.set_quota(BUCKET, Some(Some(1)), None).await.unwrap();
    let headers = [&*format!("x-amz-copy-source: {BUCKET}/a"), "x-amz-metadata-directive: REPLACE"];
    let answer = eventually("an answer other than 503", async || {
        let answer = ask(cluster, "PUT /a", &headers, "").await;
        anyhow::ensure!(!answer.0.starts_with("HTTP/1.1 503"), "{}", answer.0);
        Ok(answer)
    });
    assert_eq!(answer.await.expect(403).texts("Code"), ["QuotaExceeded"]);
}

#[tokio::test]
async fn a_put_that_is_larger_than_the_quota_is_refused_before_its_body() {
    let cluster = &Cluster::new(1).await;
    ask(cluster, "PUT /old", &[], &"a".repeat(2000)).await.expect(200);
    ask(cluster, "PUT ?quota&bytes=1000", &[], "").await.expect(204);
    let first_answer = async |key: &str, bytes| {
        let put = Request::new("PUT", &format!("http://{}/{BUCKET}/{key}", cluster.endpoint(0)));
        let head = put.signed(&cluster.credentials()).header("expect: 100-continue").head(bytes);
        let mut start = [0; 12];
        send_to(cluster.endpoint(0), head.as_bytes()).await.read_exact(&mut start).await.unwrap();
        String::from_utf8_lossy(&start).into_owned()
    };
    assert_eq!(first_answer("new", 300_000_000).await, "HTTP/1.1 403");
    assert_eq!(first_answer("old", 2001).await, "HTTP/1.1 403");
    assert_eq!(first_answer("old", 2000).await, "HTTP/1.1 100", "it adds nothing");

    ask(cluster, "PUT /old", &[], "").await.expect(200);
    ask(cluster, "PUT ?quota&bytes=5000000", &[], "").await.expect(204);
    ask(cluster, "PUT /old", &[], &"a".repeat(3_000_000)).await.expect(200);
    let upload = cluster.client().begin_upload(BUCKET, "parts", None).await.unwrap();
    let part = |number| format!("parts?partNumber={number}&uploadId={}", upload.upload_id);
    ask(cluster, &format!("PUT /{}", part(1)), &[], &"a".repeat(500_000)).await.expect(200);
    let fits_just = async |name: &str, bytes| {
        assert_eq!(first_answer(name, bytes).await, "HTTP/1.1 100", "{name}");
        assert_eq!(first_answer(name, bytes + 1).await, "HTTP/1.1 403", "{name}");
    };
    fits_just("new", 1_500_000).await;
    fits_just("old", 4_500_000).await;
    fits_just(&part(1), 2_000_000).await;
    fits_just(&part(2), 1_500_000).await;
    cluster.client().set_versioning(BUCKET, shardwright_client::Versioning::Enabled).await.unwrap();
    fits_just("old", 1_500_000).await;
}
