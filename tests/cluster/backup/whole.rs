//! A restore gives all of a head that it can, and takes nothing that is the cluster's own.

use anyhow::ensure;
use md5::{Digest, Md5};
use shardwright_api::{Retention, RetentionMode, TAGS_HEADER, Versioning};
use shardwright_client::{Condition, Expiry};

use super::histories::{assert_conflicts, backed_up};
use super::{objects, ok, refused, signed};
use crate::harness::backup::{PLACE, appends, empty_cluster};
use crate::harness::{
    BUCKET, Cluster, KIB, Request, Value, colliding, eventually, shardwright, succeeds,
};
use crate::lost_values::{listed_as_gone, lose_shares};
use crate::mirror::{assert_holds, go_back, keep_disk, put, recover, value};

pub async fn source_and_store(versioning: Versioning) -> (Cluster, Cluster) {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().set_versioning(BUCKET, versioning).await.unwrap();
    (source, store)
}

/// The values of a key's versions, newest first.
pub async fn values(cluster: &Cluster, key: &str) -> Vec<bytes::Bytes> {
    let (client, mut found) = (cluster.client(), Vec::new());
    for it in client.list_all_versions(BUCKET, key).await.unwrap().iter().filter(|it| !it.is_marker)
    {
        found.push(client.get_version(BUCKET, key, &it.version_id).await.unwrap().unwrap().bytes);
    }
    found
}

pub async fn tags(cluster: &Cluster, key: &str) -> Option<String> {
    let (_, headers) = cluster.client().head_with_metadata(BUCKET, key).await.unwrap().unwrap();
    headers.get(TAGS_HEADER).map(Into::into)
}

#[tokio::test]
async fn a_later_bucket_of_the_same_name_stays_private() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    client.open_bucket(BUCKET, &["s".into()]).await.unwrap();
    ok(&source, &store, "run").await;
    client.delete_bucket(BUCKET).await.unwrap();
    client.create_bucket(BUCKET).await.unwrap();
    put(&source, "secret", "value").await;
    let url = format!("http://{}/{BUCKET}/secret", source.endpoint(0));
    let report = ok(&source, &store, "restore --keep").await;
    assert_eq!(Request::get(&url).send().await.0, 403);
    assert!(report.contains("is configured otherwise"), "{report}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_head_whose_point_is_forgotten_revives_no_append_and_no_version() {
    let (source, store) = source_and_store(Versioning::Enabled).await;
    let client = source.client();
    let erased = client.put(BUCKET, "key", "erased").await.unwrap().version_id.unwrap();
    put(&source, "key", "stays").await;
    client.append("event").await.unwrap();
    ok(&source, &store, "run").await;
    client.delete_version(BUCKET, "key", &erased, false).await.unwrap();
    for _ in 0..2 {
        // Each is a point, and the cluster keeps the last 1,024.
        for _ in 0..550 {
            client.delete(BUCKET, "other").await.unwrap();
        }
        client.trim(u64::MAX).await.unwrap();
        ok(&source, &store, "run").await;
    }
    client.trim(u64::MAX).await.unwrap();
    let end = client.log_end().await.unwrap();
    ok(&source, &store, "restore --head 1 --keep").await;
    assert_eq!(values(&source, "key").await, ["stays"]);
    ok(&source, &store, "restore --head 1 --overwrite").await;
    assert!(values(&source, "key").await.contains(&"erased".into()));
    assert!(appends(&client, end).await.is_empty());
}

#[tokio::test]
async fn a_bucket_that_keeps_its_settings_still_gets_the_versions_and_their_locks() {
    let ((source, store), new) =
        (source_and_store(Versioning::Locked(None)).await, Cluster::new(1).await);
    let held = source.client().put(BUCKET, "key", "1").await.unwrap().version_id.unwrap();
    source.client().set_legal_hold(BUCKET, "key", &held, true).await.unwrap();
    put(&source, "key", "2").await;
    ok(&source, &store, "run").await;
    let client = new.client();
    client.set_wait(BUCKET, 7).await.unwrap();
    ok(&new, &store, "restore --keep").await;
    assert_eq!(values(&new, "key").await, ["2", "1"]);
    let id = client.list_all_versions(BUCKET, "key").await.unwrap().remove(1).version_id;
    let (info, _) = client.version_with_metadata(BUCKET, "key", &id).await.unwrap();
    assert_eq!((info.lock.legal_hold, client.wait(BUCKET).await.unwrap()), (Some(true), 7));
}

