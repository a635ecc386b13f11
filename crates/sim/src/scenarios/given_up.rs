//! An operator keeps one side of a fork, and a voter of the other side returns as it was.

use std::sync::Arc;
use std::time::Duration;

use shardwright_api::{Key, Name};
use shardwright_env::MemoryDisk;
use shardwright_node::{Settings, abandon_history};
use shardwright_store::RaftLog;

use super::lasting::run_on_sizes;
use super::old_disks::{last_answer, write};
use super::seeds::also_on;
use super::until;
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End, owner};
use crate::history::{Answer, Request};
use crate::network::both_ways;

/// Gives server 0 one history, and the other two another. Each side has this many writes.
/// The two are left running.
async fn fork_three_live(cluster: &Arc<Cluster>, writes: [usize; 2]) {
    check::recovers(cluster).await;
    cluster.oracle.lock().is_forked = true;
    let old_disk = cluster.disk(1).image();
    cluster.stop(2, End::Kill);
    for _ in 0..writes[0] {
        write(cluster, 0, "first").await;
    }
    cluster.sleep(Duration::from_secs(1)).await;
    [0, 1].into_iter().for_each(|id| cluster.stop(id, End::Kill));
    cluster.disk(1).restore(&old_disk);
    [1, 2].into_iter().for_each(|id| cluster.start(id));
    for _ in 0..writes[1] {
        write(cluster, 2, "second").await;
    }
}

/// The same, but all are stopped afterwards.
async fn fork_three(cluster: &Arc<Cluster>, writes: [usize; 2]) {
    fork_three_live(cluster, writes).await;
    cluster.sleep(Duration::from_secs(1)).await;
    [1, 2].into_iter().for_each(|id| cluster.stop(id, End::Kill));
}

/// Lets these voters meet and halt, while any other is away. All are stopped afterwards.
async fn halt(cluster: &Arc<Cluster>, ids: &[usize]) {
    ids.iter().filter(|&&id| cluster.process(id).is_none()).for_each(|&id| cluster.start(id));
    until(cluster, || ids.iter().all(|&id| has_halted(cluster, id))).await;
    cluster.sleep(Duration::from_secs(5)).await;
    ids.iter().for_each(|&id| cluster.stop(id, End::Kill));
}

fn keep(cluster: &Cluster, id: usize) {
    assert!(cluster.disk(id).move_entry("diverged", "former"));
}

fn abandon(cluster: &Cluster, id: usize) {
    let disk = cluster.disk(id);
    for name in ["raft", "index"] {
        disk.move_entry(name, &format!("former-{name}"));
    }
    let index = cluster.index_on(id, &disk);
    abandon_history(cluster.identity(id), &disk.shared(), &index).expect("it has halted");
}

async fn has_key(cluster: &Arc<Cluster>, gateway: usize, name: &str) -> bool {
    let key = Key { bucket: PERMANENT_BUCKET.into(), key: name.into() };
    Client::new(cluster).retry(gateway, || Request::Head(Name::Key(key.clone()))).await;
    matches!(last_answer(cluster), Answer::Described(_))
}

#[test]
fn a_voter_whose_history_was_given_up_halts_alone_even_before_the_others_have_a_leader() {
    for (meets_a_leader, has_rival_halted) in [(true, true), (false, true), (false, false)] {
        run_on_sizes(&[(3, 3)], Settings::default(), move |cluster| async move {
            if meets_a_leader {
                fork_three_live(&cluster, [1, 1]).await;
            } else {
                fork_three(&cluster, [1, 1]).await;
            }
            let before = cluster.disk(0).image();
            halt(&cluster, &[0, 1, 2]).await;
            if !has_rival_halted {
                cluster.disk(0).restore(&before);
            }
            [1, 2].into_iter().for_each(|id| keep(&cluster, id));
            cluster.ids().for_each(|id| cluster.start(id));
            cluster.sleep(check::MAJORITY_LIMIT).await;
            let halted = [0, 1, 2].map(|id| has_halted(&cluster, id));
            assert_eq!(halted, [true, false, false], "the kept side has halted again");
            write(&cluster, 2, "later").await;
        });
    }
}

