//! One namespace and one order, whichever set a server belongs to.

use std::collections::BTreeMap;

use futures::future::join_all;
use shardwright_client::{LogQuery, Span};

use super::{SERVERS, SETS, Scene};
use crate::harness::{BUCKET, KIB, MIB, UNCACHED, Value, Values, eventually};

const SIZES: [usize; 6] = [0, 1, 300, 64 * KIB, MIB + 1, 5 * MIB + 7];

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn any_server_reads_and_lists_what_any_set_holds() {
    let mut scene = Scene::new(&[]).await;
    scene.cluster.settled().await;
    let mut values = Values::default();
    for set in 0..SETS {
        values.write_more(&scene.cluster.client_of(&scene.cluster.set(set)), SIZES).await;
    }
    let sizes = scene.bytes_by_set().await;
    assert!(!sizes.contains(&0) && sizes.iter().sum::<u64>() == values.live_bytes(), "{sizes:?}");

    for id in scene.cluster.all() {
        let server = scene.cluster.client_of(&[id]);
        values.check(&server).await;
        let listed = server.list_all(BUCKET, "").await.unwrap();
        assert!(listed.iter().map(|object| &*object.key).eq(values.keys()), "at server {id}");
    }

    // Every server has the old values in its cache by now.
    let keys: Vec<_> = values.keys().map(|key| (key.to_owned(), 10 * KIB)).collect();
    values.overwrite(&scene.cluster.client_of(&scene.cluster.set(2)), keys.into_iter()).await;
    values.delete_some(&scene.cluster.client_of(&scene.cluster.set(1)), 0.3).await;
    for id in scene.cluster.all() {
        values.check(&scene.cluster.client_of(&[id])).await;
    }
    assert_eq!(scene.cluster.settled().await.live_bytes, values.live_bytes());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn large_values_and_their_ranges_are_read_from_other_sets_with_a_minority_down() {
    const PACK: usize = 4 * MIB;
    let mut scene = Scene::new(&UNCACHED).await;
    let (cluster, bytes) = (&mut scene.cluster, Value::fresh(5 * PACK + 11).bytes());
    cluster.settled().await;
    for set in 0..SETS {
        let writer = cluster.client_of(&cluster.set(set));
        writer.put(BUCKET, &set.to_string(), bytes.clone()).await.unwrap();
    }
    cluster.settled().await;
    let doomed = cluster.minorities(&[]).await;
    cluster.kill(&doomed);

    let len = bytes.len();
    let ranges = [0..1, 4095..4097, PACK - 1..PACK + 1, MIB..3 * PACK + 5, len - 1..len, 0..len];
    for (holder, reader) in (0..SETS).flat_map(|set| (0..SETS).map(move |other| (set, other))) {
        let (key, client) = (holder.to_string(), cluster.client_of(&cluster.running_in(reader)));
        for range in ranges.clone() {
            let span = Span::From { first: range.start as u64, last: Some(range.end as u64 - 1) };
            let found = client.get_range(BUCKET, &key, span).await.unwrap().unwrap();
            assert!(found.bytes == bytes[range.clone()], "{range:?} of set {holder} at {reader}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn appends_through_every_set_form_one_gapless_order_that_every_server_follows() {
    const EACH: usize = 20;
    const TOTAL: usize = SETS * SERVERS * EACH;
    let cluster = &Scene::new(&[]).await.cluster;
    let append = async |id| {
        let (server, mut appended) = (cluster.at(id), Vec::new());
        for value in (0..EACH).map(|count| format!("server-{id}-value-{count}")) {
            let append = async || Ok(server.append_once(&value, value.clone()).await?);
            appended.push((eventually("an append", append).await, value));
        }
        assert!(appended.is_sorted(), "a later append got an earlier position");
        appended
    };
    // Creating the bucket took position 1.
    let follow = async |id| {
        let mut lines = cluster.at(id).follow(LogQuery::from(2)).await.unwrap();
        let mut followed = Vec::new();
        while followed.len() < TOTAL {
            followed.push(lines.next().await.unwrap().expect("the stream has ended"));
        }
        followed
    };
    let (followed, appended) = tokio::join!(
        join_all(cluster.all().into_iter().map(follow)),
        join_all(cluster.all().into_iter().map(append)),
    );
    let appended: BTreeMap<_, _> = appended.into_iter().flatten().collect();
    assert!(appended.keys().copied().eq(2..2 + TOTAL as u64));
    assert!(followed[0].iter().map(|line| line.position).eq(appended.keys().copied()));

    for id in cluster.all() {
        let server = cluster.client_of(&[id]);
        assert!(followed[id] == followed[0], "server {id} followed another log");
        assert!(server.read_log(LogQuery::from(2)).await.unwrap() == followed[0]);
        for (&position, value) in appended.iter().skip(id).step_by(7) {
            assert_eq!(server.value_at(position).await.unwrap(), value);
        }
        // This idempotency key was first used through another set.
        let repeated = format!("server-{}-value-0", (id + SERVERS) % (SETS * SERVERS));
        let position = server.append_once(&repeated, repeated.clone()).await.unwrap();
        assert_eq!(appended.get(&position), Some(&repeated));
    }
}
