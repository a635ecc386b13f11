//! Every data directory goes back to a backup, around the newer files of shares.
//!
//! That is beyond the fault bound. But the right directories still exist, so once they are back, all
//! that they had acknowledged must be there.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Change, Error, Service};
use shardwright_env::MemoryDisk;
use shardwright_node::Settings;

use super::lasting::run_on_sizes;
use super::late_mounts::assert_reads_at;
use super::old_disks::write;
use crate::client::Client;
use crate::cluster::{Cluster, End};
use crate::{check, operator};

/// Restarts all servers on these directories, with the segments that they have now and no marks of
/// their history. Returns the directories that they had.
fn swap(cluster: &Arc<Cluster>, directories: Vec<MemoryDisk>) -> Vec<MemoryDisk> {
    cluster.ids().for_each(|id| cluster.stop(id, End::PowerCut));
    let named = |disk: &MemoryDisk, end: &'static str| {
        disk.files().into_iter().map(|(path, _)| path).filter(move |path| path.ends_with(end))
    };
    let mut former = Vec::new();
    for (id, new) in directories.into_iter().enumerate() {
        let old = cluster.disk(id).copy();
        named(&new, ".segment").chain(named(&new, ".history")).for_each(|it| new.lose_file(&it));
        for path in named(&old, ".segment") {
            new.plant_file(&path, &old.contents(&path).expect("it is listed"));
        }
        cluster.disk(id).restore(&new.image());
        cluster.start(id);
        former.push(old);
    }
    former
}

async fn keeps_the_newer_shares(cluster: Arc<Cluster>) {
    check::recovers(&cluster).await;
    let backups = cluster.ids().map(|id| cluster.disk(id).copy()).collect();
    let mut written = Vec::new();
    for name in ["first", "second", "third", "fourth"] {
        written.push((name, write(&cluster, 0, name).await.0));
    }
    cluster.oracle.lock().is_forked = true;
    let right = swap(&cluster, backups);
    // A server that has noticed takes no writes. One that has not must still free nothing.
    for _ in 0..30 {
        let try_write = async |id| {
            Client::new(&cluster).ask(id, check::put(&cluster), Duration::from_secs(1)).await
        };
        join_all(cluster.ids().map(try_write)).await;
        cluster.sleep(Duration::from_secs(1)).await;
    }
    let has_noticed = |&id: &usize| cluster.own_status(id).is_some_and(|it| it.keeps_other_history);
    let unaware = cluster.ids().find(|id| !has_noticed(id));
    // One that has served the old history has that stamp on its shares, and refuses clients of the right one.
    let reader = cluster.ids().find(has_noticed).unwrap_or(0);
    for _ in 0..20 {
        if let Some(id) = unaware {
            write(&cluster, id, "meanwhile").await;
        } else {
            let node = cluster.process(0).expect("it runs").1;
            let refused = node.change(operator::author(), Change::Reopen { set: 999 }).await;
            assert!(matches!(refused, Err(Error::Refused(_))), "it is not ordered: {refused:?}");
        }
    }
    cluster.sleep(Duration::from_secs(30)).await;
    swap(&cluster, right);
    for (name, value) in written {
        assert_reads_at(&cluster, reader, name, value).await;
    }
}

#[test]
fn old_directories_free_no_share_that_was_written_just_before_a_power_cut() {
    // A share that is dropped comes back at a restart, unless its segment has been freed.
    let settings = Settings { segment_bytes: 1024, ..Settings::default() };
    run_on_sizes(&[(3, 10), (5, 10)], settings, keeps_the_newer_shares);
}

#[cfg(feature = "flaws")]
#[test]
fn leaving_shares_unstamped_is_caught() {
    let scenario = old_directories_free_no_share_that_was_written_just_before_a_power_cut;
    super::fails_with(crate::Flaw::LeaveSharesUnstamped, "an acknowledged write is lost", scenario);
}
