//! Requests as bytes on a socket, so that a test can send half of one or leave its answer unread.

use anyhow::{Result, ensure};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::harness::{Cluster, PATIENCE, Request};

/// A request to server 0. Its `line` is its method and its target.
pub fn request(cluster: &Cluster, line: &str) -> Request {
    let (method, target) = line.split_once(' ').unwrap();
    Request::new(method, &format!("http://{}{target}", cluster.endpoint(0)))
}

/// The head of such a request, to a URL that the founding key has signed.
pub fn presigned(cluster: &Cluster, line: &str, body_bytes: usize) -> String {
    let url = request(cluster, line).presigned(&cluster.credentials(), 10 * PATIENCE);
    Request::new(line.split_once(' ').unwrap().0, &url).head(body_bytes)
}

/// Sends a whole request to a presigned URL, and returns the answer.
pub async fn send(cluster: &Cluster, line: &str, body: &str) -> String {
    exchange(cluster.endpoint(0), &(presigned(cluster, line, body.len()) + body)).await.unwrap()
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

pub fn check_status(answer: &str, status: u16) -> Result<()> {
    ensure!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{answer:.800}");
    Ok(())
}

#[track_caller]
pub fn assert_status(answer: &str, status: u16) {
    check_status(answer, status).unwrap();
}
