//! Keys, tokens and revocations in a backup.

use anyhow::Context;
use shardwright_client::{
    Config, Confirmation, CredentialKind, Grant, IssuedCredential, NewCredential, Right,
    SingleClient,
};

use super::faults::READ;
use super::stalled::Stalled;
use super::{command, objects, ok, refused, signed};
use crate::harness::backup::{PLACE, empty_cluster};
use crate::harness::{BUCKET, Cluster, Request, eventually, expect_failure, fails, succeeds};
use crate::mirror::{go_back, keep_disk, put, recover};

/// A key and a token that may read.
pub async fn issue(cluster: &Cluster) -> [IssuedCredential; 2] {
    let create = async |kind, prefix| {
        let grant = Grant { right: Right::Read, buckets: Some([BUCKET.into()].into()), prefix };
        cluster.client().create_credential(&NewCredential::new(kind, grant)).await.unwrap()
    };
    [create(CredentialKind::Key, None).await, create(CredentialKind::Token, Some("k".into())).await]
}

pub async fn revoke(cluster: &Cluster, credentials: &[IssuedCredential]) {
    for credential in credentials {
        cluster.client().revoke_credential(&credential.id).await.unwrap();
    }
}

/// The statuses of reads with a key and a token.
pub async fn statuses(cluster: &Cluster, [key, token]: &[IssuedCredential; 2]) -> [u16; 2] {
    let get = || Request::get(&format!("http://{}/{BUCKET}/key", cluster.endpoint(0)));
    let signed = get().signed(&Config::new(&key.id, &key.secret.0));
    let with_token = get().header(&format!("authorization: Bearer {}", token.secret.0));
    [signed.send().await.0, with_token.send().await.0]
}

pub async fn confirm(cluster: &Cluster) {
    cluster.client().confirm(&Confirmation { all: true, ..Default::default() }).await.unwrap();
}

#[tokio::test]
async fn credentials_work_in_a_new_cluster_unless_any_head_has_revoked_them() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "value").await;
    let (good, revoked, revoked_later) =
        (issue(&source).await, issue(&source).await, issue(&source).await);
    revoke(&source, &revoked).await;
    ok(&source, &store, "run").await;
    revoke(&source, &revoked_later).await;
    ok(&source, &store, "run").await;
    let unknown = issue(&source).await;
    for name in objects(&store, "").await {
        let bytes = store.client().get(PLACE, &name).await.unwrap().unwrap().bytes;
        let text = String::from_utf8_lossy(&bytes);
        assert!(
            !text.contains(&good[0].secret.0)
                && text.split("\"secret\":\"").skip(1).all(|rest| rest.starts_with('"')),
            "{text}"
        );
    }

    let restore = || command(&new, &store, "restore --head 1");
    assert!(fails(restore().env_remove("BACKUP_PASSPHRASE")).await.contains("BACKUP_PASSPHRASE"));
    assert!(fails(restore().env("BACKUP_PASSPHRASE", "wrong")).await.contains("is not the one"));
    assert_eq!(new.client().log_end().await.unwrap(), 0);
    assert!(!succeeds(&mut restore()).await.contains("not restored"));
    assert_eq!(statuses(&new, &good).await, [403; 2], "they may have been revoked after the head");
    assert!(succeeds(&mut restore()).await.contains("key confirm"));
    confirm(&new).await;
    assert_eq!(statuses(&new, &good).await, [200; 2]);
    for credentials in [revoked, revoked_later, unknown] {
        assert_eq!(statuses(&new, &credentials).await, [403; 2]);
    }
    assert_eq!(statuses(&new, &issue(&new).await).await, [200; 2]);

    revoke(&new, &good).await;
    assert!(succeeds(&mut restore()).await.contains(&format!("not restored: {}", good[0].id)));
    assert_eq!(statuses(&new, &good).await, [403; 2]);
}

