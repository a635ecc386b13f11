//! Requests as bytes on a socket, so that a test can send half of one or leave its answer unread.

use anyhow::Result;
use hmac::{Hmac, KeyInit, Mac};
use sha2::{Digest, Sha256};
use shardwright_client::Config;
use time::OffsetDateTime;
use time::macros::format_description;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE};

const ALGORITHM: &str = "AWS4-HMAC-SHA256";

/// Signs requests with the founding key. A request's `line` is its method and its target, with the
/// parameters already sorted and escaped.
pub struct Signer {
    key: Config,
    time: String,
    scope: String,
}

impl Signer {
    pub fn new(cluster: &Cluster) -> Signer {
        let format = format_description!("[year][month][day]T[hour][minute][second]Z");
        let time = OffsetDateTime::now_utc().format(format).unwrap();
        let scope = format!("{}/us-east-1/s3/aws4_request", &time[..8]);
        Signer { key: cluster.credentials(), time, scope }
    }

    /// The head of a request to a presigned URL.
    pub fn presigned(&self, line: &str, body_bytes: usize) -> String {
        let (start, own) = line.split_once('?').unwrap_or((line, ""));
        let credential = format!("{}/{}", self.key.access_key, self.scope).replace('/', "%2F");
        let query = format!(
            "X-Amz-Algorithm={ALGORITHM}&X-Amz-Credential={credential}&X-Amz-Date={}\
             &X-Amz-Expires=3600&X-Amz-SignedHeaders=host&{own}",
            self.time
        );
        let line = format!("{start}?{}", query.trim_end_matches('&'));
        let signature = self.sign(&line, "UNSIGNED-PAYLOAD");
        head(&format!("{line}&X-Amz-Signature={signature}"), body_bytes, "")
    }

    /// The head of a request whose signature covers the hash of `signed_body` without declaring it.
    pub fn undeclared(&self, line: &str, signed_body: &[u8], body_bytes: usize) -> String {
        let Signer { key, time, scope } = self;
        let signature = self.sign(line, &hex(&Sha256::digest(signed_body)));
        let headers = format!(
            "x-amz-date: {time}\r\nauthorization: {ALGORITHM} Credential={}/{scope}, \
             SignedHeaders=host, Signature={signature}\r\n",
            key.access_key
        );
        head(line, body_bytes, &headers)
    }

    fn sign(&self, line: &str, payload: &str) -> String {
        let (method, target) = line.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let request = [method, path, query, "host:test\n", "host", payload].join("\n");
        let text = [ALGORITHM, &self.time, &self.scope, &hex(&Sha256::digest(request))].join("\n");
        let step = |key: Vec<u8>, part: &str| {
            let mac = Hmac::<Sha256>::new_from_slice(&key).unwrap();
            mac.chain_update(part).finalize().into_bytes().to_vec()
        };
        let secret = format!("AWS4{}", self.key.secret_key).into_bytes();
        hex(&self.scope.split('/').chain([&*text]).fold(secret, step))
    }

    /// Sends a whole request to a presigned URL, and returns the answer.
    pub async fn send(&self, address: &str, line: &str, body: &str) -> String {
        exchange(address, &(self.presigned(line, body.len()) + body)).await.unwrap()
    }
}

fn hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

/// The head of a request that is the last on its connection.
pub fn head(line: &str, body_bytes: usize, headers: &str) -> String {
    format!(
        "{line} HTTP/1.1\r\nhost: test\r\nconnection: close\r\ncontent-length: {body_bytes}\r\n\
         {headers}\r\n"
    )
}

/// Sends a request, and returns all of its answer.
pub async fn exchange(address: &str, request: &str) -> Result<String> {
    let mut socket = TcpStream::connect(address).await?;
    let mut answer = String::new();
    socket.write_all(request.as_bytes()).await?;
    timeout(PATIENCE / 4, socket.read_to_string(&mut answer)).await??;
    Ok(answer)
}

/// Sends some bytes, or as many as the server takes before it hangs up, and keeps the socket open.
pub async fn begin(address: &str, pieces: &[&[u8]]) -> TcpStream {
    let mut socket = TcpStream::connect(address).await.unwrap();
    for piece in pieces {
        socket.write_all(piece).await.ok();
    }
    socket
}

#[track_caller]
pub fn assert_status(answer: &str, status: u16) {
    assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer:.500}");
}
