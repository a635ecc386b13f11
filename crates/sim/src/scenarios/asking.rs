//! Scenarios of clients that ask before they send a body. An early refusal must end overloads, and harm nobody else.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{Asking, Command, Condition, Error, Key, Result, Service};
use shardwright_node::Settings;

use super::lasting::{end_disk_stalls, run_on_sizes};
use crate::check;
use crate::client::PERMANENT_BUCKET;
use crate::cluster::Cluster;
use crate::history::Value;

const LINK_MBIT: u64 = 30;
/// A gateway in a set of five sends four shares, each a third of the value or more.
const MOST_PER_SECOND: u64 = LINK_MBIT * 1_000_000 / 8 * 3 / 4 / (64 << 10);

fn behind_slow_links<F: Future<Output = ()> + Send + 'static>(scenario: fn(Arc<Cluster>) -> F) {
    let settings = Settings { link_mbit: LINK_MBIT, ..Settings::default() };
    run_on_sizes(&[(5, 1)], settings, move |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        cluster.network.limit_links(LINK_MBIT * 1_000_000 / 8);
        scenario(cluster).await
    });
}

/// Returns the outcome, and how long the write waited to be asked for its body or refused.
async fn ask(cluster: &Cluster, value: Value, asking: Asking) -> (Result<()>, Duration) {
    let (node, began) = (cluster.process(0).expect("it runs").1, cluster.world.now());
    let mut upload = node.upload_as(Default::default(), Some(value.size), None).await.unwrap();
    let invitation = upload.wait_unread(asking).await;
    let waited = cluster.world.now() - began;
    let write = async {
        invitation?;
        upload.push(value.bytes()).await?;
        let key = Key { bucket: PERMANENT_BUCKET.into(), key: value.seed.to_string() };
        let attributes = value.attributes();
        upload.finish(Command::Put { key, attributes, condition: Condition::Always }).await
    };
    (write.await.map(drop), waited)
}

#[test]
fn in_an_overload_they_are_answered_before_they_would_send_their_bodies_unasked() {
    const PER_SECOND: u64 = 2 * MOST_PER_SECOND;
    behind_slow_links(|cluster| async move {
        // Those with few attempts are refused only once the line has grown long.
        for (asking, first_judged) in [(Asking::UntilServed, 0), (Asking::FewTimes, 4)] {
            let write = async |seed| {
                cluster.sleep(Duration::from_secs(seed) / PER_SECOND as u32).await;
                ask(&cluster, Value { seed, size: 64 << 10 }, asking).await
            };
            let outcomes = join_all((0..(first_judged + 3) * PER_SECOND).map(write)).await;
            let judged = &outcomes[(first_judged * PER_SECOND) as usize..];
            let longest = judged.iter().map(|it| it.1).max().unwrap();
            assert!(longest < Duration::from_secs(1), "{asking:?}: one waits for {longest:?}");
            assert!(judged.iter().all(|it| matches!(it.0, Ok(()) | Err(Error::Overloaded))));
            let stored = judged.iter().filter(|it| it.0.is_ok()).count() as u64;
            assert!(stored >= 3 * MOST_PER_SECOND * 3 / 4, "{asking:?}: only {stored} are stored");
            cluster.sleep(Duration::from_secs(3)).await;
        }
    });
}

/// They keep a line of about a second, as `aws s3 sync` would.
#[test]
fn a_few_busy_writers_with_few_attempts_only_wait() {
    behind_slow_links(|cluster| async move {
        let write = async |seed| {
            let mut longest = Duration::ZERO;
            for _ in 0..5 {
                let (outcome, waited) =
                    ask(&cluster, Value { seed, size: 320 << 10 }, Asking::FewTimes).await;
                outcome.expect("none is refused");
                longest = longest.max(waited);
            }
            longest
        };
        let longest = join_all((0..10).map(write)).await.into_iter().max().unwrap();
        assert!(longest > Duration::from_millis(600), "the line is too short to tell: {longest:?}");
    });
}

#[test]
fn in_an_overload_the_last_attempts_are_served_before_the_others() {
    behind_slow_links(|cluster| async move {
        let write = async |seed| {
            cluster.sleep(Duration::from_secs(seed) / (2 * MOST_PER_SECOND) as u32).await;
            let asking = if seed % 5 == 0 { Asking::LastTimes } else { Asking::UntilServed };
            ask(&cluster, Value { seed, size: 64 << 10 }, asking).await.0
        };
        let outcomes = join_all((0..6 * MOST_PER_SECOND).map(write)).await;
        assert!(outcomes.iter().step_by(5).all(Result::is_ok));
        assert!(outcomes.iter().any(Result::is_err), "there is no overload");
    });
}

#[test]
fn a_line_that_stands_still_for_a_moment_refuses_nobody() {
    behind_slow_links(|cluster| async move {
        let set_delay = |delay| {
            cluster.ids().for_each(|id| cluster.server(id).timing.lock().disk_delay = delay)
        };
        set_delay(Duration::from_millis(900));
        let write = async |seed| {
            cluster.sleep(Duration::from_millis(seed)).await;
            ask(&cluster, Value { seed, size: 64 << 10 }, Asking::UntilServed).await
        };
        let thaw = async {
            cluster.sleep(Duration::from_millis(100)).await;
            set_delay(Duration::ZERO);
        };
        let (outcomes, ()) = futures::join!(join_all((0..14).map(write)), thaw);
        assert!(outcomes.iter().all(|it| it.0.is_ok()), "{outcomes:?}");
        assert!(outcomes.iter().any(|it| it.1.as_millis() > 800), "none waited in line");
    });
}
