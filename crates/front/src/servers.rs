//! The servers, what is known of their health, and which gets the next attempt.
//!
//! A frozen server looks like a slow request, a waiting read or a slow upload. So a server is asked
//! for its health whenever a request there takes a while, and then until it is healthy. An idle front
//! asks nobody, however large the cluster is.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use shardwright_client::membership::{self, Reported};
use shardwright_client::{Config, Error, RepeatBudget, routing};
use shardwright_steering::{Errand, Gauge, Job, Kind, Steering, Trip, are_overloaded};
use tokio::time::{Instant, sleep, timeout};

use crate::facts::{Health, Sighting};
use crate::outside::Endpoint;
use crate::uplink::Uplink;

/// A server that has not answered a health check for this long is silent, unless the [`Uplink`] is to blame.
const SILENCE: Duration = Duration::from_millis(500);
/// A check takes so many round trips if it must connect, with TLS.
const CHECK_TRIPS: u32 = 3;
/// The check goes on for this long, since a distant server may need it.
const CHECK_TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_PAUSE: Duration = Duration::from_millis(150);
/// A server that has been unhealthy for long is checked less often, down to this.
const LONGEST_CHECK_PAUSE: Duration = Duration::from_secs(2);
/// For so long after an answer, a server is given a request that has only one attempt without a check.
const TRUSTED_FOR: Duration = Duration::from_millis(250);

/// A server has recovered once it has been healthy for this long.
const RECOVERY: Duration = Duration::from_secs(1);

pub struct Server {
    pub endpoint: Endpoint,
    gauge: Arc<Gauge>,
    /// Its health, and since when it has had that.
    health: Mutex<(Health, Instant)>,
    heard_at: Mutex<Option<Instant>>,
    /// When it last passed a health check.
    passed_at: Mutex<Option<Instant>>,
    /// When it last failed one, and not only by being slow.
    failed_at: Mutex<Option<Instant>>,
    is_watched: AtomicBool,
    /// Its last check has been late, whoever is to blame.
    is_late: AtomicBool,
    uplink: Arc<Uplink>,
}

pub struct Servers {
    pub config: Config,
    pub budget: RepeatBudget,
    pub steering: Steering,
    /// The longest that a stored segment has lately waited for its answer. On a narrow link its bytes lie in the kernel meanwhile.
    usual_stall_ms: AtomicU64,
    members: RwLock<Members>,
    uplink: Arc<Uplink>,
}

pub type Offers<'a, 'b> = std::iter::Copied<std::slice::Iter<'a, (usize, &'b Arc<Gauge>)>>;

struct Members {
    /// The preferred ones come first.
    servers: Vec<(String, Arc<Server>)>,
    preferred: usize,
}

impl Servers {
    pub fn new(config: Config) -> Servers {
        let members = Members { servers: Vec::new(), preferred: 0 };
        // Health checks find a server that has failed. A request itself may take any time.
        let config = config.with_timeout(Duration::MAX);
        let (budget, members) = (RepeatBudget::default(), RwLock::new(members));
        Servers {
            config,
            budget,
            steering: routing::new_steering(),
            usual_stall_ms: 0.into(),
            members,
            uplink: Arc::default(),
        }
    }

    /// Sets the addresses. A spare is used only while none of the preferred is healthy.
    pub fn set(&self, preferred: &[String], spares: &[String]) -> Result<(), Error> {
        if preferred.is_empty() && spares.is_empty() {
            return Err(Error::Invalid("no server is listed".into()));
        }
        let known: BTreeMap<_, _> = self.members.read().servers.iter().cloned().collect();
        let mut servers = Vec::new();
        for address in preferred.iter().chain(spares) {
            let server = match known.get(address) {
                Some(server) => server.clone(),
                None => {
                    let endpoint = Endpoint::for_proxy(address, &self.config, &self.budget)?;
                    Server::new(endpoint, self.uplink.clone())
                }
            };
            servers.push((address.to_owned(), server));
        }
        *self.uplink.servers.write() = servers.iter().map(|(_, it)| it.endpoint.clone()).collect();
        *self.members.write() = Members { servers, preferred: preferred.len() };
        Ok(())
    }

