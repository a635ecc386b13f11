//! Stories of a volume whose shares are slow to arrive.

use std::time::Duration;

use shardwright_host::Lane;
use shardwright_node::Settings;

use super::admission::put;
use super::lasting::tell;
use super::until;
use crate::check;
use crate::history::Value;
use crate::network::Link;
use crate::trace::{self, counted};

/// The stall lasts four times as long as the session of a silent gateway does.
#[test]
fn a_volume_that_is_slowly_written_is_not_fenced_and_holds_up_no_client() {
    let settings =
        Settings { merge_after_ms: 2000, request_timeout_ms: 60_000, ..Settings::default() };
    tell(5, settings, |cluster| async move {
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
        cluster.wires.stall(&cluster.ids().flat_map(links_to).collect::<Vec<_>>());
        for second in 0..20 {
            let began = cluster.world.now();
            write(second % 5, 100).await;
            let took = cluster.world.now() - began;
            assert!(took < Duration::from_secs(2), "a client's write took {took:?}");
            cluster.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(merged(), 0, "the volume got through the stall");
        cluster.wires.stall(&[]);
        until(&cluster, || merged() == 1).await;
        assert_eq!(begun(), 1, "the volume was written twice");
    });
}
