//! Options that several commands share, and what their help says.

use std::fs;
use std::process::Command;

use crate::harness::{Site, Up, fails, shardwright, succeeds};

fn command_in(site: &Site, arguments: &str) -> Command {
    let mut command = shardwright(arguments);
    command.current_dir(site.dir());
    command
}

#[tokio::test]
async fn every_command_that_takes_hosts_refuses_a_slip_and_writes_nothing() {
    let site = &Site::new(3).await;
    let listing = |first: &str, second: &str| {
        let hosts = format!("{first}\n{second}\n127.0.0.3 zone=west\n");
        fs::write(site.path("hosts"), hosts).unwrap();
    };
    let sound = "127.0.0.1 zone=east rack=a";
    listing(sound, "127.0.0.2 zone=north");
    let init = format!("cluster init --port {} --hosts-file hosts --dir", site.port());
    succeeds(&mut command_in(site, &format!("{init} prod"))).await;
    let before = fs::read(site.path("prod/cluster.json")).unwrap();

    let slips = ["127.0.0.4,", "root@127.0.0.4", "127.0.0.300", "127.0.4", "a..b", "-a", "\"a\""];
    let slips = slips.map(|host| (sound, format!("{host} zone=south"), "neither a host's name"));
    let twins = [
        (sound, "127.0.0.4 zone=East", "zone East is also spelled east"),
        (sound, "127.0.0.4 zone=east rack=A", "rack east/A is also spelled east/a"),
        (sound, "[::ffff:127.0.0.1] zone=south", "is also spelled 127.0.0.1"),
    ];
    for (first, second, complaint) in
        slips.into_iter().chain(twins.map(|(a, b, c)| (a, b.into(), c)))
    {
        listing(first, &second);
        let mut replace = command_in(site, "cluster replace 1 --dir prod --force");
        replace.arg(format!("--host={second}"));
        for mut command in [
            command_in(site, &format!("{init} new --allow-unsafe-layout")),
            command_in(site, "cluster add-set --dir prod --hosts-file hosts"),
            command_in(site, "cluster clone --dir prod --to new --hosts-file hosts"),
            replace,
        ] {
            let said = fails(&mut command).await;
            assert!(said.contains(complaint), "{command:?}, with {second}: {said}");
        }
    }
    assert!(!site.path("new").exists());
    assert_eq!(fs::read(site.path("prod/cluster.json")).unwrap(), before);
}

#[tokio::test]
async fn every_command_for_an_existing_cluster_finds_it_by_the_variable() {
    let site = &std::sync::Arc::new(Site::new(4).await);
    let _up = Up::start(site, "mine", &format!("--nodes 1 --port {}", site.port())).await;
    let command = |arguments: &str, cluster: &str| {
        let mut command = command_in(site, &format!("cluster {arguments}"));
        command.env("SHARDWRIGHT_CLUSTER", cluster);
        command
    };
    succeeds(&mut command("add-set", "mine/cluster.json")).await;
    assert!(site.path("mine/node-1.toml").exists());
    succeeds(&mut command("renew", "mine")).await;
    succeeds(&mut command("renew --dir mine", "elsewhere")).await;
    for arguments in ["clone --to copy", "replace 0 --host 127.0.0.2", "go-on", "recover"] {
        let said = fails(&mut command(arguments, "elsewhere/cluster.json")).await;
        assert!(said.contains("cannot use elsewhere"), "{arguments}: {said}");
    }
}

#[tokio::test]
async fn the_help_for_tokens_offers_only_the_rights_that_they_can_have() {
    let help = succeeds(&mut shardwright("token create --help")).await;
    let offered = help.lines().filter_map(|line| line.trim().strip_prefix("- ")?.split_once(':'));
    let offered = Vec::from_iter(offered.map(|(value, _)| value));
    assert_eq!(offered, ["watch", "read", "write", "live", "bulk"]);
    assert!(!help.contains("and list") && !help.contains("append"), "{help}");
}
