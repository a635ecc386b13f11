//! Scenarios of clients that read slowly, as a video player does.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use futures::stream::BoxStream;
use futures::{FutureExt, TryStreamExt};
use shardwright_api::{
    Attributes, Command, Condition, Key, Layout, Name, Position, Service, Step,
    UNCOUNTED_PIECE_BYTES,
};
use shardwright_env::Lane;
use shardwright_node::{Node, Settings};

use super::lasting::{end_disk_stalls, follower, play_all, run, run_on_sizes};
use super::quorums::set_frozen;
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Request, Value};
use crate::network::Link;

const PACK_BYTES: u64 = 1024;

type Body = BoxStream<'static, shardwright_api::Result<Bytes>>;

fn key() -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: "film".into() }
}

async fn put(cluster: &Arc<Cluster>, value: Value) {
    let (attributes, condition) = (value.attributes(), Condition::Always);
    let put = Request::Write(Command::Put { key: key(), attributes, condition });
    Client::new(cluster).retry(0, || put.clone()).await;
}

async fn open(node: &Node) -> Body {
    node.get(Default::default(), &Name::Key(key()), None).await.expect("the download begins").body
}

/// Reads on until this many bytes have been received in all.
async fn receive(body: &mut Body, received: &mut Vec<u8>, bytes: usize) {
    while received.len() < bytes {
        received
            .extend(body.try_next().await.expect("the download goes on").expect("there is more"));
    }
}

/// Each part is one byte.
async fn put_in_parts(node: &Arc<Node>, bytes: &[u8]) {
    let command = |step| Command::Multipart { key: key(), step: Box::new(step) };
    let Position(upload) =
        node.execute(command(Step::Begin { headers: Vec::new() })).await.unwrap();
    for (number, &byte) in (1..).zip(bytes) {
        let mut part = node.upload(Default::default(), Some(1)).await.unwrap();
        part.push(vec![byte].into()).await.unwrap();
        let attributes = Attributes::default();
        part.finish(command(Step::Part { upload, number, attributes })).await.unwrap();
    }
    let layout = Layout::new(upload, (1..).zip(bytes.iter().map(|_| 1)));
    // The oracle learns an object's size from its ETag.
    let attributes = Value { seed: 0, size: bytes.len() as u64 }.attributes();
    let complete = Step::Complete { layout, replaced: 0, attributes, condition: Condition::Always };
    node.execute(command(complete)).await.unwrap();
}

#[test]
fn a_download_that_pauses_while_its_next_parts_are_looked_up_goes_on() {
    // There is memory for listing only about 25 parts at a time.
    let (pack_bytes, read_memory_bytes) = (PACK_BYTES, 8 * PACK_BYTES);
    let settings =
        Settings { pack_bytes, read_memory_bytes, request_timeout_ms: 1000, ..Settings::default() };
    run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let film: Vec<u8> = (0..260).map(|at| at as u8).collect();
        put_in_parts(&node, &film).await;
        let (mut body, mut received) = (open(&node).await, Vec::new());
        for bytes in 230..=film.len() {
            receive(&mut body, &mut received, bytes).await;
            cluster.sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(received, film);
    });
}

#[test]
fn paused_downloads_hold_no_admission_permit() {
    const FILM: Value = Value { seed: 1, size: 8 * PACK_BYTES };
    run(3, Settings { pack_bytes: PACK_BYTES, ..Settings::default() }, |cluster| async move {
        check::recovers(&cluster).await;
        put(&cluster, FILM).await;
        let (node, mut paused) = (cluster.process(0).expect("it runs").1, Vec::new());
        for _ in 0..1500 {
            let mut body = open(&node).await;
            receive(&mut body, &mut Vec::new(), 3 * PACK_BYTES as usize).await;
            paused.push(body);
        }
        cluster.sleep(Duration::from_secs(2)).await;
        for mut body in paused.drain(..10).chain([open(&node).await]) {
            while body.try_next().await.expect("the download goes on").is_some() {}
        }
    });
}

