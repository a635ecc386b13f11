//! One request, from its head to its answer.
//!
//! [`Router::route`] lists the steps in order. [`Router::conclude`] runs for every request,
//! whatever its outcome: it counts and logs the request, adds the bucket's headers, and drains the
//! body.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use futures::future::{
    BoxFuture, {self},
};
use hyper::header::{AUTHORIZATION, CONNECTION, DATE, EXPECT, HeaderValue, X_CONTENT_TYPE_OPTIONS};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};
use s3s::{S3Error, S3Result, s3_error};
use serde_json::json;
use shardwright_api::{
    CALL_OFF_HEADER, ClusterIdentity, Error, Grantee, LEVEL_HEADER, Present, Right, Service, Time,
    Way,
};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::dispatch::Dispatcher;
use super::steering::Backlog;
use crate::auth::access::Basis;
use crate::auth::caller::{Authenticated, Authenticator, Caller, RECHECK_PERIOD};
use crate::auth::challenges::{Challenges, LATE_CHALLENGE};
use crate::auth::form_policy::SignedPolicy;
use crate::auth::{access, tenure, token};
use crate::body::payload::Payload;
use crate::body::raw::RawBody;
use crate::body::{self, checksum};
use crate::bucket::{config, modes, object_acl};
use crate::budget::Budgets;
use crate::budget::brake::{Unread, is_slow_down};
use crate::budget::documents::{
    STATUS_BYTES, {self},
};
use crate::budget::long_heads::Stalled;
use crate::encoder::Encoders;
use crate::encoder::agent::RefusedEncoder;
use crate::encoder::arrivals::Arrival;
use crate::encoder::placing::Crossed;
use crate::limits::Limits;
use crate::monitor::{
    Account, Charge, Counted, Entry, Kind, Monitor, OfBucket, RequestLog, Requests, View, {self},
};
use crate::object::waiting::{
    Wait, {self},
};
use crate::object::{form, provisional};
use crate::options::Options;
use crate::reply::error::from_service;
use crate::reply::{
    Finding, Reply, failure, {self},
};
use crate::request::operation::{
    Operation, {self},
};
use crate::request::{Request, head, hoisted, query, virtual_hosts};
use crate::transport::connections::Connection;
use crate::transport::proxies::TrustedProxies;
use crate::transport::wire::Incoming;
use crate::write::recheck::Target;
use crate::write::{id, settling};

pub struct Router {
    pub service: Arc<dyn Service>,
    domains: Vec<String>,
    is_https: bool,
    region: Option<HeaderValue>,
    authenticator: Authenticator,
    dispatcher: Dispatcher,
    backlog: Backlog,
    pub budgets: Arc<Budgets>,
    pub encoders: Encoders,
    pub challenges: Challenges,
    monitor: Monitor,
    pub trusted_proxies: TrustedProxies,
    pub requests: Requests,
    request_log: RequestLog,
    is_closing: Arc<AtomicBool>,
    /// Wakes the waiting reads when the server begins to close.
    ends_waits: watch::Sender<bool>,
    pub limits: Limits,
}

pub enum Answered<'a> {
    Now(Reply),
    /// A read that waits. Nothing else of its request need be kept meanwhile.
    Later(BoxFuture<'a, Reply>),
}

impl<'a> Answered<'a> {
    fn reply(self) -> BoxFuture<'a, Reply> {
        match self {
            Answered::Now(reply) => Box::pin(future::ready(reply)),
            Answered::Later(reply) => reply,
        }
    }
}

/// Who has signed a form, and the signature, by which it counts as a presigned URL does.
type SignedForm<'a> = Box<(Authenticated, Option<&'a str>)>;

/// A request, and the records that are kept of it until it is answered.
struct Exchange<'a> {
    head: Parts,
    /// The path, decoded once for all who use it. It is empty if that has failed.
    path: String,
    raw_body: RawBody,
    counted: Counted<'a>,
    entry: Entry<'a>,
}

