//! Running `shardwright mirror`, and judging the copy that it makes.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anyhow::{Context, ensure};
use shardwright_client::{
    Client, Condition, Config, CredentialKind, Grant, NewCredential, Position, Right,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::{BUCKET, Cluster, KIB, MIB, Process, Request, Value, eventually, shardwright};

/// The command that copies `source` to a store. Its state is in the source's site.
pub fn command(source: &Cluster, (endpoints, key): (&str, &Config), options: &str) -> Command {
    let mut command = shardwright(&format!("mirror --to {endpoints} {options}"));
    command.arg("--cluster").arg(source.site.dir()).arg("--state").arg(source.site.path("mirror"));
    command.env("MIRROR_ACCESS_KEY_ID", &key.access_key);
    command.env("MIRROR_SECRET_ACCESS_KEY", &key.secret_key).env("TOKIO_WORKER_THREADS", "2");
    command
}

pub fn start(source: &Cluster, command: &mut Command) -> Process {
    Process::logged(command, &source.site.path("mirror.log"))
}

/// The mirror's `progress.json`.
pub fn progress(source: &Cluster) -> anyhow::Result<serde_json::Value> {
    Ok(serde_json::from_slice(&fs::read(source.site.path("mirror/progress.json"))?)?)
}

/// Waits until the mirror says that the copy has all that has been written so far.
pub async fn caught_up(source: &Cluster) -> Position {
    let position = source.client().append("").await.unwrap();
    eventually("the mirror to catch up", async || {
        let (progress, log) =
            (progress(source)?, fs::read_to_string(source.site.path("mirror.log"))?);
        let complete = progress["complete"].as_u64().context(log.clone())?;
        ensure!(complete >= position, "{progress} is short of {position}:\n{log}");
        Ok(complete)
    })
    .await
}

/// The ETag of each key.
pub async fn tags(store: &Client, bucket: &str) -> BTreeMap<String, String> {
    let listed = store.list_all(bucket, "").await.unwrap();
    listed.into_iter().map(|object| (object.key, object.etag)).collect()
}

/// Panics unless two buckets have the same keys, with the same ETags, bytes and headers.
pub async fn assert_same(one: (&Client, &str), other: (&Client, &str)) {
    let keys = tags(one.0, one.1).await;
    assert_eq!(keys, tags(other.0, other.1).await);
    assert_same_contents(one, other).await;
}

/// The same for the keys of the first bucket, whatever their ETags.
pub async fn assert_same_contents(one: (&Client, &str), other: (&Client, &str)) {
    for key in tags(one.0, one.1).await.keys() {
        let read = async |(store, bucket): (&Client, &str)| {
            let mut download = store.download(bucket, key, None).await.unwrap().expect(key);
            let mut bytes = Vec::new();
            while let Some(chunk) = download.chunk().await.unwrap() {
                bytes.extend_from_slice(&chunk);
            }
            (download.metadata(), bytes)
        };
        let (one, other) = tokio::join!(read(one), read(other));
        assert_eq!(one.0, other.0, "the headers of {key}");
        assert!(one.1 == other.1, "the bytes of {key} differ");
    }
}

/// Writes the same short value each time. Only the header `x-amz-meta-take` differs.
pub async fn put_with_headers(source: &Cluster, key: &str, take: &str) {
    let url = format!("http://{}/{BUCKET}/{key}", source.endpoint(source.running()[0]));
    let request = Request::new("PUT", &url)
        .header("Content-Type: video/mp2t")
        .header("Cache-Control: max-age=5")
        .header("Content-Disposition: inline")
        .header("Content-Language: en")
        .header(&format!("x-amz-meta-take: {take}"));
    assert_eq!(request.signed(&source.credentials()).chunked("frames").send().await.0, 200);
}

/// Writes an object of each kind that the mirror treats in a way of its own.
pub async fn write_every_kind(source: &Cluster, prefix: &str) {
    let client = source.client();
    for (name, size) in
        [("empty", 0), ("é + & 100%?.ts", KIB), ("a/b/c", 500 * KIB), ("large", 9 * MIB)]
    {
        client.put(BUCKET, &format!("{prefix}{name}"), Value::fresh(size).bytes()).await.unwrap();
    }
    put_with_headers(source, &format!("{prefix}headers"), "1").await;
    // The largest part is more than the mirror keeps in memory.
    for (name, sizes) in [("film", &[5 * MIB, 33 * MIB, 0][..]), ("one-part", &[KIB])] {
        let media_type = Some("video/mp4".into());
        let upload =
            client.begin_upload(BUCKET, &format!("{prefix}{name}"), media_type).await.unwrap();
        let mut parts = Vec::new();
        for (&size, number) in sizes.iter().zip([2, 3, 7]) {
            parts.push(client.put_part(&upload, number, Value::fresh(size).bytes()).await.unwrap());
        }
        client.complete_upload(&upload, &parts, Condition::Always).await.unwrap();
    }
}

/// Puts `value` with these lines of headers, which need not be text, and returns the status.
pub async fn put_raw(source: &Cluster, key: &str, headers: &[u8]) -> u16 {
    let (buckets, prefix) = (Some([BUCKET.into()].into()), Some(key.into()));
    let grant = Grant { right: Right::Write, buckets, prefix };
    let wanted = NewCredential::new(CredentialKind::Token, grant);
    let token =
        eventually("a token", async || Ok(source.client().create_credential(&wanted).await?));
    let start = format!(
        "PUT /{BUCKET}/{key} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {}\r\n",
        token.await.secret.0
    );
    let request = [start.as_bytes(), headers, b"content-length: 5\r\n\r\nvalue"].concat();
    let mut server = TcpStream::connect(source.endpoint(source.running()[0])).await.unwrap();
    server.write_all(&request).await.unwrap();
    let mut status = [0; 12];
    server.read_exact(&mut status).await.unwrap();
    str::from_utf8(&status[9..]).unwrap().parse().unwrap()
}

/// Writes objects whose keys or headers are easy to get wrong.
pub async fn write_odd_objects(source: &Cluster, prefix: &str) {
    for name in ["Icon\r", " spaces  ", "a+b%2F?versionId=1", "<&>\u{2028}"] {
        source.client().put(BUCKET, &format!("{prefix}{name}"), name).await.unwrap();
    }
    let utf_8 = "content-disposition: inline; filename=\"café.mp4\"\r\nx-amz-meta-place: café\r\n";
    let cases: [(&str, &[u8]); 3] = [
        ("utf-8", utf_8.as_bytes()),
        ("latin-1", b"x-amz-meta-place: caf\xe9\r\n"),
        ("repeated", b"x-amz-meta-tag: b\r\nx-amz-meta-tag: a\r\nx-amz-meta-gap: two  spaces\r\n"),
    ];
    for (name, headers) in cases {
        assert_eq!(put_raw(source, &format!("{prefix}{name}"), headers).await, 200);
    }
}
