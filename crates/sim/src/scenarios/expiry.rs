//! Scenarios of a bucket in which the keys under one prefix expire.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{
    Author, BackupChange, BucketSetting, Change, Command, Condition, Key, LifecycleRule, Lifetime,
    Name, Position, RESTORE_SERIES, Refusal, Service, SnapshotId,
};
use shardwright_node::Settings;
use test_case::test_matrix;

use super::full_voters::{fill_into_the_reserve, index_bytes, long_key, short_log};
use super::lasting::run_on_sets;
use super::seeds::{each_seed, only_part, passes};
use super::{run, until};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::rng::SimRng;
use crate::trace::counted;
use crate::{Options, check};

/// About a third of the keys that the workloads use.
const PREFIX: &str = "k1";
const LIFETIME: Duration = Duration::from_secs(2);

fn key(name: &str) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: name.into() }
}

async fn make_rule(cluster: Arc<Cluster>) {
    make_rule_for(cluster, LIFETIME).await;
}

async fn make_rule_for(cluster: Arc<Cluster>, lifetime: Duration) {
    {
        let mut oracle = cluster.oracle.lock();
        oracle.expiring = Some(key(PREFIX));
        oracle.ages.lifetime = Some(oracle.ages.lifetime.map_or(lifetime, |old| old.min(lifetime)));
    }
    let objects = Some(Lifetime::Seconds(lifetime.as_secs() as u32));
    let rule =
        LifecycleRule { prefix: PREFIX.into(), is_enabled: true, objects, ..Default::default() };
    insist_on_rule(cluster, PERMANENT_BUCKET, rule).await;
}

/// Keeps asking server 0 for a rule, until it is known to stand.
pub(super) async fn insist_on_rule(cluster: Arc<Cluster>, bucket: &str, rule: LifecycleRule) {
    let setting = BucketSetting::Lifecycle(vec![rule]);
    let change = Change::Configure { bucket: bucket.into(), setting };
    insist(&cluster, crate::operator::author(), change).await;
}

async fn insist(cluster: &Cluster, author: Author, change: Change) {
    loop {
        if let Some((pid, node)) = cluster.process(0) {
            let (author, change) = (author.clone(), change.clone());
            let answer = cluster.world.call(pid, async move { node.change(author, change).await });
            if let Some(Ok(())) = answer.await {
                return;
            }
        }
        cluster.sleep(Duration::from_millis(200)).await;
    }
}

fn put(cluster: &Cluster, name: &str) -> Request {
    let value = Value { seed: cluster.world.with_rng(|rng| rng.bits()), size: 10 };
    let (attributes, condition) = (value.attributes(), Condition::Always);
    Request::Write(Command::Put { key: key(name), attributes, condition })
}

/// Among the faults are clocks that are set to anything at all.
#[test_matrix(1..=2, 2)]
fn ordinary_runs_keep_every_promise_while_objects_expire(part: usize, parts: usize) {
    only_part(part, parts);
    let mut expiries = 0;
    each_seed(100, |seed| {
        let counts = passes(seed, Options::default(), async |plan, cluster| {
            let _rule = cluster.world.launch(make_rule(cluster.clone()));
            plan.play(cluster).await;
        });
        expiries += counts.get("check: deletes that may be expiries").copied().unwrap_or(0);
    });
    assert!(expiries > 100 / parts as u64, "only {expiries} objects expired");
}

/// Gives all servers the true time, and then keeps setting the clocks of F voters ahead or behind, by
/// anything from a millisecond to years.
fn misadjust_clocks(cluster: &Arc<Cluster>) -> impl Future<Output = ()> + use<> {
    const TRUE_ORIGIN_MS: u64 = 1 << 40;
    let cluster = cluster.clone();
    cluster.ids().for_each(|id| cluster.server(id).timing.lock().wall_origin_ms = TRUE_ORIGIN_MS);
    async move {
        let mut rng = cluster.world.with_rng(SimRng::fork);
        let (shape, first) = (cluster.shape, rng.bits() as u8 as usize);
        let wrong = (0..shape.faults().into()).map(|at: usize| (first + at) % shape.servers());
        for _ in 0..20 {
            for id in wrong.clone() {
                cluster.oracle.lock().ages.note_wrong_clock(id, shape, cluster.world.now());
                let error_ms = rng.spread(1..=1 << 36);
                let origin_ms = rng.pick(&[TRUE_ORIGIN_MS + error_ms, TRUE_ORIGIN_MS - error_ms]);
                cluster.server(id).timing.lock().wall_origin_ms = origin_ms;
            }
            cluster.sleep(rng.millis(100..=5000)).await;
        }
    }
}

