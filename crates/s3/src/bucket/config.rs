//! The operations on a bucket's configuration: `?cors`, `?lifecycle`, `?policy`, `?acl` and so on.
//! This module also adds CORS and expiry headers to other answers, from the server's local copy.

use std::sync::Arc;

use async_trait::async_trait;
use hyper::header::{CACHE_CONTROL, ETAG, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, StatusCode};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result, s3_error};
use shardwright_api::{
    Acl, BucketConfig, BucketSetting, Change, Condition, Error, Refusal, Service,
};

use super::owner::owner;
use super::{cors, lifecycle, notification, policy, versioning};
use crate::object::{conditions, tags};
use crate::reply::error::from_service;
use crate::reply::{
    Reply, {self},
};
use crate::request::aliases;
use crate::request::head::split;
use crate::request::query::Query;
use crate::write::writer::Admin;

pub fn preflight(service: &dyn Service, request: &Parts, path: &str) -> S3Result<Reply> {
    cors::preflight(&service.bucket(split(path).0).unwrap_or_default().cors, &request.headers)
}

/// Adds the headers that the bucket's configuration calls for: CORS, caching and expiry.
pub fn annotate(service: &dyn Service, request: &Parts, path: &str, reply: &mut Reply) {
    // A segment that is missing now may be there in a moment, and a failure that one client has
    // provoked is not the answer for the next.
    if reply.status().as_u16() >= 400 || aliases::climbs(path) {
        reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    }
    let (bucket, key) = split(path);
    let Some(config) = service.bucket(bucket) else { return };
    cors::decorate(&config.cors, request, reply.headers_mut());
    if reply.status().is_success() && !key.is_empty() && shows_object(request, path) {
        let tags = tags::detach(reply);
        lifecycle::announce(&config, (key, &tags), service.time(), reply.headers_mut());
    }
}

/// Whether a request to a key reads or writes its current value, and not a version or a part.
fn shows_object(request: &Parts, path: &str) -> bool {
    let query = Query::parse(request, split(path));
    let has = |name| query.as_ref().is_ok_and(|query| query.has(name));
    match request.method {
        Method::GET | Method::HEAD | Method::PUT => !has("uploadId") && !has("versionId"),
        Method::POST => !has("uploads"),
        _ => false,
    }
}

/// A bucket's latest configuration. Asking for the buckets brings this server's copy up to date.
pub async fn current(service: &dyn Service, name: &str) -> S3Result<Arc<BucketConfig>> {
    let buckets = service.buckets().await.map_err(from_service)?;
    match buckets.iter().any(|bucket| bucket.name == name) {
        true => Ok(service.bucket(name).unwrap_or_default()),
        false => Err(from_service(Refusal::NoSuchBucket.into())),
    }
}

/// The ACL that a request for `public-read` has to set, if any. An [`Acl::Open`] stays until level 13 turns
/// it into a policy, since tools repeat their settings. It comes back if a recovery has suspended it.
async fn public_acl_to_set(service: &dyn Service, name: &str) -> S3Result<Option<Acl>> {
    let keyring = service.current_keyring().await.map_err(from_service)?;
    if keyring.suspended.buckets.get(name).is_some_and(|it| it.contains(&Acl::Open.setting())) {
        return Ok(Some(Acl::Open));
    }
    let config = service.current_bucket(name).await.map_err(from_service)?;
    Ok(config.is_none_or(|config| config.acl != Acl::Open).then_some(Acl::Listable))
}

pub struct Configs(pub Arc<dyn Service>);

impl Configs {
    async fn set<T: Default>(
        &self,
        admin: Admin,
        bucket: String,
        setting: BucketSetting,
    ) -> S3Result<S3Response<T>> {
        admin
            .change(&*self.0, Change::Configure { bucket, setting })
            .await
            .map_err(from_service)?;
        Ok(S3Response::new(T::default()))
    }

    async fn current(&self, name: &str) -> S3Result<Arc<BucketConfig>> {
        current(&*self.0, name).await
    }

