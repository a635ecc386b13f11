//! `cluster replace`. Each machine has a copy of its files, which nobody updates.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use shardwright_client::{NodeState, NodeStatus};

use super::command;
use crate::harness::{Cluster, KIB, MIB, Process, UNCACHED, Values, files};
use crate::harness::{fails, shardwright, succeeds};

const SIZES: [usize; 4] = [100, 30 * KIB, 300 * KIB, MIB];

struct Fleet {
    cluster: Cluster,
    /// For each server id, the configuration on the machine that has that id now.
    configs: BTreeMap<usize, PathBuf>,
    machines: usize,
}

impl Fleet {
    async fn new(set_size: usize) -> Fleet {
        Fleet::tuned(set_size, &[]).await
    }

    async fn tuned(set_size: usize, tuning: &[(&str, usize)]) -> Fleet {
        let cluster = Cluster::formatted_sets(2, set_size).await;
        cluster.tune(&cluster.all(), &[&UNCACHED, tuning].concat());
        let mut fleet = Fleet { cluster, configs: BTreeMap::new(), machines: 0 };
        for id in fleet.cluster.all() {
            let data_dir = fleet.cluster.data_dir(id).to_owned();
            let machine = fleet.install(id);
            fs::rename(data_dir, machine.join(format!("node-{id}"))).unwrap();
        }
        fleet.start(&fleet.cluster.all());
        fleet.cluster.open().await;
        fleet
    }

    /// Copies a server's files to a new machine.
    fn install(&mut self, id: usize) -> PathBuf {
        let (site, name) = (&self.cluster.site, format!("node-{id}.toml"));
        let machine = site.path(&format!("machine-{}", self.machines));
        files::copy(&site.path("tls"), &machine.join("tls"));
        fs::copy(site.path(&name), machine.join(&name)).unwrap();
        self.configs.insert(id, machine.join(name));
        self.machines += 1;
        machine
    }

    fn start(&mut self, ids: &[usize]) {
        ids.iter().for_each(|id| self.cluster.start_with(*id, &mut node(&self.configs[id])));
    }

    /// Starts a new machine in place of a dead server. Returns the old machine's configuration.
    async fn replace(&mut self, id: usize) -> PathBuf {
        let old = self.prepare_successor(id).await;
        self.start(&[id]);
        old
    }

    /// The same, but the successor is not started.
    async fn prepare_successor(&mut self, id: usize) -> PathBuf {
        let (old, servers) = (self.configs[&id].clone(), self.cluster.all().len());
        // The port lies above those of the first machines, and the peer ports of earlier
        // replacements.
        let (set_size, nth) = (servers / 2, self.machines - servers);
        let used = 2 * servers + nth + nth / set_size * set_size;
        let port = self.cluster.site.more_ports(used, set_size + 1);
        let replace = format!("cluster replace {id} --host 127.0.0.1:{port}");
        let advice = succeeds(&mut command(&self.cluster, &replace)).await;
        assert!(advice.contains(&format!("node --config node-{id}.toml")), "{advice}");
        self.cluster.reload();
        assert_eq!(self.cluster.endpoint(id), format!("127.0.0.1:{port}"));
        self.install(id);
        old
    }

    /// Waits for repair. Returns each server's incarnation.
    async fn settle(&mut self) -> Vec<u32> {
        self.cluster.settled().await.nodes.iter().map(|node| node.incarnation).collect()
    }

    /// Starts a machine that has been replaced, which must find that out and stop.
    async fn start_replaced_machine(&self, config: &Path) {
        let log = self.cluster.site.path("ghost.log");
        fs::write(&log, "").unwrap();
        assert!(Process::logged(&mut node(config), &log).exit().await.success());
        assert!(fs::read_to_string(log).unwrap().contains("another machine has replaced this one"));
    }
}

fn node(config: &Path) -> Command {
    let mut command = shardwright("node --config");
    command.arg(config).env("TOKIO_WORKER_THREADS", "2");
    command
}

