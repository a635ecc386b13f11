//! Growing a cluster by replacing its set with a larger one, with the commands of `docs/growing.md`.
//! The simulator strikes at every moment of a move; this kills real servers at each step.

use std::fs;

use super::{MIX, Scene};
use crate::harness::{Cluster, KIB, Values, fails, shardwright, succeeds};
use crate::history::Mix;

pub fn command(cluster: &Cluster, arguments: &str) -> std::process::Command {
    let mut command = shardwright(&format!("cluster {arguments} --dir"));
    command.arg(cluster.site.dir());
    command
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_grows_from_3_to_5_to_9_under_load_while_servers_are_killed() {
    let mut cluster = Cluster::with_room_for(3, 17).await;
    for size in [5, 9] {
        cluster.add_set_of(size).await;
    }
    let mut scene = Scene::of(cluster);
    let traffic = scene.traffic(Mix { clients: 6, ..MIX }).await;
    let Scene { cluster, recorder } = &mut scene;
    for set in [1, 2] {
        let (old, new) = (cluster.set(set - 1), cluster.set(set));
        let leader = cluster.leader().await;
        cluster.start(&new);
        cluster.kill(&[leader]);
        cluster.serving().await;

        // The move cannot end without this heir, and the old leader misses all of it.
        cluster.kill(&new[..1]);
        succeeds(&mut command(cluster, &format!("move-voters --to-set {set} --no-wait"))).await;
        cluster
            .until(new[1], "the move to show", |it| it.next_voting_set == Some(set as u16))
            .await;
        recorder.advance(20).await;
        cluster.kill(&new[1..2]);
        cluster.start(&new[..2]);
        let said = succeeds(&mut command(cluster, &format!("move-voters --to-set {set}"))).await;
        assert!(said.contains(&format!("of its {} servers may fail", new.len())), "{said}");
        cluster.serving().await;

        let victims = [cluster.leader().await];
        assert!(new.contains(&victims[0]), "server {victims:?} leads");
        cluster.start(&[leader]);
        cluster.kill(&victims);
        cluster.serving().await;
        let leaving = cluster.release(&old);
        succeeds(&mut command(cluster, &format!("drain {}", set - 1))).await;
        for mut server in leaving {
            assert!(server.exit().await.success());
        }
        cluster.start(&victims);
        cluster.recovered().await;
    }
    let victims = cluster.leader_and_others(4).await;
    cluster.kill(&victims);
    recorder.advance(20).await;
    traffic.finish().await;
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn once_the_first_set_is_gone_sets_are_still_added_and_the_voters_recovered() {
    let mut cluster = Cluster::with_room_for(1, 5).await;
    let mut values = Values::write(&cluster.client(), [20 * KIB; 4]).await;
    let voters = cluster.add_set_of(3).await;
    assert!(fails(&mut command(&cluster, "move-voters --to-set 1")).await.contains("NoSuchSet"));
    cluster.start(&voters);
    cluster.serving().await;
    let deployed = cluster.site.path("deployed.toml");
    fs::copy(cluster.config(voters[1]), &deployed).unwrap();
    succeeds(&mut command(&cluster, "move-voters --to-set 1")).await;
    cluster.serving().await;
    assert!(fails(&mut command(&cluster, "move-voters --to-set 0")).await.contains("--shrink"));
    let back = fails(&mut command(&cluster, "move-voters --to-set 0 --shrink")).await;
    assert!(back.contains("CannotVote"), "{back}");

    let late = cluster.add_set_of(1).await;
    let _first = cluster.release(&[0]);
    succeeds(&mut command(&cluster, "drain 0")).await;
    cluster.start(&late);
    cluster.serving().await;
    values.write_more(&cluster.client_of(&late), [20 * KIB]).await;
    cluster.settled().await;

    cluster.kill(&voters);
    for part in ["raft", "index"] {
        // An index alone is worth a report, also on a host whose file is from before the move.
        succeeds(shardwright("cluster recover --config").arg(&deployed)).await;
        voters[1..]
            .iter()
            .for_each(|&id| fs::remove_dir_all(cluster.data_dir(id).join(part)).unwrap());
    }
    cluster.start(&voters[1..]);
    let advises = |problem: &String| problem.contains("`shardwright cluster recover`");
    cluster.until(voters[1], "advice", |it| it.problem.as_ref().is_some_and(advises)).await;
    cluster.kill(&voters[1..]);
    let said = succeeds(&mut command(&cluster, "recover --yes")).await;
    assert!(said.contains("Set 1 has been founded anew from server 1"), "{said}");
    cluster.start(&voters);
    cluster.serving().await;
    for id in cluster.running() {
        values.check(&cluster.client_of(&[id])).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_starts_after_a_move_finds_no_damage() {
    let mut cluster = Cluster::with_room_for(1, 2).await;
    let voters = cluster.add_set_of(1).await;
    cluster.start(&voters);
    cluster.serving().await;
    succeeds(&mut command(&cluster, "move-voters --to-set 1")).await;
    for _ in 0..4 {
        cluster.kill(&[0]);
        cluster.start(&[0]);
        cluster.serving().await;
    }
    let log = cluster.log(0);
    assert!(!log.contains("stored data is damaged"), "{log}");
}
