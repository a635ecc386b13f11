//! Who is given provisional bytes, and who sees only committed values.

use std::time::Duration;

use shardwright_client::LogQuery;

use super::Origin;
use crate::harness::streams::Viewer;
use crate::harness::{BUCKET, Request};

const KEY: &str = "live/1.m4s";

#[tokio::test]
async fn only_plain_gets_of_new_keys_under_the_prefix_see_an_upload() {
    let origin = &Origin::of_three().await;
    let (client, key) = (origin.cluster.client(), &origin.cluster.credentials());
    client.put(BUCKET, "live/old.m4s", "old").await.unwrap();
    let mut puts = Vec::new();
    for name in ["live-not/1.m4s", "live/v.m3u8", "live/old.m4s", KEY] {
        puts.push(origin.put(0, name, b"new").await);
    }
    for id in [0, 1] {
        origin.viewer(id, KEY, b"new").await;
        let copy = origin.request("PUT", id, "copy");
        for request in [
            origin.get(id, KEY).signed(key),
            Request::get(&origin.get(id, KEY).presigned(key, Duration::from_secs(600))),
            copy.header(&format!("x-amz-copy-source: {BUCKET}/{KEY}")).signed(key),
            origin.request("HEAD", id, KEY),
            origin.get(id, KEY).header("If-Match: *"),
            origin.get(id, "live-not/1.m4s"),
            origin.get(id, "live/v.m3u8"),
        ] {
            assert_eq!(request.send().await.0, 404);
        }
        assert_eq!(origin.get(id, "live/old.m4s").send().await, (200, "old".into()));
        let (_, listing) = origin.get(id, "?list-type=2").signed(key).send().await;
        assert!(listing.contains("old.m4s") && !listing.contains(KEY), "{listing}");
    }
    let lines = client.read_log(LogQuery::from(1)).await.unwrap();
    assert!(lines.iter().all(|line| line.key.as_deref() != Some(KEY)));

    origin.run(&format!("bucket stream {BUCKET} live/ --off")).await;
    assert_eq!(origin.get(1, KEY).send().await.0, 404);
}

#[tokio::test]
async fn closing_the_bucket_cuts_its_viewers_off_but_not_those_with_tokens() {
    let origin = &Origin::of_two_sets().await;
    let elsewhere = origin.run(&format!("token create --bucket {BUCKET} --prefix other/")).await;
    let with = |token| origin.get(4, KEY).header(&format!("Authorization: Bearer {token}"));
    let mut put = origin.put(0, KEY, b"public").await;
    let anonymous = origin.viewer(4, KEY, b"public").await;

    origin.run(&format!("bucket close {BUCKET}")).await;
    put.send(b"secret").await;
    anonymous.breaks_within(b"").await;
    assert_eq!(origin.get(4, KEY).send().await.0, 403);
    assert_eq!(with(&elsewhere).send().await.0, 403);
    let holder = Viewer::following(with(&origin.token)).await;
    assert_eq!(put.finish().await, 200);
    holder.ends_with(b"publicsecret").await;
}

#[tokio::test]
async fn an_upload_to_a_deleted_bucket_is_not_seen_in_the_next_of_its_name() {
    let origin = &Origin::of_three().await;
    let _put = origin.put(0, KEY, b"former").await;
    origin.viewer(1, KEY, b"former").await;
    let client = origin.cluster.client();
    client.delete_bucket(BUCKET).await.unwrap();
    client.create_bucket(BUCKET).await.unwrap();
    origin.run(&format!("bucket open {BUCKET}")).await;
    origin.run(&format!("bucket stream {BUCKET} live/")).await;
    for id in 0..3 {
        assert_eq!(origin.get(id, KEY).send().await.0, 404);
    }
}
