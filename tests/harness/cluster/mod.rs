//! A cluster made with `cluster init`, `format` and `node`, whose servers are children of the test.

mod faults;
mod raft_log;
mod waiting;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::seq::SliceRandom;
use shardwright_client::{Client, ClusterFile, Config, Retries, SingleClient};
use shardwright_core::model::ids::{Owner, ServerId};

use super::{BUCKET, PATIENCE, Process, Site, UNCACHED, files, random, shardwright, succeeds};

/// Servers are named by their ids, from 0.
pub struct Cluster {
    servers: Vec<Server>,
    set_size: usize,
    file: ClusterFile,
    /// Whether servers that start from now on have a thread for each core, as they do for users, and not two.
    pub has_default_threads: bool,
    /// Whether they have a directory on their machine's own disk, as under the systemd unit. It is the site's.
    pub has_machine_dir: bool,
    /// This field is last, so that the servers are dead before their directories are removed.
    pub site: Site,
}

enum Server {
    Dead,
    Running(Process),
    Paused(Process),
}

impl Cluster {
    /// Starts a cluster with the default settings, and creates [`BUCKET`] in it.
    pub async fn new(servers: usize) -> Cluster {
        Cluster::tuned(servers, &[]).await
    }

    /// The same with no caches, so that no server's memory can hide what the disks have lost.
    pub async fn uncached(servers: usize) -> Cluster {
        Cluster::tuned(servers, &UNCACHED).await
    }

    /// The same, with these entries in every server's `[tuning]`.
    pub async fn tuned(servers: usize, tuning: &[(&str, usize)]) -> Cluster {
        let mut cluster = Cluster::formatted(servers).await;
        cluster.tune(&cluster.all(), tuning);
        cluster.open().await;
        cluster
    }

    /// A cluster that has never run.
    pub async fn formatted(servers: usize) -> Cluster {
        Cluster::formatted_sets(1, servers).await
    }

    /// The same with several sets, of `set_size` servers each.
    pub async fn formatted_sets(sets: usize, set_size: usize) -> Cluster {
        Cluster::formatted_on(Site::new(sets * set_size).await, sets, set_size, "").await
    }

    /// The same with one set, and these options of `cluster init`.
    pub async fn formatted_with(servers: usize, options: &str) -> Cluster {
        Cluster::formatted_on(Site::new(servers).await, 1, servers, options).await
    }

    /// Starts a cluster that will grow to so many servers in all.
    pub async fn with_room_for(servers: usize, later: usize) -> Cluster {
        let mut cluster = Cluster::formatted_on(Site::new(later).await, 1, servers, "").await;
        cluster.open().await;
        cluster
    }

    async fn formatted_on(site: Site, sets: usize, set_size: usize, options: &str) -> Cluster {
        let (hosts, port) = (vec!["127.0.0.1"; sets * set_size].join(","), site.port());
        let is_large = set_size > 25;
        let nodes = if is_large { 1 } else { set_size };
        let init = format!("cluster init --hosts {hosts} --nodes {nodes} --port {port} {options}");
        succeeds(shardwright(&init).arg("--dir").arg(site.dir())).await;
        if is_large {
            assert_eq!(sets, 1, "a large set is its cluster's only one");
            join_into_one_set(&site);
        }
        let file = ClusterFile::load(&site.path(ClusterFile::NAME)).unwrap();
        let mut cluster = Cluster {
            servers: Vec::new(),
            set_size,
            file,
            has_default_threads: false,
            has_machine_dir: false,
            site,
        };
        cluster.format_new_servers().await;
        cluster
    }

    /// Configures and formats one more set. It joins when the servers that this returns are started.
    pub async fn add_set(&mut self) -> Vec<usize> {
        self.add_set_of(self.set_size).await
    }

    /// The same for a set of any size.
    pub async fn add_set_of(&mut self, size: usize) -> Vec<usize> {
        let hosts = vec!["127.0.0.1"; size].join(",");
        let port = self.site.more_ports(2 * self.servers.len(), 2 * size);
        let add = format!("cluster add-set --nodes {size} --hosts {hosts} --port {port}");
        succeeds(shardwright(&add).arg("--dir").arg(self.site.dir())).await;
        self.reload();
        self.format_new_servers().await
    }

    /// Reads `cluster.json` again, after a command has changed it.
    pub fn reload(&mut self) {
        self.file = ClusterFile::load(&self.site.path(ClusterFile::NAME)).unwrap();
    }

    /// Formats the servers that `cluster.json` has gained, and returns them.
    pub async fn format_new_servers(&mut self) -> Vec<usize> {
        let new: Vec<_> = (self.servers.len()..self.file.nodes.len()).collect();
        self.servers.resize_with(self.file.nodes.len(), || Server::Dead);
        let format = async |&id: &usize| succeeds(&mut self.command("format", id)).await;
        futures::future::join_all(new.iter().map(format)).await;
        new
    }

