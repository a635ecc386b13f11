//! Tags on objects and buckets, and in their mirrors and backups.

use super::ask;
use crate::harness::{BUCKET, Cluster, backup, mirror, shardwright, succeeds};

fn document(tags: &[(&str, &str)]) -> String {
    let tag =
        |(key, value): &(&str, &str)| format!("<Tag><Key>{key}</Key><Value>{value}</Value></Tag>");
    format!("<Tagging><TagSet>{}</TagSet></Tagging>", String::from_iter(tags.iter().map(tag)))
}

/// The tags of the object at a path, or else of the bucket.
async fn tags(cluster: &Cluster, path: &str) -> String {
    let answer = ask(cluster, &format!("GET {path}?tagging"), &[], "").await.expect(200);
    let pairs = answer.texts("Key").into_iter().zip(answer.texts("Value"));
    Vec::from_iter(pairs.map(|(key, value)| format!("{key}={value}"))).join(",")
}

async fn put_in_parts(cluster: &Cluster, header: &str) {
    let begun = ask(cluster, "POST /film?uploads", &[header], "").await.expect(200);
    let upload = format!("/film?uploadId={}", begun.texts("UploadId")[0]);
    let part = ask(cluster, &format!("PUT {upload}&partNumber=1"), &[], "frames").await.expect(200);
    let part = format!(
        "<Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part>",
        part.header("etag").unwrap()
    );
    let parts = format!("<CompleteMultipartUpload>{part}</CompleteMultipartUpload>");
    ask(cluster, &format!("POST {upload}"), &[], &parts).await.expect(200);
}

#[tokio::test]
async fn tags_are_put_replaced_copied_and_deleted_within_their_limits() {
    let cluster = &Cluster::new(1).await;
    ask(cluster, "PUT /a", &["x-amz-tagging: b=x+y%2B%C3%A9&a"], "frames").await.expect(200);
    assert_eq!(tags(cluster, "/a").await, "a=,b=x y+é");
    let head = ask(cluster, "HEAD /a", &[], "").await.expect(200);
    assert_eq!(
        [head.header("x-amz-tagging-count"), head.header("x-amz-tagging")],
        [Some("2"), None]
    );

    let (key, value) = ("k".repeat(129), "v".repeat(257));
    let eleven = Vec::from_iter((1..=11).map(|len| (&key[..len], "")));
    for bad in [
        &eleven[..],
        &[(&key, "")],
        &[("k", &value)],
        &[("", "")],
        &[("aws:k", "")],
        &[("k", "*")],
        &[("k", ""); 2],
    ] {
        let answer = ask(cluster, "PUT /a?tagging", &[], &document(bad)).await.expect(400);
        assert_eq!(answer.texts("Code"), ["InvalidTag"]);
    }
    ask(cluster, "PUT /a", &["x-amz-tagging: k=%FF"], "other").await.expect(400);
    ask(cluster, "PUT /a?tagging", &[], "").await.expect(400);
    ask(cluster, "PUT /absent?tagging", &[], &document(&[])).await.expect(404);

    let source = format!("x-amz-copy-source: {BUCKET}/a");
    for (directive, expected) in [("COPY", "a=,b=x y+é"), ("REPLACE", "c=d")] {
        let headers =
            [&source, &format!("x-amz-tagging-directive: {directive}"), "x-amz-tagging: c=d"];
        ask(cluster, "PUT /copy", &headers, "").await.expect(200);
        assert_eq!(tags(cluster, "/copy").await, expected);
    }
    ask(cluster, "PUT /a?tagging", &[], &document(&[(&key[1..], &value[1..])])).await.expect(200);
    assert_eq!(tags(cluster, "/a").await, format!("{}={}", &key[1..], &value[1..]));
    let untagged = ask(cluster, "DELETE /a?tagging", &[], "").await.expect(204);
    let [put_at, untagged_at] = [head, untagged]
        .map(|answer| answer.header("x-shardwright-position").unwrap().parse::<u64>().unwrap());
    assert!(put_at < untagged_at);
    assert_eq!(tags(cluster, "/a").await, "");
    assert_eq!(ask(cluster, "GET /a", &[], "").await.expect(200).body(), "frames");

    ask(cluster, "PUT ?tagging", &[], &document(&eleven)).await.expect(200);
    assert_eq!(tags(cluster, "").await.split(',').count(), 11);
    ask(cluster, "DELETE ?tagging", &[], "").await.expect(204);
    assert_eq!(
        ask(cluster, "GET ?tagging", &[], "").await.expect(404).texts("Code"),
        ["NoSuchTagSet"]
    );
}

#[tokio::test]
async fn a_rule_with_tags_is_announced_only_for_its_objects_and_outlives_the_edits_of_others() {
    let cluster = &Cluster::new(1).await;
    let tag = "<Tag><Key>k</Key><Value>v</Value></Tag>";
    for filter in [tag.into(), format!("<And><Prefix>a</Prefix>{tag}</And>")] {
        let rules = format!(
            "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>{filter}</Filter>\
             <Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
        );
        ask(cluster, "PUT ?lifecycle", &[], &rules).await.expect(200);
        for (header, expires) in [("x-amz-tagging: k=v", true), ("x-amz-tagging: k=w", false)] {
            for answer in [
                ask(cluster, "PUT /a", &[header], "a").await,
                ask(cluster, "HEAD /a", &[], "").await,
            ] {
                assert_eq!(answer.expect(200).header("x-amz-expiration").is_some(), expires);
            }
        }
        let mut command = shardwright(&format!("bucket expire {BUCKET} 9d"));
        succeeds(command.arg("--cluster").arg(cluster.site.dir())).await;
        assert!(ask(cluster, "GET ?lifecycle", &[], "").await.expect(200).body().contains(&filter));
    }
}

#[tokio::test]
async fn a_mirror_and_a_backup_follow_tags_and_a_bucket_over_its_quota_is_restored_whole() {
    let (source, store, new) =
        (&Cluster::new(1).await, &Cluster::new(1).await, &backup::empty_cluster().await);
    let place = (store.endpoint(0), &store.credentials());
    ask(source, "PUT /a", &["x-amz-tagging: first=1"], "frames").await.expect(200);
    put_in_parts(source, "x-amz-tagging: in=parts").await;
    ask(source, "PUT ?tagging", &[], &document(&[("team", "video")])).await.expect(200);
    source.client().set_quota(BUCKET, Some(Some(1)), None).await.unwrap();
    for value in ["1", " é+ = "] {
        ask(source, "PUT /a?tagging", &[], &document(&[("k", value)])).await.expect(200);
        succeeds(&mut mirror::command(source, place, "--once")).await;
        succeeds(&mut backup::command(source, place, "run")).await;
    }
    succeeds(&mut backup::command(new, place, "restore")).await;
    for copy in [store, new] {
        assert_eq!([tags(copy, "/a").await, tags(copy, "/film").await], ["k= é+ = ", "in=parts"]);
    }
    assert_eq!(tags(new, "").await, "team=video");
    assert_eq!(
        new.client().usage(BUCKET).await.unwrap(),
        source.client().usage(BUCKET).await.unwrap()
    );
}