/// The rival has the longer log, never halted, and does not hear the kept voter at first.
#[test]
fn a_voter_whose_log_was_emptied_takes_nothing_from_one_whose_history_was_given_up() {
    run_on_sizes(&[(3, 6)], Settings::default(), |cluster| async move {
        fork_three(&cluster, [1, 20]).await;
        halt(&cluster, &[0, 1]).await;
        keep(&cluster, 0);
        abandon(&cluster, 1);
        [1, 2].into_iter().for_each(|id| cluster.start(id));
        cluster.sleep(Duration::from_secs(30)).await;
        assert_eq!(cluster.leader(), None, "the history that was given up goes on");
        cluster.start(0);
        write(&cluster, 0, "later").await;
        assert!(has_key(&cluster, 1, "first").await && !has_key(&cluster, 1, "second").await);
        assert_eq!([0, 1, 2].map(|id| has_halted(&cluster, id)), [false, false, true]);
    });
}

/// Server 2 was away when the sides met, and has more of the kept history than server 1.
#[test]
fn a_voter_that_never_halted_brings_the_rest_of_the_kept_history() {
    run_on_sizes(&[(3, 6)], Settings::default(), |cluster| async move {
        fork_three(&cluster, [1, 1]).await;
        let shorter = cluster.disk(1).image();
        [1, 2].into_iter().for_each(|id| cluster.start(id));
        write(&cluster, 2, "last").await;
        cluster.sleep(Duration::from_secs(1)).await;
        [1, 2].into_iter().for_each(|id| cluster.stop(id, End::Kill));
        cluster.disk(1).restore(&shorter);
        halt(&cluster, &[0, 1]).await;
        keep(&cluster, 1);
        [1, 2].into_iter().for_each(|id| cluster.start(id));
        write(&cluster, 1, "later").await;
        assert!(has_key(&cluster, 1, "last").await, "a write of the kept side is lost");
    });
}

/// The operator empties one voter too many. The one that is kept has never halted, or starts late.
#[test]
fn voters_whose_logs_were_emptied_do_not_begin_an_empty_history() {
    for has_kept_one_halted in [false, true] {
        run_on_sizes(&[(3, 3)], Settings::default(), move |cluster| async move {
            fork_three(&cluster, [1, 1]).await;
            halt(&cluster, if has_kept_one_halted { &[0, 1, 2] } else { &[0, 1] }).await;
            [0, 1].into_iter().for_each(|id| abandon(&cluster, id));
            cluster.ids().for_each(|id| cluster.start(id));
            cluster.sleep(Duration::from_secs(30)).await;
            assert_eq!(cluster.leader(), None, "the cluster has started again as an empty one");
            assert_eq!(has_halted(&cluster, 2), has_kept_one_halted);
            if has_kept_one_halted {
                cluster.stop(2, End::Kill);
                keep(&cluster, 2);
                cluster.start(2);
                write(&cluster, 0, "later").await;
                assert!(has_key(&cluster, 0, "second").await, "a write of the kept side is lost");
            }
        });
    }
}

/// Server 2 is of the kept side, and was away when the sides met.
#[test]
fn a_voter_that_a_given_up_one_has_halted_does_not_halt_the_kept_ones() {
    run_on_sizes(&[(3, 3)], Settings::default(), |cluster| async move {
        fork_three(&cluster, [1, 1]).await;
        halt(&cluster, &[0, 1]).await;
        keep(&cluster, 1);
        [0, 2].into_iter().for_each(|id| cluster.start(id));
        until(&cluster, || has_halted(&cluster, 2)).await;
        cluster.start(1);
        cluster.sleep(check::MAJORITY_LIMIT).await;
        assert!(!has_halted(&cluster, 1), "the kept voter has halted again");
    });
}

#[test]
fn voters_halt_again_if_an_operator_keeps_both_sides() {
    run_on_sizes(&[(3, 6)], Settings::default(), |cluster| async move {
        fork_three(&cluster, [1, 1]).await;
        halt(&cluster, &[0, 1, 2]).await;
        cluster.ids().for_each(|id| keep(&cluster, id));
        cluster.ids().for_each(|id| cluster.start(id));
        until(&cluster, || cluster.ids().all(|id| has_halted(&cluster, id))).await;
    });
}

fn has_halted(cluster: &Cluster, id: usize) -> bool {
    cluster.disk(id).contents("diverged").is_some()
}

/// When a new leader that is cut off is killed.
#[derive(Clone, Copy)]
enum Kill {
    /// As soon as its first entry is on its disk.
    OnceDurable,
    /// Its disk may stall for longer than 100 ms, and it then has nothing of either history.
    AfterMs(u64),
}

