//! `shardwright front` before real servers. `tests/interop` has it with real encoders, and with
//! stand-in servers that fail on cue.

mod copies;
mod crossing;
mod doubts;
mod idle;
mod ids;
mod load;
mod long_uploads;
mod passing;
mod refusals;
mod spool;
mod steering;
mod stops;
mod strangers;

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use shardwright_client::LogQuery;
use tokio::net::TcpStream;

use crate::harness::front::{Front, ffmpegs_put, send_to};
use crate::harness::{BUCKET, Cluster, eventually, shardwright, succeeds};

/// Three servers, a front, and a token for `live/`.
struct Origin {
    front: Front,
    cluster: Cluster,
    token: String,
}

impl Origin {
    async fn new(options: &str) -> Origin {
        let cluster = Cluster::new(3).await;
        let mut create = shardwright(&format!("token create --bucket {BUCKET} --prefix live/"));
        let token = succeeds(create.arg("--cluster").arg(cluster.site.dir())).await.trim().into();
        Origin { front: Front::start(&cluster.site, options).await, cluster, token }
    }

    /// Replaces the front with one that another program runs.
    async fn run_front_under(&mut self, program: &mut Command, options: &str) {
        let site = &self.cluster.site;
        self.front.process.stop(Signal::TERM).await;
        fs::remove_file(site.path("front.log")).unwrap();
        let front = shardwright(&format!("front {options} --cluster"));
        program.arg(front.get_program()).args(front.get_args()).arg(site.dir());
        self.front = Front::run(site, program).await;
    }

    /// Replaces the front with one that knows only these addresses.
    async fn run_front_for(&mut self, endpoints: &[String], options: &str) {
        let site = &self.cluster.site;
        self.front.process.stop(Signal::TERM).await;
        fs::remove_file(site.path("front.log")).unwrap();
        let mut front =
            shardwright(&format!("front {options} --endpoints {}", endpoints.join(",")));
        self.front = Front::run(site, &mut front).await;
    }

    fn put(&self, name: &str, value: &[u8]) -> Vec<u8> {
        ffmpegs_put(&self.token, name, value)
    }

    async fn send(&self, bytes: &[u8]) -> TcpStream {
        send_to(&self.front.address, bytes).await
    }

    /// The names under `live/` in the log, and their sizes.
    async fn logged(&self) -> Vec<(String, usize)> {
        let client = self.cluster.client();
        let lines = eventually("the log", async || Ok(client.read_log(LogQuery::from(1)).await?));
        let put = |line: shardwright_client::LogLine| {
            Some((line.key?.strip_prefix("live/")?.to_owned(), line.size? as usize))
        };
        lines.await.into_iter().filter_map(put).collect()
    }

    async fn stored(&self, name: &str) -> Option<bytes::Bytes> {
        let (client, key) = (self.cluster.client(), format!("live/{name}"));
        let object = eventually(name, async || Ok(client.get(BUCKET, &key).await?)).await;
        object.map(|object| object.bytes)
    }
}
