//! Tries one server after another, but never repeats a write if that could make it happen twice.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use hyper::Method;
use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::answer::Answer;
use crate::request::{Effect, Request, Route};
use crate::{Config, Endpoint, Error, KeyRouter, Result, Routed};

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// The client backs off once all servers have failed, or this many.
const MAX_ROUND: usize = 25;
/// How long a server counts as healthy after it has answered. This is also the timeout of a health
/// check.
const HEALTHY_FOR: Duration = Duration::from_secs(1);

/// The route to whichever server works. It stays with one until that fails, unless it
/// [routes by key](crate::Client::routing_by_key).
///
/// A request that no server received, or that was turned away with `503 SlowDown`, is always
/// tried again, with backoff. After an attempt whose outcome is unknown:
///
/// | request | repeated? | why |
/// |---|---|---|
/// | reads | yes | they change nothing |
/// | append | yes | its idempotency key makes a repeat return the first position |
/// | the steps of a multipart upload | yes | a second completion gets the first one's answer |
/// | trim | yes | it never names a position beyond the end of the log, so a repeat trims nothing more |
/// | put, delete, configuring a bucket, draining or keeping a set | only with [`Retries::repeat_overwrites`] | the first attempt may still be on its way, and land after a later write |
/// | conditional writes, creating or deleting a bucket | no | a repeat could be refused because the first attempt succeeded |
///
/// The last two kinds get only one attempt. So it goes to a server that has answered in the last
/// second, and if there is none, the client sends a health check first.
#[derive(Clone)]
pub struct Failover {
    servers: Arc<RwLock<Arc<Servers>>>,
    config: Arc<Config>,
    routes_by_key: bool,
    retries: Retries,
}

struct Servers {
    addresses: Arc<[String]>,
    all: Vec<Server>,
    /// The server for requests that are not routed by key.
    current: Mutex<usize>,
    router: KeyRouter,
}

/// How hard a [`Failover`] tries.
#[derive(Clone, Copy, Debug)]
pub struct Retries {
    /// No further attempt begins once a request is this old.
    pub give_up_after: Duration,
    /// Repeat unconditional puts and deletes whose outcome is unknown, as most S3 clients do.
    /// That is harmless for a key that only ever gets one value.
    pub repeat_overwrites: bool,
}

impl Default for Retries {
    fn default() -> Retries {
        Retries { give_up_after: Duration::from_secs(30), repeat_overwrites: false }
    }
}

struct Server {
    endpoint: Endpoint,
    /// When it last answered, unless it has failed since.
    answered: Mutex<Option<Instant>>,
    /// Whether it has failed and not passed a health check since. If so, no key is routed to it.
    is_suspected: AtomicBool,
}

impl Route for Failover {
    async fn exchange(&self, request: &Request) -> Result<Answer> {
        let began = Instant::now();
        let mut backoff = FIRST_BACKOFF;
        let mut unknown_outcome = None;
        let mut failures = 0;
        loop {
            let error = match self.attempt(request).await {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            if error.may_have_happened() && request.effect != Effect::Read {
                unknown_outcome = Some(error.clone());
            }
            let allowed = unknown_outcome.is_none() || self.may_repeat(request);
            if !allowed || !error.is_transient() || began.elapsed() >= self.retries.give_up_after {
                // A later refusal says nothing about an earlier attempt.
                return Err(unknown_outcome.unwrap_or(error));
            }
            failures += 1;
            if matches!(error, Error::Overloaded(_))
                || failures % self.servers.read().all.len().min(MAX_ROUND) == 0
            {
                sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
                backoff = MAX_BACKOFF.min(backoff * 2);
            }
        }
    }
}

impl Failover {
    pub(crate) fn new(
        addresses: &[impl AsRef<str>],
        config: &Config,
        retries: Retries,
    ) -> Result<Failover> {
        let servers =
            Servers::new(addresses.iter().map(|it| it.as_ref().into()).collect(), config)?;
        let (servers, config) = (Arc::new(servers.into()), Arc::new(config.clone()));
        Ok(Failover { servers, config, routes_by_key: false, retries })
    }

    pub(crate) fn by_key(self) -> Failover {
        Failover { routes_by_key: true, ..self }
    }

    pub(crate) fn giving_up_after(&self, give_up_after: Duration) -> Failover {
        Failover { retries: Retries { give_up_after, ..self.retries }, ..self.clone() }
    }