#[test]
fn a_lone_read_is_not_refused_for_what_is_read_ahead_for_stalled_clients() {
    const FILM: Value = Value { seed: 1, size: 8 * PACK_BYTES };
    let uncached = Settings { cache_bytes: 0, recent_bytes: 0, ..Settings::default() };
    let settings =
        Settings { pack_bytes: PACK_BYTES, read_memory_bytes: 8 * PACK_BYTES, ..uncached };
    run(3, settings, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        put(&cluster, FILM).await;
        let (node, mut stalled) = (cluster.process(0).expect("it runs").1, Vec::new());
        for _ in 0..16 {
            let mut body = open(&node).await;
            receive(&mut body, &mut Vec::new(), PACK_BYTES as usize).await;
            stalled.push(body);
        }
        cluster.network.stall(&[1, 2].map(|from| Link { from, to: 0, lane: Lane::Read }));
        // Each begins to read ahead, and is never polled again.
        assert!(stalled.iter_mut().all(|body| body.try_next().now_or_never().is_none()));
        cluster.sleep(Duration::from_millis(10)).await;
        let resume = async {
            cluster.sleep(Duration::from_secs(2)).await;
            cluster.network.stall(&[]);
        };
        let (body, ()) = futures::join!(open(&node), resume);
        assert_eq!(body.try_collect::<Vec<_>>().await.unwrap().concat(), FILM.bytes());
    });
}

#[test]
fn a_download_whose_bytes_were_evicted_fetches_them_again_unless_they_have_died() {
    const SEGMENT: Value = Value { seed: 2, size: PACK_BYTES };
    let (pack_bytes, read_memory_bytes) = (PACK_BYTES, 8 * PACK_BYTES);
    let settings =
        Settings { pack_bytes, read_memory_bytes, cache_bytes: 0, ..Settings::default() };
    run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        put(&cluster, SEGMENT).await;
        let (node, mut stalled) = (cluster.process(0).expect("it runs").1, Vec::new());
        for _ in 0..1000 {
            let mut body = open(&node).await;
            // It keeps what it was handed, as a connection does.
            stalled.push((body.try_next().await.unwrap().unwrap(), body));
        }
        let (first, mut wiped) = stalled.swap_remove(500);
        for (first, mut body) in stalled {
            let mut received = first.to_vec();
            receive(&mut body, &mut received, PACK_BYTES as usize).await;
            assert_eq!(received, SEGMENT.bytes());
        }
        node.execute(Command::Delete { key: key(), condition: Condition::Always }).await.unwrap();
        // A download that does not move keeps a dead value for a minute, and then fails at once.
        cluster.sleep(Duration::from_secs(70)).await;
        let resumed = cluster.world.now();
        assert!(first.len() < PACK_BYTES as usize && wiped.try_next().await.is_err());
        assert!(cluster.world.now() - resumed < Duration::from_secs(2), "it hangs");
    });
}

#[test]
fn stalled_clients_hold_no_more_copies_than_their_budget() {
    const SEGMENT: Value = Value { seed: 2, size: 128 << 10 };
    const MEMORY_BYTES: u64 = 8 * SEGMENT.size;
    let (pack_bytes, read_memory_bytes) = (SEGMENT.size, MEMORY_BYTES);
    let settings = Settings { pack_bytes, read_memory_bytes, ..Settings::default() };
    run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        put(&cluster, SEGMENT).await;
        let (node, mut stalled) = (cluster.process(0).expect("it runs").1, Vec::new());
        for _ in 0..100 {
            let mut body = open(&node).await;
            stalled.push((body.try_next().await.unwrap().unwrap(), body));
        }
        // A quarter of the memory may be pinned, and as much again be copies.
        let held = stalled.iter().map(|(piece, _)| piece.len());
        let counted: usize = held.filter(|&bytes| bytes > UNCOUNTED_PIECE_BYTES).sum();
        assert!(counted as u64 <= MEMORY_BYTES / 2, "they hold {counted} bytes");
        while let Some((first, mut body)) = stalled.pop() {
            let mut received = first.to_vec();
            receive(&mut body, &mut received, SEGMENT.size as usize).await;
            assert!(received == SEGMENT.bytes());
        }
    });
}