impl Router {
    pub fn new(service: Arc<dyn Service>, options: Options, limits: Limits) -> Router {
        let authenticator = Authenticator::new(&options.access_key, &options.secret_key);
        let founder = authenticator.founder();
        let is_closing = Arc::<AtomicBool>::default();
        let region = options.region.parse().ok();
        let dispatcher = Dispatcher::new(
            service.clone(),
            options.region,
            founder,
            options.before_revoking,
            is_closing.clone(),
            limits,
        );
        Router {
            service,
            domains: options.domains,
            is_https: options.https.is_some(),
            region,
            authenticator,
            dispatcher,
            backlog: Backlog::new(),
            budgets: Arc::new(Budgets::new(limits)),
            encoders: Encoders::default(),
            challenges: Challenges::default(),
            request_log: RequestLog::new(options.monitor.access_log.clone()),
            monitor: options.monitor,
            trusted_proxies: options.trusted_proxies,
            requests: Requests::new(),
            is_closing,
            ends_waits: watch::Sender::new(false),
            limits,
        }
    }

    /// From now on each answer is the last on its connection, and followers of the log and waiting
    /// reads are ended.
    pub fn begin_closing(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
        self.ends_waits.send_replace(true);
    }

    pub async fn answer_encoder(
        &self,
        connection: &Arc<Connection>,
        arrival: &Arrival,
        request: hyper::Request<Incoming>,
    ) -> Reply {
        let (head, body) = request.into_parts();
        let was_in_time = self.challenges.was_in_time(&head, connection.client_address());
        let request = hyper::Request::from_parts(head, body);
        let answer = async |request: hyper::Request<Incoming>| {
            if was_in_time.await {
                return self.answer(connection, request).await.reply().await;
            }
            self.requests.refused_encoders.inc();
            let failure = s3_error!(InvalidRequest, "{LATE_CHALLENGE}");
            self.refuse_head(connection, request.into_parts().0, failure)
        };
        // Strangers must not be able to evict a real encoder's write, so that waits as an upload.
        // A token that cannot write must not take the places of those that can.
        let count_wait = |headers: &HeaderMap| {
            let (stalls, keyring) = (&self.budgets.stalls, self.service.keyring().keyring);
            let token = token::presented(headers).and_then(|text| token::verify(&text, &keyring));
            let writer = token.map(|token| Caller::Token(Arc::new(token))).filter(|caller| {
                caller.grant().is_some_and(|grant| grant.right >= Right::Write)
                    && caller
                        .check_in(&keyring, Time::exactly(self.service.time().guess_ms()).into())
                        .is_ok()
            });
            let client = writer.map(|writer| connection.client().with(writer.id(), None));
            let place = client.and_then(|client| stalls.admit_upload(client).ok());
            place.ok_or_else(|| stalls.count(connection))
        };
        let bucket = virtual_hosts::bucket_of(request.headers(), &self.domains).map(str::to_owned);
        let is_growing =
            |path: &str| provisional::is_growing(&*self.service, bucket.as_deref(), path);
        self.encoders.write(connection, arrival, request, &is_growing, count_wait, answer).await
    }

