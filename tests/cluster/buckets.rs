//! A bucket's configuration (CORS, anonymous reads and expiry), and writes by video encoders.

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::{LogLine, LogOp, LogQuery};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::front::send_to;
use crate::harness::{BUCKET, Cluster, eventually, fails, shardwright, succeeds};

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await
}

async fn send(cluster: &Cluster, id: usize, request: &str) -> TcpStream {
    send_to(cluster.endpoint(id), request.as_bytes()).await
}

/// The whole answer to a GET without credentials.
async fn fetch(cluster: &Cluster, id: usize, key: &str) -> String {
    let request = format!("GET /{BUCKET}/{key} HTTP/1.1\r\nhost: h\r\nconnection: close\r\n\r\n");
    let mut answer = String::new();
    send(cluster, id, &request).await.read_to_string(&mut answer).await.unwrap();
    answer
}

async fn fetched(cluster: &Cluster, id: usize, key: &str, status: u16) -> String {
    eventually("an anonymous read", async || {
        let answer = fetch(cluster, id, key).await;
        ensure!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer}");
        Ok(answer)
    })
    .await
}

#[tokio::test]
async fn each_object_expires_once_though_the_leader_dies_and_its_space_comes_back() {
    const OBJECTS: usize = 3000;
    let mut cluster = Cluster::new(3).await;
    let client = &cluster.client();
    client.put(BUCKET, "kept", "frames").await.unwrap();
    let put = async |n| client.put(BUCKET, &format!("live/{n}"), "frames").await.unwrap();
    stream::iter(0..OBJECTS).map(put).buffer_unordered(64).count().await;
    let from = client.put(BUCKET, "kept", "frames").await.unwrap().position.unwrap() + 1;
    let leader = cluster.leader().await;
    fails(&mut shardwright("bucket expire test live/=0s")).await;
    run(&cluster, "bucket expire test live/=1s").await;
    client.tail(from, false).next().await.unwrap();
    cluster.kill(&[leader]);

    eventually("expiry", async || {
        let left = client.list_all(BUCKET, "").await?;
        ensure!(left.len() == 1 && left[0].key == "kept", "{} are left", left.len());
        Ok(())
    })
    .await;
    let lines = client.read_log(LogQuery { limit: Some(2 * OBJECTS), ..LogQuery::from(from) });
    let lines = lines.await.unwrap();
    assert!(lines.len() == OBJECTS && lines.iter().all(|line| line.op == LogOp::Delete));
    assert_eq!(cluster.settled().await.live_bytes, "frames".len() as u64);
}

#[tokio::test]
async fn a_server_that_slept_while_a_bucket_was_closed_gives_nothing_away() {
    let mut cluster = Cluster::new(3).await;
    let sleeper = (cluster.leader().await + 1) % 3;
    cluster.client().put(BUCKET, "a", "frames").await.unwrap();
    run(&cluster, "bucket open test").await;
    fetched(&cluster, sleeper, "a", 200).await;
    cluster.pause(&[sleeper]);
    cluster.client().close_bucket(BUCKET).await.unwrap();
    // The documents promise that the change takes effect within five seconds.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    let request = format!("GET /{BUCKET}/a HTTP/1.1\r\nhost: h\r\n\r\n");
    let mut waiting = send(&cluster, sleeper, &request).await;
    cluster.resume(&[sleeper]);
    let mut status = [0; 12];
    waiting.read_exact(&mut status).await.unwrap();
    assert_ne!(&status, b"HTTP/1.1 200");
    fetched(&cluster, sleeper, "a", 403).await;
}

/// The start of a chunked PUT under `live/`, as ffmpeg sends it, and then the `rest`.
fn put_with_token(token: &str, name: &str, rest: &str) -> String {
    let head = format!("PUT /{BUCKET}/live/{name} HTTP/1.1\r\nhost: h\r\n");
    format!("{head}authorization: Bearer {}\r\ntransfer-encoding: chunked\r\n{rest}", token.trim())
}

