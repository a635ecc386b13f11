//! Fault schedules that target recovery. Random faults would take millions of seeds to line up like
//! this.
//!
//! Each is played on a sound cluster with no other fault, and stays within what promise 1 allows.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, select};
use shardwright_api::{Command, Name, NodeState};
use shardwright_env::{DiskImage, Lane};

use super::budget::{self, GRACE};
use super::elections::{Instant, WATCH};
use super::gray::{ActiveGrayFaults, GrayFault, Symptom};
use super::rollbacks::{Backup, VITAL, hide, lose_tail, reveal};
use super::shares::{OldShares, lose_shares};
use super::{Disabled, replace_disk};
use crate::check;
use crate::client::{Client, Workload};
use crate::cluster::{Cluster, End};
use crate::history::Request;
use crate::network::{both_ways, one_way};
use crate::rng::SimRng;
use crate::trace::{count, say};

/// How long all servers may take to be up again.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);

/// A targeted schedule.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
#[value(rename_all = "verbatim")]
pub enum Schedule {
    /// Writes are made with exactly F away. Their holders crash, up to F of them forget those
    /// writes, and then all servers return.
    ForgetfulMajority,
    /// Like `ForgetfulMajority` among the voters, but exactly F stay faulty: those that have
    /// forgotten, and enough others. Each has several faults at once, and may be hit again during
    /// the election.
    FaultyMinority,
    /// F+1 voters start on empty disks, and then one real disk is found.
    FoundDisk,
    /// Most voters or all start without a vital part of their directories, which then returns.
    LateVolumes,
    /// Subscribers' disks are rolled back while their peers keep running, so they must find out by
    /// themselves. A pack that they have acknowledged is committed only afterwards.
    StaleSubscribers,
    /// Up to F servers lose their shares and are up again, while one gateway's records are held up.
    LateRecords,
    /// Servers die as a sync of their shares fails, and restart with the unwritten bytes still in
    /// the cache. Once they are up again, the power goes.
    FailedSyncs,
    /// Like `ForgetfulMajority` among the voters, but the old disks are restored by copying files,
    /// and those that remember start later than any deadline.
    CopiedLogs,
    /// Up to F servers are resumed from snapshots with their memory, after their clones have helped
    /// with writes that exactly F others have missed.
    ResumedServers,
    /// Some servers miss writes and cannot repair them, although they ping. Others lose their shares
    /// of those, so the layers that would do if all repaired are not enough.
    StuckRepairs,
    /// Servers lose their shares of an upload that stalls before its end, and are up again by then.
    StalledUpload,
    /// The voters lose power just after a write of a new session. Up to F start alone, from checkpoints
    /// that may be older than that session.
    UnheardOfSession,
    /// One server's shares are miscoded, and a range of a value is then read through every server.
    MiscodedRange,
    /// A backup's snapshot is read after clients have gone on writing, and a voter has crashed.
    BackupSnapshot,
    /// The leader is frozen after a read, and is asked again as it wakes, before it hears of its successor.
    DeposedLeader,
}

impl Schedule {
    pub(crate) fn random(rng: &mut SimRng, sets: usize) -> Option<Schedule> {
        rng.weighted(&[
            (None, 20),
            (Some(Schedule::ForgetfulMajority), 6),
            (Some(Schedule::FaultyMinority), 8),
            (Some(Schedule::FoundDisk), 2),
            (Some(Schedule::LateVolumes), 2),
            (Some(Schedule::LateRecords), 3),
            (Some(Schedule::FailedSyncs), 2),
            (Some(Schedule::CopiedLogs), 2),
            (Some(Schedule::ResumedServers), 4),
            (Some(Schedule::StuckRepairs), 1),
            (Some(Schedule::StalledUpload), 1),
            (Some(Schedule::MiscodedRange), 1),
            (Some(Schedule::UnheardOfSession), 1),
            (Some(Schedule::BackupSnapshot), 2),
            (Some(Schedule::DeposedLeader), 1),
            (Some(Schedule::StaleSubscribers), if sets > 1 { 3 } else { 0 }),
        ])
    }

