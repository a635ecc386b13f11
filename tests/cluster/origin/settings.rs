//! The modes of prefixes, expiry by suffix, and the defaults for media.

use anyhow::ensure;
use futures::future::join;

use super::{ENDLIST, get, open, playlist, run, send, to, until_waiting};
use crate::harness::{BUCKET, Cluster, Request, eventually, fails, shardwright};

async fn refused(cluster: &Cluster, verb: &str, rest: &str) -> String {
    let mut command = shardwright(&format!("bucket {verb} {BUCKET} {rest}"));
    fails(command.arg("--cluster").arg(cluster.site.dir())).await
}

#[tokio::test]
async fn modes_are_set_shown_kept_and_removed_one_by_one() {
    let cluster = &mut Cluster::new(1).await;
    for setting in ["stream B a/", "stream B b/", "wait B 4s --prefix a/"] {
        run(cluster, &format!("bucket {}", setting.replace('B', BUCKET))).await;
    }
    for (verb, rest, reason) in [
        ("stream", "a/*", "no wildcards"),
        ("ingest", "c/ --redundant", "give each encoder a directory of its own"),
        ("stream", "a/1/ --off", "a/* can be read while it is written"),
    ] {
        assert!(refused(cluster, verb, rest).await.contains(reason), "{verb} {rest}");
    }
    for query in ["stream=true", "stream=yes&prefix=c", "redundant=true&prefix=c"] {
        let put = Request::new("PUT", &format!("http://{}/{BUCKET}?{query}", cluster.endpoint(0)));
        assert_eq!(put.signed(&cluster.credentials()).send().await.0, 400, "{query}");
    }
    run(cluster, &format!("bucket stream {BUCKET} a/ --off")).await;
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.serving().await;
    assert_eq!(
        run(cluster, &format!("bucket modes {BUCKET}")).await.replace(BUCKET, "B"),
        "reads of B wait only if they ask to\nreads of B/a/* wait for up to 4 s\n\
         B/b/* can be read while it is written"
    );
}

/// The bucket's wait outlasts the test's patience, so any answer shows that its read has not waited.
#[tokio::test]
async fn a_read_waits_unasked_only_where_a_put_can_be_expected() {
    let cluster = &Cluster::new(1).await;
    let (client, server) = (cluster.client(), cluster.endpoint(0));
    run(cluster, &format!("bucket wait {BUCKET} 300s --prefix live/")).await;
    run(cluster, &format!("bucket wait {BUCKET} 0s --prefix live/dvr/")).await;
    open(cluster).await;
    assert_eq!(get(server, "dvr/1.ts").await.status, 404);
    let revalidate = async |name: &str, value: String| {
        client.put(BUCKET, &format!("live/{name}"), value).await.unwrap();
        let condition = format!("If-None-Match: {}", get(server, name).await.header("etag"));
        send(to(server, "GET", name).header(&condition), "").await.status
    };
    assert_eq!(revalidate("all.m3u8", "#EXTM3U\n#EXT-X-STREAM-INF:\na.m3u8\n".into()).await, 304);
    assert_eq!(revalidate("over.m3u8", playlist(0..1, ENDLIST)).await, 304);
    assert_eq!(revalidate("init.mp4", "boxes".into()).await, 304);
    let encoder = async {
        until_waiting(cluster, 1..).await;
        client.put(BUCKET, "live/a.m3u8", playlist(0..2, "")).await.unwrap();
    };
    assert_eq!(join(revalidate("a.m3u8", playlist(0..1, "")), encoder).await.0, 200);
}

#[tokio::test]
async fn a_signed_put_that_states_no_type_gets_the_defaults_for_its_name() {
    let cluster = &Cluster::new(1).await;
    open(cluster).await;
    for (header, expected) in [
        ("Accept: */*", ("video/mp2t", "max-age=3600")),
        ("Cache-Control: no-cache", ("video/mp2t", "no-cache")),
        ("Content-Type: application/octet-stream", ("application/octet-stream", "")),
    ] {
        let put = to(cluster.endpoint(0), "PUT", "1.ts").header(header);
        send(put.signed(&cluster.credentials()), "frames").await.text();
        let answer = get(cluster.endpoint(0), "1.ts").await;
        assert_eq!((answer.header("content-type"), answer.header("cache-control")), expected);
    }
}

#[tokio::test]
async fn a_rule_with_a_suffix_spares_the_init_segments_and_playlists() {
    let cluster = &Cluster::new(1).await;
    let (client, kept) = (cluster.client(), ["live/a/index.m3u8", "live/a/init.mp4", "vod/1.m4s"]);
    for key in kept.iter().chain(&["live/a/1.m4s", "live/b/1.ts"]) {
        client.put(BUCKET, key, "bytes").await.unwrap();
    }
    run(cluster, &format!("bucket expire {BUCKET} live/=7d")).await;
    let said =
        run(cluster, &format!("bucket expire {BUCKET} live/=1s --suffix .m4s --suffix .ts")).await;
    assert!(said.contains("live/*.m4s expires after 1 s") && said.lines().count() == 3, "{said}");
    let left = eventually("the segments to expire", async || {
        let left = client.list_all(BUCKET, "").await?;
        ensure!(left.len() <= kept.len(), "{} keys are left", left.len());
        Ok(Vec::from_iter(left.into_iter().map(|it| it.key)))
    });
    assert_eq!(left.await, kept);
    run(cluster, &format!("bucket expire {BUCKET} vod/=1s --suffix /index.m3u8")).await;
    client.put(BUCKET, "vod/dead/index.m3u8", "bytes").await.unwrap();
    eventually("a dead encoder's playlist to expire", async || {
        ensure!(client.list_all(BUCKET, "vod/").await?.iter().map(|it| &it.key).eq(["vod/1.m4s"]));
        Ok(())
    })
    .await;
    run(cluster, &format!("bucket keep {BUCKET} vod/")).await;

    for (verb, rest, reason) in [
        ("expire", "live/=1s --suffix *.m4s", "no wildcards"),
        ("expire", "live/clips/=1d", "live/*.m4s expires after 1 s"),
        ("keep", "live/ --suffix .ts", "live/* expires after 604800 s"),
    ] {
        assert!(refused(cluster, verb, rest).await.contains(reason), "{verb} {rest}");
    }
    assert!(run(cluster, &format!("bucket keep {BUCKET} live/")).await.starts_with("nothing"));
}
