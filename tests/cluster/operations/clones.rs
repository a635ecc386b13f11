//! `cluster clone`.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{Client, ClusterFile, Config};

use super::command;
use crate::harness::{
    BUCKET, Cluster, KIB, Process, Site, Up, Values, eventually, fails, files, shardwright,
    succeeds,
};

/// One server of the clone is later given the addresses of the original, whose own server of that id is down.
#[tokio::test]
async fn a_clone_has_the_values_and_cannot_join_the_original() {
    let mut cluster = Cluster::uncached(3).await;
    let mut values = Values::write(&cluster.client(), [KIB, 200 * KIB]).await;
    cluster.settled().await;
    let (dir, port) = (cluster.site.path("clone"), cluster.site.more_ports(6, 6));
    let mut clone = command(&cluster, "cluster clone --hosts 127.0.0.1,127.0.0.1,127.0.0.1");
    clone.arg("--to").arg(&dir).args(["--port", &port.to_string()]);
    assert!(fails(&mut clone).await.contains("stop the original"));
    cluster.kill(&cluster.all());
    let before = files::contents(&cluster.site.path("tls"));
    succeeds(&mut clone).await;
    assert!(fails(&mut clone).await.contains("already holds"));
    assert_eq!(files::contents(&cluster.site.path("tls")), before);

    let file = ClusterFile::load(&dir.join(ClusterFile::NAME)).unwrap();
    let start = |id: usize| {
        let config = &file.nodes[id].config;
        Process::logged(shardwright("node --config").arg(config), &config.with_extension("log"))
    };
    let mut servers = [0, 1, 2].map(start);
    succeeds(shardwright("status --wait-up --dir").arg(&dir)).await;
    servers[2].stop(Signal::KILL).await;
    let read = |path| fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap();
    let mut astray = read(&*file.nodes[2].config);
    astray["peers"] = read(cluster.config(2))["peers"].clone();
    astray["peer_listen"] = read(cluster.config(2))["peer_listen"].clone();
    fs::write(&file.nodes[2].config, astray.to_string()).unwrap();
    cluster.start(&[0, 1]);
    servers[2] = start(2);
    eventually("the original to be refused", async || {
        ensure!(fs::read_to_string(dir.join("node-2.log"))?.contains("invalid peer certificate"));
        Ok(())
    })
    .await;

    let of_clone = Client::new(&file.endpoints()[..2], &Config::from(&file)).unwrap();
    eventually("the clone to serve", async || Ok(of_clone.put(BUCKET, "drill", "").await?)).await;
    values.check(&of_clone).await;
    values.write_more(&cluster.client(), [KIB]).await;
    values.check(&cluster.client()).await;
    assert!(cluster.client().get(BUCKET, "drill").await.unwrap().is_none());
}

#[tokio::test]
async fn a_clone_of_cluster_up_runs_beside_the_original() {
    let site = Arc::new(Site::new(4).await);
    let options = format!("--nodes 1 --sets 2 --drives 1 --https --port {}", site.port());
    let mut original = Up::start(&site, "original", &options).await;
    original.client().create_bucket(BUCKET).await.unwrap();
    let values = Values::write(&original.client(), [200 * KIB; 4]).await;
    original.stop(Signal::TERM).await;
    let clone = |port| {
        let mut clone =
            shardwright(&format!("cluster clone --dir original --to clone --port {port}"));
        clone.current_dir(site.dir());
        clone
    };
    assert!(fails(&mut clone(site.port())).await.contains("a port of the original"));
    succeeds(&mut clone(site.port() + 4)).await;

    let (original, clone) =
        (Up::start(&site, "original", "").await, Up::start(&site, "clone", "").await);
    values.check(&clone.client()).await;
    for key in values.keys() {
        clone.client().delete(BUCKET, key).await.unwrap();
    }
    values.check(&original.client()).await;
}

#[tokio::test]
async fn a_second_clone_starts_where_the_first_has_run() {
    let site = Arc::new(Site::new(6).await);
    let mut original =
        Up::start(&site, "original", &format!("--nodes 3 --port {}", site.port())).await;
    original.client().create_bucket(BUCKET).await.unwrap();
    let values = Values::write(&original.client(), [KIB]).await;
    original.stop(Signal::TERM).await;
    for name in ["first", "second"] {
        let words = format!("cluster clone --dir original --to {name} --port {}", site.port() + 6);
        succeeds(shardwright(&words).current_dir(site.dir())).await;
        let mut clone = Up::start(&site, name, "").await;
        values.check(&clone.client()).await;
        for _ in 0..20 {
            clone.client().put(BUCKET, "drill", "value").await.unwrap();
        }
        clone.stop(Signal::TERM).await;
    }
}