    /// Offers `pick` the healthiest servers that are allowed and no worse than `worst`.
    pub fn choose(
        &self,
        worst: Health,
        is_allowed: impl Fn(&Arc<Server>) -> bool,
        pick: impl FnOnce((Health, Offers)) -> Option<Trip>,
    ) -> Option<(Arc<Server>, Trip)> {
        let Members { servers, preferred } = &*self.members.read();
        let all = servers.len();
        let tiers = [
            (Health::Good, *preferred),
            (Health::Good, all),
            (Health::Unready, all),
            (Health::Silent, all),
        ];
        let usable = |(health, among): (Health, usize)| {
            let numbered = servers[..among].iter().map(|(_, server)| server).enumerate();
            let usable = numbered.filter(|(_, it)| it.health() == health && is_allowed(it));
            Vec::from_iter(usable.map(|(index, server)| (index, &server.gauge)))
        };
        let tiers = tiers.into_iter().filter(|&(health, _)| health <= worst);
        let (health, offers) = tiers.map(|it| (it.0, usable(it))).find(|it| !it.1.is_empty())?;
        let trip = pick((health, offers.iter().copied()))?;
        Some((servers[trip.server()].1.clone(), trip))
    }

    /// The healthiest server that is no worse than `worst`. Among equals this word decides.
    fn any(&self, word: &str, worst: Health) -> Option<Arc<Server>> {
        let mut errand = Errand::new(&self.steering, Job::new(word, Kind::Other));
        Some(self.choose(worst, |_| true, |(_, offers)| errand.begin(offers))?.0)
    }

    /// Has bodies wait to be asked for. It strains the budget too, unless most servers still have room.
    pub fn note_slow_down(&self) {
        self.budget.note_refusal();
        let Members { servers, preferred } = &*self.members.read();
        let usable = servers[..*preferred].iter().filter(|(_, it)| it.health() == Health::Good);
        if are_overloaded(&self.steering, usable.map(|(_, server)| &server.gauge)) {
            self.budget.note_strain();
        }
    }

    pub fn usual_stall(&self) -> Duration {
        Duration::from_millis(self.usual_stall_ms.load(Ordering::Relaxed))
    }

    pub fn note_stall(&self, stall: Duration) {
        let faded = self.usual_stall_ms.load(Ordering::Relaxed) * 7 / 8;
        self.usual_stall_ms.store(faded.max(stall.as_millis() as u64), Ordering::Relaxed);
    }

    pub fn count(&self, health: Health) -> usize {
        self.members.read().servers.iter().filter(|(_, server)| server.health() == health).count()
    }

    /// Whether one of the healthiest servers is sound. It is checked, so a later call may know more.
    pub fn has_sound_one(&self) -> bool {
        self.any("", Health::Silent).is_some_and(|server| {
            server.watch();
            server.is_sound()
        })
    }

    /// Finds out whether the cluster takes requests now.
    pub async fn are_serving(&self) -> bool {
        let found = async {
            while !self.has_sound_one() {
                sleep(CHECK_PAUSE).await;
            }
        };
        timeout(CHECK_TIMEOUT, found).await.is_ok()
    }
}

fn is_within(time: &Mutex<Option<Instant>>, period: Duration) -> bool {
    time.lock().is_some_and(|at| at.elapsed() < period)
}

impl membership::Members for Servers {
    async fn ask(&self) -> Option<Result<Vec<Reported>, Error>> {
        if self.config.access_key.is_empty() {
            return None;
        }
        let any = rand::random::<u64>().to_string();
        let server = self.any(&any, Health::Good)?;
        server.watch();
        membership::reported_by(&server.endpoint).await
    }

    fn replace(&self, preferred: &[String], spares: &[String]) -> Result<(), Error> {
        self.set(preferred, spares)?;
        let (preferred, spares) = (preferred.len(), spares.len());
        tracing::info!(preferred, spares, "the list of servers has changed");
        Ok(())
    }
}

impl Server {
    fn new(endpoint: Endpoint, uplink: Arc<Uplink>) -> Arc<Server> {
        let health = Mutex::new((Health::Good, Instant::now()));
        Arc::new(Server {
            gauge: Gauge::new(endpoint.address()).into(),
            endpoint,
            health,
            heard_at: None.into(),
            passed_at: None.into(),
            failed_at: None.into(),
            is_watched: false.into(),
            is_late: false.into(),
            uplink,
        })
    }

    pub fn health(&self) -> Health {
        self.health.lock().0
    }

