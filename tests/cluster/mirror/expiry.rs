//! What expires in the source takes nothing with it that only the copy has.

use anyhow::ensure;
use futures::{StreamExt, stream};
use shardwright_client::Expiry;

use super::{assert_holds, command, put};
use crate::harness::mirror::{caught_up, start};
use crate::harness::{BUCKET, Cluster, eventually, fails, succeeds};

async fn expired(source: &Cluster, key: &str) {
    eventually("the expiry", async || {
        ensure!(source.client().list_all_versions(BUCKET, key).await?.is_empty());
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_expiry_of_a_stale_value_leaves_the_newer_one_that_was_spared() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "film later", "draft").await;
    put(&copy, "film", "final").await;
    let mut mirror = command(&source, &copy, "--once");
    assert!(fails(&mut mirror).await.contains("left as it is"));
    for key in ["film", "later"] {
        let rule = Expiry { prefix: key.into(), after_s: 1 };
        source.client().set_expiries(BUCKET, &[rule]).await.unwrap();
        expired(&source, key).await;
        succeeds(&mut mirror).await;
    }
    assert_holds(&copy, "film=final later").await;
}

#[tokio::test]
async fn the_expiry_of_a_stale_value_leaves_the_newer_one_that_a_running_mirror_keeps_trying() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "film", "draft").await;
    put(&copy, "film", "final").await;
    let _mirror = start(&source, &mut command(&source, &copy, ""));
    eventually("the mirror to spare it", async || {
        ensure!(std::fs::read_to_string(source.site.path("mirror.log"))?.contains("left as it is"));
        Ok(())
    })
    .await;
    let rule = Expiry { prefix: "film".into(), after_s: 1 };
    source.client().set_expiries(BUCKET, &[rule]).await.unwrap();
    expired(&source, "film").await;
    caught_up(&source).await;
    assert_holds(&copy, "film=final").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_expiry_that_the_mirror_reads_after_its_first_listing_leaves_the_spared_value_too() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    put(&source, "film", "draft").await;
    put(&copy, "film", "final").await;
    let mut mirror = command(&source, &copy, "--once");
    assert!(fails(&mut mirror).await.contains("left as it is"));
    let add_line = async |_| {
        eventually("a line", async || Ok(client.delete(BUCKET, "other").await?)).await;
    };
    stream::iter(0..4000).for_each_concurrent(100, add_line).await;
    client.set_expiries(BUCKET, &[Expiry { prefix: "film".into(), after_s: 1 }]).await.unwrap();
    expired(&source, "film").await;
    succeeds(&mut mirror).await;
    assert_holds(&copy, "film=final").await;
}
