//! Traffic in the background, with every answer checked.
//!
//! Each worker overwrites, deletes and reads keys of its own, one request at a time, so it always
//! knows what a read may return. Each request goes once to a server chosen at random, whatever
//! state that is in: one that is recovering gets every chance to answer wrongly.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::ensure;
use rand::seq::IndexedRandom;
use shardwright_client::SingleClient;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{BUCKET, Cluster, KIB, Value, Values, eventually, random};

const WORKERS: usize = 16;
/// Few keys and modest values, because with 12 servers down each byte is stored 13 times.
const KEYS_PER_WORKER: usize = 16;
const SIZES: [usize; 6] = [0, 300, 4 * KIB, 20 * KIB, 64 * KIB, 200 * KIB];
const DELETES: f64 = 0.1;
const REST: Duration = Duration::from_millis(10);
/// A worker that meets a stalled server soon moves on, so that the load keeps up during faults.
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Load {
    shared: Arc<Shared>,
    workers: JoinSet<Values>,
}

struct Shared {
    servers: Vec<SingleClient>,
    acknowledged: AtomicU64,
    finishing: AtomicBool,
}

impl Load {
    /// Returns once the first writes have been acknowledged.
    pub async fn start(cluster: &Cluster) -> Load {
        let config = cluster.credentials().with_timeout(TIMEOUT);
        let connect = |id| SingleClient::single(cluster.endpoint(id), &config).unwrap();
        let shared = Arc::new(Shared {
            servers: cluster.all().into_iter().map(connect).collect(),
            acknowledged: AtomicU64::new(0),
            finishing: AtomicBool::new(false),
        });
        let workers = (0..WORKERS).map(|_| work(shared.clone())).collect();
        let mut load = Load { shared, workers };
        load.advance(100).await;
        load
    }

    /// Waits until this many more writes have been acknowledged.
    pub async fn advance(&mut self, writes: u64) {
        let acknowledged = || self.shared.acknowledged.load(Ordering::Relaxed);
        let goal = acknowledged() + writes;
        eventually("writes to be acknowledged", async || {
            assert!(self.workers.try_join_next().is_none(), "the load got a wrong answer");
            ensure!(acknowledged() >= goal, "{} of {writes} are missing", goal - acknowledged());
            Ok(())
        })
        .await;
    }

    /// Ends the load, and returns what it has left in the cluster.
    pub async fn finish(self) -> Values {
        self.shared.finishing.store(true, Ordering::Relaxed);
        let mut all = Values::default();
        self.workers.join_all().await.into_iter().for_each(|values| all.merge(values));
        all
    }
}

async fn work(shared: Arc<Shared>) -> Values {
    let new_key = || format!("load/{:016x}", random::any::<u64>());
    let mut keys: Vec<_> = (0..KEYS_PER_WORKER).map(|_| new_key()).collect();
    let mut values = Values::default();
    while !shared.finishing.load(Ordering::Relaxed) {
        let key = &mut keys[random::within(0..KEYS_PER_WORKER)];
        let value = (!random::chance(DELETES)).then(|| Value::fresh(*any(&SIZES)));
        let server = any(&shared.servers);
        let outcome = match value {
            Some(value) => server.put(BUCKET, key, value.bytes()).await.map(drop),
            None => server.delete(BUCKET, key).await.map(drop),
        };
        match outcome {
            Ok(()) => {
                values.acknowledged(key, value);
                shared.acknowledged.fetch_add(1, Ordering::Relaxed);
            }
            Err(error) if error.may_have_happened() => {
                values.doubtful(&std::mem::replace(key, new_key()), value);
            }
            Err(error) if error.is_transient() || error.status() == Some(507) => {}
            Err(error) => panic!("writing {key} was refused: {error}"),
        }
        // Reading the key just written is likeliest to show a stale value, and any other to show a
        // loss.
        let known: Vec<_> = values.keys().collect();
        let recent = known.iter().find(|known| *known == key && random::any());
        if let Some(key) = recent.or_else(|| known.choose(&mut random::Seeded)) {
            let _unanswered = values.read(any(&shared.servers), key).await;
        }
        sleep(REST).await;
    }
    values
}

fn any<T>(choices: &[T]) -> &T {
    &choices[random::within(0..choices.len())]
}
