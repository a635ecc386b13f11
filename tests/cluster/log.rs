//! The log's routes.

use futures::future::join_all;
use shardwright_client::{Error, LogLine, LogOp, LogQuery, LogScope, Position, Result};

use crate::harness::{BUCKET, Cluster, colliding, refusal, shardwright, succeeds};

fn oldest(read: Result<Vec<LogLine>>) -> Option<Position> {
    let Err(Error::Refused(refusal)) = read else { return None };
    assert_eq!(refusal.status, 410);
    refusal.oldest
}

#[tokio::test]
async fn the_log_lists_what_took_effect_and_serves_values_while_they_live() {
    let cluster = Cluster::new(3).await;
    let (writer, reader) = (cluster.at(0), cluster.at(1));
    let first = writer.put(BUCKET, "key", "first").await.unwrap();
    assert_eq!(first.position, Some(2));
    assert_eq!(reader.value_at(2).await.unwrap(), "first");
    assert_eq!(refusal(writer.delete_bucket(BUCKET).await), 409);
    assert_eq!(writer.append("appended").await.unwrap(), 3);
    writer.put(BUCKET, "key", "second").await.unwrap();
    assert_eq!(refusal(reader.value_at(2).await), 410);
    assert_eq!(writer.delete(BUCKET, "key").await.unwrap(), Some(5));
    assert_eq!(refusal(reader.value_at(4).await), 410);
    assert_eq!(refusal(reader.value_at(6).await), 404);
    assert_eq!(reader.value_at(3).await.unwrap(), "appended");

    let log = reader.read_log(LogQuery::from(1)).await.unwrap();
    let ops: Vec<_> = log.iter().map(|line| line.op).collect();
    assert_eq!(ops, [LogOp::CreateBucket, LogOp::Put, LogOp::Append, LogOp::Put, LogOp::Delete]);
    assert_eq!((log[1].key.as_deref(), log[1].size), (Some("key"), Some(5)));
    assert_eq!(log[1].etag, Some(first.etag));
    let two = LogQuery { limit: Some(2), ..LogQuery::from(2) };
    assert_eq!(reader.read_log(two).await.unwrap(), log[1..3]);
    assert_eq!(reader.read_log(LogQuery::from(6)).await.unwrap(), []);
}

#[tokio::test]
async fn an_idempotency_key_appends_once_across_servers_and_restarts() {
    let mut cluster = Cluster::new(5).await;
    let append = async |id| cluster.at(id).append_once("once", "value").await.unwrap();
    assert_eq!(join_all(cluster.all().into_iter().map(append)).await, [2; 5]);

    cluster.kill(&cluster.all());
    cluster.start(&[2, 3, 4]);
    let client = cluster.client();
    assert_eq!(client.append_once("once", "value").await.unwrap(), 2);
    assert_eq!(refusal(cluster.at(2).append_once("once", "another value").await), 409);
    assert_eq!(client.append_once("twice", "value").await.unwrap(), 3);
}

#[tokio::test]
async fn a_trim_drops_lines_and_appended_values_but_not_objects() {
    let cluster = Cluster::new(3).await;
    let client = cluster.client();
    client.put(BUCKET, "key", "object").await.unwrap();
    let dropped = client.append("dropped").await.unwrap();
    let kept = client.append("kept").await.unwrap();
    client.trim(kept).await.unwrap();

    for server in cluster.all().into_iter().map(|id| cluster.at(id)) {
        assert_eq!(oldest(server.read_log(LogQuery::from(dropped)).await), Some(kept));
        let ops: Vec<_> = server
            .read_log(LogQuery::from(kept))
            .await
            .unwrap()
            .iter()
            .map(|line| line.op)
            .collect();
        assert_eq!(ops, [LogOp::Append, LogOp::Trim]);
        assert_eq!(refusal(server.value_at(dropped).await), 410);
        assert_eq!(server.value_at(kept).await.unwrap(), "kept");
        assert_eq!(server.get(BUCKET, "key").await.unwrap().unwrap().bytes, "object");
    }
}

