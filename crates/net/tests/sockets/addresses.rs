//! Servers that are unknown at first, or that move.

use std::time::Duration;

use shardwright_core::model::ids::ServerId;
use shardwright_env::{Lane, Network};
use shardwright_net::{Namesake, Options};
use tokio::net::TcpListener;

use crate::harness::*;

const FAR: ServerId = ServerId(999);

async fn assert_heard(sender: (ServerId, &Server), receiver: (ServerId, &mut Server)) {
    assert!(sender.1.send(receiver.0, Lane::Order, "hi"));
    assert_eq!(receiver.1.next().await, Event::Frame(sender.0, Lane::Order, "hi".into()));
}

#[tokio::test]
async fn an_address_makes_no_link_and_a_server_without_one_is_refused_quietly() {
    let cluster = Cluster::new();
    let a = cluster.start(A).await;
    let mut far = Server::start(cluster.newcomer(FAR)).await;
    let metrics = tokio::runtime::Handle::current().metrics();
    let tasks = metrics.num_alive_tasks();
    assert!(!a.send(FAR, Lane::Order, "nowhere"));
    (3..1000).for_each(|id| a.locate(ServerId(id), &far));
    assert_eq!((a.mesh.links(), metrics.num_alive_tasks()), (0, tasks));

    assert_heard((A, &a), (FAR, &mut far)).await;
    assert_eq!((a.mesh.links(), a.mesh.connections()), (1, 1));
    assert!(a.has_heard_nothing());
}

#[tokio::test]
async fn a_server_that_was_never_heard_of_is_answered_until_it_goes() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    let mut far = Server::start(cluster.newcomer(FAR)).await;
    far.locate(A, &a);
    assert_heard((FAR, &far), (A, &mut a)).await;
    assert_heard((A, &a), (FAR, &mut far)).await;
    drop(far);
    assert_eq!(a.next().await, Event::Broken(FAR, Lane::Order));
    assert!(!a.send(FAR, Lane::Order, "gone"));
    until(|| a.mesh.links() == 0).await;
}

#[tokio::test]
async fn a_replacement_is_answered_before_and_after_its_address_is_known() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    assert!(a.send(B, Lane::Order, "lost"));
    assert_eq!(a.next().await, Event::Broken(B, Lane::Order));

    let mut b = Server::start(cluster.newcomer(B)).await;
    b.locate(A, &a);
    for _ in 0..2 {
        assert_heard((B, &b), (A, &mut a)).await;
        assert_heard((A, &a), (B, &mut b)).await;
        a.locate(B, &b);
    }
}

#[tokio::test]
async fn a_move_ends_the_refusals_at_once() {
    let cluster = Cluster::new();
    let mut a = cluster.start(A).await;
    let mut b = Server::start(cluster.newcomer(B)).await;
    assert!(a.send(B, Lane::Order, "lost"));
    assert_eq!(a.next().await, Event::Broken(B, Lane::Order));
    a.locate(B, &b);
    assert_heard((A, &a), (B, &mut b)).await;
}

/// Had the dial been left to time out, the queue would have been dropped.
#[tokio::test]
async fn a_move_cuts_a_hanging_dial_short_and_keeps_the_queue() {
    let cluster = Cluster::new();
    let paused = TcpListener::bind(cluster.addresses[&B]).await.unwrap();
    let (a, mut b) = (cluster.start(A).await, Server::start(cluster.newcomer(B)).await);
    assert!(a.send(B, Lane::Read, "patient"));
    let _hanging = soon(paused.accept()).await.unwrap();
    a.locate(B, &b);
    assert_eq!(b.next().await, Event::Frame(A, Lane::Read, "patient".into()));
    assert!(a.has_heard_nothing());
}

#[tokio::test]
async fn a_move_leaves_the_old_machine_though_it_still_runs() {
    let cluster = Cluster::new();
    let (a, mut old) = (cluster.start(A).await, cluster.start(B).await);
    assert_heard((A, &a), (B, &mut old)).await;
    let mut new = Server::start(cluster.newcomer(B)).await;
    a.locate(B, &new);
    assert_heard((A, &a), (B, &mut new)).await;
    until(|| old.mesh.connections() == 0).await;
    assert!(a.has_heard_nothing() && old.has_heard_nothing());
}

#[tokio::test]
async fn a_stale_address_does_not_lock_out_the_configured_one() {
    let cluster = Cluster::new();
    let (a, mut b) = (cluster.start(A).await, cluster.start(B).await);
    let mut far = Server::start(cluster.newcomer(FAR)).await;
    a.mesh.introduce(FAR, &far.mesh.local_addr().to_string());
    // Nothing listens at one of the addresses, and the wrong server listens at the other.
    a.mesh.locate(B, &cluster.addresses[&C].to_string());
    a.locate(FAR, &b);
    assert_heard((A, &a), (B, &mut b)).await;
    assert_heard((A, &a), (FAR, &mut far)).await;
    assert!(a.has_heard_nothing());
}

#[tokio::test]
async fn a_call_to_its_own_address_tells_a_server_from_its_twin() {
    let cluster = Cluster::new();
    let (a, b) = (cluster.start(A).await, cluster.start(B).await);
    let by_name = |server: &Server| format!("localhost:{}", server.mesh.local_addr().port());
    let answer = async |caller: &Server| loop {
        if let Some(answer) = caller.mesh.call_own(&by_name(&a)).await {
            return answer;
        }
    };
    assert_eq!(soon(answer(&a)).await, Namesake::Itself);
    assert_eq!(a.mesh.call_own(&by_name(&b)).await, None);
    assert!(!a.mesh.is_called_by_twin(Duration::from_millis(100)).await);

    let twin = Server::start(cluster.newcomer(A)).await;
    assert_eq!(soon(answer(&twin)).await, Namesake::Twin);
    assert!(a.mesh.is_called_by_twin(Duration::from_secs(60)).await);
}

#[tokio::test]
async fn of_twins_that_are_both_told_to_stop_the_one_at_the_address_outlasts_the_other() {
    let cluster = Cluster::new();
    let (original, twin) = (cluster.start(A).await, Server::start(cluster.newcomer(A)).await);
    let (address, within) = (original.mesh.local_addr().to_string(), Duration::from_secs(60));
    let [first, second] = [&original, &twin].map(|it| it.mesh.outlasts_twin(&address, within));
    assert_eq!(tokio::join!(first, second), (true, false));
    assert!(!original.send(B, Lane::Order, "hi"), "it still competes for the peers");
}

/// The peer has the lower id, so it is the one that would dial again, and only at the address.
#[tokio::test]
async fn a_twin_regains_a_peer_that_has_moved_to_the_machine_at_the_address() {
    let cluster = Cluster::new();
    let (mut peer, mut original) = (cluster.start(A).await, cluster.start(B).await);
    let mut twin =
        Server::start(Options { listen: "127.0.0.1:0".into(), ..cluster.options(B) }).await;
    assert_heard((B, &twin), (A, &mut peer)).await;
    assert_heard((B, &original), (A, &mut peer)).await;
    assert_heard((A, &peer), (B, &mut original)).await;
    until(|| {
        twin.mesh.regain_peers(&original.mesh.local_addr().to_string());
        peer.send(B, Lane::Order, "hi");
        !twin.has_heard_nothing()
    })
    .await;
    assert_eq!(twin.next().await, Event::Frame(A, Lane::Order, "hi".into()));
}
