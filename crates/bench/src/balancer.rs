//! Spreads one thread's requests over the servers, as a load balancer would.
//!
//! A server that fails an attempt is left out until it answers a probe, so a paused server costs
//! only the requests that were sent to it before the first of them timed out.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use shardwright_client::{Config, Result, SingleClient};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

pub struct Balancer {
    servers: Vec<(SingleClient, Arc<AtomicBool>)>,
    bucket: String,
    cursor: Cell<usize>,
}

impl Balancer {
    pub fn new(endpoints: &[String], config: &Config, bucket: &str) -> Result<Balancer> {
        let server =
            |address: &String| Ok((SingleClient::single(address, config)?, Arc::default()));
        Ok(Balancer {
            servers: endpoints.iter().map(server).collect::<Result<_>>()?,
            bucket: bucket.to_owned(),
            cursor: Cell::new(rand::random_range(0..endpoints.len())),
        })
    }

    /// The next server in turn that is not suspected; if possible, one other than `avoid`.
    pub fn pick(&self, avoid: Option<usize>) -> usize {
        let count = self.servers.len();
        let mut in_turn = (1..=count).map(|step| (self.cursor.get() + step) % count);
        let suspected = |server: usize| self.servers[server].1.load(Ordering::Relaxed);
        let chosen = (in_turn.clone().find(|&server| !suspected(server) && Some(server) != avoid))
            .or_else(|| in_turn.find(|&server| !suspected(server)))
            .unwrap_or((self.cursor.get() + 1) % count);
        self.cursor.set(chosen);
        chosen
    }

    pub fn client(&self, server: usize) -> &SingleClient {
        &self.servers[server].0
    }

    pub fn suspect(&self, server: usize) {
        let (client, suspected) = self.servers[server].clone();
        if suspected.swap(true, Ordering::Relaxed) {
            return;
        }
        let bucket = self.bucket.clone();
        // Not a local task, because the stage must not wait for it.
        tokio::spawn(async move {
            while client.has_bucket(&bucket).await.is_err() {
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            suspected.store(false, Ordering::Relaxed);
        });
    }
}
