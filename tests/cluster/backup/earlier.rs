//! Backups that earlier builds have made, and clusters that have not been upgraded yet.

use std::path::Path;

use shardwright_client::{
    Config, Confirmation, CredentialKind, Grant, NewCredential, Right, SingleClient,
};
use walkdir::WalkDir;

use super::credentials::{issue, statuses};
use super::exact::restored;
use super::whole::tags;
use super::{heads, ok, refused};
use crate::harness::backup::PLACE;
use crate::harness::{BUCKET, Cluster, expect_failure};
use crate::mirror::{assert_holds, go_back, put};

/// `tests/fixtures/make-backup` says what they hold.
#[tokio::test]
async fn the_backups_of_earlier_builds_are_restored_and_continued() {
    for commit in ["da1dde4c", "6bfd556f"] {
        let store = Cluster::new(1).await;
        store.client().create_bucket(PLACE).await.unwrap();
        let root =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/backup-{commit}"));
        let paths = WalkDir::new(&root).into_iter().map(|it| it.unwrap().into_path());
        for path in paths.filter(|it| it.is_file()) {
            let name = path.strip_prefix(&root).unwrap().to_str().unwrap();
            store.client().put(PLACE, name, std::fs::read(&path).unwrap()).await.unwrap();
        }
        assert!(ok(&store, &store, "verify").await.contains("2 heads are sound"));

        let new = restored(&store).await;
        let client = new.client();
        assert_holds(&new, "key=first deleted").await;
        assert_eq!(tags(&new, "key").await.unwrap(), "keep=yes");
        assert_eq!(client.value_at(9).await.unwrap(), "event");
        let versions = client.list_all_versions("vault", "tape").await.unwrap();
        assert_eq!(Vec::from_iter(versions.iter().map(|it| it.is_marker)), [true, false, false]);
        let oldest = client.version_with_metadata("vault", "tape", &versions[2].version_id).await;
        assert_eq!(oldest.unwrap().0.lock.legal_hold, Some(true));
        client.confirm(&Confirmation { all: true, ..Default::default() }).await.unwrap();
        let reader = SingleClient::single(new.endpoint(0), &Config::new("reader", "reader-secret"));
        assert_eq!(reader.unwrap().get(BUCKET, "key").await.unwrap().unwrap().bytes, "first");

        ok(&new, &store, "run").await;
        ok(&new, &store, "prune --keep 2").await;
        assert!(matches!(heads(&store).await[..], [(3, 1, 9), (4, 1, _)]));
        ok(&new, &store, "verify").await;
    }
}

#[tokio::test]
async fn a_cluster_at_level_11_is_backed_up() {
    let (mut source, store) = (Cluster::formatted(1).await, Cluster::new(1).await);
    start_at_level_11(&mut source);
    source.open().await;
    assert_eq!(source.client().status().await.unwrap().level, 11);
    put(&source, "key deleted", "first").await;
    ok(&source, &store, "run").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    source.client().set_tags(BUCKET, "key", "null", "keep=yes").await.unwrap();
    assert!(ok(&source, &store, "run").await.contains("head 2 on branch 1"));
    let new = restored(&store).await;
    assert_holds(&new, "key=first deleted").await;
    assert_eq!(tags(&new, "key").await.unwrap(), "keep=yes");
    assert!(refused(&source, &store, "restore").await.contains("cluster upgrade"));
}

fn start_at_level_11(cluster: &mut Cluster) {
    let mut node = cluster.command("node", 0);
    cluster.start_with(0, node.env("SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE", "1"));
}

#[tokio::test]
async fn a_token_of_level_11_that_old_disks_have_forgotten_ends_with_its_bucket() {
    let mut cluster = Cluster::formatted(1).await;
    start_at_level_11(&mut cluster);
    cluster.open().await;
    let lasting = NewCredential::new(CredentialKind::Token, Grant::everywhere(Right::Watch));
    cluster.client().create_credential(&lasting).await.unwrap();
    cluster.kill(&[0]);
    cluster.back_up(0);
    start_at_level_11(&mut cluster);
    cluster.serving().await;
    let first = issue(&cluster).await;
    go_back(&mut cluster).await;
    cluster.client().delete_bucket(BUCKET).await.unwrap();
    cluster.client().create_bucket(BUCKET).await.unwrap();
    put(&cluster, "key", "second").await;
    let verdict = match statuses(&cluster, &first).await {
        [403, 403] => Ok(()),
        got => Err(anyhow::anyhow!("the first owner gets {got:?}")),
    };
    expect_failure("forgotten-token-outlives-its-bucket", "gets [403, 200]", verdict);
}