    pub(crate) async fn play(self, cluster: &Arc<Cluster>, workload: &Workload) {
        count(&format!("schedule: {self:?}"));
        let mut stage = Stage { cluster, workload, rng: cluster.world.with_rng(SimRng::fork) };
        stage.all_are_up().await;
        stage.work(1000).await;
        let play = async {
            match self {
                Schedule::ForgetfulMajority => stage.forgetful_majority().await,
                Schedule::FaultyMinority => stage.faulty_minority().await,
                Schedule::FoundDisk => stage.found_disk().await,
                Schedule::LateVolumes => stage.late_volumes().await,
                Schedule::LateRecords => stage.late_records().await,
                Schedule::FailedSyncs => stage.failed_syncs().await,
                Schedule::CopiedLogs => stage.copied_logs().await,
                Schedule::ResumedServers => stage.resumed_servers().await,
                Schedule::StuckRepairs => stage.stuck_repairs().await,
                Schedule::StalledUpload => stage.stalled_upload().await,
                Schedule::UnheardOfSession => stage.unheard_of_session().await,
                Schedule::MiscodedRange => stage.miscoded_range().await,
                Schedule::BackupSnapshot => stage.backup_snapshot().await,
                Schedule::DeposedLeader => stage.deposed_leader().await,
                Schedule::StaleSubscribers => stage.stale_subscribers().await,
            }
        };
        select(Box::pin(play), Box::pin(budget::enforce(cluster))).await;
        say(format_args!("the schedule is over"));
    }
}

pub(super) struct Stage<'a> {
    pub(super) cluster: &'a Arc<Cluster>,
    workload: &'a Workload,
    pub(super) rng: SimRng,
}

/// The roles of a set's servers in writes that some have since forgotten.
struct Roles {
    /// The F servers that missed the writes. They are back in action.
    away: Vec<usize>,
    /// The holders that have forgotten them. They are down.
    forgetful: Vec<usize>,
    /// The other holders. They may be down.
    remembering: Vec<usize>,
}

