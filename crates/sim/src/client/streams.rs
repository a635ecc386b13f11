//! Encoders that send a value piece by piece, and viewers that read it meanwhile.
//!
//! A viewer compares each byte with the one upload that its headers name. If it ends cleanly, it goes
//! into the history as an ordinary read, which must be linearizable.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::{join, join_all};
use shardwright_api::{
    Author, BucketSetting, Change, Command, Condition, Error, Etag, Key, Mode, Name, Op, Position,
    Provisional, Result, Service, StreamedPut, Wanted,
};

use super::{Client, PERMANENT_BUCKET};
use crate::history::{Answer, Request, Value};
use crate::rng::SimRng;
use crate::trace::count;
use crate::world::{Pid, World};

const PIECES: u64 = 5;
const TIMEOUT: Duration = Duration::from_secs(12);

/// How an encoder sends its value.
#[derive(Clone, Debug)]
pub struct Broadcast {
    pub key: Key,
    pub value: Value,
    pub condition: Condition,
    /// It waits this long after each fifth of the value.
    pub pause: Duration,
    /// Whether it hangs up instead of finishing.
    pub is_abandoned: bool,
}

/// How a viewer's read has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Viewed {
    Nothing,
    Range,
    Whole(Value),
    Broken,
}

impl Client {
    /// Has the whole bucket streamed. Returns whether that is known to have worked.
    pub async fn stream_bucket(&mut self, server: usize) -> bool {
        let setting = BucketSetting::Mode { prefix: String::new(), mode: Mode::Streamed(true) };
        let change = Change::Configure { bucket: PERMANENT_BUCKET.into(), setting };
        let author = Author::FoundingKey("founder".into());
        let work = async move |service: Arc<dyn Service>| service.change(author, change).await;
        self.attempt(server, TIMEOUT / 4, work).await.is_ok()
    }

    /// Streams values to viewers until the given time, under the keys that other clients race for.
    pub async fn keep_streaming(mut self, until: Duration) {
        let cluster = self.cluster.clone();
        let mut is_streamed = false;
        while cluster.world.now() < until {
            let server = self.any_server();
            match is_streamed {
                true => self.stream_once(server).await,
                false => is_streamed = self.stream_bucket(server).await,
            }
            cluster.sleep(self.rng.millis(20..=200)).await;
        }
    }

    async fn stream_once(&mut self, server: usize) {
        let cluster = &self.cluster.clone();
        let key = &Key { bucket: PERMANENT_BUCKET.into(), key: format!("k{}", self.rng.below(4)) };
        let delete = Command::Delete { key: key.clone(), condition: Condition::Always };
        self.ask(server, Request::Write(delete), TIMEOUT / 12).await;
        let most_bytes = 3 * cluster.settings.pack_bytes;
        let encoders = Vec::from_iter((0..self.rng.within(1..=2)).map(|_| {
            let broadcast = Broadcast {
                key: key.clone(),
                value: Value { seed: self.rng.bits(), size: self.rng.within(1..=most_bytes) },
                condition: self.rng.pick(&[Condition::Always, Condition::Absent]),
                pause: self.rng.millis(20..=300),
                is_abandoned: self.rng.chance(0.15),
            };
            let server = self.any_server();
            async move { Client::new(cluster).broadcast(server, broadcast).await }
        }));
        let viewers = Vec::from_iter((0..4).map(|_| {
            let start = self.rng.spread(0..=most_bytes);
            let closed =
                Wanted { start, end: start + self.rng.spread(1..=most_bytes), is_closed: true };
            let wanted = self.rng.pick(&[Wanted::ALL, Wanted { start, ..Wanted::ALL }, closed]);
            let (server, delay) = (self.any_server(), self.rng.millis(5..=600));
            async move {
                cluster.sleep(delay).await;
                Client { slowness: 0.2, ..Client::new(cluster) }.view(server, key, wanted).await
            }
        }));
        join(join_all(encoders), join_all(viewers)).await;
    }

