//! An ending beyond the fault bound: most voters lose their logs, and an operator recovers the cluster.
//!
//! The survivor has missed the last writes, which the other sets have followed. The operator's command
//! is interrupted by crashes, and some old voters turn up afterwards with the longer history. That may
//! have added a set, and the lost voters' shares may be mounted late.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Command, Condition, Key, LogRequest, Name, Position, Refusal};
use shardwright_core::model::ids::{Generation, SetId};
use shardwright_core::model::lineage::Relation;
use shardwright_core::model::meta::ClusterMeta;
use shardwright_core::model::rows::Extent;
use shardwright_core::recovery::disaster::{Access, DiskReport, NoPlan, Plan};
use shardwright_core::state::machine::Machine;
use shardwright_env::DiskImage;
use shardwright_node::{IndexDir, LsmDir};

use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End, owner};
use crate::history::{Answer, Request, Value, Version};
use crate::operator::author;
use crate::rng::SimRng;
use crate::trace::{count, say};

/// Plays the ending on a settled cluster. Nothing is compared with the oracle afterwards.
pub async fn lose_voters_and_recover(cluster: &Arc<Cluster>) {
    count("fault: most voters lost");
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let voting_set = cluster.voting_set();
    let faults = cluster.members(voting_set).len() / 2;
    let voters = rng.sample(cluster.members(voting_set).collect(), usize::MAX);
    let (survivor, others) = (voters[0], &voters[1..]);
    let (late, lost) = others.split_at(rng.below(faults + 1));
    say(format_args!("s{survivor} survives, {lost:?} are lost, and {late:?} turn up late"));

    for id in cluster.present() {
        write(cluster, id).await;
    }
    let before = live_values(cluster);
    let applied = cluster.meta().expect("voters run").applied;
    let has_applied =
        || cluster.process(survivor)?.1.applied_meta().filter(|it| it.applied >= applied);
    while has_applied().is_none() {
        cluster.sleep(Duration::from_millis(100)).await;
    }
    // By then those entries are in its Raft log too.
    cluster.sleep(Duration::from_secs(2)).await;
    cluster.stop(survivor, End::Kill);
    if cluster.size() < cluster.sizes.servers() {
        count("fault: a set that only the lost history added");
        cluster.members(cluster.add_set()).for_each(|id| cluster.start(id));
    }
    let mut missed = Vec::new();
    for id in cluster.present().into_iter().filter(|&id| id != survivor) {
        missed.push(write(cluster, id).await);
    }
    cluster.sleep(rng.millis(1..=3000)).await;

    let (after, last_given) =
        (live_values(cluster), Position(cluster.oracle.lock().order.len() as u64));
    cluster.oracle.lock().is_forked = true;
    let stopped = if rng.chance(0.5) { cluster.present() } else { voters.clone() };
    stopped.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
    let keeps_shares = rng.chance(0.5);
    for &id in lost {
        match keeps_shares {
            true => ["raft", "index"]
                .into_iter()
                .for_each(|name| _ = cluster.disk(id).move_entry(name, &format!("lost-{name}"))),
            false => cluster.disk(id).restore(&DiskImage::default()),
        }
    }
    let late_indexes: Vec<_> = late.iter().map(|&id| checkpoint_in(cluster, id, "index")).collect();
    recover(cluster, &mut rng, &[&[survivor], lost].concat());

    cluster.ids().for_each(|id| cluster.server(id).may_rejoin = true);
    let is_mounted_late = keeps_shares && rng.chance(0.5);
    let unmount = |&id: &usize| is_mounted_late && cluster.disk(id).move_entry("shares", "late");
    let unmounted = Vec::from_iter(lost.iter().copied().filter(unmount));
    cluster.present().into_iter().filter(|id| !late.contains(id)).for_each(|id| cluster.start(id));
    for id in unmounted {
        count("fault: a late mount after a recovery");
        cluster.sleep(rng.millis(1..=15_000)).await;
        cluster.stop(id, End::Kill);
        cluster.disk(id).move_entry("late", "shares");
        cluster.start(id);
    }
    let first_new = write(cluster, survivor).await.1;
    assert!(first_new.0 > last_given, "two orders: position {} is given out again", first_new.0);
    late.iter().for_each(|&id| cluster.start(id));
    // Long enough for every server to have met the new generation, and to drop what it takes for dead.
    cluster.sleep(Duration::from_secs(15)).await;
    let mut expected = Vec::new();
    for id in cluster.present() {
        let (key, version) = write(cluster, id).await;
        expected.push((Name::Key(key), version));
    }

    // The lost history may have moved or deleted a value, and freed the shares that the survivor knew of.
    let is_untouched = |position| after.get(position).map(|it| &it.2) == Some(&before[position].2);
    for (position, (name, version, extents)) in &before {
        let has_shares =
            keeps_shares || extents.iter().all(|extent| usize::from(extent.set.0) != voting_set);
        if has_shares && is_untouched(position) {
            count("check: values read after a recovery");
            expected.push((name.clone(), *version));
        }
    }
    for (name, version) in expected {
        let answer = ask(cluster, rng.pick(&cluster.present()), Request::Get(name, None)).await;
        let is_there = matches!(answer, Answer::Fetched(found, _) if found == version);
        assert!(is_there, "lost in recovery: {version:?} is answered with {answer:?}");
    }
    for (key, (position, _)) in missed {
        let answer = ask(cluster, survivor, Request::Head(Name::Key(key))).await;
        let is_absent = matches!(answer, Answer::Refused(Refusal::NoSuchKey));
        assert!(is_absent, "unfenced: the lost write at {position} is answered with {answer:?}");
        let request = LogRequest { from: position + 1, limit: 1, appends_only: false };
        let answer = ask(cluster, survivor, Request::Log(request)).await;
        let is_told =
            matches!(answer, Answer::Refused(Refusal::Trimmed { oldest }) if oldest > last_given);
        assert!(is_told, "unfenced: a reader of the lost line {position} gets {answer:?}");
    }
    for (&id, index) in late.iter().zip(late_indexes) {
        // Until it hears of the recovery it may apply the rest of its own log, and compact.
        let kept = checkpoint_in(cluster, id, "index.generation-0");
        let is_kept = kept.generation() == Generation(0)
            && kept.applied >= index.applied
            && kept.lineage.compare(&index.lineage) == Relation::Consistent;
        assert!(is_kept, "overwritten history: server {id} has not kept its old index");
        count("check: old voters fenced");
    }
}

