//! Spreads one thread's requests over the servers, as a load balancer would.
//!
//! A server that fails an attempt is left out until it answers a probe, so a paused server costs
//! only the requests that were sent to it before the first of them timed out.
//!
//! With many servers, they are divided into groups, and each thread uses one group. Otherwise there
//! would be a connection for every thread and server, each too seldom used to stay warm.
//!
//! With `--route-by-key` none of that is done. The library's client chooses, hedges and repeats, as it does for users.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use shardwright_client::{Config, Endpoint, RepeatBudget, Result, SingleClient};

use crate::options::Part;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Groups differ by one server at most, so at this size their servers' loads differ by 3% at most.
const MIN_GROUP: usize = 32;

pub struct Balancer {
    servers: Vec<(SingleClient, Arc<AtomicBool>)>,
    bucket: String,
    cursor: Cell<usize>,
}

impl Balancer {
    pub fn new(
        endpoints: &[String],
        config: &Config,
        budget: &RepeatBudget,
        bucket: &str,
    ) -> Result<Balancer> {
        let server = |address: &String| {
            Ok((Endpoint::sharing(address, config, budget)?.into(), Arc::default()))
        };
        Ok(Balancer {
            servers: endpoints.iter().map(server).collect::<Result<_>>()?,
            bucket: bucket.to_owned(),
            cursor: Cell::new(rand::random_range(0..endpoints.len())),
        })
    }

    /// The next server in turn that is not suspected; if possible, one other than `avoid`.
    pub fn pick(&self, avoid: Option<usize>) -> usize {
        let count = self.servers.len();
        let mut in_turn = (1..=count).map(|step| (self.cursor.get() + step) % count);
        let suspected = |server: usize| self.servers[server].1.load(Ordering::Relaxed);
        let chosen = (in_turn.clone().find(|&server| !suspected(server) && Some(server) != avoid))
            .or_else(|| in_turn.find(|&server| !suspected(server)))
            .unwrap_or((self.cursor.get() + 1) % count);
        self.cursor.set(chosen);
        chosen
    }

    /// Makes the round robin continue from a random server.
    pub fn restart_turn(&self) {
        self.cursor.set(rand::random_range(0..self.servers.len()));
    }

    pub fn client(&self, server: usize) -> &SingleClient {
        &self.servers[server].0
    }

    pub fn server_at(&self, address: &str) -> Option<usize> {
        self.servers.iter().position(|(client, _)| client.address() == address)
    }

    pub fn suspect(&self, server: usize) {
        let (client, suspected) = self.servers[server].clone();
        if suspected.swap(true, Ordering::Relaxed) {
            return;
        }
        let bucket = self.bucket.clone();
        // Not a local task, because the stage must not wait for it.
        tokio::spawn(async move {
            while client.has_bucket(&bucket).await.is_err() {
                tokio::time::sleep(PROBE_INTERVAL).await;
            }
            suspected.store(false, Ordering::Relaxed);
        });
    }
}

/// The servers that one thread of one shard uses, in a random order of its own. A group is a random
/// sample, so a read lands in the writer's set no more often than behind a load balancer.
pub fn group(endpoints: &[String], shard: Part, thread: Part) -> Vec<String> {
    let mut group = endpoints.to_vec();
    // A fixed seed, so that all shards divide the same order of servers.
    group.shuffle(&mut StdRng::seed_from_u64(0));
    for part in [shard, thread] {
        // The number of groups must divide the number of shards or threads, so that all groups get
        // the same load.
        let divides = |count: &usize| part.count.is_multiple_of(*count);
        let count = (1..=group.len() / MIN_GROUP).rfind(divides).unwrap_or(1);
        group = Part { index: part.index % count, count }.select(group).collect();
    }
    group.shuffle(&mut rand::rng());
    group
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_load_all_servers_alike_and_span_the_sets() {
        for (servers, shards, threads, largest) in
            [(25, 4, 8, 25), (1000, 1, 8, 125), (1000, 10, 4, 50), (1000, 37, 6, 167)]
        {
            let endpoints: Vec<_> = (0..servers).map(|id: usize| id.to_string()).collect();
            let mut loads = vec![0.0; servers];
            for user in 0..shards * threads {
                let shard = Part { index: user / threads, count: shards };
                let group =
                    group(&endpoints, shard, Part { index: user % threads, count: threads });
                let ids: Vec<usize> = group.iter().map(|id| id.parse().unwrap()).collect();
                let sets: std::collections::BTreeSet<_> = ids.iter().map(|id| id / 25).collect();
                assert!(ids.len() <= largest && sets.len() * 2 >= servers / 25);
                ids.iter().for_each(|&id| loads[id] += 1.0 / ids.len() as f64);
            }
            let fair = (shards * threads) as f64 / servers as f64;
            assert!(loads.iter().all(|load| (load / fair - 1.0).abs() < 0.035));
        }
    }
}
