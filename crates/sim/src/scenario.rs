//! What a seed decides, and the course of a run: a new cluster, clients among faults, the aftermath.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, maybe_done, select};
use shardwright_api::Command;
use shardwright_code::Shape;
use shardwright_node::{Disperser, Settings};

use crate::check::{self, Auditor};
use crate::client::{Client, STEADY_BUCKET, Workload};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::faults::{Disabled, Menace, lose_too_many_disks};
use crate::history::Request;
use crate::trace::{count, say};

/// The plan of one run.
#[derive(Debug)]
pub struct Scenario {
    pub shape: Shape,
    pub settings: Settings,
    workload: Workload,
    menace: Menace,
    duration: Duration,
    ending: Ending,
}

/// What follows the faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ending {
    /// All is well at once.
    Healed,
    /// F servers stay out of action until the rest have shown that they can do without them.
    Maimed,
    /// More than F disks are lost.
    Doomed,
}

impl Scenario {
    pub fn random(dice: &mut Dice, shape: Option<Shape>) -> Scenario {
        let servers = dice.weighted(&[(1, 2), (3, 110), (5, 80), (7, 6), (25, 2)]);
        let shape = shape.unwrap_or(Shape::new(servers).expect("an odd size"));
        let settings = settings(dice);
        Scenario {
            shape,
            workload: Workload::random(dice, settings.pack_bytes),
            settings,
            menace: Menace::random(dice),
            duration: Duration::from_secs(dice.within(5..=25)),
            ending: dice.weighted(&[
                (Ending::Healed, 12),
                (Ending::Maimed, 20),
                (Ending::Doomed, 1),
            ]),
        }
    }

    pub async fn play(self, cluster: Arc<Cluster>) {
        say(format_args!("{self:?}"));
        count(&format!("run: {:2} servers", cluster.size()));
        let mut founded = Box::pin(maybe_done(cluster.world.launch(found(cluster.clone()))));
        if cluster.world.roll(|dice| dice.chance(0.9)) {
            (&mut founded).await;
        }

        let until = cluster.world.now() + self.duration;
        let client =
            |_| cluster.world.launch(Client::new(&cluster).work(self.workload.clone(), until));
        let clients: Vec<_> = (0..self.workload.clients).map(client).collect();
        let ordeal = async {
            self.menace.unleash(&cluster, until).await;
            say(format_args!("the faults are over"));
            founded.await;
            match self.ending {
                Ending::Healed => {}
                Ending::Maimed => outlast_a_minority(&cluster).await,
                Ending::Doomed => return,
            }
            check::recovers(&cluster).await;
        };
        select(Box::pin(ordeal), Box::pin(keep_auditing(&cluster))).await;
        if self.ending == Ending::Doomed {
            lose_too_many_disks(&cluster);
            check::refuses(&cluster).await;
        }
        join_all(clients).await;
        check::linearizable(&cluster);
    }
}

/// Starts a new cluster, and creates the bucket that the clients use.
pub async fn found(cluster: Arc<Cluster>) {
    cluster.ids().for_each(|id| cluster.start(id));
    let create = Request::Write(Command::CreateBucket { bucket: STEADY_BUCKET.into() });
    Client::new(&cluster).insist(0, || create.clone()).await;
}

async fn outlast_a_minority(cluster: &Arc<Cluster>) {
    let (disabled, sound) = Disabled::minority(cluster);
    check::serves(cluster, &sound).await;
    disabled.restore(cluster);
}

/// Sizes so small that a few seconds reach snapshots, checkpoints, reclaiming and every cap.
fn settings(dice: &mut Dice) -> Settings {
    let pack_bytes = dice.weighted(&[(64, 3), (500, 6), (3000, 3), (40_000, 1)]);
    Settings {
        request_timeout_ms: dice.pick(&[1000, 3000, 8000]),
        election_timeout_ms: dice.pick(&[200, 600, 600]),
        dispersal: dice.weighted(&[(Disperser::Any, 4), (Disperser::Leader, 1)]),
        pack_bytes,
        pack_wait_ms: dice.pick(&[0, 15, 500]),
        dispersal_bytes: dice.pick(&[1, pack_bytes * 3, 1 << 20]),
        slack: dice.pick(&[0, 2, 2]),
        straggler_wait_ms: dice.pick(&[1, 30]),
        hedge_ms: dice.pick(&[1, 40]),
        write_memory_bytes: dice.pick(&[pack_bytes * 2 + 5000, 1 << 20, 1 << 20]),
        read_memory_bytes: dice.pick(&[pack_bytes * 2, 1 << 20, 1 << 20]),
        cache_bytes: dice.pick(&[0, 0, 4000, 1 << 20]),
        recent_bytes: dice.pick(&[0, 4000, 1 << 20]),
        segment_bytes: dice.pick(&[1024, 4096, 16_384]),
        repair_window_bytes: dice.pick(&[1, 1 << 20]),
        compaction_calm_ms: dice.pick(&[0, 0, 500, 5000]),
        compaction_slack_bytes: dice.pick(&[0, 0, 1000]),
        checkpoint_bytes: dice.pick(&[100, 1000, 1 << 20]),
        log_keep_ms: dice.pick(&[0, 1000, 30_000]),
        log_keep_bytes: dice.pick(&[1000, 8000, 32_000]),
        snapshot_part_bytes: dice.pick(&[100, 1000, 1 << 20]),
        history_bytes: dice.pick(&[300, 1 << 30, 1 << 30]),
        ..Settings::default()
    }
}

/// Audits now and then, and at once when a server that was harmed claims to have recovered.
async fn keep_auditing(cluster: &Cluster) {
    let (mut auditor, mut harmed_before) = (Auditor::new(cluster), 0);
    loop {
        cluster.sleep(Duration::from_millis(50)).await;
        let harmed = cluster.ids().filter(|&id| cluster.is_harmed(id)).count();
        if harmed < harmed_before || cluster.world.roll(|dice| dice.chance(0.15)) {
            auditor.audit(cluster);
        }
        harmed_before = harmed;
    }
}
