//! Who may read what, during a restore and after it, when a bucket's name or its access has changed hands.

use futures::future::join_all;
use shardwright_api::Versioning;
use shardwright_client::{Config, CredentialKind, Grant, NewCredential, Right, SingleClient};

use super::credentials::{confirm, issue, revoke, statuses};
use super::keeping::{anonymous, lose};
use super::stalled::Stalled;
use super::whole::source_and_store;
use super::{leaves_out, ok, refused};
use crate::harness::backup::empty_cluster;
use crate::harness::{BUCKET, Cluster, Request};
use crate::mirror::proxy::refusing;
use crate::mirror::{assert_holds, put, recover};

async fn pass_on(cluster: &Cluster) {
    let client = cluster.client();
    client.delete(BUCKET, "key").await.unwrap();
    client.delete_bucket(BUCKET).await.unwrap();
    client.create_bucket(BUCKET).await.unwrap();
}

async fn open(cluster: &Cluster) {
    cluster.client().open_bucket(BUCKET, &["s".into()]).await.unwrap();
}

async fn public(cluster: &Cluster, key: &str) -> u16 {
    anonymous(cluster, &format!("{BUCKET}/{key}")).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_revokes_first_and_opens_last_even_if_it_is_resumed() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "secret", "value").await;
    let leaked = issue(&source).await;
    lose(&mut source, &store, async |it| {
        revoke(it, &leaked).await;
        it.client().delete(BUCKET, "secret").await.unwrap();
        open(it).await;
        put(it, "key shown", "value").await;
    })
    .await;
    drop(Stalled::by_source((&source, &store), "restore", &format!("DELETE /{BUCKET}")).await);
    assert_holds(&source, "secret=value key=value").await;
    assert_eq!(public(&source, "secret").await, 403);
    assert_eq!(statuses(&source, &leaked).await, [403; 2]);
    ok(&source, &store, "restore").await;
    assert_eq!([public(&source, "secret").await, public(&source, "shown").await], [404, 200]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_old_version_is_public_on_the_way_and_a_setting_made_meanwhile_is_a_conflict() {
    let ((source, store), new) =
        (source_and_store(Versioning::Enabled).await, empty_cluster().await);
    put(&source, "secret shown", "value").await;
    source.client().delete(BUCKET, "secret").await.unwrap();
    open(&source).await;
    ok(&source, &store, "run").await;
    drop(Stalled::by_source((&new, &store), "restore", &format!("DELETE /{BUCKET}")).await);
    assert_eq!(public(&new, "secret").await, 403);
    new.client().set_wait(BUCKET, 1).await.unwrap();
    assert!(refused(&new, &store, "restore").await.contains("is configured otherwise"));
    ok(&new, &store, "restore --overwrite").await;
    assert_eq!([public(&new, "secret").await, public(&new, "shown").await], [404, 200]);
}

#[tokio::test]
async fn a_bucket_is_not_opened_over_the_clusters_own_private_object() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "shown", "value").await;
    lose(&mut source, &store, open).await;
    put(&source, "secret", "value").await;
    assert!(ok(&source, &store, "restore --keep").await.contains("is not opened"));
    assert_eq!(public(&source, "secret").await, 403);
    ok(&source, &store, "restore --overwrite").await;
    assert_eq!(public(&source, "shown").await, 200);
}

#[tokio::test]
async fn the_heads_credentials_get_no_bucket_that_has_passed_on_in_the_cluster() {
    for is_trimmed in [false, true] {
        let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
        let mut first = None;
        lose(&mut source, &store, async |it| first = Some(issue(it).await)).await;
        let first = first.unwrap();
        pass_on(&source).await;
        put(&source, "key", "second").await;
        if is_trimmed {
            source.client().trim(u64::MAX).await.unwrap();
        }
        assert!(ok(&source, &store, "restore --keep").await.contains("may be another"));
        confirm(&source).await;
        assert_eq!(statuses(&source, &first).await, [403; 2]);
        assert!(ok(&source, &store, "restore --overwrite").await.contains("key confirm"));
        assert_eq!(statuses(&source, &first).await, [403; 2]);
        confirm(&source).await;
        assert_eq!(statuses(&source, &first).await[0], 200);
    }
}

#[tokio::test]
async fn an_earlier_owners_objects_stay_out_of_a_restored_bucket_but_its_own_come_in() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "first").await;
    ok(&source, &store, "run").await;
    pass_on(&source).await;
    let second = issue(&source).await;
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    confirm(&new).await;
    let report = leaves_out(&new, &store, "restore --keep --head 1").await;
    assert_eq!(statuses(&new, &second).await, [404; 2]);
    assert!(report.contains(&format!("{BUCKET}/key is left out")), "{report}");

    issue(&new).await;
    put(&source, "key", "second").await;
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(statuses(&new, &second).await, [200; 2]);
}

