//! A scenario in which voters apply the same log in different [lanes](crate::index::with_lanes) and
//! rounds. The oracle compares every row of their checkpoints.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::{
    Author, BucketSetting, Change, Command, Condition, Key, Refusal, Sent, Service, WriteId,
};
use shardwright_node::Settings;

use super::lasting::{self, follower};
use super::snapshots::put;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::Request;

fn delete(key: String) -> Command {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key };
    Command::Delete { key, condition: Condition::Always }
}

async fn busy_keys_and_repeated_writes(cluster: Arc<Cluster>) {
    let leader = cluster.leader().expect("a leader");
    let node = cluster.process(leader).expect("it runs").1;
    let client = async |number: usize| {
        for turn in number..number + 4 {
            let key = format!("busy{}", turn % 3);
            let request = || match turn % 4 {
                0 => Request::Write(delete(key.clone())),
                _ => put(&cluster, key.clone()),
            };
            Client::new(&cluster).retry(leader, request).await;
        }
    };
    let balancer = async |round: u8| {
        let sent = Sent { ms: 1, ..Sent::default() };
        let id =
            |number| WriteId { token: 1, sent, digest: [20 * round + number; 16], series: None };
        let deletes = (0..20).map(|number| delete(format!("idle{number}")).once(Some(id(number))));
        node.execute_all(deletes.collect()).await.expect("a majority is up")
    };
    for round in 0..3 {
        let late = follower(&cluster);
        cluster.stop(late, End::Kill);
        let (_, answers) = join(join_all((0..4).map(client)), balancer(round)).await;
        assert_eq!(balancer(round).await, answers);
        balancer(0).await;
        cluster.start(late);
        cluster.sleep(Duration::from_secs(15)).await;
    }
}

#[test]
fn voters_with_different_lanes_and_rounds_have_the_same_rows() {
    lasting::run(3, Settings::default(), busy_keys_and_repeated_writes);
}

#[cfg(feature = "flaws")]
#[test]
fn splitting_a_key_among_lanes_or_losing_ids_at_a_restart_is_caught() {
    let scenario = voters_with_different_lanes_and_rounds_have_the_same_rows;
    super::fails_with(crate::Flaw::SplitKeyAmongLanes, "wrong row", scenario);
    super::fails_with(crate::Flaw::ForgetIdsAtRestart, "two orders", scenario);
}

/// Twenty empty objects compete for five places, each time that the quota is raised.
async fn puts_race_for_a_quota(cluster: Arc<Cluster>) {
    let node = cluster.process(cluster.leader().expect("a leader")).expect("it runs").1;
    let held = node.usage(PERMANENT_BUCKET).await.expect("a majority is up").objects;
    for round in 1..=3 {
        let setting = BucketSetting::QuotaOfObjects(Some(held + 5 * round));
        let change = Change::Configure { bucket: PERMANENT_BUCKET.into(), setting };
        node.change(Author::FoundingKey("founder".into()), change).await.expect("a majority is up");
        let puts = (0..20).map(|number| match put(&cluster, format!("racer{round}-{number}")) {
            Request::Write(command) => command,
            _ => unreachable!("a put is a write"),
        });
        let answers = node.execute_all(puts.collect()).await.expect("a majority is up");
        let refusals = Vec::from_iter(answers.into_iter().map(Result::err));
        let is_exact =
            refusals[..5] == [None; 5] && refusals[5..] == [Some(Refusal::QuotaExceeded); 15];
        assert!(is_exact, "two orders: one thread would not have refused {refusals:?}");
        cluster.sleep(Duration::from_secs(15)).await;
    }
}

#[test]
fn voters_with_different_lanes_refuse_the_same_writes_for_a_quota() {
    lasting::run(3, Settings::default(), puts_race_for_a_quota);
}

#[cfg(feature = "flaws")]
#[test]
fn deciding_a_quota_in_each_lane_is_caught() {
    let scenario = voters_with_different_lanes_refuse_the_same_writes_for_a_quota;
    super::fails_with(crate::Flaw::DecideQuotasInLanes, "two orders", scenario);
}
