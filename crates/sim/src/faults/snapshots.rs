//! Faults that strike while a voter copies a snapshot, which is otherwise over too soon to be hit often.

use std::time::Duration;

use shardwright_env::DiskImage;

use super::{Injector, replace_disk};
use crate::cluster::{Cluster, End};
use crate::trace::{count, say};

/// How long a wiped voter is watched for the start of a copy.
const WATCH: Duration = Duration::from_secs(5);

/// The voter that has sent the most bytes of snapshots, apart from those counted in `before`.
fn sender(cluster: &Cluster, before: &[u64]) -> Option<usize> {
    let gain = |&id: &usize| sent_bytes(cluster, id).saturating_sub(before[id]);
    cluster.members(0).max_by_key(gain).filter(|id| gain(id) > 0)
}

fn sent_bytes(cluster: &Cluster, id: usize) -> u64 {
    cluster.counter(id, "snapshot_sent_bytes_total")
}

impl Injector {
    /// Wipes a voter, waits until it has a few tables of a snapshot, and then hits the receiver,
    /// its source or the leader.
    pub(super) async fn interrupt_snapshot(&mut self) {
        let cluster = self.cluster.clone();
        let mut victims = self.victims_in(0);
        self.keep_to_budget(&mut victims);
        let Some(&receiver) = victims.first() else { return };
        self.tally("wiped disk", &[receiver]);
        cluster.stop(receiver, End::PowerCut);
        replace_disk(&cluster, receiver, &DiskImage::default());
        cluster.start(receiver);

        let before = Vec::from_iter(cluster.members(0).map(|id| sent_bytes(&cluster, id)));
        // A server looks for its directory for a while before it asks to rejoin.
        let looking = Duration::from_millis(cluster.settings.silence_limit_ms);
        let (tables, deadline) = (self.rng.spread(1..=12), cluster.world.now() + looking + WATCH);
        let is_table = |(path, _): &&(String, u64)| path.ends_with(".table");
        while (cluster.disk(receiver).files().iter().filter(is_table).count() as u64) < tables {
            if cluster.world.now() >= deadline || self.early_end.is_signalled() {
                return;
            }
            cluster.sleep(Duration::from_millis(2)).await;
        }
        let Some(source) = sender(&cluster, &before) else { return };
        let leader = cluster.leader().unwrap_or(source);
        let targets = [
            ("the source crashes", Some(source)),
            ("the leader crashes", Some(leader)),
            ("the receiver crashes", Some(receiver)),
            ("its receiver's disk fills", None),
        ];
        let (what, crashed) = self.rng.pick(&targets);
        say(format_args!("s{receiver} copies a snapshot from s{source}, and {what}"));
        count(&format!("fault: during a snapshot, {what}"));
        let end = self.rng.pick(&[End::Kill, End::PowerCut]);
        match crashed {
            Some(id) => self.outage(&[id], end, |_, _| {}).await,
            None => self.fill_disks(&[receiver]).await,
        }
    }
}
