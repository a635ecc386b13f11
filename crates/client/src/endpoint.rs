//! One attempt at one server, over a pool of HTTP/1.1 connections.
//!
//! We keep our own pool because a library's would blur the line between [`Error::NotSent`] and
//! [`Error::Unknown`]. A request must not be sent again once a byte of it could have left, and an
//! abandoned attempt must close its connection.

use std::convert::Infallible;
use std::error::Error as _;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{Either, select};
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use shardwright_api::{Ask, MAX_STORED_HEADERS, SETTLED_HEADER};
use shardwright_steering::{Outcome, Trip};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

use crate::answer::Answer;
use crate::driver::Driver;
use crate::invitation::Invitation;
use crate::payload::Body;
use crate::request::{Effect, HEALTH_PATH, Request, Route};
use crate::short_lived::StoreClock;
use crate::sign::Signer;
use crate::{ClusterIdentity, Config, Error, RepeatBudget, Result, Trust, routing};

const MAX_IDLE_CONNECTIONS: usize = 1024;
/// Room for all that a value may keep, and for what a store and its proxies add.
const MAX_HEADERS: usize = MAX_STORED_HEADERS + 100;
/// If a server closes an idle connection just as it is reused, the request's outcome is unknown. So
/// the client drops idle connections well before the server's 60 s.
const MAX_IDLE_TIME: Duration = Duration::from_secs(15);
/// A healthy server may keep a bulk write waiting for 25 s. So that gets up to this many more timeouts.
const BULK_EXTENSIONS: usize = 2;
/// Any attempt gets up to this many while its client is strained. To leave a server that is only busy
/// would waste its work, and bring the same work to another.
const STRAINED_EXTENSIONS: usize = 3;
/// By itself, `rustls` asks the kernel for 4 KiB at a time.
const TLS_READ_BYTES: usize = 64 << 10;
/// The last part of a timeout, up to this much, is used to find out whether the server is serving.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

/// The route to one server.
#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

struct Shared {
    address: String,
    timeout: Duration,
    signer: Signer,
    clock: StoreClock,
    cluster: Option<ClusterIdentity>,
    level: Mutex<Option<u8>>,
    budget: Option<RepeatBudget>,
    /// When it last served a request, or passed a health check.
    served_at: Mutex<Option<Instant>>,
    /// For HTTPS: the CAs, and the name that the server's certificate must have.
    tls: Option<(Trust, ServerName<'static>)>,
    idle: Mutex<Vec<(Instant, Connection)>>,
    resets: bool,
}

pub(crate) struct Connection {
    sender: http1::SendRequest<Body>,
    pub driver: Driver,
    /// It was answered before its request's body had begun to leave.
    is_spent: bool,
}

impl Route for Endpoint {
    async fn exchange(&self, request: &Request) -> Result<Answer> {
        let result = self.interpret(request, self.send(request, None).await?).await;
        if let (Err(Error::Overloaded(_)), Some(budget)) = (&result, &self.0.budget) {
            budget.note_strain();
        }
        result
    }
}

impl Endpoint {
    /// Makes one of a steered request's attempts. Its caller judges whether a `SlowDown` strains the budget.
    pub(crate) async fn travel(&self, request: &Request, trip: Trip) -> (Outcome, Result<Answer>) {
        let mut is_final = request.effect == Effect::Read;
        let result = match self.send(request, Some(trip.ask())).await {
            Ok(mut answer) => {
                if let Some(referral) = routing::hear(&trip, answer.status, &mut answer.headers) {
                    _ = answer.buffer().await;
                    let why = format!("{} has referred the request", self.address());
                    return (Outcome::Referred(referral), Err(Error::NotSent(why)));
                }
                if trip.has_lost() {
                    return (Outcome::Declined, Err(Error::NotSent("its hedge has won".into())));
                }
                is_final |= answer.headers.contains_key(SETTLED_HEADER);
                answer.trip = Some(trip);
                self.interpret(request, answer).await
            }
            Err(error) => Err(error),
        };
        let outcome = match &result {
            Ok(_) => Outcome::Final,
            Err(error) if error.may_have_happened() => Outcome::Unknown,
            Err(error) if error.is_transient() => Outcome::Declined,
            Err(_) if is_final => Outcome::Final,
            Err(_) => Outcome::Refused,
        };
        (outcome, result)
    }

