//! Clients like GStreamer's `souphttpclientsink`, which sends a stream in many puts.

use anyhow::Context;
use tokio::io::AsyncReadExt;

use super::Origin;
use crate::harness::front::send_to;
use crate::harness::{BUCKET, Clocks, Cluster, expect_failure, shardwright, succeeds};

/// A piece of the stream `abc` or `ABC`, with or without its one byte.
fn request(name: &str, credential: &str, piece: char, has_body: bool) -> String {
    let at = piece.to_ascii_lowercase() as u8 - b'a';
    let range =
        if at > 0 { format!("Content-Range: bytes {at}-{at}/*\r\n") } else { String::new() };
    let body = if has_body { piece.to_string() } else { String::new() };
    format!(
        "PUT /{BUCKET}/live/{name} HTTP/1.1\r\nHost: h\r\nUser-Agent: GStreamer\r\n\
         Connection: Keep-Alive\r\n{credential}{range}Content-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

fn bearer(token: &str) -> String {
    format!("Authorization: Bearer {}\r\n", token.trim())
}

/// The status of the last answer.
async fn send(address: &str, requests: &str) -> u16 {
    let (mut stream, mut answers) = (send_to(address, requests.as_bytes()).await, String::new());
    let count = requests.matches("PUT /").count();
    while answers.matches("HTTP/1.1 ").count() - answers.matches("HTTP/1.1 102").count() < count
        || !answers.ends_with("\r\n\r\n")
    {
        answers.push(stream.read_u8().await.unwrap().into());
    }
    answers.rsplit("HTTP/1.1 ").next().unwrap()[..3].parse().unwrap()
}

#[tokio::test]
async fn two_sinks_with_one_token_do_not_mix_their_streams_after_a_delete() {
    let origin = Origin::new("").await;
    for (name, address) in
        [("direct", origin.cluster.endpoint(0)), ("front", &origin.front.address)]
    {
        let put =
            async |piece| send(address, &request(name, &bearer(&origin.token), piece, true)).await;
        assert_eq!(put('a').await, 200);
        origin.cluster.client().delete(BUCKET, &format!("live/{name}")).await.unwrap();
        assert_eq!([put('A').await, put('b').await], [200, 412], "{name}");
        assert_eq!(origin.stored(name).await.unwrap(), "A");
    }
}

#[tokio::test]
async fn two_sinks_with_one_token_do_not_mix_their_streams_after_a_silence() {
    let mut cluster = Cluster::formatted(1).await;
    let clocks = Clocks::open(&mut cluster).await;
    let mut create = shardwright(&format!("token create --bucket {BUCKET} --prefix live/"));
    let token = bearer(&succeeds(create.arg("--cluster").arg(cluster.site.dir())).await);
    // With this header the server leaves it to a front to remember the streams, so only the mark counts.
    let headers = token + "Shardwright-Ordered: true\r\n";
    let put = async |piece| send(cluster.endpoint(0), &request("key", &headers, piece, true)).await;
    assert_eq!(put('a').await, 200);
    clocks.set(0, 120);
    assert_eq!([put('A').await, put('b').await], [200, 412]);
    assert_eq!(cluster.client().get(BUCKET, "live/key").await.unwrap().unwrap().bytes, "A");
}

/// These are the very requests of two sinks that run together, the first of which sends `aB`.
#[tokio::test]
async fn a_sink_that_is_run_again_with_its_token_stores_a_longer_stream() {
    let origin = Origin::new("").await;
    let token = bearer(&origin.token);
    let put = async |piece| send(&origin.front.address, &request("key", &token, piece, true)).await;
    assert_eq!([put('a').await, put('A').await], [200, 200]);
    let status = put('B').await;
    let verdict = (origin.stored("key").await.unwrap() == "AB").then_some(());
    expect_failure(
        "rerun-sink-is-refused",
        "it got 412",
        verdict.context(format!("it got {status}")),
    );
}

#[tokio::test]
async fn a_later_piece_that_is_challenged_is_stored_after_the_earlier_ones() {
    let origin = Origin::new("").await;
    for (name, address) in
        [("direct", origin.cluster.endpoint(0)), ("front", &origin.front.address)]
    {
        for piece in ['a', 'b'] {
            let repeat = request(name, &bearer(&origin.token), piece, false);
            assert_eq!(send(address, &(request(name, "", piece, true) + &repeat)).await, 200);
        }
        assert_eq!(origin.stored(name).await.unwrap(), "ab");
    }
}