    /// Starts the servers of a formatted cluster that are not running yet, and creates [`BUCKET`].
    ///
    /// A gateway that kept its values would hide lost shares from a test's reads. So unless it is
    /// tuned otherwise, it keeps them for 2.5 s, as it does when `recent_bytes` is given.
    pub async fn open(&mut self) {
        let is_default =
            |&id: &usize| !fs::read_to_string(self.config(id)).unwrap().contains("recent_");
        let ids = Vec::from_iter(self.all_but(&self.running()).into_iter().filter(is_default));
        self.tune(&ids, &[("recent_bytes", 96 * super::MIB)]);
        self.start(&self.all_but(&self.running()));
        self.serving().await;
        self.client().create_bucket(BUCKET).await.unwrap();
    }

    /// Has a set take new values again, after more than F of its servers have lost their shares.
    pub async fn reopen(&mut self, set: usize) {
        self.ordering().await;
        let mut reopen = shardwright(&format!("cluster reopen {set} --cluster"));
        succeeds(reopen.arg(self.site.path(ClusterFile::NAME))).await;
    }

    /// Adds so many entries to the Raft log, by the one request that is taken on an old history too.
    pub async fn lengthen_history(&self, entries: usize) {
        for _ in 0..entries {
            super::eventually("a refusal", async || match self.at(0).reopen_set(999).await {
                Err(error) if error.is_transient() => Err(error.into()),
                answer => Ok(answer.unwrap_err()),
            })
            .await;
        }
    }

    /// Changes settings, from these servers' next start.
    pub fn tune(&self, ids: &[usize], tuning: &[(&str, usize)]) {
        let entries = tuning.iter().map(|&(name, value)| (name.into(), (value as i64).into()));
        self.extend_tuning(ids, &entries.collect());
    }

    /// Lets any majority go on from its next start, whatever its disks are. An old one can then fork.
    pub fn trust_disks(&self) {
        self.switch_on("trust_disks_after_boot");
    }

    /// Gives the stopped servers the data directories in `tests/fixtures/version-VERSION`.
    pub fn take_old_directories(&self, version: impl std::fmt::Display) {
        let fixture =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/version-{version}"));
        let id = fs::read_to_string(fixture.join("cluster-id")).unwrap();
        for server in self.all() {
            let own_id = format!("{:016x}", self.owner(server).cluster);
            let config = fs::read_to_string(self.config(server)).unwrap();
            fs::write(self.config(server), config.replace(&own_id, id.trim())).unwrap();
            self.wipe(&[server]);
            // The id is the fixture's, so a test that was killed may have left one.
            self.site.remove_bookmark(server);
            super::files::copy(&fixture.join(format!("node-{server}")), self.data_dir(server));
        }
    }

    /// Makes a setting true, from every server's next start.
    pub fn switch_on(&self, name: &str) {
        self.extend_tuning(&self.all(), &[(name.into(), true.into())].into_iter().collect());
    }

    fn extend_tuning(&self, ids: &[usize], entries: &toml::Table) {
        for path in ids.iter().map(|&id| self.config(id)) {
            let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
            let table = config.entry("tuning").or_insert(toml::Table::new().into());
            table.as_table_mut().unwrap().extend(entries.clone());
            fs::write(path, config.to_string()).unwrap();
        }
    }
}

/// Turns the files of sets of one server into those that an earlier release wrote for one large set.
fn join_into_one_set(site: &Site) {
    let path = site.path(ClusterFile::NAME);
    let mut file = ClusterFile::load(&path).unwrap();
    let read = |path| fs::read_to_string(path).unwrap().parse::<toml::Table>().unwrap();
    let configs = Vec::from_iter(file.nodes.iter().map(|node| read(node.config.clone())));
    let peers = Vec::from_iter(configs.iter().map(|config| config["peers"][0].clone()));
    for (node, mut config) in file.nodes.iter_mut().zip(configs) {
        config.remove("voters");
        config.insert("peers".into(), peers.clone().into());
        fs::write(&node.config, config.to_string()).unwrap();
        node.set = 0;
    }
    fs::write(path, serde_json::to_vec(&file).unwrap()).unwrap();
}

