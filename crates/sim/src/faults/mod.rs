//! Fault injection. Each fault is a task: it does its damage, waits, and undoes whatever an
//! operator or the passing of time would.
//!
//! Crashes, pauses and partitions hit any number of servers, since they may cost only time. Wipes,
//! rollbacks and corruption *harm* a disk, and are limited to F servers of each set at once, which
//! is what promise 1 allows. While a voter's disk has forgotten something, the other faults count
//! too if they last: see [`budget`].

mod backups;
mod budget;
mod disks;
mod drives;
mod elections;
mod few_holders;
mod files;
mod fork;
mod full_voters;
mod go_on;
mod going_back;
mod gray;
mod index;
mod lasting;
mod lost_voters;
#[cfg(feature = "flaws")]
pub mod memory;
mod miscoding;
mod rollbacks;
mod shares;
mod snapshots;
mod stalls;
mod stops;
mod targeted;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use shardwright_env::DiskImage;

use self::budget::EarlyEnd;
pub use self::disks::replace_disk;
#[cfg(test)]
pub use self::drives::{live_packs, readable_packs, rot_drive};
pub use self::files::put_files_back;
pub use self::fork::fork;
pub use self::full_voters::fill_voters;
#[cfg(test)]
pub use self::full_voters::{is_behind, share_bytes};
pub use self::go_on::tell_bare_majorities_to_go_on;
pub use self::gray::ActiveGrayFaults;
#[cfg(test)]
pub use self::gray::{GrayFault, Symptom};
#[cfg(test)]
pub use self::index::IndexFiles;
#[cfg(test)]
pub use self::lasting::crash_with_longest_logs_on;
pub use self::lasting::{Disabled, lose_too_many_disks, outlast_gray_minorities};
pub use self::lost_voters::lose_voters_and_recover;
#[cfg(test)]
pub use self::lost_voters::{ask, history_on, recover};
#[cfg(test)]
pub use self::miscoding::{forge, miscode, miscode_by, unseen_errors};
#[cfg(test)]
pub use self::rollbacks::{Backup, hide, reveal};
#[cfg(test)]
pub use self::shares::{OldShares, lose_shares};
pub use self::stalls::stall_until;
pub use self::targeted::Schedule;
use crate::cluster::{Cluster, End};
use crate::network::{Conditions, LANES, Link};
use crate::rng::SimRng;
use crate::trace::{count, say};
use crate::world::Pid;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    GracefulStop,
    Blackout,
    CrashWhileWriting,
    Pause,
    Partition,
    GrayMinority,
    AmbushedElection,
    Storm,
    ClockJump,
    SlowDisk,
    FullDisk,
    FailedSync,
    KillInFailedSync,
    FailingReads,
    MissingShares,
    LostShares,
    ForeignShares,
    OldIndex,
    Wipe,
    InterruptedSnapshot,
    Rollback,
    LostTail,
    FoundDisk,
    VanishedFiles,
    Rot,
    Miscoding,
}

/// Which faults one run has, and how often.
#[derive(Clone, Debug)]
pub struct FaultMix {
    mix: Vec<(Fault, usize)>,
    max_gap_ms: u64,
}

impl FaultMix {
    pub fn random(rng: &mut SimRng) -> FaultMix {
        use Fault::*;
        let usual = [
            (Crash, 5),
            (GracefulStop, 4),
            (Blackout, 1),
            (CrashWhileWriting, 4),
            (Pause, 3),
            (Partition, 6),
            (GrayMinority, 3),
            (AmbushedElection, 3),
            (Storm, 2),
            (ClockJump, 1),
            (SlowDisk, 2),
            (FullDisk, 2),
            (FailedSync, 1),
            (KillInFailedSync, 2),
            (FailingReads, 2),
            (MissingShares, 2),
            (LostShares, 4),
            (ForeignShares, 1),
            (OldIndex, 1),
            (Wipe, 5),
            (InterruptedSnapshot, 6),
            (Rollback, 3),
            (LostTail, 2),
            (FoundDisk, 2),
            (VanishedFiles, 2),
            (Rot, 2),
            (Miscoding, 2),
        ];
        let mix = usual.map(|(fault, weight)| (fault, weight * rng.pick(&[0, 1, 1, 3])));
        FaultMix {
            mix: mix.into_iter().chain([(Crash, 1)]).collect(),
            max_gap_ms: rng.pick(&[1500, 3000, 6000]),
        }
    }

