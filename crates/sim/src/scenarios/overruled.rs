//! One disk goes back to a snapshot, and the F other holders of its last write start far too late.
//!
//! That is F+1 failures, so the write is missing from the cluster. It must not be lost in silence.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::Service;
use shardwright_node::Settings;

use super::lasting::play_all;
use super::old_disks::write;
use super::until;
use crate::check;
use crate::cluster::{Cluster, End};

async fn saves_the_write(cluster: Arc<Cluster>) {
    check::recovers(&cluster).await;
    let old = cluster.leader().expect("a leader");
    let mut late = Vec::from_iter(cluster.members(0).filter(|&id| id != old));
    let away = late.split_off(cluster.shape.faults().into());
    away.iter().for_each(|&id| cluster.stop(id, End::Kill));
    cluster.sleep(Duration::from_secs(20)).await;
    // This opens a session in the set that takes the values.
    write(&cluster, old, "first").await;
    cluster.sleep(Duration::from_millis(1200)).await;
    let snapshot = cluster.disk(old).image();
    let (value, _) = write(&cluster, old, "last").await;
    cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));

    cluster.oracle.lock().is_forked = true;
    cluster.disk(old).restore(&snapshot);
    // The shares must outlast a second restart too.
    for _ in 0..2 {
        let early = || cluster.ids().filter(|id| !late.contains(id));
        early().for_each(|id| cluster.stop(id, End::Kill));
        early().for_each(|id| cluster.start(id));
        write(&cluster, old, "meanwhile").await;
        cluster.sleep(Duration::from_secs(20)).await;
    }
    late.iter().for_each(|&id| cluster.start(id));
    let is_reported =
        |&id: &usize| cluster.own_status(id).is_some_and(|it| it.unapplied_writes > 0);
    // A voter that has recorded a commit that the snapshot lacks halts all instead, as in any fork.
    let has_halted = || {
        let problem = cluster.process(old).expect("it runs").1.status().problem;
        problem.is_some_and(|problem| problem.contains("diverged"))
    };
    until(&cluster, || has_halted() || late.iter().all(is_reported)).await;
    if has_halted() {
        return;
    }
    let is_forgotten = || {
        cluster.meta().is_some_and(|meta| meta.sets.values().all(|set| set.interrupted.is_empty()))
    };
    until(&cluster, is_forgotten).await;
    for disk in late.into_iter().map(|id| cluster.disk(id)) {
        let saved = |end: &str| {
            disk.contents(&disk.files().into_iter().find(|(path, _)| path.ends_with(end))?.0)
        };
        assert!(saved(".txt").is_some_and(|text| text.ends_with(b"/last\n")));
        assert!(saved(".value").is_some_and(|it| it == value.bytes()), "the value is lost");
    }
}

#[test]
fn an_overruled_voter_saves_the_acknowledged_write_that_an_old_disk_has_lost() {
    play_all(1, &[(3, 10), (5, 5)], Settings::default(), saves_the_write);
    let in_another_set = Settings { first_set_holds_values: false, ..Settings::default() };
    play_all(2, &[(3, 5)], in_another_set, saves_the_write);
}

#[cfg(feature = "flaws")]
#[test]
fn freeing_the_shares_of_an_overruled_voter_is_caught() {
    let scenario = an_overruled_voter_saves_the_acknowledged_write_that_an_old_disk_has_lost;
    super::fails_with(crate::Flaw::ForgetOverruled, "the value is lost", scenario);
}
