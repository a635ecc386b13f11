//! Encoders that hang up, with TLS on both sides of a front.

use std::fs;

use anyhow::ensure;
use shardwright_client::Client;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::{Balancer, Program, Way, in_each_way};
use crate::harness::{BUCKET, Up, eventually, tls};

const WRITES: usize = 40;

in_each_way!(
    short_writes_over_https_are_stored_though_their_encoder_has_hung_up,
    forwarded_writes_over_https_are_stored_though_their_sender_has_hung_up,
);

pub async fn with_certificate(program: Program, up: &Up) -> Balancer {
    let read = |suffix| fs::read(up.site.path(&format!("tls/node-0-https.{suffix}"))).unwrap();
    let cert = up.site.path("balancer.pem");
    fs::write(&cert, [read("pem"), read("key")].concat()).unwrap();
    Balancer::start(program, &up.site, 3, &format!("--cert {}", cert.display())).await
}

async fn short_writes_over_https_are_stored_though_their_encoder_has_hung_up(way: Way) {
    short_writes_are_stored(way, "").await;
}

async fn forwarded_writes_over_https_are_stored_though_their_sender_has_hung_up(way: Way) {
    short_writes_are_stored(way, "X-Forwarded-For: 192.0.2.1\r\nVia: 1.1 proxy\r\n").await;
}

async fn short_writes_are_stored(way: Way, headers: &str) {
    let up = Up::new(1, "--https --trusted-proxies 127.0.0.0/8").await;
    let token = up.create_token(&format!("--bucket {BUCKET} --prefix live/")).await;
    let front = with_certificate(Program::Front, &up).await;
    for number in 0..WRITES {
        let put = format!(
            "PUT /{BUCKET}/live/{number}.m3u8 HTTP/1.1\r\nHost: h\r\n{}{headers}\
             Authorization: Bearer {token}\r\nContent-Length: 1\r\n\r\nx",
            way.header_line()
        );
        let stream = TcpStream::connect(&front.address).await.unwrap();
        let trust = tls::trusting(up.file.ca.as_ref().unwrap());
        let mut secured = tls::handshake(stream, trust, "127.0.0.1").await.unwrap();
        // It leaves in one packet with the end of the session.
        std::io::Write::write_all(&mut secured.get_mut().1.writer(), put.as_bytes()).unwrap();
        secured.shutdown().await.unwrap();
    }
    let client = Client::new(&up.file.endpoints(), &up.founding_key()).unwrap();
    eventually("the writes", async || {
        let stored = client.list_all(BUCKET, "live/").await?.len();
        ensure!(stored == WRITES, "{stored} are stored");
        Ok(())
    })
    .await;
}
