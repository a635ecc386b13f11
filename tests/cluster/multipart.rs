//! Uploads in parts, while servers crash and the parts are moved.

use std::fs;

use futures::future::join_all;
use shardwright_client::{Client, ClusterFile, Condition, Part, Phase, Span, Status, Upload};

use crate::harness::{
    BUCKET, Cluster, KIB, MIB, UNCACHED, Value, Values, fails, random, refusal, shardwright,
    succeeds,
};

const KEY: &str = "film";

/// A multipart upload, and the bytes that its object must have.
struct Film {
    upload: Upload,
    parts: Vec<Part>,
    bytes: Vec<u8>,
}

impl Film {
    async fn begin(client: &Client, key: &str) -> Film {
        let upload = client.begin_upload(BUCKET, key, None).await.unwrap();
        Film { upload, parts: Vec::new(), bytes: Vec::new() }
    }

    async fn add(&mut self, client: &Client, len: usize) {
        let (number, bytes) = (self.parts.len() as u16 + 1, Value::fresh(len).bytes());
        self.bytes.extend_from_slice(&bytes);
        self.parts.push(client.put_part(&self.upload, number, bytes).await.unwrap());
    }

    async fn complete(&self, client: &Client) -> Option<u64> {
        client.complete_upload(&self.upload, &self.parts, Condition::Absent).await.unwrap().position
    }

    async fn check(&self, client: &Client, key: &str) {
        assert!(client.get(BUCKET, key).await.unwrap().unwrap().bytes == self.bytes);
        for _ in 0..5 {
            let first = random::within(0..self.bytes.len());
            let last = random::within(first..self.bytes.len());
            let span = Span::From { first: first as u64, last: Some(last as u64) };
            let found = client.get_range(BUCKET, key, span).await.unwrap().unwrap();
            assert!(found.bytes == self.bytes[first..=last], "bytes {first}-{last} differ");
        }
    }
}

#[tokio::test]
async fn an_upload_outlives_every_server_that_took_a_part_and_completes_once() {
    let mut cluster = Cluster::uncached(5).await;
    let mut film = Film::begin(&cluster.client(), KEY).await;
    for round in 0..4 {
        let doomed = cluster.leader_and_others(2).await;
        film.add(&cluster.client_of(&doomed), 5 * MIB + round).await;
        cluster.kill(&doomed);
        film.add(&cluster.client(), 6 * MIB).await;
        cluster.start(&doomed);
        cluster.recovered().await;
    }
    let spare = Value::fresh(MIB).bytes();
    cluster.client().put_part(&film.upload, 99, spare).await.unwrap();
    cluster.kill(&cluster.all());
    cluster.start(&cluster.all());
    cluster.serving().await;
    assert_eq!(cluster.client().head(BUCKET, KEY).await.unwrap(), None);

    // Creating the bucket was the only other write, so this one has position 2.
    let doomed = cluster.leader_and_others(2).await;
    assert_eq!(film.complete(&cluster.client_of(&doomed)).await, Some(2));
    cluster.kill(&doomed);
    assert_eq!(film.complete(&cluster.client()).await, Some(2));
    film.check(&cluster.client(), KEY).await;
    let status = cluster.settled().await;
    assert_eq!((status.position, status.live_bytes), (2, film.bytes.len() as u64));

    cluster.client().delete(BUCKET, KEY).await.unwrap();
    assert_eq!(refusal(cluster.client().abort_upload(&film.upload).await), 404);
    assert_eq!(cluster.settled().await.live_bytes, 0);
}

#[tokio::test]
async fn pending_parts_are_compacted_out_of_packs_whose_other_values_have_died() {
    let eager = [
        ("pack_wait_ms", 1000),
        ("writes_per_batch_in_flight", 1000),
        ("compaction_idle_ms", 0),
        ("compaction_slack_bytes", 0),
    ];
    let mut cluster = Cluster::tuned(3, &[&UNCACHED[..], &eager].concat()).await;
    let (client, keys) = (cluster.client_of(&[0]), (0..40).map(|number| format!("{KEY}/{number}")));
    let keys: Vec<_> = keys.collect();
    let mut films = join_all(keys.iter().map(|key| Film::begin(&client, key))).await;
    // Parts that arrive together share packs. Those of three uploads in four are then aborted.
    join_all(films.iter_mut().map(|film| film.add(&client, 50 * KIB))).await;
    for (_, film) in films.iter().enumerate().filter(|(number, _)| number % 4 > 0) {
        client.abort_upload(&film.upload).await.unwrap();
    }
    let status = cluster.settled().await;
    assert_eq!(status.live_bytes, 10 * 50 * KIB as u64);
    assert!(status.nodes.iter().any(|node| node.compacted_bytes > 0), "no pack was sparse");

    cluster.kill(&[0]);
    for (film, key) in films.iter().zip(&keys).step_by(4) {
        film.complete(&cluster.client()).await;
        film.check(&cluster.client(), key).await;
    }
}

#[tokio::test]
async fn parts_go_through_any_set_and_leave_a_drained_one_whether_pending_or_completed() {
    let mut cluster = Cluster::formatted_sets(3, 3).await;
    cluster.tune(&cluster.all(), &UNCACHED);
    cluster.open().await;
    cluster.settled().await;
    let through = [0, 1, 2].map(|set| cluster.client_of(&cluster.set(set)));
    let (mut done, mut pending) =
        (Film::begin(&through[1], "done").await, Film::begin(&through[2], KEY).await);
    for client in through.iter().cycle().take(5) {
        done.add(client, 5 * MIB).await;
        pending.add(client, 5 * MIB + 1).await;
    }
    done.complete(&through[2]).await;
    assert!(cluster.settled().await.sets[1].live_bytes > 0);

    through[0].drain_set(1).await.unwrap();
    for mut server in cluster.release(&cluster.set(1)) {
        assert!(server.exit().await.success());
    }
    let is_removed = |status: &Status| status.sets[1].phase == Phase::Removed;
    cluster.until(0, "the set to be removed", is_removed).await;
    pending.add(&through[2], 1).await;
    pending.complete(&through[2]).await;
    for client in [&through[0], &through[2]] {
        done.check(client, "done").await;
        pending.check(client, KEY).await;
    }
    let live_bytes = (done.bytes.len() + pending.bytes.len()) as u64;
    assert_eq!(cluster.settled().await.live_bytes, live_bytes);
}

#[tokio::test]
async fn the_put_command_sends_a_large_file_in_parts_and_aborts_if_it_is_refused() {
    let mut cluster = Cluster::new(3).await;
    let (file, value) = (cluster.site.path(KEY), Value::fresh(130 * MIB));
    fs::write(&file, value.bytes()).unwrap();
    let mut put = shardwright(&format!(
        "put {BUCKET}/{KEY} {KEY} --if-absent --cluster {}",
        ClusterFile::NAME
    ));
    let said = succeeds(put.current_dir(cluster.site.dir())).await;
    assert!(said.contains("at position 2") && said.contains("-5)"), "{said}");
    assert!(fails(&mut put).await.contains("PreconditionFailed"));

    let mut values = Values::default();
    values.acknowledged(KEY, Some(value));
    values.check(&cluster.client()).await;
    assert_eq!(cluster.settled().await.live_bytes, values.live_bytes());
}
