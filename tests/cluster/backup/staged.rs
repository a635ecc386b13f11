//! Restoring a new cluster in stages, while its clients go on and its log is trimmed.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::Context;
use shardwright_api::Versioning;

use super::credentials::{confirm, issue, revoke, statuses};
use super::generated::interrupt;
use super::stalled::Stalled;
use super::{command, heads, leaves_out, objects, ok, refused};
use crate::harness::backup::{appends, empty_cluster};
use crate::harness::{BUCKET, Cluster, expect_failure, last_release, random, succeeds};
use crate::mirror::{go_back, keep_disk, recover};

/// The last has versions.
const BUCKETS: [&str; 4] = ["archive", "live", "news", "tapes"];
const KEYS: usize = 6;

/// Each key's ETags, newest first. A marker has none.
type Contents = BTreeMap<String, Vec<String>>;

async fn contents(cluster: &Cluster, bucket: &str) -> Contents {
    let mut found = Contents::new();
    for it in cluster.client().list_all_versions(bucket, "").await.unwrap() {
        found.entry(it.key).or_default().push(it.etag);
    }
    found
}

async fn backed_up() -> (Cluster, Cluster) {
    let (source, store) = (empty_cluster().await, Cluster::new(1).await);
    let client = source.client();
    for bucket in BUCKETS {
        client.create_bucket(bucket).await.unwrap();
    }
    client.set_versioning("tapes", Versioning::Enabled).await.unwrap();
    for (number, bucket) in (0..2 * KEYS).flat_map(|it| BUCKETS.map(|bucket| (it, bucket))) {
        let value = format!("{bucket} {number}");
        client.put(bucket, &(number % KEYS).to_string(), value.clone()).await.unwrap();
        if number == 0 {
            client.append(value).await.unwrap();
        }
    }
    ok(&source, &store, "run").await;
    (source, store)
}

/// Makes the log lose all its lines, among which is one of a client's.
async fn go_on_and_trim(cluster: &Cluster, bucket: &str) {
    cluster.client().put(bucket, "own", "new").await.unwrap();
    cluster.client().trim(u64::MAX).await.unwrap();
}

/// The appends, wherever they are.
async fn appended(cluster: &Cluster, from: u64) -> Vec<bytes::Bytes> {
    appends(&cluster.client(), from).await.into_values().collect()
}

async fn assert_rest_is_restored(source: &Cluster, store: &Cluster, new: &Cluster) {
    new.client().delete("live", "0").await.unwrap();
    go_on_and_trim(new, "live").await;
    let (live, end) = (contents(new, "live").await, new.client().log_end().await.unwrap());
    ok(new, store, "restore --keep").await;
    assert_eq!(contents(new, "live").await, live);
    for bucket in ["archive", "news", "tapes"] {
        assert_eq!(contents(new, bucket).await, contents(source, bucket).await, "{bucket}");
    }
    assert_eq!(appended(new, end + 1).await, appended(source, 1).await);
}

#[tokio::test]
async fn the_rest_comes_back_after_a_part_and_a_trim_and_the_parts_deletes_stay() {
    let (source, store) = backed_up().await;
    for (is_prepared, only) in [(false, "live"), (true, "live --only news")] {
        let new = empty_cluster().await;
        for bucket in BUCKETS.iter().filter(|_| is_prepared) {
            new.client().create_bucket(bucket).await.unwrap();
        }
        ok(&new, &store, &format!("restore --only {only}")).await;
        if is_prepared {
            new.client().set_versioning("tapes", Versioning::Enabled).await.unwrap();
        }
        assert_rest_is_restored(&source, &store, &new).await;
    }
}

