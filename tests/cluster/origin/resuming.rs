//! Downloads that a front cannot continue by asking for a range.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};

use super::{open, playlist, send, to};
use crate::harness::front::Front;
use crate::harness::{BUCKET, Cluster, shardwright};

/// Passes a connection on. While it `is_armed`, it breaks the first value's answer within its body.
async fn relay(
    client: TcpStream,
    server: String,
    is_armed: Arc<AtomicBool>,
) -> std::io::Result<()> {
    let (mut requests, mut to_client) = client.into_split();
    let (mut answers, mut to_server) = TcpStream::connect(server).await?.into_split();
    tokio::spawn(async move { copy(&mut requests, &mut to_server).await });
    let (mut seen, mut left) = (Vec::new(), usize::MAX);
    while left > 0 {
        seen.push(answers.read_u8().await?);
        to_client.write_all(&seen[seen.len() - 1..]).await?;
        let is_due = seen.ends_with(b"\r\netag:") && is_armed.swap(false, Ordering::SeqCst);
        left = if is_due { 1000 } else { left - 1 };
    }
    Ok(())
}

#[tokio::test]
async fn a_front_continues_a_gzipped_playlist_and_a_numbered_part() {
    let cluster = &Cluster::new(1).await;
    open(cluster).await;
    cluster.client().put(BUCKET, "live/a.m3u8", playlist(0..1000, "")).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut command = shardwright(&format!("front --endpoints {}", listener.local_addr().unwrap()));
    let is_armed = Arc::new(AtomicBool::new(false));
    let (server, shared) = (cluster.endpoint(0).to_owned(), is_armed.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay(client, server.clone(), shared.clone()));
        }
    });
    let front = Front::run(&cluster.site, &mut command).await;
    for (name, encoding) in [("a.m3u8?partNumber=1", "identity"), ("a.m3u8", "gzip")] {
        let read =
            |at| send(to(at, "GET", name).header(&format!("Accept-Encoding: {encoding}")), "");
        let direct = read(cluster.endpoint(0)).await;
        assert_eq!(direct.header("content-encoding") == "gzip", encoding == "gzip");
        is_armed.store(true, Ordering::SeqCst);
        let passed = read(&front.address).await;
        assert!(direct.body.len() > 1000 && !is_armed.load(Ordering::SeqCst), "nothing broke");
        assert!(passed.body == direct.body, "{name} has {} bytes", passed.body.len());
    }
}