    /// Injects faults until the given time, and returns once all of them are over.
    pub async fn inject_until(&self, cluster: &Arc<Cluster>, until: Duration) {
        let early_end = EarlyEnd::default();
        let mut rng = cluster.world.with_rng(SimRng::fork);
        let mut injector = Injector {
            cluster: cluster.clone(),
            rng: rng.fork(),
            until,
            early_end: early_end.clone(),
        };
        let inject = async {
            let mut faults = Vec::new();
            let of_drives =
                cluster.has_drives().then(|| cluster.world.launch(injector.fork().harass_drives()));
            while cluster.world.now() < until {
                if !early_end.is_signalled() {
                    let fault = injector.fork().inject(rng.weighted(&self.mix));
                    faults.push(cluster.world.launch(fault));
                }
                let gap = rng.millis(20..=self.max_gap_ms);
                cluster.sleep(gap.min(until.saturating_sub(cluster.world.now()))).await;
            }
            join_all(faults).await;
            join_all(of_drives).await;
        };
        select(Box::pin(inject), Box::pin(early_end.watch(cluster))).await;
        cluster.network.set_conditions(Conditions::FAIR);
        // A rollback may have brought back a disk whose files were mixed up at the time.
        cluster.ids().for_each(|id| files::end_mix_up(cluster, id));
        for disk in cluster.ids().map(|id| cluster.disk(id)) {
            disk.die_after(u32::MAX.into());
            disk.fail_sync_after(u32::MAX.into());
            disk.die_in_failed_sync(None);
        }
    }
}

struct Injector {
    cluster: Arc<Cluster>,
    rng: SimRng,
    until: Duration,
    early_end: EarlyEnd,
}

impl Injector {
    /// Another injector, for a concurrent fault.
    fn fork(&mut self) -> Injector {
        Injector {
            cluster: self.cluster.clone(),
            rng: self.rng.fork(),
            until: self.until,
            early_end: self.early_end.clone(),
        }
    }

