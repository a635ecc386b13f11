//! Stories of a bucket in which the keys under one prefix expire.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{
    BucketSetting, Change, Command, Condition, Key, LifecycleRule, Lifetime, Name, Refusal, Service,
};

use super::{tell, until};
use crate::client::{Client, STEADY_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::{Options, simulate};

/// About a third of the keys that the workloads use.
const PREFIX: &str = "k1";
const LIFETIME: Duration = Duration::from_secs(2);

fn key(name: &str) -> Key {
    Key { bucket: STEADY_BUCKET.into(), key: name.into() }
}

/// Keeps asking server 0 for the rule, until it is known to stand.
async fn make_rule(cluster: Arc<Cluster>) {
    cluster.oracle.lock().mortal = Some(key(PREFIX));
    let objects = Some(Lifetime::Seconds(LIFETIME.as_secs() as u32));
    let rule =
        LifecycleRule { prefix: PREFIX.into(), is_enabled: true, objects, ..Default::default() };
    let setting = BucketSetting::Lifecycle(vec![rule]);
    let change = Change::Configure { bucket: STEADY_BUCKET.into(), setting };
    loop {
        if let Some((pid, node)) = cluster.process(0) {
            let change = change.clone();
            let answer = cluster
                .world
                .call(pid, async move { node.change(crate::operator::author(), change).await });
            if let Some(Ok(())) = answer.await {
                return;
            }
        }
        cluster.sleep(Duration::from_millis(200)).await;
    }
}

fn put(cluster: &Cluster, name: &str) -> Request {
    let value = Value { seed: cluster.world.roll(|dice| dice.bits()), size: 10 };
    let (attributes, condition) = (value.attributes(), Condition::Always);
    Request::Write(Command::Put { key: key(name), attributes, condition })
}

/// Among the faults are clocks that are set to anything at all.
#[test]
fn ordinary_runs_keep_every_promise_while_objects_expire() {
    let mut expiries = 0;
    for seed in 0..100 {
        let report = simulate(seed, Options::default(), async |scenario, cluster| {
            let _rule = cluster.world.launch(make_rule(cluster.clone()));
            scenario.play(cluster).await;
        });
        assert_eq!(report.failure, None, "seed {seed}");
        expiries += report.counts.get("check: deletes that may be expiries").copied().unwrap_or(0);
    }
    assert!(expiries > 100, "only {expiries} objects expired");
}

#[test]
fn a_key_written_just_as_it_expires_keeps_its_new_value_whoever_leads() {
    tell(async |cluster| {
        make_rule(cluster.clone()).await;
        let mut client = Client::new(&cluster);
        client.insist(0, || put(&cluster, "k2")).await;
        for _ in 0..20 {
            let asked = cluster.world.now();
            client.insist(0, || put(&cluster, PREFIX)).await;
            if let Some(leader) = cluster.leader().filter(|_| cluster.world.roll(|d| d.chance(0.3)))
            {
                cluster.stop(leader, End::Kill);
                cluster.start(leader);
            }
            cluster.sleep(LIFETIME / 2).await;
            let answer = client.ask(1, Request::Head(Name::Key(key(PREFIX))), LIFETIME).await;
            let is_young = cluster.world.now() + Duration::from_millis(1) < asked + LIFETIME;
            assert!(!is_young || answer != Answer::Refused(Refusal::NoSuchKey), "it went early");
            cluster.sleep(LIFETIME / 2 + cluster.world.roll(|dice| dice.millis(0..=600))).await;
        }
        let live = || Vec::from_iter(cluster.oracle.lock().contents.live().map(|(name, _)| name));
        until(&cluster, || live() == [Name::Key(key("k2"))]).await;
    });
}
