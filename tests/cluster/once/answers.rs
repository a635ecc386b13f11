//! Answers that must rest on all that has been ordered before them.

use std::time::Duration;

use shardwright_client::Versioning;
use tokio::io::AsyncReadExt;

use super::{ask, bearer, new_id, ok, run, tagging};
use crate::harness::front::send_to;
use crate::harness::monitoring::two_sets_of_three;
use crate::harness::{BUCKET, Clocks, Cluster, Request, SHARES, Shim, eventually};

#[tokio::test]
async fn a_copy_onto_itself_keeps_the_tags_that_were_put_while_it_ran() {
    let (cluster, shim) = &Shim::cluster(1, &[]).await;
    ok(cluster, "PUT B/k", &["x-amz-tagging: state=scratch"], vec![7; 100_000]).await;
    let stall = shim.stall(&[0], SHARES);
    let source = format!("x-amz-copy-source: {BUCKET}/k");
    let headers = [&source, "x-amz-metadata-directive: REPLACE", "Content-Type: video/mp4"];
    let retag = async {
        // This gives the copy the time to read the old tags.
        tokio::time::sleep(Duration::from_millis(300)).await;
        ok(cluster, "PUT B/k?tagging", &[], tagging("keep")).await;
        drop(stall);
    };
    tokio::join!(ok(cluster, "PUT B/k", &headers, ""), retag);
    assert!(ok(cluster, "GET B/k?tagging", &[], "").await.text.contains("keep"));
    assert_eq!(ok(cluster, "HEAD B/k", &[], "").await.header("content-type"), "video/mp4");
}

#[tokio::test]
async fn a_listing_of_versions_goes_on_after_a_null_version_that_has_been_removed() {
    let cluster = &Cluster::new(1).await;
    ok(cluster, "PUT B/a", &[], "null").await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    for key in ["a", "b"] {
        cluster.client().put(BUCKET, key, "newer").await.unwrap();
    }
    let page = ok(cluster, "GET B?versions&max-keys=2", &[], "").await;
    ok(cluster, "DELETE B/a?versionId=null", &[], "").await;
    let next = format!(
        "GET B?versions&key-marker=a&version-id-marker={}",
        page.element("NextVersionIdMarker")
    );
    assert_eq!(ok(cluster, &next, &[], "").await.element("Key"), "b");
}

#[tokio::test]
async fn a_token_cannot_name_a_version_at_a_server_that_has_yet_to_hear_of_versioning() {
    let mut cluster = Cluster::new(3).await;
    let token = bearer(&cluster).await;
    let late = (cluster.leader().await + 1) % 3;
    cluster.settled().await;
    cluster.pause(&[late]);
    let client = cluster.client_of(&cluster.all_but(&[late]));
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let id = client.put(BUCKET, "live/k", "value").await.unwrap().version_id.unwrap();
    client.put(BUCKET, "live/k", "newer").await.unwrap();
    let url = format!("http://{}/{BUCKET}/live/k?versionId={id}", cluster.endpoint(late));
    let mut waiting = Vec::new();
    for method in ["GET", "DELETE"].repeat(4) {
        let head = Request::new(method, &url).header(&token).head(0);
        waiting.push(send_to(cluster.endpoint(late), head.as_bytes()).await);
    }
    cluster.resume(&[late]);
    for mut stream in waiting {
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        assert!(["403", "503"].contains(&&answer[9..12]), "{answer}");
    }
    assert!(client.get_version(BUCKET, "live/k", &id).await.unwrap().is_some());
}

#[tokio::test]
async fn a_server_that_has_yet_to_join_does_not_turn_viewers_away() {
    let mut cluster = Cluster::new(3).await;
    ok(&cluster, "PUT B/k", &[], "value").await;
    run(&cluster, "bucket open B").await;
    cluster.kill(&[0, 1, 2]);
    cluster.wipe(&[0]);
    cluster.start(&[0]);
    let address = cluster.endpoint(0).to_owned();
    eventually("it to listen", async || Ok(tokio::net::TcpStream::connect(&address).await?)).await;
    let view = eventually("the value", async || {
        let (status, text) = Request::get(&format!("http://{address}/{BUCKET}/k")).send().await;
        anyhow::ensure!(status != 503, "{text}");
        Ok(text)
    });
    assert_eq!(tokio::join!(view, async { cluster.start(&[1, 2]) }).0, "value");
}

