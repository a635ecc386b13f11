//! Every server of a set starts without some of its files, as when a file system is mounted late.
//!
//! A missing file may come back. When these do, no disk may count as lost.

use std::fs;
use std::path::{Path, PathBuf};

use shardwright_client::Status;

use super::SIZES;
use crate::harness::{Cluster, Values};

/// The prefix that matches every file and directory.
const EVERYTHING: &str = "";

#[derive(Clone, Copy, PartialEq)]
enum Return {
    /// The servers are killed before the files return, and started afterwards.
    WithRestart,
    /// The servers must notice by themselves.
    WhileRunning,
}

fn unmounted_dir(cluster: &Cluster, id: usize) -> PathBuf {
    cluster.site.path(&format!("unmounted-{id}"))
}

/// Moves the entries of a directory whose names begin with `prefix`, in place of any in the way.
fn move_entries(from: &Path, to: &Path, prefix: &str) {
    fs::create_dir_all(to).unwrap();
    let names = fs::read_dir(from).unwrap().map(|entry| entry.unwrap().file_name());
    let names: Vec<_> = names.filter(|name| name.to_string_lossy().starts_with(prefix)).collect();
    assert!(!names.is_empty(), "{} has no `{prefix}`", from.display());
    for name in names {
        if to.join(&name).is_dir() {
            fs::remove_dir_all(to.join(&name)).unwrap();
        }
        fs::rename(from.join(&name), to.join(&name)).unwrap();
    }
}

fn start_without(cluster: &mut Cluster, ids: &[usize], missing: &str) {
    cluster.kill(ids);
    for &id in ids {
        move_entries(cluster.data_dir(id), &unmounted_dir(cluster, id), missing);
    }
    cluster.start(ids);
}

fn bring_back(cluster: &mut Cluster, ids: &[usize], way: Return) {
    match way {
        Return::WithRestart => cluster.kill(ids),
        Return::WhileRunning => cluster.pause(ids),
    }
    for &id in ids {
        move_entries(&unmounted_dir(cluster, id), cluster.data_dir(id), EVERYTHING);
    }
    match way {
        Return::WithRestart => cluster.start(ids),
        Return::WhileRunning => cluster.resume(ids),
    }
}

async fn voters_carry_on(missing: &str, way: Return) {
    let mut cluster = Cluster::uncached(3).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    cluster.settled().await;
    let voters = cluster.all();
    start_without(&mut cluster, &voters, missing);
    if missing == "shares" {
        cluster.serving().await;
    } else {
        // By the time a server knows that all the others lack their files too, it has had the
        // chance to destroy something.
        let has_heard_all = |status: &Status| {
            status.problem.as_ref().is_some_and(|problem| problem.contains("3 of 3 servers"))
        };
        for &id in &voters {
            cluster.until(id, "the missing files to be reported", has_heard_all).await;
        }
    }

    bring_back(&mut cluster, &voters, way);
    values.check(&cluster.client()).await;
    values.write_more(&cluster.client(), SIZES).await;
    // Without a restart, the first two servers to notice their files may let the third rejoin.
    let status = cluster.settled().await;
    let successors = status.nodes.iter().filter(|node| node.incarnation > 1).count();
    assert!(successors <= usize::from(way == Return::WhileRunning), "{status:#?}");
    cluster.kill(&[0]);
    values.check(&cluster.client()).await;
}

/// Each row makes a test: what is missing, and how it returns.
macro_rules! late {
    ($($name:ident: $missing:expr, $way:ident;)*) => {$(
        #[tokio::test]
        async fn $name() {
            voters_carry_on($missing, Return::$way).await;
        }
    )*};
}

late! {
    voters_that_once_started_without_their_indexes_carry_on: "index", WithRestart;
    voters_that_once_started_without_their_raft_logs_carry_on: "raft", WithRestart;
    voters_that_once_started_without_their_identities_carry_on: "identity", WithRestart;
    voters_that_once_started_without_their_shares_carry_on: "shares", WithRestart;
    voters_that_once_started_on_empty_directories_carry_on: EVERYTHING, WithRestart;
    voters_notice_that_their_indexes_are_back: "index", WhileRunning;
    voters_notice_that_their_raft_logs_are_back: "raft", WhileRunning;
    voters_notice_that_their_empty_directories_are_filled: EVERYTHING, WhileRunning;
}

/// The voters have a majority, so they admit new incarnations at once. The shares must survive
/// that.
#[tokio::test]
async fn a_second_set_that_once_started_without_its_files_loses_no_value() {
    for missing in [EVERYTHING, "shares"] {
        let (mut cluster, values) = super::two_sets_with_values_in_the_second(3).await;
        let subscribers = cluster.set(1);
        start_without(&mut cluster, &subscribers, missing);
        cluster.serving().await;

        bring_back(&mut cluster, &subscribers, Return::WithRestart);
        cluster.settled().await;
        cluster.kill(&subscribers[..1]);
        values.check(&cluster.client()).await;
    }
}
