//! `?notification` and `shardwright notify`, with receivers that the tests run themselves.

mod crossing;
mod events;
mod histories;
mod refusals;

use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use anyhow::ensure;
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::harness::{BUCKET, Cluster, Following, Process, Request, eventually};

const NOTIFY: Following = Following("notify");
const ALL: &str = "ObjectCreated:* ObjectRemoved:* LifecycleExpiration:*";
/// In place of a status: the receiver never answers.
const HANG: u16 = 0;
/// No receiver takes a request with this key.
const REFUSED: &str = "always-refused";

fn start(cluster: &Cluster, arguments: &str) -> Process {
    NOTIFY.start(cluster, &format!("{arguments} --state {BUCKET}/state --metrics 127.0.0.1:0"))
}

async fn until_delivered(cluster: &Cluster, queue: &str) {
    NOTIFY.until_acted_on(cluster, &format!("lag_seconds{{queue=\"{queue}\"}}")).await;
}

/// A rule whose id is its queue's name. `keys` is like `PREFIX*SUFFIX`.
pub fn rule(queue: &str, events: &str, keys: &str) -> String {
    let events: String = events.split(' ').map(|it| format!("<Event>s3:{it}</Event>")).collect();
    let (prefix, suffix) = keys.split_once('*').unwrap();
    let end =
        |name, value| format!("<FilterRule><Name>{name}</Name><Value>{value}</Value></FilterRule>");
    format!(
        "<QueueConfiguration><Id>{queue}</Id><Queue>arn:shardwright:sqs:::{queue}</Queue>{events}\
         <Filter><S3Key>{}{}</S3Key></Filter></QueueConfiguration>",
        end("prefix", prefix),
        end("suffix", suffix)
    )
}

async fn try_rules(cluster: &Cluster, bucket: &str, rules: &str) -> (u16, String) {
    let url = format!("http://{}/{bucket}?notification", cluster.endpoint(0));
    let body = format!("<NotificationConfiguration>{rules}</NotificationConfiguration>");
    eventually("an answer", async || {
        let request = Request::new("PUT", &url).header(&format!("content-length: {}", body.len()));
        let answer = request.chunked(body.clone()).signed(&cluster.credentials()).send().await;
        ensure!(answer.0 != 503, "{}", answer.1);
        Ok(answer)
    })
    .await
}

async fn set_rules(cluster: &Cluster, bucket: &str, rules: &str) {
    let (status, text) = try_rules(cluster, bucket, rules).await;
    assert_eq!(status, 200, "{text}");
}

#[derive(Clone)]
struct Receiver {
    address: String,
    status: Arc<AtomicU16>,
    /// Those that it has answered with a 2xx, each with the head of its request.
    records: Arc<Mutex<Vec<(Value, String)>>>,
}

impl Receiver {
    async fn new() -> Receiver {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let receiver = Receiver { address, status: Arc::new(200.into()), records: Arc::default() };
        let serving = receiver.clone();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(stream));
            }
        });
        receiver
    }

    fn target(&self, queue: &str) -> String {
        format!("{queue}=http://{}/events", self.address)
    }

    fn answer(&self, status: u16) {
        self.status.store(status, SeqCst);
    }

    async fn serve(self, stream: TcpStream) -> anyhow::Result<()> {
        let mut stream = BufReader::new(stream);
        loop {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                ensure!(stream.read_line(&mut head).await? > 0);
            }
            let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
            let mut body = vec![0; length.unwrap().parse()?];
            stream.read_exact(&mut body).await?;
            while self.status.load(SeqCst) == HANG {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
            let is_refused = String::from_utf8_lossy(&body).contains(REFUSED);
            let status = if is_refused { 400 } else { self.status.load(SeqCst) };
            if status / 100 == 2 {
                let body: Value = serde_json::from_slice(&body).unwrap();
                let records = body["Records"].as_array().unwrap().iter();
                self.records.lock().unwrap().extend(records.map(|it| (it.clone(), head.clone())));
            }
            let answer = format!("HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n");
            stream.write_all(answer.as_bytes()).await?;
        }
    }

    /// Each event's position, and its name, its key and any version, in the order in which they first came.
    fn events(&self) -> Vec<(u64, String)> {
        let mut seen = std::collections::BTreeSet::new();
        let records = self.records.lock().unwrap();
        let event = |(record, _): &(Value, String)| {
            let object = &record["s3"]["object"];
            let words = [&record["eventName"], &object["key"], &object["versionId"]];
            let text = Vec::from_iter(words.into_iter().filter_map(Value::as_str)).join(" ");
            (u64::from_str_radix(object["sequencer"].as_str().unwrap(), 16).unwrap(), text)
        };
        records.iter().map(event).filter(|it| seen.insert(it.clone())).collect()
    }

    /// The same without positions, in their order.
    fn sorted(&self) -> Vec<String> {
        let mut events = self.events();
        events.sort();
        events.into_iter().map(|it| it.1).collect()
    }

    async fn until_has(&self, cluster: &Cluster, event: &str) {
        eventually(event, async || {
            let events = self.events();
            let has_it = events.iter().any(|it| it.1.starts_with(event));
            ensure!(has_it, "{} events\n{}", events.len(), NOTIFY.log(cluster));
            Ok(())
        })
        .await;
    }
}