#[tokio::test]
async fn a_copy_and_a_completion_tell_the_expiry_that_their_tags_bring() {
    let cluster = &Cluster::new(1).await;
    let rules = "<LifecycleConfiguration><Rule><ID>soon</ID><Status>Enabled</Status>\
        <Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>\
        <Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>";
    ok(cluster, "PUT B?lifecycle", &[], rules).await;
    let begun = ok(cluster, "POST B/k?uploads", &["x-amz-tagging: a=b"], "").await;
    let upload = format!("B/k?uploadId={}", begun.element("UploadId"));
    let part = ok(cluster, &format!("PUT {upload}&partNumber=1"), &[], "part").await;
    let parts = format!(
        "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part></CompleteMultipartUpload>",
        part.header("etag")
    );
    let completed = ok(cluster, &format!("POST {upload}"), &[], parts).await;
    let copied = ok(cluster, "PUT B/j", &[&format!("x-amz-copy-source: {BUCKET}/k")], "").await;
    for answer in [completed, copied] {
        assert!(answer.header("x-amz-expiration").contains("soon"), "{answer:?}");
    }
}

#[tokio::test]
async fn a_marker_shows_in_every_read_and_matches_no_etag() {
    let cluster = &Cluster::new(1).await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let deleted = ok(cluster, "DELETE B/a.m3u8", &[], "").await;
    let remove = format!("DELETE B/a.m3u8?versionId={}", deleted.header("x-amz-version-id"));
    assert_eq!(ask(cluster, &remove, &[&format!("If-Match: \"{:032}\"", 0)], "").await.status, 412);
    for read in ["GET B/a.m3u8", "HEAD B/a.m3u8", "GET B/a.m3u8?partNumber=1"] {
        let answer = ask(cluster, read, &[], "").await;
        assert_eq!((answer.status, answer.header("x-amz-delete-marker")), (404, "true"), "{read}");
    }
}

#[tokio::test]
async fn a_new_bucket_is_never_seen_without_its_tags() {
    let cluster = &Cluster::new(1).await;
    let tags = "<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>b</Value></Tag></Tags></CreateBucketConfiguration>";
    for number in 0..10 {
        let (create, read) = (format!("PUT new{number}"), format!("GET new{number}?tagging"));
        let first_seen = async {
            loop {
                let answer = ask(cluster, &read, &[], "").await;
                if !answer.text.contains("NoSuchBucket") {
                    break answer;
                }
            }
        };
        let (_, seen) = tokio::join!(ok(cluster, &create, &[], tags), first_seen);
        assert_eq!(seen.status, 200, "{seen:?}");
    }
}

#[tokio::test]
async fn a_copy_tells_the_date_that_it_has_been_given() {
    let mut cluster = Cluster::formatted(1).await;
    let (clocks, cluster) = (Clocks::open(&mut cluster).await, &cluster);
    ok(cluster, "PUT B/source", &[], "value").await;
    // The key's date then lies ahead, so no server's time can pass for it.
    clocks.set(0, 600);
    ok(cluster, "PUT B/copy", &[], "old").await;
    clocks.set(0, 0);
    let source = format!("x-amz-copy-source: {BUCKET}/source");
    let begun = ok(cluster, "POST B/parts?uploads", &[], "").await;
    let upload = format!("B/parts?uploadId={}", begun.element("UploadId"));
    for (target, listing) in
        [("B/copy", "B?prefix=copy"), (&format!("{upload}&partNumber=1"), &upload)]
    {
        let copied = ok(cluster, &format!("PUT {target}"), &[&source], "").await;
        let listed = ok(cluster, &format!("GET {listing}"), &[], "").await;
        let [told, listed] =
            [&copied, &listed].map(|it| it.element("LastModified").split('.').next());
        assert_eq!(told, listed);
    }
}

#[tokio::test]
async fn the_two_limits_of_a_quota_change_together() {
    let cluster = &Cluster::new(1).await;
    let watch = async {
        loop {
            let usage = ok(cluster, "GET B?quota", &[], "").await.text;
            let quota = &serde_json::from_str::<serde_json::Value>(&usage).unwrap()["quota"];
            assert_eq!(quota["bytes"], quota["objects"]);
            if quota["bytes"] == 50 {
                break;
            }
        }
    };
    let change = async {
        for most in 1..=50 {
            ok(cluster, &format!("PUT B?quota&bytes={most}&objects={most}"), &[&new_id()], "")
                .await;
        }
    };
    tokio::join!(watch, change);
}

