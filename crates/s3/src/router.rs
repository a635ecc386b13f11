//! One request, from its head to its answer: authenticate, check, dispatch, and tidy up.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, CONTENT_LENGTH, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, Request, StatusCode, Uri};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use serde_json::json;
use shardwright_api::Service;
use tokio::time::{Instant, sleep_until};

use crate::brake::Brake;
use crate::bucket::Buckets;
use crate::caller::{Caller, Identified, Identifier};
use crate::config::{self, Configs};
use crate::encoder::Encoders;
use crate::monitor::{self, Counted, Kind, Monitor, Requests, View};
use crate::multipart::{self, Verb};
use crate::payload::Payload;
use crate::query::{self, Query};
use crate::reply::{self, Reply};
use crate::supported::Operation;
use crate::wire::Wire;
use crate::{Limits, Options, access, acl, attributes, error, hosts, keys, log, object, sigv4};

pub struct Router {
    service: Arc<dyn Service>,
    identifier: Identifier,
    xml: S3Service,
    configs: S3Service,
    domains: Vec<String>,
    encoders: Encoders,
    brake: Brake,
    monitor: Monitor,
    pub requests: Requests,
    is_closing: Arc<AtomicBool>,
    limits: Limits,
}

impl Router {
    pub fn new(service: Arc<dyn Service>, options: Options, limits: Limits) -> Router {
        let buckets = Buckets { service: service.clone(), region: options.region.clone() };
        let xml = S3ServiceBuilder::new(buckets).build();
        let configs = S3ServiceBuilder::new(Configs(service.clone())).build();
        Router {
            service,
            identifier: Identifier::new(&options, limits),
            domains: options.domains,
            xml,
            configs,
            encoders: Encoders::default(),
            brake: Brake::new(),
            monitor: options.monitor,
            requests: Requests::new(),
            is_closing: Arc::default(),
            limits,
        }
    }

    /// From now on each answer is the last on its connection, and followers of the log are let go.
    pub fn begin_closing(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
    }

    pub async fn answer_encoder(&self, peer: IpAddr, request: Request<Incoming>) -> Reply {
        self.encoders.write(request, |request| self.answer(peer, request)).await
    }

