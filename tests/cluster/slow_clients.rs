//! Clients that are slow, or have stopped, do not keep memory from the others, and lose no bytes.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use shardwright_client::{Download, Result, SingleClient, Span};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::bad_input::signed_put;
use crate::exhaustion::allow_many_sockets;
use crate::harness::{
    BUCKET, Cluster, KIB, MIB, Request, Shim, UNCACHED, Value, eventually, long_key,
};

async fn rest_of(mut download: Download) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while let Some(chunk) = download.chunk().await? {
        bytes.extend(chunk);
    }
    Ok(bytes)
}

async fn serves_a_fast_client(server: &SingleClient) -> Result<()> {
    for len in [64 * KIB, MIB, 4 * MIB, 20 * MIB] {
        let bytes = Value::fresh(len).bytes();
        server.put(BUCKET, "fast", bytes.clone()).await?;
        assert!(server.get(BUCKET, "fast").await?.unwrap().bytes == bytes);
    }
    Ok(())
}

#[tokio::test]
async fn stalled_downloads_keep_nobody_waiting_and_then_get_every_byte() {
    let tuning = [&UNCACHED[..], &[("read_memory_bytes", 32 * MIB)]].concat();
    let cluster = Cluster::tuned(3, &tuning).await;
    let (server, film) = (cluster.at(0), Value::fresh(24 * MIB).bytes());
    server.put(BUCKET, "film", film.clone()).await.unwrap();
    let mut stalled = Vec::new();
    for first in (0..40).map(|viewer| viewer * 100_003) {
        let span = Some(Span::From { first: first as u64, last: None });
        stalled.push((first, server.download(BUCKET, "film", span).await.unwrap().unwrap()));
    }
    // This client asks only once, so a single `SlowDown` fails the test.
    serves_a_fast_client(&server).await.unwrap();
    let resume = async |(first, download): (usize, Download)| {
        assert!(rest_of(download).await.unwrap() == film[first..]);
    };
    join_all(stalled.into_iter().map(resume)).await;
}

