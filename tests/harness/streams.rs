//! A put whose body a test sends chunk by chunk, and a read that it takes in the same way.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::Response;
use hyper::body::Incoming;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::front::send_to;
use super::{BUCKET, PATIENCE, Request};

/// A put that is arriving. Dropping it cuts it short.
pub struct Broadcast(TcpStream);

impl Broadcast {
    /// Sends the head. Each of the further `headers` ends with a line break.
    pub async fn begin(address: &str, token: &str, key: &str, headers: &str) -> Broadcast {
        let head = format!(
            "PUT /{BUCKET}/{key} HTTP/1.1\r\nTransfer-Encoding: chunked\r\nHost: h\r\n\
             Authorization: Bearer {token}\r\n{headers}\r\n"
        );
        let stream = send_to(address, head.as_bytes()).await;
        stream.set_nodelay(true).unwrap();
        Broadcast(stream)
    }

    pub async fn send(&mut self, chunk: &[u8]) {
        let size = format!("{:x}\r\n", chunk.len());
        self.0.write_all(&[size.as_bytes(), chunk, b"\r\n"].concat()).await.unwrap();
    }

    /// Ends the body, and returns the status of the answer.
    pub async fn finish(mut self) -> u16 {
        self.send(b"").await;
        let mut start = [0; 12];
        timeout(PATIENCE, self.0.read_exact(&mut start)).await.expect("an answer").unwrap();
        String::from_utf8_lossy(&start[9..]).parse().unwrap()
    }
}

/// An answer whose head has come.
pub struct Viewer(Response<Incoming>);

impl Viewer {
    pub async fn of(request: Request) -> Viewer {
        Viewer(request.begin().await)
    }

    /// Waits for an upload to begin, and checks that the answer is provisional.
    pub async fn following(request: Request) -> Viewer {
        let viewer = Viewer::of(request.header("Prefer: wait=300")).await;
        assert_eq!(viewer.header("x-shardwright-provisional"), Some("true"), "{:?}", viewer.0);
        viewer
    }

    pub fn status(&self) -> u16 {
        self.0.status().as_u16()
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.0.headers().get(name).map(|value| value.to_str().unwrap())
    }

    async fn piece(&mut self) -> hyper::Result<Option<Bytes>> {
        let frame = timeout(PATIENCE, self.0.frame()).await.expect("the body has stalled");
        Ok(frame.transpose()?.map(|frame| frame.into_data().unwrap()))
    }

    /// Takes the next bytes, which must be these.
    pub async fn receives(&mut self, mut expected: &[u8]) {
        while !expected.is_empty() {
            let piece = self.piece().await.unwrap().expect("the body has ended early");
            expected = expected.strip_prefix(&piece[..]).expect("the bytes are not the upload's");
        }
    }

    pub async fn ends_with(mut self, rest: &[u8]) {
        self.receives(rest).await;
        assert_eq!(self.piece().await.unwrap(), None);
    }

    /// Checks that the transfer fails, after no other bytes than a prefix of these.
    pub async fn breaks_within(mut self, mut rest: &[u8]) {
        while let Ok(piece) = self.piece().await {
            let piece = piece.expect("the body has ended cleanly");
            rest = rest.strip_prefix(&piece[..]).expect("the bytes are not the upload's");
        }
    }
}
