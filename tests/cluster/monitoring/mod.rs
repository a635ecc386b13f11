//! Watching a cluster: through its monitoring routes, its status and its logs.

mod logs;

use shardwright_client::{NodeState, Status};

use crate::harness::monitoring::{ELSEWHERE, curl, token, two_sets_of_three};
use crate::harness::{BUCKET, Cluster, KIB, Value};

#[tokio::test]
async fn the_routes_are_open_on_loopback_and_elsewhere_need_a_token_that_opens_nothing_else() {
    let mut cluster = Cluster::new(3).await;
    let (token, keys, host) =
        (token(&cluster), cluster.credentials(), format!("Host: {ELSEWHERE}"));
    let (bearer, user) = (format!("Authorization: Bearer {token}"), format!("me:{token}"));
    let key = format!("{}:{}", keys.access_key, keys.secret_key);
    // Watching is wanted most when there is no majority.
    cluster.kill(&[1, 2]);
    let url = |path: &str| format!("http://{}/{path}", cluster.endpoint(0));
    for route in ["shardwright/metrics", "shardwright/", "shardwright/?json"] {
        for (arguments, status) in [
            (&[][..], 200),
            (&["-H", &host], 401),
            (&["-H", "X-Forwarded-For: 192.0.2.1"], 401),
            (&["-H", &host, "-H", &bearer], 200),
            (&["-H", &host, "-H", "Authorization: Bearer guess"], 403),
            (&["-H", &host, "--user", &user], 200),
            (&["-H", &host, "--user", "me:guess"], 401),
            (&["-H", &host, "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", &key], 200),
        ] {
            // Older versions of curl sign a parameter without a value wrongly.
            let route = route.replace("json", "json=1");
            assert_eq!(curl(&url(&route), arguments).await.0, status, "{route} {arguments:?}");
        }
    }
    for path in ["shardwright/log", "shardwright/keys", BUCKET] {
        assert_eq!(curl(&url(path), &[]).await.0, 403, "{path}");
        assert_eq!(curl(&url(path), &["-H", &bearer]).await.0, 403, "{path}");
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
    // It runs, but cannot be repaired from one server alone, so it must go on counting.
    cluster.kill(&[4]);
    cluster.wipe(&[3]);
    cluster.start(&[3]);
    let is_back = |status: &Status| {
        let states = [3, 4].map(|id| status.nodes[id].state);
        states == [NodeState::Recovering, NodeState::Down]
    };
    assert_eq!(spare(&cluster.until(0, "a rejoin", is_back).await), (-1, vec![1, -1]));
}
