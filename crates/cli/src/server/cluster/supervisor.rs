//! What `cluster up` does while it runs: it keeps the processes and `cluster.json` in step with the
//! roster, and reports deaths. It never restarts a server, so that people can try failures.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::ProgressIterator;
use shardwright_client::{ClusterNode, Phase};
use shardwright_core::model::ids::{ServerId, SetId};
use tokio::time::{MissedTickBehavior, interval};

use super::directory::Directory;
use super::roster::{Roster, RosterLock};
use super::servers::{Death, Servers, Starting, log_tail};
use super::terminal::{program, say, server_bar};
use crate::client::fetch_status::fetch_status;
use crate::server::config::Config;

const ROSTER_PERIOD: Duration = Duration::from_millis(100);
/// When many servers die at once, only this many get a line each.
const MAX_DEATHS_LISTED: usize = 12;

pub struct Supervisor<'a> {
    dir: &'a Directory,

    /// Any server's configuration, for what all have in common.
    voter: Config,
    /// The roster as it was when it was last acted on.
    roster: Roster,
    /// The servers of the sets that the cluster has, dead or alive.
    members: BTreeMap<ServerId, ClusterNode>,
    servers: Servers,
}

impl<'a> Supervisor<'a> {
    pub fn new(dir: &'a Directory, voter: &Config, roster: Roster) -> Supervisor<'a> {
        let (members, servers) = Default::default();
        Supervisor { dir, voter: voter.clone(), roster, members, servers }
    }

    pub fn members(&self) -> Vec<ClusterNode> {
        self.members.values().cloned().collect()
    }

    /// Starts the servers, and publishes `cluster.json` once they all serve.
    pub async fn start(&mut self, configs: &[Config]) -> Result<()> {
        for config in configs.iter().progress_with(server_bar("Starting", configs.len())) {
            self.launch(config)?;
        }
        let mut starting = Starting::new(self.dir, configs)?;
        loop {
            let death = tokio::select! {
                () = starting.wait(self.dir) => break,
                death = self.servers.next_death() => death?,
            };
            if !self.is_of_removed_set(&death).await? {
                let why = log_tail(&self.dir.log_path(death.id));
                bail!("server {} failed to start ({}):\n{why}", death.id, death.status);
            }
            starting.retain(|id| self.members.contains_key(&id));
        }
        self.dir.publish(&self.voter, self.members())
    }

    /// Returns only if the directory cannot be used.
    pub async fn watch(&mut self) -> Result<()> {
        let mut ticks = interval(ROSTER_PERIOD);
        let mut deaths = Vec::new();
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                death = self.servers.next_death() => {
                    let death = death?;
                    if !self.is_of_removed_set(&death).await? {
                        deaths.push(death);
                    }
                }
                _ = ticks.tick() => {
                    if Roster::read(self.dir.path())? != self.roster {
                        self.follow_roster()?;
                    }
                    self.report_deaths(std::mem::take(&mut deaths));
                }
            }
        }
    }

    pub async fn stop(self) {
        self.servers.kill_all().await;
    }

    fn launch(&mut self, config: &Config) -> Result<()> {
        let pid = self.servers.start(self.dir, config.id)?;
        let node = self.dir.describe(config, config.s3_listen.clone(), Some(pid));
        self.members.insert(config.id, node);
        Ok(())
    }

    fn follow_roster(&mut self) -> Result<()> {
        let _roster_lock = RosterLock::take(self.dir.path())?;
        let roster = Roster::read(self.dir.path())?;
        for &set in &(&roster.added - &self.roster.added) {
            // A set that cannot start is reported, but does not stop the rest of the cluster.
            let configs = self.dir.read_set(self.dir.numbering(&self.voter)?.span(set));
            match configs.and_then(|all| all.iter().try_for_each(|config| self.launch(config))) {
                Ok(()) => say!("Set {} has been added.", set.0),
                Err(error) => say!("Cannot start set {}: {error:#}", set.0),
            }
        }
        roster.removed.iter().for_each(|&set| self.stop_set(set));
        self.roster = roster;
        self.dir.publish(&self.voter, self.members())
    }

    /// Whether a server exited because its set was removed. One that was told to stop has the same
    /// exit status, so this asks the cluster.
    async fn is_of_removed_set(&mut self, death: &Death) -> Result<bool> {
        let Some(set) = self.members.get(&death.id).map(|node| SetId(node.set)) else {
            return Ok(true);
        };
        if death.status.success() {
            let endpoints: Vec<_> =
                self.members.values().map(|node| node.endpoint.clone()).collect();
            let status = fetch_status(&endpoints, &self.dir.client_config(&self.voter))
                .await
                .unwrap_or_default();
            if status.sets.iter().any(|it| it.id == set.0 && it.phase == Phase::Removed) {
                RosterLock::take(self.dir.path())?.note_removed(set)?;
                self.stop_set(set);
            }
        }
        Ok(!self.members.contains_key(&death.id))
    }

    fn stop_set(&mut self, set: SetId) {
        let before = self.members.len();
        for (id, _) in self.members.extract_if(.., |_, node| node.set == set.0) {
            self.servers.kill(id);
        }
        if self.members.len() < before {
            say!("Set {} has been removed, and its servers have stopped.", set.0);
        }
    }

    fn report_deaths(&self, mut deaths: Vec<Death>) {
        deaths.retain(|death| self.members.contains_key(&death.id));
        for Death { id, status } in deaths.iter().take(MAX_DEATHS_LISTED) {
            say!(
                "Server {id} has ended ({status}). Bring it back with: {} node --config {}",
                program(),
                self.dir.config_path(*id).display()
            );
        }
        if deaths.len() > MAX_DEATHS_LISTED {
            say!("So have {} more servers.", deaths.len() - MAX_DEATHS_LISTED);
        }
    }
}