#[tokio::test]
async fn several_machines_of_two_sets_are_replaced_and_then_relied_on() {
    let mut fleet = Fleet::new(5).await;
    let mut values = Values::write(&fleet.cluster.client(), SIZES).await;
    let dead = fleet.cluster.minorities(&[]).await;
    fleet.cluster.kill(&dead);
    values.write_more(&fleet.cluster.client(), SIZES).await;
    for &id in &dead {
        fleet.replace(id).await;
    }
    let expected: Vec<_> = (0..10).map(|id| 1 + u32::from(dead.contains(&id))).collect();
    assert_eq!(fleet.settle().await, expected);

    // A power cut, after which the successors are needed for every majority and every read.
    let (all, absent) = (fleet.cluster.all(), fleet.cluster.minorities(&dead).await);
    fleet.cluster.kill(&all);
    fleet.start(&fleet.cluster.all_but(&absent));
    fleet.cluster.serving().await;
    for id in fleet.cluster.running() {
        values.write_more(&fleet.cluster.client_of(&[id]), [30 * KIB]).await;
        values.check(&fleet.cluster.client_of(&[id])).await;
    }
}

#[tokio::test]
async fn subscribers_with_old_files_find_a_first_set_that_has_wholly_moved() {
    let mut fleet = Fleet::new(3).await;
    let values = Values::write(&fleet.cluster.client_of(&[0, 3]), SIZES).await;
    for id in fleet.cluster.set(0) {
        fleet.cluster.kill(&[id]);
        fleet.replace(id).await;
        fleet.settle().await;
    }
    fleet.cluster.kill(&fleet.cluster.all());
    fleet.start(&fleet.cluster.all());
    assert_eq!(fleet.settle().await, [2, 2, 2, 1, 1, 1]);
    values.check(&fleet.cluster.client_of(&[4])).await;
}

#[tokio::test]
async fn a_replaced_machine_that_comes_back_is_turned_away() {
    let (mut fleet, mut ghosts) = (Fleet::new(3).await, Vec::new());
    let mut values = Values::write(&fleet.cluster.client(), SIZES).await;
    for id in [1, 4] {
        fleet.cluster.kill(&[id]);
        ghosts.push((id, fleet.replace(id).await));
    }
    assert_eq!(fleet.settle().await, [1, 2, 1, 1, 2, 1]);
    for (_, config) in &ghosts {
        fleet.start_replaced_machine(config).await;
        values.write_more(&fleet.cluster.client(), SIZES).await;
    }

    // The old machine is also refused with an empty disk, after all have restarted, and while its
    // successor is down.
    fleet.cluster.kill(&fleet.cluster.all());
    fleet.start(&[0, 2, 3, 5]);
    fleet.cluster.serving().await;
    for (id, config) in &ghosts {
        fs::remove_dir_all(config.with_file_name(format!("node-{id}"))).unwrap();
        fleet.start_replaced_machine(config).await;
    }
    fleet.start(&[1, 4]);
    assert_eq!(fleet.settle().await, [1, 2, 1, 1, 2, 1]);
    values.check(&fleet.cluster.client()).await;
}

#[tokio::test]
async fn a_machine_that_was_only_paused_or_not_even_that_gives_way() {
    let mut fleet = Fleet::new(3).await;
    let values = Values::write(&fleet.cluster.client_of(&[0, 3]), SIZES).await;
    for (id, is_paused) in [(0, true), (3, true), (1, false), (4, false)] {
        let mut old = fleet.cluster.release(&[id]).remove(0);
        if is_paused {
            old.pause();
        }
        fleet.replace(id).await;
        fleet.settle().await;
        old.signal(Signal::CONT);
        assert!(old.exit().await.success());
    }
    assert_eq!(fleet.settle().await, [2, 2, 1, 2, 2, 1]);
    values.check(&fleet.cluster.client()).await;
}

/// Here the old machine runs from the very files that the command rewrites.
#[tokio::test]
async fn a_replaced_server_that_restarts_itself_does_not_become_its_successor() {
    let mut cluster = Cluster::new(3).await;
    let make_it_restart =
        |cluster: &Cluster| fs::remove_file(cluster.data_dir(2).join("identity")).unwrap();
    cluster.settled().await;
    let replace = format!("cluster replace 2 --host {}", cluster.endpoint(2));
    succeeds(&mut command(&cluster, &replace)).await;
    make_it_restart(&cluster);
    assert!(cluster.exit(2).await.success());
    assert!(cluster.log(2).contains("another machine has replaced this one"));

    // The successor itself may restart.
    cluster.start(&[2]);
    cluster.rejoined(2, 2).await;
    make_it_restart(&cluster);
    cluster.rejoined(2, 3).await;
}