#[tokio::test]
async fn without_a_passphrase_no_secret_is_stored_but_lost_revocations_are_made_again() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    source.client().open_bucket(BUCKET, &["k".into()]).await.unwrap();
    let back_up = async |source: &Cluster| {
        succeeds(command(source, &store, "run").env_remove("BACKUP_PASSPHRASE")).await
    };
    back_up(&source).await;
    let leaked = issue(&source).await;
    keep_disk(&mut source).await;
    revoke(&source, &leaked).await;
    source.client().close_bucket(BUCKET).await.unwrap();
    let lost = issue(&source).await;
    back_up(&source).await;
    assert!(!source.log(0).contains("read the secrets"));

    go_back(&mut source).await;
    assert_eq!(statuses(&source, &leaked).await, [200; 2]);
    let report = ok(&source, &store, "restore").await;
    assert!(report.contains(&format!("not restored: {}", lost[0].id)), "{report}");
    assert_eq!(statuses(&source, &leaked).await, [403; 2]);
    assert_eq!(signed(&source, |at| Request::get(&format!("{at}/{BUCKET}?policy"))).await.0, 404);
}

#[tokio::test]
async fn a_lost_revocation_of_the_founding_key_is_made_again_with_that_key() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    let wanted = NewCredential::new(CredentialKind::Key, Grant::everywhere(Right::Admin));
    let admin = source.client().create_credential(&wanted).await.unwrap();
    source.client().revoke_credential(&source.credentials().access_key).await.unwrap();
    let mut run = crate::harness::shardwright("backup run --to-cluster");
    run.arg(store.site.dir()).args(["--endpoints", source.endpoint(0)]);
    run.env("AWS_ACCESS_KEY_ID", &admin.id).env("AWS_SECRET_ACCESS_KEY", &admin.secret.0);
    succeeds(run.env("BACKUP_PASSPHRASE", "sesame")).await;
    eventually("the audit trail to show it", async || {
        anyhow::ensure!(source.log(0).contains("read the secrets"));
        Ok(())
    })
    .await;

    go_back(&mut source).await;
    ok(&source, &store, "restore").await;
    assert_eq!(source.at(0).buckets().await.unwrap_err().status(), Some(403));
    let admin = SingleClient::single(source.endpoint(0), &Config::new(admin.id, admin.secret.0));
    assert_eq!(admin.unwrap().buckets().await.unwrap(), [BUCKET]);
}

