//! The plan that a seed decides, and the course of a random run.
//!
//! A run creates a cluster, may play a targeted schedule, runs the clients among random faults, and
//! finishes with one of the [`Ending`]s. Durability is audited throughout.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, maybe_done, select};
use shardwright_api::Command;
use shardwright_core::model::tree::MAX_TREELESS_BYTES;
use shardwright_erasure::Shape;
use shardwright_node::Settings;

use crate::Options;
use crate::check::{self, Auditor, Waiters};
use crate::client::{Client, PERMANENT_BUCKET, Workload};
use crate::cluster::Cluster;
use crate::faults::{
    Disabled, FaultMix, Schedule, fill_voters, fork, lose_too_many_disks, lose_voters_and_recover,
    outlast_gray_minorities, stall_until, tell_bare_majorities_to_go_on,
};
use crate::history::Request;
use crate::operator::Operator;
use crate::rng::SimRng;
use crate::trace::{count, say};
use crate::world::Pid;

/// The plan of one run.
#[derive(Debug)]
pub struct RunPlan {
    pub shape: Shape,
    /// The number of sets, including those that the operator adds during the run.
    pub sets: usize,
    pub settings: Settings,
    operator: Operator,
    pub workload: Workload,
    /// What happens before the random faults begin.
    schedule: Option<Schedule>,
    fault_mix: FaultMix,
    duration: Duration,
    ending: Ending,
    /// Whether some reads wait for puts during the faults. Not every run has them, because they
    /// make followers learn of commits sooner.
    has_waiters: bool,
    /// Whether some values are read while they are being put.
    pub has_streams: bool,
    has_stalls: bool,
}

/// What follows the faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ending {
    /// Every fault is healed at once.
    Healed,
    /// F servers of each set stay out of action until the rest have shown that they can serve
    /// without them.
    MinorityDown,
    /// Like `MinorityDown`, but a set other than the first loses its majority.
    SetDown,
    /// F servers of each set keep gray faults, often through a restart of all, and the rest must
    /// serve in time.
    GrayMinority,
    /// Every fault is healed, and then the voters' disks fill.
    Filled,
    /// More than F disks of one set are lost.
    TooManyDisksLost,
    /// One disk is rolled back while F servers are cut off, and a second history is written.
    Forked,
    /// Most voters lose their logs, and an operator recovers the cluster from one of the rest.
    Recovered,
}

impl RunPlan {
    pub fn random(rng: &mut SimRng, options: Options) -> RunPlan {
        let servers = rng.weighted(&[(1, 2), (3, 110), (5, 80), (7, 6), (25, 2)]);
        let shape = options.shape.unwrap_or(Shape::new(servers).expect("an odd size"));
        let sets = options.sets.unwrap_or(rng.weighted(&[(1, 10), (2, 6), (3, 3), (4, 1)]));
        let settings = settings(rng, options);
        let operator = Operator::random(rng, sets);
        let mut plan = RunPlan {
            shape,
            sets,
            operator,
            workload: Workload::random(rng, settings.pack_bytes),
            settings,
            schedule: Schedule::random(rng, sets - operator.additions),
            fault_mix: FaultMix::random(rng),
            duration: Duration::from_secs(rng.within(5..=25)),
            ending: rng.weighted(&[
                (Ending::Healed, 12),
                (Ending::MinorityDown, 20),
                (Ending::GrayMinority, 20),
                (Ending::SetDown, if sets > 1 { 10 } else { 0 }),
                (Ending::Filled, 1),
                (Ending::TooManyDisksLost, sets.min(2) * 2 - 1),
                (Ending::Forked, if sets == 1 && shape.faults() > 0 { 6 } else { 0 }),
                (Ending::Recovered, if shape.faults() > 0 { 4 } else { 0 }),
            ]),
            has_waiters: rng.chance(0.3),
            has_streams: false,
            has_stalls: options.stalls,
        };
        plan.schedule = options.schedule.or(plan.schedule);
        if options.fill {
            plan.ending = Ending::Filled;
        } else if options.large_packs && plan.ending == Ending::Filled {
            // The reserve of a disk with megabytes of shares is more than that ending leaves free.
            plan.ending = Ending::Healed;
        }
        plan
    }