const KILLS: [Kill; 3] = [Kill::OnceDurable, Kill::AfterMs(100), Kill::AfterMs(1000)];

/// Forks five voters, and lets one return after the runbook, with only uncommitted entries of the side
/// that was given up. Returns the others: one that has abandoned its history, and the three that were
/// kept, of which the last has not been started yet.
async fn settle_without_one(cluster: &Arc<Cluster>, kill: Kill) -> Vec<usize> {
    check::recovers(cluster).await;
    cluster.oracle.lock().is_forked = true;
    cluster.sleep(Duration::from_secs(5)).await;
    cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
    let old_disks: Vec<_> = cluster.ids().map(|id| cluster.disk(id).image()).collect();
    cluster.ids().for_each(|id| cluster.start(id));
    while cluster.leader().is_none() {
        cluster.sleep(Duration::from_micros(100)).await;
    }
    // It is cut off before it can commit anything, and the kept side uses its term again.
    let away = cluster.leader().expect("it has just been elected");
    let others: Vec<_> = cluster.ids().filter(|&id| id != away).collect();
    let (helper, kept) = (others[0], &others[1..]);
    let cut = both_ways(&[away], &others);
    cluster.network.cut(&cut);
    let term = cluster.term(away);
    let has_first_entry = |disk: MemoryDisk| {
        let (_, log) = RaftLog::open(disk.shared(), owner(away)).expect("a log");
        log.entries.last().is_some_and(|entry| entry.term == term)
    };
    match kill {
        Kill::OnceDurable => {
            until(cluster, || has_first_entry(cluster.disk(away).durable_copy())).await
        }
        Kill::AfterMs(ms) => cluster.sleep(Duration::from_millis(ms)).await,
    }
    cluster.stop(away, End::Kill);
    let must_halt = has_first_entry(cluster.disk(away).copy());
    assert!(
        must_halt || matches!(kill, Kill::AfterMs(100)),
        "the scenario does not go as scripted"
    );
    cluster.network.heal(&cut);
    write(cluster, helper, "given up").await;
    cluster.sleep(Duration::from_secs(5)).await;
    others.iter().for_each(|&id| cluster.stop(id, End::Kill));
    kept.iter().for_each(|&id| cluster.disk(id).restore(&old_disks[id]));
    kept.iter().for_each(|&id| cluster.start(id));
    write(cluster, kept[0], "kept").await;
    cluster.start(helper);
    until(cluster, || others.iter().all(|&id| has_halted(cluster, id))).await;
    cluster.sleep(Duration::from_secs(1)).await;

    others.iter().for_each(|&id| cluster.stop(id, End::Kill));
    kept.iter().for_each(|&id| keep(cluster, id));
    abandon(cluster, helper);
    others[..3].iter().for_each(|&id| cluster.start(id));
    write(cluster, kept[0], "later").await;
    cluster.sleep(Duration::from_secs(1)).await;
    cluster.start(away);
    if must_halt {
        until(cluster, || has_halted(cluster, away)).await;
    } else {
        for (name, is_kept) in [("kept", true), ("later", true), ("given up", false)] {
            assert_eq!(has_key(cluster, away, name).await, is_kept, "whether it serves `{name}`");
        }
    }
    cluster.sleep(Duration::from_secs(2)).await;
    others
}

#[test]
fn a_voter_with_only_uncommitted_entries_of_a_history_that_was_given_up_halts_alone() {
    also_on(&[1015, 1038]);
    for kill in KILLS {
        run_on_sizes(&[(5, 4)], Settings::default(), move |cluster| async move {
            let others = settle_without_one(&cluster, kill).await;
            assert!(!others.iter().any(|&id| has_halted(&cluster, id)), "another has halted again");
            write(&cluster, others[0], "last").await;
        });
    }
}

#[test]
fn a_kept_voter_that_hears_a_given_up_one_before_the_others_does_not_halt() {
    for kill in KILLS {
        run_on_sizes(&[(5, 2)], Settings::default(), move |cluster| async move {
            let others = settle_without_one(&cluster, kill).await;
            cluster.network.cut(&both_ways(&others[3..], &others[..3]));
            cluster.start(others[3]);
            cluster.sleep(Duration::from_secs(5)).await;
            assert!(!has_halted(&cluster, others[3]), "the kept voter has halted again");
        });
    }
}
