//! Stories of a voter that needs a snapshot, and has no room for one beside its own index.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, NodeState, RoomFor};
use shardwright_node::Settings;

use super::lasting::{self, follower};
use super::snapshots::put;
use super::until;
use crate::check;
use crate::client::{Client, STEADY_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::Request;

/// Nothing is kept for a voter that is away, and deletes reach the disk at once.
fn short_log() -> Settings {
    Settings { log_keep_ms: 0, checkpoint_bytes: 100, history_bytes: 300, ..Settings::default() }
}

/// Puts keys that do not compress.
async fn put_keys(cluster: &Arc<Cluster>, gateway: usize, count: usize) -> Vec<String> {
    let put_one = async |_| {
        let letter = |_| cluster.world.roll(|dice| char::from(b'a' + dice.below(26) as u8));
        let key: String = (0..1000).map(letter).collect();
        Client::new(cluster).insist(gateway, || put(cluster, key.clone())).await;
        key
    };
    let keys = join_all((0..count).map(put_one)).await;
    cluster.sleep(Duration::from_secs(7)).await;
    keys
}

/// Leaves a voter behind, with room for the others' index only in place of its own. Returns it once it
/// says so, and all the keys.
async fn strand(cluster: &Arc<Cluster>) -> (usize, Vec<String>) {
    let (leader, late) = (cluster.leader().expect("a leader"), follower(cluster));
    let mut keys = put_keys(cluster, leader, 100).await;
    cluster.stop(late, End::Kill);
    keys.extend(put_keys(cluster, leader, 20).await);
    let used_bytes = cluster.disk(late).used_bytes();
    cluster.limit_disk(late, used_bytes + cluster.table_bytes(leader) * 3 / 4);
    cluster.start(late);
    let wait = || cluster.own_status(late).and_then(|own| own.waits_for_room);
    until(cluster, || wait() == Some(RoomFor::Snapshot)).await;
    (late, keys)
}

/// The incarnation with which a server comes up.
async fn comes_up(cluster: &Cluster, id: usize) -> u32 {
    let own = || cluster.own_status(id).filter(|own| own.state == NodeState::Up);
    until(cluster, || own().is_some()).await;
    own().expect("as above").incarnation
}

#[test]
fn a_voter_gives_up_an_index_that_alone_is_in_the_way_of_a_snapshot() {
    lasting::tell(3, short_log(), |cluster| async move {
        let (late, _) = strand(&cluster).await;
        assert!(comes_up(&cluster, late).await > 1);
        check::serves(&cluster, &[late]).await;
    });
}

#[test]
fn a_voter_keeps_its_index_if_deletes_make_the_snapshot_fit_at_the_last_moment() {
    lasting::tell(3, short_log(), |cluster| async move {
        let (late, keys) = strand(&cluster).await;
        // It looks every two seconds, and would give its index up after ten.
        cluster.sleep(Duration::from_millis(8500)).await;
        let leader = cluster.leader().expect("a leader");
        let delete = async |key| {
            let key = Key { bucket: STEADY_BUCKET.into(), key };
            let delete = Request::Write(Command::Delete { key, condition: Condition::Always });
            Client::new(&cluster).insist(leader, || delete.clone()).await;
        };
        join_all(keys.into_iter().map(delete)).await;
        assert_eq!(comes_up(&cluster, late).await, 1);
    });
}
