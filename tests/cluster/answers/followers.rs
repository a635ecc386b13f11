//! A reader of some of the log gets 410 only if it has missed a line.

use shardwright_client::{Config, CredentialKind, Grant, NewCredential, Position, Right};

use crate::harness::{BUCKET, Cluster, Request};

#[tokio::test]
async fn a_trim_is_a_gap_only_for_the_followers_whose_lines_it_removed() {
    let mut cluster = Cluster::new(1).await;
    let (client, admin) = (cluster.client(), cluster.credentials());
    let log = format!("http://{}/shardwright/log", cluster.endpoint(0));
    let read = async |key: &Config, from: Position, filter: &str| {
        Request::get(&format!("{log}?from={from}{filter}")).signed(key).send().await
    };
    client.create_bucket("quiet").await.unwrap();
    let grant = Grant { right: Right::Read, buckets: Some(["quiet".into()].into()), prefix: None };
    let key =
        client.create_credential(&NewCredential::new(CredentialKind::Key, grant)).await.unwrap();
    let key = Config::new(&key.id, &key.secret.0);

    let appended = client.append("old").await.unwrap();
    let seen = client.put("quiet", "old", "frames").await.unwrap().position.unwrap();
    client.put(BUCKET, "elsewhere", "frames").await.unwrap();
    let unseen = client.put("quiet", "new", "frames").await.unwrap().position.unwrap();
    client.append("fresh").await.unwrap();
    client.trim(unseen).await.unwrap();
    // The lines are removed some time after the trim.
    for _ in 0..2 {
        for (key, last, filter, next) in
            [(&key, seen, "", "\"new\""), (&admin, appended, "&op=append", "\"size\":5")]
        {
            let (status, lines) = read(key, last + 1, filter).await;
            assert!(status == 200 && lines.lines().next().unwrap().contains(next), "{lines}");
            assert_eq!(read(key, last, filter).await.0, 410);
        }
        assert_eq!(read(&admin, seen + 1, "").await.0, 410);
        cluster.settled().await;
    }
}
