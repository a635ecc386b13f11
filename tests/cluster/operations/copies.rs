//! Copies of a cluster's directories.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rustix::process::Signal;

use crate::harness::{
    BUCKET, Cluster, KIB, Process, Site, Up, Values, files, shardwright, succeeds,
};
use crate::recovery::two_sets_with_values_in_the_second;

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
    assert!(!other.join("node-1.toml").exists(), "both directories have a server 1");
    assert!(other.join("node-2.toml").exists());
}

/// Formats a second copy of set 1, as another copy of the directory would have configured it without a
/// reservation. Returns each server's id and configuration.
async fn format_second_set(cluster: &Cluster) -> Vec<(usize, PathBuf)> {
    let first = cluster.set(1);
    let port = cluster.site.more_ports(2 * SERVERS, SERVERS);
    let address = |at: usize| format!("127.0.0.1:{}", port + at as u16);
    let format = async |(at, &id): (usize, &usize)| {
        let mut config: toml::Table =
            fs::read_to_string(cluster.config(id)).unwrap().parse().unwrap();
        config["data_dir"] = format!("second-{id}").into();
        config["s3_listen"] = address(first.len() + at).into();
        config["peer_listen"] = address(at).into();
        config["peers"] = Vec::from_iter((0..first.len()).map(address)).into();
        // Another machine has no stub that the first one's formatting has left.
        let is_its = |stub: &PathBuf| stub.to_string_lossy().ends_with(&format!("-{id}"));
        cluster.stubs().into_iter().filter(is_its).for_each(|it| fs::remove_file(it).unwrap());
        let path = cluster.site.path(&format!("second-{id}.toml"));
        fs::write(&path, config.to_string()).unwrap();
        succeeds(shardwright("format --config").arg(&path)).await;
        (id, path)
    };
    join_all(first.iter().enumerate().map(format)).await
}

#[tokio::test]
async fn a_second_set_with_the_same_id_is_refused_and_the_first_keeps_its_values() {
    let (mut cluster, mut values) = two_sets_with_values_in_the_second(3).await;
    let start = async |(id, path): (usize, PathBuf)| {
        for _ in 0..2 {
            let log = path.with_extension("log");
            let mut server = Process::logged(shardwright("node --config").arg(&path), &log);
            assert_eq!(server.exit().await.code(), Some(1));
            let log = fs::read_to_string(log).unwrap();
            assert!(log.contains(&format!("already has a server {id}")), "{log}");
        }
    };
    join_all(format_second_set(&cluster).await.into_iter().map(start)).await;
    cluster.recovered().await;
    values.write_more(&cluster.client(), [200 * KIB; 3]).await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn of_two_new_machines_with_one_id_at_most_one_is_admitted() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    let second = format_second_set(&cluster).await;
    cluster.start(&cluster.set(0));
    cluster.leader().await;
    let start = |config: &Path| {
        Process::logged(shardwright("node --config").arg(config), &config.with_extension("log"))
    };
    let mut pairs =
        Vec::from_iter(second.iter().map(|(id, path)| [cluster.config(*id), path].map(start)));
    // One machine may keep the other's connections for long, which then neither starts nor stops.
    let deadline = Instant::now() + Duration::from_secs(10);
    while pairs.iter_mut().any(|pair| pair.iter_mut().all(|it| it.ended().is_none()))
        && Instant::now() < deadline
    {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    for (id, path) in &second {
        let dirs = [cluster.data_dir(*id).to_owned(), path.with_extension("")];
        let is_kept_out = dirs.iter().any(|dir| dir.join("newcomer").exists());
        assert!(is_kept_out, "two machines have been admitted as server {id}");
    }
}
