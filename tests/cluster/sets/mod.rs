//! Clusters of several sets, with every request and answer recorded and checked.
//!
//! Most have three sets of five, which is enough for each role: the voters, a set that a fault
//! hits, and a set that it does not. `SHARDWRIGHT_LONG=1` selects longer and larger forms.

mod closing;
mod connections;
mod disks;
pub mod growth;
mod moves;
mod namespace;
mod orphans;
mod outages;
mod pack_table;
mod placement;
mod relays;
mod removal;
mod resizing;
mod sizes;

use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::Condition;

use crate::faults::some_of;
use crate::harness::{BUCKET, Cluster, KIB, PATIENCE, eventually, random};
use crate::history::{Answer, Mix, Name, Recorder, Traffic};

const SETS: usize = 3;
const SERVERS: usize = 5;
const FAULTS: usize = 2;

/// The timeout is short, so that a client that meets a stalled server soon tries another.
const TRAFFIC_TIMEOUT: Duration = Duration::from_secs(2);
const MIX: Mix = Mix {
    clients: 24,
    pause: Duration::from_millis(20),
    segment_bytes: 64 * KIB,
    segments_kept: 20,
    segment_share: 0.4,
};

/// A cluster and its history.
struct Scene {
    cluster: Cluster,
    recorder: Recorder,
}

impl Scene {
    async fn new(tuning: &[(&str, usize)]) -> Scene {
        Scene::open(Cluster::formatted_sets(SETS, SERVERS).await, tuning).await
    }

    async fn open(mut cluster: Cluster, tuning: &[(&str, usize)]) -> Scene {
        cluster.tune(&cluster.all(), tuning);
        cluster.open().await;
        Scene::of(cluster)
    }

    fn of(cluster: Cluster) -> Scene {
        Scene { recorder: Recorder::new(&cluster, PATIENCE / 4), cluster }
    }

    /// Returns once the first writes have been acknowledged.
    async fn traffic(&self, mix: Mix) -> Traffic {
        let traffic =
            Traffic::start(&self.recorder.with_timeout(&self.cluster, TRAFFIC_TIMEOUT), mix);
        self.recorder.advance(100).await;
        traffic
    }

    /// Writes a new key through one server, however many attempts that takes.
    async fn put(&self, server: usize, len: usize) -> Name {
        let key = format!("lasting/{:016x}", random::any::<u64>());
        eventually(&format!("server {server} to take a write"), async || {
            let answer = self.recorder.put(server, &key, len, Condition::Always).await;
            ensure!(matches!(answer, Answer::Written(_)), "{answer:?}");
            Ok(())
        })
        .await;
        Name::Key(key)
    }

    /// The same, and says which set took the value. Nobody else may be writing.
    async fn put_and_locate(&self, server: usize, len: usize) -> (Name, usize) {
        let before = self.bytes_by_set().await;
        let name = self.put(server, len).await;
        let after = self.bytes_by_set().await;
        let grown = (0..before.len()).find(|&set| after[set] == before[set] + len as u64);
        (name, grown.unwrap_or_else(|| panic!("{len} bytes have made {before:?} into {after:?}")))
    }

    /// Writes through a server of `set` until a value lies in that set. On a busy machine its
    /// peers may seem away for a moment, and the value then goes elsewhere.
    async fn put_in(&self, set: usize, len: usize) -> Name {
        eventually(&format!("set {set} to take a value"), async || {
            let (name, found) = self.put_and_locate(self.one_of(set), len).await;
            ensure!(found == set, "it went to set {found}");
            Ok(name)
        })
        .await
    }

    /// Writes through a server until its values go to some other set than its own.
    async fn await_guest(&self, server: usize, len: usize) {
        eventually(&format!("server {server} to write to another set"), async || {
            ensure!(self.put_and_locate(server, len).await.1 != self.cluster.set_of(server));
            Ok(())
        })
        .await;
    }

    /// Retries until this server finds the value. The check of the history judges whether it is
    /// right.
    async fn read(&self, server: usize, name: &Name) {
        eventually(&format!("server {server} to read {name:?}"), async || {
            let answer = self.recorder.get(server, name).await;
            ensure!(!matches!(answer, Answer::Unknown | Answer::Declined), "{answer:?}");
            assert!(matches!(answer, Answer::Found(..)), "{name:?} at {server} is {answer:?}");
            Ok(())
        })
        .await;
    }

    /// Checks that each of these servers takes a write, and reads one that another took.
    async fn all_serve(&self, servers: &[usize]) {
        let serve = async |(index, &writer): (usize, &usize)| {
            let name = self.put(writer, 20 * KIB).await;
            self.read(servers[(index + servers.len() / 2) % servers.len()], &name).await;
        };
        stream::iter(servers.iter().enumerate()).for_each_concurrent(16, serve).await;
    }

    /// The live bytes in each set, with all that has been acknowledged counted.
    async fn bytes_by_set(&self) -> Vec<u64> {
        eventually("the sets' sizes", async || {
            let voter = self.cluster.at(self.one_of(0));
            voter.health().await?;
            Ok(voter.status().await?.sets.iter().map(|set| set.live_bytes).collect())
        })
        .await
    }

    /// A running server of a set, at random.
    fn one_of(&self, set: usize) -> usize {
        some_of(&self.cluster.running_in(set), 1)[0]
    }

    /// Deletes every key but these, and trims away every append.
    async fn delete_all_but(&self, kept: &[Name]) {
        let (client, live) = (&self.cluster.client(), self.recorder.live(self.one_of(0)).await);
        let delete = async |name: &Name| {
            if let Name::Key(key) = name {
                client.delete(BUCKET, key).await.unwrap();
            }
        };
        let doomed = live.iter().map(|(name, _)| name).filter(|name| !kept.contains(name));
        stream::iter(doomed).for_each_concurrent(32, delete).await;
        client.trim(live.iter().map(|(_, position)| position + 1).max().unwrap()).await.unwrap();
    }

    /// Reads every live value, and checks that the running servers' log explains the history.
    async fn check(&self) {
        let running = self.cluster.running();
        self.recorder.read_everything(&running).await;
        println!("{}", self.recorder.check(&running).await);
    }

    /// The same once the cluster has settled. No server may have lost its disk.
    async fn conclude(&mut self) {
        for node in self.cluster.settled().await.nodes {
            assert_eq!(node.incarnation, 1, "server {} took its sound disk for lost", node.id);
        }
        self.check().await;
    }
}