    pub async fn answer(
        &self,
        connection: &Arc<Connection>,
        request: hyper::Request<Incoming>,
    ) -> Answered<'_> {
        let (head, body) = request.into_parts();
        let may_wait = waiting::is_asked_for(&head)
            || provisional::may_await_range(&*self.service, &head, &self.domains);
        if !may_wait || !body.has_ended() {
            return self.try_answer(connection, head, body).await;
        }
        // Such a read will probably wait. Thousands that arrive together keep less if this future ends now.
        let connection = connection.clone();
        let attempt = Box::pin(async move { self.try_answer(&connection, head, body).await });
        Answered::Later(Box::pin(attempt.then(Answered::reply)))
    }

    async fn try_answer(
        &self,
        connection: &Arc<Connection>,
        mut head: Parts,
        body: Incoming,
    ) -> Answered<'_> {
        let mut raw_body =
            RawBody::new(&head, body, connection.clone(), self.budgets.clone(), self.limits);
        let began = Instant::now();
        let mut counted = self.requests.begin(self.service.meter(), began);
        let mut entry =
            self.request_log.begin(connection.client_address(), &head.method, &head.uri, began);
        let (path, mut outcome) = match self.decoded_path(&mut head) {
            Ok(path) => {
                let kind = &mut counted.kind;
                let outcome = self.route(&mut head, &path, &mut raw_body, kind, &mut entry).await;
                (path, outcome)
            }
            Err(failure) => (String::new(), Err(failure)),
        };
        let mut exchange = Exchange { head, path, raw_body, counted, entry };
        if waiting::is_miss(&exchange.head, &outcome) {
            match Wait::begin(&*self.service, &exchange.head, &exchange.path, &outcome) {
                Ok(None) => {}
                Ok(Some(wait)) => {
                    exchange.entry.routed(exchange.counted.kind, &exchange.head.uri);
                    let reply = Box::pin(self.answer_after(wait, Box::new(exchange)));
                    return Answered::Later(reply);
                }
                Err(failure) => outcome = Err(failure),
            }
        }
        Answered::Now(self.conclude(exchange, outcome).await)
    }

    /// Answers a read that has missed, once the key has been put or the wait has ended. Everything
    /// but the wait itself is boxed, so that a waiting read's future stays small.
    async fn answer_after(&self, mut wait: Wait, mut exchange: Box<Exchange<'_>>) -> Reply {
        let _stall = waiting::has_long_head(&exchange.head).then(|| {
            exchange.head.extensions.insert(Stalled);
            self.budgets.stalls.count(&exchange.raw_body.connection)
        });
        loop {
            let (outcome, is_last) =
                match exchange.counted.waiting(wait.next(&self.ends_waits)).await {
                    Ok(is_last) => (Box::pin(self.serve_again(&mut exchange)).await, is_last),
                    Err(failure) => (Err(failure), true),
                };
            if is_last || !waiting::is_miss(&exchange.head, &outcome) {
                return Box::pin(self.conclude(*exchange, outcome)).await;
            }
        }
    }

    async fn serve_again(&self, exchange: &mut Exchange<'_>) -> S3Result<Reply> {
        let Exchange { head, path, raw_body, entry, .. } = exchange;
        self.serve(&Request::new(head, path)?, None, raw_body, entry).await
    }

    async fn conclude(&self, exchange: Exchange<'_>, outcome: S3Result<Reply>) -> Reply {
        let Exchange { head, path, mut raw_body, counted, mut entry } = exchange;
        let mut reply = outcome.unwrap_or_else(|failure| {
            counted.refused(&failure);
            entry.refused(&failure);
            let mut reply = failure::answer(&head, &path, failure);
            token::challenge(&head, &mut reply);
            reply
        });
        config::annotate(&*self.service, &head, &path, &mut reply);
        // SDKs find a bucket's region with an unsigned HEAD, and take it from the refusal.
        if let (Some(region), (_, "")) = (&self.region, head::split(&path)) {
            reply.headers_mut().insert("x-amz-bucket-region", region.clone());
        }
        self.add_common_headers(&mut reply);
        self.backlog.conclude(&*self.service, &head, raw_body.sent_bytes(), &mut reply);
        counted.answered(&reply, raw_body.sent_bytes());
        if let Some(charge) = raw_body.charge() {
            if let Some(OfBucket(bucket)) = reply.extensions().get() {
                charge.account = self.account(bucket);
            }
            charge.answered(&mut reply);
        }
        entry.answered(&mut reply, raw_body.sent_bytes());
        // An encoder may have sent its next write already, and repeats nothing, so it keeps its connection.
        let is_held_back = raw_body.sent_bytes() > 0
            && !head.headers.contains_key(EXPECT)
            && self.service.holds_bodies_back()
            && token::presented(&head.headers).is_none();
        let has_no_link = |bytes| self.service.await_link(Way::In, bytes).now_or_never().is_none();
        let is_unread = is_slow_down(&reply)
            && (is_held_back && raw_body.is_arriving()
                || raw_body.coming_bytes().is_some_and(has_no_link));
        if is_unread {
            reply.extensions_mut().insert(Unread { was_sent: raw_body.sent_bytes() > 0 });
        }
        // The window that has opened for this body would let the next one in.
        let is_last = is_unread || !raw_body.drain().await || is_held_back;
        if is_last || self.is_closing.load(Ordering::Relaxed) {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        reply
    }

    fn account(&self, bucket: &str) -> Arc<Account> {
        self.requests.usage.account(bucket, &|name| monitor::is_billed(&*self.service, name))
    }

    fn add_common_headers(&self, reply: &mut Reply) {
        // Caches judge an answer's age by this, and clients send it back in conditions. But the earlier
        // bound stands still on a server that hears nobody, and SDKs set their clocks by its 503.
        if let Present::Known(Time { earliest_ms, latest_ms }) = self.service.time() {
            let date_ms = if reply.status().is_server_error() { latest_ms } else { earliest_ms };
            reply.headers_mut().insert(DATE, reply::date(date_ms));
        }
        let new_id = || reply::text(reply::new_request_id());
        reply.headers_mut().entry(reply::REQUEST_ID).or_insert_with(new_id);
        // Asked last, so that an answer from after a recovery never has the earlier generation.
        let cluster = reply::text(self.service.cluster_identity().to_string());
        reply.headers_mut().insert(ClusterIdentity::HEADER, cluster);
        reply.headers_mut().insert(LEVEL_HEADER, self.service.level().in_header().into());
        // A browser that guessed the type could run an upload as a script or a style sheet.
        reply.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    }

    /// A whole `SlowDown` for an upload that is left unread, in the format of the routes below `path`.
    pub fn refuse_unread(&self, path: &str) -> Vec<u8> {
        let (head, failure) =
            (hyper::Request::new(()).into_parts().0, from_service(Error::Overloaded));
        let mut counted = self.requests.begin(self.service.meter(), Instant::now());
        counted.kind = Kind::Put;
        counted.refused(&failure);
        let mut reply = failure::answer(&head, path, failure);
        self.add_common_headers(&mut reply);
        counted.answered(&reply, 0);
        reply::as_last_bytes(reply)
    }

    /// The last answer on the connection of an encoder that is not served.
    pub fn refuse_encoder(
        &self,
        connection: &Connection,
        encoder: RefusedEncoder,
        head: Parts,
    ) -> Reply {
        let failure = s3_error!(InvalidRequest, "{}", encoder.message());
        self.requests.refused_encoders.inc();
        self.refuse_head(connection, head, failure)
    }

    /// The 401 of a [challenge](crate::auth::challenges).
    pub fn challenge(&self, connection: &Connection, head: Parts) -> Reply {
        self.refuse_head(connection, head, token::missing())
    }

    /// Refuses a write with its body unread, as the last answer on its connection.
    fn refuse_head(&self, connection: &Connection, mut head: Parts, failure: S3Error) -> Reply {
        let began = Instant::now();
        let mut counted = self.requests.begin(self.service.meter(), began);
        let mut entry =
            self.request_log.begin(connection.client_address(), &head.method, &head.uri, began);
        let path = self.decoded_path(&mut head).unwrap_or_default();
        counted.kind = if head.method == Method::DELETE { Kind::Delete } else { Kind::Put };
        entry.routed(counted.kind, &head.uri);
        entry.refused(&failure);
        let mut reply = failure::answer(&head, &path, failure);
        token::challenge(&head, &mut reply);
        self.add_common_headers(&mut reply);
        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        counted.answered(&reply, 0);
        entry.answered(&mut reply, 0);
        reply
    }

    fn decoded_path(&self, head: &mut Parts) -> S3Result<String> {
        virtual_hosts::rewrite(head, &self.domains)?;
        Ok(query::decode(head.uri.path())?.into_owned())
    }

    /// Routes a request. It sets `kind` as early as possible, so that an abandoned request is
    /// counted properly.
    async fn route(
        &self,
        head: &mut Parts,
        path: &str,
        raw_body: &mut RawBody,
        kind: &mut Kind,
        entry: &mut Entry<'_>,
    ) -> S3Result<Reply> {
        let service = &*self.service;
        head::join_lists(&mut head.headers);
        hoisted::restore(head)?;

        // Load balancers and browsers ask these without any credential.
        if path == "/shardwright/health" && head::reads(head) {
            *kind = Kind::Watch;
            entry.routed(*kind, &head.uri);
            let check = pin!(health(service, head));
            return self.budgets.unauthorised.check(&raw_body.connection, (head, 0), check).await;
        }
        if head.method == Method::OPTIONS {
            // A server that is starting, or has stalled, has yet to hear of the rules.
            if config::preflight(service, head, path).is_err() {
                let check = pin!(Caller::Anonymous.confirm_now(service));
                self.budgets.unauthorised.check(&raw_body.connection, (head, 0), check).await?;
            }
            return config::preflight(service, head, path);
        }
        let request = &Request::new(head, path)?;
        *kind = Kind::of(request);
        entry.routed(*kind, &head.uri);
        if operation::posts_form(request) {
            *kind = Kind::Put;
            return Box::pin(self.serve_form(request, raw_body, entry)).await;
        }
        // This must not wait for the cluster, since its client soon stops waiting for it.
        if token::awaits_challenge(head) {
            return Err(token::missing());
        }
        if let Some(view) = View::of(request) {
            return Box::pin(self.watch(view, request, raw_body, entry)).await;
        }
        self.serve(request, None, raw_body, entry).await
    }

    /// Reads a form's fields, and serves the PUT that they stand for.
    async fn serve_form(
        &self,
        &Request { head, bucket, .. }: &Request<'_>,
        raw_body: &mut RawBody,
        entry: &mut Entry<'_>,
    ) -> S3Result<Reply> {
        entry.routed(Kind::Put, &head.uri);
        let (mut fields, file) = {
            let connection = raw_body.connection.clone();
            let read = pin!(body::form::read(&head.headers, raw_body));
            let read = self.budgets.unauthorised.check(&connection, (head, 0), read);
            let late = |_| s3_error!(RequestTimeout, "the form's fields took too long to arrive");
            timeout(self.limits.header_timeout, read).await.map_err(late)??
        };
        form::complete(&mut fields, bucket, &file.name)?;
        let (put, path) = form::as_put(head, &fields)?;
        entry.routed(Kind::Put, &put.uri);
        let policy = SignedPolicy::find(&fields)?;
        let (file_name, held) = (file.name.clone(), (head, form::held_bytes(&fields)));
        let signer = {
            let signed = (policy.as_ref(), &fields);
            let check = pin!(self.authenticator.authenticate_form(&*self.service, signed, file));
            self.budgets.unauthorised.check(&raw_body.connection, held, check).await?
        };
        let signature = policy.map(|policy| policy.signature.to_owned());
        let fields = form::for_answer(fields, &file_name)?;
        let signed = Box::new((signer, signature.as_deref()));
        let reply = self.serve(&Request::new(&put, &path)?, Some(signed), raw_body, entry).await?;
        Ok(form::answer(head, &fields, self.is_https, reply))
    }

    /// Authorises a request, and carries it out.
    async fn serve(
        &self,
        request: &Request<'_>,
        form: Option<SignedForm<'_>>,
        raw_body: &mut RawBody,
        entry: &mut Entry<'_>,
    ) -> S3Result<Reply> {
        let service = &*self.service;
        let head = request.head;
        let (Authenticated { caller, claim, .. }, basis) =
            self.admit(request, form, raw_body, entry).await?;
        let _head = self.budgets.long_heads.reserve(&raw_body.connection, head)?;
        if let Some(Crossed(why)) = head.extensions.get() {
            return Err(s3_error!(OperationAborted, "{why}"));
        }
        head::check_singles(&head.headers)?;
        let operation = Operation::of(request)?;
        if !request.bucket.is_empty() {
            raw_body.charge_with(|| Charge::new(self.account(request.bucket), Kind::of(request)));
        }
        checksum::check_level(service, &head.headers).await?;
        if let Some(name) = operation.name_by_position() {
            Box::pin(entry.identify_object(service, name)).await?;
        }
        object_acl::check_canned(service, request).await?;
        let caller = crate::routing::backup::as_restorer(caller, &head.headers)?;
        self.watch_for_revocation(raw_body, &caller);
        let mut payload = Payload::new(&head.headers, raw_body, claim, self.limits.value_bytes)?;
        payload.class = caller.class();
        // Whoever holds a presigned URL or a form has no right but to use it.
        payload.may_read = head.headers.contains_key(AUTHORIZATION)
            && access::may_get(&caller, request.bucket, request.key);
        payload.target = Target::asked_by(request);
        let once = id::of(request, &caller, service)?;
        settling::check(&operation, request, once.as_ref())?;
        payload.identify(once);
        if head.headers.contains_key(CALL_OFF_HEADER) {
            return Box::pin(settling::call_off(service, request, payload.writer())).await;
        }
        self.backlog.admit(service, head, &operation)?;
        payload.grantee = if request.reads() { caller.grantee() } else { caller.sender() };
        let reader = payload.grantee.take_if(|_| request.reads() && basis == Basis::Credential);
        let reader = reader.map(|_| caller.clone());
        let waiter = waiting::may_wait(service, request, &operation).then(|| caller.clone());
        let visitor = (basis == Basis::OpenBucket).then(|| caller.clone());
        let bearer = (request.reads() && request.query.has("versionId")).then(|| caller.clone());
        modes::check_write(service, request, &mut payload).await?;
        let visit = self.budgets.porch.visit(head);
        let mut outcome = self.dispatcher.perform(operation, request, caller, &mut payload).await;
        visit.end(&outcome);
        if let Some(Grantee::Token(token)) = payload.grantee
            && outcome.is_ok()
            && !request.reads()
            && let Present::Known(now) = service.time()
        {
            self.requests.last_writes.note(token, request.bucket, now.latest_ms);
        }
        if let Some(caller) = reader.filter(|_| !["", head::RESERVED].contains(&request.bucket)) {
            Box::pin(tenure::confirm(service, &caller, request.bucket, Finding::of(&outcome)))
                .await?;
        }
        if let Some(caller) = bearer {
            access::check_versions(service, (&caller, basis), request).await?;
        }
        if let Some(caller) = waiter
            && let Some(keyring) = Box::pin(waiting::keyring_after(service, &outcome)).await?
        {
            access::authorise_read_again(service, &caller, request, &keyring)?;
        } else if let Some(caller) = visitor {
            Box::pin(access::confirm_open(service, &caller, request, &outcome)).await?;
            if request.key.is_empty() && outcome.is_ok() {
                Box::pin(crate::object::interim::check_listing(service, request.bucket)).await?;
            }
        }
        if let Some(once) = &payload.once {
            once.announce(&mut outcome);
        }
        outcome
    }

    /// Makes a body fail if its sender's credential is revoked, however slowly the body arrives.
    fn watch_for_revocation(&self, raw_body: &mut RawBody, caller: &Caller) {
        if !raw_body.is_arriving() {
            return;
        }
        let service = self.service.clone();
        let caller = caller.clone();
        raw_body.recheck_every(RECHECK_PERIOD, move || {
            let service = service.clone();
            let caller = caller.clone();
            Box::pin(async move { caller.confirm(&*service).await })
        });
    }

    /// Finds out who sent a request, and refuses it unless they may.
    async fn admit(
        &self,
        request: &Request<'_>,
        form: Option<SignedForm<'_>>,
        raw_body: &mut RawBody,
        entry: &mut Entry<'_>,
    ) -> S3Result<(Authenticated, Basis)> {
        let is_presigned = !request.head.headers.contains_key(AUTHORIZATION);
        let (authenticated, url_signature) = match form {
            Some(form) => *form,
            None => (
                self.authenticator.authenticate(&*self.service, request, raw_body).await?,
                request.query.get("X-Amz-Signature").filter(|_| is_presigned),
            ),
        };
        entry.authenticated(&authenticated.caller);
        let id = authenticated.caller.id();
        // A key can make any number of temporary ones, so they share what its presigned URLs do.
        let temporary = match &authenticated.caller {
            Caller::Temporary(key) => Some(&*key.terms.id),
            _ => None,
        };
        raw_body.connection.attribute(id, temporary.or(id.and(url_signature)));
        let basis = {
            let check = pin!(access::authorise(&*self.service, &authenticated, request));
            self.budgets.unauthorised.check(&raw_body.connection, (request.head, 0), check).await?
        };
        // A client that sent a body slowly could delay its read until after its right to read had
        // ended.
        if request.reads() && raw_body.length() != Some(0) {
            return Err(s3_error!(InvalidRequest, "a GET or a HEAD cannot have a body"));
        }
        Ok((authenticated, basis))
    }

    /// Shows the metrics or the status page, to whoever may see them.
    async fn watch(
        &self,
        view: View,
        request: &Request<'_>,
        raw_body: &mut RawBody,
        entry: &mut Entry<'_>,
    ) -> S3Result<Reply> {
        let mut caller = None;
        if !self.monitor.admits(raw_body.connection.direct_address(), &request.head.headers) {
            match self.admit(request, None, raw_body, entry).await {
                Ok((authenticated, _)) => caller = Some(authenticated.caller),
                Err(refusal) => return monitor::challenge(request).ok_or(refusal),
            }
        }
        let reservation = self.budgets.monitoring.open(&raw_body.connection);
        reservation.grow(STATUS_BYTES).await?;
        let reply =
            self.monitor.show(view, &*self.service, caller.as_ref(), &self.requests).await?;
        Ok(documents::attach(reservation, reply))
    }
}

/// The health check. Every failure becomes a 503, which is what load balancers expect.
///
/// A slow server fails a balancer's check. A client signs its own, and may have no other server to turn to.
async fn health(service: &dyn Service, head: &Parts) -> S3Result<Reply> {
    if service.is_slow() && !head.headers.contains_key(hyper::header::AUTHORIZATION) {
        return Err(s3_error!(ServiceUnavailable, "this server is far slower than its peers"));
    }
    service.health().await.map_err(|why| s3_error!(ServiceUnavailable, "{why}"))?;
    Ok(reply::json(&json!({ "healthy": true })))
}
