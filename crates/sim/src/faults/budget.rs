//! The fault budget: how many voters are faulty, by the simulator's own record of what it has done.
//!
//! A voter is faulty if its disk is lost, old or rotten, or if it is down, paused or slow, or its
//! disk fails requests. A broken link makes one of its ends faulty. The count is that of the fewest
//! voters that explain all the faults, which is a minimum vertex cover of the broken pairs. What a
//! server has seen, or could have heard, plays no part.
//!
//! Crashes, pauses and partitions alone may cost only time, so they may hit any number of servers
//! for any time. They count only while some voter's Raft log has forgotten something, and only once
//! they have lasted for longer than [`GRACE`]. That is the one assumption about time that the
//! servers may make. They may not make it for a log that was restored by copying files.
//!
//! Random faults are drawn without regard to the budget. When they make more than F voters faulty,
//! all those in progress are ended early.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::cluster::Cluster;
use crate::trace::{count, say};
use crate::world::Pid;

/// How long any number of voters may be out of touch, and still exchange messages "in good time".
/// The servers wait for 5 s. The difference is what they have for starting and for being heard.
pub const GRACE: Duration = Duration::from_millis(4500);
/// The same for voters that go on pinging each other, and whose disks are merely slow. The servers
/// wait for 10 s.
const SLOW_DISK_GRACE: Duration = Duration::from_millis(9500);
/// Two voters must be in touch for this long to end an outage. A shorter contact may be of no use.
const CONTACT: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(25);

/// Two voters, the lower id first.
type Pair = (usize, usize);

/// A period in which two voters cannot count on exchanging messages. It is tracked for the pair,
/// since short faults of either voter and of their link may follow each other.
#[derive(Clone, Copy)]
struct Outage {
    first: Duration,
    last: Duration,
    /// There has been more to it than slow disks.
    is_silent: bool,
}

impl Outage {
    fn is_long(self) -> bool {
        self.last - self.first > if self.is_silent { GRACE } else { SLOW_DISK_GRACE }
    }
}

/// The record of the faults that count. It must be brought up to date at every [`TICK`].
#[derive(Default)]
struct Budget {
    /// Set once a server has run on a Raft log that has forgotten something. Until then nothing can
    /// depend on what that disk holds.
    is_in_force: bool,
    /// The process of each voter at the last tick, which shows a restart between two ticks.
    processes: Vec<Option<Pid>>,
    outages: BTreeMap<Pair, Outage>,
}

impl Budget {
    /// Looks at the cluster, and says whether more than F voters are faulty.
    fn is_overdrawn(&mut self, cluster: &Cluster) -> bool {
        self.record(cluster);
        let harmed = Vec::from_iter(cluster.members(0).filter(|&id| cluster.is_harmed(id)));
        let long = self.outages.iter().filter(|(_, outage)| outage.is_long());
        let unexplained =
            long.map(|(&pair, _)| pair).filter(|(a, b)| !harmed.contains(a) && !harmed.contains(b));
        let left = usize::from(cluster.shape.faults()).checked_sub(harmed.len());
        self.is_in_force && left.is_none_or(|left| !can_cover(&Vec::from_iter(unexplained), left))
    }

    fn record(&mut self, cluster: &Cluster) {
        let processes = Vec::from_iter(cluster.members(0).map(|id| Some(cluster.process(id)?.0)));
        let earlier = std::mem::replace(&mut self.processes, processes.clone());
        let forgetful = Vec::from_iter(cluster.members(0).filter(|&id| cluster.may_mislead(id)));
        // Nobody waits for anybody while no voter runs, so a power cut of all may last for any time.
        if forgetful.is_empty() || processes.iter().all(Option::is_none) {
            self.is_in_force = false;
            self.outages.clear();
        }
        self.is_in_force |= forgetful.iter().any(|&id| processes[id].is_some());
        if !self.is_in_force {
            return;
        }

        let now = cluster.world.now();
        let is_well = |id: usize| earlier.get(id) == Some(&processes[id]) && works(cluster, id);
        let are_well = Vec::from_iter(cluster.members(0).map(is_well));
        let are_slow = Vec::from_iter(cluster.members(0).map(|id| is_slow(cluster, id)));
        self.outages.retain(|_, outage| now - outage.last < CONTACT);
        for (a, b) in cluster.members(0).flat_map(|b| (0..b).map(move |a| (a, b))) {
            let is_silent = !are_well[a] || !are_well[b] || cluster.network.are_partitioned(a, b);
            if is_silent || are_slow[a] || are_slow[b] {
                let new = Outage { first: now, last: now, is_silent };
                let outage = self.outages.entry((a, b)).or_insert(new);
                (outage.last, outage.is_silent) = (now, outage.is_silent || is_silent);
            }
        }
    }
}

