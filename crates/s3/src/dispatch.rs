//! Handing an operation that has been allowed to the module that carries it out.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use hyper::{StatusCode, Uri};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use shardwright_api::{Credential, Service};

use crate::auth::caller::Caller;
use crate::auth::{keys, sigv4};
use crate::body::payload::Payload;
use crate::bucket::Buckets;
use crate::bucket::config::Configs;
use crate::multipart::{self, Verb};
use crate::object::attributes;
use crate::reply::error::from_service;
use crate::reply::{self, Reply};
use crate::request::Request;
use crate::supported::Operation;
use crate::{Limits, log, object, xml};

/// The size of a body that is not a value, such as a list of 10,000 parts and their checksums.
const MAX_DOCUMENT_BYTES: u64 = 4 << 20;
/// The size of a body that nothing will look at. Whoever has a presigned URL can send one.
const MAX_STRAY_BYTES: u64 = 4 << 10;

pub struct Dispatcher {
    service: Arc<dyn Service>,
    buckets: S3Service,
    configs: S3Service,
    founder: Arc<Credential>,
    is_closing: Arc<AtomicBool>,
    limits: Limits,
}

impl Dispatcher {
    pub fn new(
        service: Arc<dyn Service>,
        region: String,
        founder: Arc<Credential>,
        is_closing: Arc<AtomicBool>,
        limits: Limits,
    ) -> Dispatcher {
        let buckets = S3ServiceBuilder::new(Buckets { service: service.clone(), region }).build();
        let configs = S3ServiceBuilder::new(Configs(service.clone())).build();
        Dispatcher { service, buckets, configs, founder, is_closing, limits }
    }

    /// All but the plain operations on objects are boxed, so that those do not carry their futures.
    pub async fn perform(
        &self,
        operation: Operation,
        request: &Request<'_>,
        caller: Caller,
        payload: &mut Payload<'_>,
    ) -> S3Result<Reply> {
        let (service, Request { head, query, .. }) = (&*self.service, request);
        let document = document(&operation, payload).await?;
        match operation {
            Operation::Put(key) => object::put(service, key, &head.headers, payload).await,
            Operation::Read(name) => object::read(service, name, head, query).await,
            Operation::Delete(key) => object::delete(service, key, &head.headers).await,
            Operation::Attributes(key) => {
                Box::pin(attributes::get(service, key, &head.headers)).await
            }
            Operation::Copy(copy) => {
                let service = self.service.clone();
                Box::pin(copy.run(service, caller, &head.headers, query, &self.limits)).await
            }

            Operation::PutPart(key) => {
                Box::pin(multipart::put_part(service, key, query, payload)).await
            }
            Operation::ReadPart(key) => {
                Box::pin(multipart::read_part(service, key, head, query)).await
            }
            Operation::Multipart(verb, key) => {
                Box::pin(multipart::answer(service, verb, key, request, &document)).await
            }
            Operation::ListUploads(bucket) => {
                Box::pin(multipart::list_uploads(service, bucket, query)).await
            }

            Operation::Xml => Box::pin(delegate(&self.buckets, request, caller, document)).await,
            Operation::Config => Box::pin(delegate(&self.configs, request, caller, document)).await,

            Operation::Append => Box::pin(log::append(service, &head.headers, payload)).await,
            Operation::ReadLog => {
                let is_closing = self.is_closing.clone();
                Box::pin(log::read(self.service.clone(), caller, query, is_closing)).await
            }
            Operation::Trim => Box::pin(log::trim(service, caller.author()?, query)).await,
            Operation::Status => Ok(reply::json(&service.survey().await)),
            Operation::Change(change) => {
                service.change(caller.author()?, change).await.map_err(from_service)?;
                Ok(reply::empty(StatusCode::NO_CONTENT))
            }
            Operation::Keys(operation) => {
                let author = caller.author()?;
                Box::pin(keys::answer(service, &self.founder, author, operation, &document)).await
            }
        }
    }
}

/// Reads and checks the whole body, unless it is a value, which its operation streams.
async fn document(operation: &Operation, payload: &mut Payload<'_>) -> S3Result<Bytes> {
    let limit_bytes = match operation {
        Operation::Put(_) | Operation::PutPart(_) | Operation::Append => return Ok(Bytes::new()),
        Operation::Multipart(Verb::Complete, _) => {
            payload.checksums.forget_stated();
            MAX_DOCUMENT_BYTES
        }
        Operation::Xml | Operation::Config | Operation::Keys(_) => MAX_DOCUMENT_BYTES,
        _ => MAX_STRAY_BYTES,
    };
    payload.document(limit_bytes).await
}

/// Hands a request to `s3s` without its signature, which is not for `s3s` to judge again.
async fn delegate(
    to: &S3Service,
    Request { head, query, .. }: &Request<'_>,
    caller: Caller,
    document: Bytes,
) -> S3Result<Reply> {
    let is_policy = query.has("policy");
    let parameters = query.iter().filter(|(name, _)| !sigv4::PARAMETERS.contains(name));
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish();
    let uri = Uri::try_from(format!("{}?{query}", head.uri.path()));

    // A policy is JSON, and is stored as its author wrote it.
    let document = if is_policy { document } else { xml::canonical(&document)? };

    let mut headers = head.headers.clone();
    headers.remove(AUTHORIZATION);
    // With the type of a form, `s3s` would take any POST for an upload.
    headers.remove(CONTENT_TYPE);
    headers.insert(CONTENT_LENGTH, document.len().into());

    let mut request = hyper::Request::new(document.into());
    *request.method_mut() = head.method.clone();
    *request.uri_mut() = uri.map_err(|_| s3_error!(InvalidURI, "the URI is too long"))?;
    *request.headers_mut() = headers;
    request.extensions_mut().insert(caller);
    let answered = to.call(request).await;
    answered.map_err(|error| S3Error::with_source(S3ErrorCode::InternalError, error.into()))
}
