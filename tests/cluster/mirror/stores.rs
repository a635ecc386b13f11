//! A mirror that is not sure of its two stores stops, and changes nothing.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use serde_json::json;
use shardwright_api::{CredentialKind, Grant, IssuedCredential, NewCredential, Right, Secret};

use super::proxy::{disguised, refusal, refusing, serve, withholding};
use super::{assert_copied, command, command_through, put, value};
use crate::harness::mirror::{assert_same, caught_up, progress, start, tags};
use crate::harness::{BUCKET, Cluster, KIB, Values, fails, shardwright, succeeds};

/// An address at which `new` takes the place of `old` once the flag is set.
async fn replaceable(old: &Cluster, new: &Cluster) -> (String, Arc<AtomicBool>) {
    let servers = [old, new].map(|it| it.endpoint(0).to_owned());
    let is_replaced = Arc::<AtomicBool>::default();
    let flag = is_replaced.clone();
    let address = serve(move |request| {
        let server = servers[usize::from(flag.load(Ordering::Relaxed))].clone();
        async move { request.send(&server).await }
    });
    (address.await, is_replaced)
}

async fn trim_after_appends(cluster: &Cluster) {
    for _ in 0..10 {
        cluster.client().append("").await.unwrap();
    }
    cluster.client().trim(u64::MAX).await.unwrap();
}