#[tokio::test]
async fn a_later_owners_objects_stay_out_of_an_open_bucket_however_often_the_restore_is_run() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    open(&source).await;
    let mut second = None;
    let later = async |it: &Cluster| {
        pass_on(it).await;
        second = Some(issue(it).await);
        put(it, "secret", "value").await;
    };
    lose(&mut source, &store, later).await;
    // The cluster goes on by itself, so any bucket's settings may be its own.
    let client = source.client();
    client.create_bucket("video").await.unwrap();
    client.open_bucket("video", &["s".into()]).await.unwrap();
    client.put("video", "own", "value").await.unwrap();
    for _ in 0..2 {
        let report = leaves_out(&source, &store, "restore --keep").await;
        assert_eq!(public(&source, "secret").await, 404);
        assert_eq!(statuses(&source, second.as_ref().unwrap()).await, [403; 2]);
        assert!(report.contains(&format!("{BUCKET}/secret is left out")), "{report}");
    }
    client.close_bucket(BUCKET).await.unwrap();
    ok(&source, &store, "restore --keep").await;
    assert_eq!(public(&source, "secret").await, 403);
    assert_holds(&source, "secret=value").await;
}

#[tokio::test]
async fn a_key_that_waits_for_a_name_does_not_get_an_earlier_heads_bucket() {
    let (source, store) = source_and_store(Versioning::Enabled).await;
    let (client, new) = (source.client(), empty_cluster().await);
    put(&source, "key", "first").await;
    client.delete(BUCKET, "key").await.unwrap();
    ok(&source, &store, "run").await;
    for it in client.list_all_versions(BUCKET, "").await.unwrap() {
        client.delete_version(BUCKET, "key", &it.version_id, false).await.unwrap();
    }
    client.delete_bucket(BUCKET).await.unwrap();
    issue(&source).await;
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    assert!(refused(&new, &store, "restore --head 1").await.contains("waits for"));
    leaves_out(&new, &store, "restore --head 1 --keep").await;
    assert!(!new.client().has_bucket(BUCKET).await.unwrap());
    ok(&new, &store, "restore --head 1 --overwrite").await;
    assert_eq!(new.client().list_all_versions(BUCKET, "").await.unwrap().len(), 2);
}

#[tokio::test]
async fn a_key_keeps_the_bucket_that_it_has_made_again_since_the_head() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let grant = Grant { right: Right::Admin, buckets: Some([BUCKET.into()].into()), prefix: None };
    let wanted = NewCredential::new(CredentialKind::Key, grant);
    let key = source.client().create_credential(&wanted).await.unwrap();
    let owner =
        SingleClient::single(source.endpoint(0), &Config::new(key.id, key.secret.0)).unwrap();
    owner.delete_bucket(BUCKET).await.unwrap();
    ok(&source, &store, "run").await;
    owner.create_bucket(BUCKET).await.unwrap();
    ok(&source, &store, "restore --keep").await;
    owner.put(BUCKET, "key", "value").await.unwrap();
}

#[tokio::test]
async fn a_key_that_comes_back_to_a_recovered_cluster_waits_although_all_others_are_confirmed() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    let mut lost = None;
    lose(&mut source, &store, async |it| lost = Some(issue(it).await)).await;
    let lost = lost.unwrap();
    recover(&mut source).await;
    confirm(&source).await;
    ok(&source, &store, "restore").await;
    assert_eq!(statuses(&source, &lost).await, [403; 2]);
    confirm(&source).await;
    assert_eq!(statuses(&source, &lost).await[0], 200);
}

#[tokio::test]
async fn a_prefix_that_both_sides_show_stays_public() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    let show = async |other: &str| {
        client.open_bucket(BUCKET, &["both".into(), other.into()]).await.unwrap()
    };
    show("old").await;
    lose(&mut source, &store, async |it| {
        show("new").await;
        put(it, "both old", "value").await;
    })
    .await;
    put(&source, "new", "private").await;
    ok(&source, &store, "restore --keep").await;
    for (key, status) in [("both", 200), ("old", 403), ("new", 403)] {
        assert_eq!(public(&source, key).await, status, "{key}");
    }
}

#[tokio::test]
async fn the_credentials_of_a_bucket_that_was_left_out_in_doubt_come_back_with_it() {
    let (mut source, store) = (empty_cluster().await, Cluster::new(1).await);
    source.client().create_bucket("other").await.unwrap();
    let mut lost = None;
    lose(&mut source, &store, async |it| {
        it.client().create_bucket(BUCKET).await.unwrap();
        put(it, "key", "value").await;
        lost = Some(issue(it).await);
    })
    .await;
    source.client().append("event").await.unwrap();
    source.client().trim(u64::MAX).await.unwrap();
    assert!(leaves_out(&source, &store, "restore --keep").await.contains("may have been deleted"));
    assert_eq!(statuses(&source, lost.as_ref().unwrap()).await, [403; 2]);
    ok(&source, &store, "restore --overwrite").await;
    confirm(&source).await;
    assert_eq!(statuses(&source, &lost.unwrap()).await, [200; 2]);
}

