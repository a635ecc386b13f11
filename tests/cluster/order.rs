//! One order, whichever servers the clients talk to.

use std::collections::BTreeMap;

use futures::future::join_all;
use shardwright_client::{Condition, LogOp, LogQuery};

use crate::harness::{BUCKET, Cluster, eventually, refusal};

#[tokio::test]
async fn concurrent_appends_through_every_server_form_one_gapless_order() {
    const EACH: usize = 20;
    let cluster = Cluster::new(25).await;
    let append = async |(id, writer)| {
        let (server, mut appended) = (cluster.at(id), Vec::new());
        for count in 0..EACH {
            let value = format!("server {id}, writer {writer}, value {count}");
            let append =
                async || Ok(server.append_once(&value.replace(' ', "-"), value.clone()).await?);
            appended.push((eventually("an append", append).await, value));
        }
        assert!(appended.is_sorted(), "a later append got an earlier position");
        appended
    };
    let writers = cluster.all().into_iter().flat_map(|id| [(id, 0), (id, 1)]);
    let appended: BTreeMap<_, _> =
        join_all(writers.map(append)).await.into_iter().flatten().collect();
    // Creating the bucket took position 1.
    assert!(appended.keys().copied().eq(2..2 + 50 * EACH as u64));

    let query = LogQuery { limit: Some(2000), ..LogQuery::from(2) };
    let log = cluster.client().read_log(query).await.unwrap();
    assert!(log.iter().map(|line| line.position).eq(appended.keys().copied()));
    assert!(log.iter().all(|line| line.op == LogOp::Append));
    let compare = async |id| {
        let server = cluster.at(id);
        assert!(server.read_log(query).await.unwrap() == log, "server {id} has another log");
        for (&position, value) in appended.iter().skip(id).step_by(25) {
            assert_eq!(server.value_at(position).await.unwrap(), value);
        }
    };
    join_all(cluster.all().into_iter().map(compare)).await;
}

#[tokio::test]
async fn racing_conditional_writes_have_one_winner() {
    let cluster = Cluster::new(25).await;
    let servers: Vec<_> = cluster.all().into_iter().map(|id| cluster.at(id)).collect();
    for key in (0..10).map(|round| format!("key-{round}")) {
        // A race to create the key, and then races to replace the winner's value.
        let mut condition = Condition::Absent;
        for lap in 0..3 {
            let value = |id| format!("server {id}, lap {lap}");
            let put = |id: usize| servers[id].put_if(BUCKET, &key, value(id), condition.clone());
            let outcomes = join_all(cluster.all().into_iter().map(put)).await;
            let (mut won, lost): (Vec<_>, Vec<_>) =
                outcomes.into_iter().enumerate().partition(|(_, outcome)| outcome.is_ok());
            assert_eq!(won.len(), 1, "{won:?}");
            lost.into_iter().for_each(|(_, outcome)| assert_eq!(refusal(outcome), 412));

            let (winner, written) = won.remove(0);
            let object = servers[(winner + 1) % 25].get(BUCKET, &key).await.unwrap().unwrap();
            assert_eq!(object.bytes, value(winner));
            assert_eq!(object.info.position, written.unwrap().position);
            condition = Condition::Matches(object.info.etag);
        }
    }
    let log = cluster.client().read_log(LogQuery::from(2)).await.unwrap();
    assert_eq!(log.len(), 30, "the losers must take no position");
}