    /// Moves on from a server that failed partway through a streamed answer.
    pub(crate) fn move_on(&self) {
        let servers = self.servers.read().clone();
        let index = *servers.current.lock();
        self.leave(&servers, index);
    }

    /// The servers, made anew if the roster has changed.
    fn servers(&self) -> Result<Arc<Servers>> {
        let Some(roster) = &self.config.roster else { return Ok(self.servers.read().clone()) };
        let (mut servers, addresses) = (self.servers.write(), roster.addresses());
        if !Arc::ptr_eq(&servers.addresses, &addresses) {
            *servers = Servers::new(addresses, &self.config)?;
        }
        Ok(servers.clone())
    }

    fn may_repeat(&self, request: &Request) -> bool {
        match request.effect {
            Effect::Read | Effect::Idempotent => true,
            Effect::Overwrite => self.retries.repeat_overwrites,
            Effect::Conditional => false,
        }
    }

    async fn attempt(&self, request: &Request) -> Result<Answer> {
        let servers = self.servers()?;
        let routed = self.route_by_key(&servers, request);
        let index = routed.as_ref().map_or_else(|| *servers.current.lock(), |routed| routed.server);
        let Server { endpoint, answered, .. } = &servers.all[index];
        let trusted = answered.lock().is_some_and(|answered| answered.elapsed() < HEALTHY_FOR);
        if !trusted && !self.may_repeat(request) {
            check_health(endpoint).await.inspect_err(|_| self.leave(&servers, index))?;
        }
        let mut result = endpoint.exchange(request).await;
        match &result {
            Err(error) if error.is_transient() => self.leave(&servers, index),
            _ => *answered.lock() = Some(Instant::now()),
        }
        if let Ok(answer) = &mut result {
            answer.routed = routed;
        }
        result
    }

    /// Chooses a server by the request's key. Returns `None` if all servers are suspected, and they
    /// are then tried in turn.
    fn route_by_key(&self, servers: &Servers, request: &Request) -> Option<Routed> {
        let router = (self.routes_by_key && request.is_for_object).then_some(&servers.router)?;
        router
            .route(&request.path, |index| !servers.all[index].is_suspected.load(Ordering::Relaxed))
    }

    /// Moves on from a server that has failed. If many requests fail there at once, the client
    /// still advances by only one server.
    fn leave(&self, servers: &Arc<Servers>, index: usize) {
        let server = &servers.all[index];
        *server.answered.lock() = None;
        if self.routes_by_key && !server.is_suspected.swap(true, Ordering::Relaxed) {
            tokio::spawn(await_recovery(Arc::downgrade(servers), index));
        }
        let mut current = servers.current.lock();
        if *current == index {
            *current = (index + 1) % servers.all.len();
        }
    }
}

impl Servers {
    fn new(addresses: Arc<[String]>, config: &Config) -> Result<Arc<Servers>> {
        if addresses.is_empty() {
            return Err(Error::Invalid("no endpoints were given".into()));
        }
        let server = |address: &String| {
            let endpoint = Endpoint::new(address, config)?;
            Ok(Server { endpoint, answered: None.into(), is_suspected: false.into() })
        };
        let mut all = addresses.iter().map(server).collect::<Result<Vec<_>>>()?;
        // Shuffle, since adjacent servers are in the same set and may well fail together.
        all.shuffle(&mut rand::rng());
        let router = KeyRouter::new(all.iter().map(|server| server.endpoint.address()));
        Ok(Arc::new(Servers { addresses, all, current: Mutex::new(0), router }))
    }
}

/// Checks a suspected server's health until it passes, or the client has been dropped.
async fn await_recovery(servers: Weak<Servers>, index: usize) {
    loop {
        sleep(HEALTHY_FOR).await;
        let Some(servers) = servers.upgrade() else { return };
        if check_health(&servers.all[index].endpoint).await.is_ok() {
            return servers.all[index].is_suspected.store(false, Ordering::Relaxed);
        }
    }
}

async fn check_health(endpoint: &Endpoint) -> Result<()> {
    let request = Request::new(Method::GET, "/shardwright/health");
    match timeout(HEALTHY_FOR, endpoint.exchange(&request)).await {
        // Another kind of store refuses this request, and so shows that it is alive.
        Ok(Ok(_) | Err(Error::Refused(_))) => Ok(()),
        Ok(Err(error)) => Err(Error::NotSent(error.to_string())),
        Err(_) => Err(Error::NotSent(format!("{} does not answer", endpoint.address()))),
    }
}