#[tokio::test]
async fn an_object_with_the_most_headers_and_the_longest_tags_is_restored() {
    let ((source, store), new) = (backed_up("plain").await, empty_cluster().await);
    let mut headers = serde_json::json!({ "content-disposition": ["d".repeat(4000)] });
    for number in 0..300 {
        headers[format!("x-amz-meta-{number:03}")] = ["v"].as_slice().into();
    }
    let (client, value) = (source.client(), ("value".into(), Md5::digest("value").into()));
    let headers = serde_json::from_value(headers).unwrap();
    client.put_with_metadata(BUCKET, "odd", value, &headers, Condition::Always).await.unwrap();
    let long =
        Vec::from_iter((0..10).map(|it| format!("{it}={}", "%E6%98%A0".repeat(198)))).join("&");
    client.set_tags(BUCKET, "odd", "null", &long).await.unwrap();
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    assert_holds(&new, "odd=value plain=old").await;
    assert_eq!(tags(&new, "odd").await, Some(long));
}

#[tokio::test]
async fn a_retention_until_the_end_of_time_is_restored() {
    let ((source, store), new) =
        (source_and_store(Versioning::Locked(None)).await, empty_cluster().await);
    let request = |at: &str| {
        Request::new("PUT", &format!("{at}/{BUCKET}/key"))
            .header("x-amz-checksum-crc32: y/Q5Jg==")
            .header("x-amz-object-lock-mode: COMPLIANCE")
            .header("x-amz-object-lock-retain-until-date: 9999-12-31T23:59:59.999999Z")
            .chunked(String::from("123456789"))
    };
    assert_eq!(signed(&source, request).await.0, 200);
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    let retention =
        new.client().head(BUCKET, "key").await.unwrap().unwrap().lock.retention.unwrap();
    assert_eq!(
        (retention.mode, retention.until_ms / 1000),
        (RetentionMode::Compliance, 253_402_300_799)
    );
}

#[tokio::test]
async fn the_null_versions_of_a_suspended_bucket_stay() {
    let (source, store) = backed_up("key").await;
    for versioning in [Versioning::Enabled, Versioning::Suspended] {
        source.client().set_versioning(BUCKET, versioning).await.unwrap();
    }
    put(&source, "key extra", "own").await;
    ok(&source, &store, "restore --overwrite --delete-extra").await;
    assert_holds(&source, "key=old extra").await;
    assert_eq!(
        [values(&source, "key").await, values(&source, "extra").await].concat(),
        ["old", "own", "own"]
    );
}

#[tokio::test]
async fn a_recovered_cluster_has_not_written_a_key_by_removing_its_old_version() {
    let (mut source, store) = source_and_store(Versioning::Enabled).await;
    let first = source.client().put(BUCKET, "film", "1").await.unwrap().version_id.unwrap();
    put(&source, "film", "2").await;
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    put(&source, "film", "3").await;
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    recover(&mut source).await;
    source.client().delete_version(BUCKET, "film", &first, false).await.unwrap();
    ok(&source, &store, "restore").await;
    assert_eq!(values(&source, "film").await, ["3", "2"]);
}

#[tokio::test]
async fn what_a_revived_rule_has_expired_is_a_conflict_after_the_rule_has_gone() {
    let (mut source, store) = backed_up("film").await;
    recover(&mut source).await;
    succeeds(shardwright("key confirm --all --cluster").arg(source.site.dir())).await;
    let rule = Expiry { prefix: String::new(), after_s: 1 };
    source.client().set_expiries(BUCKET, &[rule]).await.unwrap();
    eventually("the film to expire", async || {
        ensure!(value(&source, "film").await.is_none());
        Ok(())
    })
    .await;
    source.client().set_expiries(BUCKET, &[]).await.unwrap();
    assert_conflicts(&source, &store, "", "film").await;
    ok(&source, &store, "restore --overwrite").await;
    assert_holds(&source, "film=old").await;
}

