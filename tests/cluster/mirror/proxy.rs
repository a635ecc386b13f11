//! A proxy that stands between the mirror and a store, and meddles.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use shardwright_client::ClusterIdentity;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};

use crate::harness::Cluster;

/// One request. It is the last on its connection.
pub struct Request {
    pub head: String,
    body: Vec<u8>,
}

impl Request {
    /// The whole answer of a server.
    pub async fn send(&self, server: &str) -> Vec<u8> {
        let mut answer = Vec::new();
        let exchange = async {
            let mut server = TcpStream::connect(server).await?;
            server.write_all(&[self.head.as_bytes(), &self.body].concat()).await?;
            server.read_to_end(&mut answer).await
        };
        _ = exchange.await;
        answer
    }
}

pub fn refusal(status: u16) -> Vec<u8> {
    format!("HTTP/1.1 {status} No\r\nconnection: close\r\ncontent-length: 0\r\n\r\n").into()
}

/// An answer as if it came from a store that is not Shardwright.
pub fn disguised(mut answer: Vec<u8>) -> Vec<u8> {
    for name in [ClusterIdentity::HEADER, shardwright_api::LEVEL_HEADER].map(str::as_bytes) {
        if let Some(at) = answer.windows(name.len()).position(|window| window == name) {
            answer[at] = b'y';
        }
    }
    answer
}

/// The address of a server that answers each request as told.
pub async fn serve<F>(answer: impl Fn(Request) -> F + Send + Sync + 'static) -> String
where
    F: Future<Output = Vec<u8>> + Send,
{
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, answer) = (listener.local_addr().unwrap().to_string(), Arc::new(answer));
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut client, answer) = (BufReader::new(client), answer.clone());
            tokio::spawn(async move {
                let request = read(&mut client).await?;
                client.write_all(&answer(request).await).await.ok()
            });
        }
    });
    address
}

/// A proxy to a cluster that refuses with this status each request whose head `is_refused`.
pub async fn refusing(
    cluster: &Cluster,
    status: u16,
    is_refused: impl Fn(&str) -> bool + Send + Sync + 'static,
) -> String {
    let server = cluster.endpoint(0).to_owned();
    serve(move |request| {
        let (server, is_refused) = (server.clone(), is_refused(&request.head));
        async move { if is_refused { refusal(status) } else { request.send(&server).await } }
    })
    .await
}

/// A request that a proxy has not passed on. Its sender is told 503 once `answer` is dropped.
pub struct Withheld {
    pub request: Request,
    pub answer: oneshot::Sender<Vec<u8>>,
}

/// A proxy that hands over the first request whose head or body starts so. `dress` alters every answer.
pub async fn withholding(
    cluster: &Cluster,
    start: String,
    dress: fn(Vec<u8>) -> Vec<u8>,
) -> (String, mpsc::Receiver<Withheld>) {
    let (server, has_withheld) = (cluster.endpoint(0).to_owned(), AtomicBool::new(false));
    let (sender, withheld) = mpsc::channel(1);
    let proxy = serve(move |request| {
        let is_it = (request.head.starts_with(&start)
            || request.body.starts_with(start.as_bytes()))
            && !has_withheld.swap(true, Ordering::Relaxed);
        let (server, sender) = (server.clone(), sender.clone());
        async move {
            if !is_it {
                return dress(request.send(&server).await);
            }
            let (answer, answered) = oneshot::channel();
            _ = sender.send(Withheld { request, answer }).await;
            dress(answered.await.unwrap_or_else(|_| refusal(503)))
        }
    });
    (proxy.await, withheld)
}

async fn read(client: &mut BufReader<TcpStream>) -> Option<Request> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        client.read_line(&mut head).await.ok().filter(|&read| read > 0)?;
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    client.read_exact(&mut body).await.ok()?;
    Some(Request { head: head.replacen("\r\n", "\r\nconnection: close\r\n", 1), body })
}
