//! What a live origin does beyond S3: blocking reloads, gzip, the order of encoders' writes, and their settings.

mod lost_packets;
mod own_bytes;
mod pipelines;
mod playlists;
mod resuming;
mod series;
mod settings;

use std::ops::{Range, RangeBounds};

use anyhow::ensure;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use crate::harness::front::send_to;
use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, PATIENCE, Request, eventually, shardwright, succeeds};

/// A whole answer.
#[derive(Debug)]
struct Answer {
    status: u16,
    head: String,
    body: Vec<u8>,
}

impl Answer {
    /// It is empty if the answer has no such header.
    fn header(&self, name: &str) -> &str {
        let mut lines = self.head.lines();
        lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).unwrap_or("")
    }

    #[track_caller]
    fn text(&self) -> &str {
        assert_eq!(self.status, 200, "{}", String::from_utf8_lossy(&self.body));
        str::from_utf8(&self.body).unwrap()
    }
}

/// A request for a name under `live/`.
fn to(address: &str, method: &str, name: &str) -> Request {
    Request::new(method, &format!("http://{address}/{BUCKET}/live/{name}"))
}

async fn send(request: Request, body: impl AsRef<[u8]>) -> Answer {
    let head = request.head(body.as_ref().len());
    let address = head.lines().find_map(|line| line.strip_prefix("host: ")).unwrap();
    let mut stream = send_to(address, &[head.as_bytes(), body.as_ref()].concat()).await;
    let mut bytes = Vec::new();
    timeout(PATIENCE, stream.read_to_end(&mut bytes)).await.expect("no answer").unwrap();
    let body = bytes.split_off(bytes.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    let head = String::from_utf8(bytes).unwrap();
    Answer { status: head[9..12].parse().unwrap(), head, body }
}

async fn get(address: &str, name: &str) -> Answer {
    send(to(address, "GET", name), "").await
}

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await.trim().into()
}

/// Lets anyone read `live/`. When it returns, every server knows of that and of all earlier settings.
async fn open(cluster: &Cluster) {
    run(cluster, &format!("bucket open {BUCKET} --prefix live/")).await;
    for id in cluster.all() {
        eventually("the bucket to open", async || {
            let probe = to(cluster.endpoint(id), "GET", "none").header("Prefer: wait=0");
            ensure!(send(probe, "").await.status == 404, "server {id} refuses");
            Ok(())
        })
        .await;
    }
}

async fn until_waiting(cluster: &Cluster, count: impl RangeBounds<u64>) {
    eventually("reads to wait", async || {
        let waiting = total(cluster, &cluster.running(), "waiting_reads").await;
        ensure!(count.contains(&waiting), "{waiting} are waiting");
        Ok(())
    })
    .await;
}

/// A media playlist whose target duration outlasts any test, so that nothing depends on the time.
fn playlist(segments: Range<u64>, tail: &str) -> String {
    let head =
        format!("#EXTM3U\n#EXT-X-TARGETDURATION:600\n#EXT-X-MEDIA-SEQUENCE:{}\n", segments.start);
    head + &String::from_iter(segments.map(|number| format!("#EXTINF:2,\n{number}.ts\n"))) + tail
}

const ENDLIST: &str = "#EXT-X-ENDLIST\n";