#[tokio::test]
async fn a_cluster_that_the_last_release_has_restored_in_part_is_finished() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    new.client().create_bucket("live").await.unwrap();
    let (ours, mut earlier) =
        (command(&new, &store, "restore --only live"), Command::new(last_release()));
    let environment = ours.get_envs().filter_map(|(name, value)| Some((name, value?)));
    succeeds(earlier.args(ours.get_args()).envs(environment)).await;
    assert_rest_is_restored(&source, &store, &new).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn buckets_that_are_restored_in_any_order_among_writes_trims_kills_and_prunes_end_as_a_whole_restore_would()
 {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    let (client, mut left) = (new.client(), BUCKETS.to_vec());
    let mut expected = BTreeMap::<&str, Contents>::new();
    loop {
        let count = random::within(0..=left.len().min(2));
        let stage = Vec::from_iter((0..count).map(|_| left.remove(random::within(0..left.len()))));
        if stage.is_empty() && expected.is_empty() {
            continue;
        }
        let only: String = stage.iter().map(|it| format!(" --only {it}")).collect();
        let options = format!("--head 1 --keep{only}");
        for _ in 0..random::within(0..3) {
            interrupt(&new, &store, &options, false).await;
            if let Some((bucket, wanted)) =
                expected.iter_mut().next().filter(|_| random::chance(0.5))
            {
                client.put(bucket, "own", "new").await.unwrap();
                *wanted = contents(&new, bucket).await;
                // A trim would take the appends that the restore has made so far.
                client.trim(if stage.is_empty() { 1 } else { u64::MAX }).await.unwrap();
            }
        }
        ok(&new, &store, &format!("restore {options}")).await;
        for &bucket in if stage.is_empty() { &left } else { &stage } {
            expected.insert(bucket, contents(&source, bucket).await);
        }
        for (bucket, wanted) in &mut expected {
            assert_eq!(contents(&new, bucket).await, *wanted, "{bucket} after {options}");
            client
                .put(bucket, &random::within(0..2 * KEYS).to_string(), options.clone())
                .await
                .unwrap();
            client.delete(bucket, &random::within(0..KEYS).to_string()).await.unwrap();
            *wanted = contents(&new, bucket).await;
        }
        if stage.is_empty() {
            break;
        }
        if random::chance(0.7) {
            client.trim(u64::MAX).await.unwrap();
        }
        if random::chance(0.5) {
            ok(&new, &store, "run").await;
            ok(&new, &store, "prune --keep 1").await;
        }
    }
    let query = shardwright_client::LogQuery {
        appends_only: true,
        ..shardwright_client::LogQuery::from(1)
    };
    let oldest = match client.read_log(query).await {
        Err(shardwright_client::Error::Refused(refusal)) => refusal.oldest.unwrap(),
        _ => 1,
    };
    assert_eq!(appended(&new, oldest).await, appended(&source, 1).await);
}

#[tokio::test]
async fn a_restore_that_was_killed_goes_on_after_a_trim_unless_it_has_lost_a_value_and_prune_then_keeps_the_head()
 {
    let (source, store) = backed_up().await;
    for deletes in [false, true] {
        let new = empty_cluster().await;
        ok(&new, &store, "restore --only live").await;
        let at = "PUT /news/3";
        Stalled::by_source((&new, &store), "restore --keep --parallel 1", at)
            .await
            .kill_and_deliver()
            .await;
        if deletes {
            new.client().delete("news", "3").await.unwrap();
        }
        go_on_and_trim(&new, "live").await;
        if deletes {
            leaves_out(&new, &store, "restore --keep").await;
            assert!(new.client().get("news", "3").await.unwrap().is_none());
            ok(&new, &store, "run").await;
            ok(&new, &store, "prune --keep 1").await;
            assert!(matches!(heads(&store).await[..], [(1, 1, _), (2, 2, _)]));
            ok(&new, &store, "restore --head 1 --overwrite --only news --only tapes").await;
        } else {
            ok(&new, &store, "restore --keep").await;
        }
        for bucket in ["news", "tapes"] {
            assert_eq!(contents(&new, bucket).await, contents(&source, bucket).await, "{bucket}");
        }
    }
}

#[tokio::test]
async fn the_appends_come_back_although_the_log_was_trimmed_while_a_restore_was_unfinished() {
    let (source, store) = backed_up().await;
    for first in ["restore --only live", "restore"] {
        let new = empty_cluster().await;
        Stalled::by_source((&new, &store), first, "PUT /live/").await.kill_and_deliver().await;
        new.client().trim(u64::MAX).await.unwrap();
        let end = new.client().log_end().await.unwrap();
        ok(&new, &store, "restore --keep").await;
        assert_eq!(appended(&new, end + 1).await, appended(&source, 1).await, "{first}");
    }
}

#[tokio::test]
async fn what_a_part_has_left_out_is_not_forgotten_by_later_stages() {
    let ((_source, store), new) = (backed_up().await, empty_cluster().await);
    let first =
        Stalled::by_source((&new, &store), "restore --only live --parallel 1", "PUT /live/1");
    first.await.kill_and_deliver().await;
    new.client().put("live", "1", "new").await.unwrap();
    new.client().trim(u64::MAX).await.unwrap();
    for _ in 0..2 {
        leaves_out(&new, &store, "restore --only live --keep").await;
    }
    ok(&new, &store, "restore --only news").await;
    leaves_out(&new, &store, "restore --keep").await;
    ok(&new, &store, "run").await;
    assert!(matches!(heads(&store).await[..], [(1, 1, _), (2, 2, _)]));
}

