//! Renewing the servers' certificates, and replacing the authority that issued them.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{NodeState, SingleClient};
use tokio::task::JoinSet;

use super::Up;
use crate::harness::{
    BUCKET, Cluster, KIB, PATIENCE, Value, eventually, fails, files, shardwright, succeeds,
};

/// A cluster whose servers each have their own copy of `tls/`, as they do on real machines.
async fn deployed(mut cluster: Cluster) -> Cluster {
    for id in cluster.all() {
        let config = fs::read_to_string(cluster.config(id)).unwrap();
        let own = cluster.site.path(&format!("machine-{id}.toml"));
        fs::write(own, config.replace("tls/", &format!("machine-{id}/"))).unwrap();
        fs::create_dir(cluster.site.path(&format!("machine-{id}"))).unwrap();
        deploy(&cluster, id);
        start(&mut cluster, id);
    }
    cluster.serving().await;
    cluster.client().create_bucket(BUCKET).await.unwrap();
    cluster
}

fn deploy(cluster: &Cluster, id: usize) {
    for name in ["ca.pem".into(), format!("node-{id}.pem"), format!("node-{id}.key")] {
        let [from, to] = ["tls".into(), format!("machine-{id}")].map(|dir| cluster.site.path(&dir));
        fs::copy(from.join(&name), to.join(&name)).unwrap();
    }
}

fn start(cluster: &mut Cluster, id: usize) {
    let config = cluster.site.path(&format!("machine-{id}.toml"));
    cluster.start_with(id, shardwright("node --config").arg(config));
}

fn command(cluster: &Cluster, arguments: &str) -> Command {
    let mut command = shardwright(&format!("cluster {arguments} --dir"));
    command.arg(cluster.site.dir());
    command
}

async fn run(cluster: &Cluster, arguments: &str) {
    succeeds(&mut command(cluster, &format!("{arguments} --timeout {}", PATIENCE.as_secs()))).await;
}

