//! The operator who runs `cluster go-on` when a bare majority of voters waits after a boot.
//!
//! The operator does so only where the runbook asks for it: no F+2 voters are sound and in touch, and a
//! voter's status advises it. In every other case the servers must recover by themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Service;
use shardwright_env::Disk;
use shardwright_node::GO_ON;

use super::budget::has_a_spare_voter;
use crate::cluster::Cluster;
use crate::trace::{count, say};

const POLL: Duration = Duration::from_millis(250);
/// Voters that merely start one after another get no word.
const PATIENCE: Duration = Duration::from_secs(2);
/// After a fork or a recovery, the fault budget does not know which voters have a disk of this history.
/// So the operator lets the longest wait of F+2 voters pass, which is 10 s.
const PATIENCE_BEYOND_THE_BOUND: Duration = Duration::from_secs(12);

/// Never returns. It watches every set, since the voters may move.
pub async fn tell_bare_majorities_to_go_on(cluster: Arc<Cluster>) {
    let advises = |id| {
        let problem = cluster.process(id).and_then(|(_, node)| node.status().problem);
        problem.is_some_and(|problem| problem.contains("cluster go-on"))
    };
    let mut advised_for = BTreeMap::new();
    loop {
        cluster.sleep(POLL).await;
        let (is_at_hand, is_forked) =
            (*cluster.has_operator.lock(), cluster.oracle.lock().is_forked);
        for set in 0..cluster.set_of(cluster.size()) {
            let is_bare = !has_a_spare_voter(&cluster, cluster.members(set));
            let may_act = is_at_hand && (is_bare || is_forked);
            let time: &mut Duration = advised_for.entry(set).or_default();
            let is_advised = may_act && cluster.members(set).any(advises);
            *time = if is_advised { *time + POLL } else { Duration::ZERO };
            if *time >= if is_bare { PATIENCE } else { PATIENCE_BEYOND_THE_BOUND } {
                cluster.members(set).for_each(|id| give_word(&cluster, id));
            }
        }
    }
}

/// A disk that is known to have forgotten something gets no word, since that may lose writes.
fn give_word(cluster: &Cluster, id: usize) {
    let is_due = cluster.process(id).is_some() && cluster.server(id).forgotten.is_none();
    let disk = cluster.disk(id);
    if is_due && disk.contents(GO_ON).is_none() && disk.create(GO_ON).is_ok() {
        say(format_args!("s{id} is told to go on"));
        count("operator: told a voter to go on");
    }
}
