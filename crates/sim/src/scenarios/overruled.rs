//! One disk goes back to a snapshot, and the F other holders of its last write start far too late.
//!
//! That is F+1 failures, so the write is missing from the cluster. It must not be lost in silence.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::Service;
use shardwright_node::Settings;

use super::lasting::play_all;
use super::old_disks::write;
use super::until;
use crate::check::{self, open_shares};
use crate::client::PERMANENT_BUCKET;
use crate::cluster::{Cluster, End};
use crate::history::Value;
use crate::trace::counted;

fn has_logged(cluster: &Cluster, id: usize, key: &[u8]) -> bool {
    let disk = cluster.disk(id);
    let segments = disk.files().into_iter().filter(|(path, _)| path.starts_with("raft/"));
    let mut contents = segments.filter_map(|(path, _)| disk.contents(&path));
    contents.any(|bytes| bytes.windows(key.len()).any(|it| it == key))
}

async fn saves_the_write(cluster: Arc<Cluster>) {
    saves_the_write_despite(cluster, None).await;
}

/// With a `crash`, each late voter ends in that way as soon as its log has the other history.
async fn saves_the_write_despite(cluster: Arc<Cluster>, crash: Option<End>) {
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
    let interrupt = async |&id: &usize| {
        let Some(end) = crash else { return };
        until(&cluster, || has_halted() || has_logged(&cluster, id, b"meanwhile")).await;
        cluster.stop(id, end);
        let is_kept = |(path, _): &(String, _)| path == "raft-replaced" || path.ends_with(".value");
        let files = cluster.disk(id).files();
        assert!(has_halted() || files.iter().any(is_kept), "the write is forgotten");
        cluster.start(id);
    };
    join_all(late.iter().map(interrupt)).await;
    until(&cluster, || has_halted() || late.iter().all(is_reported)).await;
    if has_halted() {
        return;
    }
    let is_forgotten = || {
        cluster.meta().is_some_and(|meta| meta.sets.values().all(|set| set.interrupted.is_empty()))
    };
    until(&cluster, is_forgotten).await;
    let headers = match &value.attributes().headers[..] {
        [] => String::new(),
        headers => format!("headers: {}\n", headers.escape_ascii()),
    };
    let description = format!("put {PERMANENT_BUCKET}/last\n{headers}order: batch 0, write 0, at ");
    for disk in late.into_iter().map(|id| cluster.disk(id)) {
        let saved = |end: &str| {
            disk.contents(&disk.files().into_iter().find(|(path, _)| path.ends_with(end))?.0)
        };
        let text = String::from_utf8(saved(".txt").expect("a description").to_vec()).expect("text");
        let time_ms =
            text.strip_prefix(&description).and_then(|it| it.strip_suffix(" ms since 1970\n"));
        assert!(time_ms.is_some_and(|it| it.parse::<u64>().is_ok()), "it says {text:?}");
        assert!(saved(".value").is_some_and(|it| it == value.bytes()), "the value is lost");
    }
}

#[test]
fn an_overruled_voter_saves_the_acknowledged_write_that_an_old_disk_has_lost() {
    play_all(1, &[(3, 10), (5, 5)], Settings::default(), saves_the_write);
    let in_another_set = Settings { first_set_holds_values: false, ..Settings::default() };
    play_all(2, &[(3, 5)], in_another_set, saves_the_write);
}

#[test]
fn an_overruled_voter_that_crashes_as_its_log_is_truncated_still_saves_the_write() {
    let scenario = |cluster| saves_the_write_despite(cluster, Some(End::Kill));
    play_all(1, &[(3, 10)], Settings::default(), scenario);
}

#[cfg(feature = "flaws")]
#[test]
fn truncating_a_log_whose_tail_is_not_saved_is_caught() {
    let scenario = an_overruled_voter_that_crashes_as_its_log_is_truncated_still_saves_the_write;
    super::fails_with(crate::Flaw::TruncateUnsaved, "the write is forgotten", scenario);
}

/// A share that is set aside keeps its whole file on the disk.
#[test]
fn a_kept_share_that_has_rotted_is_freed_when_the_overruled_voter_returns() {
    let settings =
        Settings { pack_bytes: 3000, scrub_bytes_per_s: 32 << 20, ..Settings::default() };
    play_all(1, &[(3, 5)], settings, |cluster| async move {
        check::recovers(&cluster).await;
        let shares = || open_shares(cluster.disk(0).copy(), 0);
        let earlier = shares().packs();
        let node = cluster.process(1).expect("it runs").1;
        let mut upload = node.upload(Default::default(), Some(5000)).await.unwrap();
        upload.push(Value { seed: 1, size: 4000 }.bytes()).await.unwrap();
        let unfinished = || shares().packs().into_iter().find(|pack| !earlier.contains(pack));
        until(&cluster, || unfinished().is_some()).await;
        let share = shares().read(unfinished().unwrap(), 0, 0..usize::MAX).unwrap().bytes;
        let locate = || {
            let disk = cluster.disk(0);
            disk.files().into_iter().find_map(|(path, _)| {
                let at = disk.contents(&path)?.windows(64).position(|it| it == &share[..64])?;
                Some((path, at as u64))
            })
        };
        cluster.sleep(Duration::from_millis(200)).await;
        cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
        drop((upload, node));
        (0..2).for_each(|id| cluster.start(id));
        write(&cluster, 0, "meanwhile").await;
        cluster.sleep(Duration::from_secs(20)).await;

        let (path, at) = locate().expect("the share is kept");
        cluster.server(0).rotten = true;
        cluster.disk(0).flip_bit(&path, at + 64, 0);
        until(&cluster, || counted("server: a share is damaged, and will be repaired") > 0).await;
        cluster.sleep(Duration::from_secs(5)).await;
        assert!(locate().is_some(), "the share was not kept");
        cluster.start(2);
        cluster.sleep(Duration::from_secs(30)).await;
        assert_eq!(locate(), None, "the share was not freed");
        check::recovers(&cluster).await;
    });
}

#[cfg(feature = "flaws")]
#[test]
fn freeing_the_shares_of_an_overruled_voter_is_caught() {
    let scenario = an_overruled_voter_saves_the_acknowledged_write_that_an_old_disk_has_lost;
    super::fails_with(crate::Flaw::ForgetOverruled, "the value is lost", scenario);
}