#[test]
fn nothing_expires_early_in_ordinary_runs_while_f_clocks_are_wrong() {
    let mut judged = 0;
    each_seed(40, |seed| {
        let counts = passes(seed, Options::default(), async |plan, cluster| {
            let _clocks = cluster.world.launch(misadjust_clocks(&cluster));
            let _rule = cluster.world.launch(make_rule(cluster.clone()));
            plan.play(cluster).await;
        });
        judged += counts.get("check: deletes judged by the true time").copied().unwrap_or(0);
    });
    assert!(judged > 40, "only {judged} deletes were judged");
}

async fn write_beside_a_wrong_clock(cluster: Arc<Cluster>) {
    let clocks = misadjust_clocks(&cluster);
    cluster.sleep(Duration::from_secs(3)).await;
    let _clocks = cluster.world.launch(clocks);
    make_rule(cluster.clone()).await;
    let mut client = Client::new(&cluster);
    for number in 0..15 {
        client.retry(number % 3, || put(&cluster, &format!("{PREFIX}/{number}"))).await;
        cluster.sleep(LIFETIME / 2).await;
    }
}

#[test]
fn objects_expire_in_good_time_and_no_sooner_whichever_clock_is_wrong() {
    run(async |cluster| {
        write_beside_a_wrong_clock(cluster.clone()).await;
        until(&cluster, || cluster.oracle.lock().contents.live().next().is_none()).await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn dating_or_expiring_by_one_clock_is_caught() {
    for flaw in [crate::Flaw::DateByOwnClock, crate::Flaw::ExpireByOwnClock] {
        let shape = shardwright_erasure::Shape::new(3).ok();
        let options = Options { shape, sets: Some(1), flaw: Some(flaw), ..Options::default() };
        let is_caught = |seed| {
            let report = crate::simulate(seed, options, async |_, cluster| {
                crate::plan::create_cluster(cluster.clone()).await;
                write_beside_a_wrong_clock(cluster.clone()).await;
                check::linearizable(&cluster);
            });
            report
                .failure
                .is_some_and(|why| why.starts_with("not linearizable: no request accounts"))
        };
        assert!((0..100).any(is_caught), "{flaw:?} went unnoticed");
    }
}

#[test]
fn a_key_written_just_as_it_expires_keeps_its_new_value_whoever_leads() {
    run(async |cluster| {
        make_rule(cluster.clone()).await;
        let mut client = Client::new(&cluster);
        client.retry(0, || put(&cluster, "k2")).await;
        for _ in 0..20 {
            let asked = cluster.world.now();
            client.retry(0, || put(&cluster, PREFIX)).await;
            if let Some(leader) =
                cluster.leader().filter(|_| cluster.world.with_rng(|d| d.chance(0.3)))
            {
                cluster.stop(leader, End::Kill);
                cluster.start(leader);
            }
            cluster.sleep(LIFETIME / 2).await;
            let answer = client.ask(1, Request::Head(Name::Key(key(PREFIX))), LIFETIME).await;
            let is_young = cluster.world.now() + Duration::from_millis(1) < asked + LIFETIME;
            assert!(!is_young || answer != Answer::Refused(Refusal::NoSuchKey), "it went early");
            cluster.sleep(LIFETIME / 2 + cluster.world.with_rng(|rng| rng.millis(0..=600))).await;
        }
        let live = || Vec::from_iter(cluster.oracle.lock().contents.live().map(|(name, _)| name));
        until(&cluster, || live() == [Name::Key(key("k2"))]).await;
    });
}

#[test]
fn nothing_expires_while_a_restore_surveys_the_cluster_whoever_leads() {
    run_on_sets(1, 3, Settings::default(), |cluster| async move {
        let id = SnapshotId::from(RESTORE_SERIES) << 32;
        let change = async |change| {
            let change = Change::Backup { change: Box::new(change), founder: "founder".into() };
            insist(&cluster, Author::FoundingKey("founder".into()), change).await;
        };
        let live = || cluster.oracle.lock().contents.live().count();
        make_rule(cluster.clone()).await;
        change(BackupChange::Take { id, parent: None, after: Position(0) }).await;
        Client::new(&cluster).retry(0, || put(&cluster, PREFIX)).await;
        for _ in 0..3 {
            until(&cluster, || cluster.leader().is_some()).await;
            let leader = cluster.leader().expect("as above");
            cluster.stop(leader, End::Kill);
            cluster.start(leader);
            change(BackupChange::Renew(id)).await;
            cluster.sleep(LIFETIME * 2).await;
            assert_eq!(live(), 1, "it has expired during the survey");
        }
        change(BackupChange::Release { id, is_head: false }).await;
        until(&cluster, || live() == 0).await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn expiring_during_a_survey_is_caught() {
    let scenario = nothing_expires_while_a_restore_surveys_the_cluster_whoever_leads;
    super::fails_with(crate::Flaw::ExpireDuringSurvey, "expired during the survey", scenario);
}

const KEYS: u64 = 8;
const READINGS: &str = "server: read keys to see whether they have expired";
const REMOVALS: &str = "server: removing the schedule of a rule that is gone";

/// Writes some keys and makes a new rule for them. Returns the count of readings once they are read.
async fn schedule(cluster: &Arc<Cluster>, client: &mut Client, lifetime: Duration) -> u64 {
    for number in 0..KEYS {
        client.retry(0, || put(cluster, &format!("{PREFIX}/{number}"))).await;
    }
    let scanned = counted(READINGS);
    make_rule_for(cluster.clone(), lifetime).await;
    until(cluster, || counted(READINGS) > scanned).await;
    cluster.sleep(Duration::from_secs(2)).await;
    counted(READINGS)
}

#[test]
fn a_new_leader_carries_on_with_the_schedule_and_removes_it_with_its_rule() {
    let lifetime = Duration::from_secs(40);
    run(move |cluster| async move {
        let (mut client, began) = (Client::new(&cluster), cluster.world.now());
        let scanned = schedule(&cluster, &mut client, lifetime).await;
        for _ in 0..2 {
            until(&cluster, || cluster.leader().is_some()).await;
            let leader = cluster.leader().expect("as above");
            cluster.stop(leader, End::PowerCut);
            cluster.start(leader);
            cluster.sleep(Duration::from_secs(5)).await;
        }
        assert!(cluster.world.now() < began + lifetime, "the scenario took too long");
        // Keys that make a single run have no schedule.
        let has_schedule = cluster.settings.expiry_run_keys < KEYS;
        assert_eq!(counted(READINGS) == scanned, has_schedule, "only a single run is read again");
        until(&cluster, || cluster.oracle.lock().contents.live().next().is_none()).await;

        schedule(&cluster, &mut client, lifetime * 2).await;
        let removals = counted(REMOVALS);
        make_rule_for(cluster.clone(), lifetime * 3).await;
        until(&cluster, || counted(REMOVALS) > removals || !has_schedule).await;
    });
}

/// The keys' runs are read in every lifetime, and each reading is a record that moves their times.
#[test]
fn a_cluster_stays_settled_while_keys_from_a_fast_clock_wait_to_expire() {
    let settings = Settings { expiry_run_keys: 1, ..Settings::default() };
    run_on_sets(2, 3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        let gateway = 3;
        // One fast clock would be outvoted.
        let clocks = || cluster.ids().map(|id| cluster.server(id).timing.clone());
        clocks().for_each(|timing| timing.lock().wall_origin_ms += 3_600_000);
        cluster.sleep(Duration::from_secs(3)).await;
        let mut client = Client::new(&cluster);
        for number in 0..KEYS {
            client.retry(gateway, || put(&cluster, &format!("{PREFIX}/{number}"))).await;
        }
        clocks().for_each(|timing| timing.lock().wall_origin_ms -= 3_600_000);
        cluster.sleep(Duration::from_secs(3)).await;
        make_rule(cluster.clone()).await;
        cluster.sleep(Duration::from_secs(30)).await;

        let applied = || cluster.meta().expect("a voter runs").applied;
        let before = applied();
        for _ in 0..100 {
            for id in cluster.ids() {
                let status = cluster.process(id).expect("it runs").1.status();
                assert!(status.settled, "server {id} says {status:?}");
            }
            cluster.sleep(LIFETIME / 20).await;
        }
        assert!(applied() > before, "the schedule was never rewritten");
        let node = cluster.process(0).expect("it runs").1;
        for name in (0..KEYS).map(|number| Name::Key(key(&format!("{PREFIX}/{number}")))) {
            assert!(node.head(&name).await.is_ok(), "{name:?} did not wait");
        }
    });
}

/// With the usual runs, the schedule would be larger than the keys themselves.
#[test]
fn a_new_rule_takes_little_of_the_reserve_of_full_voters() {
    run_on_sets(1, 3, Settings { expiry_run_keys: 1, ..short_log() }, |cluster| async move {
        for _ in 0..50 {
            let name = format!("{PREFIX}/{}", &long_key(&cluster)[..500]);
            Client::new(&cluster).retry(0, || put(&cluster, &name)).await;
        }
        cluster.sleep(Duration::from_secs(7)).await;
        fill_into_the_reserve(&cluster, &[0, 1, 2], 8 << 20).await;
        let before_bytes = index_bytes(&cluster, 0);
        make_rule_for(cluster.clone(), Duration::from_secs(30)).await;
        cluster.sleep(Duration::from_secs(10)).await;
        assert!(counted(READINGS) > 0, "the keys have not been read");
        let grown_bytes = index_bytes(&cluster, 0).saturating_sub(before_bytes);
        assert!(grown_bytes < before_bytes / 2, "{before_bytes} bytes grew by {grown_bytes}");
        until(&cluster, || cluster.oracle.lock().contents.live().next().is_none()).await;
    });
}