    /// Replaces the lifecycle rules, if the request's condition holds for the present ones.
    async fn set_rules(
        &self,
        admin: Admin,
        (bucket, request): (String, &HeaderMap),
        lifecycle: Vec<shardwright_api::LifecycleRule>,
        varies_by_class: bool,
    ) -> S3Result<()> {
        let expected = match conditions::of_write(request)? {
            Condition::Always => None,
            Condition::Absent => Some(Vec::new()),
            Condition::Matches(tags) => {
                let buckets = self.0.buckets().await.map_err(from_service)?;
                let rules = self.0.bucket(&bucket).unwrap_or_default().lifecycle.clone();
                if !tags.contains(&lifecycle::etag(&rules)) {
                    let refusal = match buckets.iter().any(|it| it.name == bucket) {
                        true => Refusal::ConditionFailed,
                        false => Refusal::NoSuchBucket,
                    };
                    let answer = admin.refuse_unless_made(&*self.0, bucket, refusal).await;
                    return answer.map_err(from_service);
                }
                Some(rules)
            }
            _ => {
                return Err(s3_error!(NotImplemented, "give If-Match a tag, or If-None-Match a *"));
            }
        };
        let setting = BucketSetting::Rules { lifecycle, varies_by_class, expected };
        self.set::<()>(admin, bucket, setting).await.map(drop)
    }
}

#[async_trait]
impl S3 for Configs {
    async fn put_bucket_cors(
        &self,
        request: S3Request<PutBucketCorsInput>,
    ) -> S3Result<S3Response<PutBucketCorsOutput>> {
        let admin = Admin::of(&request)?;
        let rules = cors::from_xml(request.input.cors_configuration.cors_rules)?;
        self.set(admin, request.input.bucket, BucketSetting::Cors(rules)).await
    }

    async fn get_bucket_cors(
        &self,
        request: S3Request<GetBucketCorsInput>,
    ) -> S3Result<S3Response<GetBucketCorsOutput>> {
        let config = self.current(&request.input.bucket).await?;
        if config.cors.is_empty() {
            return Err(s3_error!(NoSuchCORSConfiguration, "the bucket has no CORS rules"));
        }
        let cors_rules = Some(config.cors.iter().map(cors::to_xml).collect());
        Ok(S3Response::new(GetBucketCorsOutput { cors_rules }))
    }

    async fn delete_bucket_cors(
        &self,
        request: S3Request<DeleteBucketCorsInput>,
    ) -> S3Result<S3Response<DeleteBucketCorsOutput>> {
        let admin = Admin::of(&request)?;
        self.set(admin, request.input.bucket, BucketSetting::Cors(Vec::new())).await
    }

    async fn put_bucket_lifecycle_configuration(
        &self,
        request: S3Request<PutBucketLifecycleConfigurationInput>,
    ) -> S3Result<S3Response<PutBucketLifecycleConfigurationOutput>> {
        let admin = Admin::of(&request)?;
        let PutBucketLifecycleConfigurationInput {
            bucket,
            lifecycle_configuration,
            transition_default_minimum_object_size: size,
            ..
        } = request.input;
        let lifecycle = lifecycle::from_xml(lifecycle_configuration.unwrap_or_default().rules)?;
        let varies_by_class = lifecycle::varies_by_class(size)?;
        self.set_rules(admin, (bucket, &request.headers), lifecycle, varies_by_class).await?;
        let transition_default_minimum_object_size = Some(lifecycle::minimum_size(varies_by_class));
        Ok(S3Response::new(PutBucketLifecycleConfigurationOutput {
            transition_default_minimum_object_size,
        }))
    }

