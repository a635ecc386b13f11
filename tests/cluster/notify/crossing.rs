//! `notify` among the other features, while it, its receiver and the servers fail at random.

use std::collections::BTreeMap;

use rustix::process::Signal;
use shardwright_client::{DefaultRetention, Period, RetentionMode, Versioning};

use super::{ALL, HANG, NOTIFY, Receiver, rule, set_rules, start, until_delivered};
use crate::harness::{BUCKET, Cluster, backup, eventually, mirror, random, shardwright, succeeds};

const STEPS: usize = 40;

async fn run(cluster: &Cluster, arguments: &str) {
    succeeds(shardwright(arguments).arg("--cluster").arg(cluster.site.dir())).await;
}

/// Waits until the state has a bookmark past this position.
async fn until_saved(cluster: &Cluster, position: u64) {
    eventually("a bookmark", async || {
        let state = cluster.client().get(BUCKET, "state").await?;
        let state: serde_json::Value =
            serde_json::from_slice(&state.map(|it| it.bytes).unwrap_or_default())?;
        let saved = state["notified"]["jobs"]["position"].as_u64();
        anyhow::ensure!(saved >= Some(position), "{saved:?}\n{}", NOTIFY.log(cluster));
        Ok(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_write_is_announced_in_order_under_kills_with_versions_locks_quotas_expiry_trims_a_mirror_and_a_restore()
 {
    let mut cluster = Cluster::new(3).await;
    let (store, client, receiver) =
        (Cluster::new(1).await, cluster.client(), Receiver::new().await);
    let retention = DefaultRetention { mode: RetentionMode::Compliance, period: Period::Days(1) };
    let kinds = [Versioning::Off, Versioning::Enabled, Versioning::Locked(Some(retention))];
    let count = random::within(1..=3);
    for versioning in kinds.into_iter().take(count).skip(1) {
        client.set_versioning(BUCKET, versioning).await.unwrap();
    }
    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*")).await;
    run(&cluster, &format!("bucket expire {BUCKET} brief=1s")).await;
    let there = (store.endpoint(0), &store.credentials());
    let _mirror = mirror::start(&cluster, &mut mirror::command(&cluster, there, BUCKET));
    let arguments = format!("{} --batch {}", receiver.target("jobs"), random::within(1..5));
    let mut copies = [start(&cluster, &arguments), start(&cluster, &arguments)];

    let mut expected = BTreeMap::new();
    let mut write = async || {
        let key = ["a", "b", "c", "d", "brief"][random::within(0..5)];
        if random::chance(0.3) {
            let event = if count > 1 { "DeleteMarkerCreated" } else { "Delete" };
            let position = client.delete(BUCKET, key).await.unwrap().unwrap();
            expected.insert(position, format!("ObjectRemoved:{event} {key}"));
        } else if let Ok(written) = client.put(BUCKET, key, "value").await {
            let id = written.version_id.unwrap_or_default();
            expected.insert(written.position.unwrap(), format!("ObjectCreated:Put {key} {id}"));
        }
    };
    for _ in 0..STEPS {
        let which = random::within(0..2);
        match random::within(0..12) {
            0 => copies[which] = start(&cluster, &arguments),
            1 => {
                // The other takes over, and this one wakes believing that it still has the turn.
                copies[which].pause();
                write().await;
                receiver.answer(200);
                until_saved(&cluster, client.log_end().await.unwrap()).await;
                copies[which].signal(Signal::CONT);
            }
            2..=4 => receiver.answer([200, 200, 400, 503, HANG][random::within(0..5)]),
            5 => {
                // Even a copy that has been paused may not be behind a trim.
                receiver.answer(200);
                let end = client.log_end().await.unwrap();
                until_saved(&cluster, end).await;
                for copy in &mut copies {
                    assert!(copy.stop(Signal::TERM).await.success(), "{}", NOTIFY.log(&cluster));
                }
                client.trim(end).await.unwrap();
                copies = [start(&cluster, &arguments), start(&cluster, &arguments)];
            }
            6 => {
                run(&cluster, &format!("bucket quota {BUCKET} --bytes 1")).await;
                write().await;
                run(&cluster, &format!("bucket quota {BUCKET} --bytes none")).await;
            }
            7 => {
                let server = [random::within(0..3)];
                cluster.kill(&server);
                cluster.start(&server);
            }
            _ => {}
        }
        for _ in 0..random::within(0..10) {
            write().await;
        }
    }
    receiver.answer(200);
    client.put(BUCKET, "kept", "").await.unwrap();
    client.put(BUCKET, "brief-last", "").await.unwrap();
    let expiry = if count > 1 { "DeleteMarkerCreated" } else { "Delete" };
    receiver.until_has(&cluster, &format!("LifecycleExpiration:{expiry} brief-last")).await;
    until_saved(&cluster, client.log_end().await.unwrap()).await;
    drop(copies);

    let (mut events, mut latest) = (BTreeMap::new(), BTreeMap::new());
    for (position, text) in receiver.events() {
        let key = text.split(' ').nth(1).unwrap().to_owned();
        assert!(!key.starts_with("state"), "{text}");
        assert!(latest.insert(key, position) < Some(position), "{text} has come late");
        assert!(events.insert(position, text).is_none(), "{position} has two events");
    }
    for (position, text) in expected {
        let event = events.remove(&position).unwrap_or_default();
        assert!(event.starts_with(text.trim()), "{position} is {text}, and not {event:?}");
    }
    let is_expected =
        |it: &String| it.starts_with("Lifecycle") || it.contains("kept") || it.contains("-last");
    assert!(events.values().all(is_expected), "{events:?}");

    // The mirror has no rules. A restore keeps them, but not the history that the bookmark is in.
    mirror::caught_up(&cluster).await;
    assert_eq!(store.client().notification_rules(BUCKET).await.unwrap(), []);
    succeeds(&mut backup::command(&cluster, there, "run")).await;
    let restored = backup::empty_cluster().await;
    succeeds(&mut backup::command(&restored, there, "restore")).await;
    let receiver = Receiver::new().await;
    for site in [&store, &restored] {
        assert_eq!(start(site, &receiver.target("jobs")).exit().await.code(), Some(1));
        NOTIFY.says(site, "jobs has stopped").await;
    }
    let _notify = start(&restored, &(receiver.target("jobs") + " --from-listing"));
    receiver.until_has(&restored, "ObjectCreated:Put kept").await;
    restored.client().put(BUCKET, "new", "").await.unwrap();
    until_delivered(&restored, "jobs").await;
    assert!(receiver.sorted().iter().any(|it| it.starts_with("ObjectCreated:Put new")));
}