    pub async fn play(self, cluster: Arc<Cluster>) {
        say(format_args!("{self:?}"));
        count(&format!("run: sets of {:2}", self.shape.servers()));
        count(&format!("run: {} sets", self.sets));
        (1..self.sets - self.operator.additions).for_each(|_| _ = cluster.add_set());
        let mut founded =
            Box::pin(maybe_done(cluster.world.launch(create_cluster(cluster.clone()))));
        if self.schedule.is_some() || cluster.world.with_rng(|rng| rng.chance(0.9)) {
            (&mut founded).await;
        }
        if let Some(schedule) = self.schedule {
            let play = schedule.play(&cluster, &self.workload);
            select(Box::pin(play), Box::pin(keep_auditing(&cluster))).await;
        }

        let until = cluster.world.now() + self.duration;
        let client =
            |_| cluster.world.launch(Client::new(&cluster).work(self.workload.clone(), until));
        let clients: Vec<_> = (0..self.workload.clients).map(client).collect();
        let streams = || cluster.world.launch(Client::new(&cluster).keep_streaming(until));
        let streams = self.has_streams.then(streams);
        let operator = cluster.world.launch(self.operator.work(cluster.clone(), until));
        if self.has_stalls {
            cluster.world.spawn(Pid::HARNESS, stall_until(cluster.clone(), until));
        }
        let mut waiters = Waiters::default();
        let ordeal = async {
            let faults = self.fault_mix.inject_until(&cluster, until);
            match self.has_waiters {
                true => {
                    drop(select(Box::pin(faults), Box::pin(waiters.come_and_go(&cluster))).await)
                }
                false => faults.await,
            }
            operator.await;
            say(format_args!("the faults are over"));
            founded.await;
            match self.ending {
                Ending::Healed | Ending::Filled | Ending::Forked | Ending::Recovered => {}
                Ending::MinorityDown => outlast(&cluster, None).await,
                Ending::GrayMinority => outlast_gray_minorities(&cluster).await,
                Ending::SetDown => {
                    // Wait until all servers serve, since one that is still starting needs F of its
                    // peers.
                    check::serves(&cluster, &cluster.present()).await;
                    let lost = cluster.sets().split_off(1);
                    outlast(&cluster, cluster.world.with_rng(|rng| rng.try_pick(&lost))).await;
                }
                Ending::TooManyDisksLost => return,
            }
            check::recovers(&cluster).await;
        };
        select(Box::pin(ordeal), Box::pin(keep_auditing(&cluster))).await;
        if self.ending == Ending::TooManyDisksLost {
            exceed_fault_bound(&cluster).await;
        }
        join_all(clients).await;
        join_all(streams).await;
        if self.ending != Ending::TooManyDisksLost {
            waiters.have_been_woken(&cluster).await;
        }
        // Skip this ending if a voter is harmed, since undetected corruption could cost it its
        // index at any moment.
        if self.ending == Ending::Filled && !cluster.members(0).any(|id| cluster.is_harmed(id)) {
            fill_voters(&cluster).await;
        }
        check::linearizable(&cluster);
        if self.ending == Ending::Forked && !cluster.ids().any(|id| cluster.is_harmed(id)) {
            fork(&cluster).await;
        }
        if self.ending == Ending::Recovered && !cluster.ids().any(|id| cluster.is_harmed(id)) {
            lose_voters_and_recover(&cluster).await;
        }
    }
}

/// Starts a new cluster with its operator, and creates the bucket that the clients use.
pub async fn create_cluster(cluster: Arc<Cluster>) {
    if !cluster.settings.trust_disks_after_boot {
        cluster.world.spawn(Pid::HARNESS, tell_bare_majorities_to_go_on(cluster.clone()));
    }
    cluster.ids().for_each(|id| cluster.start(id));
    let create =
        Request::Write(Command::CreateBucket { bucket: PERMANENT_BUCKET.into(), is_public: false });
    Client::new(&cluster).retry(0, || create.clone()).await;
}

async fn outlast(cluster: &Arc<Cluster>, lost: Option<usize>) {
    let (disabled, sound) = Disabled::all_but_a_majority(cluster, lost);
    check::serves_without(cluster, &sound, lost).await;
    disabled.restore(cluster);
}

/// Wipes more than F disks of one set. If that is the first set, the whole cluster must refuse
/// requests. Otherwise only that set's values are lost.
async fn exceed_fault_bound(cluster: &Arc<Cluster>) {
    let sets = cluster.sets();
    let set = cluster.world.with_rng(|rng| rng.pick(&sets));
    if set > 0 {
        // Wait until all servers serve, since a set that is still being added needs most of its
        // disks.
        check::serves(cluster, &cluster.present()).await;
    }
    lose_too_many_disks(cluster, set);
    match set {
        0 => check::refuses(cluster).await,
        _ => check::serves_without(cluster, &cluster.present(), Some(set)).await,
    }
}

