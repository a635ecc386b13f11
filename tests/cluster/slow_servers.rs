//! A server that keeps stalling sends balancers elsewhere, and serves whoever comes all the same.

use std::time::Duration;

use anyhow::ensure;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

use crate::harness::{BUCKET, Cluster, Request, eventually};

#[tokio::test]
async fn a_stalling_server_fails_a_balancers_health_check_and_refuses_no_client() {
    let cluster = Cluster::new(9).await;
    let url = format!("http://{}/shardwright/health", cluster.endpoint(0));
    let is_slow = async || {
        let (status, why) = Request::get(&url).send().await;
        status == 503 && why.contains("slower than its peers")
    };
    let signal =
        |signal| kill_process(Pid::from_raw(cluster.pid(0) as i32).unwrap(), signal).unwrap();
    let stall = async {
        loop {
            signal(Signal::STOP);
            std::thread::sleep(Duration::from_millis(300));
            signal(Signal::CONT);
            sleep(Duration::from_millis(400)).await;
        }
    };
    let write_while_slow = eventually("a write to the slow server", async || {
        ensure!(is_slow().await);
        // A new client checks its server's health before its first write, and has no other server.
        let client = cluster.client_of(&[0]).giving_up_after(Duration::ZERO);
        client.put(BUCKET, "key", "value").await?;
        ensure!(is_slow().await);
        Ok(())
    });
    tokio::select! {
        () = stall => unreachable!("the stalls never end"),
        () = write_while_slow => {}
    }
    eventually("it to pass again", async || {
        ensure!(Request::get(&url).send().await.0 == 200);
        Ok(())
    })
    .await;
}
