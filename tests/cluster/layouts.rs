//! Hosts, racks and zones: how the commands lay sets out, and what `status` and `may-stop` say.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;
use std::sync::Arc;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{ClusterFile, ClusterNode};

use crate::harness::{Cluster, Site, Up, eventually, fails, shardwright, succeeds};

/// `cluster VERB`, in a directory of the site's, with these lines as its hosts file.
fn with_hosts(
    site: &Site,
    verb: &str,
    dir: &str,
    hosts: impl IntoIterator<Item = String>,
) -> Command {
    fs::write(site.path("hosts"), Vec::from_iter(hosts).join("\n")).unwrap();
    let mut command = shardwright(&format!("cluster {verb} --hosts-file hosts --dir {dir}"));
    command.current_dir(site.dir());
    command
}

/// What a command that succeeds prints on standard error.
fn warnings(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{said}");
    said
}

fn nodes(site: &Site, dir: &str) -> Vec<ClusterNode> {
    ClusterFile::load(&site.path(dir).join(ClusterFile::NAME)).unwrap().nodes
}

/// The most servers of one set that have the same name.
fn most_together(nodes: &[ClusterNode], name: fn(&ClusterNode) -> &str) -> usize {
    let mut counts = BTreeMap::new();
    nodes.iter().for_each(|node| *counts.entry((node.set, name(node))).or_insert(0) += 1);
    counts.into_values().max().unwrap()
}

fn host(node: &ClusterNode) -> &str {
    node.endpoint.rsplit_once(':').unwrap().0
}

#[tokio::test]
async fn init_keeps_a_safe_order_and_spreads_an_unsafe_one() {
    let site = Site::new(1).await;
    let mixed = (0..50).rev().map(|n| format!("h{n} zone=z{} rack=r{}", n % 3, n % 4));
    assert_eq!(warnings(&mut with_hosts(&site, "init --nodes 25", "kept", mixed)), "");
    assert!(nodes(&site, "kept").iter().map(host).eq((0..50).rev().map(|n| format!("h{n}"))));

    let by_zone = (0..75).map(|n| format!("h{n} zone=z{}", n / 25));
    assert!(
        warnings(&mut with_hosts(&site, "init --nodes 25", "zones", by_zone)).contains("spread")
    );
    assert_eq!(most_together(&nodes(&site, "zones"), |node| node.zone.as_deref().unwrap()), 9);

    // Five on a host are within the bound, so that order is kept unless the operator asks.
    let repeated = || (0..125).map(|n| format!("h{}", n / 5));
    let said = warnings(&mut with_hosts(&site, "init --nodes 25", "crowded", repeated()));
    assert!(said.contains("holds 5 of a set's 25") && said.contains("--spread"), "{said}");
    assert_eq!(
        warnings(&mut with_hosts(&site, "init --nodes 25 --spread", "even", repeated())),
        ""
    );
    assert_eq!(most_together(&nodes(&site, "even"), host), 1);
}

#[tokio::test]
async fn init_refuses_an_unsafe_layout_and_says_how_to_mend_it() {
    let site = Site::new(1).await;
    type HostLine = fn(usize) -> String;
    let cases: [(HostLine, &str); 5] = [
        (|n| format!("h{n} zone=z{}", n % 2), "zone z0 would hold 13"),
        (|n| format!("h{n} rack=r{}", n.saturating_sub(14)), "may have 12, so move 3 elsewhere"),
        (|n| format!("h{}", n % 2), "at least three hosts"),
        (|n| format!("h{} zone=z{}", n % 24, n % 5), "host h0 is labelled both"),
        (|n| if n == 7 { "h7".into() } else { format!("h{n} zone=z{}", n % 3) }, "h7 has no zone"),
    ];
    for (case, (line, complaint)) in cases.into_iter().enumerate() {
        let init = || with_hosts(&site, "init", &format!("c{case}"), (0..25).map(line));
        let said = fails(&mut init()).await;
        assert!(said.contains(complaint), "{said}");
        assert!(!site.path(&format!("c{case}")).exists());
        assert!(warnings(init().arg("--allow-unsafe-layout")).contains(complaint));
    }
    let loopback = (0..3).map(|_| "127.0.0.1 zone=a".to_owned());
    assert_eq!(warnings(&mut with_hosts(&site, "init", "loopback", loopback)), "");
    let three_racks = (0..25).map(|n| format!("h{n} rack=r{}", n % 3));
    assert!(warnings(&mut with_hosts(&site, "init", "racks", three_racks)).contains("r0 holds 9"));
}

