//! A bucket's name passes to another owner.

use anyhow::{Context, ensure};
use shardwright_client::{Config, CredentialKind, Grant, NewCredential, Right, Versioning};

use super::proxy::{disguised, withholding};
use super::{assert_holds, command, command_through, go_back, keep_disk, put};
use crate::harness::mirror::{caught_up, start, tags};
use crate::harness::{BUCKET, Cluster, Request, eventually, expect_failure, fails, run, succeeds};

/// The bucket must have only the keys `old` and `same`. The new one has `same` and `secret`.
async fn pass_on(source: &Cluster) {
    let client = source.client();
    for key in ["old", "same"] {
        client.delete(BUCKET, key).await.unwrap();
    }
    client.delete_bucket(BUCKET).await.unwrap();
    client.create_bucket(BUCKET).await.unwrap();
    put(source, "same secret", "private").await;
}

/// Opens the copy, and returns a key for it.
async fn give_access(copy: &Cluster) -> Config {
    copy.client().open_bucket(BUCKET, &["".into()]).await.unwrap();
    let grant = Grant { right: Right::Read, buckets: Some([BUCKET.into()].into()), prefix: None };
    let key =
        copy.client().create_credential(&NewCredential::new(CredentialKind::Key, grant)).await;
    key.map(|it| Config::new(it.id, it.secret.0)).unwrap()
}

async fn assert_private(copy: &Cluster, former: &Config) {
    assert_holds(copy, "old same=private secret=private").await;
    let get = || Request::get(&format!("http://{}/{BUCKET}/secret", copy.endpoint(0)));
    assert_eq!([get().send().await.0, get().signed(former).send().await.0], [403; 2]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_bucket_gets_a_new_copy_which_the_former_ones_readers_cannot_read() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "old same", "public").await;
    let _mirror = start(&source, &mut command(&source, &copy, ""));
    caught_up(&source).await;
    let former = give_access(&copy).await;
    pass_on(&source).await;
    caught_up(&source).await;
    assert_private(&copy, &former).await;
}

/// Its progress may be behind the creation of a bucket that it has copied.
#[tokio::test]
async fn an_earlier_releases_state_costs_no_copy_its_settings() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let path = source.site.path("mirror/progress.json");
    let mut states = Vec::<serde_json::Value>::new();
    for bucket in ["first", "later"] {
        source.client().create_bucket(bucket).await.unwrap();
        source.client().put(bucket, "key", "value").await.unwrap();
        succeeds(&mut command(&source, &copy, "--once")).await;
        states.push(serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap());
    }
    copy.client().open_bucket("later", &["".into()]).await.unwrap();
    let mut state = states.remove(0);
    state["buckets"] = states[0]["buckets"].clone();
    assert!(state.as_object_mut().unwrap().remove("begun_at").is_some());
    std::fs::write(&path, state.to_string()).unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_eq!(Request::get(&format!("http://{}/later/key", copy.endpoint(0))).send().await.0, 200);
}

#[tokio::test]
async fn a_new_bucket_gets_a_new_copy_if_the_former_one_was_idle_since_an_earlier_release() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "old same", "public").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    let former = give_access(&copy).await;
    make_state_earlier(&source);
    succeeds(&mut command(&source, &copy, "--once")).await;
    pass_on(&source).await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_private(&copy, &former).await;
}

fn make_state_earlier(source: &Cluster) {
    let path = source.site.path("mirror/progress.json");
    let mut state: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    assert!(state.as_object_mut().unwrap().remove("begun_at").is_some());
    std::fs::write(&path, state.to_string()).unwrap();
}

#[tokio::test]
async fn a_bucket_that_has_passed_on_before_the_first_run_on_an_earlier_state_gets_a_new_copy() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "old same", "public").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    let former = give_access(&copy).await;
    make_state_earlier(&source);
    pass_on(&source).await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_private(&copy, &former).await;
}

#[tokio::test]
async fn without_the_state_only_its_mark_shows_that_a_copy_is_of_an_earlier_bucket() {
    for has_mark in [true, false] {
        let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        put(&source, "old same", "public").await;
        succeeds(&mut command(&source, &copy, "--once")).await;
        let former = give_access(&copy).await;
        pass_on(&source).await;
        std::fs::remove_dir_all(source.site.path("mirror")).unwrap();
        if !has_mark {
            for mark in copy.client().unfinished(BUCKET, "").await.unwrap() {
                copy.client().abort_upload(&mark.upload).await.unwrap();
            }
            run(&mut command(&source, &copy, "--once")).await;
            let has_leaked = copy.client().get(BUCKET, "secret").await.unwrap().is_some();
            let verdict = (!has_leaked).then_some(()).context("it is in the former copy");
            return expect_failure("mirror-joins-two-owners", "in the former copy", verdict);
        }
        for _ in 0..2 {
            let complaint = fails(&mut command(&source, &copy, "--once --overwrite")).await;
            assert!(complaint.contains("is a new bucket"), "{complaint}");
            assert_holds(&copy, "old=public same=public secret").await;
        }
        for key in ["old", "same"] {
            copy.client().delete(BUCKET, key).await.unwrap();
        }
        succeeds(&mut command(&source, &copy, "--once")).await;
        assert_private(&copy, &former).await;
    }
}

#[tokio::test]
async fn the_operator_may_give_a_copy_to_a_later_bucket_of_another_name() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "old", "public").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    source.client().create_bucket("later").await.unwrap();
    source.client().put("later", "new", "value").await.unwrap();
    succeeds(&mut command(&source, &copy, &format!("--once --delete-extra later={BUCKET}"))).await;
    assert_holds(&copy, "old new=value").await;
}

