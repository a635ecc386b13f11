//! Deleting copies that no playlist can list again, once viewers have had their time to fetch them.
//!
//! The queue is only in memory. The next process finds what it held by listing each playlist's copies.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use shardwright_client::Client;
use shardwright_follower::Warnings;
use shardwright_playlist::place::Directory;
use tokio::time::{Instant, sleep};

const INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const DELETES_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Janitor {
    due: Mutex<BTreeSet<(Instant, String)>>,
    warnings: Warnings,
}

impl Janitor {
    pub fn delete_after(&self, delay: Duration, name: String) {
        self.due.lock().insert((Instant::now() + delay, name));
    }

    pub async fn run(&self, client: &Client, output: &Directory) -> ! {
        let delete = |(_, name): (Instant, String)| async move {
            if let Err(error) = client.delete(&output.bucket, &output.key(&name)).await {
                self.warnings
                    .retrying(&anyhow::Error::new(error).context(format!("deleting {name}")));
                self.delete_after(RETRY_DELAY, name);
            }
        };
        loop {
            sleep(INTERVAL).await;
            let now = (Instant::now(), String::new());
            let ripe = Vec::from_iter(self.due.lock().extract_if(..now, |_| true));
            stream::iter(ripe).for_each_concurrent(DELETES_AT_ONCE, delete).await;
        }
    }
}