    /// Makes one put that viewers can follow, and records it.
    pub async fn broadcast(&mut self, server: usize, broadcast: Broadcast) -> Answer {
        let Broadcast { key, value, condition, pause, is_abandoned } = broadcast;
        let (world, called) = (self.cluster.world.clone(), self.cluster.world.turns());
        let needs_absence = condition == Condition::Absent;
        let put = StreamedPut { key: key.clone(), headers: value.etag().md5.into(), needs_absence };
        let command = Command::Put { key, attributes: value.attributes(), condition };
        let request = Request::Write(command.clone());
        let work = async move |service: Arc<dyn Service>| {
            let mut upload = service.upload(Default::default(), None).await?;
            if let Some(streams) = service.streams(&put.key.bucket, &put.key.key) {
                upload = streams.publish(Default::default(), put, upload);
            }
            for piece in value.bytes().chunks(value.size.div_ceil(PIECES) as usize) {
                upload.push(piece.to_vec().into()).await?;
                world.sleep(Pid::HARNESS, pause).await;
            }
            match is_abandoned {
                true => Ok(Answer::Declined),
                false => upload.finish(command).await.map(Answer::Written),
            }
        };
        let answer = self.call(server, TIMEOUT + pause * PIECES as u32, work).await;
        self.record(request, called, answer.clone());
        answer
    }

    /// Reads an upload to a key, if there is one.
    pub async fn view(&mut self, server: usize, key: &Key, wanted: Wanted) -> Viewed {
        let (world, called) = (self.cluster.world.clone(), self.cluster.world.turns());
        let (asked, slowness) = (key.clone(), self.slowness);
        let work = async move |service: Arc<dyn Service>| {
            let streams = service.streams(&asked.bucket, &asked.key).ok_or(Error::Overloaded)?;
            Ok(match streams.follow(Default::default(), &asked, wanted).await? {
                Some(upload) => {
                    play(upload, wanted, slowness, world).await.unwrap_or(Viewed::Broken)
                }
                None => Viewed::Nothing,
            })
        };
        let viewed = self.attempt(server, TIMEOUT, work).await.unwrap_or(Viewed::Nothing);
        match viewed {
            Viewed::Nothing => {}
            Viewed::Range => count("client: closed ranges of uploads"),
            Viewed::Broken => count("client: reads of uploads that broke"),
            Viewed::Whole(value) => {
                count("client: reads of uploads that ended cleanly");
                let answer = Answer::Described((self.position_of(value), value));
                self.record(Request::Head(Name::Key(key.clone())), called, answer);
            }
        }
        viewed
    }

    fn position_of(&self, value: Value) -> Position {
        let puts_it = |op: &Op| matches!(op, Op::Put { etag, .. } if *etag == value.etag());
        let index = self.cluster.oracle.lock().order.iter().position(puts_it);
        let index = index.unwrap_or_else(|| {
            panic!(
                "not linearizable: a read of {value:?} ended cleanly, and that has not committed"
            )
        });
        Position(index as u64 + 1)
    }
}

async fn play(upload: Provisional, wanted: Wanted, slowness: f64, world: World) -> Result<Viewed> {
    let Provisional { headers, mut body, .. } = upload;
    let value = Value::of(Etag::of(headers.try_into().expect("altered: an upload's headers")));
    assert!(value.size < 1 << 30, "altered: the headers of an upload name {value:?}");
    let mut rest = value.bytes().slice(wanted.start as usize..wanted.end.min(value.size) as usize);
    let mut rng = world.with_rng(SimRng::fork);
    let mut is_slow = rng.chance(slowness);
    while let Some(piece) = body.try_next().await?.map(|piece| piece.to_vec()) {
        assert!(rest.starts_with(&piece), "altered: a read of {value:?} got other bytes");
        rest = rest.slice(piece.len()..);
        if std::mem::take(&mut is_slow) {
            world.sleep(Pid::HARNESS, rng.millis(500..=4000)).await;
        }
    }
    assert!(rest.is_empty(), "altered: a read of {value:?} ended cleanly, but short");
    Ok(if wanted.is_closed { Viewed::Range } else { Viewed::Whole(value) })
}