#[tokio::test]
async fn replace_refuses_to_overfill_a_zone() {
    let site = Site::new(1).await;
    succeeds(&mut with_hosts(&site, "init", "c", (0..5).map(|n| format!("h{n} zone=z{}", n % 3))))
        .await;
    let replace = |host: &str| {
        let mut command = shardwright("cluster replace 2 --dir c --host");
        command.arg(host).current_dir(site.dir());
        command
    };
    for host in ["new zone=z0", "h0"] {
        assert!(fails(&mut replace(host)).await.contains("zone z0 would hold 3"));
    }
    assert_eq!(host(&nodes(&site, "c")[2]), "h2");
    assert!(warnings(&mut replace("new")).contains("taken to have zone=z2"));
    assert_eq!(nodes(&site, "c")[2].zone.as_deref(), Some("z2"));
    succeeds(&mut replace("newer zone=z3")).await;
    assert!(fs::read_to_string(site.path("c/node-0.toml")).unwrap().contains("zone=z3"));
    succeeds(replace("newest zone=z0").arg("--allow-unsafe-layout")).await;
}

#[tokio::test]
async fn add_set_refuses_an_unsafe_layout() {
    let cluster = Cluster::new(3).await;
    let add = |zones: usize| {
        with_hosts(
            &cluster.site,
            "add-set",
            ".",
            (0..3).map(|n| format!("h{n} zone=z{}", n % zones)),
        )
    };
    assert!(fails(&mut add(2)).await.contains("zone z0 would hold 2"));
    succeeds(&mut add(3)).await;
    let added = &nodes(&cluster.site, ".")[3..];
    assert!(added.iter().map(|node| node.zone.as_deref().unwrap()).eq(["z0", "z1", "z2"]));
}

async fn prints(up: &Up, arguments: &str, parts: &[&str]) -> String {
    eventually(arguments, async || {
        let output = up.command(arguments).output()?;
        let text = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(parts.iter().all(|part| text.contains(part)), "it prints {text}");
        Ok(text)
    })
    .await
}

#[tokio::test]
async fn status_and_may_stop_say_what_can_be_lost_now() {
    let site = Arc::new(Site::new(14).await);
    let up = Up::start(&site, ".", &format!("--nodes 7 --sets 2 --zones 4 --port {}", site.port()))
        .await;
    assert_eq!(up.file.nodes[7 + 5].zone.as_deref(), Some("z1"));
    let healthy =
        ["any one zone and 1 more server may be lost", "z3    127.0.0.1  up", " free of "];
    prints(&up, "status", &healthy).await;
    prints(&up, "may-stop --zone z0", &["yes", "with 1 to spare", "0, 4, 7, 11"]).await;
    for (arguments, complaint) in [
        ("--zone z0,z1", "do not stop"),
        ("--host 127.0.0.1", "do not stop"),
        ("--zone z4", "knows of no zone z4"),
    ] {
        let arguments = format!("may-stop {arguments}");
        fails(&mut up.command(&arguments)).await;
        prints(&up, &arguments, &[complaint]).await;
    }

    // Only the second set is short of servers, and that is enough to forbid a stop.
    up.signal(&[7 + 1, 7 + 5], Signal::KILL);
    let degraded = ["z1    127.0.0.1  down", "zone z0 would leave too few", "degraded: 2 down"];
    assert!(!prints(&up, "status", &degraded).await.contains("settled"));
    prints(&up, "status --json", &[r#""settled":true"#, r#""zone":"z1","state":"down""#]).await;
    fails(&mut up.command("may-stop --zone z0")).await;
    prints(&up, "may-stop --zone z0", &["set 1 would lose 2", "can spare 1"]).await;
    prints(&up, "may-stop --zone z3", &["yes", "with 0 to spare"]).await;
}
