//! One disk loses its latest writes, which were made while F servers were away. Then all servers start.
//!
//! The servers that were away and the one that has forgotten are a majority that knows nothing of
//! those writes. But every server is reachable, so only one has failed, and nothing may be lost.

use super::{DiskRollback, SIZES, write_in_turn};
use crate::harness::{Cluster, Values};

/// The damaged server is a follower in one round and the leader in the next.
const ROUNDS: usize = 2;

async fn loses_nothing(servers: usize, rollback: DiskRollback) {
    let mut cluster = Cluster::uncached(servers).await;
    let mut values = Values::write(&cluster.client(), SIZES).await;
    for round in 0..ROUNDS {
        let holders = cluster.leader_and_others(servers / 2 + 1).await;
        let away = cluster.all_but(&holders);
        let harmed = holders[(round + 1) % 2];
        cluster.kill(&away);
        let prepared = rollback.prepare(&mut cluster, harmed);
        let last = write_in_turn(&cluster, holders[0], &mut values, 3).await;
        cluster.kill(&holders);
        prepared.inflict(&cluster);

        // The servers that lack the writes get the shorter timeout, so they stand for election
        // first.
        cluster.tune(&holders, &[("election_timeout_ms", 4000)]);
        cluster.tune(&[&away[..], &[harmed]].concat(), &[("election_timeout_ms", 600)]);
        cluster.start(&holders);
        cluster.start(&away);
        values.check(&cluster.client_of(&away)).await;
        let next = write_in_turn(&cluster, away[0], &mut values, 1).await;
        assert!(next > last, "position {next} was given out after position {last}");
        cluster.settled().await;

        // The damaged server has been repaired, so F others may now fail.
        let others: Vec<_> = holders.into_iter().filter(|&id| id != harmed).collect();
        cluster.kill(&others);
        values.check(&cluster.client()).await;
        cluster.start(&others);
        cluster.settled().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_old_disk_of_twenty_five_loses_no_write_made_with_twelve_away() {
    loses_nothing(25, DiskRollback::OldCopy).await;
}

#[tokio::test]
async fn one_old_disk_of_five_loses_no_write_made_with_two_away() {
    loses_nothing(5, DiskRollback::OldCopy).await;
}

#[tokio::test]
async fn a_flipped_bit_in_the_last_byte_of_a_raft_log_loses_no_write() {
    loses_nothing(5, DiskRollback::FlippedLastByte).await;
}

#[tokio::test]
async fn rot_in_the_last_commit_of_a_raft_log_loses_no_write() {
    loses_nothing(5, DiskRollback::RottenEnd).await;
}

#[tokio::test]
async fn a_truncated_raft_log_loses_no_write() {
    loses_nothing(5, DiskRollback::TruncatedLog).await;
}

#[tokio::test]
async fn a_raft_log_whose_tail_is_zeroed_loses_no_write() {
    loses_nothing(5, DiskRollback::ZeroedTail).await;
}

/// A subscriber has no vote, but it may believe that it holds shares which its old disk lacks.
#[tokio::test]
async fn one_old_disk_of_a_second_set_is_refilled_with_the_writes_made_with_two_away() {
    let (mut cluster, mut values) = super::two_sets_with_values_in_the_second(5).await;
    // The first set has as many servers down, so the second set's gateways keep writing to their
    // own.
    let away = [0, 1, 5, 6];
    cluster.kill(&away);
    let bytes_before = cluster.settled().await.sets[1].live_bytes;
    let prepared = DiskRollback::OldCopy.prepare(&mut cluster, 7);
    write_in_turn(&cluster, 8, &mut values, 3).await;
    cluster.kill(&cluster.running());
    prepared.inflict(&cluster);

    cluster.start(&cluster.all());
    values.check(&cluster.client_of(&[7])).await;
    assert!(cluster.settled().await.sets[1].live_bytes > bytes_before);
    cluster.kill(&[8, 9]);
    values.check(&cluster.client_of(&[7])).await;
}