/// Writes through one server and reads through another, with no retries. No request may fail.
async fn work([writer, reader]: [SingleClient; 2], done: Arc<AtomicU64>, stop: Arc<AtomicBool>) {
    let key = writer.address().to_owned();
    while !stop.load(Relaxed) {
        for size in [300, 200 * KIB] {
            let value = Value::fresh(size).bytes();
            writer.put(BUCKET, &key, value.clone()).await.unwrap();
            assert!(reader.get(BUCKET, &key).await.unwrap().unwrap().bytes == value);
        }
        done.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotation_under_load_fails_no_request_and_shuts_out_the_old_certificates() {
    let mut cluster = deployed(Cluster::formatted_sets(2, 3).await).await;
    files::copy(&cluster.site.path("machine-2"), &cluster.site.path("leaked"));
    let (done, stop) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
    let clients = |id: usize| [cluster.at(id), cluster.at((id + 2) % 6)];
    let workers: JoinSet<_> =
        (0..6).map(|id| work(clients(id), done.clone(), stop.clone())).collect();

    for step in ["rotate-ca trust", "rotate-ca issue", "rotate-ca retire", "renew"] {
        run(&cluster, step).await;
        // Half of the servers get each step's files first, and must work with the other half.
        for half in [[0, 3, 4], [1, 2, 5]] {
            let loads = |id| cluster.log(id).matches("loaded new certificates").count();
            let before = half.map(loads);
            half.iter().for_each(|&id| deploy(&cluster, id));
            eventually("them to load their files", async || {
                ensure!(half.iter().zip(before).all(|(&id, count)| loads(id) > count));
                Ok(())
            })
            .await;
            let target = done.load(Relaxed) + 60;
            eventually("more requests", async || {
                ensure!(done.load(Relaxed) >= target);
                Ok(())
            })
            .await;
        }
    }
    run(&cluster, "rotate-ca check").await;
    stop.store(true, Relaxed);
    workers.join_all().await;
    println!("{} requests, and none failed", 4 * done.load(Relaxed));

    // The thief trusts the new authority too, so that only the other servers can refuse.
    cluster.kill(&[2]);
    let read = |name| fs::read_to_string(cluster.site.path(name)).unwrap();
    let both = read("leaked/ca.pem") + &read("tls/ca.pem");
    for (name, text) in [
        ("node-2.pem", read("leaked/node-2.pem")),
        ("node-2.key", read("leaked/node-2.key")),
        ("ca.pem", both),
    ] {
        fs::write(cluster.site.path("machine-2").join(name), text).unwrap();
    }
    start(&mut cluster, 2);
    eventually("it to listen", async || Ok(cluster.at(2).metrics().await?)).await;
    cluster.client_of(&[0, 1]).put(BUCKET, "confidential-name", "v").await.unwrap();
    cluster.until(0, "it to be down", |status| status.nodes[2].state == NodeState::Down).await;
    assert!(cluster.at(2).get(BUCKET, "confidential-name").await.is_err());

    // With the right files it is let in again, without a restart.
    deploy(&cluster, 2);
    eventually("it to serve", async || Ok(cluster.at(2).get(BUCKET, "confidential-name").await?))
        .await;
}

#[tokio::test]
async fn a_step_waits_for_every_server_and_force_cuts_off_the_one_that_was_left_out() {
    let mut cluster = deployed(Cluster::formatted(3).await).await;
    let refusal = async |step| fails(&mut command(&cluster, &format!("rotate-ca {step}"))).await;
    assert!(refusal("issue").await.contains("rotate-ca trust"));
    // A rotation does not need the old key.
    fs::remove_file(cluster.site.path("tls/ca.key")).unwrap();
    run(&cluster, "rotate-ca trust").await;
    assert!(refusal("retire").await.contains("rotate-ca issue"));
    [0, 1].iter().for_each(|&id| deploy(&cluster, id));
    let before = files::contents(&cluster.site.path("tls"));
    assert!(refusal("issue --timeout 0").await.contains("server 2: "));
    assert!(files::contents(&cluster.site.path("tls")) == before);

    deploy(&cluster, 2);
    run(&cluster, "rotate-ca issue").await;
    [0, 1].iter().for_each(|&id| deploy(&cluster, id));
    assert!(refusal("retire --timeout 0").await.contains("server 2: "));
    eventually("the others to load their files", async || {
        let complaint = refusal("check --timeout 0").await;
        ensure!(complaint.contains("because 1 of the servers"));
        Ok(())
    })
    .await;
    run(&cluster, "rotate-ca retire --force").await;
    [0, 1].iter().for_each(|&id| deploy(&cluster, id));
    cluster.until(0, "it to be down", |status| status.nodes[2].state == NodeState::Down).await;
    cluster.printed(&[0, 1], "no longer trusted").await;
    cluster.client_of(&[0, 1]).put(BUCKET, "key", "v").await.unwrap();
}

#[tokio::test]
async fn renewal_replaces_both_certificates_and_the_metrics_say_when_they_expire() {
    let mut up = Up::new(1, "--https").await;
    let read = |name| fs::read(up.site.path(name)).unwrap();
    let names = ["tls/node-0.pem", "tls/node-0-https.pem", "tls/https-ca.pem"];
    let before = names.map(read);
    for step in ["renew", "rotate-ca check"] {
        let step = format!("cluster {step} --timeout {} --dir", PATIENCE.as_secs());
        succeeds(shardwright(&step).arg(up.site.dir())).await;
    }
    assert_eq!([0, 1, 2].map(|at| read(names[at]) == before[at]), [false, false, true]);

    let metrics = up.at(0, &up.founding_key()).metrics().await.unwrap();
    for (certificate, days) in [("peer", 730), ("https", 730), ("peer_authority", 3650)] {
        let series = format!("expiry_timestamp_seconds{{certificate=\"{certificate}\"}} ");
        let expiry = metrics.split(&series).nth(1).unwrap().lines().next().unwrap();
        let left_s = expiry.parse::<u64>().unwrap() - UNIX_EPOCH.elapsed().unwrap().as_secs();
        assert_eq!(left_s.div_ceil(86_400), days, "{certificate}");
    }

    up.stop(Signal::TERM).await;
    for step in ["rotate-ca trust", "rotate-ca issue", "rotate-ca retire", "renew"] {
        succeeds(shardwright(&format!("cluster {step} --dir")).arg(up.site.dir())).await;
    }
    let up = Up::start(&up.site, up.site.dir(), "").await;
    up.client().put(BUCKET, "key", "v").await.unwrap();
}

#[tokio::test]
async fn renewal_leaves_an_https_certificate_from_elsewhere_alone() {
    let dir = tempfile::tempdir().unwrap();
    succeeds(shardwright("cluster init --https --hosts a,b,c --dir").arg(dir.path())).await;
    let [own, foreign] = [0, 1].map(|id| dir.path().join(format!("tls/node-{id}-https.pem")));
    fs::copy(dir.path().join("tls/node-1.pem"), &foreign).unwrap();
    let read = || [&own, &foreign].map(|path| fs::read(path).unwrap());
    let before = read();
    succeeds(shardwright("cluster renew --force --dir").arg(dir.path())).await;
    assert_eq!([0, 1].map(|at| read()[at] == before[at]), [false, true]);
}

/// Runs a command on another copy of the cluster's directory.
fn in_copy(cluster: &Cluster, copy: &str, arguments: &str) -> Command {
    let mut command = shardwright(&format!("cluster {arguments} --timeout 0 --dir"));
    command.arg(cluster.site.path(copy));
    command
}

fn back_up(cluster: &Cluster, copy: &str) {
    let (site, copy) = (&cluster.site, cluster.site.path(copy));
    files::copy(&site.path("tls"), &copy.join("tls"));
    for name in ["cluster.json", "node-0.toml", "node-1.toml", "node-2.toml"] {
        fs::copy(site.path(name), copy.join(name)).unwrap();
    }
}

/// Whatever it printed, the operator would go on to copy its files to the servers.
async fn refuses_every_step(cluster: &Cluster, copy: &str, complaint: &str) {
    let before = files::contents(&cluster.site.path(copy).join("tls"));
    for step in ["rotate-ca trust", "rotate-ca retire", "rotate-ca check", "renew"] {
        let said = fails(&mut in_copy(cluster, copy, step)).await;
        assert!(said.contains(complaint), "{step}: {said}");
    }
    assert!(files::contents(&cluster.site.path(copy).join("tls")) == before);
}

#[tokio::test]
async fn a_directory_that_has_missed_a_rotation_or_a_set_is_refused() {
    let mut cluster = Cluster::new(3).await;
    back_up(&cluster, "before-rotation");
    for step in ["trust", "issue", "retire", "check"] {
        run(&cluster, &format!("rotate-ca {step}")).await;
    }
    refuses_every_step(&cluster, "before-rotation", "trusts other authorities").await;

    back_up(&cluster, "before-set");
    let added = cluster.add_set().await;
    cluster.start(&added);
    cluster.settled().await;
    refuses_every_step(&cluster, "before-set", "these servers: 3, 4, 5").await;
}

#[tokio::test]
async fn the_check_fails_on_a_key_with_which_a_server_could_not_start() {
    let cluster = deployed(Cluster::formatted(3).await).await;
    let path = |name| cluster.site.path(name);
    let complains = async |complaint: &str| {
        let said = fails(&mut command(&cluster, "rotate-ca check --timeout 0")).await;
        assert!(said.contains(complaint), "{said}");
    };
    // On the machine.
    fs::copy(path("tls/node-0.key"), path("machine-1/node-1.key")).unwrap();
    cluster.printed(&[1], "keeping the earlier certificates").await;
    complains("could not start again").await;
    deploy(&cluster, 1);
    run(&cluster, "rotate-ca check").await;

    // In the directory.
    fs::copy(path("tls/node-0.key"), path("tls/node-1.key")).unwrap();
    complains("server 1 could not start").await;
}

/// A file that cannot be read or written interrupts a step at a known point.
#[tokio::test]
async fn an_interrupted_step_is_run_again_and_never_passes_for_done() {
    let cluster = deployed(Cluster::formatted(3).await).await;
    let path = |name| cluster.site.path(name);
    let key = fs::read(path("tls/node-2.key")).unwrap();
    fs::remove_file(path("tls/node-2.key")).unwrap();
    let cert = fs::read(path("tls/node-2.pem")).unwrap();
    fs::create_dir(path("tls/node-2.key")).unwrap();
    fails(&mut command(&cluster, "renew --force")).await;
    fs::remove_dir(path("tls/node-2.key")).unwrap();
    fs::write(path("tls/node-2.key"), key).unwrap();
    assert!(fs::read(path("tls/node-2.pem")).unwrap() == cert);
    succeeds(&mut command(&cluster, "renew --timeout 0")).await;
    cluster.all().into_iter().for_each(|id| deploy(&cluster, id));
    run(&cluster, "rotate-ca check").await;

    // Either of the two files that `trust` writes is missing.
    let trusted = fs::read(path("tls/ca.pem")).unwrap();
    run(&cluster, "rotate-ca trust").await;
    fs::write(path("tls/ca.pem"), trusted).unwrap();
    assert!(fails(&mut command(&cluster, "rotate-ca issue --force")).await.contains("begin with"));
    run(&cluster, "rotate-ca trust").await;
    fs::remove_file(path("tls/ca-next.key")).unwrap();
    assert!(fails(&mut command(&cluster, "rotate-ca issue --force")).await.contains("begin with"));
    for step in ["trust", "issue", "retire", "check"] {
        run(&cluster, &format!("rotate-ca {step}")).await;
        cluster.all().into_iter().for_each(|id| deploy(&cluster, id));
    }
}
