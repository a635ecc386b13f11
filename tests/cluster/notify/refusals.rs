//! Bad rules and bad arguments.

use std::process::Command;

use super::{ALL, NOTIFY, rule, set_rules, try_rules};
use crate::harness::{BUCKET, Cluster, backup, eventually, fails, release_before_last, succeeds};

#[tokio::test]
async fn a_rule_that_cannot_be_honoured_is_refused_and_the_old_ones_stay() {
    let cluster = Cluster::new(1).await;
    let good = rule("jobs", "ObjectCreated:Put ObjectCreated:Copy", "a/*.ts");
    let beside = good.clone()
        + &rule("b", "ObjectRemoved:*", "*")
        + &rule("c", ALL.split(' ').next().unwrap(), "*.mp4");
    set_rules(&cluster, BUCKET, &beside).await;
    let before = cluster.client().notification_rules(BUCKET).await.unwrap();
    assert_eq!((before.len(), before[0].ends()), (3, ("a/", ".ts")));
    let many: String = (100..201).map(|it| rule(&it.to_string(), ALL, &format!("{it}*"))).collect();
    for (rules, status, why) in [
        (good.clone() + &rule("b", ALL, "a/b/*s"), 400, "ambiguously"),
        (good.clone() + &rule("jobs", ALL, "b/*"), 400, "two rules have the id"),
        (good.replace("arn:shardwright:sqs:::", "arn:aws:sqs:us-east-1:1:"), 400, "ARN is"),
        (good.replace(":::jobs", ":::"), 400, "ARN is"),
        (good.replace("suffix", "prefix"), 400, "at most one prefix"),
        (good.replace("suffix", "size"), 400, "prefix or suffix"),
        (good.replace("S3Key", "Prefix"), 400, "MalformedXML"),
        (good.replace("Event>", "Events>"), 400, "MalformedXML"),
        (
            good.replace("Queue>", "Topic>").replace("QueueC", "TopicC"),
            501,
            "only a QueueConfiguration",
        ),
        ("<EventBridgeConfiguration/>".into(), 501, "only a QueueConfiguration"),
        (rule("jobs", "ObjectCreated", "*"), 400, "is not an event"),
        (rule("jobs", "ObjectCreated:Copy", "*"), 501, "so name that too"),
        (rule("jobs", "ObjectTagging:*", "*"), 501, "are announced"),
        (rule("jobs", ALL, &("x".repeat(1025) + "*")), 400, "at most 1024"),
        (many, 400, "at most 100"),
    ] {
        let answer = try_rules(&cluster, BUCKET, &rules).await;
        assert!(answer.0 == status && answer.1.contains(why), "{rules}: {answer:?}");
    }
    assert_eq!(try_rules(&cluster, "mistyped", &good).await.0, 404);
    assert_eq!(cluster.client().notification_rules(BUCKET).await.unwrap(), before);
}

#[tokio::test]
async fn bad_arguments_get_an_error_and_write_nothing() {
    let cluster = Cluster::new(1).await;
    let end = cluster.client().put(BUCKET, "film", "{}").await.unwrap().position.unwrap();
    for (arguments, why) in [
        ("--state @/s", "NAME=URL"),
        ("q=http://127.0.0.1:1", "--state"),
        ("http://127.0.0.1:1 --state @/s", "must be like jobs="),
        ("a/b=http://127.0.0.1:1 --state @/s", "a queue's name"),
        ("q=127.0.0.1:1 --state @/s", "a URL is like"),
        ("q=ftp://127.0.0.1:1 --state @/s", "a URL is like"),
        ("q=http://127.0.0.1:99999 --state @/s", "a port is"),
        ("q=http://127.0.0.1:1 q=http://127.0.0.1:2 --state @/s", "has two URLs"),
        ("q=http://127.0.0.1:1 --state @", "must be like operations/"),
        ("q=http://127.0.0.1:1 --state mistyped/s", "there is no bucket mistyped"),
        ("q=http://127.0.0.1:1 --state @/film", "is not a state of `notify`"),
        ("q=http://127.0.0.1:1 --state @/s --batch 0", "--batch"),
        ("q=http://127.0.0.1:1 --state @/s --receiver-ca missing.pem", "cannot read missing.pem"),
    ] {
        let said = fails(&mut NOTIFY.command(&cluster, &arguments.replace('@', BUCKET))).await;
        assert!(said.contains(why), "{arguments}: {said}");
    }
    assert_eq!(cluster.client().log_end().await.unwrap(), end);
}

#[tokio::test]
async fn rules_wait_for_the_level_that_the_last_release_lacks() {
    let mut cluster = Cluster::formatted(1).await;
    let mut old = Command::new(release_before_last());
    cluster.start_with(0, old.args(["node", "--config"]).arg(cluster.config(0)));
    cluster.serving().await;
    cluster.at(0).create_bucket(BUCKET).await.unwrap();
    cluster.kill(&[0]);
    cluster.start(&[0]);
    cluster.serving().await;
    let (status, text) = try_rules(&cluster, BUCKET, &rule("jobs", ALL, "*")).await;
    assert!(status == 501 && text.contains("cluster upgrade"), "{text}");
    eventually("the raise", async || Ok(cluster.client().raise_level(13, false).await?)).await;
    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*")).await;
}

#[tokio::test]
async fn a_backup_with_rules_is_refused_by_name_before_it_changes_the_last_release() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let there = (store.endpoint(0), &store.credentials());
    set_rules(&source, BUCKET, &rule("jobs", ALL, "*")).await;
    source.client().create_bucket("plain").await.unwrap();
    succeeds(&mut backup::command(&source, there, "run")).await;

    let mut cluster = Cluster::formatted(1).await;
    let mut old = Command::new(release_before_last());
    cluster.start_with(0, old.args(["node", "--config"]).arg(cluster.config(0)));
    cluster.serving().await;
    let complaint = fails(&mut backup::command(&cluster, there, "restore")).await;
    let cause = format!("{BUCKET} has notification rules, which need level 13");
    assert!(complaint.contains(&cause), "{complaint}");
    assert!(cluster.client().buckets().await.unwrap().is_empty());
    succeeds(&mut backup::command(&cluster, there, "restore --only plain")).await;
    assert_eq!(cluster.client().buckets().await.unwrap(), ["plain"]);
}
