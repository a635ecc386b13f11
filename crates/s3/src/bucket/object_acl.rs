//! Objects' ACLs. An object has none of its own: anyone may read it if its bucket says so. Its ACL
//! can therefore be read, and set to what it is already.

use s3s::dto::{AccessControlPolicy, Grant};
use s3s::{S3Error, S3Result, s3_error};
use shardwright_api::{Key, Service};

use crate::bucket::owner::owner;
use crate::bucket::policy;
use crate::head::header;
use crate::reply::error::from_service;
use crate::request::Request;

pub fn grants(service: &dyn Service, key: &Key) -> Vec<Grant> {
    policy::grants(owner(), is_open(service, key))
}

pub fn check_document(service: &dyn Service, key: &Key, acl: AccessControlPolicy) -> S3Result<()> {
    let is_public = policy::is_public(owner(), &acl.grants.unwrap_or_default())?;
    if is_public == is_open(service, key) { Ok(()) } else { Err(unsupported()) }
}

/// Refuses a request for an object whose `x-amz-acl` would not be honoured.
pub async fn check_canned(service: &dyn Service, request: &Request<'_>) -> S3Result<()> {
    let Request { head, bucket, key, .. } = *request;
    let Some(acl) = header(&head.headers, "x-amz-acl")?.filter(|_| !key.is_empty()) else {
        return Ok(());
    };
    // `private` is allowed under a policy that opens the object, as in S3, but not in a bucket
    // whose ACL is `public-read`.
    let is_honoured = || match service.bucket(bucket) {
        config if acl == "public-read" => config.is_some_and(|config| config.is_open(key)),
        config => config.is_none_or(|config| !config.is_public),
    };
    if !is_honoured() {
        // This server may not have heard yet of a change that was made through another.
        service.buckets().await.map_err(from_service)?;
    }
    if is_honoured() { Ok(()) } else { Err(unsupported()) }
}

fn is_open(service: &dyn Service, Key { bucket, key }: &Key) -> bool {
    service.bucket(bucket).is_some_and(|config| config.is_open(key))
}

fn unsupported() -> S3Error {
    s3_error!(NotImplemented, "an object cannot be more or less public than its bucket makes it")
}
