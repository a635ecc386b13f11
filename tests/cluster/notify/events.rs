//! Which events a receiver gets, and what becomes of them when it or the command fails.

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use rustix::process::Signal;
use serde_json::json;
use shardwright_client::{Condition, Versioning};

use super::{ALL, HANG, NOTIFY, REFUSED, Receiver, rule, set_rules, start, until_delivered};
use crate::harness::{BUCKET, Cluster, Process, eventually, expect_failure, shardwright, succeeds};

#[tokio::test]
async fn a_write_is_announced_by_the_rules_and_the_versioning_of_its_own_moment_however_late() {
    let mut cluster = Cluster::formatted_sets(2, 1).await;
    cluster.open().await;
    let (client, receiver) = (cluster.client(), Receiver::new().await);
    let put = async |bucket, key| client.put(bucket, key, "value").await.unwrap();
    client.create_bucket("gone").await.unwrap();
    put("gone", "in/before.ts").await;
    set_rules(&cluster, "gone", &(rule("jobs", ALL, "in/*.ts") + &rule("other", ALL, "*.mp4")))
        .await;
    let first = put("gone", "in/a b+é&\".ts").await;
    for key in ["in/1.mp4", "out/1.ts"] {
        put("gone", key).await;
    }
    let upload = client.begin_upload("gone", "in/parts.ts", None).await.unwrap();
    let part = client.put_part(&upload, 1, "value").await.unwrap();
    client.complete_upload(&upload, &[part], Condition::Always).await.unwrap();
    client.put_if("gone", "in/parts.ts", "refused", Condition::Absent).await.unwrap_err();
    client.delete("gone", "in/parts.ts").await.unwrap();
    set_rules(&cluster, "gone", "").await;
    for object in client.list_all("gone", "").await.unwrap() {
        client.delete("gone", &object.key).await.unwrap();
    }
    client.delete_bucket("gone").await.unwrap();

    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*")).await;
    client.set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let id = put(BUCKET, "v").await.version_id.unwrap();
    let marker = client.delete(BUCKET, "v").await.unwrap().unwrap();
    client.set_tags(BUCKET, "v", &id, "a=b").await.unwrap();
    client.delete_version(BUCKET, "v", &id, false).await.unwrap();
    client.set_versioning(BUCKET, Versioning::Suspended).await.unwrap();
    put(BUCKET, "old").await;
    let expire = format!("bucket expire {BUCKET} old=1s --cluster");
    succeeds(shardwright(&expire).arg(cluster.site.dir())).await;

    // It asks a server without a vote, which gets the lines from a voter.
    let target = format!("jobs=http://me:p%40ss@{}/events?x=1", receiver.address);
    let _notify = start(&cluster, &format!("{target} --endpoints {}", cluster.endpoint(1)));
    receiver.until_has(&cluster, "LifecycleExpiration").await;
    until_delivered(&cluster, "jobs").await;
    let expected = [
        "ObjectCreated:Put in/a+b%2B%C3%A9%26%22.ts",
        "ObjectCreated:CompleteMultipartUpload in/parts.ts",
        "ObjectRemoved:Delete in/parts.ts",
        &format!("ObjectCreated:Put v {id}"),
        &format!("ObjectRemoved:DeleteMarkerCreated v {marker}.deleted"),
        &format!("ObjectRemoved:Delete v {id}"),
        "ObjectCreated:Put old null",
        "LifecycleExpiration:DeleteMarkerCreated old null",
    ];
    assert_eq!(receiver.sorted(), expected);

    let records = receiver.records.lock().unwrap();
    let (record, head) = records.iter().find(|it| it.0.to_string().contains("in/a+b")).unwrap();
    assert!(head.starts_with("POST /events?x=1 ") && head.contains("Basic bWU6cEBzcw=="), "{head}");
    assert!(!NOTIFY.log(&cluster).contains("p%40ss"));
    assert_eq!(record["userIdentity"]["principalId"], cluster.credentials().access_key);
    assert_eq!(
        (&record["eventSource"], &record["awsRegion"]),
        (&json!("aws:s3"), &json!("us-east-1"))
    );
    let s3 = &record["s3"];
    assert_eq!((&s3["configurationId"], &s3["bucket"]["name"]), (&json!("jobs"), &json!("gone")));
    assert_eq!((&s3["object"]["size"], &s3["object"]["eTag"]), (&json!(5), &json!(first.etag)));
    assert_eq!(s3["object"]["sequencer"], format!("{:016X}", first.position.unwrap()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_receiver_delays_only_its_own_queue_and_misses_nothing() {
    // More than the command keeps in memory.
    const COUNT: usize = 22_000;
    let cluster = Cluster::new(1).await;
    let (client, dead, live) = (cluster.client(), Receiver::new().await, Receiver::new().await);
    set_rules(&cluster, BUCKET, &(rule("dead", ALL, "d*") + &rule("live", ALL, "l*"))).await;
    dead.answer(HANG);
    let targets = format!("{} {}", dead.target("dead"), live.target("live"));
    let mut notify = start(&cluster, &targets);
    let delete = async |it| client.delete(BUCKET, &format!("d{it}")).await.unwrap();
    stream::iter(0..COUNT).map(delete).buffer_unordered(64).count().await;
    client.put(BUCKET, "l", "").await.unwrap();
    live.until_has(&cluster, "ObjectCreated:Put l").await;
    let waiting = eventually("its memory to fill", async || {
        let waiting = NOTIFY.metric(&cluster, "waiting_events{queue=\"dead\"}").await?;
        ensure!(waiting >= 20_000.0);
        Ok(waiting)
    });
    assert!(waiting.await < COUNT as f64);

    dead.answer(500);
    NOTIFY.says(&cluster, "it answers 500").await;
    assert!(notify.stop(Signal::TERM).await.success());
    dead.answer(204);
    let _notify = start(&cluster, &targets);
    dead.until_has(&cluster, &format!("ObjectRemoved:Delete d{}", COUNT - 1)).await;
    until_delivered(&cluster, "dead").await;
    assert_eq!((dead.events().len(), live.records.lock().unwrap().len()), (COUNT, 1));
}

#[tokio::test]
async fn a_trim_under_it_stops_it_until_it_is_told_to_list() {
    let cluster = Cluster::new(1).await;
    let (client, receiver) = (cluster.client(), Receiver::new().await);
    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*.ts")).await;
    client.put(BUCKET, "1.ts", "").await.unwrap();
    let mut notify = start(&cluster, &receiver.target("jobs"));
    until_delivered(&cluster, "jobs").await;
    assert!(notify.stop(Signal::TERM).await.success());
    for key in ["2.ts", "2.mp4"] {
        client.put(BUCKET, key, "").await.unwrap();
    }
    client.trim(u64::MAX >> 1).await.unwrap();
    for _ in 0..2 {
        assert_eq!(start(&cluster, &receiver.target("jobs")).exit().await.code(), Some(1));
    }
    NOTIFY.says(&cluster, "ERROR jobs has stopped, since the log was trimmed").await;
    assert_eq!(receiver.sorted(), ["ObjectCreated:Put 1.ts"]);

    let _notify = start(&cluster, &(receiver.target("jobs") + " --from-listing"));
    receiver.until_has(&cluster, "ObjectCreated:Put 2.ts").await;
    client.put(BUCKET, "3.ts", "").await.unwrap();
    until_delivered(&cluster, "jobs").await;
    assert_eq!(receiver.sorted(), [1, 1, 2, 3].map(|it| format!("ObjectCreated:Put {it}.ts")));
}

#[tokio::test]
async fn an_event_that_is_always_refused_holds_up_only_its_own_key() {
    let cluster = Cluster::new(1).await;
    let (client, receiver) = (cluster.client(), Receiver::new().await);
    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*")).await;
    client.put(BUCKET, REFUSED, "").await.unwrap();
    for _ in 0..20 {
        client.put(BUCKET, "other", "").await.unwrap();
    }
    client.delete(BUCKET, "other").await.unwrap();
    let arguments = receiver.target("jobs") + " --connections 1";
    let mut notify = start(&cluster, &arguments);
    receiver.until_has(&cluster, "ObjectRemoved:Delete other").await;
    assert!(receiver.events().len() == 21 && receiver.events().is_sorted());

    // It is not forgotten.
    assert!(notify.stop(Signal::TERM).await.success());
    std::fs::remove_file(cluster.site.path("notify.log")).unwrap();
    let _notify = start(&cluster, &arguments);
    NOTIFY.says(&cluster, &format!("posting {BUCKET}/{REFUSED}")).await;
}

/// With a pause after each refusal, the first would take over ten minutes.
#[tokio::test]
async fn hundreds_of_refused_keys_hold_up_no_other() {
    let cluster = Cluster::new(1).await;
    let (client, receiver) = (cluster.client(), Receiver::new().await);
    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*")).await;
    let put = async |number| client.put(BUCKET, &format!("{REFUSED}-{number}"), "").await.unwrap();
    futures::future::join_all((0..400).map(put)).await;
    let _notify = start(&cluster, &(receiver.target("jobs") + " --connections 1"));
    for key in ["first", "second"] {
        client.put(BUCKET, key, "").await.unwrap();
        receiver.until_has(&cluster, &format!("ObjectCreated:Put {key}")).await;
    }
}

#[tokio::test]
async fn a_delete_whose_line_has_been_trimmed_is_announced_by_a_listing() {
    let cluster = Cluster::new(1).await;
    let (client, receiver) = (cluster.client(), Receiver::new().await);
    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*.ts")).await;
    client.put(BUCKET, "1.ts", "").await.unwrap();
    let arguments = receiver.target("jobs") + " --from-listing";
    let mut notify = start(&cluster, &arguments);
    until_delivered(&cluster, "jobs").await;
    assert!(notify.stop(Signal::TERM).await.success());
    client.delete(BUCKET, "1.ts").await.unwrap();
    client.put(BUCKET, "2.ts", "").await.unwrap();
    client.trim(u64::MAX >> 1).await.unwrap();
    let _notify = start(&cluster, &arguments);
    receiver.until_has(&cluster, "ObjectCreated:Put 2.ts").await;
    until_delivered(&cluster, "jobs").await;
    let found = receiver.sorted().into_iter().find(|it| it == "ObjectRemoved:Delete 1.ts");
    let verdict = found.map(drop).context("the delete is missed");
    expect_failure("listing-announces-no-delete", "the delete is missed", verdict);
}

#[tokio::test]
async fn a_key_for_one_bucket_gets_no_events_that_another_bucket_sends_to_its_queue() {
    let cluster = Cluster::new(1).await;
    let (client, receiver) = (cluster.client(), Receiver::new().await);
    client.create_bucket("other").await.unwrap();
    for bucket in ["other", BUCKET] {
        set_rules(&cluster, bucket, &rule("jobs", ALL, "*.ts")).await;
        client.put(bucket, &format!("{bucket}.ts"), "").await.unwrap();
    }
    let mut create = shardwright(&format!("key create --right write --bucket {BUCKET} --cluster"));
    let key = succeeds(create.arg(cluster.site.dir())).await;
    let arguments = format!(
        "notify {} --state {BUCKET}/state --endpoints {}",
        receiver.target("jobs"),
        cluster.endpoint(0)
    );
    let mut notify = shardwright(&arguments);
    notify.envs(key.lines().filter_map(|it| it.trim_start_matches("export ").split_once('=')));
    let _notify = Process::logged(&mut notify, &cluster.site.path("notify.log"));
    receiver.until_has(&cluster, "ObjectCreated:Put").await;
    client.delete(BUCKET, &format!("{BUCKET}.ts")).await.unwrap();
    receiver.until_has(&cluster, "ObjectRemoved:Delete").await;
    assert_eq!(
        receiver.sorted(),
        ["ObjectCreated:Put", "ObjectRemoved:Delete"].map(|it| format!("{it} {BUCKET}.ts"))
    );
}
