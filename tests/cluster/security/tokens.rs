//! Tokens that expire, and more tokens than the catalog could hold.

use std::time::Duration;

use anyhow::ensure;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::{StreamExt, stream};
use shardwright_client::{CredentialKind, Grant, NewCredential, Right};
use tokio::time::sleep;

use super::{Up, bearer};
use crate::harness::{BUCKET, Cluster, Request, eventually, succeeds};

/// The bound that docs/keys.md promises.
const REVOCATION_BOUND: Duration = Duration::from_secs(5);

async fn put(endpoint: &str, token: &str, key: &str) -> (u16, String) {
    let request = Request::new("PUT", &format!("http://{endpoint}/{BUCKET}/{key}"));
    request.header(&bearer(token)).chunked("frames").send().await
}

#[tokio::test]
async fn a_token_works_at_once_through_every_server_and_stops_when_it_expires() {
    let up = Up::new(2, "").await;
    let create = async |lifetime: &str| {
        up.create_token(&format!("--bucket {BUCKET} --prefix live/ --expires-in {lifetime}")).await
    };
    let (lasting, brief) = (create("12h").await, create("1s").await);
    sleep(Duration::from_secs(1)).await;
    for node in &up.file.nodes {
        assert_eq!(put(&node.endpoint, &lasting, "live/1.ts").await.0, 200);
        let (status, answer) = put(&node.endpoint, &brief, "live/1.ts").await;
        assert!(status == 403 && answer.contains("the token has expired"), "{answer}");
    }
    let listed = succeeds(&mut up.command("token list")).await;
    assert!(listed.contains("expires in 11h") && listed.contains("expired"), "{listed}");
    create("12h").await;
    let listed = succeeds(&mut up.command("token list")).await;
    assert!(listed.lines().count() == 2 && !listed.contains("expired"), "{listed}");
}

#[tokio::test]
async fn a_token_that_may_watch_opens_the_metrics_as_a_password_too() {
    let up = Up::new(1, "").await;
    let watcher = up.create_token("--right watch").await;
    let writer = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    for (token, status) in [(watcher, 200), (writer, 401)] {
        let pair = BASE64_STANDARD.encode(format!("user:{token}"));
        // `Via` makes the request look proxied, since one from this machine would need no token.
        let request = up.request("GET", 0, "/shardwright/metrics").header("Via: 1.1 proxy");
        assert_eq!(request.header(&format!("Authorization: Basic {pair}")).send().await.0, status);
    }
}

#[tokio::test]
async fn thousands_of_tokens_are_listed_and_revoked_one_by_one_and_outlast_a_restart() {
    const STREAMS: usize = 2500;
    let mut cluster = Cluster::new(3).await;
    let client = &cluster.client();
    let second_set = cluster.add_set().await;
    cluster.start(&second_set);
    let subscriber = second_set[0];
    let issue = async |number| {
        let (buckets, prefix) = (Some([BUCKET.into()].into()), Some(format!("{number}/")));
        let grant = Grant { right: Right::Write, buckets, prefix };
        let wanted = NewCredential::new(CredentialKind::Token, grant);
        eventually("a token", async || Ok(client.create_credential(&wanted).await?)).await
    };
    let tokens: Vec<_> = stream::iter(0..STREAMS).map(issue).buffered(32).collect().await;
    let is_revoked = |number: usize| number.is_multiple_of(100);
    for number in (0..STREAMS).filter(|&number| is_revoked(number)) {
        client.revoke_credential(&tokens[number].id).await.unwrap();
    }
    sleep(REVOCATION_BOUND).await;

    for is_restarted in [false, true] {
        if is_restarted {
            let all = cluster.all();
            cluster.kill(&all);
            cluster.start(&all);
        }
        let listed =
            eventually("a listing", async || Ok(cluster.at(subscriber).credentials().await?));
        let listed = listed.await;
        for (number, token) in tokens.iter().enumerate() {
            assert_eq!(listed.iter().any(|one| one.id == token.id), !is_revoked(number));
        }
        for (number, server) in
            [0, 1, 1199, 1200, 2499].into_iter().flat_map(|n| [(n, 0), (n, subscriber)])
        {
            let status = eventually("a definite answer", async || {
                let (token, key) = (&tokens[number].secret.0, format!("{number}/a.ts"));
                let (status, answer) = put(cluster.endpoint(server), token, &key).await;
                ensure!(status < 500, "{answer}");
                Ok(status)
            });
            assert_eq!(status.await, if is_revoked(number) { 403 } else { 200 });
        }
    }
}
