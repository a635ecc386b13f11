//! Clients: they make requests of any server, compare every byte they get, and keep the history.

mod parts;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{Either, join_all, select};
use futures::{FutureExt, Stream, TryStreamExt};
use shardwright_api::{
    Command, Condition, Error, Info, Key, ListRequest, LogRequest, Name, Position, Result, Service,
    Span,
};

use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::history::{Answer, Operation, Request, Value, Version};
use crate::trace::{count, say};
use crate::world::{Pid, World};

/// The bucket that always exists.
pub const STEADY_BUCKET: &str = "steady";
/// The bucket that comes and goes.
const FICKLE_BUCKET: &str = "fickle";

/// One put in this many is a multipart upload.
const IN_PARTS: u64 = 7;
const BURST_PATIENCE: Duration = Duration::from_millis(500);
const PROGRESS_LIMIT: Duration = Duration::from_secs(60);

/// What the clients of one run do.
#[derive(Clone, Debug)]
pub struct Workload {
    pub clients: usize,
    keys: usize,
    max_value_bytes: u64,
    max_pause_ms: u64,
    /// The chance of a burst of writes in place of one request.
    burst_chance: f64,
    mix: Vec<(Kind, usize)>,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Put,
    Delete,
    Append,
    Trim,
    Bucket,
    Get,
    Head,
    List,
    Log,
}

impl Workload {
    pub fn random(dice: &mut Dice, pack_bytes: u64) -> Workload {
        use Kind::*;
        let usual = [
            (Put, 10),
            (Delete, 3),
            (Append, 3),
            (Trim, 1),
            (Bucket, 1),
            (Get, 8),
            (Head, 2),
            (List, 1),
            (Log, 1),
        ];
        // Leaving some kinds out and doubling down on others reaches states that a fixed mix does not.
        let mix = usual.map(|(kind, weight)| (kind, weight * dice.pick(&[0, 1, 1, 3])));
        Workload {
            clients: dice.pick(&[1, 2, 3, 5]),
            keys: dice.pick(&[2, 5, 12, 30]),
            max_value_bytes: pack_bytes * dice.pick(&[1, 1, 1, 4, 4, 8]),
            max_pause_ms: dice.pick(&[100, 400, 1500]),
            burst_chance: dice.pick(&[0.0, 0.05, 0.2, 0.4]),
            mix: mix.into_iter().chain([(Put, 2), (Get, 1)]).collect(),
        }
    }
}

pub struct Client {
    cluster: Arc<Cluster>,
    dice: Dice,
    /// The highest position that it has heard of.
    position: Position,
    /// The chance that it stops for a while in the middle of a download.
    slowness: f64,
}

impl Client {
    pub fn new(cluster: &Arc<Cluster>) -> Client {
        Client {
            cluster: cluster.clone(),
            dice: cluster.world.roll(Dice::fork),
            position: 0,
            slowness: 0.0,
        }
    }

    /// Makes requests until the given time.
    pub async fn work(mut self, workload: Workload, until: Duration) {
        self.slowness = 0.1;
        while self.cluster.world.now() < until {
            if self.dice.chance(workload.burst_chance) {
                self.burst(&workload).await;
            }
            let request = match self.invent(&workload) {
                Request::Write(Command::Put { key, attributes, condition })
                    if Value::of(attributes.etag).seed.is_multiple_of(IN_PARTS) =>
                {
                    self.put_in_parts(key, attributes, condition).await;
                    continue;
                }
                request => request,
            };
            let repeatable =
                matches!(request, Request::Write(Command::Append { idempotency_key: Some(_), .. }));
            for _ in 0..4 {
                let server = self.any_server();
                let patience = self.dice.millis(5..=3000).max(self.dice.millis(5..=3000));
                let answer = self.ask(server, request.clone(), patience).await;
                if !repeatable || answer.is_definite() && self.dice.chance(0.8) {
                    break;
                }
            }
            if self.dice.chance(0.7) {
                self.cluster.sleep(self.dice.millis(1..=workload.max_pause_ms)).await;
            }
        }
    }

