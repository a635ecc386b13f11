//! Waiting reads are woken: no put goes unnoticed, whatever fails in between.
//!
//! A waiter here has no deadline, and reads its key only when it is woken. So if it loses the
//! wake-up for the last put, it is left with an older version permanently.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::select;
use shardwright_api::{Error, Key, Name, Position, Service};

use super::MAJORITY_LIMIT;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::Cluster;
use crate::history::{Answer, Request};
use crate::trace::count;
use crate::world::{Pid, World};

const NO_DEADLINE: Duration = Duration::from_secs(1_000_000);
const RETRY_AFTER: Duration = Duration::from_millis(100);
/// The workload's keys are `k0`, `k1` and so on, and the first few are written most.
const KEYS: u64 = 12;

/// The waiters, by server and key. Dropping one ends it.
#[derive(Default)]
pub struct Waiters(BTreeMap<(usize, Key), Waiter>);

struct Waiter {
    pid: Pid,
    /// The position of the latest version that it has read.
    seen: Arc<AtomicU64>,
    _stay: oneshot::Sender<()>,
}

impl Waiters {
    /// Starts a waiter in a server's process, in place of any other for that server and key.
    pub fn start(&mut self, cluster: &Cluster, server: usize, key: &str) {
        let Some((pid, node)) = cluster.process(server) else { return };
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: key.into() };
        let (seen, (stay, dropped)) = (Arc::default(), oneshot::channel());
        let wait = Box::pin(wait(node, key.clone(), Arc::clone(&seen), cluster.world.clone()));
        cluster.world.spawn(pid, async move { drop(select(dropped, wait).await) });
        self.0.insert((server, key), Waiter { pid, seen, _stay: stay });
    }

    /// Starts and ends waiters at random, on any servers, for as long as it is polled.
    pub async fn come_and_go(&mut self, cluster: &Cluster) {
        let mut rng = cluster.world.with_rng(crate::rng::SimRng::fork);
        loop {
            let key = format!("k{}", rng.spread(0..=KEYS - 1));
            self.start(cluster, rng.below(cluster.ids().len()), &key);
            self.0.retain(|_, _| rng.chance(0.97));
            cluster.sleep(rng.millis(1..=600)).await;
        }
    }

    /// The position of the latest version that a waiter has read.
    #[cfg(test)]
    pub fn seen(&self, server: usize, key: &str) -> u64 {
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: key.into() };
        self.0[&(server, key)].seen.load(Ordering::Relaxed)
    }

    /// Checks that each waiter whose process still runs eventually reads its key's current version.
    pub async fn have_been_woken(self, cluster: &Arc<Cluster>) {
        let mut client = Client::new(cluster);
        for ((server, key), Waiter { pid, seen, .. }) in &self.0 {
            let deadline = cluster.world.now() + MAJORITY_LIMIT;
            let runs = || cluster.process(*server).is_some_and(|(now, _)| now == *pid);
            while runs() && !cluster.is_removed(cluster.set_of(*server)) {
                let head = Request::Head(Name::Key(key.clone()));
                let answer = client.ask(*server, head, MAJORITY_LIMIT).await;
                let seen = seen.load(Ordering::Relaxed);
                match answer {
                    Answer::Refused(_) => break,
                    Answer::Described((position, _)) if position <= Position(seen) => {
                        count("check: waiting reads that have seen the last put");
                        break;
                    }
                    _ => assert!(
                        cluster.world.now() < deadline,
                        "not woken: a waiter at server {server} has read {key:?} at position \
                         {seen}, and it is now {answer:?}"
                    ),
                }
                cluster.sleep(RETRY_AFTER).await;
            }
        }
    }
}

/// The loop of one waiter. After a failure it keeps its watch and repeats only the step that
/// failed, since an extra read could hide a lost wake-up.
async fn wait(service: Arc<dyn Service>, key: Key, seen: Arc<AtomicU64>, world: World) {
    let pause = || world.sleep(Pid::HARNESS, RETRY_AFTER);
    let mut watch = loop {
        match service.watch(&key) {
            Ok(watch) => break watch,
            Err(_) => pause().await,
        }
    };
    let name = Name::Key(key);
    loop {
        while watch.changed(NO_DEADLINE).await.is_err() {
            pause().await;
        }
        loop {
            match service.head(&name).await {
                Ok(info) => break seen.store(info.position.0, Ordering::Relaxed),
                Err(Error::Refused(_)) => break,
                Err(_) => pause().await,
            }
        }
    }
}
