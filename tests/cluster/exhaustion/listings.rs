//! Listings take a bounded part of a voter, whether or not their clients wait for them.

use std::cell::Cell;
use std::fs;
use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::allow_many_sockets;
use super::honest::keep_working;
use super::raw::begin;
use crate::harness::{BUCKET, Cluster, Request, Shim};

fn threads(cluster: &Cluster, id: usize) -> usize {
    fs::read_dir(format!("/proc/{}/task", cluster.pid(id))).unwrap().count()
}

#[tokio::test]
async fn abandoned_listings_take_few_threads_and_hold_up_no_other_bucket() {
    allow_many_sockets();
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    Shim::open_with_steady_syncs(&mut cluster).await;
    let client = cluster.client();
    client.create_bucket("other").await.unwrap();
    // Each common prefix begins a new scan, which makes for a slow page.
    let put = async |at| drop(client.put(BUCKET, &format!("{at:04}/key"), "").await.unwrap());
    stream::iter(0..1000).for_each_concurrent(64, put).await;

    let hang_up = async |number: usize| {
        let address = cluster.endpoint(3 + number % 3);
        let listing = Request::get(&format!("http://{address}/{BUCKET}?delimiter=%2F"));
        let head = listing.signed(&cluster.credentials()).head(0);
        loop {
            let _open = begin(address, &[head.as_bytes()]).await;
            sleep(Duration::from_millis(4)).await;
        }
    };
    let before = [0, 1, 2].map(|id| threads(&cluster, id));
    let growth = Cell::new(0);
    let honest = keep_working(20, Duration::from_millis(100), async || {
        for server in [0, 3] {
            cluster.at(server).put("other", "key", "value").await?;
            ensure!(cluster.at(server).list_all("other", "").await?.len() == 1);
        }
        let grown = (0..3).map(|id| threads(&cluster, id).saturating_sub(before[id]));
        growth.set(grown.fold(growth.get(), usize::max));
        ensure!(growth.get() < 100, "a voter has {} more threads", growth.get());
        Ok(())
    });
    tokio::select! {
        _ = join_all((0..48).map(hang_up)) => unreachable!("the attack never ends"),
        () = honest => println!("a voter had {} more threads", growth.get()),
    }
}
