//! Copies of one write, as a load balancer sends them to several servers.

use shardwright_client::{CredentialKind, Grant, NewCredential, Right};

use crate::harness::{BUCKET, Cluster, MIB, Request};

#[tokio::test]
async fn a_late_copy_of_a_write_changes_nothing_even_after_a_restart() {
    let mut cluster = Cluster::new(3).await;
    let client = cluster.client();
    let grant = Grant {
        right: Right::Write,
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("live/".into()),
    };
    let wanted = NewCredential::new(CredentialKind::Token, grant);
    let token = client.create_credential(&wanted).await.unwrap().secret.0;
    let other_token = client.create_credential(&wanted).await.unwrap().secret.0;
    let send = async |at: &str, token: &str, (method, key, bytes): (&str, &str, usize), ms: u64| {
        let request = Request::new(method, &format!("http://{at}/{BUCKET}/live/{key}"))
            .header(&format!("Authorization: Bearer {token}"))
            .header(&format!("Shardwright-Write-Id: {ms} balancer 1"));
        request.chunked(vec![b'x'; bytes]).send().await.0
    };
    let writes = [("PUT", "small", 10), ("PUT", "large", 5 * MIB), ("DELETE", "deleted", 0)];
    for write in writes {
        assert_eq!(send(cluster.endpoint(0), &token, write, 5).await / 100, 2);
        client.put(BUCKET, &format!("live/{}", write.1), "later").await.unwrap();
    }
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    cluster.recovered().await;
    let (client, at) = (cluster.client(), cluster.endpoint(1));
    let value = async |key: &str| {
        client.get(BUCKET, &format!("live/{key}")).await.unwrap().map(|object| object.bytes.len())
    };
    for write in writes {
        assert_eq!(send(at, &token, write, 5).await / 100, 2);
        assert_eq!(value(write.1).await, Some("later".len()), "{write:?} was repeated");
    }

    // An id belongs to one token and one value.
    assert_eq!(send(at, &token, ("PUT", "small", 11), 5).await, 409);
    assert_eq!(send(at, &other_token, ("PUT", "small", 12), 5).await, 200);
    assert_eq!(value("small").await, Some(12));

    // This playlist's first copy was lost with its server, and the second comes after a newer one.
    assert_eq!(send(at, &token, ("PUT", "index.m3u8", 2), 7).await, 200);
    assert_eq!(send(at, &token, ("PUT", "index.m3u8", 1), 6).await, 409);
    assert_eq!(value("index.m3u8").await, Some(2));

    // A balancer's count orders those of one millisecond, and those after its clock was set back.
    for (ms, count, status, stored) in [(9, 4, 200, 4), (9, 3, 409, 4), (8, 5, 200, 5)] {
        let request = Request::new("PUT", &format!("http://{at}/{BUCKET}/live/index.m3u8"))
            .header(&format!("Authorization: Bearer {token}"))
            .header(&format!("Shardwright-Write-Id: {ms} balancer 1 pid {count}"));
        assert_eq!(request.chunked(vec![b'x'; count]).send().await.0, status);
        assert_eq!(value("index.m3u8").await, Some(stored));
    }
}

#[tokio::test]
async fn a_copy_that_a_balancer_might_repeat_is_refused() {
    let cluster = Cluster::new(1).await;
    let client = cluster.client();
    let grant = Grant {
        right: Right::Write,
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("".into()),
    };
    let wanted = NewCredential::new(CredentialKind::Token, grant);
    let token = client.create_credential(&wanted).await.unwrap().secret.0;
    client.put(BUCKET, "source", "earlier").await.unwrap();
    client.put(BUCKET, "key", "later").await.unwrap();
    // No balancer's pattern matches every spelling of the parameter.
    let url =
        format!("http://{}/{BUCKET}/key?x-amz-copy-%73ource={BUCKET}/source", cluster.endpoint(0));
    let request = || Request::new("PUT", &url).header(&format!("Authorization: Bearer {token}"));
    let value = async || client.get(BUCKET, "key").await.unwrap().unwrap().bytes;

    let (status, _) = request().header("Shardwright-Write-Id: 5 balancer 1").send().await;
    assert_eq!((status, value().await), (400, "later".into()));
    assert_eq!((request().send().await.0, value().await), (200, "earlier".into()));
}

#[tokio::test]
async fn copies_of_a_signed_and_conditional_write_get_the_first_ones_answer() {
    let cluster = Cluster::new(1).await;
    let url = format!("http://{}/{BUCKET}/key", cluster.endpoint(0));
    let send = async |ms: u64| {
        let put = Request::new("PUT", &url).header("If-None-Match: *").chunked("first");
        let id = format!("Shardwright-Write-Id: {ms} front 1");
        put.signed(&cluster.credentials()).header(&id).send().await.0
    };
    assert_eq!(send(5).await, 200);
    assert_eq!((send(5).await, send(6).await), (200, 412));
    cluster.client().delete(BUCKET, "key").await.unwrap();
    assert_eq!((send(5).await, send(u64::MAX).await), (200, 400));
    assert!(cluster.client().get(BUCKET, "key").await.unwrap().is_none());
}
