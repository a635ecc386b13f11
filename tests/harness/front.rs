//! A running `shardwright front`, and writes as an encoder sends them.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::{BUCKET, Process, Request, Site, eventually, shardwright};

pub struct Front {
    pub address: String,
    pub process: Process,
    log: PathBuf,
}

impl Front {
    /// Starts one for the `cluster.json` in a site.
    pub async fn start(site: &Site, options: &str) -> Front {
        let mut command = shardwright(&format!("front {options}"));
        Front::run(site, command.arg("--cluster").arg(site.dir())).await
    }

    pub async fn run(site: &Site, command: &mut Command) -> Front {
        let log = site.path("front.log");
        let mut process = Process::logged(command.args(["--listen", "127.0.0.1:0"]), &log);
        let address = eventually("the front", async || {
            assert_eq!(process.ended(), None, "the front did not start");
            let text = fs::read_to_string(&log)?;
            let (_, rest) = text.split_once("listening address=").context("it does not listen")?;
            Ok(rest.split_once(' ').context("the line is not whole")?.0.to_owned())
        });
        Front { address: address.await, process, log }
    }

    pub fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    /// One of the figures of `/shardwright/front`.
    pub async fn figure(&self, name: &str) -> usize {
        let (_, report) = Request::get(&self.url("/shardwright/front")).send().await;
        serde_json::from_str::<serde_json::Value>(&report).unwrap()[name].as_u64().unwrap() as usize
    }

    /// One of its metrics that has no labels.
    pub async fn metric(&self, name: &str) -> u64 {
        let (_, text) = Request::get(&self.url("/shardwright/front/metrics")).send().await;
        let prefix = format!("shardwright_front_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)).expect(name).parse().unwrap()
    }

    pub async fn until(&self, figure: &str, wanted: usize) {
        eventually(figure, async || {
            let found = self.figure(figure).await;
            ensure!(found == wanted, "it is {found}, not {wanted}");
            Ok(())
        })
        .await
    }
}

/// A whole write under `live/`, in chunks as ffmpeg sends it. Others may follow it on its connection.
pub fn ffmpegs_put(token: &str, name: &str, value: &[u8]) -> Vec<u8> {
    let head = format!(
        "PUT /{BUCKET}/live/{name} HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\
         User-Agent: Lavf/59.27.100\r\nHost: h\r\nAuthorization: Bearer {token}\r\n\r\n{:x}\r\n",
        value.len()
    );
    [head.as_bytes(), value, b"\r\n0\r\n\r\n"].concat()
}

/// Sends bytes on a new connection.
pub async fn send_to(address: &str, bytes: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(bytes).await.unwrap();
    stream
}