#[tokio::test]
async fn a_new_bucket_gets_a_new_copy_after_a_gap_in_the_log_or_a_change_of_buckets() {
    for options in ["--once".into(), format!("--once {BUCKET}")] {
        let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        put(&source, "old same", "public").await;
        succeeds(&mut command(&source, &copy, "--once")).await;
        let former = give_access(&copy).await;
        pass_on(&source).await;
        source.client().trim(u64::MAX).await.unwrap();
        if options != "--once" {
            // A mirror with other buckets no longer knows whose objects those are.
            fails(&mut command(&source, &copy, &options)).await;
            assert_holds(&copy, "old=public same=public secret").await;
            for key in ["old", "same"] {
                copy.client().delete(BUCKET, key).await.unwrap();
            }
        }
        succeeds(&mut command(&source, &copy, &options)).await;
        assert_private(&copy, &former).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_key_that_is_read_after_its_bucket_has_passed_on_never_reaches_the_old_copy() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (proxy, mut withheld) = withholding(&source, format!("GET /{BUCKET}/same"), |it| it).await;
    let _mirror = start(&source, &mut command(&source, &copy, &format!("--endpoints {proxy}")));
    caught_up(&source).await;
    // Its versions keep it from being deleted, and show all that was ever written.
    copy.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    put(&copy, "kept", "value").await;
    put(&source, "same", "public").await;
    let read = withheld.recv().await.unwrap();
    pass_on(&source).await;
    _ = read.answer.send(read.request.send(source.endpoint(0)).await);
    let has_had = async |value: &str| {
        let versions = copy.client().list_all_versions(BUCKET, "s").await.unwrap();
        versions.iter().any(|it| it.size == value.len() as u64)
    };
    eventually("the mirror to refuse the value", async || {
        let log = std::fs::read_to_string(source.site.path("mirror.log"))?;
        // On a slow machine it has given that read up, and made it again in time.
        let is_refused = log.contains("earlier bucket of this name") || has_had("public").await;
        ensure!(is_refused && log.contains("is not copied") || has_had("private").await);
        Ok(())
    })
    .await;
    assert!(!has_had("private").await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_bucket_waits_for_its_copy_in_another_kind_of_store_and_holds_up_no_other() {
    for starts_over in [false, true] {
        let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
        let (foreign, _) = withholding(&copy, "nothing".into(), disguised).await;
        let mirror = |options| command_through(&source, (&foreign, &copy), options);
        put(&source, "old same", "public").await;
        succeeds(&mut mirror("--once")).await;
        pass_on(&source).await;
        source.client().create_bucket("other").await.unwrap();
        source.client().put("other", "key", "value").await.unwrap();
        assert!(fails(&mut mirror("--once")).await.contains("is a new bucket"));
        assert!(tags(&copy.client(), BUCKET).await.is_empty());
        assert_eq!(tags(&copy.client(), "other").await.len(), 1);
        if !starts_over {
            copy.client().delete_bucket(BUCKET).await.unwrap();
        }
        succeeds(&mut mirror(if starts_over { "--once --start-over" } else { "--once" })).await;
        assert_holds(&copy, "old same=private secret=private").await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_that_passes_on_while_it_is_off_the_list_stays_out_of_the_former_copy() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().create_bucket("other").await.unwrap();
    put(&source, "old same", "public").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    let former = give_access(&copy).await;
    succeeds(&mut command(&source, &copy, "--once other")).await;
    // Some stores keep no mark between runs.
    for mark in copy.client().unfinished(BUCKET, "").await.unwrap() {
        copy.client().abort_upload(&mark.upload).await.unwrap();
    }
    pass_on(&source).await;
    succeeds(&mut command(&source, &copy, "--once other")).await;
    let complaint = fails(&mut command(&source, &copy, "--once --overwrite")).await;
    assert!(complaint.contains("is a new bucket"), "{complaint}");
    assert_holds(&copy, "old=public same=public secret").await;
    for key in ["old", "same"] {
        copy.client().delete(BUCKET, key).await.unwrap();
    }
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_private(&copy, &former).await;
}

#[tokio::test]
async fn starting_over_for_another_buckets_trouble_gives_no_new_bucket_the_former_copy() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    source.client().create_bucket("other").await.unwrap();
    source.client().put("other", "key", "value").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    let former = give_access(&copy).await;
    copy.client().delete("other", "key").await.unwrap();
    pass_on(&source).await;
    assert!(fails(&mut command(&source, &copy, "--once")).await.contains("--start-over"));
    succeeds(&mut command(&source, &copy, "--once --start-over")).await;
    assert_private(&copy, &former).await;
    assert_eq!(tags(&copy.client(), "other").await.len(), 1);
}

#[tokio::test]
async fn after_old_disks_and_a_start_over_a_later_owner_stays_out_of_the_former_copy() {
    let (mut source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "old same", "public").await;
    keep_disk(&mut source).await;
    put(&source, &["same"; 20].join(" "), "public").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    let former = give_access(&copy).await;
    go_back(&mut source).await;
    succeeds(&mut command(&source, &copy, "--once --start-over --overwrite")).await;
    pass_on(&source).await;
    run(&mut command(&source, &copy, "--once")).await;
    let secret = Request::get(&format!("http://{}/{BUCKET}/secret", copy.endpoint(0)));
    assert_ne!(secret.signed(&former).send().await.0, 200);
}