    /// It may belong to a set that has been removed, as long as it has not noticed.
    fn any_server(&mut self) -> usize {
        let servers = self.cluster.ids().filter(|&id| !self.cluster.server(id).retired);
        self.dice.pick(&Vec::from_iter(servers))
    }

    /// Sends small values to one server at once, so that they share packs. Those packs turn sparse
    /// as the keys are written again, and are compacted among the same traffic and faults.
    async fn burst(&mut self, workload: &Workload) {
        let server = self.any_server();
        let writes = (0..self.dice.within(3..=8)).map(|_| {
            let size = self.dice.within(1..=self.cluster.settings.pack_bytes / 4);
            let attributes = Value { seed: self.dice.bits(), size }.attributes();
            let command = match self.dice.chance(0.1) {
                true => Command::Append { attributes, idempotency_key: None },
                false => {
                    let key = format!("k{}", self.dice.below(workload.keys));
                    let key = Key { bucket: STEADY_BUCKET.into(), key };
                    Command::Put { key, attributes, condition: Condition::Always }
                }
            };
            let mut client = Client::new(&self.cluster);
            async move { client.ask(server, Request::Write(command), BURST_PATIENCE).await }
        });
        join_all(writes).await;
    }

    /// Asks until it gets an answer. With no faults about, that must not take long.
    pub async fn insist(&mut self, server: usize, request: impl Fn() -> Request) {
        self.insist_unless(server, request, || false).await;
    }

    /// The same, but it stops if there is an excuse, or if the server's set has been removed.
    pub async fn insist_unless(
        &mut self,
        server: usize,
        request: impl Fn() -> Request,
        is_excused: impl Fn() -> bool,
    ) {
        let deadline = self.cluster.world.now() + PROGRESS_LIMIT;
        while !self.ask(server, request(), PROGRESS_LIMIT / 6).await.is_definite() {
            if is_excused() || self.cluster.is_removed(self.cluster.set_of(server)) {
                return;
            }
            let status = || self.cluster.process(server).map(|(_, node)| node.status());
            let in_time = self.cluster.world.now() < deadline;
            assert!(in_time, "no progress: server {server} says {:?}; {:?}", status(), request());
            self.cluster.sleep(Duration::from_millis(250)).await;
        }
    }

    /// Makes one request, and records it.
    pub async fn ask(&mut self, server: usize, request: Request, patience: Duration) -> Answer {
        if self.cluster.process(server).is_none() {
            self.cluster.sleep(Duration::from_millis(5)).await;
            return Answer::Declined;
        }
        let (world, slowness) = (self.cluster.world.clone(), self.slowness);
        let (called, asked) = (world.turns(), request.clone());
        say(format_args!("client asks s{server} ({called}): {request:?}"));
        let answer = self.call(server, patience, |node| serve(node, asked, slowness, world)).await;
        self.record(request, called, answer.clone());
        answer
    }

    /// Has a server do some work, and waits for only so long.
    async fn call<F>(
        &mut self,
        server: usize,
        patience: Duration,
        work: impl FnOnce(Arc<dyn Service>) -> F,
    ) -> Answer
    where
        F: Future<Output = Result<Answer>> + Send + 'static,
    {
        let world = &self.cluster.world;
        let Some((pid, node)) = self.cluster.process(server) else {
            self.cluster.sleep(Duration::from_millis(5)).await;
            return Answer::Declined;
        };
        let called = world.turns();
        let (mut reply, answer) = oneshot::channel();
        // A server may or may not notice that its client has gone, and drop the request midway.
        let notices = self.dice.chance(0.5);
        let work = work(node).boxed();
        world.spawn(pid, async move {
            let gone =
                if notices { reply.cancellation().boxed() } else { std::future::pending().boxed() };
            let answer = match select(work, gone).await {
                Either::Left((answer, _)) => answer,
                Either::Right(_) => return,
            };
            drop(reply.send(answer));
        });
        let answer = match select(answer, world.sleep(Pid::HARNESS, patience).boxed()).await {
            Either::Left((Ok(Ok(answer)), _)) => answer,
            Either::Left((Ok(Err(Error::Refused(refusal))), _)) => Answer::Refused(refusal),
            Either::Left((Ok(Err(error)), _)) => {
                say(format_args!("s{server} fails ({called}): {error}"));
                if matches!(error, Error::Unavailable(_)) {
                    Answer::Unknown
                } else {
                    Answer::Declined
                }
            }
            Either::Left((Err(oneshot::Canceled), _)) | Either::Right(_) => Answer::Unknown,
        };
        say(format_args!("client hears from s{server} ({called}): {answer:?}"));
        answer
    }

