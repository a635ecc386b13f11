//! Tries one server after another, but never repeats a write if that could make it happen twice.

mod pace;
mod steered;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::select_ok;
use parking_lot::{Mutex, RwLock};
use rand::seq::SliceRandom;
use shardwright_api::{CALL_OFF_HEADER, ONCE_HEADER};
use shardwright_steering::{Gauge, Steering};
use tokio::time::{Instant, sleep, timeout};

use self::pace::{MAX_ROUND, Pace};
use self::steered::Steered;
use crate::answer::Answer;
use crate::error::unsent;
use crate::request::{Effect, Request, Route};
use crate::write_ids::WriteId;
use crate::{Config, Endpoint, Error, RepeatBudget, Result, routing};

/// How long a server counts as healthy after it has answered. This is also the timeout of a health
/// check.
const HEALTHY_FOR: Duration = Duration::from_secs(1);

/// The route to whichever server works. It stays with one until that fails, unless it
/// [routes by key](crate::Client::routing_by_key).
///
/// A request that no server received, or that was turned away with `503 SlowDown`, is always
/// tried again, with backoff. After `SlowDown` it also waits for its turn at a [`RepeatBudget`].
///
/// A cluster lets a write to an object or a bucket be *settled*. Its attempts share an
/// id, and it is repeated until one gets the log's answer. If a repeat is refused, or time runs out, the
/// write is called off. So unless the result is [`Error::Unknown`], no attempt can take effect later.
///
/// For other requests and other stores, after an attempt whose outcome is unknown:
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
    /// The highest level that an answer has told, or 0 for another kind of store.
    level: Arc<Mutex<Option<u8>>>,
    budget: RepeatBudget,
    /// It has one if it routes by key.
    steering: Option<Steering>,
    /// The attempt at a restore that its writes belong to.
    pub(crate) restore: Option<shardwright_api::Fence>,
    /// How soon its signatures are to end.
    pub(crate) lifetime: Option<Duration>,
    retries: Retries,
    pub(crate) on_repeat: Option<OnRepeat>,
    pub(crate) on_answer: Option<OnAnswer>,
}

/// It is told why an attempt has failed, and after how long, if another is to follow.
pub(crate) type OnRepeat = Arc<dyn Fn(&Error, Duration) + Send + Sync>;
/// It is told the address of each server that answers.
pub(crate) type OnAnswer = Arc<dyn Fn(&str) + Send + Sync>;

struct Servers {
    addresses: Arc<[String]>,
    all: Vec<Server>,
    /// The server for requests that are not routed by key.
    current: Mutex<usize>,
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
    gauge: Arc<Gauge>,
    /// When it last answered, unless it has failed since.
    answered: Mutex<Option<Instant>>,
    /// Whether it has failed and not passed a health check since. If so, no key is routed to it.
    is_suspected: AtomicBool,
}

impl Route for Failover {
    async fn exchange(&self, plain: &Request) -> Result<Answer> {
        let mut pace =
            Pace::new(self.retries.give_up_after, self.servers.read().all.len(), &self.budget);
        let mut identified: Option<(WriteId, Request)> = None;
        let mut unknown_outcome = None;
        let mut impatient = None;
        loop {
            let (began, plain) = (Instant::now(), impatient.as_ref().unwrap_or(plain));
            let may_repeat = identified.is_some() || self.may_repeat(plain);
            let wants_id = identified.is_none() && plain.takes_id() && unknown_outcome.is_none();
            let attempt = async {
                let is_news = plain.effect == Effect::Overwrite && self.level.lock().is_none();
                let has_id = identified.is_some() || wants_id && *self.level.lock() > Some(0);
                let chosen = self.choose(plain, has_id, !may_repeat || is_news).await?;
                if wants_id && *self.level.lock() > Some(0) {
                    let id = WriteId::new();
                    let request = plain.clone().header_if(ONCE_HEADER, Some(&id.text));
                    identified = Some((id, request));
                }
                self.send(chosen, identified.as_ref().map_or(plain, |(_, request)| request)).await
            };
            let error = match attempt.await {
                Ok(answer) => {
                    if let Some(ticket) = pace.ticket {
                        ticket.give_back(began.elapsed() < self.config.timeout / 8);
                    }
                    return Ok(answer);
                }
                Err(error) => error,
            };
            if error.may_have_happened() && plain.effect != Effect::Read {
                unknown_outcome = Some(error.clone());
            }
            // Waiting for its turn at one server must not cost it the attempt at another.
            if plain.is_bulk() && pace.failures == 0 {
                pace.began += began.elapsed().saturating_sub(self.config.timeout);
            }
            let allowed = unknown_outcome.is_none() || may_repeat || identified.is_some();
            let took = began.elapsed();
            if !allowed || !error.is_transient() || !pace.go_on(&error).await {
                // A later refusal says nothing about an earlier attempt.
                return Err(match (unknown_outcome, &identified) {
                    (Some(unknown), Some((_, request))) => match self.call_off(request, pace).await
                    {
                        true => unsent(error),
                        false => unknown,
                    },
                    (unknown, _) => unknown.unwrap_or(error),
                });
            }
            self.on_repeat.iter().for_each(|tell| tell(&error, took));
            let is_steered = self.steering.is_some() && plain.is_for_object;
            if took >= self.config.timeout {
                impatient = plain.without_waiting().or(impatient);
            }
            if took >= HEALTHY_FOR && !is_steered {
                Box::pin(self.turn_to_healthy()).await;
            }
        }
    }
}

