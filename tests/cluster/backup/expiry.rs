//! Restoring into a cluster whose objects expire, as on old disks, whose rules go by old dates.

use std::time::Duration;

use anyhow::ensure;
use shardwright_client::Expiry;

use super::histories::{assert_conflicts, backed_up};
use super::ok;
use super::stalled::Stalled;
use crate::harness::{BUCKET, Clocks, Cluster, eventually, shardwright, succeeds};
use crate::mirror::{assert_holds, go_back, keep_disk, put, recover, value};

/// The start of the body of a restore's first change.
const BEGIN: &str = r#"{"within":"#;

/// A cluster that has gone back to when `renewed` and `spared` were to expire. Since then, the first had
/// been given this value, and the second had lost its rule.
async fn gone_back(renewed: &'static str) -> (Cluster, Cluster) {
    let (mut source, store) = backed_up("renewed spared doomed").await;
    let rules =
        ["renewed", "doomed", "spared"].map(|it| Expiry { prefix: it.into(), after_s: 600 });
    source.client().set_expiries(BUCKET, &rules).await.unwrap();
    keep_disk(&mut source).await;
    source.client().set_expiries(BUCKET, &rules[..2]).await.unwrap();
    put(&source, "renewed", renewed).await;
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    (source, store)
}

#[tokio::test]
async fn an_expiry_on_old_disks_is_not_taken_for_a_later_write() {
    let (mut source, store) = gone_back("newest").await;
    recover(&mut source).await;
    // The recovery has paused the rules.
    succeeds(shardwright("key confirm --all --cluster").arg(source.site.dir())).await;
    let clocks = Clocks::new(&source.site).await;
    clocks.set(0, 800);
    source.kill(&[0]);
    let mut server = source.command("node", 0);
    clocks.give(0, &mut server);
    source.start_with(0, &mut server);
    source.serving().await;
    for key in ["renewed", "spared", "doomed"] {
        eventually("the old value to expire", async || {
            ensure!(value(&source, key).await.is_none());
            Ok(())
        })
        .await;
    }
    assert_conflicts(&source, &store, "", "renewed spared").await;
    ok(&source, &store, "restore --overwrite").await;
    assert_holds(&source, "renewed=newest spared=old").await;
}

#[tokio::test]
async fn an_object_that_was_renewed_with_the_same_bytes_does_not_keep_its_old_date() {
    let (source, store) = gone_back("old").await;
    for count in [1, 0] {
        let report = ok(&source, &store, "restore").await;
        assert!(report.contains(&format!("wrote {count} values")), "{report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_expires_between_a_restores_survey_and_its_first_change() {
    let (source, store) = backed_up("live").await;
    put(&source, "live", "wrong").await;
    let restore = Stalled::by_source((&source, &store), "restore --overwrite", BEGIN).await;
    let rule = Expiry { prefix: "live".into(), after_s: 1 };
    source.client().set_expiries(BUCKET, &[rule]).await.unwrap();
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_holds(&source, "live=wrong").await;
    source.client().set_expiries(BUCKET, &[]).await.unwrap();
    restore.finish().await;
    assert_holds(&source, "live=old").await;
}
