//! Values that are read while they are being put. A test sends a chunk only once its viewers have had
//! the last, so it hangs if anything on the way holds bytes back.

mod faults;
mod reading;
mod rights;
mod silence;

use anyhow::ensure;

use crate::harness::monitoring::{total, two_sets_of_three};
use crate::harness::streams::{Broadcast, Viewer};
use crate::harness::{BUCKET, Cluster, Request, eventually, shardwright, succeeds};

/// A cluster whose bucket is open, and streams `live/`.
struct Origin {
    cluster: Cluster,
    token: String,
}

impl Origin {
    async fn of_three() -> Origin {
        Origin::on(Cluster::new(3).await).await
    }

    /// Servers 0 to 2 vote, and 3 to 5 do not.
    async fn of_two_sets() -> Origin {
        Origin::on(two_sets_of_three().await).await
    }

    async fn on(cluster: Cluster) -> Origin {
        let mut origin = Origin { cluster, token: String::new() };
        origin.token = origin.run(&format!("token create --bucket {BUCKET} --prefix live")).await;
        origin.run(&format!("bucket open {BUCKET}")).await;
        origin.run(&format!("bucket stream {BUCKET} live/")).await;
        origin
    }

    /// Runs a command, and waits until every server knows what it has changed.
    async fn run(&self, arguments: &str) -> String {
        let mut command = shardwright(arguments);
        let output = succeeds(command.arg("--cluster").arg(self.cluster.site.dir())).await;
        for id in self.cluster.running() {
            let client = self.cluster.at(id);
            eventually("a current catalog", async || Ok(client.buckets().await?)).await;
        }
        output.trim().into()
    }

    fn request(&self, method: &str, id: usize, key: &str) -> Request {
        Request::new(method, &format!("http://{}/{BUCKET}/{key}", self.cluster.endpoint(id)))
    }

    fn get(&self, id: usize, key: &str) -> Request {
        self.request("GET", id, key)
    }

    async fn put(&self, id: usize, key: &str, first_chunk: &[u8]) -> Broadcast {
        self.put_with(id, key, "", first_chunk).await
    }

    async fn put_with(&self, id: usize, key: &str, headers: &str, chunk: &[u8]) -> Broadcast {
        let mut put = Broadcast::begin(self.cluster.endpoint(id), &self.token, key, headers).await;
        put.send(chunk).await;
        put
    }

    /// A viewer that has had these first bytes.
    async fn viewer(&self, id: usize, key: &str, start: &[u8]) -> Viewer {
        let mut viewer = Viewer::following(self.get(id, key)).await;
        viewer.receives(start).await;
        viewer
    }

    /// Waits until a metric has this total over the running servers.
    async fn until(&self, metric: &str, wanted: u64) {
        eventually(metric, async || {
            let found = total(&self.cluster, &self.cluster.running(), metric).await;
            ensure!(found == wanted, "it is {found}, not {wanted}");
            Ok(())
        })
        .await
    }
}
