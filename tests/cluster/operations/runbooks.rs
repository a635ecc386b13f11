//! The runbooks' commands, run as the manual prints them. Each machine is a directory and an
//! address on loopback, and stand-ins for `ssh`, `runuser` and `systemctl` lead there.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::Command;

use shardwright_client::ClusterFile;

use crate::harness::{Process, Site, binary, fails, files, shardwright, succeeds};

const DOCUMENT: &str = concat!(
    include_str!("../../../docs/operations.md"),
    include_str!("../../../docs/runbooks/certificates.md"),
    include_str!("../../../docs/runbooks/disaster.md"),
);
const STAND_INS: [(&str, &str); 3] = [
    (
        "ssh",
        r#"export HOST=$1; shift; [ -d "$SITE/$HOST" ] || exit 255
        exec sh -c "$(echo "$*" | sed "s|/etc/shardwright|$SITE/$HOST|g")""#,
    ),
    ("runuser", r#"shift 3; exec "$@""#),
    ("systemctl", r#"echo "$1 $HOST" >> "$SITE/systemctl""#),
];

/// The first block of commands under a heading.
fn printed(heading: &str) -> &'static str {
    let (_, section) = DOCUMENT.split_once(heading).unwrap();
    section.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0
}

/// The block that rotates the CA, cut into the function `deploy` and the steps.
fn rotation() -> (&'static str, &'static str) {
    let block = printed("## Rotating the certificate authority");
    block.split_at(block.find("\n}\n").unwrap() + 3)
}

struct Machines {
    servers: BTreeMap<usize, Process>,
    site: Site,
}

impl Machines {
    /// Two sets, whose hosts have labels and ports, are reordered by `init`, and include a
    /// replacement. Returns the machine that was replaced too.
    async fn new() -> (Machines, PathBuf) {
        let mut machines = Machines { servers: BTreeMap::new(), site: Site::new(6).await };
        let site = &machines.site;
        fs::create_dir(site.path("bin")).unwrap();
        symlink(binary(), site.path("bin/shardwright")).unwrap();
        for (name, script) in STAND_INS {
            let path = site.path("bin").join(name);
            fs::write(&path, format!("#!/bin/sh\n{script}\n")).unwrap();
            fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
        }
        let port = site.port();
        let line = |n| format!("127.0.1.{}:{port} zone=z{} rack={n}\n", n + 1, n / 2);
        fs::write(site.path("hosts.txt"), (0..6).map(line).collect::<String>()).unwrap();
        machines
            .run("shardwright cluster init --hosts-file hosts.txt --dir prod --nodes 3 --spread")
            .await;
        for id in 0..6 {
            machines.install(id);
            succeeds(&mut machines.command("format", id)).await;
            machines.start(id);
        }
        machines.run("shardwright status --wait-up").await;
        let replaced = machines.machine(1);
        machines.servers.remove(&1);
        machines
            .run(&format!("shardwright cluster replace 1 --host 127.0.1.9:{port} --dir prod"))
            .await;
        machines.install(1);
        machines.start(1);
        machines.run("shardwright status --wait-up").await;
        (machines, replaced)
    }

    fn host(&self, id: usize) -> String {
        let file = ClusterFile::load(&self.site.path("prod/cluster.json")).unwrap();
        file.nodes[id].endpoint.split(':').next().unwrap().to_owned()
    }

    fn machine(&self, id: usize) -> PathBuf {
        self.site.path(&self.host(id))
    }

    fn install(&self, id: usize) {
        let (prod, machine) = (self.site.path("prod"), self.machine(id));
        fs::create_dir_all(machine.join("tls")).unwrap();
        fs::copy(prod.join(format!("node-{id}.toml")), machine.join("node.toml")).unwrap();
        for name in tls_files(id) {
            fs::copy(prod.join("tls").join(&name), machine.join("tls").join(&name)).unwrap();
        }
    }

    fn command(&self, verb: &str, id: usize) -> Command {
        let mut command = shardwright(&format!("{verb} --config"));
        command.arg(self.machine(id).join("node.toml")).env("TOKIO_WORKER_THREADS", "2");
        command
    }

    fn start(&mut self, id: usize) {
        let log = self.site.path(&format!("node-{id}.log"));
        self.servers.insert(id, Process::logged(&mut self.command("node", id), &log));
    }

    fn shell(&self, script: &str) -> Command {
        let path =
            format!("{}:{}", self.site.path("bin").display(), std::env::var("PATH").unwrap());
        let mut shell = Command::new("sh");
        shell.args(["-ec", script]).current_dir(self.site.dir()).env("SITE", self.site.dir());
        shell.env("PATH", path).env("SHARDWRIGHT_CLUSTER", "prod/cluster.json");
        shell
    }

    async fn run(&self, script: &str) -> String {
        succeeds(&mut self.shell(script)).await
    }

    /// Checks that a machine has its own server's present files, and no others.
    fn assert_deployed(&self, id: usize) {
        let tls = self.machine(id).join("tls");
        assert_eq!(files::under(&tls).len(), 3, "on the machine of server {id}");
        for name in tls_files(id) {
            let wanted = fs::read(self.site.path("prod/tls").join(&name)).unwrap();
            assert!(fs::read(tls.join(&name)).unwrap() == wanted, "{name} of server {id}");
        }
    }

    /// What `systemctl` has been told, and on which hosts.
    fn told(&self) -> Vec<String> {
        fs::read_to_string(self.site.path("systemctl")).unwrap().lines().map(Into::into).collect()
    }
}

fn tls_files(id: usize) -> [String; 3] {
    ["ca.pem".into(), format!("node-{id}.pem"), format!("node-{id}.key")]
}

#[tokio::test]
async fn the_runbooks_send_each_key_to_its_own_machine_and_to_no_other() {
    let (machines, replaced) = Machines::new().await;
    let (deploy, steps) = rotation();
    let (before, first_ca) =
        (files::contents(&replaced), machines.run("cat prod/tls/ca.pem").await);
    for commands in [steps, printed("## Certificates are expiring")] {
        machines.run(&format!("{deploy}{commands}")).await;
        (0..6).for_each(|id| machines.assert_deployed(id));
    }
    assert!(!machines.run("cat prod/tls/ca.pem").await.contains(&first_ca));
    assert!(files::contents(&replaced) == before, "the replaced machine was sent files");

    // As after a break-in.
    let (host, before) = (machines.host(4), files::contents(&machines.machine(4).join("tls")));
    machines.run("shardwright cluster renew --dir prod").await;
    fails(&mut machines.shell(&format!("{deploy}deploy {host}0"))).await;
    machines.run(&format!("{deploy}deploy {host}")).await;
    machines.assert_deployed(5);
    assert!(files::contents(&machines.machine(4).join("tls")) == before);
}

#[tokio::test]
async fn the_runbooks_restart_and_inspect_the_machines_that_the_cluster_has_now() {
    let (mut machines, _) = Machines::new().await;
    machines.run(printed("## Restarting and upgrading")).await;
    assert_eq!(
        machines.told(),
        Vec::from_iter((0..6).map(|id| format!("restart {}", machines.host(id))))
    );

    // A host cannot be reached by `ssh`, although its server runs.
    let ssh = format!("ssh() {{ [ $1 != {} ]; }}\n", machines.host(2));
    fails(&mut machines.shell(&(ssh + printed("## Restarting and upgrading")))).await;

    machines.servers.clear();
    fs::remove_file(machines.site.path("systemctl")).unwrap();
    [0, 2].iter().for_each(|&id| fs::remove_dir_all(machines.machine(id)).unwrap());
    let (before_the_plan_is_copied, _) =
        printed("**On real machines,**").split_once("# 3.").unwrap();
    machines.run(before_the_plan_is_copied).await;
    assert_eq!(machines.told(), [format!("stop {}", machines.host(1))]);
    assert!(machines.site.path("prod/recovery.json").exists());
}
