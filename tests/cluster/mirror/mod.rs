//! `shardwright mirror`, from one cluster to another.

mod bad_keys;
mod expiry;
mod filling;
mod late_writes;
mod odd_stores;
mod old_disks;
mod own_etags;
mod owners;
pub mod proxy;
mod recovered;
mod stores;
mod unanswered;
mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use anyhow::ensure;
use futures::future::join_all;
use rustix::process::Signal;
use shardwright_api::BucketConfig;
use shardwright_client::{Expiry, LogOp, LogQuery};

use crate::harness::mirror::{
    self, assert_same, caught_up, progress, put_with_headers, start, tags, write_every_kind,
};
use crate::harness::{BUCKET, Cluster, Load, eventually, shardwright, succeeds};

/// What a key holds, as text.
pub async fn value(cluster: &Cluster, key: &str) -> Option<String> {
    let object = cluster.client().get(BUCKET, key).await.unwrap()?;
    Some(String::from_utf8(object.bytes.into()).unwrap())
}

pub async fn put(cluster: &Cluster, keys: &str, value: &'static str) {
    for key in keys.split(' ') {
        cluster.client().put(BUCKET, key, value).await.unwrap();
    }
}

/// Returns its ETag, which is not the MD5 of its bytes.
pub async fn put_in_one_part(cluster: &Cluster, key: &str, value: &'static str) -> String {
    let client = cluster.client();
    let upload = client.begin_upload(BUCKET, key, None).await.unwrap();
    let part = client.put_part(&upload, 1, value).await.unwrap();
    client.complete_upload(&upload, &[part], Default::default()).await.unwrap().etag
}

/// Each word is a key, `=` and its value. A key without a value must not exist.
pub async fn assert_holds(cluster: &Cluster, expected: &str) {
    for word in expected.split_whitespace() {
        let (key, expected) =
            word.split_once('=').map_or((word, None), |(key, it)| (key, Some(it)));
        assert_eq!(value(cluster, key).await.as_deref(), expected, "{key}");
    }
}

/// A cluster whose values are in its second set, so that they outlive the voters' disks.
pub async fn with_dedicated_voters() -> Cluster {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    cluster.client().drain_set(0).await.unwrap();
    cluster.settled().await;
    cluster
}

/// Copies the disk of a cluster of one server.
pub async fn keep_disk(cluster: &mut Cluster) {
    cluster.kill(&[0]);
    cluster.back_up(0);
    restart(cluster).await;
}

/// Takes it back to that copy, unnoticed.
pub async fn go_back(cluster: &mut Cluster) {
    cluster.kill(&cluster.running());
    cluster.site.remove_bookmark(0);
    cluster.restore(0);
    restart(cluster).await;
}

/// Has a cluster of one server go through `cluster recover`.
pub async fn recover(cluster: &mut Cluster) {
    cluster.kill(&cluster.running());
    succeeds(shardwright("cluster recover --from 0 --yes --dir").arg(cluster.site.dir())).await;
    restart(cluster).await;
    cluster.settled().await;
}

async fn restart(cluster: &mut Cluster) {
    cluster.start(&[0]);
    cluster.serving().await;
}

/// The command that copies `source` to `copy` at another address, such as a proxy's.
fn command_through(source: &Cluster, (to, copy): (&str, &Cluster), options: &str) -> Command {
    mirror::command(source, (to, &copy.credentials()), options)
}

fn command(source: &Cluster, copy: &Cluster, options: &str) -> Command {
    let endpoints: Vec<_> = copy.all().into_iter().map(|id| copy.endpoint(id)).collect();
    mirror::command(source, (&endpoints.join(","), &copy.credentials()), options)
}

async fn assert_copied(source: &Cluster, copy: &Cluster) {
    assert_same((&source.client(), BUCKET), (&copy.client(), BUCKET)).await;
}