/// Puts the progress into the form that commit `678a4b7` wrote, which names no cluster.
fn downgrade(source: &Cluster) {
    let now = progress(source).unwrap();
    let old = json!({
        "version": 1,
        "complete": now["complete"],
        "complete_as_of_ms": now["complete_as_of_ms"],
        "followed": now["followed"],
        "last_line": now["last_line"],
        "listing": null,
        "pending_keys": 0,
        "totals": { "copied_objects": 1, "copied_bytes": 1, "deleted_objects": 0, "failures": 0 },
        "is_stopped": true,
        "source": now["source"],
        "target": { "endpoints": now["target"]["endpoints"], "names": {} },
        "buckets": { BUCKET: { "keeps_extra": false } },
    });
    fs::write(source.site.path("mirror/progress.json"), old.to_string()).unwrap();
    fs::remove_file(source.site.path("mirror/mark")).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_source_at_the_old_address_stops_the_mirror_although_its_log_is_trimmed() {
    let (source, copy, new) = (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let (address, is_replaced) = replaceable(&source, &new).await;
    let options = format!("--once --delete-extra --endpoints {address}");
    put(&source, "key", "precious").await;
    succeeds(&mut command(&source, &copy, &options)).await;

    trim_after_appends(&new).await;
    is_replaced.store(true, Ordering::Relaxed);
    fs::rename(source.site.path("mirror"), new.site.path("mirror")).unwrap();
    for is_old_state in [false, true] {
        if is_old_state {
            downgrade(&new);
        }
        let before = progress(&new).unwrap();
        let complaint = fails(&mut command(&new, &copy, &options)).await;
        assert!(complaint.contains("--start-over"), "{complaint}");
        assert_eq!(progress(&new).unwrap(), before);
        assert_eq!(value(&copy, "key").await.unwrap(), "precious");
    }
}

#[tokio::test]
async fn progress_that_names_no_cluster_is_taken_up_where_it_stopped() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "kept changed deleted", "1").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    downgrade(&source);
    put(&source, "changed", "2").await;
    source.client().delete(BUCKET, "deleted").await.unwrap();
    let report = succeeds(&mut command(&source, &copy, "--once")).await;
    assert!(report.contains("; 1 copied") && report.contains(", 1 deleted"), "{report}");
    assert_copied(&source, &copy).await;

    // From now on the source is known by its id, so a gap in its log is no reason to stop.
    source.client().delete(BUCKET, "kept").await.unwrap();
    trim_after_appends(&source).await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_copied(&source, &copy).await;
    let complaint = fails(&mut command(&source, &copy, "--once --start-over")).await;
    assert!(complaint.contains("leave out --start-over"), "{complaint}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_is_not_copied_onto_itself_by_another_address_but_may_be_to_another_bucket() {
    let (source, other) = (Cluster::new(1).await, Cluster::new(1).await);
    let (alias, _) = replaceable(&source, &other).await;
    put(&source, "key", "value").await;
    let mirror =
        |buckets: &str| command_through(&source, (&alias, &source), &format!("--once {buckets}"));
    for buckets in ["", BUCKET] {
        let complaint = fails(&mut mirror(buckets)).await;
        assert!(complaint.contains("the source itself"), "{complaint}");
    }
    succeeds(&mut mirror(&format!("{BUCKET}=backup"))).await;
    assert_same((&source.client(), BUCKET), (&source.client(), "backup")).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_is_not_copied_onto_itself_through_a_proxy_that_hides_the_clusters_name() {
    let source = Cluster::new(1).await;
    let (proxy, _) = withholding(&source, "nothing".into(), disguised).await;
    put(&source, "key", "value").await;
    let mirror =
        |buckets: &str| command_through(&source, (&proxy, &source), &format!("--once {buckets}"));
    for buckets in ["", BUCKET] {
        let complaint = fails(&mut mirror(buckets)).await;
        assert!(complaint.contains("the source itself"), "{complaint}");
    }
    assert!(source.client().leases(BUCKET).await.unwrap().is_empty());
    succeeds(&mut mirror(&format!("{BUCKET}=backup"))).await;
    assert_same((&source.client(), BUCKET), (&source.client(), "backup")).await;
}

/// A proxy that signs requests anew has a key which the source does not take. Here it is the source's
/// address that refuses the key, which looks the same to the mirror.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_is_not_copied_onto_itself_through_a_proxy_that_has_a_key_of_its_own() {
    let source = Cluster::new(1).await;
    put(&source, "key", "value").await;
    let wanted = NewCredential::new(CredentialKind::Key, Grant::everywhere(Right::Read));
    let reader = source.client().create_credential(&wanted).await.unwrap();
    let (reader_id, key) = (reader.id.clone(), source.credentials());
    let from = refusing(&source, 403, move |head| !head.contains(&reader_id)).await;
    for has_uploads in [true, false] {
        let server = source.endpoint(0).to_owned();
        let to =
            serve(move |request| {
                let (server, is_refused) =
                    (server.clone(), !has_uploads && request.head.starts_with("POST "));
                async move {
                    if is_refused { refusal(501) } else { disguised(request.send(&server).await) }
                }
            })
            .await;
        let mut mirror =
            shardwright(&format!("mirror --once --endpoints {from} --to {to} --state"));
        mirror.arg(source.site.path(&format!("mirror-{has_uploads}")));
        mirror.env("AWS_ACCESS_KEY_ID", &reader.id).env("AWS_SECRET_ACCESS_KEY", &reader.secret.0);
        mirror.env("MIRROR_ACCESS_KEY_ID", &key.access_key);
        mirror.env("MIRROR_SECRET_ACCESS_KEY", &key.secret_key);
        let complaint = fails(&mut mirror).await;
        assert!(complaint.contains("the source itself"), "{complaint}");
        assert_eq!(source.client().list_all(BUCKET, "").await.unwrap().len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn another_kind_of_store_need_not_take_uploads_in_parts_to_be_told_from_the_source() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "key", "value").await;
    let server = copy.endpoint(0).to_owned();
    let foreign = serve(move |request| {
        let (server, is_post) = (server.clone(), request.head.starts_with("POST "));
        async move { if is_post { refusal(501) } else { disguised(request.send(&server).await) } }
    });
    let wanted = NewCredential::new(CredentialKind::Key, Grant::everywhere(Right::Admin));
    let key = copy.client().create_credential(&wanted).await.unwrap();
    let mut mirror = command_through(&source, (&foreign.await, &copy), "--once");
    mirror.env("MIRROR_ACCESS_KEY_ID", key.id).env("MIRROR_SECRET_ACCESS_KEY", key.secret.0);
    succeeds(&mut mirror).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_destination_at_the_old_address_is_not_called_complete() {
    let (source, copy, new) = (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let (address, is_replaced) = replaceable(&copy, &new).await;
    put(&source, "key", "value").await;
    succeeds(&mut command_through(&source, (&address, &copy), "--once")).await;

    is_replaced.store(true, Ordering::Relaxed);
    let complaint = fails(&mut command_through(&source, (&address, &new), "--once")).await;
    assert!(complaint.contains("the destination has been replaced"), "{complaint}");
    assert!(tags(&new.client(), BUCKET).await.is_empty());
    succeeds(&mut command_through(&source, (&address, &new), "--once --start-over")).await;
    assert_copied(&source, &new).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_without_an_id_that_has_lost_the_copy_stops_a_running_mirror_and_the_next() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let (foreign, _) = withholding(&copy, "nothing".into(), disguised).await;
    let mirror = |options| command_through(&source, (&foreign, &copy), options);
    put(&source, "key", "value").await;
    let mut running = start(&source, &mut mirror(""));
    caught_up(&source).await;

    copy.client().delete(BUCKET, "key").await.unwrap();
    assert_eq!(running.exit().await.code(), Some(1));
    copy.client().delete_bucket(BUCKET).await.unwrap();
    let complaint = fails(&mut mirror("--once")).await;
    assert!(complaint.contains("lacks \"key\""), "{complaint}");
    assert!(!copy.client().has_bucket(BUCKET).await.unwrap());
    succeeds(&mut mirror("--once --start-over")).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test]
async fn a_first_listing_overwrites_nothing_that_differs_unless_it_is_told_to() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    put(&source, "same differs missing", "yesterday").await;
    put(&copy, "same", "yesterday").await;
    put(&copy, "differs", "today").await;
    for round in 0..3 {
        if round == 2 {
            for key in ["same", "differs", "missing"] {
                source.client().set_tags(BUCKET, key, "null", "new=tag").await.unwrap();
            }
        }
        let complaint = fails(&mut command(&source, &copy, "--once")).await;
        assert!(
            complaint.contains("\"differs\"") && complaint.contains("--overwrite"),
            "{complaint}"
        );
        assert_eq!(value(&copy, "differs").await.unwrap(), "today");
        assert!(value(&copy, "missing").await.is_some());
    }
    succeeds(&mut command(&source, &copy, "--once --overwrite")).await;
    assert_copied(&source, &copy).await;
}

#[tokio::test]
async fn the_removal_of_an_old_version_deletes_no_object_that_only_the_copy_has() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    client.set_versioning(BUCKET, shardwright_api::Versioning::Enabled).await.unwrap();
    let old = client.put(BUCKET, "key", "old").await.unwrap().version_id.unwrap();
    client.delete(BUCKET, "key").await.unwrap();
    put(&copy, "key", "today").await;
    succeeds(&mut command(&source, &copy, "--once")).await;
    client.delete_version(BUCKET, "key", &old, false).await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    assert_eq!(value(&copy, "key").await.unwrap(), "today");
}

#[tokio::test]
async fn a_mirror_does_not_go_on_with_a_key_from_which_part_of_the_log_is_hidden() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    client.create_bucket("hidden").await.unwrap();
    client.put(BUCKET, "key", "1").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    client.put("hidden", "key", "1").await.unwrap();
    client.put(BUCKET, "key", "2").await.unwrap();

    let grant = Grant { buckets: Some([BUCKET.into()].into()), ..Grant::everywhere(Right::Read) };
    let key = client.create_credential(&NewCredential::new(CredentialKind::Key, grant)).await;
    let key = key.unwrap();
    let (from, to, credentials) = (source.endpoint(0), copy.endpoint(0), copy.credentials());
    let mut limited = shardwright(&format!("mirror --once --endpoints {from} --to {to} --state"));
    limited.arg(source.site.path("mirror"));
    limited.env("AWS_ACCESS_KEY_ID", key.id).env("AWS_SECRET_ACCESS_KEY", key.secret.0);
    limited.env("MIRROR_ACCESS_KEY_ID", credentials.access_key);
    limited.env("MIRROR_SECRET_ACCESS_KEY", credentials.secret_key);
    let complaint = fails(&mut limited).await;
    assert!(complaint.contains("all buckets"), "{complaint}");
}

#[tokio::test]
async fn another_cluster_whose_log_cannot_be_compared_does_not_empty_the_copy() {
    let (source, copy, other) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let values = Values::write(&source.client(), [KIB; 3]).await;
    succeeds(&mut command(&source, &copy, "--once")).await;

    for _ in 0..10 {
        other.client().append("").await.unwrap();
    }
    other.client().trim(10).await.unwrap();
    fs::rename(source.site.path("mirror"), other.site.path("mirror")).unwrap();
    assert!(fails(&mut command(&other, &copy, "--once")).await.contains("--start-over"));
    succeeds(&mut command(&other, &copy, "--once --start-over")).await;
    values.check(&copy.client()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_cluster_in_the_sources_place_does_not_have_pending_keys_deleted() {
    let (source, copy, empty) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    source.client().put(BUCKET, "key", "1").await.unwrap();
    succeeds(&mut command(&source, &copy, "--once")).await;
    source.client().put(BUCKET, "key", "2").await.unwrap();

    // The source is replaced between the mirror's reading of the log and its reading of the key.
    let key = source.credentials();
    let import = IssuedCredential { id: key.access_key, secret: Secret(key.secret_key) };
    let wanted = NewCredential::new(CredentialKind::Key, Grant::everywhere(Right::Read));
    let wanted = NewCredential { import: Some(import.clone()), ..wanted };
    // It is refused if the harness has given both clusters the same founding key.
    _ = empty.client().create_credential(&wanted).await;
    let (from, to) = (replaced_at_first_get(&source, &empty).await, copy.endpoint(0));
    let mut mirror = shardwright(&format!("mirror --endpoints {from} --to {to} --state"));
    mirror.arg(source.site.path("mirror"));
    mirror.env("AWS_ACCESS_KEY_ID", import.id).env("AWS_SECRET_ACCESS_KEY", import.secret.0);
    mirror.env("MIRROR_ACCESS_KEY_ID", copy.credentials().access_key);
    mirror.env("MIRROR_SECRET_ACCESS_KEY", copy.credentials().secret_key);
    let complaint = fails(&mut mirror).await;
    assert!(complaint.contains("not the cluster that this copy was made from"), "{complaint}");
    assert!(copy.client().head(BUCKET, "key").await.unwrap().is_some(), "the copy was deleted");
}

/// The address of a proxy that leads to `old` until it is asked for an object, and then to `new`.
async fn replaced_at_first_get(old: &Cluster, new: &Cluster) -> String {
    let (servers, is_replaced) =
        ([old, new].map(|it| it.endpoint(0).to_owned()), AtomicBool::new(false));
    serve(move |request| {
        is_replaced
            .fetch_or(request.head.starts_with(&format!("GET /{BUCKET}/")), Ordering::Relaxed);
        let server = servers[usize::from(is_replaced.load(Ordering::Relaxed))].clone();
        async move { request.send(&server).await }
    })
    .await
}

#[tokio::test]
async fn a_mistaken_command_does_not_harm_the_copy() {
    let (source, copy, other) =
        (Cluster::new(1).await, Cluster::new(1).await, Cluster::new(1).await);
    let values = Values::write(&source.client(), [KIB; 3]).await;
    let complaint = fails(&mut command(&source, &copy, "mistyped")).await;
    assert!(complaint.contains("no bucket mistyped"), "{complaint}");
    assert!(fails(&mut command(&source, &source, "")).await.contains("the source itself"));
    let twice = format!("{BUCKET}=one {BUCKET}=two --once");
    assert!(fails(&mut command(&source, &copy, &twice)).await.contains("two copies"));

    let renamed = format!("{BUCKET}=backup");
    // The source is idle during this run, so the mirror has no new line by which to remember it.
    succeeds(&mut command(&source, &copy, &format!("{renamed} --once"))).await;
    assert_eq!(progress(&source).unwrap()["last_line"]["op"], "put");
    let mut mirror = start(&source, &mut command(&source, &copy, &renamed));
    caught_up(&source).await;
    assert!(fails(&mut command(&source, &copy, &renamed)).await.contains("another mirror"));
    mirror.signal(Signal::TERM);
    mirror.exit().await;

    // A new and empty cluster takes the source's place, first with the old state and then without.
    let once = &mut command(&other, &copy, &format!("{renamed} --once"));
    fs::rename(source.site.path("mirror"), other.site.path("mirror")).unwrap();
    assert!(fails(once).await.contains("not the cluster that this copy was made from"));
    fs::remove_dir_all(other.site.path("mirror")).unwrap();
    succeeds(once).await;
    assert_eq!(tags(&copy.client(), "backup").await.len(), values.keys().count());
    assert_same((&source.client(), BUCKET), (&copy.client(), "backup")).await;
}

/// In Amazon S3, each bucket may have a kind of encryption that gives it ETags of its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_resumes_although_only_one_bucket_of_its_copy_has_etags_of_its_own() {
    let (source, copy) = (Cluster::new(1).await, Cluster::new(1).await);
    let client = source.client();
    client.create_bucket("sealed").await.unwrap();
    client.put("sealed", "key", "old").await.unwrap();
    put(&source, "key", "plain").await;
    let etag = client.head("sealed", "key").await.unwrap().unwrap().etag;
    let server = copy.endpoint(0).to_owned();
    let proxy = serve(move |request| {
        let (server, etag) = (server.clone(), etag.clone());
        async move {
            let answer = String::from_utf8(disguised(request.send(&server).await)).unwrap();
            answer.replace(&etag, &"0".repeat(etag.len())).into_bytes()
        }
    });
    let proxy = proxy.await;
    succeeds(&mut command_through(&source, (&proxy, &copy), "--once")).await;

    client.put("sealed", "key", "new").await.unwrap();
    succeeds(&mut command_through(&source, (&proxy, &copy), "--once")).await;
    assert_same((&client, "sealed"), (&copy.client(), "sealed")).await;
}