    async fn get_bucket_lifecycle_configuration(
        &self,
        request: S3Request<GetBucketLifecycleConfigurationInput>,
    ) -> S3Result<S3Response<GetBucketLifecycleConfigurationOutput>> {
        let config = self.current(&request.input.bucket).await?;
        if config.lifecycle.is_empty() {
            return Err(s3_error!(NoSuchLifecycleConfiguration, "the bucket has no rules"));
        }
        let rules = Some(config.lifecycle.iter().map(lifecycle::to_xml).collect());
        let transition_default_minimum_object_size =
            Some(lifecycle::minimum_size(config.varies_by_class));
        let mut response = S3Response::new(GetBucketLifecycleConfigurationOutput {
            rules,
            transition_default_minimum_object_size,
        });
        response.headers.insert(ETAG, reply::quoted(lifecycle::etag(&config.lifecycle)));
        if self.0.keyring().keyring.suspended.pauses_expiry(&request.input.bucket) {
            response.headers.insert("x-shardwright-paused", HeaderValue::from_static("true"));
        }
        Ok(response)
    }

    async fn delete_bucket_lifecycle(
        &self,
        request: S3Request<DeleteBucketLifecycleInput>,
    ) -> S3Result<S3Response<DeleteBucketLifecycleOutput>> {
        let admin = Admin::of(&request)?;
        self.set_rules(admin, (request.input.bucket, &request.headers), Vec::new(), false).await?;
        Ok(S3Response::new(DeleteBucketLifecycleOutput::default()))
    }

    async fn put_bucket_notification_configuration(
        &self,
        request: S3Request<PutBucketNotificationConfigurationInput>,
    ) -> S3Result<S3Response<PutBucketNotificationConfigurationOutput>> {
        let admin = Admin::of(&request)?;
        notification::check_level(&*self.0).await?;
        let rules = notification::from_xml(request.input.notification_configuration)?;
        self.set(admin, request.input.bucket, BucketSetting::Notifications(rules)).await
    }

    async fn get_bucket_notification_configuration(
        &self,
        request: S3Request<GetBucketNotificationConfigurationInput>,
    ) -> S3Result<S3Response<GetBucketNotificationConfigurationOutput>> {
        let config = self.current(&request.input.bucket).await?;
        Ok(S3Response::new(notification::to_xml(&config.notifications)))
    }

