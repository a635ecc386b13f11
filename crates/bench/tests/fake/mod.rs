//! Just enough of S3, in memory, with servers that can be told to misbehave.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

const LARGE_BYTES: usize = 4 << 20;

/// What a server does with requests for objects.
#[derive(Clone, Copy, PartialEq)]
pub enum Behaviour {
    Honest,
    /// Returns the value before the latest, if there was one.
    Stale,
    /// Flips the last bit of each value.
    Corrupt,
    /// Drops the last byte of each value.
    Short,
    /// Answers 404 to every read.
    Forgetful,
    /// Answers 404 to a read of a key that was written through it.
    ForgetsItsOwn,
    /// Answers 404 to a read of a key that was not written through it.
    KnowsOnlyItsOwn,
    /// Acknowledges deletes without doing them.
    Hoarding,
    /// Gives every write the same position.
    Stuck,
    /// Refuses every read.
    Secretive,
    /// Takes 50 ms over every answer.
    Slow,
    /// Takes 300 ms over writing or reading a value of 4 MiB or more.
    SlowWhenLarge,
    /// Flips the last bit of each value of 4 MiB or more.
    CorruptWhenLarge,
    /// Answers a write of 4 MiB or more with 503 SlowDown, and any further attempt with 403.
    RefusesLarge,
    /// Never answers.
    Paused,
    /// Answers 500 to a write, and carries it out a little later.
    Tardy,
    /// Answers 503 SlowDown.
    Overloaded,
}

/// Every value that each key has had since it was last deleted.
type Values = Arc<Mutex<BTreeMap<String, Vec<Bytes>>>>;

/// The keys that were written through one server.
type OwnKeys = Arc<Mutex<BTreeSet<String>>>;

/// How often each key has been read, through any server.
type Reads = Arc<Mutex<BTreeMap<String, usize>>>;

/// Each request's method and path, and when it came, in seconds since 1970.
type Arrivals = Arc<Mutex<Vec<(Method, String, f64)>>>;

pub struct Store {
    pub endpoints: Vec<String>,
    values: Values,
    reads: Reads,
    arrivals: Arrivals,
    _runtime: Runtime,
}

impl Store {
    pub fn start(manners: &[Behaviour]) -> Store {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let values = Values::default();
        let reads = Reads::default();
        let arrivals = Arrivals::default();
        let listen = |&behaviour: &Behaviour| {
            let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
            let address = listener.local_addr().unwrap().to_string();
            runtime.spawn(serve(
                listener,
                behaviour,
                values.clone(),
                reads.clone(),
                arrivals.clone(),
            ));
            address
        };
        Store {
            endpoints: manners.iter().map(listen).collect(),
            values,
            reads,
            arrivals,
            _runtime: runtime,
        }
    }

    /// The number of reads of each key that was read and no longer has a value.
    pub fn reads_of_deleted_keys(&self) -> Vec<usize> {
        let values = self.values.lock();
        let reads = self.reads.lock();
        reads
            .iter()
            .filter(|(key, _)| !values.contains_key(*key))
            .map(|(_, &count)| count)
            .collect()
    }

    /// When requests with this method came for keys with this ending, in seconds since 1970.
    pub fn arrivals(&self, method: &str, ending: &str) -> Vec<f64> {
        let arrivals = self.arrivals.lock();
        let found =
            arrivals.iter().filter(|(used, path, _)| used == method && path.ends_with(ending));
        found.map(|&(.., time)| time).collect()
    }

    pub fn live_bytes(&self) -> u64 {
        self.values.lock().values().map(|history| history.last().unwrap().len() as u64).sum()
    }
}