    fn record(&mut self, request: Request, called: u64, answer: Answer) {
        count(match answer {
            Answer::Written(_) => "answer: written",
            Answer::Refused(_) => "answer: refused",
            Answer::Declined => "answer: declined",
            Answer::Unknown => "answer: unknown",
            _ => "answer: read",
        });
        if let Answer::Written(position) = answer {
            self.position = self.position.max(position);
        }
        let returned = self.cluster.world.turns();
        self.cluster.history.lock().push(Operation { request, called, answer, returned });
    }

    fn invent(&mut self, workload: &Workload) -> Request {
        let kind = self.dice.weighted(&workload.mix);
        let key = self.key(workload);
        let recent =
            self.position.saturating_sub(self.dice.spread(0..=100)) + self.dice.within(1..=2);
        let name =
            if self.dice.chance(0.25) { Name::Position(recent) } else { Name::Key(key.clone()) };
        let dice = &mut self.dice;
        let size = match dice.below(10) {
            0 => dice.within(0..=1),
            1..=3 => dice.spread(1..=workload.max_value_bytes),
            _ => dice.within(1..=workload.max_value_bytes),
        };
        let value = Value { seed: dice.bits(), size };
        let attributes = value.attributes();
        let limit = dice.spread(1..=50) as usize;
        match kind {
            Kind::Put => {
                Request::Write(Command::Put { condition: self.condition(&key), key, attributes })
            }
            Kind::Delete => {
                Request::Write(Command::Delete { condition: self.condition(&key), key })
            }
            Kind::Append => {
                let idempotency_key = dice.chance(0.6).then(|| format!("{:x}", value.seed));
                Request::Write(Command::Append { attributes, idempotency_key })
            }
            Kind::Trim => {
                Request::Write(Command::Trim { before: recent.min(self.position).max(1) })
            }
            Kind::Bucket => match dice.below(3) {
                0 => Request::Write(Command::CreateBucket { bucket: FICKLE_BUCKET.into() }),
                1 => Request::Write(Command::DeleteBucket { bucket: FICKLE_BUCKET.into() }),
                _ => Request::Buckets,
            },
            Kind::Get => {
                let (first, length) = (dice.spread(0..=workload.max_value_bytes), size.max(1));
                let spans = [
                    Span::From { first, last: None },
                    Span::From { first, last: Some(first + length) },
                    Span::Suffix { length },
                ];
                Request::Get(name, dice.chance(0.4).then(|| dice.pick(&spans)))
            }
            Kind::Head => Request::Head(name),
            Kind::List => {
                let after = if dice.chance(0.3) { key.key } else { String::new() };
                Request::List(ListRequest {
                    bucket: key.bucket,
                    after,
                    limit,
                    ..Default::default()
                })
            }
            Kind::Log => {
                Request::Log(LogRequest { from: recent, limit, appends_only: dice.chance(0.3) })
            }
        }
    }

    fn key(&mut self, workload: &Workload) -> Key {
        if self.dice.chance(0.05) {
            return Key { bucket: FICKLE_BUCKET.into(), key: "k".into() };
        }
        // Low numbers are hot, so that some values are raced for and others grow old.
        let number = self.dice.spread(0..=workload.keys as u64 - 1);
        Key { bucket: STEADY_BUCKET.into(), key: format!("k{number}") }
    }

