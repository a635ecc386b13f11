//! How fronts and the Rust client choose servers, and hedge.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use shardwright_client::{Client, LogQuery, Route, SingleClient};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use super::Origin;
use crate::harness::front::Front;
use crate::harness::monitoring::{total, watch};
use crate::harness::{
    BUCKET, Cluster, PATIENCE, Request, Value, eventually, last_release, shardwright, succeeds,
};

const SEGMENT_BYTES: usize = 100_000;
const DECLINED_PUTS: &str = r#"requests_total{operation="put",status="421"}"#;

fn client_of(front: &Front, cluster: &Cluster) -> SingleClient {
    SingleClient::single(&front.address, &cluster.credentials()).unwrap()
}

/// The status of a signed request with this word in its steering header, and the answer's referral.
async fn ask(cluster: &Cluster, id: usize, method: &str, key: &str, word: &str) -> (u16, String) {
    let url = format!("http://{}/{BUCKET}/{key}", cluster.endpoint(id));
    let request = Request::new(method, &url).signed(&cluster.credentials());
    let answer = request.header(&format!("shardwright-steering: {word}")).begin().await;
    let text = |name| answer.headers().get(name).map_or("", |it| it.to_str().unwrap()).to_owned();
    assert!(text("shardwright-steering").starts_with(&format!("{id} ")));
    (answer.status().as_u16(), text("shardwright-referral"))
}

#[tokio::test]
async fn a_server_refers_only_those_who_ask_for_it_and_may_read() {
    let origin = Origin::new("").await;
    let (cluster, value) = (&origin.cluster, Value::fresh(SEGMENT_BYTES).bytes());
    eventually("a referral", async || {
        for key in ["a.ts", "a.m3u8"] {
            cluster.at(1).put(BUCKET, key, value.clone()).await?;
        }
        ensure!(ask(cluster, 0, "GET", "a.ts", "prompt").await.0 == 200);
        ensure!(ask(cluster, 0, "GET", "a.ts", "nearest").await == (421, "1".into()));
        Ok(())
    })
    .await;
    for (id, method, key) in [(1, "GET", "a.ts"), (0, "HEAD", "a.ts"), (0, "GET", "a.m3u8")] {
        assert_eq!(ask(cluster, id, method, key, "nearest").await.0, 200);
    }
    let stranger = Request::get(&format!("http://{}/{BUCKET}/a.ts", cluster.endpoint(0)));
    assert_eq!(stranger.header("shardwright-steering: nearest").send().await.0, 403);

    for setting in ["wait BUCKET 300s --prefix waits/", "stream BUCKET live/"] {
        let mut command = shardwright(&format!("bucket {}", setting.replace("BUCKET", BUCKET)));
        succeeds(command.arg("--cluster").arg(cluster.site.dir())).await;
    }
    cluster.at(0).buckets().await.unwrap();
    for (method, key) in [("GET", "waits/a.ts"), ("PUT", "live/a.ts")] {
        assert_eq!(ask(cluster, 0, method, key, "prompt").await, (421, "not-prompt".into()));
    }
    assert!(origin.stored("a.ts").await.is_none());

    // A front has such a read wait, and tells its client nothing of all this.
    let get = Request::get(&origin.front.url(&format!("/{BUCKET}/waits/a.ts")));
    let put = async {
        eventually("the wait", async || {
            ensure!(total(cluster, &cluster.all(), "waiting_reads").await == 1);
            Ok(())
        })
        .await;
        cluster.client().put(BUCKET, "waits/a.ts", "late").await.unwrap();
    };
    let (answer, _) = tokio::join!(get.signed(&cluster.credentials()).begin(), put);
    assert!(answer.status() == 200 && !answer.headers().contains_key("shardwright-steering"));
    assert_eq!(origin.front.metric("hedges_total").await, 0);
}