#[tokio::test]
async fn an_encoders_playlist_follows_its_segment() {
    let cluster = Cluster::new(3).await;
    run(&cluster, "bucket open test --prefix live/").await;
    let token = run(&cluster, "token create --bucket test --prefix live/").await;
    let put = |name: &str, rest: &str| put_with_token(&token, name, rest);
    let mut segment = send(&cluster, 0, &put("0.ts", "expect: 100-continue\r\n\r\n")).await;
    // `100 Continue` shows that the server has begun the older request.
    segment.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    for playlist in ["index.m3u8", "index.mpd", "other/index.m3u8"] {
        drop(send(&cluster, 0, &put(playlist, "\r\n4\r\n0.ts\r\n0\r\n\r\n")).await);
    }
    fetched(&cluster, 1, "live/other/index.m3u8", 200).await;
    // To a DASH manifest, an open request may be the next segment, which takes seconds to end.
    fetched(&cluster, 1, "live/index.mpd", 200).await;
    fetched(&cluster, 1, "live/index.m3u8", 404).await;

    segment.write_all(b"6\r\nframes\r\n0\r\n\r\n").await.unwrap();
    drop(segment);
    fetched(&cluster, 1, "live/index.m3u8", 200).await;
    assert!(fetch(&cluster, 1, "live/0.ts").await.ends_with("frames"));
}

#[tokio::test]
async fn an_encoder_need_not_wait_for_answers_and_its_writes_to_one_key_keep_their_order() {
    let cluster = Cluster::new(3).await;
    run(&cluster, "bucket open test --prefix live/").await;
    let token = run(&cluster, "token create --bucket test --prefix live/").await;
    let put = |name: &str, rest: &str| put_with_token(&token, name, rest);
    drop(send(&cluster, 0, &put("cut.ts", "\r\n3\r\ncut\r\n")).await);
    for (name, media_type) in [("index.m3u8", "mpegurl\r\n"), ("index.mpd", "dash+xml\r\n")] {
        let key = format!("live/{name}");
        let mut older = send(&cluster, 0, &put(name, "expect: 100-continue\r\n\r\n")).await;
        // Only a request that has begun is told to continue.
        older.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
        drop(send(&cluster, 0, &put(name, "\r\n5\r\nnewer\r\n0\r\n\r\n")).await);
        let segment = put(&format!("{name}.ts"), "\r\n6\r\nframes\r\n0\r\n\r\n");
        drop(send(&cluster, 0, &segment).await);
        let segment = fetched(&cluster, 1, &format!("{key}.ts"), 200).await;
        assert!(segment.contains("video/mp2t") && segment.ends_with("frames"), "{segment}");
        fetched(&cluster, 1, &key, 404).await;

        older.write_all(b"5\r\nolder\r\n0\r\n\r\n").await.unwrap();
        older.read_exact(&mut [0; "HTTP/1.1 200".len()]).await.unwrap();
        let playlist = eventually("the newer playlist", async || {
            let playlist = fetch(&cluster, 1, &key).await;
            ensure!(playlist.ends_with("newer"), "{playlist}");
            Ok(playlist)
        });
        let playlist = playlist.await;
        assert!(playlist.contains(media_type) && playlist.contains("max-age=1\r\n"), "{playlist}");
    }
    fetched(&cluster, 1, "live/cut.ts", 404).await;
}

#[tokio::test]
async fn an_encoders_write_is_made_though_it_hung_up_before_the_server_looked() {
    let mut cluster = Cluster::new(3).await;
    run(&cluster, "bucket open test --prefix live/").await;
    let token = run(&cluster, "token create --bucket test --prefix live/").await;
    let rest = "HTTP/1.1\r\nhost: h\r\ntransfer-encoding: chunked\r\nauthorization: Bearer";
    // A write whose client hung up used to be lost about one time in three, so 50 will show it.
    let keys: Vec<_> = (0..50).map(|number| format!("live/{number}.ts")).collect();
    cluster.pause(&[0]);
    for key in &keys {
        let request = format!("PUT /{BUCKET}/{key} {rest} {}\r\n\r\n0\r\n\r\n", token.trim());
        drop(send(&cluster, 0, &request).await);
    }
    cluster.resume(&[0]);
    for key in &keys {
        fetched(&cluster, 1, key, 200).await;
    }
}