    /// Returns an answer if it is a success.
    async fn interpret(&self, request: &Request, mut answer: Answer) -> Result<Answer> {
        self.check_cluster(&answer)?;
        if !(200..300).contains(&answer.status) {
            // The status decides the outcome, even if the error's body is cut short.
            let _ = answer.buffer().await;
            let body = self.explain_head(request, answer.status).await;
            let body = body.as_ref().unwrap_or(&answer.bytes);
            let mut error = Error::from_answer(self.address(), answer.status, body);
            if let Error::Refused(refusal) = &mut error {
                refusal.is_marker = answer.header("x-amz-delete-marker") == Some(true);
            }
            let reads_object = request.is_for_object && request.method == hyper::Method::GET;
            return Err(match answer.cluster() {
                Some(_) => error,
                None => error.of_other_store(reads_object),
            });
        }
        if !request.streamed {
            let timed = answer.trip.clone().filter(|_| request.method == hyper::Method::GET);
            timed
                .as_ref()
                .zip(answer.header("content-length"))
                .inspect(|(trip, bytes)| trip.expect_body(*bytes));
            answer.buffer().await?;
            timed.inspect(Trip::hear_body);
        }
        if !request.method.is_safe()
            && let Some(error) = Error::after_200(self.address(), &answer.bytes)
        {
            return Err(error);
        }
        Ok(answer)
    }

    /// The answer to a HEAD has no body, and so names no cause. Where the status alone does not
    /// tell it, this returns the body with which a GET is refused likewise.
    async fn explain_head(&self, request: &Request, status: u16) -> Option<bytes::Bytes> {
        if request.method != hyper::Method::HEAD || !matches!(status, 301 | 307 | 400 | 401 | 403) {
            return None;
        }
        let mut get = request.clone();
        get.method = hyper::Method::GET;
        let mut answer = self.send(&get, None).await.ok().filter(|it| it.status == status)?;
        answer.buffer().await.ok()?;
        Some(answer.bytes)
    }

    /// The server at `host:port`, perhaps after `http://` or `https://`. It connects when it is used.
    pub fn new(address: &str, config: &Config) -> Result<Endpoint> {
        Endpoint::with(address, config, None, false)
    }

    /// The same, for a caller that repeats requests. It tells the budget what happens to them, but for a
    /// [forwarded](Endpoint::forward) one's `SlowDown`, which only its body shows. While the budget is
    /// strained, it asks before it sends a body, and gives a server that is serving up to four timeouts.
    pub fn sharing(address: &str, config: &Config, budget: &RepeatBudget) -> Result<Endpoint> {
        Endpoint::with(address, config, Some(budget.clone()), false)
    }

    /// The same, but its connections end with a reset. So the kernel sends no more of an attempt that has been given up.
    pub fn for_proxy(address: &str, config: &Config, budget: &RepeatBudget) -> Result<Endpoint> {
        Endpoint::with(address, config, Some(budget.clone()), true)
    }

    fn with(
        address: &str,
        config: &Config,
        budget: Option<RepeatBudget>,
        resets: bool,
    ) -> Result<Endpoint> {
        let invalid = || Error::Invalid(format!("{address:?} is not [http[s]://]host:port"));
        let (is_secure, bare) = match address.split_once("://") {
            None => (config.https, address),
            Some(("http", bare)) => (false, bare),
            Some(("https", bare)) => (true, bare),
            Some(_) => return Err(invalid()),
        };
        let bare = bare.trim_end_matches('/');
        let authority = bare.parse::<hyper::http::uri::Authority>().map_err(|_| invalid())?;
        let secure = || {
            let name = ServerName::try_from(authority.host().trim_matches(['[', ']']).to_owned());
            config.trust.connector()?;
            Ok((config.trust.clone(), name.map_err(|_| invalid())?))
        };
        let port = authority.port_u16().unwrap_or(if is_secure { 443 } else { 80 });
        Ok(Endpoint(Arc::new(Shared {
            address: format!("{}:{port}", authority.host()),
            tls: is_secure.then(secure).transpose()?,
            timeout: config.timeout,
            signer: Signer::new(config),
            clock: StoreClock::default(),
            cluster: config.cluster,
            idle: Mutex::default(),
            level: Mutex::default(),
            budget,
            resets,
            served_at: Mutex::default(),
        })))
    }