#[tokio::test]
async fn removing_an_old_version_of_a_playlist_and_putting_a_new_one_do_not_overtake_each_other() {
    let cluster = &Cluster::new(1).await;
    run(cluster, "bucket versioning B").await;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let id = |after_ms| format!("Shardwright-Write-Id: {} proxy {after_ms}", now_ms + after_ms);
    let mut old = ok(cluster, "PUT B/a.m3u8", &[], "first").await;
    for (put_ms, removal_ms) in [(2, 4), (3, 1)] {
        let new = ok(cluster, "PUT B/a.m3u8", &[&id(put_ms)], "newer").await;
        let removal = format!("DELETE B/a.m3u8?versionId={}", old.header("x-amz-version-id"));
        ok(cluster, &removal, &[&id(removal_ms)], "").await;
        old = new;
    }
    let listed = ok(cluster, "GET B?versions", &[], "").await;
    assert_eq!(listed.element("VersionId"), old.header("x-amz-version-id"));
}

#[tokio::test]
async fn every_server_goes_by_a_setting_as_soon_as_it_is_answered() {
    let cluster = &two_sets_of_three().await;
    // A server that stalls is not waited for, so the test may have to begin again.
    eventually("many changes in a row", async || {
        for number in 0..40 {
            let origin = format!("https://{number}.example");
            let rule = format!(
                "<AllowedOrigin>{origin}</AllowedOrigin><AllowedMethod>GET</AllowedMethod>"
            );
            let rules =
                format!("<CORSConfiguration><CORSRule>{rule}</CORSRule></CORSConfiguration>");
            ok(cluster, "PUT B?cors", &[], rules).await;
            let url = format!("http://{}/{BUCKET}/k", cluster.endpoint(1 + number % 5));
            let preflight = Request::new("OPTIONS", &url).header(&format!("Origin: {origin}"));
            let (status, _) = preflight.header("Access-Control-Request-Method: GET").send().await;
            anyhow::ensure!(status == 200, "{url} has yet to hear of change {number}");
        }
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn no_lone_marker_waits_for_midnight_under_a_rule_in_seconds() {
    let cluster = &Cluster::new(1).await;
    run(cluster, "bucket versioning B").await;
    let lone = "<ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker>";
    let mut rules = String::new();
    for (key, expiration) in [("a", "<Days>1</Days>"), ("b", lone), ("c", "<Days>3600</Days>")] {
        ok(cluster, &format!("DELETE B/{key}"), &[&new_id()], "").await;
        rules += &format!(
            "<Rule><ID>seconds:{key}</ID><Status>Enabled</Status><Prefix>{key}</Prefix>\
             <Expiration>{expiration}</Expiration></Rule>"
        );
    }
    let rules = format!("<LifecycleConfiguration>{rules}</LifecycleConfiguration>");
    ok(cluster, "PUT B?lifecycle", &[], rules).await;
    assert_eq!(ok(cluster, "GET B?lifecycle", &[], "").await.text.matches(lone).count(), 1);
    eventually("the old markers to go", async || {
        let listed = ok(cluster, "GET B?versions", &[], "").await;
        anyhow::ensure!(listed.element("Key") == "c", "{}", listed.text);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_server_that_was_frozen_while_a_bucket_was_opened_turns_no_viewer_away() {
    let mut cluster = Cluster::new(3).await;
    ok(&cluster, "PUT B/k", &[], "value").await;
    let policy = format!(
        r#"{{"Statement":[{{"Effect":"Allow","Principal":"*","Action":"s3:GetObject",
        "Resource":"arn:aws:s3:::{BUCKET}/*"}}]}}"#
    );
    let rules = "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>\
        <AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>";
    for (setting, document, method) in
        [("policy", policy, "GET"), ("cors", rules.into(), "OPTIONS")]
    {
        cluster.settled().await;
        let late = if cluster.leader().await == 1 { 2 } else { 1 };
        cluster.pause(&[late]);
        ok(&cluster, &format!("PUT B?{setting}"), &[], document).await;
        let view = Request::new(method, &format!("http://{}/{BUCKET}/k", cluster.endpoint(late)));
        let view = view.header("Origin: https://a.example");
        let head = view.header("Access-Control-Request-Method: GET").head(0);
        let mut waiting = Vec::new();
        for _ in 0..8 {
            waiting.push(send_to(cluster.endpoint(late), head.as_bytes()).await);
        }
        cluster.resume(&[late]);
        for mut stream in waiting {
            let mut answer = String::new();
            stream.read_to_string(&mut answer).await.unwrap();
            assert!(["200", "503"].contains(&&answer[9..12]), "{answer}");
        }
    }
}
