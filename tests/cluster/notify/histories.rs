//! `notify` in a cluster that has been recovered, or restored from a backup.

use super::{ALL, NOTIFY, Receiver, rule, set_rules, start};
use crate::harness::{BUCKET, Cluster, backup, succeeds};
use crate::mirror::recover;

#[tokio::test]
async fn a_queue_that_begins_after_a_recovery_gets_past_it_and_an_older_one_stops() {
    let (mut cluster, receiver) = (Cluster::new(1).await, Receiver::new().await);
    set_rules(&cluster, BUCKET, &rule("jobs", ALL, "*")).await;
    cluster.client().put(BUCKET, "before", "").await.unwrap();
    let mut notify = start(&cluster, &receiver.target("jobs"));
    receiver.until_has(&cluster, "ObjectCreated:Put before").await;
    notify.stop(rustix::process::Signal::TERM).await;
    cluster.settled().await;
    recover(&mut cluster).await;
    cluster.client().put(BUCKET, "after", "").await.unwrap();

    assert_eq!(start(&cluster, &receiver.target("jobs")).exit().await.code(), Some(1));
    let anew = format!("{} --state {BUCKET}/another", receiver.target("jobs"));
    let _notify = NOTIFY.start(&cluster, &anew);
    receiver.until_has(&cluster, "ObjectCreated:Put after").await;
}

/// One head is restored three times, and each of those clusters goes on and is lost in turn.
#[tokio::test]
async fn a_keys_sequencer_rises_through_every_restore() {
    let (source, store) = (Cluster::new(1).await, Cluster::new(1).await);
    let (there, receiver) = ((store.endpoint(0), &store.credentials()), Receiver::new().await);
    set_rules(&source, BUCKET, &rule("jobs", ALL, "film*")).await;
    source.client().put(BUCKET, "film", "first").await.unwrap();
    succeeds(&mut backup::command(&source, there, "run")).await;
    let go_on = async |cluster: &Cluster, name: &str| {
        for _ in 0..20 {
            cluster.client().put(BUCKET, "film", "later").await.unwrap();
        }
        cluster.client().put(BUCKET, name, "").await.unwrap();
        let _notify = start(cluster, &(receiver.target("jobs") + " --connections 1"));
        receiver.until_has(cluster, &format!("ObjectCreated:Put {name}")).await;
    };
    go_on(&source, "film-0").await;
    for (options, number) in ["", "", &format!("--only {BUCKET}")].into_iter().zip(1..) {
        let new = backup::empty_cluster().await;
        succeeds(&mut backup::command(&new, there, &format!("restore {options}"))).await;
        go_on(&new, &format!("film-{number}")).await;
    }
    let sequencers = Vec::from_iter(receiver.events().into_iter().map(|it| it.0));
    assert!(sequencers.len() == 4 * 22 && sequencers.is_sorted(), "{sequencers:?}");
}