#[tokio::test]
async fn a_replacement_that_cannot_be_is_refused() {
    let cluster = Cluster::formatted_sets(2, 3).await;
    let taken = format!("1 --host {}", cluster.endpoint(0));
    let before = fs::read(cluster.config(1)).unwrap();
    for (wrong, complaint) in
        [("6 --host a", "no server 6"), (&taken, "two servers"), ("1 --host a/b", "not a host")]
    {
        let said = fails(&mut command(&cluster, &format!("cluster replace {wrong}"))).await;
        assert!(said.contains(complaint), "{said}");
    }
    assert_eq!(fs::read(cluster.config(1)).unwrap(), before);
}

/// The runbook for real machines. The survivor remembers an earlier move of server 0, which is now wrong.
#[tokio::test]
async fn a_lost_first_set_is_recovered_onto_new_machines() {
    let mut fleet = Fleet::new(3).await;
    fleet.cluster.kill(&[0]);
    fleet.replace(0).await;
    fleet.cluster.client_of(&[1]).drain_set(0).await.unwrap();
    let mut values = Values::write(&fleet.cluster.client_of(&[3, 4, 5]), SIZES).await;
    fleet.cluster.until(1, "set 0 to hold nothing", |it| it.sets[0].live_bytes == 0).await;
    fleet.settle().await;
    fleet.cluster.kill(&[0, 1, 2]);
    fleet.prepare_successor(0).await;
    let old_machine = fleet.prepare_successor(1).await;

    let on_host = |id, options: &str| {
        let mut command = shardwright(&format!("cluster recover {options} --config"));
        command.arg(&fleet.configs[&id]);
        command
    };
    let site = &fleet.cluster.site;
    fs::write(site.path("report.json"), succeeds(&mut on_host(2, "")).await).unwrap();
    let mut compare = command(&fleet.cluster, "cluster recover --yes");
    succeeds(compare.arg("--reports").arg(site.path("report.json"))).await;
    for id in [2, 1, 0] {
        fs::copy(fleet.cluster.config(id), &fleet.configs[&id]).unwrap();
        succeeds(on_host(id, "--yes").arg("--plan").arg(site.path("recovery.json"))).await;
    }
    // The lost machines may have revoked the operator's key, so the cluster's file has a new one.
    let former = fleet.cluster.at(2);
    fleet.cluster.reload();
    // The survivor needs server 0 for a majority.
    fleet.start(&[0, 2]);
    values.write_more(&fleet.cluster.client_of(&[0, 2]), SIZES).await;
    fleet.start(&[1]);
    fleet.settle().await;
    assert_eq!(former.credentials_page(None).await.unwrap_err().status(), Some(403));

    fleet.start_replaced_machine(&old_machine).await;
    fleet.cluster.kill(&[2]);
    values.write_more(&fleet.cluster.client_of(&[3, 4, 5]), SIZES).await;
    values.check(&fleet.cluster.client_of(&[3, 4, 5])).await;
}

/// The runbook for larger machines, in which the old ones still run.
#[tokio::test]
async fn a_machine_counts_as_a_failure_from_the_moment_that_it_is_given_a_successor() {
    let mut fleet = Fleet::new(3).await;
    let values = Values::write(&fleet.cluster.client_of(&[0, 3]), SIZES).await;
    for (id, next) in [(3, 4), (0, 1)] {
        fleet.settle().await;
        let mut old = fleet.cluster.release(&[id]).remove(0);
        fleet.prepare_successor(id).await;
        let said = fails(&mut command(&fleet.cluster, "status --wait-up --timeout 1")).await;
        assert!(said.contains("its replacement has not started"), "{said}");
        fails(&mut command(&fleet.cluster, &format!("may-stop --server {next}"))).await;

        let before = fs::read(fleet.cluster.site.path("cluster.json")).unwrap();
        let replace = format!("cluster replace {next} --host 127.0.0.2");
        let said = fails(&mut command(&fleet.cluster, &replace)).await;
        assert!(said.contains("cannot spare it"), "{said}");
        assert_eq!(fs::read(fleet.cluster.site.path("cluster.json")).unwrap(), before);

        fleet.start(&[id]);
        succeeds(&mut command(&fleet.cluster, "status --wait-up")).await;
        assert!(old.exit().await.success());
    }
    fleet.cluster.kill(&[1, 4]);
    values.check(&fleet.cluster.client()).await;
    let mut replace = command(&fleet.cluster, "cluster replace 5 --host 127.0.0.2");
    assert!(fails(&mut replace).await.contains("cannot spare it"));
    succeeds(replace.arg("--force")).await;
}

