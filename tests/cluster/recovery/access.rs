//! `cluster recover` cannot know which keys, tokens and public buckets the lost history had withdrawn.

use anyhow::ensure;
use shardwright_api::{Access, Acl, BackupChange, BucketConfig};
use shardwright_client::{
    ClusterFile, Config, CredentialKind, Expiry, Grant, NewCredential, Right,
};

use super::disaster::recover;
use crate::harness::{BUCKET, Cluster, Request, eventually, fails, shardwright, succeeds};

async fn run(cluster: &Cluster, arguments: &str) -> String {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await
}

pub(super) async fn admin_key(cluster: &Cluster) -> Config {
    let wanted = NewCredential::new(CredentialKind::Key, Grant::everywhere(Right::Admin));
    let made =
        eventually("a key", async || Ok(cluster.client().create_credential(&wanted).await?)).await;
    Config::new(made.id, made.secret.0)
}

async fn token(cluster: &Cluster) -> (String, String) {
    let text = run(cluster, &format!("token create --bucket {BUCKET} --prefix k")).await;
    let text = text.lines().find(|line| line.starts_with("swt_")).unwrap();
    (text.split('_').nth(1).unwrap().into(), format!("Authorization: Bearer {text}"))
}

/// The first definite status of a request, which must be the same through every running server.
async fn status(
    cluster: &Cluster,
    method: &str,
    path: &str,
    prove: impl Fn(Request) -> Request,
) -> u16 {
    let mut statuses = Vec::new();
    for id in cluster.running() {
        let url = format!("http://{}/{BUCKET}{path}", cluster.endpoint(id));
        let definite = async || {
            let (status, answer) = prove(Request::new(method, &url)).send().await;
            ensure!(status < 500, "{answer}");
            Ok(status)
        };
        statuses.push(eventually("a definite answer", definite).await);
    }
    assert!(statuses.iter().all(|&it| it == statuses[0]), "{statuses:?}");
    statuses[0]
}

async fn with_key(cluster: &Cluster, key: &Config) -> u16 {
    status(cluster, "GET", "/k", |it| it.signed(key)).await
}

async fn with_token(cluster: &Cluster, (_, header): &(String, String)) -> u16 {
    status(cluster, "GET", "/k", |it| it.header(header)).await
}

async fn set_acl(cluster: &Cluster, acl: &str) {
    let prove =
        |it: Request| it.header(&format!("x-amz-acl: {acl}")).signed(&cluster.credentials());
    assert_eq!(status(cluster, "PUT", "?acl", prove).await, 200);
}

/// Three servers, and an object that needs no shares.
async fn with_object() -> Cluster {
    let cluster = Cluster::new(3).await;
    cluster.client().put(BUCKET, "k", "").await.unwrap();
    cluster
}

async fn leave_behind(cluster: &mut Cluster) {
    cluster.settled().await;
    cluster.kill(&[0]);
    cluster.serving().await;
}

async fn recover_from_the_first(cluster: &mut Cluster, options: &str) {
    cluster.kill(&cluster.running());
    cluster.wipe(&[1, 2]);
    succeeds(&mut recover(cluster, options)).await;
    cluster.start(&cluster.all());
    cluster.serving().await;
}