/// A whole write, as ffmpeg sends it.
fn whole_put(token: &str, name: &str, value: &str) -> String {
    put_with_token(token, name, &format!("\r\n{:x}\r\n{value}\r\n0\r\n\r\n", value.len()))
}

/// The keys under `live/` in the log, without that prefix, and their sizes, once there are so many.
async fn logged_puts(cluster: &Cluster, count: usize) -> Vec<(String, u64)> {
    eventually("all the writes", async || {
        let lines = cluster.client().read_log(LogQuery::from(1)).await?;
        let put = |line: LogLine| Some((line.key?.strip_prefix("live/")?.to_owned(), line.size?));
        let puts: Vec<_> = lines.into_iter().filter_map(put).collect();
        ensure!(puts.len() == count, "{} are stored", puts.len());
        Ok(puts)
    })
    .await
}

#[tokio::test]
async fn an_encoders_writes_keep_their_order_through_a_pause_on_new_and_on_idle_connections() {
    const VERSIONS: usize = 20;
    let mut cluster = Cluster::new(3).await;
    let token = run(&cluster, "token create --bucket test --prefix live/").await;
    for (round, are_idle) in [false, true].into_iter().enumerate() {
        // Those that were opened last are used first.
        let mut idle = Vec::new();
        for _ in 0..2 * VERSIONS * usize::from(are_idle) {
            let mut stream = send(&cluster, 0, "HEAD / HTTP/1.1\r\nhost: h\r\n\r\n").await;
            assert!(stream.read(&mut [0; 4096]).await.unwrap() > 0);
            idle.push(stream);
        }
        cluster.pause(&[0]);
        let mut sent = Vec::new();
        for version in 1..=VERSIONS {
            for name in [format!("{version}.ts"), "index.m3u8".into()] {
                let request = whole_put(&token, &name, &"x".repeat(version));
                match idle.pop() {
                    Some(mut stream) => stream.write_all(request.as_bytes()).await.unwrap(),
                    None => drop(send(&cluster, 0, &request).await),
                }
                sent.push(name);
            }
        }
        cluster.resume(&[0]);
        let puts = logged_puts(&cluster, (round + 1) * sent.len()).await;
        assert_playlists_are_in_order(&puts[round * sent.len()..]);
    }
}

#[tokio::test]
async fn an_encoders_pipelined_writes_are_all_made_in_order_though_it_has_hung_up() {
    const VERSIONS: usize = 10;
    let mut cluster = Cluster::new(3).await;
    let token = run(&cluster, "token create --bucket test --prefix live/").await;
    let put = |name: &str, version: usize| whole_put(&token, name, &"x".repeat(version));
    let playlists: String = (1..=VERSIONS).map(|version| put("index.m3u8", version)).collect();
    let segments: String = (1..=VERSIONS).map(|n| put(&format!("{n}.ts"), n)).collect();
    cluster.pause(&[0]);
    for requests in [segments, playlists] {
        drop(send(&cluster, 0, &requests).await);
    }
    cluster.resume(&[0]);
    assert_playlists_are_in_order(&logged_puts(&cluster, 2 * VERSIONS).await);
}

/// A playlist of N bytes is the Nth version, and names the segments up to `N.ts`.
#[track_caller]
fn assert_playlists_are_in_order(puts: &[(String, u64)]) {
    let playlists = puts.iter().enumerate().filter(|(_, (name, _))| name == "index.m3u8");
    for ((at, &(_, size)), version) in playlists.zip(1..) {
        assert_eq!(size, version, "an older playlist has replaced a newer one: {puts:?}");
        let is_stored = |number| puts[..at].iter().any(|(name, _)| *name == format!("{number}.ts"));
        assert!((1..=version).all(is_stored), "a playlist names a missing segment: {puts:?}");
    }
}
