//! The operator of a run in which no server trusts its disk after a boot, as by default.
//!
//! The operator says to go on only where the manual asks for that: no F+2 voters are sound and in touch, and a
//! voter's status advises it. In every other case the servers must recover by themselves.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Service;
use shardwright_env::Disk;
use shardwright_node::GO_ON;

use super::budget::has_a_spare_voter;
use crate::cluster::Cluster;
use crate::trace::{count, say};

const POLL: Duration = Duration::from_millis(250);

/// Never returns. A disk that has forgotten something gets no word, since that may lose writes.
pub async fn tell_bare_majorities_to_go_on(cluster: Arc<Cluster>) {
    let advises = |id| {
        let problem = cluster.process(id).and_then(|(_, node)| node.status().problem);
        problem.is_some_and(|problem| problem.contains("cluster go-on"))
    };
    loop {
        cluster.sleep(POLL).await;
        // A recovery leaves voters without a disk of its generation, of which the budget knows nothing.
        let is_recovered = cluster.oracle.lock().is_forked;
        if !is_recovered && has_a_spare_voter(&cluster) || !cluster.members(0).any(advises) {
            continue;
        }
        for id in cluster.members(0).filter(|&id| cluster.process(id).is_some()) {
            let is_current = cluster.server(id).forgotten.is_none();
            let disk = cluster.disk(id);
            if is_current && disk.contents(GO_ON).is_none() && disk.create(GO_ON).is_ok() {
                say(format_args!("s{id} is told to go on"));
                count("operator: told a voter to go on");
            }
        }
    }
}
