//! The operator, who adds sets, drains them and cancels drains, regardless of the faults.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Author, Change, Error, Service};

use crate::cluster::Cluster;
use crate::rng::SimRng;
use crate::sets::Stage;
use crate::trace::{count, say};

/// What the operator of one run does.
#[derive(Clone, Copy, Debug)]
pub struct Operator {
    /// The sets that are not there from the start.
    pub additions: usize,
    /// The chance that one of the operator's actions is to drain a set, and that the drain is then
    /// cancelled.
    drain_chance: f64,
    regret_chance: f64,
}

impl Operator {
    pub fn random(rng: &mut SimRng, sets: usize) -> Operator {
        Operator {
            additions: if rng.chance(0.4) { rng.below(sets) } else { 0 },
            drain_chance: rng.pick(&[0.0, 0.0, 0.2, 0.6]),
            regret_chance: rng.pick(&[0.0, 0.4, 0.9]),
        }
    }

    pub async fn work(mut self, cluster: Arc<Cluster>, until: Duration) {
        let mut rng = cluster.world.with_rng(SimRng::fork);
        let wait = |rng: &mut SimRng| {
            let left = until.saturating_sub(cluster.world.now());
            cluster.sleep(Duration::from_millis(rng.within(0..=5000)).min(left))
        };
        while cluster.world.now() < until {
            wait(&mut rng).await;
            if self.additions > 0 && rng.chance(0.7) {
                self.additions -= 1;
                count("operator: added a set");
                for id in cluster.members(cluster.add_set()) {
                    cluster.start(id);
                    cluster.sleep(rng.millis(1..=2000 / cluster.shape.servers() as u64)).await;
                }
            } else if rng.chance(self.drain_chance)
                && let Some(set) = rng.try_pick(&cluster.sets())
            {
                let set = set as u16;
                change(&cluster, rng.pick(&cluster.present()), Change::Drain { set }).await;
                if rng.chance(self.regret_chance) {
                    wait(&mut rng).await;
                    change(&cluster, rng.pick(&cluster.present()), Change::Keep { set }).await;
                }
            }
        }
    }
}

/// The operator's key, which is never revoked.
pub fn author() -> Author {
    Author::FoundingKey("operator".into())
}

/// Asks a server for a change, once. Returns whether it is known to have been made.
pub async fn change(cluster: &Cluster, server: usize, change: Change) -> bool {
    let Some((pid, node)) = cluster.process(server) else { return false };

    if let Change::MoveVoters { .. } = change {
        let answer = cluster.world.call(pid, async move { node.change(author(), change).await });
        return matches!(answer.await, Some(Ok(())));
    }
    let (Change::Drain { set } | Change::Shrink { set } | Change::Keep { set }) = change else {
        unreachable!("not of a set")
    };
    let shift = |from, to| {
        let stage = &mut cluster.stages.lock()[usize::from(set)];
        *stage = if *stage == from { to } else { *stage };
    };
    let is_drain = !matches!(change, Change::Keep { .. });
    say(format_args!("the operator asks s{server}: {change:?}"));
    let was_kept = cluster.stages.lock()[usize::from(set)] == Stage::Kept;
    if is_drain {
        shift(Stage::Kept, Stage::Draining);
    }
    let answer = cluster.world.call(pid, async move { node.change(author(), change).await }).await;
    say(format_args!("the operator hears: {answer:?}"));
    match (&answer, is_drain) {
        (Some(Ok(())), true) if set == 0 => count("operator: began to drain the first set"),
        (Some(Ok(())), true) => count("operator: began to drain a set"),
        (Some(Ok(())), false) => {
            count("operator: kept a set after all");
            shift(Stage::Draining, Stage::Kept);
        }
        (Some(Err(Error::Refused(_))), true) if was_kept => shift(Stage::Draining, Stage::Kept),
        (Some(Err(Error::Refused(_))), _) | (_, false) => {}
        (_, true) => shift(Stage::Draining, Stage::Doubtful),
    }
    matches!(answer, Some(Ok(())))
}
