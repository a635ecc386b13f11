//! Servers that share one log, and the links to them and to the clients.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use http::{HeaderMap, HeaderValue, Request, StatusCode};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shardwright_api::{CALL_OFF_HEADER, ONCE_HEADER, SETTLED_HEADER};
use shardwright_client::{Config, Error, RepeatBudget};
use shardwright_s3::proxying::{self, WRITE_ID_HEADER};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use crate::http1;
use crate::reply::Pieces;

/// The header that tells which of the clients' writes a request is.
pub const NUMBER: &str = "x-number";
/// The kernels between a front and a server hold so many pieces.
const WINDOW: usize = 16;

thread_local! {
    static WORLD: RefCell<World> = RefCell::new(World::new(0));
}

pub fn world<T>(change: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(change)
}

pub fn rng() -> StdRng {
    world(|world| StdRng::from_rng(&mut world.rng))
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    Dead,
    /// It carries out what has reached its kernel when it wakes.
    Frozen,
    /// It says 503, as in an election.
    Unready,
    Overloaded,
    SlowLink,
    /// A connection breaks when a write has been sent whole, and that arrives when the fault ends.
    Breaking,
}

pub struct World {
    pub rng: StdRng,
    /// Each has its server, and lasts from one time to another.
    pub faults: Vec<(String, Fault, Instant, Instant)>,
    /// Whether the write with each id has been stored, or else called off.
    ids: BTreeMap<HeaderValue, bool>,
    /// The numbers of the writes that have taken effect.
    pub log: Vec<usize>,
    /// The number of each attempt's write, and when it began. Call-offs are left out.
    pub attempts: Vec<(usize, Instant)>,
}

impl World {
    pub fn new(seed: u64) -> World {
        let (faults, ids, log, attempts) = Default::default();
        World { rng: StdRng::seed_from_u64(seed), faults, ids, log, attempts }
    }
}

/// When this fault of a server ends, if it has it now.
fn end_of(server: &str, fault: Fault) -> Option<Instant> {
    let now = Instant::now();
    let is_on = |it: &&(String, Fault, Instant, Instant)| {
        it.0 == server && it.1 == fault && (it.2..it.3).contains(&now)
    };
    world(|world| world.faults.iter().find(is_on).map(|it| it.3))
}

/// Lets a little time pass at a server. Returns nothing if that has died.
async fn step(server: &str) -> Option<()> {
    let most_ms = if end_of(server, Fault::SlowLink).is_some() { 400 } else { 3 };
    sleep(Duration::from_millis(rng().random_range(0..most_ms))).await;
    while let Some(end) = end_of(server, Fault::Frozen) {
        sleep_until(end).await;
    }
    end_of(server, Fault::Dead).is_none().then_some(())
}

#[derive(Clone)]
struct Invite(Arc<dyn Fn() + Send + Sync>);

pub fn on_continue<B>(request: &mut Request<B>, tell: impl Fn() + Send + Sync + 'static) {
    request.extensions_mut().insert(Invite(Arc::new(tell)));
}

#[derive(Clone)]
pub struct Endpoint(shardwright_client::Endpoint, RepeatBudget);

