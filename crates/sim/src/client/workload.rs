//! The random requests that clients make during the faults. Each seed has its own mix.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shardwright_api::{
    Command, Condition, ExpectedFields, Key, ListRequest, LogRequest, Name, Position, Service, Span,
};

use super::{Client, PERMANENT_BUCKET, TRANSIENT_BUCKET};
use crate::history::{Answer, Request, Value};
use crate::rng::SimRng;
use crate::trace::{count, say};

/// One put in this many is a multipart upload.
const IN_PARTS: u64 = 7;
const BURST_TIMEOUT: Duration = Duration::from_millis(500);

/// What the clients of one run do.
#[derive(Clone, Debug)]
pub struct Workload {
    pub clients: usize,
    keys: usize,
    max_value_bytes: u64,
    max_pause_ms: u64,
    /// The chance of a burst of writes in place of one request.
    burst_chance: f64,
    /// The chance of deleting several keys at once, before a request.
    delete_many_chance: f64,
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
    pub fn random(rng: &mut SimRng, pack_bytes: u64) -> Workload {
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
        // Swarm testing: leaving some kinds out and tripling others reaches states that a fixed mix
        // does not.
        let mix = usual.map(|(kind, weight)| (kind, weight * rng.pick(&[0, 1, 1, 3])));
        Workload {
            clients: rng.pick(&[1, 2, 3, 5]),
            keys: rng.pick(&[2, 5, 12, 30]),
            max_value_bytes: pack_bytes * rng.pick(&[1, 1, 1, 4, 4, 8]),
            max_pause_ms: rng.pick(&[100, 400, 1500]),
            burst_chance: rng.pick(&[0.0, 0.05, 0.2, 0.4]),
            delete_many_chance: rng.pick(&[0.0, 0.0, 0.03, 0.15]),
            mix: mix.into_iter().chain([(Put, 2), (Get, 1)]).collect(),
        }
    }
}

impl Client {
    /// Makes requests until the given time.
    pub async fn work(mut self, workload: Workload, until: Duration) {
        self.slowness = 0.1;
        while self.cluster.world.now() < until {
            if self.rng.chance(workload.burst_chance) {
                self.burst(&workload).await;
            }
            if self.rng.chance(workload.delete_many_chance) {
                self.delete_many(&workload).await;
            }
            let request = self.invent(&workload);
            let request = match self.divert(request) {
                Request::Write(Command::Put { key, attributes, condition })
                    if Value::of(attributes.etag).seed.is_multiple_of(IN_PARTS) =>
                {
                    self.put_in_parts(key, attributes, condition).await;
                    continue;
                }
                request => request,
            };
            for _ in 0..4 {
                let server = self.any_server();
                let timeout = self.rng.millis(5..=3000).max(self.rng.millis(5..=3000));
                let answer = self.ask(server, request.clone(), timeout).await;
                if !request.is_repeatable() || answer.is_definite() && self.rng.chance(0.8) {
                    break;
                }
            }
            if self.rng.chance(0.7) {
                self.cluster.sleep(self.rng.millis(1..=workload.max_pause_ms)).await;
            }
        }
    }

    /// Sends small values to one server at once, so that they share packs. Those packs turn sparse
    /// as the keys are written again, and are compacted among the same traffic and faults.
    async fn burst(&mut self, workload: &Workload) {
        let server = self.any_server();
        let writes = (0..self.rng.within(3..=8)).map(|_| {
            let size = self.rng.within(1..=self.cluster.settings.pack_bytes / 4);
            let attributes = Value { seed: self.rng.bits(), size }.attributes();
            let command = match self.rng.chance(0.1) {
                true => Command::Append { attributes, idempotency_key: None },
                false => {
                    let key = format!("k{}", self.rng.below(workload.keys));
                    let key = Key { bucket: PERMANENT_BUCKET.into(), key };
                    Command::Put { key, attributes, condition: Condition::Always }
                }
            };
            let mut client = Client::new(&self.cluster);
            let request = self.divert(Request::Write(command));
            async move { client.ask(server, request, BURST_TIMEOUT).await }
        });
        join_all(writes).await;
    }