#[tokio::test]
async fn a_restore_gives_no_credential_a_later_bucket_of_its_buckets_name() {
    let (mut source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let former = issue(&source).await;
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    source.client().delete_bucket(BUCKET).await.unwrap();
    source.client().create_bucket(BUCKET).await.unwrap();
    put(&source, "key", "private").await;
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    for cluster in [&source, &new] {
        ok(cluster, &store, "restore").await;
        confirm(cluster).await;
        assert_eq!(statuses(cluster, &former).await, [403; 2]);
    }
}

#[tokio::test]
async fn a_restored_key_has_the_bucket_that_it_made_again_but_not_the_next_of_one_that_it_deleted()
{
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let buckets = Some(["remade".into(), "left".into()].into());
    let wanted = NewCredential::new(
        CredentialKind::Key,
        Grant { right: Right::Admin, buckets, prefix: None },
    );
    let key = source.client().create_credential(&wanted).await.unwrap();
    let status = async |cluster: &Cluster, method, path| {
        let request = Request::new(method, &format!("http://{}/{path}", cluster.endpoint(0)));
        request.signed(&Config::new(&key.id, &key.secret.0)).send().await.0
    };
    for bucket in ["remade", "left"] {
        assert_eq!(status(&source, "PUT", bucket).await, 200);
        assert_eq!(status(&source, "DELETE", bucket).await, 204);
    }
    assert_eq!(status(&source, "PUT", "remade").await, 200);
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;
    confirm(&new).await;

    new.client().create_bucket("left").await.unwrap();
    for bucket in ["remade", "left"] {
        new.client().put(bucket, "key", "private").await.unwrap();
    }
    assert_eq!(status(&new, "GET", "remade/key").await, 200);
    assert_eq!(status(&new, "GET", "left/key").await, 403);
}

#[tokio::test]
async fn a_restore_ends_no_suspension_and_leaves_nothing_to_confirm_that_was_withdrawn() {
    let (mut source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    let client = source.client();
    client.create_bucket("closed").await.unwrap();
    for bucket in [BUCKET, "closed"] {
        client.put(bucket, "key", "value").await.unwrap();
        client.open_bucket(bucket, &["k".into()]).await.unwrap();
    }
    let (good, leaked) = (issue(&source).await, issue(&source).await);
    ok(&source, &store, "run").await;
    keep_disk(&mut source).await;
    revoke(&source, &leaked).await;
    client.close_bucket("closed").await.unwrap();
    client.set_wait(BUCKET, 1).await.unwrap();
    let lost = issue(&source).await;
    ok(&source, &store, "run").await;
    go_back(&mut source).await;
    recover(&mut source).await;
    ok(&source, &store, "restore").await;
    let later = issue(&source).await;
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore").await;

    for (cluster, last) in [(&source, 200), (&new, 403)] {
        let access = async || {
            let mut all = Vec::new();
            for credentials in [&good, &leaked, &lost, &later] {
                all.extend(statuses(cluster, credentials).await);
            }
            for bucket in [BUCKET, "closed"] {
                all.push(
                    Request::get(&format!("http://{}/{bucket}/key", cluster.endpoint(0)))
                        .send()
                        .await
                        .0,
                );
            }
            all
        };
        assert_eq!(access().await, [403, 403, 403, 403, 403, 403, last, last, 403, 403]);
        confirm(cluster).await;
        assert_eq!(access().await, [200, 200, 403, 403, 200, 403, 200, 200, 200, 403]);
    }
}

#[tokio::test]
async fn only_an_admin_of_the_whole_cluster_may_use_the_routes_of_backups() {
    let cluster = Cluster::new(1).await;
    let of_bucket =
        Grant { buckets: Some([BUCKET.into()].into()), ..Grant::everywhere(Right::Admin) };
    for grant in [Grant::everywhere(Right::Write), of_bucket] {
        let wanted = NewCredential::new(CredentialKind::Key, grant);
        let key = cluster.client().create_credential(&wanted).await.unwrap();
        let key = Config::new(key.id, key.secret.0);
        for (method, route) in
            [("POST", "query"), ("POST", "change"), ("GET", "value/1"), ("PUT", "value/1")]
        {
            let url = format!("http://{}/shardwright/backup/{route}", cluster.endpoint(0));
            assert_eq!(Request::new(method, &url).signed(&key).send().await.0, 403, "{route}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn credentials_for_a_bucket_that_is_made_again_during_a_run_do_not_open_the_old_one() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "private").await;
    let run = Stalled::by_source((&source, &store), "run", READ).await;
    source.client().delete(BUCKET, "key").await.unwrap();
    source.client().delete_bucket(BUCKET).await.unwrap();
    source.client().create_bucket(BUCKET).await.unwrap();
    let later = issue(&source).await;
    run.finish().await;
    ok(&new, &store, "restore").await;
    confirm(&new).await;
    assert_eq!(statuses(&new, &later).await, [403; 2]);

    ok(&source, &store, "run").await;
    let newer = empty_cluster().await;
    ok(&newer, &store, "restore").await;
    confirm(&newer).await;
    put(&newer, "key", "value").await;
    assert_eq!(statuses(&newer, &later).await, [200; 2]);
}

#[tokio::test]
async fn a_new_passphrase_encrypts_the_secrets_of_an_idle_cluster_again() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "value").await;
    let issued = issue(&source).await;
    ok(&source, &store, "run").await;
    let with_new = async |cluster, arguments| {
        succeeds(command(cluster, &store, arguments).env("BACKUP_PASSPHRASE", "new")).await
    };
    assert!(!with_new(&source, "run").await.contains("nothing has changed"));
    assert!(with_new(&source, "run").await.contains("nothing has changed"));
    with_new(&new, "restore").await;
    confirm(&new).await;
    assert_eq!(statuses(&new, &issued).await, [200; 2]);
}

#[tokio::test]
async fn a_restore_without_the_secrets_does_not_hide_a_revocation_from_the_next() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "value").await;
    let (revoked, standing) = (issue(&source).await, issue(&source).await);
    ok(&source, &store, "run").await;
    revoke(&source, &revoked).await;
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore --without-secrets").await;
    ok(&new, &store, "run").await;
    ok(&new, &store, "restore --head 1").await;
    confirm(&new).await;
    assert_eq!(
        (statuses(&new, &revoked).await, statuses(&new, &standing).await),
        ([403; 2], [200; 2])
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_passes_on_before_the_credentials_are_read_is_not_mixed_with_them() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "private").await;
    let run = Stalled::by_source((&source, &store), "run", r#"{"access""#).await;
    source.client().delete(BUCKET, "key").await.unwrap();
    source.client().delete_bucket(BUCKET).await.unwrap();
    source.client().create_bucket(BUCKET).await.unwrap();
    let later = issue(&source).await;
    run.finish().await;
    ok(&new, &store, "restore").await;
    confirm(&new).await;
    assert_eq!(statuses(&new, &later).await, [404; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_trim_before_the_credentials_are_read_does_not_begin_the_head_again() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "private").await;
    let issued = issue(&source).await;
    let run = Stalled::by_source((&source, &store), "run", r#"{"access""#).await;
    source.client().delete(BUCKET, "key").await.unwrap();
    source.client().trim(u64::MAX).await.unwrap();
    run.finish().await;
    ok(&new, &store, "restore").await;
    confirm(&new).await;
    assert_eq!(statuses(&new, &issued).await, [200; 2]);
}

/// The disk goes back to before a revocation that was made before the first head. Returns the credentials.
async fn lose_early_revocation(source: &mut Cluster, store: &Cluster) -> [IssuedCredential; 2] {
    put(source, "key", "value").await;
    let leaked = issue(source).await;
    // The store dates a head in whole seconds.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    keep_disk(source).await;
    revoke(source, &leaked).await;
    ok(source, store, "run").await;
    go_back(source).await;
    assert_eq!(statuses(source, &leaked).await, [200; 2]);
    leaked
}

#[tokio::test]
async fn a_revocation_from_before_the_first_head_is_made_again() {
    let (mut source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let leaked = lose_early_revocation(&mut source, &store).await;
    ok(&source, &store, "restore --keep").await;
    assert_eq!(statuses(&source, &leaked).await, [403; 2]);
}

#[tokio::test]
async fn a_key_that_was_revoked_before_the_first_head_below_level_14_is_a_conflict() {
    let (mut source, store) = (Cluster::formatted(1).await, Cluster::new(1).await);
    let mut previous = source.command("node", 0);
    source.start_with(0, previous.env("SHARDWRIGHT_TEST_AS_PREVIOUS_RELEASE", "1"));
    source.open().await;
    let leaked = lose_early_revocation(&mut source, &store).await;
    let (own, id) = (issue(&source).await, &leaked[0].id);
    // A copy of the backup has later dates than the cluster's own key.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    for name in objects(&store, "").await {
        let bytes = store.client().get(PLACE, &name).await.unwrap().unwrap().bytes;
        store.client().put(PLACE, &name, bytes).await.unwrap();
    }
    assert!(refused(&source, &store, "restore").await.contains(id));
    assert!(ok(&source, &store, "restore --keep").await.contains(id));
    assert!(ok(&source, &store, "restore --overwrite").await.contains(id));
    assert_eq!(statuses(&source, &leaked).await, [403; 2]);
    assert_eq!(statuses(&source, &own).await[0], 200);

    // An earlier release's head does not say when it was made.
    let name = objects(&store, "heads/").await.remove(0);
    let bytes = store.client().get(PLACE, &name).await.unwrap().unwrap().bytes;
    let mut head: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
    head.as_object_mut().unwrap().remove("made_ms").unwrap();
    let (bytes, stem) = (head.to_string(), name.rsplit_once('-').unwrap().0);
    let name = format!("{stem}-{}", shardwright_api::Digest::of(bytes.as_bytes()));
    store.client().put(PLACE, &name, bytes).await.unwrap();
    ok(&source, &store, &format!("restore --overwrite --head {}", &name["heads/".len()..])).await;
    let verdict = (statuses(&source, &own).await[0] == 200).then_some(()).context("it is revoked");
    expect_failure("copied-head-revokes-newer-keys", "it is revoked", verdict);
}

#[tokio::test]
async fn a_credential_that_was_revoked_after_the_newest_head_is_suspended_until_it_is_confirmed() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    put(&source, "key", "value").await;
    let leaked = issue(&source).await;
    ok(&source, &store, "run").await;
    revoke(&source, &leaked).await;
    ok(&new, &store, "restore").await;
    assert_eq!(statuses(&new, &leaked).await, [403; 2]);
    confirm(&new).await;
    let verdict = (statuses(&new, &leaked).await == [403; 2]).then_some(()).context("it works");
    expect_failure("revocation-after-the-newest-head", "it works", verdict);
}
