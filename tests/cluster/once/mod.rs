//! A write takes effect once, however often and late it is sent, and its answer is true.

mod answers;
mod commands;
mod copies;
mod lines;
mod room;

use std::fmt::Display;
use std::time::UNIX_EPOCH;

use http_body_util::BodyExt;
use hyper::HeaderMap;
use shardwright_client::{CredentialKind, Grant, NewCredential, Right};

use crate::harness::{BUCKET, Cluster, Request, eventually, shardwright, succeeds};

#[derive(Debug)]
struct Answer {
    status: u16,
    headers: HeaderMap,
    text: String,
}

impl Answer {
    /// It is empty if the answer has no such header.
    fn header(&self, name: &str) -> &str {
        self.headers.get(name).map_or("", |value| value.to_str().unwrap())
    }

    /// What all copies of a write must be told alike.
    fn gist(&self) -> (u16, [&str; 4], &str) {
        let names = ["x-shardwright-position", "x-amz-version-id", "x-amz-delete-marker", "etag"];
        (self.status, names.map(|name| self.header(name)), &self.text)
    }

    fn element(&self, name: &str) -> &str {
        self.text.split_once(&format!("<{name}>")).unwrap().1.split_once('<').unwrap().0
    }
}

/// Sends a request such as `PUT B/key` until it has a definite answer. `B` stands for the bucket. It is
/// signed, unless one of its headers is a token.
async fn ask(cluster: &Cluster, line: &str, headers: &[&str], body: impl AsRef<[u8]>) -> Answer {
    eventually("an answer", async || {
        let answer = ask_once(cluster, line, headers, body.as_ref()).await?;
        anyhow::ensure!(answer.status != 503, "{}", answer.text);
        Ok(answer)
    })
    .await
}

async fn ask_once(
    cluster: &Cluster,
    line: &str,
    headers: &[&str],
    body: impl AsRef<[u8]>,
) -> anyhow::Result<Answer> {
    let (method, target) = line.split_once(' ').unwrap();
    let target = target.strip_prefix('B').map_or(target.into(), |rest| format!("{BUCKET}{rest}"));
    let request = Request::new(method, &format!("http://{}/{target}", cluster.endpoint(0)));
    let mut request = headers.iter().fold(request, |it, line| it.header(line));
    if ["PUT", "POST"].contains(&method) {
        request = request.chunked(body.as_ref().to_vec());
    }
    if !headers.iter().any(|line| line.starts_with("Authorization")) {
        request = request.signed(&cluster.credentials());
    }
    let (head, body) = request.begin().await.into_parts();
    let text = String::from_utf8_lossy(&body.collect().await?.to_bytes()).into_owned();
    Ok(Answer { status: head.status.as_u16(), headers: head.headers, text })
}

async fn ok(cluster: &Cluster, line: &str, headers: &[&str], body: impl AsRef<[u8]>) -> Answer {
    let answer = ask(cluster, line, headers, body).await;
    assert!(answer.status < 300, "{line}: {answer:?}");
    answer
}

/// A header with a new write id.
fn new_id() -> String {
    let now = UNIX_EPOCH.elapsed().unwrap();
    format!("Shardwright-Write-Id: {} proxy {}", now.as_millis(), now.as_nanos())
}

fn tagging(state: &str) -> String {
    format!("<Tagging><TagSet><Tag><Key>state</Key><Value>{state}</Value></Tag></TagSet></Tagging>")
}

/// The body of a DeleteObjects.
fn deletion(keys: impl IntoIterator<Item = impl Display>) -> String {
    let objects = keys.into_iter().map(|key| format!("<Object><Key>{key}</Key></Object>"));
    format!("<Delete>{}</Delete>", String::from_iter(objects))
}

/// In the arguments, `B` stands for the bucket.
async fn run(cluster: &Cluster, arguments: &str) -> String {
    let mut command = shardwright(&arguments.replace('B', BUCKET));
    succeeds(command.arg("--cluster").arg(cluster.site.dir())).await.trim().into()
}

/// A header with a new token for `live/`.
async fn bearer(cluster: &Cluster) -> String {
    let grant = Grant {
        right: Right::Write,
        buckets: Some([BUCKET.into()].into()),
        prefix: Some("live/".into()),
    };
    let wanted = NewCredential::new(CredentialKind::Token, grant);
    let token =
        eventually("a token", async || Ok(cluster.at(0).create_credential(&wanted).await?));
    format!("Authorization: Bearer {}", token.await.secret.0)
}
