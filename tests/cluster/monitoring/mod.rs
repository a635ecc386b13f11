//! Watching a cluster: through its monitoring routes, its status and its logs.

mod access_log;
mod logs;

use anyhow::ensure;
use base64::prelude::{BASE64_STANDARD, Engine};
use shardwright_client::{BucketUsage, NodeState, Status};

use crate::harness::monitoring::{ELSEWHERE, token, two_sets_of_three, watch};
use crate::harness::{BUCKET, Cluster, KIB, Request, Value, eventually, shardwright, succeeds};

#[tokio::test]
async fn the_routes_need_a_token_that_opens_nothing_else() {
    let mut cluster = Cluster::new(3).await;
    let (token, key) = (token(&cluster), cluster.credentials());
    let bearer = |token: &str| format!("Authorization: Bearer {token}");
    let basic = |password: &str| {
        format!("Authorization: Basic {}", BASE64_STANDARD.encode(format!("me:{password}")))
    };
    let endpoint = cluster.endpoint(0).to_string();
    let local = |path: &str| Request::get(&format!("http://{endpoint}/{path}"));
    assert_eq!(local(BUCKET).send().await.0, 403);
    assert_eq!(local(BUCKET).header(&bearer(&token)).send().await.0, 403);
    // Monitoring must work without a majority, since that is when it is needed most.
    cluster.kill(&[1, 2]);
    let remote = |path: &str| local(path).header(&format!("Host: {ELSEWHERE}"));
    for route in ["shardwright/metrics", "shardwright/", "shardwright/?json"] {
        for (case, request, status) in [
            ("on loopback", local(route), 401),
            ("from elsewhere", remote(route), 401),
            ("through a proxy", local(route).header("X-Forwarded-For: 192.0.2.1"), 401),
            ("with the token", remote(route).header(&bearer(&token)), 200),
            ("with a wrong token", remote(route).header(&bearer("guess")), 403),
            ("with the token as a password", remote(route).header(&basic(&token)), 200),
            ("with a wrong password", remote(route).header(&basic("guess")), 401),
            ("with a signature", remote(route).signed(&key), 200),
        ] {
            assert_eq!(request.send().await.0, status, "{route} {case}");
        }
    }
    for path in ["shardwright/log", "shardwright/keys"] {
        assert_eq!(local(path).send().await.0, 403, "{path}");
        assert_eq!(local(path).header(&bearer(&token)).send().await.0, 403, "{path}");
    }
    // Once it knows that it is alone, a server cannot rule out that the bucket has been opened.
    for request in [local(BUCKET), local(BUCKET).header(&bearer(&token))] {
        assert!(matches!(request.send().await.0, 403 | 503));
    }
}

#[tokio::test]
async fn any_server_tells_the_traffic_of_all_and_how_many_failures_each_set_can_bear() {
    let mut cluster = two_sets_of_three().await;
    let spare = |status: &Status| {
        let of_sets: Vec<_> = status.sets.iter().map(|set| set.spare_failures).collect();
        (status.spare_failures, of_sets)
    };
    cluster.until(5, "all to be up", |status| spare(status) == (1, vec![1, 1])).await;

    let (writer, reader) = (cluster.client_of(&[1]), cluster.client_of(&[4]));
    let traffic = tokio::spawn(async move {
        loop {
            writer.put(BUCKET, "key", Value::fresh(10 * KIB).bytes()).await.unwrap();
            reader.get(BUCKET, "key").await.unwrap();
        }
    });
    let is_busy =
        |status: &Status| status.traffic.writes.requests.min(status.traffic.reads.requests) > 0;
    let Status { traffic: all, sets, .. } = cluster.until(5, "traffic", is_busy).await;
    traffic.abort();
    assert_eq!((all.writes, all.reads), (sets[0].traffic.writes, sets[1].traffic.reads));
    for flow in [all.writes, all.reads] {
        assert_eq!(flow.bytes.div_ceil(10 * KIB as u64).abs_diff(flow.requests) / 2, 0, "{flow:?}");
        assert!(flow.p50_us.is_some() && flow.p50_us <= flow.p99_us, "{flow:?}");
    }

    cluster.kill(&[3]);
    cluster.until(0, "one failure", |status| spare(status) == (0, vec![1, 0])).await;
    // The wiped server runs but cannot be repaired, so it must still count as a failure.
    cluster.kill(&[4]);
    cluster.wipe(&[3]);
    cluster.start(&[3]);
    // The third has lost all its peers, so it too counts for a moment, while it checks itself.
    let is_back = |status: &Status| {
        let states = [3, 4, 5].map(|id| status.nodes[id].state);
        states == [NodeState::Recovering, NodeState::Down, NodeState::Up]
    };
    assert_eq!(spare(&cluster.until(0, "a rejoin", is_back).await), (-1, vec![1, -1]));
}

#[tokio::test]
async fn any_server_tells_what_each_bucket_holds_and_only_the_leader_exports_it() {
    let mut cluster = two_sets_of_three().await;
    let client = cluster.client();
    client.create_bucket("empty").await.unwrap();
    for (key, size) in [("a", 5000), ("b", 300), ("a", 2000), ("c", 70)] {
        client.put(BUCKET, key, Value::fresh(size).bytes()).await.unwrap();
    }
    client.delete(BUCKET, "c").await.unwrap();
    client.append(Value::fresh(KIB).bytes()).await.unwrap();
    let usage = |name: &str, objects, bytes| BucketUsage {
        name: name.into(),
        objects,
        bytes,
        ..Default::default()
    };
    let mut expected = vec![usage("empty", 0, 0), usage(BUCKET, 2, 2300)];
    expected.sort_by(|one, other| one.name.cmp(&other.name));
    let is_right = |status: &Status| status.buckets.as_ref() == Some(&expected);
    for id in cluster.all() {
        cluster.until(id, "the buckets' usage", is_right).await;
    }
    let text = succeeds(shardwright("status --cluster").arg(cluster.site.dir())).await;
    assert!(text.contains(&format!("2     2.3 kB  {BUCKET}\n")), "{text}");

    let series = format!("shardwright_bucket_bytes{{bucket=\"{BUCKET}\"}} 2300\n");
    eventually("one server to export the usage", async || {
        let (leader, mut exporters) = (cluster.leader().await, Vec::new());
        for id in cluster.all() {
            exporters.extend(watch(&cluster, id, "metrics").await.contains(&series).then_some(id));
        }
        ensure!(exporters == [leader], "{exporters:?} do, and {leader} leads");
        Ok(())
    })
    .await;

    // The counts are stored, and a voter needs no majority to read them.
    cluster.kill(&cluster.all());
    cluster.start(&cluster.set(0));
    cluster.until(0, "the usage after a restart", is_right).await;
    cluster.kill(&[1, 2]);
    cluster
        .until(0, "the usage without a majority", |it| it.problem.is_some() && is_right(it))
        .await;
}