impl Stage<'_> {
    async fn forgetful_majority(&mut self) {
        let cluster = self.cluster;
        let set = if self.rng.chance(0.8) { 0 } else { self.rng.pick(&cluster.sets()) };
        let Some(cast) = self.write_and_forget(set).await else { return };
        cast.forgetful.iter().for_each(|&id| cluster.start(id));
        join(self.start_late(&cast.remembering), check::serves(cluster, &cast.away)).await;
    }

    async fn deposed_leader(&mut self) {
        let cluster = self.cluster;
        let Some(leader) = cluster.leader().filter(|_| cluster.shape.faults() > 0) else { return };
        let others = Vec::from_iter(cluster.members(0).filter(|&id| id != leader));
        let put = check::put(cluster);
        let Request::Write(Command::Put { key, .. }) = put.clone() else { unreachable!() };
        let get = || Request::Get(Name::Key(key.clone()), None);
        Client::prompt(cluster).retry(leader, get).await;
        self.wait(50).await;

        let Some((process, _)) = cluster.process(leader) else { return };
        cluster.world.pause(process);
        cluster.network.stall(&both_ways(&[leader], &others));
        Client::prompt(cluster).retry(self.rng.pick(&others), || put.clone()).await;
        cluster.world.resume(process);
        Client::prompt(cluster).ask(leader, get(), Duration::from_secs(2)).await;
        cluster.network.stall(&[]);
    }

    async fn faulty_minority(&mut self) {
        let cluster = self.cluster;
        let Some(Roles { away, forgetful, remembering }) = self.write_and_forget(0).await else {
            return;
        };
        let others = self.rng.sample([&away[..], &remembering].concat(), usize::MAX);
        let (sound, also_faulty) = others.split_at(cluster.shape.threshold());
        let faulty = [&forgetful, also_faulty].concat();
        say(format_args!("{faulty:?} are faulty, and {forgetful:?} have forgotten writes"));
        if self.rng.chance(0.5) {
            away.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
        }

        // An old disk does most harm if it cannot tell that anyone knows better.
        let mut cuts = Vec::new();
        for id in forgetful.chunks(1) {
            let links = [both_ways(id, &remembering), one_way(&remembering, id), Vec::new()];
            let links = links[self.rng.weighted(&[(0, 4), (1, 1), (2, 1)])].clone();
            cuts.push((id[0], GrayFault::lasting(Symptom::Cut(links))));
        }
        let spared = if self.rng.chance(0.5) { forgetful.len() } else { 0 };
        let active = [
            ActiveGrayFaults::new(cluster, cuts),
            ActiveGrayFaults::at_random(cluster, &faulty[spared..], &mut self.rng),
        ];
        away.iter().chain(&forgetful).for_each(|&id| cluster.start(id));

        let instant = self.rng.chance(0.4).then(|| Instant::random(&mut self.rng));
        let ambush = async {
            let instant = instant?;
            let id = instant.wait(cluster, &faulty, cluster.world.now() + WATCH).await?;
            Some(ActiveGrayFaults::new(cluster, [(id, instant.strike(cluster, id))]))
        };
        let serve = async {
            self.start_late(&remembering).await;
            check::writes_within(cluster, sound, check::MAJORITY_LIMIT).await;
        };
        let (struck, ()) = join(ambush, serve).await;
        check::serves(cluster, sound).await;
        join_all(active.into_iter().chain(struck).map(ActiveGrayFaults::heal)).await;
    }

    /// Makes writes with exactly F of a set away. Then their holders crash, and up to F forget them.
    async fn write_and_forget(&mut self, set: usize) -> Option<Roles> {
        let cluster = self.cluster;
        let faults = usize::from(cluster.shape.faults());
        if faults == 0 {
            return None;
        }
        let mut holders = self.shuffled(set);
        let away = holders.split_off(faults + 1);
        let (forgetful, remembering) = holders.split_at(1 + self.rng.below(faults));
        let back_up = || Vec::from_iter(forgetful.iter().map(|&id| Backup::take(cluster, id)));

        // The earlier copies may lack a vote too, since the leader may be among those that go away.
        let mut backups = back_up();
        let disabled = Disabled::new(cluster, &away);
        self.write(holders[0]).await;
        if self.rng.chance(0.5) {
            backups = back_up();
        }
        for _ in 0..self.rng.spread(1..=6) {
            let gateway = self.rng.pick(&holders);
            self.write(gateway).await;
        }
        if self.rng.chance(0.3) {
            self.wait(1500).await;
        }

        let end = self.rng.pick(&[End::Kill, End::PowerCut]);
        let crashed = if self.rng.chance(0.8) { &holders } else { forgetful };
        crashed.iter().for_each(|&id| cluster.stop(id, end));
        for (backup, &id) in backups.iter().zip(forgetful) {
            match set == 0 && self.rng.chance(0.4) {
                true => lose_tail(cluster, id, &mut self.rng),
                false => backup.restore(cluster),
            }
        }
        disabled.restore(cluster);
        Some(Roles { away, forgetful: forgetful.to_vec(), remembering: remembering.to_vec() })
    }

    /// Starts the servers that remember the writes after the others, and often as late as is
    /// possible without counting as faulty.
    async fn start_late(&mut self, servers: &[usize]) {
        let latest_ms = GRACE.as_millis() as u64 - 100;
        let delay_ms =
            if self.rng.chance(0.3) { latest_ms } else { self.rng.within(0..=latest_ms) };
        self.cluster.sleep(Duration::from_millis(delay_ms)).await;
        servers.iter().for_each(|&id| self.cluster.start(id));
    }

    async fn found_disk(&mut self) {
        let cluster = self.cluster;
        let mut lost = self.shuffled(0);
        // The others cannot commit a request to rejoin, for want of either links or disks.
        let mut cut = Vec::new();
        if self.rng.chance(0.5) {
            let others = lost.split_off(1);
            cut.extend((1..others.len()).flat_map(|i| both_ways(&others[..i], &others[i..=i])));
        }
        cluster.network.cut(&cut);
        lost.truncate(cluster.shape.threshold());
        lost.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
        let found = lost[0];
        let image = cluster.disk(found).image();
        cluster.server(found).is_out_of_sight = true;
        cluster.disk(found).restore(&DiskImage::default());
        lost[1..].iter().for_each(|&id| replace_disk(cluster, id, &DiskImage::default()));
        lost.iter().for_each(|&id| cluster.start(id));
        // A server looks for its directory for this long before it asks to rejoin.
        cluster.sleep(Duration::from_millis(cluster.settings.silence_limit_ms)).await;
        self.wait(6000).await;

        say(format_args!("the disk of s{found} is found"));
        cluster.stop(found, self.rng.pick(&[End::Kill, End::PowerCut]));
        cluster.disk(found).restore(&image);
        cluster.server(found).is_out_of_sight = false;
        self.wait(2000).await;
        cluster.start(found);
        cluster.sleep(Duration::from_secs(1)).await;
        cluster.network.heal(&cut);
        check::serves(cluster, &lost).await;
    }

    async fn late_volumes(&mut self) {
        let cluster = self.cluster;
        let mut late = self.shuffled(0);
        if self.rng.chance(0.3) {
            late.truncate(cluster.shape.threshold());
        }
        let count = self.rng.pick(&[1, 1, 1, 2, 3]);
        let names = self.rng.sample(VITAL.to_vec(), count);
        late.iter().for_each(|&id| cluster.stop(id, End::Kill));
        for &id in &late {
            hide(cluster, id, &names);
            // The first to have their files back may admit successors of the others.
            cluster.server(id).may_rejoin = true;
            cluster.start(id);
        }
        self.wait(6000).await;

        for &id in &late {
            if self.rng.chance(0.5) {
                cluster.stop(id, End::Kill);
            }
            reveal(cluster, id, &names);
            cluster.start(id);
        }
        check::serves(cluster, &late).await;
        self.all_are_up().await;
        late.iter().for_each(|&id| cluster.server(id).may_rejoin = false);
    }

    /// Here a server's claim to be up is believed at once, so that the audit tests that claim.
    async fn stale_subscribers(&mut self) {
        let cluster = self.cluster;
        let Some(set) = self.rng.try_pick(&cluster.sets()[1..]) else { return };
        let faults = usize::from(cluster.shape.faults());
        let members = self.shuffled(set);
        let (stale, gateway, others) =
            (&members[..faults], members[faults], &members[faults + 1..]);
        let links = |one: &[usize], other: &[usize], lane| {
            Vec::from_iter(both_ways(one, other).into_iter().filter(|link| link.lane == lane))
        };
        let images: Vec<_> = stale.iter().map(|&id| cluster.disk(id).image()).collect();
        self.work(2000).await;
        for &id in stale {
            self.write(id).await;
        }

        // One pack is covered by just its gateway and the stale servers, and its record is held up.
        let shares = links(&[gateway], others, Lane::Write);
        let records = links(&[gateway], &Vec::from_iter(cluster.members(0)), Lane::Order);
        cluster.network.cut(&shares);
        cluster.network.cut(&records);
        let roll_back = async {
            cluster.sleep(Duration::from_millis(700)).await;
            for (&id, image) in stale.iter().zip(&images) {
                cluster.stop(id, End::PowerCut);
                replace_disk(cluster, id, image);
                cluster.start(id);
            }
            cluster.sleep(Duration::from_millis(1500)).await;
            // Repairs are held up too, or they would make a false claim true before any audit.
            let repairs = links(&members, &members, Lane::Background);
            cluster.network.cut(&repairs);
            cluster.network.heal(&records);
            cluster.sleep(Duration::from_secs(3)).await;
            cluster.network.heal(&repairs);
            cluster.network.heal(&shares);
        };
        join(self.write(gateway), roll_back).await;
        self.all_are_up().await;
    }

    /// The run's usual clients keep working, so the packs are of every kind that the settings allow.
    async fn late_records(&mut self) {
        let cluster = self.cluster;
        let Some(leader) = cluster.leader() else { return };
        let set = self.rng.pick(&cluster.sets());
        let mut victims = self.shuffled(set);
        victims.retain(|&id| id != leader);
        let Some(gateway) = victims.pop() else { return };
        victims.truncate(1 + self.rng.below(cluster.shape.faults().max(1).into()));
        let links = |one: &[usize], other: &[usize], lane| {
            Vec::from_iter(both_ways(one, other).into_iter().filter(|link| link.lane == lane))
        };
        let members = Vec::from_iter(cluster.members(set));
        let relays = if set == 0 { vec![leader] } else { Vec::from_iter(cluster.members(0)) };
        let records = links(&[gateway], &relays, Lane::Order);
        // Repairs are held up too, or they would make a false claim true before any audit.
        let repairs = links(&members, &members, Lane::Background);
        let harm = async {
            cluster.sleep(Duration::from_millis(300)).await;
            for &id in &victims {
                cluster.stop(id, End::Kill);
                lose_shares(cluster, id, 1.0, &OldShares::new());
                cluster.start(id);
            }
            cluster.sleep(Duration::from_millis(2000)).await;
            cluster.network.cut(&repairs);
            cluster.network.heal(&records);
            cluster.sleep(Duration::from_secs(2)).await;
            cluster.network.heal(&repairs);
        };
        let clients = self.work(1000);
        cluster.network.cut(&records);
        join(clients, harm).await;
        self.all_are_up().await;
    }

    async fn failed_syncs(&mut self) {
        let cluster = self.cluster;
        let set = self.rng.pick(&cluster.sets());
        for _ in 0..3 {
            let mut victims = self.shuffled(set);
            let gateway = victims.pop().expect("a set has a server");
            victims.truncate(1 + self.rng.below(cluster.shape.servers()));
            victims.iter().for_each(|&id| cluster.disk(id).die_in_failed_sync(Some("shares/")));
            self.write(gateway).await;
            self.wait(1000).await;
            victims.iter().for_each(|&id| cluster.disk(id).die_in_failed_sync(None));
            self.all_are_up().await;
        }
        self.wait(3000).await;
        cluster.members(set).for_each(|id| cluster.stop(id, End::PowerCut));
        cluster.members(set).for_each(|id| cluster.start(id));
        self.all_are_up().await;
    }

    pub(super) fn shuffled(&mut self, set: usize) -> Vec<usize> {
        self.rng.sample(self.cluster.members(set).collect(), usize::MAX)
    }

    pub(super) async fn wait(&mut self, max_ms: u64) {
        let duration = self.rng.millis(1..=max_ms).max(self.rng.millis(1..=max_ms));
        self.cluster.sleep(duration).await;
    }

    pub(super) async fn write(&self, gateway: usize) {
        Client::new(self.cluster).retry(gateway, || check::put(self.cluster)).await;
    }

    /// Has the run's usual clients work for a while.
    pub(super) async fn work(&mut self, max_ms: u64) {
        let until = self.cluster.world.now() + self.rng.millis(100..=max_ms);
        let client = |_| Client::new(self.cluster).work(self.workload.clone(), until);
        join_all((0..self.workload.clients).map(client)).await;
    }

    pub(super) async fn all_are_up(&self) {
        let cluster = self.cluster;
        let deadline = cluster.world.now() + RECOVERY_LIMIT;
        let is_up = |id| cluster.own_status(id).is_some_and(|own| own.state == NodeState::Up);
        while let Some(id) = cluster.ids().find(|&id| !is_up(id)) {
            let in_time = cluster.world.now() < deadline;
            assert!(in_time, "no progress: server {id} says {:?}", cluster.own_status(id));
            cluster.sleep(Duration::from_millis(100)).await;
        }
    }
}