    async fn inject(mut self, fault: Fault) {
        let mut victims = self.victims();
        say(format_args!("fault: {fault:?}, aimed at {victims:?}"));
        match fault {
            Fault::Crash => {
                let end = self.rng.pick(&[End::Kill, End::PowerCut]);
                self.tally(if end == End::Kill { "kill" } else { "power cut" }, &victims);
                self.outage(&victims, end, |_, _| {}).await;
            }
            Fault::GracefulStop => self.stop_gracefully(&victims).await,
            Fault::Blackout => {
                count("fault: power cut of every server");
                self.outage(&Vec::from_iter(self.cluster.ids()), End::PowerCut, |_, _| {}).await;
            }
            Fault::CrashWhileWriting => {
                victims
                    .iter()
                    .for_each(|&id| self.cluster.disk(id).die_after(self.rng.spread(0..=30)));
            }
            Fault::Pause => self.pause(&victims).await,
            Fault::Partition => self.partition(&victims).await,
            Fault::GrayMinority => self.degrade_minority().await,
            Fault::AmbushedElection => self.interrupt_election().await,
            Fault::Storm => {
                self.cluster.network.set_conditions(Conditions::random(&mut self.rng));
                self.linger(10_000).await;
                self.cluster.network.set_conditions(Conditions::FAIR);
            }
            Fault::ClockJump => victims.iter().for_each(|&id| self.jump_clocks(id)),
            Fault::SlowDisk => {
                self.tally("slow disk", &victims);
                victims
                    .iter()
                    .for_each(|&id| self.cluster.server(id).timing.lock().disk_slowdowns += 1);
                self.linger(5000).await;
                victims
                    .iter()
                    .for_each(|&id| self.cluster.server(id).timing.lock().disk_slowdowns -= 1);
            }
            Fault::FullDisk => self.fill_disks(&victims).await,
            Fault::FailedSync => {
                count("fault: failed sync");
                let mut server = self.cluster.server(victims[0]);
                server.may_stop = true;
                server.disk.fail_sync_after(self.rng.spread(0..=10));
            }
            Fault::KillInFailedSync => {
                self.tally("kill as a sync fails", &victims);
                let under = self.rng.pick(&["shares/", "shares/", "raft/", "index/", ""]);
                victims
                    .iter()
                    .for_each(|&id| self.cluster.disk(id).die_in_failed_sync(Some(under)));
            }
            Fault::FailingReads => self.fail_reads(victims).await,
            Fault::MissingShares => self.hide_shares(victims).await,
            Fault::LostShares => self.lose_shares(victims).await,
            Fault::ForeignShares => self.swap_shares(&victims).await,
            Fault::OldIndex => self.restore_index(victims[0]).await,
            Fault::Wipe => {
                self.keep_to_budget(&mut victims);
                let is_new_machine = self.rng.chance(0.3);
                self.tally(
                    if is_new_machine { "replaced machine" } else { "wiped disk" },
                    &victims,
                );
                let wipe = |cluster: &Cluster, id| {
                    replace_disk(cluster, id, &DiskImage::default());
                    cluster.server(id).cert_version += u64::from(is_new_machine);
                };
                self.outage(&victims, End::PowerCut, wipe).await;
            }
            Fault::InterruptedSnapshot => self.interrupt_snapshot().await,
            Fault::Rollback => self.roll_back(victims).await,
            Fault::LostTail => self.lose_tails(victims).await,
            Fault::FoundDisk => self.lose_and_find(victims).await,
            Fault::VanishedFiles => self.hide_files(victims).await,
            Fault::Miscoding => self.miscode_shares(victims),
            Fault::Rot => {
                self.keep_to_budget(&mut victims);
                victims.iter().for_each(|&id| self.rot(id));
            }
        }
    }

    /// Servers of one set, or of every set at once.
    fn victims(&mut self) -> Vec<usize> {
        let mut sets = self.cluster.sets();
        if self.rng.chance(0.7) {
            sets = vec![self.rng.pick(&sets)];
        }
        let victims = sets.into_iter().flat_map(|set| self.victims_in(set)).collect();
        self.rng.sample(victims, usize::MAX)
    }

    /// Picks victims: usually one server, often F, and sometimes any number. The leader is among
    /// them nearly half of the time. A set other than the first often loses its majority, or all
    /// its servers.
    fn victims_in(&mut self, set: usize) -> Vec<usize> {
        let shape = self.cluster.shape;
        let (size, faults) = (shape.servers(), usize::from(shape.faults()).max(1));
        let counts = [
            (1, 6),
            (faults, 2),
            (1 + self.rng.below(faults), 1),
            (1 + self.rng.below(size), 1),
            (shape.threshold(), set.min(1)),
            (size, set.min(1)),
        ];
        let count = self.rng.weighted(&counts);
        let mut victims = self.rng.sample(self.cluster.members(set).collect(), count);
        if set == 0
            && self.rng.chance(0.4)
            && let Some(leader) = self.cluster.leader()
            && !victims.contains(&leader)
        {
            victims[0] = leader;
        }
        victims
    }

    /// Drops the victims that would make more than F harmed servers in a set. Sometimes it picks
    /// servers that are harmed already instead, to hit them while they recover.
    fn keep_to_budget(&mut self, victims: &mut Vec<usize>) {
        let harmed: Vec<usize> =
            self.cluster.ids().filter(|&id| self.cluster.is_harmed(id)).collect();
        let (cluster, mut all) = (&self.cluster, harmed.clone());
        victims.retain(|&id| {
            let in_set = all.iter().filter(|&&other| cluster.set_of(other) == cluster.set_of(id));
            let fits = !all.contains(&id) && in_set.count() < cluster.shape.faults().into();
            all.extend(fits.then_some(id));
            fits
        });
        victims.extend(harmed.into_iter().filter(|_| self.rng.chance(0.3)));
    }

