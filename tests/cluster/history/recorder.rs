//! Making each request once, at one server, and noting exactly what came of it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use md5::{Digest as _, Md5};
use rand::seq::IndexedRandom;
use shardwright_client::{Condition, Error, LogLine, LogOp, LogQuery, Position, SingleClient};

use super::{Answer, Digest, Name, Operation, Request, positions, registers};
use crate::harness::{BUCKET, Cluster, Value, eventually, random};

const READS_IN_FLIGHT: usize = 32;

/// Makes requests and records them. Clones share one history.
#[derive(Clone)]
pub struct Recorder {
    servers: Arc<[SingleClient]>,
    notes: Arc<Notes>,
}

struct Notes {
    started: Instant,
    history: Mutex<Vec<Operation>>,
    acknowledged: AtomicU64,
}

/// The size of a history that has passed its checks.
#[derive(Debug, Default)]
pub struct Tally {
    pub acknowledged: usize,
    pub refused: usize,
    pub reads: usize,
    pub unanswered_writes: usize,
    /// How many of the unanswered writes took effect.
    pub effective: usize,
}

impl Recorder {
    /// Every write to the cluster must go through here. A request is given up after `timeout`.
    pub fn new(cluster: &Cluster, timeout: Duration) -> Recorder {
        let config = cluster.credentials().with_timeout(timeout);
        let connect = |id| SingleClient::single(cluster.endpoint(id), &config).unwrap();
        let (history, acknowledged) = Default::default();
        Recorder {
            servers: cluster.all().into_iter().map(connect).collect(),
            notes: Arc::new(Notes { started: Instant::now(), history, acknowledged }),
        }
    }

    /// The same history, for requests that are given up after another `timeout`.
    pub fn with_timeout(&self, cluster: &Cluster, timeout: Duration) -> Recorder {
        Recorder { notes: self.notes.clone(), ..Recorder::new(cluster, timeout) }
    }

    pub fn any_server(&self) -> usize {
        random::within(0..self.servers.len())
    }

    /// The time on the history's clock.
    pub fn now(&self) -> Duration {
        self.notes.started.elapsed()
    }

    pub fn history(&self) -> Vec<Operation> {
        self.notes.history.lock().unwrap().clone()
    }

    /// Writes `len` random bytes, which must be enough that no other write has the same.
    pub async fn put(&self, server: usize, key: &str, len: usize, condition: Condition) -> Answer {
        let bytes = Value::fresh(len).bytes();
        let request =
            Request::Put { key: key.into(), value: digest(&bytes), condition: condition.clone() };
        let put = self.servers[server].put_if(BUCKET, key, bytes, condition);
        self.note(server, request, async { Ok(written(put.await?.position)) }).await
    }

    pub async fn delete(&self, server: usize, key: &str) -> Answer {
        let delete = async { Ok(written(self.servers[server].delete(BUCKET, key).await?)) };
        self.note(server, Request::Delete { key: key.into() }, delete).await
    }

    pub async fn append(&self, server: usize, len: usize) -> Answer {
        let bytes = Value::fresh(len).bytes();
        let request = Request::Append { value: digest(&bytes) };
        let append = async { Ok(Answer::Written(self.servers[server].append(bytes).await?)) };
        self.note(server, request, append).await
    }

    pub async fn get(&self, server: usize, name: &Name) -> Answer {
        let client = &self.servers[server];
        let get = async {
            Ok(match name {
                Name::Position(at) => Answer::Found(*at, digest(&client.value_at(*at).await?)),
                Name::Key(key) => client.get(BUCKET, key).await?.map_or(Answer::Missing, |found| {
                    Answer::Found(found.info.position.unwrap_or(0), digest(&found.bytes))
                }),
            })
        };
        self.note(server, Request::Get(name.clone()), get).await
    }

    async fn note(
        &self,
        server: usize,
        request: Request,
        attempt: impl Future<Output = Result<Answer, Error>>,
    ) -> Answer {
        let called = self.now();
        let answer = match (attempt.await, &request) {
            (Ok(answer), _) => answer,
            (Err(Error::Unknown(_)), _) => Answer::Unknown,
            (Err(Error::NotSent(_) | Error::Overloaded(_)), _) => Answer::Declined,
            (Err(error), Request::Put { .. })
                if error.status() == Some(412) || error.has_code("NoSuchKey") =>
            {
                Answer::ConditionFailed
            }
            (Err(error), _) => Answer::Impossible(error.to_string()),
        };
        let operation =
            Operation { server, request, answer: answer.clone(), called, returned: self.now() };
        let acknowledged = operation.is_acknowledged_write();
        self.notes.history.lock().unwrap().push(operation);
        self.notes.acknowledged.fetch_add(acknowledged.into(), Ordering::Relaxed);
        answer
    }