fn key_in_file(cluster: &Cluster) -> Config {
    Config::from(&ClusterFile::load(&cluster.site.path(ClusterFile::NAME)).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_key_token_or_public_bucket_works_after_a_recovery_until_it_is_confirmed() {
    let mut cluster = with_object().await;
    let (revoked_key, good_key) = (admin_key(&cluster).await, admin_key(&cluster).await);
    let (revoked_token, good_token) = (token(&cluster).await, token(&cluster).await);
    run(&cluster, "bucket open test").await;
    set_acl(&cluster, "public-read").await;
    leave_behind(&mut cluster).await;
    let revoke = async |cluster: &Cluster| {
        run(cluster, &format!("key revoke {}", revoked_key.access_key)).await;
        run(cluster, &format!("token revoke {}", revoked_token.0)).await;
    };
    revoke(&cluster).await;
    set_acl(&cluster, "private").await;
    let lost_token = token(&cluster).await;

    recover_from_the_first(&mut cluster, "--yes").await;
    let cluster = &cluster;
    assert_eq!(with_key(cluster, &cluster.credentials()).await, 200);
    let statuses = async || {
        let keys = [with_key(cluster, &revoked_key).await, with_key(cluster, &good_key).await];
        (keys, [with_token(cluster, &revoked_token).await, with_token(cluster, &good_token).await])
    };
    assert_eq!(statuses().await, ([403, 403], [403, 403]));
    assert_eq!(status(cluster, "GET", "", |it| it).await, 403);
    assert_eq!(status(cluster, "GET", "/k", |it| it).await, 403);
    assert_eq!(with_token(cluster, &token(cluster).await).await, 200);
    let suspended = run(cluster, "key confirm").await;
    assert!(
        suspended.matches("suspended").count() == 4 && suspended.contains("bucket test:"),
        "{suspended}"
    );

    let mut mistyped =
        shardwright(&format!("key confirm {} nobody --cluster", revoked_key.access_key));
    assert!(fails(mistyped.arg(cluster.site.dir())).await.contains("no key or token"));
    run(cluster, &format!("key confirm {} {}", good_key.access_key, good_token.0)).await;
    assert_eq!(statuses().await, ([403, 200], [403, 200]));

    revoke(cluster).await;
    run(cluster, "key confirm --all").await;
    assert_eq!(statuses().await, ([403, 200], [403, 200]));
    assert_eq!(with_token(cluster, &lost_token).await, 403);
    assert_eq!(status(cluster, "GET", "", |it| it).await, 200);
    assert_eq!(status(cluster, "GET", "/k", |it| it).await, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lifecycle_rule_that_the_lost_history_removed_deletes_nothing() {
    let mut cluster = Cluster::new(3).await;
    let (client, rules) = (cluster.client(), [Expiry { prefix: String::new(), after_s: 1 }]);
    client.set_expiries(BUCKET, &rules).await.unwrap();
    for bucket in ["renewed", "confirmed"] {
        client.create_bucket(bucket).await.unwrap();
        client.set_expiries(bucket, &rules).await.unwrap();
    }
    leave_behind(&mut cluster).await;
    client.set_expiries(BUCKET, &[]).await.unwrap();
    recover_from_the_first(&mut cluster, "--yes").await;
    let holds = async |bucket| client.head(bucket, "k").await.unwrap().is_some();
    let expire_one = async |bucket| {
        client.put(bucket, "k", "").await.unwrap();
        eventually("an object to expire", async || {
            ensure!(!holds(bucket).await);
            Ok(())
        })
        .await
    };

    client.put(BUCKET, "k", "").await.unwrap();
    client.set_expiries("renewed", &[Expiry { prefix: "k".into(), after_s: 2 }]).await.unwrap();
    expire_one("renewed").await;
    assert!(holds(BUCKET).await, "a rule that had been removed has deleted an object");
    assert!(run(&cluster, "status --wait-up").await.contains("lifecycle rules are paused"));

    client.set_expiries(BUCKET, &[]).await.unwrap();
    run(&cluster, "key confirm --all").await;
    expire_one("confirmed").await;
    assert!(holds(BUCKET).await, "the confirmation has brought the rule back");
    assert!(!cluster.settled().await.pauses_expiry);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_that_is_closed_again_after_a_recovery_is_not_opened_by_a_confirmation() {
    let mut cluster = with_object().await;
    set_acl(&cluster, "public-read").await;
    cluster.settled().await;
    recover_from_the_first(&mut cluster, "--yes").await;
    assert!(run(&cluster, "key confirm").await.contains("bucket test:"));
    set_acl(&cluster, "private").await;
    run(&cluster, "key confirm --all").await;
    assert_eq!(status(&cluster, "GET", "", |it| it).await, 403);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_public_read_that_a_restore_brought_is_suspended_and_confirmed_as_a_policy() {
    let mut cluster = with_object().await;
    let config = BucketConfig { acl: Acl::Open, ..BucketConfig::default() };
    let open = BackupChange::Configure { bucket: BUCKET.into(), config, is_suspended: false };
    cluster.client().change_for_backup(&open).await.unwrap();
    cluster.settled().await;
    assert_eq!(status(&cluster, "GET", "/k", |it| it).await, 200);
    recover_from_the_first(&mut cluster, "--yes").await;
    set_acl(&cluster, "public-read").await;
    cluster.settled().await;
    assert_eq!(status(&cluster, "GET", "/k", |it| it).await, 403);
    let all = shardwright_client::Confirmation { all: true, ..Default::default() };
    cluster.client().confirm(&all).await.unwrap();
    cluster.settled().await;
    assert_eq!(status(&cluster, "GET", "/k", |it| it).await, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_founding_key_that_the_lost_history_revoked_gives_way_to_a_new_key() {
    let mut cluster = with_object().await;
    let founder = cluster.credentials();
    leave_behind(&mut cluster).await;
    admin_key(&cluster).await;
    run(&cluster, &format!("key revoke {}", founder.access_key)).await;

    recover_from_the_first(&mut cluster, "--yes").await;
    assert_eq!(with_key(&cluster, &founder).await, 403);
    assert_eq!(with_key(&cluster, &key_in_file(&cluster)).await, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_beside_another_set_replaces_a_revoked_founding_key() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    let founder = cluster.credentials();
    leave_behind(&mut cluster).await;
    admin_key(&cluster).await;
    cluster.client().revoke_credential(&founder.access_key).await.unwrap();
    for id in cluster.set(1) {
        eventually("the revocation to arrive", async || {
            ensure!(cluster.at(id).status().await.is_err_and(|it| it.status() == Some(403)));
            Ok(())
        })
        .await;
    }

    cluster.kill(&[1, 2]);
    cluster.wipe(&[1, 2]);
    succeeds(&mut recover(&cluster, "--yes")).await;
    assert_ne!(key_in_file(&cluster).access_key, founder.access_key);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_the_key_in_the_cluster_file_stays_in_force_unless_a_new_one_is_asked_for() {
    let mut cluster = with_object().await;
    let (founder, successor) = (cluster.credentials(), admin_key(&cluster).await);
    cluster.settled().await;
    let path = cluster.site.path(ClusterFile::NAME);
    let Config { access_key, secret_key, .. } = successor.clone();
    ClusterFile { access_key, secret_key, ..ClusterFile::load(&path).unwrap() }
        .save(&path)
        .unwrap();

    for (options, of_successor) in [("--yes", 200), ("--yes --new-key", 403)] {
        recover_from_the_first(&mut cluster, options).await;
        assert_eq!(with_key(&cluster, &founder).await, 403);
        assert_eq!(with_key(&cluster, &successor).await, of_successor);
        assert_eq!(with_key(&cluster, &key_in_file(&cluster)).await, 200);
    }
    let listed = run(&cluster, "key list").await;
    assert!(listed.contains("cluster recover") && !listed.contains("restored"), "{listed}");
    let mut last =
        shardwright(&format!("key revoke {} --cluster", key_in_file(&cluster).access_key));
    assert!(fails(last.arg(&path)).await.contains("the last admin key"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_was_revoked_elsewhere_does_not_come_back_through_the_cluster_file() {
    let mut cluster = with_object().await;
    let founder = cluster.credentials();
    leave_behind(&mut cluster).await;
    admin_key(&cluster).await;
    cluster.client().revoke_credential(&founder.access_key).await.unwrap();

    recover_from_the_first(&mut cluster, "--yes").await;
    is_refused(&cluster, &founder).await.unwrap();
    assert_eq!(with_key(&cluster, &key_in_file(&cluster)).await, 200);
}

/// The directory of a cluster on several machines has no lists at all.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn without_every_servers_list_of_revocations_the_operators_key_waits_to_be_confirmed() {
    let mut cluster = with_object().await;
    let founder = cluster.credentials();
    cluster.settled().await;
    std::fs::remove_file(cluster.site.path("revocations/2")).unwrap();

    recover_from_the_first(&mut cluster, "--yes").await;
    assert_eq!(with_key(&cluster, &founder).await, 403);
    run(&cluster, &format!("key confirm {}", founder.access_key)).await;
    assert_eq!(with_key(&cluster, &founder).await, 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_of_revocations_that_were_deleted_and_begun_again_prove_nothing() {
    let mut cluster = with_object().await;
    let founder = cluster.credentials();
    leave_behind(&mut cluster).await;
    admin_key(&cluster).await;
    cluster.client().revoke_credential(&founder.access_key).await.unwrap();

    cluster.kill(&[1, 2]);
    let lists = [1, 2].map(|id| cluster.site.path(&format!("revocations/{id}")));
    lists.iter().for_each(|list| std::fs::remove_file(list).unwrap());
    cluster.start(&[1, 2]);
    for list in lists {
        let is_begun = async || {
            ensure!(std::fs::read_to_string(&list)?.contains("asked to revoke"), "it is empty");
            Ok(())
        };
        eventually("a new list", is_begun).await;
    }
    recover_from_the_first(&mut cluster, "--yes").await;
    is_refused(&cluster, &founder).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_a_restore_revoked_does_not_come_back_through_the_cluster_file() {
    let mut cluster = with_object().await;
    let founder = cluster.credentials();
    leave_behind(&mut cluster).await;
    admin_key(&cluster).await;
    let access = Access { retired: [founder.access_key.clone()].into(), ..Access::default() };
    cluster.client().change_for_backup(&BackupChange::Merge(access)).await.unwrap();

    recover_from_the_first(&mut cluster, "--yes").await;
    is_refused(&cluster, &founder).await.unwrap();
}

pub(super) async fn is_refused(cluster: &Cluster, revoked: &Config) -> anyhow::Result<()> {
    let status = status(cluster, "GET", "", |it| it.signed(revoked)).await;
    ensure!(status == 403, "a revoked key gets {status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lists_of_revocations_that_were_put_back_from_an_older_copy_prove_nothing() {
    let mut cluster = with_object().await;
    let founder = cluster.credentials();
    leave_behind(&mut cluster).await;
    let [lists, copy, begun] =
        ["revocations", "copy", "lists-begun"].map(|it| cluster.site.path(it));
    crate::harness::files::copy(&lists, &copy);
    let old_begun = std::fs::read(&begun).unwrap();
    admin_key(&cluster).await;
    cluster.client().revoke_credential(&founder.access_key).await.unwrap();
    std::fs::remove_dir_all(&lists).unwrap();
    std::fs::rename(copy, lists).unwrap();
    std::fs::write(begun, old_begun).unwrap();

    recover_from_the_first(&mut cluster, "--yes").await;
    is_refused(&cluster, &founder).await.unwrap();
}

/// Files that get their old bytes back are what a snapshot of their device would give.
#[tokio::test]
async fn lists_of_revocations_that_go_back_with_their_device_prove_nothing() {
    for has_booted in [false, true] {
        let mut cluster = with_object().await;
        let founder = cluster.credentials();
        leave_behind(&mut cluster).await;
        let mut lists = crate::harness::files::under(&cluster.site.path("revocations"));
        lists.push(cluster.site.path("lists-begun"));
        let snapshot =
            Vec::from_iter(lists.iter().map(|list| (list, std::fs::read(list).unwrap())));
        admin_key(&cluster).await;
        cluster.client().revoke_credential(&founder.access_key).await.unwrap();
        snapshot.into_iter().for_each(|(list, bytes)| std::fs::write(list, bytes).unwrap());
        if has_booted {
            cluster.cut_power();
        }

        recover_from_the_first(&mut cluster, "--yes").await;
        let file = ClusterFile::load(&cluster.site.path(ClusterFile::NAME)).unwrap();
        assert_ne!(file.access_key, founder.access_key, "the revoked key is kept");
        is_refused(&cluster, &founder).await.unwrap();
        let new = Config::new(file.access_key, file.secret_key);
        assert_eq!(status(&cluster, "GET", "", |it| it.signed(&new)).await, 200);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn changing_one_paused_rule_puts_no_other_in_force() {
    let mut cluster = Cluster::new(3).await;
    run(&cluster, &format!("bucket expire {BUCKET} a/=1s b/=1s c/=1s")).await;
    leave_behind(&mut cluster).await;
    recover_from_the_first(&mut cluster, "--yes").await;
    for change in [format!("bucket keep {BUCKET} a/"), format!("bucket expire {BUCKET} a/=9d")] {
        let complaint = fails(shardwright(&change).arg("--cluster").arg(cluster.site.dir())).await;
        assert!(complaint.contains("are paused") && !complaint.contains("confirm"), "{complaint}");
    }
    assert!(cluster.settled().await.pauses_expiry);

    run(&cluster, &format!("bucket expire {BUCKET} b/=9d c/=1s --replace")).await;
    assert!(run(&cluster, &format!("bucket keep {BUCKET} b/")).await.contains("c/"));
}
