//! Objects' ACLs. An object has none of its own: anyone may read it if its bucket says so. Its ACL
//! can therefore be read, and set to what it is already.
//!
//! This server's copy of the configuration may lag, and must not make it call an open object private.

use s3s::dto::{AccessControlPolicy, Grant};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Acl, Key, Service};

use super::owner::owner;
use super::policy;
use crate::reply::error::from_service;
use crate::request::Request;
use crate::request::head::header;

pub async fn grants(service: &dyn Service, key: &Key) -> S3Result<Vec<Grant>> {
    Ok(policy::grants(owner(), is_open(service, key).await?))
}

pub async fn check_document(
    service: &dyn Service,
    key: &Key,
    acl: AccessControlPolicy,
) -> S3Result<()> {
    let is_public = policy::is_public(owner(), &acl.grants.unwrap_or_default())?;
    if is_public == is_open(service, key).await? { Ok(()) } else { Err(unsupported()) }
}

/// Refuses a request for an object whose `x-amz-acl` would not be honoured.
pub async fn check_canned(service: &dyn Service, request: &Request<'_>) -> S3Result<()> {
    let Request { head, bucket, key, .. } = *request;
    let Some(acl) = header(&head.headers, "x-amz-acl")?.filter(|_| !key.is_empty()) else {
        return Ok(());
    };
    // `private` is allowed under a policy that opens the object, as in S3, but not in a bucket
    // that its ACL opens.
    let is_honoured = match service.current_bucket(bucket).await.map_err(from_service)? {
        config if acl == "public-read" => config.is_some_and(|config| config.is_open(key)),
        config => config.is_none_or(|config| config.acl != Acl::Open),
    };
    if is_honoured { Ok(()) } else { Err(unsupported()) }
}

async fn is_open(service: &dyn Service, Key { bucket, key }: &Key) -> S3Result<bool> {
    let config = service.current_bucket(bucket).await.map_err(from_service)?;
    Ok(config.is_some_and(|config| config.is_open(key)))
}

fn unsupported() -> S3Error {
    s3_error!(
        NotImplemented,
        "an object cannot be more or less public than its bucket makes it; objects are opened by `shardwright bucket open` or a policy"
    )
}
