//! Readers of the log, after a recovery has kept one side of a fork.

use shardwright_api::Versioning;
use shardwright_client::{Client, Error, LogLine, LogOp, LogQuery, LogScope, Refusal};

use super::disaster::recover;
use crate::harness::{BUCKET, Cluster, Request, shardwright, succeeds};

/// Both sides have written from the position that is returned. The kept one has made a put, and then
/// the appends `kept 1` to `kept 3`.
async fn recovered_from_a_fork() -> (Cluster, u64) {
    let mut cluster = Cluster::tuned(3, &[("silence_limit_ms", 1000)]).await;
    cluster.client().set_versioning(BUCKET, Versioning::Enabled).await.unwrap();
    let common = cluster.client().append("common").await.unwrap();
    cluster.settled().await;
    cluster.kill(&cluster.all());
    cluster.trust_disks();
    cluster.back_up(1);
    cluster.start(&[0, 1]);
    for _ in 0..3 {
        cluster.client().append("given up").await.unwrap();
    }
    cluster.kill(&[0, 1]);
    cluster.restore(1);
    cluster.start(&[1, 2]);
    cluster.serving().await;
    cluster.client().put(BUCKET, "key", "kept 0").await.unwrap();
    for number in 1..=3 {
        append_once(&cluster.client(), number).await;
    }
    cluster.start(&[0]);
    cluster.halted(&cluster.all(), 2).await;
    cluster.kill(&cluster.all());
    succeeds(&mut recover(&cluster, "--from 2 --yes")).await;
    cluster.start(&cluster.all());
    cluster.recovered().await;
    (cluster, common + 1)
}

async fn append_once(client: &Client, number: u64) -> u64 {
    let value = format!("kept {number}");
    client.append_once(&value, value.clone().into_bytes()).await.unwrap()
}

async fn read_singly(client: &Client, mut from: u64, appends_only: bool) -> Vec<LogLine> {
    let mut lines = Vec::new();
    let query = |from| LogQuery { from, limit: Some(1), appends_only };
    while let Some(line) = client.read_log(query(from)).await.unwrap().pop() {
        from = line.position + 1;
        lines.push(line);
    }
    lines
}

async fn oldest_for(client: &Client, from: u64) -> Option<u64> {
    match client.read_log(LogQuery::from(from)).await {
        Err(Error::Refused(Refusal { oldest, .. })) => oldest,
        answer => panic!("a reader from {from} gets {answer:?}"),
    }
}

async fn value_at(cluster: &Cluster, position: u64) -> (u16, String) {
    let url = format!("http://{}/shardwright/log/{position}", cluster.endpoint(0));
    Request::new("GET", &url).signed(&cluster.credentials()).send().await
}

#[tokio::test]
async fn a_reader_of_either_side_of_a_fork_gets_410_and_then_every_line_that_was_kept() {
    let (cluster, disputed) = recovered_from_a_fork().await;
    let client = cluster.client();
    let last = client.append("kept 4").await.unwrap();
    let announced = oldest_for(&client, disputed + 3).await.unwrap();
    for from in [disputed, announced] {
        let lines = read_singly(&client, from, false).await;
        let positions = Vec::from_iter(lines.iter().map(|line| line.position));
        assert_eq!(positions, Vec::from_iter(announced..=last));
        assert_eq!((lines[0].op, lines[0].lost_from), (LogOp::Recover, Some(disputed)));
        let former = Vec::from_iter(lines.iter().filter_map(|line| line.was));
        assert_eq!(former, Vec::from_iter(disputed..disputed + 4));
        assert_eq!(client.read_log(LogQuery::from(from)).await.unwrap().len(), 6);
        assert_eq!(read_singly(&client, from, true).await.len(), 5);
    }
    for number in 0..=4 {
        let answer = value_at(&cluster, announced + 1 + number).await;
        assert_eq!(answer, (200, format!("kept {number}")));
    }
    assert_eq!(append_once(&client, 1).await, announced + 2);
    let (status, text) = value_at(&cluster, disputed + 1).await;
    assert!(status == 410 && text.contains(&(announced + 2).to_string()), "{text}");
    let stored = client.read_log_within(LogQuery::from(disputed + 1), &LogScope::STORED).await;
    assert_eq!(stored.unwrap()[0].position, disputed + 1);

    // The other side's reader trims what it has read, which is none of the kept appends.
    client.trim(disputed + 3).await.unwrap();
    assert_eq!(value_at(&cluster, disputed - 1).await.0, 410);
    assert_eq!(read_singly(&client, disputed, true).await.len(), 5);
    client.trim(announced + 3).await.unwrap();
    assert_eq!(oldest_for(&client, announced + 2).await, Some(announced + 3));
    assert_eq!(value_at(&cluster, announced + 2).await.0, 410);
    assert_eq!(read_singly(&client, announced + 3, true).await.len(), 3);

    let quiet = LogScope { bucket: Some(BUCKET.into()), ..LogScope::default() };
    client.read_log_within(LogQuery::from(announced + 2), &quiet).await.unwrap();

    // No trim keeps a late reader from learning what to forget.
    assert_eq!(oldest_for(&client, disputed + 3).await, Some(announced));
    for appends_only in [false, true] {
        let lines = client.read_log(LogQuery { appends_only, ..LogQuery::from(announced) }).await;
        assert_eq!(Vec::from_iter(lines.unwrap().iter().map(|it| it.lost_from)), [Some(disputed)]);
    }
    assert_eq!(oldest_for(&client, announced + 1).await, Some(announced + 3));
}

#[tokio::test]
async fn a_rewind_takes_either_position_of_a_line_that_was_kept() {
    let (cluster, put) = recovered_from_a_fork().await;
    let announced = oldest_for(&cluster.client(), put + 1).await.unwrap();
    let rewind = async |options: String| {
        let mut command = shardwright(&format!("bucket rewind {BUCKET} {options} --cluster"));
        succeeds(command.arg(cluster.site.dir())).await
    };
    for (position, deleted) in [(put - 1, 1), (put, 0), (announced, 1), (announced + 1, 0)] {
        let said = rewind(format!("--to-position {position}")).await;
        assert!(said.contains(&format!("and delete {deleted}")), "{position}: {said}");
    }
    rewind(format!("--to-position {announced} --yes")).await;
    assert!(cluster.client().get(BUCKET, "key").await.unwrap().is_none());
}
