//! Scenarios of a cluster whose sets have different sizes.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Change, Command, Condition, Key};
use shardwright_core::model::ids::SetId;
use shardwright_node::Settings;

use super::lasting::play_on_sizes;
use super::seeds::each_seed;
use super::{until, wipe};
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Request, Value};
use crate::{check, operator};

fn run<F: Future<Output = ()> + Send + 'static>(sizes: &[u8], scenario: fn(Arc<Cluster>) -> F) {
    each_seed(4, |seed| play_on_sizes(seed, sizes, Settings::default(), scenario));
}

fn put(seed: usize) -> Request {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: format!("value-{seed}") };
    let attributes = Value { seed: seed as u64, size: 5000 }.attributes();
    Request::Write(Command::Put { key, attributes, condition: Condition::Always })
}

async fn put_through_each(cluster: &Arc<Cluster>) {
    check::recovers(cluster).await;
    for id in cluster.present() {
        Client::prompt(cluster).retry(id, || put(id)).await;
    }
}

#[test]
fn each_set_survives_its_own_minority_and_is_drained_into_a_larger_one() {
    run(&[3, 5, 9], |cluster| async move {
        put_through_each(&cluster).await;
        let away = [0, 3, 7, 8, 10, 12, 16];
        away.into_iter().for_each(|id| cluster.stop(id, End::Kill));
        check::serves(&cluster, &Vec::from_iter(cluster.ids().filter(|id| !away.contains(id))))
            .await;
        assert!(operator::change(&cluster, 1, Change::Drain { set: 1 }).await);
        until(&cluster, || cluster.server(4).retired).await;
        away.into_iter().for_each(|id| wipe(&cluster, id));
        check::recovers(&cluster).await;
        check::linearizable(&cluster);
    });
}

#[test]
fn a_cluster_shrinks_if_it_is_told_to() {
    run(&[5, 7, 3], |cluster| async move {
        put_through_each(&cluster).await;
        for set in [0, 1] {
            assert!(operator::change(&cluster, 0, Change::Shrink { set }).await);
        }
        until(&cluster, || cluster.server(5).retired).await;
        check::recovers(&cluster).await;
        check::linearizable(&cluster);
    });
}

#[test]
fn a_set_that_cannot_take_a_value_leaves_it_to_no_smaller_one() {
    run(&[3, 5, 3], |cluster| async move {
        check::recovers(&cluster).await;
        (5..8).for_each(|id| cluster.stop(id, End::Kill));
        let come_back = async {
            cluster.sleep(Duration::from_secs(8)).await;
            (5..8).for_each(|id| cluster.start(id));
        };
        futures::future::join(Client::prompt(&cluster).retry(3, || put(3)), come_back).await;
        check::recovers(&cluster).await;
        let sizes = cluster.meta().expect("the voters run").sizes();
        assert_eq!(sizes[&SetId(1)].live_bytes, 5000, "it has spilled: {sizes:?}");
    });
}

#[test]
#[cfg(feature = "flaws")]
fn a_spill_into_a_smaller_set_is_caught() {
    let scenario = a_set_that_cannot_take_a_value_leaves_it_to_no_smaller_one;
    super::fails_with(crate::Flaw::SpillIntoSmallerSet, "it has spilled", scenario);
}
