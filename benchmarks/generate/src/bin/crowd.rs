//! Clients that never back off: each gives up an attempt after 2 s, and repeats it for 8 s.
//!
//! They put and get 64 KB, 3 to 10, at one address. Each phase is a second of `RATE` new requests, or of `cCOUNT`
//! clients that each wait for their answers. It prints what was served in each second, as JSON.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use shardwright_client::{Client, ClusterFile, Config, SingleClient, Trust};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const BUCKET: &str = "crowd";
const READ_KEYS: u32 = 32;
const SECOND: Duration = Duration::from_secs(1);
const ATTEMPT: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Parser)]
struct Args {
    /// The cluster's `cluster.json`.
    #[arg(long)]
    cluster: PathBuf,
    /// Where the requests go.
    #[arg(long)]
    address: String,
    /// The CA of that address, if it has HTTPS.
    #[arg(long)]
    ca: Option<PathBuf>,
    phases: Vec<String>,
}

struct Crowd {
    client: SingleClient,
    value: Bytes,
    counts: Mutex<BTreeMap<&'static str, u64>>,
}

impl Crowd {
    fn count(&self, what: &'static str) {
        *self.counts.lock().unwrap().entry(what).or_default() += 1;
    }

    async fn attempt(&self, written: Option<&str>) -> Result<&'static str> {
        if let Some(key) = written {
            self.client.put(BUCKET, key, self.value.clone()).await?;
            return Ok("served");
        }
        let read = self.client.get(BUCKET, &rand::random_range(0..READ_KEYS).to_string()).await?;
        Ok(if read.is_some_and(|it| it.bytes == self.value) { "served" } else { "wrong" })
    }

    async fn request(&self) {
        let written = rand::random_ratio(3, 13).then(|| format!("new/{}", rand::random::<u64>()));
        let (end, mut pause) = (Instant::now() + PATIENCE, Duration::from_millis(100));
        while Instant::now() < end {
            match timeout(ATTEMPT, self.attempt(written.as_deref())).await {
                Ok(Ok(outcome)) => return self.count(outcome),
                Ok(Err(_)) => {
                    self.count("errors");
                    sleep(pause).await;
                    pause *= 2;
                }
                Err(_) => self.count("timeouts"),
            }
        }
        self.count("failed");
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let file = ClusterFile::load(&args.cluster)?;
    let (config, value) = (Config::from(&file), Bytes::from_iter((0..64_000).map(|it| it as u8)));
    let direct = Client::new(&file.endpoints(), &config)?;
    if !direct.has_bucket(BUCKET).await? {
        direct.create_bucket(BUCKET).await?;
        for key in 0..READ_KEYS {
            direct.put(BUCKET, &key.to_string(), value.clone()).await?;
        }
    }
    let (https, trust) = (args.ca.is_some(), args.ca.map(Trust::only).unwrap_or_default());
    let config = Config { https, trust, sign_payloads: false, ..config };
    let client = Client::single(&args.address, &config)?;
    let crowd: &Crowd = Box::leak(Box::new(Crowd { client, value, counts: Mutex::default() }));
    let mut start = Instant::now();
    for phase in args.phases {
        let end = start + SECOND;
        let count: u32 = phase.trim_start_matches('c').parse()?;
        for _ in 0..count {
            let (is_closed, at) = (phase.starts_with('c'), start + SECOND.mul_f64(rand::random()));
            tokio::spawn(async move {
                while is_closed && Instant::now() < end {
                    crowd.request().await;
                }
                if !is_closed {
                    sleep_until(at).await;
                    crowd.request().await;
                }
            });
        }
        sleep_until(end).await;
        println!("{}", serde_json::json!(std::mem::take(&mut *crowd.counts.lock().unwrap())));
        start = end;
    }
    Ok(())
}
