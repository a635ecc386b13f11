//! A 2xx means that the key holds the bytes that were sent, whatever they are and whoever wrote it before.

use super::{ENDLIST, get, open, playlist, run, send, to};
use crate::harness::monitoring::watch;
use crate::harness::{BUCKET, Cluster};

async fn bearer(cluster: &Cluster) -> String {
    let token = run(cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    format!("Authorization: Bearer {token}")
}

#[tokio::test]
async fn each_put_of_two_tokens_is_served_as_it_was_sent() {
    let cluster = &Cluster::new(1).await;
    let (server, tokens) = (cluster.endpoint(0), [bearer(cluster).await, bearer(cluster).await]);
    open(cluster).await;
    // They go back, leave a gap, end, and begin again from 0.
    let playlists = [(5..9, ""), (3..7, ""), (20..24, ""), (20..22, ENDLIST), (0..1, "")];
    let values = ["a long value", "short", "", "changed"].map(String::from);
    for (name, versions) in [
        ("a.m3u8", &playlists.map(|(segments, tail)| playlist(segments, tail))[..]),
        ("init.mp4", &values),
        ("1.ts", &values),
    ] {
        for (text, token) in versions.iter().zip(tokens.iter().cycle()) {
            let put = send(to(server, "PUT", name).header(token), text).await;
            let read = get(server, name).await;
            assert_eq!((put.status, read.text()), (200, &**text), "{name}");
            assert_eq!(put.header("etag"), read.header("etag"));
        }
        assert_eq!(send(to(server, "DELETE", name).header(&tokens[0]), "").await.status, 204);
        assert_eq!(get(server, name).await.status, 404);
    }
}

#[tokio::test]
async fn the_metrics_show_when_a_write_of_each_token_last_succeeded() {
    let cluster = &Cluster::new(1).await;
    let (server, a, b) = (cluster.endpoint(0), bearer(cluster).await, bearer(cluster).await);
    let times = async || {
        let metrics = watch(cluster, 0, "metrics").await;
        let series = metrics.lines().filter(|it| it.starts_with("shardwright_ingest_last_write"));
        Vec::from_iter(series.map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap()))
    };
    send(to(server, "PUT", "a/1.ts").header(&a), "a").await.text();
    let refused = to(server, "PUT", "a/1.ts").header(&b).header("If-None-Match: *");
    assert_eq!(send(refused, "b").await.status, 412);
    send(to(server, "GET", "a/1.ts").header(&b), "").await.text();
    let first = times().await;
    assert_eq!(first.len(), 1);
    send(to(server, "PUT", "b/1.ts").header(&b), "b").await.text();
    let both = times().await;
    assert!(both.len() == 2 && both.contains(&first[0]), "{both:?}");
    assert!(both.iter().all(|&it| it >= first[0]), "{both:?}");
}
