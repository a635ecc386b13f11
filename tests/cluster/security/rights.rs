//! An ACL or a key gives nothing beyond what it says.

use serde_json::json;
use shardwright_client::{Config, Versioning};

use crate::harness::{BUCKET, Up, refusal, succeeds};

#[tokio::test]
async fn the_acl_public_read_opens_the_listing_and_no_object() {
    let up = Up::new(1, "").await;
    let (key, admin) = (up.founding_key(), up.at(0, &up.founding_key()));
    let with_acl = async |path: &str, acl| {
        let put = up.request("PUT", 0, path).header(&format!("x-amz-acl: {acl}"));
        put.header("content-length: 0").signed(&key).send().await.0
    };
    let anonymously = async |path: String| up.request("GET", 0, &path).send().await.0;
    assert_eq!(with_acl(&format!("/{BUCKET}/private"), "private").await, 200);
    assert_eq!(with_acl(&format!("/{BUCKET}?acl"), "public-read").await, 200);
    assert_eq!(with_acl("/new", "public-read").await, 200);
    assert_eq!(with_acl("/new/private", "private").await, 200);
    for bucket in [BUCKET, "new"] {
        admin.put(bucket, "plain", "value").await.unwrap();
        for (rest, status) in [("", 200), ("/private", 403), ("/plain", 403)] {
            assert_eq!(anonymously(format!("/{bucket}{rest}")).await, status, "{bucket}{rest}");
        }
        assert_eq!(with_acl(&format!("/{bucket}?acl"), "private").await, 200);
        assert_eq!(anonymously(format!("/{bucket}")).await, 403);
    }
}

#[tokio::test]
async fn creating_a_bucket_again_does_not_open_it() {
    let up = Up::new(1, "").await;
    for (bucket, status, listing) in [(BUCKET, 409, 403), ("new", 200, 200), ("new", 200, 200)] {
        let request = |method| up.request(method, 0, &format!("/{bucket}"));
        let create = request("PUT").header("x-amz-acl: public-read").signed(&up.founding_key());
        assert_eq!(create.send().await.0, status);
        assert_eq!(request("PUT").signed(&up.founding_key()).send().await.0, 200);
        assert_eq!(request("GET").send().await.0, listing);
    }
}

#[tokio::test]
async fn a_put_key_overwrites_nothing_while_versioning_is_suspended() {
    let up = Up::new(1, "").await;
    let (admin, putter) = (up.client(), up.at(0, &up.create_key("--right put").await));
    admin.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    for key in ["film", "film", "deleted"] {
        putter.put(BUCKET, key, "1").await.unwrap();
    }
    admin.delete(BUCKET, "deleted").await.unwrap();
    admin.set_versioning(BUCKET, Versioning::Suspended).await.unwrap();
    assert_eq!(refusal(putter.put(BUCKET, "film", "2").await), 403);
    assert_eq!(admin.get(BUCKET, "film").await.unwrap().unwrap().bytes, "1");
    for key in ["new", "deleted"] {
        putter.put(BUCKET, key, "2").await.unwrap();
    }
}

#[tokio::test]
async fn a_key_that_a_restore_brings_is_listed_with_the_key_that_sent_it() {
    let up = Up::new(1, "").await;
    let leaked = up.create_key("--right admin").await;
    let founder = up.file.access_key.clone();
    let claims = [json!(founder), json!(null), json!(format!("{founder} a b c d e f"))];
    for (number, issuer) in claims.into_iter().enumerate() {
        let (id, secret) = (format!("HIDDEN{number}"), "a secret of its own");
        let grant = json!({ "right": "admin" });
        let key = json!({ "id": id, "secret": secret, "label": "", "created_ms": 1, "issuer": issuer, "grant": grant });
        let merge = up.request("POST", 0, "/shardwright/backup/change").signed(&leaked);
        let (status, text) =
            merge.chunked(json!({ "merge": { "keys": [key] } }).to_string()).send().await;
        assert_eq!(status, 204, "{text}");
        up.at(0, &Config::new(&id, secret)).buckets().await.unwrap();
        let list = succeeds(&mut up.command("key list")).await;
        let line = list.lines().find(|line| line.starts_with(&id)).unwrap();
        assert!(
            line.contains(&leaked.access_key) && line.contains(&founder) != issuer.is_null(),
            "{line}"
        );
    }
}