#[tokio::test]
async fn the_old_versions_that_were_left_out_of_an_open_bucket_come_back_once_it_is_closed() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    new.client().create_bucket("tapes").await.unwrap();
    new.client().open_bucket("tapes", &[String::new()]).await.unwrap();
    leaves_out(&new, &store, "restore --keep").await;
    new.client().close_bucket("tapes").await.unwrap();
    ok(&new, &store, "restore --keep").await;
    assert_eq!(contents(&new, "tapes").await, contents(&source, "tapes").await);
}

#[tokio::test]
async fn the_markers_of_a_part_that_was_killed_delete_no_key() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    source.client().delete("tapes", "0").await.unwrap();
    source.client().put("tapes", "0", "the second show").await.unwrap();
    ok(&source, &store, "run").await;
    let part = Stalled::by_source((&new, &store), "restore --only tapes", "DELETE /tapes/0");
    part.await.kill_and_deliver().await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(contents(&new, "tapes").await, contents(&source, "tapes").await);
}

#[tokio::test]
async fn an_older_heads_values_do_not_pass_for_a_clients_so_prune_keeps_the_newer() {
    let (source, store) = backed_up().await;
    source.client().put("news", "0", "corrected").await.unwrap();
    ok(&source, &store, "run").await;
    for first in ["restore --head 1", "restore --head 1 --only news"] {
        let new = empty_cluster().await;
        ok(&new, &store, first).await;
        leaves_out(&new, &store, "restore --head 2 --keep").await;
        ok(&new, &store, "restore --head 2 --overwrite").await;
        assert_eq!(contents(&new, "news").await, contents(&source, "news").await);
    }
}

#[tokio::test]
async fn prune_keeps_a_head_that_was_restored_in_part_though_it_is_not_the_last() {
    let (source, store) = backed_up().await;
    source.client().delete("news", "0").await.unwrap();
    ok(&source, &store, "run").await;
    let new = empty_cluster().await;
    ok(&new, &store, "restore --head 1 --only live").await;
    ok(&new, &store, "run").await;
    ok(&new, &store, "prune --keep 1").await;
    ok(&new, &store, "restore --head 1 --keep").await;
    assert!(new.client().get("news", "0").await.unwrap().is_some());
    ok(&new, &store, "run").await;
    ok(&new, &store, "prune --keep 1 --drop-branches").await;
    assert!(matches!(heads(&store).await[..], [(4, ..)]));
    assert!(objects(&store, "kept/").await.is_empty());
}

#[tokio::test]
async fn a_resumed_restore_brings_back_what_has_the_positions_of_prepared_buckets() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    for bucket in (0..20).map(|number| format!("customer-{number}")) {
        new.client().create_bucket(&bucket).await.unwrap();
    }
    let first = Stalled::by_source((&new, &store), "restore --keep --parallel 1", "PUT /live/");
    first.await.kill_and_deliver().await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(contents(&new, "tapes").await, contents(&source, "tapes").await);
    assert_eq!(appended(&new, 21).await, appended(&source, 1).await);
}

#[tokio::test]
async fn the_values_of_a_disk_from_before_the_oldest_head_do_not_pass_for_a_clients() {
    let (mut source, store) = backed_up().await;
    keep_disk(&mut source).await;
    for value in ["second draft", "final cut"] {
        source.client().put("news", "0", value).await.unwrap();
        ok(&source, &store, "run").await;
    }
    ok(&source, &store, "prune --keep 1").await;
    go_back(&mut source).await;
    leaves_out(&source, &store, "restore --keep").await;
}

#[tokio::test]
async fn the_heads_tokens_come_back_although_the_cluster_has_issued_others_between_the_stages() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().put(BUCKET, "key", "value").await.unwrap();
    let earlier = issue(&source).await;
    ok(&source, &store, "run").await;
    ok(&new, &store, &format!("restore --only {BUCKET}")).await;
    confirm(&new).await;
    assert_eq!(statuses(&new, &earlier).await, [403; 2]);
    let later = issue(&new).await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(statuses(&new, &earlier).await, [403; 2]);
    assert_eq!(statuses(&new, &later).await, [200; 2]);
    confirm(&new).await;
    assert_eq!(statuses(&new, &earlier).await, [200; 2]);
}

