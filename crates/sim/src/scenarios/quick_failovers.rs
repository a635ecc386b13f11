//! What becomes of writes when the leader is killed under load.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_api::Name;
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run_on_sizes};
use super::seeds::also_on;
use super::snapshots::put;
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::network::{Conditions, one_way};

/// The leader's last entries reach some followers never, or only after they have seen its connection break.
#[test]
fn a_killed_leader_holds_no_write_for_long_whoever_lacks_its_last_entries() {
    also_on(&[1033]);
    run_on_sizes(&[(9, 24)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.network.set_conditions(Conditions { latency_us: 1000, ..Conditions::FAIR });
        cluster.sleep(Duration::from_secs(1)).await;
        let (ms, leader) = (Duration::from_millis, cluster.leader().expect("it has recovered"));
        let others = Vec::from_iter(cluster.ids().filter(|&id| id != leader));
        let puts = join_all((0..60).map(async |turn: usize| {
            cluster.sleep(ms(3) * turn as u32).await;
            let (began, gateway) = (cluster.world.now(), others[turn % others.len()]);
            Client::prompt(&cluster).retry(gateway, || check::put(&cluster)).await;
            cluster.world.now() - began
        }));
        let kill = async {
            cluster.sleep(ms(100)).await;
            let below = |bound| cluster.world.with_rng(|rng| rng.below(bound));
            let tenths = below(10);
            let behind = Vec::from_iter(others.iter().copied().filter(|_| below(10) < tenths));
            cluster.network.stall(&one_way(&[leader], &behind));
            cluster.sleep(ms(1 + below(10) as u64)).await;
            cluster.stop(leader, End::Kill);
            cluster.network.stall(&[]);
        };
        let slowest = join(puts, kill).await.0.into_iter().max();
        // Four followers may take their turns in vain, but none may wait for its election timeout.
        assert!(slowest < Some(ms(300)), "a write took {slowest:?}");
    });
}

/// The disks of the leader and F others hang. All but one of those then die, so a successor needs the
/// vote of every survivor. The writes came through the dead, and nobody can propose them again.
#[test]
fn a_new_leader_commits_every_one_of_5000_writes_that_it_inherits() {
    const WRITES: usize = 5000;
    run_on_sizes(&[(5, 2), (25, 1)], Settings::default(), async |cluster: Arc<Cluster>| {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        let leader = cluster.leader().expect("it has recovered");
        let ids = Vec::from_iter(cluster.ids().map(|id| (leader + id) % cluster.size()));
        let (victims, survivors) = ids.split_at(cluster.shape.faults().into());
        for &id in victims {
            Client::prompt(&cluster).retry(id, || check::put(&cluster)).await;
        }
        for &id in &ids[..=victims.len()] {
            cluster.server(id).timing.lock().disk_delay = Duration::from_secs(1);
        }
        let answers = join_all((0..WRITES).map(async |number| {
            let (gateway, put) =
                (victims[number % victims.len()], put(&cluster, format!("t/{number}")));
            Client::prompt(&cluster).ask(gateway, put, Duration::from_millis(200)).await
        }));
        assert!(!answers.await.iter().any(|it| it.is_definite()), "answered without a majority");
        victims.iter().for_each(|&id| cluster.stop(id, End::Kill));
        cluster.server(survivors[0]).timing.lock().disk_delay = Duration::ZERO;
        check::writes_within(&cluster, &survivors[..1], check::MAJORITY_LIMIT).await;
        let oracle = cluster.oracle.lock();
        let is_inherited = |name: &Name| matches!(name, Name::Key(it) if it.key.starts_with("t/"));
        assert_eq!(oracle.contents.live().filter(|(name, _)| is_inherited(name)).count(), WRITES);
    });
}