    fn tally(&self, what: &str, victims: &[usize]) {
        for &id in victims {
            let whose = if self.cluster.set_of(id) == 0 { "" } else { ", of a subscriber" };
            count(&format!("fault: {what}{whose}"));
        }
    }

    /// Waits while a fault lasts, but not past the end of the faults, nor once the budget is
    /// exceeded.
    async fn linger(&mut self, max_ms: u64) {
        let duration = self.rng.millis(2..=max_ms).max(self.rng.millis(2..=max_ms));
        self.linger_for(duration).await;
    }

    async fn linger_for(&mut self, duration: Duration) {
        let left = self.until.saturating_sub(self.cluster.world.now());
        select(
            Box::pin(self.cluster.sleep(duration.min(left))),
            Box::pin(self.early_end.signalled()),
        )
        .await;
    }

    /// Takes servers down at one instant, does something to each, and starts them one by one.
    async fn outage(&mut self, victims: &[usize], end: End, tamper: impl Fn(&Cluster, usize)) {
        for &id in victims {
            self.cluster.stop(id, end);
            self.cluster.server(id).holds += 1;
            tamper(&self.cluster, id);
        }
        self.linger(8000).await;
        for &id in victims {
            self.cluster.server(id).holds -= 1;
            self.cluster.start(id);
            if self.rng.chance(1.0 / victims.len() as f64) {
                self.linger(2000).await;
            }
        }
    }

    async fn pause(&mut self, victims: &[usize]) {
        self.tally("pause", victims);
        let pids: Vec<Pid> =
            victims.iter().filter_map(|&id| Some(self.cluster.process(id)?.0)).collect();
        pids.iter().for_each(|&pid| self.cluster.world.pause(pid));
        self.linger(10_000).await;
        say(format_args!("{victims:?} resume"));
        pids.iter().for_each(|&pid| self.cluster.world.resume(pid));
    }

    async fn partition(&mut self, side: &[usize]) {
        let kind = self.rng.pick(&["whole", "whole", "outward", "inward", "partial", "one lane"]);
        let (ids, chosen_lane) = (self.cluster.ids(), self.rng.pick(&LANES));
        let mut links = Vec::new();
        for (&inside, outside) in
            side.iter().flat_map(|id| ids.clone().map(move |other| (id, other)))
        {
            if side.contains(&outside) || kind == "partial" && self.rng.chance(0.5) {
                continue;
            }
            for lane in LANES.into_iter().filter(|&lane| kind != "one lane" || lane == chosen_lane)
            {
                links.extend((kind != "inward").then_some(Link {
                    from: inside,
                    to: outside,
                    lane,
                }));
                links.extend((kind != "outward").then_some(Link {
                    from: outside,
                    to: inside,
                    lane,
                }));
            }
        }
        count(&format!("fault: partition, {kind}"));
        say(format_args!("{side:?} are cut off: {kind} ({chosen_lane:?} if one lane)"));
        self.cluster.network.cut(&links);
        self.linger(10_000).await;
        say(format_args!("{side:?} are no longer cut off"));
        self.cluster.network.heal(&links);
    }

    /// The monotonic clock leaps ahead, and the wall clock is set to anything at all.
    fn jump_clocks(&mut self, id: usize) {
        count("fault: clock jump");
        let (shape, now) = (self.cluster.shape, self.cluster.world.now());
        self.cluster.oracle.lock().ages.note_wrong_clock(id, shape, now);
        let (server, leap) = (self.cluster.server(id), self.rng.millis(50..=3_600_000));
        let mut timing = server.timing.lock();
        timing.jumped += leap;
        timing.wall_origin_ms = self.rng.spread(0..=1 << 42);
        if let Some((pid, _)) = server.process {
            self.cluster.world.advance_timers(pid, leap);
        }
    }
}
