//! The access log, and the warnings about uploads that fail.

use std::fs::{self, OpenOptions};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use http_body_util::BodyExt;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use serde_json::{Value as Json, json};

use crate::harness::monitoring::total;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Request, Value, eventually, refusal, shardwright, succeeds,
};

/// One server, whose access log is the file `access.log` of its site.
async fn with_access_log() -> Cluster {
    let cluster = Cluster::formatted(1).await;
    let rest = fs::read_to_string(cluster.config(0)).unwrap();
    fs::write(cluster.config(0), format!("access_log = \"access.log\"\n{rest}")).unwrap();
    cluster
}

/// Waits for a line that has all these fields.
async fn logged(cluster: &Cluster, fields: Json) -> Json {
    let has_fields = |line: &Json| fields.as_object().unwrap().iter().all(|(k, v)| line[k] == *v);
    eventually(&format!("a line with {fields}"), async || {
        let log = fs::read_to_string(cluster.site.path("access.log"))?;
        let lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let mut lines = lines.map(|line| serde_json::from_str(line).expect(line));
        lines.find(has_fields).context(log.clone())
    })
    .await
}

async fn warned(cluster: &Cluster, parts: &[&str]) {
    eventually(&format!("a warning with {parts:?}"), async || {
        let log = cluster.log(0);
        let is_it = |line: &str| line.contains("WARN") && parts.iter().all(|it| line.contains(it));
        ensure!(log.lines().any(is_it), "{log}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_access_log_has_each_requests_caller_key_outcome_and_time_but_no_secret() {
    let mut cluster = with_access_log().await;
    cluster.open().await;
    let (client, key) = (cluster.client(), cluster.credentials());
    let url = |path: &str| format!("http://{}/{BUCKET}/{path}", cluster.endpoint(0));

    client.put(BUCKET, "é \"a\"\n", Value::fresh(3 * KIB).bytes()).await.unwrap();
    let fields = json!({"method": "PUT", "bucket": BUCKET, "key": "é \"a\"\n", "status": 200});
    let line = logged(&cluster, fields).await;
    assert_eq!([&line["caller"], &line["client"]], [&*key.access_key, "127.0.0.1"], "{line}");
    assert!(
        line["received_bytes"] == 3 * KIB && line["duration_ms"].as_f64() > Some(0.0),
        "{line}"
    );

    let create = &mut shardwright(&format!("token create --bucket {BUCKET} --prefix live/"));
    let created = succeeds(create.arg("--cluster").arg(cluster.site.dir())).await;
    let is_word = |c: char| c.is_ascii_alphanumeric() || c == '_';
    let token = created.split(|c| !is_word(c)).find(|word| word.starts_with("swt_")).unwrap();
    let [_, token_id, token_secret] = token.splitn(3, '_').collect::<Vec<_>>()[..] else {
        panic!()
    };
    let upload = |path| {
        Request::new("PUT", &url(path))
            .header(&format!("Authorization: Bearer {token}"))
            .chunked("12345")
    };
    assert_eq!(upload("live/1.ts").send().await.0, 200);
    assert_eq!(upload("other").send().await.0, 403);
    logged(&cluster, json!({"caller": token_id, "key": "other", "error": "AccessDenied"})).await;

    let presigned = Request::get(&url("live/1.ts")).presigned(&key, Duration::from_secs(600));
    let signature = &presigned.split_once("X-Amz-Signature=").unwrap().1[..64];
    assert_eq!(Request::get(&presigned).send().await.0, 200);
    logged(&cluster, json!({"caller": key.access_key, "operation": "get", "sent_bytes": 5})).await;

    // Mistaken clients put their secrets where they do not belong.
    let swapped = shardwright_client::Config::new(&key.secret_key, &key.access_key);
    for request in [
        Request::new("PUT", &presigned.replace('?', "%3F")),
        Request::new("PUT", &url(&format!("live/{token}"))),
        Request::new("PUT", &url(&format!("live/2.ts?token={token}"))),
        Request::new("PUT", &url("swapped")).signed(&swapped),
    ] {
        assert_eq!(request.send().await.0, 403);
    }
    logged(&cluster, json!({"caller": null, "key": "swapped", "status": 403})).await;
    let logs = fs::read_to_string(cluster.site.path("access.log")).unwrap() + &cluster.log(0);
    for secret in [signature, token_secret, &key.secret_key] {
        assert!(!logs.contains(secret), "{secret} is in {logs}");
    }

    fs::rename(cluster.site.path("access.log"), cluster.site.path("access.log.1")).unwrap();
    let host = format!("Host: {BUCKET}.localhost");
    Request::get(&format!("http://{}/rotated", cluster.endpoint(0))).header(&host).send().await;
    logged(&cluster, json!({"bucket": BUCKET, "key": "rotated"})).await;
}

#[tokio::test]
async fn a_download_is_logged_and_counted_with_the_bytes_that_were_really_sent() {
    let mut cluster = with_access_log().await;
    cluster.open().await;
    cluster.client().put(BUCKET, "film", vec![7; 48 * MIB]).await.unwrap();
    let request = |path: &str| {
        Request::get(&format!("http://{}/{path}", cluster.endpoint(0)))
            .signed(&cluster.credentials())
    };
    let mut stream = TcpStream::connect(cluster.endpoint(0)).unwrap();
    socket2::SockRef::from(&stream).set_recv_buffer_size(64 * KIB).unwrap();
    stream.write_all(request(&format!("{BUCKET}/film")).head(0).as_bytes()).unwrap();
    stream.read_exact(&mut [0; 2 * KIB]).unwrap();
    drop(stream);
    let line = logged(&cluster, json!({"operation": "get", "key": "film"})).await;
    let sent_bytes = line["sent_bytes"].as_u64().unwrap() as usize;
    // What the kernel has taken counts as sent.
    assert!((KIB..24 * MIB).contains(&sent_bytes), "{line}");
    assert_eq!(total(&cluster, &[0], "sent_bytes_total").await as usize, sent_bytes);

    let (_, lines) = request("shardwright/log?follow=true&limit=2").send().await;
    logged(&cluster, json!({"key": "log", "sent_bytes": lines.len()})).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn requests_do_not_wait_for_an_access_log_that_is_stuck() {
    let mut cluster = with_access_log().await;
    // A pipe that nobody reads takes 64 KiB, and then blocks its writer for ever.
    let path = cluster.site.path("access.log");
    mknodat(CWD, &path, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let _unread = OpenOptions::new().read(true).write(true).open(&path).unwrap();
    cluster.open().await;
    let server = cluster.at(0);
    eventually("lines to be dropped", async || {
        let read = async |_| {
            for _ in 0..100 {
                assert!(server.get(BUCKET, "absent").await.unwrap().is_none());
            }
        };
        join_all((0..32).map(read)).await;
        ensure!(total(&cluster, &[0], "access_log_dropped_total").await > 0);
        Ok(())
    })
    .await;
    server.put(BUCKET, "key", "value").await.unwrap();
}

#[tokio::test]
async fn failed_uploads_are_logged_by_default_and_strangers_neither_flood_nor_hide_them() {
    let cluster = Cluster::new(1).await;
    let url = |path: &str| format!("http://{}/{BUCKET}/{path}", cluster.endpoint(0));
    let began = std::time::Instant::now();
    for _ in 0..200 {
        assert_eq!(Request::new("PUT", &url("stranger")).send().await.0, 403);
    }
    assert_eq!(refusal(cluster.at(0).put("mistyped", "1.ts", "frames").await), 404);
    let caller = cluster.credentials().access_key;
    warned(&cluster, &["upload_failed", &caller, "mistyped", "1.ts", "NoSuchBucket"]).await;
    warned(&cluster, &["stranger", "403"]).await;
    let warnings = cluster.log(0).matches("upload_failed").count() as u64;
    assert!(warnings <= 2 + began.elapsed().as_secs(), "{}", cluster.log(0));

    let head = Request::new("PUT", &url("cut-short")).signed(&cluster.credentials()).head(KIB);
    eventually("an upload that is cut short to be logged", async || {
        TcpStream::connect(cluster.endpoint(0))?.write_all(head.as_bytes())?;
        ensure!(cluster.log(0).contains("cut-short"));
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_download_by_position_is_filed_under_its_objects_bucket() {
    let mut cluster = with_access_log().await;
    cluster.open().await;
    let url = |path: &str| format!("http://{}/{path}", cluster.endpoint(0));
    let key = &cluster.credentials();
    let write = async |method, path: &str, value| {
        let answer = Request::new(method, &url(path)).signed(key).chunked(value).begin().await;
        answer.headers()["x-shardwright-position"].to_str().unwrap().to_owned()
    };
    let put = write("PUT", &format!("{BUCKET}/film"), "1234567").await;
    let append = write("POST", "shardwright/log", "123").await;
    for (route, bucket, name, sent_bytes) in [
        (format!("log/{put}"), BUCKET, "film", 7),
        (format!("log/{append}"), "shardwright", &format!("log/{append}"), 3),
        (format!("backup/value/{put}?bucket={BUCKET}&key=film"), BUCKET, "film", 7),
    ] {
        let answer = Request::get(&url(&format!("shardwright/{route}"))).signed(key).begin().await;
        let id = answer.headers()["x-amz-request-id"].to_str().unwrap().to_owned();
        answer.collect().await.unwrap();
        let line = logged(&cluster, json!({ "id": id, "sent_bytes": sent_bytes })).await;
        assert_eq!([&line["bucket"], &line["key"]], [bucket, name]);
    }
}