/// These downloads have bytes evicted too. They still finish, because a dead pack's shares are kept
/// for a second.
#[test]
fn a_crowd_of_fast_downloads_is_not_cut_short_by_overwrites() {
    let (pack_bytes, read_memory_bytes) = (PACK_BYTES, 8 * PACK_BYTES);
    let settings =
        Settings { pack_bytes, read_memory_bytes, cache_bytes: 0, ..Settings::default() };
    run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        let node = cluster.process(0).expect("it runs").1;
        let write = async |seed| {
            let value = Value { seed, size: PACK_BYTES };
            let (attributes, condition) = (value.attributes(), Condition::Always);
            let mut upload = node.upload(Default::default(), Some(PACK_BYTES)).await.unwrap();
            upload.push(value.bytes()).await.unwrap();
            upload.finish(Command::Put { key: key(), attributes, condition }).await.unwrap();
        };
        let read = async |_| {
            for _ in 0..50 {
                let (mut body, mut received) = (open(&node).await, Vec::new());
                while let Some(piece) = body.try_next().await.expect("the download goes on") {
                    received.extend_from_slice(&piece);
                    cluster.sleep(Duration::from_millis(5)).await;
                }
                assert_eq!(received.len(), PACK_BYTES as usize);
            }
        };
        write(0).await;
        let overwrite = async {
            for seed in 1..200 {
                write(seed).await;
            }
        };
        futures::join!(overwrite, futures::future::join_all((0..20).map(read)));
    });
}

#[test]
fn a_download_that_pauses_for_under_a_minute_outlives_its_value() {
    const FILM: Value = Value { seed: 3, size: 8 * PACK_BYTES };
    let settings = Settings { pack_bytes: PACK_BYTES, cache_bytes: 0, ..Settings::default() };
    run(3, settings, |cluster| async move {
        check::recovers(&cluster).await;
        put(&cluster, FILM).await;
        let node = cluster.process(0).expect("it runs").1;
        let (mut body, mut received) = (open(&node).await, Vec::new());
        receive(&mut body, &mut received, 1).await;
        node.execute(Command::Delete { key: key(), condition: Condition::Always }).await.unwrap();
        cluster.sleep(Duration::from_secs(55)).await;
        receive(&mut body, &mut received, FILM.size as usize).await;
        assert_eq!(received, FILM.bytes());
    });
}

pub(super) fn memory_bytes(node: &Node, purpose: &str) -> u64 {
    let families = node.metrics();
    let uses = families.iter().filter(|family| family.name().ends_with("_memory_bytes"));
    let found = uses
        .flat_map(|family| family.get_metric())
        .find(|metric| metric.get_label().iter().any(|label| label.value() == purpose));
    found.expect("there is such a gauge").get_gauge().get_value() as u64
}

/// A voter begins to fetch the value that it knows while it asks whether that is the current one.
#[test]
fn an_early_fetch_of_a_replaced_value_gives_up_its_memory_before_the_right_one_is_fetched() {
    // Of three, the write would first wait for an election, and the reader be cut off by then.
    const SIZE: u64 = 100_000;
    run(5, Settings { cache_bytes: 0, ..Settings::default() }, |cluster| async move {
        end_disk_stalls(&cluster);
        check::recovers(&cluster).await;
        put(&cluster, Value { seed: 1, size: SIZE }).await;
        cluster.sleep(Duration::from_secs(3)).await;
        let (leader, stale) = (cluster.leader().expect("a leader"), follower(&cluster));
        let [writer, reader] = [leader, stale].map(|id| cluster.process(id).expect("it runs").1);
        let link = |from| Link { from, to: stale, lane: Lane::Order };
        cluster.network.stall(&Vec::from_iter(cluster.ids().map(link)));

        let new = Value { seed: 2, size: SIZE };
        let (attributes, condition) = (new.attributes(), Condition::Always);
        let mut upload = writer.upload(Default::default(), Some(SIZE)).await.unwrap();
        upload.push(new.bytes()).await.unwrap();
        upload.finish(Command::Put { key: key(), attributes, condition }).await.unwrap();
        let watch = async {
            // By then it has the old value, unless it would have needed its disk to look that up.
            cluster.sleep(Duration::from_millis(50)).await;
            cluster.network.stall(&[]);
            loop {
                let held_bytes = memory_bytes(&reader, "reads");
                assert!(held_bytes < 2 * SIZE, "it holds {held_bytes} bytes");
                cluster.sleep(Duration::from_micros(100)).await;
            }
        };
        let (mut body, mut received) = match select(pin!(open(&reader)), pin!(watch)).await {
            Either::Left((body, _)) => (body, Vec::new()),
            Either::Right(((), _)) => unreachable!("the watch never ends"),
        };
        receive(&mut body, &mut received, SIZE as usize).await;
        assert!(received == new.bytes());
    });
}

