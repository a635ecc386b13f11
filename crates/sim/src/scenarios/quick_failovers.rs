//! How long writes wait when the leader is killed under load.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run_on_sizes};
use crate::check;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::network::{Conditions, one_way};

/// The leader's last entries reach some followers never, or only after they have seen its connection break.
#[test]
fn a_killed_leader_holds_no_write_for_long_whoever_lacks_its_last_entries() {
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