    /// Its `host:port`.
    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Either `http` or `https`.
    pub fn scheme(&self) -> &'static str {
        if self.0.tls.is_some() { "https" } else { "http" }
    }

    /// The level that its last answer has told, or 0 if that told none.
    pub(crate) fn level(&self) -> Option<u8> {
        *self.0.level.lock()
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.0.timeout
    }

    fn check_cluster(&self, answer: &Answer) -> Result<()> {
        let Some(expected) = self.0.cluster else { return Ok(()) };
        let unsure = |why| Err(Error::Unknown(format!("{} {why}", self.address())));
        match (answer.cluster(), answer.status) {
            (Some(found), _) if found == expected => Ok(()),
            (_, 500..) => Ok(()),
            (Some(found), _)
                if found.id == expected.id && found.generation < expected.generation =>
            {
                unsure("has not heard of the cluster's recovery")
            }
            // These may be a proxy's. Only the first two could be taken for news about the store.
            (None, 404 | 410) => unsure("says that something is missing, but not in which cluster"),
            (None, 300..) => Ok(()),
            (found, _) => Err(Error::OtherCluster(found)),
        }
    }

    async fn send(&self, request: &Request, ask: Option<Ask>) -> Result<Answer> {
        let sent_bytes = Arc::new(AtomicU64::new(0));
        let mut message = self.sign(request, &sent_bytes)?;
        // It is not signed, since a front on the way sets its own.
        if let Some(ask) = ask {
            routing::tell(ask, message.headers_mut());
        }
        let extensions = if request.is_bulk() { BULK_EXTENSIONS } else { 0 };
        let sent = self.transmit(message, &sent_bytes, extensions).await;
        let (response, connection) =
            sent.map_err(|error| request.payload.failure().unwrap_or(error))?;
        let answer = Answer::new(response, connection, self.clone());
        let level = answer.header(shardwright_api::LEVEL_HEADER);
        if level.is_none() {
            self.0.clock.note(answer.header("date"));
        }
        *self.0.level.lock() = Some(level.unwrap_or(0));
        Ok(answer)
    }

    /// Sends a message, and waits for the head of its answer.
    pub(crate) async fn transmit(
        &self,
        mut message: hyper::Request<Body>,
        sent_bytes: &AtomicU64,
        extensions: usize,
    ) -> Result<(hyper::Response<Incoming>, Connection)> {
        let asks =
            self.0.budget.as_ref().is_some_and(RepeatBudget::asks_first) && self.level() != Some(0);
        let invitation = (asks || routing::may_be_declined(message.headers()))
            .then(|| Invitation::ask_for(&mut message, asks))
            .flatten();
        let is_check = message.uri().path() == HEALTH_PATH;
        loop {
            let pooled = self.reuse().await;
            let reused = pooled.is_some();
            let mut connection = match pooled {
                Some(connection) => connection,
                None => self.connect().await?,
            };
            let response = connection.sender.try_send_request(message);
            match self.while_progressing(response, sent_bytes, extensions).await? {
                Ok(response) => {
                    connection.is_spent = invitation.is_some_and(|it| !it.has_released_body());
                    if response.status().is_success() {
                        *self.0.served_at.lock() = Some(Instant::now());
                        let earner = self.0.budget.as_ref().filter(|_| !is_check);
                        earner.inspect(|budget| budget.note_success());
                    }
                    return Ok((response, connection));
                }
                Err(mut failure) => match failure.take_message() {
                    Some(unsent) if reused => message = unsent,
                    Some(_) => return Err(self.unreachable(failure.error())),
                    None => return Err(self.broke(failure.error())),
                },
            }
        }
    }

    fn sign(&self, request: &Request, sent_bytes: &Arc<AtomicU64>) -> Result<hyper::Request<Body>> {
        let mut message = hyper::Request::builder().method(&request.method).uri(request.uri());
        for (name, value) in
            self.0.signer.headers(request, self.address(), self.0.clock.date_for(request))
        {
            message = message.header(name, value);
        }
        if !request.method.is_safe() {
            message = message.header("content-length", request.payload.size());
        }
        let message = message.body(request.payload.body(sent_bytes));
        message.map_err(|error| Error::Invalid(format!("cannot form the request: {error}")))
    }