#[tokio::test]
async fn history_over_its_cap_ends_at_the_same_place_everywhere_and_spares_appends() {
    let mut cluster = Cluster::tuned(3, &[("history_bytes", 4096)]).await;
    let client = cluster.client();
    let appended = client.append("appended").await.unwrap();
    for count in 0..200 {
        client.put(BUCKET, &format!("{count:0100}"), "value").await.unwrap();
    }
    let last = cluster.settled().await.position;

    let from = oldest(client.read_log(LogQuery::from(1)).await).expect("nothing was trimmed");
    assert!((last - 41..last - 10).contains(&from), "{from} to {last} is not about 4096 bytes");
    for server in cluster.all().into_iter().map(|id| cluster.at(id)) {
        assert_eq!(oldest(server.read_log(LogQuery::from(from - 1)).await), Some(from));
        let lines = server.read_log(LogQuery::from(from)).await.unwrap();
        assert!(lines.iter().map(|line| line.position).eq(from..=last));
        let appends = server.read_log(LogQuery { appends_only: true, ..LogQuery::from(1) }).await;
        assert!(appends.unwrap().iter().map(|line| line.position).eq([appended]));
        assert_eq!(server.value_at(appended).await.unwrap(), "appended");
    }
    assert_eq!(client.list_all(BUCKET, "").await.unwrap().len(), 200);
}

#[tokio::test]
async fn a_follower_sees_each_line_once_while_every_server_in_turn_is_killed() {
    let mut cluster = Cluster::new(3).await;
    let client = cluster.client();
    let mut tail = client.tail(2, false);
    for id in cluster.all() {
        let mut direct = cluster.at(id).follow(LogQuery::from(1)).await.unwrap();
        let position = client.append("while it lives").await.unwrap();
        for expected in 1..=position {
            assert_eq!(direct.next().await.unwrap().unwrap().position, expected);
        }
        assert_eq!(tail.next().await.unwrap().position, position);

        cluster.kill(&[id]);
        assert!(direct.next().await.is_err(), "a broken stream must not look like an ended one");
        let (line, position) = tokio::join!(tail.next(), client.append("while it is dead"));
        assert_eq!(line.unwrap().position, position.unwrap());
        cluster.start(&[id]);
        cluster.serving().await;
    }
}

#[tokio::test]
async fn another_value_with_the_same_md5_is_no_repeat() {
    let cluster = Cluster::new(1).await;
    let append = async |letter| cluster.client().append_once("key", colliding(letter)).await;
    let first = append('A').await.unwrap();
    assert!(append('E').await.unwrap_err().has_code("IdempotencyMismatch"));
    assert_eq!(append('A').await.unwrap(), first);
}

#[tokio::test]
async fn a_follower_of_a_prefix_learns_who_wrote_each_line_and_why() {
    let cluster = Cluster::new(1).await;
    let (client, admin) = (cluster.client(), cluster.credentials().access_key);
    let scope = LogScope {
        bucket: Some(BUCKET.into()),
        prefix: Some("dvr/".into()),
        ..LogScope::default()
    };
    let mut tail = client.tail(1, false).within(scope);
    client.put(BUCKET, "elsewhere", "value").await.unwrap();
    client.put(BUCKET, "dvr/1", "value").await.unwrap();
    let appended = client.append("value").await.unwrap();
    let mut expire = shardwright(&format!("bucket expire {BUCKET} dvr/=1s"));
    succeeds(expire.arg("--cluster").arg(cluster.site.dir())).await;

    let put = tail.next().await.unwrap();
    assert_eq!((put.key.as_deref(), put.cause.as_deref()), (Some("dvr/1"), Some("request")));
    let mut expired = tail.next().await.unwrap();
    while expired.op != LogOp::Delete {
        expired = tail.next().await.unwrap();
    }
    assert_eq!((expired.author, expired.cause.as_deref()), (None, Some("expiry")));
    assert!(put.time.unwrap() < expired.time.unwrap());
    let appends =
        client.read_log(LogQuery { appends_only: true, ..LogQuery::from(1) }).await.unwrap();
    assert_eq!(appends[0], client.read_log(LogQuery::from(appended)).await.unwrap()[0]);
    assert_eq!([&put.author, &appends[0].author], [&Some(admin); 2]);
}
