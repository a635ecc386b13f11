//! Signatures that cover headers which a proxy consumes.

use shardwright_client::Config;
use tokio::io::{AsyncBufReadExt, BufReader};

use super::{Balancer, Program, with_each_program};
use crate::harness::front::send_to;
use crate::harness::{BUCKET, Cluster, Request};

with_each_program!(a_signature_may_cover_any_header_that_a_proxy_consumes,);

/// A chunked put that signs all its headers.
fn put(key: &Config, path: &str, headers: &[&str]) -> String {
    let put = Request::new("PUT", &format!("http://h{path}")).header("transfer-encoding: chunked");
    let put = headers.iter().fold(put, |put, line| put.header(line)).signed_with_all_headers(key);
    put.head(0).replace("connection: close\r\ncontent-length: 0\r\n", "") + "1\r\nx\r\n0\r\n\r\n"
}

async fn status_of(address: &str, request: &str) -> String {
    let mut lines = BufReader::new(send_to(address, request.as_bytes()).await).lines();
    loop {
        let line = lines.next_line().await.unwrap().unwrap();
        if let Some(status) = line.strip_prefix("HTTP/1.1 ").filter(|it| !it.starts_with("100")) {
            return status[..3].into();
        }
    }
}

async fn a_signature_may_cover_any_header_that_a_proxy_consumes(program: Program) {
    let cluster = Cluster::new(1).await;
    let balancer = Balancer::start(program, &cluster.site, 1, "").await;
    let cases: [&[&str]; _] = [
        &[],
        &["expect: 100-continue"],
        &["expect: 100-Continue", "connection: Keep-Alive"],
        &["connection: close"],
        &["connection: keep-alive", "keep-alive: timeout=5, max=9"],
        &["connection: TE", "te: trailers, deflate"],
        &["connection: TE, close", "te: deflate,gzip;q=0.3"],
        &["connection: keep-alive, TE", "te: trailers"],
        &["connection: Upgrade", "upgrade: h2c"],
        &["proxy-connection: keep-alive"],
        &["x-forwarded-for: 192.0.2.1, 192.0.2.2"],
    ];
    for (number, headers) in cases.into_iter().enumerate() {
        let put = put(&cluster.credentials(), &format!("/{BUCKET}/{number}"), headers);
        assert!(put.contains(";transfer-encoding;"), "{put}");
        assert_eq!(status_of(&balancer.address, &put).await, "200", "{headers:?}");
        let stored = cluster.client().get(BUCKET, &number.to_string()).await.unwrap();
        assert_eq!(stored.unwrap().bytes, "x");
        for altered in
            [put.replacen(BUCKET, &format!("{BUCKET}/x"), 1), put.replace("0.2.1", "0.2.9")]
        {
            if altered != put {
                assert_eq!(status_of(&balancer.address, &altered).await, "403", "{altered}");
            }
        }
    }
}