#[tokio::test]
async fn a_later_owners_credentials_wait_if_the_bucket_has_an_earlier_ones_upload() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().begin_upload_with_metadata(BUCKET, "secret", &<_>::default()).await.unwrap();
    let mut second = None;
    lose(&mut source, &store, async |it| {
        pass_on(it).await;
        second = Some(issue(it).await);
    })
    .await;
    let report = ok(&source, &store, "restore").await;
    assert_eq!(statuses(&source, second.as_ref().unwrap()).await, [403; 2]);
    assert!(report.contains("unfinished uploads"), "{report}");
    confirm(&source).await;
    assert_eq!(statuses(&source, &second.unwrap()).await, [404; 2]);
}

#[tokio::test]
async fn a_token_that_old_disks_have_forgotten_ends_with_its_bucket() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let grant = Grant {
        right: Right::Read,
        buckets: Some(["other".into()].into()),
        prefix: Some("k".into()),
    };
    source
        .client()
        .create_credential(&NewCredential::new(CredentialKind::Token, grant))
        .await
        .unwrap();
    let mut first = None;
    lose(&mut source, &store, async |it| first = Some(issue(it).await)).await;
    let first = first.unwrap();
    pass_on(&source).await;
    put(&source, "key", "second").await;
    assert_eq!(statuses(&source, &first).await, [403; 2]);
    let second = issue(&source).await;
    assert_eq!(first[1].id, second[1].id);
    assert_eq!(statuses(&source, &first).await, [403; 2]);
    let report = ok(&source, &store, "restore --keep").await;
    assert!(report.contains(&first[1].id), "{report}");
    assert_eq!(statuses(&source, &first).await, [403; 2]);
    assert_eq!(statuses(&source, &second).await, [200; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_version_from_while_a_bucket_was_closed_is_not_public_on_the_way() {
    let (mut source, store) = source_and_store(Versioning::Enabled).await;
    let open = async |it: &Cluster| {
        open(it).await;
        let acl = Request::new("PUT", &format!("http://{}/{BUCKET}?acl", it.endpoint(0)));
        assert_eq!(
            acl.header("x-amz-acl: public-read").signed(&it.credentials()).send().await.0,
            200
        );
    };
    open(&source).await;
    put(&source, "shown", "value").await;
    lose(&mut source, &store, async |it| {
        let client = it.client();
        client.close_bucket(BUCKET).await.unwrap();
        put(it, "secret since", "value").await;
        let upload =
            client.begin_upload_with_metadata(BUCKET, "split", &<_>::default()).await.unwrap();
        let part = client.put_part(&upload, 1, "value").await.unwrap();
        client.complete_upload(&upload, &[part], <_>::default()).await.unwrap();
        for key in ["secret", "split"] {
            client.delete(BUCKET, key).await.unwrap();
        }
        open(it).await;
    })
    .await;
    let seen = async || {
        join_all(["secret", "split", "shown", "since"].map(|it| public(&source, it))).await
    };
    let proxy = refusing(&source, 403, |head| head.starts_with("DELETE")).await;
    refused(&source, &store, &format!("restore --endpoints {proxy}")).await;
    assert_eq!(seen().await, [503, 503, 200, 200]);
    assert_eq!(public(&source, "").await, 503);
    ok(&source, &store, "restore").await;
    assert_eq!(seen().await, [404, 404, 200, 200]);
    assert_eq!(public(&source, "").await, 200);
}

#[tokio::test]
async fn the_clusters_token_outlasts_the_heads_revocation_of_another_with_its_number() {
    for is_revoked in [true, false] {
        let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
        put(&source, "key", "value").await;
        let (shared, mut lost) = (issue(&source).await, Vec::new());
        lose(&mut source, &store, async |it| {
            lost = vec![issue(it).await, issue(it).await];
            if is_revoked {
                revoke(it, &lost[0]).await;
            }
        })
        .await;
        let own = issue(&source).await;
        assert_eq!(own[1].id, lost[0][1].id);
        let listed = async || {
            let all = source.client().credentials().await.unwrap();
            all.into_iter().find(|it| it.id == own[1].id)
        };
        let before = listed().await;
        let report = ok(&source, &store, "restore --keep").await;
        assert_eq!(listed().await, before);
        assert_eq!(report.contains(&own[1].id), !is_revoked, "{report}");
        for working in [&shared, &own, &lost[1]] {
            assert_eq!(statuses(&source, working).await, [200; 2]);
        }
        assert_eq!(statuses(&source, &lost[0]).await[1], 403);
    }
}
