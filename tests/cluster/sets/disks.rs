//! Subscribers that come back with an empty disk, or with an old copy of their own.
//!
//! They have no Raft log that would reveal an old disk, and no snapshot to restore them from.

use shardwright_client::Status;

use super::{FAULTS, MIX, Scene};
use crate::faults::{some_of, wait_ms};
use crate::harness::{BUCKET, KIB, MIB, UNCACHED, files};
use crate::history::Name;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn subscribers_with_empty_and_old_disks_are_refilled_under_load() {
    let mut scene = Scene::new(&[&UNCACHED[..], &[("change_log_rows", 64)]].concat()).await;
    scene.put_in(1, 5 * MIB).await;
    scene.put_in(2, 5 * MIB).await;
    let [emptied, old] = [1, 2].map(|set| some_of(&scene.cluster.set(set), FAULTS));
    let backup = |scene: &Scene, id: usize| scene.cluster.site.path(&format!("backup-{id}"));
    let traffic = scene.traffic(MIX).await;
    for &id in &old {
        scene.cluster.pause(&[id]);
        files::copy(scene.cluster.data_dir(id), &backup(&scene, id));
        scene.cluster.resume(&[id]);
    }
    // The others prune, relying on shares that those disks are about to lose.
    scene.recorder.advance(200).await;
    traffic.finish().await;
    scene.put_in(2, 500 * KIB).await;
    scene.cluster.settled().await;

    let traffic = scene.traffic(MIX).await;
    let mut victims = [&emptied[..], &old].concat();
    victims.sort_unstable();
    scene.cluster.kill(&victims);
    scene.cluster.wipe(&victims);
    old.iter().for_each(|&id| files::copy(&backup(&scene, id), scene.cluster.data_dir(id)));
    scene.cluster.start(&victims);
    scene.cluster.recovered().await;
    // An old disk is brought up to date in place.
    let have_rejoined = |status: &Status| {
        let rejoined = status.nodes.iter().filter(|node| node.incarnation > 1);
        rejoined
            .map(|node| usize::from(node.id))
            .eq(victims.iter().copied().filter(|id| emptied.contains(id)))
    };
    scene.cluster.until(0, "new incarnations", have_rejoined).await;

    // It must be enough that they report `up`, so the test does not wait for the cluster to settle.
    let others = scene.cluster.minorities(&victims).await;
    scene.cluster.kill(&others);
    scene.all_serve(&victims).await;
    traffic.finish().await;
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nothing_is_lost_when_every_set_is_killed_under_load() {
    let mut scene = Scene::new(&UNCACHED).await;
    let (traffic, voters) = (scene.traffic(MIX).await, scene.cluster.set(0));
    let subscribers = scene.cluster.all_but(&voters);
    for (first, second) in [(&voters, &subscribers), (&subscribers, &voters)] {
        scene.cluster.kill(&scene.cluster.all());
        scene.cluster.start(first);
        wait_ms(500..1500).await;
        scene.cluster.start(second);
        scene.all_serve(&scene.cluster.all()).await;
        scene.recorder.advance(200).await;
    }
    traffic.finish().await;
    scene.conclude().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_set_that_has_lost_too_many_disks_says_so_until_its_values_are_given_up() {
    let mut scene = Scene::new(&UNCACHED).await;
    let Name::Key(key) = scene.put_in(1, MIB).await else { unreachable!() };
    scene.cluster.settled().await;
    let victims = some_of(&scene.cluster.set(1), FAULTS + 1);
    scene.cluster.kill(&victims);
    scene.cluster.wipe(&victims);
    scene.cluster.start(&victims);

    let says_so = |status: &Status| {
        let have_rejoined = victims.iter().all(|&id| status.nodes[id].incarnation > 1);
        let problem = status.sets[1].problem.as_deref().unwrap_or_default();
        have_rejoined && problem.contains("have lost their disks")
    };
    scene.cluster.until(0, "the loss to show", says_so).await;
    let client = scene.cluster.client_of(&[0]);
    assert!(client.head(BUCKET, &key).await.unwrap().is_some());
    for object in client.list_all(BUCKET, "").await.unwrap() {
        client.delete(BUCKET, &object.key).await.unwrap();
    }
    scene.cluster.reopen(1).await;
    scene.cluster.recovered().await;
    scene.cluster.until(0, "the problem to go", |status| status.sets[1].problem.is_none()).await;
}
