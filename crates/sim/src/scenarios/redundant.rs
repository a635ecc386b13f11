//! Two encoders publish one channel while servers fail, and one of them stops and cleans up midway.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join3};
use shardwright_api::{
    BucketSetting, Change, Command, Condition, Content, Edge, Etag, Grantee, Key, Mode, Name, Op,
    Position, Refusal, Service, Window,
};
use shardwright_node::Settings;

use super::lasting::run_on_sets;
use crate::check;
use crate::client::{Client, PERMANENT_BUCKET};
use crate::cluster::{Cluster, End};
use crate::history::{Answer, Request, Value};
use crate::rng::SimRng;

const PLAYLIST: &str = "live/index.m3u8";
const SEGMENTS: u64 = 24;
const WINDOW: u64 = 6;
const FRAMES: u32 = 50;
const WHOLE_BYTES: u64 = 20 * FRAMES as u64;
const PATIENCE: Duration = Duration::from_secs(3);
/// Longer than the run, so that no outage makes an encoder look dead.
const TARGET_MS: u32 = 3_600_000;

fn key(name: &str) -> Key {
    Key { bucket: PERMANENT_BUCKET.into(), key: name.into() }
}

fn segment(number: u64) -> Key {
    key(&format!("live/{number}"))
}

/// Asks random servers until one answers. An attempt that it gives up may still take effect later.
async fn insist(cluster: &Arc<Cluster>, request: Request) -> Answer {
    loop {
        let server = cluster.world.with_rng(|rng| rng.below(cluster.ids().count()));
        let answer = Client::prompt(cluster).ask(server, request.clone(), PATIENCE).await;
        if answer.is_definite() {
            return answer;
        }
        cluster.sleep(Duration::from_millis(50)).await;
    }
}

/// Where a playlist starts.
fn first_of(etag: Etag) -> u64 {
    Value::of(etag).seed >> 2 & 63
}

struct Encoder(Arc<Cluster>, u64);

impl Encoder {
    /// A value's seed has its `number` above six bits for a playlist's start, and two for its input.
    /// There is no gateway here, so this merges a playlist. The voters may ask for that only when the
    /// first segment is dropped, since the other window has yet to show that it slides.
    async fn put(&self, key: Key, number: u64, size: u64, content: Content) {
        let Encoder(cluster, input) = self;
        cluster.sleep(cluster.world.with_rng(|rng| rng.millis(0..=300))).await;
        let (own, mut content, mut condition) = (content, content, Condition::Always);
        let op_at =
            |position: Position| cluster.oracle.lock().order[position.0 as usize - 1].clone();
        let put_of = |etag| Op::Put { key: key.clone(), size: Value::of(etag).size, etag };
        loop {
            let first = content.window().unwrap_or_default().first;
            let attributes = Value { seed: number << 8 | first << 2 | input, size }.attributes();
            let is_merged = condition != Condition::Always;
            let put = Command::Put { key: key.clone(), attributes, condition };
            let put = put.by(Some(Grantee::Encoder(*input, content.into())));
            (content, condition) = match (insist(cluster, Request::Write(put)).await, own) {
                (Answer::Written(_), _) => return,
                (Answer::Refused(Refusal::Duplicate { position, etag }), _) => {
                    return assert_eq!(op_at(position), put_of(etag));
                }
                (
                    Answer::Refused(Refusal::GoesBack { position, etag }),
                    Content::Playlist(window),
                ) if !is_merged && window.first == 1 => {
                    let first = first_of(etag);
                    assert_eq!((first, op_at(position)), (0, put_of(etag)));
                    (Content::Playlist(Window { first, ..window }), Condition::Unchanged(position))
                }
                (Answer::Refused(Refusal::ConditionFailed), _) if is_merged => {
                    (own, Condition::Always)
                }
                (other, _) => panic!("a put got {other:?}"),
            };
        }
    }

    async fn publish(&self, number: u64, frames: u32, has_ended: bool) {
        self.put(segment(number), number, 20 * u64::from(frames), Content::Frames(frames)).await;
        let (edge, first) =
            (Edge { segment: number + 1, within: 0 }, number.saturating_sub(WINDOW));
        let window = Window { first, edge, target_ms: TARGET_MS, has_ended, ends_short: false };
        let size = 100 + u64::from(has_ended);
        self.put(key(PLAYLIST), number, size, Content::Playlist(window)).await;
    }