#[tokio::test]
async fn revocations_between_the_stages_take_no_other_token_with_them() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().put(BUCKET, "key", "value").await.unwrap();
    let (leaked, sound) = (issue(&source).await, issue(&source).await);
    ok(&source, &store, "run").await;
    ok(&new, &store, &format!("restore --only {BUCKET}")).await;
    revoke(&new, &leaked[1..]).await;
    revoke(&new, &issue(&new).await).await;
    ok(&new, &store, "restore --keep").await;
    confirm(&new).await;
    assert_eq!(statuses(&new, &sound).await, [200; 2]);
    assert_eq!(statuses(&new, &leaked).await[1], 403);
}

#[tokio::test]
async fn a_cluster_with_prepared_buckets_skips_too_and_so_does_one_that_follows_a_recovered_one() {
    let (source, store) = (empty_cluster().await, Cluster::new(1).await);
    source.client().append("event").await.unwrap();
    ok(&source, &store, "run").await;
    let lost_at = source.client().append("later").await.unwrap();
    let mut new = Cluster::new(1).await;
    ok(&new, &store, "restore --keep").await;
    assert!(new.client().append("own").await.unwrap() > lost_at + 1_000_000);

    recover(&mut new).await;
    let (lost_at, third) = (new.client().append("own").await.unwrap(), empty_cluster().await);
    ok(&third, &store, "restore").await;
    let position = third.client().append("own").await.unwrap();
    let verdict = (position > lost_at).then_some(()).context("the position has gone back");
    expect_failure("restore-after-a-restore-and-a-recovery", "has gone back", verdict);
}

#[tokio::test]
async fn a_part_that_is_refused_leaves_the_running_restore_alone() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    let whole = Stalled::by_source((&new, &store), "restore", "PUT /live/").await;
    assert!(refused(&new, &store, "restore --only news").await.contains("another restore"));
    whole.finish().await;
    assert_eq!(contents(&new, "tapes").await, contents(&source, "tapes").await);
}

#[tokio::test]
async fn a_customer_who_takes_a_name_between_the_stages_gets_none_of_the_heads_objects() {
    let (source, store, new) =
        (Cluster::new(1).await, Cluster::new(1).await, empty_cluster().await);
    source.client().create_bucket("first").await.unwrap();
    source.client().put(BUCKET, "key", "private").await.unwrap();
    ok(&source, &store, "run").await;
    ok(&new, &store, "restore --only first").await;
    new.client().create_bucket(BUCKET).await.unwrap();
    let later = issue(&new).await;
    leaves_out(&new, &store, "restore --keep").await;
    assert!(contents(&new, BUCKET).await.is_empty());
    ok(&new, &store, &format!("restore --only {BUCKET} --overwrite")).await;
    assert_eq!(statuses(&new, &later).await, [200; 2]);
}

#[tokio::test]
async fn buckets_that_were_restored_together_stay_deleted_after_a_trim() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    ok(&new, &store, "restore --only archive --only live --only news").await;
    for bucket in ["archive", "news"] {
        for key in contents(&new, bucket).await.keys() {
            new.client().delete(bucket, key).await.unwrap();
        }
        new.client().delete_bucket(bucket).await.unwrap();
    }
    go_on_and_trim(&new, "live").await;
    ok(&new, &store, "restore --keep").await;
    assert_eq!(new.client().buckets().await.unwrap(), ["live", "tapes"]);
    assert_eq!(contents(&new, "tapes").await, contents(&source, "tapes").await);
    ok(&new, &store, "run").await;
    ok(&new, &store, "prune --keep 1 --drop-branches").await;
    assert!(objects(&store, "parts/").await.is_empty());
}

#[tokio::test]
async fn a_delete_after_a_killed_part_stays_and_casts_no_doubt_on_other_buckets() {
    let ((source, store), new) = (backed_up().await, empty_cluster().await);
    let part =
        Stalled::by_source((&new, &store), "restore --only live --parallel 1", "PUT /live/3");
    part.await.kill_and_deliver().await;
    new.client().delete("live", "3").await.unwrap();
    new.client().trim(u64::MAX).await.unwrap();
    let whole = Stalled::by_source((&new, &store), "restore --keep --parallel 1", "PUT /news/1");
    whole.await.kill_and_deliver().await;
    leaves_out(&new, &store, "restore --keep").await;
    assert!(new.client().get("live", "3").await.unwrap().is_none());
    for bucket in ["archive", "news", "tapes"] {
        assert_eq!(contents(&new, bucket).await, contents(&source, bucket).await, "{bucket}");
    }
}
