//! One bucket's lifecycle rules do not hold up another's, or keep the leader busy in vain.

use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, stream};
use shardwright_client::{Expiry, LogOp, LogQuery};
use tokio::time::sleep;

use super::raw::{assert_status, send};
use crate::harness::monitoring::total;
use crate::harness::{BUCKET, Cluster, eventually};

#[tokio::test]
async fn a_bucket_with_many_rules_gets_no_more_turns_at_expiry_than_one_with_a_single_rule() {
    let cluster = Cluster::new(3).await;
    let client = cluster.client();
    client.create_bucket("greedy").await.unwrap();
    client.put(BUCKET, "segment", "").await.unwrap();
    let rule = |prefix: String| Expiry { prefix, after_s: 1 };
    let rules: Vec<_> = (0..1000).map(|number| rule(format!("{number:03}"))).collect();
    let put = async |rule: &Expiry| drop(client.put("greedy", &rule.prefix, "").await.unwrap());
    stream::iter(&rules).for_each_concurrent(64, put).await;
    // All of these objects are to be due as soon as they have rules.
    sleep(Duration::from_secs(3)).await;

    client.set_expiries("greedy", &rules).await.unwrap();
    client.set_expiries(BUCKET, &[rule(String::new())]).await.unwrap();
    let since = LogQuery::from(client.append("both have rules").await.unwrap());
    eventually("the segment to expire", async || {
        client.head(BUCKET, "segment").await?.is_none().then_some(()).context("it is there")
    })
    .await;
    let lines = client.read_log(LogQuery { limit: Some(2000), ..since }).await.unwrap();
    let deletes = lines.iter().filter(|line| line.op == LogOp::Delete);
    let earlier = deletes.map(|line| line.bucket.as_deref()).position(|at| at == Some(BUCKET));
    // It may even have expired before the append.
    assert!(earlier < Some(10), "it waited for {earlier:?} of the other bucket's rules");
}

/// An upload's row is its key, a zero byte and its id.
#[tokio::test]
async fn a_rule_whose_prefix_ends_in_a_zero_byte_does_not_propose_for_ever() {
    let cluster = Cluster::new(3).await;
    let mut rules = String::new();
    for number in 0..100 {
        assert_status(&send(&cluster, &format!("POST /{BUCKET}/{number}?uploads="), "").await, 200);
        rules += &format!(
            "<Rule><ID>seconds:{number}</ID><Status>Enabled</Status><Prefix>{number}\0</Prefix>\
             <AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>\
             </AbortIncompleteMultipartUpload></Rule>"
        );
    }
    let rules = format!("<LifecycleConfiguration>{rules}</LifecycleConfiguration>");
    assert_status(&send(&cluster, &format!("PUT /{BUCKET}?lifecycle="), &rules).await, 200);
    let before = total(&cluster, &[0], "applied_index").await;
    eventually("each rule to be searched five times", async || {
        let reads = total(&cluster, &cluster.all(), "expiry_reads_total").await;
        (reads >= 500).then_some(()).context("too few rows have been read")
    })
    .await;
    let records = total(&cluster, &[0], "applied_index").await - before;
    assert!(records < 100, "the idle cluster applied {records} records");
}
