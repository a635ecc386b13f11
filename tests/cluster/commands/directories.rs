//! The commands read and change the directory of the cluster that they act on, wherever it is now.

use std::fs;
use std::sync::Arc;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{Client, ClusterFile, Config, Trust};

use crate::harness::{BUCKET, Cluster, Site, Up, eventually, shardwright, succeeds};

async fn run_in(site: &Site, arguments: &str) -> String {
    succeeds(shardwright(arguments).current_dir(site.dir())).await
}

#[tokio::test]
async fn a_directory_that_has_been_moved_has_its_own_files_used() {
    let site = Site::new(1).await;
    let port = site.port();
    run_in(
        &site,
        &format!("cluster init --dir prod --nodes 1 --hosts 127.0.0.1 --https --port {port}"),
    )
    .await;
    fs::rename(site.path("prod"), site.path("moved")).unwrap();
    run_in(&site, "format --config moved/node-0.toml").await;
    let mut server = shardwright("node --config moved/node-0.toml");
    let _server =
        crate::harness::Process::logged(server.current_dir(site.dir()), &site.path("node-0.log"));
    run_in(&site, "status --wait-up --dir moved").await;
    run_in(&site, "bucket create films --dir moved").await;
    assert_eq!(run_in(&site, "ls --dir moved").await, "films\n");
}

#[tokio::test]
async fn a_drain_through_the_endpoints_of_a_clone_leaves_the_originals_directory_alone() {
    let site = Arc::new(Site::new(4).await);
    let options = format!("--nodes 1 --sets 2 --port {}", site.port());
    Up::start(&site, "original", &options).await.stop(Signal::TERM).await;
    run_in(&site, &format!("cluster clone --dir original --to clone --port {}", site.port() + 4))
        .await;
    let (original, clone) =
        (Up::start(&site, "original", "").await, Up::start(&site, "clone", "").await);
    let listed = |dir| ClusterFile::load(&site.path(dir).join(ClusterFile::NAME)).unwrap();

    let drain =
        format!("cluster drain 1 --endpoints http://{} --dir", clone.file.nodes[0].endpoint);
    assert!(run_in(&site, &format!("{drain} original")).await.contains("removed"));
    assert_eq!(listed("original"), original.file);
    assert!(!site.path("original/sets/1.removed").exists());
    run_in(&site, &format!("{drain} clone")).await;
    assert_eq!(listed("clone").nodes.len(), 1);
}

/// `cluster add-set` rewrites the file of the CA, so that it covers the new hosts.
#[tokio::test]
async fn a_running_client_trusts_what_its_file_of_authorities_says_now() {
    let up = Up::new(1, "--https").await;
    run_in(&up.site, "cluster init --dir other --nodes 1 --hosts 127.0.0.1 --https").await;
    let file = up.site.path("other/tls/https-ca.pem");
    let config = Config { trust: Trust::only(&file), ..up.founding_key() };
    let client = Client::single(&up.file.nodes[0].endpoint, &config).unwrap();
    assert!(client.buckets().await.unwrap_err().to_string().contains("certificate"));
    fs::copy(up.file.ca.as_ref().unwrap(), &file).unwrap();
    assert_eq!(client.buckets().await.unwrap(), [BUCKET]);
}

#[tokio::test]
async fn a_new_set_gets_no_secret_from_the_files_of_a_removed_one() {
    let mut cluster = Cluster::with_room_for(1, 3).await;
    let added = cluster.add_set().await;
    cluster.start(&added);
    cluster.settled().await;
    run_in(&cluster.site, "cluster move-voters --to-set 1 --dir .").await;
    let _leaving = cluster.release(&[0]);
    run_in(&cluster.site, "cluster drain 0 --dir .").await;
    eventually("the new voters to lead", async || {
        ensure!(cluster.at(1).status().await?.leader.is_some());
        Ok(())
    })
    .await;

    let read = |path| fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap();
    let mut current = read(cluster.site.path("node-1.toml"));
    current["monitor_token"] = "a-token-that-has-not-leaked-to-anybody".into();
    fs::write(cluster.site.path("node-1.toml"), current.to_string()).unwrap();
    let port = cluster.site.more_ports(4, 2);
    run_in(&cluster.site, &format!("cluster add-set --dir . --hosts 127.0.0.1 --port {port}"))
        .await;
    assert_eq!(read(cluster.site.path("node-2.toml"))["monitor_token"], current["monitor_token"]);
}
