//! Passes an authorised operation to the module that carries it out.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use futures::future::join;
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, TRANSFER_ENCODING};
use hyper::{HeaderMap, Method, StatusCode, Uri};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use shardwright_api::{Credential, Links, Name, Service, Way, is_playlist};

use super::backup;
use crate::auth::caller::Caller;
use crate::auth::keys::{
    KeyOperation, {self},
};
use crate::auth::sigv4::UrlExpiry;
use crate::auth::sts;
use crate::body::payload::Payload;
use crate::bucket::config::Configs;
use crate::bucket::{Buckets, modes, quota, version_listing};
use crate::budget::documents::{
    ENTRY_BYTES, PAGE_BYTES, PAGE_ENTRIES, STATUS_BYTES, {self},
};
use crate::budget::pool::{Reservation, UNCOUNTED_BYTES};
use crate::limits::Limits;
use crate::media::playlists::Playlists;
use crate::monitor::{OfBucket, disclose, put_at};
use crate::multipart::{
    Verb, {self},
};
use crate::object::tags::OfNewBucket;
use crate::object::{attributes, provisional};
use crate::options::BeforeRevoking;
use crate::reply::document::with_controls_escaped;
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::operation::Operation;
use crate::request::query::SIGNATURE_PARAMETERS;
use crate::request::{Request, redact, xml};
use crate::write::writer::{Admin, Writer};
use crate::{log, object};

/// The largest XML body. It must hold a list of 10,000 parts and their checksums.
const MAX_DOCUMENT_BYTES: u64 = 4 << 20;
/// The largest body on a request that needs none. It is small because any presigned URL can send
/// one.
const MAX_STRAY_BYTES: u64 = 4 << 10;
const _: () = assert!(MAX_STRAY_BYTES <= UNCOUNTED_BYTES as u64);
/// The largest bucket configuration as XML, which is several times its stored size.
const MAX_CONFIG_BYTES: u64 = 1 << 20;
/// The largest request to create a key or a token.
const MAX_CREDENTIAL_BYTES: u64 = 16 << 10;
/// A shorter listing reserves as much as one of this length. It may pass as many deleted keys, and its
/// reservation is what makes clients take turns.
const LEAST_PAGE_ENTRIES: usize = 128;

pub struct Dispatcher {
    service: Arc<dyn Service>,
    buckets: S3Service,
    configs: S3Service,
    playlists: Playlists,
    founder: Arc<Credential>,
    before_revoking: BeforeRevoking,
    is_closing: Arc<AtomicBool>,
    limits: Limits,
}

impl Dispatcher {
    pub fn new(
        service: Arc<dyn Service>,
        region: String,
        founder: Arc<Credential>,
        before_revoking: BeforeRevoking,
        is_closing: Arc<AtomicBool>,
        limits: Limits,
    ) -> Dispatcher {
        let buckets = S3ServiceBuilder::new(Buckets { service: service.clone(), region }).build();
        let configs = S3ServiceBuilder::new(Configs(service.clone())).build();
        Dispatcher {
            playlists: Playlists::new(),
            service,
            buckets,
            configs,
            founder,
            before_revoking,
            is_closing,
            limits,
        }
    }

    /// Reads an operation's body, and reserves its memory, before it is carried out.
    pub async fn perform(
        &self,
        operation: Operation,
        request: &Request<'_>,
        caller: Caller,
        payload: &mut Payload<'_>,
    ) -> S3Result<Reply> {
        let work_bytes = work_bytes(&operation, request);
        let (connection, budgets) = (payload.connection(), payload.budgets());
        let memory = match operation {
            Operation::Status => Some(budgets.monitoring.open(connection)),
            _ if work_bytes > 0 || max_body_bytes(&operation) > MAX_STRAY_BYTES => {
                Some(budgets.documents.open(connection))
            }
            _ => None,
        };
        memory.iter().for_each(Reservation::await_client);
        let document =
            document(&operation, &request.head.headers, payload, memory.as_ref()).await?;
        if let Some(memory) = &memory {
            Box::pin(memory.grow(work_bytes + documents::parsed_bytes(&document)?)).await?;
            memory.await_server();
        }
        // Its holder could otherwise choose when it acts, by sending a body slowly.
        UrlExpiry::of(request).check(self.service.time())?;
        let is_listing = request.head.method == Method::GET
            && matches!(
                operation,
                Operation::Xml
                    | Operation::ListVersions(_)
                    | Operation::ListUploads(_)
                    | Operation::Multipart(..)
            );
        let reply = self.carry_out(operation, request, caller, payload, document).await?;
        let reply = match memory {
            Some(memory) => documents::attach(memory, reply),
            None => reply,
        };
        if is_listing && let Some(bytes) = reply.body().bytes().map(|answer| answer.len()) {
            self.service.await_link(Way::Out, bytes as u64).await;
        }
        Ok(reply)
    }