/// Deletes a value whose download has begun, and finishes that after `meanwhile`.
async fn outlive_the_value(cluster: &Arc<Cluster>, meanwhile: impl Future<Output = ()>) {
    const FILM: Value = Value { seed: 3, size: 192 * PACK_BYTES };
    check::recovers(cluster).await;
    put(cluster, FILM).await;
    let node = cluster.process(0).expect("it runs").1;
    let (mut body, mut received) = (open(&node).await, Vec::new());
    receive(&mut body, &mut received, 128 * PACK_BYTES as usize).await;
    node.execute(Command::Delete { key: key(), condition: Condition::Always }).await.unwrap();
    meanwhile.await;
    receive(&mut body, &mut received, FILM.size as usize).await;
    assert_eq!(received, FILM.bytes());
}

fn uncached() -> Settings {
    Settings { pack_bytes: PACK_BYTES, cache_bytes: 0, recent_bytes: 0, ..Settings::default() }
}

/// A slow client takes minutes over the bytes that its connection has been handed at once.
#[test]
fn a_download_outlives_its_value_while_its_client_reads_what_it_was_handed() {
    run_on_sizes(&[(3, 2)], uncached(), |cluster| async move {
        outlive_the_value(&cluster, async { cluster.sleep(Duration::from_secs(150)).await }).await;
    });
}

#[test]
fn a_download_outlives_its_value_while_the_other_servers_restart_and_pause_in_turn() {
    run_on_sizes(&[(3, 4)], uncached(), |cluster| async move {
        let disturb = async {
            for id in [1, 2] {
                cluster.stop(id, End::Kill);
                cluster.start(id);
                cluster.sleep(Duration::from_secs(10)).await;
                set_frozen(&cluster, &[id], true);
                cluster.sleep(Duration::from_secs(7)).await;
                set_frozen(&cluster, &[id], false);
                cluster.sleep(Duration::from_secs(10)).await;
            }
        };
        outlive_the_value(&cluster, disturb).await;
    });
}

/// Opens a download at the last server, and lets `silence` strike that before the value is deleted.
async fn delete_behind_a_download(
    cluster: &Arc<Cluster>,
    film: Value,
    silence: impl Fn(usize),
) -> Body {
    check::recovers(cluster).await;
    put(cluster, film).await;
    let last = cluster.ids().last().expect("there are servers");
    let body = open(&cluster.process(last).expect("it runs").1).await;
    silence(last);
    let delete = Request::Write(Command::Delete { key: key(), condition: Condition::Always });
    Client::new(cluster).retry(0, || delete.clone()).await;
    body
}

#[test]
fn a_download_outlives_its_value_while_its_own_server_is_paused() {
    const FILM: Value = Value { seed: 3, size: 32 * PACK_BYTES };
    for sets in [1, 2] {
        play_all(sets, &[(3, 8)], uncached(), |cluster| async move {
            let pause = |id| set_frozen(&cluster, &[id], true);
            let body = delete_behind_a_download(&cluster, FILM, pause).await;
            cluster.sleep(Duration::from_secs(90)).await;
            set_frozen(&cluster, &Vec::from_iter(cluster.ids().last()), false);
            cluster.sleep(Duration::from_secs(20)).await;
            let received: Vec<_> = body.try_collect().await.expect("the download goes on");
            assert_eq!(received.concat(), FILM.bytes());
        });
    }
}

#[test]
fn a_server_that_stays_silent_keeps_no_deleted_value_for_good() {
    const FILM: Value = Value { seed: 3, size: 4 << 20 };
    run_on_sizes(&[(3, 2)], Settings { pack_bytes: 1 << 20, ..uncached() }, |cluster| async move {
        let pause = |id| set_frozen(&cluster, &[id], true);
        let _body = delete_behind_a_download(&cluster, FILM, pause).await;
        let kept_bytes =
            || check::open_shares(cluster.disk(0).durable_copy(), 0).usage().held_bytes;
        cluster.sleep(Duration::from_secs(60)).await;
        assert!(kept_bytes() >= FILM.size / 2);
        cluster.sleep(Duration::from_secs(75)).await;
        assert!(kept_bytes() < PACK_BYTES, "{} bytes are kept", kept_bytes());
    });
}
