//! Clients that wait for their answers, and how the front finds servers for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::ensure;
use shardwright_client::{Config, SingleClient};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::Origin;
use crate::harness::front::Front;
use crate::harness::{
    BUCKET, Cluster, MIB, Request, Site, Up, Value, eventually, fails, refusal, shardwright, tls,
};
use crate::mirror::proxy;

#[tokio::test]
async fn signed_and_presigned_requests_pass_over_https() {
    let up = Up::new(1, "--https").await;
    let files = up.site.path("tls/node-0-https").display().to_string();
    let front = Front::start(&up.site, &format!("--cert {files}.pem --key {files}.key")).await;
    let (key, ca) = (up.founding_key(), up.file.ca.as_deref());
    assert_eq!(tls::tickets_sent_by(&front.address, ca.unwrap()).await, 0);

    let client = SingleClient::single(&front.address, &key).unwrap();
    for (name, bytes) in [("empty", 0), ("a//b/./c d+é%2F?", 1000), ("large", 3 * MIB)] {
        let value = Value::fresh(bytes).bytes();
        client.put(BUCKET, name, value.clone()).await.unwrap();
        assert!(client.get(BUCKET, name).await.unwrap().unwrap().bytes == value, "{name}");
    }
    client.delete(BUCKET, "large").await.unwrap();
    assert!(client.head(BUCKET, "large").await.unwrap().is_none());
    assert_eq!(client.list_all(BUCKET, "").await.unwrap().len(), 2);
    client.append("line").await.unwrap();

    let url = |path: &str| format!("https://{}/{path}", front.address);
    let put = Request::new("PUT", &url(&format!("{BUCKET}/presigned")));
    let put = Request::new("PUT", &put.presigned(&key, Duration::from_secs(600)));
    assert_eq!(put.chunked("frames").trusting(ca).send().await.0, 200);
    assert_eq!(client.get(BUCKET, "presigned").await.unwrap().unwrap().bytes, "frames");

    // The front lends nobody its key, nor its place on the servers' machine.
    let wrong = SingleClient::single(&front.address, &Config { secret_key: "x".into(), ..key });
    assert_eq!(refusal(wrong.unwrap().put(BUCKET, "denied", "x").await), 403);
    for (method, path, status) in [("PUT", "test/denied", 403), ("GET", "shardwright/metrics", 401)]
    {
        assert_eq!(Request::new(method, &url(path)).trusting(ca).send().await.0, status);
    }
    assert!(fails(&mut up.command("front --spool 1K")).await.contains("at least"));
}

#[tokio::test]
async fn a_download_goes_on_from_another_server_and_never_mixes_two_versions() {
    let mut origin = Origin::new("").await;
    let value = Value::fresh(40 * MIB).bytes();
    origin.cluster.client().put(BUCKET, "film", value.clone()).await.unwrap();
    for is_replaced in [false, true] {
        let get = Request::get(&origin.front.url(&format!("/{BUCKET}/film")));
        let head = get.signed(&origin.cluster.credentials()).head(0);
        let before = count_gets(&origin.cluster).await;
        let mut reader = origin.send(head.as_bytes()).await;
        let mut answer = vec![0; 4096];
        reader.read_exact(&mut answer).await.unwrap();
        let after = count_gets(&origin.cluster).await;
        let sources = Vec::from_iter((0..3).filter(|&id| after[id] != before[id]));
        if is_replaced {
            origin.cluster.client().put(BUCKET, "film", vec![0; 40 * MIB]).await.unwrap();
        }
        origin.cluster.kill(&sources);
        origin.cluster.start(&sources);
        origin.cluster.serving().await;

        _ = reader.read_to_end(&mut answer).await;
        let body = &answer[answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4..];
        assert!(!sources.is_empty() && value.starts_with(body));
        assert_eq!(body.len() < value.len(), is_replaced);
    }
}

#[tokio::test]
async fn a_download_whose_range_is_signed_goes_on_from_another_server() {
    let mut origin = Origin::new("").await;
    let value = Value::fresh(40 * MIB).bytes();
    origin.cluster.client().put(BUCKET, "film", value.clone()).await.unwrap();
    let get = Request::get(&origin.front.url(&format!("/{BUCKET}/film"))).header("range: bytes=7-");
    let head = get.signed(&origin.cluster.credentials()).head(0);
    assert!(head.contains(";range;"), "{head}");
    let before = count_gets(&origin.cluster).await;
    let mut reader = origin.send(head.as_bytes()).await;
    let mut answer = vec![0; 4096];
    reader.read_exact(&mut answer).await.unwrap();
    let after = count_gets(&origin.cluster).await;
    let sources = Vec::from_iter((0..3).filter(|&id| after[id] != before[id]));
    origin.cluster.kill(&sources);
    origin.cluster.start(&sources);
    origin.cluster.serving().await;

    reader.read_to_end(&mut answer).await.unwrap();
    let body = &answer[answer.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4..];
    assert!(!sources.is_empty() && *body == value[7..]);
}

