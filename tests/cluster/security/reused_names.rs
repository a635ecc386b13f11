//! A bucket is deleted, and another customer gets one of the same name.

use std::time::Duration;

use shardwright_client::{Config, Grant, LogOp, LogQuery, Right};

use super::administration::Held;
use super::keys::key_for;
use super::{Up, bearer};
use crate::harness::Request;

async fn limited_key(up: &Up, right: Right) -> Config {
    let buckets = Some(["acme".into(), "other".into()].into());
    let wanted = key_for(Grant { buckets, ..Grant::everywhere(right) });
    let made = up.at(0, &up.founding_key()).create_credential(&wanted).await.unwrap();
    Config { access_key: made.id, secret_key: made.secret.0, ..up.founding_key() }
}

async fn status(up: &Up, id: usize, key: &Config, request: &str) -> u16 {
    let (method, path) = request.split_once(' ').unwrap();
    up.request(method, id, path).header("content-length: 0").signed(key).send().await.0
}

#[tokio::test]
async fn neither_customer_reaches_the_others_bucket_of_the_same_name() {
    let up = Up::new(2, "").await;
    let operator = up.at(0, &up.founding_key());
    // Both keys are older than their buckets.
    let old = limited_key(&up, Right::Admin).await;
    let tokens = ["acme", "other"].map(|bucket| format!("--bucket {bucket} --prefix n"));
    let tokens = [up.create_token(&tokens[0]).await, up.create_token(&tokens[1]).await];
    for request in ["PUT /acme", "PUT /other", "PUT /acme/old"] {
        assert_eq!(status(&up, 3, &old, request).await, 200);
    }
    let url = up.request("GET", 4, "/acme/new").presigned(&old, Duration::from_secs(3600));
    operator.delete("acme", "old").await.unwrap();
    operator.delete_bucket("acme").await.unwrap();
    let new = limited_key(&up, Right::Write).await;
    operator.create_bucket("acme").await.unwrap();
    let position = up.at(5, &new).put("acme", "new", "secret").await.unwrap().position.unwrap();

    assert_eq!(Request::get(&url).send().await.0, 403);
    let by_position = format!("GET /shardwright/log/{position}");
    for id in 0..6 {
        let writes = ["PUT /acme/new", "DELETE /acme/new", "PUT /acme", "DELETE /acme"];
        for request in ["GET /acme/new", "GET /acme", &by_position].into_iter().chain(writes) {
            assert_eq!(status(&up, id, &old, request).await, 403, "{request}");
        }
        let copy = up.request("PUT", id, "/other/copy").header("x-amz-copy-source: acme/new");
        assert_eq!(copy.signed(&old).send().await.0, 403);
        assert!(!up.request("GET", id, "/").signed(&old).send().await.1.contains("acme"));
        assert_eq!(status(&up, id, &old, "GET /other").await, 200);
        assert_eq!(status(&up, id, &new, &by_position).await, 200);
        for (token, path, expected) in
            [(&tokens[0], "/acme/new", 403), (&tokens[1], "/other/n", 404)]
        {
            assert_eq!(up.request("GET", id, path).header(&bearer(token)).send().await.0, expected);
        }

        let log = async |key| {
            let lines = up.at(id, key).read_log(LogQuery::from(1)).await.unwrap().into_iter();
            Vec::from_iter(lines.filter(|it| it.bucket.as_deref() == Some("acme")).map(|it| it.op))
        };
        assert_eq!(log(&new).await, [LogOp::CreateBucket, LogOp::Put]);
        assert_eq!(
            log(&old).await,
            [LogOp::CreateBucket, LogOp::Put, LogOp::Delete, LogOp::DeleteBucket]
        );
    }
}

#[tokio::test]
async fn a_request_that_was_authorised_for_the_old_bucket_changes_nothing_in_the_new() {
    let up = Up::new(1, "").await;
    let (operator, endpoint) = (up.at(0, &up.founding_key()), &up.file.nodes[1].endpoint);
    operator.create_bucket("acme").await.unwrap();
    let old = limited_key(&up, Right::Admin).await;
    let held = [
        Held::new(endpoint, &old, async |it| it.put("acme", "k", "old").await).await,
        Held::new(endpoint, &old, async |it| it.delete("acme", "k").await).await,
        Held::new(endpoint, &old, async |it| it.open_bucket("acme", &[String::new()]).await).await,
        Held::new(endpoint, &old, async |it| it.delete_bucket("acme").await).await,
    ];
    operator.delete_bucket("acme").await.unwrap();
    operator.create_bucket("acme").await.unwrap();
    operator.put("acme", "k", "new").await.unwrap();
    for request in held {
        assert_eq!(request.finish().await, 403);
    }
    assert_eq!(operator.get("acme", "k").await.unwrap().unwrap().bytes, "new");
}

#[tokio::test]
async fn a_key_that_deletes_its_bucket_may_make_it_again_unless_another_is_first() {
    let up = Up::new(1, "").await;
    let key = limited_key(&up, Right::Admin).await;
    for _ in 0..2 {
        assert_eq!(status(&up, 1, &key, "PUT /acme").await, 200);
        assert_eq!(status(&up, 2, &key, "GET /acme").await, 200);
        assert_eq!(status(&up, 1, &key, "DELETE /acme").await, 204);
    }
    up.at(0, &up.founding_key()).create_bucket("acme").await.unwrap();
    assert_eq!(status(&up, 2, &key, "GET /acme").await, 403);
}
