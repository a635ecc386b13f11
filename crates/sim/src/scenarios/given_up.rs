//! An operator keeps one side of a fork, and a voter of the other side returns as it was.

use std::time::Duration;

use shardwright_node::Settings;

use super::lasting::run_on_sizes;
use super::old_disks::write;
use super::{expect_failure, until};
use crate::check;
use crate::cluster::End;

#[test]
fn a_voter_whose_history_was_given_up_halts_alone_even_before_the_others_have_a_leader() {
    expect_failure("given-up-voter-returns-early", "halted again", || {
        run_on_sizes(&[(3, 3)], Settings::default(), |cluster| async move {
            check::recovers(&cluster).await;
            cluster.oracle.lock().is_forked = true;
            let has_halted = |id| cluster.disk(id).contents("diverged").is_some();
            let old_disk = cluster.disk(1).image();
            cluster.stop(2, End::Kill);
            write(&cluster, 0, "given up").await;
            cluster.sleep(Duration::from_secs(1)).await;
            [0, 1].into_iter().for_each(|id| cluster.stop(id, End::Kill));
            cluster.disk(1).restore(&old_disk);
            [1, 2].into_iter().for_each(|id| cluster.start(id));
            write(&cluster, 2, "kept").await;
            cluster.start(0);
            until(&cluster, || cluster.ids().all(has_halted)).await;
            cluster.sleep(Duration::from_secs(5)).await;

            cluster.ids().for_each(|id| cluster.stop(id, End::Kill));
            assert!([1, 2].iter().all(|&id| cluster.disk(id).move_entry("diverged", "former")));
            cluster.ids().for_each(|id| cluster.start(id));
            cluster.sleep(check::MAJORITY_LIMIT).await;
            assert!(!has_halted(1) && !has_halted(2), "the kept side has halted again");
            write(&cluster, 2, "later").await;
        });
    });
}