/// Whether fewer than F voters are faulty at this instant, so that F+2 are sound and in touch.
pub(super) fn has_a_spare_voter(cluster: &Cluster, voters: Range<usize>) -> bool {
    let is_sound =
        |&id: &usize| works(cluster, id) && !is_slow(cluster, id) && !cluster.is_harmed(id);
    let majority = voters.len() / 2 + 1;
    let sound = Vec::from_iter(voters.filter(is_sound));
    let pairs = sound.iter().flat_map(|&a| sound.iter().map(move |&b| (a, b)));
    let broken =
        Vec::from_iter(pairs.filter(|&(a, b)| a < b && cluster.network.are_partitioned(a, b)));
    let surplus = sound.len().checked_sub(majority + 1);
    surplus.is_some_and(|surplus| can_cover(&broken, surplus))
}

/// Whether a server runs, on a disk that does not fail.
fn works(cluster: &Cluster, id: usize) -> bool {
    let server = cluster.server(id);
    server.process.as_ref().is_some_and(|&(pid, _)| !cluster.world.is_paused(pid))
        && server.disk_failures == 0
        && server.foreign_files.is_empty()
}

fn is_slow(cluster: &Cluster, id: usize) -> bool {
    let timing = *cluster.server(id).timing.lock();
    timing.disk_slowdowns > 0 || !timing.disk_delay.is_zero()
}

/// Whether some choice of `servers` servers includes one of every pair: a vertex cover.
fn can_cover(pairs: &[Pair], servers: usize) -> bool {
    let Some(&(a, b)) = pairs.first() else { return true };
    let without = |id| Vec::from_iter(pairs.iter().copied().filter(|&(a, b)| a != id && b != id));
    servers > 0 && [a, b].into_iter().any(|id| can_cover(&without(id), servers - 1))
}

/// Panics if a targeted schedule exceeds the fault bound. It never returns.
pub async fn enforce(cluster: &Cluster) {
    let mut budget = Budget::default();
    loop {
        cluster.sleep(TICK).await;
        assert!(!budget.is_overdrawn(cluster), "the schedule has made more than F voters faulty");
    }
}

/// A signal that tells the random faults to end early. Clones share it.
#[derive(Clone, Default)]
pub struct EarlyEnd(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    is_signalled: bool,
    waiters: Vec<oneshot::Sender<()>>,
}

impl EarlyEnd {
    pub fn is_signalled(&self) -> bool {
        self.0.lock().is_signalled
    }

    pub async fn signalled(&self) {
        if !self.is_signalled() {
            let (grant, signalled) = oneshot::channel();
            self.0.lock().waiters.push(grant);
            signalled.await.expect("the sender is kept until it is used");
        }
    }

    /// Raises the signal for as long as the budget is exceeded. It never returns.
    pub async fn watch(&self, cluster: &Arc<Cluster>) {
        let mut budget = Budget::default();
        loop {
            cluster.sleep(TICK).await;
            let is_overdrawn = budget.is_overdrawn(cluster);
            if is_overdrawn && !self.is_signalled() {
                say(format_args!("more than F voters are faulty, so the faults end early"));
                count("fault: ended early, to keep to the budget");
            }
            self.0.lock().is_signalled = is_overdrawn;
            if is_overdrawn {
                let waiters = std::mem::take(&mut self.0.lock().waiters);
                waiters.into_iter().for_each(|grant| _ = grant.send(()));
                // Start the voters now, since the supervisor would take up to a second more.
                cluster.members(0).for_each(|id| cluster.start(id));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fewest(pairs: &[Pair]) -> usize {
        (0..).find(|&servers| can_cover(pairs, servers)).unwrap()
    }

    #[test]
    fn the_fewest_servers_that_explain_the_broken_pairs_are_counted() {
        assert_eq!(fewest(&[]), 0);
        // One server that has lost its links to twelve others is one fault, and not twelve.
        assert_eq!(fewest(&Vec::from_iter((0..12).map(|peer| (peer, 12)))), 1);
        assert_eq!(fewest(&[(0, 1), (2, 3)]), 2);
        assert_eq!(fewest(&[(0, 1), (1, 2), (0, 2)]), 2);
        // The server in the most pairs need not be among the fewest.
        assert_eq!(fewest(&[(0, 1), (0, 2), (0, 3), (1, 4), (2, 5), (3, 6)]), 3);
        let partition = (0..12).flat_map(|a| (12..25).map(move |b| (a, b)));
        assert_eq!(fewest(&Vec::from_iter(partition)), 12);
    }
}