#[tokio::test]
async fn a_download_is_finished_through_any_set_after_its_object_has_died() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.tune(&cluster.all(), &[&UNCACHED[..], &[("pack_bytes", MIB)]].concat());
    cluster.open().await;
    cluster.recovered().await;
    let (client, film) = (cluster.client_of(&[0]), Value::fresh(24 * MIB).bytes());
    client.put(BUCKET, "whole", film.clone()).await.unwrap();
    let upload = client.begin_upload(BUCKET, "parts", None).await.unwrap();
    let first = client.put_part(&upload, 1, film.slice(..20 * MIB)).await.unwrap();
    let second = client.put_part(&upload, 2, film.slice(20 * MIB..)).await.unwrap();
    client.complete_upload(&upload, &[first, second], Default::default()).await.unwrap();
    client.put(BUCKET, "unread", film.clone()).await.unwrap();
    cluster.settled().await;

    let mut downloads = Vec::new();
    for (key, through) in [("whole", 1), ("parts", 4)] {
        downloads.push(cluster.at(through).download(BUCKET, key, None).await.unwrap().unwrap());
    }
    // Freeing this takes a second, in which the downloads get their leases.
    let disk_bytes = cluster.disk_bytes();
    let is_freed = async |films: u64| {
        let bytes = cluster.disk_bytes();
        ensure!(bytes + films * film.len() as u64 <= disk_bytes, "{bytes} bytes are left");
        Ok(())
    };
    client.delete(BUCKET, "unread").await.unwrap();
    eventually("the first to be freed", async || is_freed(1).await).await;
    client.put(BUCKET, "whole", "new").await.unwrap();
    client.delete(BUCKET, "parts").await.unwrap();
    // Without leases, the shares are dropped after a second.
    tokio::time::sleep(Duration::from_secs(4)).await;
    for download in downloads {
        assert!(rest_of(download).await.unwrap() == film);
    }
    eventually("all to be freed", async || is_freed(4).await).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_memory_of_a_stalled_download_does_not_grow_with_its_object() {
    const DOWNLOADS: usize = 2000;
    allow_many_sockets();
    let tuning = [("pack_bytes", 4 * KIB), ("read_memory_bytes", 4 * MIB)];
    let cluster = Cluster::tuned(1, &[&UNCACHED[..], &tuning].concat()).await;
    let (client, key, film) = (cluster.client(), long_key(1000), Value::fresh(8 * MIB).bytes());
    client.put(BUCKET, &key, film.clone()).await.unwrap();
    let resident_bytes = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.pid(0))).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() * KIB
    };
    let url = format!("http://{}/{BUCKET}/{key}", cluster.endpoint(0));
    let (head, mut stalled) =
        (Request::get(&url).signed(&cluster.credentials()).head(0), Vec::new());
    let mut stall = async |downloads: usize| {
        for _ in 0..downloads {
            // With small segments the kernel buffers little, so the download stalls at once.
            let socket = TcpSocket::new_v4().unwrap();
            SockRef::from(&socket).set_tcp_mss(536).unwrap();
            socket.set_recv_buffer_size(4096).unwrap();
            let mut stream = socket.connect(cluster.endpoint(0).parse().unwrap()).await.unwrap();
            stream.write_all(head.as_bytes()).await.unwrap();
            let mut status = [0; 12];
            stream.read_exact(&mut status).await.unwrap();
            assert_eq!(&status, b"HTTP/1.1 200");
            stalled.push(stream);
        }
        resident_bytes()
    };
    // The first ones fill the budgets. A list of 2,048 extents, each with the key, would take over 2 MiB.
    let (idle, before) = (resident_bytes(), stall(200).await);
    let first_bytes = before.saturating_sub(idle);
    assert!(first_bytes <= 5 * MIB + 200 * 32 * KIB, "the first ones take {first_bytes} bytes");
    let each_bytes = stall(DOWNLOADS).await.saturating_sub(before) / DOWNLOADS;
    println!("the first ones take {first_bytes} bytes, and each further one {each_bytes}");
    // A server takes 16,384 connections, and its buffers for values add up to 512 MiB by default.
    let total_mib = each_bytes * 16_384 / MIB + 512;
    assert!(total_mib <= 1024, "at its limit of connections a server takes {total_mib} MiB");
    let last = client.download(BUCKET, &key, None).await.unwrap().unwrap();
    // A server that hung up on them would save memory too.
    stalled.last_mut().unwrap().read_exact(&mut vec![0; MIB]).await.unwrap();
    drop(stalled);
    assert!(rest_of(last).await.unwrap() == film);
}

/// Sends a request's head, and returns once the server has asked for its body.
async fn admitted(address: &str, head: &[u8]) -> anyhow::Result<TcpStream> {
    let (mut socket, mut answer) = (TcpStream::connect(address).await?, [0; 25]);
    socket.write_all(&[&head[..head.len() - 2], b"expect: 100-continue\r\n\r\n"].concat()).await?;
    socket.read_exact(&mut answer).await?;
    ensure!(answer.starts_with(b"HTTP/1.1 100"), "{}", String::from_utf8_lossy(&answer));
    Ok(socket)
}

#[tokio::test]
async fn stalled_uploads_make_room_for_others_and_then_store_every_byte() {
    let mut cluster = Cluster::formatted(3).await;
    cluster.tune(&cluster.all(), &[("write_memory_bytes", 48 * MIB)]);
    // While a disk stalls, an upload may rightly be shed after the server has asked for its body.
    Shim::open_with_steady_syncs(&mut cluster).await;
    let (server, value) = (cluster.at(0), Value::fresh(3 * MIB));
    let (request, mut stalled) = (signed_put(&cluster, value).await, Vec::new());
    let (head, body) = request.split_at(request.len() - value.len);
    // If the server made room only by timing these uploads out, the first would not get a 200
    // below.
    for unsent_bytes in [1, MIB].repeat(15) {
        let mut socket =
            eventually("room", async || admitted(cluster.endpoint(0), head).await).await;
        let (sent, unsent) = body.split_at(body.len() - unsent_bytes);
        socket.write_all(sent).await.unwrap();
        stalled.push((socket, unsent));
    }
    eventually("room", async || Ok(serves_a_fast_client(&server).await?)).await;
    for (mut socket, unsent) in stalled {
        socket.write_all(unsent).await.unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 200");
        assert!(server.get(BUCKET, "key").await.unwrap().unwrap().bytes == value.bytes());
    }
}