#[tokio::test]
async fn a_download_goes_on_though_the_first_servers_to_be_asked_cannot_serve() {
    let (site, reads) = (Site::new(1).await, AtomicUsize::new(0));
    let server = proxy::serve(move |request| {
        let number =
            request.head.starts_with("GET /b/").then(|| reads.fetch_add(1, Ordering::Relaxed));
        let position = "x-shardwright-position: 7\r\nconnection: close\r\ncontent-length";
        std::future::ready(match number {
            Some(0) => format!("HTTP/1.1 200 -\r\n{position}: 6\r\n\r\none").into(),
            Some(1..8) => proxy::refusal(503),
            _ => format!("HTTP/1.1 200 -\r\n{position}: 6\r\n\r\nonetwo").into(),
        })
    });
    let mut command = shardwright(&format!("front --endpoints {}", server.await));
    let front = Front::run(&site, &mut command).await;
    assert_eq!(Request::get(&front.url("/b/k")).send().await, (200, "onetwo".into()));
}

#[tokio::test]
async fn a_clients_own_write_id_reaches_the_servers() {
    let origin = Origin::new("").await;
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let put = async || {
        let put = Request::new("PUT", &origin.front.url(&format!("/{BUCKET}/live/key")))
            .header(&format!("Authorization: Bearer {}", origin.token))
            .header(&format!("Shardwright-Write-Id: {now_ms} client 1"));
        assert_eq!(put.chunked("first").send().await.0, 200);
    };
    put().await;
    origin.cluster.client().put(BUCKET, "live/key", "later").await.unwrap();
    put().await;
    assert_eq!(origin.stored("key").await.unwrap(), "later");
}

#[tokio::test]
async fn a_key_in_a_virtual_host_is_not_taken_for_one_of_the_fronts_own_paths() {
    let origin = Origin::new("").await;
    for key in ["shardwright/front", "shardwright/front/metrics"] {
        origin.cluster.client().put(BUCKET, key, "value").await.unwrap();
        let get = Request::get(&origin.front.url(&format!("/{key}")));
        let get = get.header(&format!("Host: {BUCKET}.localhost"));
        assert_eq!(get.signed(&origin.cluster.credentials()).send().await, (200, "value".into()));
    }
}

/// Each of the servers that have died with the read's own costs it an attempt.
#[tokio::test]
async fn a_read_that_has_waited_for_long_is_repeated_like_a_new_one() {
    let site = Site::new(1).await;
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = shardwright(&format!("front --endpoints {}", server.local_addr().unwrap()));
    let front = Front::run(&site, &mut command).await;
    let reads = Arc::new(AtomicUsize::new(0));
    let answer = async |mut stream: TcpStream, reads: Arc<AtomicUsize>| {
        let mut head = [0; 4096];
        _ = stream.read(&mut head).await?;
        match head.starts_with(b"GET /b/").then(|| reads.fetch_add(1, Ordering::Relaxed)) {
            Some(0) => sleep(Duration::from_secs(6)).await,
            Some(1..4) => {}
            _ => stream.write_all(b"HTTP/1.0 200 -\r\n\r\n").await?,
        }
        std::io::Result::Ok(())
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = server.accept().await {
            tokio::spawn(answer(stream, reads.clone()));
        }
    });
    assert_eq!(Request::get(&front.url("/b/k")).header("Prefer: wait=60").send().await.0, 200);
}

/// Each server's metrics of the GETs that it has answered.
pub async fn count_gets(cluster: &Cluster) -> Vec<String> {
    let mut counts = Vec::new();
    for id in cluster.all() {
        let url = format!("http://{}/shardwright/metrics", cluster.endpoint(id));
        let (_, metrics) = Request::get(&url).signed(&cluster.credentials()).send().await;
        let is_count = |line: &&str| line.contains("\"get\"") && line.contains("status=\"20");
        counts.push(metrics.lines().filter(is_count).collect());
    }
    counts
}

#[tokio::test]
async fn a_front_that_was_given_one_server_learns_of_the_others() {
    let mut cluster = Cluster::new(3).await;
    let key = cluster.credentials();
    let mut command = shardwright(&format!("front --endpoints {}", cluster.endpoint(0)));
    command.env("AWS_ACCESS_KEY_ID", &key.access_key).env("AWS_SECRET_ACCESS_KEY", &key.secret_key);
    let front = Front::run(&cluster.site, &mut command).await;
    eventually("the other servers", async || {
        ensure!(front.log().contains("spares=2"));
        Ok(())
    })
    .await;
    cluster.kill(&[0]);
    let put = Request::new("PUT", &front.url(&format!("/{BUCKET}/key"))).signed(&key);
    assert_eq!(put.chunked("frames").send().await.0, 200);
    assert_eq!(cluster.client().get(BUCKET, "key").await.unwrap().unwrap().bytes, "frames");
}
