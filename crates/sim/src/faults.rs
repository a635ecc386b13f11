//! Everything that goes wrong. Each fault is a task: it does its damage, waits, and undoes whatever
//! an operator or the passing of time would.
//!
//! Crashes, pauses and partitions hit any number of servers, since they may cost only time. Wipes,
//! rollbacks and rot are kept to F servers at once, which is what promise 1 allows.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_core::ids::{Incarnation, ServerId};
use shardwright_core::witness::Witness;
use shardwright_host::{DiskImage, MemoryDisk};
use shardwright_store::{RaftLog, note};

use crate::cluster::{Cluster, End};
use crate::dice::Dice;
use crate::network::{LANES, Link, Weather};
use crate::trace::{count, say};
use crate::world::Pid;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    Blackout,
    CrashWhileWriting,
    Pause,
    Partition,
    Storm,
    ClockJump,
    SlowDisk,
    FullDisk,
    FailedSync,
    Wipe,
    Rollback,
    Rot,
}

/// Which faults one run has, and how often.
#[derive(Clone, Debug)]
pub struct Menace {
    mix: Vec<(Fault, usize)>,
    max_gap_ms: u64,
}

impl Menace {
    pub fn random(dice: &mut Dice) -> Menace {
        use Fault::*;
        let usual = [
            (Crash, 5),
            (Blackout, 1),
            (CrashWhileWriting, 4),
            (Pause, 3),
            (Partition, 6),
            (Storm, 2),
            (ClockJump, 1),
            (SlowDisk, 2),
            (FullDisk, 2),
            (FailedSync, 1),
            (Wipe, 5),
            (Rollback, 3),
            (Rot, 2),
        ];
        let mix = usual.map(|(fault, weight)| (fault, weight * dice.pick(&[0, 1, 1, 3])));
        Menace {
            mix: mix.into_iter().chain([(Crash, 1)]).collect(),
            max_gap_ms: dice.pick(&[1500, 3000, 6000]),
        }
    }

    /// Injects faults until the given time, and returns once all of them are over.
    pub async fn unleash(&self, cluster: &Arc<Cluster>, until: Duration) {
        let mut faults = Vec::new();
        let mut dice = cluster.world.roll(Dice::fork);
        while cluster.world.now() < until {
            let saboteur = Saboteur { cluster: cluster.clone(), dice: dice.fork(), until };
            faults.push(cluster.world.launch(saboteur.inject(dice.weighted(&self.mix))));
            let gap = dice.millis(20..=self.max_gap_ms);
            cluster.sleep(gap.min(until.saturating_sub(cluster.world.now()))).await;
        }
        join_all(faults).await;
        cluster.wires.set_weather(Weather::FAIR);
        for disk in cluster.ids().map(|id| cluster.disk(id)) {
            disk.die_after(u32::MAX.into());
            disk.fail_sync_after(u32::MAX.into());
        }
    }
}

/// Replaces a server's disk by an image, while it is down.
pub fn replace_disk(cluster: &Cluster, id: usize, image: &DiskImage) {
    let mut server = cluster.server(id);
    server.disk.restore(image);
    server.lose_disk();
    server.rotten = false;
}

struct Saboteur {
    cluster: Arc<Cluster>,
    dice: Dice,
    until: Duration,
}

impl Saboteur {
    async fn inject(mut self, fault: Fault) {
        let mut victims = self.victims();
        say(format_args!("fault: {fault:?}, aimed at {victims:?}"));
        match fault {
            Fault::Crash => {
                let end = self.dice.pick(&[End::Kill, End::PowerCut]);
                tally(if end == End::Kill { "kill" } else { "power cut" }, &victims);
                self.outage(&victims, end, |_, _| {}).await;
            }
            Fault::Blackout => {
                count("fault: power cut of every server");
                self.outage(&Vec::from_iter(self.cluster.ids()), End::PowerCut, |_, _| {}).await;
            }
            Fault::CrashWhileWriting => {
                victims
                    .iter()
                    .for_each(|&id| self.cluster.disk(id).die_after(self.dice.spread(0..=30)));
            }
            Fault::Pause => self.pause(&victims).await,
            Fault::Partition => self.partition(&victims).await,
            Fault::Storm => {
                self.cluster.wires.set_weather(Weather::random(&mut self.dice));
                self.linger(10_000).await;
                self.cluster.wires.set_weather(Weather::FAIR);
            }
            Fault::ClockJump => victims.iter().for_each(|&id| self.jump_clocks(id)),
            Fault::SlowDisk => {
                tally("slow disk", &victims);
                victims
                    .iter()
                    .for_each(|&id| self.cluster.server(id).timing.lock().disk_drags += 1);
                self.linger(5000).await;
                victims
                    .iter()
                    .for_each(|&id| self.cluster.server(id).timing.lock().disk_drags -= 1);
            }
            Fault::FullDisk => self.fill_disks(&victims).await,
            Fault::FailedSync => {
                count("fault: failed sync");
                let mut server = self.cluster.server(victims[0]);
                server.may_stop = true;
                server.disk.fail_sync_after(self.dice.spread(0..=10));
            }
            Fault::Wipe => {
                self.keep_to_budget(&mut victims);
                tally("wiped disk", &victims);
                let wipe = |cluster: &Cluster, id| replace_disk(cluster, id, &DiskImage::default());
                self.outage(&victims, End::PowerCut, wipe).await;
            }
            Fault::Rollback => self.roll_back(victims).await,
            Fault::Rot => {
                self.keep_to_budget(&mut victims);
                victims.iter().for_each(|&id| self.rot(id));
            }
        }
    }