#[tokio::test]
async fn a_front_finds_the_server_that_took_a_segment_without_it() {
    let origin = Origin::new("").await;
    let (reader, mut number) = (client_of(&origin.front, &origin.cluster), 0);
    eventually("a referral", async || {
        number += 1;
        let (key, value) = (format!("{number}.ts"), Value::fresh(SEGMENT_BYTES).bytes());
        origin.cluster.at(number % 3).put(BUCKET, &key, value.clone()).await?;
        assert!(reader.get(BUCKET, &key).await.unwrap().unwrap().bytes == value);
        ensure!(origin.front.metric("referrals_total").await >= 3);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn a_segment_goes_on_from_a_server_that_others_have_made_busy() {
    let cluster = Cluster::tuned(3, &[("link_mbit", 40)]).await;
    let (front, steered) =
        (Front::start(&cluster.site, "").await, cluster.client().routing_by_key());
    let mut create = shardwright(&format!("token create --bucket {BUCKET} --prefix live/"));
    let token = succeeds(create.arg("--cluster").arg(cluster.site.dir())).await;
    let declined = async || {
        let mut counts = Vec::new();
        for id in cluster.all() {
            let metrics = watch(&cluster, id, "metrics").await;
            counts.push(metrics.lines().find(|it| it.contains(DECLINED_PUTS)).map(str::to_owned));
        }
        counts
    };
    let mut number = 0;
    for way in ["signed", "token", "client"] {
        let before = declined().await;
        eventually("a declined put", async || {
            number += 1;
            let (key, value) = (format!("live/{number}.ts"), Value::fresh(SEGMENT_BYTES).bytes());
            for id in cluster.all() {
                cluster.at(id).put(BUCKET, "other.ts", value.clone()).await?;
            }
            if way == "token" {
                let put = Request::new("PUT", &front.url(&format!("/{BUCKET}/{key}")));
                let put = put.header(&format!("authorization: Bearer {}", token.trim()));
                let put = put.header(&format!("content-length: {SEGMENT_BYTES}"));
                assert_eq!(put.chunked(value.clone()).send().await.0, 200);
            } else if way == "signed" {
                client_of(&front, &cluster).put(BUCKET, &key, value.clone()).await.unwrap();
            } else {
                steered.put(BUCKET, &key, value.clone()).await.unwrap();
            }
            assert!(cluster.client().get(BUCKET, &key).await?.unwrap().bytes == value);
            ensure!(declined().await != before);
            Ok(())
        })
        .await;
    }
    assert!(cluster.all().into_iter().all(|id| !cluster.log(id).contains("status=421")));
}

#[tokio::test]
async fn a_server_that_does_not_vote_refers_too() {
    let mut cluster = Cluster::formatted_sets(2, 3).await;
    cluster.open().await;
    let value = Value::fresh(SEGMENT_BYTES).bytes();
    eventually("a referral", async || {
        cluster.at(4).put(BUCKET, "a.ts", value.clone()).await?;
        ensure!(ask(&cluster, 3, "GET", "a.ts", "nearest").await == (421, "4".into()));
        Ok(())
    })
    .await;
    for (id, word) in [(4, "nearest"), (3, "prompt")] {
        assert_eq!(ask(&cluster, id, "GET", "a.ts", word).await.0, 200);
    }
}

#[tokio::test]
async fn a_client_hedges_between_fronts_and_a_frozen_ones_copies_undo_nothing() {
    let cluster = Cluster::new(3).await;
    let mut fronts = Vec::new();
    for _ in 0..2 {
        fronts.push(Front::start(&cluster.site, "").await);
        std::fs::remove_file(cluster.site.path("front.log")).unwrap();
    }
    // Only a hedge can end a request at the frozen front.
    let config = cluster.credentials().with_timeout(Duration::from_secs(3600));
    let client = Client::new(&[&fronts[0].address, &fronts[1].address], &config).unwrap();
    let (client, mut wanted) = (client.routing_by_key(), BTreeMap::new());
    for number in 0..60 {
        if number == 54 {
            fronts[0].process.pause();
        }
        timeout(PATIENCE, churn(&client, number.to_string(), &mut wanted)).await.unwrap();
    }
    fronts[0].process.signal(Signal::CONT);
    fronts[0].until("spooled_writes", 0).await;
    assert_left_as(&cluster, &wanted).await;

    // A read that would wait is declined as at a server, so it is not taken for a late one.
    let mut wait = shardwright(&format!("bucket wait {BUCKET} 300s --prefix waits/"));
    succeeds(wait.arg("--cluster").arg(cluster.site.dir())).await;
    eventually("the setting", async || {
        let get = Request::get(&fronts[1].url(&format!("/{BUCKET}/waits/a.ts")));
        let get = get.signed(&cluster.credentials()).header("shardwright-steering: nearest");
        let answer = get.begin().await;
        ensure!(answer.status() == 421 && answer.headers()["shardwright-referral"] == "not-prompt");
        Ok(())
    })
    .await;
}

/// What each key should hold.
type Wanted = BTreeMap<String, Option<bytes::Bytes>>;

/// Puts a key, overwrites it and deletes it, or else deletes it between the puts.
async fn churn(client: &Client<impl Route>, key: String, wanted: &mut Wanted) {
    let [first, second] = [(); 2].map(|()| Value::fresh(SEGMENT_BYTES).bytes());
    let is_deleted_last = wanted.len() % 4 < 2;
    client.put(BUCKET, &key, first).await.unwrap();
    if !is_deleted_last {
        client.delete(BUCKET, &key).await.unwrap();
    }
    client.put(BUCKET, &key, second.clone()).await.unwrap();
    assert!(client.get(BUCKET, &key).await.unwrap().unwrap().bytes == second);
    if is_deleted_last {
        client.delete(BUCKET, &key).await.unwrap();
    }
    wanted.insert(key, Some(second).filter(|_| !is_deleted_last));
}

/// Sees that each key has had its three writes once, and is as the last has left it.
async fn assert_left_as(cluster: &Cluster, wanted: &Wanted) {
    let client = cluster.client();
    let lines = client.read_log(LogQuery::from(1)).await.unwrap();
    for (key, value) in wanted {
        assert!(client.get(BUCKET, key).await.unwrap().map(|it| it.bytes) == *value, "{key}");
        assert_eq!(lines.iter().filter(|line| line.key.as_ref() == Some(key)).count(), 3, "{key}");
    }
}

#[tokio::test]
async fn copies_that_a_frozen_server_has_kept_undo_nothing_that_followed_their_hedges() {
    let mut cluster = Cluster::new(5).await;
    let front = Front::start(&cluster.site, "").await;
    let fronted = client_of(&front, &cluster);
    let steered: Client = cluster.client().routing_by_key();
    let mut wanted = BTreeMap::new();
    for round in 0.. {
        assert!(round < 20, "no hedge has won");
        for number in 0..6 {
            churn(&fronted, format!("{round}/warm-front-{number}"), &mut wanted).await;
            churn(&steered, format!("{round}/warm-client-{number}"), &mut wanted).await;
        }
        let frozen = cluster.leader_and_others(2).await.split_off(1);
        cluster.pause(&frozen[..1]);
        for number in 0..8 {
            churn(&fronted, format!("{round}/front-{number}"), &mut wanted).await;
            churn(&steered, format!("{round}/client-{number}"), &mut wanted).await;
        }
        cluster.resume(&frozen[..1]);
        cluster.serving().await;
        if front.metric("won_hedges_total").await > 0 {
            break;
        }
    }
    cluster.settled().await;
    assert_left_as(&cluster, &wanted).await;
}

#[tokio::test]
async fn a_signed_write_whose_client_has_left_is_called_off_and_not_sent_again() {
    let mut origin = Origin::new("").await;
    let leader = origin.cluster.leader().await;
    let frozen = [(leader + 1) % 3];
    origin.cluster.pause(&frozen);
    // A third of them go to the frozen server.
    let names = Vec::from_iter((0..40).map(|number| number.to_string()));
    for name in &names {
        let put = Request::new("PUT", &origin.front.url(&format!("/{BUCKET}/live/{name}")));
        let head = put.signed_with_all_headers(&origin.cluster.credentials()).head(5);
        drop(origin.send((head + "value").as_bytes()).await);
    }
    let (front, count) = (&origin.front, names.len());
    let stored = eventually("their ends", async || {
        let stored = front.figure("stored_writes").await;
        ensure!(stored + front.figure("failed_writes").await == count);
        Ok(stored)
    })
    .await;
    assert!(stored < count, "each was sent again");
    origin.cluster.resume(&frozen);
    origin.cluster.settled().await;
    assert_eq!(origin.logged().await.len(), stored, "one has taken effect after it was given up");
}

#[tokio::test]
async fn a_signed_write_whose_client_has_left_is_not_sent_after_a_long_wait() {
    let mut origin = Origin::new("").await;
    let put = Request::new("PUT", &origin.front.url(&format!("/{BUCKET}/live/a")));
    let head = put.signed_with_all_headers(&origin.cluster.credentials()).head(5);
    let mut earlier = origin.send(format!("{head}val").as_bytes()).await;
    origin.front.until("spooled_writes", 1).await;
    drop(origin.send(format!("{head}value").as_bytes()).await);
    origin.front.until("spooled_writes", 2).await;
    // Its turn comes after the second that it is allowed.
    sleep(Duration::from_secs(2)).await;
    earlier.write_all(b"ue").await.unwrap();
    origin.front.until("spooled_writes", 0).await;
    assert_eq!(origin.logged().await.len(), 1, "it was sent in its turn");

    // Nor is one kept for the end of an outage.
    origin.cluster.kill(&origin.cluster.all());
    drop(origin.send(format!("{head}value").as_bytes()).await);
    origin.front.until("failed_writes", 2).await;
}

#[tokio::test]
async fn a_signed_write_is_not_sent_to_a_server_that_returns_just_after_its_client_has_left() {
    let mut origin = Origin::new("").await;
    let put = Request::new("PUT", &origin.front.url(&format!("/{BUCKET}/live/a")));
    let head = put.signed_with_all_headers(&origin.cluster.credentials()).head(5);
    origin.cluster.kill(&origin.cluster.all());
    let client = origin.send(format!("{head}value").as_bytes()).await;
    origin.front.until("spooled_writes", 1).await;
    drop(client);
    origin.front.figure("spooled_writes").await;
    sleep(Duration::from_millis(300)).await;

    let stand_in = async |id| {
        let listener = TcpListener::bind(origin.cluster.endpoint(id)).await.unwrap();
        loop {
            let mut method = [0; 3];
            _ = listener.accept().await.unwrap().0.read_exact(&mut method).await;
            assert_ne!(&method, b"PUT");
        }
    };
    tokio::select! {
        _ = futures::future::join_all([0, 1, 2].map(stand_in)) => {}
        () = origin.front.until("failed_writes", 1) => {}
    }
}

#[tokio::test]
async fn fronts_and_servers_of_the_last_release_work_with_those_of_this() {
    let mut cluster = Cluster::formatted(3).await;
    // All begin as old ones, since a first leader of this release would choose a level that they lack.
    for id in cluster.all() {
        let mut node = Command::new(last_release());
        node.args(["node", "--config"]).arg(cluster.config(id));
        cluster.start_with(id, &mut node);
    }
    cluster.open().await;
    cluster.kill(&[2]);
    cluster.start(&[2]);
    cluster.serving().await;
    let mut wanted = BTreeMap::new();
    for (name, mut program) in [("old", Command::new(last_release())), ("new", shardwright(""))] {
        program.args(["front", "--cluster"]).arg(cluster.site.dir());
        let front = Front::run(&cluster.site, &mut program).await;
        let fronted = Client::new(&[&front.address], &cluster.credentials()).unwrap();
        let clients = [fronted, cluster.client()].map(Client::routing_by_key);
        for (number, client) in clients.iter().cycle().take(12).enumerate() {
            churn(client, format!("{name}-{number}"), &mut wanted).await;
            let (key, value) = (format!("{number}.ts"), Value::fresh(SEGMENT_BYTES).bytes());
            cluster.at(number % 3).put(BUCKET, &key, value.clone()).await.unwrap();
            assert!(client.get(BUCKET, &key).await.unwrap().unwrap().bytes == value);
        }
        std::fs::remove_file(cluster.site.path("front.log")).unwrap();
    }
    assert_left_as(&cluster, &wanted).await;
}