    pub async fn answer(&self, peer: IpAddr, request: Request<Incoming>) -> Reply {
        let (mut head, body) = request.into_parts();
        let mut wire = Wire::new(&head.headers, body, self.limits);
        let began = Instant::now();
        let mut counted = self.requests.begin(self.service.meter(), began);
        let outcome = match hosts::rewrite(&mut head, &self.domains) {
            Ok(()) => self.dispatch(peer, &head, &mut wire, &mut counted).await,
            Err(failure) => Err(failure),
        };
        let is_held_back = match &outcome {
            Ok(_) => {
                self.brake.note_served(wire.sent_bytes());
                false
            }
            Err(failure) => {
                *failure.code() == S3ErrorCode::SlowDown
                    && self.brake.note_refused(wire.sent_bytes())
            }
        };
        let mut reply = outcome.unwrap_or_else(|mut failure| {
            let id = error::identify(&mut failure);
            tracing::debug!(id, method = %head.method, path = head.uri.path(), %failure, "refused");
            counted.refused(&failure);
            match head.uri.path().strip_prefix("/shardwright/") {
                None | Some("") => error::as_xml(failure),
                Some(_) => error::as_json(failure),
            }
        });
        config::annotate(&*self.service, &head, &mut reply);
        counted.answered(&reply, wire.sent_bytes());
        if !wire.drain().await || self.is_closing.load(Ordering::Relaxed) {
            reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if is_held_back {
            sleep_until(began + self.limits.brake_time).await;
        }
        reply
    }

    async fn dispatch(
        &self,
        peer: IpAddr,
        head: &Parts,
        wire: &mut Wire,
        counted: &mut Counted<'_>,
    ) -> S3Result<Reply> {
        let service = &*self.service;
        let path = query::decode(head.uri.path())?;
        if path == "/shardwright/health" && matches!(head.method, Method::GET | Method::HEAD) {
            counted.kind = Kind::Watch;
            return health(service).await;
        }
        if head.method == Method::OPTIONS {
            return config::preflight(service, head, &path);
        }
        let query = Query::parse(&head.uri)?;
        counted.kind = Kind::of(head, &path, &query);
        if let Some(view) = View::of(&head.method, &path, &query) {
            return Box::pin(self.watch(view, peer, head, &path, &query, wire)).await;
        }
        let Identified { caller, claim, is_confirmed } =
            self.identifier.identify(service, head, &path, &query, wire).await?;
        access::authorise(service, &caller, is_confirmed, head, &path, &query).await?;
        wire.expect_from(&self.service, &caller);
        let operation = Operation::of(&head.method, &path, &query, &head.headers)?;
        acl::check_canned(service, &path, &head.headers).await?;
        let mut payload = Payload::new(&head.headers, wire, claim, self.limits.value_bytes)?;

        let document = match operation {
            Operation::Put(key) => return object::put(service, key, &head.headers, payload).await,
            Operation::Append => return log::append(service, &head.headers, payload).await,
            Operation::Multipart(Verb::PutPart, key) => {
                return Box::pin(multipart::put_part(service, key, &query, payload)).await;
            }
            Operation::Multipart(Verb::Complete, _) => {
                payload.checksums.forget_stated();
                payload.document().await?
            }
            _ => payload.document().await?,
        };
        match operation {
            Operation::Read(name) => object::read(service, name, head, &query).await,
            Operation::Delete(key) => object::delete(service, key, &head.headers).await,
            Operation::Attributes(key) => attributes::get(service, key, &head.headers).await,
            Operation::ReadPart(key) => {
                Box::pin(multipart::read_part(service, key, head, &query)).await
            }
            Operation::Multipart(verb, key) => {
                Box::pin(multipart::answer(service, (verb, key), &head.headers, &query, document))
                    .await
            }
            Operation::ListUploads(bucket) => {
                Box::pin(multipart::list_uploads(service, bucket, &query)).await
            }
            Operation::Copy(copy) => {
                Box::pin(copy.run(self.service.clone(), &head.headers, &query, &self.limits)).await
            }
            Operation::ReadLog => {
                log::read(self.service.clone(), caller, &query, self.is_closing.clone()).await
            }
            Operation::Trim => log::trim(service, &query).await,
            Operation::Status => Ok(reply::json(&service.survey().await)),
            Operation::Change(change) => {
                service.change(change).await.map_err(error::from_service)?;
                Ok(reply::empty(StatusCode::NO_CONTENT))
            }
            Operation::Keys(operation) => {
                keys::answer(service, self.identifier.founder(), operation, &document).await
            }
            // Boxed, so that the hot path does not carry this large future around.
            Operation::Xml | Operation::CreateBucket | Operation::Config => {
                Box::pin(self.delegate(caller, head, &query, document)).await
            }
            Operation::Put(_) | Operation::Append => unreachable!("answered above"),
        }
    }

    /// Shows the metrics or the status page, to whoever may see them.
    async fn watch(
        &self,
        view: View,
        peer: IpAddr,
        head: &Parts,
        path: &str,
        query: &Query<'_>,
        wire: &mut Wire,
    ) -> S3Result<Reply> {
        let service = &*self.service;
        if !self.monitor.admits(peer, &head.headers) {
            if let Some(challenge) = monitor::challenge(&head.headers, query) {
                return Ok(challenge);
            }
            let Identified { caller, is_confirmed, .. } =
                self.identifier.identify(service, head, path, query, wire).await?;
            access::authorise(service, &caller, is_confirmed, head, path, query).await?;
        }
        Ok(self.monitor.show(view, service, &self.requests).await)
    }

    /// Hands a request to `s3s` without its signature, which is not for `s3s` to judge again.
    async fn delegate(
        &self,
        caller: Caller,
        head: &Parts,
        query: &Query<'_>,
        document: Bytes,
    ) -> S3Result<Reply> {
        let xml = if config::is_named(head, query) { &self.configs } else { &self.xml };
        let parameters = query.iter().filter(|(name, _)| !sigv4::PARAMETERS.contains(name));
        let query =
            form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish();
        let uri = Uri::try_from(format!("{}?{query}", head.uri.path()));
        let length = document.len();

        let mut request = Request::new(document.into());
        *request.method_mut() = head.method.clone();
        *request.uri_mut() = uri.map_err(|_| s3_error!(InvalidURI, "the URI is too long"))?;
        *request.headers_mut() = head.headers.clone();
        request.headers_mut().remove("authorization");
        request.extensions_mut().insert(caller);
        // With the type of a form, `s3s` would take any POST for an upload.
        request.headers_mut().remove("content-type");
        request.headers_mut().insert(CONTENT_LENGTH, length.into());
        let failed = |error| S3Error::with_source(s3s::S3ErrorCode::InternalError, error);
        xml.call(request).await.map_err(|error| failed(error.into()))
    }
}

/// Whatever the obstacle, a load balancer should see 503.
async fn health(service: &dyn Service) -> S3Result<Reply> {
    service.health().await.map_err(|why| s3_error!(ServiceUnavailable, "{why}"))?;
    Ok(reply::json(&json!({ "healthy": true })))
}