#[tokio::test]
async fn the_wait_for_all_servers_includes_a_set_that_has_never_started() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.start(&cluster.set(0));
    cluster.settled().await;
    let said = fails(&mut command(&cluster, "status --wait-up --timeout 1")).await;
    assert!(said.contains("server 3 is down"), "{said}");
    assert!(succeeds(&mut command(&cluster, "status")).await.contains("3 of 6 up"));
    cluster.start(&cluster.set(1));
    succeeds(&mut command(&cluster, "status --wait-up")).await;

    // Its peers have not missed its pings yet.
    cluster.pause(&[5]);
    fails(&mut command(&cluster, "status --wait-up --timeout 1")).await;
}

#[tokio::test]
async fn servers_that_lose_their_disks_find_peers_and_voters_that_have_all_moved() {
    // With so small a log, an empty voter needs a snapshot.
    let mut fleet = Fleet::tuned(3, &[("log_keep_bytes", 4096), ("checkpoint_bytes", 4096)]).await;
    let values = Values::write(&fleet.cluster.client_of(&[0, 3]), [KIB; 100]).await;
    for ids in [&[0, 3][..], &[1, 4], &[2]] {
        fleet.cluster.kill(ids);
        for &id in ids {
            fleet.replace(id).await;
        }
        fleet.settle().await;
    }
    // The file of 0 has none of its peers right, and that of 5 nobody at all.
    fleet.cluster.kill(&[0, 5]);
    for id in [0, 5] {
        fs::remove_dir_all(fleet.configs[&id].with_file_name(format!("node-{id}"))).unwrap();
    }
    fleet.start(&[0, 5]);
    assert_eq!(fleet.settle().await, [3, 2, 2, 2, 2, 2]);
    fleet.cluster.kill(&[1, 4]);
    values.check(&fleet.cluster.client_of(&[0, 5])).await;
}

#[tokio::test]
async fn a_server_that_loses_its_disk_finds_peers_whose_addresses_changed_before_they_first_ran() {
    let mut cluster = Cluster::formatted(3).await;
    // With so small a log, an empty voter needs a snapshot.
    cluster.tune(&cluster.all(), &[("log_keep_bytes", 4096), ("checkpoint_bytes", 4096)]);
    let mut stale: toml::Table = fs::read_to_string(cluster.config(0)).unwrap().parse().unwrap();
    // Nothing listens on these ports.
    [1, 2].into_iter().for_each(|id| stale["peers"][id] = format!("127.0.0.1:{id}").into());
    let stale_path = cluster.config(0).with_file_name("stale.toml");
    fs::write(&stale_path, stale.to_string()).unwrap();
    cluster.start(&cluster.all());
    cluster.open().await;
    let values = Values::write(&cluster.client(), [KIB; 100]).await;
    cluster.settled().await;

    cluster.kill(&[0]);
    cluster.wipe(&[0]);
    cluster.start_with(0, &mut node(&stale_path));
    cluster.rejoined(0, 2).await;
    cluster.settled().await;
    values.check(&cluster.client_of(&[0])).await;
}

#[tokio::test]
async fn a_set_that_was_down_while_all_voters_moved_finds_them() {
    let mut fleet = Fleet::new(3).await;
    fleet.settle().await;
    let others = fleet.cluster.set(1);
    fleet.cluster.kill(&others);
    for id in 0..3 {
        fleet.cluster.kill(&[id]);
        fleet.replace(id).await;
        let is_up = |node: &NodeStatus| node.state == NodeState::Up;
        fleet.cluster.until(id, "the move", |it| it.nodes.iter().take(3).all(is_up)).await;
    }
    fleet.start(&others);
    succeeds(&mut command(&fleet.cluster, "status --wait-up --timeout 8")).await;
}
