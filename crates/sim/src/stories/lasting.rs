//! Stories with fixed settings, of faults that last longer or lie further out than those that a seed draws.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use shardwright_api::{Command, Condition, Key, NodeState};
use shardwright_code::Shape;
use shardwright_node::Settings;

use super::wipe;
use crate::client::{Client, STEADY_BUCKET};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::history::Request;
use crate::network::Weather;
use crate::scenario::found;
use crate::world::World;

/// Plays a story on new clusters of five, each of which has a leader and a bucket.
fn tell<F>(settings: Settings, story: fn(Arc<Cluster>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    for seed in 0..10 {
        let world = World::new(Dice::new(seed));
        let cluster = Cluster::new(world.clone(), Shape::new(5).unwrap(), settings.clone());
        let stage = cluster.clone();
        let mut told = Box::pin(world.launch(async move {
            found(stage.clone()).await;
            story(stage).await;
        }));
        while (&mut told).now_or_never().is_none() {
            world.turn();
        }
        cluster.dismantle();
    }
}

fn follower(cluster: &Cluster) -> usize {
    (cluster.leader().unwrap() + 1) % cluster.size()
}

#[test]
fn a_leader_whose_disk_stays_full_does_not_keep_a_server_from_rejoining() {
    tell(Settings::default(), |cluster| async move {
        let (full, wiped) = (cluster.leader().unwrap(), follower(&cluster));
        cluster.disk(full).set_capacity(Some(0));
        // The Raft log has some room set aside, which must run out first.
        let key = Key { bucket: STEADY_BUCKET.into(), key: "k".repeat(1000) };
        let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
        for _ in 0..300 {
            Client::new(&cluster).insist(wiped, || delete.clone()).await;
        }
        wipe(&cluster, wiped);
        cluster.sleep(Duration::from_secs(60)).await;
        assert_eq!(cluster.own_status(wiped).unwrap().state, NodeState::Up);
    });
}

#[test]
fn reads_are_answered_over_slow_links() {
    tell(Settings { election_timeout_ms: 5000, ..Settings::default() }, |cluster| async move {
        cluster.wires.set_weather(Weather { latency_us: 600_000, ..Weather::FAIR });
        Client::new(&cluster).insist(follower(&cluster), || Request::Buckets).await;
    });
}