#[tokio::test]
async fn a_clone_is_never_given_the_directories_of_the_original() {
    let site = Site::new(1).await;
    let run = |arguments: &str| {
        let mut command = shardwright(arguments);
        command.current_dir(site.dir());
        command
    };
    succeeds(&mut run("cluster init --dir prod --hosts a,b,c --data-dir /srv/data")).await;
    for (hosts, complaint) in [("d,e", "name 3 machines"), ("a:8000,e,f", "a directory of the")] {
        let said =
            fails(&mut run(&format!("cluster clone --dir prod --to drill --hosts {hosts}"))).await;
        assert!(said.contains(complaint) && !site.path("drill").exists(), "{said}");
    }
    let said = succeeds(&mut run("cluster clone --dir prod --to drill --hosts d,e,f")).await;
    assert!(said.contains("b:/srv/data/node-1  to  e:/srv/data/node-1"), "{said}");
}

#[tokio::test]
async fn a_clone_gets_no_address_that_a_replaced_machine_had() {
    let site = Site::new(0).await;
    let run = |line: &str| {
        let mut command = shardwright(&format!("cluster {line} --dir prod"));
        command.current_dir(site.dir());
        command
    };
    succeeds(&mut run("init --hosts a,b,c")).await;
    succeeds(&mut run("replace 1 --host d --force")).await;
    let said = fails(&mut run("clone --to drill --hosts x,y,b")).await;
    assert!(said.contains("server 2 would have the address of a machine that was"), "{said}");
    succeeds(&mut run("clone --to drill --hosts x,y,b --port 9100")).await;
}

#[tokio::test]
async fn no_other_path_gives_a_clone_the_directories_of_the_original() {
    let site = Site::new(0).await;
    let run = |line: &str| {
        let mut command = shardwright(&format!("cluster {line} --dir prod --hosts a --data-dir"));
        command.current_dir(site.dir());
        command
    };
    succeeds(run("init").arg(site.path("data"))).await;
    fs::create_dir_all(site.path("data/node-0")).unwrap();
    std::os::unix::fs::symlink(site.path("data"), site.path("link")).unwrap();
    for base in [site.path("link"), "../data".into(), site.path("data/node-0/inside")] {
        let said = fails(run("clone --to drill --port 9100").arg(base)).await;
        assert!(said.contains("a directory of the") && !site.path("drill").exists(), "{said}");
    }
    succeeds(run("clone --to drill --port 9100").arg(site.path("other"))).await;
}

/// So many sets of one server, with values, and with room for a clone.
async fn with_sets(sets: usize) -> (Cluster, Values) {
    let mut cluster = Cluster::with_room_for(1, 2 * sets).await;
    for _ in 1..sets {
        let added = cluster.add_set().await;
        cluster.start(&added);
        cluster.settled().await;
    }
    let values = Values::write(&cluster.client(), [100 * KIB; 6]).await;
    (cluster, values)
}

/// Stops the cluster, and starts a clone that has the site's directory for its machine's.
async fn start_clone(cluster: &mut Cluster) -> (PathBuf, Vec<Process>) {
    cluster.kill(&cluster.all());
    let (dir, count) = (cluster.site.path("clone"), cluster.all().len());
    let (hosts, port) =
        (vec!["127.0.0.1"; count].join(","), cluster.site.more_ports(2 * count, 2 * count));
    let mut clone = command(cluster, &format!("cluster clone --hosts {hosts} --port {port}"));
    succeeds(clone.arg("--to").arg(&dir)).await;
    let start = |id| {
        let (config, mut node) =
            (dir.join(format!("node-{id}.toml")), shardwright("node --config"));
        node.arg(&config).env("SHARDWRIGHT_MACHINE_DIR", cluster.site.dir());
        Process::logged(&mut node, &config.with_extension("log"))
    };
    let servers = (0..count).map(start).collect();
    succeeds(shardwright("status --wait-up --timeout 60 --dir").arg(&dir)).await;
    (dir, servers)
}

#[tokio::test]
async fn a_move_of_a_clones_voters_does_not_retire_the_originals() {
    let (mut cluster, values) = with_sets(2).await;
    // The original's stubs lie in the site's directory too.
    let (dir, servers) = start_clone(&mut cluster).await;
    succeeds(shardwright("cluster move-voters --to-set 1 --dir").arg(&dir)).await;
    eventually("the clone's voter to resign", async || {
        ensure!(cluster.stubs().iter().any(|it| fs::read(it).is_ok_and(|it| !it.is_empty())));
        Ok(())
    })
    .await;
    drop(servers);
    cluster.start(&cluster.all());
    cluster.serving().await;
    values.check(&cluster.client()).await;
}

#[tokio::test]
async fn a_clone_finds_voters_that_have_moved_since_its_files_were_written() {
    let (mut cluster, values) = with_sets(3).await;
    succeeds(&mut command(&cluster, "cluster move-voters --to-set 1 --no-wait")).await;
    for id in cluster.all() {
        let note = cluster.data_dir(id).join("voters");
        cluster.until(id, "the move", |status| status.voting_set == 1 && note.exists()).await;
    }
    let (dir, _servers) = start_clone(&mut cluster).await;
    let file = ClusterFile::load(&dir.join(ClusterFile::NAME)).unwrap();
    values.check(&Client::new(&file.endpoints(), &Config::from(&file)).unwrap()).await;
}