/// Does what `cluster recover` does with these voters' disks, the first of which is the best.
pub fn recover(cluster: &Cluster, rng: &mut SimRng, voters: &[usize]) {
    let mut known = Generation(0);
    'command: loop {
        let inspect = |&id: &usize| inspect(cluster, id);
        let mut plan =
            match Plan::choose(&Vec::from_iter(voters.iter().map(inspect)), known, None, |_| {
                Access::of_founder(author().id())
            }) {
                Err(NoPlan::HasMajority(_)) if known > Generation(0) => return,
                plan => plan.expect("one voter has survived"),
            };
        assert_eq!(usize::from(plan.source.0), voters[0], "lost in recovery: the wrong source");
        let sets = cluster.sets().into_iter().map(|set| cluster.sizes.through(SetId(set as u16)));
        plan.sets = sets.collect();
        known = plan.generation;
        for &id in voters {
            while !apply(cluster, rng, id, &plan) {
                count("fault: crash in a recovery");
                // On one machine the whole command is run again, and on real ones only this step.
                if rng.chance(0.5) {
                    continue 'command;
                }
            }
        }
        return;
    }
}

/// What `cluster recover` finds on a stopped voter's disk.
#[cfg(test)]
pub fn history_on(
    cluster: &Cluster,
    id: usize,
) -> Option<shardwright_core::recovery::disaster::History> {
    inspect(cluster, id).history
}

fn inspect(cluster: &Cluster, id: usize) -> DiskReport {
    let disk = cluster.disk(id);
    let operations = (disk.files(), disk.used_bytes());
    let report = shardwright_node::inspect(
        cluster.identity(id),
        &disk.shared(),
        &cluster.index_on(id, &disk),
    );
    assert!(operations == (disk.files(), disk.used_bytes()), "overwritten history: by a report");
    report.expect("a sound disk can be inspected")
}

/// Applies the plan to one disk, and then cuts its power. Returns `false` if it crashed on the way.
fn apply(cluster: &Cluster, rng: &mut SimRng, id: usize, plan: &Plan) -> bool {
    let disk = cluster.disk(id).for_process();
    if rng.chance(1.5 / cluster.shape.servers() as f64) {
        disk.die_after(rng.spread(1..=300));
    }
    let index = cluster.index_on(id, &disk);
    let outcome = shardwright_node::refound(cluster.identity(id), plan, &disk.shared(), &index);
    assert!(outcome.is_ok() || disk.is_dead(), "lost in recovery: server {id} says {outcome:?}");
    match outcome.is_ok() || rng.chance(0.5) {
        true => cluster.disk(id).crash(),
        false => cluster.disk(id).kill(),
    }
    outcome.is_ok()
}

/// Every value that no lifecycle rule can remove, and where it lies, by position.
fn live_values(cluster: &Cluster) -> BTreeMap<Position, (Name, Version, Vec<Extent>)> {
    let oracle = cluster.oracle.lock();
    let may_expire = |name: &Name| match (name, &oracle.expiring) {
        (Name::Key(key), Some(rule)) => key.bucket == rule.bucket && key.key.starts_with(&rule.key),
        _ => false,
    };
    let live = oracle.contents.live().filter(|(name, _)| !may_expire(name));
    live.map(|(name, version)| (version.0, (name, version, oracle.extents[&version.0].clone())))
        .collect()
}

/// Writes a new key through one server.
async fn write(cluster: &Arc<Cluster>, gateway: usize) -> (Key, Version) {
    let value = Value { seed: cluster.world.with_rng(SimRng::bits), size: 50 };
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: format!("recovery-{:x}", value.seed) };
    let (attributes, condition) = (value.attributes(), Condition::Absent);
    let put = Request::Write(Command::Put { key: key.clone(), attributes, condition });
    ask(cluster, gateway, put).await;
    // An earlier attempt may have been the one that took effect.
    match ask(cluster, gateway, Request::Head(Name::Key(key.clone()))).await {
        Answer::Described(version) => (key, version),
        answer => panic!("lost in recovery: a new write is answered with {answer:?}"),
    }
}

pub async fn ask(cluster: &Arc<Cluster>, server: usize, request: Request) -> Answer {
    Client::new(cluster).retry(server, || request.clone()).await;
    cluster.history.lock().last().expect("the request").answer.clone()
}

/// The cluster metadata of the index in a directory, after checking every byte of it.
fn checkpoint_in(cluster: &Cluster, id: usize, directory: &str) -> Arc<ClusterMeta> {
    let disk = cluster.disk(id).copy();
    if directory != "index" {
        disk.move_entry("index", "successor");
        disk.move_entry(directory, "index");
    }
    let index = LsmDir::new(disk.shared(), owner(id)).open();
    let machine = index.and_then(|index| {
        index.scrub(u64::MAX)?;
        Machine::open(index, cluster.shape)
    });
    let lost = |error| panic!("overwritten history: server {id} has no `{directory}`: {error}");
    machine.unwrap_or_else(lost).publish().0.meta
}
