//! Shares are changed in ways that keep every CRC, and no client gets a byte of that, whatever it uses.

use std::os::unix::fs::FileExt;

use anyhow::ensure;
use bytes::Bytes;
use shardwright_client::{Condition, Span};

use crate::harness::monitoring::total;
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Request, UNCACHED, Value, eventually, files, random, shardwright,
    succeeds,
};
use crate::lost_values::forge;

fn places_of(wanted: &[u8], bytes: &[u8]) -> Vec<usize> {
    let is_wanted = |(_, window): &(usize, &[u8])| window[0] == wanted[0] && *window == wanted;
    bytes.windows(wanted.len()).enumerate().filter(is_wanted).map(|(at, _)| at).collect()
}

/// Changes five bytes wherever a server's shares have the start of these. Returns how often that is.
pub fn forge_shares(cluster: &Cluster, id: usize, right: &[u8]) -> usize {
    let (right, mut changed) = (&right[..right.len().min(16)], 0);
    let mut wrong = right.to_vec();
    forge(&mut wrong);
    for path in files::segments(cluster.data_dir(id)) {
        // A segment may have been freed since it was listed.
        let bytes = std::fs::read(&path).unwrap_or_default();
        for at in places_of(right, &bytes) {
            files::edit(&path).write_all_at(&wrong, at as u64).unwrap();
            changed += 1;
        }
    }
    changed
}

/// Changes one server's share somewhere in a value, and returns where. The server is restarted, since it
/// may have that share in memory.
async fn forge_somewhere(cluster: &mut Cluster, value: &[u8]) -> usize {
    cluster.settled().await;
    for _ in 0..100 {
        let at = random::within(0..value.len() - 16);
        let holder =
            cluster.all().into_iter().find(|&id| forge_shares(cluster, id, &value[at..]) > 0);
        if let Some(id) = holder {
            cluster.kill(&[id]);
            cluster.start(&[id]);
            cluster.serving().await;
            return at;
        }
    }
    panic!("no share has the value's bytes")
}

/// Reads a range through every server, and waits until the share has been replaced.
async fn range_is_right(cluster: &mut Cluster, key: &str, value: &Bytes, at: usize) {
    let span = Span::From { first: at as u64, last: Some(at as u64 + 9) };
    for id in cluster.all() {
        let read = cluster.client_of(&[id]).get_range(BUCKET, key, span).await.unwrap().unwrap();
        assert!(read.bytes == value[at..at + 10], "server {id} gave wrong bytes of {key}");
    }
    is_mended(cluster, value, at).await;
}

async fn is_mended(cluster: &Cluster, value: &[u8], at: usize) {
    eventually("the share to be replaced", async || {
        let segments =
            cluster.all().into_iter().flat_map(|id| files::segments(cluster.data_dir(id)));
        let mut contents = segments.map(|path| std::fs::read(path).unwrap_or_default());
        ensure!(contents.any(|it| !places_of(&value[at..at + 16], &it).is_empty()));
        Ok(())
    })
    .await;
}

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await.trim().into()
}

