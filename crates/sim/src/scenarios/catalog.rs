//! Scenarios in which subscribers follow a large catalog.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Author, BucketSetting, Change, Command, Policy, Service};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::lasting::run_on_sets;
use crate::check;
use crate::cluster::{Cluster, End};
use crate::network::Link;
use crate::trace::counted;

async fn all_have_the_voters_catalog(cluster: &Cluster) {
    let node = |id| cluster.process(id).expect("it runs").1;
    let expected = node(0).buckets().await.expect("a majority is up");
    for id in cluster.ids() {
        let buckets = node(id).buckets().await.expect("a majority is up");
        let is_same = |name: &str| node(id).bucket(name) == node(0).bucket(name);
        assert!(
            buckets == expected && buckets.iter().all(|it| is_same(&it.name)),
            "stale catalog on {id}"
        );
    }
}

async fn set_large_policy(cluster: &Cluster, bucket: String) {
    let policy = Policy { document: " ".repeat(50 << 10), ..Policy::default() };
    let change = Change::Configure { bucket, setting: BucketSetting::Policy(Some(policy)) };
    let node = cluster.process(0).expect("it runs").1;
    node.change(Author::FoundingKey("founder".into()), change).await.expect("it fits");
}

async fn buckets_come_and_go(cluster: Arc<Cluster>) {
    check::recovers(&cluster).await;
    let node = cluster.process(0).expect("it runs").1;
    let names = || (0..40).map(|number| format!("customer{number}"));
    let create = names().map(|bucket| Command::CreateBucket { bucket, is_public: false });
    node.execute_all(create.collect()).await.expect("a majority is up");
    all_have_the_voters_catalog(&cluster).await;

    cluster.stop(4, End::Kill);
    for bucket in names().take(6) {
        set_large_policy(&cluster, bucket).await;
    }
    cluster.start(4);
    check::recovers(&cluster).await;
    all_have_the_voters_catalog(&cluster).await;
    assert!(counted("server: sent a part of the catalog") > 0);

    let delete = names().skip(3).map(|bucket| Command::DeleteBucket { bucket });
    node.execute_all(delete.collect()).await.expect("a majority is up");
    all_have_the_voters_catalog(&cluster).await;
}

#[test]
fn subscribers_follow_a_large_catalog_by_its_pages() {
    run_on_sets(2, 3, Settings::default(), buckets_come_and_go);
}

/// The reply that has the policy takes 10 s on the way, from whichever voter.
#[test]
fn a_subscriber_takes_a_reply_that_comes_late_over_a_slow_link() {
    run_on_sets(2, 3, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        let node = |id| cluster.process(id).expect("it runs").1;
        let create = Command::CreateBucket { bucket: "late".into(), is_public: false };
        node(0).execute_all(vec![create]).await.expect("a majority is up");
        all_have_the_voters_catalog(&cluster).await;

        let links = [0, 1, 2].map(|from| Link { from, to: 4, lane: Lane::Background });
        cluster.network.throttle(&links, 5 << 10);
        set_large_policy(&cluster, "late".into()).await;
        let deadline = cluster.world.now() + Duration::from_secs(15);
        while node(4).bucket("late") != node(0).bucket("late") {
            assert!(cluster.world.now() < deadline, "the subscriber lacks the policy");
            cluster.sleep(Duration::from_millis(100)).await;
        }
    });
}

#[cfg(feature = "flaws")]
#[test]
fn keeping_a_page_that_has_been_emptied_is_caught() {
    let scenario = subscribers_follow_a_large_catalog_by_its_pages;
    super::fails_with(crate::Flaw::KeepEmptiedPages, "stale catalog", scenario);
}