/// Finding things.
impl Cluster {
    /// The cluster and server that this server's files name as their owner.
    pub fn owner(&self, id: usize) -> Owner {
        let config: toml::Table = fs::read_to_string(self.config(id)).unwrap().parse().unwrap();
        let cluster = u64::from_str_radix(config["cluster"].as_str().unwrap(), 16).unwrap();
        Owner { cluster, server: ServerId(id as u16) }
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.servers.len()).collect()
    }

    pub fn all_but(&self, ids: &[usize]) -> Vec<usize> {
        self.all().into_iter().filter(|id| !ids.contains(id)).collect()
    }

    /// The servers that have been neither killed nor paused.
    pub fn running(&self) -> Vec<usize> {
        let is_running = |&id: &usize| matches!(self.servers[id], Server::Running(_));
        self.all().into_iter().filter(is_running).collect()
    }

    pub fn set(&self, set: usize) -> Vec<usize> {
        self.file
            .nodes
            .iter()
            .filter(|node| usize::from(node.set) == set)
            .map(|node| node.id.into())
            .collect()
    }

    pub fn set_of(&self, id: usize) -> usize {
        self.file.nodes[id].set.into()
    }

    pub fn running_in(&self, set: usize) -> Vec<usize> {
        self.running().into_iter().filter(|&id| self.set_of(id) == set).collect()
    }

    /// As many running servers of each set as it can lose, the leader first, and none of `sparing`.
    pub async fn minorities(&mut self, sparing: &[usize]) -> Vec<usize> {
        let ids = self.leader_and_others(self.running().len()).await;
        let minority = |set| {
            let members = self.set(set);
            let faults = members.len() / 2;
            let may_go = move |id: &usize| members.contains(id) && !sparing.contains(id);
            ids.iter().copied().filter(may_go).take(faults)
        };
        (0..=self.set_of(self.servers.len() - 1)).flat_map(minority).collect()
    }

    /// The leader, and then other running servers at random: `count` in all.
    pub async fn leader_and_others(&mut self, count: usize) -> Vec<usize> {
        let (leader, mut ids) = (self.leader().await, self.running());
        ids.shuffle(&mut random::Seeded);
        ids.sort_by_key(|&id| id != leader);
        ids[..count].to_vec()
    }

    pub fn endpoint(&self, id: usize) -> &str {
        &self.file.nodes[id].endpoint
    }

    pub fn pid(&self, id: usize) -> u32 {
        match &self.servers[id] {
            Server::Running(process) | Server::Paused(process) => process.pid(),
            Server::Dead => panic!("server {id} is dead"),
        }
    }

    pub fn config(&self, id: usize) -> &Path {
        &self.file.nodes[id].config
    }

    pub fn data_dir(&self, id: usize) -> &Path {
        &self.file.nodes[id].data_dir
    }

    /// Where tests put a server's drives. Nothing is there until `drive add` has been run.
    pub fn drive(&self, id: usize, number: usize) -> PathBuf {
        self.site.path(&format!("node-{id}.drives/{number}"))
    }

    /// All that a server has printed, in all its runs.
    pub fn log(&self, id: usize) -> String {
        fs::read_to_string(self.log_path(id)).unwrap()
    }

    fn log_path(&self, id: usize) -> PathBuf {
        self.site.path(&format!("node-{id}.log"))
    }

    /// The bytes allocated to all data directories.
    pub fn disk_bytes(&self) -> u64 {
        self.all().into_iter().map(|id| files::allocated_bytes(self.data_dir(id))).sum()
    }

    /// Panics unless the data directories take less than `limit` times `live_bytes`.
    #[track_caller]
    pub fn assert_disk_under(&self, limit: f64, live_bytes: u64) {
        let ratio = self.disk_bytes() as f64 / live_bytes as f64;
        println!("{live_bytes} live bytes take {ratio:.3} times as much disk");
        assert!(ratio < limit, "the disks hold {ratio:.3} times the live bytes");
        let least = self.set_size as f64 / self.set_size.div_ceil(2) as f64;
        assert!(ratio > least, "{ratio:.3} is too little to survive a minority's failure");
    }

    /// The timeout is long, so that a server's own answer is heard even on a busy machine.
    pub fn credentials(&self) -> Config {
        Config::from(&self.file).with_timeout(PATIENCE / 4)
    }

    /// A client that fails over between the servers that are running now.
    pub fn client(&self) -> Client {
        self.client_of(&self.running())
    }

    /// A client that retries, at these servers only.
    pub fn client_of(&self, ids: &[usize]) -> Client {
        let endpoints: Vec<_> = ids.iter().map(|&id| self.endpoint(id)).collect();
        let retries = Retries { give_up_after: PATIENCE / 2, repeat_overwrites: true };
        Client::with_retries(&endpoints, &self.credentials(), retries).unwrap()
    }

    /// A client that makes one attempt at one server.
    pub fn at(&self, id: usize) -> SingleClient {
        SingleClient::single(self.endpoint(id), &self.credentials()).unwrap()
    }

    /// `shardwright VERB --config …` for one server.
    pub fn command(&self, verb: &str, id: usize) -> Command {
        let mut command = shardwright(verb);
        command.arg("--config").arg(self.config(id)).env("TOKIO_WORKER_THREADS", "2");
        if self.has_default_threads {
            command.env_remove("TOKIO_WORKER_THREADS");
        }
        if self.has_machine_dir {
            command.env("SHARDWRIGHT_MACHINE_DIR", self.site.path("machine"));
        }
        command
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.assert_none_has_ended();
            for id in self.all().into_iter().filter(|&id| self.log_path(id).exists()) {
                assert!(!self.log(id).contains("panicked"), "server {id} has panicked");
            }
        }
    }
}