    pub fn is_silent_for(&self, time: Duration) -> bool {
        let (health, since) = *self.health.lock();
        health == Health::Silent && since.elapsed() >= time
    }

    /// What is known of it, for an attempt that began at this time. It is checked, so a later look may show more.
    pub fn look(self: &Arc<Self>, began: Instant) -> Sighting {
        self.watch();
        let (health, since) = *self.health.lock();
        Sighting {
            health,
            silent_for: if health == Health::Silent { since.elapsed() } else { Duration::ZERO },
            is_late: self.is_late.load(Ordering::Relaxed),
            is_sound: self.is_sound(),
            had_recovered: self.failed_at.lock().is_none_or(|at| at + RECOVERY <= began),
        }
    }

    /// Whether it has just passed a health check, and has failed none lately.
    pub fn is_sound(&self) -> bool {
        is_within(&self.passed_at, TRUSTED_FOR) && !is_within(&self.failed_at, RECOVERY)
    }

    pub fn note_answer(&self) {
        *self.heard_at.lock() = Some(Instant::now());
    }

    /// Whether it has just answered, or does so now.
    pub async fn is_alive(&self) -> bool {
        let is_trusted = is_within(&self.heard_at, TRUSTED_FOR);
        let patience = if self.health() == Health::Good { SILENCE } else { CHECK_TIMEOUT };
        is_trusted || self.check(patience).await != Health::Silent
    }

    /// Has its health checked until that is good, unless this is being done.
    pub fn watch(self: &Arc<Self>) {
        if !self.is_watched.swap(true, Ordering::Relaxed) {
            tokio::spawn(keep_checking(Arc::downgrade(self)));
        }
    }

    async fn check(&self, patience: Duration) -> Health {
        let ask = async {
            let request = http::Request::get("/shardwright/health").body(None);
            let mut answer = self.endpoint.forward(request.expect("it is valid")).await?;
            answer.bytes().await?;
            Ok::<_, Error>(answer.status())
        };
        let (began, mut ask) = (Instant::now(), std::pin::pin!(ask));
        let mut outcome = timeout(SILENCE, &mut ask).await;
        self.is_late.store(outcome.is_err(), Ordering::Relaxed);
        if outcome.is_err() {
            outcome = tokio::select! {
                biased;
                answer = &mut ask => Ok(answer),
                trip = self.uplink.round_trip() => timeout(CHECK_TRIPS * trip, &mut ask).await,
            };
        }
        if outcome.is_err() {
            self.set_health(Health::Silent, "it does not answer");
            outcome = timeout(patience - SILENCE, ask).await;
        }
        match outcome {
            Ok(Ok(status)) if status.is_success() => self.set_health(Health::Good, ""),
            Ok(Ok(_)) => self.set_health(Health::Unready, "it fails its health check"),
            Ok(Err(error)) => self.set_health(Health::Silent, &error.to_string()),
            Err(_) => {}
        }
        if began.elapsed() >= CHECK_TIMEOUT {
            *self.failed_at.lock() = Some(Instant::now());
        }
        let health = self.health();
        let time = if health == Health::Good { &self.passed_at } else { &self.failed_at };
        *time.lock() = Some(Instant::now());
        health
    }

    fn set_health(&self, new: Health, why: &str) {
        let mut health = self.health.lock();
        let server = self.endpoint.address();
        match (health.0, new) {
            (old, _) if old == new => return,
            (_, Health::Good) => tracing::info!(server, "a server is healthy again"),
            (Health::Good, _) => tracing::warn!(server, why, "avoiding a server"),
            _ => {}
        }
        *health = (new, Instant::now());
    }
}

/// It ends early if the server has left the cluster.
async fn keep_checking(watched: Weak<Server>) {
    let began = Instant::now();
    while let Some(server) = watched.upgrade() {
        if server.check(CHECK_TIMEOUT).await == Health::Good {
            sleep(CHECK_PAUSE).await;
            server.is_watched.store(false, Ordering::Relaxed);
            // Another check may have failed meanwhile, and found it still watched.
            if server.health() == Health::Good || server.is_watched.swap(true, Ordering::Relaxed) {
                return;
            }
        }
        drop(server);
        sleep((began.elapsed() / 100).clamp(CHECK_PAUSE, LONGEST_CHECK_PAUSE)).await;
    }
}