/// Random settings, with sizes so small that a few seconds reach snapshots, checkpoints, reclaiming
/// and every cap.
fn settings(rng: &mut SimRng, options: Options) -> Settings {
    let small = rng.weighted(&[(64, 3), (500, 6), (3000, 3), (40_000, 1)]);
    let pack_bytes = if options.large_packs { 2 * MAX_TREELESS_BYTES as u64 } else { small };
    let log_memory_bytes = rng.pick(&[1000, 8000, 32_000]);
    let log_keep_bytes = log_memory_bytes * rng.pick(&[1, 4, 1000]);
    Settings {
        trust_disks_after_boot: options.trust_disks,
        request_timeout_ms: rng.pick(&[1000, 3000, 8000]),
        election_timeout_ms: rng.pick(&[200, 600, 600]),
        link_mbit: rng.pick(&[0, 50, 1000]),
        pack_bytes,
        first_set_holds_values: rng.chance(0.85),
        pack_wait_ms: rng.pick(&[0, 15, 500]),
        dispersal_bytes: rng.pick(&[1, pack_bytes * 3, 1 << 20]),
        slack: rng.pick(&[0, 2, 2]),
        straggler_wait_ms: rng.pick(&[1, 30]),
        hedge_ms: rng.pick(&[1, 40]),
        write_memory_bytes: rng.pick(&[pack_bytes * 2 + 5000, 1 << 20, 1 << 20]),
        read_memory_bytes: rng.pick(&[pack_bytes * 2, 1 << 20, 1 << 20]),
        cache_bytes: rng.pick(&[0, 0, 4000, 1 << 20]),
        recent_bytes: rng.pick(&[0, 4000, 1 << 20]),
        stream_memory_bytes: log_memory_bytes * 16,
        segment_bytes: rng.pick(&[1024, 4096, 16_384]),
        direct_bytes_per_s: log_memory_bytes / 20,
        directory_segments: rng.pick(&[2, 6, 1024]),
        repair_window_bytes: rng.pick(&[1, 1 << 20]),
        compaction_idle_ms: rng.pick(&[0, 0, 500, 5000]),
        compaction_slack_bytes: rng.pick(&[0, 0, 1000]),
        volume_bytes: pack_bytes * rng.pick(&[1, 4, 16]),
        volume_share_bytes: pack_bytes * rng.pick(&[1, 2, 16]),
        merge_after_ms: rng.pick(&[0, 1000, 3000, 3_600_000]),
        read_spares: rng.pick(&[0, 0, 2]),
        checkpoint_bytes: rng.pick(&[100, 1000, 1 << 20]),
        log_keep_ms: rng.pick(&[0, 1000, 30_000]),
        log_grace_ms: rng.pick(&[0, 2000, 30_000]),
        log_keep_bytes,
        log_memory_bytes,
        snapshot_page_bytes: rng.pick(&[100, 1000, 1 << 20]),
        snapshot_bytes_per_s: rng.pick(&[50_000, 1 << 27, 1 << 27]),
        snapshot_pass_ms: rng.pick(&[0, 5000]),
        snapshot_pin_bytes: rng.pick(&[0, 1 << 30]),
        snapshot_pin_ms: rng.pick(&[3000, 3_600_000]),
        history_bytes: rng.pick(&[300, 1 << 30, 1 << 30]),
        other_set_connections: rng.pick(&[0, 2, 256]),
        other_set_idle_ms: 15_000,
        change_log_rows: rng.pick(&[1, 3, 10, 32_768]),
        stop_notice_ms: rng.pick(&[0, 500]),
        fan_out_bytes: rng.pick(&[0, 0, 100, u64::MAX]),
        expiry_run_keys: rng.pick(&[1, 1, 3, 1024]),
        lookahead_from_bytes: rng.pick(&[0, 0, u64::MAX]),
        upkeep_packs: rng.pick(&[2, 5, 2048]),
        interleave_bytes: rng.pick(&[0, 2, 2, 16]),
        interleave_from_servers: 0,
        ballast_bytes: 4000,
        ..Settings::default()
    }
}

/// Audits now and then, and at once when a server that was harmed claims to have recovered.
pub async fn keep_auditing(cluster: &Cluster) {
    if cluster.network.is_garbling() {
        // The auditor trusts the servers' states, so with garbled frames it would only end the run
        // early.
        return std::future::pending().await;
    }
    let (mut auditor, mut harmed_before) = (Auditor::new(cluster), 0);
    loop {
        cluster.sleep(Duration::from_millis(50)).await;
        cluster.ids().for_each(|id| cluster.look_for_repair(id));
        // Those with even numbers have memory to spare, and keep the values that they have written.
        let spacious = cluster.ids().step_by(2).filter_map(|id| cluster.process(id));
        spacious.for_each(|(_, node)| _ = node.fit_memory(0, || 4 * cluster.settings.recent_bytes));
        let harmed = cluster.ids().filter(|&id| cluster.is_harmed(id)).count();
        // Skip the audit while a sound disk is unmounted, since it would look empty.
        if cluster.ids().any(|id| cluster.server(id).is_out_of_sight) {
            continue;
        }
        if harmed < harmed_before || cluster.world.with_rng(|rng| rng.chance(0.15)) {
            auditor.audit(cluster);
        }
        harmed_before = harmed;
    }
}
