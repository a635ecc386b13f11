//! Backups that earlier builds have made.

use std::path::Path;

use shardwright_client::{Config, Confirmation, SingleClient};
use walkdir::WalkDir;

use super::exact::restored;
use super::whole::tags;
use super::{heads, ok};
use crate::harness::backup::PLACE;
use crate::harness::{BUCKET, Cluster};
use crate::mirror::assert_holds;

/// `tests/fixtures/make-backup` says what they hold.
#[tokio::test]
async fn the_backups_of_earlier_builds_are_restored_and_continued() {
    for commit in ["da1dde4c", "6bfd556f", "ef3e5266", "f2a1a64e"] {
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
