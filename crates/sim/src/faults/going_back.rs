//! Targeted schedules in which servers go back in time by other means than a snapshot of their disks.

use std::time::Duration;

use futures::future::join;
use shardwright_store::births;

use super::Disabled;
use super::budget::GRACE;
use super::rollbacks::Backup;
use super::targeted::Stage;
use crate::check;
use crate::cluster::End;
use crate::network::both_ways;
use crate::trace::{count, say};

/// Later than any inode, so that no copy seems to have been born with an original.
const COPIED_AT: u64 = 1 << 40;
/// A silence that is a break, even for subscribers.
const SILENCE: Duration = Duration::from_millis(3500);

impl Stage<'_> {
    pub(super) async fn copied_logs(&mut self) {
        let cluster = self.cluster;
        let faults = usize::from(cluster.shape.faults());
        if faults == 0 {
            return;
        }
        let mut holders = self.shuffled(0);
        let away = holders.split_off(faults + 1);
        let (copied, remembering) = holders.split_at(1 + self.rng.below(faults));
        copied.iter().for_each(|&id| cluster.disk(id).date_files_from(Some(0)));
        while copied
            .iter()
            .any(|&id| cluster.disk(id).durable_copy().contents(births::NOTE).is_none())
        {
            self.write(holders[0]).await;
            cluster.sleep(Duration::from_millis(500)).await;
        }
        let backups = Vec::from_iter(copied.iter().map(|&id| Backup::take(cluster, id)));
        let disabled = Disabled::new(cluster, &away);
        self.write(holders[0]).await;

        holders.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
        for (backup, &id) in backups.iter().zip(copied) {
            backup.restore(cluster);
            cluster.disk(id).date_files_from(Some(COPIED_AT));
            cluster.server(id).knows_of_copy = true;
            cluster.start(id);
        }
        disabled.restore(cluster);
        let until = cluster.world.now() + self.rng.millis(5000..=15_000);
        while cluster.world.now() < until {
            self.work(2000).await;
        }
        remembering.iter().for_each(|&id| cluster.start(id));
        check::serves(cluster, &holders).await;
        self.all_are_up().await;
        for &id in copied {
            cluster.disk(id).date_files_from(None);
            cluster.server(id).knows_of_copy = false;
        }
    }

    /// A snapshot is a paused process, and its clone is a second one on a copy of its disk. Drives
    /// cannot be copied, so servers that have any are spared.
    pub(super) async fn resumed_servers(&mut self) {
        let cluster = self.cluster;
        let set = if self.rng.chance(0.8) { 0 } else { self.rng.pick(&cluster.sets()) };
        let faults = usize::from(cluster.shape.faults());
        let leader = cluster.leader().filter(|_| self.rng.chance(0.5));
        let mut holders = self.shuffled(set);
        holders.sort_by_key(|&id| (!cluster.bays(id).all().is_empty(), Some(id) != leader));
        if faults == 0 || !cluster.bays(holders[0]).all().is_empty() {
            return;
        }
        let away = holders.split_off(faults + 1);
        let wanted = 1 + self.rng.below(faults);
        let count_resumed =
            holders.iter().take(wanted).filter(|&&id| cluster.bays(id).all().is_empty()).count();
        let (resumed, remembering) = holders.split_at(count_resumed);

        say(format_args!("{resumed:?} are cloned"));
        let snapshots = Vec::from_iter(resumed.iter().map(|&id| {
            let mut server = cluster.server(id);
            let process = server.process.take().expect("all are up");
            cluster.world.pause(process.0);
            let copy = server.disk.copy();
            (id, process, std::mem::replace(&mut server.disk, copy))
        }));
        resumed.iter().for_each(|&id| cluster.start(id));
        // The others may hear the clones, or be cut off before that.
        if self.rng.chance(0.5) {
            self.all_are_up().await;
        }
        let cuts @ [from_resumed, from_remembering] =
            &[resumed, remembering].map(|it| both_ways(&away, it));
        cuts.iter().for_each(|cut| cluster.network.cut(cut));
        for _ in 0..self.rng.spread(1..=6) {
            let gateway = self.rng.pick(&holders);
            self.write(gateway).await;
        }
        // Nobody could notice a shorter silence.
        cluster.sleep(SILENCE).await;

        say(format_args!("{resumed:?} are resumed"));
        count(if set == 0 { "fault: resumed voters" } else { "fault: resumed subscribers" });
        let apart = if self.rng.chance(0.7) { both_ways(resumed, remembering) } else { Vec::new() };
        cluster.network.cut(&apart);
        cluster.network.heal(from_resumed);
        for (id, (pid, node), disk) in snapshots {
            cluster.stop(id, End::PowerCut);
            cluster.note_rollback(id);
            cluster.network.listen(id, pid, node.clone());
            let mut server = cluster.server(id);
            // A peer may not know yet that the clone is dead.
            (server.disk, server.process, server.may_stop) = (disk, Some((pid, node)), true);
            cluster.world.resume(pid);
        }
        let is_killed = self.rng.chance(0.3);
        let delay = self.rng.millis(1..=GRACE.as_millis() as u64 - 100);
        let come_back = async {
            cluster.sleep(delay).await;
            cluster.network.heal(from_remembering);
            for &id in resumed.iter().filter(|_| is_killed) {
                cluster.stop(id, End::Kill);
                cluster.start(id);
            }
        };
        join(come_back, self.work(5000)).await;
        check::serves(cluster, &[&away, remembering].concat()).await;
        cluster.network.heal(&apart);
        self.all_are_up().await;
    }
}