#[tokio::test]
async fn a_bucket_with_an_upload_outlasts_its_deletion_in_the_lost_history() {
    let (mut source, store) = backed_up("key").await;
    let client = source.client();
    client.create_bucket("doomed").await.unwrap();
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    client.delete_bucket("doomed").await.unwrap();
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    let upload = client.begin_upload("doomed", "film", None).await.unwrap();
    let part = client.put_part(&upload, 1, "part").await.unwrap();
    ok(&source, &store, "restore --keep").await;
    client.complete_upload(&upload, &[part], Condition::Always).await.unwrap();
}

#[tokio::test]
async fn a_version_is_not_taken_for_another_with_its_md5() {
    let (source, store) = source_and_store(Versioning::Enabled).await;
    source.client().put(BUCKET, "key", colliding('A')).await.unwrap();
    put(&source, "key", "last").await;
    ok(&source, &store, "run").await;
    let new = Cluster::new(1).await;
    new.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    new.client().put(BUCKET, "key", colliding('E')).await.unwrap();
    ok(&new, &store, "restore --overwrite").await;
    assert_eq!(values(&new, "key").await[1..], [colliding('A'), colliding('E')]);
}

#[tokio::test]
async fn a_lock_in_compliance_mode_comes_back_but_never_with_the_date_of_one_in_governance_mode() {
    let (mut source, store) = source_and_store(Versioning::Locked(None)).await;
    let client = source.client();
    let id = client.put(BUCKET, "film", "1").await.unwrap().version_id.unwrap();
    let long = Retention { mode: RetentionMode::Governance, until_ms: 1 << 43 };
    let strict = Retention { mode: RetentionMode::Compliance, until_ms: 1 << 42 };
    client.set_retention(BUCKET, "film", &id, Some(long), false).await.unwrap();
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    client.set_retention(BUCKET, "film", &id, Some(strict), true).await.unwrap();
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    for options in ["", "--keep", "--overwrite", "--head 1 --overwrite"] {
        let report = ok(&source, &store, &format!("restore {options}")).await;
        assert!(report.contains("only in governance mode") || !options.is_empty(), "{report}");
        let mut locks = Vec::new();
        for it in client.list_all_versions(BUCKET, "film").await.unwrap() {
            let (info, _) =
                client.version_with_metadata(BUCKET, "film", &it.version_id).await.unwrap();
            locks.extend(info.lock.retention);
        }
        assert_eq!(locks, [strict, long], "{options}");
        assert_eq!(values(&source, "film").await, ["1"; 2]);
    }
}

#[tokio::test]
async fn what_is_listed_after_a_damaged_page_is_restored_and_nothing_is_deleted() {
    let ((source, store), new) = (backed_up("early").await, empty_cluster().await);
    put(&source, "late", "new").await;
    ok(&source, &store, "run").await;
    for name in objects(&store, "pages/0000000001").await {
        store.client().delete(PLACE, &name).await.unwrap();
    }
    assert!(refused(&new, &store, "restore").await.contains("pages/0000000001"));
    ok(&new, &store, "restore --allow-missing").await;
    assert_holds(&new, "early late=new").await;
    ok(&source, &store, "restore --allow-missing --delete-extra").await;
    assert_holds(&source, "early=old late=new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_object_gets_its_bytes_and_keeps_its_newer_tags() {
    let (mut source, store) = (Cluster::uncached(3).await, Cluster::new(1).await);
    let (client, value) = (source.client(), Value::fresh(KIB).bytes());
    client.put(BUCKET, "film", value.clone()).await.unwrap();
    ok(&source, &store, "run").await;
    client.set_tags(BUCKET, "film", "null", "keep=yes").await.unwrap();
    source.settled().await;
    lose_shares(&mut source, &[0, 1]);
    source.reopen(0).await;
    listed_as_gone(&source).await;
    ok(&source, &store, "restore --keep").await;
    assert_eq!(client.get(BUCKET, "film").await.unwrap().unwrap().bytes, value);
    assert_eq!(tags(&source, "film").await.as_deref(), Some("keep=yes"));
}

#[tokio::test]
async fn an_object_that_was_deleted_before_the_versioning_is_no_version() {
    let (mut source, store) = backed_up("deleted other").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    source.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    ok(&source, &store, "restore").await;
    assert!(values(&source, "deleted").await.is_empty());
    assert_eq!(values(&source, "other").await, ["old"]);
}