    /// Deletes several keys as `DeleteObjects` does. Each delete goes into the history by itself.
    async fn delete_many(&mut self, workload: &Workload) {
        let commands: Vec<_> = (0..self.rng.within(1..=5))
            .map(|_| {
                let key = self.key(workload);
                Command::Delete { condition: self.condition(&key, Kind::Delete), key }
            })
            .collect();
        let (server, timeout) = (self.any_server(), self.rng.millis(5..=3000));
        let (called, asked) = (self.cluster.world.turns(), commands.clone());
        say(format_args!("client asks s{server} ({called}): {commands:?}"));
        let work = async move |service: Arc<dyn Service>| service.execute_all(asked).await;
        let answers = match self.attempt(server, timeout, work).await {
            Ok(results) => {
                count("client: many deletes at once");
                assert_eq!(results.len(), commands.len(), "each delete has its own result");
                let positions = results.iter().flatten();
                assert!(positions.is_sorted(), "not linearizable: deletes came out as {results:?}");
                let answer =
                    |result: Result<_, _>| result.map_or_else(Answer::Refused, Answer::Written);
                results.into_iter().map(answer).collect()
            }
            Err(answer) => vec![answer; commands.len()],
        };
        for (command, answer) in commands.into_iter().zip(answers) {
            self.record(Request::Write(command), called, answer);
        }
    }

    fn invent(&mut self, workload: &Workload) -> Request {
        let kind = self.rng.weighted(&workload.mix);
        let key = self.key(workload);
        let recent =
            self.position.saturating_sub(self.rng.spread(0..=100)) + self.rng.within(1..=2);
        let name =
            if self.rng.chance(0.25) { Name::Position(recent) } else { Name::Key(key.clone()) };
        let rng = &mut self.rng;
        let size = match rng.below(10) {
            0 => rng.within(0..=1),
            1..=3 => rng.spread(1..=workload.max_value_bytes),
            _ => rng.within(1..=workload.max_value_bytes),
        };
        let value = Value { seed: rng.bits(), size };
        let attributes = value.attributes();
        let limit = rng.spread(1..=50) as usize;
        match kind {
            Kind::Put => Request::Write(Command::Put {
                condition: self.condition(&key, kind),
                key,
                attributes,
            }),
            Kind::Delete => {
                Request::Write(Command::Delete { condition: self.condition(&key, kind), key })
            }
            Kind::Append => {
                let idempotency_key = rng.chance(0.6).then(|| format!("{:x}", value.seed));
                Request::Write(Command::Append { attributes, idempotency_key })
            }
            Kind::Trim => {
                Request::Write(Command::Trim { before: recent.min(self.position).max(Position(1)) })
            }
            Kind::Bucket => match rng.below(3) {
                0 => Request::Write(Command::CreateBucket {
                    bucket: TRANSIENT_BUCKET.into(),
                    is_public: false,
                }),
                1 => Request::Write(Command::DeleteBucket { bucket: TRANSIENT_BUCKET.into() }),
                _ => Request::Buckets,
            },
            Kind::Get => {
                let (first, length) = (rng.spread(0..=workload.max_value_bytes), size.max(1));
                let spans = [
                    Span::From { first, last: None },
                    Span::From { first, last: Some(first + length) },
                    Span::Suffix { length },
                ];
                Request::Get(name, rng.chance(0.4).then(|| rng.pick(&spans)))
            }
            Kind::Head => Request::Head(name),
            Kind::List => {
                let after = if rng.chance(0.3) { key.key } else { String::new() };
                Request::List(ListRequest {
                    bucket: key.bucket,
                    after,
                    limit,
                    ..Default::default()
                })
            }
            Kind::Log => {
                Request::Log(LogRequest { from: recent, limit, appends_only: rng.chance(0.3) })
            }
        }
    }

    fn key(&mut self, workload: &Workload) -> Key {
        if self.rng.chance(0.05) {
            return Key { bucket: TRANSIENT_BUCKET.into(), key: "k".into() };
        }
        // Low numbers are hot, so that some values are raced for and others grow old.
        let number = self.rng.spread(0..=workload.keys as u64 - 1);
        Key { bucket: PERMANENT_BUCKET.into(), key: format!("k{number}") }
    }

    /// As in S3, only a put may require that the ETag differs, and only a delete that the value's
    /// fields match.
    fn condition(&mut self, key: &Key, kind: Kind) -> Condition {
        let choice = self.rng.below(11);
        let last = (2..=4).contains(&choice).then(|| self.last_written(key)).flatten();
        match (choice, last, kind) {
            (0, ..) | (2..=4, None, _) => Condition::Absent,
            (1, ..) => Condition::Present,
            (2 | 3, Some(value), _) => Condition::Matches(vec![value.etag()]),
            (_, Some(value), Kind::Put) => Condition::Differs(vec![value.etag()]),
            (_, Some(value), _) => Condition::MatchesFields(Box::new(ExpectedFields {
                tags: self.rng.chance(0.5).then(|| vec![value.etag()]),
                size: Some(value.size + u64::from(self.rng.chance(0.2))),
                modified_s: None,
            })),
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