    /// Usually one server, often F, sometimes any number; the leader first half of the time.
    fn victims(&mut self) -> Vec<usize> {
        let (size, faults) = (self.cluster.size(), usize::from(self.cluster.shape.faults()).max(1));
        let counts =
            [(1, 6), (faults, 2), (1 + self.dice.below(faults), 1), (1 + self.dice.below(size), 1)];
        let count = self.dice.weighted(&counts);
        let mut victims = self.dice.sample(self.cluster.ids().collect(), count);
        if self.dice.chance(0.4)
            && let Some(leader) = self.cluster.leader()
            && !victims.contains(&leader)
        {
            victims[0] = leader;
        }
        victims
    }

    /// Spares those victims whose harm would make more than F. Sometimes it turns on the servers
    /// that are harmed already, to catch them in the middle of recovering.
    fn keep_to_budget(&mut self, victims: &mut Vec<usize>) {
        let harmed: Vec<usize> =
            self.cluster.ids().filter(|&id| self.cluster.is_harmed(id)).collect();
        let room = usize::from(self.cluster.shape.faults()) - harmed.len();
        victims.retain(|id| !harmed.contains(id));
        victims.truncate(room);
        victims.extend(harmed.into_iter().filter(|_| self.dice.chance(0.3)));
    }

    /// Lets a fault last a while, but not past the end.
    async fn linger(&mut self, max_ms: u64) {
        let left = self.until.saturating_sub(self.cluster.world.now());
        let duration = self.dice.millis(2..=max_ms).max(self.dice.millis(2..=max_ms));
        self.cluster.sleep(duration.min(left)).await;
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
            if self.dice.chance(1.0 / victims.len() as f64) {
                self.linger(2000).await;
            }
        }
    }

    async fn pause(&mut self, victims: &[usize]) {
        tally("pause", victims);
        let pids: Vec<Pid> =
            victims.iter().filter_map(|&id| Some(self.cluster.process(id)?.0)).collect();
        pids.iter().for_each(|&pid| self.cluster.world.pause(pid));
        self.linger(10_000).await;
        say(format_args!("{victims:?} resume"));
        pids.iter().for_each(|&pid| self.cluster.world.resume(pid));
    }

    async fn partition(&mut self, side: &[usize]) {
        let kind = self.dice.pick(&["whole", "whole", "outward", "inward", "partial", "one lane"]);
        let (ids, chosen_lane) = (self.cluster.ids(), self.dice.pick(&LANES));
        let mut links = Vec::new();
        for (&inside, outside) in
            side.iter().flat_map(|id| ids.clone().map(move |other| (id, other)))
        {
            if side.contains(&outside) || kind == "partial" && self.dice.chance(0.5) {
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
        self.cluster.wires.cut(&links);
        self.linger(10_000).await;
        say(format_args!("{side:?} are no longer cut off"));
        self.cluster.wires.mend(&links);
    }

    /// The monotonic clock leaps ahead, and the wall clock is set to anything at all.
    fn jump_clocks(&mut self, id: usize) {
        count("fault: clock jump");
        let (server, leap) = (self.cluster.server(id), self.dice.millis(50..=3_600_000));
        let mut timing = server.timing.lock();
        timing.jumped += leap;
        timing.wall_origin_ms = self.dice.spread(0..=1 << 42);
        if let Some((pid, _)) = server.process {
            self.cluster.world.hasten(pid, leap);
        }
    }

    async fn fill_disks(&mut self, victims: &[usize]) {
        tally("full disk", victims);
        for &id in victims {
            let mut server = self.cluster.server(id);
            server.may_stop = true;
            server.disk.set_capacity(Some(server.disk.used_bytes() + self.dice.spread(0..=20_000)));
        }
        self.linger(8000).await;
        victims.iter().for_each(|&id| self.cluster.disk(id).set_capacity(None));
    }

    /// Restores old copies of disks, once every sound peer has durably seen them get further. No
    /// design can notice a rollback that nobody witnessed.
    async fn roll_back(&mut self, mut victims: Vec<usize>) {
        let cluster = self.cluster.clone();
        let mut backups: Vec<Backup> =
            victims.iter().filter_map(|&id| Backup::take(&cluster, id)).collect();
        self.linger(5000).await;
        while !backups.iter().all(|backup| backup.is_witnessed(&cluster)) {
            if cluster.world.now() >= self.until {
                return;
            }
            cluster.sleep(Duration::from_millis(300)).await;
        }
        self.keep_to_budget(&mut victims);
        backups.retain(|backup| victims.contains(&backup.id));
        victims = backups.iter().map(|backup| backup.id).collect();
        tally("rolled-back disk", &victims);
        let restore = |cluster: &Cluster, id| {
            let backup = backups.iter().find(|backup| backup.id == id).expect("a victim's backup");
            say(format_args!("s{id} is rolled back to {:?}", backup.progress));
            replace_disk(cluster, id, &backup.image);
        };
        self.outage(&victims, End::PowerCut, restore).await;
    }

    fn rot(&mut self, id: usize) {
        let disk = self.cluster.disk(id);
        for _ in 0..self.dice.spread(1..=6) {
            let Some((path, len)) = self.dice.try_pick(&disk.files()) else { return };
            let flip = (len > 0 && self.dice.chance(0.8))
                .then(|| (self.dice.within(0..=len - 1), self.dice.below(8) as u8));
            let damage = |disk: &MemoryDisk| match flip {
                Some((offset, bit)) => disk.flip_bit(&path, offset, bit),
                None => disk.lose_file(&path),
            };
            if !passes_for_a_torn_write(&disk, &path, damage) {
                say(format_args!("s{id} rots: {path} {flip:?}"));
                count(if flip.is_some() { "fault: flipped bit" } else { "fault: lost file" });
                self.cluster.server(id).rotten = true;
                damage(&disk);
            }
        }
    }
}

/// Rot in the Raft log's very last commit is a rollback by one write, perhaps without a witness.
fn passes_for_a_torn_write(disk: &MemoryDisk, path: &str, damage: impl Fn(&MemoryDisk)) -> bool {
    let is_shortened = |copy: MemoryDisk| {
        let before = log_progress(&copy);
        if copy.files().iter().any(|file| file.0 == path) {
            damage(&copy);
        }
        log_progress(&copy).is_some_and(|after| Some(after) < before)
    };
    path.starts_with("raft/") && (is_shortened(disk.copy()) || is_shortened(disk.durable_copy()))
}

fn log_progress(disk: &MemoryDisk) -> Option<u64> {
    Some(RaftLog::open(disk.copy().shared()).ok()?.0.progress())
}

/// A copy of a sound server's disk.
struct Backup {
    id: usize,
    image: DiskImage,
    progress: (Incarnation, u64),
}

impl Backup {
    fn take(cluster: &Cluster, id: usize) -> Option<Backup> {
        let status = cluster
            .own_status(id)
            .filter(|status| status.incarnation > 0 && !cluster.is_harmed(id))?;
        let disk = cluster.disk(id);
        Some(Backup {
            id,
            image: disk.image(),
            progress: (Incarnation(status.incarnation), log_progress(&disk)?),
        })
    }

    fn is_witnessed(&self, cluster: &Cluster) -> bool {
        cluster.ids().filter(|&peer| peer != self.id && !cluster.is_harmed(peer)).all(|peer| {
            let witness = note::load::<Witness>(&cluster.disk(peer).durable_copy(), "witness");
            let seen =
                witness.ok().flatten().and_then(|witness| witness.seen(ServerId(self.id as u16)));
            seen.is_some_and(|stamp| (stamp.incarnation, stamp.progress) > self.progress)
        })
    }
}

fn tally(what: &str, victims: &[usize]) {
    victims.iter().for_each(|_| count(&format!("fault: {what}")));
}