/// Checks the mirror's promise: each key of the copy is as the source had it at the position that
/// the mirror calls complete, or at a later one.
async fn assert_complete_as_claimed(source: &Cluster, copy: &Cluster) {
    let complete = progress(source).unwrap()["complete"].as_u64().unwrap();
    let copied = tags(&copy.client(), BUCKET).await;
    let everything = LogQuery { limit: Some(1 << 30), ..LogQuery::from(1) };
    let lines =
        eventually("the log", async || Ok(source.client().read_log(everything).await?)).await;
    let mut allowed: BTreeMap<String, BTreeSet<Option<String>>> = BTreeMap::new();
    for line in lines.into_iter().filter(|line| matches!(line.op, LogOp::Put | LogOp::Delete)) {
        let states = allowed.entry(line.key.unwrap()).or_insert([None].into());
        if line.position <= complete {
            states.clear();
        }
        states.insert(line.etag);
    }
    assert!(copied.keys().all(|key| allowed.contains_key(key)));
    for (key, states) in allowed {
        let held = copied.get(&key).cloned();
        assert!(
            states.contains(&held),
            "at {complete}, {key} holds {held:?} and not one of {states:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_copies_what_was_there_and_then_follows_writes_deletes_expiry_and_new_buckets() {
    let (source, copy) = (Cluster::new(3).await, Cluster::new(1).await);
    let client = source.client();
    write_every_kind(&source, "before/").await;
    let mut command = shardwright("mirror --to-cluster");
    command.arg(copy.site.dir()).arg("--state").arg(source.site.path("mirror"));
    let mut mirror = start(&source, command.arg("--cluster").arg(source.site.dir()));
    caught_up(&source).await;
    assert_copied(&source, &copy).await;

    write_every_kind(&source, "after/").await;
    put_with_headers(&source, "before/headers", "2").await;
    client.delete(BUCKET, "before/film").await.unwrap();
    client
        .set_expiries(BUCKET, &[Expiry { prefix: "before/a/".into(), after_s: 1 }])
        .await
        .unwrap();
    eventually("an expiry", async || {
        ensure!(client.head(BUCKET, "before/a/b/c").await?.is_none());
        Ok(())
    })
    .await;
    // The mirror must not be kept waiting for a key that has been deleted.
    client.set_wait(BUCKET, BucketConfig::MAX_WAIT_S).await.unwrap();
    client.delete(BUCKET, "before/empty").await.unwrap();
    client.create_bucket("later").await.unwrap();
    client.put("later", "key", "value").await.unwrap();
    let complete = caught_up(&source).await;
    assert_copied(&source, &copy).await;
    assert_same((&client, "later"), (&copy.client(), "later")).await;
    let (_, headers) =
        copy.client().head_with_metadata(BUCKET, "before/headers").await.unwrap().unwrap();
    let expected = [Some("2"), Some("video/mp2t"), Some("max-age=5")];
    assert_eq!(
        ["x-amz-meta-take", "content-type", "cache-control"].map(|it| headers.get(it)),
        expected
    );

    mirror.signal(Signal::TERM);
    assert!(mirror.exit().await.success());
    let log = fs::read_to_string(source.site.path("mirror.log")).unwrap();
    assert!(
        log.contains(&format!("complete up to position {complete}, ")) && log.contains("s behind"),
        "{log}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_is_as_complete_as_it_claims_while_it_and_servers_of_both_sides_are_killed() {
    let (mut source, mut copy) = (Cluster::new(3).await, Cluster::new(3).await);
    let mut load = Load::start(&source).await;
    // With so few workers, the copying falls behind the log that the mirror has read.
    let mut command = command(&source, &copy, "--parallel 4");
    let mut mirror = start(&source, &mut command);
    caught_up(&source).await;
    let mut watch = async |source: &Cluster, copy: &Cluster| {
        for _ in 0..4 {
            load.advance(50).await;
            assert_complete_as_claimed(source, copy).await;
        }
    };
    watch(&source, &copy).await;
    for round in 0..4 {
        let leader = source.leader().await;
        source.kill(&[leader]);
        watch(&source, &copy).await;
        source.start(&[leader]);
        source.recovered().await;
        if round > 0 {
            let leader = copy.leader().await;
            copy.kill(&[leader]);
            watch(&source, &copy).await;
            drop(mirror);
            copy.start(&[leader]);
            copy.recovered().await;
            watch(&source, &copy).await;
            mirror = start(&source, &mut command);
        }
    }
    caught_up(&source).await;
    watch(&source, &copy).await;

    let values = load.finish().await;
    // A write that the load gave up may still be on its way, and must not race the comparison.
    source.kill(&source.all());
    source.start(&source.all());
    source.serving().await;
    caught_up(&source).await;
    assert_copied(&source, &copy).await;
    values.check(&copy.client()).await;
    assert_eq!(mirror.ended(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_mirror_whose_history_is_trimmed_lists_both_stores_and_copies_only_what_differs() {
    let (source, copy) = (Cluster::new(3).await, Cluster::new(1).await);
    let client = source.client();
    // A listing has 1,000 keys in a page.
    let keys: Vec<_> = (0..2500).map(|number| format!("{number:04}")).collect();
    for keys in keys.chunks(100) {
        join_all(keys.iter().map(async |key| client.put(BUCKET, key, "1").await.unwrap())).await;
    }
    put_with_headers(&source, "headers", "1").await;
    client.create_bucket("doomed").await.unwrap();
    client.put("doomed", "key", "value").await.unwrap();
    let once = async || succeeds(&mut command(&source, &copy, "--once")).await;
    once().await;
    assert_copied(&source, &copy).await;

    for keys in keys[900..2100].chunks(100) {
        join_all(keys.iter().map(async |key| client.delete(BUCKET, key).await.unwrap())).await;
    }
    client.put(BUCKET, "2400", "2").await.unwrap();
    client.put(BUCKET, "new", "1").await.unwrap();
    put_with_headers(&source, "headers", "2").await;
    client.delete("doomed", "key").await.unwrap();
    let last = client.delete_bucket("doomed").await.unwrap().unwrap();
    client.trim(last + 1).await.unwrap();
    let report = once().await;
    assert!(report.contains("; 3 copied"), "{report}");
    assert_copied(&source, &copy).await;
    assert!(tags(&copy.client(), "doomed").await.is_empty());
}