/// Writes values by every way in, and returns them with their keys.
async fn write_every_kind(cluster: &Cluster) -> Vec<(&'static str, Bytes)> {
    let client = cluster.client();
    let fresh = |least, most| Value::fresh(random::within(least..most)).bytes();
    let mut values = vec![
        ("small", fresh(KIB, 128 * KIB)),
        ("segment", fresh(129 * KIB, MIB)),
        ("several-packs", fresh(2 * MIB, 3 * MIB)),
    ];
    for (key, value) in &values {
        client.put(BUCKET, key, value.clone()).await.unwrap();
    }

    let upload = client.begin_upload(BUCKET, "parts", None).await.unwrap();
    let (bodies, mut parts) = ([fresh(5 * MIB, 6 * MIB), fresh(KIB, MIB)], Vec::new());
    for (body, number) in bodies.iter().zip(1..) {
        parts.push(client.put_part(&upload, number, body.clone()).await.unwrap());
    }
    client.complete_upload(&upload, &parts, Condition::Always).await.unwrap();
    values.push(("parts", bodies.concat().into()));

    let token = run(cluster, &format!("token create --bucket {BUCKET} --prefix live")).await;
    run(cluster, &format!("bucket open {BUCKET}")).await;
    run(cluster, &format!("bucket stream {BUCKET} live/")).await;
    for id in cluster.all() {
        eventually("a current catalog", async || Ok(cluster.at(id).buckets().await?)).await;
    }
    let streamed = fresh(200 * KIB, 600 * KIB);
    let mut broadcast = Broadcast::begin(cluster.endpoint(0), &token, "live/1.ts", "").await;
    broadcast.send(&streamed[..KIB]).await;
    let url = format!("http://{}/{BUCKET}/live/1.ts", cluster.endpoint(1));
    let viewer = Viewer::following(Request::get(&url)).await;
    broadcast.send(&streamed[KIB..]).await;
    assert_eq!(broadcast.finish().await, 200);
    viewer.ends_with(&streamed).await;
    values.push(("live/1.ts", streamed));
    values
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn changed_shares_reach_no_range_part_copy_stream_or_log_value() {
    let mut cluster = Cluster::uncached(3).await;
    let values = write_every_kind(&cluster).await;
    for (key, value) in &values {
        let at = forge_somewhere(&mut cluster, value).await;
        range_is_right(&mut cluster, key, value, at).await;
    }

    let appended = Value::fresh(300 * KIB).bytes();
    let position = cluster.client().append(appended.clone()).await.unwrap();
    let at = forge_somewhere(&mut cluster, &appended).await;
    let url = format!("http://{}/shardwright/log/{position}", cluster.endpoint(1));
    let range = Request::get(&url).header(&format!("range: bytes={at}-{}", at + 9));
    Viewer::of(range.signed(&cluster.credentials())).await.ends_with(&appended[at..at + 10]).await;
    is_mended(&cluster, &appended, at).await;

    let (source, value) = &values[2];
    let at = forge_somewhere(&mut cluster, value).await;
    let client = cluster.client();
    let right = client.put(BUCKET, "right", value.slice(at..at + 10)).await.unwrap();
    let upload = client.begin_upload(BUCKET, "copy", None).await.unwrap();
    let url = format!(
        "http://{}/{BUCKET}/copy?partNumber=1&uploadId={}",
        cluster.endpoint(1),
        upload.upload_id
    );
    let copy = Request::new("PUT", &url)
        .header(&format!("x-amz-copy-source: /{BUCKET}/{source}"))
        .header(&format!("x-amz-copy-source-range: bytes={at}-{}", at + 9));
    let (status, body) = copy.signed(&cluster.credentials()).send().await;
    assert!(status == 200 && body.contains(&right.etag), "{status} {body}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_changed_share_is_not_merged_into_a_volume_and_reaches_no_range_of_one() {
    let mut cluster = Cluster::uncached(3).await;
    let values = write_every_kind(&cluster).await;
    forge_somewhere(&mut cluster, &values[3].1).await;
    let all = cluster.all();
    cluster.kill(&all);
    cluster.tune(
        &all,
        &[&UNCACHED[..], &[("merge_after_ms", 0), ("volume_bytes", 16 * MIB)]].concat(),
    );
    cluster.start(&all);
    cluster.serving().await;
    eventually("a merge", async || {
        ensure!(total(&cluster, &all, "merged_bytes_total").await > 0);
        Ok(())
    })
    .await;
    // Nothing moves from here on, so a changed share stays where it is until it is replaced.
    cluster.kill(&all);
    cluster.tune(&all, &[("merge_after_ms", 3_600_000)]);
    cluster.start(&all);
    for (key, value) in &values {
        cluster.serving().await;
        assert!(cluster.client().get(BUCKET, key).await.unwrap().unwrap().bytes == value);
        let at = forge_somewhere(&mut cluster, value).await;
        range_is_right(&mut cluster, key, value, at).await;
    }
}