    /// Every operation but PUT, GET and DELETE is boxed, so that the future stays small for those
    /// three.
    async fn carry_out(
        &self,
        operation: Operation,
        request: &Request<'_>,
        caller: Caller,
        payload: &mut Payload<'_>,
        document: Bytes,
    ) -> S3Result<Reply> {
        let service = &*self.service;
        let Request { head, query, .. } = request;
        let client = payload.connection().client();
        match operation {
            Operation::Put(key) => object::put(service, key, &head.headers, payload).await,
            Operation::Read(Name::Key(key)) if is_playlist(&key.key) => {
                Box::pin(self.playlists.read(service, key, request, &caller, payload)).await
            }
            Operation::Read(Name::Key(key))
                if let Some(streams) = provisional::streams_for(service, &caller, request) =>
            {
                let viewer = (caller, client);
                Box::pin(provisional::read(
                    &self.service,
                    streams,
                    viewer,
                    key,
                    request,
                    &self.is_closing,
                ))
                .await
            }
            Operation::Read(Name::Position(shown)) => {
                let stored = service.stored_position(shown).await.map_err(from_service)?;
                let read = object::read(service, client, Name::Position(stored), head, query);
                let (reply, key) = Box::pin(join(read, put_at(service, shown))).await;
                let mut reply = reply?;
                if let Ok(Some(key)) = key {
                    reply.extensions_mut().insert(OfBucket(key.bucket));
                }
                Ok(if stored == shown { reply } else { reply::at(shown, reply) })
            }
            Operation::Read(name) => match object::read(service, client, name, head, query).await {
                Err(ref failure)
                    if let Some(latest) = object::interim::instead(failure, &caller, request) =>
                {
                    Box::pin(object::read(service, client, latest, head, query)).await
                }
                outcome => outcome,
            },
            Operation::Delete(key) => object::delete(service, key, request, &caller, payload).await,
            Operation::Attributes(key) => {
                Box::pin(attributes::get(service, key, &head.headers, query)).await
            }
            Operation::Copy(copy) => {
                let service = self.service.clone();
                Box::pin(copy.run(
                    service,
                    (caller, payload.writer()),
                    client,
                    &head.headers,
                    query,
                    &self.limits,
                ))
                .await
            }

            Operation::PutPart(key) => {
                Box::pin(multipart::put_part(service, key, request, payload)).await
            }
            Operation::ReadPart(key) => {
                Box::pin(multipart::read_part(service, client, key, head, query)).await
            }
            Operation::Multipart(verb, key) => {
                Box::pin(multipart::answer(
                    service,
                    payload.writer(),
                    verb,
                    key,
                    request,
                    &document,
                ))
                .await
            }
            Operation::ListUploads(bucket) => {
                Box::pin(multipart::list_uploads(service, bucket, query)).await
            }

            Operation::ListVersions(bucket) => {
                Box::pin(version_listing::list(service, bucket, query)).await
            }
            Operation::Xml => {
                Box::pin(delegate(&self.buckets, request, (caller, payload.writer()), document))
                    .await
            }
            Operation::Config => {
                Box::pin(delegate(&self.configs, request, (caller, payload.writer()), document))
                    .await
            }
            Operation::GetModes(bucket) => Box::pin(modes::get(service, &bucket, query)).await,
            Operation::GetQuota(bucket) => Box::pin(quota::get(service, &bucket)).await,
            Operation::PutQuota(bucket) => {
                Box::pin(quota::put(service, Admin::new(&caller, payload.writer())?, bucket, query))
                    .await
            }
            Operation::PutMode(bucket) => {
                Box::pin(modes::put(service, Admin::new(&caller, payload.writer())?, bucket, query))
                    .await
            }

            Operation::Append => {
                Box::pin(log::append(service, &caller, &head.headers, payload)).await
            }
            Operation::ReadLog => {
                let is_closing = self.is_closing.clone();
                let service = self.service.clone();
                let connection = payload.connection().clone();
                let pool = payload.budgets().documents.clone();
                Box::pin(log::read(service, connection, pool, caller, request, is_closing)).await
            }
            Operation::Trim => {
                Box::pin(log::trim(service, &caller, Admin::new(&caller, payload.writer())?, query))
                    .await
            }
            Operation::History => Box::pin(log::history(service, query)).await,
            Operation::PinHistory => {
                let (author, from) = (caller.author()?, query.parsed("from")?);
                let history = service.pin_history(author, from, query.parsed("to")?).await;
                Ok(reply::json(&history.map_err(from_service)?))
            }
            Operation::AskForBackup => {
                Box::pin(backup::ask(service, &self.founder, caller.author()?, &document)).await
            }
            Operation::ChangeForBackup => {
                let (note, author) = (&self.before_revoking, caller.author()?);
                Box::pin(backup::change(service, &self.founder, note, author, &document)).await
            }
            Operation::HeadersForBackup => {
                Box::pin(backup::headers(service, query, &document)).await
            }
            Operation::Place(position) => {
                Box::pin(backup::place(service, &caller, position, &head.headers, payload)).await
            }
            Operation::Mend(key, position) => {
                Box::pin(backup::mend(service, (key, position), query, payload)).await
            }
            Operation::Status if let Some(name) = query.get("links") => {
                let links = [Links::Main, Links::All].into_iter().find(|it| it.name() == name);
                let links =
                    links.ok_or_else(|| s3_error!(InvalidArgument, "links must be main or all"))?;
                let status = match query.get("disks") {
                    Some(_) => service.confirmed_status(links),
                    None => service.checked_status(links),
                };
                Ok(reply::json(&Box::pin(disclose(service, Some(&caller), status)).await?))
            }
            Operation::Status => {
                let status = disclose(service, Some(&caller), service.cluster_status());
                Ok(reply::json(&Box::pin(status).await?))
            }
            Operation::ListLost => Box::pin(log::lost(service, query)).await,
            Operation::Change(change) => {
                Admin::new(&caller, payload.writer())?
                    .change(service, change)
                    .await
                    .map_err(from_service)?;
                Ok(reply::empty(StatusCode::NO_CONTENT))
            }
            Operation::AssumeRole => {
                Box::pin(sts::answer(service, &caller, request, &document)).await
            }
            Operation::Keys(operation) => {
                Box::pin(keys::answer(
                    service,
                    &self.founder,
                    &self.before_revoking,
                    &caller,
                    operation,
                    request,
                    &document,
                ))
                .await
            }
        }
    }
}