impl Deref for Endpoint {
    type Target = shardwright_client::Endpoint;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Endpoint {
    pub fn for_proxy(address: &str, config: &Config, budget: &RepeatBudget) -> Result<Self, Error> {
        let real = shardwright_client::Endpoint::for_proxy(address, config, budget)?;
        Ok(Endpoint(real, budget.clone()))
    }

    /// What has been sent is served whether or not this is dropped.
    pub async fn forward(&self, request: Request<Option<Pieces>>) -> Result<Forwarded, Error> {
        let (server, (head, body)) = (self.address().to_owned(), request.into_parts());
        if end_of(&server, Fault::Dead).is_some() {
            return Err(Error::NotSent("the connection was refused".into()));
        }
        let number = head.headers.get(NUMBER).map(|it| it.to_str().unwrap().parse().unwrap());
        if let Some(number) = number.filter(|_| !head.headers.contains_key(CALL_OFF_HEADER)) {
            world(|world| world.attempts.push((number, Instant::now())));
        }
        let (kernel, pieces) = mpsc::channel(WINDOW);
        let (mut unsent, has_body) = (http1::declared_bytes(&head.headers), body.is_some());
        let served = tokio::spawn(serve(server.clone(), head, number, pieces));
        let send = async {
            let mut body = body.unwrap_or_else(|| futures::stream::empty().boxed());
            while has_body && unsent != Some(0) {
                let Some(Ok(piece)) = body.next().await else { return };
                unsent = unsent.map(|it| it - piece.len() as u64);
                _ = kernel.send(piece.len() as u64).await;
            }
            if number.is_none() || end_of(&server, Fault::Breaking).is_none() {
                std::future::pending().await
            }
        };
        let answer = tokio::select! {
            biased;
            answer = served => answer.unwrap(),
            () = send => None,
        };
        if number.is_some() && answer.as_ref().is_some_and(|it| it.status.is_success()) {
            self.1.note_success();
        }
        answer.ok_or_else(|| Error::Unknown("the connection broke".into()))
    }
}

async fn serve(
    server: String,
    head: http::request::Parts,
    number: Option<usize>,
    mut pieces: mpsc::Receiver<u64>,
) -> Option<Forwarded> {
    let has = |fault| end_of(&server, fault).is_some();
    step(&server).await?;
    let number = match number {
        _ if has(Fault::Unready) => return Forwarded::of(503, ""),
        None => return Forwarded::of(200, ""),
        _ if has(Fault::Overloaded) => return Forwarded::of(503, "<Code>SlowDown</Code>"),
        Some(number) => number,
    };
    let id = [ONCE_HEADER, WRITE_ID_HEADER].iter().find_map(|&it| head.headers.get(it));
    let calls_off = head.headers.contains_key(CALL_OFF_HEADER);
    if !calls_off {
        head.extensions.get().inspect(|Invite(tell)| tell());
        let mut unread = http1::declared_bytes(&head.headers).unwrap_or(0);
        while unread > 0 {
            unread -= pieces.recv().await?;
            step(&server).await?;
        }
    }
    if let Some(end) = end_of(&server, Fault::Breaking) {
        sleep_until(end).await;
    }
    let is_stored = world(|World { ids, log, .. }| {
        *ids.entry(id.expect("each write has an id").clone()).or_insert_with(|| {
            log.extend((!calls_off).then_some(number));
            !calls_off
        })
    });
    step(&server).await?;
    let status = if is_stored {
        200
    } else if calls_off {
        204
    } else {
        409
    };
    let mut answer = Forwarded::of(status, "")?;
    answer.headers.insert(SETTLED_HEADER, HeaderValue::from_static("true"));
    Some(answer)
}

pub struct Forwarded {
    status: StatusCode,
    headers: HeaderMap,
    body: Option<Bytes>,
}

impl Forwarded {
    fn of(status: u16, body: &'static str) -> Option<Forwarded> {
        let headers = HeaderMap::from_iter([(http::header::CONTENT_LENGTH, body.len().into())]);
        Some(Forwarded { status: status.try_into().unwrap(), headers, body: Some(body.into()) })
    }

    pub fn status(&self) -> StatusCode {
        self.status
    }

    pub fn take_headers(&mut self) -> HeaderMap {
        std::mem::take(&mut self.headers)
    }

    pub async fn piece(&mut self) -> Result<Option<Bytes>, Error> {
        Ok(self.body.take())
    }

    pub async fn bytes(&mut self) -> Result<Bytes, Error> {
        Ok(self.body.take().unwrap_or_default())
    }
}

/// When a client's last bytes came, and when it hung up.
#[derive(Clone, Default)]
pub struct Peer(pub Arc<Mutex<(Option<Instant>, Option<Instant>)>>);

impl From<proxying::Peer> for Peer {
    fn from(_: proxying::Peer) -> Peer {
        Peer::default()
    }
}

impl Peer {
    pub fn has_hung_up(&self) -> bool {
        self.0.lock().1.is_some()
    }

    pub fn silent_for(&self) -> Duration {
        self.0.lock().0.map_or(Duration::ZERO, |at| at.elapsed())
    }
}
