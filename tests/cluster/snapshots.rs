//! A wiped voter copies the index under load, and each server that is involved is killed halfway.
//! For a receiver whose disk is full, see `full_voters`.

use shardwright_client::{SnapshotProgress, Status};

use crate::harness::{Cluster, KIB, Load, MIB, Shim, Values, long_key};

/// A small disk has small tables and a short log, so a few MiB of keys need a copy of many files.
const DISK_BYTES: usize = 128 * MIB;

struct Refill {
    cluster: Cluster,
    shim: Shim,
    values: Values,
    load: Load,
    receiver: usize,
}

impl Refill {
    /// Wipes one of five voters. Its copy takes about eight seconds.
    async fn begin() -> Refill {
        let (mut cluster, shim) = Shim::small_disks(5, DISK_BYTES).await;
        let mut values = Values::write(&cluster.client(), [KIB; 10]).await;
        // Keys that come in order are not rewritten by compaction during the copy.
        let keys = (0..5000).map(|number| (format!("{number:04}{}", long_key(1000)), 0));
        values.overwrite(&cluster.client(), keys).await;
        let (load, receiver) = (Load::start(&cluster).await, (cluster.leader().await + 1) % 5);
        cluster.kill(&[receiver]);
        cluster.wipe(&[receiver]);
        let slow = [("snapshot_bytes_per_s", MIB), ("snapshot_page_bytes", 64 * KIB)];
        cluster.tune(&[receiver], &slow);
        shim.start_server(&mut cluster, receiver);
        Refill { cluster, shim, values, load, receiver }
    }

    /// Waits until the receiver's status shows that it has so many tenths of the index.
    async fn reach(&mut self, tenths: u64) -> SnapshotProgress {
        let receiver = self.receiver;
        let progress = |status: &Status| {
            let copy = status.nodes.get(receiver)?.snapshot?;
            (copy.copied_bytes * 10 >= copy.total_bytes * tenths).then_some(copy)
        };
        let status = self.cluster.until(receiver, "a copy", |it| progress(it).is_some()).await;
        progress(&status).unwrap()
    }

    fn restart(&mut self, id: usize) {
        self.cluster.kill(&[id]);
        self.shim.start_server(&mut self.cluster, id);
    }

    /// Checks that the receiver votes and has every value, after installing one snapshot.
    async fn finish(mut self, sources_given_up: usize) {
        self.cluster.recovered().await;
        let log = self.cluster.log(self.receiver);
        assert_eq!(log.matches("installed a snapshot").count(), 1);
        assert_eq!(log.matches("gave up on a snapshot's source").count(), sources_given_up);
        let mut others = self.cluster.running();
        others.retain(|&id| id != self.receiver);
        self.cluster.kill(&others[2..]);
        self.load.advance(100).await;
        self.values.merge(self.load.finish().await);
        self.values.check(&self.cluster.client_of(&[self.receiver])).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_copy_is_enough_though_its_leader_its_receiver_and_its_source_are_killed() {
    let mut refill = Refill::begin().await;
    let mut leader = refill.cluster.leader().await;
    let SnapshotProgress { source, .. } = refill.reach(3).await;
    // On a busy machine the leader may have changed before the source was chosen. Asking takes time
    // while the copy goes on, so it is done only then.
    if usize::from(source) == leader {
        leader = refill.cluster.leader().await;
    }
    assert_ne!(usize::from(source), leader);
    refill.cluster.kill(&[leader]);
    refill.reach(5).await;
    // A receiver waits for its source for as long as copying again would take. At this rate that is
    // over 20 s, which is enough for a restart on any machine.
    refill.cluster.tune(&[refill.receiver], &[("snapshot_bytes_per_s", 128 * KIB)]);
    refill.restart(refill.receiver);
    let resumed = refill.reach(0).await;
    assert_eq!(resumed.source, source);
    assert!(resumed.copied_bytes > resumed.total_bytes / 4, "it began again: {resumed:?}");
    refill.restart(source.into());
    refill.finish(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_follower_takes_over_from_a_source_that_dies_for_good() {
    let mut refill = Refill::begin().await;
    let SnapshotProgress { source, .. } = refill.reach(5).await;
    refill.cluster.kill(&[source.into()]);
    refill.finish(1).await;
}
