//! A write whose packets are held up does not undo its encoder's later one, at a server or at a front.

use std::time::Duration;

use anyhow::Context;
use rustix::net::sockopt::{set_tcp_cork, set_tcp_quickack};
use shardwright_client::{Client, LogQuery};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

use super::pipelines::next_status;
use super::run;
use crate::harness::front::{Front, send_to};
use crate::harness::{BUCKET, Cluster, Up, expect_failure, tls};

const FFMPEG: &str = "User-Agent: Lavf/59.27.100\r\nConnection: close\r\n";

fn write(agent: &str, token: &str, key: &str, value: Option<&str>) -> Vec<u8> {
    let (method, value) = value.map_or(("DELETE", ""), |value| ("PUT", value));
    let rest = format!("Authorization: Bearer {token}\r\nContent-Length: {}", value.len());
    format!("{method} /{BUCKET}/{key} HTTP/1.1\r\nHost: h\r\n{agent}{rest}\r\n\r\n{value}").into()
}

/// A put on the first of two connections arrives after a put, or a delete, on the second.
async fn assert_held_puts_are_refused<S: AsyncRead + AsyncWrite + Unpin>(
    (client, token): (Client, &str),
    directory: &str,
    open_two: impl AsyncFn() -> [S; 2],
) {
    for (name, last) in [("a.m3u8", Some("last")), ("1.ts", None)] {
        let key = format!("live/{directory}/{name}");
        let mut statuses = Vec::new();
        let [first, second] = open_two().await;
        for (mut stream, value) in [(second, last), (first, Some("first"))] {
            stream.write_all(&write(FFMPEG, token, &key, value)).await.unwrap();
            stream.flush().await.unwrap();
            statuses.push(next_status(&mut stream).await);
        }
        let stored = client.get(BUCKET, &key).await.unwrap().map(|it| it.bytes);
        assert_eq!(stored.as_deref(), last.map(str::as_bytes), "{key}");
        assert_eq!(statuses, [if last.is_some() { 200 } else { 204 }, 409], "{key}");
    }
}

async fn at_a_server_and_a_front(open_two: impl AsyncFn(&str) -> [TcpStream; 2]) {
    let cluster = Cluster::new(1).await;
    let front = Front::start(&cluster.site, "").await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    for (name, address) in [("server", cluster.endpoint(0)), ("front", &front.address)] {
        let open_two = async || open_two(address).await;
        assert_held_puts_are_refused((cluster.client(), &token), name, open_two).await;
    }
}

#[tokio::test]
async fn a_write_whose_head_is_held_up_undoes_no_later_one() {
    at_a_server_and_a_front(async |to| [send_to(to, b"").await, send_to(to, b"").await]).await;
}

/// Without quick acknowledgements, the handshake's last packet leaves 200 ms late, so the second connection is
/// accepted first. They come from another address than the listener's, as over a network.
#[tokio::test]
async fn a_write_whose_handshake_is_held_up_undoes_no_later_one() {
    let open = async |address: &str, is_prompt| {
        let socket = TcpSocket::new_v4().unwrap();
        set_tcp_quickack(&socket, is_prompt).unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        socket.connect(address.parse().unwrap()).await.unwrap()
    };
    at_a_server_and_a_front(async |address| {
        let first = open(address, false).await;
        sleep(Duration::from_millis(120)).await;
        [first, open(address, true).await]
    })
    .await;
}

#[tokio::test]
async fn a_write_that_is_held_up_under_tls_undoes_no_later_one() {
    let up = Up::new(1, "--https").await;
    let files = up.site.path("tls/node-0-https").display().to_string();
    let front = Front::start(&up.site, &format!("--cert {files}.pem --key {files}.key")).await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    for (name, address) in [("server", &up.file.nodes[0].endpoint), ("front", &front.address)] {
        let open = async || {
            let config = tls::trusting(up.file.ca.as_ref().unwrap());
            tls::handshake(send_to(address, b"").await, config, "127.0.0.1").await.unwrap()
        };
        let open_two = async || [open().await, open().await];
        assert_held_puts_are_refused((up.client(), &token), name, open_two).await;
    }
}

/// A client that waits for each answer may use its connections in any order.
#[tokio::test]
async fn another_client_may_write_to_a_connection_long_after_it_has_opened_that() {
    let cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let [older, newer] =
        [send_to(cluster.endpoint(0), b"").await, send_to(cluster.endpoint(0), b"").await];
    for (mut stream, value) in [(newer, "first"), (older, "last")] {
        stream
            .write_all(&write("Connection: close\r\n", &token, "live/a", Some(value)))
            .await
            .unwrap();
        assert_eq!(next_status(&mut stream).await, 200);
    }
    assert_eq!(cluster.client().get(BUCKET, "live/a").await.unwrap().unwrap().bytes, "last");
}

/// A cork keeps the first put in its sender's kernel, as a loss would. A server sees just what it does above.
#[tokio::test]
async fn another_clients_unanswered_write_that_is_held_up_undoes_no_later_one() {
    let cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let mut first = send_to(cluster.endpoint(0), b"").await;
    set_tcp_cork(&first, true).unwrap();
    first.write_all(&write("", &token, "live/a", Some("first"))).await.unwrap();
    let mut last = send_to(cluster.endpoint(0), &write("", &token, "live/a", Some("last"))).await;
    assert_eq!(next_status(&mut last).await, 200);
    next_status(&mut first).await;

    let stored = cluster.client().get(BUCKET, "live/a").await.unwrap().unwrap();
    let verdict = (stored.bytes == "last").then_some(()).context("the first put has stayed");
    expect_failure("lost-packets-hide-a-writes-place", "the first put has stayed", verdict);
}

#[tokio::test]
async fn a_playlist_follows_a_segment_of_which_nothing_has_arrived() {
    let cluster = Cluster::new(1).await;
    let token = run(&cluster, &format!("token create --bucket {BUCKET} --prefix live/")).await;
    let mut segment = send_to(cluster.endpoint(0), b"").await;
    set_tcp_cork(&segment, true).unwrap();
    segment.write_all(&write(FFMPEG, &token, "live/1.ts", Some("frames"))).await.unwrap();
    let playlist = write(FFMPEG, &token, "live/a.m3u8", Some("#EXTM3U\n#EXTINF:2,\n1.ts\n"));
    let mut playlist = send_to(cluster.endpoint(0), &playlist).await;
    assert_eq!([next_status(&mut playlist).await, next_status(&mut segment).await], [200; 2]);

    let lines = cluster.client().read_log(LogQuery::from(1)).await.unwrap();
    let is_first = lines.iter().find_map(|line| line.key.as_deref()) == Some("live/1.ts");
    let verdict = is_first.then_some(()).context("the playlist came first");
    expect_failure("playlist-passes-a-lost-segment", "the playlist came first", verdict);
}