    /// Publishes two segments, so that one encoder can get ahead.
    async fn publish_pair(&self, first: u64) {
        for number in [first, first + 1] {
            self.publish(number, FRAMES, false).await;
        }
    }

    /// Ends as ffmpeg does with `-remove_at_exit`: with a stub, a last playlist, and deletes.
    async fn stop(&self, at: u64) {
        self.publish(at, FRAMES / 3, true).await;
        for key in (0..at).map(segment).chain([key(PLAYLIST)]) {
            let delete = Command::Delete { key, condition: Condition::Always };
            insist(&self.0, Request::Write(delete.by(Some(Grantee::Token(self.1))))).await;
        }
    }
}

async fn fail_a_server(cluster: &Arc<Cluster>) {
    let mut rng = cluster.world.with_rng(SimRng::fork);
    let any = rng.below(cluster.ids().count());
    let id = cluster.leader().filter(|_| rng.chance(0.5)).unwrap_or(any);
    cluster.sleep(rng.millis(0..=800)).await;
    cluster.stop(id, if rng.chance(0.5) { End::Kill } else { End::PowerCut });
    cluster.sleep(rng.millis(0..=2000)).await;
    cluster.start(id);
}

/// Follows the order of all writes, which shows every state that a viewer could have seen.
fn check_order(order: &[Op]) {
    let (mut sizes, mut oldest, mut newest) = (BTreeMap::new(), 0, 0);
    for op in order {
        match op {
            Op::Put { key, size, etag } if key.key == PLAYLIST => {
                let number = Value::of(*etag).seed >> 8;
                assert!(number >= newest, "harmed: the playlist went from {newest} to {number}");
                assert!(*size == 100, "harmed: the stream was ended at {number}");
                assert_eq!(
                    sizes.get(&segment(number)),
                    Some(&WHOLE_BYTES),
                    "harmed: a stub is listed"
                );
                let (first, own) = (first_of(*etag), number.saturating_sub(WINDOW));
                let is_right = first == own || (first, own) == (0, 1);
                assert!(is_right && first >= oldest, "harmed: playlist {number} starts at {first}");
                (oldest, newest) = (first, number);
            }
            Op::Put { key, size, .. } if key.key.starts_with("live/") => {
                let before = sizes.insert(key.clone(), *size);
                assert_ne!(before, Some(WHOLE_BYTES), "harmed: {key:?} was replaced");
            }
            Op::Delete { key } => {
                assert!(!key.key.starts_with("live/"), "harmed: {key:?} has gone")
            }
            _ => {}
        }
    }
    assert_eq!(newest, SEGMENTS - 1, "harmed: the playlist is behind");
}

#[test]
fn one_encoders_stop_and_failing_servers_leave_the_stream_whole() {
    run_on_sets(2, 3, Settings::default(), |cluster| async move {
        check::recovers(&cluster).await;
        let setting = BucketSetting::Mode { prefix: "live/".into(), mode: Mode::Redundant(true) };
        let change = Change::Configure { bucket: PERMANENT_BUCKET.into(), setting };
        let (_, node) = cluster.process(0).expect("it runs");
        while node.change(crate::operator::author(), change.clone()).await.is_err() {
            cluster.sleep(PATIENCE).await;
        }
        drop(node);

        let [a, b] = [1, 2].map(|input| Encoder(cluster.clone(), input));
        for first in (0..SEGMENTS - 2).step_by(2) {
            join3(a.publish_pair(first), b.publish_pair(first), fail_a_server(&cluster)).await;
        }
        join(a.stop(SEGMENTS - 2), b.publish_pair(SEGMENTS - 2)).await;

        check_order(&cluster.oracle.lock().order);
        for number in 0..SEGMENTS {
            let answer = insist(&cluster, Request::Get(Name::Key(segment(number)), None)).await;
            assert!(matches!(answer, Answer::Fetched(_, ref range) if range.end == WHOLE_BYTES));
        }
    });
}

#[cfg(feature = "flaws")]
#[test]
fn letting_one_encoder_harm_the_others_stream_is_caught() {
    let scenario = one_encoders_stop_and_failing_servers_leave_the_stream_whole;
    super::fails_with(crate::Flaw::PublishLaggingPlaylist, "harmed: the playlist went", scenario);
    super::fails_with(crate::Flaw::ObeyOneEncoder, "harmed: the stream was ended", scenario);
}
