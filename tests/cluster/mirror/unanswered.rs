//! An unanswered write gives the mirror no right to an object that only the copy has.

use rustix::process::Signal;

use super::proxy::{disguised, withholding};
use super::{assert_holds, command_through, go_back, keep_disk, put};
use crate::harness::mirror::{caught_up, start};
use crate::harness::{BUCKET, Cluster, fails, succeeds};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn starting_over_keeps_the_lost_writes_of_keys_that_were_once_unanswered() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "live/playlist", "stale").await;
    keep_disk(&mut source).await;
    let (proxy, mut withheld) = withholding(&copy, format!("PUT /{BUCKET}/live/"), disguised).await;
    let mut mirror = start(&source, &mut command_through(&source, (&proxy, &copy), ""));
    drop(withheld.recv().await.unwrap());
    put(&source, "live/playlist live/segment", "newer").await;
    caught_up(&source).await;
    assert!(mirror.stop(Signal::TERM).await.success());

    go_back(&mut source).await;
    let once = |options| command_through(&source, (&proxy, &copy), &format!("--once {options}"));
    assert!(fails(&mut once("--start-over")).await.contains("left as it is"));
    assert_holds(&copy, "live/playlist=newer live/segment=newer").await;
    succeeds(&mut once("--overwrite")).await;
    assert_holds(&copy, "live/playlist=stale live/segment=newer").await;
    succeeds(&mut once("--delete-extra")).await;
    assert_holds(&copy, "live/playlist=stale live/segment").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_first_listings_late_put_is_undone_once_a_client_has_deleted_the_key() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "late").await;
    put(&copy, "extra", "kept").await;
    let (proxy, mut withheld) = withholding(&copy, format!("PUT /{BUCKET}/key"), disguised).await;
    let mut once = command_through(&source, (&proxy, &copy), "--once");
    tokio::join!(succeeds(&mut once), async { drop(withheld.recv().await.unwrap()) });
    source.client().delete(BUCKET, "key").await.unwrap();
    succeeds(&mut once).await;
    put(&copy, "key", "late").await;
    succeeds(&mut once).await;
    assert_holds(&copy, "key extra=kept").await;
}