/// Reads and checks the whole body, unless it is a value, which its operation streams.
async fn document(
    operation: &Operation,
    headers: &HeaderMap,
    payload: &mut Payload<'_>,
    memory: Option<&Reservation>,
) -> S3Result<Bytes> {
    match operation {
        Operation::Put(_)
        | Operation::PutPart(_)
        | Operation::Append
        | Operation::Place(_)
        | Operation::Mend(..) => {
            // To HTTP such a request has no body, so whatever follows it would be stored as nothing.
            if !headers.contains_key(CONTENT_LENGTH) && !headers.contains_key(TRANSFER_ENCODING) {
                return Err(s3_error!(MissingContentLength, "a value needs Content-Length"));
            }
            return Ok(Bytes::new());
        }
        Operation::Multipart(Verb::Complete, _) => payload.checksums.forget_stated(),
        _ => {}
    }
    payload.document(max_body_bytes(operation), memory).await
}

fn max_body_bytes(operation: &Operation) -> u64 {
    match operation {
        Operation::Multipart(Verb::Complete, _) | Operation::Xml => MAX_DOCUMENT_BYTES,
        Operation::Config | Operation::ChangeForBackup | Operation::HeadersForBackup => {
            MAX_CONFIG_BYTES
        }
        Operation::Keys(_) | Operation::AssumeRole | Operation::AskForBackup => {
            MAX_CREDENTIAL_BYTES
        }
        _ => MAX_STRAY_BYTES,
    }
}

