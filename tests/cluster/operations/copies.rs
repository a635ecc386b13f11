//! Copies of a cluster's directories.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

use rustix::process::Signal;

use crate::harness::{
    BUCKET, Cluster, KIB, Site, Up, Values, expect_failure, files, shardwright, succeeds,
};

const SERVERS: usize = 6;

async fn wait_up(dir: &Path) {
    succeeds(shardwright("status --wait-up --dir").arg(dir)).await;
}

/// The copy is made of a cluster that has never moved, and then again of that copy, which has. It
/// goes back to the first addresses then. Listeners stand in for the original.
#[tokio::test]
async fn a_copy_with_other_addresses_reaches_no_server_of_the_original() {
    let site = Arc::new(Site::new(2 * SERVERS).await);
    let ports = [site.port(), site.more_ports(2 * SERVERS, 2 * SERVERS)];
    let mut up = Up::start(&site, "0", &format!("--nodes 3 --sets 2 --port {}", ports[0])).await;
    up.client().create_bucket(BUCKET).await.unwrap();
    wait_up(&site.path("0")).await;
    let mut values = Values::write(&up.client(), [200 * KIB; SERVERS]).await;
    for copy in 1..=2 {
        up.stop(Signal::TERM).await;
        let dir = site.path(&copy.to_string());
        files::copy(&site.path(&(copy - 1).to_string()), &dir);
        // A server that has no disk gets the catalog from the others.
        fs::remove_dir_all(dir.join("node-5")).unwrap();

        let peer_ports = (SERVERS..2 * SERVERS).map(|at| ports[(copy - 1) % 2] + at as u16);
        let listen = |port| TcpListener::bind(("127.0.0.1", port)).unwrap();
        let original: Vec<_> = peer_ports.map(listen).collect();
        up = Up::start(&site, copy.to_string(), &format!("--port {}", ports[copy % 2])).await;
        wait_up(&dir).await;
        values.write_more(&up.client(), [200 * KIB; SERVERS]).await;
        values.check(&up.client()).await;
        for (id, listener) in original.iter().enumerate() {
            listener.set_nonblocking(true).unwrap();
            let error = listener.accept().err().map(|error| error.kind());
            assert_eq!(error, Some(ErrorKind::WouldBlock), "copy {copy} dialled server {id}");
        }
    }
}

#[tokio::test]
async fn two_copies_of_the_directory_do_not_give_two_sets_one_id() {
    let cluster = Cluster::new(1).await;
    let other = cluster.site.path("other");
    files::copy(&cluster.site.path("tls"), &other.join("tls"));
    for name in ["cluster.json", "node-0.toml"] {
        fs::copy(cluster.site.path(name), other.join(name)).unwrap();
    }
    succeeds(shardwright("cluster add-set --hosts 127.0.0.2 --dir").arg(cluster.site.dir())).await;
    let mut add = shardwright("cluster add-set --hosts 127.0.0.3 --dir");
    add.arg(&other).output().unwrap();
    let verdict = match other.join("node-1.toml").exists() {
        true => Err(anyhow::anyhow!("both directories have a server 1")),
        false => Ok(()),
    };
    expect_failure("two-sets-with-one-id", verdict);
}
