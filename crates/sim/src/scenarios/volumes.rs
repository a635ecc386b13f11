//! Scenarios of volumes whose shares are slow to arrive, or larger than a server's free space.

use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Command, Condition, Key, NodeStatus, Service};
use shardwright_env::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::{run, run_on_sizes};
use super::until;
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::End;
use crate::history::Value;
use crate::network::Link;
use crate::trace::{self, counted};

/// The stall lasts four times as long as the session of a silent gateway does.
#[test]
fn a_volume_that_is_slowly_written_is_not_fenced_and_holds_up_no_client() {
    let settings =
        Settings { merge_after_ms: 2000, request_timeout_ms: 60_000, ..Settings::default() };
    run(5, settings, |cluster| async move {
        // This starts the counting, and leaves panics to be printed as usual.
        trace::begin(false);
        trace::finish();
        let begun = || counted("server: dispersing a volume");
        let merged = || counted("server: merged old values into a new pack");
        check::recovers(&cluster).await;
        let write = async |gateway, seed| {
            put(&cluster, gateway, Value { seed, size: 1000 }, false).await.unwrap();
        };
        for seed in 0..4 {
            write(0, seed).await;
        }
        until(&cluster, || begun() == 1).await;
        let links_to =
            |to| cluster.ids().map(move |from| Link { from, to, lane: Lane::Background });
        cluster.network.stall(&cluster.ids().flat_map(links_to).collect::<Vec<_>>());
        for second in 0..20 {
            let began = cluster.world.now();
            write(second % 5, 100).await;
            let took = cluster.world.now() - began;
            assert!(took < Duration::from_secs(2), "a client's write took {took:?}");
            cluster.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(merged(), 0, "the volume got through the stall");
        cluster.network.stall(&[]);
        until(&cluster, || merged() == 1).await;
        assert_eq!(begun(), 1, "the volume was written twice");
    });
}

/// There is room to move only one or two volumes at a time. After each such step the set waits for the
/// old shares to be freed, and then the next step fills its disks again.
#[test]
fn a_full_set_is_not_settled_between_two_steps_of_compaction() {
    const VALUES: u64 = 384;
    const VALUE_BYTES: u64 = 256 << 10;
    let settings = Settings {
        merge_after_ms: 5000,
        compaction_idle_ms: 0,
        compaction_slack_bytes: 0,
        ..Settings::default()
    };
    run_on_sizes(&[(5, 3)], settings, |cluster| async move {
        let node = || cluster.process(0).expect("it runs").1;
        for first in (0..VALUES).step_by(16) {
            let write = |seed| put(&cluster, 0, Value { seed, size: VALUE_BYTES }, false);
            assert!(join_all((first..first + 16).map(write)).await.iter().all(Result::is_ok));
        }
        cluster.sleep(Duration::from_secs(30)).await;
        let quota_bytes = node().status().nodes[0].disk_bytes * 9 / 8;
        for id in cluster.ids() {
            cluster.stop(id, End::Kill);
            cluster.server(id).quota_bytes = Some(quota_bytes);
            cluster.start(id);
        }
        until(&cluster, || node().status().settled).await;
        let delete = |seed: u64| {
            let key = Key { bucket: PERMANENT_BUCKET.into(), key: seed.to_string() };
            Command::Delete { key, condition: Condition::Always }
        };
        node().execute_all((0..VALUES).step_by(7).map(delete).collect()).await.unwrap();

        until(&cluster, || node().status().settled).await;
        let total = |of: fn(&NodeStatus) -> u64| node().status().nodes.iter().map(of).sum::<u64>();
        let compacted_bytes = total(|node| node.compacted_bytes);
        assert_eq!(total(|node| node.full.into()), 0, "it is settled, but still full");
        cluster.sleep(Duration::from_secs(10)).await;
        assert_eq!(total(|node| node.compacted_bytes), compacted_bytes, "compaction went on");
    });
}

#[cfg(feature = "flaws")]
#[test]
fn a_flip_in_a_move_is_caught_and_blamed_on_the_mover_only_if_it_was_there() {
    use shardwright_core::bit_flips::{Site, choose_by};

    for (faulty, blamed, disputed) in [(Site::Mover, 1, 0), (Site::Verifier, 0, 1)] {
        let settings = Settings { merge_after_ms: 2000, ..Settings::default() };
        run_on_sizes(&[(3, 3), (5, 3)], settings, move |cluster| async move {
            check::recovers(&cluster).await;
            let mut due = Some(faulty);
            choose_by(Some(Box::new(move |site, _| due.take_if(|it| *it == site).map(|_| 0))));
            for seed in 0..4 {
                put(&cluster, 0, Value { seed, size: 1000 }, false).await.unwrap();
            }
            let disputes = || {
                counted(
                    "server: a verifier found a move's shares wrong, and a second check did not confirm that",
                )
            };
            let errors =
                || cluster.ids().map(|id| cluster.counter(id, "memory_errors_total")).sum::<u64>();
            let has_merged = || counted("server: merged old values into a new pack") > 0;
            until(&cluster, || has_merged() && (errors() > 0 || disputes() > 0)).await;
            choose_by(None);
            assert_eq!((errors(), disputes()), (blamed, disputed), "the wrong server is blamed");
        });
    }
}

#[test]
fn merging_resumes_after_an_abandoned_volume_though_no_pack_suits_a_smaller_one() {
    let settings =
        Settings { merge_after_ms: 2000, volume_share_bytes: 2000, ..Settings::default() };
    run(3, settings, |cluster| async move {
        trace::begin(false);
        trace::finish();
        let merged = || counted("server: merged old values into a new pack");
        check::recovers(&cluster).await;
        for seed in 0..12 {
            put(&cluster, 0, Value { seed, size: 1000 }, false).await.unwrap();
        }
        until(&cluster, || counted("server: dispersing a volume") > 0).await;
        let links = crate::network::both_ways(&[0], &[1, 2]);
        cluster.network.cut(&links);
        cluster.sleep(Duration::from_secs(5)).await;
        cluster.network.heal(&links);
        until(&cluster, || merged() >= 2).await;
    });
}

/// Compaction would move what is left into a small pack, which would be due for merging again.
#[cfg(feature = "flaws")]
#[test]
fn merging_leaves_alone_the_packs_whose_tables_omit_a_value() {
    shardwright_core::flaws::spoil_tables(true);
    let settings = Settings {
        merge_after_ms: 1000,
        compaction_idle_ms: 0,
        compaction_slack_bytes: 0,
        ..Settings::default()
    };
    run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        for first in (0..64).step_by(8) {
            let write = |seed| put(&cluster, 0, Value { seed, size: 1000 }, false);
            assert!(join_all((first..first + 8).map(write)).await.iter().all(Result::is_ok));
        }
        cluster.sleep(Duration::from_secs(60)).await;
        assert_eq!(counted("server: merged old values into a new pack"), 0);
        check::recovers(&cluster).await;
    });
}