    async fn put_bucket_versioning(
        &self,
        request: S3Request<PutBucketVersioningInput>,
    ) -> S3Result<S3Response<PutBucketVersioningOutput>> {
        let admin = Admin::of(&request)?;
        let state = versioning::from_xml(request.input.versioning_configuration)?;
        self.set(admin, request.input.bucket, BucketSetting::Versioning(state)).await
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> S3Result<S3Response<GetBucketVersioningOutput>> {
        let status = versioning::status(self.current(&request.input.bucket).await?.versioning);
        Ok(S3Response::new(GetBucketVersioningOutput { status, mfa_delete: None }))
    }

    async fn put_object_lock_configuration(
        &self,
        request: S3Request<PutObjectLockConfigurationInput>,
    ) -> S3Result<S3Response<PutObjectLockConfigurationOutput>> {
        let admin = Admin::of(&request)?;
        let PutObjectLockConfigurationInput { bucket, object_lock_configuration, .. } =
            request.input;
        let state = versioning::locks_from_xml(object_lock_configuration.unwrap_or_default())?;
        if !self.current(&bucket).await?.versioning.is_enabled() {
            return Err(s3_error!(
                InvalidBucketState,
                "Object Lock needs versioning to be enabled"
            ));
        }
        self.set(admin, bucket, BucketSetting::Versioning(state)).await
    }

    async fn get_object_lock_configuration(
        &self,
        request: S3Request<GetObjectLockConfigurationInput>,
    ) -> S3Result<S3Response<GetObjectLockConfigurationOutput>> {
        let state = self.current(&request.input.bucket).await?.versioning;
        let object_lock_configuration = Some(versioning::locks_to_xml(state)?);
        Ok(S3Response::new(GetObjectLockConfigurationOutput { object_lock_configuration }))
    }

    async fn put_bucket_tagging(
        &self,
        request: S3Request<PutBucketTaggingInput>,
    ) -> S3Result<S3Response<PutBucketTaggingOutput>> {
        let admin = Admin::of(&request)?;
        let tags = tags::from_xml(request.input.tagging.tag_set, tags::MOST_ON_BUCKET)?;
        self.set(admin, request.input.bucket, BucketSetting::Tags(tags)).await
    }

    async fn get_bucket_tagging(
        &self,
        request: S3Request<GetBucketTaggingInput>,
    ) -> S3Result<S3Response<GetBucketTaggingOutput>> {
        let tag_set = tags::to_xml(&self.current(&request.input.bucket).await?.tags);
        if tag_set.is_empty() {
            return Err(s3_error!(NoSuchTagSet, "the bucket has no tags"));
        }
        Ok(S3Response::new(GetBucketTaggingOutput { tag_set }))
    }

    async fn delete_bucket_tagging(
        &self,
        request: S3Request<DeleteBucketTaggingInput>,
    ) -> S3Result<S3Response<DeleteBucketTaggingOutput>> {
        let admin = Admin::of(&request)?;
        self.set(admin, request.input.bucket, BucketSetting::Tags(Default::default())).await
    }

    async fn put_bucket_policy(
        &self,
        request: S3Request<PutBucketPolicyInput>,
    ) -> S3Result<S3Response<PutBucketPolicyOutput>> {
        let admin = Admin::of(&request)?;
        let PutBucketPolicyInput { bucket, policy, .. } = request.input;
        let setting = BucketSetting::Policy(Some(policy::parse(&bucket, policy)?));
        let mut response = self.set(admin, bucket, setting).await?;
        response.status = Some(StatusCode::NO_CONTENT);
        Ok(response)
    }

    async fn get_bucket_policy(
        &self,
        request: S3Request<GetBucketPolicyInput>,
    ) -> S3Result<S3Response<GetBucketPolicyOutput>> {
        let policy = self.current(&request.input.bucket).await?.policy.clone();
        let policy = policy.ok_or_else(|| s3_error!(NoSuchBucketPolicy, "there is no policy"))?;
        Ok(S3Response::new(GetBucketPolicyOutput { policy: Some(policy.document) }))
    }

    async fn delete_bucket_policy(
        &self,
        request: S3Request<DeleteBucketPolicyInput>,
    ) -> S3Result<S3Response<DeleteBucketPolicyOutput>> {
        let admin = Admin::of(&request)?;
        self.set(admin, request.input.bucket, BucketSetting::Policy(None)).await
    }

    async fn put_bucket_acl(
        &self,
        request: S3Request<PutBucketAclInput>,
    ) -> S3Result<S3Response<PutBucketAclOutput>> {
        let admin = Admin::of(&request)?;
        let is_public = match (request.input.acl, request.input.access_control_policy) {
            (Some(canned), None) => canned.as_str() == BucketCannedACL::PUBLIC_READ,
            (None, Some(acl)) => policy::is_public(owner(), &acl.grants.unwrap_or_default())?,
            _ => return Err(s3_error!(InvalidRequest, "give either x-amz-acl or a document")),
        };
        let acl = match is_public {
            true => public_acl_to_set(&*self.0, &request.input.bucket).await?,
            false => Some(Acl::Private),
        };
        // If nothing changes now, a late copy must change nothing either, and succeed too. The log
        // remembers that as a refusal which an ACL cannot get otherwise.
        const NEEDLESS: Refusal = Refusal::ConditionFailed;
        let bucket = request.input.bucket;
        let outcome = match acl.map(Acl::setting) {
            Some(setting) => admin.change(&*self.0, Change::Configure { bucket, setting }).await,
            None => admin.refuse_unless_made(&*self.0, bucket, NEEDLESS).await,
        };
        match outcome {
            Ok(()) | Err(Error::Refused(NEEDLESS)) => Ok(S3Response::new(Default::default())),
            Err(error) => Err(from_service(error)),
        }
    }

    async fn get_bucket_acl(
        &self,
        request: S3Request<GetBucketAclInput>,
    ) -> S3Result<S3Response<GetBucketAclOutput>> {
        let is_public = self.current(&request.input.bucket).await?.acl.is_public();
        let grants = Some(policy::grants(owner(), is_public));
        Ok(S3Response::new(GetBucketAclOutput { grants, owner: Some(owner()) }))
    }
}