    /// Waits until this many more writes have been acknowledged.
    pub async fn advance(&self, writes: u64) {
        let acknowledged = || self.notes.acknowledged.load(Ordering::Relaxed);
        let goal = acknowledged() + writes;
        eventually("writes to be acknowledged", async || {
            let missing = goal.saturating_sub(acknowledged());
            ensure!(missing == 0, "{missing} of {writes} are missing");
            Ok(())
        })
        .await;
    }

    /// The whole log, according to one server.
    pub async fn log(&self, server: usize) -> Vec<LogLine> {
        let mut log = Vec::new();
        loop {
            let query = LogQuery::from(log.len() as Position + 1);
            let read = async || Ok(self.servers[server].read_log(query).await?);
            match eventually("a page of the log", read).await {
                page if page.is_empty() => return log,
                page => log.extend(page),
            }
        }
    }

    /// The values that are live at the end of one server's log, by name, with their positions.
    pub async fn live(&self, server: usize) -> Vec<(Name, Position)> {
        let mut last = BTreeMap::new();
        for LogLine { position, op, key, .. } in self.log(server).await {
            let name = key.map_or(Name::Position(position), Name::Key);
            last.insert(name, matches!(op, LogOp::Put | LogOp::Append).then_some(position));
        }
        last.into_iter().filter_map(|(name, position)| Some((name, position?))).collect()
    }

    /// Reads every live value, each from one of `servers`, and returns their names in order. The
    /// answers go into the history, to be judged with the rest.
    pub async fn read_everything(&self, servers: &[usize]) -> Vec<Name> {
        let names: Vec<_> = self.live(servers[0]).await.into_iter().map(|(name, _)| name).collect();
        let read = async |name| {
            eventually("a value to be read", async || {
                let server = *servers.choose(&mut random::Seeded).context("there is no server")?;
                let answer = self.get(server, name).await;
                let is_answered = !matches!(answer, Answer::Unknown | Answer::Declined);
                ensure!(is_answered, "server {server} gives no answer for {name:?}");
                Ok(())
            })
            .await;
        };
        stream::iter(&names).for_each_concurrent(READS_IN_FLIGHT, read).await;
        names
    }

    /// Panics unless `servers` all have one log, and it explains the history. No request may be
    /// outstanding, though a write that was given up may still take effect meanwhile.
    pub async fn check(&self, servers: &[usize]) -> Tally {
        let mut log = Vec::new();
        for &server in servers {
            let later = self.log(server).await;
            assert!(later.starts_with(&log), "server {server} has another order");
            log = later;
        }
        let history = self.history();
        let effective = positions::check(&history, &log).unwrap();
        registers::check(&history, &effective).unwrap();

        let mut tally = Tally::default();
        for (operation, effective) in history.iter().zip(effective) {
            match (&operation.request, &operation.answer) {
                (_, Answer::Written(_)) => tally.acknowledged += 1,
                (_, Answer::ConditionFailed) => tally.refused += 1,
                (_, Answer::Found(..) | Answer::Missing) => tally.reads += 1,
                (Request::Get(_), _) | (_, Answer::Declined | Answer::Impossible(_)) => {}
                (_, Answer::Unknown) => {
                    tally.unanswered_writes += 1;
                    tally.effective += usize::from(effective);
                }
            }
        }
        tally
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Tally { acknowledged, refused, reads, unanswered_writes, effective } = self;
        write!(
            f,
            "{acknowledged} writes acknowledged, {refused} refused on a condition, \
             {unanswered_writes} unanswered ({effective} took effect), {reads} reads answered"
        )
    }
}

fn written(position: Option<Position>) -> Answer {
    position.map_or_else(|| Answer::Impossible("a write has no position".into()), Answer::Written)
}

fn digest(bytes: &Bytes) -> Digest {
    format!("{:032x}", u128::from_be_bytes(Md5::digest(bytes).into()))
}
