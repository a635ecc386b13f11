//! Rolling upgrades, in which this release also plays the previous one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join3;
use shardwright_api::{Change, Error, Refusal, Service};
use shardwright_core::model::stored::Format;
use shardwright_node::Settings;

use super::lasting::play_from_level;
use super::seeds::each_seed;
use super::{until, wipe};
use crate::client::{Client, Workload};
use crate::cluster::{Cluster, End};
use crate::trace::counted;
use crate::{check, operator};

const OLD: Format = Format::BASE;
const NEW: Format = Format::CURRENT;

pub(super) async fn install(cluster: &Arc<Cluster>, id: usize, release: Format) {
    cluster.stop(id, cluster.world.with_rng(|rng| rng.pick(&[End::Kill, End::PowerCut])));
    cluster.server(id).highest_level = release;
    cluster.start(id);
    check::serves(cluster, &[id]).await;
}

/// Returns `false` if the cluster refuses.
pub(super) async fn raise(cluster: &Cluster, gateway: usize, ignores_down: bool) -> bool {
    loop {
        let (pid, node) = cluster.process(gateway).expect("it runs");
        let change = Change::Raise { level: NEW.0, ignores_down };
        let ask = async move { node.change(operator::author(), change).await };
        match cluster.world.call(pid, ask).await.expect("it keeps running") {
            Ok(()) => return true,
            Err(Error::Refused(Refusal::NotUpgraded)) => return false,
            Err(_) => cluster.sleep(Duration::from_millis(100)).await,
        }
    }
}

/// Installs this release on each server in turn, and waits until all run at its level.
pub(super) async fn upgrade_all(cluster: &Arc<Cluster>) {
    for id in cluster.ids() {
        install(cluster, id, NEW).await;
    }
    while !raise(cluster, 0, false).await {
        cluster.sleep(Duration::from_millis(100)).await;
    }
    let is_raised = |id| cluster.own_status(id).is_some_and(|it| it.level == NEW.0);
    until(cluster, || cluster.ids().all(is_raised)).await;
}

/// Starts the old release, which must stop by itself.
async fn is_turned_away(cluster: &Arc<Cluster>, id: usize) {
    cluster.stop(id, End::Kill);
    cluster.server(id).highest_level = OLD;
    cluster.server(id).may_stop = true;
    let stops = counted("stop: fatal");
    cluster.start(id);
    until(cluster, || counted("stop: fatal") > stops).await;
    cluster.stop(id, End::Kill);
    cluster.server(id).may_stop = false;
}

async fn upgrade(cluster: &Arc<Cluster>) {
    let stragglers = cluster.world.with_rng(|rng| [rng.pick(&[0, 1]), rng.pick(&[3, 4])]);
    let others = Vec::from_iter(cluster.ids().filter(|id| !stragglers.contains(id)));
    for id in cluster.ids() {
        assert!(!raise(cluster, 0, false).await, "raised: server {id} is old");
        install(cluster, id, NEW).await;
    }
    for id in stragglers {
        install(cluster, id, OLD).await;
    }
    stragglers.into_iter().for_each(|id| cluster.stop(id, End::Kill));
    cluster.sleep(Duration::from_secs(3)).await;
    assert!(!raise(cluster, 5, false).await, "raised: two servers are down");
    while !raise(cluster, 5, true).await {
        cluster.sleep(Duration::from_millis(100)).await;
    }

    // Some have stamped their directories by now, and others have not even heard of the raise.
    cluster.sleep(cluster.world.with_rng(|rng| rng.millis(1..=600))).await;
    others.iter().for_each(|&id| cluster.stop(id, End::PowerCut));
    others.iter().for_each(|&id| cluster.start(id));
    let is_stamped = |&id: &usize| cluster.own_status(id).is_some_and(|it| it.level == NEW.0);
    until(cluster, || others.iter().all(is_stamped)).await;
    for &id in stragglers.iter().chain(&others) {
        is_turned_away(cluster, id).await;
        install(cluster, id, NEW).await;
    }
}

#[test]
fn servers_go_to_a_new_release_and_back_until_the_level_is_raised() {
    each_seed(6, |seed| {
        play_from_level(OLD, seed, &[3, 3], Settings::default(), |cluster| async move {
            check::recovers(&cluster).await;
            let workload = cluster.world.with_rng(|rng| Workload::random(rng, 4096));
            let is_over = AtomicBool::new(false);
            let work = async || {
                while !is_over.load(Ordering::Relaxed) {
                    let until = cluster.world.now() + Duration::from_secs(1);
                    Client::new(&cluster).work(workload.clone(), until).await;
                }
            };
            let script = upgrade(&cluster).map(|()| is_over.store(true, Ordering::Relaxed));
            join3(script, work(), work()).await;
            check::recovers(&cluster).await;

            // An empty disk has no stamp, and the old release must not get to rejoin with it.
            wipe(&cluster, 1);
            is_turned_away(&cluster, 1).await;
            install(&cluster, 1, NEW).await;
            check::recovers(&cluster).await;
            for id in cluster.ids() {
                let status = cluster.own_status(id).expect("it runs");
                assert_eq!((status.level, status.incarnation), (NEW.0, 1 + u32::from(id == 1)));
            }
            check::linearizable(&cluster);
        });
    });
}

#[test]
#[cfg(feature = "flaws")]
fn a_stamp_before_the_raise_is_caught() {
    let scenario = servers_go_to_a_new_release_and_back_until_the_level_is_raised;
    super::fails_with(crate::Flaw::StampBeforeRaise, "stopped: nothing was done", scenario);
}
