//! Requests and commands mean what their senders meant, and answers have what clients look for.

mod checksums;
mod commands;
mod followers;
mod keys;
mod public;
mod quotas;
mod sdks;
mod tags;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{BUCKET, Cluster, Request};

/// A whole answer, with its head.
struct Answer(String);

impl Answer {
    #[track_caller]
    fn expect(self, status: u16) -> Answer {
        assert!(self.0.starts_with(&format!("HTTP/1.1 {status} ")), "{}", self.0);
        self
    }

    fn header(&self, name: &str) -> Option<&str> {
        let mut head = self.0.lines().take_while(|line| !line.is_empty());
        head.find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }

    fn body(&self) -> &str {
        self.0.split_once("\r\n\r\n").unwrap().1
    }

    /// The text of each element with this name, as it was written.
    fn texts(&self, name: &str) -> Vec<&str> {
        let after_tags = Vec::from_iter(self.body().split(&format!("<{name}>")).skip(1));
        after_tags.into_iter().map(|rest| rest.split('<').next().unwrap()).collect()
    }
}

/// Sends a signed request about the bucket. Each header with `,` in its value is sent as several lines.
async fn ask(cluster: &Cluster, line: &str, headers: &[&str], body: &str) -> Answer {
    let (method, rest) = line.split_once(' ').unwrap();
    let request = Request::new(method, &format!("http://{}/{BUCKET}{rest}", cluster.endpoint(0)));
    let request = headers.iter().fold(request, |request, line| request.header(line));
    let mut head = request.signed(&cluster.credentials()).head(body.len());
    for line in headers {
        let name = line.split_once(": ").unwrap().0;
        head = head.replace(line, &line.replace(',', &format!("\r\n{name}: ")));
    }
    send(cluster, &(head + body)).await
}

async fn send(cluster: &Cluster, request: &str) -> Answer {
    let mut stream = TcpStream::connect(cluster.endpoint(0)).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    Answer(answer)
}