    fn condition(&mut self, key: &Key) -> Condition {
        match self.dice.below(10) {
            0 => Condition::Absent,
            1 => Condition::Present,
            2 | 3 => self
                .last_written(key)
                .map_or(Condition::Absent, |value| Condition::Matches(vec![value.etag()])),
            _ => Condition::Always,
        }
    }

    fn last_written(&self, wanted: &Key) -> Option<Value> {
        self.cluster.history.lock().iter().rev().find_map(|operation| {
            match (&operation.request, &operation.answer) {
                (Request::Write(command @ Command::Put { key, .. }), Answer::Written(_))
                    if key == wanted =>
                {
                    Value::carried_by(command)
                }
                _ => None,
            }
        })
    }
}

/// Does what the HTTP front end would do with a request.
async fn serve(
    service: Arc<dyn Service>,
    request: Request,
    slowness: f64,
    world: World,
) -> Result<Answer> {
    Ok(match request {
        Request::Write(command) => Answer::Written(match Value::carried_by(&command) {
            Some(value) => upload(&*service, command, value.bytes(), world).await?,
            None => service.execute(command).await?,
        }),
        Request::Head(name) => Answer::Described(version(&service.head(&name).await?)),
        Request::Get(name, span) => {
            let download = service.get(&name, span).await?;
            let (version, range) = (version(&download.info), download.range);
            let body = receive(download.body, slowness, world).await;
            // Its headers have gone out, so any error now only cuts the response short.
            let body = body.map_err(|error| Error::Unavailable(error.to_string()))?;
            let expected = version.1.bytes().slice(range.start as usize..range.end as usize);
            assert!(body == expected, "altered: bytes {range:?} of {version:?} are not as written");
            Answer::Fetched(version, range)
        }
        Request::List(request) => {
            let listing = service.list(&request).await?;
            let objects = listing.objects.iter().map(|(key, info)| (key.clone(), version(info)));
            Answer::Listed { objects: objects.collect(), more: listing.next.is_some() }
        }
        Request::Log(request) => Answer::Lines(service.log(request).await?),
        Request::Buckets => Answer::Buckets(
            service.buckets().await?.into_iter().map(|bucket| bucket.name).collect(),
        ),
    })
}

/// Reads a body, sometimes so slowly that its later extents move or die, or their set is removed.
async fn receive(
    mut body: impl Stream<Item = Result<Bytes>> + Unpin,
    slowness: f64,
    world: World,
) -> Result<Vec<u8>> {
    let (mut dice, mut received) = (world.roll(Dice::fork), Vec::new());
    let mut is_slow = dice.chance(slowness);
    // Each piece is let go at once, since it counts against the server's memory.
    while let Some(piece) = body.try_next().await?.map(|piece| piece.to_vec()) {
        received.extend(piece);
        if std::mem::take(&mut is_slow) {
            count("client: slow download");
            world.sleep(Pid::HARNESS, dice.millis(100..=8000)).await;
        }
    }
    Ok(received)
}

async fn upload(
    service: &dyn Service,
    command: Command,
    mut rest: Bytes,
    world: World,
) -> Result<Position> {
    let mut dice = world.roll(Dice::fork);
    let mut upload = service.upload(dice.chance(0.7).then_some(rest.len() as u64)).await?;
    while !rest.is_empty() {
        let len = if dice.chance(0.5) { rest.len() } else { 1 + dice.below(rest.len()) };
        upload.push(rest.split_to(len)).await?;
        // A slow sender leaves covered packs waiting to be ordered, while disks come and go.
        if dice.chance(0.05) {
            world.sleep(Pid::HARNESS, dice.millis(100..=8000)).await;
        }
    }
    upload.finish(command).await
}

fn version(info: &Info) -> Version {
    let value = Value::of(info.attributes.etag);
    let intact = info.size == value.size && info.attributes == value.attributes();
    assert!(intact, "altered: {info:?} is not as written");
    (info.position, value)
}