async fn serve(
    listener: TcpListener,
    behaviour: Behaviour,
    values: Values,
    reads: Reads,
    arrivals: Arrivals,
) {
    let own_keys = OwnKeys::default();
    while let Ok((stream, _)) = listener.accept().await {
        stream.set_nodelay(true).unwrap();
        let values = values.clone();
        let reads = reads.clone();
        let own_keys = own_keys.clone();
        let arrivals = arrivals.clone();
        let service = service_fn(move |request: Request<Incoming>| {
            let now = UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            arrivals.lock().push((request.method().clone(), request.uri().path().into(), now));
            answer(request, behaviour, values.clone(), reads.clone(), own_keys.clone())
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    }
}

async fn answer(
    request: Request<Incoming>,
    behaviour: Behaviour,
    values: Values,
    reads: Reads,
    own_keys: OwnKeys,
) -> hyper::Result<Response<Full<Bytes>>> {
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    if behaviour == Behaviour::Slow {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let key = head.uri.path().strip_prefix("/bench/").map(str::to_owned);
    let request_bytes = body.len();
    let is_new = key.as_ref().is_some_and(|key| !own_keys.lock().contains(key));
    match (key.clone(), &head.method) {
        (Some(key), &Method::PUT) => own_keys.lock().extend([key]),
        (Some(key), &Method::GET) => *reads.lock().entry(key).or_default() += 1,
        _ => {}
    }
    let is_own = key.as_ref().is_some_and(|key| own_keys.lock().contains(key));
    let is_large = request_bytes >= LARGE_BYTES;
    let behaviour = match behaviour {
        Behaviour::ForgetsItsOwn if is_own => Behaviour::Forgetful,
        Behaviour::KnowsOnlyItsOwn if !is_own => Behaviour::Forgetful,
        Behaviour::RefusesLarge if is_large && is_new => Behaviour::Overloaded,
        _ => behaviour,
    };
    let (status, body) = match (key, head.method, behaviour) {
        (None, ..) if head.uri.path() != "/bench" => (404, Bytes::new()),
        (None, ..) => (200, listing(&values)),
        (_, _, Behaviour::Paused) => pending().await,
        (_, _, Behaviour::Overloaded) => (503, "<Error><Code>SlowDown</Code></Error>".into()),
        (_, _, Behaviour::RefusesLarge) if is_large => (403, Bytes::new()),
        (_, Method::GET, Behaviour::Secretive) => (403, Bytes::new()),
        (Some(key), Method::GET, _) => match read(&values, &key, behaviour) {
            Some(value) => (200, value),
            None => (404, "<Error><Code>NoSuchKey</Code></Error>".into()),
        },
        (_, Method::DELETE, Behaviour::Hoarding) => (204, Bytes::new()),
        (Some(key), method, Behaviour::Tardy) => {
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(20)).await;
                write(&values, method, key, body);
            });
            (500, Bytes::new())
        }
        (Some(key), method, _) => {
            write(&values, method, key, body);
            (200, Bytes::new())
        }
    };
    if behaviour == Behaviour::SlowWhenLarge && request_bytes.max(body.len()) >= LARGE_BYTES {
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    let mut response = Response::builder().status(status);
    if behaviour == Behaviour::Stuck {
        response = response.header("x-shardwright-position", 7);
    }
    Ok(response.body(Full::new(body)).unwrap())
}

fn read(values: &Values, key: &str, behaviour: Behaviour) -> Option<Bytes> {
    let values = values.lock();
    let (latest, earlier) = values.get(key)?.split_last()?;
    let (last_byte, rest) = latest.split_last().unwrap_or((&0, &[]));
    let flipped = || [rest, &[last_byte ^ 1]].concat().into();
    match behaviour {
        Behaviour::Stale => Some(earlier.last().unwrap_or(latest).clone()),
        Behaviour::Corrupt => Some(flipped()),
        Behaviour::CorruptWhenLarge if latest.len() >= LARGE_BYTES => Some(flipped()),
        Behaviour::Short => Some(rest.to_vec().into()),
        Behaviour::Forgetful => None,
        _ => Some(latest.clone()),
    }
}

fn write(values: &Values, method: Method, key: String, value: Bytes) {
    match method {
        Method::PUT => values.lock().entry(key).or_default().push(value),
        _ => drop(values.lock().remove(&key)),
    }
}

fn listing(values: &Values) -> Bytes {
    let entry = |key| format!("<Contents><Key>{key}</Key></Contents>");
    let entries: String = values.lock().keys().map(entry).collect();
    format!("<ListBucketResult><IsTruncated>false</IsTruncated>{entries}</ListBucketResult>").into()
}