/// The memory for carrying out an operation and building its answer, apart from its body.
fn work_bytes(operation: &Operation, request: &Request) -> usize {
    let has = |name| request.query.has(name);
    let page_bytes = |limit| {
        let entries = request.query.parsed(limit).ok().flatten();
        entries.unwrap_or(PAGE_ENTRIES).clamp(LEAST_PAGE_ENTRIES, PAGE_ENTRIES) * ENTRY_BYTES
    };
    match operation {
        Operation::Xml if has("delete") => PAGE_BYTES,
        Operation::Xml if request.head.method != Method::GET || !request.key.is_empty() => 0,
        Operation::Xml if has("location") => 0,
        Operation::Xml | Operation::ListVersions(_) => page_bytes("max-keys"),
        Operation::ListUploads(_) => page_bytes("max-uploads"),
        Operation::Config | Operation::Keys(KeyOperation::List) | Operation::ListLost => PAGE_BYTES,
        // A completion reads all 10,000 parts, however few it names.
        Operation::Multipart(Verb::Complete, _) => PAGE_BYTES / 2,
        Operation::Multipart(Verb::ListParts, _) | Operation::Attributes(_) => PAGE_BYTES / 8,
        // Each may have every voter read all the tokens of a bucket.
        Operation::Keys(KeyOperation::Create | KeyOperation::Revoke(_)) => PAGE_BYTES / 8,
        Operation::AskForBackup | Operation::HeadersForBackup => PAGE_BYTES,
        // It gathers one extent at a time, which is about as large.
        Operation::Mend(..) => PAGE_BYTES,
        Operation::Status => STATUS_BYTES,
        _ => 0,
    }
}

/// Hands a request to `s3s`. Its signature is removed, since it has been checked and `s3s` has no
/// keys.
async fn delegate(
    to: &S3Service,
    Request { head, query, .. }: &Request<'_>,
    (caller, writer): (Caller, Writer),
    document: Bytes,
) -> S3Result<Reply> {
    let is_policy = query.has("policy");
    let parameters = query.iter().filter(|(name, _)| !SIGNATURE_PARAMETERS.contains(name));
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish();
    let uri = Uri::try_from(format!("{}?{query}", head.uri.path()));

    // A policy is JSON, and is stored as its author wrote it.
    let document = if is_policy { document } else { xml::canonical(&document)? };

    let mut headers = head.headers.clone();
    headers.remove(AUTHORIZATION);
    // Given a form's media type, `s3s` would treat any POST as an upload.
    headers.remove(CONTENT_TYPE);
    headers.insert(CONTENT_LENGTH, document.len().into());

    let creates = document.starts_with(b"<CreateBucketConfiguration>");
    let tags = creates.then(|| OfNewBucket::asked_by(&document)).transpose()?;
    let mut request = hyper::Request::new(document.into());
    if let Some(tags) = tags {
        request.extensions_mut().insert(tags);
    }
    *request.method_mut() = head.method.clone();
    *request.uri_mut() = uri.map_err(|_| s3_error!(InvalidURI, "the URI is too long"))?;
    *request.headers_mut() = headers;
    request.extensions_mut().insert(caller);
    request.extensions_mut().insert(writer);
    let answered = to.call(request).await;
    let mut reply =
        answered.map_err(|error| S3Error::with_source(S3ErrorCode::InternalError, error.into()))?;
    let error = reply.body().bytes().filter(|_| !reply.status().is_success());
    if let Some(cut) = error.and_then(|xml| redact::error_without_secrets(&xml)) {
        *reply.body_mut() = cut.into();
    }
    let xml = reply.body().bytes().filter(|_| !is_policy);
    if let Some(escaped) = xml.and_then(|xml| with_controls_escaped(&xml)) {
        *reply.body_mut() = escaped.into();
    }
    Ok(reply)
}
