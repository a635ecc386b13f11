//! Faults that strike at the instants of an election, which is otherwise over too soon to be hit often.

use std::time::Duration;

use futures::future::{Either, join, select};

use super::Injector;
use super::gray::{ActiveGrayFaults, GrayFault, Symptom};
use super::rollbacks::Backup;
use crate::cluster::{Cluster, End};
use crate::network::both_ways;
use crate::rng::SimRng;
use crate::trace::{count, say};

/// How long an election is waited for. One after a restart may take the servers' whole deadline.
pub const WATCH: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_micros(500);

/// A moment of an election.
#[derive(Clone, Copy, Debug)]
pub enum Instant {
    /// A voter has written to its disk in a later term. It is the candidate, or about to vote.
    NewTerm,
    /// A voter has begun to believe that it leads.
    NewLeader,
}

impl Instant {
    pub fn random(rng: &mut SimRng) -> Instant {
        rng.pick(&[Instant::NewTerm, Instant::NewTerm, Instant::NewLeader])
    }

    /// Waits until this happens to one of these voters, and then for about as long as a few frames
    /// and syncs take. Returns that voter, or `None` if the deadline has come first.
    pub async fn wait(
        self,
        cluster: &Cluster,
        voters: &[usize],
        deadline: Duration,
    ) -> Option<usize> {
        let operations = |id| cluster.disk(id).operations();
        let mut seen = Vec::from_iter(voters.iter().map(|&id| (id, operations(id))));
        let first_term = cluster.members(0).map(|id| cluster.durable_term(id)).max().unwrap_or(0);
        while cluster.world.now() < deadline {
            cluster.sleep(POLL).await;
            // Asking a server is costly, so only those whose disks have been busy are asked.
            let found = seen.iter_mut().find_map(|(id, seen)| {
                let is_busy = std::mem::replace(seen, operations(*id)) != *seen;
                let has_come = is_busy
                    && cluster.term(*id) > first_term
                    && (matches!(self, Instant::NewTerm) || cluster.leads(*id));
                has_come.then_some(*id)
            });
            if found.is_some() {
                cluster.sleep(cluster.world.with_rng(|rng| rng.micros(1..=20_000))).await;
                return found;
            }
        }
        None
    }

    /// A fault that pauses or cuts off the voter to which this has just happened.
    pub fn strike(self, cluster: &Cluster, id: usize) -> GrayFault {
        say(format_args!("s{id} is struck at this instant: {self:?}"));
        count(&format!("fault: at an instant of an election, {self:?}"));
        let peers = Vec::from_iter(cluster.members(0).filter(|&peer| peer != id));
        let symptoms = [Symptom::Paused, Symptom::Paused, Symptom::Cut(both_ways(&[id], &peers))];
        GrayFault::lasting(cluster.world.with_rng(|rng| rng.pick(&symptoms)))
    }
}

impl Injector {
    /// Pauses the leader, and then hits whichever voter moves to succeed it. At that moment some
    /// voters' disks may be rolled back to before the election, and the old leader may resume.
    pub(super) async fn interrupt_election(&mut self) {
        let cluster = self.cluster.clone();
        let Some(leader) = cluster.leader() else { return };
        let others = Vec::from_iter(cluster.members(0).filter(|&id| id != leader));
        let backups = Vec::from_iter(others.iter().map(|&id| Backup::take(&cluster, id)));
        let deposed =
            ActiveGrayFaults::new(&cluster, [(leader, GrayFault::lasting(Symptom::Paused))]);

        let instant = Instant::random(&mut self.rng);
        let deadline = self.until.min(cluster.world.now() + WATCH);
        let (wait, early_end) = (instant.wait(&cluster, &others, deadline), self.early_end.clone());
        let successor = match select(Box::pin(wait), Box::pin(early_end.signalled())).await {
            Either::Left((Some(successor), _)) => successor,
            _ => return deposed.heal().await,
        };
        let struck =
            ActiveGrayFaults::new(&cluster, [(successor, instant.strike(&cluster, successor))]);

        if self.rng.chance(0.6) {
            let mut forgetful = self.victims_in(0);
            self.keep_to_budget(&mut forgetful);
            let restored = others.iter().zip(&backups);
            for (&id, backup) in
                restored.filter(|(id, _)| **id != successor && forgetful.contains(id))
            {
                count("fault: a disk goes back to before an election");
                cluster.stop(id, End::PowerCut);
                backup.restore(&cluster);
                cluster.start(id);
            }
        }
        join(self.fork().endure(deposed, 2000), self.endure(struck, 10_000)).await;
    }

    /// Gives F voters several gray faults each. Those whose disks are
    /// harmed come first, since they count anyway.
    pub(super) async fn degrade_minority(&mut self) {
        count("fault: a minority with gray faults");
        let cluster = self.cluster.clone();
        let mut faulty = self.rng.sample(cluster.members(0).collect(), usize::MAX);
        let leader = cluster.leader().filter(|_| self.rng.chance(0.5));
        faulty.sort_by_key(|&id| (!cluster.is_harmed(id), Some(id) != leader));
        faulty.truncate(cluster.shape.faults().into());
        let active = ActiveGrayFaults::at_random(&cluster, &faulty, &mut self.rng);
        self.endure(active, 20_000).await;
    }

    async fn endure(&mut self, active: ActiveGrayFaults, max_ms: u64) {
        self.linger(max_ms).await;
        active.heal().await;
    }
}