/// The server for an attempt.
struct Chosen {
    servers: Arc<Servers>,
    index: usize,
    steered: Option<Box<Steered>>,
}

impl Failover {
    pub(crate) fn new(
        addresses: &[impl AsRef<str>],
        config: &Config,
        retries: Retries,
    ) -> Result<Failover> {
        let budget = RepeatBudget::default();
        let addresses = addresses.iter().map(|it| it.as_ref().into()).collect();
        let servers = Servers::new(addresses, config, &budget, &[])?;
        let (servers, config) = (Arc::new(servers.into()), Arc::new(config.clone()));
        Ok(Failover {
            servers,
            config,
            level: Arc::default(),
            budget,
            steering: None,
            restore: None,
            lifetime: None,
            retries,
            on_repeat: None,
            on_answer: None,
        })
    }

    pub(crate) fn by_key(self) -> Failover {
        Failover { steering: self.steering.or_else(|| Some(routing::new_steering())), ..self }
    }

    pub(crate) fn with_own_connections(&self) -> Result<Failover> {
        let known = self.servers()?;
        let servers =
            Servers::new(known.addresses.clone(), &self.config, &self.budget, &known.all)?;
        Ok(Failover { servers: Arc::new(servers.into()), ..self.clone() })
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
            *servers = Servers::new(addresses, &self.config, &self.budget, &servers.all)?;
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

    /// Returns whether no attempt at this write has taken effect, nor ever will.
    async fn call_off(&self, write: &Request, mut pace: Pace) -> bool {
        let mut request = write.clone().payload(Bytes::new().into());
        request.headers.retain(|(name, _)| name == ONCE_HEADER);
        let request = request.header_if(CALL_OFF_HEADER, Some(true));
        loop {
            let attempt =
                async { self.send(self.choose(&request, false, true).await?, &request).await };
            match attempt.await {
                Ok(answer) => return answer.status == 204,
                Err(error) if error.is_transient() && pace.go_on(&error).await => {}
                Err(_) => return false,
            }
        }
    }

    /// With `must_answer`, it fails unless the server has answered in the last second, or does so now.
    async fn choose(&self, request: &Request, has_id: bool, must_answer: bool) -> Result<Chosen> {
        let servers = self.servers()?;
        let steered =
            self.steering.as_ref().filter(|_| request.is_for_object).and_then(|steering| {
                Steered::begin(steering, &servers, &request.path, request.kind(has_id))
                    .map(Box::new)
            });
        let index = steered.as_ref().map_or_else(|| *servers.current.lock(), |it| it.server());
        let Server { endpoint, answered, .. } = &servers.all[index];
        let trusted = answered.lock().is_some_and(|answered| answered.elapsed() < HEALTHY_FOR);
        if !trusted && must_answer {
            let health = check_health(endpoint).await;
            // What may be repeated needs only the level. A server on notice fails the check, but serves.
            let tells_level = self.level.lock().is_none() && endpoint.level() > Some(0);
            if !(tells_level && self.may_repeat(request)) {
                health.inspect_err(|_| self.leave(&servers, index))?;
            }
            self.note_level(endpoint);
        }
        Ok(Chosen { servers, index, steered })
    }

    /// Asks many servers for their health at once. Waiting for each silent one in turn would take too long.
    async fn turn_to_healthy(&self) {
        let servers = self.servers.read().clone();
        let (next, count) = (*servers.current.lock(), servers.all.len());
        if count <= 2 {
            return;
        }
        let check = |step: usize| {
            let index = (next + step) % count;
            Box::pin(check_health(&servers.all[index].endpoint).map_ok(move |()| index))
        };
        if let Ok((index, _)) = select_ok((0..MAX_ROUND.min(count - 1)).map(check)).await {
            *servers.current.lock() = index;
        }
    }

    fn note_level(&self, endpoint: &Endpoint) {
        let mut level = self.level.lock();
        *level = endpoint.level().max(*level);
    }

    async fn send(
        &self,
        Chosen { servers, index, steered }: Chosen,
        request: &Request,
    ) -> Result<Answer> {
        let brief = self.lifetime.map(|it| Box::new(request.clone().lasting(it)));
        let request = brief.as_deref().unwrap_or(request);
        let fenced = self.restore.and_then(|fence| request.within(fence));
        let request = fenced.as_ref().unwrap_or(request);
        if let Some(steered) = steered {
            return Box::pin(steered.run(self, &servers, request)).await;
        }
        let result = servers.all[index].endpoint.exchange(request).await;
        self.note_attempt(&servers, index, result.as_ref().err());
        result
    }

    fn note_attempt(&self, servers: &Arc<Servers>, index: usize, error: Option<&Error>) {
        let Server { endpoint, answered, .. } = &servers.all[index];
        self.note_level(endpoint);
        match error {
            Some(error) if error.is_transient() => self.leave(servers, index),
            _ => {
                *answered.lock() = Some(Instant::now());
                self.on_answer.iter().for_each(|tell| tell(endpoint.address()));
            }
        }
    }

    /// Moves on from a server that has failed. If many requests fail there at once, the client
    /// still advances by only one server.
    fn leave(&self, servers: &Arc<Servers>, index: usize) {
        let server = &servers.all[index];
        *server.answered.lock() = None;
        if self.steering.is_some() && !server.is_suspected.swap(true, Ordering::Relaxed) {
            tokio::spawn(await_recovery(Arc::downgrade(servers), index));
        }
        let mut current = servers.current.lock();
        if *current == index {
            *current = (index + 1) % servers.all.len();
        }
    }
}

impl Servers {
    fn new(
        addresses: Arc<[String]>,
        config: &Config,
        budget: &RepeatBudget,
        known: &[Server],
    ) -> Result<Arc<Servers>> {
        if addresses.is_empty() {
            return Err(Error::Invalid("no endpoints were given".into()));
        }
        let gauges = BTreeMap::from_iter(known.iter().map(|it| (it.endpoint.address(), &it.gauge)));
        let server = |address: &String| {
            let endpoint = Endpoint::sharing(address, config, budget)?;
            let gauge = gauges.get(endpoint.address()).map(|&known| known.clone());
            let gauge = gauge.unwrap_or_else(|| Gauge::new(endpoint.address()).into());
            Ok(Server { endpoint, gauge, answered: None.into(), is_suspected: false.into() })
        };
        let mut all = addresses.iter().map(server).collect::<Result<Vec<_>>>()?;
        // Shuffle, since adjacent servers are in the same set and may well fail together.
        all.shuffle(&mut rand::rng());
        Ok(Arc::new(Servers { addresses, all, current: Mutex::new(0) }))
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
    let request = Request::health();
    match timeout(HEALTHY_FOR, endpoint.exchange(&request)).await {
        // Another kind of store refuses this request, and so shows that it is alive.
        Ok(Ok(_) | Err(Error::Refused(_))) => Ok(()),
        Ok(Err(error)) => Err(Error::NotSent(error.to_string())),
        Err(_) => Err(Error::NotSent(format!("{} does not answer", endpoint.address()))),
    }
}