    async fn while_progressing<F: Future>(
        &self,
        work: F,
        progress: &AtomicU64,
        extensions: usize,
    ) -> Result<F::Output> {
        let (mut work, mut extended) = (pin!(work), 0);
        let last_part = HEALTH_TIMEOUT.min(self.timeout() / 2);
        loop {
            let before = progress.load(Ordering::Relaxed);
            let has_moved = || progress.load(Ordering::Relaxed) != before;
            if let Ok(output) = timeout(self.timeout() - last_part, &mut work).await {
                return Ok(output);
            }
            let allowed = if self.is_strained() { STRAINED_EXTENSIONS } else { extensions };
            let mut is_serving = false;
            let check = Box::pin(async {
                is_serving = extended < allowed && !has_moved() && self.is_serving(last_part).await;
                std::future::pending::<Infallible>().await
            });
            if let Ok(Either::Left((output, _))) =
                timeout(last_part, select(&mut work, check)).await
            {
                return Ok(output);
            }
            if !has_moved() {
                if !is_serving {
                    self.0.budget.as_ref().inspect(|budget| budget.note_strain());
                    return Err(self.stalled());
                }
                extended += 1;
            }
        }
    }

    fn is_strained(&self) -> bool {
        self.0.budget.as_ref().is_some_and(RepeatBudget::is_strained)
    }

    /// Whether it has served a request within this time, or passes a health check now.
    async fn is_serving(&self, lately: Duration) -> bool {
        if self.0.served_at.lock().is_some_and(|at| at.elapsed() < lately) {
            return true;
        }
        let status = async {
            let message = self.sign(&Request::health(), &Arc::default()).ok()?;
            let mut connection = self.connect().await.ok()?;
            Some(connection.sender.send_request(message).await.ok()?.status())
        };
        let is_healthy = status.await == Some(hyper::StatusCode::OK);
        if is_healthy {
            *self.0.served_at.lock() = Some(Instant::now());
        }
        is_healthy
    }

    async fn reuse(&self) -> Option<Connection> {
        loop {
            let (since, mut connection) = self.0.idle.lock().pop()?;
            // A connection whose request was answered early may still be sending a body that the
            // server does not read.
            let ready = timeout(Duration::from_millis(1), connection.sender.ready());
            if since.elapsed() < MAX_IDLE_TIME && matches!(ready.await, Ok(Ok(()))) {
                return Some(connection);
            }
        }
    }

    async fn connect(&self) -> Result<Connection> {
        let connected = timeout(self.timeout(), TcpStream::connect(self.address())).await;
        let stream = connected
            .map_err(|elapsed| self.unreachable(&elapsed))?
            .and_then(|stream| stream.set_nodelay(true).map(|()| stream))
            .map_err(|error| self.unreachable(&error))?;
        if self.0.resets {
            stream.set_zero_linger().map_err(|error| self.unreachable(&error))?;
        }
        let Some((trust, name)) = &self.0.tls else { return self.handshake(stream).await };
        let connector = trust.connector().map_err(|error| self.unreachable(&error))?;
        let stream = BufReader::with_capacity(TLS_READ_BYTES, stream);
        let secured = timeout(self.timeout(), Box::pin(connector.connect(name.clone(), stream)));
        let secured = secured.await.map_err(|elapsed| self.unreachable(&elapsed))?;
        Box::pin(self.handshake(secured.map_err(|error| self.unreachable(&error))?)).await
    }

    async fn handshake<S>(&self, stream: S) -> Result<Connection>
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let (sender, driver) = http1::Builder::new()
            .max_headers(MAX_HEADERS)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(|error| self.unreachable(&error))?;
        Ok(Connection { sender, driver: Driver::spawn(driver), is_spent: false })
    }

    pub(crate) fn release(&self, connection: Connection) {
        let mut idle = self.0.idle.lock();
        if idle.len() < MAX_IDLE_CONNECTIONS && !connection.is_spent {
            idle.push((Instant::now(), connection));
        }
    }

    fn unreachable(&self, cause: &dyn std::error::Error) -> Error {
        Error::NotSent(format!("cannot reach {}: {cause}", self.address()))
    }

    pub(crate) fn stalled(&self) -> Error {
        Error::Unknown(format!("{} was silent for {:?}", self.address(), self.timeout()))
    }

    pub(crate) fn broke(&self, error: &hyper::Error) -> Error {
        let cause = error.source().map(|cause| format!(": {cause}")).unwrap_or_default();
        Error::Unknown(format!("{}: {error}{cause}", self.address()))
    }
}
